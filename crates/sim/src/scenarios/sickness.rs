//! One machine after another is half broken, and calls at the others are as quick as ever.

#[cfg(test)]
mod tests;

use std::time::Duration;

use torpor_check::history::Call;
use torpor_model::api::Sickness;
use torpor_model::{CallKey, Instant, ServiceId};
use torpor_state::map::NodeId;

use super::{calls, forbid, measure_ms, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::capacity::Capacity;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::{Fault, SPAN_MAX};
use crate::observer::node_index;
use crate::setup::{Setup, Weather, Workload};
use crate::world::{Script, World, failure};

/// One random run in this many has only sicknesses, and has them judged.
const SICK_SEEDS: u64 = 20;
const SPAN: Duration = secs(12);
const SETTLES_WITHIN: Duration = secs(3);
/// Of three nodes, each has only two links to tell its own loss by.
const SETTLES_WITHIN_FEW_LINKS: Duration = secs(8);
const FAULTS: [(Fault, Option<Sickness>); 5] = [
    (Fault::SickDisk, Some(Sickness::Disk)),
    (Fault::LossyNode, Some(Sickness::Network)),
    (Fault::Throttle, Some(Sickness::Cpu)),
    (Fault::BrokenLink, None),
    (Fault::SlowDisks, None),
];

pub fn sometimes(setup: Setup, seed: u64) -> Setup {
    if seed % SICK_SEEDS != SICK_SEEDS / 3 {
        return setup;
    }
    Setup {
        judges_health: true,
        faults: FAULTS.map(|(fault, _)| fault).into(),
        fault_gap: ms(700),
        fault_span_max: SPAN_MAX,
        duration: secs(30),
        weather: Weather::FAIR,
        capacity: Capacity::UNLIMITED,
        churn: None,
        workload: Workload { switches: false, ..setup.workload },
        ..setup
    }
}

pub fn setup(calm: Setup) -> Setup {
    let workload = Workload { services: 12, ..calm.workload };
    super::hot::without(Setup { judges_health: true, evicted_percent: 0, workload, ..calm })
}

/// Returns when the calls began. A third each are plain, have a key, and use their data.
fn offer(world: &mut World, services: &[ServiceId], span: Duration) -> Instant {
    let (start, entries) = (world.now, world.nodes().collect::<Vec<_>>());
    while world.now < start + span {
        let (entry, service) = (world.dice.pick(&entries), world.dice.pick(services));
        let mut draft = CallDraft { timeout: Some(secs(1)), ..CallDraft::plain(&service) };
        match world.dice.number(0..=2) {
            0 => draft.key = CallKey::from_header(&format!("k{}", world.next_id())).ok(),
            1 => draft.target = "/sleep/0/data".into(),
            _ => {}
        }
        world.call(entry, draft, Box::new(|_, _| {}));
        world.run_for(ms(10));
    }
    world.run_for(secs(1));
    start
}

fn p99(world: &World, among: impl Fn(&Call) -> bool) -> Duration {
    let mut times: Vec<_> =
        calls(world).filter(|it| among(it)).map(|it| it.end - it.start).collect();
    times.sort_unstable();
    times[times.len() * 99 / 100]
}

pub fn play(world: &mut World) -> Script {
    let services = prepare(world)?;
    offer(world, &services, secs(2));
    let start = offer(world, &services, secs(4));
    let healthy = p99(world, |it| it.start >= start);
    let mut faults = FAULTS;
    world.dice.shuffle(&mut faults);
    for (fault, sickness) in faults {
        let shard = world.shard_of(&services[0]);
        let node = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
        let elections = world.observer.work.elections;
        world.strike(fault, node, SPAN);
        let start = offer(world, &services, SPAN - secs(1));
        let has_few_links = fault == Fault::LossyNode && world.map.replicas(shard).len() == 3;
        let since = start + if has_few_links { SETTLES_WITHIN_FEW_LINKS } else { SETTLES_WITHIN };
        let is_spared = |it: &Call| sickness.is_none() || it.entry != node_index(node);
        if fault == Fault::SlowDisks {
            super::measure(
                world,
                "elections among slow disks",
                world.observer.work.elections - elections,
                0,
            )?;
        } else {
            let among = |it: &Call| it.start >= since && is_spared(it);
            forbid(world, &format!("beside {fault:?}, a call failed"), |it| {
                among(it) && !succeeded(it)
            })?;
            measure_ms(world, &format!("p99 beside {fault:?}"), p99(world, among), 2 * healthy)?;
        }
        expect_named(world, node, sickness)?;
        world.wait_for("all to be well", secs(120), |world| world.is_healthy().then_some(()))?;
    }
    Ok(())
}

fn expect_named(world: &World, node: NodeId, sickness: Option<Sickness>) -> Script {
    let named = world.status(node).and_then(|it| it.sick);
    match named == sickness {
        true => Ok(()),
        false => {
            Err(failure("Scenario", format_args!("n{} is {named:?}, not {sickness:?}", node.0)))
        }
    }
}
