//! How much longer than they must this node's calls have lately waited for the check of its clock.
//!
//! A check passes through the node's sockets and its core twice, and through no guest. A busy node makes hundreds a
//! second, so they show the stalls that make its slowest calls, which one reading of a timer in each tick mostly misses.

use std::time::Duration;

use torpor_model::Instant;

use crate::config::TICK;

const MEMORY: Duration = Duration::from_secs(2);
/// The quickest check is forgotten by one part in this many of the time that passes.
const FORGOTTEN_PARTS: u32 = 1000;

#[derive(Default)]
pub(super) struct CheckDelay {
    /// It stands for the distance to the peer, which is no delay.
    quickest: Option<Duration>,
    mean: Duration,
    answered_at: Instant,
}

impl CheckDelay {
    /// Each check counts for the time since the last, as all calls that come during a long one wait too.
    pub fn observe(&mut self, took: Duration, now: Instant) {
        let (mean, passed) = (self.get(now), now - self.answered_at);
        let quickest = self.quickest.map_or(took, |it| took.min(it + passed / FORGOTTEN_PARTS));
        let weight = passed.min(TICK).div_duration_f64(MEMORY);
        let mean = mean.mul_f64(1.0 - weight) + (took - quickest).min(TICK).mul_f64(weight);
        *self = CheckDelay { quickest: Some(quickest), mean, answered_at: now };
    }

    /// It fades while no call needs a check, so a node that has lost all its calls gets some again.
    pub fn get(&self, now: Instant) -> Duration {
        let idle = (now - self.answered_at).saturating_sub(TICK);
        self.mean.mul_f64((1.0 - idle.div_duration_f64(2 * MEMORY)).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After ten seconds of one check after another, of which each `every`th meets a stall.
    fn delay_ms(round_trip_ms: u64, (stall_ms, every): (u64, u64), idle_ms: u64) -> u128 {
        let (mut delay, mut now) = (CheckDelay::default(), Instant(0));
        for number in 1.. {
            let took =
                Duration::from_millis(round_trip_ms + stall_ms * u64::from(number % every == 0));
            now = now + took;
            delay.observe(took, now);
            if now > Instant(0) + Duration::from_secs(10) {
                break;
            }
        }
        delay.get(now + Duration::from_millis(idle_ms)).as_millis()
    }

    #[test]
    fn stalls_count_by_their_share_of_the_time_and_distance_for_nothing() {
        assert_eq!(delay_ms(30, (0, 1), 0), 0);
        // One check in 50 stalls, and those take a quarter of the time.
        assert!((11..=14).contains(&delay_ms(3, (50, 50), 0)));
        assert_eq!(delay_ms(3, (50, 50), 5000), 0);
    }
}
