//! A library for `LD_PRELOAD`, with which a test hides a pause from a process's `CLOCK_BOOTTIME`.
//!
//! That clock runs ahead by as many milliseconds as the file `$CLOCK_LEAD_FILE` has bytes. The test
//! stops the process, and shortens the file by the length of the pause. `faketime` cannot do this: a
//! thread that is stopped between reading the clock and the offset sees time run backwards.
//!
//! `CLOCK_MONOTONIC` starts right, and loses the same time.
//!
//! It uses no crate, so that `rustc` alone can build it.

#![allow(unsafe_code, reason = "it stands in for a function of the C library")]

use std::ffi::{c_char, c_int, c_void};
use std::sync::LazyLock;

const CLOCK_MONOTONIC: c_int = 1;
const CLOCK_BOOTTIME: c_int = 7;
const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;
const NANOS_PER_SECOND: i64 = 1_000_000_000;

#[repr(C)]
pub struct Timespec {
    seconds: i64,
    nanos: i64,
}

type ReadClock = extern "C" fn(c_int, &mut Timespec) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> Option<ReadClock>;
}

static REAL: LazyLock<ReadClock> = LazyLock::new(|| {
    // SAFETY: the name ends with a zero, and the C library's function has this signature.
    unsafe { dlsym(RTLD_NEXT, c"clock_gettime".as_ptr()) }.expect("the C library has it")
});

static FIRST_LEAD_NANOS: LazyLock<i64> = LazyLock::new(lead_nanos);

fn lead_nanos() -> i64 {
    let file = std::env::var_os("CLOCK_LEAD_FILE").expect("the test sets it");
    std::fs::metadata(file).map_or(0, |it| it.len() as i64 * 1_000_000)
}

#[unsafe(no_mangle)]
pub extern "C" fn clock_gettime(clock: c_int, time: &mut Timespec) -> c_int {
    let lag = match clock {
        CLOCK_BOOTTIME => 0,
        CLOCK_MONOTONIC => *FIRST_LEAD_NANOS,
        _ => return REAL(clock, time),
    };
    loop {
        let (lead, status) = (lead_nanos(), REAL(clock, time));
        if lead == lead_nanos() {
            let nanos = time.nanos + lead - lag;
            time.seconds += nanos.div_euclid(NANOS_PER_SECOND);
            time.nanos = nanos.rem_euclid(NANOS_PER_SECOND);
            return status;
        }
    }
}
