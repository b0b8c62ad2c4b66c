//! A range of addresses that this process owns.

use std::ffi::c_void;
use std::fs::File;
use std::ops::Range;
use std::ptr::NonNull;

use rustix::io::Result;
use rustix::mm::{Advice, MapFlags, MprotectFlags, MremapFlags, ProtFlags};

pub(crate) const READ_WRITE: MprotectFlags = MprotectFlags::READ.union(MprotectFlags::WRITE);

/// Unmapped when dropped. Ranges are offsets into it, in whole pages.
pub(crate) struct Mapping {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: it owns its memory, as a `Box` would.
unsafe impl Send for Mapping {}
// SAFETY: a shared reference gives out nothing but addresses.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Inaccessible, and zero once it is opened.
    pub fn reserve(bytes: usize) -> Result<Mapping> {
        Mapping::new(bytes, ProtFlags::empty(), MapFlags::NORESERVE)
    }

    /// Writable, with all its pages present.
    pub fn populate(bytes: usize) -> Result<Mapping> {
        Mapping::new(bytes, ProtFlags::READ | ProtFlags::WRITE, MapFlags::POPULATE)
    }

    /// The start of a file, writable.
    pub fn share(file: &File, bytes: usize) -> Result<Mapping> {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses an unused address.
        let start =
            unsafe { rustix::mm::mmap(anywhere, bytes, access, MapFlags::SHARED, file, 0) }?;
        Ok(Mapping { start: NonNull::new(start.cast()).expect("it was mapped"), bytes })
    }

    /// Makes the range a private copy of a file from `offset` on, and inaccessible.
    pub fn cover(&mut self, range: Range<usize>, file: &File, offset: usize) -> Result<()> {
        let (start, access) = (self.start_of(&range), ProtFlags::empty());
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        // SAFETY: as for `protect`.
        unsafe { rustix::mm::mmap(start, range.len(), access, flags, file, offset as u64) }
            .map(drop)
    }

    fn new(bytes: usize, access: ProtFlags, flags: MapFlags) -> Result<Mapping> {
        let (anywhere, flags) = (std::ptr::null_mut(), flags | MapFlags::PRIVATE);
        // SAFETY: the kernel chooses an unused address.
        let start = unsafe { rustix::mm::mmap_anonymous(anywhere, bytes, access, flags) }?;
        Ok(Mapping { start: NonNull::new(start.cast()).expect("it was mapped"), bytes })
    }

    /// Keeps as many of its pages as fit, and may move them. It must be writable throughout.
    pub fn resize(mut self, bytes: usize) -> Result<Mapping> {
        let (start, old) = (self.at(0).cast(), self.bytes);
        // SAFETY: the mapping is ours, and nothing points into it.
        let start = unsafe { rustix::mm::mremap(start, old, bytes, MremapFlags::MAYMOVE) }?;
        (self.start, self.bytes) = (NonNull::new(start.cast()).expect("it was mapped"), bytes);
        if bytes > old {
            // It only saves faults, and older kernels lack it.
            let _ = self.advise(old..bytes, Advice::LinuxPopulateWrite);
        }
        Ok(self)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn at(&self, offset: usize) -> *mut u8 {
        assert!(offset <= self.bytes);
        self.start.as_ptr().wrapping_add(offset)
    }

    pub fn protect(&mut self, range: Range<usize>, access: MprotectFlags) -> Result<()> {
        // SAFETY: the range is ours, and no Rust reference into it outlives a borrow of `self`.
        unsafe { rustix::mm::mprotect(self.start_of(&range), range.len(), access) }
    }

    pub fn advise(&mut self, range: Range<usize>, advice: Advice) -> Result<()> {
        // SAFETY: as for `protect`.
        unsafe { rustix::mm::madvise(self.start_of(&range), range.len(), advice) }
    }

    fn start_of(&self, range: &Range<usize>) -> *mut c_void {
        assert!(range.start <= range.end && range.end <= self.bytes);
        self.at(range.start).cast()
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours.
        unsafe { rustix::mm::munmap(self.at(0).cast(), self.bytes) }.expect("it was mapped");
    }
}
