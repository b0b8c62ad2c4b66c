//! Linear memories that keep their pages from one call to the next.
//!
//! Wasmtime's pool maps an image into a slot, so each change of component costs mappings and page
//! faults. A slot here lies over zeros or over one [`ImageFile`] for all its life.
//!
//! Invariant: every page of an idle slot is what lay under it at the slot's version. A page is either
//! listed as kept, and then written again after each call that could reach it, or it is not the slot's
//! own, and writing to it takes a page fault. So the list is made again only after the process has had
//! a fault. Over zeros, what the kernel then reports decides speed alone: each page that is not cleared
//! is discarded. Over a file, a page stays only if the kernel says that it is absent or the file's.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use rustix::mm::{Advice, MprotectFlags};
use rustix::param::page_size;
use wasmtime::{LinearMemory, MemoryCreator, MemoryType, Result};

use super::image_file::{ImageFile, Version};
use super::mapping::{Mapping, READ_WRITE};
use super::start::{self, Start};
use super::{Footprint, IDLE_CELLS_MAX};

/// All that 32 bits can address. Code has no bounds checks, and relies on this and the guard.
pub(super) const RESERVATION_BYTES: usize = 4 << 30;
pub(super) const GUARD_BYTES: usize = 32 << 20;
/// A slot keeps less than this, and no page that lies this far beyond its file.
const KEPT_BYTES_PER_SLOT_MAX: usize = 16 << 20;
/// Then a slot gives all its pages back, so that one untidy guest does not slow all that follow.
const CALLS_PER_TRIM: u32 = 1024;

/// Of an entry in the kernel's page map.
const PRESENT_OR_SWAPPED: u64 = 3 << 62;
const OF_A_FILE: u64 = 1 << 61;

pub(crate) struct Memories(Arc<Mutex<Shelf>>);

struct Shelf {
    /// The warmest last.
    idle: Vec<Slot>,
    idle_max: usize,
    lent: usize,
    /// What slots may still keep, whether idle or not.
    spare_pages: usize,
}

/// A guard, the reservation, and another guard.
struct Slot {
    mapping: Mapping,
    version: Option<Version>,
    open_bytes: usize,
    /// A byte for each page.
    kept: Box<[u8]>,
    kept_pages: usize,
    /// When the list was last right.
    faults: Option<u64>,
    calls: u32,
}

struct Memory {
    slot: Option<Slot>,
    bytes: usize,
    start: Option<Arc<dyn Start>>,
    shelf: Arc<Mutex<Shelf>>,
}

impl Memories {
    pub fn new(idle_max: usize, kept_bytes_max: usize) -> Memories {
        let shelf = Shelf {
            idle: Vec::new(),
            idle_max,
            lent: 0,
            spare_pages: kept_bytes_max / page_size(),
        };
        Memories(Arc::new(Mutex::new(shelf)))
    }

    fn take(&self, least_bytes: usize, start: Option<Arc<dyn Start>>) -> Result<Memory> {
        let bytes = start.as_ref().map_or(0, |it| it.bytes()).max(least_bytes);
        let mut memory = Memory { slot: None, bytes, start, shelf: self.0.clone() };
        let file = memory.start.as_ref().and_then(|it| it.file());
        let idle = lock(&self.0).lend(file);
        let slot = idle.filter(|it| it.lies_over(file)).map_or_else(|| Slot::new(file), Ok)?;
        let slot = memory.slot.insert(slot);
        if let Some(file) = file.filter(|it| Some(it.version) != slot.version) {
            slot.open(file.contents().len().max(slot.open_bytes))?;
            slot.restore(file.contents(), file.contents().len() / page_size(), false);
            slot.version = Some(file.version);
        }
        slot.open(bytes)?;
        Footprint::note_memory(memory.as_ptr());
        if let Some(start) = &memory.start {
            // SAFETY: that much is open, and no guest has it yet.
            start.write(unsafe { std::slice::from_raw_parts_mut(memory.as_ptr(), bytes) })?;
        }
        Ok(memory)
    }
}

fn lock(shelf: &Mutex<Shelf>) -> MutexGuard<'_, Shelf> {
    shelf.lock().expect("a panic ends the host")
}

// SAFETY: a memory is zero or as its call wants it, never moves, and is followed by the inaccessible rest of its
// reservation and its guard.
unsafe impl MemoryCreator for Memories {
    fn new_memory(
        &self,
        _: MemoryType,
        minimum: usize,
        _: Option<usize>,
        reserved_bytes: Option<usize>,
        guard_bytes: usize,
    ) -> Result<Box<dyn LinearMemory>, String> {
        assert_eq!((reserved_bytes, guard_bytes), (Some(RESERVATION_BYTES), GUARD_BYTES));
        let memory = start::with_wanted(|start| self.take(minimum, start));
        Ok(Box::new(memory.map_err(|error| error.to_string())?))
    }
}

impl Memory {
    fn slot(&self) -> &Slot {
        self.slot.as_ref().expect("only the drop takes it")
    }
}

// SAFETY: as for `Memories`. Exactly `byte_size` bytes are accessible whenever a guest runs.
unsafe impl LinearMemory for Memory {
    fn byte_size(&self) -> usize {
        self.bytes
    }

    fn byte_capacity(&self) -> usize {
        RESERVATION_BYTES
    }

    fn grow_to(&mut self, bytes: usize) -> Result<()> {
        self.slot.as_mut().expect("only the drop takes it").open(bytes)?;
        self.bytes = bytes;
        Ok(())
    }

    fn as_ptr(&self) -> *mut u8 {
        self.slot().mapping.at(GUARD_BYTES)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        let Some(mut slot) = self.slot.take() else {
            lock(&self.shelf).lent -= 1;
            return;
        };
        let kept_before = slot.kept_pages;
        let file = self.start.as_ref().and_then(|it| it.file());
        slot.clear(file.map_or(&[], ImageFile::contents));
        // The lock is never held over a system call, since large memories are freed on another thread.
        let (may_keep, _colder) = lock(&self.shelf).exchange(kept_before, slot.kept_pages);
        if !may_keep {
            slot.trim();
        }
        let mut shelf = lock(&self.shelf);
        shelf.lent -= 1;
        if shelf.idle.len() < shelf.idle_max.min(IDLE_CELLS_MAX) {
            shelf.idle.push(slot);
        } else {
            shelf.spare_pages += slot.kept_pages;
            drop(shelf);
        }
    }
}

impl Shelf {
    /// The warmest slot over this file. Otherwise the coldest, if that must make room for a new one.
    fn lend(&mut self, file: Option<&ImageFile>) -> Option<Slot> {
        self.lent += 1;
        if let Some(warmest) = self.idle.iter().rposition(|it| it.lies_over(file)) {
            return Some(self.idle.remove(warmest));
        }
        let is_full =
            self.idle.len() > self.idle_max.saturating_sub(self.lent).min(IDLE_CELLS_MAX - 1);
        is_full.then(|| self.idle.remove(0)).inspect(|it| self.spare_pages += it.kept_pages)
    }

    /// Takes back what a slot kept, and says whether it may keep what it wants now. Slots over files
    /// give way, the coldest first, since their services may never be called again.
    fn exchange(&mut self, kept_pages: usize, wanted_pages: usize) -> (bool, Vec<Slot>) {
        self.spare_pages += kept_pages;
        let mut over_files = self.idle.extract_if(.., |it| it.version.is_some());
        let mut colder = Vec::new();
        while self.spare_pages < wanted_pages {
            let Some(slot) = over_files.next() else { return (false, colder) };
            self.spare_pages += slot.kept_pages;
            colder.push(slot);
        }
        self.spare_pages -= wanted_pages;
        (true, colder)
    }
}

impl Slot {
    fn new(file: Option<&ImageFile>) -> Result<Slot> {
        let mut mapping = Mapping::reserve(GUARD_BYTES + RESERVATION_BYTES + GUARD_BYTES)?;
        let file_bytes = file.map_or(0, |it| it.contents().len());
        if let Some(image) = file {
            image.map_into(&mut mapping, GUARD_BYTES)?;
        }
        // The kernel could otherwise make pages writable with no fault. It fails where it cannot.
        let _ = mapping.advise(0..mapping.bytes(), Advice::LinuxNoHugepage);
        let kept = vec![0; (file_bytes + KEPT_BYTES_PER_SLOT_MAX) / page_size()].into();
        let version = file.map(|it| it.version);
        Ok(Slot { mapping, version, open_bytes: 0, kept, kept_pages: 0, faults: None, calls: 0 })
    }

    fn lies_over(&self, file: Option<&ImageFile>) -> bool {
        self.version.map(|it| it.file) == file.map(|it| it.version.file)
    }

    /// Only a slot that is cleared may shrink.
    fn open(&mut self, bytes: usize) -> Result<()> {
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

    /// `under` is its file's contents.
    fn clear(&mut self, under: &[u8]) {
        self.discard(self.kept.len() * page_size()..self.open_bytes);
        self.calls += 1;
        if self.calls == CALLS_PER_TRIM {
            return self.trim();
        }
        let pages = self.kept.len().min(self.open_bytes / page_size());
        let faults = faults();
        let stale = faults.is_none() || std::mem::replace(&mut self.faults, faults) != faults;
        let is_known = !stale || self.survey(under.len() / page_size(), pages).is_some();
        // A guest that filled so much is no guide to what the next will need.
        if !is_known || self.kept_pages * page_size() >= KEPT_BYTES_PER_SLOT_MAX {
            return self.trim();
        }
        self.restore(under, pages, stale);
    }

    /// For the first `pages`, which must be open. After a survey it discards the others over zeros.
    fn restore(&mut self, under: &[u8], pages: usize, is_surveyed: bool) {
        let mut page = 0;
        while page < pages {
            let kept = self.kept[page];
            let count = memchr::memchr(1 - kept, &self.kept[page..pages]).unwrap_or(pages - page);
            let (start, end) = (page * page_size(), (page + count) * page_size());
            let middle = under.len().clamp(start, end);
            if kept == 1 {
                // SAFETY: the run is open, and has no guest.
                let run = unsafe {
                    std::slice::from_raw_parts_mut(
                        self.mapping.at(GUARD_BYTES + start),
                        end - start,
                    )
                };
                let (over_file, over_zeros) = run.split_at_mut(middle - start);
                over_file.copy_from_slice(under.get(start..middle).unwrap_or_default());
                over_zeros.fill(0);
            } else if is_surveyed {
                self.discard(middle..end);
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

    fn trim(&mut self) {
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

/// Of all this process's threads. None under a kernel that does not count them.
fn faults() -> Option<u64> {
    // SAFETY: zeros are a valid `rusage`, and the call writes no more than one.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    Some((usage.ru_minflt + usage.ru_majflt) as u64).filter(|faults| *faults > 0)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const WASM_PAGE_BYTES: usize = 64 << 10;

    /// Reading would itself make pages present, so most rounds look at only a few places.
    #[test]
    fn no_memory_shows_what_an_earlier_one_held() {
        let random = &mut StdRng::seed_from_u64(1);
        for kept_bytes_max in [0, 64 << 10, 64 << 20] {
            let memories = Memories::new(2, kept_bytes_max);
            let (mut live, mut written) = (Vec::new(), Vec::<usize>::new());
            for _ in 0..3 * CALLS_PER_TRIM {
                let sizes = [1, 17, 18, 300].map(|pages| pages * WASM_PAGE_BYTES);
                let size = random.random_range(0..sizes.len());
                let mut memory = memories.take(sizes[random.random_range(0..=size)], None).unwrap();
                memory.grow_to(sizes[size]).unwrap();
                // SAFETY: that much is accessible, and nothing else uses it.
                let bytes = unsafe { std::slice::from_raw_parts_mut(memory.as_ptr(), sizes[size]) };
                let mut recent = written.iter().rev().take(20);
                assert!(recent.all(|at| bytes.get(*at).is_none_or(|byte| *byte == 0)));
                let old = written.last().filter(|at| **at < bytes.len() && random.random());
                written.push(old.copied().unwrap_or_else(|| random.random_range(0..bytes.len())));
                bytes[written[written.len() - 1]] = 0xff;
                live.push(memory);
                live.retain(|_| random.random_ratio(1, 5));
            }
            drop(live);
            let shelf = lock(&memories.0);
            let kept: usize = shelf.idle.iter().map(|slot| slot.kept_pages).sum();
            assert!(shelf.idle.len() <= 2);
            assert_eq!(kept + shelf.spare_pages, kept_bytes_max / page_size());
        }
    }
}
