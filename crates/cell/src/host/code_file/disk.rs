//! Reads from the packs, without ever making the host's thread wait for a disk.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::task::spawn_blocking;
use torpor_model::Digest;
use torpor_packs::{Found, ReadError, Reader, Run, Wait};

use super::large::LargeSteps;
use super::ring::Ring;

/// Reading this much from the page cache takes about a slice.
pub(super) const STORED_BYTES_PER_TURN: usize = 1 << 20;
const CLOSE_DELETED_EVERY: Duration = Duration::from_secs(5);
const LOOK_AT_FOLDER_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Disk {
    pub reader: Reader,
    ring: Option<Ring>,
    large_reads: LargeSteps,
}

impl Disk {
    pub fn new(code_dir: PathBuf, buffer_bytes: usize) -> Disk {
        tokio::spawn(end_when_replaced(code_dir.clone()));
        let reader = Reader::new(code_dir);
        tokio::spawn(close_deleted(reader.clone()));
        let ring = Ring::start(buffer_bytes).inspect_err(|error| {
            tracing::info!(event = "NoIoUring", cause = %error, "threads read code instead");
        });
        Disk { reader, ring: ring.ok(), large_reads: LargeSteps::new() }
    }

    pub async fn run(&self, name: Digest, again: bool) -> Result<Run> {
        Ok(Run::parse(name, self.read(self.find(name).await?, again).await?)?)
    }

    pub async fn find(&self, name: Digest) -> Result<Found> {
        match self.reader.find(name, Wait::No) {
            Err(ReadError::WouldBlock) => {
                let reader = self.reader.clone();
                Ok(spawn_blocking(move || reader.find(name, Wait::Yes)).await??)
            }
            found => Ok(found?),
        }
    }

    /// The bytes are not yet verified, and should be given back soon. The page cache keeps what may be
    /// wanted `again`.
    pub async fn read(&self, found: Found, again: bool) -> Result<Bytes> {
        if let Some(ring) = &self.ring
            && let Ok(bytes) = ring.read(&found, again).await
        {
            return Ok(bytes);
        }
        if found.bytes > STORED_BYTES_PER_TURN {
            return Ok(self.large_reads.run(move || found.read_bytes(Wait::Yes)).await??);
        }
        match found.read_bytes(Wait::No) {
            Ok(cached) => Ok(cached),
            Err(_) => Ok(spawn_blocking(move || found.read_bytes(Wait::Yes)).await??),
        }
    }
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
