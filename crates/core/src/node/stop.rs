//! Stopping without a failed call.
//!
//! ```text
//! announced ──► closed ──► idle ──► leases given back ──► left
//! ```
//!
//! Once announced, the node offers no shard and steps down wherever it leads, but still votes, renews
//! its leases and forwards its own clients' calls. Each peer says farewell when it waits for no result
//! from here, and sends no call after that. All of this only saves time: a node may die at any point.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_model::Instant;

use super::Node;
use crate::config::{LEASE, TICK};
use crate::event::Stop;
use crate::map::NodeId;
use crate::wire::Message;

/// How long an idle node waits for what needs a leader or a successor, of which there may be none.
const COURTESY: Duration = LEASE;

#[derive(Default)]
pub(crate) struct Stopping {
    pub since: Option<Instant>,
    /// No more calls come from this node's clients.
    pub closed: bool,
    pub farewells: BTreeSet<NodeId>,
    idle_since: Option<Instant>,
    given_back_at: Option<Instant>,
}

impl Stopping {
    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    pub(super) fn advance(&mut self, to: Stop, now: Instant) {
        self.since.get_or_insert(now);
        self.closed |= to == Stop::Closed;
    }
}

impl Node {
    /// Whether nothing depends on this node any more, apart from its own clients' control requests.
    pub fn has_left(&self) -> bool {
        // Its last words need a moment to reach the leaders.
        self.io.stopping.given_back_at.is_some_and(|at| self.io.now - at >= TICK)
    }

    pub(super) fn tick_stop(&mut self) {
        if !self.io.stopping.has_begun() {
            return;
        }
        let (now, io) = (self.io.now, &mut self.io);
        let peers = io.config.map.members.iter().map(|it| it.id).filter(|it| *it != io.config.node);
        let is_unheard =
            |peer: &NodeId| io.peers.is_linked(*peer, now) && !io.stopping.farewells.contains(peer);
        let unheard: Vec<_> = peers.filter(is_unheard).collect();
        unheard.iter().for_each(|peer| io.send(*peer, Message::Leaving));
        let is_idle = self.has_finished_calls() && unheard.is_empty();
        let idle_since = &mut self.io.stopping.idle_since;
        *idle_since = idle_since.or(Some(now)).filter(|_| is_idle);
        if idle_since.is_some_and(|since| now - since >= COURTESY || self.owes_nothing()) {
            self.io.stopping.given_back_at.get_or_insert(now);
            self.leases.give_back(&mut self.io);
        }
    }

    pub(super) fn say_farewell(&mut self, peer: NodeId) {
        let knows = self.io.peers.advert(peer, self.io.now).is_some_and(|advert| advert.stopping);
        // Nodes that stop together keep each other's quorums until all their calls have ended.
        let needs_quorum = self.io.stopping.has_begun() && !self.has_finished_calls();
        if knows && !needs_quorum && !self.entry.has_calls_at(peer) {
            self.io.send(peer, Message::Farewell);
        }
    }

    fn has_finished_calls(&self) -> bool {
        let mut leaders = self.groups.values().filter_map(|group| group.leader.as_ref());
        self.io.stopping.closed
            && self.entry.len() + self.resolver.len() + self.keyed.len() + self.cells.len() == 0
            && self.io.former_firings.len() == 0
            && leaders.all(|leader| !leader.has_firings())
    }

    fn owes_nothing(&self) -> bool {
        self.groups
            .values()
            .all(|group| !group.replica.leads() || group.successor(&self.io).is_none())
            && self.leases.sublessor.len() == 0
            && self.io.accounts.are_settled()
    }
}
