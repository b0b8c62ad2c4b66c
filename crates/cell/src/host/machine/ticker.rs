//! Ends guests' slices: a timer's signal advances the epoch of every engine, and suspends code that has no checks.
//!
//! A thread would have to win a core from the very guest that it is to stop, and would have to be
//! woken for most calls. The timer is set only while guests run, so an idle host has no ticks.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use libc::{c_int, c_void, siginfo_t};
use torpor_sched::CPU_BOUND_AFTER;
use wasmtime::Engine;

use crate::guest::preemption;

/// A tick costs tens of microseconds on a virtual machine, and guests that take turns evict each other from the
/// CPU's caches. So there are few, unless a call is CPU-bound.
const CALM_TICK_US: libc::suseconds_t = 2000;
const BRISK_TICK_US: libc::suseconds_t = 500;
/// By then the host has mostly returned to its guest.
const RETRY_US: libc::suseconds_t = 100;
/// After each turn of a CPU-bound call. A tenant that has used its share waits for a slice of every such call.
const BRISK_TICKS: u32 = 4;

static ENGINES: OnceLock<Vec<Engine>> = OnceLock::new();
static GUESTS_THREAD: OnceLock<libc::pthread_t> = OnceLock::new();
static GUEST_RUNNING: AtomicBool = AtomicBool::new(false);
static TIMER_SET: AtomicBool = AtomicBool::new(false);
static BRISK_TICKS_LEFT: AtomicU32 = AtomicU32::new(0);

/// Once in a process, on the thread that runs guests.
pub(super) fn start(engines: Vec<Engine>) -> io::Result<()> {
    assert!(ENGINES.set(engines).is_ok());
    preemption::handle_faults();
    // SAFETY: zeros are a valid `sigaction` and `sigset_t`, and `tick` is safe in a signal handler.
    let failed = unsafe {
        GUESTS_THREAD.get_or_init(|| libc::pthread_self());
        let (mut action, mut alarm): (libc::sigaction, libc::sigset_t) = std::mem::zeroed();
        action.sa_sigaction = tick as extern "C" fn(_, _, _) as usize;
        action.sa_flags = libc::SA_RESTART | libc::SA_SIGINFO | libc::SA_NODEFER;
        libc::sigaddset(&mut alarm, libc::SIGALRM);
        libc::sigaction(libc::SIGALRM, &action, std::ptr::null_mut()) != 0
            || libc::sigprocmask(libc::SIG_UNBLOCK, &alarm, std::ptr::null_mut()) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// There are ticks for as long as `step` runs.
pub(super) fn during(step: &mut dyn FnMut()) {
    GUEST_RUNNING.store(true, SeqCst);
    set_timer();
    step();
    GUEST_RUNNING.store(false, SeqCst);
}

/// Between steps only. A tick that is left pending would wake the host for nothing.
pub(super) fn rest() {
    if TIMER_SET.load(SeqCst) {
        // In this order, a tick on another thread can leave a timer too many, but never too few.
        alarm_after(0);
        TIMER_SET.store(false, SeqCst);
    }
}

pub(super) fn note_unfinished(cpu: Duration) {
    if cpu >= CPU_BOUND_AFTER {
        BRISK_TICKS_LEFT.store(BRISK_TICKS, SeqCst);
    }
}

extern "C" fn tick(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let thread = *GUESTS_THREAD.get().expect("it was set first");
    // SAFETY: that thread lives as long as the process.
    unsafe {
        if libc::pthread_self() != thread {
            libc::pthread_kill(thread, signal);
            return;
        }
    }
    ENGINES.get().into_iter().flatten().for_each(Engine::increment_epoch);
    TIMER_SET.store(false, SeqCst);
    if GUEST_RUNNING.load(SeqCst) {
        set_timer();
    }
    // SAFETY: `start` has chosen the flags for that, and the kernel gives a context.
    if !unsafe { preemption::preempt(info, &mut *context.cast()) } {
        alarm_after(RETRY_US);
    }
}

fn set_timer() {
    if !TIMER_SET.swap(true, SeqCst) {
        let brisk = BRISK_TICKS_LEFT.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1));
        alarm_after(if brisk.is_ok() { BRISK_TICK_US } else { CALM_TICK_US });
    }
}

/// Replaces the pending alarm. Zero cancels it.
fn alarm_after(wait_us: libc::suseconds_t) {
    let after = |tv_usec| libc::timeval { tv_sec: 0, tv_usec };
    let once = libc::itimerval { it_interval: after(0), it_value: after(wait_us) };
    // SAFETY: it is a bare system call, which only reads `once`.
    if unsafe { libc::setitimer(libc::ITIMER_REAL, &once, std::ptr::null_mut()) } != 0 {
        std::process::abort();
    }
}
