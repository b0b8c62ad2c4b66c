//! What traffic costs a machine. Without a cost, no load could make a simulated network any slower.
//!
//! Each machine has one processor, which takes packets and its core's events in order. A packet waits
//! for it on the way out and on the way in. The control lane pays but does not wait, because a real node
//! gives it a thread of its own, unless the machine has one queue for all packets.

use std::time::Duration;

use torpor_core::wire::Lane;
use torpor_state::map::NodeId;

use crate::dice::{Dice, ms, secs, us};
use crate::rare::Rare;
use crate::world::World;

#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// For each envelope that is sent or received. None is ever merged with another, as between the
    /// sparse pairs of a large cluster.
    pub packet: Duration,
    pub kib: Duration,
    pub event: Duration,
    /// A packet that would wait for longer is lost.
    pub backlog_max: Duration,
    pub has_one_queue: bool,
}

impl Capacity {
    pub const UNLIMITED: Capacity = Capacity {
        packet: Duration::ZERO,
        kib: Duration::ZERO,
        event: Duration::ZERO,
        backlog_max: Duration::MAX,
        has_one_queue: false,
    };

    /// About a two-core machine whose traffic passes through a tunnel.
    pub const SMALL: Capacity = Capacity {
        packet: us(230),
        kib: us(10),
        event: us(10),
        backlog_max: secs(10),
        has_one_queue: false,
    };

    /// The same, if the tunnel is what it waits for. That knows no lanes.
    pub const TUNNELLED: Capacity = Capacity { has_one_queue: true, ..Capacity::SMALL };

    pub fn draw(dice: &mut Dice) -> Capacity {
        let backlog_max = dice.pick(&[ms(20), ms(300), secs(10)]);
        dice.weighted(&[(4, Capacity::UNLIMITED), (1, Capacity { backlog_max, ..Capacity::SMALL })])
    }
}

impl World {
    pub fn pay_for_event(&mut self, node: NodeId) {
        self.occupy(node, self.setup.capacity.event);
    }

    /// Returns how long the packet waits, or none if it is lost.
    pub fn pay_for_packet(&mut self, node: NodeId, lane: Lane, bytes: usize) -> Option<Duration> {
        let Capacity { packet, kib, backlog_max, has_one_queue, .. } = self.setup.capacity;
        let waits = has_one_queue || lane != Lane::Control;
        if waits && self.machines[node].busy_until - self.now > backlog_max {
            self.reach(Rare::BacklogOverflowed);
            return None;
        }
        let wait = self.occupy(node, packet + kib * bytes as u32 / 1024);
        Some(if waits { wait } else { Duration::ZERO })
    }

    fn occupy(&mut self, node: NodeId, cost: Duration) -> Duration {
        let cost = cost + cost * self.machines[node].slower_percent / 100;
        let busy_until = &mut self.machines[node].busy_until;
        *busy_until = self.now.max(*busy_until) + cost;
        *busy_until - self.now
    }
}
