//! In a *crowd*, whatever one node repeats to a peer in trouble, hundreds of others repeat too.
//!
//! So the gap between repeats grows with the cluster, and what a node gets from all together does not. That costs
//! little time: a link that loses a hail says so, and a peer that has been hailed tells each change unasked.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use super::session::Session;
use super::window::Crowd;
use super::{Peer, Peers};
use crate::config::LEASE;
use crate::wire::{CallMessage, LeaderMessage, LeaseMessage, Message, SubleaseMessage};

/// With so many peers, what each may send to one node adds up to more than a small machine can take.
const CROWD_PEERS_MIN: usize = 40;
/// Of each kind, from all peers to one node, or from one node to all.
const REPEATS_PER_SECOND: u32 = 200;
const BROADCASTS_AT_ONCE: u32 = 2;

/// When a peer was last sent each kind of message that its sender repeats until it is answered.
#[derive(Default)]
pub(super) struct Repeats([Instant; 4]);

impl Repeats {
    /// Not while the peer has yet to echo the last of its kind, unless that is a `gap` ago.
    pub fn admit(
        &mut self,
        message: &Message,
        session: &Session,
        gap: Duration,
        now: Instant,
    ) -> bool {
        let sent_at = &mut self.0[match message {
            Message::Leader(LeaderMessage::RenewClaims { .. }, _) => 0,
            Message::Leader(LeaderMessage::Inquire(_), _) => 1,
            // A replica that must first read the route answers only the second question.
            Message::Call(CallMessage::AskTimeout { .. }) if session.window.may_be_behind(now) => 2,
            Message::Lease(LeaseMessage::Sublease(_, _, SubleaseMessage::Renew { .. })) => 3,
            _ => return true,
        }];
        let is_admitted =
            *sent_at == now || session.echoed >= *sent_at || now - *sent_at >= gap.min(LEASE / 2);
        if is_admitted {
            *sent_at = now;
        }
        is_admitted
    }
}

impl Peer {
    /// A hail may follow an answer at once, unless that was late. A call's peer must still be heard within a lease.
    pub(super) fn may_hail(&self, gap: Duration, now: Instant) -> bool {
        let is_paused = self.session.as_ref().is_some_and(|it| it.window.is_paused(now));
        match self.contact.is_hailing(Duration::MAX, now) {
            true => self.contact.may_repeat(gap, now),
            false => !is_paused || self.contact.may_repeat(gap.min(LEASE / 2), now),
        }
    }
}

impl Peers {
    pub fn is_crowd(&self) -> bool {
        self.peers.len() >= CROWD_PEERS_MIN
    }

    pub(super) fn crowd(&self) -> Option<Crowd> {
        let usual_transit = self.behind.usual_transit();
        self.is_crowd().then_some(Crowd { peers: self.peers.len(), usual_transit })
    }

    /// Zero in a small cluster.
    pub(super) fn repeat_gap(&self) -> Duration {
        let peers = if self.is_crowd() { self.peers.len() } else { 0 };
        Duration::from_secs(peers as u64) / REPEATS_PER_SECOND
    }

    /// Whether the node may be sent another call just now.
    pub fn has_room(&self, node: NodeId, now: Instant) -> bool {
        let limited = self.crowd().and_then(|crowd| Some((crowd, self.session(node)?)));
        !self.filled.contains(&node)
            && limited.is_none_or(|(crowd, session)| session.window.has_room(crowd, now))
    }

    /// Whether its last answers were late. Never in a small cluster.
    pub fn is_late(&self, node: NodeId, now: Instant) -> bool {
        let limited = self.crowd().zip(self.session(node));
        limited.is_some_and(|(crowd, session)| session.window.has_shrunk(crowd, now))
    }

    /// Work waits for the node, which does not take it.
    pub fn miss(&mut self, node: NodeId, now: Instant) {
        let (gap, session) = (self.repeat_gap(), self.session(node));
        let may_open = self
            .crowd()
            .zip(session)
            .is_some_and(|(crowd, session)| session.window.is_worth_a_hail(crowd, now));
        if gap.is_zero() {
            self.want(node, now);
        } else if may_open {
            self.hail(node, now, |_| true);
        } else if session.is_none_or(|it| it.status_at < Some(now - gap)) {
            self.hail(node, now, |contact| contact.may_repeat(gap, now));
        }
    }

    /// Sends this node's status to those in touch that lack it. Outside the pool, that may have to wait.
    pub(super) fn tell_status(&mut self, now: Instant) {
        let gap = self.repeat_gap();
        self.owes_status = self.status_paid_at - now > gap * (BROADCASTS_AT_ONCE - 1);
        let mut strangers = 0;
        for &node in &self.in_touch {
            let peer = self.peers.get_mut(&node).expect("it is in touch");
            if peer.is_in_touch(now)
                && peer.told != self.status_version
                && (peer.shares_group || !self.owes_status)
            {
                strangers += u32::from(!peer.shares_group && !peer.announce);
                peer.announce(node, &mut self.unsent);
            }
        }
        let cost = gap * strangers / self.peers.len().max(1) as u32;
        self.status_paid_at = self.status_paid_at.max(now) + cost;
    }
}
