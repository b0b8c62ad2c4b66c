//! A *detour* takes the envelopes between two nodes through a third, their *relay*, while their own link is broken.
//!
//! A relayed envelope is the sender's own, with its stamps. To every protocol it is merely one that took longer, so no
//! promise rests on a relay. Only the control lane and the log's lane take a detour. Calls choose another holder.
//!
//! A node whose peer does not answer *seeks* it: it sends copies through one relay after another. The peer answers the
//! way that a copy came. Both then keep testing the [link](super::link) itself, and return to it once it is mended.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::{ClusterMap, NodeId};
use torpor_state::planted::{Bug, Planted};

use super::contact::HAIL_WAIT;
use super::link::{Link, LinkChange};
use super::{IN_TOUCH_FOR, Peers};
use crate::config::TICK;
use crate::event::Effect;
use crate::wire::{self, Envelope, Lane, MembershipMessage, Message, Relayed};

/// A pool mate that has echoed nothing new for this long is sought. An echo waits for a beat each way.
const SEEK_AFTER: Duration = Duration::from_millis(300);
/// Most peers that do not answer are dead. After so many relays, a peer is sought only with this gap.
const EAGER_SEEKS: usize = 8;
const SEEK_GAP: Duration = Duration::from_millis(500);
/// A node that misses many peers is itself cut off or behind, and more envelopes would only add to that.
const SEEKS_PER_TICK_MAX: usize = 2;

/// At most one for each member.
#[derive(Default)]
pub(super) struct Detours(BTreeMap<NodeId, Detour>);

#[derive(Default)]
struct Detour {
    relay: Option<NodeId>,
    /// When the last envelope came through a relay, or the peer was last sought.
    used_at: Instant,
    sought_at: Option<Instant>,
    seeks: usize,
    /// It gets a copy of the next envelope on the control lane.
    candidate: Option<NodeId>,
}

impl Peers {
    /// Whether the control lane and the log's lane go round the link to the peer.
    pub fn has_relay(&self, peer: NodeId) -> bool {
        self.detours.0.get(&peer).is_some_and(|it| it.relay.is_some())
    }

    /// The peers that are heard although their links are faulty.
    pub fn unreached(&self, now: Instant) -> Vec<NodeId> {
        let is_unreached =
            |it: &NodeId| self.peers[it].link.is_faulty() && self.is_present(*it, now);
        self.in_touch.iter().copied().filter(is_unreached).collect()
    }

    /// The peer has answered over the link itself.
    pub fn link_answered(&mut self, peer: NodeId, now: Instant) {
        self.peers.entry(peer).and_modify(|peer| peer.link.answer(now));
    }

    /// Tests the links that are in doubt, and seeks the peers that do not answer.
    pub fn tick_links(
        &mut self,
        map: &ClusterMap,
        planted: Planted,
        now: Instant,
    ) -> Vec<(NodeId, LinkChange)> {
        let mut detours = std::mem::take(&mut self.detours.0);
        detours.retain(|peer, detour| {
            detour.candidate = None;
            detour.relay.take_if(|relay| !self.is_responsive(*relay, now));
            self.peers.contains_key(peer) && now - detour.used_at < IN_TOUCH_FOR
        });
        let mut changes = Vec::new();
        for &node in &self.in_touch {
            let peer = self.peers.get_mut(&node).expect("it is in touch");
            // Any other peer is hailed when it is late, which takes the same connection as its calls.
            if !peer.shares_group && !detours.contains_key(&node) {
                peer.link = Link::default();
                continue;
            }
            let Some(session) = &peer.session else { continue };
            let change = peer.link.tick(session.echoed, planted, now);
            if change == Some(LinkChange::Mended) {
                detours.remove(&node);
            }
            changes.extend(change.map(|change| (node, change)));
            let has_calls = peer.contact.is_attended(now) && !planted.has(Bug::UntestedLink);
            if peer.link.asks(has_calls, now) {
                peer.queue(node, MembershipMessage::CheckClock.into(), &mut self.unsent);
            }
        }
        self.detours.0 = detours;
        self.seek(map, now);
        changes
    }

    fn seek(&mut self, map: &ClusterMap, now: Instant) {
        let wait = HAIL_WAIT.max(2 * self.repeat_gap());
        let is_missed = |node: &NodeId| match &self.peers[node] {
            peer if !peer.shares_group => peer.contact.has_ignored_hails(wait, now),
            peer => peer.session.as_ref().is_none_or(|it| now - it.echoed_at >= SEEK_AFTER),
        };
        let due = |node: NodeId| match self.detours.0.get(&node) {
            Some(Detour { seeks: EAGER_SEEKS.., sought_at: Some(at), .. })
                if now - *at < SEEK_GAP =>
            {
                None
            }
            detour => Some((detour.and_then(|it| it.sought_at), node)),
        };
        let mut due: Vec<_> =
            self.in_touch.iter().copied().filter(is_missed).filter_map(due).collect();
        due.sort_unstable();
        for (_, peer) in due.into_iter().take(SEEKS_PER_TICK_MAX) {
            let relays = self.relays_to(peer, map, now);
            if !relays.is_empty() {
                let detour = self.detours.0.entry(peer).or_default();
                // Nodes begin at different relays.
                let turn = usize::from(self.node.0) + detour.seeks;
                (detour.candidate, detour.seeks) =
                    (Some(relays[turn % relays.len()]), detour.seeks + 1);
                (detour.sought_at, detour.used_at) = (Some(now), now);
            }
        }
    }

    /// The peer's pool mates know at once whether they reach it. This node's own stand in for them.
    fn relays_to(&self, peer: NodeId, map: &ClusterMap, now: Instant) -> Vec<NodeId> {
        let is_fit = |node: &NodeId| {
            ![peer, self.node].contains(node)
                && self.is_responsive(*node, now)
                && !self.has_relay(*node)
                && !self.is_sick(*node)
        };
        let theirs: Vec<_> = map.mates_of(peer).into_iter().filter(is_fit).collect();
        match theirs.is_empty() {
            true => self.in_touch.iter().copied().filter(is_fit).collect(),
            false => theirs,
        }
    }

    /// Like [`Peers::flush`], but envelopes take their detours.
    pub fn flush_by_detours(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        if self.detours.0.is_empty() {
            return self.flush(now, effects);
        }
        let mut sealed = Vec::new();
        self.flush(now, &mut sealed);
        for effect in sealed {
            if let Effect::Send { to, lane: lane @ (Lane::Control | Lane::Log), envelope } = &effect
                && let Some(detour) = self.detours.0.get_mut(to)
            {
                let candidate = detour.candidate.take_if(|_| *lane == Lane::Control);
                let relay = detour.relay;
                let ways = relay.filter(|_| relay != candidate).into_iter().chain(candidate);
                for way in ways {
                    let (seeks, envelope) = (Some(way) == candidate, wire::encode(envelope).into());
                    let relayed = Relayed { lane: *lane, seeks, envelope };
                    self.send(way, MembershipMessage::RelayTo(*to, relayed));
                }
                if relay.is_some() {
                    continue;
                }
            }
            effects.push(effect);
        }
        self.flush(now, effects);
    }

    /// This node is the relay.
    pub fn pass_on(&mut self, from: NodeId, to: NodeId, relayed: Relayed, now: Instant) {
        if !self.has_relay(to) && (!relayed.seeks || self.is_responsive(to, now)) {
            self.send(to, MembershipMessage::RelayedFrom(from, relayed));
        }
    }

    /// Takes the envelope out, and answers the same way if either end seeks the other.
    pub fn unwrap(
        &mut self,
        (from, relay): (NodeId, NodeId),
        Relayed { seeks, envelope, .. }: Relayed,
        now: Instant,
    ) -> Option<Envelope> {
        let mut envelope = wire::decode(envelope).ok()?;
        // No envelope takes two detours, which bounds this node's stack.
        envelope.messages.retain(|message| {
            !matches!(message, Message::Membership(MembershipMessage::RelayedFrom(..)))
        });
        if seeks && self.peers.contains_key(&from) {
            self.detours.0.entry(from).or_default();
        }
        let Some(detour) = self.detours.0.get_mut(&from) else { return Some(envelope) };
        detour.used_at = now;
        let is_answer = detour.sought_at.take().is_some_and(|at| now - at < SEEK_GAP + TICK);
        if (seeks || is_answer) && detour.relay.replace(relay).is_none() {
            detour.seeks = 0;
            self.peers.entry(from).and_modify(|peer| peer.link.doubt());
            self.send(from, MembershipMessage::CheckClock);
        }
        Some(envelope)
    }
}
