//! Clocks, random numbers, variables and the log.
//!
//! QuickJS is compiled so that it calls the three `engine_` functions in place of libc's.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::ffi::{c_int, c_void};

use rand_core::{Rng, SeedableRng, TryCryptoRng, TryRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rquickjs::convert::List;
use rquickjs::{CatchResultExt, Ctx};
use wasip2::cli::{environment, stderr, stdout};
use wasip2::clocks::{monotonic_clock, wall_clock};
use wasip2::random::insecure::get_insecure_random_u64;
use wasip2::random::random::{get_random_bytes, get_random_u64};

use crate::values::{Bytes, Result, export};

/// The most that one blocking write may carry.
const WRITE_BYTES_MAX: usize = 4096;

export!(elapsed(), print(is_error, text), random(), random_bytes(count), variables());

thread_local! {
    static IS_TRACED: Cell<bool> = const { Cell::new(false) };
    static GENERATOR: RefCell<Option<Xoshiro256PlusPlus>> = const { RefCell::new(None) };
}

/// From now on, the log tells where a time or a random number is taken.
#[unsafe(no_mangle)]
extern "C" fn torpor_trace() {
    IS_TRACED.set(true);
}

/// The next number gets a new seed, and nothing of the last one stays in memory.
pub fn forget_seed() {
    GENERATOR.with_borrow_mut(|generator| {
        *std::hint::black_box(&mut *generator) = Some(SeedableRng::seed_from_u64(0));
        *std::hint::black_box(generator) = None;
    });
}

fn trace_place() {
    if IS_TRACED.get() {
        // SAFETY: JavaScript has called this, so the runtime's lock is held.
        let ctx = unsafe { Ctx::from_raw(crate::context().as_raw()) };
        _ = crate::call::<()>(&ctx, "tracePlace", ()).catch(&ctx);
    }
}

#[unsafe(no_mangle)]
extern "C" fn engine_time_of_day(seconds_and_micros: &mut [u64; 2], _zone: *mut c_void) -> c_int {
    trace_place();
    let now = wall_clock::now();
    *seconds_and_micros = [now.seconds, u64::from(now.nanoseconds) / 1000];
    0
}

/// Only QuickJS's own `performance` asks, which `web/` replaces.
#[unsafe(no_mangle)]
extern "C" fn engine_clock(_clock: *const c_void, seconds_and_nanos: &mut [u64; 2]) -> c_int {
    *seconds_and_nanos = [0; 2];
    0
}

/// Only the hash tables use these. With the same seeds, services have the engine's own pages in common.
#[unsafe(no_mangle)]
unsafe extern "C" fn engine_seed(seed: *mut u8, length: usize) -> c_int {
    // SAFETY: the contract is that of `getentropy`.
    Xoshiro256PlusPlus::seed_from_u64(0)
        .fill_bytes(unsafe { std::slice::from_raw_parts_mut(seed, length) });
    0
}

/// Milliseconds since the call began.
fn elapsed() -> Result<f64> {
    trace_place();
    Ok(monotonic_clock::now() as f64 / 1e6)
}

/// `Math.random`. Each call gets a seed of its own.
fn random() -> Result<f64> {
    trace_place();
    let bits = GENERATOR.with_borrow_mut(|generator| {
        let seeded = || SeedableRng::seed_from_u64(get_insecure_random_u64());
        generator.get_or_insert_with(seeded).next_u64()
    });
    Ok((bits >> 11) as f64 / (1u64 << 53) as f64)
}

pub fn random_bytes(count: u32) -> Result<Bytes> {
    Ok(Bytes(get_random_bytes(count.into())))
}

/// The host's secure generator.
pub struct HostRandom;

impl TryCryptoRng for HostRandom {}

impl TryRng for HostRandom {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> std::result::Result<u32, Infallible> {
        Ok(get_random_u64() as u32)
    }

    fn try_next_u64(&mut self) -> std::result::Result<u64, Infallible> {
        Ok(get_random_u64())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> std::result::Result<(), Infallible> {
        bytes.copy_from_slice(&get_random_bytes(bytes.len() as u64));
        Ok(())
    }
}

fn variables() -> Result<Vec<List<(String, String)>>> {
    Ok(environment::get_environment().into_iter().map(List).collect())
}

pub fn print(is_error: bool, text: String) -> Result<()> {
    let stream = if is_error { stderr::get_stderr() } else { stdout::get_stdout() };
    let line = text + "\n";
    Ok(line
        .as_bytes()
        .chunks(WRITE_BYTES_MAX)
        .try_for_each(|it| stream.blocking_write_and_flush(it))?)
}
