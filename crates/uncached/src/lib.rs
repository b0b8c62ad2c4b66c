//! Reading a file as its disk has it. The page cache hides damage on the disk until the next boot.
//!
//! Reads use `O_DIRECT`, which leaves the cache as it is. Some file systems refuse that, and some accept it
//! and use the cache all the same. So unless one vouches for direct reads, the cached pages are dropped first.
//! That is second best, since the kernel keeps those that are mapped.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_getfl, fcntl_setfl, statx};

/// A direct read's offset, length and buffer are multiples of this.
const BLOCK_BYTES: usize = 4096;
/// The kernel caches in pieces of up to this size, and drops only whole ones.
const PIECE_BYTES: u64 = 2 << 20;

pub struct Uncached(File);

impl Uncached {
    pub fn open(path: &Path) -> io::Result<Uncached> {
        let file = File::open(path)?;
        let _refused_by_some = fcntl_setfl(&file, OFlags::DIRECT);
        // What the kernel read ahead would be dropped again.
        let _only_a_hint = fadvise(&file, 0, None, Advice::Random);
        Ok(Uncached(file))
    }

    /// Fewer than `bytes` only at the end of the file.
    pub fn read(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        let skipped = (offset % BLOCK_BYTES as u64) as usize;
        let length = (skipped + bytes).next_multiple_of(BLOCK_BYTES);
        let mut buffer = vec![0; length + BLOCK_BYTES];
        let padding = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let filled = self.fill(offset - skipped as u64, &mut buffer[padding..][..length])?;
        buffer.truncate(padding + filled.clamp(skipped, skipped + bytes));
        buffer.drain(..padding + skipped);
        Ok(buffer)
    }

    fn bypasses_cache(&self) -> io::Result<bool> {
        let found = statx(&self.0, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        Ok(self.is_direct()? && found.is_ok_and(|it| it.stx_dio_offset_align > 0))
    }

    fn is_direct(&self) -> io::Result<bool> {
        Ok(fcntl_getfl(&self.0)?.contains(OFlags::DIRECT))
    }

    fn fill(&self, offset: u64, blocks: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        // Only the end of the file cuts a block short.
        while filled < blocks.len() && filled % BLOCK_BYTES == 0 {
            let (at, rest) = (offset + filled as u64, &mut blocks[filled..]);
            if !self.bypasses_cache()? {
                let start = at - at % PIECE_BYTES;
                let end = (at + rest.len() as u64).next_multiple_of(PIECE_BYTES);
                fadvise(&self.0, start, NonZero::new(end - start), Advice::DontNeed)?;
            }
            match self.0.read_at(rest, at) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // The disk's blocks are larger. That must not pass for damage.
                Err(error)
                    if error.kind() == io::ErrorKind::InvalidInput && self.is_direct()? =>
                {
                    fcntl_setfl(&self.0, OFlags::empty())?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_that_answers_direct_reads_from_memory_is_not_believed() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        assert!(!Uncached::open(file.path()).unwrap().bypasses_cache().unwrap());
    }

    #[test]
    fn any_range_is_read_as_it_was_written_with_or_without_direct_reads() {
        let written: Vec<_> = (0..3 * BLOCK_BYTES + 77).map(|at| (at % 251) as u8).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &written).unwrap();
        let places = [0, 1, 511, 4095, 4096, 4097, 3 * BLOCK_BYTES, written.len(), 20_000];
        for file in [Uncached::open(file.path()).unwrap(), Uncached(file.reopen().unwrap())] {
            for (offset, bytes) in places.into_iter().flat_map(|at| places.map(|it| (at, it))) {
                let right: Vec<_> = written.iter().copied().skip(offset).take(bytes).collect();
                assert_eq!(file.read(offset as u64, bytes).unwrap(), right, "{bytes} at {offset}");
            }
        }
    }
}
