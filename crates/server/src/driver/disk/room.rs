//! Waiting for room on the disk.

use std::path::Path;
use std::thread;

use torpor_core::config::TICK;

/// The size of the file system that has `path`. One that does not say counts as large.
pub(crate) fn disk_bytes(path: &Path) -> u64 {
    let bytes = rustix::fs::statvfs(path).map(|disk| disk.f_blocks * disk.f_frsize);
    bytes.ok().filter(|bytes| *bytes > 0).unwrap_or(u64::MAX)
}

/// Repeats `work` for as long as it finds the disk full. The core times its writes, so it knows.
pub(super) fn when_there_is_room<T, E>(
    mut work: impl FnMut() -> Result<T, E>,
    is_full: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let mut result = work();
    if result.as_ref().is_err_and(&is_full) {
        tracing::error!(event = "DiskFull", "the disk is full, and writes wait until it has room");
        while result.as_ref().is_err_and(&is_full) {
            thread::sleep(TICK);
            result = work();
        }
        tracing::info!(event = "DiskHasRoom", "writes go on");
    }
    result
}
