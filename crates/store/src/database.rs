//! One volume with its journal, state and upkeep, and how threads share them.
//!
//! Locks are taken in the order of the fields. Readers take only the last, for an instant, and a
//! commit holds the state only while it changes memory. So reads wait for no write, and a commit
//! without a sync waits for no sync.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use torpor_state::disk::{LogPosition, Recovered};
use torpor_state::map::GroupId;
use torpor_state::{DiskError, size_of};

use crate::checkpoint::{Checkpoint, Frozen, Saved};
use crate::codec::{decode, encode};
use crate::disk::{Disk, File, PAGE_BYTES, Part, failed, lock};
use crate::fallback::Fallback;
use crate::journal::Journal;
use crate::label::{Label, TWIN_ROOTS_FORMAT};
use crate::open::Options;
use crate::root::Roots;
use crate::scrub::Scrub;
use crate::space::Span;
use crate::state::{State, Step};
use crate::table::Tables;
use crate::upkeep::Upkeep;
use crate::volume::{FIXED_BYTES, Source, Volume};

/// What [`Options::memory_bytes`] comes to in each of these.
const JOURNAL_EXTENTS: u64 = 16;
const SEGMENTS: usize = 64;
const SEGMENT_BYTES_MIN: usize = 1024;
const JOURNAL_EXTENT_BYTES_MIN: u64 = 4 * PAGE_BYTES;

pub(crate) struct Database {
    pub volume: Arc<Volume>,
    pub memory_bytes: usize,
    journal: Mutex<Journal>,
    upkeep: Mutex<Upkeep>,
    /// Held while waiting for the state, so that whoever lets go of that cannot take it straight back.
    turnstile: Mutex<()>,
    state: Mutex<State>,
    frozen: Mutex<Option<Arc<Frozen>>>,
    view: Mutex<Arc<View>>,
}

/// The state as of one commit.
pub(crate) struct View {
    pub tables: Tables,
    pub applied: BTreeMap<GroupId, LogPosition>,
    pub memory_bytes: usize,
}

impl View {
    /// Later changes to the state belong to the next.
    fn of(state: &mut State) -> Arc<View> {
        let applied = state.groups.iter().map(|(id, group)| (*id, group.record.applied)).collect();
        let (tables, memory_bytes) = (state.live.tables.clone(), state.live.memory_bytes);
        let view = View { tables, applied, memory_bytes };
        state.live.tables.sequence.0 += 1;
        Arc::new(view)
    }
}

fn journal_extent_bytes(options: &Options) -> u64 {
    (options.memory_bytes as u64 / JOURNAL_EXTENTS).max(JOURNAL_EXTENT_BYTES_MIN)
}

impl Database {
    /// An empty database in the draft. It becomes the node's with [`Disk::adopt_draft`], so no failure
    /// leaves half of one to be taken for damage.
    pub fn draft(disk: &dyn Disk, options: &Options) -> Result<Database, DiskError> {
        let file = disk.open(Part::Draft).map_err(failed)?;
        file.resize(0).and_then(|()| file.sync()).map_err(failed)?;
        file.resize(FIXED_BYTES).map_err(failed)?;
        if !file.reserve(0, FIXED_BYTES).map_err(failed)? {
            return Err(DiskError::Full);
        }
        Label::new(options).write(&*file, 0)?;
        let volume = Volume::new(file, options)?;
        let mut journal = Journal::create(&volume, journal_extent_bytes(options), options.entropy)?;
        let saved = Saved::write(&volume, Checkpoint::empty(journal.cut().0), None)?;
        let state = State { planted: options.planted, ..State::default() };
        Ok(Database::new(volume, options, journal, saved, state))
    }

    /// Writes nothing but a root that one of its two pages lacks.
    pub fn open(file: Box<dyn File>, format: u32, options: &Options) -> Result<Self, DiskError> {
        let volume = Volume::new(file, options)?;
        Database::recover(volume.clone(), format, options).map_err(|error| match error {
            // Every replica would fail alike on a row or an entry that this build cannot read.
            DiskError::Damaged(cause) if volume.damage().is_none() => failed(cause),
            error => error,
        })
    }

    fn recover(volume: Arc<Volume>, format: u32, options: &Options) -> Result<Self, DiskError> {
        volume.check_verdict()?;
        let roots = Roots::read(&volume)?;
        let (saved, mut state) = Saved::load(&volume, roots.newest(&volume)?)?;
        let is_fallback = format < TWIN_ROOTS_FORMAT && !roots.are_readable();
        let mut fallback =
            is_fallback.then(|| Fallback::to(&volume, &saved.checkpoint)).transpose()?;
        state.planted = options.planted;
        let (extent_bytes, start) = (journal_extent_bytes(options), saved.checkpoint.journal);
        let journal = Journal::replay(&volume, extent_bytes, start, |record| {
            let steps: Vec<Step>;
            (state.facts.commits, steps) = decode(record)?;
            steps.iter().try_for_each(|step| {
                fallback.iter_mut().try_for_each(|fallback| fallback.check(step, &state))?;
                state.carry_out(step)
            })
        })?;
        roots.level(&volume)?;
        Ok(Database::new(volume, options, journal, saved, state))
    }

    fn new(
        volume: Arc<Volume>,
        &Options { memory_bytes, .. }: &Options,
        journal: Journal,
        saved: Saved,
        mut state: State,
    ) -> Database {
        let segment_bytes = (memory_bytes / SEGMENTS).max(SEGMENT_BYTES_MIN);
        Database {
            memory_bytes,
            journal: Mutex::new(journal),
            upkeep: Mutex::new(Upkeep::new(&volume, segment_bytes, saved)),
            view: Mutex::new(View::of(&mut state)),
            turnstile: Mutex::default(),
            state: Mutex::new(state),
            frozen: Mutex::default(),
            volume,
        }
    }

    pub fn view(&self) -> Arc<View> {
        lock(&self.view).clone()
    }

    /// For a brief look. Whoever outlasts a view must free its extents, which can wait for the disk.
    pub fn peek<T>(&self, look: impl FnOnce(&View) -> T) -> T {
        look(&lock(&self.view))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        let _next_in_line = lock(&self.turnstile);
        lock(&self.state)
    }

    pub fn inspect<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state())
    }

    pub fn recovered(&self) -> Recovered {
        self.inspect(|state| Recovered {
            groups: state.groups.iter().map(|(id, group)| (*id, group.recovered())).collect(),
            wanted_count: state.facts.wanted_count,
            map: state.facts.map.clone(),
        })
    }

    pub fn scrub(&self, source: Source) -> Scrub {
        Scrub::of(&lock(&self.upkeep).saved, source)
    }

    /// Leaves a start nothing to rely on that was written earlier, but for the blobs that a scrub checks.
    /// Memory has all the rest, so damage to the label, the roots or the journal is mended unseen.
    pub fn renew(&self) -> Result<(), DiskError> {
        self.volume.restore_size()?;
        self.volume.relabel()?;
        self.checkpoint()?;
        // A start reads these whole, and would fail on a bad sector.
        let journal = lock(&self.upkeep).saved.checkpoint.journal.extent();
        let spans = [Span { offset: 0, bytes: FIXED_BYTES }, journal];
        spans.into_iter().try_for_each(|span| self.volume.read_from(Source::Disk, span).map(drop))
    }

    /// Readers see all of the change or none. It is durable from the next [`Database::commit`] on.
    pub fn change<T>(
        &self,
        change: impl FnOnce(&mut State) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let state = &mut *self.state();
        self.volume.check_running()?;
        let result = change(state).inspect_err(|error| self.volume.stop(error))?;
        let _dropped_unlocked = std::mem::replace(&mut *lock(&self.view), View::of(state));
        Ok(result)
    }

    /// As [`Database::change`], unless another is under way. With None, `change` has changed nothing.
    pub fn try_change<T>(&self, change: impl FnOnce(&mut State) -> Option<T>) -> Option<T> {
        let state = &mut *self.state.try_lock().ok()?;
        self.volume.check_running().ok()?;
        let result = change(state)?;
        *lock(&self.view) = View::of(state);
        Some(result)
    }

    /// Makes sure that the journal has room for a commit that adds `bytes` to the steps so far.
    pub fn reserve(&self, bytes: usize) -> Result<(), DiskError> {
        let waiting = self.inspect(|state| size_of(&state.unjournaled));
        lock(&self.journal).reserve((waiting + bytes) as u64)
    }

    /// Makes a change, and makes it durable with all before it as the commit `number`.
    pub fn commit<T>(
        &self,
        number: u64,
        change: impl FnOnce(&mut State) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let mut journal = lock(&self.journal);
        journal.reserve(0)?;
        let (result, steps) = self.change(|state| {
            state.facts.commits = number;
            Ok((change(state)?, std::mem::take(&mut state.unjournaled)))
        })?;
        journal.append(&encode(&(number, steps))).map(|()| result)
    }

    /// Starts a checkpoint if the changes since the last take `bytes` of memory or of the journal.
    /// It first finishes the last one, if upkeep has not.
    pub fn freeze_at(&self, bytes: usize) -> Result<(), DiskError> {
        // Whoever holds the journal comes here after its commit, so nobody need wait for that.
        let Ok(mut journal) = self.journal.try_lock() else { return Ok(()) };
        let taken = self.view().memory_bytes.max(journal.bytes() as usize);
        if taken >= bytes { self.freeze(&mut journal) } else { Ok(()) }
    }

    /// Returns once a checkpoint has all changes so far.
    pub fn checkpoint(&self) -> Result<(), DiskError> {
        // Commits wait for the journal, so it is held only for the cut.
        self.finish_checkpoint()?;
        self.freeze(&mut lock(&self.journal))?;
        self.finish_checkpoint()
    }

    fn freeze(&self, journal: &mut Journal) -> Result<(), DiskError> {
        self.finish_checkpoint()?;
        self.change(|state| {
            *lock(&self.frozen) = Some(Arc::new(Frozen::of(state, journal)));
            Ok(())
        })
    }

    pub fn finish_checkpoint(&self) -> Result<(), DiskError> {
        while self.is_frozen() {
            if !self.upkeep()? && lock(&self.upkeep).lacks_room() {
                return Err(DiskError::Full);
            }
        }
        Ok(())
    }

    pub fn is_frozen(&self) -> bool {
        lock(&self.frozen).is_some()
    }

    /// Lets a checkpoint that did not fit be tried again, although the disk shows no more room.
    pub fn hope_for_room(&self) {
        lock(&self.upkeep).hope_for_room();
    }

    pub fn compact(&self) {
        lock(&self.upkeep).compact();
    }

    /// For a database that was just opened, and is dropped next: its groups still have the entries.
    pub fn drop_applied_entries(&self, kept_bytes: usize) -> Result<(), DiskError> {
        let upkeep = &mut *lock(&self.upkeep);
        let mut checkpoint = upkeep.current.clone();
        checkpoint.drop_applied_entries(&self.volume, kept_bytes)?;
        upkeep.save(checkpoint)
    }

    /// Takes one step. Returns whether there was anything to do, and room to do it.
    pub fn upkeep(&self) -> Result<bool, DiskError> {
        let upkeep = &mut *lock(&self.upkeep);
        self.volume.check_running()?;
        let frozen = lock(&self.frozen).clone().filter(|_| !upkeep.is_crowded());
        let stop = |error: &DiskError| self.volume.stop(error);
        let thawed = frozen.map_or(Ok(false), |it| upkeep.checkpoint(&it)).inspect_err(stop)?;
        // Where a checkpoint does not fit, merges may make room for it.
        if !thawed && !upkeep.step().inspect_err(stop)? {
            return Ok(false);
        }
        let runs = upkeep.current.runs_by_tree();
        self.change(|state| {
            for tree in state.live.trees_mut().values_mut() {
                tree.set_runs(runs.get(&tree.id).map_or(Vec::new(), |runs| runs.to_vec()));
                tree.frozen.take_if(|_| thawed);
            }
            lock(&self.frozen).take_if(|_| thawed);
            Ok(true)
        })
    }
}
