//! What is a service's own when it runs: its memory's size, its globals, and how its data differs
//! from a base.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::patch::{FirstPatch, Patch};
use crate::{BaseMemory, Damaged, Split};

const FORMAT: u8 = 2;
const FIRST_FORMAT: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image<P = Patch> {
    pub pages: u32,
    pub globals: Vec<u32>,
    pub patch: P,
}

impl Image {
    pub fn encode(&self) -> Vec<u8> {
        let head = postcard::to_extend(self, vec![FORMAT]).expect("a vector has room");
        [&head, &self.patch.stored[..]].concat()
    }

    /// The patch stays in `bytes`.
    pub fn decode(bytes: Bytes) -> Result<Image, Damaged> {
        let converted = |(Image::<FirstPatch> { pages, globals, patch }, rest)| {
            (Image { pages, globals, patch: patch.into() }, rest)
        };
        let (mut image, rest): (Image, _) = match bytes.split_first() {
            Some((&FORMAT, rest)) => postcard::take_from_bytes(rest),
            Some((&FIRST_FORMAT, rest)) => postcard::take_from_bytes(rest).map(converted),
            _ => return Err(Damaged),
        }
        .map_err(|_| Damaged)?;
        image.patch.stored = bytes.slice_ref(rest);
        Ok(image)
    }

    /// The base must fit the upload's memory.
    pub fn new(split: &Split, base: &BaseMemory) -> Image {
        assert!(base.pages <= split.pages);
        let patch = Patch::new(&split.memory.changes(&base.blocks));
        Image { pages: split.pages, globals: split.globals.clone(), patch }
    }
}
