//! A change has one expiry for all its steps, which every leader checks.
//!
//! It counts from when the request's head reached the machine. Only time in which the node is seen to wait for the
//! client's body puts it off. So a freeze counts wherever it falls: before the head, within the body, or between steps.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use torpor_cell::now;
use torpor_core::control::too_late;
use torpor_model::{Instant, Problem};

/// How often a request that waits for its body shows that its node is running.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) fn check(expires: Instant) -> Result<(), Problem> {
    if now() < expires { Ok(()) } else { Err(too_late()) }
}

/// Reads a body, and moves `expires` on by the time that its client takes.
pub(super) async fn await_client<T>(
    expires: &mut Instant,
    reading: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    // It gets a waker of its own, as it takes each poll for progress of the body.
    let mut reading = FuturesUnordered::from_iter([reading]);
    loop {
        let began = now();
        let read = tokio::time::timeout(LOOK_INTERVAL, reading.select_next_some()).await;
        let waited = now() - began;
        if waited < 2 * LOOK_INTERVAL {
            *expires = *expires + waited;
        }
        if let Ok(body) = read {
            return check(*expires).and(body);
        }
    }
}
