//! A store for as long as its call lasts, and how it is freed.

use std::time::Duration;

use torpor_model::Instant;
use wasmtime::Store;

use super::{Machine, State};
use crate::engine::Faults;

/// An instance that is this large, and has had this long to touch its pages, may be slow to free.
const LARGE_BYTES: u64 = 16 << 20;
const LONG: Duration = Duration::from_millis(4);
/// With fewer, it has few pages that its slot had not, and the next call should find that slot free.
const MANY_FAULTS: u64 = 2048;

pub(super) struct Cell<'a> {
    store: Option<Store<State>>,
    machine: &'a dyn Machine,
    since: Instant,
    faults: Faults,
}

impl<'a> Cell<'a> {
    pub fn new(store: Store<State>, machine: &'a dyn Machine, now: Instant) -> Cell<'a> {
        Cell { store: Some(store), machine, since: now, faults: Faults::mark() }
    }

    pub fn store(&mut self) -> &mut Store<State> {
        self.store.as_mut().expect("only the drop takes it")
    }
}

impl Drop for Cell<'_> {
    fn drop(&mut self) {
        if self.store().data().limiter.0.peak_bytes() > LARGE_BYTES
            && self.machine.now() - self.since > LONG
            && self.faults.since().is_none_or(|faults| faults >= MANY_FAULTS)
        {
            self.machine.free_large(self.store.take().expect("only the drop takes it"));
        }
    }
}
