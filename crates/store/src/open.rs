//! Founding a store, and deciding how far an existing one can be trusted.
//!
//! Nothing is written until both files are known to be this node's. Every open then makes one
//! durable commit, numbered above the witness. If the witness does not vouch for the database, that
//! same commit marks its groups, so no crash can leave it both unmarked and up to date.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;

use redb::StorageBackend;
use torpor_core::disk::{Recovered, Trust, Write};
use torpor_core::map::{ClusterMap, NodeId};
use torpor_core::planted::Planted;
use torpor_core::state::DiskError;
use torpor_model::Digest;

use crate::disk::{Disk, Part, damaged, failed};
use crate::group::COMMITS_KEY;
use crate::label::{FORMAT, Label, PAGE_BYTES};
use crate::store::{Database, Store};
use crate::table::Name;
use crate::witness::Witness;

const CACHE_BYTES: usize = 32 << 20;
/// Leaves a new witness as many commits again to count.
const FIRST_COUNT_MAX: u64 = 1 << 63;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Unique to the cluster, and the same for all its life.
    pub cluster: Digest,
    pub node: NodeId,
    /// Drawn at random for each open.
    pub entropy: u64,
    /// Beyond it, pages that were not used lately are read from the disk again.
    pub cache_bytes: usize,
    pub planted: Planted,
}

impl Options {
    pub fn new(cluster: Digest, node: NodeId, entropy: u64) -> Options {
        Options { cluster, node, entropy, cache_bytes: CACHE_BYTES, planted: Planted::default() }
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
    Intact,
    /// The data is kept, and every group is lost.
    Old,
    /// The data is kept, but no group relies on it until its peers have been heard.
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
                "the witness is missing, so the store waits for its peers to vouch for it",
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
    #[error("the {part} has format {format}, but this torpor reads up to {FORMAT}; upgrade it")]
    Newer { part: Part, format: u32 },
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
        let bytes = |part| disk.open(part).map_err(failed)?.len().map_err(failed);
        if bytes(Part::Database)? > 0 || bytes(Part::Witness)? > 0 {
            return Err(OpenError::Exists);
        }
        let Opened { store, condition, .. } = Store::open(disk, options)?;
        store.write(&Write::founding(map, options.node))?;
        let recovered = store.database.commit(None, |commit| commit.recover(Trust::Whole))?;
        Ok(Opened { store, recovered, condition })
    }

    /// Opens the store of a node that has run before. Without a database, or with a damaged one, it
    /// has no groups.
    pub fn open(disk: Arc<dyn Disk>, options: &Options) -> Result<Opened, OpenError> {
        let file = disk.open(Part::Database).map_err(failed)?;
        let label = Label::read(&*file, 0)?;
        label.map_or(Ok(()), |label| label.check(Part::Database, options))?;
        let mut opening = Opening { witness: Witness::open(&*disk, options)?, disk, options };
        let attempt = match (file.len().map_err(failed)?, label) {
            (0, _) => opening.create(file),
            (_, None) => Err(damaged("its label is unreadable")),
            // redb trusts parts of its header, and can panic on garbage there.
            (_, Some(_)) => catch_unwind(AssertUnwindSafe(|| opening.recover(file)))
                .unwrap_or_else(|_| Err(damaged("it cannot be parsed"))),
        };
        let (database, recovered, condition) = match attempt {
            Err(DiskError::Damaged(cause)) => opening.start_over(cause)?,
            attempt => attempt?,
        };
        let store = Store::new(database, opening.witness, options.planted);
        Ok(Opened { store, recovered, condition })
    }
}

struct Opening<'a> {
    disk: Arc<dyn Disk>,
    options: &'a Options,
    witness: Witness,
}

type Attempt = Result<(Database, Recovered, Condition), DiskError>;

impl Opening<'_> {
    fn create(&mut self, file: Box<dyn StorageBackend>) -> Attempt {
        file.set_len(PAGE_BYTES).map_err(failed)?;
        Label::new(self.options).write(&*file, 0)?;
        self.recover(file)
    }

    fn start_over(&mut self, cause: String) -> Attempt {
        self.disk.set_aside().map_err(failed)?;
        let (database, recovered, _) =
            self.create(self.disk.open(Part::Database).map_err(failed)?)?;
        Ok((database, recovered, Condition::Damaged(cause)))
    }

    fn recover(&mut self, file: Box<dyn StorageBackend>) -> Attempt {
        let database = Database::open(&self.disk, file, self.options)?;
        let commits: u64 = match Name::Meta.read(&database.read()?)? {
            Some(meta) => meta.load(COMMITS_KEY)?.ok_or_else(|| damaged("it has no count"))?,
            None => 0,
        };
        let (condition, trust) = match (commits, self.witness.commits()) {
            (0, _) => (Condition::Fresh, Trust::Lost),
            (_, 0) => (Condition::Unwitnessed, Trust::Unwitnessed),
            (_, witnessed) if commits.wrapping_sub(witnessed) > 1 => (Condition::Old, Trust::Lost),
            _ => (Condition::Intact, Trust::Whole),
        };
        // A crash can leave a copy one commit ahead of the witness, and never more if the witness
        // catches up first. The commit below promises nothing, and uses up that copy's number.
        if condition == Condition::Intact {
            self.witness.raise(commits)?;
        }
        let number = 1 + match self.witness.commits() {
            0 => self.options.entropy % FIRST_COUNT_MAX,
            witnessed => witnessed,
        };
        let recovered = database.commit(Some(number), |commit| commit.recover(trust))?;
        self.witness.raise(number)?;
        Ok((database, recovered, condition))
    }
}
