//! Every node is restarted in turn under load, and no client notices.

pub mod switch;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_check::history::{ChangeResult, Record};
use torpor_core::config::LEASE;
use torpor_model::Code;

use super::{forbid, measure, measure_ms, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::rare::{Rare, State};
use crate::restart::Restart;
use crate::setup::Setup;
use crate::world::{Script, World};

pub fn setup(mut calm: Setup) -> Setup {
    let workload = &mut calm.workload;
    workload.scheduled_percent = 30;
    (workload.services, workload.change_gap) = (8, ms(300));
    // Entries that are no replicas then have copies of their own.
    calm.bounds.iter_mut().for_each(|bounds| bounds.hot_calls = 2);
    calm
}

pub fn restart(world: &mut World) -> Script {
    load(world)?;
    roll(world, false)?;
    let durations = world.history.iter().filter_map(|record| match record {
        Record::Change(it) if matches!(it.result, ChangeResult::Acknowledged(_)) => {
            Some(it.end - it.start)
        }
        _ => None,
    });
    let longest = durations.max().unwrap_or_default();
    measure_ms(world, "of the slowest change", longest, LEASE * 3 / 4)?;
    nobody_noticed(world)
}

/// Forward, and back again.
pub fn upgrade(world: &mut World) -> Script {
    load(world)?;
    for way in ["forward", "back"] {
        let before = reached(world, Rare::OwnCopyCompiled);
        roll(world, true)?;
        // A holder of a sublease compiles what no replica has for its engine yet, and that only once.
        let sublet = std::mem::take(&mut world.observer.sublet_compiles);
        let repeats = sublet.len() - BTreeSet::from_iter(&sublet).len();
        measure(world, &format!("repeated compiles for subleases {way}"), repeats as u64, 0)?;
        let compiles = reached(world, Rare::OwnCopyCompiled) - before;
        let shards: Vec<_> = world.map.shards.iter().map(|shard| shard.group).collect();
        let components: usize = shards.iter().map(|it| world.recorded_code(*it).len()).sum();
        measure(world, &format!("compiles on the way {way}"), compiles, components as u64)?;
    }
    measure(world, "calls that waited for code", reached(world, Rare::CodeUnusable), 0)?;
    nobody_noticed(world)
}

fn load(world: &mut World) -> Script {
    prepare(world)?;
    let end = world.now + secs(3600);
    world.start_workload(end);
    world.recur(ms(100), end, |world| {
        let (service, entry) = (world.dice.pick(&world.clients.services), world.any_entry());
        let key = world.dice.percent(50).then(|| world.new_key());
        let target = format!("/sleep/{}", world.dice.scale(ms(10), secs(4)).as_millis());
        let slow = CallDraft { key, target, ..CallDraft::plain(&service) };
        world.call(entry.expect("only one node is down"), slow, Box::new(|_, _| {}));
    });
    world.run_for(secs(2));
    Ok(())
}

/// What an operator does who trusts `/readyz`.
fn roll(world: &mut World, changes_engine: bool) -> Script {
    for node in world.nodes() {
        let notice = world.dice.pick(&[Duration::ZERO, secs(1)]);
        let downtime = world.dice.scale(ms(10), secs(3));
        let starts = world.machines[node].starts;
        world.restart_gently(node, Restart { notice, timeout: secs(30), downtime, changes_engine });
        world.wait_for("a node to be ready again", secs(30) + RECOVERY, |world| {
            (world.machines[node].starts > starts && world.is_ready(node)).then_some(())
        })?;
    }
    Ok(())
}

fn nobody_noticed(world: &mut World) -> Script {
    measure(world, "stops that timed out", reached(world, Rare::StopTimedOut), 0)?;
    measure(world, "reads that showed a lost firing", reached(world, Rare::FiringLost), 0)?;
    let is_unknown =
        |it: &&Record| matches!(it, Record::Change(it) if it.result == ChangeResult::Unknown);
    let unknown = world.history.iter().filter(is_unknown).count();
    measure(world, "changes with an unknown result", unknown as u64, 0)?;
    forbid(world, "a call failed", |call| {
        !succeeded(call) && call.answer().is_none_or(|it| it.code != Some(Code::KeyReused))
    })
}

fn reached(world: &World, rare: Rare) -> u64 {
    world.reached.get(&State::Rare(rare)).copied().unwrap_or(0)
}
