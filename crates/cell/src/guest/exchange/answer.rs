//! Where a complete response lies until it leaves the host.
//!
//! It leaves once: at the end of a turn if the guest goes on, and otherwise with the call's ending.
//! The [JavaScript engine](crate::guest::javascript) can still disown it until then.

use std::mem;
use std::sync::{Mutex, MutexGuard};
use std::task::Poll;

use torpor_model::call::Response;

use crate::guest::javascript::GaveUp;

/// The engine disowns a 0.2 response a few microseconds after it has finished it. So one that is found
/// complete when a slice ends stays for this many more, unless the guest waits sooner.
const SLICES_HELD: u8 = 2;

#[derive(Default)]
pub(in crate::guest) struct Answer(Mutex<Slot>);

#[derive(Default)]
struct Slot {
    /// From when a 0.2 guest opens a response's body until the response leaves.
    is_open: bool,
    is_given: bool,
    is_disowned: bool,
    /// The guest has said that it stopped, and has not shown otherwise since.
    has_stopped: bool,
    /// It waits for room in a body, which shows nothing of that.
    waits_for_room: bool,
    is_preempted: bool,
    was_preempted: bool,
    slices_held: u8,
    unsent: Option<Response>,
    /// The guest goes on after a complete response, of which its reader has yet to take some.
    awaits_reader: bool,
    /// Why a 0.2 guest that runs directly will give none, until its turn ends.
    failure: Option<wasmtime::Error>,
}

impl Answer {
    pub fn open(&self) {
        self.slot().is_open = true;
    }

    pub fn is_open(&self) -> bool {
        self.slot().is_open
    }

    pub fn give(&self, response: Response) -> Result<(), GaveUp> {
        let mut slot = self.slot();
        if slot.has_stopped {
            return Err(GaveUp::Stopped);
        }
        if !slot.is_disowned {
            (slot.is_given, slot.unsent) = (true, Some(response));
        }
        Ok(())
    }

    pub fn is_given(&self) -> bool {
        self.slot().is_given
    }

    /// Keeps an error as the response's failure.
    pub fn unless_failed<T>(&self, result: wasmtime::Result<T>) -> Option<T> {
        result.map_err(|error| _ = self.slot().failure.get_or_insert(error)).ok()
    }

    /// Ready once the response is given, or has failed. Nothing is woken for it.
    pub fn settled(&self) -> Poll<wasmtime::Result<()>> {
        let mut slot = self.slot();
        match slot.failure.take() {
            None if !slot.is_given => Poll::Pending,
            failure => Poll::Ready(failure.map_or(Ok(()), Err)),
        }
    }

    /// Does nothing to a response that has left.
    pub fn disown(&self) {
        let mut slot = self.slot();
        if slot.is_open {
            (slot.is_disowned, slot.is_given, slot.unsent) = (true, false, None);
        }
    }

    /// While it has, a body that it finishes is not whole. A write of its own shows that it has not.
    pub fn set_stopped(&self, has_stopped: bool) {
        self.slot().has_stopped = has_stopped;
    }

    pub fn set_waits_for_room(&self, waits: bool) {
        self.slot().waits_for_room = waits;
    }

    pub fn preempt(&self) {
        self.slot().is_preempted = true;
    }

    /// Whether the guest's last turn ended in the middle of its code.
    pub fn was_preempted(&self) -> bool {
        self.slot().was_preempted
    }

    /// Whether a complete response stays for the guest's next slices, which nothing may then delay.
    pub fn is_held(&self) -> bool {
        self.slot().is_held()
    }

    /// The response, if it is to leave now. A guest that `waits_for_memory` is in the middle of its code.
    pub fn end_turn(&self, waits_for_memory: bool) -> Option<Response> {
        let mut slot = self.slot();
        slot.was_preempted = mem::take(&mut slot.is_preempted);
        if !slot.was_preempted {
            slot.has_stopped &= waits_for_memory || slot.waits_for_room;
        } else if slot.is_held() && slot.slices_held < SLICES_HELD {
            slot.slices_held += 1;
            return None;
        }
        slot.take()
    }

    pub fn set_awaits_reader(&self, awaits_reader: bool) {
        self.slot().awaits_reader = awaits_reader;
    }

    pub fn awaits_reader(&self) -> bool {
        self.slot().awaits_reader
    }

    /// For a guest that has ended.
    pub fn take(&self) -> Option<Response> {
        self.set_awaits_reader(false);
        self.slot().take()
    }

    fn slot(&self) -> MutexGuard<'_, Slot> {
        self.0.lock().expect("a panic ends the host")
    }
}

impl Slot {
    fn is_held(&self) -> bool {
        self.is_open && self.unsent.is_some()
    }

    fn take(&mut self) -> Option<Response> {
        self.unsent.take().inspect(|_| self.is_open = false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_can_be_disowned_after_a_slice_has_ended() {
        let answer = Answer::default();
        answer.open();
        answer
            .give(Response { status: 200, headers: Default::default(), body: "half".into() })
            .unwrap();
        answer.preempt();
        assert_eq!(answer.end_turn(false), None);
        answer.disown();
        assert_eq!((answer.end_turn(false), answer.take()), (None, None));
    }

    #[test]
    fn a_guest_that_has_stopped_still_has_after_a_wait_for_memory() {
        let answer = Answer::default();
        answer.open();
        answer.set_stopped(true);
        assert_eq!(answer.end_turn(true), None);
        let half = Response { status: 200, headers: Default::default(), body: "half".into() };
        assert_eq!(answer.give(half), Err(GaveUp::Stopped));
    }
}
