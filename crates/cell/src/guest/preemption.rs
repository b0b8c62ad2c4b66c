//! Ends the turns of [unchecked](crate::engine::Profile::Unchecked) code, which never asks whether its time is up.
//!
//! A tick that interrupts one of the guest's own functions [suspends](super::fault) it there. The host's
//! code may hold a lock, so a tick in that only asks for another. If that is no luckier, it takes away the
//! right to run the guest's functions. The return to them then faults, and the fault raises one more tick.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{null, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr};

use libc::{siginfo_t, ucontext_t};
use rustix::mm::MprotectFlags;
use wasmtime::{Func, Result, Store};

use super::State;
use super::fault::{self, SignalHandler};
use crate::engine::{Executable, is_starting};
use crate::host::end_turn;
use crate::text;

/// A process has one thread that runs such code, and only that thread handles ticks.
static RUNNING: AtomicPtr<Unchecked> = AtomicPtr::new(null_mut());
static IS_OVERDUE: AtomicBool = AtomicBool::new(false);
static IS_BARRED: AtomicBool = AtomicBool::new(false);
/// It makes traps of all other faults.
static WASMTIMES_HANDLER: OnceLock<SignalHandler> = OnceLock::new();

#[derive(Clone)]
pub(super) struct Unchecked {
    /// Their pages hold nothing else that runs.
    functions: Range<usize>,
    trap_address: usize,
}

impl Unchecked {
    /// Its last function must be the compiler's padding.
    pub fn of(code: &Executable) -> Option<Unchecked> {
        let (start, functions) = (code.image().as_ptr().expose_provenance(), code.functions()?);
        let (first, padding) = (functions.first()?, functions.last()?);
        let functions = start + first.start..start + padding.start;
        let pages = text::pages_of(functions.clone());
        (pages.start == functions.start && pages.end <= start + padding.end).then_some(())?;
        Some(Unchecked { functions, trap_address: code.trap_address()? })
    }

    pub fn during<T>(&self, turn: impl FnOnce() -> T) -> T {
        IS_OVERDUE.store(false, SeqCst);
        RUNNING.store(std::ptr::from_ref(self).cast_mut(), SeqCst);
        let result = turn();
        RUNNING.store(null_mut(), SeqCst);
        self.bar(false);
        result
    }

    fn bar(&self, is_barred: bool) {
        if IS_BARRED.swap(is_barred, SeqCst) != is_barred {
            let (pages, mut access) = (text::pages_of(self.functions.clone()), MprotectFlags::READ);
            access.set(MprotectFlags::EXEC, !is_barred);
            let start = std::ptr::with_exposed_provenance_mut(pages.start);
            // SAFETY: they stay readable, and `at_fault` meets any attempt to run them.
            unsafe { rustix::mm::mprotect(start, pages.len(), access) }
                .expect("a host has a mapping to spare");
        }
    }
}

fn running<'a>() -> Option<&'a Unchecked> {
    // SAFETY: `during` borrows it, and a fiber that is suspended ends before its handler does.
    unsafe { RUNNING.load(SeqCst).as_ref() }
}

/// The turn of any such code ends as the host returns to it.
pub(super) fn preempt_at_return() {
    running().inspect(|code| code.bar(true));
}

/// It may return only in the guest's next turn. False asks for another tick soon.
///
/// # Safety
///
/// Only for the handler of `SIGALRM`, on the thread that runs guests, on the stack that was interrupted, and
/// with no signal blocked.
pub(crate) unsafe fn preempt(info: *mut siginfo_t, context: &mut ucontext_t) -> bool {
    // That takes a wake several ticks, and barring an interpreter's functions would add as much again.
    let Some(code) = running().filter(|_| !is_starting()) else { return true };
    if !code.functions.contains(&text::next_address(context)) {
        let is_overdue = IS_OVERDUE.swap(true, SeqCst);
        is_overdue.then(|| code.bar(true));
        return is_overdue;
    }
    let trap_address = code.trap_address;
    // SAFETY: nothing else uses a store while its guest's code runs, and that runs on its fiber.
    if unsafe { give_way(&mut *fault::running_store()) }.is_err() {
        fault::trap(trap_address, info, context);
    }
    true
}

/// It fails if the call is given up meanwhile.
///
/// # Safety
///
/// This must run on a fiber of the store.
unsafe fn give_way(store: &mut Store<State>) -> Result<()> {
    store.data().preempt();
    let made = store.data().giving_way;
    let give_way =
        made.unwrap_or_else(|| Func::wrap_async(&mut *store, |_, ()| Box::new(end_turn())));
    store.data_mut().giving_way = Some(give_way);
    // SAFETY: it takes and gives nothing.
    unsafe { give_way.call_unchecked(store, &mut [][..]) }
}

/// Once in a host, after it has made an engine.
pub(crate) fn handle_faults() {
    // SAFETY: zeros are a valid `sigaction`. The new one differs from the old only in its handler and its
    // mask, and `SA_SIGINFO` shows the type of both handlers.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGSEGV, null(), &mut action);
        assert!(action.sa_flags & libc::SA_SIGINFO != 0);
        let old = std::mem::replace(&mut action.sa_sigaction, at_fault as SignalHandler as usize);
        assert!(WASMTIMES_HANDLER.set(std::mem::transmute::<usize, SignalHandler>(old)).is_ok());
        libc::sigaddset(&mut action.sa_mask, libc::SIGALRM);
        assert_eq!(libc::sigaction(libc::SIGSEGV, &action, null_mut()), 0);
    }
}

/// It is not on the guest's stack, and so cannot suspend it. The tick comes as it returns.
extern "C" fn at_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel gives this, with the address.
    let address = unsafe { (*info).si_addr() }.addr();
    match running().filter(|it| IS_BARRED.load(SeqCst) && it.functions.contains(&address)) {
        Some(code) => {
            code.bar(false);
            // SAFETY: it only sends a signal to this thread.
            unsafe { libc::raise(libc::SIGALRM) };
        }
        None => WASMTIMES_HANDLER.get().expect("it was there first")(signal, info, context),
    }
}
