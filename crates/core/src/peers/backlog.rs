//! Whether calls and results wait on their way from most peers, and how many calls this node forwards then.
//!
//! In a large cluster each pair has few calls, so no one lane shows that the way is full. So each peer
//! counts once in a *round*, and a few slow peers, or one stall of this node, are no backlog.

use std::time::Duration;

use torpor_model::Instant;

const LATE: Duration = Duration::from_millis(50);
const ROUND_MIN: Duration = Duration::from_millis(50);
const PEERS_MIN: u32 = 8;
/// Without a further late round, all is well again after this long. No round counts that took longer.
const STRAIN_LASTS: Duration = Duration::from_secs(1);
pub(crate) const ALL_CALLS: u64 = 1000;
/// Some calls always go, as their results show when the backlog is over.
const CALLS_MIN: u64 = 10;

#[derive(Default)]
pub(super) struct Backlog {
    opened: Instant,
    peers: u32,
    late_peers: u32,
    late_rounds: u32,
    strained_until: Instant,
    share: u64,
}

impl Backlog {
    /// Takes the lag of an envelope. `counted` is when its peer last counted.
    pub fn observe(&mut self, lag: Duration, counted: &mut Instant, now: Instant) {
        let age = now - self.opened;
        if age >= STRAIN_LASTS || (age >= ROUND_MIN && self.peers >= PEERS_MIN) {
            self.close(age < STRAIN_LASTS && 2 * self.late_peers > self.peers, now);
        }
        if std::mem::replace(counted, now) < self.opened {
            self.peers += 1;
            self.late_peers += u32::from(lag >= LATE);
        }
    }

    fn close(&mut self, is_late: bool, now: Instant) {
        let share = self.share(now);
        self.late_rounds = if is_late { self.late_rounds.saturating_add(1) } else { 0 };
        // What one stall has held up can fill two rounds.
        if self.late_rounds >= if self.is_strained(now) { 2 } else { 3 } {
            (self.share, self.strained_until) = (CALLS_MIN.max(share * 2 / 3), now + STRAIN_LASTS);
        } else if !is_late {
            self.share = ALL_CALLS.min(share + share / 8);
        }
        (self.opened, self.peers, self.late_peers) = (now, 0, 0);
    }

    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.strained_until
    }

    /// Of `ALL_CALLS`.
    pub fn share(&self, now: Instant) -> u64 {
        if self.is_strained(now) { self.share } else { ALL_CALLS }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The share in each millisecond, in which peer `at % 20` and the busy peer 20 each send an envelope.
    fn shares(lasting: u64, lag: impl Fn(usize, u64) -> u64) -> Vec<u64> {
        let (mut backlog, mut counted) = (Backlog::default(), [Instant(0); 21]);
        let step = |at| {
            let now = Instant(0) + STRAIN_LASTS + ms(at);
            for peer in [at as usize % 20, 20] {
                backlog.observe(ms(lag(peer, at)), &mut counted[peer], now);
            }
            backlog.share(now)
        };
        (0..lasting).map(step).collect()
    }

    #[test]
    fn the_share_falls_while_most_peers_are_late_and_is_whole_a_second_later() {
        let shares = shares(2100, |peer, at| if peer > 5 && at < 1000 { 80 } else { 1 });
        assert_eq!([shares[149], shares[150], shares[999]], [ALL_CALLS, 666, CALLS_MIN]);
        assert!(shares[1500] > CALLS_MIN && shares[1500] < ALL_CALLS);
        assert_eq!(shares[2000], ALL_CALLS);
    }

    #[test]
    fn slow_peers_in_the_minority_or_one_stall_are_no_backlog() {
        let minority = shares(1000, |peer, _| if peer > 10 { 900 } else { 1 });
        let stall = shares(1000, |_, at| if (200..300).contains(&at) { 900 } else { 1 });
        assert!(minority.into_iter().chain(stall).all(|share| share == ALL_CALLS));
    }
}
