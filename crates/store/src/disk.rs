//! All that the store needs from a machine.

use std::{fmt, io};

use redb::StorageBackend;
use torpor_core::state::DiskError;
use torpor_model::Digest;

/// One of the store's two files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Database,
    /// Kept apart from the database, so that it stays when that is emptied or replaced.
    Witness,
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Part::Database => "database",
            Part::Witness => "witness",
        })
    }
}

pub trait Disk: Send + Sync {
    /// Opens a file, which is created empty if it is missing. All that it then holds is durable,
    /// whatever an earlier process left unsynced or failed to sync.
    fn open(&self, part: Part) -> io::Result<Box<dyn StorageBackend>>;

    /// Moves the database out of the way, atomically and durably, over any moved there before.
    fn set_aside(&self) -> io::Result<()>;

    /// Whether the component's code is durable here.
    fn has_code(&self, component: Digest) -> bool;
}

/// An error from a [`Disk`] or its files, which says nothing about the data.
pub(crate) fn failed(error: impl fmt::Display) -> DiskError {
    DiskError::Failed(error.to_string())
}

pub(crate) fn damaged(cause: impl fmt::Display) -> DiskError {
    DiskError::Damaged(cause.to_string())
}
