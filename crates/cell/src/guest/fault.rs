//! Lets a guest wait in the middle of its code, for a function that is not loaded.
//!
//! Such a function's place holds [breakpoints](crate::text). Their signal is handled on the guest's
//! own stack, where the kernel has saved all registers, and with no signal blocked. So the handler is much
//! like a call to the host: it can suspend the guest's fiber, and other guests run meanwhile.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::ptr::{null, null_mut};
use std::sync::{Arc, Mutex, Once};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use libc::{siginfo_t, ucontext_t};
use torpor_model::Code;
use wasmtime::{Func, Result, Store};

use super::{Handler, State};
use crate::{heap, now, text};

pub(crate) type Work = Pin<Box<dyn Future<Output = Result<()>> + Send>>;

/// The functions that some loaded code lacks.
pub(crate) trait Missing: Send + Sync {
    /// Puts the function that has this address into its place.
    fn supply(self: Arc<Self>, address: usize) -> Work;

    /// Of any instruction that Wasmtime knows to trap.
    fn trap_address(&self) -> usize;

    fn note_call(self: Arc<Self>) {}

    /// Whether they can never be had.
    fn is_lost(&self) -> bool {
        false
    }
}

/// A store that is lent to its guest, which a signal's handler may use as a host function would.
#[derive(Clone, Copy)]
struct Lent(*mut Store<State>);

// SAFETY: it goes wherever the borrow of its store goes.
unsafe impl Send for Lent {}

type Running = (Lent, *const Option<Arc<dyn Missing>>);

thread_local! {
    static RUNNING: Cell<Option<Running>> = const { Cell::new(None) };
    static LOADING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long this thread has worked on misses since it was last asked. That is part of a wake, and so does not
/// count toward a guest's limit.
pub(super) fn take_loading_time() -> Duration {
    LOADING.take()
}

/// Runs a `guest` that has all its code on fibers of this store.
pub(super) async fn supplying(
    store: &mut Store<State>,
    handler: &Handler,
    guest: impl AsyncFnOnce(&mut Store<State>) -> Result<()>,
) -> Result<()> {
    static HANDLER: Once = Once::new();
    if let Some(missing) = &handler.missing {
        HANDLER.call_once(handle_breakpoints);
        heap::weigh(|| missing.clone().note_call());
    }
    let store = Lent(store);
    // SAFETY: it is the same borrow.
    let mut guest = pin!(guest(unsafe { &mut *store.0 }));
    let turns = poll_fn(move |context| {
        RUNNING.set(Some((store, &handler.missing)));
        let mut turn = || guest.as_mut().poll(context);
        let progress = match &handler.unchecked {
            Some(code) => code.during(turn),
            None => turn(),
        };
        RUNNING.set(None);
        progress
    });
    turns.await.map_err(|error| match handler.is_lost() {
        true => Code::LeaseLost.because("the guest's code was damaged while it ran").into(),
        false => error,
    })
}

pub(super) fn running_store() -> *mut Store<State> {
    RUNNING.get().expect("a guest is running").0.0
}

pub(super) type SignalHandler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

fn handle_breakpoints() {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the type that its flags call for.
    let failed = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = at_breakpoint as SignalHandler as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_NODEFER;
        libc::sigaction(libc::SIGTRAP, &action, null_mut())
    };
    assert_eq!(failed, 0);
}

/// Only guests' code has breakpoints, so this interrupts nothing of the host's.
extern "C" fn at_breakpoint(_: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let (store, missing) = RUNNING.get().expect("only a guest meets a breakpoint");
    // SAFETY: `supplying` borrows this for as long as it polls, and the kernel gives a context.
    let (missing, context) = unsafe { ((*missing).clone(), &mut *context.cast::<ucontext_t>()) };
    let missing = missing.expect("whole code has no breakpoint");
    let address = text::breakpoint_address(context);
    let work = heap::weigh(|| missing.clone().supply(address)).0;
    // SAFETY: the guest was in its own code.
    match unsafe { wait(store, work) } {
        Ok(()) => text::resume_at(context, address),
        Err(_) => trap(missing.trap_address(), info, context),
    }
}

/// It also fails if the call is given up meanwhile. What `work` allocates is not the guest's.
///
/// # Safety
///
/// This must run on a fiber of the store, directly above code that could itself call the host.
unsafe fn wait(store: Lent, work: Work) -> Result<()> {
    let mut work = Some(work);
    let mut poll = move |context: &mut Context| {
        let step = || {
            let progress = work.as_mut().expect("it has not ended").as_mut().poll(context);
            work.take_if(|_| progress.is_ready());
            progress
        };
        let (start, (progress, _)) = (now(), heap::weigh(step));
        LOADING.set(LOADING.get() + (now() - start));
        progress
    };
    if let Poll::Ready(result) = poll(&mut Context::from_waker(Waker::noop())) {
        return result;
    }
    let once = Mutex::new(Some(poll_fn(poll)));
    let take = move || once.lock().ok().and_then(|mut it| it.take()).expect("it is called once");
    // SAFETY: nothing else uses a store while its guest's code runs. The function takes and gives nothing.
    unsafe {
        let suspend = Func::wrap_async(&mut *store.0, move |_, ()| Box::new(take()));
        suspend.call_unchecked(&mut *store.0, &mut [][..])
    }
}

/// Has Wasmtime unwind the guest, as if it had trapped at `address`.
pub(super) fn trap(address: usize, info: *mut siginfo_t, context: &mut ucontext_t) {
    text::resume_at(context, address);
    // SAFETY: Wasmtime's handler has this type, and only changes the context. A store may be freed on another
    // thread, and the return from a signal sets that thread's stack for signals to what the context says.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGILL, null(), &mut action);
        libc::sigaltstack(null(), &mut context.uc_stack);
        let handler = std::mem::transmute::<usize, SignalHandler>(action.sa_sigaction);
        handler(libc::SIGILL, info, (&raw mut *context).cast());
    }
}
