//! A pack as the disk has it, read ahead so that many small records take one read.

use std::cell::RefCell;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use torpor_uncached::Uncached;

const AHEAD_BYTES: u64 = 128 << 10;

pub(crate) struct Window {
    file: Uncached,
    ahead_to: u64,
    /// The offset and the bytes of the last read.
    held: RefCell<(u64, Vec<u8>)>,
}

impl Window {
    /// What lies beyond `ahead_to` may be being written, and is read only when it is asked for.
    pub fn open(path: &Path, ahead_to: u64) -> io::Result<Window> {
        Ok(Window { file: Uncached::open(path)?, ahead_to, held: RefCell::default() })
    }
}

impl FileExt for Window {
    fn read_at(&self, out: &mut [u8], offset: u64) -> io::Result<usize> {
        let (start, held) = &mut *self.held.borrow_mut();
        if !(*start..*start + held.len() as u64).contains(&offset) {
            let ahead = AHEAD_BYTES.min(self.ahead_to.saturating_sub(offset)) as usize;
            let read = |bytes| self.file.read(offset, bytes);
            // A bad sector must not cost the records before it.
            (*start, *held) = (offset, read(out.len().max(ahead)).or_else(|_| read(out.len()))?);
        }
        io::Read::read(&mut &held[(offset - *start) as usize..], out)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
