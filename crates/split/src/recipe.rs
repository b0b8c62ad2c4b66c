//! How to put an upload together again, byte for byte, from its skeleton, its memory and its base.
//!
//! A recipe only copies, and knows nothing of WebAssembly. So padded numbers and odd headers come
//! back as they were, and old recipes still work after the scanner changes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::limits::COMPONENT_BYTES_MAX;

use crate::scan::Stretch;
use crate::{BaseNotes, Blocks, Damaged, Split, Stored};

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

    /// `memory` is the base's blocks, and then the image's. It is never expanded, as a few bytes may span much.
    pub fn follow(
        &self,
        skeleton: &[u8],
        memory: [&Blocks; 2],
        notes: &BaseNotes,
    ) -> Result<Vec<u8>, Damaged> {
        let (mut upload, mut own) = (Vec::with_capacity(skeleton.len()), &self.own[..]);
        let end = |done: usize, more| {
            done.checked_add(more).filter(|end| *end <= COMPONENT_BYTES_MAX).ok_or(Damaged)
        };
        for step in &self.steps {
            let bytes = match *step {
                Step::Skeleton { start, bytes } => {
                    skeleton.get(start..).and_then(|it| it.get(..bytes))
                }
                Step::Memory { start, bytes } => {
                    let done = upload.len();
                    upload.resize(end(done, bytes)?, 0);
                    memory.iter().for_each(|blocks| blocks.copy_to(start, &mut upload[done..]));
                    continue;
                }
                Step::Note(index) => notes.sections.get(index).map(|section| &section[..]),
                Step::Own { bytes } => own.split_off(..bytes),
            };
            let bytes = bytes.ok_or(Damaged)?;
            end(upload.len(), bytes.len())?;
            upload.extend_from_slice(bytes);
        }
        Ok(upload)
    }
}
