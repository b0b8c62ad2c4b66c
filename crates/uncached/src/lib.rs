//! Reading a file as its disk has it. The page cache hides damage on the disk until the next boot.
//!
//! Reads use `O_DIRECT`, which leaves the cache as it is. Where a file system refuses that, they drop the
//! cached pages first. That is second best, since the kernel keeps those that are mapped.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, fcntl_setfl};

/// A direct read's offset, length and buffer are multiples of this.
const BLOCK_BYTES: usize = 4096;

pub struct Uncached(File);

impl Uncached {
    pub fn open(path: &Path) -> io::Result<Uncached> {
        let file = File::open(path)?;
        let _refused_by_some = fcntl_setfl(&file, OFlags::DIRECT);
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

    fn fill(&self, offset: u64, blocks: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        // Only the end of the file cuts a block short.
        while filled < blocks.len() && filled % BLOCK_BYTES == 0 {
            let (at, rest) = (offset + filled as u64, &mut blocks[filled..]);
            let is_direct = fcntl_getfl(&self.0)?.contains(OFlags::DIRECT);
            if !is_direct {
                fadvise(&self.0, at, NonZero::new(rest.len() as u64), Advice::DontNeed)?;
            }
            match self.0.read_at(rest, at) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // The disk's blocks are larger. That must not pass for damage.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput && is_direct => {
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
