//! Few peers hear a node's beats, so one of them tells all other members when those stop. That is a pool
//! mate, or else the neighbour that first misses a beat.
//!
//! A report is a hint: its receivers greet that node before they give it more work. Silence is measured
//! against another peer's envelope, less that one's delay, so a network that slows down causes none.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use super::{NEIGHBOUR_TICKS, Peers};
use crate::config::TICK;
use crate::wire::MembershipMessage;

/// With a tick for the next witness, this stays within the 300 ms after which a frozen node gets no call.
const REPORT_AFTER: Duration = Duration::from_millis(175);
/// Some neighbour is due a beat on each tick. It waits until a pool mate's report would have come.
const NEIGHBOUR_REPORTS_AFTER: Duration = TICK.saturating_mul(NEIGHBOUR_TICKS as u32 + 3);
/// A node whose own tick is this late may have envelopes that it has yet to read.
const STALL_MIN: Duration = Duration::from_millis(25);
/// However often its mates stall, a node spends one envelope in this time on reports.
const ENVELOPE_GAP: Duration = Duration::from_millis(25);
const REPORTS_AT_ONCE: u32 = 3;

#[derive(Default)]
pub(super) struct Reports {
    /// Each pool mate, with the nodes of its groups that come between it and this one in the ring of IDs.
    /// The first of them that is heard reports it.
    pub wards: Vec<(NodeId, Vec<NodeId>)>,
    /// Those that are no pool mates.
    pub neighbours: Vec<NodeId>,
    ticked_at: Instant,
    stalled_at: Instant,
    /// When the reports so far are paid for.
    paid_at: Instant,
}

impl Reports {
    fn is_stalled(&self, now: Instant) -> bool {
        now - self.ticked_at > TICK + STALL_MIN
    }

    pub fn tick(&mut self, now: Instant) {
        if self.is_stalled(now) {
            self.stalled_at = now;
        }
        self.ticked_at = now;
    }
}

impl Peers {
    /// A beating peer's envelope has come, which would have come at `witnessed` without any delay.
    pub(super) fn report_silence(&mut self, witnessed: Instant, now: Instant) {
        let cost = ENVELOPE_GAP * self.peers.len() as u32;
        let reports = &self.reports;
        if reports.is_stalled(now) || reports.paid_at - now > cost * (REPORTS_AT_ONCE - 1) {
            return;
        }
        let is_silent = |node: &NodeId| {
            self.session(*node).is_none_or(|session| {
                // An echo waits for a beat each way.
                let last = session.heard_at.min(session.echoed_at + 2 * TICK + (now - witnessed));
                witnessed - last.max(reports.stalled_at) >= REPORT_AFTER
            })
        };
        let is_news = |node: NodeId| self.session(node).is_some_and(|it| !it.is_reported);
        let is_due = |(ward, between): &&(NodeId, Vec<NodeId>)| {
            is_silent(ward) && is_news(*ward) && between.iter().all(is_silent)
        };
        let is_unreported = |node: &&NodeId| {
            self.session(**node).is_some_and(|session| {
                witnessed - session.heard_at.max(reports.stalled_at) >= NEIGHBOUR_REPORTS_AFTER
                    && self.peers[*node].contact.suspected_at < session.heard_at
                    && !session.is_reported
            })
        };
        let mate = reports.wards.iter().find(is_due).map(|(mate, _)| mate);
        let Some(&ward) = mate.or_else(|| reports.neighbours.iter().find(is_unreported)) else {
            return;
        };
        self.reports.paid_at = self.reports.paid_at.max(now) + cost;
        for (&node, peer) in &mut self.peers {
            if node == ward {
                peer.session.as_mut().expect("it was heard").is_reported = true;
                peer.contact.suspected_at = now;
            } else {
                peer.queue(node, MembershipMessage::Silent(ward).into(), &mut self.unsent);
            }
        }
    }

    pub(super) fn suspect(&mut self, node: NodeId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.contact.suspected_at = now;
        }
    }
}
