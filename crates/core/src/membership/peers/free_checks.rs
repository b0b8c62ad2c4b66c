//! Checks of the clock that cost no envelope: each result of a forwarded call is one.
//!
//! While those come often, a node waits a little for the next before it asks a pool mate.

use std::time::Duration;

use torpor_model::Instant;

/// The wait is two round trips to a pool mate, and this many more. So it is short where packets cost little.
const SLACK_ROUND_TRIPS: u32 = 6;
const SLACK_MAX: Duration = Duration::from_millis(8);
/// One check moves the mean by one part in this many.
const MEAN_PARTS: u32 = 32;

#[derive(Default)]
pub(super) struct FreeChecks {
    /// The newest stamp that one has echoed.
    echoed: Instant,
    /// How long the next takes, for a call that has just missed one.
    mean_delay: Duration,
}

fn wait_max(round_trip: Duration) -> Duration {
    2 * round_trip + (SLACK_ROUND_TRIPS * round_trip).min(SLACK_MAX)
}

impl FreeChecks {
    pub fn hear(&mut self, echoed: Instant, round_trip: Duration, now: Instant) {
        if echoed > self.echoed {
            let delay =
                (now - std::mem::replace(&mut self.echoed, echoed)).min(4 * wait_max(round_trip));
            self.mean_delay = (self.mean_delay * (MEAN_PARTS - 1) + delay) / MEAN_PARTS;
        }
    }

    /// For how long a question is put off.
    pub fn wait(&self, round_trip: Duration, now: Instant) -> Duration {
        let wait = wait_max(round_trip);
        let is_likely = self.mean_delay < wait && now - self.echoed < 2 * wait;
        if is_likely { wait } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_waits_only_while_results_come_within_a_few_round_trips() {
        let [round_trip, gap] = [1, 2].map(Duration::from_millis);
        let (mut checks, mut now) = (FreeChecks::default(), Instant(0));
        for _ in 0..200 {
            now = now + gap;
            checks.hear(now - round_trip, round_trip, now);
        }
        assert_eq!(checks.wait(round_trip, now), 8 * round_trip);
        assert_eq!(checks.wait(round_trip / 10, now), Duration::ZERO);
        assert_eq!(checks.wait(round_trip, now + 10 * gap), Duration::ZERO);
    }
}
