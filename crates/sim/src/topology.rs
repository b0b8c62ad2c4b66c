//! Where the nodes stand: their machines, the distances between their zones, and their uplinks.
//!
//! None of it is a fault, so none of it ever heals.

use std::time::Duration;

use torpor_state::map::{Member, NodeId};

use crate::churn;
use crate::dice::{Dice, ms};

const ZONES: u16 = 3;
/// In bytes a second.
pub const MBIT: u64 = 125_000;

#[derive(Clone, Copy, Debug)]
pub struct Topology {
    pub nodes_per_machine: u16,
    /// For each zone, between the other two.
    pub round_trips: [Duration; ZONES as usize],
    /// The bytes a second that a machine can send. All its envelopes wait in one queue, heartbeats too.
    pub uplink: Option<u64>,
}

impl Topology {
    /// Each node has a machine of its own, next to all the others.
    pub const RACK: Topology =
        Topology { nodes_per_machine: 1, round_trips: [Duration::ZERO; _], uplink: None };

    pub fn draw(dice: &mut Dice) -> Topology {
        let farthest = dice.pick(&[ms(0), ms(30), ms(150), ms(220), ms(300), ms(300)]);
        let nearest = dice.pick(&[farthest / 10, farthest]);
        let mut round_trips = [farthest, farthest, nearest];
        dice.shuffle(&mut round_trips);
        Topology {
            nodes_per_machine: dice.pick(&[1, 2, 4]),
            round_trips,
            uplink: dice.pick(&[None, Some(100 * MBIT), Some(1000 * MBIT)]),
        }
    }

    /// A machine goes by its first node.
    pub fn machine_of(&self, node: NodeId) -> NodeId {
        NodeId(node.0 - (node.0 - 1) / ZONES % self.nodes_per_machine * ZONES)
    }

    pub fn member(&self, number: usize) -> Member {
        let member = churn::member(number);
        let machine = self.machine_of(member.id).0;
        Member { peer: format!("n{machine}:{}", 1 + member.id.0 - machine), ..member }
    }

    /// One way.
    pub fn distance(&self, from: NodeId, to: NodeId) -> Duration {
        match [from, to].map(|node| node.0 % ZONES) {
            [from, to] if from == to => Duration::ZERO,
            [from, to] => self.round_trips[usize::from(ZONES - from - to)] / 2,
        }
    }

    pub fn longest_round_trip(&self) -> Duration {
        self.round_trips.into_iter().max().expect("there are zones")
    }
}
