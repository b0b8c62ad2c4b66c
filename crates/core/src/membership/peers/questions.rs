//! What the other protocols ask about a peer. Nothing here changes the table.

use std::time::Duration;

use torpor_model::Instant;
use torpor_model::api::Membership;
use torpor_state::Incarnation;
use torpor_state::map::{GroupId, MapVersion, NodeId};

use super::contact::{ECHO_AGE_MAX, OVERDUE_AFTER};
use super::session::Session;
use super::{Peer, Peers, SILENCE_MAX};
use crate::call::TRANSIT_MAX;
use crate::config::{LEASE, max_elapsed, min_elapsed};
use crate::wire::{Load, PeerStatus, Stamp};

/// A peer outside the pool would get no call, and so never say otherwise, while it seemed busy.
const LOAD_LASTS: Duration = Duration::from_millis(500);
/// The share that it asks to be spared then fades over this time, as it may be heard only once a second.
const SHARE_FADES: Duration = Duration::from_secs(2);
/// The time to send a large envelope on a narrow uplink, and for a mate's report to come back.
const BULK_SHOWS_FOR: Duration = Duration::from_secs(1);

impl Peers {
    pub(super) fn session(&self, node: NodeId) -> Option<&Session> {
        self.peers.get(&node)?.session.as_ref()
    }

    pub fn incarnation(&self, node: NodeId) -> Option<Incarnation> {
        if node == self.node {
            Some(self.incarnation)
        } else {
            Some(self.session(node)?.incarnation)
        }
    }

    /// Whether the node may be given new work. With a pool mate, envelopes have just passed both ways.
    /// Against any other peer there is no evidence.
    pub fn is_responsive(&self, node: NodeId, now: Instant) -> bool {
        let Some(peer @ Peer { session: Some(session), .. }) = self.peers.get(&node) else {
            return node == self.node;
        };
        let is_usable = match peer.shares_group {
            true => {
                now - session.heard_at < SILENCE_MAX
                    && now - session.echoed_at < 2 * SILENCE_MAX
                    && now - session.echoed < ECHO_AGE_MAX
            }
            false => {
                peer.contact.is_usable(session, now)
                    && now - self.heard_at < SILENCE_MAX
                    && session.echoed >= self.lonely_at
            }
        };
        is_usable && Some(session.echoed) > session.broke_at
    }

    /// Whether the node may send this one a call without a greeting, or may have one on its way.
    pub fn may_call(&self, node: NodeId, now: Instant) -> bool {
        self.is_linked(node, now)
            || (self.in_touch.contains(&node) && self.is_responsive(node, now))
    }

    /// Whether the node is present, and has been heard since its link last broke.
    pub fn is_linked(&self, node: NodeId, now: Instant) -> bool {
        self.is_present(node, now)
            && self.session(node).is_none_or(|session| Some(session.echoed) > session.broke_at)
    }

    /// Whether envelopes have lately passed both ways. A quiet peer is not, until it is greeted.
    pub fn is_present(&self, node: NodeId, now: Instant) -> bool {
        node == self.node || self.session(node).is_some_and(|session| session.is_present(now))
    }

    /// Until when the node surely still waits for a call that had to be accepted by then.
    pub fn awaited_by_peer_until(&self, node: NodeId, accept_by: Instant) -> Instant {
        if node == self.node {
            return Instant::NEVER;
        }
        // Its entry had waited for less than `OVERDUE_AFTER` when it sent the call.
        let by_dispatch =
            accept_by + (min_elapsed(LEASE - OVERDUE_AFTER) - max_elapsed(TRANSIT_MAX));
        self.session(node)
            .map_or(Instant(0), |it| (it.echoed + min_elapsed(LEASE)).max(by_dispatch))
    }

    pub fn stamp_age(&self, node: NodeId, now: Instant) -> Duration {
        self.session(node).map_or(Duration::ZERO, |session| now - session.heard_at)
    }

    /// Puts the end of a lease on the node's clock: while that reads less, ours reads less than `limit`.
    /// A stranger gets less or none, as its stamp may be from after a pause that our clock has missed.
    pub fn translate(&self, node: NodeId, limit: Instant, now: Instant) -> Instant {
        match self.hidden_pause_max(node) {
            None if limit != Instant::NEVER => Instant(0),
            _ => self.translate_proven(node, limit, now),
        }
    }

    /// The same, once [`Peers::unproven_since`] has been heeded.
    pub fn translate_proven(&self, node: NodeId, limit: Instant, now: Instant) -> Instant {
        let hidden = self.hidden_pause_max(node).filter(|_| limit != Instant::NEVER);
        self.estimate(node, limit - hidden.unwrap_or_default(), now)
    }

    /// The same for a limit that guards nothing.
    pub fn estimate(&self, node: NodeId, limit: Instant, now: Instant) -> Instant {
        if node == self.node || limit == Instant::NEVER {
            return limit;
        }
        let session = self.session(node).filter(|_| now < limit);
        session.map_or(Instant(0), |session| session.earliest(limit))
    }

    pub fn peer_status(&self, node: NodeId, now: Instant) -> Option<&PeerStatus> {
        if node == self.node {
            return Some(&self.peer_status);
        }
        let is_current = |session: &&Session| {
            session.is_present(now)
                && (self.peers[&node].shares_group
                    || session.status_at.is_some_and(|at| now - at < LEASE))
        };
        self.session(node).filter(is_current).map(|session| &session.peer_status)
    }

    /// The node's last status, however old. What can change on every tick is not kept up in it.
    fn hint(&self, node: NodeId) -> Option<&PeerStatus> {
        let own = (node == self.node).then_some(&self.peer_status);
        own.or_else(|| Some(&self.session(node)?.peer_status))
    }

    pub fn is_stopping(&self, node: NodeId, now: Instant) -> bool {
        self.hint(node).is_some_and(|hint| hint.stopping) && self.is_present(node, now)
    }

    pub fn is_sick(&self, node: NodeId) -> bool {
        self.hint(node).is_some_and(|hint| hint.sick.is_some())
    }

    /// How much longer than the quickest an envelope took that a pool mate has `sent` then.
    pub fn lateness_of(&self, mate: NodeId, sent: Stamp, now: Instant) -> Option<Duration> {
        let session = self.peers.get(&mate).filter(|it| it.shares_group)?.session.as_ref()?;
        (session.incarnation == sent.incarnation).then(|| session.earliest(now) - sent.at)
    }

    /// The same of this node's envelopes, as a pool mate last said.
    pub fn lateness_at(&self, mate: NodeId) -> Option<Duration> {
        let session = self.peers.get(&mate).filter(|it| it.shares_group)?.session.as_ref()?;
        let late = session.peer_status.late.iter().find(|(node, _)| *node == self.node);
        Some(Duration::from_millis(late.map_or(0, |(_, ms)| (*ms).into())))
    }

    /// The same at the median of its pool mates.
    pub fn own_lateness(&self, now: Instant) -> Duration {
        let mates = self.reports.wards.iter().filter(|(mate, _)| self.is_present(*mate, now));
        let mut late: Vec<_> = mates.filter_map(|(mate, _)| self.lateness_at(*mate)).collect();
        late.sort_unstable();
        late.get(late.len() / 2).copied().unwrap_or_default()
    }

    /// Whether its mates' reports may be of envelopes that waited behind its own large entries or snapshots.
    pub fn sends_bulk(&self, now: Instant) -> bool {
        self.reports.wards.iter().any(|(mate, _)| {
            self.peers
                .get(mate)
                .and_then(|it| it.bulk_at)
                .is_some_and(|at| now - at < BULK_SHOWS_FOR)
        })
    }

    /// For [`PeerStatus::heard`]. It passes on no hearsay, so word of a dead member dies out.
    pub fn heard_inactive(&self, now: Instant) -> Vec<(NodeId, Option<Membership>)> {
        let heard = |node: &NodeId| Some((*node, self.peer_status(*node, now)?.carried_out));
        self.inactive.iter().filter_map(heard).collect()
    }

    /// Whether the node has yet to carry out `order`, by its own word or else by that of any peer.
    /// None if none of them hears it.
    pub fn is_finishing(&self, node: NodeId, order: Membership, now: Instant) -> Option<bool> {
        let hearsay = || {
            let peer_statuses =
                self.in_touch.iter().filter_map(|peer| self.peer_status(*peer, now));
            let words = peer_statuses.flat_map(|it| &it.heard).filter(|(heard, _)| *heard == node);
            words.map(|(_, carried_out)| *carried_out).min()
        };
        let carried_out = self.peer_status(node, now).map(|it| it.carried_out).or_else(hearsay)?;
        Some(carried_out < Some(order))
    }

    /// Whether any peer that is present takes the calls of some shard.
    pub fn any_serves(&self, now: Instant) -> bool {
        let mut peer_statuses =
            self.in_touch.iter().filter_map(|node| self.peer_status(*node, now));
        peer_statuses.any(|peer_status| !peer_status.serves.is_empty())
    }

    /// The newest map of any peer that is present.
    pub fn newest_map(&self, now: Instant) -> Option<MapVersion> {
        let maps = self.in_touch.iter().filter_map(|node| Some(self.peer_status(*node, now)?.map));
        // A peer is present a moment before its first status counts.
        maps.max().filter(|newest| *newest > MapVersion::default())
    }

    /// The node's load, if it takes the calls of `group` just now.
    pub fn offer(&self, node: NodeId, group: GroupId, now: Instant) -> Option<Load> {
        let load = |Session { load: (load, _), heard_at, .. }: &Session| {
            let Some(stale_for) = (now - *heard_at).checked_sub(LOAD_LASTS) else { return *load };
            let faded = (100 * stale_for.as_millis() / SHARE_FADES.as_millis()).min(100) as u8;
            let spare_percent = load.spare_percent.saturating_sub(faded);
            Load { free_cells: u16::MAX.into(), spare_percent, ..*load }
        };
        let is_reached = self.is_responsive(node, now)
            && self.peers.get(&node).is_none_or(|it| it.link.takes_calls());
        (self.hint(node)?.serves.contains(&group) && is_reached)
            .then(|| self.session(node).map_or(self.load, load))
    }

    /// Of `replicas`, the one that claims to lead `group` in the highest term, and that term.
    pub fn leader(
        &self,
        group: GroupId,
        replicas: &[NodeId],
        now: Instant,
    ) -> Option<(NodeId, u64)> {
        let claim = |&node: &NodeId| {
            let (_, term) = self.hint(node)?.leads.iter().find(|(led, _)| *led == group)?;
            (self.is_present(node, now) || self.is_responsive(node, now)).then_some((node, *term))
        };
        replicas.iter().filter_map(claim).max_by_key(|(_, term)| *term)
    }
}
