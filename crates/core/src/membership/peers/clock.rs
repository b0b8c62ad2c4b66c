//! This node's clock, which it does not trust alone: a hypervisor can pause a machine and its clock.
//!
//! Each envelope says what its receiver's clock must have reached by now, going by its sender's. A node
//! whose clock reads less has been paused, and *leaps* past that. So once a peer has echoed a stamp, the
//! clock has missed no pause that came before that stamp, and is *checked* up to it.
//!
//! - Only a pause causes a leap, and a leap covers the whole pause.
//! - Peers are timed by the machine's clock, so one node's leap moves no other's clock.
//! - A peer can show only the pauses since it began to hear this node. So a *stranger*, which has not for
//!   a lease, checks nothing and is told no lease, until a peer that has says that all is well. If none
//!   has for a whole lease, every lease here has ended, and any peer will do.
//! - But a stranger that has merely been quiet can hide only a sixteenth of that time. It is told leases
//!   that are so much shorter, and no check is needed unless that takes half of what is left.
//! - A node with every replica needs no check of a route, as no change is acknowledged without it. But another
//!   member can report a call's failure without it. So effects and reads need one while it shares a lease with any.
//! - A peer on the same [machine](super::machine) checks a route only if no change is acknowledged without that
//!   machine. It checks an effect or a read only if, besides, no other machine can still have a lease. Once it has
//!   leapt, it is a stranger.
//!
//! It assumes that two machines' clocks do not stop together. A pause that is shorter than the way to a
//! peer, plus a twentieth of the time since that last heard this node, passes for drift.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use torpor_model::{Code, Instant, MachineTime, Problem};
use torpor_state::map::{ClusterMap, NodeId};
use torpor_state::planted::{Bug, Planted};

use super::check_delay::CheckDelay;
use super::free_checks::FreeChecks;
use super::leaps::{Leap, Leaps};
use super::machine::Others;
use super::{Peer, Peers};
use crate::config::{Config, LEASE, TICK, max_elapsed};
use crate::wire::{ClockBound, Envelope, MembershipMessage};

/// A peer's bound falls short by under one part in this many of its age, as it allows for drift.
const SHORTFALL_PARTS: u32 = 16;
/// Another peer is asked after twice the usual round trip, but no sooner than this.
const ASK_NEXT_AFTER_MIN: Duration = Duration::from_millis(2);
/// So far does a bound fall short that is a tick old. Another zone is preferred only if it is nearer by more.
const LAG_NOISE: Duration = TICK.checked_div(SHORTFALL_PARTS).expect("it is not zero");

#[derive(Default)]
pub(crate) struct Clock {
    /// It needs no check, as its operator says so or nobody can acknowledge anything without this node.
    is_trusted: bool,
    is_alone: bool,
    others: Others,
    /// The last end of the call leases that it has from other nodes, and of the subleases that it has given them.
    shares_lease_until: Option<Instant>,
    planted: Planted,
    /// By how much it is ahead of the machine's.
    leapt: Duration,
    leaps: Leaps,
    /// Where the last leap landed.
    leapt_to: Instant,
    /// The envelope behind a leap may have waited. If the leap still passed the peers' bounds, they take
    /// up the new reading and never show the rest. So it goes this much further once one has.
    owed: Duration,
    /// The last readings that may have been behind: from a check up to a leap, or up to a fresh start.
    doubted: Range<Instant>,
    /// Where its last part begins, until the node has acted on that.
    new_doubt: Option<MachineTime>,
    /// The newest stamp that was echoed by a peer which can check a route. No lease was asked for later.
    watched: Instant,
    /// The same, by one that can check anything.
    checked: Instant,
    /// By then every lease has ended that this machine shares with another.
    others_leases_end: Instant,
    /// Questions go out until it is checked up to here.
    wanted: Instant,
    question: Option<Question>,
    /// Who answered the last question first.
    witness: Option<NodeId>,
    round_trip: Duration,
    free_checks: FreeChecks,
    delay: CheckDelay,
}

/// The sender of an envelope.
pub(super) struct Witness {
    pub peer: NodeId,
    pub is_on_other_machine: bool,
    /// It is outside the pool, in a cluster so large that few calls need a check.
    pub is_of_crowd: bool,
}

/// There is one at a time, so all that begins to wait meanwhile shares the next.
struct Question {
    sent: Instant,
    asked: Vec<NodeId>,
    ask_next_at: Instant,
    /// It has yet to be sent, as a free check may make that needless.
    is_put_off: bool,
}

/// How one incarnation of a peer follows this node's clock.
pub(super) struct Watch {
    /// The newest stamp that it has echoed along with a bound.
    echoed: Option<Instant>,
    /// When it was last heard as a stranger.
    met_at: Instant,
    /// What it had last echoed before that, when it was no stranger.
    followed_from: Option<Instant>,
    /// How far behind its bound arrives, which is about a round trip.
    lag: Duration,
    /// The longest that its last envelope can have been on its way.
    transit_max: Option<Duration>,
}

impl Watch {
    pub fn new(now: Instant) -> Watch {
        Watch {
            echoed: None,
            met_at: now,
            followed_from: None,
            lag: Duration::ZERO,
            transit_max: None,
        }
    }

    fn hidden_pause_max(&self) -> Option<Duration> {
        self.followed_from.map(|from| (self.met_at - from) / SHORTFALL_PARTS)
    }
}

impl Clock {
    pub(super) fn new(config: &Config) -> Clock {
        Clock { is_trusted: config.trust_clock, planted: config.planted, ..Clock::default() }
    }

    fn is_sure_of_routes(&self) -> bool {
        self.is_trusted || self.is_alone
    }

    fn needs_no_check(&self) -> bool {
        self.is_trusted || (self.is_alone && self.shares_lease_until.is_none())
    }

    /// Another node will take a lease for ended once this clock should read `until`.
    pub fn share_lease(&mut self, until: Instant) {
        self.shares_lease_until = self.shares_lease_until.max(Some(until));
    }

    pub fn tick(&mut self, now: Instant) {
        self.shares_lease_until.take_if(|until| *until <= now);
    }

    /// What this clock reads when the machine's reads `time`.
    pub fn reading_at(&self, time: MachineTime) -> Instant {
        time.0 + self.leapt
    }

    pub fn on_machine(&self, reading: Instant) -> MachineTime {
        MachineTime(if reading == Instant::NEVER { reading } else { reading - self.leapt })
    }

    /// Whether it has missed no pause before `time`. If that is not known yet, a peer is asked.
    pub fn check(&mut self, time: Instant) -> bool {
        self.wanted = self.wanted.max(time);
        self.needs_no_check() || time <= self.checked
    }

    /// The same for what rests only on a route, such as a result.
    pub fn check_route(&mut self, time: Instant) -> bool {
        self.is_sure_of_routes() || self.check(time) || time <= self.watched
    }

    /// Whether a peer's clock is like this one: paused together with it, while others go on.
    fn is_shared(&self, is_on_other_machine: bool) -> bool {
        !is_on_other_machine
            && self.others != Others::None
            && !self.planted.has(Bug::TrustOwnMachine)
    }

    /// Whether a peer has yet to hear that this machine was paused. It gets no bound, as that would hide the pause.
    pub(super) fn is_unaware(&self, peer: &Peer) -> bool {
        self.is_shared(peer.is_on_other_machine)
            && peer.session.as_ref().is_some_and(|it| it.echoed < self.doubted.end)
    }

    fn checks_routes(&self, is_on_other_machine: bool) -> bool {
        !self.is_shared(is_on_other_machine) || self.others == Others::Minority
    }

    /// Whether a lease that was `asked` for then can follow the last one without an unseen gap.
    pub fn may_renew(&self, asked: Instant) -> bool {
        self.is_sure_of_routes() || asked <= self.watched || self.planted.has(Bug::RenewUnwatched)
    }

    /// Whether a lease that was relied on at `time`, and that `ends` then, may really have ended before.
    pub fn was_misled(&self, time: Instant, ends: Instant) -> bool {
        self.doubted.start < time && ends <= self.doubted.end
    }

    /// How far it has leapt since the machine's clock read `time`. What arrived then may be so much older than it seems.
    pub fn leapt_since(&self, time: MachineTime) -> Duration {
        if self.planted.has(Bug::LeapSparesEdge) { Duration::ZERO } else { self.leaps.since(time) }
    }

    /// By how much leaps may overstate the age of what `arrived` then.
    pub fn doubt_of_age(&self, arrived: Instant) -> Duration {
        if self.planted.has(Bug::LeapTimesOut) {
            Duration::ZERO
        } else {
            self.leaps.around(arrived)
        }
    }

    /// A call whose age is in doubt is stopped at its earliest deadline. It is lost then, and not out of time.
    pub fn correct_timeout(&self, problem: &mut Problem, arrived: Instant) {
        if problem.code == Code::DeadlineExceeded && !self.doubt_of_age(arrived).is_zero() {
            let lost = Code::LeaseLost
                .because("a node was paused, and cannot tell how much time the call has left");
            *problem = Problem { executed: problem.executed, ..lost };
        }
    }

    /// If it has leapt or made a fresh start since the last call: from when on it may have been behind.
    pub fn take_doubt(&mut self) -> Option<MachineTime> {
        self.new_doubt.take()
    }

    /// How far to leap for a peer's `bound`, which usually arrives `lag` behind.
    fn leap(&mut self, bound: ClockBound, lag: Duration, now: Instant) -> Duration {
        // What the last leap added on top of its bound must not hide more of the same pause.
        if bound.reached() <= now && bound.stamp >= self.leapt_to {
            return std::mem::take(&mut self.owed);
        }
        // After a longer pause every lease has ended, whatever the shortfall.
        let (drift, lag) = match self.planted.has(Bug::LeapToBound) {
            true => Default::default(),
            false => (bound.age.min(2 * LEASE) / SHORTFALL_PARTS, lag),
        };
        let to = bound.reached() + drift + lag;
        if to > now {
            (self.leapt_to, self.owed) = (to, self.owed.max(drift));
        }
        to - now
    }

    /// One pause can cause several leaps, and its calls take a tick to end.
    fn doubt(&mut self, now: Instant, to: Instant) {
        let is_same_pause = now - self.doubted.end < 2 * TICK;
        self.doubted = if is_same_pause { self.doubted.start } else { self.checked }..to;
        self.new_doubt = self.new_doubt.or(Some(self.on_machine(self.checked)));
    }

    /// What checks have lately added to a call, beyond the way to the peer.
    pub fn check_delay(&self, now: Instant) -> Duration {
        self.delay.get(now)
    }

    pub fn next_due(&self) -> Instant {
        self.question.as_ref().map_or(Instant::NEVER, |question| question.ask_next_at)
    }

    pub(super) fn knows(&self, watch: &Watch) -> bool {
        self.needs_no_check()
            || watch.met_at <= self.watched
            || self.planted.has(Bug::TrustStranger)
    }

    /// Takes a peer's envelope, once any leap is made. Returns whether the clock is now checked further.
    pub(super) fn hear(
        &mut self,
        Witness { peer, is_on_other_machine, is_of_crowd }: Witness,
        watch: &mut Watch,
        echo: Option<(Instant, ClockBound)>,
        now: Instant,
    ) -> bool {
        // It may have learned of a pause that it cannot show this node, so it is a stranger now.
        if echo.is_none() && self.is_shared(is_on_other_machine) {
            (watch.echoed, watch.followed_from) = (None, None);
        }
        if watch.echoed.is_none_or(|echoed| now - echoed > LEASE) {
            if self.knows(watch) {
                watch.followed_from = watch.echoed;
            }
            watch.met_at = now;
            // Otherwise the next beats of pool mates are soon enough.
            if watch.hidden_pause_max().is_none_or(|hidden| hidden > LEASE / 4) {
                self.check(now);
            }
        }
        watch.transit_max = echo.map(|(_, bound)| max_elapsed(now - bound.reached()));
        let Some((echoed, bound)) = echo else { return false };
        let is_news = watch.echoed < Some(echoed);
        watch.echoed = watch.echoed.max(Some(echoed));
        if bound.stamp >= self.leapt_to {
            watch.lag = (now - bound.reached()).min(TICK);
        }
        if is_on_other_machine && is_news {
            self.others_leases_end = now + max_elapsed(LEASE);
        }
        if !self.checks_routes(is_on_other_machine) {
            return false;
        }
        let has_no_lease = self.watched == Instant(0) || now - self.watched >= LEASE;
        match self.knows(watch) {
            true => {}
            false if has_no_lease && echoed >= watch.met_at => self.doubt(now, now),
            false => return false,
        }
        let before = (self.watched, self.checked);
        self.watched = self.watched.max(echoed);
        if !self.is_shared(is_on_other_machine) || now >= self.others_leases_end {
            self.checked = self.checked.max(echoed);
            // A neighbour's answer is no free check.
            let is_asked = self.question.as_ref().is_some_and(|it| it.asked.contains(&peer));
            if is_of_crowd && !is_asked {
                // While no question is asked, nothing else would show that the network is quick again.
                self.round_trip = self.round_trip.min(4 * (now - echoed));
                self.free_checks.hear(echoed, self.round_trip, now);
            }
        }
        if let Some(question) = self.question.take_if(|it| it.sent <= self.checked)
            && !question.is_put_off
        {
            self.witness = question.asked.contains(&peer).then_some(peer).or(self.witness);
            self.round_trip = (3 * self.round_trip + (now - question.sent).min(TICK)) / 4;
            self.delay.observe(now - question.sent, now);
        }
        before != (self.watched, self.checked)
    }
}

impl Peers {
    /// A shard that a recovery has left down still names its replicas. But they are `absent`, and can acknowledge nothing.
    pub fn judge_if_alone(&mut self, map: &ClusterMap, absent: &BTreeSet<NodeId>) {
        let mut replicas = map.shards.iter().flat_map(|shard| &shard.replicas);
        self.clock.is_alone = replicas.all(|it| *it == self.node || absent.contains(it));
        self.clock.others = Others::of(self.node, map, absent);
    }

    /// Whether any other node that it is in touch with shares its clock.
    pub fn shares_machine(&self) -> bool {
        self.in_touch.iter().any(|it| self.clock.is_shared(self.peers[it].is_on_other_machine))
    }

    /// Whether the node's clock is no second one, so that what it judges needs a check of this one.
    pub fn shares_clock(&self, node: NodeId) -> bool {
        let is_shared = |peer: &Peer| self.clock.is_shared(peer.is_on_other_machine);
        let is_heeded = !self.clock.planted.has(Bug::ForwardWithinMachine);
        node == self.node || (is_heeded && self.peers.get(&node).is_some_and(is_shared))
    }

    /// Moves the clock past any pause that `envelope` shows. Returns by how much.
    pub fn leap(&mut self, from: NodeId, envelope: &Envelope, now: Instant) -> Option<Duration> {
        let is_ours = envelope.to == Some(self.incarnation) && !self.shut_out.contains(&from);
        let bound = envelope.bound.filter(|_| is_ours && !self.clock.planted.has(Bug::NoLeap))?;
        let lag = self.session(from).map_or(Duration::ZERO, |session| session.watch.lag);
        let by = Some(self.clock.leap(bound, lag, now)).filter(|by| !by.is_zero())?;
        let clock = &mut self.clock;
        clock.doubt(now, now + by);
        let (at, checked) = (clock.on_machine(now), clock.doubted.start);
        clock.leaps.add(Leap { by, at, checked, from: now });
        clock.leapt += by;
        let sessions = self.peers.values_mut().filter_map(|peer| peer.session.as_mut());
        sessions.for_each(|session| session.skip(by));
        Some(by)
    }

    /// The longest that the node's last envelope can have been on its way, if that shows.
    pub fn transit_max(&self, node: NodeId) -> Option<Duration> {
        self.session(node)?.watch.transit_max
    }

    /// When a peer was last heard as a stranger, unless the clock has been checked since.
    pub fn stranger_since(&self, node: NodeId) -> Option<Instant> {
        let watch = &self.session(node)?.watch;
        (!self.clock.knows(watch)).then_some(watch.met_at)
    }

    /// The longest pause that the node's envelopes might not show, beyond what passes for drift.
    pub(super) fn hidden_pause_max(&self, node: NodeId) -> Option<Duration> {
        let stranger = self.session(node).filter(|session| !self.clock.knows(&session.watch));
        let hidden = stranger.map_or(Some(Duration::ZERO), |it| it.watch.hidden_pause_max())?;
        Some(if self.clock.planted.has(Bug::TrustQuietPeer) { Duration::ZERO } else { hidden })
    }

    /// How far the clock must be checked before the node is told of a lease that `ends` then.
    pub fn unproven_since(&self, node: NodeId, ends: Instant, now: Instant) -> Option<Instant> {
        let is_unproven = |_: &_| self.hidden_pause_max(node).is_none_or(|it| 2 * it > ends - now);
        self.stranger_since(node).filter(is_unproven)
    }

    /// Whether a check is likely to be answered.
    pub fn has_witness(&self, now: Instant) -> bool {
        let mut peers = self.clock.witness.iter().chain(&self.in_touch);
        self.clock.is_sure_of_routes()
            || peers.any(|it| {
                self.is_responsive(*it, now)
                    && self.is_present(*it, now)
                    && self.stranger_since(*it).is_none()
                    && self.clock.checks_routes(self.peers[it].is_on_other_machine)
            })
    }

    /// Asks for the check that is wanted, or asks another peer if the answer is late.
    pub(super) fn ask_for_check(&mut self, now: Instant) {
        let clock = &self.clock;
        if clock.needs_no_check() || clock.wanted <= clock.checked {
            return self.clock.question = None;
        }
        let ask_next_at = now + clock.free_checks.wait(clock.round_trip, now);
        let fresh = || Question { sent: now, asked: Vec::new(), ask_next_at, is_put_off: true };
        let mut question = self.clock.question.take().unwrap_or_else(fresh);
        if now >= question.ask_next_at {
            if std::mem::take(&mut question.is_put_off) {
                question.sent = now;
            }
            let usual = self.clock.witness.filter(|_| question.sent == now);
            let witness = usual.or_else(|| self.next_witness(&question.asked, now));
            witness.into_iter().for_each(|it| self.send(it, MembershipMessage::CheckClock));
            question.asked.retain(|asked| Some(*asked) != witness);
            question.asked.extend(witness);
            let wait = (2 * self.clock.round_trip).max(now - question.sent);
            question.ask_next_at = now + wait.clamp(ASK_NEXT_AFTER_MIN, TICK);
        }
        self.clock.question = Some(question);
    }

    /// Whoever answered first would otherwise stay the witness for good, after one hiccup of a nearer peer.
    pub(super) fn reconsider_witness(&mut self, now: Instant) {
        let is_far = |it: &NodeId| self.session(*it).is_none_or(|it| it.watch.lag > LAG_NOISE);
        if self.clock.witness.as_ref().is_some_and(|it| is_far(it) || self.is_sick(*it)) {
            self.clock.witness = self.next_witness(&[], now);
        }
    }

    /// Pool mates and the neighbours in this zone are asked in turn, the nearest first. Only a node that hears none
    /// on another machine asks others.
    fn next_witness(&self, asked: &[NodeId], now: Instant) -> Option<NodeId> {
        let present = self.in_touch.iter().copied().filter(|node| self.is_present(*node, now));
        present.min_by_key(|node| {
            let peer = &self.peers[node];
            let turn = asked.iter().position(|it| it == node);
            let is_close = peer.is_neighbour && !peer.is_in_other_zone && peer.is_on_other_machine;
            let is_usual = peer.shares_group || (is_close && self.stranger_since(*node).is_none());
            let lag = peer.session.as_ref().map_or(TICK, |session| session.watch.lag);
            let lag = if peer.is_in_other_zone { lag + LAG_NOISE } else { lag };
            // Only pool mates tell of their delay. Another peer is taken to be like this node.
            let status =
                peer.session.as_ref().filter(|_| peer.shares_group).map(|it| &it.peer_status);
            let delay = status.unwrap_or(&self.peer_status).call_delay;
            let steps = (lag + delay).div_duration_f64(LAG_NOISE) as u32;
            let distance = (self.is_sick(*node) || self.has_relay(*node), steps);
            let is_shared = self.clock.is_shared(peer.is_on_other_machine);
            (!self.is_responsive(*node, now), is_shared, !is_usual, turn, distance)
        })
    }
}
