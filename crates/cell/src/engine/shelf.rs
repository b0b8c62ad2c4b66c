//! The idle slots of a host's memories.
//!
//! A service's file has one *resident* slot, so that its next call needs no mapping and no page fault. The
//! pages of that slot weigh with the file. All other slots share one allowance of pages.
//!
//! Invariant: lent and idle slots together are no more than the host has addresses and mappings for, and no
//! slot outlives its file. The lock is never held over a system call, since slots are freed on other threads too.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use rustix::param::page_size;
use torpor_fair::Table;

use super::slot::Slot;
use super::{IDLE_CELLS_MAX, ImageFile};

pub(super) struct Shelf(Mutex<Slots>);

struct Slots {
    /// The warmest last.
    common: Vec<Slot>,
    /// By their files, and with the count of `returns` at which each came back.
    resident: Table<u64, (Slot, u64)>,
    returns: u64,
    slots_max: usize,
    lent: usize,
    /// What common slots may still keep, whether idle or not.
    spare_pages: usize,
}

/// A slot's claim on the shelf while it is lent.
pub(super) struct Loan {
    shelf: Arc<Shelf>,
    /// Its part of the common allowance.
    pages: usize,
}

/// What a file has on the shelf.
#[derive(Default)]
pub(super) struct Shelved {
    shelf: OnceLock<Weak<Shelf>>,
    resident_pages: AtomicUsize,
}

impl Shelf {
    pub fn new(slots_max: usize, kept_bytes_max: usize) -> Shelf {
        let (common, resident, returns, lent) = Default::default();
        let spare_pages = kept_bytes_max / page_size();
        Shelf(Mutex::new(Slots { common, resident, returns, slots_max, lent, spare_pages }))
    }

    /// The warmest slot over this file. With none, there is room for a new one.
    pub fn lend(self: &Arc<Self>, file: Option<&ImageFile>) -> (Loan, Option<Slot>) {
        let (id, mut slots) = (file.map(|it| it.version.file), self.slots());
        let loan = |pages| Loan { shelf: self.clone(), pages };
        slots.lent += 1;
        if let Some((slot, _)) = id.and_then(|id| slots.resident.swap_remove(&id)) {
            return (loan(0), Some(slot));
        }
        if let Some(warmest) = slots.common.iter().rposition(|it| it.file() == id) {
            let slot = slots.common.remove(warmest);
            return (loan(slot.kept_pages()), Some(slot));
        }
        let _coldest = slots.make_room();
        drop(slots);
        (loan(0), None)
    }

    fn slots(&self) -> MutexGuard<'_, Slots> {
        self.0.lock().expect("a panic ends the host")
    }

    #[cfg(test)]
    /// How many slots are common and resident, and the pages that the common ones have or may still take.
    pub fn counts(&self) -> (usize, usize, usize) {
        let slots = self.slots();
        let kept: usize = slots.common.iter().map(Slot::kept_pages).sum();
        (slots.common.len(), slots.resident.len(), kept + slots.spare_pages)
    }
}

impl Loan {
    /// The slot has been cleared.
    pub fn give_back(&mut self, mut slot: Slot, file: Option<&ImageFile>) {
        let mut slots = self.shelf.slots();
        slots.spare_pages += std::mem::take(&mut self.pages);
        if let Some(file) = file {
            file.shelved.shelf.get_or_init(|| Arc::downgrade(&self.shelf));
            if file.has_base() && !slots.resident.contains_key(&file.version.file) {
                file.shelved.resident_pages.store(slot.kept_pages(), Ordering::Relaxed);
                slots.returns += 1;
                let entry = (slot, slots.returns);
                slots.resident.insert(file.version.file, entry);
                // The rest is left to memories without a file, and to calls that overlap.
                let is_crowded = slots.resident.len() > slots.slots_max - slots.slots_max / 4;
                let _coldest = is_crowded.then(|| slots.coldest_resident());
                return drop(slots);
            }
        }
        let (may_keep, colder) = slots.take_pages(slot.kept_pages());
        drop((slots, colder));
        if !may_keep {
            slot.trim();
        }
        let mut slots = self.shelf.slots();
        if slots.common.len() < slots.slots_max.min(IDLE_CELLS_MAX) {
            slots.common.push(slot);
        } else {
            slots.spare_pages += slot.kept_pages();
            drop(slots);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut slots = self.shelf.slots();
        slots.lent -= 1;
        slots.spare_pages += self.pages;
    }
}

impl Slots {
    /// The coldest slot, if that must go for one that has just been counted as lent.
    fn make_room(&mut self) -> Option<Slot> {
        let is_full = self.common.len() + self.resident.len() + self.lent > self.slots_max;
        if self.common.len() >= IDLE_CELLS_MAX || (is_full && !self.common.is_empty()) {
            return Some(self.common.remove(0)).inspect(|it| self.spare_pages += it.kept_pages());
        }
        is_full.then(|| self.coldest_resident())?
    }

    fn coldest_resident(&mut self) -> Option<Slot> {
        let (file, _) = self.resident.iter().min_by_key(|(_, (_, returned))| *returned)?;
        self.resident.swap_remove(&{ *file }).map(|(slot, _)| slot)
    }

    /// Says whether a common slot may keep so many. Slots over files give way, the coldest first, since
    /// their services may never need two again.
    fn take_pages(&mut self, wanted_pages: usize) -> (bool, Vec<Slot>) {
        let mut over_files = self.common.extract_if(.., |it| it.file().is_some());
        let mut colder = Vec::new();
        while self.spare_pages < wanted_pages {
            let Some(slot) = over_files.next() else { return (false, colder) };
            self.spare_pages += slot.kept_pages();
            colder.push(slot);
        }
        self.spare_pages -= wanted_pages;
        (true, colder)
    }
}

impl Shelved {
    pub fn bytes(&self) -> usize {
        self.resident_pages.load(Ordering::Relaxed) * page_size()
    }

    /// Frees all slots over the file, none of which is lent.
    pub fn release(&mut self, file: u64) {
        let Some(shelf) = std::mem::take(self).shelf.get().and_then(Weak::upgrade) else { return };
        let mut slots = shelf.slots();
        let common: Vec<_> = slots.common.extract_if(.., |it| it.file() == Some(file)).collect();
        slots.spare_pages += common.iter().map(Slot::kept_pages).sum::<usize>();
        let _resident = slots.resident.swap_remove(&file);
        drop(slots);
    }
}
