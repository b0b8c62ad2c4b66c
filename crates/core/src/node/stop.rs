//! Stopping without a failed call.
//!
//! ```text
//! announced ──► closed ──► idle ──► leases given back ──► left
//! ```
//!
//! Once announced, the node offers no shard and steps down wherever it leads, but still votes, renews
//! its leases and forwards its own clients' calls. Each peer says farewell when it waits for no result
//! from here, and sends no call after that. All of this only saves time: a node may die at any point.
//!
//! Nodes that stop together keep each other's quorums: a stopping peer says farewell only once all its
//! calls have ended, and what it said before it began to stop no longer counts.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::api::Membership;
use torpor_state::map::NodeId;

use super::Node;
use super::leaving::Leaving;
use crate::config::{LEASE, TICK};
use crate::event::Stop;
use crate::telemetry::note::Note;
use crate::wire::MembershipMessage;

/// How long an idle node waits for what needs a leader or a successor, of which there may be none.
const COURTESY: Duration = LEASE;

#[derive(Default)]
pub(crate) struct Stopping {
    pub since: Option<Instant>,
    /// No more calls come from this node's clients.
    pub closed: bool,
    /// Each with whether that peer was stopping when it said so.
    pub farewells: BTreeMap<NodeId, bool>,
    /// Of a drain or a removal, which the process outlives.
    pub leaving: Option<Leaving>,
    idle_since: Option<Instant>,
    given_back_at: Option<Instant>,
}

impl Stopping {
    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    fn advance(&mut self, to: Stop, now: Instant) {
        if self.since.is_none() {
            self.farewells.clear();
        }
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

    pub(super) fn advance_stop(&mut self, to: Stop) {
        let io = &mut self.io;
        let would_wait = |group| {
            let replicas = io.config.map.replicas(group);
            let silent = replicas.iter().filter(|it| !io.peers.is_linked(**it, io.now)).count();
            // The others are then no quorum that could vouch for its disk, and too few for a roll call.
            silent >= (replicas.len() / 2).max(1)
        };
        if !io.stopping.has_begun() && io.config.map.groups_of(io.config.node).any(would_wait) {
            io.note(Note::RebootWouldWait, None);
        }
        io.stopping.advance(to, io.now);
    }

    pub(super) fn tick_stop(&mut self) {
        if !self.io.stopping.has_begun() {
            return;
        }
        let (has_finished, now, io) = (self.has_finished_calls(), self.io.now, &mut self.io);
        let (map, node) = (io.config.map.clone(), io.config.node);
        let peers = || map.members.iter().map(|it| it.id).filter(|it| *it != node);
        // A guest may yet need any shard, and only peers that are in touch wait for a farewell.
        if !has_finished && peers().any(|peer| io.peers.is_stopping(peer, now)) {
            peers().for_each(|peer| _ = io.peers.greet(peer, now));
        }
        let has_farewells = self.ask_for_farewells(|said, is_stopping| said >= is_stopping);
        let is_idle = has_finished && has_farewells;
        let idle_since = &mut self.io.stopping.idle_since;
        *idle_since = idle_since.or(Some(now)).filter(|_| is_idle);
        if idle_since.is_some_and(|since| now - since >= COURTESY || self.owes_nothing()) {
            self.io.stopping.given_back_at.get_or_insert(now);
            self.leases.give_back(&mut self.io);
        }
    }

    /// Returns whether each peer that may call has said one that `counts`, by whether it was stopping then and is now.
    pub(super) fn ask_for_farewells(&mut self, counts: fn(bool, bool) -> bool) -> bool {
        let (now, io) = (self.io.now, &mut self.io);
        let is_unheard = |peer: &NodeId| {
            let said = io.stopping.farewells.get(peer);
            *peer != io.config.node
                && io.peers.may_call(*peer, now)
                && !said.is_some_and(|said| counts(*said, io.peers.is_stopping(*peer, now)))
        };
        let peers = io.config.map.members.iter().map(|it| it.id);
        let unheard: Vec<_> = peers.filter(is_unheard).collect();
        for &peer in &unheard {
            io.peers.want(peer, now);
            io.send(peer, MembershipMessage::Leaving);
        }
        unheard.is_empty()
    }

    pub(super) fn say_farewell(&mut self, peer: NodeId) {
        let map = self.io.gossip.known();
        let is_let_go =
            map.seats.get(&peer).is_some_and(|it| it.membership >= Membership::Draining)
                && map.followed_by(peer).next().is_none();
        let knows = is_let_go || self.io.peers.is_stopping(peer, self.io.now);
        let stopping = self.io.stopping.has_begun();
        let needs_quorum = stopping && !self.has_finished_calls();
        if knows && !needs_quorum && !self.entry.has_calls_at(peer) {
            self.io.send(peer, MembershipMessage::Farewell { stopping });
        }
    }

    fn has_finished_calls(&self) -> bool {
        self.io.stopping.closed && !self.has_calls_from_before(Instant::NEVER)
    }

    fn owes_nothing(&self) -> bool {
        self.groups
            .values()
            .all(|group| !group.replica.leads() || group.next_leader(&self.io).is_none())
            && self.leases.sublessor.len() == 0
            && self.io.accounts.are_settled()
    }
}
