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
use wasip2::random::random::{get_random_bytes, get_random_u64};

use crate::values::{Bytes, Result, export};

/// The most that one blocking write may carry.
const WRITE_BYTES_MAX: usize = 4096;

export!(elapsed(), is_traced(), print(is_error, text), random(), random_bytes(count), variables());

thread_local! {
    /// During the build: what the clocks show, in milliseconds since 1970 and since the call began.
    static STOPPED_AT: Cell<Option<(u64, u32)>> = const { Cell::new(Some((0, 0))) };
    /// Whether the build has taken a time or a random number.
    static HAS_TAKEN: Cell<bool> = const { Cell::new(false) };
    static IS_TRACED: Cell<bool> = const { Cell::new(false) };
    static GENERATOR: RefCell<Option<Xoshiro256PlusPlus>> = const { RefCell::new(None) };
}

/// Sets the build's clocks, which stand still, and the seed of `Math.random`.
/// Tells whether any of them was used since they were last set.
#[unsafe(no_mangle)]
extern "C" fn set_inputs(unix_ms: u64, elapsed_ms: u32, seed: u64) -> bool {
    STOPPED_AT.set(Some((unix_ms, elapsed_ms)));
    GENERATOR.set(Some(SeedableRng::seed_from_u64(seed)));
    HAS_TAKEN.take()
}

/// From now on, the log tells where those are used, and what each warm-up is answered.
#[unsafe(no_mangle)]
extern "C" fn trace() {
    IS_TRACED.set(true);
}

fn is_traced() -> Result<bool> {
    Ok(IS_TRACED.get())
}

pub fn seal() {
    STOPPED_AT.take();
    GENERATOR.take();
}

fn note_taking() {
    HAS_TAKEN.set(true);
    if IS_TRACED.get() {
        // SAFETY: JavaScript has called this, so the runtime's lock is held.
        let ctx = unsafe { Ctx::from_raw(crate::context().as_raw()) };
        _ = crate::call::<()>(&ctx, "tracePlace", ()).catch(&ctx);
    }
}

fn stopped_clock() -> Option<(u64, u32)> {
    STOPPED_AT.get().inspect(|_| note_taking())
}

#[unsafe(no_mangle)]
extern "C" fn engine_time_of_day(seconds_and_micros: &mut [u64; 2], _zone: *mut c_void) -> c_int {
    *seconds_and_micros = match stopped_clock() {
        Some((ms, _)) => [ms / 1000, ms % 1000 * 1000],
        None => {
            let now = wall_clock::now();
            [now.seconds, u64::from(now.nanoseconds) / 1000]
        }
    };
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
    Ok(stopped_clock().map_or_else(|| monotonic_clock::now() as f64 / 1e6, |(_, ms)| ms.into()))
}

/// `Math.random`. Each call gets a seed of its own.
fn random() -> Result<f64> {
    if STOPPED_AT.get().is_some() {
        note_taking();
    }
    let bits = GENERATOR.with_borrow_mut(|generator| {
        generator.get_or_insert_with(|| SeedableRng::seed_from_u64(get_random_u64())).next_u64()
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
