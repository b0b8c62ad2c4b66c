//! The one rule by which every line refuses calls: by their deadlines, and not by a fixed wait.
//!
//! A call may join a line if it is expected to wait for at most a third of the time that it has left. It is
//! refused later only if that was wrong, and half of its time has gone. So a burst or a stall costs time, and no call.
//!
//! A line that goes on refusing a large share of its calls is *overloaded*. A long wait then serves no further call,
//! so new calls get [`SHORT_WAIT`] until that share has fallen.

use std::time::Duration;

use torpor_model::Instant;

/// However much time a call has.
pub const WAIT_MAX: Duration = Duration::from_secs(1);
/// Enough that nothing idles between two batches.
pub const SHORT_WAIT: Duration = Duration::from_millis(20);
/// In an overload, a call that has joined a line is refused after this long.
pub const HURRIED_WAIT: Duration = SHORT_WAIT.saturating_mul(3);
/// A line is overloaded after this many periods in a row, in each of which it refused one call in so many.
const OVERLOADED_PERIODS: u8 = 2;
const PERIOD: Duration = Duration::from_millis(200);
const REFUSED_PARTS: u32 = 4;
/// A pace keeps at least so many calls of its history.
const PACED_CALLS_MIN: u32 = 16;

/// How long a call with so much time `left` may wait in one line.
pub fn longest_wait(left: Duration) -> Duration {
    (left / 2).min(WAIT_MAX)
}

/// Whether a line has had to refuse many calls lately.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The present period, which begins with a refusal.
    period_ends: Instant,
    admitted: u32,
    refused: u32,
    /// The periods in a row before it that had a large share of refusals.
    bad_periods: u8,
}

impl Backlog {
    /// For a line that is known to be overloaded before it has refused anything.
    pub fn overloaded(now: Instant) -> Backlog {
        Backlog { period_ends: now + PERIOD, bad_periods: OVERLOADED_PERIODS, ..Backlog::default() }
    }

    /// Whether a call may join that is `expected` to wait so long, and that would be refused after its `longest` wait.
    pub fn admits(&mut self, expected: Duration, longest: Duration, now: Instant) -> bool {
        let admits = expected <= self.patience(longest, now);
        if admits {
            self.count_admitted(now);
        } else {
            self.count_refused(1, now);
        }
        admits
    }

    /// The longest expected wait with which such a call may join.
    pub fn patience(&mut self, longest: Duration, now: Instant) -> Duration {
        let usual = longest * 2 / 3;
        if self.is_overloaded(now) { usual.min(SHORT_WAIT) } else { usual }
    }

    pub fn count_admitted(&mut self, now: Instant) {
        self.roll(now);
        self.admitted = self.admitted.saturating_add(1);
    }

    pub fn count_refused(&mut self, calls: u32, now: Instant) {
        self.roll(now);
        if self.refused == 0 && self.bad_periods == 0 {
            (self.period_ends, self.admitted) = (now + PERIOD, 0);
        }
        self.refused = self.refused.saturating_add(calls);
    }

    pub fn is_overloaded(&mut self, now: Instant) -> bool {
        self.roll(now);
        self.bad_periods >= OVERLOADED_PERIODS
    }

    fn roll(&mut self, now: Instant) {
        if now >= self.period_ends {
            let is_bad = self.refused > self.admitted / (REFUSED_PARTS - 1)
                && now - self.period_ends < PERIOD / 2;
            let bad_periods = if is_bad { self.bad_periods.saturating_add(1) } else { 0 };
            *self = Backlog { period_ends: now + PERIOD, admitted: 0, refused: 0, bad_periods };
        }
    }
}

/// How fast a line has moved since it was last empty, on any clock.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    since: Duration,
    served: u32,
}

impl Pace {
    /// A line's first calls say little about its pace, so it is credited with some that took no time.
    pub fn restart(&mut self, credited_calls: u32, clock: Duration) {
        *self = Pace { since: clock, served: credited_calls };
    }

    /// A call has had its turn. The older half of a long history is forgotten.
    pub fn count(&mut self, clock: Duration) {
        self.served += 1;
        if self.took(clock) > WAIT_MAX && self.served > 2 * PACED_CALLS_MIN {
            *self = Pace { since: self.since + self.took(clock) / 2, served: self.served / 2 };
        }
    }

    pub fn wait_behind(&self, calls: usize, clock: Duration) -> Duration {
        (self.took(clock) / self.served.max(1)).saturating_mul(calls.try_into().unwrap_or(u32::MAX))
    }

    fn took(&self, clock: Duration) -> Duration {
        clock.saturating_sub(self.since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Each millisecond has a call, and one in `every` would wait too long. Returns whether a wait of 100 ms is then allowed.
    fn is_patient_after(backlog: &mut Backlog, span_ms: std::ops::Range<u64>, every: u64) -> bool {
        for at in span_ms.clone() {
            let expected = if at % every == 0 { WAIT_MAX } else { Duration::ZERO };
            backlog.admits(expected, WAIT_MAX, Instant(0) + ms(at));
        }
        backlog.patience(WAIT_MAX, Instant(0) + ms(span_ms.end)) >= ms(100)
    }

    #[test]
    fn a_call_joins_for_a_third_of_its_time() {
        let admits = |expected, left| {
            Backlog::default().admits(ms(expected), longest_wait(ms(left)), Instant(0))
        };
        assert!(admits(333, 1000) && !admits(334, 1000));
        assert!(admits(666, 30_000) && !admits(667, 30_000));
    }

    #[test]
    fn only_a_large_and_lasting_share_of_refusals_shortens_waits() {
        assert!(is_patient_after(&mut Backlog::default(), 0..5000, 5));
        let mut backlog = Backlog::default();
        assert!(is_patient_after(&mut backlog, 0..390, 1));
        assert!(!is_patient_after(&mut backlog, 390..2000, 2));
        assert!(is_patient_after(&mut backlog.clone(), 2000..2400, 10));
        assert!(!backlog.is_overloaded(Instant(0) + ms(2300)));
    }

    #[test]
    fn a_pace_trusts_a_young_line_and_follows_an_old_one() {
        let mut pace = Pace::default();
        pace.restart(16, ms(0));
        pace.count(ms(17));
        assert_eq!(pace.wait_behind(100, ms(17)), ms(100));
        (1..=3000).for_each(|it| pace.count(ms(it)));
        (1..=1000).for_each(|it| pace.count(ms(3000 + 4 * it)));
        assert!((ms(340)..=ms(400)).contains(&pace.wait_behind(100, ms(7000))));
    }
}
