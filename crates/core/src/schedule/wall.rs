//! The wall clocks of this node and its peers, and the time that a group's replicas agree on.
//!
//! A wall clock may be wrong by any amount. No minority of them can move a group's time forward, or
//! have it set back.
//!
//! This is the one place that says which clock counts. Ticks are claimed by `WallTime::of`, which is never
//! too late. What needs the present itself, such as the start of a schedule, asks `WallTime::agreed`, and
//! waits or refuses while there is none. Waits and expiries go by a [`WallInterval`].

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use torpor_model::cron::UNIX_SECONDS_MAX;
use torpor_model::{Instant, MachineTime, WallInterval};
use torpor_state::Present;
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;

use crate::config::{LEASE, TICK, max_elapsed};
use crate::event::Effect;
use crate::io::Io;
use crate::wire::MembershipMessage;

/// Clocks that are further apart than this disagree.
const DISPUTE: Duration = Duration::from_secs(1);
const REPLICAS_TO_OUTVOTE: usize = 3;
/// How often the time is told to the driver, and to members that follow no group. A reading lasts for a lease.
const TELL_EVERY: Duration = Duration::from_secs(1);

/// The latest reading of each member.
#[derive(Default)]
pub(crate) struct WallClocks(BTreeMap<NodeId, Reading>);

struct Reading {
    /// Since the Unix epoch.
    unix: Duration,
    /// The clock read no more than this as that arrived. None if its time on the way is unknown.
    at_most: Option<Duration>,
    arrived: Instant,
    /// Since when later readings have been far behind this one.
    contradicted: Option<Instant>,
}

/// This node's wall clock as it read after the latest event had arrived. The readings above are counted on by the
/// machine's clock, so they miss a pause in which that stood still.
#[derive(Default)]
pub(crate) struct FreshClock {
    last: Option<(Duration, MachineTime)>,
    /// When it last got far ahead of the machine's clock, by such a pause or by being set.
    jumped: Option<MachineTime>,
    /// When the time is next told.
    tell_at: Instant,
}

#[derive(Clone, Copy)]
pub(crate) struct WallTime {
    /// A quorum of clocks has reached it. A peer's reading is late by its transit, and so may this be.
    pub unix: Duration,
    /// A quorum of clocks has not passed it.
    pub latest_ms: u64,
    /// No other clock bears it out.
    pub is_alone: bool,
    at: Instant,
}

/// Why a group does not know the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    Unheard,
    /// Clocks are this far apart, and too few others are known to outvote either.
    Disputed(Duration),
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Doubt::Unheard => f.write_str("too few of its replicas' wall clocks have been heard"),
            Doubt::Disputed(apart) => write!(
                f,
                "its nodes' wall clocks are {} s apart, and too few are up to tell which is right: \
                 set the clocks right, or start the nodes that are down",
                apart.as_secs()
            ),
        }
    }
}

/// The nodes whose clocks count for a group.
enum Voters {
    Replicas(Vec<NodeId>),
    /// A recovery or a drain can leave one replica, whose clock others must be able to outvote. So every
    /// member sends it its own.
    Members(Vec<NodeId>),
}

impl Reading {
    fn at_most(&self, now: Instant) -> Option<Duration> {
        Some(self.at_most? + max_elapsed(now - self.arrived))
    }
}

impl WallClocks {
    /// A reading that lay unread, as through a pause, looks like a clock that was set back. So that is
    /// believed only if another says the same a tick later.
    pub fn set(
        &mut self,
        node: NodeId,
        unix: Duration,
        transit_max: Option<Duration>,
        now: Instant,
    ) {
        let unix = unix.min(Duration::from_secs(UNIX_SECONDS_MAX));
        if let Some(last) = self.0.get_mut(&node)
            && unix + DISPUTE < last.unix + (now - last.arrived)
            && now - *last.contradicted.get_or_insert(now) < TICK
        {
            return;
        }
        // Its sender has counted on for up to a tick by its machine's clock.
        let own = transit_max.map(|it| unix + it + (max_elapsed(TICK) - TICK));
        // One slow envelope loosens nothing, unless the clock was set forward.
        let earlier = self.0.get(&node).and_then(|it| it.at_most(now)).filter(|it| *it >= unix);
        let at_most = own.into_iter().chain(earlier).min();
        self.0.insert(node, Reading { unix, at_most, arrived: now, contradicted: None });
    }

    /// A reading may be from after the pause that a leap makes up for, and then must not gain by it.
    pub fn postpone(&mut self, by: Duration) {
        for reading in self.0.values_mut() {
            reading.arrived = reading.arrived + by;
            reading.contradicted = reading.contradicted.map(|since| since + by);
        }
    }

    pub fn read(&self, node: NodeId, now: Instant) -> Option<Duration> {
        self.0.get(&node).filter(|it| now - it.arrived < LEASE)?;
        self.recall(node, now)
    }

    /// What a node's clock would read if it had not been set since it was last heard.
    fn recall(&self, node: NodeId, now: Instant) -> Option<Duration> {
        self.0.get(&node).map(|it| it.unix + (now - it.arrived))
    }

    /// The end of `heard` that a silent node's clock is as good as, or else its own time. That is only as
    /// exact as this node's count of the time since.
    fn side(&self, node: NodeId, heard: WallTime, now: Instant) -> Option<Duration> {
        let (unix, age) = (self.recall(node, now)?, now - self.0.get(&node)?.arrived);
        let nearest = std::cmp::min_by_key(heard.unix, heard.latest(), |end| end.abs_diff(unix));
        Some(if nearest.abs_diff(unix) <= DISPUTE + (max_elapsed(age) - age) {
            nearest
        } else {
            unix
        })
    }

    /// A quorum of the clocks has not passed this, however long their readings were on the way. If fewer are
    /// heard, none has that is not far ahead of `agreed`.
    fn at_most(&self, voters: &Voters, agreed: WallTime, now: Instant) -> Option<Duration> {
        let (Voters::Replicas(nodes) | Voters::Members(nodes)) = voters;
        let counts =
            |it: &&NodeId| self.read(**it, now).is_some_and(|it| it <= agreed.latest() + DISPUTE);
        let mut bounds =
            Vec::from_iter(nodes.iter().filter(counts).filter_map(|it| self.0[it].at_most(now)));
        bounds.sort_unstable();
        bounds.get(nodes.len() / 2).or(bounds.last()).copied()
    }

    fn heard(&self, voters: &Voters, now: Instant) -> Option<WallTime> {
        voters.count(|node| self.read(node, now), now)
    }

    fn agreed(&self, voters: &Voters, now: Instant) -> Result<WallTime, Doubt> {
        let heard = self.heard(voters, now).ok_or(Doubt::Unheard)?;
        if heard.span() <= DISPUTE && !heard.is_alone {
            return Ok(heard);
        }
        // Silent nodes may side with a clock that is heard, but cannot stand in for one.
        let recall = |node| self.read(node, now).or_else(|| self.side(node, heard, now));
        let all = voters.count(recall, now).ok_or(Doubt::Unheard)?;
        let beyond =
            heard.unix.saturating_sub(all.unix).max(all.unix.saturating_sub(heard.latest()));
        match all.span().max(beyond) {
            apart if apart > DISPUTE => Err(Doubt::Disputed(apart)),
            _ => Ok(all),
        }
    }
}

impl FreshClock {
    pub fn set(&mut self, unix: Duration, now: MachineTime) {
        let unix = unix.min(Duration::from_secs(UNIX_SECONDS_MAX));
        if let Some((last, at)) = self.last.replace((unix, now))
            && unix > last + (now.0 - at.0) + DISPUTE / 2
        {
            self.jumped = Some(now);
        }
    }
}

impl Voters {
    /// None until a quorum of the group's replicas has been heard.
    fn of(group: GroupId, io: &Io) -> Option<Voters> {
        let (map, replicas) = (&io.config.map, io.config.map.replicas(group));
        let heard = replicas.iter().filter_map(|node| io.wall_clocks.read(*node, io.now));
        (heard.count() >= map.quorum(group)).then(|| match replicas.len() < REPLICAS_TO_OUTVOTE {
            true => Voters::Members(map.members.iter().map(|member| member.id).collect()),
            false => Voters::Replicas(replicas.to_vec()),
        })
    }

    fn count(&self, read: impl Fn(NodeId) -> Option<Duration>, at: Instant) -> Option<WallTime> {
        let (Voters::Replicas(nodes) | Voters::Members(nodes)) = self;
        let mut readings: Vec<_> = nodes.iter().copied().filter_map(read).collect();
        let quorum = match self {
            Voters::Replicas(_) => nodes.len() / 2 + 1,
            Voters::Members(_) => readings.len() / 2 + 1,
        };
        readings.sort_unstable();
        let latest_ms = readings.get(quorum - 1)?.as_millis() as u64;
        let unix = readings[readings.len() - quorum];
        let is_alone = readings.len() == 1;
        Some(WallTime { unix, latest_ms, is_alone, at })
    }
}

impl Io {
    pub fn share_wall_clock(&mut self) {
        let Some(unix) = self.wall_clocks.read(self.config.node, self.now) else { return };
        let (map, own) = (self.config.map.clone(), self.config.node);
        self.peers.send_within_groups(&MembershipMessage::WallClock(unix).into());
        let few = map.shards.iter().filter(|it| it.replicas.len() < REPLICAS_TO_OUTVOTE);
        let mut nodes: BTreeSet<_> = few.flat_map(|shard| shard.replicas.iter().copied()).collect();
        if self.now >= self.fresh_clock.tell_at {
            self.fresh_clock.tell_at = self.now + TELL_EVERY;
            let present = self.present();
            self.effects.push(Effect::Present(present));
            if map.root.replicas.contains(&own) {
                let in_use = map.nodes_in_use();
                nodes.extend(map.members.iter().map(|it| it.id).filter(|it| !in_use.contains(it)));
            }
        }
        for node in nodes {
            if node != own && self.peers.is_present(node, self.now) {
                self.peers.send(node, MembershipMessage::WallClock(unix));
            }
        }
    }

    /// For what concerns no group: by the first of the node's own that knows the time, or else by the root.
    pub fn present(&self) -> Option<WallInterval> {
        let map = &self.config.map;
        map.followed_by(self.config.node).chain([map.root.group]).find_map(|group| {
            let time = WallTime::likeliest(group, self)?;
            (!time.is_alone || map.members.len() == 1).then(|| time.interval(group, self))
        })
    }
}

impl WallTime {
    /// Where clocks disagree, `unix` and `latest_ms` are far apart, and the present is either.
    pub fn of(group: GroupId, io: &Io) -> Option<WallTime> {
        io.wall_clocks.heard(&Voters::of(group, io)?, io.now)
    }

    /// The present, to within a second.
    pub fn agreed(group: GroupId, io: &Io) -> Result<WallTime, Doubt> {
        let voters = Voters::of(group, io).ok_or(Doubt::Unheard)?;
        io.wall_clocks.agreed(&voters, io.now)
    }

    /// The time that is agreed, or else both sides of the dispute.
    pub fn likeliest(group: GroupId, io: &Io) -> Option<WallTime> {
        WallTime::agreed(group, io).ok().or_else(|| WallTime::of(group, io))
    }

    pub fn are_all_known(group: GroupId, io: &Io) -> bool {
        io.config.map.replicas(group).iter().all(|it| io.wall_clocks.recall(*it, io.now).is_some())
    }

    /// Of the clocks that count. No node's return could then end a dispute.
    pub fn are_all_heard(group: GroupId, io: &Io) -> bool {
        Voters::of(group, io).is_some_and(|(Voters::Replicas(voters) | Voters::Members(voters))| {
            voters.iter().all(|it| io.wall_clocks.read(*it, io.now).is_some())
        })
    }

    /// What the clock that is furthest ahead reads, of those that count.
    pub fn foremost_ms(group: GroupId, io: &Io) -> Option<u64> {
        let (Voters::Replicas(voters) | Voters::Members(voters)) = Voters::of(group, io)?;
        let recall = |node: &NodeId| io.wall_clocks.recall(*node, io.now);
        voters.iter().filter_map(recall).max().map(|it| it.as_millis() as u64)
    }

    fn latest(self) -> Duration {
        Duration::from_millis(self.latest_ms)
    }

    fn span(self) -> Duration {
        self.latest().saturating_sub(self.unix)
    }

    pub fn unix_ms(self) -> u64 {
        self.unix.as_millis() as u64
    }

    /// Its late end allows for the readings' way. Only this node's own clock shows a pause of all machines, so that
    /// counts too if it agrees with the others, or has just jumped ahead of readings that may be from before a pause.
    pub fn interval(self, group: GroupId, io: &Io) -> WallInterval {
        if io.planted(Bug::OneWallTime) {
            return WallInterval::at(self.unix_ms());
        }
        let counts = |unix: &Duration| *unix <= self.unix + DISPUTE || self.has_just_jumped(io);
        let own = io.fresh_clock.last.map(|(unix, _)| unix).filter(counts);
        let bound = Voters::of(group, io).and_then(|it| io.wall_clocks.at_most(&it, self, io.now));
        let latest = own.into_iter().chain(bound).fold(self.latest(), Duration::max);
        WallInterval { earliest_ms: self.unix_ms(), latest_ms: latest.as_millis() as u64 + 1 }
    }

    pub fn has_just_jumped(self, io: &Io) -> bool {
        self.jump(io).is_some()
    }

    /// How far this node's clock is ahead, if it has only just jumped there.
    fn jump(self, io: &Io) -> Option<Duration> {
        let FreshClock { last, jumped, .. } = io.fresh_clock;
        let ahead = last?.0.saturating_sub(self.unix);
        (ahead > DISPUTE && io.on_machine(io.now).0 - jumped?.0 < LEASE).then_some(ahead)
    }

    /// For the expiry of keys. An operation that meets no such key needs no clock, so none waits for one.
    pub fn present(group: GroupId, io: &Io) -> Present {
        let Some(time) = WallTime::of(group, io) else {
            return Present { reached_ms: 0, doubt_ms: u64::MAX };
        };
        let doubt_ms = time.jump(io).map_or(0, |it| it.as_millis() as u64);
        Present { reached_ms: time.unix_ms(), doubt_ms }
    }

    /// How long after `unix_ms` it is `at`. That may be longer than this machine has been up.
    pub fn since(self, unix_ms: u64, at: Instant) -> Duration {
        (self.unix + (at - self.at)).saturating_sub(Duration::from_millis(unix_ms))
    }

    /// When it was or will be `unix_ms`, if no clock is set in between.
    pub fn instant(self, unix_ms: u64) -> Instant {
        let then = Duration::from_millis(unix_ms);
        self.at + then.saturating_sub(self.unix) - self.unix.saturating_sub(then)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_reaches_back_before_the_machine_started() {
        let (uptime, hour) = (Duration::from_secs(3), Duration::from_secs(3600));
        let time = WallTime { unix: hour, latest_ms: 0, is_alone: true, at: Instant(0) + uptime };
        assert_eq!(time.since(0, time.at + uptime), hour + uptime);
    }

    /// Among three nodes, of which the first are `heard`, and the next were heard a minute ago. All
    /// readings are of the present, in seconds.
    fn agreed(
        voters: fn(Vec<NodeId>) -> Voters,
        heard: &[u64],
        silent: &[u64],
    ) -> Result<(u64, bool), Doubt> {
        let (mut clocks, minute) = (WallClocks::default(), Duration::from_secs(60));
        let (nodes, now) = ([1, 2, 3].map(NodeId), Instant(0) + minute);
        let heard = heard.iter().map(|it| (Duration::from_secs(*it), now));
        let silent = silent.iter().map(|it| (Duration::from_secs(*it) - minute, Instant(0)));
        for (node, (unix, at)) in nodes.into_iter().zip(heard.chain(silent)) {
            clocks.set(node, unix, None, at);
        }
        let time = clocks.agreed(&voters(nodes.into()), now)?;
        Ok((time.unix.as_secs(), time.is_alone))
    }

    #[test]
    fn one_clock_that_is_a_little_ahead_moves_no_time_forward() {
        let (mut clocks, nodes) = (WallClocks::default(), [1, 2, 3].map(NodeId));
        for (node, unix_ms) in nodes.into_iter().zip([1200, 1000, 1000]) {
            clocks.set(node, Duration::from_millis(unix_ms), None, Instant(0));
        }
        let time = clocks.heard(&Voters::Replicas(nodes.into()), Instant(0));
        assert_eq!(time.unwrap().unix_ms(), 1000);
    }

    #[test]
    fn a_late_reading_sets_no_clock_back() {
        let (mut clocks, node, secs) = (WallClocks::default(), NodeId(1), Duration::from_secs);
        let woken = Instant(0) + secs(60);
        clocks.set(node, secs(1000), None, Instant(0));
        clocks.set(node, secs(1000), None, woken);
        assert_eq!(
            (clocks.read(node, woken), clocks.recall(node, woken)),
            (None, Some(secs(1060)))
        );
        clocks.set(node, secs(1000), None, woken + TICK);
        assert_eq!(clocks.read(node, woken + TICK), Some(secs(1000)));
    }

    #[test]
    fn one_wrong_clock_is_outvoted_or_disputed_and_never_believed() {
        let disputed = Err(Doubt::Disputed(Duration::from_secs(600)));
        for wrong in [400, 1600] {
            for voters in [Voters::Replicas, Voters::Members] {
                assert_eq!(agreed(voters, &[wrong, 1000, 1000], &[]), Ok((1000, false)));
                assert_eq!(agreed(voters, &[wrong, 1000], &[1000]), Ok((1000, false)));
                assert_eq!(agreed(voters, &[1000, 1000], &[wrong]), Ok((1000, false)));
                assert_eq!(agreed(voters, &[wrong, 1000], &[]), disputed);
            }
            assert_eq!(agreed(Voters::Replicas, &[wrong], &[1000, 1000]), Err(Doubt::Unheard));
            assert_eq!(agreed(Voters::Members, &[wrong], &[1000, 1000]), disputed);
            assert_eq!(agreed(Voters::Members, &[1000], &[wrong, 1000]), Ok((1000, false)));
        }
        assert_eq!(agreed(Voters::Members, &[1000], &[1002, 1002]), Ok((1000, false)));
        assert_eq!(agreed(Voters::Members, &[1000], &[]), Ok((1000, true)));
    }
}
