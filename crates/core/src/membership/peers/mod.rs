//! What a node knows of each peer: its incarnation, its clock, whether it answers, and what it offers.
//!
//! Messages pass only between two incarnations that know each other. A new incarnation is adopted only once it
//! echoes a stamp from after the last adoption, which a dead incarnation cannot do. So a peer's incarnation only
//! moves forward, however late old envelopes arrive, and nothing meant for one incarnation reaches the next.
//!
//! *Pool mates*, which share a group, beat on every tick. A fixed number of *neighbours* beat slowly, so
//! that the map spreads. All other pairs send only their work, and each keeps the other's last status as a
//! hint. A node tells those that it is in touch with when that changes, and an older hint is not relied on.

mod backlog;
mod behind;
mod check_delay;
mod clock;
mod contact;
mod detours;
mod free_checks;
mod leaps;
mod link;
mod machine;
mod neighbours;
mod pacing;
mod questions;
mod reports;
mod riders;
mod session;
mod survey;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::api::Membership;
use torpor_state::Incarnation;
use torpor_state::map::{ClusterMap, GroupId, NodeId, RecoveryEpoch};

use self::backlog::Fillers;
use self::behind::Behind;
pub(crate) use self::clock::Clock;
use self::clock::Witness;
use self::contact::{Contact, HAIL_WAIT, NEEDED_FOR};
use self::detours::Detours;
use self::link::Link;
pub(crate) use self::link::LinkChange;
use self::machine::are_on_one_machine;
use self::neighbours::neighbours;
use self::pacing::Repeats;
use self::reports::Reports;
use self::riders::Riders;
use self::session::{Received, Session};
use crate::config::{Config, LEASE, TICK};
use crate::event::Effect;
use crate::wire::{
    CallMessage, ENVELOPE_BYTES_FULL, Envelope, Lane, Load, MembershipMessage, Message, PeerStatus,
    SMALL_BODY_BYTES_MAX, Stamp,
};

/// Ticks between the beats of neighbours. Several fit in a lease.
const NEIGHBOUR_TICKS: u64 = 5;
/// A limit loses 1/32 of a stamp's age in translation, which this keeps to a quarter of the time left.
const STAMP_AGES: u32 = 8;
/// The longest that a peer gets work on its last word, without a greeting.
const HINT_LASTS: Duration = Duration::from_secs(8);
/// Long enough for any clock to count that.
const IN_TOUCH_FOR: Duration = Duration::from_secs(9);
/// A pool mate that is silent for this long gets no new calls. A node that hears nobody for as long may
/// be frozen or cut off, and miss reports.
const SILENCE_MAX: Duration = Duration::from_millis(250);
/// A node that gives work to no more peers outside its pool holds them to that silence too, by a hail
/// before the work. That costs at most four hails a second for each.
const FEW_STRANGERS_MAX: usize = 25;

pub(crate) struct Peers {
    /// What envelopes say of this node's map.
    pub recovery_epoch: RecoveryEpoch,
    pub load: Load,
    behind: Behind,
    fillers: Fillers,
    node: NodeId,
    incarnation: Incarnation,
    pub clock: Clock,
    peer_status: PeerStatus,
    /// Rises with each change that cannot wait for a beat.
    status_version: u64,
    /// Peers outside the pool have yet to be told the last change, and when those before are paid for.
    owes_status: bool,
    status_paid_at: Instant,
    peers: BTreeMap<NodeId, Peer>,
    /// Any other ID is of a member, although this node may have yet to hear of it.
    shut_out: BTreeSet<NodeId>,
    /// The members that are not active. A drain or a removal may find them with no group to give up.
    inactive: Vec<NodeId>,
    /// The peers that beat, or may rely on a hint. No periodic work looks at any other.
    in_touch: BTreeSet<NodeId>,
    /// The peers that have something to be sent.
    unsent: Vec<NodeId>,
    ticks: u64,
    /// The peers outside the pool that it has lately given work, as of the last tick.
    strangers: usize,
    /// The most by which the clock of a peer that is in touch runs faster than this node's, as of the last tick.
    gain_ppm: u64,
    /// When any peer was last heard, and when this node last began to miss that.
    heard_at: Instant,
    lonely_at: Instant,
    reports: Reports,
    detours: Detours,
    /// The driver has so much left to send them that no new call may add to it.
    pub filled: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Peer {
    shares_group: bool,
    is_neighbour: bool,
    is_in_other_zone: bool,
    is_on_other_machine: bool,
    /// Whether it is in `in_touch`, and in `unsent`.
    is_listed: bool,
    has_unsent: bool,
    contact: Contact,
    link: Link,
    /// When it was last sent a large envelope on the log's lane.
    bulk_at: Option<Instant>,
    /// When an envelope last passed, either way.
    touched_at: Instant,
    /// The newest stamp from this node, whatever its incarnation.
    to_echo: Option<Stamp>,
    session: Option<Session>,
    sequences: [u64; Lane::ALL.len()],
    /// The version of this node's status that it has been sent.
    told: u64,
    /// Whether the next flush sends that status, asks for the peer's, or sends anything else that it must answer.
    announce: bool,
    hails: bool,
    asks: bool,
    outbox: [Vec<Message>; Lane::ALL.len()],
    riders: Riders,
    repeats: Repeats,
}

impl Peers {
    pub fn new(config: &Config) -> Peers {
        let mut peers = Peers {
            recovery_epoch: config.map.recovery_epoch(),
            load: Load::default(),
            behind: Behind::default(),
            fillers: Fillers::default(),
            node: config.node,
            incarnation: config.incarnation,
            clock: Clock::new(config),
            peer_status: PeerStatus::default(),
            status_version: 1,
            owes_status: false,
            status_paid_at: Instant(0),
            peers: BTreeMap::new(),
            shut_out: BTreeSet::new(),
            inactive: Vec::new(),
            in_touch: BTreeSet::new(),
            unsent: Vec::new(),
            ticks: 0,
            strangers: 0,
            gain_ppm: 0,
            heard_at: Instant(0),
            lonely_at: Instant(0),
            reports: Reports::default(),
            detours: Detours::default(),
            filled: BTreeSet::new(),
        };
        peers.follow(&config.map);
        peers.judge_if_alone(&config.map, &BTreeSet::new());
        peers
    }

    /// Takes in new members, and shuts out removed ones. Returns those.
    pub fn follow(&mut self, map: &ClusterMap) -> Vec<NodeId> {
        let fellows = |group| map.replicas(group).iter().copied().chain(map.learners(group));
        let sharing = map.mates_of(self.node);
        let place = |node: NodeId| self.node.0.wrapping_sub(node.0);
        let ward = |&mate: &NodeId| {
            let groups = map.followed_by(self.node).filter(|it| fellows(*it).any(|it| it == mate));
            let between =
                groups.flat_map(fellows).filter(|it| (1..place(mate)).contains(&place(*it)));
            (mate, between.collect::<BTreeSet<_>>().into_iter().collect())
        };
        self.reports.wards = sharing.iter().filter(|it| **it != self.node).map(ward).collect();
        let neighbours = neighbours(self.node, map);
        self.reports.neighbours = neighbours.difference(&sharing).copied().collect();
        let own = map.member(self.node);
        for member in map.members.iter().filter(|member| member.id != self.node) {
            let (id, peer) = (member.id, self.peers.entry(member.id).or_default());
            peer.is_in_other_zone = own.is_none_or(|own| own.zone != member.zone);
            peer.is_on_other_machine = own.is_none_or(|own| !are_on_one_machine(own, member));
            let shared = std::mem::replace(&mut peer.shares_group, sharing.contains(&id));
            peer.is_neighbour = neighbours.contains(&id);
            if peer.shares_group || peer.is_neighbour {
                self.in_touch.insert(id);
            }
            if peer.shares_group && !shared {
                peer.announce(id, &mut self.unsent);
            }
        }
        let inactive = map.seats.iter().filter(|(_, seat)| seat.membership != Membership::Active);
        self.inactive = inactive.map(|(id, _)| *id).filter(|id| *id != self.node).collect();
        let removed = map.removed.iter().map(|member| member.id);
        self.shut_out = removed.clone().chain([self.node]).collect();
        let removed: Vec<_> = removed.filter(|id| self.peers.remove(id).is_some()).collect();
        self.in_touch.retain(|id| !removed.contains(id));
        self.unsent.retain(|id| !removed.contains(id));
        removed
    }

    pub fn receive(&mut self, from: NodeId, envelope: Envelope, now: Instant) -> Received {
        let mut received = Received::default();
        if self.shut_out.contains(&from) {
            return received;
        }
        let heard_before = std::mem::replace(&mut self.heard_at, now);
        if now - heard_before >= SILENCE_MAX {
            self.lonely_at = heard_before + SILENCE_MAX;
        }
        // A hint does no harm, so it counts even from a node that has yet to learn this incarnation.
        for message in &envelope.messages {
            if let Message::Membership(MembershipMessage::Silent(node)) = message {
                self.suspect(*node, now);
            }
        }
        let (is_crowd, crowd) = (self.is_crowd(), self.crowd());
        let peer = self.peers.entry(from).or_default();
        let Envelope { sent, echo, to, hails, .. } = envelope;
        if peer.to_echo.is_none_or(|last| last.incarnation != sent.incarnation || last.at < sent.at)
        {
            peer.to_echo = Some(sent);
        }
        let echoed = echo.filter(|echo| echo.incarnation == self.incarnation).map(|echo| echo.at);
        let known =
            peer.session.as_ref().is_some_and(|session| session.incarnation == sent.incarnation);
        if hails || !known || to != Some(self.incarnation) || peer.told != self.status_version {
            peer.announce(from, &mut self.unsent);
        }
        peer.touch(from, &mut self.in_touch, now);
        if envelope.lane == Lane::Calls {
            peer.link.quiet_since = now;
        }
        if !known {
            let adopted_at = peer.session.as_ref().map(|session| session.adopted_at);
            if echoed <= adopted_at {
                return received;
            }
            received.restarted = adopted_at.is_some();
            peer.adopt(sent, now);
        }
        let session = peer.session.as_mut().expect("known or adopted");
        if let Some((echoed, crowd)) = echoed.zip(crowd) {
            let transit = behind::transit_of(&envelope, now)
                .or_else(|| peer.contact.hail_transit(&envelope, echoed, now));
            session.window.hear(echoed, transit, crowd, now);
        }
        received.leaders_changed = echoed.is_some_and(|it| peer.contact.hear(session, it, now))
            || (peer.shares_group && !session.is_present(now));
        let lag = session.earliest(now) - sent.at;
        let is_witness = (peer.shares_group || peer.is_neighbour) && session.is_present(now);
        session.hear(sent.at, echoed, now);
        let echo = echoed.zip(envelope.bound).filter(|_| to == Some(self.incarnation));
        let (is_on_other_machine, is_of_crowd) =
            (peer.is_on_other_machine, is_crowd && !peer.shares_group);
        let witness = Witness { peer: from, is_on_other_machine, is_of_crowd };
        received.checked = self.clock.hear(witness, &mut session.watch, echo, now);
        if to == Some(self.incarnation) {
            self.behind.hear(&envelope, now);
            session.receive(envelope, now, &mut received);
        }
        if is_witness && self.peers.len() > self.reports.wards.len() {
            self.report_silence(now - lag, now);
        }
        received
    }

    pub fn link_broke(&mut self, node: NodeId, now: Instant) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.contact.is_hail_lost = true;
        if let Some(session) = &mut peer.session {
            (session.broke_at, peer.told) = (Some(now), 0);
            session.backlog = Default::default();
        }
    }

    /// Hails a peer outside the pool, if it is `due`.
    fn hail(&mut self, node: NodeId, now: Instant, due: impl FnOnce(&mut Contact) -> bool) {
        let gap = self.repeat_gap();
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.shares_group)
            && peer.may_hail(gap, now)
            && due(&mut peer.contact)
        {
            peer.hail(node, &mut self.unsent, now);
        }
    }

    /// Keeps the node's status current, for as long as this is called on every tick. That costs two
    /// envelopes each time, so it is for trouble and for operators' work.
    pub fn want(&mut self, node: NodeId, now: Instant) {
        let gap = self.repeat_gap().clamp(TICK * 3 / 4, LEASE / 2);
        self.hail(node, now, |contact| {
            contact.need(now);
            !contact.was_hailed(gap, now)
        });
    }

    /// Finds out about those `replicas` of `group` that are not known to take its calls.
    pub fn expect(&mut self, group: GroupId, replicas: &[NodeId], now: Instant) {
        for &node in replicas {
            let is_known = self.session(node).is_some_and(|session| {
                session.peer_status.serves.contains(&group)
                    || session.status_at.is_some_and(|at| now - at < HINT_LASTS)
            });
            if !(is_known && self.is_responsive(node, now)) {
                let gap = self.repeat_gap();
                self.hail(node, now, |it| {
                    !it.is_hailing(NEEDED_FOR, now) && it.may_repeat(gap, now)
                });
            }
        }
    }

    /// A call is open at `node`, which is hailed if it falls silent. Holds until the next tick.
    pub fn attend(&mut self, node: NodeId, now: Instant) {
        if let Some(Peer { contact, session: Some(session), .. }) = self.peers.get_mut(&node) {
            contact.attend(session, now);
        }
    }

    /// Whether the node was heard lately enough for work that has `left` to go. If not, it is hailed.
    pub fn freshen(&mut self, node: NodeId, left: Duration, now: Instant) -> bool {
        let silence_max =
            if self.strangers <= FEW_STRANGERS_MAX { SILENCE_MAX } else { HINT_LASTS };
        let age_max = left.saturating_mul(STAMP_AGES).clamp(TICK, silence_max);
        let is_old = self.stamp_age(node, now) > age_max && !self.peers[&node].shares_group;
        if is_old {
            self.hail(node, now, |contact| !contact.is_hailing(HAIL_WAIT, now));
        }
        !is_old
    }

    /// Like [`Peers::send`], but a peer that was never met is hailed, and what is routine waits for a beat.
    pub fn send_work(&mut self, to: NodeId, message: Message, now: Instant) {
        let gap = self.repeat_gap();
        let is_counted =
            self.is_crowd() && matches!(message, Message::Call(CallMessage::Dispatch { .. }));
        let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.session.is_some()) else {
            return self.want(to, now);
        };
        let session = peer.session.as_mut().expect("just seen");
        if is_counted {
            session.window.send(now);
        }
        if !peer.shares_group && !peer.repeats.admit(&message, session, gap, now) {
            return;
        }
        match peer.shares_group && peer.riders.admit(&message, now) {
            true => peer.riders.waiting.push(message),
            false => peer.queue(to, message, &mut self.unsent),
        }
    }

    /// Makes the node present, if it is up. Returns whether its status has yet to come.
    pub fn greet(&mut self, node: NodeId, now: Instant) -> bool {
        if self.peers.get(&node).is_none_or(|peer| peer.shares_group || peer.is_neighbour) {
            return false;
        }
        let is_unheard = self.peer_status(node, now).is_none();
        // A late answer brings a fresh status, but its echo may soon be too old.
        let is_aging =
            |it: &Session| it.status_at < Some(now - NEEDED_FOR) || now - it.echoed > LEASE;
        if is_unheard || self.session(node).is_some_and(is_aging) {
            self.hail(node, now, |contact| {
                contact.need(now);
                !contact.is_hailing(HAIL_WAIT, now)
            });
        }
        is_unheard
    }

    /// Like [`Peers::greet`], for the peers that beat with `node`.
    pub fn greet_neighbours(&mut self, node: NodeId, map: &ClusterMap, now: Instant) -> bool {
        neighbours(node, map).into_iter().fold(false, |silent, it| self.greet(it, now) | silent)
    }

    /// Queues a message for the peer's present incarnation, or drops it if none is known.
    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.session.is_some()) {
            peer.queue(to, message.into(), &mut self.unsent);
        }
    }

    /// Queues a message for each peer that shares a group with this node.
    pub fn send_within_groups(&mut self, message: &Message) {
        for (mate, _) in &self.reports.wards {
            if let Some(peer) = self.peers.get_mut(mate).filter(|peer| peer.session.is_some()) {
                peer.queue(*mate, message.clone(), &mut self.unsent);
            }
        }
    }

    /// Sets what this node offers. Returns whether the groups that it leads changed.
    pub fn announce(&mut self, peer_status: PeerStatus, now: Instant) -> bool {
        let leaders_changed = peer_status.leads != self.peer_status.leads;
        // These can change on every tick, and may as well wait for the next beat.
        self.peer_status.map = peer_status.map;
        self.peer_status.delay = peer_status.delay;
        self.peer_status.late.clone_from(&peer_status.late);
        self.peer_status.room = peer_status.room;
        self.peer_status.call_delay = peer_status.call_delay;
        self.peer_status.heard.clone_from(&peer_status.heard);
        if peer_status != self.peer_status {
            self.peer_status = peer_status;
            self.status_version += 1;
            self.tell_status(now);
        }
        leaders_changed
    }

    pub fn heartbeat(&mut self, now: Instant) {
        self.reconsider_witness(now);
        self.ticks += 1;
        self.reports.tick(now);
        self.fillers.tick(now);
        if self.is_crowd() {
            self.behind.tick(now);
        } else {
            self.behind = Behind::default();
        }
        if self.owes_status {
            self.tell_status(now);
        }
        let gap = self.repeat_gap();
        (self.strangers, self.gain_ppm) = (0, 0);
        for &node in &self.in_touch {
            let peer = self.peers.get_mut(&node).expect("it is in touch");
            let session = peer.session.as_ref();
            self.strangers +=
                usize::from(!peer.shares_group && peer.contact.was_asked(IN_TOUCH_FOR, now));
            self.gain_ppm = self.gain_ppm.max(session.map_or(0, Session::gain_ppm));
            // Neighbours take turns, so that their beats do not all fall on one tick.
            let has_turn = (self.ticks + u64::from(node.0)).is_multiple_of(NEIGHBOUR_TICKS);
            if peer.shares_group {
                // By its own map, it may be no pool mate.
                peer.hails = session.is_some_and(|it| now - it.heard_at > 2 * TICK);
                peer.announce(node, &mut self.unsent);
            } else if peer.contact.is_due_a_hail(session, now) && peer.may_hail(gap, now) {
                peer.hail(node, &mut self.unsent, now);
            } else if peer.is_neighbour && has_turn {
                peer.announce(node, &mut self.unsent);
            }
        }
    }

    /// How much sooner than here `span` is likely to end on the fastest peer. It is an estimate, and bounds no lease.
    pub fn skew_over(&self, span: Duration) -> Duration {
        span * self.gain_ppm as u32 / 1_000_000
    }

    /// Sends all that is queued, in as few envelopes as each lane allows.
    pub fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.ask_for_check(now);
        let sent = Stamp { incarnation: self.incarnation, at: now };
        let load = self.behind.add_to(self.load);
        for to in self.unsent.drain(..) {
            let peer = self.peers.get_mut(&to).expect("it has something to be sent");
            peer.has_unsent = false;
            let asks = std::mem::take(&mut peer.asks);
            if asks {
                peer.contact.need(now);
            }
            if let Some(session) = peer.session.as_mut().filter(|_| asks || peer.hails) {
                peer.contact.ask(session, now);
            }
            if std::mem::take(&mut peer.announce) || peer.told != self.status_version {
                peer.told = self.status_version;
                peer.outbox[Lane::Control as usize]
                    .insert(0, MembershipMessage::PeerStatus(self.peer_status.clone()).into());
            }
            let control = &mut peer.outbox[Lane::Control as usize];
            if !control.is_empty() {
                control.append(&mut peer.riders.waiting);
            }
            peer.touch(to, &mut self.in_touch, now);
            for lane in Lane::ALL {
                let mut queued = std::mem::take(&mut peer.outbox[lane as usize]).into_iter();
                while queued.len() > 0 {
                    let about_sender = (sent, self.recovery_epoch, load);
                    let mut envelope = peer.seal(about_sender, lane, &mut queued);
                    envelope.bound.take_if(|_| self.clock.is_unaware(peer));
                    effects.push(Effect::Send { to, lane, envelope });
                }
            }
        }
    }

    /// The peers that have been silent for so long that the calls between them and this node are given up.
    pub fn take_departed(&mut self, now: Instant) -> Vec<NodeId> {
        let mut departed = Vec::new();
        self.in_touch.retain(|node| {
            let peer = self.peers.get_mut(node).expect("it is in touch");
            if let Some(session) = peer.session.as_mut().filter(|session| !session.departed) {
                session.departed = match peer.shares_group {
                    true => !session.is_present(now),
                    false => peer.contact.has_departed(session, now),
                };
                departed.extend(session.departed.then_some(*node));
            }
            peer.is_listed = peer.is_in_touch(now);
            peer.is_listed
        });
        departed
    }
}

impl Peer {
    fn is_in_touch(&self, now: Instant) -> bool {
        self.shares_group || self.is_neighbour || now - self.touched_at < IN_TOUCH_FOR
    }

    fn touch(&mut self, node: NodeId, in_touch: &mut BTreeSet<NodeId>, now: Instant) {
        self.touched_at = now;
        if !std::mem::replace(&mut self.is_listed, true) {
            in_touch.insert(node);
        }
    }

    fn queue(&mut self, node: NodeId, message: Message, unsent: &mut Vec<NodeId>) {
        self.asks |= contact::awaits_answer(&message);
        self.outbox[message.lane() as usize].push(message);
        self.mark_unsent(node, unsent);
    }

    fn hail(&mut self, node: NodeId, unsent: &mut Vec<NodeId>, now: Instant) {
        self.contact.hail(now);
        self.hails = true;
        self.announce(node, unsent);
    }

    fn mark_unsent(&mut self, node: NodeId, unsent: &mut Vec<NodeId>) {
        if !std::mem::replace(&mut self.has_unsent, true) {
            unsent.push(node);
        }
    }

    fn announce(&mut self, node: NodeId, unsent: &mut Vec<NodeId>) {
        self.announce = true;
        self.mark_unsent(node, unsent);
    }

    fn adopt(&mut self, sent: Stamp, now: Instant) {
        (self.outbox, self.riders) = Default::default();
        self.session = Some(Session::new(sent, now));
    }

    fn seal(
        &mut self,
        (sent, recovery_epoch, load): (Stamp, RecoveryEpoch, Load),
        lane: Lane,
        queued: &mut impl Iterator<Item = Message>,
    ) -> Envelope {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        // Bodies go singly, so that a driver can let tenants take turns.
        let bytes_full = if lane == Lane::Bodies { 1 } else { ENVELOPE_BYTES_FULL };
        while bytes < bytes_full
            && let Some(message) = queued.next()
        {
            bytes += torpor_state::size_of(&message);
            messages.push(message);
        }
        if lane == Lane::Log && bytes > SMALL_BODY_BYTES_MAX {
            self.bulk_at = Some(sent.at);
        }
        self.sequences[lane as usize] += 1;
        let to = self.session.as_ref().map(|session| session.incarnation);
        // A driver ends the connection of a hail that gets no answer, and dials anew.
        let hails = std::mem::take(&mut self.hails) || (lane == Lane::Calls && self.link.is_down());
        let sequence = self.sequences[lane as usize];
        let (echo, bound) = (self.to_echo, self.session.as_ref().map(|it| it.bound(sent.at)));
        Envelope { sent, recovery_epoch, echo, to, bound, lane, sequence, hails, load, messages }
    }
}

#[cfg(test)]
mod tests;
