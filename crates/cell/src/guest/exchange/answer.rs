//! Where a complete response lies until it leaves the host.
//!
//! It leaves once: at the end of the turn that completed it if the guest goes on, and otherwise
//! with the call's ending.

use std::sync::{Mutex, MutexGuard};

use torpor_model::call::Response;

#[derive(Default)]
pub(in crate::guest) struct Answer(Mutex<Slot>);

#[derive(Default)]
struct Slot {
    /// From when a 0.2 guest opens a response's body until the response leaves.
    is_open: bool,
    is_given: bool,
    unsent: Option<Response>,
}

impl Answer {
    pub fn open(&self) {
        self.slot().is_open = true;
    }

    pub fn is_open(&self) -> bool {
        self.slot().is_open
    }

    pub fn give(&self, response: Response) {
        let mut slot = self.slot();
        (slot.is_given, slot.unsent) = (true, Some(response));
    }

    pub fn is_given(&self) -> bool {
        self.slot().is_given
    }

    pub fn take(&self) -> Option<Response> {
        let mut slot = self.slot();
        slot.unsent.take().inspect(|_| slot.is_open = false)
    }

    fn slot(&self) -> MutexGuard<'_, Slot> {
        self.0.lock().expect("a panic ends the host")
    }
}
