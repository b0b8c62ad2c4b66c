//! What no node can know: that its machine was paused with its clock, until another machine tells it.
//!
//! The other rules go by true time. These say for how long a paused node may go by the time before.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use torpor_core::config::{CHECK_LASTS, LEASE};
use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::clock::{longest, shortest};
use crate::process::STEP_DELAY_MAX;
use crate::world::World;

impl World {
    /// Those of the node after which it has not run for longer than `span` at `time`, oldest first.
    fn pauses_within(
        &self,
        node: NodeId,
        span: Duration,
        time: Instant,
    ) -> impl Iterator<Item = &Range<Instant>> {
        let pauses = &self.machines[node].pauses;
        pauses.iter().filter(move |pause| {
            let later = pauses.iter().filter(|it| it.start >= pause.end);
            time <= pause.end + span + later.map(|it| it.end.min(time) - it.start).sum::<Duration>()
        })
    }

    /// Whether the node may still believe in a lease from before a pause.
    pub fn may_be_unaware(&self, node: NodeId) -> bool {
        self.pauses_within(node, longest(LEASE), self.now).next().is_some()
    }

    /// How far the node's clock may still be behind because of those pauses.
    pub fn time_unaware_of(&self, node: NodeId) -> Duration {
        self.pauses_within(node, longest(LEASE), self.now).map(|it| it.end - it.start).sum()
    }

    /// The latest that a node can have known the time, for what was `asked` of it, was `ready` later, and
    /// has no second clock in it. It must have heard from another machine since `asked`, and lately.
    pub fn last_check(&self, node: NodeId, asked: Instant, ready: Instant) -> Instant {
        let mut pauses = self.pauses_within(node, longest(CHECK_LASTS) + STEP_DELAY_MAX, ready);
        pauses.find(|pause| asked <= pause.start).map_or(self.now, |pause| pause.start)
    }

    /// The same for what another node `sent`, and its envelope has dated.
    pub fn last_word(&self, node: NodeId, sent: Instant) -> Instant {
        let mut pauses = self.pauses_within(node, Duration::ZERO, sent);
        pauses.next().map_or(self.now, |pause| pause.start.max(sent))
    }

    /// How far each node that is up has moved its clock ahead of its machine's.
    pub fn leaps(&self) -> BTreeMap<NodeId, Duration> {
        let leap = |node| {
            let (process, time) = (self.machines[node].process.as_ref()?, self.clock(node));
            Some((node, process.node.clock(time) - time))
        };
        self.nodes().filter_map(leap).collect()
    }

    /// Since the leaps were `before`, one node was paused for `span`, and has had fresh envelopes since.
    /// Its clock must make up for that, and none that never stood still may move.
    pub fn observe_leaps(
        &mut self,
        before: &BTreeMap<NodeId, Duration>,
        paused: NodeId,
        span: Duration,
    ) {
        for (node, leapt) in self.leaps() {
            let by = leapt - before[&node];
            let may_leap = !self.machines[node].pauses.is_empty();
            let is_right = match self.nodes_beside(paused).any(|it| it == node) {
                true => by >= shortest(span),
                false => may_leap || by.is_zero(),
            };
            if !is_right {
                let detail = format!("n{} leapt {by:?} for {span:?} at n{}", node.0, paused.0);
                self.fail("WrongLeap", detail);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::{Dice, ms, secs};
    use crate::setup::Setup;

    #[test]
    fn a_check_from_before_two_pauses_lasts_only_while_the_node_has_hardly_run() {
        for (between, is_covered) in [(ms(1), true), (2 * CHECK_LASTS, false)] {
            let mut world = World::new(Default::default(), Setup::calm(3), Dice::new(0), None);
            let (node, first) = (NodeId(1), Instant(0) + secs(1));
            let second = first + secs(4) + between;
            world.machines[node].pauses = vec![first..first + secs(4), second..second + secs(4)];
            world.now = second + secs(4);
            let checked = world.last_check(node, Instant(0), world.now);
            assert_eq!(checked, if is_covered { first } else { second });
        }
    }
}
