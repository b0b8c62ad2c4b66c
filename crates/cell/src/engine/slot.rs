//! The addresses and pages of one linear memory, which pass from call to call.
//!
//! A slot lies over zeros or over one [`ImageFile`] for all its life.
//!
//! Invariant: every page of an idle slot is what lay under it at the slot's version. A page is either
//! listed as kept, and then written again after each call that could reach it, or it is not the slot's
//! own, and writing to it takes a page fault. So the list is made again only if its thread has had
//! a fault during the call. Over zeros, what the kernel then reports decides speed alone: each page that is not
//! cleared is discarded. Over a file, a page stays only if the kernel says that it is absent or the file's.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use rustix::mm::{Advice, MprotectFlags};
use rustix::param::page_size;
use wasmtime::Result;

use super::Faults;
use super::image_file::{ImageFile, Version};
use super::mapping::{Mapping, READ_WRITE};
use super::memories::{GUARD_BYTES, RESERVATION_BYTES};

/// A slot keeps less than this, and no page that lies this far beyond its file.
const KEPT_BYTES_PER_SLOT_MAX: usize = 16 << 20;
/// Then a slot gives all its pages back, so that one untidy guest does not slow all that follow.
pub(super) const CALLS_PER_TRIM: u32 = 1024;

/// Of an entry in the kernel's page map.
const PRESENT_OR_SWAPPED: u64 = 3 << 62;
const OF_A_FILE: u64 = 1 << 61;

/// A guard, the reservation, and another guard.
pub(super) struct Slot {
    mapping: Mapping,
    version: Option<Version>,
    open_bytes: usize,
    /// A byte for each page.
    kept: Box<[u8]>,
    kept_pages: usize,
    /// From when its call began. Only that thread writes to the call's memory.
    faults: Faults,
    calls: u32,
}

impl Slot {
    pub fn new(file: Option<&ImageFile>) -> Result<Slot> {
        let mut mapping = Mapping::reserve(GUARD_BYTES + RESERVATION_BYTES + GUARD_BYTES)?;
        let file_bytes = file.map_or(0, |it| it.bytes());
        if let Some(image) = file {
            image.map_into(&mut mapping, GUARD_BYTES)?;
        }
        // The kernel could otherwise make pages writable with no fault. It fails where it cannot.
        let _ = mapping.advise(0..mapping.bytes(), Advice::LinuxNoHugepage);
        let kept = vec![0; (file_bytes + KEPT_BYTES_PER_SLOT_MAX) / page_size()].into();
        let version = file.map(|it| it.version);
        Ok(Slot {
            mapping,
            version,
            open_bytes: 0,
            kept,
            kept_pages: 0,
            faults: Faults::mark(),
            calls: 0,
        })
    }

    /// The one that it lies over.
    pub fn file(&self) -> Option<u64> {
        self.version.map(|it| it.file)
    }

    pub fn kept_pages(&self) -> usize {
        self.kept_pages
    }

    pub fn start(&self) -> *mut u8 {
        self.mapping.at(GUARD_BYTES)
    }

    /// Readies an idle slot for a call, whose memory has so many `bytes`.
    pub fn begin(&mut self, file: Option<&ImageFile>, bytes: usize) -> Result<()> {
        self.faults = Faults::mark();
        if let Some(file) = file.filter(|it| Some(it.version) != self.version) {
            self.open(file.bytes().max(self.open_bytes))?;
            self.restore(Some(file), file.bytes() / page_size(), false);
            self.version = Some(file.version);
        }
        self.open(bytes)
    }

    /// Only a slot that is cleared may shrink.
    pub fn open(&mut self, bytes: usize) -> Result<()> {
        wasmtime::ensure!(bytes <= RESERVATION_BYTES, "a memory cannot be that large");
        let (old, new) = (GUARD_BYTES + self.open_bytes, GUARD_BYTES + bytes);
        if new > old {
            self.mapping.protect(old..new, READ_WRITE)?;
        } else if new < old {
            self.mapping.protect(new..old, MprotectFlags::empty())?;
        }
        self.open_bytes = bytes;
        Ok(())
    }

    /// Undoes all that a call has written.
    pub fn clear(&mut self, file: Option<&ImageFile>) {
        self.discard(self.kept.len() * page_size()..self.open_bytes);
        self.calls += 1;
        if self.calls == CALLS_PER_TRIM {
            return self.trim();
        }
        let pages = self.kept.len().min(self.open_bytes / page_size());
        let stale = self.faults.since() != Some(0);
        let file_pages = file.map_or(0, ImageFile::bytes) / page_size();
        let is_known = !stale || self.survey(file_pages, pages).is_some();
        // A guest that filled so much is no guide to what the next will need.
        if !is_known || self.kept_pages * page_size() >= KEPT_BYTES_PER_SLOT_MAX {
            return self.trim();
        }
        self.restore(file, pages, stale);
    }

    /// For the first `pages`, which must be open. After a survey it discards the others over zeros.
    fn restore(&mut self, file: Option<&ImageFile>, pages: usize, is_surveyed: bool) {
        let mut page = 0;
        while page < pages {
            let kept = self.kept[page];
            let count = memchr::memchr(1 - kept, &self.kept[page..pages]).unwrap_or(pages - page);
            let (start, end) = (page * page_size(), (page + count) * page_size());
            if kept == 1 {
                // SAFETY: the run is open, and has no guest.
                let run = unsafe {
                    std::slice::from_raw_parts_mut(
                        self.mapping.at(GUARD_BYTES + start),
                        end - start,
                    )
                };
                match file {
                    Some(file) => file.read(start, run),
                    None => run.fill(0),
                }
            } else if is_surveyed {
                self.discard(file.map_or(0, ImageFile::bytes).clamp(start, end)..end);
            }
            page += count;
        }
    }

    /// None if the kernel does not tell.
    fn survey(&mut self, file_pages: usize, pages: usize) -> Option<()> {
        let count = |list: &[u8]| list.iter().map(|it| usize::from(*it)).sum::<usize>();
        self.kept_pages -= count(&self.kept[..pages]);
        let (over_file, over_zeros) = self.kept[..pages].split_at_mut(file_pages.min(pages));
        if !over_file.is_empty() {
            list_own_pages(self.mapping.at(GUARD_BYTES), over_file)?;
        }
        let start = self.mapping.at(GUARD_BYTES + over_file.len() * page_size());
        // SAFETY: the list has a byte for each page. After a failure, any list will do.
        unsafe {
            libc::mincore(start.cast(), over_zeros.len() * page_size(), over_zeros.as_mut_ptr())
        };
        over_zeros.iter_mut().for_each(|it| *it &= 1);
        self.kept_pages += count(&self.kept[..pages]);
        Some(())
    }

    pub fn trim(&mut self) {
        self.discard(0..self.kept.len() * page_size());
        self.kept.fill(0);
        (self.kept_pages, self.calls) = (0, 0);
    }

    fn discard(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            let range = GUARD_BYTES + range.start..GUARD_BYTES + range.end;
            self.mapping.advise(range, Advice::LinuxDontNeed).expect("the pages are not locked");
        }
    }
}

/// Says for each page from `start` on whether the process has a copy of its own.
pub(super) fn list_own_pages(start: *mut u8, list: &mut [u8]) -> Option<()> {
    static PAGE_MAP: LazyLock<Option<File>> =
        LazyLock::new(|| File::open("/proc/self/pagemap").ok());
    let mut entries = vec![[0; size_of::<u64>()]; list.len()];
    let offset = start.addr() / page_size() * size_of::<u64>();
    PAGE_MAP.as_ref()?.read_exact_at(entries.as_flattened_mut(), offset as u64).ok()?;
    for (is_own, entry) in list.iter_mut().zip(entries.into_iter().map(u64::from_ne_bytes)) {
        *is_own = u8::from(entry & PRESENT_OR_SWAPPED != 0 && entry & OF_A_FILE == 0);
    }
    Some(())
}
