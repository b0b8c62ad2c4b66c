//! Reads and verifies native code, without ever making the host's thread wait for a disk.
//!
//! Code runs from a private copy in memory, and it is that copy which is verified, so nothing that
//! happens to a pack can reach a guest. Of code in pieces, a wake loads the hot ones and the supplement.
//! A small wake stays on the host's thread from start to end.
//! Work that could not be done in one turn goes to Tokio's blocking threads.

mod archives;
mod buffers;
mod disk;
mod large;
mod partial;
mod placing;
mod ring;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::task::spawn_blocking;
use torpor_model::Digest;
use torpor_packs::{Damaged, Found, Piece, Pieces, Run, supplement_name};
use wasmtime::Engine;

pub(super) use self::archives::Archives;
use self::disk::{Disk, STORED_BYTES_PER_TURN};
use self::large::LargeSteps;
pub(super) use self::large::{PAYER, payer};
pub use self::partial::Missed;
use self::partial::Partial;
use self::placing::Placing;
use super::code_pages::CodePages;
use crate::artifact::{self, HEADER_BYTES};
use crate::engine::{Executable, Profile};
use crate::guest::Missing;
use crate::parts::{LARGE_ENGINES, Needs};

/// Expanding this much takes about a slice.
const PLAIN_BYTES_PER_TURN: usize = 2 << 20;
/// Buffers for reading take at most one part in this many of a host's cache.
const BUFFER_PARTS: u64 = 16;

pub(super) struct Loader {
    disk: Arc<Disk>,
    large_expansions: LargeSteps,
    pages: Arc<CodePages>,
    /// In the order of [`Profile::ALL`].
    engines: Arc<[Engine]>,
}

/// What a wake reads at first, not yet verified. Its buffers should be given back soon.
pub(super) struct Read {
    pub run: Run,
    pieces: Option<Pieces>,
    supplement: Option<Run>,
}

pub(super) struct Native {
    pub code: Executable,
    pub profile: Profile,
    /// With its cold functions, and the copies of its memory images.
    pub bytes: u64,
    pub missing: Option<Arc<dyn Missing>>,
}

impl Loader {
    pub fn buffer_bytes(cache_bytes: u64) -> u64 {
        (cache_bytes / BUFFER_PARTS).min(buffers::BYTES_MAX as u64)
    }

    /// `pages` must be the engines' code memory.
    pub fn new(
        code_dir: PathBuf,
        engines: Arc<[Engine]>,
        pages: Arc<CodePages>,
        buffer_bytes: u64,
    ) -> Loader {
        let disk = Arc::new(Disk::new(code_dir, buffer_bytes as usize));
        Loader { disk, large_expansions: LargeSteps::new(), pages, engines }
    }

    pub fn archives(&self) -> Archives {
        Archives(self.disk.clone())
    }

    pub async fn find(&self, name: Digest) -> Result<Found> {
        self.disk.find(name).await
    }

    /// The page cache keeps what may be wanted `again`.
    pub async fn read(&self, found: Found, again: bool) -> Result<Read> {
        let name = found.name;
        let (run, supplement) =
            tokio::join!(self.disk.read(found, again), self.disk.run(supplement_name(name), again));
        let run = Run::parse(name, run?)?;
        Ok(Read { pieces: run.pieces().transpose()?, run, supplement: supplement.ok() })
    }

    /// A few large engines, each with the bases that it has offered to uploads.
    pub async fn large_engines(&self) -> Result<Vec<Needs>> {
        let reader = self.disk.reader.clone();
        let list = move || {
            let mut found = Vec::new();
            for engine in reader.of_shape(LARGE_ENGINES)? {
                found.extend(
                    reader.of_shape(engine)?.into_iter().map(|base| Needs { engine, base }),
                );
            }
            Ok(found)
        };
        spawn_blocking(list).await?
    }

    pub async fn native(&self, read: Read, is_kept: bool) -> Result<Native> {
        let Read { run, pieces, supplement } = read;
        if let Some(pieces) = pieces {
            return self.partial(run, pieces, supplement, is_kept).await;
        }
        let (engines, pages, bytes) = (self.engines.clone(), self.pages.clone(), run.plain_bytes());
        let is_large = bytes > PLAIN_BYTES_PER_TURN;
        let load = move || {
            let native = whole(&engines, &pages, &run, is_kept)?;
            if is_large {
                native.code.map_images()?;
            }
            Ok(native)
        };
        self.step(is_large, load).await
    }

    async fn partial(
        &self,
        run: Run,
        pieces: Pieces,
        supplement: Option<Run>,
        is_kept: bool,
    ) -> Result<Native> {
        let (name, pages) = (run.header().name, self.pages.clone());
        let is_large =
            pieces.hot().iter().map(Piece::plain_bytes).sum::<usize>() > PLAIN_BYTES_PER_TURN;
        let had = pieces.hot().partition_point(|piece| run.stored(piece).is_some());
        let begin = move || {
            let stored = |piece| run.stored(piece).ok_or(Damaged);
            let (first, others) = pieces.hot()[..had].split_first().ok_or(Damaged)?;
            let mut placing = Placing::begin(name, &pieces, stored(first)?, &pages, is_kept)?;
            others.iter().try_for_each(|piece| placing.add(piece, stored(piece)?))?;
            // What a supplement fails to give is missed, and so learned again.
            supplement.and_then(|run| {
                let own = run.supplement_to(&pieces)?;
                own.hot().iter().try_for_each(|it| placing.add(it, run.stored(it)?).ok())
            });
            Ok((placing, pieces))
        };
        let (mut placing, pieces) = self.step(is_large, begin).await?;
        if had < pieces.hot().len() {
            placing = Box::pin(self.place_rest(name, &pieces.hot()[had..], placing)).await?;
        }
        let (profile, pages) = (placing.profile, self.pages.clone());
        let engine = self.engines[profile as usize].clone();
        // SAFETY: those were all the hot pieces.
        let finish = move || with_heap_bytes(|| unsafe { placing.finish(&engine, &pages) });
        let (code, heap_bytes) = self.step(is_large, finish).await?;
        let bytes = pieces.plain_bytes as u64 + heap_bytes;
        let missing = Partial::new(name, pieces, code.clone(), self.disk.clone());
        Ok(Native { code, profile, bytes, missing: Some(Arc::new(missing)) })
    }

    /// The disk reads one stretch while a thread expands the one before it.
    async fn place_rest(
        &self,
        name: Digest,
        hot: &[Piece],
        mut placing: Placing,
    ) -> Result<Placing> {
        let stretches = Stretch::all(hot, STORED_BYTES_PER_TURN);
        let read = async |index: usize| match stretches.get(index) {
            Some(stretch) => stretch.read(&self.disk, name).await,
            None => Ok(Bytes::new()),
        };
        let mut stored = read(0).await?;
        for (index, stretch) in stretches.iter().enumerate() {
            let pieces = stretch.0.to_vec();
            let add = move || {
                Stretch(&pieces)
                    .within(&stored)
                    .iter()
                    .try_for_each(|it| placing.add(it.0, it.1))?;
                Ok(placing)
            };
            (placing, stored) = tokio::try_join!(self.step(true, add), read(index + 1))?;
        }
        Ok(placing)
    }

    async fn step<T: Send + 'static>(
        &self,
        is_large: bool,
        step: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if is_large { Box::pin(self.large_expansions.run(step)).await? } else { step() }
    }
}

impl Read {
    /// Once it is all expanded.
    pub fn plain_bytes(&self) -> usize {
        self.pieces.as_ref().map_or(self.run.plain_bytes(), |pieces| pieces.plain_bytes)
    }
}

/// Some pieces that follow each other on the disk, and at least one.
#[derive(Clone, Copy)]
struct Stretch<'a>(&'a [Piece]);

impl<'a> Stretch<'a> {
    /// Each has about so many bytes.
    fn all(pieces: &[Piece], bytes: usize) -> Vec<Stretch<'_>> {
        let part = |piece: &Piece| piece.place().start / bytes;
        pieces.chunk_by(|a, b| part(a) == part(b)).map(Stretch).collect()
    }

    fn place(self) -> Range<usize> {
        self.0[0].place().start..self.0[self.0.len() - 1].place().end
    }

    async fn read(self, disk: &Disk, name: Digest) -> Result<Bytes> {
        disk.read(disk.find(name).await?.part(self.place()), false).await
    }

    /// Each piece, with its part of what was read.
    fn within(self, stored: &[u8]) -> Vec<(&'a Piece, &[u8])> {
        let start = self.place().start;
        self.0
            .iter()
            .map(|it| (it, &stored[it.place().start - start..][..it.place().len()]))
            .collect()
    }
}

fn whole(engines: &[Engine], stock: &CodePages, run: &Run, is_kept: bool) -> Result<Native> {
    let mut pages = stock.take(run.plain_bytes(), is_kept)?;
    run.expand_into(pages.as_mut())?;
    artifact::verify(pages.as_mut(), run.header().name)?;
    let profile = Profile::of_code(&pages.as_mut()[HEADER_BYTES..]);
    let profile = profile.context("it is for an unknown engine")?;
    let copy_bytes = match profile {
        // Wasmtime copies each image into a file to map it.
        Profile::Mapped => Executable::data(&pages.as_mut()[HEADER_BYTES..]).len() as u64,
        Profile::Copied | Profile::Plain | Profile::Unchecked | Profile::Deep => 0,
    };
    // SAFETY: the checksum shows that these are the bytes that a compiler with this engine sealed.
    let load = || Ok(unsafe { stock.deserialize(&engines[profile as usize], pages) }?);
    let (code, heap_bytes) = with_heap_bytes(load)?;
    let bytes = run.plain_bytes() as u64 + copy_bytes + heap_bytes;
    Ok(Native { code, profile, bytes, missing: None })
}

/// What Wasmtime keeps beside some code, such as its types, can be many times as large.
fn with_heap_bytes(load: impl FnOnce() -> Result<Executable>) -> Result<(Executable, u64)> {
    let (code, bytes) = crate::heap::weigh(load);
    Ok((code?, bytes.max(0) as u64))
}
