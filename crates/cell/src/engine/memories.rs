//! Linear memories that keep their pages from one call to the next.
//!
//! Wasmtime's pool maps an image into a slot, so each change of component costs mappings and page
//! faults. A memory here borrows a [`Slot`] that already lies over what it starts with.

use std::sync::Arc;

use wasmtime::{LinearMemory, MemoryCreator, MemoryType, Result};

use super::Footprint;
use super::shelf::{Loan, Shelf};
use super::slot::Slot;
use super::start::{self, Start};

/// All that 32 bits can address. Code has no bounds checks, and relies on this and the guard.
pub(super) const RESERVATION_BYTES: usize = 4 << 30;
pub(super) const GUARD_BYTES: usize = 32 << 20;

pub(crate) struct Memories(Arc<Shelf>);

struct Memory {
    slot: Option<Slot>,
    bytes: usize,
    loan: Loan,
    start: Option<Arc<dyn Start>>,
}

impl Memories {
    pub fn new(slots_max: usize, kept_bytes_max: usize) -> Memories {
        Memories(Arc::new(Shelf::new(slots_max, kept_bytes_max)))
    }

    fn take(&self, least_bytes: usize, start: Option<Arc<dyn Start>>) -> Result<Memory> {
        let bytes = start.as_ref().map_or(0, |it| it.bytes()).max(least_bytes);
        let file = start.as_ref().and_then(|it| it.file());
        let (loan, idle) = self.0.lend(file);
        let mut slot = idle.map_or_else(|| Slot::new(file), Ok)?;
        slot.begin(file, bytes)?;
        let memory = Memory { slot: Some(slot), bytes, loan, start };
        Footprint::note_memory(memory.as_ptr());
        if let Some(start) = &memory.start {
            // SAFETY: that much is open, and no guest has it yet.
            start.write(unsafe { std::slice::from_raw_parts_mut(memory.as_ptr(), bytes) })?;
        }
        Ok(memory)
    }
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
        self.slot.as_ref().expect("only the drop takes it").start()
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        let mut slot = self.slot.take().expect("only the drop takes it");
        let file = self.start.as_ref().and_then(|it| it.file());
        slot.clear(file);
        self.loan.give_back(slot, file);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rustix::param::page_size;

    use super::super::ImageFile;
    use super::super::slot::CALLS_PER_TRIM;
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
            let (idle, _, pages) = memories.0.counts();
            assert!(idle <= 2);
            assert_eq!(pages, kept_bytes_max / page_size());
        }
    }

    struct Over(ImageFile);

    impl Start for Over {
        fn bytes(&self) -> usize {
            self.0.bytes() + WASM_PAGE_BYTES
        }

        fn file(&self) -> Option<&ImageFile> {
            Some(&self.0)
        }

        fn write(&self, _: &mut [u8]) -> Result<()> {
            Ok(())
        }

        fn globals(&self) -> &[u32] {
            &[]
        }
    }

    /// Its second and fourth pages are its own.
    fn over(base: &Arc<ImageFile>, mark: u8) -> Arc<Over> {
        let mut file = ImageFile::new(4 * WASM_PAGE_BYTES, Some(base.clone())).unwrap();
        file.own_mut().fill(mark);
        file.share([0, 2].map(|it| it * WASM_PAGE_BYTES..(it + 1) * WASM_PAGE_BYTES).into());
        Arc::new(Over(file))
    }

    #[test]
    fn each_file_starts_as_it_is_and_takes_its_slots_along_when_it_goes() {
        let random = &mut StdRng::seed_from_u64(2);
        let mut base = ImageFile::new(3 * WASM_PAGE_BYTES, None).unwrap();
        base.own_mut().fill(200);
        let base = Arc::new(base);
        for (slots_max, kept_bytes_max) in [(4, 0), (8, 64 << 10), (64, 64 << 20)] {
            let (memories, mut live) = (Memories::new(slots_max, kept_bytes_max), Vec::new());
            let mut files: Vec<_> = (1..=12).map(|mark| (over(&base, mark), mark)).collect();
            for round in 0..4000 {
                let (file, mark) = &mut files[random.random_range(0..12)];
                if round % 50 == 0 {
                    (*file, *mark) = (over(&base, *mark + 1), *mark + 1);
                }
                let memory = memories.take(0, Some(file.clone())).unwrap();
                // SAFETY: that much is accessible, and nothing else uses it.
                let bytes =
                    unsafe { std::slice::from_raw_parts_mut(memory.as_ptr(), memory.bytes) };
                for (page, expected) in
                    bytes.chunks(WASM_PAGE_BYTES).zip([200, *mark, 200, *mark, 0])
                {
                    assert!(page.iter().step_by(4096).all(|it| *it == expected));
                }
                bytes[random.random_range(0..bytes.len() / 4096) * 4096] = 0xff;
                live.truncate(random.random_range(0..3));
                live.push(memory);
                let (common, resident, _) = memories.0.counts();
                assert!(common + resident + live.len() <= slots_max);
            }
            drop(live);
            assert!(slots_max < 64 || memories.0.counts().1 == files.len());
            drop(files);
            assert_eq!(memories.0.counts(), (0, 0, kept_bytes_max / page_size()));
        }
    }
}
