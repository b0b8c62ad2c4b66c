//! The label that starts the database and fills each slot of the witness: whose file it is, and in
//! which format.
//!
//! It lies outside redb, which writes to every file that it opens, so that a foreign file can be
//! refused untouched. Its layout must stay the same in every format: that is how a newer file is
//! told from a damaged one.

use redb::StorageBackend;
use serde::{Deserialize, Serialize};
use torpor_core::map::NodeId;
use torpor_core::state::DiskError;
use torpor_model::Digest;

use crate::disk::{Part, failed};
use crate::open::{OpenError, Options};
use crate::table::{decode, encode, seal, unseal};

/// Covers the label, the tables, and the rows and log entries of `torpor_core::state`.
pub(crate) const FORMAT: u32 = 1;

/// A label has a page to itself, so that no torn write of anything else reaches it.
pub(crate) const PAGE_BYTES: u64 = 4096;

/// With padding and checksum.
const LABEL_BYTES: usize = 64;
const PADDED_BYTES: usize = LABEL_BYTES - size_of::<u64>();
const SEAL_KEY: &[u8] = b"torpor label";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    pub format: u32,
    pub cluster: [u8; 32],
    pub node: NodeId,
    /// Used by the witness alone.
    pub commits: u64,
}

impl Label {
    pub fn new(options: &Options) -> Label {
        Label { format: FORMAT, cluster: options.cluster.0, node: options.node, commits: 0 }
    }

    /// None if there is no intact label at `offset`.
    pub fn read(file: &dyn StorageBackend, offset: u64) -> Result<Option<Label>, DiskError> {
        let mut bytes = [0; LABEL_BYTES];
        if file.len().map_err(failed)? < offset + LABEL_BYTES as u64 {
            return Ok(None);
        }
        file.read(offset, &mut bytes).map_err(failed)?;
        Ok(unseal(SEAL_KEY, &bytes).and_then(decode).ok())
    }

    /// Durable when it returns.
    pub fn write(&self, file: &dyn StorageBackend, offset: u64) -> Result<(), DiskError> {
        let mut bytes = encode(self);
        assert!(bytes.len() <= PADDED_BYTES, "a label fits its place");
        bytes.resize(PADDED_BYTES, 0);
        file.write(offset, &seal(SEAL_KEY, &bytes)).map_err(failed)?;
        file.sync_data().map_err(failed)
    }

    /// Refuses a file that is not this node's to use.
    pub fn check(&self, part: Part, options: &Options) -> Result<(), OpenError> {
        let owner = |node: NodeId, cluster| format!("node {} of cluster {cluster:?}", node.0);
        if self.format > FORMAT {
            return Err(OpenError::Newer { part, format: self.format });
        }
        if (self.node, self.cluster) != (options.node, options.cluster.0) {
            return Err(OpenError::Foreign {
                part,
                owner: owner(self.node, Digest(self.cluster)),
                opener: owner(options.node, options.cluster),
            });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use redb::backends::InMemoryBackend;

    use super::*;

    #[test]
    fn the_largest_label_fits_and_a_newer_format_is_refused() {
        let options = Options::new(Digest([0xff; 32]), NodeId(u16::MAX), 0);
        let label = Label { format: u32::MAX, commits: u64::MAX, ..Label::new(&options) };
        let file = InMemoryBackend::new();
        file.set_len(PAGE_BYTES).unwrap();
        label.write(&file, 0).unwrap();
        assert_eq!(Label::read(&file, 0).unwrap(), Some(label));
        let refusal = label.check(Part::Database, &options);
        assert!(matches!(refusal, Err(OpenError::Newer { format: u32::MAX, .. })));
    }
}
