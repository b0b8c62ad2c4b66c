//! What other members say of themselves and of the map.

use std::collections::BTreeSet;

use torpor_state::map::NodeId;
use torpor_state::planted::Bug;

use crate::config::Config;
use crate::membership::peers::LinkChange;
use crate::node::Node;
use crate::telemetry::note::Note;
use crate::wire::MembershipMessage;

impl Node {
    /// The driver has much left to send these peers on the lane for calls. Until the next call of this, the node
    /// gives them no new call and takes none from them, so that the calls under way lose no envelope.
    pub fn note_filled_links(&mut self, peers: &BTreeSet<NodeId>) {
        if self.io.peers.filled != *peers {
            self.io.peers.filled.clone_from(peers);
        }
    }

    /// A driver says so of each envelope that it drops. On a detour, those are only calls and the link's tests.
    pub(in crate::node) fn link_broke(&mut self, peer: NodeId) {
        let is_relayed = self.io.peers.has_relay(peer);
        if !is_relayed || self.io.planted(Bug::DropsEndSessions) {
            self.channels.subscribers.link_broke(peer);
        }
        if !is_relayed {
            self.io.peers.link_broke(peer, self.io.now);
        }
        self.give_up_calls(peer);
    }

    fn give_up_calls(&mut self, peer: NodeId) {
        self.entry.recall_from(peer, &mut self.io);
        self.end_calls_with(peer);
    }

    pub(in crate::node) fn tick_links(&mut self) {
        if self.io.planted(Bug::NoDetour) {
            return;
        }
        let Config { map, planted, .. } = &self.io.config;
        for (peer, change) in self.io.peers.tick_links(map, *planted, self.io.now) {
            match change {
                LinkChange::Unsteady => self.io.note(Note::LinkDetoured, None),
                // The peer stays present, so nothing else would end the calls that wait on the link.
                LinkChange::Down => {
                    self.io.note(Note::LinkDetoured, None);
                    self.give_up_calls(peer);
                    self.channels.subscribers.renew_with(peer);
                }
                LinkChange::Mended => {}
            }
        }
    }

    pub(super) fn receive_membership(&mut self, from: NodeId, message: MembershipMessage) {
        let io = &mut self.io;
        match message {
            MembershipMessage::PeerStatus(_) | MembershipMessage::Silent(_) => {
                unreachable!("the peer table keeps these")
            }
            MembershipMessage::Leaving => self.say_farewell(from),
            MembershipMessage::Farewell { stopping } => {
                _ = io.stopping.farewells.insert(from, stopping)
            }
            MembershipMessage::CheckClock => io.send_aside(from, MembershipMessage::ClockChecked),
            MembershipMessage::ClockChecked => io.peers.link_answered(from, io.now),
            MembershipMessage::RelayTo(to, relayed) => io.peers.pass_on(from, to, relayed, io.now),
            MembershipMessage::RelayedFrom(sender, relayed) => {
                if let Some(envelope) = io.peers.unwrap((sender, from), relayed, io.now) {
                    self.open_from_any_way(sender, envelope);
                }
            }
            MembershipMessage::PullMap => io.serve_map(from),
            MembershipMessage::Map(map) => io.gossip.learn(&map),
            MembershipMessage::WallClock(unix) => {
                io.wall_clocks.set(from, unix, io.peers.transit_max(from), io.now)
            }
        }
    }
}
