//! A stall is no overload: a queue that grew because its server did not run drains by itself.
//!
//! So each stall earns the server time to *catch up*, in which its queue does not count as standing.

use std::time::Duration;

use torpor_model::Instant;

/// Any busy machine keeps a thread waiting for less, and no wait is so short that this would end it.
const STALL_MIN: Duration = Duration::from_millis(25);
/// At two thirds of its capacity, a server needs this many times a stall's length to make it up.
const CATCH_UP_FACTOR: u32 = 2;
/// A server that stalls so often that it has not caught up by then has lost capacity for good.
const CATCH_UP_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct Stalls {
    ran_at: Option<Instant>,
    /// The last long pause that seemed idle. Work that is found later can show it to have been a stall.
    pause: (Instant, Instant),
    /// The end of the first stall that has not been made up.
    behind_since: Option<Instant>,
    caught_up: Instant,
}

impl Stalls {
    /// The server runs, and has had work since `wanted`.
    pub fn runs(&mut self, wanted: Instant, now: Instant) {
        let ran_at = self.ran_at.replace(now).unwrap_or_default();
        if now - ran_at >= STALL_MIN {
            self.pause = (ran_at, now);
        }
        let (began, ended) = (self.pause.0.max(wanted), self.pause.1);
        if ended - began >= STALL_MIN {
            self.pause = Default::default();
            self.note(began, ended);
        }
    }

    /// The server runs, as it must once in each `period`.
    pub fn beats(&mut self, period: Duration, now: Instant) {
        self.runs(if self.is_overdue(period, now) { Instant(0) } else { now }, now);
    }

    pub fn is_overdue(&self, period: Duration, now: Instant) -> bool {
        self.ran_at.is_some_and(|at| now - at >= period + STALL_MIN)
    }

    fn note(&mut self, began: Instant, now: Instant) {
        if began >= self.caught_up {
            self.behind_since = None;
        }
        let owed = (self.caught_up - began) + (now - began) * CATCH_UP_FACTOR;
        self.caught_up = (now + owed).min(*self.behind_since.get_or_insert(now) + CATCH_UP_MAX);
    }

    /// Nothing waits, so all stalls so far have been made up.
    pub fn drained(&mut self) {
        self.behind_since = None;
    }

    pub fn ran_at(&self) -> Instant {
        self.ran_at.unwrap_or_default()
    }

    pub fn is_catching_up(&self, now: Instant) -> bool {
        now < self.caught_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    fn at(ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(ms)
    }

    fn after_beats(times_ms: impl IntoIterator<Item = u64>) -> Stalls {
        let mut stalls = Stalls::default();
        times_ms.into_iter().for_each(|ms| stalls.beats(PERIOD, at(ms)));
        stalls
    }

    #[test]
    fn work_that_is_found_later_shows_a_pause_to_have_been_a_stall() {
        let mut stalls = Stalls::default();
        for (wanted, now) in [(100, 100), (500, 500), (300, 501), (300, 502)] {
            stalls.runs(at(wanted), at(now));
        }
        assert_eq!(stalls.caught_up, at(900));
    }

    #[test]
    fn neither_a_start_nor_idleness_is_a_stall() {
        let mut stalls = after_beats([5000, 5110, 5220]);
        stalls.runs(at(8990), at(9000));
        assert_eq!(stalls.caught_up, at(0));
    }

    #[test]
    fn stalls_add_up() {
        assert_eq!(after_beats([0, 200]).caught_up, at(600));
        assert_eq!(after_beats([0, 200, 300, 500]).caught_up, at(1200));
    }

    #[test]
    fn a_server_that_never_stops_stalling_is_not_excused_for_ever() {
        assert!(!after_beats((0..=1200).step_by(200)).is_catching_up(at(1200)));
        let mut stalls = after_beats((0..=1000).step_by(200));
        stalls.drained();
        stalls.beats(PERIOD, at(1200));
        assert!(stalls.is_catching_up(at(1200)));
    }
}
