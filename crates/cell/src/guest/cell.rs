//! A store for as long as its call lasts, and how it is freed.

use std::time::Duration;

use torpor_model::Instant;
use wasmtime::Store;

use super::{Machine, State};

/// An instance that is this large, and has had this long to touch its pages, may be slow to free.
const LARGE_BYTES: u64 = 16 << 20;
const LONG: Duration = Duration::from_millis(4);

pub(super) struct Cell<'a> {
    store: Option<Store<State>>,
    machine: &'a dyn Machine,
    since: Instant,
}

impl<'a> Cell<'a> {
    pub fn new(store: Store<State>, machine: &'a dyn Machine, now: Instant) -> Cell<'a> {
        Cell { store: Some(store), machine, since: now }
    }

    pub fn store(&mut self) -> &mut Store<State> {
        self.store.as_mut().expect("only the drop takes it")
    }
}

impl Drop for Cell<'_> {
    fn drop(&mut self) {
        if self.store().data().limiter.0.peak_bytes() > LARGE_BYTES
            && self.machine.now() - self.since > LONG
        {
            self.machine.free_large(self.store.take().expect("only the drop takes it"));
        }
    }
}
