//! Reads and verifies native code, without ever making the host's thread wait for a disk.
//!
//! Code runs from a private copy in memory, and it is that copy which is verified, so nothing that
//! happens to a pack can reach a guest. A small wake stays on the host's thread from start to end.
//! Work that could not be done in one turn goes to Tokio's blocking threads.

mod buffers;
mod large;
mod ring;

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::spawn_blocking;
use torpor_model::Digest;
use torpor_packs::{Found, ReadError, Reader, Run, Wait};
use wasmtime::Engine;
use wasmtime_environ::obj::ELF_WASM_DATA;
use wasmtime_environ::object::read::elf::ElfFile64;
use wasmtime_environ::object::{Endianness, Object, ObjectSection};

use self::large::LargeSteps;
pub(super) use self::large::PAYER;
use self::ring::Ring;
use super::code_pages::CodePages;
use crate::artifact::{self, HEADER_BYTES};
use crate::engine::{Executable, Profile};
use crate::parts::{LARGE_ENGINES, Needs};

/// Reading or expanding this much takes about a slice.
const STORED_BYTES_PER_TURN: usize = 1 << 20;
const PLAIN_BYTES_PER_TURN: usize = 2 << 20;
/// How much larger native code usually is once it is expanded, in tenths.
const EXPANSION_TENTHS: usize = 25;
/// Buffers for reading take at most one part in this many of a host's cache.
const BUFFER_PARTS: u64 = 16;
const CLOSE_DELETED_EVERY: Duration = Duration::from_secs(5);
const LOOK_AT_FOLDER_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Loader {
    reader: Reader,
    ring: Option<Ring>,
    large_reads: LargeSteps,
    large_expansions: LargeSteps,
    pages: Arc<CodePages>,
    /// In the order of [`Profile::ALL`].
    engines: Arc<[Engine]>,
}

pub(super) struct Native {
    pub code: Executable,
    pub profile: Profile,
    /// With the copies of its memory images.
    pub bytes: u64,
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
        tokio::spawn(end_when_replaced(code_dir.clone()));
        let reader = Reader::new(code_dir);
        tokio::spawn(close_deleted(reader.clone()));
        let ring = Ring::start(buffer_bytes as usize).inspect_err(|error| {
            tracing::info!(event = "NoIoUring", cause = %error, "threads read code instead");
        });
        let (large_reads, large_expansions) = (LargeSteps::new(), LargeSteps::new());
        Loader { reader, ring: ring.ok(), large_reads, large_expansions, pages, engines }
    }

    /// What is stored for cell hosts under this name, not yet verified. Its buffer should be given back
    /// soon. The page cache keeps what may be wanted `again`.
    pub async fn read(&self, name: Digest, again: bool) -> Result<Run> {
        let found = match self.reader.find(name, Wait::No) {
            Err(ReadError::WouldBlock) => {
                let reader = self.reader.clone();
                spawn_blocking(move || reader.find(name, Wait::Yes)).await?
            }
            found => found,
        }?;
        let cached =
            || (found.bytes <= STORED_BYTES_PER_TURN).then(|| found.read(Wait::No).ok())?;
        match self.read_by_ring(&found, again).await.or_else(cached) {
            Some(run) => Ok(run),
            None if found.bytes > STORED_BYTES_PER_TURN => {
                Ok(self.large_reads.run(move || found.read(Wait::Yes)).await??)
            }
            None => Ok(spawn_blocking(move || found.read(Wait::Yes)).await??),
        }
    }

    async fn read_by_ring(&self, found: &Found, again: bool) -> Option<Run> {
        let read = self.ring.as_ref()?.read(found, again);
        if read.is_empty() && found.bytes <= STORED_BYTES_PER_TURN {
            // The page faults cost nothing while the disk is at work.
            self.pages.stock_up(found.bytes * EXPANSION_TENTHS / 10);
        }
        Run::parse(found.name, read.await.ok()?).ok()
    }

    /// A few large engines, each with the bases that it has offered to uploads.
    pub async fn large_engines(&self) -> Result<Vec<Needs>> {
        let reader = self.reader.clone();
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

    pub async fn native(&self, run: Run, is_kept: bool) -> Result<Native> {
        if run.plain_bytes() <= PLAIN_BYTES_PER_TURN {
            return native(&self.engines, &self.pages, &run, is_kept);
        }
        let (engines, pages) = (self.engines.clone(), self.pages.clone());
        let large = move || {
            let native = native(&engines, &pages, &run, is_kept)?;
            native.code.map_images()?;
            Ok(native)
        };
        self.large_expansions.run(large).await?
    }
}

fn native(engines: &[Engine], stock: &CodePages, run: &Run, is_kept: bool) -> Result<Native> {
    let mut pages = stock.take(run.plain_bytes(), is_kept)?;
    run.expand_into(pages.as_mut())?;
    artifact::verify(pages.as_mut(), run.header().name)?;
    let profile = Profile::of_code(&pages.as_mut()[HEADER_BYTES..]);
    let profile = profile.context("it is for an unknown engine")?;
    let copy_bytes = match profile {
        Profile::Mapped => data_bytes(&pages.as_mut()[HEADER_BYTES..])?,
        Profile::Copied | Profile::Plain => 0,
    };
    // SAFETY: the checksum shows that these are the bytes that a compiler with this engine sealed.
    let code = unsafe { stock.deserialize(&engines[profile as usize], pages) }?;
    Ok(Native { code, profile, bytes: run.plain_bytes() as u64 + copy_bytes })
}

/// The most that the code's memory images can take. Wasmtime copies each into a file to map it.
fn data_bytes(code: &[u8]) -> Result<u64> {
    let elf = ElfFile64::<Endianness>::parse(code).map_err(anyhow::Error::msg)?;
    Ok(elf.section_by_name(ELF_WASM_DATA).map_or(0, |data| data.size()))
}

/// The sandbox lets a host read the folder that was there at its start, and not one that the node has
/// made again since. Only the host's successor can.
async fn end_when_replaced(code_dir: PathBuf) {
    let identity = || code_dir.metadata().ok().map(|it| (it.dev(), it.ino()));
    let readable = identity();
    while identity().is_none_or(|now| Some(now) == readable) {
        tokio::time::sleep(LOOK_AT_FOLDER_EVERY).await;
    }
    tracing::warn!(event = "CodeFolderReplaced", "a cell host ends, to read the new folder");
    std::process::exit(0);
}

async fn close_deleted(reader: Reader) {
    loop {
        tokio::time::sleep(CLOSE_DELETED_EVERY).await;
        // Closing the last hold on a large file takes a while.
        let reader = reader.clone();
        let _ = spawn_blocking(move || reader.close_deleted()).await;
    }
}
