//! Trouble at one holder, in a cluster so large that no entry calls it often enough to find that out alone.

use torpor_check::history::Call;

use super::load::{offer, sent_in, took};
use super::{fleet, hot, measure, measure_ms, succeeded};
use crate::capacity::Capacity;
use crate::dice::{ms, secs};
use crate::setup::Setup;
use crate::world::{Script, World};

const SERVICES_PER_NODE: u64 = 20;
/// For each node: 15% of 750 calls a second.
const HOT_RATE: u64 = 112;
/// In any cluster, the hot service needs this many of its replicas' ten cores.
const HOT_CORES: u64 = 5;
/// Takes about two thirds of what a machine can do.
const STEADY_RATE: u64 = 600;
/// One machine in this many needs so much longer for everything, as if its host took a part of its cores.
const WEAK_EVERY: usize = 11;
const WEAK_PERCENT: u32 = 70;

pub fn heat_setup(calm: Setup) -> Setup {
    Setup { evicted_percent: 0, ..calm }
}

pub fn weak_setup(calm: Setup) -> Setup {
    Setup { capacity: Capacity::SMALL, evicted_percent: 0, ..hot::without(calm) }
}

pub fn found(world: &mut World) {
    let count = SERVICES_PER_NODE * world.map.members.len() as u64;
    fleet::found_catalog(world, count, count);
}

fn failures(calls: &[Call]) -> u64 {
    calls.iter().filter(|call| !succeeded(call)).count() as u64
}

/// A service jumps from no calls to more than its home can take.
pub fn sudden_heat(world: &mut World) -> Script {
    world.wait_until_ready()?;
    world.run_for(secs(1));
    let service = world.dice.pick(&world.clients.services);
    let rate = HOT_RATE * world.map.members.len() as u64;
    let stream = world.stream(&[service], &format!("/work/{}", HOT_CORES * 1_000_000 / rate), rate);
    let span = offer(world, stream, ms(500));
    world.wait_for_answers()?;
    let calls = sent_in(world, &span);
    measure_ms(world, "p99", took(99, calls.iter()), ms(200))?;
    measure(world, "calls failed", failures(&calls), 0)
}

/// Some machines are behind with their packets, while their cells are idle.
pub fn weak_machines(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let (services, nodes) = (world.clients.services.clone(), world.map.members.len() as u64);
    let stream = world.stream(&services, "/work/50", STEADY_RATE * nodes);
    offer(world, stream.clone(), ms(500));
    let weak: Vec<_> = world.nodes().step_by(WEAK_EVERY).collect();
    weak.iter().for_each(|node| world.machines[*node].slower_percent = WEAK_PERCENT);
    offer(world, stream.clone(), secs(1));
    let span = offer(world, stream, secs(2));
    world.wait_for_answers()?;
    let calls = sent_in(world, &span);
    measure_ms(world, "p99", took(99, calls.iter()), ms(200))?;
    measure(world, "calls failed", failures(&calls), calls.len() as u64 / 100)
}
