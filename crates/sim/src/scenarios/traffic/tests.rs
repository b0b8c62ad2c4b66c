//! What one tenant's flood does to the links, and to the spreading of hot services.

use torpor_check::history::Record;

use super::*;
use crate::dice::Dice;
use crate::network::Narrows;
use crate::observer::node_index;
use crate::scenarios::load::add_tenant;

fn started(setup: Setup) -> World {
    started_with(0, setup)
}

fn started_with(seed: u64, setup: Setup) -> World {
    let mut world = World::new(Default::default(), setup, Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    world
}

/// A modest tenant's calls during the first seconds of a flood whose answers fill the links.
fn beside_flood(seed: u64, answer_bytes: u64, per_second_and_node: u64) -> Vec<Call> {
    const NODES: u64 = 12;
    let mut world =
        started_with(seed, hot::without(Setup { evicted_percent: 0, ..Setup::calm(NODES as u16) }));
    let big = add_tenant(&mut world, "big", 200).unwrap();
    let modest = add_tenant(&mut world, "modest", 20).unwrap();
    for node in world.nodes() {
        world.network.outlets.insert(node, Narrows::new(2_000_000));
    }
    let small = Stream { timeout: secs(1), ..world.stream(&modest, "/work/200", MODEST * NODES) };
    let flood = world.stream(&big, &format!("/bytes/{answer_bytes}"), per_second_and_node * NODES);
    offer(&mut world, small.clone(), secs(1));
    world.start_stream(Stream { timeout: secs(1), ..flood }, secs(2));
    let during = offer(&mut world, small, secs(2));
    world.wait_for_answers().unwrap();
    let mut calls = sent_in(&world, &during);
    calls.retain(|call| call.service.tenant == modest[0].tenant);
    calls
}

fn count_late(calls: &[Call]) -> usize {
    let is_late =
        |it: &&Call| it.answer().is_some_and(|it| it.code == Some(Code::DeadlineExceeded));
    calls.iter().filter(is_late).count()
}

#[test]
fn a_modest_tenant_is_served_beside_a_flood_that_fills_the_links() {
    let calls = beside_flood(0, 8000, 1300);
    let failed = calls.iter().filter(|call| !succeeded(call)).count();
    assert!(count_late(&calls) == 0 && failed * 20 < calls.len(), "{failed} of {}", calls.len());
}

#[test]
fn no_call_runs_out_its_deadline_beside_a_far_larger_flood() {
    for seed in 0..12 {
        assert_eq!(count_late(&beside_flood(seed, 15_000, 3000)), 0, "seed {seed}");
    }
}

#[test]
fn a_hot_service_spreads_while_another_tenants_many_fetch_their_code() {
    let mut world = started(Setup::calm(12));
    let many = add_tenant(&mut world, "many", 100).unwrap();
    let one = add_tenant(&mut world, "one", 1).unwrap();
    let replicas = world.map.replicas(world.shard_of(&one[0])).to_vec();
    let entry = world.nodes().find(|node| !replicas.contains(node)).unwrap();
    world.setup.code_time = secs(2);
    let [crowd, hot] = [(&many, 5000), (&one, 50)].map(|(services, rate)| Stream {
        entries: vec![entry],
        ..world.stream(services, "/work/50", rate)
    });
    world.start_stream(crowd, ms(3500));
    world.run_for(ms(500));
    offer(&mut world, hot, secs(3));
    let ran_there = |record: &Record| matches!(record, Record::Run(run) if run.service == one[0] && run.holder == node_index(entry));
    assert!(world.history.iter().any(ran_there));
}

#[test]
fn a_flood_that_fills_every_node_makes_none_fetch_code() {
    let mut world = started(Setup { evicted_percent: 0, ..Setup::calm(12) });
    let services = add_tenant(&mut world, "big", 200).unwrap();
    world.setup.code_time = ms(100);
    let (before, flood) =
        (world.observer.work.fetches, world.stream(&services, "/work/5000", 18_000));
    offer(&mut world, flood, secs(2));
    let fetches = world.observer.work.fetches - before;
    assert!(fetches < 100, "{fetches}");
}

#[test]
fn calls_that_an_entry_runs_itself_earn_no_questions_about_the_others() {
    let mut world = started(hot::without(Setup::calm(12)));
    let services = add_tenant(&mut world, "far", 100).unwrap();
    for node in world.nodes() {
        world.network.lags.insert((node, Lane::Calls), Lag { by: ms(20), until: Instant::NEVER });
    }
    let stream = world.stream(&services, "/work/50", 5000);
    offer(&mut world, stream.clone(), secs(1));
    // A question and its answer for one call in 25 make 208.
    let envelopes = phase(&mut world, "far", stream, secs(1)).envelopes;
    assert!(envelopes <= 210, "{envelopes}");
}
