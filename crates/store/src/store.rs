//! An open store: writers, readers that never wait for them, and work for the background.
//!
//! After a write fails nobody knows what the disk holds, so no later write is tried. There is no
//! way to close a store but to drop it, which writes nothing: every start is a recovery.

use std::sync::{Arc, Mutex};

use torpor_model::Digest;
use torpor_model::preparation::Recipe;
use torpor_state::disk::{Naming, Read, ReadResult, Track, Write, Written};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::{self as state, DiskError};

use crate::database::Database;
use crate::disk::{Disk, if_room, lock};
use crate::handover;
use crate::scrub::Scrub;
use crate::snapshot::Pins;
use crate::split;
use crate::state::State;
use crate::table::{Name, Reader};
use crate::volume::Source;
use crate::wanted;
use crate::witness::Witness;

/// A store at rest keeps at most this part of [`crate::Options::memory_bytes`] in memory.
const RESTING_DIVISOR: usize = 16;

/// After any error but [`DiskError::Full`], the node must stop.
pub struct Store {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) database: Database,
    witness: Witness,
    pins: Pins,
    scrub: Mutex<Scrub>,
}

impl Store {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        database: Database,
        witness: Witness,
        scrub: Scrub,
    ) -> Store {
        let scrub = Mutex::new(scrub);
        Store { disk, database, witness, pins: Pins::default(), scrub }
    }

    /// Commits all of `write` or none of it. One that needs no sync may overlap one that does, and those of other groups.
    /// After [`DiskError::Full`] none of it is committed, and the same write may be tried again.
    /// Readers may see the first entries of a long apply before its last.
    pub fn write(&self, write: &Write) -> Result<Written, DiskError> {
        if write.track() == Track::Apply {
            return self.guarded(|| self.apply_in_slices(write));
        }
        for handover in &write.handovers {
            self.guarded(|| handover::stage_parts(&self.database, handover))?;
            self.pins.release_all(handover.parent);
        }
        if let Some(splits) = &write.splits {
            self.guarded(|| split::advance(&self.database, splits))?;
        }
        if write.must_sync() {
            self.guarded(|| self.make_way(write))?;
        }
        let written = self.change(write.must_sync(), |state| state.write(write, &*self.disk))?;
        let stages = write.groups.values().any(|group| group.stage.is_some());
        Ok(Written { space: stages.then(|| self.space()).transpose()?, ..written })
    }

    pub(crate) fn change<T>(
        &self,
        must_sync: bool,
        change: impl FnOnce(&mut State) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let database = &self.database;
        self.guarded(|| {
            let has_room = || if_room(database.reserve(0)).map(|room| room.is_some());
            let result = match must_sync || (database.inspect(State::needs_commit) && has_room()?) {
                true => self.commit(change)?,
                false => database.change(change)?,
            };
            if_room(database.freeze_at(database.memory_bytes)).map(|_| result)
        })
    }

    /// Journals the steps that need no sync, if they have become many.
    pub(crate) fn make_way_for_steps(&self) -> Result<(), DiskError> {
        match self.database.inspect(State::needs_commit) {
            true => self.change(false, |_| Ok(())),
            false => Ok(()),
        }
    }

    fn commit<T>(
        &self,
        change: impl FnOnce(&mut State) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let commit = |number| self.database.commit(number, change);
        self.witness.count(&*self.disk, commit, |error| self.database.volume.stop(error))
    }

    /// Sees every write that has returned.
    pub fn read(&self, read: &Read) -> Result<ReadResult, DiskError> {
        let view = self.database.view();
        self.guarded(|| match read {
            Read::Query { group, query } => {
                state::query(&Reader(&view.tables, Name::Rows(*group)), query)
                    .map(ReadResult::Query)
            }
            Read::Snapshot { group, reader, after, bytes_max } => {
                let pin = self.pins.get(*group, *reader, None, after.is_none().then_some(view));
                let chunk = pin.map(|pin| pin.chunk(after.as_deref(), *bytes_max));
                chunk.transpose().map(ReadResult::Snapshot)
            }
            Read::Changes { group, reader, since, after, bytes_max } => {
                let pin = self.pins.get(*group, *reader, *since, after.is_none().then_some(view));
                let changes = pin.map(|pin| pin.changes(after.as_deref(), *bytes_max));
                changes.transpose().map(ReadResult::Changes)
            }
            Read::Wanted { after, limit } => {
                wanted::list_with_sources(&view.tables, *after, *limit).map(ReadResult::Wanted)
            }
        })
    }

    /// Ends what [`Read::Snapshot`] began for this reader, if anything.
    pub fn release_snapshot(&self, group: GroupId, reader: NodeId) {
        self.pins.release(group, reader);
    }

    /// What a wanted record is made from, if it is an image.
    pub fn recipe_of(&self, wanted: Digest) -> Result<Option<Recipe>, DiskError> {
        self.guarded(|| wanted::recipe(&self.database.view().tables, wanted))
    }

    /// Visits each row that names code as of now, staged rows included.
    pub fn each_code(&self, mut visit: impl FnMut(Naming)) -> Result<(), DiskError> {
        self.guarded(|| {
            let view = self.database.view();
            wanted::namings(&view.tables).try_for_each(|it| it.map(&mut visit))
        })
    }

    /// Whether a write has left work for [`Store::upkeep`]. If nobody does it, a later write will.
    pub fn needs_upkeep(&self) -> bool {
        self.database.is_frozen()
    }

    /// Takes one short step of background work. Returns whether there was any.
    pub fn upkeep(&self) -> Result<bool, DiskError> {
        self.guarded(|| Ok(self.database.upkeep()? || lock(&self.scrub).warm()?))
    }

    /// For when upkeep has had no work for a while. Frees memory and room on the disk, and shortens
    /// a restart.
    pub fn rest(&self) -> Result<(), DiskError> {
        self.witness.sync().inspect_err(|error| self.database.volume.stop(error))?;
        self.database.hope_for_room();
        let bytes = self.database.memory_bytes;
        if self.database.volume.has_freed_much() {
            self.database.volume.discard_gaps(bytes as u64)?;
        }
        self.guarded(|| if_room(self.database.freeze_at(bytes / RESTING_DIVISOR)).map(drop))
    }

    /// Checks about `bytes` more of the file for damage.
    pub fn scrub(&self, bytes: u64) -> Result<(), DiskError> {
        self.guarded(|| lock(&self.scrub).verify(bytes))
    }

    /// Whether all was checked since opening, or since [`Store::scrub_again`].
    pub fn is_scrubbed(&self) -> bool {
        lock(&self.scrub).is_done()
    }

    /// Writes a checkpoint, and begins a pass over it that reads from the disk itself. Together they vouch
    /// for all that a start needs. Returns whether the checkpoint had room; if not, the pass checks the last one.
    pub fn scrub_again(&self) -> Result<bool, DiskError> {
        let renewed = self.guarded(|| if_room(self.database.renew()))?;
        *lock(&self.scrub) = self.database.scrub(Source::Disk);
        Ok(renewed.is_some())
    }

    /// Without a verdict on the disk, the node would meet the same damage after every restart.
    pub(crate) fn guarded<T>(
        &self,
        work: impl FnOnce() -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        work().inspect_err(|_| self.database.volume.record_verdict())
    }
}
