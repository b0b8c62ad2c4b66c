//! Loaded native code, the least recently used going first.
//!
//! Code runs from a private copy in memory, and the bytes that are copied are the bytes that are
//! verified, so nothing that happens to the file can reach a guest. Each entry holds one descriptor
//! and a few mappings. Evicted code lives on until the calls that use it end.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, ensure};
use lru::LruCache;
use rustix::fs::MemfdFlags;
use rustix::process::{Resource, Rlimit};
use tokio::sync::OnceCell;
use torpor_model::Digest;
use wasmtime::component::Component;

use super::process::Settings;
use crate::artifact::{HEADER_BYTES, Verifier, artifact_path};
use crate::guest::{Handler, Linker};
use crate::now;

/// With a full pool, this keeps a host well under the default `vm.max_map_count` of 65,530.
const ENTRIES_MAX: u64 = 4096;
/// A call that is loading holds the file and the copy. Later, a memory image may need one too.
const DESCRIPTORS_PER_CELL: u64 = 2;
const DESCRIPTORS_SPARE: u64 = 64;
/// A load lets other calls run after each piece of this size.
const PIECE_BYTES: usize = 256 << 10;

/// Every call that wants the code waits on the same cell, so it is loaded once.
type Loading = Arc<OnceCell<Option<Handler>>>;

pub(super) struct CodeCache {
    linker: Linker,
    code_dir: PathBuf,
    bytes_max: u64,
    entries_max: usize,
    entries: Mutex<Entries>,
}

struct Entries {
    /// At most one for each cell.
    loading: std::collections::HashMap<Digest, Loading>,
    loaded: LruCache<Digest, Loaded>,
    bytes: u64,
}

struct Loaded {
    handler: Handler,
    bytes: u64,
}

impl CodeCache {
    pub fn new(linker: Linker, settings: &Settings) -> anyhow::Result<CodeCache> {
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let descriptors = maximum.unwrap_or(u64::MAX);
        let reserved = DESCRIPTORS_SPARE + DESCRIPTORS_PER_CELL * u64::from(settings.cells);
        ensure!(
            descriptors > reserved,
            "{} cells need more than {reserved} open files: raise the hard limit of {descriptors}",
            settings.cells
        );
        let entries =
            Entries { loading: Default::default(), loaded: LruCache::unbounded(), bytes: 0 };
        Ok(CodeCache {
            linker,
            code_dir: settings.code_dir.clone().into(),
            bytes_max: settings.cache_bytes_max,
            entries_max: ENTRIES_MAX.min(descriptors - reserved) as usize,
            entries: Mutex::new(entries),
        })
    }

    /// The code, if it is usable; and how long this call waited for it, unless it was loaded.
    pub async fn get(&self, digest: Digest) -> (Option<Handler>, Option<Duration>) {
        let loading = {
            let mut entries = self.entries();
            if let Some(loaded) = entries.loaded.get(&digest) {
                return (Some(loaded.handler.clone()), None);
            }
            entries.loading.entry(digest).or_default().clone()
        };
        let start = now();
        let handler = loading.get_or_init(|| self.admit(digest)).await.clone();
        (handler, Some(now() - start))
    }

    /// A failure is not remembered, so a repaired file is used at once.
    async fn admit(&self, digest: Digest) -> Option<Handler> {
        let loaded = self.load(digest).await;
        let mut entries = self.entries();
        entries.loading.remove(&digest);
        let loaded = loaded
            .inspect_err(|error| tracing::warn!("the code of {digest} is unusable: {error:#}"))
            .ok()?;
        entries.bytes += loaded.bytes;
        while entries.bytes > self.bytes_max || entries.loaded.len() >= self.entries_max {
            // Code that is larger than the whole cache stays until the next load.
            let Some((_, evicted)) = entries.loaded.pop_lru() else { break };
            entries.bytes -= evicted.bytes;
        }
        let handler = loaded.handler.clone();
        entries.loaded.put(digest, loaded);
        Some(handler)
    }

    async fn load(&self, digest: Digest) -> anyhow::Result<Loaded> {
        let path = artifact_path(&self.code_dir, digest);
        let file = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
        let copy = verified_copy(file, digest).await?;
        let path = format!("/proc/self/fd/{}", copy.as_raw_fd());
        // SAFETY: the checksum shows that these are the bytes that a compiler with this engine
        // sealed. The copy has no name and is not written again, so it cannot change under us.
        let component = unsafe { Component::deserialize_file(self.linker.engine(), path) }?;
        Ok(Loaded { handler: self.linker.link(&component)?, bytes: copy.metadata()?.len() })
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("a panic ends the host")
    }
}

async fn verified_copy(mut file: File, digest: Digest) -> anyhow::Result<File> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header)?;
    let mut verifier = Verifier::new(&header, digest)?;
    let mut copy = File::from(rustix::fs::memfd_create("torpor-code", MemfdFlags::CLOEXEC)?);
    let mut piece = Vec::with_capacity(PIECE_BYTES);
    loop {
        piece.clear();
        (&file).take(PIECE_BYTES as u64).read_to_end(&mut piece)?;
        verifier.update(&piece)?;
        copy.write_all(&piece)?;
        if piece.len() < PIECE_BYTES {
            verifier.finish()?;
            return Ok(copy);
        }
        tokio::task::yield_now().await;
    }
}
