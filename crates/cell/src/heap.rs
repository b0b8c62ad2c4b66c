//! The allocator of a node's processes.
//!
//! A call's small objects are freed on other threads than those that made them, which mimalloc does
//! without a lock. Compilers keep the C library's allocator, because their memory cap counts address
//! space, of which mimalloc reserves gigabytes.
//!
//! It also counts each thread's bytes, which is how a cell host knows what it holds for a guest.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::convert::Infallible;
use std::ffi::CStr;
use std::sync::OnceLock;
use std::time::Duration;

use mimalloc::MiMalloc;
use torpor_model::Instant;

use crate::thread_cache::{self, rounded};

/// Set for a child that must use the C library's allocator.
pub(crate) const PLAIN_VARIABLE: &CStr = c"TORPOR_PLAIN_HEAP";

const TIDY_INTERVAL: Duration = Duration::from_secs(10);

pub struct Heap;

impl Heap {
    /// How often a process that [defers purges](Heap::defer_purges) has to [`purge`](Heap::purge).
    pub const PURGE_INTERVAL: Duration = Duration::from_secs(4);

    /// A thread that has waited this long for work should [`tidy`](Heap::tidy).
    pub const IDLE_AFTER: Duration = Duration::from_secs(2);

    /// For a busy thread.
    pub fn enable_thread_cache() {
        thread_cache::enable();
    }

    /// The allocator keeps what is freed for some seconds, which under large bodies is hundreds of
    /// megabytes. Without that they take about twice as long, so this is for a node with little memory.
    pub fn keep_nothing_freed() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
    }

    /// Left to itself, the allocator returns freed memory to the kernel on whichever thread comes by.
    /// After a flood of large bodies that takes 100 ms and more, which calls must not wait for.
    pub fn defer_purges() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, i32::MAX.into());
    }

    /// Gives the kernel back what all threads have freed. Call it on a thread that no call waits for.
    pub fn purge() {
        // SAFETY: it touches only memory that nobody has allocated, and takes its own lock.
        unsafe { mimalloc::sys::mi_arenas_purge() }
    }

    /// Leaves to the next purge what this thread keeps for its next allocations, and what others have freed of its
    /// earlier ones. No other thread can do that, so one that went to sleep after a burst would keep megabytes.
    pub fn tidy() {
        empty_thread_cache();
        mimalloc::collect(false);
    }

    /// For a thread that never sleeps for long. It mostly does nothing.
    pub fn tidy_now_and_then() {
        let now = crate::now();
        if now - TIDIED.get() >= TIDY_INTERVAL {
            TIDIED.set(now);
            Heap::tidy();
        }
    }

    /// For a thread that runs tasks, and may sleep for long.
    pub async fn keep_tidy() -> Infallible {
        loop {
            tokio::time::sleep(TIDY_INTERVAL).await;
            Heap::tidy_now_and_then();
        }
    }

    /// Purges, and includes what this thread keeps for its next allocations.
    pub fn trim() {
        empty_thread_cache();
        mimalloc::collect(true);
    }
}

thread_local! {
    /// Allocated less freed, since the innermost [`weigh`] began.
    static NET_BYTES: Cell<i64> = const { Cell::new(0) };
    static TIDIED: Cell<Instant> = const { Cell::new(Instant(0)) };
}

/// Runs `work`, and says how many more bytes it allocated than it freed. An outer `weigh` does not
/// count them.
pub(crate) fn weigh<T>(work: impl FnOnce() -> T) -> (T, i64) {
    let outer = NET_BYTES.replace(0);
    let result = work();
    (result, NET_BYTES.replace(outer))
}

/// Has a meaning only inside [`weigh`].
pub(crate) fn weighed_so_far() -> i64 {
    NET_BYTES.get()
}

#[inline]
fn count(bytes: i64) {
    NET_BYTES.set(NET_BYTES.get().wrapping_add(bytes));
}

#[inline]
fn is_plain() -> bool {
    static PLAIN: OnceLock<bool> = OnceLock::new();
    // SAFETY: the name ends with a zero, and nothing in Torpor changes the environment.
    *PLAIN.get_or_init(|| !unsafe { libc::getenv(PLAIN_VARIABLE.as_ptr()) }.is_null())
}

macro_rules! chosen {
    ($method:ident($($argument:ident),*)) => {
        // SAFETY: the caller's promises are passed on, to the same allocator for the whole process.
        unsafe {
            if is_plain() { System.$method($($argument),*) } else { MiMalloc.$method($($argument),*) }
        }
    };
}

pub(crate) fn empty_thread_cache() {
    for (block, layout) in thread_cache::drain() {
        chosen!(dealloc(block, layout));
    }
}

// SAFETY: every block comes from the same sound allocator, with a layout that is always rounded alike.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        count(layout.size() as i64);
        thread_cache::take(layout).unwrap_or_else(|| chosen!(alloc(layout)))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        count(layout.size() as i64);
        // SAFETY: the block is ours, and has that size.
        let clear = |block: &*mut u8| unsafe { block.write_bytes(0, layout.size()) };
        thread_cache::take(layout).inspect(clear).unwrap_or_else(|| chosen!(alloc_zeroed(layout)))
    }

    #[inline]
    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that this layout is valid.
        let wanted = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        if !thread_cache::is_kept(layout) && !thread_cache::is_kept(wanted) {
            count(bytes as i64 - layout.size() as i64);
            return chosen!(realloc(old, layout, bytes));
        }
        if rounded(layout) == rounded(wanted) {
            return old;
        }
        // SAFETY: both blocks are ours, and hold what is copied.
        unsafe {
            let new = self.alloc(wanted);
            if !new.is_null() {
                new.copy_from_nonoverlapping(old, bytes.min(layout.size()));
                self.dealloc(old, layout);
            }
            new
        }
    }

    #[inline]
    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        let layout = rounded(layout);
        count(-(layout.size() as i64));
        // SAFETY: it was allocated with this layout.
        if !unsafe { thread_cache::give(old, layout) } {
            chosen!(dealloc(old, layout))
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_size_is_rounded_up_once_and_by_a_quarter_at_most() {
        for bytes in 1..40_000 {
            let layout = rounded(Layout::from_size_align(bytes, 1).unwrap());
            assert!((bytes..bytes + (bytes / 4).max(16)).contains(&layout.size()), "{bytes}");
            assert_eq!(rounded(layout), layout);
        }
    }

    /// Each live block is filled with a byte of its own, which any overlap would spoil.
    #[test]
    fn blocks_are_aligned_and_apart_and_keep_their_bytes() {
        Heap::enable_thread_cache();
        let (random, mut live) = (&mut StdRng::seed_from_u64(1), Vec::new());
        for mark in (0..=u8::MAX).cycle().take(20_000) {
            let bytes = match mark % 5 {
                0 => 1 << random.random_range(11..=16),
                _ => random.random_range(1..=[40, 2100, 5000][usize::from(mark % 3)]),
            };
            let taken = (live.len() > 50).then(|| live.swap_remove(random.random_range(0..50)));
            // SAFETY: each block is used within its layout, and freed once.
            unsafe {
                let holds = |block: *mut u8, bytes, mark| {
                    std::slice::from_raw_parts(block, bytes).iter().all(|byte| *byte == mark)
                };
                let mut layout = Layout::from_size_align(bytes, 1 << (mark % 7)).unwrap();
                let block = match taken {
                    Some((old, was, before)) if mark % 2 == 0 => {
                        layout = Layout::from_size_align(bytes, Layout::align(&was)).unwrap();
                        let new = Heap.realloc(old, was, bytes);
                        assert!(holds(new, bytes.min(was.size()), before));
                        new
                    }
                    Some((old, was, before)) => {
                        assert!(holds(old, was.size(), before));
                        Heap.dealloc(old, was);
                        Heap.alloc(layout)
                    }
                    None => Heap.alloc_zeroed(layout),
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(mark, bytes);
                live.push((block, layout, mark));
            }
        }
        Heap::trim();
        assert_eq!(thread_cache::drain().count(), 0);
    }
}
