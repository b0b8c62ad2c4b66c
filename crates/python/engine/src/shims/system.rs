//! The environment, the monotonic clock and random bytes.

use std::cell::Cell;
use std::mem::MaybeUninit;

use wasip2::clocks::monotonic_clock;
use wasip2::random::{insecure, random};

use super::{List, READY, shims};
use crate::phase::{self, Phase};

thread_local! {
    /// Before a call the clock stands still, except that a wait moves it on and takes no time.
    /// A call's clock starts from there.
    static BEFORE_CALL_NS: Cell<u64> = const { Cell::new(0) };
}

fn now() -> u64 {
    let in_call = if phase::now() == Phase::Call { monotonic_clock::now() } else { 0 };
    BEFORE_CALL_NS.get() + in_call
}

fn timer(ns: u64) -> u32 {
    if phase::now() == Phase::Call {
        return monotonic_clock::subscribe_duration(ns).take_handle();
    }
    BEFORE_CALL_NS.set(BEFORE_CALL_NS.get().saturating_add(ns));
    READY
}

shims! { "wasi:clocks/monotonic-clock":
    "now" => fn() -> u64 { now() }
    "subscribe-duration" => fn(ns: u64) -> u32 { timer(ns) }
    "subscribe-instant" => fn(ns: u64) -> u32 { timer(ns.saturating_sub(now())) }
}

// The library would keep a copy. The runtime gives it each variable as a call begins.
shims! { "wasi:cli/environment":
    "get-environment" => fn(out: &mut MaybeUninit<List<u32>>) { out.write(Vec::new().into()); }
}

/// Top-level code may keep random bytes, as in a server that forks. A host allows that only for the insecure
/// interface, which it serves from a secure generator too.
pub fn random_bytes(count: u64) -> Vec<u8> {
    match phase::now() {
        Phase::TopLevel => insecure::get_insecure_random_bytes(count),
        Phase::WarmUp | Phase::Call => random::get_random_bytes(count),
    }
}

shims! { "wasi:random/random":
    "get-random-bytes" => fn(count: u64, out: &mut MaybeUninit<List<u8>>) { out.write(random_bytes(count).into()); }
}

/// The crate `getrandom` asks for this, as pydantic-core seeds its hash tables.
#[unsafe(export_name = "shim-own:wasi:random/random#get-random-u64")]
extern "C" fn random_number() -> u64 {
    u64::from_le_bytes(random_bytes(8).try_into().expect("there are eight"))
}
