//! Which replica gets a call: where it needs no hop or finds its code warm or its data near, unless that one is busy.
//!
//! A holder announces the share of its calls that it would like to be spared. The share jumps, the
//! higher the longer calls wait, and sinks slowly when they do not, so it settles near what the holder
//! can take. A plain "busy" would send all calls away on one tick, and back on the next.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::may_take;
use torpor_model::Instant;
use torpor_model::api::CellCounts;
use torpor_model::call::Timing;
use torpor_state::map::{GroupId, Hash, NodeId};

use crate::config::TICK;
use crate::io::Io;
use crate::wire::Load;

/// After a tick in which calls waited longer than this on average, the share rises towards that.
/// If every wait led to 100, a holder that refuses calls could not spill to one that is merely busy.
const CEILINGS: [(Duration, u8); 3] = [
    (Duration::from_millis(25), 100),
    (Duration::from_millis(10), 75),
    (Duration::from_millis(4), 50),
];
/// A refusal counts as a wait of this length.
const REFUSAL_WAIT: Duration = Duration::from_millis(100);
const BURST_CALLS_MIN: u32 = 16;
/// Calls that mostly sleep do not wait at all until the cells run out, and by then it is too late.
const CROWDED_PERCENT: u64 = 66;
const CROWDED_CEILING: u8 = 75;
/// The share sinks only while waits and busy cells are within these. Both signals lag behind the
/// load, so sinking any further would end in refusals.
const AT_EASE_WAIT: Duration = Duration::from_millis(1);
const AT_EASE_PERCENT: u64 = 50;
const SINK_PERCENT_PER_TICK: u8 = 2;
/// One call moves the mean time of an entry's own by one part in this many of the difference.
const RUN_PARTS: u32 = 4;
/// A quarter of what a host lets a call wait in an overload.
const OWN_WAIT_MAX: Duration = Duration::from_millis(5);
/// A hop and a wake are worth it only to a replica that asks to be spared this much less, unless
/// the first is about to refuse calls.
const ADVANTAGE_PERCENT: u8 = 25;
/// An entry sends a leader calls for the sake of their reads only while it has fewer than this there. Beyond it
/// reads share their packets anyway, and a busy service would crowd one node.
const READERS_GIVEN_MAX: u32 = 4;

/// A holder is slow if its results are this much later, on average, than twice those of the median holder.
const SLOW_MIN: Duration = Duration::from_millis(4);
/// One result moves a holder's lateness by one part in this many of the difference, so that a single
/// hiccup moves no call.
const LATENESS_PARTS: u32 = 8;
/// A holder that was avoided and is late again has had no hiccup.
const RETRIED_PARTS: u32 = 2;
const LATENESS_MAX: Duration = Duration::from_millis(200);
/// It loses one part in this many each tick, and so half in 2 s: an avoided holder cannot show that it is well.
const FADING_PARTS: u32 = 30;
/// It also loses one part in this many each time that it keeps a call away. In a flood, seconds of fading
/// would leave that holder idle and swamp the others.
const WEAR_PARTS: u32 = 48;

/// The holder's side.
#[derive(Default)]
pub(in crate::call) struct Pressure {
    waited: Duration,
    calls: u32,
    calls_before: u32,
    spare_percent: u8,
}

impl Pressure {
    pub fn observe(&mut self, waited: Duration) {
        (self.waited, self.calls) = (self.waited + waited, self.calls + 1);
    }

    pub fn observe_refusal(&mut self) {
        self.observe(REFUSAL_WAIT);
    }

    fn ceiling(&self, calls: u32) -> u8 {
        let exceeded = CEILINGS.iter().find(|(wait, _)| self.waited > *wait * calls);
        exceeded.map_or(0, |(_, ceiling)| *ceiling)
    }

    /// A burst cannot wait for the next tick. Its waits are spread over at least the calls of the last,
    /// so that a few slow ones move nothing.
    pub fn spare_percent(&self) -> u8 {
        self.spare_percent.max(self.ceiling(self.calls.max(self.calls_before).max(BURST_CALLS_MIN)))
    }

    pub fn tick(&mut self, busy_cells_percent: u64) -> u8 {
        let crowded = busy_cells_percent > CROWDED_PERCENT;
        let at_ease =
            busy_cells_percent <= AT_EASE_PERCENT && self.waited <= AT_EASE_WAIT * self.calls;
        let ceiling = self.ceiling(self.calls);
        let ceiling = if crowded { ceiling.max(CROWDED_CEILING) } else { ceiling };
        let spare_percent = match ceiling.checked_sub(self.spare_percent) {
            Some(gap) => self.spare_percent + gap.div_ceil(2),
            None if at_ease => self.spare_percent.saturating_sub(SINK_PERCENT_PER_TICK),
            None => self.spare_percent,
        };
        *self = Pressure { spare_percent, calls_before: self.calls, ..Pressure::default() };
        spare_percent
    }
}

/// How long the calls take that an entry runs itself. With its busy cells that shows its wait at once, where its share is ticks old.
#[derive(Default)]
pub(in crate::call) struct OwnRuns(Duration);

impl OwnRuns {
    pub fn observe(&mut self, Timing { run, wake, .. }: Timing) {
        if !run.is_zero() {
            self.0 = self.0 - self.0 / RUN_PARTS + (run + wake.unwrap_or_default()) / RUN_PARTS;
        }
    }

    /// Such a node keeps its own calls. Behind doors, no other would fill up enough to send it any in their place.
    pub fn is_prompt(&self, CellCounts { busy, total }: CellCounts, hosts: u32) -> bool {
        busy * 100 <= AT_EASE_PERCENT * total && self.0 * busy as u32 <= OWN_WAIT_MAX * hosts
    }
}

/// What an entry has given one holder.
#[derive(Default)]
pub(in crate::call) struct Given {
    pub calls: u32,
    /// The holder's status, when that was first seen here, and the calls that it already counts.
    seen: (Load, Instant, u32),
}

impl Given {
    /// Whether the holder seems to have a cell for one more call, by its status and what came since.
    pub fn leaves_cell(&mut self, load: Load, now: Instant) -> bool {
        if load != self.seen.0 || now - self.seen.1 > TICK {
            self.seen = (load, now, self.calls);
        }
        let free = (load.free_cells + self.seen.2).saturating_sub(self.calls);
        may_take(self.calls as usize, free as usize)
    }
}

/// Holders that are behind with their packets or that stall, which their own load does not show.
#[derive(Default)]
pub(in crate::call) struct SlowHolders {
    /// At most one for each member, with whether that was avoided since its last result.
    lateness: BTreeMap<NodeId, (Duration, bool)>,
    /// Of those, as of the last tick.
    median: Duration,
}

impl SlowHolders {
    /// `excess` is how much longer a result's transit was than the quickest of late.
    pub fn observe(&mut self, holder: NodeId, excess: Duration, _: Instant) {
        let (mean, was_avoided) = self.lateness.entry(holder).or_default();
        let parts = if std::mem::take(was_avoided) && excess > *mean {
            RETRIED_PARTS
        } else {
            LATENESS_PARTS
        };
        *mean = *mean - *mean / parts + excess.min(LATENESS_MAX) / parts;
    }

    /// Each yes wears the holder's lateness down.
    pub fn contains(&mut self, holder: NodeId) -> bool {
        let slow = self.lateness.get_mut(&holder).filter(|it| it.0 > SLOW_MIN + 2 * self.median);
        slow.map(|it| *it = (it.0 - it.0 / WEAR_PARTS, true)).is_some()
    }

    pub fn tick(&mut self, _: Instant) {
        self.lateness.values_mut().for_each(|(mean, _)| *mean -= *mean / FADING_PARTS);
        let mut all: Vec<_> = self.lateness.values().map(|it| it.0).collect();
        if let Some(last) = all.len().checked_sub(1) {
            self.median = *all.select_nth_unstable(last / 2).1;
        }
    }
}

/// What an entry knows of a replica.
struct Offer {
    replica: NodeId,
    spare_percent: u8,
    has_cell: bool,
    given: u32,
}

/// The entry's side. `own` is its load, if it can run the call itself.
/// `look` says whether a replica with that load seems to have a cell free, and how
/// many of this entry's calls it has.
pub(in crate::call) fn choose_holder(
    service: Hash,
    group: GroupId,
    own: Option<Load>,
    mut look: impl FnMut(NodeId, Load) -> (bool, u32),
    draw: u64,
    io: &Io,
) -> Option<NodeId> {
    let node = io.config.node;
    let offer = |replica: NodeId| {
        let load = if replica == node { own } else { io.peers.offer(replica, group, io.now) };
        Some((replica, load.filter(|_| io.peers.has_room(replica, io.now))?))
    };
    let offers = || io.config.map.replicas(group).iter().copied().filter_map(offer);
    // This node comes first, as a hop costs more than a wake. The home follows, and the others in an
    // order of the service's own, so that its code is warm in as few places as its load allows.
    let rank = |(replica, _): &(NodeId, Load)| service.mix(replica.0.into());
    let first = offer(node).or_else(|| offer(io.config.map.home_of(service)));
    let first = first.or_else(|| offers().max_by_key(rank))?;
    let mut weigh = |(replica, load): (NodeId, Load)| {
        let (has_cell, given) = look(replica, load);
        Offer { replica, spare_percent: load.spare_percent, has_cell, given }
    };
    let first = weigh(first);
    if first.replica == node
        && io.accounts.read_habits.prefers_leader(service, draw)
        && io.config.map.replicas(group).contains(&node)
        && let Some(leader) = io.leader(group).and_then(|(leader, _)| offer(leader)).map(&mut weigh)
        && leader.is_at_ease()
    {
        return Some(leader.replica);
    }
    if first.has_cell && draw % 100 >= first.spare_percent.into() {
        return Some(first.replica);
    }
    // Statuses are a tick old, but what this entry has given is known now.
    let order = |other: &Offer| (other.given, Hash(draw).mix(other.replica.0.into()));
    let better = offers().map(weigh).filter(|other| other.relieves(&first)).min_by_key(order);
    // If the first were spared all its calls, it would idle while the others were swamped.
    let better = better.filter(|other| !first.has_cell || other.given <= first.given);
    Some(better.unwrap_or(first).replica)
}

impl Offer {
    fn is_at_ease(&self) -> bool {
        self.has_cell && self.spare_percent == 0 && self.given < READERS_GIVEN_MAX
    }

    fn relieves(&self, first: &Offer) -> bool {
        let desperate = first.spare_percent > 100 - ADVANTAGE_PERCENT;
        let advantage = if desperate { 1 } else { ADVANTAGE_PERCENT };
        self.has_cell && (!first.has_cell || self.spare_percent + advantage <= first.spare_percent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_holder_is_avoided_for_seconds_or_for_some_calls_but_not_for_a_hiccup() {
        let (holder, now) = (NodeId(1), Instant(0));
        let late_by = |ms, results| {
            let mut slow = SlowHolders::default();
            slow.observe(NodeId(2), Duration::ZERO, now);
            (0..results).for_each(|_| slow.observe(holder, Duration::from_millis(ms), now));
            slow
        };
        assert!(!late_by(25, 1).contains(holder));
        let (mut flooded, mut quiet) = (late_by(100, 100), late_by(5000, 100));
        let avoided = (0..1000).take_while(|_| flooded.contains(holder)).count();
        assert!((100..200).contains(&avoided), "{avoided}");
        (0..60).for_each(|_| quiet.tick(now));
        assert!(quiet.contains(holder));
        (0..60).for_each(|_| quiet.tick(now));
        assert!(!quiet.contains(holder));
    }

    #[test]
    fn the_spared_share_settles_where_the_rest_fits() {
        let (mut pressure, mut spared) = (Pressure::default(), 0);
        let mut busy_ticks = 0;
        for _ in 0..100 {
            // Three times what the holder can take is on offer.
            let busy = (100 - u32::from(spared)) * 3 > 100;
            pressure.observe(if busy { 2 * CEILINGS[0].0 } else { Duration::ZERO });
            busy_ticks += u32::from(busy);
            spared = pressure.tick(0);
            assert!((50..90).contains(&spared), "{spared}");
        }
        assert!(busy_ticks < 15, "{busy_ticks}");
        (0..50).for_each(|_| spared = pressure.tick(0));
        assert_eq!(spared, 0);
    }

    #[test]
    fn a_holder_that_refuses_can_spill_to_one_that_is_merely_busy() {
        let settled = |wait_ms| {
            let mut pressure = Pressure::default();
            for _ in 0..20 {
                pressure.observe(Duration::from_millis(wait_ms));
                pressure.tick(0);
            }
            let spare_percent = pressure.spare_percent;
            Offer { replica: NodeId(1), spare_percent, has_cell: true, given: 0 }
        };
        assert!(settled(15).relieves(&settled(100)));
        assert!(!settled(100).relieves(&settled(100)));
    }

    #[test]
    fn calls_that_an_peer_status_shows_are_not_counted_again() {
        let (load, now) = (Load { free_cells: 20, ..Load::default() }, Instant(0));
        let mut given = Given { calls: 30, ..Given::default() };
        assert!(given.leaves_cell(load, now));
        given.calls += 20;
        assert!(!given.leaves_cell(load, now));
    }
}
