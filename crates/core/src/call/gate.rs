//! The gate: the rate at which an entry forwards calls, so that no queue stands on their way.
//!
//! A call's *transit* is its round trip less its time at the holder, so it includes every send queue. The
//! gate takes the lower quartile of each *round*: the least hides a queue, and the median takes jitter for
//! one. A network that is far has a long transit. One that is full has a transit that goes on rising.
//!
//! The gate is open until it sees more of that than a burst makes. It then admits
//! about as many calls as holders serve, a few fewer while a queue is left. It cuts the tenants with
//! the most calls first.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::{Instant, Name};

/// A round lasts for at least this long, and until it has this many results.
const ROUND_MIN: Duration = Duration::from_millis(25);
const ROUND_RESULTS_MIN: u32 = 8;
/// The rate of served calls is averaged over about this long.
const RATE_SPAN: Duration = Duration::from_millis(200);
/// A smaller change of the transit is noise.
const RISE_MIN: Duration = Duration::from_millis(5);
/// A transit that has not moved for this long is the length of the way, as no queue keeps so still.
const STEADY_AFTER: Duration = Duration::from_millis(700);
/// A starved machine's transit rises in leaps too. Beyond this, it is a queue until it is steady.
const DISTANCE_MAX: Duration = Duration::from_millis(400);
/// The gate closes in on a queue of this length, and then keeps it so, so that the way is never idle.
const QUEUE_TARGET: Duration = Duration::from_millis(20);
/// A queue that is this short and ends this soon is a burst, which every busy machine has now and then.
/// It costs calls less than the gate would, which refuses all until its next tick when it closes.
const BURST_QUEUE_MAX: Duration = Duration::from_millis(120);
const BURST_SPAN_MAX: Duration = Duration::from_millis(250);
/// The time in which a queue beyond the target is to drain.
const DRAIN_TIME: Duration = Duration::from_millis(500);
/// With no queue at all, the rate grows by this part in each `RATE_SPAN`.
const GROWTH: f64 = 0.25;
/// Calls a second that always go, as their results show when a queue is gone.
const RATE_MIN: f64 = 20.0;
/// The gate opens once it has refused nothing for this long.
const OPENS_AFTER: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Gate {
    round: Round,
    /// Calls a second that holders have served.
    delivered: f64,
    /// That of the last round.
    latest: Duration,
    /// The transit without a queue.
    base: Duration,
    climb: Climb,
    /// Since when each round has shown a queue.
    queued_since: Option<Instant>,
    limit: Option<Limit>,
}

#[derive(Default)]
struct Round {
    opened: Instant,
    results: u32,
    served: u32,
    /// A round ends with the first result after `ROUND_MIN`, so the calls of that time bound it.
    transits: Vec<Duration>,
}

/// How the transit has moved since it was at its base.
#[derive(Default)]
struct Climb {
    level: Duration,
    moved_at: Instant,
    /// A way that becomes longer rises twice, once for each direction. The other rises are a queue.
    largest: [Duration; 2],
}

struct Limit {
    /// Calls a second.
    rate: f64,
    /// The calls of one tenant in a tick that make up that rate. It may be below one.
    share: f64,
    /// Each tenant's calls in the last tick and in this one, so a tick's calls bound it.
    offered: BTreeMap<Name, [u32; 2]>,
    shared_at: Instant,
    refused_at: Instant,
}

impl Gate {
    /// `lot` is as good as random.
    pub fn admits(&mut self, tenant: &Name, lot: u64, now: Instant) -> bool {
        let Some(limit) = &mut self.limit else { return true };
        let [earlier, lately] = limit.offered.entry(tenant.clone()).or_default();
        *lately += 1;
        let admits = (lot as f64 / u64::MAX as f64) * f64::from(*earlier.max(lately)) < limit.share;
        if !admits {
            limit.refused_at = now;
        }
        admits
    }

    /// Takes the result of a forwarded call, also one that was given up, with its transit if that is known.
    pub fn observe(&mut self, transit: Option<Duration>, was_served: bool, now: Instant) {
        self.round.results += 1;
        self.round.served += u32::from(was_served);
        self.round.transits.extend(transit);
        let span = now - self.round.opened;
        if span >= ROUND_MIN && self.round.results >= ROUND_RESULTS_MIN {
            let mut round =
                std::mem::replace(&mut self.round, Round { opened: now, ..Round::default() });
            let weight = span.div_duration_f64(RATE_SPAN).min(1.0);
            self.delivered +=
                weight * (f64::from(round.served) / span.as_secs_f64() - self.delivered);
            round.transits.sort_unstable();
            if let Some(quartile) = round.transits.get(round.transits.len() / 4) {
                self.steer(*quartile, weight, now);
            }
        }
    }

    /// How much longer this transit is than that of the last round.
    pub fn excess(&self, transit: Duration) -> Duration {
        transit.saturating_sub(self.latest)
    }

    pub fn tick(&mut self, now: Instant) {
        self.limit.take_if(|limit| now - limit.refused_at >= OPENS_AFTER);
        self.limit.iter_mut().for_each(|limit| limit.share_out(now));
    }

    fn steer(&mut self, transit: Duration, weight: f64, now: Instant) {
        (self.base, self.latest) = (self.base.min(transit), transit);
        self.climb.follow(transit, now);
        let queue = transit - self.base;
        if queue < RISE_MIN {
            self.climb.largest = Default::default();
        } else if now - self.climb.moved_at > STEADY_AFTER
            && (queue > 2 * QUEUE_TARGET || self.limit.is_none())
        {
            (self.base, self.climb.largest, self.limit) = (transit, Default::default(), None);
            self.queued_since = None;
            return;
        }
        let is_queue = queue >= self.climb.distance() + QUEUE_TARGET;
        self.queued_since = is_queue.then(|| self.queued_since.unwrap_or(now));
        let stands = |since: Instant| queue > BURST_QUEUE_MAX || now - since > BURST_SPAN_MAX;
        if self.limit.is_none() && !self.queued_since.is_some_and(stands) {
            return;
        }
        let limit = self.limit.get_or_insert_with(|| Limit::new(self.delivered, now));
        let spare = 1.0 - queue.div_duration_f64(QUEUE_TARGET);
        // While a queue stands, results come as fast as they can. Without one, they say nothing of that.
        let rate = match spare < 0.0 {
            true => {
                self.delivered * (1.0 + spare * QUEUE_TARGET.div_duration_f64(DRAIN_TIME)).max(0.5)
            }
            false => limit.rate.max(self.delivered) * (1.0 + spare * weight * GROWTH),
        };
        limit.rate = rate.max(RATE_MIN);
    }
}

impl Climb {
    fn follow(&mut self, transit: Duration, now: Instant) {
        if transit.abs_diff(self.level) > RISE_MIN + self.level / 16 {
            let (rise, [first, second]) = (transit.saturating_sub(self.level), self.largest);
            let largest = [first.max(rise), second.max(first.min(rise))];
            *self = Climb { level: transit, moved_at: now, largest };
        }
    }

    /// How much of the climb may be a longer way. Rounds cut a long step unevenly.
    fn distance(&self) -> Duration {
        (self.largest[0] * 3 / 2 + self.largest[1]).min(DISTANCE_MAX)
    }
}

impl Limit {
    fn new(rate: f64, now: Instant) -> Limit {
        Limit { rate, share: 0.0, offered: BTreeMap::new(), shared_at: Instant(0), refused_at: now }
    }

    /// Finds the share at which the tenants' calls of the last tick would have come to the rate.
    fn share_out(&mut self, now: Instant) {
        let span = (now - std::mem::replace(&mut self.shared_at, now)).min(crate::config::TICK);
        self.offered.retain(|_, counts| {
            *counts = [counts[1], 0];
            counts[0] > 0
        });
        let mut counts: Vec<u32> = self.offered.values().map(|counts| counts[0]).collect();
        counts.sort_unstable();
        let mut left = self.rate * span.as_secs_f64();
        self.share = left;
        for (lighter, count) in counts.iter().enumerate() {
            self.share = left / (counts.len() - lighter) as f64;
            if f64::from(*count) > self.share {
                break;
            }
            left -= f64::from(*count);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::map::Hash;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Offers each tenant's calls, one every so many milliseconds, to a way that carries one every 2 ms.
    /// Returns the percentage of each that was admitted from `judged_ms` on, and the last queue.
    fn admitted(gaps_ms: &[u64], far: impl Fn(u64) -> u64, judged_ms: u64) -> (Vec<u64>, usize) {
        let (mut gate, mut queue, mut flying) = (Gate::default(), VecDeque::new(), Vec::new());
        let mut counts = vec![[0; 2]; gaps_ms.len()];
        for at in 0..8000 {
            let now = Instant(0) + ms(at);
            for (tenant, _) in gaps_ms.iter().enumerate().filter(|(_, gap)| at % **gap == 0) {
                let name = format!("t{tenant}").parse().unwrap();
                let admits = gate.admits(&name, Hash(at).mix(tenant as u64), now);
                queue.extend(admits.then_some(at));
                counts[tenant][usize::from(admits)] += u64::from(at >= judged_ms);
            }
            if at % 2 == 0 {
                flying.extend(queue.pop_front().map(|sent| (sent, at + far(at))));
            }
            for (sent, _) in flying.extract_if(.., |(_, lands)| *lands <= at) {
                gate.observe(Some(ms(at - sent)), true, now);
            }
            if at % 100 == 99 {
                gate.tick(now);
            }
        }
        (
            counts.iter().map(|[refused, let_in]| let_in * 100 / (refused + let_in)).collect(),
            queue.len(),
        )
    }

    #[test]
    fn a_flood_gets_what_a_modest_tenant_leaves_and_no_queue_stands() {
        let (shares, queue) = admitted(&[1, 20], |_| 1, 4000);
        assert!(
            (40..50).contains(&shares[0]) && shares[1] == 100 && queue < 50,
            "{shares:?} {queue}"
        );
    }

    #[test]
    fn a_queue_that_grows_unevenly_is_not_taken_for_distance() {
        // The machine stalls for 60 ms in every 150, as a starved one does.
        let (shares, queue) = admitted(&[1], |at| 60_u64.saturating_sub(at % 150), 2000);
        assert!(shares[0] <= 50 && queue < 100, "{shares:?} {queue}");
    }

    #[test]
    fn a_queue_closes_the_gate_though_some_calls_pass_it_and_refusals_earn_no_room() {
        let (mut gate, tenant, mut admitted) = (Gate::default(), "t".parse().unwrap(), 0);
        for at in 0..3000 {
            let now = Instant(0) + ms(at);
            admitted += u64::from(gate.admits(&tenant, Hash(at).mix(0), now) && at >= 2000);
            // One result in four is served, and one in eight has met no queue.
            let was_served = at % 4 == 0;
            gate.observe(Some(ms(if at % 8 == 0 { 1 } else { at / 4 })), was_served, now);
            if at % 100 == 99 {
                gate.tick(now);
            }
        }
        assert!((50..250).contains(&admitted), "{admitted} of 1000");
    }

    #[test]
    fn a_burst_that_drains_by_itself_refuses_nothing() {
        let burst = |at: u64| 1 + 80_u64.saturating_sub(at.abs_diff(3000) / 2);
        assert_eq!(admitted(&[3], burst, 0).0, [100]);
    }

    #[test]
    fn a_way_that_becomes_longer_during_a_burst_refuses_nothing() {
        let burst = |at: u64| 1 + 80_u64.saturating_sub(at.abs_diff(3500) / 2);
        let further = |at: u64| 75 * (u64::from(at > 3000) + u64::from(at > 3200));
        assert_eq!(admitted(&[3], further, 0).0, [100]);
        let both = admitted(&[3], |at| further(at) + burst(at), 0).0;
        torpor_check::expect_failure("a step in delay that meets a burst closes the gate", || {
            assert_eq!(both, [100]);
        });
    }

    #[test]
    fn a_way_that_is_far_or_jittery_refuses_nothing() {
        let further = |at| if at > 2000 { 300 } else { 1 };
        let jittery = |at| further(at) + if at > 2000 { Hash(at).mix(0) % 100 } else { 0 };
        assert_eq!(admitted(&[3], further, 0).0, [100]);
        assert_eq!(admitted(&[3], jittery, 0).0, [100]);
    }
}
