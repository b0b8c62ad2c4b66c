//! Splits a component into code that many services share, and an image of its own.
//!
//! ```text
//! upload ─ Split::of ─┬─ skeleton ─ engine() ─► a component with an empty memory
//!                     ├─ memory ──── less a Base ─► Image: what a cell host reads
//!                     └─ the rest ── less a Base ─► Recipe: gives the upload back exactly
//! ```
//!
//! Uploads with equal skeletons differ only in data, in custom sections, in the size of their
//! memory and in a few globals. An engine is made from the skeleton alone, so it holds nothing that
//! its other users did not upload themselves. Everything here reads tenants' bytes: it never
//! panics on them, and its time and memory are linear in their size.

#![forbid(unsafe_code)]

mod append;
mod archive;
mod base;
mod blocks;
pub mod bulk;
mod dispatch;
mod family;
pub mod fuse;
pub mod glue;
mod image;
pub mod lazy;
pub mod nesting;
pub mod peel;
mod recipe;
mod returns;
pub mod rewire;
mod rewrite;
mod scan;
mod sections;

pub use append::with_padding;
pub use archive::{ARCHIVES_MAX, add_archive, archives};
pub use base::{Base, BaseMemory, BaseNotes};
pub use blocks::{BLOCK_BYTES, Blocks};
pub use family::add_family;
pub use image::{Image, Patch};
pub use recipe::Recipe;
pub use rewrite::engine;
pub use scan::{Split, packing_bytes};

pub const PAGE_BYTES: u64 = 64 << 10;
/// No data may lie above this address, which bounds the images that hosts expand.
pub const IMAGE_BYTES_MAX: u64 = 64 << 20;

/// Why a component must be compiled whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Whole {
    #[error("it is not a valid component")]
    Invalid,
    #[error("it has too many sections, or nests too deeply")]
    Intricate,
    #[error("it has no memory, or several")]
    Memories,
    #[error("its memory is shared, has 64-bit addresses or has unusual pages")]
    UnusualMemory,
    #[error("its memory is in a nested component")]
    Nested,
    #[error("a module with state is not instantiated exactly once, or is passed on")]
    Instances,
    #[error("a data segment is passive, or has a computed offset")]
    UnusualSegment,
    #[error("its data segments overlap")]
    Overlap,
    #[error("it has data outside its memory, or too high in it")]
    OutOfBounds,
}

impl From<wasmparser::BinaryReaderError> for Whole {
    fn from(_: wasmparser::BinaryReaderError) -> Whole {
        Whole::Invalid
    }
}

/// Stored bytes are not what this crate wrote, or do not belong together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the parts of a split component are damaged")]
pub struct Damaged;

/// The stored form: a format version, then the fields in order.
pub trait Stored: serde::Serialize + serde::de::DeserializeOwned {
    fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, Damaged> {
        Ok(decode_front(bytes)?.0)
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("a vector has room")
}

fn decode_front<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Damaged> {
    postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT]).ok_or(Damaged)?).map_err(|_| Damaged)
}

const FORMAT: u8 = 1;
