//! What nodes say of their health, against what was done to them.
//!
//! Any other fault can make a node look sick, or keep it from handing over. So these rules hold only in runs
//! that have no others, and one sickness at a time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use torpor_core::wire::PeerStatus;
use torpor_model::Instant;
use torpor_state::map::{GroupId, NodeId};

use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::world::World;

/// How long a sickness shows after its end: in a slow sync, a late packet, and what a node has measured.
const AFTERMATH: Duration = secs(7);
/// A heavy loss of packets can take this long to let a handover through.
const HANDOVER_MAX: Duration = secs(8);
/// Ten seconds on a clock that runs fast.
const PROBATION_MIN: Duration = ms(9500);

#[derive(Default)]
pub struct Health {
    /// The latest sickness, with its node and its time.
    struck: Option<(Fault, NodeId, Range<Instant>)>,
    sick_since: BTreeMap<NodeId, Instant>,
    /// Since when a sick node has led a group in a term.
    led_since: BTreeMap<(GroupId, u64), Instant>,
}

impl World {
    fn judges_health(&self) -> bool {
        self.setup.judges_health && !self.winding_down
    }

    /// Whether the last sickness is forgotten, in a run that is judged.
    pub fn is_healthy(&self) -> bool {
        let Health { struck, sick_since, .. } = &self.observer.health;
        sick_since.is_empty() && struck.as_ref().is_none_or(|it| self.now >= it.2.end + AFTERMATH)
    }

    pub fn admits_sickness(&mut self, fault: Fault, node: NodeId, until: Instant) -> bool {
        let admits = !self.judges_health() || self.is_healthy();
        if admits {
            self.observer.health.struck = Some((fault, node, self.now..until));
        }
        admits
    }

    pub(super) fn observe_health(&mut self, node: NodeId, peer_status: &PeerStatus) {
        if !self.judges_health() {
            return;
        }
        let (now, health) = (self.now, &mut self.observer.health);
        let Some(sickness) = peer_status.sick else {
            if health.sick_since.remove(&node).is_some_and(|since| now - since < PROBATION_MIN) {
                self.fail("Flapped", format_args!("n{} is well again too soon", node.0));
            }
            return;
        };
        let has_cause = health.struck.as_ref().is_some_and(|(fault, struck, time)| {
            let is_own = matches!(fault, Fault::SickDisk | Fault::LossyNode | Fault::Throttle);
            is_own && *struck == node && now < time.end + AFTERMATH
        });
        let is_new = *health.sick_since.entry(node).or_insert(now) == now;
        let led_since =
            peer_status.leads.iter().map(|it| *health.led_since.entry(*it).or_insert(now));
        if led_since.min().is_some_and(|since| now - since > HANDOVER_MAX) {
            self.fail("SickNodeLeads", format_args!("n{} leads {:?}", node.0, peer_status.leads));
        }
        if is_new && !has_cause {
            self.fail("WronglySick", format_args!("n{} blames its {sickness:?}", node.0));
        }
    }

    pub(super) fn observe_lapse(&mut self, node: NodeId) {
        let is_for_link = |(fault, _, time): &(_, _, Range<Instant>)| {
            *fault == Fault::BrokenLink && time.contains(&self.now)
        };
        if self.judges_health()
            && self.machines.0.len() > 2
            && self.observer.health.struck.as_ref().is_some_and(is_for_link)
        {
            self.fail("StoppedByLink", format_args!("n{} loses a lease to one link", node.0));
        }
    }
}
