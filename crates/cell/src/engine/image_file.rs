//! The contents of a memory, in a file without a name that instances map copy-on-write.
//!
//! Fresh pages and fresh mappings cost more than the bytes in them. So a file can be written again
//! for another service while idle slots go on mapping it.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::MemfdFlags;
use rustix::mm::{Advice, MprotectFlags};

use super::mapping::Mapping;

pub(crate) struct ImageFile {
    file: File,
    view: Mapping,
    /// These pages are those of another file, which can no longer be written.
    shared: Option<(Arc<ImageFile>, Range<usize>)>,
    pub(super) version: Version,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Version {
    pub file: u64,
    writes: u64,
}

impl Version {
    fn first() -> Version {
        static FILES: AtomicU64 = AtomicU64::new(0);
        Version { file: FILES.fetch_add(1, Ordering::Relaxed), writes: 0 }
    }
}

impl ImageFile {
    /// At least so many zeros, which take no memory until they are touched.
    pub fn new(bytes: usize) -> std::io::Result<ImageFile> {
        let bytes = bytes.max(1).next_multiple_of(rustix::param::page_size());
        let file = File::from(rustix::fs::memfd_create("torpor-image", MemfdFlags::CLOEXEC)?);
        file.set_len(bytes as u64)?;
        let view = Mapping::share(&file, bytes)?;
        Ok(ImageFile { view, file, shared: None, version: Version::first() })
    }

    /// Shows these pages of `other` in place of its own. Then it can neither grow nor be written.
    pub fn sharing(
        mut self,
        other: &Arc<ImageFile>,
        pages: Range<usize>,
    ) -> std::io::Result<ImageFile> {
        assert!(!self.shares() && !other.shares() && pages.end <= other.view.bytes());
        if !pages.is_empty() {
            self.view.cover(pages.clone(), &other.file, pages.start)?;
            self.view.protect(pages.clone(), MprotectFlags::READ)?;
            (self.shared, self.version) = (Some((other.clone(), pages)), Version::first());
        }
        Ok(self)
    }

    pub fn shares(&self) -> bool {
        self.shared.is_some()
    }

    /// The most memory that it can take.
    pub fn own_bytes(&self) -> usize {
        self.view.bytes() - self.shared.as_ref().map_or(0, |(_, pages)| pages.len())
    }

    /// Puts an inaccessible private copy of its contents at `start`.
    pub(super) fn map_into(&self, mapping: &mut Mapping, start: usize) -> rustix::io::Result<()> {
        mapping.cover(start..start + self.view.bytes(), &self.file, 0)?;
        let Some((other, pages)) = &self.shared else { return Ok(()) };
        mapping.cover(start + pages.start..start + pages.end, &other.file, pages.start)
    }

    /// By whole pages of zeros. Its slots map too little of it, so to them it is another file.
    pub fn grown_by(mut self, more_bytes: usize) -> std::io::Result<ImageFile> {
        assert!(!self.shares());
        let bytes = self.view.bytes() + more_bytes;
        self.file.set_len(bytes as u64)?;
        self.version = Version::first();
        self.view = std::mem::replace(&mut self.view, Mapping::reserve(1)?).resize(bytes)?;
        Ok(self)
    }

    /// It only saves faults, and older kernels lack it.
    pub fn populate(&mut self) {
        let _ = self.view.advise(0..self.view.bytes(), Advice::LinuxPopulateWrite);
    }

    pub fn contents(&self) -> &[u8] {
        // SAFETY: only `contents_mut` changes the file.
        unsafe { std::slice::from_raw_parts(self.view.at(0), self.view.bytes()) }
    }

    pub fn contents_mut(&mut self) -> &mut [u8] {
        assert!(!self.shares());
        self.version.writes += 1;
        // SAFETY: a memory that is in use borrows its file, so only idle slots map this one.
        unsafe { std::slice::from_raw_parts_mut(self.view.at(0), self.view.bytes()) }
    }
}

impl Drop for ImageFile {
    /// Idle slots may map the file for much longer, and must not keep its pages.
    fn drop(&mut self) {
        self.file.set_len(0).expect("it is not sealed");
    }
}
