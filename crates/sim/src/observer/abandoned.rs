//! Whether a holder that starts a guest can have known that its call was given up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::config::LEASE;
use torpor_model::Instant;
use torpor_model::activation::ActivationId;
use torpor_state::map::NodeId;

use super::node_index;
use crate::clock::longest;
use crate::process::STEP_DELAY_MAX;
use crate::scenarios;
use crate::world::World;

/// From a node's reading of a message until its cell host has the order.
const REACTION: Duration = STEP_DELAY_MAX.saturating_mul(2);

#[derive(Default)]
pub struct Abandoned {
    /// For each call: the entry that gave it up, and when its holder read that.
    calls: BTreeMap<u64, (NodeId, Instant)>,
    /// What each node has told its cell hosts to stop.
    pub(super) cancelled: BTreeSet<(NodeId, ActivationId)>,
    /// When each node, or one of its cell hosts, last thawed.
    pub thaws: BTreeMap<NodeId, Instant>,
    /// The history has no stopped clock for a node with every replica. This is when each first heard a peer after its last pause.
    pub lone_pauses: BTreeMap<NodeId, Instant>,
}

impl Abandoned {
    pub fn give_up(&mut self, call: u64, entry: NodeId) {
        self.calls.entry(call).or_insert((entry, Instant::NEVER));
    }

    pub(super) fn read(&mut self, call: u64, now: Instant) {
        self.calls.entry(call).and_modify(|(_, read)| *read = now.min(*read));
    }
}

impl World {
    /// The word is still on its way, and the entry has not been silent for so long that none is needed.
    pub(super) fn is_unwarned(&mut self, holder: NodeId, call: u64, run: ActivationId) -> bool {
        // The step that gives a replay also discards the run, and a freeze can come between the two.
        let is_replayed = |it: &Call| it.id == call && it.answer().is_some_and(|it| it.replayed);
        if self.process(holder).is_cancelling(run) && scenarios::calls(self).any(is_replayed) {
            return true;
        }
        let Abandoned { calls, cancelled, thaws, lone_pauses } = &self.observer.abandoned;
        let is_forwarded = |it: &Call| it.id == call && it.entry != node_index(holder);
        if lone_pauses.get(&holder).is_some_and(|told| self.now - *told <= REACTION)
            && self.may_be_unaware(holder)
            && scenarios::calls(self).any(is_forwarded)
        {
            return true;
        }
        let thawed = thaws.get(&holder).copied().unwrap_or_default();
        if cancelled.contains(&(holder, run)) && self.now <= thawed + REACTION {
            return true;
        }
        let Some(&(entry, read)) = calls.get(&call).filter(|it| it.0 != holder) else {
            return false;
        };
        let able_since = read.max(thawed);
        (self.now <= able_since + REACTION || !self.machines[holder].is_awake())
            && self.process(holder).heard.of(entry) + longest(LEASE) > self.now
    }
}

#[cfg(test)]
mod tests {
    use torpor_check::history::Record;
    use torpor_model::Code;
    use torpor_state::map::Hash;

    use super::*;
    use crate::clients::CallDraft;
    use crate::dice::{Dice, ms, secs};
    use crate::faults::{Ambush, Fault, Moment};
    use crate::rare::{Rare, State};
    use crate::setup::Setup;

    /// The holder freezes `lead_in` after a call was sent, and its link breaks. Returns whether the guest
    /// starts after the call's answer.
    fn starts_late(lead_in: Duration, freeze: Duration, is_refused: bool) -> bool {
        let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        world.setup.evicted_percent = 0;
        let service = world.name_services(1).remove(0);
        world.deploy(&service, None).unwrap();
        let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
        let entry = world.nodes().find(|it| !replicas.contains(it)).unwrap();
        world.run_for(secs(1));
        world.call_until_success(entry, &service).unwrap();
        let holder = world.observer.dispatches.last().unwrap().holder;
        world.hosts(holder).for_each(|host| world.freeze_host(holder, host, lead_in + freeze));
        let answer = world.wait_on(ms(2200).min(lead_in + freeze + ms(300)), |world, then| {
            world.call(entry, CallDraft::plain(&service), then);
            world.run_for(lead_in);
            world.freeze(holder, freeze, true);
            world.break_link(entry, holder);
            if is_refused {
                world.tell_gone(entry, holder);
            }
        });
        assert!(matches!(answer.unwrap().unwrap().code, None | Some(Code::LeaseLost)));
        assert_eq!(world.observer.dispatches.last().unwrap().holder, holder);
        let answered = world.now;
        world.run_for(secs(5));
        world.history.iter().any(|it| matches!(it, Record::Run(run) if run.start > answered))
    }

    #[test]
    fn a_holder_that_was_briefly_frozen_starts_no_call_that_was_given_up() {
        for (lead_in, freeze) in [(5, 195), (0, 195), (5, 1900), (5, 4000)] {
            assert!(!starts_late(ms(lead_in), ms(freeze), false), "frozen for {freeze} ms");
        }
    }

    #[test]
    fn a_run_that_is_discarded_for_a_replay_may_start_while_its_node_is_frozen() {
        let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        world.setup.evicted_percent = 0;
        let service = world.name_services(1).remove(0);
        world.deploy(&service, None).unwrap();
        let holder = world.map.replicas(world.shard_of(&service))[0];
        let key = loop {
            let key = world.new_key();
            if !world.map.shard_at(Hash::of_call(&service, &key)).replicas.contains(&holder) {
                break key;
            }
        };
        let draft = CallDraft { key: Some(key), ..CallDraft::plain(&service) };
        let call = |world: &mut World| {
            let answer =
                world.wait_on(secs(2), |it, then| _ = it.call(holder, draft.clone(), then));
            answer.unwrap().unwrap()
        };
        world.run_for(secs(1));
        assert_eq!(call(&mut world).code, None);
        // An ambush is sprung at half of its chances.
        for _ in 0..10 {
            world.hosts(holder).for_each(|host| world.freeze_host(holder, host, ms(300)));
            let (fault, moment, node) = (Fault::Freeze, Moment::Replies, Some(holder));
            world.faults.lay(Ambush { fault, span: secs(1), moment, after: true, node });
            assert!(call(&mut world).replayed);
            let answered = world.now;
            world.run_for(secs(2));
            let is_late = |it: &Record| matches!(it, Record::Run(run) if run.start > answered);
            assert!(world.history.iter().any(is_late));
        }
        assert!(world.reached.contains_key(&State::Rare(Rare::FrozenBeforeEffect)));
        world.check_history();
        assert_eq!(world.report.failures, []);
    }

    #[test]
    fn a_frozen_holder_whose_connections_are_refused_starts_no_call_that_was_given_up() {
        let starts_late = starts_late(ms(5), ms(195), true);
        torpor_check::expect_failure("it is taken for dead", || assert!(!starts_late));
    }
}
