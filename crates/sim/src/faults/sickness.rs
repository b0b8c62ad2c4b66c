//! Faults that leave a machine half working: a slow disk, lost packets, stolen cores, and one broken link.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use super::Fault;
use crate::dice::{Dice, ms, secs};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::world::World;

/// A node takes about half of this to be sure that it is sick.
const SPAN_MIN: Duration = secs(3);
const THROTTLE_PERIOD: Duration = ms(100);
/// TCP's least timeout. A packet that follows a lost one has that sent again sooner.
const RETRANSMIT_AFTER: Duration = ms(200);
const RETRANSMITS_MAX: u32 = 5;

/// Of a node's packets, both ways.
#[derive(Clone, Copy)]
pub struct Loss {
    pub percent: u32,
    pub until: Instant,
}

impl Loss {
    /// How long a connection takes to get one envelope across.
    pub fn delay(self, dice: &mut Dice, now: Instant) -> Duration {
        if now >= self.until || !dice.percent(self.percent) {
            return Duration::ZERO;
        }
        let repeats = (0..RETRANSMITS_MAX).take_while(|_| dice.percent(self.percent)).count();
        dice.between(ms(10), RETRANSMIT_AFTER) + RETRANSMIT_AFTER * ((1 << repeats) - 1)
    }
}

impl World {
    pub(super) fn sicken(&mut self, fault: Fault, node: NodeId, span: Duration) -> bool {
        let until = self.now + span.max(SPAN_MIN);
        if !self.admits_sickness(fault, node, until) {
            return false;
        }
        match fault {
            Fault::SickDisk => {
                self.machines[node].disk_lag = Lag { by: self.dice.scale(ms(30), ms(400)), until }
            }
            Fault::LossyNode => {
                let percent = self.dice.pick(&[10, 30]);
                self.network.losses.insert(node, Loss { percent, until });
            }
            Fault::Throttle => {
                self.faults.throttled.insert(node, until);
                self.throttle(node);
            }
            Fault::BrokenLink => {
                let others: Vec<_> = self.nodes().filter(|other| *other != node).collect();
                let Some(peer) = self.dice.choose(&others) else { return false };
                let mut ends = [node, peer].map(|it| [it].into());
                self.dice.shuffle(&mut ends);
                let ([from, to], [both_ways, holds]) =
                    (ends, [60, 50].map(|it| self.dice.percent(it)));
                self.break_links(
                    Barrier { from, to, both_ways, lane: None, holds },
                    until - self.now,
                );
            }
            _ => unreachable!("{fault:?} is no sickness"),
        }
        true
    }

    /// As a quota of a third does to a busy machine.
    fn throttle(&mut self, node: NodeId) {
        if self.faults.throttled.get(&node).is_some_and(|until| self.now < *until) {
            self.freeze(node, THROTTLE_PERIOD * 2 / 3, true);
            self.after(THROTTLE_PERIOD, move |world| world.throttle(node));
        }
    }
}
