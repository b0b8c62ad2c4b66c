//! How long the observer, or a busy machine, held each call up. That time is not the cluster's.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Serialize, Serializer};

/// By the call's `id`. A call that is missing was not held up.
pub type Delays = BTreeMap<u64, Delay>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Delay {
    /// The request may have left this long after the call's `start`.
    #[serde(serialize_with = "nanoseconds")]
    pub sending: Duration,
    /// The answer may have come this long before the call's `end`.
    #[serde(serialize_with = "nanoseconds")]
    pub reading: Duration,
    /// The threads of the call's entry waited this long for a processor meanwhile, if that was measured.
    #[serde(serialize_with = "nanoseconds")]
    pub entry: Duration,
}

impl Delay {
    /// Its two parts do not overlap.
    pub fn of_observer(self) -> Duration {
        self.sending + self.reading
    }
}

fn nanoseconds<S: Serializer>(duration: &Duration, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_u64(duration.as_nanos() as u64)
}
