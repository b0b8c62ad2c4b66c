//! A node's durable state: the logs, votes and rows of its groups, as [`torpor_state::disk`] asks.
//!
//! A write changes memory and appends one record to the `journal`. Later a `checkpoint` moves what
//! memory holds into the sorted runs of a `tree`, and `upkeep` merges those. All of it lies in one
//! file, the `volume`, in which whatever points at bytes also holds their checksum. So opening reads
//! only the last checkpoint's outline and the journal after it, and no damaged byte is ever believed.
//!
//! The same code runs on a real and on a simulated [`Disk`]. It starts no thread and reads no clock
//! and no entropy, so the same calls make the same writes in the same order.

mod at_once;
mod brief;
mod checkpoint;
mod codec;
mod database;
mod disk;
mod draft;
mod fallback;
mod group;
mod handover;
mod journal;
mod label;
mod memory;
mod merge;
mod open;
mod plant;
mod real;
mod released;
mod room;
mod root;
mod scrub;
mod slices;
mod snapshot;
mod space;
mod split;
mod state;
mod store;
mod table;
mod takeover;
mod tree;
mod upkeep;
mod usage;
mod volume;
mod wanted;
mod witness;

pub use self::disk::{Blocks, Disk, File, Part};
pub use self::memory::forget_witnesses;
pub use self::open::{Condition, OpenError, Opened, Options};
pub use self::real::{DATABASE_NAME, RealDisk};
pub use self::store::Store;
pub use self::takeover::patiently;
pub use self::usage::{UsageJournal, shelve_usage, unshelve_usage};
