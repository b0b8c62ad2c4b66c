//! The gate's controller. In an overload, a rate follows what is served. Otherwise it grows, to find out what could be.

use std::time::Duration;

use torpor_model::Instant;

/// Rates are averaged over about this long.
const SPAN: Duration = Duration::from_millis(200);
/// With no sign of overload at all, a rate grows by this part in each `SPAN`.
const GROWTH: f64 = 0.25;
/// The same once it has not been cut for that long, as after the end of a flood.
const CALM_GROWTH: f64 = 1.0;
/// Calls a second that always go, as their results show when an overload is over.
const PER_SECOND_MIN: f64 = 20.0;

pub(super) struct Rate {
    pub per_second: f64,
    cut_at: Instant,
}

/// The average that follows `per_second`, after so many `calls` in a `span`.
pub(super) fn average(per_second: f64, calls: u32, span: Duration) -> f64 {
    per_second + weight(span) * (f64::from(calls) / span.as_secs_f64() - per_second)
}

fn weight(span: Duration) -> f64 {
    span.div_duration_f64(SPAN).min(1.0)
}

impl Rate {
    pub fn new(per_second: f64, now: Instant) -> Rate {
        Rate { per_second, cut_at: now }
    }

    pub fn cut_to(&mut self, per_second: f64, now: Instant) {
        *self = Rate::new(per_second.max(PER_SECOND_MIN), now);
    }

    /// For a `span`, the `spare` part of the room for a queue was unused.
    pub fn grow(&mut self, served: f64, spare: f64, span: Duration, now: Instant) {
        let growth = if now - self.cut_at > SPAN { CALM_GROWTH } else { GROWTH };
        let grown = self.per_second.max(served) * (1.0 + spare * weight(span) * growth);
        self.per_second = grown.max(PER_SECOND_MIN);
    }
}
