//! Founding a store, and deciding how far an existing one can be trusted.
//!
//! Nothing is written until both files are known to be this node's. Every open then makes one
//! durable commit, numbered above both witnesses. Unless the one in memory vouches for the database,
//! that same commit marks its groups, so no crash can leave it both unmarked and up to date. A group keeps
//! its mark until it is cleared, so the witness vouches only for those that were cleared since the boot.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use torpor_model::Digest;
use torpor_state::disk::{Recovered, Trust, Wanted, Write};
use torpor_state::map::{ClusterMap, NodeId};
use torpor_state::planted::Planted;
use torpor_state::{DiskError, FORMAT};

use crate::database::Database;
use crate::disk::{Disk, File, Part, damaged, failed};
use crate::label::{Label, REMEMBERING_FORMAT};
use crate::state::Step;
use crate::store::Store;
use crate::volume::Source;
use crate::witness::Witness;
use crate::{released, wanted};

const CACHE_BYTES: usize = 32 << 20;
const MEMORY_BYTES: usize = 16 << 20;
const VERIFY_BYTES: u64 = 16 << 20;
/// Opening looks whether so many wanted components have arrived. Repair finds the others.
const WANTED_CHECKS_MAX: usize = 1024;
/// A database that nothing vouches for skips up to so many numbers. That leaves room for millions of
/// reboots, and no copy from another history of the node is then level with the witness in memory.
const SKIP_MAX: u64 = 1 << 40;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Unique to the cluster, and the same for all its life.
    pub cluster: Digest,
    pub node: NodeId,
    /// Drawn at random for each open.
    pub entropy: u64,
    /// Opening raises an earlier store to it, and refuses a later one.
    pub format: u32,
    /// Beyond it, indexes and filters that were not used lately are read from the disk again.
    pub cache_bytes: usize,
    /// Changes that take this much memory, or journal, go into a checkpoint. While that is being
    /// written, as much again may gather. It bounds the work of a recovery.
    pub memory_bytes: usize,
    /// Opening checks this much of the rows for damage, and leaves the rest to [`Store::scrub`].
    pub verify_bytes: u64,
    /// Is told why a database was set aside, at once: the rest of that open may fail for lack of room.
    pub on_set_aside: fn(&str),
    pub planted: Planted,
}

impl Options {
    pub fn new(cluster: Digest, node: NodeId, entropy: u64) -> Options {
        Options {
            cluster,
            node,
            entropy,
            format: FORMAT,
            cache_bytes: CACHE_BYTES,
            memory_bytes: MEMORY_BYTES,
            verify_bytes: VERIFY_BYTES,
            on_set_aside: |_| {},
            planted: Planted::default(),
        }
    }
}

pub struct Opened {
    pub store: Store,
    pub recovered: Recovered,
    pub condition: Condition,
}

/// What opening found. It is for the operator: all that the node must know is in [`Recovered`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// There was no database. Unless it was founded just now, the disk is lost.
    Fresh,
    /// The witness in memory vouches for it.
    Intact,
    /// The data is kept, and every group is lost.
    Old,
    /// As after any reboot. The data is kept, but no group relies on it until its peers have been heard.
    Unwitnessed,
    /// The database was set aside for this cause, and the disk is lost.
    Damaged(String),
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Condition::Fresh => f.write_str("the store is new"),
            Condition::Intact => f.write_str("the store is intact"),
            Condition::Old => f.write_str("the store is an old copy, and must catch up"),
            Condition::Unwitnessed => f.write_str(
                "the store has not run since this machine's boot, so its peers must vouch for it",
            ),
            Condition::Damaged(cause) => {
                write!(f, "the store was damaged ({}) and is set aside", cause.escape_debug())
            }
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("this node has a database or a witness already, so it cannot found a cluster")]
    Exists,
    #[error("{0:?} is in use by another process; stop that one first")]
    InUse(PathBuf),
    #[error("the {part} belongs to {owner}, but this is {opener}; check the configured paths")]
    Foreign { part: Part, owner: String, opener: String },
    #[error("the {part} has format {format}, but this torpor reads up to {most}; upgrade it")]
    Newer { part: Part, format: u32, most: u32 },
    #[error("the file that is named as the witness is none; check its path, or delete it")]
    NoWitness,
    #[error("the witness {witness:?} must lie outside the data folder {data:?}")]
    WitnessInside { witness: PathBuf, data: PathBuf },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl Store {
    /// Creates the store of a founding member. A node that has ever run is refused, even with an
    /// empty data folder, because it would vote as if it had forgotten nothing.
    pub fn found(
        disk: Arc<dyn Disk>,
        options: &Options,
        map: &ClusterMap,
    ) -> Result<Opened, OpenError> {
        let bytes = |part| disk.open(part).map_err(failed)?.size().map_err(failed);
        if bytes(Part::Database)? > 0 || bytes(Part::Witness)? > 0 {
            return Err(OpenError::Exists);
        }
        let Opened { store, condition, .. } = Store::open(disk, options)?;
        store.write(&Write::founding(map, options.node))?;
        Ok(Opened { recovered: store.database.recovered(), store, condition })
    }

    /// Opens the store of a node that has run before. Without a database, or with a damaged one, it
    /// has no groups.
    pub fn open(disk: Arc<dyn Disk>, options: &Options) -> Result<Opened, OpenError> {
        let file = disk.open(Part::Database).map_err(failed)?;
        let label = Label::of_database(&*file)?;
        label.map_or(Ok(()), |label| label.check(Part::Database, options))?;
        let attempt = |file: Box<dyn File>, label: Option<Label>| {
            let witness = Witness::open(&*disk, options)?;
            // The release that wrote it did not raise the witness in memory.
            if label.is_some_and(|label| label.format < REMEMBERING_FORMAT) {
                disk.remember(0).map_err(failed)?;
            }
            let database = match (file.size().map_err(failed)?, label.map(|label| label.format)) {
                (0, _) => {
                    let database = Database::draft(&*disk, options)?;
                    disk.adopt_draft().map_err(failed)?;
                    database
                }
                (_, None) => return Err(damaged("its label is unreadable").into()),
                (_, Some(released::FORMAT)) => released::convert(&*disk, file, options)?,
                (_, Some(format)) => {
                    let database = Database::open(file, format, options)?;
                    // Only now do both pages have the root, as the new label says.
                    database.volume.relabel()?;
                    database
                }
            };
            Ok(Store::start(disk.clone(), database, witness, options)?)
        };
        match attempt(file, label) {
            Err(OpenError::Disk(DiskError::Damaged(cause))) => {
                disk.set_aside().map_err(failed)?;
                (options.on_set_aside)(&cause);
                let opened = attempt(disk.open(Part::Database).map_err(failed)?, None)?;
                Ok(Opened { condition: Condition::Damaged(cause), ..opened })
            }
            opened => opened,
        }
    }

    fn start(
        disk: Arc<dyn Disk>,
        database: Database,
        witness: Witness,
        options: &Options,
    ) -> Result<Opened, DiskError> {
        // Opening has emptied the page cache, and this pass fills it for the first calls.
        let mut scrub = database.scrub(Source::Cache);
        scrub.verify(options.verify_bytes)?;
        let commits = database.inspect(|state| state.facts.commits);
        let remembered = disk.remembered().map_err(failed)?;
        let witnessed = remembered.max(witness.commits());
        let (condition, trust) = match commits {
            0 => (Condition::Fresh, Trust::Lost),
            _ if commits < witnessed => (Condition::Old, Trust::Lost),
            _ if remembered > 0 && commits - remembered <= 1 => (Condition::Intact, Trust::Whole),
            _ => (Condition::Unwitnessed, Trust::Unwitnessed),
        };
        // A crash can leave a copy one commit ahead of the witness, and never more if the witness
        // catches up first. The commit below promises nothing, and uses up that copy's number.
        let number = match condition {
            Condition::Intact => disk.remember(commits).map(|()| commits + 1).map_err(failed)?,
            _ => commits.max(witnessed) + 1 + options.entropy % SKIP_MAX,
        };
        database.commit(number, |state| state.take(Step::Start(trust)))?;
        witness.start(&*disk, number)?;
        let store = Store::new(disk, database, witness, scrub);
        store.check_code()?;
        Ok(Opened { recovered: store.database.recovered(), store, condition })
    }

    /// Code may have arrived without a durable note of it, or been deleted since its row was written.
    fn check_code(&self) -> Result<(), DiskError> {
        let view = self.database.view();
        for Wanted { component, .. } in wanted::list(&view.tables, None, WANTED_CHECKS_MAX)? {
            self.change(false, |state| state.review_wanted(component, &*self.disk))?;
        }
        if !self.disk.code_needs_check() {
            return Ok(());
        }
        wanted::namings(&view.tables).try_for_each(|naming| {
            match wanted::want(&naming?, &*self.disk) {
                Some(step) => self.change(false, |state| state.take(step)),
                None => Ok(()),
            }
        })?;
        // The next start may be told that nothing needs a check.
        self.change(true, |_| Ok(()))
    }
}
