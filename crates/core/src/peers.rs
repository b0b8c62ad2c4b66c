//! What a node knows of each peer: its boot, its clock, whether it answers, and what it offers.
//!
//! Messages pass only between two boots that know each other. A new boot is adopted only once it
//! echoes a stamp from after the last adoption, which a dead boot cannot do. So a peer's boot only
//! moves forward, however late old envelopes arrive, and nothing meant for one boot reaches the next.
//!
//! Nodes beat on every tick only while they share a group or have work for each other. A quiet peer
//! may have frozen unnoticed, so it gets no call until it has answered a greeting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;

use crate::config::{Boot, Config, LEASE, shrink};
use crate::event::Effect;
use crate::map::{GroupId, NodeId};
use crate::wire::{self, Advert, ENVELOPE_BYTES_FULL, Envelope, Lane, Load, Message, Stamp};

/// A peer that is silent for this long gets no new calls.
const SILENCE_MAX: Duration = Duration::from_millis(250);

/// Ticks between the beats of a quiet pair. Several fit in a lease.
const QUIET_TICKS: u64 = 5;
/// How long a pair beats on every tick after its last work.
const EAGER_FOR: Duration = Duration::from_secs(30);

/// An envelope of calls that is overtaken by more than this many is taken for a duplicate.
const OVERTAKEN_MAX: u64 = 4096;

pub(crate) struct Peers {
    node: NodeId,
    boot: Boot,
    advert: Advert,
    peers: BTreeMap<NodeId, Peer>,
    /// Whether any peer has something to be sent.
    unsent: bool,
    ticks: u64,
}

#[derive(Default)]
struct Peer {
    shares_group: bool,
    /// Until when this node has work for the peer, and until when the peer is known to have some for it.
    wanted_until: Instant,
    obliged_until: Instant,
    /// The newest stamp from this node, whatever its boot.
    to_echo: Option<Stamp>,
    session: Option<Session>,
    sequences: [u64; Lane::ALL.len()],
    advertise: bool,
    outbox: [Vec<Message>; Lane::ALL.len()],
}

/// What holds for one boot of a peer. Instants are on our clock, unless named otherwise.
struct Session {
    boot: Boot,
    adopted_at: Instant,
    heard_at: Instant,
    /// The newest of our stamps that the peer is known to have had.
    echoed: Instant,
    broke_at: Option<Instant>,
    departed: bool,
    /// The peer's clock had reached `their_clock` by `their_clock_at`.
    their_clock: Instant,
    their_clock_at: Instant,
    advert: Advert,
    advert_sequence: u64,
    calls: Arrivals,
}

/// Which envelopes of one lane have come.
#[derive(Default)]
struct Arrivals {
    highest: u64,
    overtaken: BTreeSet<u64>,
}

impl Arrivals {
    fn is_first(&mut self, sequence: u64) -> bool {
        if sequence <= self.highest {
            return self.overtaken.remove(&sequence);
        }
        let oldest = sequence.saturating_sub(OVERTAKEN_MAX);
        self.overtaken.extend(oldest.max(self.highest + 1)..sequence);
        self.overtaken.extract_if(..oldest, |_| true).for_each(drop);
        self.highest = sequence;
        true
    }
}

#[derive(Default)]
pub(crate) struct Received {
    /// A new boot was adopted in place of an earlier one.
    pub restarted: bool,
    pub leaders_changed: bool,
    pub messages: Vec<Message>,
}

impl Session {
    fn is_present(&self, now: Instant) -> bool {
        now - self.heard_at < LEASE && now - self.echoed < 2 * LEASE
    }

    fn earliest(&self, at: Instant) -> Instant {
        self.their_clock + shrink(at - self.their_clock_at)
    }

    fn hear(&mut self, sent: Instant, echoed: Option<Instant>, now: Instant) {
        (self.heard_at, self.departed) = (now, false);
        self.echoed = self.echoed.max(echoed.unwrap_or_default());
        if sent > self.earliest(now) {
            (self.their_clock, self.their_clock_at) = (sent, now);
        }
    }

    fn receive(&mut self, envelope: Envelope, received: &mut Received) {
        let Envelope { sequence, messages, .. } = envelope;
        // A duplicate would run a call twice. One that is only late counts, as nobody repeats it.
        let of_calls = messages.first().is_some_and(|message| message.lane() == Lane::Calls);
        let overtaken = of_calls && sequence < self.calls.highest;
        if of_calls && !self.calls.is_first(sequence) {
            return;
        }
        for message in messages {
            match message {
                Message::Advert(advert) if sequence > self.advert_sequence => {
                    received.leaders_changed = advert.leads != self.advert.leads;
                    (self.advert, self.advert_sequence) = (advert, sequence);
                }
                Message::Advert(_) => {}
                // Word that the call was given up may be what overtook it, so it is only refused.
                Message::Dispatch { id, call, waited, .. } if overtaken => {
                    let accept_by = Instant(0);
                    received.messages.push(Message::Dispatch { id, call, waited, accept_by });
                }
                other => received.messages.push(other),
            }
        }
    }
}

impl Peers {
    pub fn new(config: &Config) -> Peers {
        let others = config.map.members.iter().filter(|member| member.id != config.node);
        let groups: Vec<_> = config.map.groups_of(config.node).collect();
        let peer = |id| {
            let shares_group = groups.iter().any(|group| config.map.replicas(*group).contains(&id));
            (id, Peer { shares_group, ..Peer::default() })
        };
        Peers {
            node: config.node,
            boot: config.boot,
            advert: Advert::default(),
            peers: others.map(|member| peer(member.id)).collect(),
            unsent: false,
            ticks: 0,
        }
    }

    pub fn receive(&mut self, from: NodeId, envelope: Envelope, now: Instant) -> Received {
        let mut received = Received::default();
        let Some(peer) = self.peers.get_mut(&from) else { return received };
        let Envelope { sent, echo, to, eager, .. } = envelope;
        if peer.to_echo.is_none_or(|last| last.boot != sent.boot || last.at < sent.at) {
            peer.to_echo = Some(sent);
        }
        let echoed = echo.filter(|echo| echo.boot == self.boot).map(|echo| echo.at);
        let known = peer.session.as_ref().is_some_and(|session| session.boot == sent.boot);
        let roused = eager && std::mem::replace(&mut peer.obliged_until, now + LEASE) <= now;
        if roused || !known || to != Some(self.boot) {
            (peer.advertise, self.unsent) = (true, true);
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
        session.hear(sent.at, echoed, now);
        if to == Some(self.boot) {
            session.receive(envelope, &mut received);
        }
        received
    }

    pub fn link_broke(&mut self, node: NodeId, now: Instant) {
        if let Some(session) = self.peers.get_mut(&node).and_then(|peer| peer.session.as_mut()) {
            session.broke_at = Some(now);
        }
    }

    /// Says that there is work for `node`, and greets it if the pair was quiet.
    pub fn want(&mut self, node: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| !peer.shares_group)
            && std::mem::replace(&mut peer.wanted_until, now + EAGER_FOR) <= now
        {
            (peer.advertise, self.unsent) = (true, true);
        }
    }

    /// Queues a message for the peer's present boot, or drops it if none is known.
    pub fn send(&mut self, to: NodeId, message: Message) {
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.session.is_some()) {
            peer.outbox[message.lane() as usize].push(message);
            self.unsent = true;
        }
    }

    /// Queues a message for each peer that shares a group with this node.
    pub fn send_within_groups(&mut self, message: &Message) {
        let sharing = self.peers.iter().filter(|(_, peer)| peer.shares_group);
        for to in sharing.map(|(node, _)| *node).collect::<Vec<_>>() {
            self.send(to, message.clone());
        }
    }

    /// Sets what this node offers. Returns whether the groups that it leads changed.
    pub fn advertise(&mut self, advert: Advert) -> bool {
        let leaders_changed = advert.leads != self.advert.leads;
        // Load alone changes on every tick, and matters only to those who hear every tick.
        self.advert.load = advert.load;
        if advert != self.advert {
            self.advert = advert;
            self.peers.values_mut().for_each(|peer| peer.advertise = true);
            self.unsent = true;
        }
        leaders_changed
    }

    pub fn beat(&mut self, now: Instant) {
        self.ticks += 1;
        for (node, peer) in &mut self.peers {
            let eager = peer.shares_group || now < peer.wanted_until.max(peer.obliged_until);
            peer.advertise |= eager || (self.ticks + u64::from(node.0)).is_multiple_of(QUIET_TICKS);
        }
        self.unsent = true;
    }

    /// Sends all that is queued, in as few envelopes as each lane allows.
    pub fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if !std::mem::take(&mut self.unsent) {
            return;
        }
        let sent = Stamp { boot: self.boot, at: now };
        for (&to, peer) in &mut self.peers {
            if std::mem::take(&mut peer.advertise) {
                peer.outbox[Lane::Control as usize].insert(0, Message::Advert(self.advert.clone()));
            }
            for lane in Lane::ALL {
                let mut queued = std::mem::take(&mut peer.outbox[lane as usize]).into_iter();
                while queued.len() > 0 {
                    effects.push(Effect::Send {
                        to,
                        lane,
                        envelope: peer.seal(sent, lane, &mut queued),
                    });
                }
            }
        }
    }

    fn session(&self, node: NodeId) -> Option<&Session> {
        self.peers.get(&node)?.session.as_ref()
    }

    pub fn boot(&self, node: NodeId) -> Option<Boot> {
        if node == self.node { Some(self.boot) } else { Some(self.session(node)?.boot) }
    }

    /// Whether envelopes have just passed both ways, so that the node may be given new work.
    pub fn is_responsive(&self, node: NodeId, now: Instant) -> bool {
        node == self.node
            || self.session(node).is_some_and(|session| {
                now - session.heard_at < SILENCE_MAX
                    && now - session.echoed < 2 * SILENCE_MAX
                    && Some(session.echoed) > session.broke_at
            })
    }

    /// Whether the node is present, and has been heard since its link last broke.
    pub fn is_linked(&self, node: NodeId, now: Instant) -> bool {
        self.is_present(node, now)
            && self.session(node).is_none_or(|session| Some(session.echoed) > session.broke_at)
    }

    /// Whether work already given to the node is still waited for.
    pub fn is_present(&self, node: NodeId, now: Instant) -> bool {
        node == self.node || self.session(node).is_some_and(|session| session.is_present(now))
    }

    /// The peers that stopped being present since they were last heard.
    pub fn take_departed(&mut self, now: Instant) -> Vec<NodeId> {
        let departed = |(node, peer): (&NodeId, &mut Peer)| {
            let session = peer.session.as_mut().filter(|session| !session.is_present(now))?;
            (!std::mem::replace(&mut session.departed, true)).then_some(*node)
        };
        self.peers.iter_mut().filter_map(departed).collect()
    }

    /// Until when the node surely still counts this one as present.
    pub fn patience(&self, node: NodeId) -> Instant {
        if node == self.node {
            return Instant::NEVER;
        }
        self.session(node).map_or(Instant(0), |session| session.echoed + shrink(LEASE))
    }

    /// Puts a limit on the node's clock: while that reads less, ours reads less than `limit`.
    pub fn translate(&self, node: NodeId, limit: Instant, now: Instant) -> Instant {
        if node == self.node || limit == Instant::NEVER {
            return limit;
        }
        let session = self.session(node).filter(|_| now < limit);
        session.map_or(Instant(0), |session| session.earliest(limit))
    }

    pub fn advert(&self, node: NodeId, now: Instant) -> Option<&Advert> {
        if node == self.node {
            return Some(&self.advert);
        }
        self.session(node).filter(|_| self.is_present(node, now)).map(|session| &session.advert)
    }

    pub fn recruits(
        &self,
        service: crate::map::Hash,
        now: Instant,
    ) -> impl Iterator<Item = NodeId> {
        let serves = move |node: &NodeId| {
            self.advert(*node, now).is_some_and(|it| it.hot.contains(&service))
        };
        self.peers.keys().copied().filter(serves)
    }

    /// The node's load, if it takes the calls of `group` just now.
    pub fn offer(&self, node: NodeId, group: GroupId, now: Instant) -> Option<Load> {
        let advert = self.advert(node, now)?;
        (advert.serves.contains(&group) && self.is_responsive(node, now)).then_some(advert.load)
    }

    /// Of `replicas`, the one that claims to lead `group` in the highest term, and that term.
    pub fn leader(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        now: Instant,
    ) -> Option<(NodeId, u64)> {
        let claim = |&node: &NodeId| {
            let (_, term) = self.advert(node, now)?.leads.iter().find(|(led, _)| *led == group)?;
            Some((node, *term))
        };
        replicas.iter().filter_map(claim).max_by_key(|(_, term)| *term)
    }
}

impl Peer {
    fn adopt(&mut self, sent: Stamp, now: Instant) {
        self.outbox = Default::default();
        self.session = Some(Session {
            boot: sent.boot,
            adopted_at: now,
            heard_at: now,
            echoed: Instant(0),
            broke_at: None,
            departed: false,
            their_clock: sent.at,
            their_clock_at: now,
            advert: Advert::default(),
            advert_sequence: 0,
            calls: Arrivals::default(),
        });
    }

    fn seal(
        &mut self,
        sent: Stamp,
        lane: Lane,
        queued: &mut impl Iterator<Item = Message>,
    ) -> Envelope {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while bytes < ENVELOPE_BYTES_FULL
            && let Some(message) = queued.next()
        {
            bytes += wire::size_of(&message);
            messages.push(message);
        }
        self.sequences[lane as usize] += 1;
        let to = self.session.as_ref().map(|session| session.boot);
        let (sequence, eager) = (self.sequences[lane as usize], sent.at < self.wanted_until);
        Envelope { sent, echo: self.to_echo, to, sequence, eager, messages }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overtaken_envelope_counts_once() {
        let mut arrivals = Arrivals::default();
        let firsts = [1, 3, 3, 2, 2, 1].map(|sequence| arrivals.is_first(sequence));
        assert_eq!(firsts, [true, true, false, true, false, false]);
        assert!(arrivals.is_first(u64::MAX));
        assert_eq!(arrivals.overtaken.len() as u64, OVERTAKEN_MAX);
    }
}
