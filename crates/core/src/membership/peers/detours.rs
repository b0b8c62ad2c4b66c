//! A *detour* takes the envelopes between two nodes through a third, their *relay*, while their own link is broken.
//!
//! A relayed envelope is the sender's own, with its stamps. To every protocol it is merely one that took longer, so no
//! promise rests on a relay. Only the control lane and the log's lane take a detour. Calls choose another holder.
//!
//! A node whose peer does not answer *seeks* it: it sends copies through one relay after another. The peer answers the
//! way that a copy came. Both then keep asking over the link itself, and return to that once it answers steadily.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::{ClusterMap, NodeId};

use super::contact::HAIL_WAIT;
use super::{IN_TOUCH_FOR, Peers};
use crate::config::{LEASE, TICK};
use crate::event::Effect;
use crate::wire::{self, Envelope, Lane, MembershipMessage, Message, Relayed};

/// A pool mate that has echoed nothing new for this long is sought. An echo waits for a beat each way.
const SEEK_AFTER: Duration = Duration::from_millis(300);
/// Most peers that do not answer are dead. After so many relays, a peer is sought only with this gap.
const EAGER_SEEKS: usize = 8;
const SEEK_GAP: Duration = Duration::from_millis(500);
/// A node that misses many peers is itself cut off or behind, and more envelopes would only add to that.
const SEEKS_PER_TICK_MAX: usize = 2;
/// The link is mended once it has answered in so many ticks in a row.
const MENDED_TICKS: u8 = 3;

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
    /// When the link last answered, or else when the detour began.
    answered_at: Instant,
    answered_ticks: u8,
    has_answered_in_tick: bool,
    /// The calls on the link have been given up.
    is_given_up: bool,
}

impl Detours {
    pub fn has_relay(&self, peer: NodeId) -> bool {
        self.0.get(&peer).is_some_and(|it| it.relay.is_some())
    }

    /// Whether the link to the peer cannot take a call.
    pub fn bars_calls(&self, peer: NodeId) -> bool {
        let is_mute = |it: &Detour| it.answered_ticks == 0 && !it.has_answered_in_tick;
        self.0.get(&peer).is_some_and(|it| it.relay.is_some() && is_mute(it))
    }
}

impl Peers {
    /// The peers whose links have been broken for longer than a hiccup.
    pub fn unreached(&self) -> Vec<NodeId> {
        let broken = self.detours.0.iter().filter(|(_, it)| it.relay.is_some() && it.is_given_up);
        broken.map(|(peer, _)| *peer).collect()
    }

    /// The peer has answered over the link itself.
    pub fn link_answered(&mut self, peer: NodeId, now: Instant) {
        if let Some(detour) = self.detours.0.get_mut(&peer) {
            (detour.answered_at, detour.has_answered_in_tick) = (now, true);
        }
    }

    /// Returns the peers whose links count as broken from now on. As they stay present, nothing else would end
    /// the calls that wait on those.
    pub fn tick_detours(&mut self, map: &ClusterMap, now: Instant) -> Vec<NodeId> {
        let (mut detours, mut broken) = (std::mem::take(&mut self.detours.0), Vec::new());
        detours.retain(|peer, detour| {
            let has_answered = std::mem::take(&mut detour.has_answered_in_tick);
            detour.answered_ticks = if has_answered { detour.answered_ticks + 1 } else { 0 };
            detour.candidate = None;
            detour.relay.take_if(|relay| !self.is_responsive(*relay, now));
            if detour.relay.is_some() {
                self.send(*peer, MembershipMessage::CheckClock);
                if now - detour.answered_at >= LEASE && !detour.is_given_up {
                    detour.is_given_up = true;
                    broken.push(*peer);
                }
            }
            self.peers.contains_key(peer)
                && detour.answered_ticks < MENDED_TICKS
                && now - detour.used_at < IN_TOUCH_FOR
        });
        self.detours.0 = detours;
        self.seek(map, now);
        broken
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
                && !self.detours.has_relay(*node)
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
        if !self.detours.has_relay(to) && (!relayed.seeks || self.is_responsive(to, now)) {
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
            (detour.answered_at, detour.seeks) = (now, 0);
            self.send(from, MembershipMessage::CheckClock);
        }
        Some(envelope)
    }
}
