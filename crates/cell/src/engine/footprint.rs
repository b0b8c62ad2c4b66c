//! Where a call's memories and stacks lie, so that its host can count the pages that it has touched.
//!
//! Wasmtime asks for them with no word of the call. So each is noted on the thread, and the call takes
//! the notes after its turn.

use std::cell::Cell;

use rustix::param::page_size;

use super::slot::list_own_pages;

/// Of a call with one memory and one stack.
#[derive(Clone, Copy, Default)]
pub(crate) struct Footprint {
    memory: Option<usize>,
    /// With its size.
    stack: Option<(usize, usize)>,
}

thread_local! {
    static NOTED: Cell<Footprint> = const { Cell::new(Footprint { memory: None, stack: None }) };
}

impl Footprint {
    pub(super) fn note_memory(start: *mut u8) {
        NOTED.set(Footprint { memory: Some(start.addr()), ..NOTED.get() });
    }

    pub(super) fn note_stack(start: *mut u8, bytes: usize) {
        NOTED.set(Footprint { stack: Some((start.addr(), bytes)), ..NOTED.get() });
    }

    pub fn follow<T>(&mut self, turn: impl FnOnce() -> T) -> T {
        NOTED.set(*self);
        let result = turn();
        *self = NOTED.get();
        result
    }

    /// None if the kernel does not tell.
    pub fn touched_bytes(self, memory_bytes: usize) -> Option<usize> {
        let touched = |(start, bytes): (usize, usize)| {
            let mut pages = vec![0; bytes / page_size()];
            list_own_pages(std::ptr::without_provenance_mut(start), &mut pages)?;
            Some(pages.into_iter().map(usize::from).sum::<usize>() * page_size())
        };
        self.stack.into_iter().chain([(self.memory?, memory_bytes)]).map(touched).sum()
    }
}
