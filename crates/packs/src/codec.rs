//! How a section of a record is compressed.

use std::borrow::Cow;
use std::cell::RefCell;

use lz4::block::CompressionMode;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, compress_bound};

use crate::record::Damaged;
use crate::seekable;

const ZSTD_LEVEL: i32 = 3;
const ZSTD_HIGH_LEVEL: i32 = 9;
/// Code is compressed once and read at every wake, so a slow search for matches pays.
const LZ4_LEVEL: i32 = 6;

thread_local! {
    /// Making a context costs more than a small section does.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Raw = 0,
    Lz4 = 1,
    Zstd = 2,
    /// For a `rest` that repeats a range of its `run`, which it then needs.
    ZstdAfterRun = 3,
    /// For a `rest` with [seekable ranges](crate::seekable). It may take more room than the plain bytes.
    Seekable = 4,
}

/// How much CPU may go into compressing.
#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// For what is made beside calls.
    Low,
    Usual,
    /// For what has just been compiled, which took far more.
    High,
}

impl Codec {
    pub(crate) fn from_byte(byte: u8) -> Result<Codec, Damaged> {
        [Codec::Raw, Codec::Lz4, Codec::Zstd, Codec::ZstdAfterRun, Codec::Seekable]
            .get(usize::from(byte))
            .copied()
            .ok_or(Damaged)
    }

    /// Bytes that do not shrink stay raw.
    pub(crate) fn compress(self, plain: &[u8], effort: Effort) -> (Codec, Cow<'_, [u8]>) {
        let lz4 = |mode| lz4::block::compress(plain, Some(mode), false).ok();
        let stored = match (self, effort) {
            (Codec::Raw | Codec::ZstdAfterRun | Codec::Seekable, _) => None,
            (Codec::Lz4, Effort::Low) => lz4(CompressionMode::DEFAULT),
            (Codec::Lz4, _) => lz4(CompressionMode::HIGHCOMPRESSION(LZ4_LEVEL)),
            // Its context is too large to keep.
            (Codec::Zstd, Effort::High) => zstd::bulk::compress(plain, ZSTD_HIGH_LEVEL).ok(),
            (Codec::Zstd, _) => COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(plain).ok()),
        };
        match stored.filter(|stored| stored.len() < plain.len()) {
            Some(stored) => (self, stored.into()),
            None => (Codec::Raw, plain.into()),
        }
    }

    /// Fills the whole of `plain`.
    pub(crate) fn expand(self, stored: &[u8], plain: &mut [u8]) -> Result<(), Damaged> {
        let filled = match self {
            Codec::Raw => plain.get_mut(..stored.len()).map(|start| {
                start.copy_from_slice(stored);
                stored.len()
            }),
            Codec::Lz4 => {
                lz4::block::decompress_to_buffer(stored, plain.len().try_into().ok(), plain).ok()
            }
            Codec::Zstd => {
                DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(stored, plain).ok())
            }
            Codec::ZstdAfterRun => None,
            Codec::Seekable => return seekable::expand(stored, plain),
        };
        if filled == Some(plain.len()) { Ok(()) } else { Err(Damaged) }
    }
}

/// What `plain` has in common with `known` takes almost no room.
pub(crate) fn compress_after(known: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
    let (mut zstd, mut stored) = (CCtx::create(), Vec::with_capacity(compress_bound(plain.len())));
    for parameter in [
        CParameter::CompressionLevel(ZSTD_HIGH_LEVEL),
        CParameter::EnableLongDistanceMatching(true),
        CParameter::WindowLog((known.len() + plain.len()).next_power_of_two().ilog2()),
    ] {
        zstd.set_parameter(parameter).ok()?;
    }
    zstd.ref_prefix(known).ok()?;
    zstd.compress2(&mut stored, plain).ok().map(|_| stored)
}

pub(crate) fn expand_after(known: &[u8], stored: &[u8], bytes: usize) -> Result<Vec<u8>, Damaged> {
    let (mut zstd, mut plain) = (DCtx::create(), Vec::with_capacity(bytes));
    let filled = zstd.ref_prefix(known).and_then(|_| zstd.decompress(&mut plain, stored));
    if filled == Ok(bytes) { Ok(plain) } else { Err(Damaged) }
}
