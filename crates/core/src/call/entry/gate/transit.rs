//! Estimates the queue on the way to the holders, and the rate at which they serve.
//!
//! A call's *transit* is its round trip less its time at the holder, so it includes every send queue. That of a
//! *round* is the lower quartile: the least hides a queue, and the median takes jitter for one. Each holder has one
//! vote, so one that was stalled does not speak for the network with all that it then answers at once.
//!
//! A network that is far has a long transit. One that is full has a transit that goes on rising.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use super::rate;

/// A round lasts for at least this long, and until it has this many results.
const ROUND_MIN: Duration = Duration::from_millis(25);
const ROUND_RESULTS_MIN: usize = 8;
/// A smaller change of the transit is noise.
const RISE_MIN: Duration = Duration::from_millis(5);
/// A transit that has not moved for this long is the length of the way, as no queue keeps so still.
const STEADY_AFTER: Duration = Duration::from_millis(700);
/// A starved machine's transit rises in leaps too. Beyond this, it is a queue until it is steady.
const DISTANCE_MAX: Duration = Duration::from_millis(400);
/// The gate closes in on a queue of this length, and then keeps it so, so that the way is never idle.
pub(super) const QUEUE_TARGET: Duration = Duration::from_millis(20);
/// A queue that is this short and ends this soon is a burst, which every busy machine has now and then.
const BURST_QUEUE_MAX: Duration = Duration::from_millis(120);
const BURST_SPAN_MAX: Duration = Duration::from_millis(250);
/// A step in delay that follows a burst looks like a standing queue, but rises less often than this.
const STANDING_RISES: u32 = 4;
/// A surge is this many calls beyond this multiple of the usual rate, which is that of about this long.
const SURGE_CALLS: f64 = 32.0;
const SURGE_FACTOR: f64 = 1.5;
const USUAL_SPAN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(in crate::call) enum Transit {
    Exact(Duration),
    /// Clocks differ in rate, which hides part of it if the call was at its holder for long.
    AtLeast(Duration),
}

/// What a round has shown.
pub(super) struct Reading {
    pub span: Duration,
    /// How far the transit is above its base.
    pub queue: Duration,
    /// It is above it, and keeps still.
    pub is_steady: bool,
    pub sign: Option<Sign>,
}

/// A reason to think that the way is full, with the transit of that moment.
#[derive(Clone, Copy)]
pub(super) enum Sign {
    StandingQueue(Duration),
    Surge(Duration),
}

#[derive(Default)]
pub(super) struct Transits {
    /// Calls a second that holders have served.
    pub served: f64,
    /// The transit of the last round.
    pub latest: Duration,
    round: Round,
    /// Calls a second that were admitted.
    usual: f64,
    /// The calls that went beyond what is no surge.
    surplus: f64,
    /// The transit without a queue.
    base: Option<Duration>,
    climb: Climb,
    /// Since when each round has shown a queue.
    queued_since: Option<Instant>,
    /// How often the transit has risen since that queue has stood.
    rises: u32,
}

#[derive(Default)]
struct Round {
    opened: Instant,
    admitted: u32,
    served: u32,
    /// A round ends with the first result after `ROUND_MIN`, so the calls of that time bound it.
    transits: Vec<(NodeId, Duration)>,
    /// Those that are not exact. They count only in a round that has no others.
    floors: Vec<(NodeId, Duration)>,
}

/// How the transit has moved since it was at its base.
#[derive(Default)]
struct Climb {
    level: Duration,
    moved_at: Instant,
    /// A way that becomes longer rises twice, once for each direction. The other rises are a queue.
    largest: [Duration; 2],
}

fn lower_quartile(mut transits: Vec<(NodeId, Duration)>) -> Option<Duration> {
    transits.sort_unstable();
    let mut votes =
        Vec::from_iter(transits.chunk_by(|a, b| a.0 == b.0).map(|it| it[it.len() / 4].1));
    votes.sort_unstable();
    votes.get(votes.len() / 4).copied()
}

impl Transits {
    pub fn count_calls(&mut self, calls: u32) {
        self.round.admitted = self.round.admitted.saturating_add(calls);
    }

    /// Returns a reading if this result ends its round.
    pub fn observe(
        &mut self,
        holder: NodeId,
        transit: Transit,
        was_served: bool,
        now: Instant,
    ) -> Option<Reading> {
        let Round { opened, served, transits, floors, .. } = &mut self.round;
        *served += u32::from(was_served);
        match transit {
            Transit::Exact(transit) => transits.push((holder, transit)),
            Transit::AtLeast(transit) => floors.push((holder, transit)),
        }
        let is_over =
            now - *opened >= ROUND_MIN && transits.len() + floors.len() >= ROUND_RESULTS_MIN;
        is_over.then(|| self.end_round(now))
    }

    /// Whether the way is full, a tick after that sign. So many calls have `piled_up` at the gate since.
    pub fn bears_out(&self, sign: Sign, piled_up: u32) -> bool {
        match sign {
            // The transit of a burst falls by now.
            Sign::StandingQueue(then) => {
                self.rises >= STANDING_RISES && self.latest + RISE_MIN >= then
            }
            // That of a jittery way does not go on rising. Clients that wait for answers leave no excess.
            Sign::Surge(then) => {
                self.latest >= then + QUEUE_TARGET && f64::from(piled_up) >= SURGE_CALLS
            }
        }
    }

    pub fn forget_surge(&mut self) {
        self.surplus = 0.0;
    }

    pub fn take_as_distance(&mut self) {
        (self.base, self.climb.largest, self.queued_since) =
            (Some(self.latest), Default::default(), None);
    }

    fn end_round(&mut self, now: Instant) -> Reading {
        let round = std::mem::replace(&mut self.round, Round { opened: now, ..Round::default() });
        let span = now - round.opened;
        self.served = rate::average(self.served, round.served, span);
        let is_surge = self.follow_calls(round.admitted.into(), span);
        let floor = || Some(lower_quartile(round.floors)?.max(self.base.unwrap_or_default()));
        let transit = lower_quartile(round.transits).or_else(floor).expect("a round has results");
        let base = self.base.map_or(transit, |base| base.min(transit));
        (self.base, self.latest) = (Some(base), transit);

        let (queue, has_risen) = (transit - base, self.climb.follow(transit, now));
        if queue < RISE_MIN {
            self.climb.largest = Default::default();
        }
        let stands = self.follow_queue(queue.saturating_sub(self.climb.distance()), now);
        self.rises = if stands { self.rises.saturating_add(has_risen.into()) } else { 0 };
        let sign = match stands && has_risen {
            true => Some(Sign::StandingQueue(transit)),
            false => (is_surge && queue >= QUEUE_TARGET).then_some(Sign::Surge(transit)),
        };
        let is_steady = queue >= RISE_MIN && now - self.climb.moved_at > STEADY_AFTER;
        Reading { span, queue, is_steady, sign }
    }

    /// Returns whether the calls surge.
    fn follow_calls(&mut self, admitted: f64, span: Duration) -> bool {
        let seconds = span.as_secs_f64();
        self.surplus = (self.surplus + admitted - SURGE_FACTOR * self.usual * seconds).max(0.0);
        self.usual +=
            span.div_duration_f64(USUAL_SPAN).min(1.0) * (admitted / seconds - self.usual);
        self.surplus >= SURGE_CALLS
    }

    /// Returns whether the queue stands.
    fn follow_queue(&mut self, queue: Duration, now: Instant) -> bool {
        self.queued_since = (queue >= QUEUE_TARGET).then(|| self.queued_since.unwrap_or(now));
        self.queued_since.is_some_and(|since| now - since > BURST_SPAN_MAX)
            || queue > BURST_QUEUE_MAX
    }
}

impl Climb {
    /// Returns whether the transit has risen.
    fn follow(&mut self, transit: Duration, now: Instant) -> bool {
        if transit.abs_diff(self.level) <= RISE_MIN + self.level / 16 {
            return false;
        }
        let (rise, [first, second]) = (transit.saturating_sub(self.level), self.largest);
        let largest = [first.max(rise), second.max(first.min(rise))];
        *self = Climb { level: transit, moved_at: now, largest };
        !rise.is_zero()
    }

    /// How much of the climb may be a longer way. Rounds cut a long step unevenly.
    fn distance(&self) -> Duration {
        (self.largest[0] * 3 / 2 + self.largest[1]).min(DISTANCE_MAX)
    }
}
