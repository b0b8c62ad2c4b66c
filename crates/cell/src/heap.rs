//! The allocator of a node's processes.
//!
//! A call's small objects are freed on other threads than those that made them, which mimalloc does
//! without a lock. Compilers keep the C library's allocator, because their memory cap counts address
//! space, of which mimalloc reserves gigabytes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::CStr;
use std::sync::OnceLock;

use mimalloc::MiMalloc;

/// Set for a child that must use the C library's allocator.
pub(crate) const PLAIN_VARIABLE: &CStr = c"TORPOR_PLAIN_HEAP";

pub struct Heap;

impl Heap {
    /// Gives the kernel back what is free. The allocator does that only as it frees
    /// more, so a process that falls idle would keep all that its last burst took.
    pub fn trim() {
        mimalloc::collect(true);
    }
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

// SAFETY: every call goes unchanged to one of two sound allocators, and always to the same.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        chosen!(alloc(layout))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        chosen!(alloc_zeroed(layout))
    }

    #[inline]
    unsafe fn realloc(&self, old: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        chosen!(realloc(old, layout, bytes))
    }

    #[inline]
    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        chosen!(dealloc(old, layout))
    }
}
