//! Estimates the queue on the way to the holders, and whether calls surge.
//!
//! A call's *transit* is its round trip less its time at the holder, so it includes every send queue. That of a
//! *round* is the lower quartile: the least hides a queue, and the median takes jitter for one. Each holder has one
//! vote, so one that was stalled does not speak for the network with all that it then answers at once.
//!
//! A network that is far has a long transit. One that is full has a transit that goes on rising.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::gate::window::QUEUE_TARGET;

/// A round lasts for at least this long, and until it has this many results.
const ROUND_MIN: Duration = Duration::from_millis(25);
const ROUND_RESULTS_MIN: usize = 8;
/// A smaller change of the transit is noise.
const RISE_MIN: Duration = Duration::from_millis(5);
/// A transit that has not moved for this long is the length of the way, as no queue keeps so still.
const STEADY_AFTER: Duration = Duration::from_millis(700);
/// A starved machine's transit rises in leaps too. Beyond this, it is a queue until it is steady.
const DISTANCE_MAX: Duration = Duration::from_millis(400);
/// A queue that is this short and ends this soon is a burst, which every busy machine has now and then.
const BURST_QUEUE_MAX: Duration = Duration::from_millis(120);
const BURST_SPAN_MAX: Duration = Duration::from_millis(250);
/// A step in delay that follows a burst looks like a standing queue, but rises less often than this.
const STANDING_RISES: u32 = 4;
/// A surge is this many calls beyond this multiple of the usual rate, which is that of about this long.
pub(super) const SURGE_CALLS: u8 = 32;
const SURGE_FACTOR: f64 = 1.5;
const USUAL_SPAN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) enum Transit {
    Exact(Duration),
    /// Clocks differ in rate, which hides part of it if the call was at its holder for long.
    AtLeast(Duration),
}

/// What a round has shown.
pub(super) struct Reading {
    /// How far the transit is above its base.
    pub queue: Duration,
    /// It is above it, and keeps still.
    pub is_steady: bool,
    /// Hardly any result has met a queue.
    pub is_clear: bool,
    pub sign: Option<Sign>,
}

/// A reason to think that the way is full.
#[derive(Clone, Copy)]
pub(super) enum Sign {
    StandingQueue,
    /// It has met a queue.
    Surge,
    /// A surge of which no result has told yet.
    Flood,
}

#[derive(Default)]
pub(super) struct Transits {
    /// The transit of the last round.
    pub latest: Duration,
    round: Round,
    /// Calls a second, as of the last one.
    usual: f64,
    called_at: Instant,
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

/// The lower and the upper one.
fn quartiles(mut transits: Vec<(NodeId, Duration)>) -> Option<[Duration; 2]> {
    transits.sort_unstable();
    let mut votes =
        Vec::from_iter(transits.chunk_by(|a, b| a.0 == b.0).map(|it| it[it.len() / 4].1));
    votes.sort_unstable();
    Some([*votes.get(votes.len() / 4)?, votes[votes.len() * 3 / 4]])
}

impl Transits {
    pub fn count_calls(&mut self, calls: u32, now: Instant) {
        let (calls, span) = (f64::from(calls), now - std::mem::replace(&mut self.called_at, now));
        // The calls that a short stall has held up come all at once, and are no surge.
        let owed = match (ROUND_MIN..BURST_SPAN_MAX).contains(&span) {
            true => -self.usual * span.as_secs_f64(),
            false => self.surplus.min(0.0),
        };
        self.surplus =
            (self.surplus - SURGE_FACTOR * self.usual * span.as_secs_f64()).max(owed) + calls;
        self.usual *= (1.0 - span.div_duration_f64(USUAL_SPAN)).max(0.0);
        self.usual += calls / USUAL_SPAN.as_secs_f64();
    }

    /// Whether a surge has put more calls on their way than the usual rate would, even beside a burst's queue.
    pub fn is_unheard_of(&self, under_way: usize) -> bool {
        let usual = self.usual * (self.latest + BURST_SPAN_MAX).as_secs_f64();
        self.is_surge() && under_way as f64 >= usual.max(SURGE_CALLS.into())
    }

    fn is_surge(&self) -> bool {
        self.surplus >= SURGE_CALLS.into()
    }

    /// How far the last round's transit was above the length of the way.
    pub fn queue(&self) -> Duration {
        self.latest.saturating_sub(self.base.unwrap_or(self.latest))
    }

    /// The part of the last round's transit that was a queue beyond the `target`, if any was.
    pub fn unwanted_part(&self, target: Duration) -> Option<f64> {
        let excess = self.latest.checked_sub(self.base? + target)?;
        Some(excess.div_duration_f64(self.latest))
    }

    /// Returns a reading if this result ends its round.
    pub fn observe(&mut self, holder: NodeId, transit: Transit, now: Instant) -> Option<Reading> {
        let Round { opened, transits, floors } = &mut self.round;
        match transit {
            Transit::Exact(transit) => transits.push((holder, transit)),
            Transit::AtLeast(transit) => floors.push((holder, transit)),
        }
        let is_over =
            now - *opened >= ROUND_MIN && transits.len() + floors.len() >= ROUND_RESULTS_MIN;
        is_over.then(|| self.end_round(now))
    }

    /// Whether a transit is so long that it has met a queue, or a way that has become longer.
    pub fn is_queued(&self, transit: Duration) -> bool {
        self.base.is_some_and(|base| transit >= base + QUEUE_TARGET)
    }

    /// Whether a queue has gone on growing since the transit was that long. That of a burst falls.
    pub fn has_grown_from(&self, then: Duration) -> bool {
        self.rises >= STANDING_RISES && self.latest + RISE_MIN >= then
    }

    pub fn begin_round(&mut self, now: Instant) {
        self.round = Round { opened: now, ..Round::default() };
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
        let floor =
            || Some(quartiles(round.floors)?.map(|it| it.max(self.base.unwrap_or_default())));
        let [transit, upper] =
            quartiles(round.transits).or_else(floor).expect("a round has results");
        let base = self.base.map_or(transit, |base| base.min(transit));
        (self.base, self.latest) = (Some(base), transit);

        let (queue, has_risen) = (transit - base, self.climb.follow(transit, now));
        if queue < RISE_MIN {
            self.climb.largest = Default::default();
        }
        let stands = self.follow_queue(queue.saturating_sub(self.climb.distance()), now);
        self.rises = if stands { self.rises.saturating_add(has_risen.into()) } else { 0 };
        let sign = match stands && has_risen {
            true => Some(Sign::StandingQueue),
            false => (self.is_surge() && queue >= QUEUE_TARGET).then_some(Sign::Surge),
        };
        let is_steady = queue >= RISE_MIN && now - self.climb.moved_at > STEADY_AFTER;
        Reading { queue, is_steady, is_clear: upper - base < QUEUE_TARGET, sign }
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
