//! The monotonic clock, which runs on from top-level code into each call, as in a process that was forked later.
//!
//! | In | It reads [`START_NS`], the waits of top-level code, and |
//! |---|---|
//! | Top-level code | Nothing more. A wait takes no time. |
//! | A warm-up | The time since top-level code, and its own waits. So the host sees the read, and can vary it. |
//! | A call | The time since top-level code |

use std::cell::{Cell, OnceCell};

use wasip2::clocks::{monotonic_clock, wall_clock};

use super::{READY, shims};
use crate::phase::{self, Phase};

const YEAR_NS: u64 = 365 * 86_400 * 1_000_000_000;
/// On Linux this clock is the machine's uptime, so apps take zero for long ago.
const START_NS: u64 = YEAR_NS;
/// Up to here all readings are Python integers of one size, so a warm-up leaves the same heap at any time.
const AGE_NS_MAX: u64 = 30 * YEAR_NS;

thread_local! {
    static LOADED_UNIX_NS: Cell<u64> = const { Cell::new(0) };
    static TOP_LEVEL_WAITS_NS: Cell<u64> = const { Cell::new(0) };
    static WARM_UP_WAITS_NS: Cell<u64> = const { Cell::new(0) };
    /// The wall clock may jump, so a call asks it once.
    static AGE_AT_CALL_NS: OnceCell<u64> = const { OnceCell::new() };
}

pub fn unix_ns() -> u64 {
    let now = wall_clock::now();
    now.seconds.saturating_mul(1_000_000_000).saturating_add(now.nanoseconds.into())
}

pub fn begin_top_level() {
    LOADED_UNIX_NS.set(unix_ns());
}

/// How its waits were rounded depends on the time.
pub fn end_warm_up() {
    WARM_UP_WAITS_NS.set(0);
}

fn age() -> u64 {
    unix_ns().saturating_sub(LOADED_UNIX_NS.get()).min(AGE_NS_MAX)
}

fn now() -> u64 {
    let since_top_level = match phase::now() {
        Phase::TopLevel => 0,
        Phase::WarmUp => age().saturating_add(WARM_UP_WAITS_NS.get()),
        Phase::Call => {
            let in_call = monotonic_clock::now();
            AGE_AT_CALL_NS.with(|it| *it.get_or_init(|| age().saturating_sub(in_call))) + in_call
        }
    };
    START_NS.saturating_add(TOP_LEVEL_WAITS_NS.get()).saturating_add(since_top_level)
}

fn timer(ns: u64) -> u32 {
    let waits = match phase::now() {
        Phase::TopLevel => &TOP_LEVEL_WAITS_NS,
        Phase::WarmUp => &WARM_UP_WAITS_NS,
        Phase::Call => return monotonic_clock::subscribe_duration(ns).take_handle(),
    };
    waits.set(waits.get().saturating_add(ns));
    READY
}

shims! { "wasi:clocks/monotonic-clock":
    "now" => fn() -> u64 { now() }
    "subscribe-duration" => fn(ns: u64) -> u32 { timer(ns) }
    "subscribe-instant" => fn(ns: u64) -> u32 { timer(ns.saturating_sub(now())) }
}
