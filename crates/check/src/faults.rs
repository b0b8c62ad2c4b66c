//! The injected faults, by node.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;

use crate::history::{Fault, FaultKind, Node, Record};

pub struct Faults(BTreeMap<Node, Vec<Fault>>);

impl Faults {
    pub fn new(history: &[Record]) -> Self {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for record in history {
            if let Record::Fault(fault) = record {
                by_node.entry(fault.node).or_default().push(*fault);
            }
        }
        Faults(by_node)
    }

    pub fn all(&self) -> impl Iterator<Item = &Fault> {
        self.0.values().flatten()
    }

    pub fn of(&self, node: Node) -> impl Iterator<Item = &Fault> {
        self.0.get(&node).into_iter().flatten()
    }
}

impl Fault {
    /// Whether it stopped a clock which has since run for at most `span` until `time`.
    pub(crate) fn stopped_clock_within(&self, span: Duration, time: Instant) -> bool {
        self.kind == FaultKind::ClockStopped && self.start <= time && time <= self.end + span
    }

    /// Only this part of it can count against a node.
    pub(crate) fn certain(&self) -> [Instant; 2] {
        self.in_force.unwrap_or([self.start, self.end])
    }

    /// For how much of the time from `start` to `end` it was certainly in force.
    pub(crate) fn overlap(&self, start: Instant, end: Instant) -> Duration {
        let [from, until] = self.certain();
        end.min(until) - start.max(from)
    }

    pub(crate) fn touches(&self, start: Instant, end: Instant) -> bool {
        self.start <= end && start <= self.end
    }
}
