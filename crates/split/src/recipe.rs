//! How to put an upload together again, byte for byte, from its skeleton, its memory and its base.
//!
//! A recipe only copies, and knows nothing of WebAssembly. So padded numbers and odd headers come
//! back as they were, and old recipes still work after the scanner changes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::limits::COMPONENT_BYTES_MAX;

use crate::scan::Stretch;
use crate::{BaseNotes, Damaged, Split, Stored};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    steps: Vec<Step>,
    /// What is found nowhere else, in the order that it is used.
    own: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Skeleton { start: usize, bytes: usize },
    Memory { start: usize, bytes: usize },
    Note(usize),
    Own { bytes: usize },
}

impl Stored for Recipe {}

impl Recipe {
    pub fn new(split: &Split, notes: &BaseNotes) -> Recipe {
        let mut own = Vec::new();
        let mut keep = |bytes: &[u8]| {
            own.extend_from_slice(bytes);
            Step::Own { bytes: bytes.len() }
        };
        let steps = split.stretches.iter().map(|stretch| match *stretch {
            Stretch::Skeleton(ref at) => Step::Skeleton { start: at.start, bytes: at.len() },
            Stretch::Segment { address, bytes } => {
                Step::Memory { start: address as usize, bytes: bytes.len() }
            }
            Stretch::Custom(bytes) => (notes.sections.binary_search_by(|it| it[..].cmp(bytes)))
                .map_or_else(|_| keep(bytes), Step::Note),
            Stretch::Other(bytes) => keep(bytes),
        });
        Recipe { steps: steps.collect(), own: own.into() }
    }

    /// `memory` is the expanded image, after whose end all is zero.
    pub fn follow(
        &self,
        skeleton: &[u8],
        memory: &[u8],
        notes: &BaseNotes,
    ) -> Result<Vec<u8>, Damaged> {
        let (mut upload, mut own) = (Vec::with_capacity(skeleton.len()), &self.own[..]);
        for step in &self.steps {
            let mut zeros = 0;
            let bytes = match *step {
                Step::Skeleton { start, bytes } => {
                    skeleton.get(start..).and_then(|it| it.get(..bytes))
                }
                Step::Memory { start, bytes } => {
                    let data = memory.get(start..).unwrap_or_default();
                    zeros = bytes.saturating_sub(data.len());
                    Some(&data[..bytes - zeros])
                }
                Step::Note(index) => notes.sections.get(index).map(|section| &section[..]),
                Step::Own { bytes } => own.split_off(..bytes),
            };
            let fits = |bytes: &&[u8]| {
                zeros.saturating_add(upload.len() + bytes.len()) <= COMPONENT_BYTES_MAX
            };
            upload.extend_from_slice(bytes.filter(fits).ok_or(Damaged)?);
            upload.resize(upload.len() + zeros, 0);
        }
        Ok(upload)
    }
}
