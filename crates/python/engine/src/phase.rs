//! What the instance is doing. Only a call has a host that waits, or gives handles.

use std::cell::Cell;
use std::ffi::c_int;

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    TopLevel,
    WarmUp,
    Call,
}

thread_local! {
    static PHASE: Cell<Phase> = const { Cell::new(Phase::TopLevel) };
}

unsafe extern "C" {
    static mut engine_is_in_call: c_int;
}

pub fn now() -> Phase {
    PHASE.get()
}

pub fn enter(phase: Phase) {
    PHASE.set(phase);
    // SAFETY: there is one thread.
    unsafe { engine_is_in_call = (phase == Phase::Call).into() };
}
