//! The contents of a memory, in a file without a name that instances map copy-on-write.
//!
//! A service's file lies over its base's, and shows a few long runs of that in place of pages of its own.
//! Fresh pages and fresh mappings cost more than the bytes in them. So a file can be written again
//! for another service while idle slots go on mapping it.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::MemfdFlags;
use rustix::mm::Advice;

use super::mapping::Mapping;
use super::shelf::Shelved;

pub(crate) struct ImageFile {
    file: File,
    view: Mapping,
    /// It can no longer be written.
    base: Option<Arc<ImageFile>>,
    /// These pages are the base's, or zeros beyond its end. They are in order.
    shared: Vec<Range<usize>>,
    pub(super) version: Version,
    pub(super) shelved: Shelved,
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
    /// Each takes two more mappings in every slot over the file.
    pub const SHARED_RUNS_MAX: usize = 5;

    /// At least so many zeros, which take no memory until they are touched.
    pub fn new(bytes: usize, base: Option<Arc<ImageFile>>) -> std::io::Result<ImageFile> {
        assert!(base.as_ref().is_none_or(|it| it.base.is_none() && it.bytes() <= bytes));
        let bytes = bytes.max(1).next_multiple_of(rustix::param::page_size());
        let file = File::from(rustix::fs::memfd_create("torpor-image", MemfdFlags::CLOEXEC)?);
        file.set_len(bytes as u64)?;
        let view = Mapping::share(&file, bytes)?;
        let (shared, shelved) = Default::default();
        Ok(ImageFile { view, file, base, shared, version: Version::first(), shelved })
    }

    /// From now on it shows just these `runs` of its base.
    pub fn share(&mut self, runs: Vec<Range<usize>>) {
        assert!(
            runs.len() <= Self::SHARED_RUNS_MAX && runs.iter().all(|it| it.end <= self.bytes())
        );
        assert!(runs.is_sorted_by(|first, second| first.end <= second.start));
        if runs != self.shared {
            self.shared = runs;
            self.become_another();
        }
    }

    /// By whole pages of zeros.
    pub fn grown_by(mut self, more_bytes: usize) -> std::io::Result<ImageFile> {
        let bytes = self.bytes() + more_bytes;
        self.file.set_len(bytes as u64)?;
        self.become_another();
        self.view = std::mem::replace(&mut self.view, Mapping::reserve(1)?).resize(bytes)?;
        Ok(self)
    }

    /// Its slots map the wrong pages.
    fn become_another(&mut self) {
        self.shelved.release(self.version.file);
        self.version = Version::first();
    }

    pub fn bytes(&self) -> usize {
        self.view.bytes()
    }

    pub(super) fn has_base(&self) -> bool {
        self.base.is_some()
    }

    /// The most memory that it can take, with the slot that it keeps.
    pub fn weight(&self) -> usize {
        self.bytes() - self.shared.iter().map(Range::len).sum::<usize>() + self.shelved.bytes()
    }

    /// Puts an inaccessible private copy of its contents at `start`, where the mapping has zeros.
    pub(super) fn map_into(&self, mapping: &mut Mapping, start: usize) -> rustix::io::Result<()> {
        for (owner, part) in self.parts(0..self.bytes()) {
            if let Some(owner) = owner {
                mapping.cover(start + part.start..start + part.end, &owner.file, part.start)?;
            }
        }
        Ok(())
    }

    /// What instances see from `start` on, with zeros beyond its end.
    pub fn read(&self, start: usize, out: &mut [u8]) {
        for (owner, part) in self.parts(start..start + out.len()) {
            let place = &mut out[part.start - start..part.end - start];
            match owner {
                Some(owner) => place.copy_from_slice(&owner.own()[part]),
                None => place.fill(0),
            }
        }
    }

    /// The range in order, each part with the file that has its pages, unless they are zeros.
    fn parts(&self, range: Range<usize>) -> impl Iterator<Item = (Option<&Self>, Range<usize>)> {
        let (own, base) = (Some(self), self.base.as_deref());
        let base_end = base.map_or(0, ImageFile::bytes);
        let run = move |it: &Range<usize>| {
            [(own, it.start), (base, it.end.min(base_end)), (None, it.end)]
        };
        let ends = self.shared.iter().flat_map(run).chain([(own, self.bytes()), (None, range.end)]);
        let mut at = range.start;
        ends.filter_map(move |(owner, end)| {
            let end = end.min(range.end);
            (at < end).then(|| (owner, std::mem::replace(&mut at, end)..end))
        })
    }

    /// It only saves faults, and older kernels lack it.
    pub fn populate(&mut self, pages: Range<usize>) {
        let _ = self.view.advise(pages, Advice::LinuxPopulateWrite);
    }

    /// With no regard to what it shares.
    pub fn own(&self) -> &[u8] {
        // SAFETY: only `own_mut` changes the file.
        unsafe { std::slice::from_raw_parts(self.view.at(0), self.bytes()) }
    }

    pub fn own_mut(&mut self) -> &mut [u8] {
        self.version.writes += 1;
        // SAFETY: a memory that is in use borrows its file, so only idle slots map this one.
        unsafe { std::slice::from_raw_parts_mut(self.view.at(0), self.bytes()) }
    }
}

impl Drop for ImageFile {
    fn drop(&mut self) {
        self.shelved.release(self.version.file);
    }
}
