//! What nodes keep and say of their members.

use torpor_core::control::ControlRequest;
use torpor_model::Instant;
use torpor_model::api::MemberStatus;

use super::tests::run;
use super::*;
use crate::audit::RECOVERY;
use crate::scenarios::broken_recovery::expect_latest;
use crate::scenarios::placement::change_members;
use crate::{Plan, Scenario, churn};

const SEEDS: u64 = 20;

/// What `viewer` says of `node`, by its own map.
fn view(world: &mut World, viewer: NodeId, node: NodeId) -> Option<MemberStatus> {
    let members = world.process(viewer).node.cluster_status().members;
    members.into_iter().find(|member| member.name == churn::member(node.0.into()).name)
}

#[test]
fn a_node_that_knew_of_a_removal_still_does_after_a_power_cut() {
    run(0, 3, |world| {
        let (survivor, removed) = (NodeId(1), NodeId(3));
        prepare(world)?;
        world.stop(removed, FOR_GOOD);
        change_members(world, churn::remove(removed))?;
        world.wait_for("the removal", RECOVERY, |world| {
            view(world, survivor, removed).is_none().then_some(())
        })?;
        world.run_for(ms(200));
        world.nodes().for_each(|node| world.cut_power(node, FOR_GOOD));
        world.start(survivor);
        world.run_for(secs(3));
        assert_eq!(view(world, survivor, removed), None);
        Ok(())
    });
}

#[test]
fn a_member_is_not_drained_because_its_link_broke() {
    run(0, 3, |world| {
        let (viewer, drained) = (NodeId(1), NodeId(3));
        let service = prepare(world)?.remove(0);
        let draft = CallDraft { target: "/sleep/9000/data".into(), ..CallDraft::plain(&service) };
        world.call(drained, draft, Box::new(|_, _| {}));
        change_members(world, churn::drain(drained))?;
        world.wait_for("its groups to move", secs(6), |world| {
            (view(world, viewer, drained)?.groups == 0).then_some(())
        })?;
        world.break_link(viewer, drained);
        for _ in 0..10_000 {
            assert!(!view(world, viewer, drained).is_some_and(|it| it.is_drained()));
            world.run_for(Duration::from_micros(50));
        }
        Ok(())
    });
}

#[test]
fn a_member_is_not_drained_because_the_answering_node_is_cut_off_from_it() {
    let has_waited = run(0, 4, |world| {
        let (viewer, drained) = (NodeId(1), NodeId(4));
        let service = prepare(world)?.remove(0);
        let draft = CallDraft { target: "/sleep/9000/data".into(), ..CallDraft::plain(&service) };
        world.call(drained, draft, Box::new(|_, _| {}));
        let ends = world.now + ms(8800);
        change_members(world, churn::drain(drained))?;
        world.wait_for("its groups to move", secs(5), |world| {
            (view(world, viewer, drained)?.groups == 0).then_some(())
        })?;
        let (from, to) = ([viewer].into(), [drained].into());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, FOR_GOOD);
        let is_drained =
            |world: &mut World| view(world, viewer, drained).is_some_and(|it| it.is_drained());
        world.wait_for("the drain", RECOVERY * 2, |world| is_drained(world).then_some(()))?;
        Ok(world.now >= ends)
    });
    assert!(has_waited);
}

/// Orders `node` to go during long calls, and waits until it has no group. Returns when the calls end.
/// They are in several shards, as a cut ends those whose leader lies beyond it.
fn order_during_call(world: &mut World, node: NodeId, order: ControlRequest) -> Script<Instant> {
    world.setup.workload.services = 12;
    for service in prepare(world)? {
        let draft = CallDraft { target: "/sleep/9000/data".into(), ..CallDraft::plain(&service) };
        world.call(node, draft, Box::new(|_, _| {}));
    }
    let ends = world.now + ms(8800);
    change_members(world, order)?;
    world.wait_for("its groups to move", secs(5), |world| {
        let mut viewers = world.nodes();
        viewers.all(|it| view(world, it, node).is_some_and(|it| it.groups == 0)).then_some(())
    })?;
    Ok(ends)
}

fn cut(world: &mut World, node: NodeId, others: &[NodeId], lasts: Duration) {
    let (from, to) = ([node].into(), others.iter().copied().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, lasts);
}

fn wait_for_drain(world: &mut World, viewer: NodeId, node: NodeId, bound: Duration) -> Script {
    world
        .wait_for("the drain", bound, |world| view(world, viewer, node)?.is_drained().then_some(()))
}

/// The first node is cut off from `others` while it is asked about the drain of the fourth.
fn drain_outlasts_calls(world: &mut World, others: &[NodeId], cut_for: Duration) -> Script {
    let (viewer, drained) = (NodeId(1), NodeId(4));
    let ends = order_during_call(world, drained, churn::drain(drained))?;
    cut(world, viewer, others, cut_for);
    wait_for_drain(world, viewer, drained, RECOVERY * 2)?;
    assert!(world.now >= ends, "seed {}: {:?} early", world.plan.seed, ends - world.now);
    Ok(())
}

#[test]
fn a_drain_waits_for_the_calls_that_outlast_a_cut_from_the_answering_node() {
    for seed in 0..SEEDS {
        run(seed, 4, |world| drain_outlasts_calls(world, &[NodeId(4)], FOR_GOOD));
    }
}

#[test]
fn a_member_is_not_drained_because_the_answering_node_is_cut_off_from_all() {
    for seed in 0..SEEDS {
        run(seed, 4, |world| drain_outlasts_calls(world, &[2, 3, 4].map(NodeId), secs(4)));
    }
}

#[test]
fn a_member_is_not_removed_because_the_root_s_leader_is_cut_off_from_it() {
    for seed in 0..SEEDS {
        run(seed, 4, |world| {
            let removed = NodeId(4);
            let ends = order_during_call(world, removed, churn::remove(removed))?;
            let leader =
                world.wait_for("a leader", secs(2), |it| it.leader_of(it.map.root.group))?;
            cut(world, leader, &[removed], FOR_GOOD);
            // Its reports of usage may have no way to their shard.
            let bound = secs(30) + RECOVERY * 2;
            world.wait_for("the removal", bound, |it| it.map.is_removed(removed).then_some(()))?;
            assert!(world.now >= ends, "seed {}: {:?} early", world.plan.seed, ends - world.now);
            Ok(())
        });
    }
}

#[test]
fn nor_in_a_large_cluster_where_that_leader_is_not_in_touch_with_those_that_hear_it() {
    run(0, 100, |world| {
        let (removed, neighbour) = (NodeId(90), NodeId(91));
        world.setup.workload.services = 1;
        let service = prepare(world)?.remove(0);
        change_members(world, churn::drain(removed))?;
        wait_for_drain(world, removed, removed, RECOVERY * 2)?;
        world.call_until_success(removed, &service)?;
        let draft = CallDraft { target: "/sleep/9000".into(), ..CallDraft::plain(&service) };
        world.call(removed, draft, Box::new(|_, _| {}));
        change_members(world, churn::remove(removed))?;
        world.run_for(secs(1));

        let holders = world.map.replicas(world.shard_of(&service));
        let is_cut = |it: &NodeId| ![removed, neighbour].contains(it) && !holders.contains(it);
        let others: Vec<_> = world.nodes().filter(is_cut).collect();
        assert!(others.contains(&world.leader_of(world.map.root.group).unwrap()));
        cut(world, removed, &others, FOR_GOOD);
        world.run_for(ms(7500));
        assert!(!world.map.is_removed(removed));
        world.stop(removed, FOR_GOOD);
        world.wait_for("the removal", RECOVERY, |it| it.map.is_removed(removed).then_some(()))
    });
}

#[test]
fn the_drain_of_a_member_that_dies_ends_before_its_calls_would_have() {
    for seed in 0..SEEDS {
        run(seed, 4, |world| {
            let (viewer, drained) = (NodeId(1), NodeId(4));
            order_during_call(world, drained, churn::drain(drained))?;
            world.stop(drained, FOR_GOOD);
            wait_for_drain(world, viewer, drained, secs(3))
        });
    }
}

#[test]
fn a_removal_ends_beside_a_stopped_member_and_a_new_one() {
    for seed in 0..12 {
        run(seed, 4, |world| {
            prepare(world)?;
            world.stop(NodeId(4), FOR_GOOD);
            change_members(world, churn::join(5))?;
            world.run_for(secs(world.plan.seed % 2 * 10));
            let removed =
                NodeId(if world.plan.seed < 4 { 4 } else { world.plan.seed as u16 % 3 + 1 });
            change_members(world, churn::remove(removed))?;
            let bound = world.setup.bounds[0].replace_after + RECOVERY * 3;
            let is_removed = |it: &mut World| it.map.is_removed(removed).then_some(());
            if removed != NodeId(1) {
                return world.wait_for("the removal", bound, is_removed);
            }
            // Only the stopped member shares its zone, which no group gives up until the operator does.
            let groups = |it: &World| Vec::from_iter(it.map.groups_of(removed));
            world.run_for(secs(10));
            let kept = groups(world);
            world.run_for(bound);
            assert!(!kept.is_empty() && groups(world) == kept);
            change_members(world, churn::remove(NodeId(4)))?;
            world.wait_for("the removal", RECOVERY * 3, is_removed)
        });
    }
}

#[test]
fn a_disk_from_a_time_of_one_member_serves_its_old_state_only_until_it_hears_the_later_ones() {
    run(0, 1, |world| {
        let (lone, later) = (NodeId(1), [NodeId(2), NodeId(3)]);
        let service = prepare(world)?.remove(0);
        world.copy_disk(lone);
        later.iter().try_for_each(|node| change_members(world, churn::join(node.0.into())))?;
        world.run_for(secs(5));
        world.wait_until_placed()?;
        world.deploy(&service, None)?;

        let (from, to) = ([lone].into(), later.into());
        let cut =
            world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, FOR_GOOD);
        world.excuse_ended_groups();
        world.observer.stranded.insert(lone);
        world.strike(Fault::OldMachine, lone, ms(10));
        world.run_for(secs(10));
        let draft = CallDraft::plain(&service);
        let answer = world.wait_on(RECOVERY, |world, then| _ = world.call(lone, draft, then))?;
        let latest = world.clients.acknowledged[&service];
        assert!(answer.and_then(|it| it.generation).is_some_and(|generation| generation < latest));
        world.lift(cut);
        world.run_for(secs(3));
        expect_latest(world, lone, &service)
    });
}

/// The first node, alone, invites two others that it cannot reach. Returns its service, and how to let it reach them.
fn invite_two(world: &mut World) -> Script<(ServiceId, impl FnOnce(&mut World) + use<>)> {
    let service = prepare(world)?.remove(0);
    let cut = world.raise(around_first(), FOR_GOOD);
    [2, 3].into_iter().try_for_each(|number| {
        let invited = world.ask(Some(NodeId(1)), &churn::join(number))?;
        invited.map(drop).map_err(|it| failure("NoProgress", it))
    })?;
    world.run_for(secs(2));
    Ok((service, move |world: &mut World| world.lift(cut)))
}

fn around_first() -> Barrier {
    let (from, to) = ([NodeId(1)].into(), [NodeId(2), NodeId(3)].into());
    Barrier { from, to, both_ways: true, lane: None, holds: false }
}

fn first_serves(world: &mut World, service: &ServiceId) -> Script<bool> {
    let draft = CallDraft::plain(service);
    let answer = world.wait_on(RECOVERY, |world, then| _ = world.call(NodeId(1), draft, then))?;
    Ok(answer.is_some_and(|it| it.generation.is_some()))
}

#[test]
fn a_lone_disk_that_knows_of_other_members_serves_nothing_until_it_hears_them() {
    for seed in 0..5 {
        run(seed, 1, |world| {
            let (lone, (service, connect)) = (NodeId(1), invite_two(world)?);
            world.copy_disk(lone);
            connect(world);
            world.run_for(secs(5));
            world.wait_until_placed()?;
            world.deploy(&service, None)?;

            let cut = world.raise(around_first(), FOR_GOOD);
            world.strike(Fault::OldMachine, lone, ms(10));
            world.run_for(secs(30));
            assert!(!first_serves(world, &service)?);
            assert!(world.status(lone).unwrap().replicas.iter().all(|it| !it.leads));
            world.lift(cut);
            world.run_for(secs(3));
            expect_latest(world, lone, &service)
        });
    }
}

/// The second member sleeps from the copy on, while later ones take over. Only it hears the old disk.
#[test]
fn a_member_that_missed_the_growth_does_not_vouch_for_a_lone_disk() {
    for seed in 0..4 {
        run(seed, 1, |world| {
            let was_drained = world.plan.seed % 2 == 1;
            let (lone, sleeper, later) = (NodeId(1), NodeId(2), [NodeId(3), NodeId(4)]);
            let apart = |from: &[NodeId], to: &[NodeId]| {
                let [from, to] = [from, to].map(|it| it.iter().copied().collect());
                Barrier { from, to, both_ways: true, lane: None, holds: false }
            };
            let service = prepare(world)?.remove(0);
            if was_drained {
                change_members(world, churn::join(2))?;
                world.run_for(secs(5));
                change_members(world, churn::drain(sleeper))?;
                world.wait_until_placed()?;
            }
            let cut = world.raise(apart(&[lone], &[sleeper]), FOR_GOOD);
            let blind = world.raise(apart(&[sleeper], &later), FOR_GOOD);
            let invite = |world: &mut World, number| {
                let invited = world.ask(Some(lone), &churn::join(number))?;
                invited.map(drop).map_err(|it| failure("NoProgress", it))
            };
            if !was_drained {
                invite(world, 2)?;
            }
            world.run_for(secs(2));
            world.copy_disk(lone);
            [3, 4].into_iter().try_for_each(|number| invite(world, number))?;
            world.wait_for("the growth", RECOVERY * 6, |world| {
                world.map.all().all(|it| it.replicas.len() == 3).then_some(())
            })?;
            world.deploy(&service, Some(lone))?;

            let silence = world.raise(apart(&[lone], &later), FOR_GOOD);
            world.strike(Fault::OldMachine, lone, ms(10));
            world.run_for(secs(1));
            world.lift(cut);
            world.run_for(secs(10));
            assert!(!first_serves(world, &service)?, "drained: {was_drained}");
            [silence, blind].into_iter().for_each(|it| world.lift(it));
            world.run_for(secs(3));
            expect_latest(world, lone, &service)
        });
    }
}

#[test]
fn a_lone_node_waits_for_those_that_it_has_invited_only_once_after_each_boot() {
    run(0, 1, |world| {
        let (lone, (service, connect)) = (NodeId(1), invite_two(world)?);
        let serves_after = |world: &mut World, fault: fn(&mut World, NodeId, Duration)| {
            fault(world, lone, ms(10));
            world.run_for(secs(5));
            first_serves(world, &service)
        };
        assert!(serves_after(world, World::stop)?);
        assert!(!serves_after(world, World::reboot)?);
        let request = ControlRequest::Recover { body: RecoverBody::default(), unix_ms: 0 };
        let plan = world.ask(Some(lone), &request)?;
        assert!(matches!(plan, Ok(ControlReply::Recovery(it)) if !it.groups.is_empty()));
        world.ask(Some(lone), &ControlRequest::TrustDisks(Default::default()))?.unwrap();
        assert!(serves_after(world, World::stop)?);

        assert!(!serves_after(world, World::reboot)?);
        connect(world);
        world.run_for(secs(5));
        assert!(!first_serves(world, &service)?);
        world.ask(Some(lone), &ControlRequest::TrustDisks(Default::default()))?.unwrap();
        world.wait_until_placed()?;
        expect_latest(world, lone, &service)
    });
}

/// Each of `missing` is reached in at least one seed of about eight.
fn assert_reached(scenario: Scenario, nodes: u16, mut missing: Vec<&str>) {
    for seed in 0..100 {
        let plan = Plan { seed, scenario, nodes: Some(nodes), ..Plan::default() };
        let report = crate::run(&plan, None).unwrap();
        assert!(report.held(), "{report}");
        missing.retain(|what| !report.endings.contains_key(&format!("recovery: {what}")));
        if missing.is_empty() {
            return;
        }
    }
    panic!("no seed reached {missing:?}");
}

#[test]
fn the_scenario_reaches_recoveries_that_are_broken_off_and_old_quorums_that_serve() {
    assert_reached(Scenario::Recover, 3, vec!["attempts broken off", "old quorums that served"]);
}

#[test]
fn recoveries_are_broken_off_at_each_stage_and_repeated_on_each_kind_of_side() {
    let stages = ["broken off with the notice at some", "broken off under seal"];
    let sides = ["sides that had been shut out", "quorums that knew of no recovery"];
    assert_reached(Scenario::BrokenRecovery, 7, [stages, sides].concat());
}
