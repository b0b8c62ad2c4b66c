//! The label that starts the database and fills each slot of the witness: whose file it is, and in
//! which format.
//!
//! It has a page to itself, so that no torn write of anything else reaches it. Its layout must stay
//! the same in every format: that is how a newer file is told from a damaged one.

use serde::{Deserialize, Serialize};
use torpor_model::Digest;
use torpor_state::DiskError;
use torpor_state::map::NodeId;

use crate::codec::{decode, seal, unseal};
use crate::disk::{File, Part, failed};
use crate::open::{OpenError, Options};

/// From this format on, each commit raises the witness in memory.
pub(crate) const REMEMBERING_FORMAT: u32 = 3;
/// From this format on, each root is on both of its pages.
pub(crate) const TWIN_ROOTS_FORMAT: u32 = 4;

/// With padding and checksum.
pub(crate) const LABEL_BYTES: usize = 64;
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
        Label { format: options.format, cluster: options.cluster.0, node: options.node, commits: 0 }
    }

    /// None if there is no intact label at `offset`.
    pub fn read(file: &dyn File, offset: u64) -> Result<Option<Label>, DiskError> {
        let mut bytes = [0; LABEL_BYTES];
        if file.size().map_err(failed)? < offset + LABEL_BYTES as u64 {
            return Ok(None);
        }
        file.read(offset, &mut bytes).map_err(failed)?;
        Ok(unseal(SEAL_KEY, &bytes).and_then(|label| decode(label).ok()))
    }

    /// The database's label, or its spare if a crash in [`Label::upgrade`] has torn it.
    pub fn of_database(file: &dyn File) -> Result<Option<Label>, DiskError> {
        Ok(Label::read(file, 0)?.or(Label::read(file, LABEL_BYTES as u64)?))
    }

    /// Gives a database this label, unless it has it whole. Earlier releases then refuse the file.
    /// A spare is made durable first, beside the old label.
    pub fn upgrade(&self, file: &dyn File) -> Result<(), DiskError> {
        let (mut old, new) = (vec![0; LABEL_BYTES], self.sealed());
        file.read_uncached(0, &mut old).map_err(failed)?;
        if old == new {
            return Ok(());
        }
        let write = |first: &[u8]| file.write_durably(0, &[first, &new].concat()).map_err(failed);
        write(&old).and_then(|()| write(&new))
    }

    /// Durable when it returns.
    pub fn write(&self, file: &dyn File, offset: u64) -> Result<(), DiskError> {
        file.write_durably(offset, &self.sealed()).map_err(failed)
    }

    pub fn sealed(&self) -> Vec<u8> {
        seal(SEAL_KEY, self, LABEL_BYTES)
    }

    /// Refuses a file that is not this node's to use.
    pub fn check(&self, part: Part, options: &Options) -> Result<(), OpenError> {
        let owner = |node: NodeId, cluster| format!("node {} of cluster {cluster:?}", node.0);
        if self.format > options.format {
            return Err(OpenError::Newer { part, format: self.format, most: options.format });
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
    use super::*;

    #[test]
    fn the_largest_label_fits_and_a_newer_format_is_refused() {
        let options = Options::new(Digest([0xff; 32]), NodeId(u16::MAX), 0);
        let label = Label { format: u32::MAX, commits: u64::MAX, ..Label::new(&options) };
        let sealed = seal(SEAL_KEY, &label, LABEL_BYTES);
        assert_eq!(decode::<Label>(unseal(SEAL_KEY, &sealed).unwrap()).unwrap(), label);
        let refusal = label.check(Part::Database, &options);
        assert!(matches!(refusal, Err(OpenError::Newer { format: u32::MAX, .. })));
    }
}
