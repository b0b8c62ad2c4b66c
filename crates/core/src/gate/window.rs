//! The gate's one controller: how many calls may be open. It follows each answer.

use std::time::Duration;

use torpor_model::Instant;

/// A queue of this length is wanted, so that nothing idles between two batches, and busy holders spill to the others.
pub(super) const QUEUE_TARGET: Duration = torpor_fair::SHORT_WAIT;
/// A window ends this long after its last cut. By then, each answer would add a whole place.
pub(super) const MEMORY: Duration = Duration::from_secs(1);
/// One call passes this often, because a window may be full of other services' long calls.
pub(super) const PROBE_AFTER: Duration = Duration::from_millis(25);
/// So many calls pass any window. With fewer, a host would idle while their answers and the next calls travel.
const OPEN_MIN: f64 = 4.0;
/// All calls in a queue tell of it before a cut can show. So it costs a window at most this part of its places.
const QUEUE_CUT_MAX: f64 = 0.25;

#[derive(Default)]
pub(super) struct Window {
    places: f64,
    pub cut_at: Instant,
    pub passed_at: Instant,
}

impl Window {
    pub fn has_room(&self, open: usize, now: Instant) -> bool {
        (open as f64) < self.places.max(OPEN_MIN) || now - self.passed_at > PROBE_AFTER
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        now - self.cut_at >= MEMORY
    }

    pub fn is_narrowest(&self) -> bool {
        self.places <= 1.0
    }

    pub fn cut_to(&mut self, places: f64, now: Instant) {
        (self.places, self.cut_at) = (places.max(1.0), now);
    }

    pub fn cut_for_refusal(&mut self, open: usize, now: Instant) {
        // Not to `open` itself, which dips with each batch of answers, and would drag it ever lower.
        self.cut_to(self.places.min(2.0 * open as f64) - 1.0, now);
    }

    /// The `excess` is the part of a call's time that it need not have waited. A window that is half empty has not caused that.
    pub fn cut_for_queue(&mut self, excess: f64, open: usize, now: Instant) {
        if 2.0 * open as f64 >= self.places {
            self.cut_to(self.places - (excess / 2.0).min(QUEUE_CUT_MAX), now);
        }
    }

    pub fn widen(&mut self, now: Instant) {
        self.places += (now - self.cut_at).div_duration_f64(MEMORY);
    }
}
