//! A host's memory for reads from the disk, which it takes once, in huge pages.
//!
//! A disk fills those in a third of the time, and the kernel spends a tenth of the CPU on them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mm::Advice;

use crate::engine::{Mapping, READ_WRITE};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const UNIT_BYTES: usize = 256 << 10;
pub(super) const BYTES_MAX: usize = u64::BITS as usize * UNIT_BYTES;

pub(super) struct Buffers {
    mapping: Mapping,
    /// Where the first huge page begins.
    start: usize,
    /// A bit for each unit.
    free: AtomicU64,
}

/// It is aligned for any disk, and holds arbitrary bytes at first.
pub(super) struct Buffer {
    buffers: Arc<Buffers>,
    units: u64,
}

impl Buffers {
    /// It takes at most `bytes`. Call it before the sandbox closes.
    pub fn new(bytes: usize) -> io::Result<Arc<Buffers>> {
        let bytes = bytes.min(BYTES_MAX) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        let mut mapping = Mapping::reserve(bytes + HUGE_PAGE_BYTES)?;
        let start = mapping.at(0).align_offset(HUGE_PAGE_BYTES);
        mapping.protect(start..start + bytes, READ_WRITE)?;
        // The allocator has turned huge pages off for the whole process. Small ones will do too.
        // SAFETY: the call takes only numbers.
        let turn_off = |off: libc::c_ulong| unsafe {
            libc::prctl(libc::PR_SET_THP_DISABLE, off, 0_u64, 0_u64, 0_u64)
        };
        turn_off(0);
        for advice in [Advice::LinuxHugepage, Advice::LinuxPopulateWrite] {
            let _ = mapping.advise(start..start + bytes, advice);
        }
        turn_off(1);
        Ok(Arc::new(Buffers { mapping, start, free: first_units(bytes).into() }))
    }

    pub fn take(self: &Arc<Self>, bytes: usize) -> Option<Buffer> {
        let wanted = (1..=BYTES_MAX).contains(&bytes).then(|| first_units(bytes))?;
        let place = |free: u64| {
            (0..=wanted.leading_zeros()).map(|it| wanted << it).find(|it| free & it == *it)
        };
        let take = |free| Some(free & !place(free)?);
        let free = self.free.fetch_update(Ordering::Acquire, Ordering::Relaxed, take).ok()?;
        Some(Buffer { buffers: self.clone(), units: place(free)? })
    }
}

fn first_units(bytes: usize) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - bytes.div_ceil(UNIT_BYTES) as u32)
}

impl Buffer {
    pub fn start(&self) -> *mut u8 {
        let offset = self.units.trailing_zeros() as usize * UNIT_BYTES;
        self.buffers.mapping.at(self.buffers.start + offset)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: its units are mapped, and lent to nobody else.
        unsafe {
            std::slice::from_raw_parts(self.start(), self.units.count_ones() as usize * UNIT_BYTES)
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.buffers.free.fetch_or(self.units, Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_lie_apart_and_give_their_room_back() {
        let buffers = Buffers::new(2 * HUGE_PAGE_BYTES - 1).unwrap();
        let [first, second] = [1, HUGE_PAGE_BYTES / 2].map(|it| buffers.take(it).unwrap());
        assert_eq!(first.as_ref().as_ptr_range().end, second.as_ref().as_ptr());
        assert!(buffers.take(HUGE_PAGE_BYTES / 2).is_none() && buffers.take(usize::MAX).is_none());
        drop((first, second));
        assert_eq!(buffers.take(HUGE_PAGE_BYTES).unwrap().as_ref(), vec![0; HUGE_PAGE_BYTES]);
        assert!(Buffers::new(usize::MAX).unwrap().take(BYTES_MAX).is_some());
        assert!(Buffers::new(0).unwrap().take(1).is_none());
    }
}
