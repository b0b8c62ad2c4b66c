//! The allocator of Rust and of QuickJS's large blocks, which is shaped for snapshots. QuickJS's small blocks follow
//! the same rules, in `patches/40-small-blocks.patch`.
//!
//! - Until [`seal`], whatever is freed is zeroed. So a snapshot holds only what is still in use.
//! - After it, small blocks come from new memory. So a call does not write to holes all over the image.
//!
//! The word before a block holds its size. A small block is freed to the list for its size, and a large one to libc.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

use rquickjs::Context;
use rquickjs::qjs::JSRuntime;

const ALIGN: usize = 8;
const HEADER: usize = size_of::<u32>();
const SMALL_MAX: usize = 512 - HEADER;
const CHUNK_BYTES: usize = 32 << 10;
/// A snapshot has this much free, so that most calls need not ask the host for more.
const ROOM_BYTES: usize = 1 << 20;

unsafe extern "C" {
    fn malloc(size: usize) -> *mut u8;
    fn realloc(block: *mut u8, size: usize) -> *mut u8;
    fn free(block: *mut u8);
    fn JS_Immortalize(runtime: *mut JSRuntime);
    fn JS_ImmortalizeNames(runtime: *mut JSRuntime);
    fn JS_Seal(runtime: *mut JSRuntime);
}

struct State {
    /// By size. A free block starts with the address of the next.
    freed: [Cell<*mut u8>; SMALL_MAX / ALIGN + 1],
    /// Where the next new block would start, and how much room follows.
    chunk: Cell<(*mut u8, usize)>,
    is_sealed: Cell<bool>,
}

thread_local! {
    static STATE: State = const {
        State {
            freed: [const { Cell::new(null_mut()) }; _],
            chunk: Cell::new((null_mut(), 0)),
            is_sealed: Cell::new(false),
        }
    };
}

pub struct Heap;

#[global_allocator]
static HEAP: Heap = Heap;

/// Collects garbage. What is left is never freed, and reading it writes to no page. No JavaScript may be running.
pub fn immortalize(context: &Context) {
    // SAFETY: the runtime is alive.
    unsafe { JS_Immortalize(context.get_runtime_ptr()) }
    fill_holes();
}

/// Gives up libc's free blocks that are smaller than a chunk. Later blocks would be strewn over those,
/// and a service or a call needs a copy of each page that it writes to.
fn fill_holes() {
    let end = core::arch::wasm32::memory_size(0) << 16;
    // SAFETY: libc gets back only what it has given, and each such block has room for an address.
    unsafe {
        let take_old = |size: usize| {
            let block = std::hint::black_box(malloc(size));
            if block.is_null() || block.addr() + size > end {
                free(block);
                return None;
            }
            Some(block)
        };
        let mut large = null_mut();
        while let Some(block) = take_old(CHUNK_BYTES) {
            block.cast::<*mut u8>().write(std::mem::replace(&mut large, block));
        }
        for bits in (ALIGN.ilog2()..CHUNK_BYTES.ilog2()).rev() {
            while take_old(1 << bits).is_some() {}
        }
        while !large.is_null() {
            let next = std::hint::black_box(large).cast::<*mut u8>().replace(null_mut());
            free(std::hint::black_box(std::mem::replace(&mut large, next)));
        }
    }
}

/// The same for names and prototypes alone, which lets the shapes with those be kept.
pub fn immortalize_names(context: &Context) {
    // SAFETY: the runtime is alive.
    unsafe { JS_ImmortalizeNames(context.get_runtime_ptr()) }
}

pub fn seal(context: &Context) {
    // SAFETY: the runtime is alive, and libc gets back what it has just given.
    unsafe {
        JS_Seal(context.get_runtime_ptr());
        free(std::hint::black_box(malloc(ROOM_BYTES)));
    }
    STATE.with(|state| {
        state.freed.iter().for_each(|list| list.set(null_mut()));
        state.is_sealed.set(true);
    });
}

fn allocate(size: usize) -> *mut u8 {
    // SAFETY: each write is to a free block, or to memory that libc has just given.
    STATE.with(|state| unsafe {
        if size > SMALL_MAX {
            return labelled(malloc(size.saturating_add(ALIGN)), size);
        }
        let step = (size + HEADER).next_multiple_of(ALIGN);
        let list = &state.freed[(step - HEADER) / ALIGN];
        if !list.get().is_null() {
            return list.replace(list.get().cast::<*mut u8>().replace(null_mut()));
        }
        let (mut start, mut room) = state.chunk.get();
        if room < step {
            (start, room) = (malloc(CHUNK_BYTES), CHUNK_BYTES - ALIGN);
        }
        if !start.is_null() {
            state.chunk.set((start.add(step), room - step));
        }
        labelled(start, step - HEADER)
    })
}

/// The block that lies [`ALIGN`] bytes after `start`, unless that is null.
unsafe fn labelled(start: *mut u8, size: usize) -> *mut u8 {
    if start.is_null() {
        return start;
    }
    // SAFETY: the caller owns the block and the word before it.
    unsafe {
        start.add(ALIGN - HEADER).cast::<u32>().write(size as u32);
        start.add(ALIGN)
    }
}

unsafe fn size_of_block(block: *mut u8) -> usize {
    // SAFETY: it came from `labelled`.
    unsafe { block.sub(HEADER).cast::<u32>().read() as usize }
}

unsafe fn wipe(block: *mut u8, size: usize) {
    if !STATE.with(|state| state.is_sealed.get()) {
        // SAFETY: the caller owns it. The compiler would drop a plain write before `free`.
        unsafe { std::hint::black_box(block).write_bytes(0, size) };
    }
}

unsafe fn release(block: *mut u8) {
    // SAFETY: it came from `allocate`, and its owner has given it up.
    unsafe {
        let size = size_of_block(block);
        wipe(block, size);
        if size > SMALL_MAX {
            return free(block.sub(ALIGN));
        }
        block.cast::<*mut u8>().write(STATE.with(|state| state.freed[size / ALIGN].replace(block)));
    }
}

unsafe fn resize(block: *mut u8, size: usize) -> *mut u8 {
    // SAFETY: it came from `allocate`, and no more is copied than both blocks hold.
    unsafe {
        let held = size_of_block(block);
        if (size..size.saturating_add(ALIGN)).contains(&held) {
            return block;
        }
        if held.min(size) > SMALL_MAX && STATE.with(|state| state.is_sealed.get()) {
            return labelled(realloc(block.sub(ALIGN), size.saturating_add(ALIGN)), size);
        }
        let moved = allocate(size);
        if !moved.is_null() {
            moved.copy_from_nonoverlapping(block, held.min(size));
            release(block);
        }
        moved
    }
}

// SAFETY: blocks are aligned to 8 bytes, and hold at least what was asked for.
#[allow(unsafe_op_in_unsafe_fn, reason = "each has the contract of the function that it calls")]
unsafe impl rquickjs::allocator::Allocator for Heap {
    fn alloc(&mut self, size: usize) -> *mut u8 {
        allocate(size)
    }

    fn calloc(&mut self, count: usize, size: usize) -> *mut u8 {
        let layout = Layout::array::<u8>(count.saturating_mul(size));
        // SAFETY: this allocator takes empty layouts too.
        layout.map_or(null_mut(), |layout| unsafe { self.alloc_zeroed(layout) })
    }

    unsafe fn dealloc(&mut self, block: *mut u8) {
        release(block);
    }

    unsafe fn realloc(&mut self, block: *mut u8, size: usize) -> *mut u8 {
        if block.is_null() { allocate(size) } else { resize(block, size) }
    }

    unsafe fn usable_size(block: *mut u8) -> usize {
        size_of_block(block)
    }
}

// SAFETY: as above, and libc takes the layouts that need more alignment.
#[allow(unsafe_op_in_unsafe_fn, reason = "each has the contract of the function that it calls")]
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.align() > ALIGN { System.alloc(layout) } else { allocate(layout.size()) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.align() <= ALIGN {
            return release(block);
        }
        wipe(block, layout.size());
        System.dealloc(block, layout);
    }
}
