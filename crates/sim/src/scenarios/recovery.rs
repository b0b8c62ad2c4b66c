//! A shard loses its quorum, and is recovered while more faults strike. Then the old replicas come back.
//!
//! They come back together, and serve among themselves until they reach the others and are shut out. A recovery may
//! lose what came before it, so the history is judged twice: up to the loss, and then in whole, less
//! what was reported as lost and what the old replicas did among themselves.

#[cfg(test)]
mod copies;
#[cfg(test)]
mod keys;
#[cfg(test)]
mod members;
#[cfg(test)]
mod returns;
#[cfg(test)]
mod splits;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_check::history::FaultKind;
use torpor_core::config::LEASE;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Change;
use torpor_model::recovery::{RecoverBody, RecoveryPlan, Refill, SignedNotice};
use torpor_model::{Code, Generation, ServiceId};
use torpor_state::backup::Part;
use torpor_state::map::NodeId;
use torpor_store::Store;

use super::backup::{self, Backup};
use super::losses::{Break, take_stock};
use super::prepare;
use crate::churn;
use crate::clients::{CallDraft, ControlResult};
use crate::dice::{Dice, ms, secs};
use crate::faults::Fault;
use crate::machine::store_options;
use crate::network::Barrier;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

pub(super) const FOR_GOOD: Duration = secs(3600);
const ATTEMPTS_MAX: usize = 20;
const RECOVERY_TIME_MAX: Duration = secs(90);

pub fn setup(mut setup: Setup, dice: &mut Dice) -> Setup {
    setup.workload.scheduled_percent = dice.pick(&[0, 30]);
    setup
}

/// In a cluster of ten, some schedules lie in shards that the wipe spares.
pub fn wipe_setup(mut setup: Setup) -> Setup {
    setup.workload.scheduled_percent = 100;
    setup
}

pub fn play(world: &mut World) -> Script {
    let services = prepare(world)?;
    let taking = backup::plan(world, secs(1));
    world.start_workload(world.now + secs(2));
    world.run_for(secs(1));
    let backup = backup::finish(world, &taking)?;
    let shard = world.shard_of(&services[0]);
    let mut replicas = world.map.replicas(shard).to_vec();
    world.dice.shuffle(&mut replicas);
    let count = world.dice.number(replicas.len().div_ceil(2) as u64..=replicas.len() as u64);
    let (victims, survivors) = replicas.split_at(count as usize);
    victims.iter().for_each(|node| world.copy_disk(*node));
    // Half of the time, the best survivor lacks what was acknowledged last, or else its code.
    let lacks_code = world.dice.percent(30);
    let behind = survivors.iter().take(if world.dice.percent(50) { 1 } else { usize::MAX });
    for node in behind.filter(|_| victims.len() * 2 > replicas.len()) {
        match lacks_code {
            true => world.machines[*node].disk.contents().code.no_room = true,
            false => world.stop(*node, FOR_GOOD),
        }
    }
    refuses_needlessly(world)?;
    world.deploy(&services[0], None)?;
    world.winding_down = true;
    world.wait_for_answers()?;

    let before = begin(world);
    let wipes = victims.len() * 2 > replicas.len() && world.dice.percent(60);
    let (mut away, reboots) = (BTreeSet::new(), world.dice.percent(20));
    for &node in victims {
        let is_last = away.len() + 1 == world.map.members.len();
        match world.dice.number(0..=3) {
            kind @ (0 | 1) if wipes => world.destroy(node, kind == 1),
            _ if is_last => world.destroy(node, true),
            _ => {
                // Only old replicas that have not rebooted will serve among themselves.
                match reboots {
                    true => world.cut_power(node, FOR_GOOD),
                    false => world.stop(node, FOR_GOOD),
                }
                away.insert(node);
            }
        }
    }
    for node in survivors {
        world.machines[*node].disk.contents().code.no_room = false;
        world.start(*node);
    }
    world.run_for(secs(1));
    world.shunned.extend(&away);
    let refill = world.dice.pick(&[Refill::Empty, Refill::Backup]);
    let plans = recover(world, refill, Some(&backup))?;

    let mut gap = take_stock(world, before, &plans)?;
    gap.audit_spared(world)?;
    world.winding_down = false;
    world.start_workload(world.now + FOR_GOOD);
    come_back(world, &away, &services, &mut gap)?;
    world.audit()?;
    gap.audit_spared(world)?;
    gap.cut_out(world);
    Ok(())
}

/// For a run in which most disks of a shard were wiped.
pub fn after_wipe(world: &mut World) -> Script {
    let before = begin(world);
    let plans = recover(world, Refill::Empty, None)?;
    let gap = take_stock(world, before, &plans)?;
    for service in world.clients.services.clone() {
        let entry = world.any_entry().expect("a node is up");
        world.call_until_success(entry, &service)?;
    }
    gap.cut_out(world);
    Ok(())
}

/// The same, but one of the wiped nodes stays away until the others have recovered without it.
pub fn after_wipe_with_absentee(world: &mut World) -> Script {
    let replicas = world.map.replicas(world.shard_of(&world.clients.services[0]));
    let wiped = replicas.iter().copied().find(|node| world.faults.has_harmed(*node));
    let Some(absentee) = wiped.filter(|_| replicas.len() > 1) else { return after_wipe(world) };
    world.stop(absentee, FOR_GOOD);
    world.shunned.insert(absentee);
    world.run_for(secs(1));
    after_wipe(world)?;
    world.start(absentee);
    expect_shut_out(world, &[absentee].into())
}

/// Judges the history so far, and returns the generations that it has acknowledged.
pub(super) fn begin(world: &mut World) -> BTreeMap<ServiceId, Generation> {
    let down: Vec<_> = world.nodes().filter(|it| world.machines[*it].process.is_none()).collect();
    for going_on in [false, true] {
        down.iter().for_each(|node| world.record_fault(*node, FaultKind::Down, going_on));
    }
    world.check_history();
    world.fork_data();
    world.observer.uploads.clear();
    world.clients.acknowledged.clone()
}

pub(super) fn ask(world: &mut World, body: RecoverBody) -> Script<ControlResult> {
    let entry = world.wait_for("a node", RECOVERY_TIME_MAX, World::any_entry)?;
    let unix_ms = body.unix_ms.unwrap_or(world.machines[entry].clock.unix_ms(world.now));
    let request = ControlRequest::Recover { body, unix_ms };
    world.wait_on(RECOVERY_TIME_MAX, |world, then| world.control(entry, request, then))
}

/// What the operator sends for a plan that was shown in answer to `body`.
pub(super) fn confirmation(body: RecoverBody, plan: &RecoveryPlan) -> RecoverBody {
    let notice = plan.notice.clone().map(|notice| SignedNotice { notice, signatures: Vec::new() });
    RecoverBody { confirm: Some(plan.code.clone()), notice, ..body }
}

fn refuses_needlessly(world: &mut World) -> Script {
    let Ok(ControlReply::Recovery(plan)) = ask(world, RecoverBody::default())? else {
        return Ok(());
    };
    match ask(world, confirmation(RecoverBody::default(), &plan))? {
        Err(problem) if plan.groups.is_empty() && problem.code != Code::OutcomeUnavailable => {
            Ok(())
        }
        other => Err(failure("Scenario", format_args!("a cluster with all quorums got {other:?}"))),
    }
}

/// Does what an operator would, until nothing is left to recover. Returns each plan that was confirmed.
pub(super) fn recover(
    world: &mut World,
    refill: Refill,
    backup: Option<&Backup>,
) -> Script<Vec<RecoveryPlan>> {
    let faults = world.dice.pick(&[0, 1, 3]);
    recover_amid(faults, world, refill, backup)
}

/// The same, with a fault during each of the first `faults` attempts.
pub(super) fn recover_amid(
    mut faults: u32,
    world: &mut World,
    refill: Refill,
    backup: Option<&Backup>,
) -> Script<Vec<RecoveryPlan>> {
    let mut plans = Vec::new();
    let body = RecoverBody { without_survivor: Some(refill), ..RecoverBody::default() };
    for _ in 0..ATTEMPTS_MAX {
        let Ok(ControlReply::Recovery(plan)) = ask(world, body.clone())? else { continue };
        let is_given_up =
            |name| world.shunned.iter().any(|it| churn::member(it.0.into()).name == name);
        if !plan.silent.iter().cloned().all(is_given_up) {
            continue;
        }
        if plan.groups.is_empty() && plan.notice.is_none() {
            world.overrule_lone_root();
            world.run_for(LEASE * 2);
            return Ok(plans);
        }
        if faults > 0 {
            faults -= 1;
            strike_soon(world);
        }
        let confirmed = confirmation(body.clone(), &plan);
        plans.push(plan);
        match ask(world, confirmed)? {
            Ok(ControlReply::Recovery(done)) => {
                (0..done.components_lost).for_each(|_| tally(world, "components lost"));
                seed(world, backup);
            }
            _ => tally(world, "attempts broken off"),
        }
        world.run_for(secs(3));
    }
    Err(failure("NoProgress", format_args!("recovery stands at {:?}", plans.last())))
}

fn strike_soon(world: &mut World) {
    let delay = world.dice.between(ms(1), secs(7));
    world.after(delay, |world| {
        let Some(node) = world.any_entry() else { return };
        let fault =
            world.dice.pick(&[Fault::Crash, Fault::PowerLoss, Fault::Freeze, Fault::Isolate]);
        let (span, winding_down) = (world.dice.scale(ms(10), secs(2)), world.winding_down);
        world.winding_down = false;
        world.strike(fault, node, span);
        world.winding_down = winding_down;
        world.after(span, World::overrule_lone_root);
    });
}

fn seed(world: &mut World, backup: Option<&Backup>) {
    let (Some(backup), map) = (backup, world.map.clone()) else { return };
    for shard in map.shards.iter().filter(|shard| map.is_sealed(shard.group)) {
        let node = shard.replicas[0];
        world.stop(node, ms(10));
        let (disk, options) =
            (world.machines[node].disk.clone(), store_options(node, world.dice.any()));
        let store =
            Store::open(std::sync::Arc::new(disk), &options).expect("it was just open").store;
        backup.plant(world, (node, &store), shard.group, Part::install);
        tally(world, "shards seeded");
    }
}

fn come_back(
    world: &mut World,
    away: &BTreeSet<NodeId>,
    services: &[ServiceId],
    gap: &mut Break,
) -> Script {
    let to = world.nodes().filter(|node| !away.contains(node)).collect();
    let apart = world.dice.weighted(&[(1, Duration::ZERO), (3, secs(16))]);
    world.raise(
        Barrier { from: away.clone(), to, both_ways: true, lane: None, holds: false },
        apart,
    );
    (world.observer.stranded, world.observer.stranded_since) = (away.clone(), Some(world.now));
    away.iter().for_each(|node| world.start(*node));
    world.run_for(apart.saturating_sub(secs(3)));
    let shard = world.shard_of(&services[0]);
    let serves = |node: &&NodeId| {
        let replicas = world.status(**node).map(|it| it.replicas).unwrap_or_default();
        replicas.iter().any(|it| it.holds_route_lease && it.group != shard.number())
    };
    if let Some(&entry) = away.iter().find(serves) {
        tally(world, "old quorums that served");
        // If this ever shows in the recovered cluster, no change explains it.
        let change =
            world.keyed_change(services[0].clone(), Change::Rollback { to: Generation(1) });
        world.control(entry, change, Box::new(|_, _| {}));
        // These claim their keys just as the ledgers of healthy shards come within reach again.
        world.run_for(secs(3) - ms(400));
        for _ in 0..40 {
            let (service, key) = (world.dice.pick(services), world.new_key());
            let draft = CallDraft { key: Some(key.clone()), ..CallDraft::plain(&service) };
            let id = world.call(entry, draft, Box::new(|_, _| {}));
            gap.stranded.insert(id.0, (service, key));
            world.run_for(ms(10));
        }
    } else {
        world.run_for(apart.min(secs(3)));
    }
    expect_shut_out(world, away)?;
    for (service, key) in gap.stranded.values().cloned() {
        let first = gap.gaps[&service].1;
        let request = ControlRequest::Outcome { service, key };
        if let Ok(ControlReply::Outcome(reply)) = world.ask(None, &request)?
            && reply.generation.is_some_and(|generation| generation < first)
        {
            return Err(failure("StaleGeneration", format_args!("{request:?} got {reply:?}")));
        }
    }
    world.clients.keys.retain(|key, _| !gap.stranded.values().any(|it| it == key));
    services.iter().try_for_each(|service| world.deploy(service, None))
}

/// The `nodes` run, and reach a member. They must stop serving, and their logs must stand still from then on.
pub(super) fn expect_shut_out(world: &mut World, nodes: &BTreeSet<NodeId>) -> Script {
    let statuses = |world: &World| Vec::from_iter(nodes.iter().filter_map(|it| world.status(*it)));
    // That is several inquiries.
    world.run_for(secs(5) + LEASE * 2);
    let before = statuses(world);
    world.run_for(secs(3));
    let after = statuses(world);
    for (before, after) in before.iter().zip(&after) {
        let acts = after.replicas.iter().any(|it| it.leads || it.holds_route_lease);
        if !after.shut_out || after.ready || acts || before.replicas != after.replicas {
            return Err(failure("NotShutOut", format_args!("{before:?}, and then {after:?}")));
        }
    }
    assert_eq!(after.len(), nodes.len(), "they run");
    Ok(())
}

/// Counts what only this scenario reaches, among the endings of requests.
pub(super) fn tally(world: &mut World, what: &str) {
    *world.report.endings.entry(format!("recovery: {what}")).or_default() += 1;
}
