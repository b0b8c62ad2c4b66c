//! A healthy, idle cluster has no reason to refuse, so a test that meets a refusal there fails.

use std::cell::Cell;
use std::time::{Duration, Instant};

use super::wait_for;

/// A node waits for longer than this before it refuses for want of time.
const WAIT_MIN: Duration = Duration::from_millis(50);

thread_local! {
    /// Only ever on a test's own thread: the others are its load.
    static IS_CALM: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn expect_no_refusals() {
    IS_CALM.set(true);
}

/// The harness calls this at each fault that it causes. A test does so before one of its own, or a shortage.
pub fn expect_refusals() {
    IS_CALM.set(false);
}

/// Tries again after each refusal that has a reason, as a well-behaved client does.
#[track_caller]
pub(super) fn until_admitted<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    wait_for("an answer that is no refusal", || {
        let (start, stalled_before) = (Instant::now(), stalled());
        let refusal = match attempt() {
            Ok(answer) => return Some(answer),
            Err(refusal) => refusal,
        };
        let (waited, stalled) = (start.elapsed(), stalled() - stalled_before);
        assert!(
            !IS_CALM.get() || (waited >= WAIT_MIN && stalled >= waited / 4),
            "a healthy, idle cluster refused after {waited:?}, with {stalled:?} of stalls: {refusal}"
        );
        println!("sending again after {refusal}");
        None
    })
}

/// How long the machine has kept tasks waiting, as Linux counts it.
pub fn stalled() -> Duration {
    let total = |resource| {
        let text = std::fs::read_to_string(format!("/proc/pressure/{resource}")).ok()?;
        text.lines().next()?.rsplit_once("total=")?.1.parse().ok()
    };
    ["cpu", "io"].into_iter().filter_map(total).map(Duration::from_micros).sum()
}
