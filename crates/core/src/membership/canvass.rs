//! How the only replica of a group learns that its disk is not from before that group was handed over.
//!
//! It has no other replica to ask, but any member may hold a successor. So its node waits until each of them has shown a map
//! that is no newer than its own. The store then keeps that finding for as long as it is witnessed.
//!
//! That proves something only because the root plans every handover, and so some of its other replicas would know. A root that
//! is this node alone can invite members and hand over to them while all others sleep. Then only the operator ends the wait.

use std::collections::BTreeSet;

use torpor_model::api::Membership;
use torpor_state::disk::{GroupWrite, Trust, Write};
use torpor_state::map::{GroupId, NodeId};

use crate::io::Io;

pub(crate) enum Canvass {
    Open { heard: BTreeSet<NodeId> },
    Ended,
    Stored,
}

impl Canvass {
    /// `trust` is the store's in [`GroupId::CANVASS`].
    pub fn new(trust: Trust) -> Canvass {
        match trust {
            Trust::Whole => Canvass::Stored,
            _ => Canvass::Open { heard: BTreeSet::new() },
        }
    }

    pub fn end(&mut self) {
        if let Canvass::Open { .. } = self {
            *self = Canvass::Ended;
        }
    }

    pub fn is_unstored(&self) -> bool {
        matches!(self, Canvass::Ended)
    }

    pub fn store_with(&mut self, write: &mut Write) {
        if self.is_unstored() {
            let mark = GroupWrite { whole: true, ..GroupWrite::default() };
            write.groups.insert(GroupId::CANVASS, mark);
            *self = Canvass::Stored;
        }
    }
}

impl Io {
    /// A member that is being removed, or that a recovery has shut out, never gets another group.
    pub fn uncanvassed(&self) -> Vec<NodeId> {
        let Canvass::Open { heard } = &self.gossip.canvass else { return Vec::new() };
        let map = &self.config.map;
        let notice = self.history.notices.get(map.recovery_epoch());
        let may_succeed = map.seats.iter().filter(|(node, seat)| {
            seat.membership != Membership::Leaving
                && !notice.is_some_and(|it| it.absent.contains(node))
        });
        let nodes = may_succeed.map(|(node, _)| *node);
        nodes.filter(|node| *node != self.config.node && !heard.contains(node)).collect()
    }

    /// Returns whether it has ended. Until then it must be called on every tick.
    pub fn canvass(&mut self) -> bool {
        let would_know = self.config.map.root.replicas != [self.config.node];
        for node in self.uncanvassed() {
            let theirs = self.peers.peer_status(node, self.now).map(|it| it.map);
            let has_no_news = theirs.is_some_and(|it| it <= self.config.map.version());
            match &mut self.gossip.canvass {
                Canvass::Open { heard } if has_no_news && would_know => _ = heard.insert(node),
                _ => self.peers.want(node, self.now),
            }
        }
        let has_ended = self.uncanvassed().is_empty();
        if has_ended {
            self.gossip.canvass.end();
        }
        has_ended
    }
}
