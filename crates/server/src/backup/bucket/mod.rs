//! Backups in an S3-compatible bucket, of which each sends only what has changed.
//!
//! ```text
//! backups/N.json ─► an index for each shard ─► pages of rows
//!                                           └► pages that locate its code ─► bundles of records
//! ```
//!
//! All but the manifests lie in `data/`, never change, and are named by a digest. So the manifest's checksum covers
//! every byte, and the cluster's key signs that. The manifest is written last, and only if its number is free.
//!
//! An object's name also has the number of the backup that first sent it. Whoever writes backup N uses only the objects of
//! N - 1 and its own, and whoever has finished N deletes only objects up to N that no kept backup names. So two commands
//! need no lock, and one of them fails.

mod layout;
mod objects;
mod prune;
mod read;
mod s3;
mod write;

pub use self::prune::Keep;
pub(super) use self::read::{Reader, list};
pub use self::write::BucketWriter;
