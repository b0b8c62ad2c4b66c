//! Nodes return after a recovery, and know something that it did not.

use torpor_model::recovery::Disk;

use super::tests::run;
use super::*;
use crate::scenarios::broken_recovery::{expect_latest, run_only};
use crate::scenarios::placement::change_members;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);

fn recover_from(world: &mut World, survivors: &[NodeId]) -> Script<Vec<RecoveryPlan>> {
    run_only(world, &survivors.iter().copied().collect());
    recover(world, Refill::Empty, None)
}

fn start_shut_out(world: &mut World, nodes: &[NodeId]) -> Script {
    nodes.iter().for_each(|node| world.start(*node));
    expect_shut_out(world, &nodes.iter().copied().collect())
}

fn remove(world: &mut World, node: NodeId) -> Script {
    change_members(world, churn::remove(node))?;
    world.wait_until_placed()
}

#[test]
fn of_two_recoveries_that_know_nothing_of_each_other_the_later_stops_the_other() {
    for seed in 0..6 {
        run(seed, 3, |world| {
            let service = prepare(world)?.remove(0);
            recover_from(world, &[N3])?;
            world.deploy(&service, None)?;
            world.wait_until_placed()?;
            assert!(world.map.is_removed(N2));
            recover_from(world, &[N2])?;
            world.deploy(&service, None)?;
            start_shut_out(world, &[N3, N1])?;
            expect_latest(world, N2, &service)
        });
    }
}

#[test]
fn a_quorum_of_later_members_that_a_recovery_shuts_out_loses_nothing() {
    for seed in 0..4 {
        run(seed, 3, |world| {
            let (service, later) = (prepare(world)?.remove(0), [NodeId(4), NodeId(5)]);
            world.stop(N3, FOR_GOOD);
            for (founder, successor) in [N1, N2].into_iter().zip(later) {
                change_members(world, churn::join(successor.0.into()))?;
                world.run_for(secs(15));
                remove(world, founder)?;
            }
            world.deploy(&service, None)?;
            let acknowledged = world.clients.acknowledged.clone();
            recover_from(world, &[N3])?;
            start_shut_out(world, &later)?;

            let plans = recover_from(world, &later)?;
            assert!(plans[0].shut_out && plans[0].groups.is_empty());
            // If the attempt's faults reboot one of the two, nothing but the absent node could vouch for its disk.
            for group in plans.iter().flat_map(|plan| &plan.groups) {
                assert!(group.replicas.iter().any(|it| it.disk == Disk::Unwitnessed), "{group:?}");
            }
            world.clients.acknowledged = acknowledged;
            start_shut_out(world, &[N3])?;
            later.into_iter().try_for_each(|entry| expect_latest(world, entry, &service))
        });
    }
}

#[test]
fn a_removal_that_no_survivor_knew_of_holds() {
    run(0, 5, |world| {
        let removed = NodeId(5);
        prepare(world)?;
        [N3, removed].into_iter().for_each(|node| world.stop(node, FOR_GOOD));
        remove(world, removed)?;
        recover_from(world, &[N3])?;
        start_shut_out(world, &[removed])?;
        assert!(world.map.is_removed(removed));
        Ok(())
    });
}

#[test]
fn a_shard_that_keeps_its_quorum_moves_off_its_silent_replicas_and_loses_nothing() {
    for seed in 0..4 {
        run(seed, 10, |world| {
            let services = prepare(world)?;
            let lost = world.map.replicas(world.shard_of(&services[0])).to_vec();
            let spared = world.map.shards.iter().find(|it| !lost.contains(&it.replicas[0]));
            let absent = [&lost[..3], &spared.expect("there are two pools").replicas[..2]].concat();
            let before = begin(world);
            absent.iter().for_each(|node| world.stop(*node, FOR_GOOD));
            world.shunned.extend(&absent);
            world.run_for(secs(3));
            let plans = recover(world, Refill::Empty, None)?;
            let gap = take_stock(world, before, &plans)?;
            start_shut_out(world, &absent)?;
            world.wait_until_placed()?;
            assert!(absent.iter().all(|node| world.map.is_removed(*node)));
            gap.audit_spared(world)
        });
    }
}

#[test]
fn a_member_that_loses_its_disk_and_its_notices_follows_every_recovery_again() {
    for seed in 0..8 {
        run(seed, 7, |world| {
            let service = prepare(world)?.remove(0);
            recover_from(world, &[N1, N2, N3])?;
            world.deploy(&service, None)?;
            world.wait_until_placed()?;
            world.wait_until_ready()?;
            world.destroy(N2, false);
            world.machines[N2].notices = Default::default();
            world.run_for(secs(1));
            world.wait_until_ready()?;
            expect_latest(world, N2, &service)
        });
    }
}
