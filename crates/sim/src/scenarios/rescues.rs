//! Restores and recoveries that go on from a state which is known to be old, with one wrong clock.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_check::history::{Answer, FiringRun, Record};
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::telemetry::note::Note;
use torpor_model::recovery::{RecoverBody, RecoveryPlan};
use torpor_model::tenant::TokenId;
use torpor_model::{Code, Digest, Generation, Instant, ServiceId};
use torpor_state::TenantAction;
use torpor_state::map::NodeId;

use super::backup::{self, Backup};
use super::losses::take_stock;
use super::recovery::{self, FOR_GOOD, tally};
use super::schedules::deploy_ticking;
use super::{calls, prepare};
use crate::clients::{CallDraft, act, answer_of};
use crate::clock::true_unix_ms;
use crate::dice::{ms, secs};
use crate::network::Barrier;
use crate::rare::State;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

const RESTORES: u32 = 4;
const DAY_MS: i64 = 24 * 3600 * 1000;
const ERRORS_MS: [i64; 4] = [-DAY_MS, -120_000, 120_000, DAY_MS];
const WAITED_OUT_MAX: Duration = secs(120);

/// What all the clusters that come from one have done.
struct Lineage {
    ticking: ServiceId,
    changing: ServiceId,
    fired: BTreeSet<u64>,
    /// By a clock that was ahead. Only the backups that came afterwards know of these.
    fired_early: BTreeSet<u64>,
    highest: Generation,
    clocks_were_right: bool,
}

fn firings(world: &World) -> impl Iterator<Item = &FiringRun> {
    world
        .history
        .iter()
        .filter_map(|it| if let Record::FiringRun(it) = it { Some(it) } else { None })
}

fn start_ticking(world: &mut World) -> Script<ServiceId> {
    let service = world.name_services(1).remove(0);
    deploy_ticking(world, &service, &["/echo".into()], secs(3600))?;
    world.run_for(secs(2));
    Ok(service)
}

/// Sets the operator's clock wrong, or that of one of `nodes`, or none. Returns the operator's reading.
fn set_one_clock_wrong(world: &mut World, nodes: &[NodeId]) -> u64 {
    let (unix_ms, error_ms) = (true_unix_ms(world.now), world.dice.pick(&ERRORS_MS));
    let reading_ms = unix_ms.saturating_add_signed(error_ms);
    match world.dice.number(0..=3) {
        0 => return reading_ms,
        1 => {}
        choice => {
            world.machines[world.dice.pick(nodes)].clock.set_wall_error(error_ms);
            // The command runs on that very machine.
            if choice == 3 && nodes.len() > 1 {
                return reading_ms;
            }
        }
    }
    unix_ms
}

/// Lets the wrong clock do its worst, and puts it right. The present tick must then fire.
fn await_ticks(world: &mut World, fired_early: &BTreeSet<u64>) -> Script {
    let wrong_for = world.dice.pick(&[secs(1), secs(5), secs(5), secs(130)]);
    world.run_for(wrong_for);
    world.machines.0.iter_mut().for_each(|machine| machine.clock.put_right());
    let since_ms = true_unix_ms(world.now);
    // A clock that was ahead has fired the ticks of some later stretch already.
    let mut ticks = firings(world).map(|it| it.tick_unix_ms).chain(fired_early.iter().copied());
    let spent = ticks.any(|tick_ms| (since_ms..since_ms + 10_000).contains(&tick_ms));
    drop(ticks);
    world.run_for(secs(10));
    let present = since_ms + 1000..true_unix_ms(world.now);
    match spent || firings(world).any(|it| present.contains(&it.tick_unix_ms)) {
        true => Ok(()),
        false => Err(failure("TicksHeldBack", format_args!("none of {present:?} fired"))),
    }
}

/// No tick may fire, and the node must say why. They go on once its clock has reached the operator's reading.
fn await_dispute(world: &mut World, operator_ms: u64, fired_early: &BTreeSet<u64>) -> Script {
    world.run_for(secs(10));
    if let Some(run) = firings(world).next() {
        return Err(failure("FiredInDoubt", format_args!("{run:?}")));
    }
    if !world.reached.contains_key(&State::Note(Note::ClocksDisagree)) {
        return Err(failure("TicksHeldBack", "and no note says why"));
    }
    let left = ms(operator_ms - true_unix_ms(world.now));
    if left > WAITED_OUT_MAX {
        return Ok(());
    }
    world.run_for(left);
    await_ticks(world, fired_early)
}

/// A lone clock that was right is set back to before the restore, and runs through the ticks that were lost.
fn set_back_wrongly(world: &mut World, founded: Instant, fired_early: &BTreeSet<u64>) -> Script {
    let error = world.now - founded + secs(70);
    world.machines[NodeId(1)].clock.set_wall_error(-(error.as_millis() as i64));
    world.run_for(error);
    // The ticks that it then jumps over fire late, one after the other.
    world.machines[NodeId(1)].clock.put_right();
    world.run_for(error / 4);
    await_ticks(world, fired_early)
}

/// Each restored cluster is lost in turn. Some are backed up first, so some backups are restored twice.
pub fn restores(world: &mut World) -> Script {
    let changing = prepare(world)?.remove(0);
    let ticking = start_ticking(world)?;
    world.call_until_success(NodeId(1), &ticking)?;
    let (fired, fired_early, highest) = Default::default();
    let mut lineage =
        Lineage { ticking, changing, fired, fired_early, highest, clocks_were_right: true };
    live_and_restore(world, None, RESTORES, &mut lineage)
}

fn live_and_restore(
    world: &mut World,
    earlier: Option<&Backup>,
    restores_left: u32,
    lineage: &mut Lineage,
) -> Script {
    let mut own = None;
    if earlier.is_none() || world.dice.percent(40) {
        let taking = backup::plan(world, ms(100));
        own = Some(backup::finish(world, &taking)?);
    }
    world.deploy(&lineage.changing, None)?;
    let generation = world.clients.acknowledged[&lineage.changing];
    let highest = std::mem::replace(&mut lineage.highest, generation);
    if generation == highest || (generation < highest && lineage.clocks_were_right) {
        return Err(failure("GenerationReused", format_args!("{generation} after {highest}")));
    }
    world.run_for(secs(4));
    let of_ticking = |run: &&FiringRun| run.service == lineage.ticking;
    let now_ms = true_unix_ms(world.now);
    for run in firings(world).filter(of_ticking) {
        if run.tick_unix_ms > now_ms {
            lineage.fired_early.insert(run.tick_unix_ms);
        } else if !lineage.fired.insert(run.tick_unix_ms) {
            return Err(failure("FiredTwice", format_args!("{run:?}, before and after a restore")));
        }
    }
    let Some(restores_left) = restores_left.checked_sub(1) else { return Ok(()) };
    let backup = own.as_ref().or(earlier).expect("the first cluster was backed up");
    let count = world.dice.pick(&[1, 3, 5]);
    backup::with_restored(world, backup, Setup::calm(count), |new, _| {
        let operator_ms = set_one_clock_wrong(new, &new.nodes().collect::<Vec<_>>());
        // Nothing tells this from nodes that are behind, and whose next ticks have fired already.
        let must_wait = operator_ms > true_unix_ms(new.now);
        let has_jumped = new.machines.0.iter().any(|machine| machine.clock.has_jumped());
        let (are_right, founded) = (!has_jumped && operator_ms == true_unix_ms(new.now), new.now);
        lineage.clocks_were_right &= are_right;
        backup.found(new, operator_ms);
        new.wait_until_ready()?;
        match must_wait {
            true => await_dispute(new, operator_ms, &lineage.fired_early)?,
            false => await_ticks(new, &lineage.fired_early)?,
        }
        if count == 1 && are_right {
            set_back_wrongly(new, founded, &lineage.fired_early)?;
        }
        live_and_restore(new, Some(backup), restores_left, lineage)
    })
}

/// A minority with a shard's leader is cut off, the others go on without it, and then only it is left.
pub fn stale_survivor(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let ticking = start_ticking(world)?;
    let (tenant, token) = (service.tenant.clone(), Digest::of(b"revoked"));
    let add = TenantAction::AddToken { token, label: String::new(), unix_ms: 0 };
    world.ask(None, &act(tenant.clone(), add))?.map_err(|it| failure("NoProgress", it))?;
    world.run_for(secs(1));

    let shard = world.shard_of(&ticking);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
    let mut lost: Vec<_> = world.nodes().filter(|node| *node != leader).collect();
    world.dice.shuffle(&mut lost);
    let mut survivors = lost.split_off(world.map.quorum(shard));
    survivors.push(leader);
    let (from, to) = (survivors.iter().copied().collect(), lost.iter().copied().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, FOR_GOOD);

    let keyed =
        |world: &mut World| CallDraft { key: Some(world.new_key()), ..CallDraft::plain(&service) };
    let drafts: Vec<_> = (0..12).map(|_| keyed(world)).collect();
    for draft in &drafts {
        world.call(
            leader,
            CallDraft { timeout: Some(ms(100)), ..draft.clone() },
            Box::new(|_, _| {}),
        );
    }
    world.run_for(secs(5));
    drafts.iter().for_each(|draft| _ = world.call(lost[0], draft.clone(), Box::new(|_, _| {})));
    let revoke = TenantAction::RevokeToken { id: TokenId::of(token), unix_ms: 0 };
    world
        .ask(Some(lost[0]), &act(tenant.clone(), revoke))?
        .map_err(|it| failure("NoProgress", it))?;
    world.wait_for_answers()?;

    let before = recovery::begin(world);
    lost.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    world.shunned.extend(&lost);
    world.run_for(secs(3));
    let operator_ms = set_one_clock_wrong(world, &survivors);
    let plans = recover(world, operator_ms)?;
    await_ticks(world, &BTreeSet::new())?;
    if world.ask(None, &ControlRequest::CheckToken { tenant, token })?.is_ok() {
        return Err(failure("WrongToken", "a recovery revived one that was revoked"));
    }
    drafts.into_iter().try_for_each(|draft| audit_replay(world, draft))?;
    take_stock(world, before, &plans)?.cut_out(world);
    Ok(())
}

fn recover(world: &mut World, operator_ms: u64) -> Script<Vec<RecoveryPlan>> {
    let mut body = RecoverBody { unix_ms: Some(operator_ms), ..RecoverBody::default() };
    let mut plans = Vec::new();
    for _ in ["shown", "confirmed"] {
        let reply = recovery::ask(world, body.clone())?;
        let Ok(ControlReply::Recovery(plan)) = reply else {
            return Err(failure("NoProgress", format_args!("the recovery got {reply:?}")));
        };
        body = recovery::confirmation(body, &plan);
        plans.push(plan);
    }
    Ok(plans)
}

/// A key may be forgotten, or lost. But it never replays an outcome that its client did not get.
fn audit_replay(world: &mut World, CallDraft { service, key, .. }: CallDraft) -> Script {
    let request = ControlRequest::Outcome { service, key: key.clone().expect("it has one") };
    let Ok(ControlReply::Outcome(reply)) = world.ask(None, &request)? else { return Ok(()) };
    let Answer { code, guest, .. } = answer_of(&reply);
    let mut told = calls(world).filter(|call| call.key == key).filter_map(|call| call.answer());
    if code != Some(Code::LeaseLost) && !told.any(|it| (it.code, &it.guest) == (code, &guest)) {
        return Err(failure("TwoOutcomes", format_args!("{request:?} got {reply:?}")));
    }
    drop(told);
    tally(world, "outcomes that a stale survivor had");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;
    use crate::dice::Dice;

    fn ticking_with_backup() -> (World, backup::Backup) {
        let mut old = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
        old.start(NodeId(1));
        prepare(&mut old).unwrap();
        start_ticking(&mut old).unwrap();
        let taking = backup::plan(&mut old, ms(100));
        let backup = backup::finish(&mut old, &taking).unwrap();
        (old, backup)
    }

    /// Restores with these errors of the command's clock and the nodes'. The latest clock is right.
    fn no_tick_runs_twice(operator_ms: i64, errors_ms: [i64; 3]) {
        let (mut old, backup) = ticking_with_backup();
        old.run_for(secs(20));
        let ticks = |world: &World| BTreeSet::from_iter(firings(world).map(|it| it.tick_unix_ms));
        let restored = backup::with_restored(&mut old, &backup, Setup::calm(3), |new, old| {
            for (node, error_ms) in new.nodes().zip(errors_ms) {
                new.machines[node].clock.set_wall_error(error_ms);
            }
            backup.found(new, true_unix_ms(new.now).strict_add_signed(operator_ms));
            new.run_for(secs(30));
            assert!(ticks(new).first().unwrap() > ticks(old).last().unwrap());
            assert!(new.reached.contains_key(&State::Note(Note::ClocksDisagree)));
            Ok(())
        });
        restored.unwrap();
    }

    #[test]
    fn a_replica_that_is_down_holds_no_tick_back_for_long() {
        let (mut old, backup) = ticking_with_backup();
        let restored = backup::with_restored(&mut old, &backup, Setup::calm(5), |new, _| {
            backup.found(new, true_unix_ms(new.now));
            new.stop(NodeId(5), FOR_GOOD);
            new.run_for(secs(20));
            assert!(firings(new).next().is_some());
            Ok(())
        });
        restored.unwrap();
    }

    #[test]
    fn no_tick_runs_twice_if_one_node_bears_out_the_commands_clock() {
        no_tick_runs_twice(0, [-15_000, -15_000, 0]);
    }

    #[test]
    fn no_tick_runs_twice_if_only_the_commands_clock_is_right() {
        no_tick_runs_twice(0, [-15_000; 3]);
    }

    #[test]
    fn no_tick_runs_twice_if_only_one_nodes_clock_is_right() {
        no_tick_runs_twice(-15_000, [-15_000, -15_000, 0]);
    }
}
