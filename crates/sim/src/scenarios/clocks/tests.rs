//! A leader whose disk stalls as it claims a tick loses none, whatever else happens to it.

mod bodies;
mod lone;
mod nearest;
mod responses;

use torpor_model::Code;

use super::*;
use crate::dice::Dice;
use crate::faults::Fault;
use crate::scenarios::placement;
use crate::setup::Setup;
use crate::{Plan, Scenario, churn};

fn holds(nodes: u16, script: impl Fn(&mut World) -> Script) {
    for seed in 0..6 {
        let (scenario, setup) = (Scenario::TroubledTicks, placement::setup(Setup::calm(nodes)));
        let plan = Plan { seed, scenario, nodes: Some(nodes), ..Plan::default() };
        let mut world = World::new(plan, setup, Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        script(&mut world).unwrap();
        assert_eq!(world.report.failures, []);
    }
}

fn run(nodes: u16, stall: Duration, meanwhile: fn(&mut World, NodeId) -> Script) {
    holds(nodes, |world| stall_at_a_tick(world, stall, meanwhile));
}

fn stall_at_a_tick(
    world: &mut World,
    stall: Duration,
    meanwhile: fn(&mut World, NodeId) -> Script,
) -> Script {
    prepare(world)?;
    let (service, leader) = new_service(world)?;
    let lenient = |it: &mut Revision| it.schedules[0].grace = Span(secs(600));
    let change = uploaded(world, &service, (RARELY, "/echo"), lenient)?;
    made(world, leader, &change)?;
    let (tick_ms, leader) = before_tick(world, &service, ms(20))?;
    let until = world.now + stall;
    world.machines[leader].disk_lag = Lag { by: stall, until };
    world.run_for(ms(100));
    meanwhile(world, leader)?;
    world.run_for(until + stall / 2 - world.now);
    expect_success(world, &service, tick_ms, "its leader's disk stalled")?;
    world.deploy(&service, None)?;
    world.audit()
}

#[test]
fn a_tick_outlasts_a_long_stall() {
    [1, 3].into_iter().for_each(|nodes| run(nodes, secs(60), |_, _| Ok(())));
}

#[test]
fn a_tick_outlasts_a_stall_during_a_stop() {
    run(3, secs(12), |world, leader| {
        world.strike(Fault::Stop, leader, secs(10));
        Ok(())
    });
}

#[test]
fn a_tick_outlasts_a_stall_during_a_move() {
    run(3, secs(12), |world, leader| {
        // The root's leader may be the one that stalls.
        world.run_for(ms(1500));
        let entry = world.nodes().find(|node| *node != leader);
        let joined = world.ask(entry, &churn::join(4))?;
        assert!(joined.err().is_none_or(|it| it.code == Code::Conflict));
        Ok(())
    });
}
