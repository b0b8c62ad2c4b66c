//! Where a sickness still hurts more than it may.

use torpor_model::api::Change;
use torpor_model::{Code, Generation};

use super::*;
use crate::Plan;
use crate::clients::Stream;
use crate::dice::Dice;
use crate::faults::Loss;
use crate::machine::Lag;
use crate::network::Barrier;

/// With its services, and the leader of the first one's shard.
fn start(setup: Setup, seed: u64) -> (World, Vec<ServiceId>, NodeId) {
    let mut world = World::new(Plan { seed, ..Plan::default() }, setup, Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    let services = prepare(&mut world).unwrap();
    let leader = world.leader_of(world.shard_of(&services[0])).unwrap();
    (world, services, leader)
}

#[test]
fn known_issue_three_nodes_are_slow_to_spare_one_that_loses_a_tenth_of_its_packets() {
    let are_all_spared = (0..200).all(|seed| {
        let (mut world, services, node) = start(setup(Setup::calm(3)), seed);
        offer(&mut world, &services, secs(2));
        world.network.losses.insert(node, Loss { percent: 10, until: Instant::NEVER });
        // It goes on for a second after its calls.
        offer(&mut world, &services, SETTLES_WITHIN - secs(1));
        expect_named(&world, node, Some(Sickness::Network)).is_ok()
    });
    torpor_check::expect_failure("two links show little", || assert!(are_all_spared));
}

/// The rules that are broken. Snapshots go row by row, so that they are as slow as large ones.
fn failures_at_a_broken_link(log_entries: usize) -> Vec<String> {
    let mut setup = setup(Setup::calm(3));
    setup.workload.services = 1;
    setup.bounds.iter_mut().for_each(|it| (it.log_entries, it.chunk_bytes) = (log_entries, 1));
    let (mut world, services, _) = start(setup, 0);
    let stream = world.stream(&services, "/echo", 900);
    world.start_stream(Stream { keyed: true, ..stream }, secs(7));
    world.run_for(secs(6));
    let leader = world.leader_of(world.shard_of(&services[0])).unwrap();
    let follower = world.nodes().find(|it| *it != leader).unwrap();
    let (from, to) = ([leader].into(), [follower].into());
    assert!(world.admits_sickness(Fault::BrokenLink, follower, world.now + secs(5)));
    world.break_links(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(5));
    // A renewal then waits until the follower has this change.
    let change = world.keyed_change(services[0].clone(), Change::Rollback { to: Generation(1) });
    world.control(leader, change, Box::new(|_, _| {}));
    world.run_for(secs(5));
    world.report.failures.iter().map(|it| it.rule.clone()).collect()
}

#[test]
fn known_issue_a_replica_that_the_log_outruns_before_its_detour_loses_its_lease() {
    assert_eq!(failures_at_a_broken_link(16_384), [""; 0]);
    let failures = failures_at_a_broken_link(4);
    assert!(failures.iter().all(|it| it == "StoppedByLink"), "{failures:?}");
    torpor_check::expect_failure("it needs a snapshot", || assert!(failures.is_empty()));
}

/// Of long calls at the followers, with a second for each sync.
fn calls_lost_on_slow_disks(leader_dies: bool) -> usize {
    let mut setup = Setup::calm(5);
    (setup.workload.services, setup.workload.timeout) = (1, secs(30));
    let (mut world, services, leader) = start(setup, 0);
    let (service, others) =
        (&services[0], Vec::from_iter(world.nodes().filter(|it| *it != leader)));
    for node in &others {
        world.call_until_success(*node, service).unwrap();
    }
    let lag = Lag { by: secs(1), until: Instant::NEVER };
    world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
    for node in others {
        let draft = CallDraft { target: "/sleep/25000".into(), ..CallDraft::plain(service) };
        world.call(node, draft, Box::new(|_, _| {}));
    }
    world.run_for(secs(5));
    if leader_dies {
        world.stop(leader, secs(60));
    }
    world.wait_for_answers().unwrap();
    calls(&world).filter_map(|it| it.answer()?.code).filter(|it| *it == Code::LeaseLost).count()
}

#[test]
fn an_election_on_slow_disks_ends_within_the_extension_of_leases() {
    assert_eq!([false, true].map(calls_lost_on_slow_disks), [0, 0]);
}
