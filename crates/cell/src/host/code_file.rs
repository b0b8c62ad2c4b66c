//! Reads and verifies native code, without ever making the host's thread wait for a disk.
//!
//! Code runs from a private copy in memory, and the bytes that are copied are the bytes that are
//! verified, so nothing that happens to the file can reach a guest. What the kernel has cached is
//! read in place, and the rest by Tokio's blocking threads, a piece at a time in order of asking.

use std::fs::File;
use std::io::{IoSliceMut, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::fs::{CWD, MemfdFlags, Mode, OFlags, ResolveFlags};
use rustix::io::ReadWriteFlags;
use tokio::task::spawn_blocking;
use torpor_model::Digest;
use wasmtime::Engine;
use wasmtime::component::Component;

use super::code_pages::CodePages;
use crate::artifact::{self, HEADER_BYTES, Verifier};

/// A load ends its turn after each piece of this size.
const PIECE_BYTES: u64 = 512 << 10;

/// The code, and its size. `pages` must be the engine's code memory.
pub(super) async fn load(
    engine: &Engine,
    pages: &CodePages,
    path: PathBuf,
    digest: Digest,
) -> Result<(Component, u64)> {
    let file = Arc::new(open(path).await?);
    let bytes = file.metadata()?.len();
    if bytes > PIECE_BYTES {
        return Ok((load_large(engine, &file, bytes, digest).await?, bytes));
    }
    let mut artifact = read(&file, 0, pages.take(bytes as usize)?).await?;
    artifact::verify(artifact.as_mut(), digest)?;
    // SAFETY: the checksum shows that these are the bytes that a compiler with this engine sealed.
    Ok((unsafe { pages.deserialize(engine, artifact) }?, bytes))
}

/// Wasmtime maps memory images straight from a file, where from pages it would copy them again.
async fn load_large(
    engine: &Engine,
    file: &Arc<File>,
    bytes: u64,
    digest: Digest,
) -> Result<Component> {
    let mut verifier = Verifier::new(&read(file, 0, [0; HEADER_BYTES]).await?, digest)?;
    let mut copy = File::from(rustix::fs::memfd_create("torpor-code", MemfdFlags::CLOEXEC)?);
    let mut piece = Vec::new();
    for offset in (HEADER_BYTES as u64..bytes).step_by(PIECE_BYTES as usize) {
        piece.resize(PIECE_BYTES.min(bytes - offset) as usize, 0);
        piece = read(file, offset, piece).await?;
        verifier.update(&piece)?;
        copy.write_all(&piece)?;
        tokio::task::yield_now().await;
    }
    verifier.finish()?;
    let path = format!("/proc/self/fd/{}", copy.as_raw_fd());
    // SAFETY: the checksum shows that these are the bytes that a compiler with this engine sealed.
    // The copy has no name and is not written again, so it cannot change under us.
    Ok(unsafe { Component::deserialize_file(engine, path) }?)
}

async fn open(path: PathBuf) -> Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    if let Ok(file) = rustix::fs::openat2(CWD, &path, flags, Mode::empty(), ResolveFlags::CACHED) {
        return Ok(file.into());
    }
    spawn_blocking(move || File::open(&path).with_context(|| format!("cannot open {path:?}")))
        .await?
}

/// Fills the whole buffer.
async fn read<B: AsMut<[u8]> + Send + 'static>(
    file: &Arc<File>,
    offset: u64,
    mut buffer: B,
) -> Result<B> {
    let buffers = &mut [IoSliceMut::new(buffer.as_mut())];
    let cached = rustix::io::preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT).unwrap_or(0);
    if cached == buffer.as_mut().len() {
        return Ok(buffer);
    }
    let (file, offset) = (file.clone(), offset + cached as u64);
    let rest = move || file.read_exact_at(&mut buffer.as_mut()[cached..], offset).map(|()| buffer);
    Ok(spawn_blocking(rest).await??)
}
