//! Backups, in a folder or in a [bucket].
//!
//! In a folder, each is a manifest and a file of rows for each shard, and all share packs of code.
//!
//! Putting the manifest in place is the commit. It names each file of rows with a checksum, those name the
//! code, and each record of code has checksums of its own. So a backup that was interrupted does not
//! exist, those that were there before stay whole, and no damage goes unnoticed.

mod bucket;
mod code;
mod fill;
mod folder;
mod format;
mod location;
mod manifest;
mod on_node;
mod outcomes;
mod plant;
mod prune;
mod rows;
mod seed;
mod source;
mod spool;
mod take;
mod tenant;

use std::collections::BTreeMap;

use serde::Serialize;
pub use torpor_state::backup::tenant::SavedService;

pub use self::bucket::{BucketWriter, Keep};
pub use self::fill::{BeginBody, Fill};
pub use self::folder::Backup;
use self::folder::Folder;
pub(crate) use self::format::REQUESTS;
pub use self::location::Location;
pub use self::manifest::Manifest;
use self::manifest::{ShardFile, VERSION};
pub(crate) use self::on_node::refuse_unrestored;
pub use self::on_node::restore_node;
pub use self::outcomes::SavedOutcomes;
pub use self::plant::{Contents, KeyFit, Restoring, TenantToken};
pub use self::source::Report;
pub(crate) use self::source::{CodeAsk, RowsAnswer, Signer};
pub use self::take::{Made, back_up};
pub use self::tenant::{Cluster, Data, SavedShard, SavedTenant, Upload};

/// How much was read so far.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    pub shards: u64,
    pub rows: u64,
    /// A component counts once for each service that has it.
    pub components: u64,
    pub code_bytes_copied: u64,
    /// To a bucket, with the code.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_sent: Option<u64>,
}

/// By their numbers. It reads only manifests.
pub fn list(location: &Location) -> anyhow::Result<BTreeMap<u64, Backup>> {
    match location {
        Location::Folder(dir) => Ok(Folder::open_to_read(dir)?.backups),
        Location::Bucket { .. } => bucket::list(location),
    }
}

fn flattened<T>(
    pages: impl Iterator<Item = anyhow::Result<Vec<T>>>,
) -> impl Iterator<Item = anyhow::Result<T>> {
    pages.flat_map(|page| {
        let (items, error) = page.map_or_else(|error| (Vec::new(), Some(error)), |it| (it, None));
        items.into_iter().map(Ok).chain(error.map(Err))
    })
}
