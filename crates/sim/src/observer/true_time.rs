//! While most wall clocks are right, nothing that goes by them is early, and no bill has a wrong day.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_model::tenant::Day;
use torpor_model::{Instant, WallInterval};
use torpor_state::map::{ClusterMap, NodeId};

use crate::clock::true_unix_ms;
use crate::dice::ms;
use crate::world::{World, failure};

/// A silent node's clock is counted on by another machine's, which drifts.
const AHEAD_MS_MAX: u64 = 1000;

/// The replicas that any group has had.
#[derive(Default)]
pub struct Voters(BTreeSet<Vec<NodeId>>);

impl Voters {
    pub(super) fn add(&mut self, map: &ClusterMap) {
        self.0.extend(map.groups().map(|group| map.replicas(group).to_vec()));
    }
}

impl World {
    /// In every group, and for the whole run so far.
    pub fn most_clocks_were_right(&self) -> bool {
        let has_jumped = |node: &NodeId| self.machines[*node].clock.has_jumped();
        let wrong = self.machines.0.iter().filter(|it| it.clock.has_jumped()).count();
        // A group with fewer than three replicas counts the other members too, of which it may hear any.
        self.observer.voters.0.iter().all(|replicas| {
            2 * replicas.iter().filter(|it| has_jumped(it)).count() < replicas.len()
                && (replicas.len() >= 3 || wrong <= 1)
        })
    }

    /// A wait of this `length` began no earlier than `start`, and was over at `end`.
    pub fn has_ended_early(&self, start: Instant, length: Duration, end: Instant) -> bool {
        /// A wall clock is read once in a tick, and the machine's clock, which drifts, counts from there.
        const CLOCK_ERROR: Duration = ms(5);
        end + CLOCK_ERROR < start + length && self.most_clocks_were_right()
    }

    pub fn is_wrong_day(&self, day: Day) -> bool {
        let [first, last] = [Instant(0), self.now].map(|it| Day::at(ms(true_unix_ms(it))));
        !(first..=last).contains(&day) && self.most_clocks_were_right()
    }

    /// The node's stored logs expire by it.
    pub(super) fn observe_present(&mut self, node: NodeId, present: WallInterval) {
        if present.has_passed(true_unix_ms(self.now) + AHEAD_MS_MAX)
            && self.most_clocks_were_right()
        {
            self.add_failure(failure("LogsExpireEarly", format_args!("{node:?} has {present:?}")));
        }
    }
}
