//! The timing that stored rows depend on, so that all nodes must share it.

use std::time::Duration;

/// How long a route lease or a claim lasts, and how long a silent peer is waited for.
pub const LEASE: Duration = Duration::from_secs(2);

/// The one timing assumption: every clock runs within this many parts per million of true time.
pub const DRIFT_PPM_MAX: u64 = 10_000;

/// How long a control request may take, apart from sending code.
pub const CONTROL_TIMEOUT: Duration = Duration::from_secs(10);

/// No leader takes any step of a change that its client had finished sending this long ago.
pub const CHANGE_WITHIN: Duration = Duration::from_secs(10);

/// `Torpor-Sent` dates a request in whole seconds, and by another clock.
pub const SENT_ERROR_MAX: Duration = Duration::from_secs(2);

/// Two clocks differ in rate by at most one part in this many, with room to spare.
const RATE_PARTS: u32 = 32;
const _: () = assert!(1_000_000 / RATE_PARTS as u64 > 3 * DRIFT_PPM_MAX);

/// The least that any other clock counts while this one counts `span`.
pub fn min_elapsed(span: Duration) -> Duration {
    span - span / RATE_PARTS
}

/// The most that any other clock counts while this one counts `span`.
pub fn max_elapsed(span: Duration) -> Duration {
    span + span / RATE_PARTS
}
