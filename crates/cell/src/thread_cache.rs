//! A cache of the blocks that a thread has freed, which it reuses before it asks the allocator.
//!
//! mimalloc goes through all of a page's free blocks before it returns to one that was just freed, so
//! most of a call's hundreds of allocations would miss the cache. Here the last one in is the first out.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

const STEP_BYTES: usize = 16;
/// Up to here, sizes are a step apart.
const SMALL_BYTES_MAX: usize = 128;
const SMALL_SIZES: usize = SMALL_BYTES_MAX / STEP_BYTES;
/// Beyond that they are mimalloc's, so rounding wastes nothing. With few sizes, a call reuses its own blocks.
const SIZES_PER_DOUBLING: usize = 4;
/// Hyper takes two of these for each HTTP/1 request.
const BLOCK_BYTES_MAX: usize = 32 << 10;
const SIZES: usize =
    SMALL_SIZES + SIZES_PER_DOUBLING * (BLOCK_BYTES_MAX / SMALL_BYTES_MAX).ilog2() as usize;
/// For each size, but at least two blocks. A thread that has all sizes keeps about 2 MiB.
const KEPT_BYTES_MAX: usize = 48 << 10;

/// Free blocks of one size, each of which starts with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    free_bytes: Cell<usize>,
}

/// Gives a thread's blocks back when it ends.
struct Enabled;

impl Drop for Enabled {
    fn drop(&mut self) {
        crate::heap::empty_thread_cache();
        STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.free_bytes.set(0)));
    }
}

thread_local! {
    static STACKS: [Stack; SIZES] = const {
        [const { Stack { top: Cell::new(null_mut()), free_bytes: Cell::new(0) } }; _]
    };
    static ENABLED: Enabled = STACKS.with(|stacks| {
        for (index, stack) in stacks.iter().enumerate() {
            stack.free_bytes.set(KEPT_BYTES_MAX.max(2 * bytes_of(index)));
        }
        Enabled
    });
}

pub(crate) fn enable() {
    ENABLED.with(|_| ());
}

/// What to ask the allocator for, so that a block can serve any layout of its stack.
#[inline]
pub(crate) fn rounded(layout: Layout) -> Layout {
    match index(layout) {
        Some(index) => Layout::from_size_align(bytes_of(index), STEP_BYTES).unwrap_or(layout),
        None => layout,
    }
}

#[inline]
pub(crate) fn is_kept(layout: Layout) -> bool {
    index(layout).is_some()
}

#[inline]
fn index(layout: Layout) -> Option<usize> {
    let last_byte = layout.size().wrapping_sub(1);
    (last_byte < BLOCK_BYTES_MAX && layout.align() <= STEP_BYTES).then(|| {
        let doublings = ((last_byte / (SMALL_BYTES_MAX / 2)) | 1).ilog2() as usize;
        SIZES_PER_DOUBLING * doublings + ((last_byte / STEP_BYTES) >> doublings)
    })
}

#[inline]
fn bytes_of(index: usize) -> usize {
    let doublings = (index / SIZES_PER_DOUBLING).saturating_sub(1);
    ((index + 1 - SIZES_PER_DOUBLING * doublings) * STEP_BYTES) << doublings
}

#[inline]
pub(crate) fn take(layout: Layout) -> Option<*mut u8> {
    let index = index(layout)?;
    STACKS.with(|stacks| {
        let Stack { top, free_bytes } = &stacks[index];
        let block = Some(top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `give` wrote the address, and nobody else has had the block since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        free_bytes.set(free_bytes.get() + bytes_of(index));
        Some(block)
    })
}

/// All that this thread has. Each would otherwise keep a page of the allocator's in use.
pub(crate) fn drain() -> impl Iterator<Item = (*mut u8, Layout)> {
    (0..SIZES).map(bytes_of).flat_map(|bytes| {
        let layout = Layout::from_size_align(bytes, STEP_BYTES).expect("it is small");
        std::iter::from_fn(move || Some((take(layout)?, layout)))
    })
}

/// Says whether the block was kept.
///
/// # Safety
///
/// The block must be free, and have been allocated with the [`rounded`] layout.
#[inline]
pub(crate) unsafe fn give(block: *mut u8, layout: Layout) -> bool {
    let Some(index) = index(layout) else { return false };
    STACKS.with(|stacks| {
        let Stack { top, free_bytes } = &stacks[index];
        let Some(left) = free_bytes.get().checked_sub(bytes_of(index)) else {
            return false;
        };
        // SAFETY: the block is ours, and is large and aligned enough for an address.
        unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
        free_bytes.set(left);
        true
    })
}
