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
    is_given: bool,
    unsent: Option<Response>,
}

impl Answer {
    pub fn give(&self, response: Response) {
        *self.slot() = Slot { is_given: true, unsent: Some(response) };
    }

    pub fn is_given(&self) -> bool {
        self.slot().is_given
    }

    pub fn take(&self) -> Option<Response> {
        self.slot().unsent.take()
    }

    fn slot(&self) -> MutexGuard<'_, Slot> {
        self.0.lock().expect("a panic ends the host")
    }
}
