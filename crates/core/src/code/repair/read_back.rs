//! Reading a whole disk before a move leans on it.
//!
//! Damage that nothing has read counts as a copy, and a group outlives that on fewer than a quorum of its
//! disks. A move that lowers the quorum could leave the damaged disks a quorum, or the only copies. So the
//! successors' replicas first read all their rows and code, while the others can still mend them. That includes
//! those that are new to the group, which may have had its code for another.
//!
//! A node stops at damaged rows. If the replicas that leave are down and its group cannot spare it, it reads
//! only where it may hold the only copy. One that stays and is down excuses nobody, as its own reading may have
//! stopped it. A reading that has begun may yet stop the node, so it holds up such moves until it ends.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::{ClusterMap, Move, NodeId};

use super::CodeEffect;
use crate::event::Effect;
use crate::io::Io;

/// One reading serves for moves that follow each other this closely.
const LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) enum ReadBack {
    #[default]
    Unread,
    Reading,
    Read {
        until: Instant,
    },
}

/// How many replicas each successor has that this node is a replica of.
fn sizes_kept(planned: &Move, node: NodeId) -> impl Iterator<Item = usize> {
    let own = planned.successors.iter().filter(move |it| it.replicas.contains(&node));
    own.map(|successor| successor.replicas.len())
}

fn lowers_quorum(planned: &Move, map: &ClusterMap, node: NodeId) -> bool {
    sizes_kept(planned, node).any(|size| size / 2 + 1 < map.quorum(planned.from))
}

fn leans_on_this_disk(planned: &Move, io: &Io) -> bool {
    let (map, node) = (&io.config.map, io.config.node);
    let quorum = map.quorum(planned.from);
    let counts =
        |it: NodeId| planned.nodes().any(|stays| stays == it) || io.peers.is_present(it, io.now);
    let others = map.replicas(planned.from).iter().filter(|it| **it != node && counts(**it));
    let is_spare = others.count() >= quorum;
    sizes_kept(planned, node).any(|size| size < quorum)
        || (is_spare && lowers_quorum(planned, map, node))
}

impl ReadBack {
    pub fn holds_up(&self, planned: &Move, io: &Io) -> bool {
        match self {
            ReadBack::Unread => leans_on_this_disk(planned, io),
            ReadBack::Reading => lowers_quorum(planned, &io.config.map, io.config.node),
            ReadBack::Read { .. } => false,
        }
    }

    pub(super) fn tick(&mut self, io: &mut Io) {
        let is_needed = io.config.map.open_moves().any(|it| leans_on_this_disk(it, io));
        match self {
            ReadBack::Unread if is_needed => {
                io.effects.push(Effect::Code(CodeEffect::ReadBack));
                *self = ReadBack::Reading;
            }
            ReadBack::Read { until } if is_needed => *until = io.now + LASTS,
            ReadBack::Read { until } if io.now >= *until => *self = ReadBack::Unread,
            _ => {}
        }
    }

    pub(super) fn end(&mut self, now: Instant) {
        *self = ReadBack::Read { until: now + LASTS };
    }
}
