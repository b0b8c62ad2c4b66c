//! Shards move while all disks are so slow that a handover takes longer than a lease.

use std::time::Duration;

use torpor_core::wire::SMALL_BODY_BYTES_MAX;
use torpor_model::api::Membership;
use torpor_model::stream::Streams;
use torpor_model::{Code, Instant};
use torpor_state::map::{GroupId, NodeId, Shard};

use super::change_members;
use crate::clients::{CallDraft, Stream};
use crate::dice::{Dice, ms, secs};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::rare::{Rare, State};
use crate::scenarios::{calls, forbid, measure, prepare, succeeded};
use crate::setup::Setup;
use crate::world::{Script, World};
use crate::{Plan, Scenario, churn};

fn holds(play: impl Fn(&mut World) -> Script) {
    for seed in 0..4 {
        let plan = Plan { seed, scenario: Scenario::Resize, ..Plan::default() };
        let mut world = World::new(plan, Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        let played = play(&mut world).and_then(|()| world.audit());
        let failures: Vec<_> = played.err().into_iter().chain(world.report.failures).collect();
        assert!(failures.is_empty(), "seed {seed}: {failures:?}");
    }
}

/// No call loses its lease meanwhile.
fn resize(world: &mut World, sync: Duration, keyed: bool, target: &str) -> Script {
    split_and_move(world, sync, keyed, target)?;
    forbid(world, "a call lost its lease", |call| {
        call.answer().is_some_and(|it| it.code == Some(Code::LeaseLost))
    })
}

/// A node joins, which splits the shards, and another is drained, which moves them.
fn split_and_move(world: &mut World, sync: Duration, keyed: bool, target: &str) -> Script {
    (world.setup.workload.services, world.setup.workload.timeout) = (4, secs(20));
    let services = prepare(world)?;
    let lag = Lag { by: sync, until: Instant::NEVER };
    let stream = Stream { keyed, timeout: secs(20), ..world.stream(&services, target, 3) };
    let drained = world.dice.pick(&stream.entries);
    world.start_stream(stream, secs(3600));
    let changes = [(churn::join(4), NodeId(4), true), (churn::drain(drained), drained, false)];
    for (change, node, is_wanted) in changes {
        change_members(world, change)?;
        world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
        world.wait_for("the moves", secs(120), |world| {
            let is_held = |shard: &Shard| shard.replicas.contains(&node);
            (world.map.all().any(is_held) == is_wanted).then_some(())
        })?;
    }
    world.run_for(secs(15));
    let successes = calls(world).filter(|call| succeeded(call)).count() as u64;
    measure(world, "successes short of 20", 20u64.saturating_sub(successes), 0)
}

#[test]
fn running_calls_outlast_a_handover_on_slow_disks() {
    holds(|world| resize(world, ms(300), false, "/sleep/1500"));
}

#[test]
fn calls_with_keys_keep_their_claims_over_a_handover_on_slow_disks() {
    holds(|world| resize(world, ms(300), true, "/sleep/4500/data"));
}

fn codes_at_a_move_on_slow_disks(seed: u64) -> Vec<Code> {
    let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    split_and_move(&mut world, ms(400), true, "/sleep/1/data").unwrap();
    calls(&world).filter_map(|it| it.answer()?.code).collect()
}

#[test]
fn a_move_on_slow_disks_leaves_no_key_undecided() {
    for seed in 0..30 {
        let codes = codes_at_a_move_on_slow_disks(seed);
        assert!(!codes.contains(&Code::OutcomeUnavailable), "seed {seed}: {codes:?}");
    }
    assert!(!codes_at_a_move_on_slow_disks(0).contains(&Code::LeaseLost));
}

/// Five members join five. The `drained` ones of those are told to go at once.
fn refused_at_a_move_that_keeps_no_replica(seed: u64, drained: u16) -> usize {
    let plan = Plan { seed, ..Plan::default() };
    let mut world = World::new(plan, Setup::calm(5), Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    (world.setup.workload.services, world.setup.workload.timeout) = (24, secs(20));
    let services = prepare(&mut world).unwrap();
    let (since, stream) = (world.now, world.stream(&services, "/", 50));
    world.start_stream(Stream { timeout: secs(20), ..stream }, secs(3600));
    (6..=10).for_each(|number| change_members(&mut world, churn::join(number)).unwrap());
    if drained > 0 {
        let are_active =
            |it: &World| it.map.seats.values().all(|it| it.membership == Membership::Active);
        let have_joined =
            |it: &mut World| (it.map.seats.len() == 10 && are_active(it)).then_some(());
        world.wait_for("the joins", secs(60), have_joined).unwrap();
    }
    (1..=drained).for_each(|node| change_members(&mut world, churn::drain(NodeId(node))).unwrap());
    let lag = Lag { by: ms(400), until: Instant::NEVER };
    world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
    let is_moved = |shard: &Shard| shard.replicas.iter().all(|it| it.0 > 5);
    world
        .wait_for("such a move", secs(300), |it| it.map.all().any(is_moved).then_some(()))
        .unwrap();
    world.run_for(secs(10));
    let codes = calls(&world).filter(|it| it.start >= since).filter_map(|it| it.answer()?.code);
    codes.filter(|code| *code == Code::RouteUnavailable).count()
}

#[test]
fn no_call_is_refused_at_a_move_that_keeps_no_replica() {
    let refused: Vec<_> =
        (0..8).map(|seed| refused_at_a_move_that_keeps_no_replica(seed, 0)).collect();
    assert_eq!(refused, [0; 8]);
}

#[test]
fn no_call_is_refused_when_all_replicas_are_drained_at_once() {
    let refused: Vec<_> =
        (0..4).map(|seed| refused_at_a_move_that_keeps_no_replica(seed, 5)).collect();
    assert_eq!(refused, [0; 4]);
}

/// The second member has no room until the first is told to go.
#[test]
fn no_call_is_refused_at_a_move_to_a_single_new_replica() {
    let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
    let (old, new) = (NodeId(1), NodeId(2));
    world.start(old);
    let services = prepare(&mut world).unwrap();
    change_members(&mut world, churn::join(2)).unwrap();
    world.wait_for("the join", secs(10), |it| it.map.member(new).map(drop)).unwrap();
    world.machines[new].disk.contents().code.no_room = true;
    world.run_for(secs(5));
    change_members(&mut world, churn::drain(old)).unwrap();
    world.run_for(secs(30));
    let (since, stream) = (world.now, world.stream(&services, "/", 50));
    world.start_stream(Stream { timeout: secs(20), ..stream }, secs(3600));
    world.machines[new].disk.contents().code.no_room = false;
    let lag = Lag { by: ms(400), until: Instant::NEVER };
    world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
    let has_left = |it: &mut World| (!it.map.nodes_in_use().contains(&old)).then_some(());
    world.wait_for("the drain", secs(300), has_left).unwrap();
    world.run_for(secs(10));
    let mut codes = calls(&world).filter(|it| it.start >= since).filter_map(|it| it.answer()?.code);
    let is_any_refused = codes.any(|code| code == Code::RouteUnavailable);
    torpor_check::expect_failure("there is no replica to keep", || assert!(!is_any_refused));
}

#[test]
fn known_issue_a_move_on_slow_disks_outlasts_the_wait_of_a_write() {
    let are_all_answered = (0..30).all(|seed| {
        let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        let _may_lose_a_lease = resize(&mut world, ms(600), false, "/sleep/9000/data");
        !world.reached.contains_key(&State::Rare(Rare::WriteUnknown))
    });
    torpor_check::expect_failure("it waits 5 s", || assert!(are_all_answered));
}

#[test]
fn a_removal_waits_for_a_call_whose_body_is_still_coming() {
    let mut world = World::new(Plan::default(), Setup::calm(5), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    let (service, leaving) = (prepare(&mut world).unwrap().remove(0), NodeId(5));
    change_members(&mut world, churn::drain(leaving)).unwrap();
    world.wait_until_placed().unwrap();
    world.call_until_success(leaving, &service).unwrap();
    let since = world.now;
    world.setup.workload.slow_percent = 100;
    let body = vec![b' '; 2 * SMALL_BODY_BYTES_MAX].into();
    let upload = CallDraft { body, streams: Streams::Both, ..CallDraft::plain(&service) };
    (0..60).for_each(|_| _ = world.call(leaving, upload.clone(), Box::new(|_, _| {})));
    world.run_for(ms(10));
    change_members(&mut world, churn::remove(leaving)).unwrap();
    world.wait_for_answers().unwrap();
    let codes = calls(&world).filter(|it| it.start >= since).filter_map(|it| it.answer()?.code);
    assert_eq!(Vec::from_iter(codes), []);
}

#[test]
fn a_node_that_is_being_removed_is_not_ready_and_takes_calls_until_its_notice_ends() {
    let mut setup = Setup::calm(5);
    setup.bounds.iter_mut().for_each(|it| it.removal_notice = secs(7));
    let mut world = World::new(Plan::default(), setup, Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    let (service, leaving) = (prepare(&mut world).unwrap().remove(0), NodeId(5));
    change_members(&mut world, churn::remove(leaving)).unwrap();
    let holds_none = |it: &mut World| (!it.map.nodes_in_use().contains(&leaving)).then_some(());
    world.wait_for("the moves", secs(60), holds_none).unwrap();
    let since = world.now;
    for _ in 0..6 {
        world.run_for(secs(1));
        let now = world.clock(leaving);
        assert!(!world.process(leaving).node.status(now).ready);
        world.call(leaving, CallDraft::plain(&service), Box::new(|_, _| {}));
    }
    world.wait_for_answers().unwrap();
    let codes = calls(&world).filter(|it| it.start >= since).map(|it| it.answer().unwrap().code);
    assert_eq!(Vec::from_iter(codes), [None; 6]);
    world.wait_for("the removal", secs(30), |it| it.map.is_removed(leaving).then_some(())).unwrap();
}

fn cut(world: &mut World, one: NodeId, other: NodeId) {
    let (from, to) = ([one].into(), [other].into());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(3600));
}

/// Unlike a [`cut`], it leaves the way through a third node.
fn break_link(world: &mut World, one: NodeId, other: NodeId) {
    let (from, to) = ([one].into(), [other].into());
    world.break_links(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(3600));
}

/// Each member in turn is removed, with each of its links broken. It leads a shard, and may lead the root.
#[test]
fn a_leader_that_is_cut_off_from_half_of_those_that_stay_is_removed() {
    for (seed, leaving, other) in [(0, 1, 2), (1, 1, 3), (2, 2, 1), (3, 2, 3), (4, 3, 1), (5, 3, 2)]
    {
        let (leaving, other) = (NodeId(leaving), NodeId(other));
        let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        let service = prepare(&mut world).unwrap().remove(0);
        let leads =
            |it: &World| it.map.shards.iter().any(|s| it.leader_of(s.group) == Some(leaving));
        world.wait_for("it to lead", secs(200), |it| leads(it).then_some(())).unwrap();
        cut(&mut world, leaving, other);
        world.run_for(secs(5));
        // Only the third member is sure to reach the root's leader.
        let third = world.nodes().find(|it| ![leaving, other].contains(it));
        world.ask(third, &churn::remove(leaving)).unwrap().unwrap();
        let removed = |it: &mut World| it.map.is_removed(leaving).then_some(());
        assert_eq!(world.wait_for("the removal", secs(60), removed), Ok(()), "seed {seed}");
        world.call_until_success(other, &service).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

/// Two members join three, and have no room until each of those has lost its link to one of them.
#[test]
fn a_move_ends_though_no_replica_has_a_link_to_all_the_new_ones() {
    let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    prepare(&mut world).unwrap();
    let joiners = [4, 5].map(NodeId);
    for new in joiners {
        change_members(&mut world, churn::join(new.0.into())).unwrap();
        world.wait_for("the join", secs(10), |it| it.map.member(new).map(drop)).unwrap();
        world.machines[new].disk.contents().code.no_room = true;
    }
    world.run_for(secs(30));
    for (old, new) in [(1, 4), (2, 5), (3, 4)] {
        break_link(&mut world, NodeId(old), NodeId(new));
    }
    joiners.iter().for_each(|new| world.machines[*new].disk.contents().code.no_room = false);
    let has_all =
        |it: &mut World| it.map.all().all(|group| group.replicas.len() == 5).then_some(());
    let moved = world.wait_for("the moves", secs(200), has_all);
    assert_eq!(moved, Ok(()));
}

/// The first and the fourth member share one of three zones.
#[test]
fn a_drain_ends_though_the_roots_leader_has_no_link_to_the_other_member_of_its_zone() {
    let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    prepare(&mut world).unwrap();
    change_members(&mut world, churn::join(4)).unwrap();
    world.run_for(secs(130));
    let is_replica = |node: &NodeId| world.map.replicas(GroupId::ROOT).contains(node);
    let mut pair = [1, 4].map(NodeId);
    pair.sort_by_key(is_replica);
    let ([spare, drained], leader) = (pair, world.leader_of(GroupId::ROOT).unwrap());
    assert!(!pair.contains(&leader));
    break_link(&mut world, leader, spare);
    world.run_for(secs(5));
    world.ask(Some(leader), &churn::drain(drained)).unwrap().unwrap();
    let has_left = |it: &mut World| (!it.map.nodes_in_use().contains(&drained)).then_some(());
    let moved = world.wait_for("the drain", secs(200), has_left);
    assert_eq!(moved, Ok(()));
}

/// The copy outlasts the minute after which a leader offers to step aside for the group's first replica.
#[test]
fn a_leader_that_is_cut_off_from_a_new_replica_does_not_hold_up_a_removal() {
    for seed in 0..4 {
        let mut world = World::new(Plan::default(), Setup::calm(12), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        world.setup.workload.services = 24;
        let service = prepare(&mut world).unwrap().remove(0);
        let shard = world.shard_of(&service);
        let replicas = world.map.replicas(shard).to_vec();
        let (first, leaving) = (replicas[0], replicas[4]);
        let first_leads = |it: &mut World| (it.leader_of(shard) == Some(first)).then_some(());
        world.wait_for("the first to lead", secs(200), first_leads).unwrap();
        world.setup.code_time = secs(70);
        change_members(&mut world, churn::remove(leaving)).unwrap();
        let learner = world.wait_for("its move", secs(600), |it| it.map.learners(shard).next());
        cut(&mut world, first, learner.unwrap());
        let removed = |it: &mut World| it.map.is_removed(leaving).then_some(());
        assert_eq!(world.wait_for("the removal", secs(900), removed), Ok(()), "seed {seed}");
        assert_eq!(world.report.failures, []);
    }
}
