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

use crate::artifact::{HEADER_BYTES, Unusable, Verifier};

/// A load ends its turn after each piece of this size.
const PIECE_BYTES: u64 = 512 << 10;

/// The code, and its size.
pub(super) async fn load(
    engine: &Engine,
    path: PathBuf,
    digest: Digest,
) -> Result<(Component, u64)> {
    let file = Arc::new(open(path).await?);
    let bytes = file.metadata()?.len();
    let first = read(&file, 0, bytes).await?;
    let (header, code) =
        first.split_first_chunk::<HEADER_BYTES>().ok_or(Unusable::NotAnArtifact)?;
    let mut verifier = Verifier::new(header, digest)?;
    verifier.update(code)?;
    if bytes <= PIECE_BYTES && option_env!("MEMFD").is_none() {
        verifier.finish()?;
        // SAFETY: the checksum shows that these are the bytes that a compiler with this engine sealed.
        return Ok((unsafe { Component::deserialize(engine, code) }?, bytes));
    }

    // Wasmtime maps memory images straight from a file, where from bytes it would copy them again.
    let mut copy = File::from(rustix::fs::memfd_create("torpor-code", MemfdFlags::CLOEXEC)?);
    copy.write_all(code)?;
    for offset in (PIECE_BYTES..bytes).step_by(PIECE_BYTES as usize) {
        tokio::task::yield_now().await;
        let piece = read(&file, offset, bytes).await?;
        verifier.update(&piece)?;
        copy.write_all(&piece)?;
    }
    verifier.finish()?;
    let path = format!("/proc/self/fd/{}", copy.as_raw_fd());
    // SAFETY: as above. The copy has no name and is not written again, so it cannot change under us.
    Ok((unsafe { Component::deserialize_file(engine, path) }?, bytes))
}

async fn open(path: PathBuf) -> Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    if let Ok(file) = rustix::fs::openat2(CWD, &path, flags, Mode::empty(), ResolveFlags::CACHED) {
        return Ok(file.into());
    }
    spawn_blocking(move || File::open(&path).with_context(|| format!("cannot open {path:?}")))
        .await?
}

async fn read(file: &Arc<File>, offset: u64, file_bytes: u64) -> Result<Vec<u8>> {
    let mut piece = vec![0; PIECE_BYTES.min(file_bytes - offset) as usize];
    let buffers = &mut [IoSliceMut::new(&mut piece)];
    let cached = rustix::io::preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT).unwrap_or(0);
    if cached == piece.len() {
        return Ok(piece);
    }
    let file = file.clone();
    let rest =
        move || file.read_exact_at(&mut piece[cached..], offset + cached as u64).map(|()| piece);
    Ok(spawn_blocking(rest).await??)
}
