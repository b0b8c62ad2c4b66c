//! A node's durable state: the logs, votes and rows of its groups, as [`torpor_core::disk`] asks.
//!
//! The same code runs on a real and on a simulated [`Disk`]. It reads no clock and no entropy, so
//! the same calls make the same writes in the same order.

mod backend;
mod disk;
mod group;
mod label;
mod open;
mod read;
mod real;
mod store;
mod table;
mod witness;

pub use redb::{BackendError, StorageBackend};

pub use self::disk::{Disk, Part};
pub use self::open::{Condition, OpenError, Opened, Options};
pub use self::real::RealDisk;
pub use self::store::Store;
