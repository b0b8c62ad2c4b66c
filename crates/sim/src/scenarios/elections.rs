//! A shard needs another leader, and that is not easy to see or to get.

use torpor_core::wire::Lane;
use torpor_model::{Instant, ServiceId};
use torpor_state::map::NodeId;

use super::{calls, measure_ms, prepare, succeeded};
use crate::Plan;
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{Dice, ms, secs};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::setup::Setup;
use crate::world::{Script, World};

/// The script gets a service, the leader of its shard, and the other two nodes.
fn holds(mut script: impl FnMut(&mut World, &ServiceId, NodeId, Vec<NodeId>) -> Script) {
    for seed in 0..4 {
        let plan = Plan { seed, ..Plan::default() };
        let mut world = World::new(plan, Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        (world.setup.workload.services, world.setup.workload.timeout) = (1, secs(20));
        let service = prepare(&mut world).unwrap().remove(0);
        let shard = world.shard_of(&service);
        let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard)).unwrap();
        let others = world.nodes().filter(|node| *node != leader).collect();
        script(&mut world, &service, leader, others).and_then(|()| world.audit()).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

#[test]
fn a_leader_that_is_heard_and_whose_appends_cannot_pass_gives_way() {
    holds(|world, service, leader, others| {
        let (entry, start, shard) = (others[0], world.now, world.shard_of(service));
        let (from, to, lane) = ([leader].into(), others.into_iter().collect(), Some(Lane::Log));
        world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(60));
        let writer = CallDraft { target: "/sleep/500/data".into(), ..CallDraft::plain(service) };
        let key = Some(super::far_faults::key_in(world, service, shard));
        world.call(entry, CallDraft { key, ..writer }, Box::new(|_, _| {}));
        world.wait_for("another leader", secs(12), |world| {
            world.leader_of(shard).filter(|it| *it != leader)
        })?;
        world.deploy(service, Some(entry))?;
        measure_ms(world, "until a deploy is acknowledged", world.now - start, secs(30))
    });
}

/// The script gets the leader of a shard that commits for many keys, and that shard's other replicas.
fn under_keyed_load(mut script: impl FnMut(&mut World, NodeId, Vec<NodeId>) -> Script) {
    for (seed, nodes) in (0..12).zip([3, 5, 5].into_iter().cycle()) {
        let plan = Plan { seed, ..Plan::default() };
        let mut world = World::new(plan, Setup::calm(nodes), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        (world.setup.workload.call_gap, world.setup.workload.keyed_percent) = (ms(2), 100);
        let service = prepare(&mut world).unwrap().remove(0);
        world.start_workload(world.now + secs(3));
        let leader = world.leader_of(world.shard_of(&service)).unwrap();
        let others: Vec<_> = world.nodes().filter(|node| *node != leader).collect();
        // That changes which followers are lazy.
        for _ in 0..seed % 4 {
            let frozen = world.dice.pick(&others);
            world.freeze(frozen, ms(50), true);
            world.run_for(ms(200));
        }
        let lead_in = world.dice.between(ms(300), ms(400));
        world.run_for(lead_in);
        script(&mut world, leader, others).and_then(|()| world.audit()).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

/// The groups that `node` leads, each with its term.
fn led_by(world: &World, node: NodeId) -> Vec<(u32, u64)> {
    let replicas = world.status(node).unwrap().replicas;
    replicas.iter().filter(|it| it.leads).map(|it| (it.group, it.term)).collect()
}

#[test]
fn a_killed_leader_is_replaced_without_waiting_for_its_silence() {
    under_keyed_load(|world, leader, others| {
        let (groups, start) = (led_by(world, leader), world.now);
        world.stop(leader, secs(3));
        world.wait_for("new leaders", secs(2), |world| {
            let led: Vec<_> = others.iter().flat_map(|node| led_by(world, *node)).collect();
            groups.iter().all(|(group, term)| led.contains(&(*group, term + 1))).then_some(())
        })?;
        measure_ms(world, "until its groups have leaders", world.now - start, ms(150))
    });
}

#[test]
fn a_minority_that_takes_its_leader_for_gone_deposes_nobody() {
    under_keyed_load(|world, leader, mut others| {
        let before = led_by(world, leader);
        world.dice.shuffle(&mut others);
        others[..others.len() / 2].iter().for_each(|node| world.tell_gone(*node, leader));
        world.run_for(secs(2));
        assert_eq!(led_by(world, leader), before);
        Ok(())
    });
}

#[test]
fn calls_at_the_survivors_outlast_an_election_on_slow_disks() {
    let mut failed = 0;
    holds(|world, service, leader, others| {
        others.iter().try_for_each(|node| world.call_until_success(*node, service))?;
        let (since, lag) = (world.now, Lag { by: ms(500), until: Instant::NEVER });
        world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
        let draft = CallDraft { target: "/sleep/6000".into(), ..CallDraft::plain(service) };
        others.iter().for_each(|node| _ = world.call(*node, draft.clone(), Box::new(|_, _| {})));
        world.run_for(ms(500));
        world.stop(leader, secs(10));
        world.wait_for_answers()?;
        failed += calls(world).filter(|call| call.start >= since && !succeeded(call)).count();
        Ok(())
    });
    assert_eq!(failed, 0);
}
