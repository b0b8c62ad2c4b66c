//! Disks and links that are slow and stay so. Healing would hide a cluster that only waits for it.

use std::time::Duration;

use torpor_check::history::{Answer, Call};
use torpor_core::control::ControlRequest;
use torpor_core::telemetry::note::Note;
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::{CallKey, Code, Executed, Instant, OutcomeKind, ServiceId};
use torpor_state::map::NodeId;

use super::{calls, forbid, measure, measure_ms, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{ms, secs, us};
use crate::faults::{Ambush, Fault, Moment, Topic};
use crate::machine::Lag;
use crate::observer::node_index;
use crate::rare::State;
use crate::world::{Script, World, failure};

/// For what takes many slow syncs or slow round trips in a row.
const PATIENCE: Duration = secs(60);

const CONFIRM_ROUNDS: usize = 6;

/// Deploys one service, and returns it with its shard's leader.
fn one_service(world: &mut World) -> Script<(ServiceId, NodeId)> {
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let shard = world.shard_of(&service);
    Ok((service, world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?))
}

fn wait_for_all(world: &mut World) -> Script {
    let start = world.now;
    world.wait_for("every node to be ready", PATIENCE, |world| {
        world.nodes().all(|node| world.is_ready(node)).then_some(())
    })?;
    measure_ms(world, "until every node is ready", world.now - start, PATIENCE)
}

pub fn slow_disks(world: &mut World) -> Script {
    let (service, _) = one_service(world)?;
    let lag = Lag { by: world.dice.between(ms(350), ms(1300)), until: Instant::NEVER };
    for node in world.nodes() {
        world.machines[node].disk_lag = lag;
        world.cut_power(node, ms(100));
    }
    wait_for_all(world)?;
    world.deploy(&service, None)
}

pub fn slow_leader(world: &mut World) -> Script {
    let (service, slow) = one_service(world)?;
    let shard = world.shard_of(&service);
    (world.setup.workload.call_gap, world.setup.workload.keyed_percent) = (ms(50), 100);
    world.start_workload(world.now + PATIENCE + secs(40));
    world.run_for(secs(1));
    let lag = |world: &mut World, most| Lag {
        by: world.dice.scale(ms(300), most),
        until: Instant::NEVER,
    };
    let start = world.now;
    world.machines[slow].disk_lag = lag(world, secs(4));
    world.wait_for("another leader", RECOVERY, |world| {
        let leads = world.status(slow)?.replicas.iter().any(|replica| replica.leads);
        world.leader_of(shard).filter(|_| !leads)
    })?;
    measure_ms(world, "until the slow node leads no group", world.now - start, secs(3))?;
    world.run_for(secs(1));

    // Longer than a leader waits before it offers the lead back.
    let (since, elections) = (world.now, world.observer.work.elections);
    world.run_for(PATIENCE + secs(2));
    forbid(world, "a call through a healthy node failed", |call| {
        // The first request with such a key may have gone to the slow node.
        let is_repeat = |it: &Answer| it.replayed || it.code == Some(Code::KeyReused);
        let is_fine = succeeded(call) || call.answer().is_some_and(is_repeat);
        call.start > since && call.entry != node_index(slow) && !is_fine
    })?;
    let is_refused = |call: &&Call| {
        let is_refusal = call.answer().is_some_and(|it| it.outcome == OutcomeKind::Refusal);
        call.start > since && call.entry == node_index(slow) && is_refusal
    };
    let refused = calls(world).filter(is_refused).count() as u64;
    measure(world, "calls refused through the slow node", refused, 0)?;
    measure(world, "elections beside one slow disk", world.observer.work.elections - elections, 0)?;
    let all = lag(world, secs(2));
    for (lag, span) in [(all, secs(20)), (Lag::default(), secs(10))] {
        world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
        world.run_for(span);
    }
    measure(world, "elections among slow disks", world.observer.work.elections - elections, 0)
}

pub fn stalled_disk(world: &mut World) -> Script {
    let (service, leader) = one_service(world)?;
    world.start_workload(world.now + secs(15));
    world.machines[leader].disk_lag = Lag { by: secs(12), until: world.now + secs(12) };
    world.run_for(secs(20));
    world.deploy(&service, Some(leader))
}

/// The claim commits after its call's deadline, so its holder knows that the guest never ran.
pub fn impatient_key(world: &mut World) -> Script {
    let (service, leader) = one_service(world)?;
    // The route is then in memory, so only the claim waits for a disk.
    world.call(leader, CallDraft::plain(&service), Box::new(|_, _| {}));
    world.run_for(secs(1));
    for node in world.nodes() {
        world.machines[node].disk_lag = Lag { by: ms(60), until: world.now + secs(1) };
    }
    let key = Some(CallKey::from_header("impatient").expect("it is a key"));
    for (timeout, pause) in [(Some(ms(25)), ms(20)), (None, secs(4))] {
        // A guest that had ended before its claim left would have its outcome recorded with that.
        let target = "/sleep/10".into();
        let draft = CallDraft { key: key.clone(), timeout, target, ..CallDraft::plain(&service) };
        world.call(leader, draft, Box::new(|_, _| {}));
        world.run_for(pause);
    }
    forbid(world, "the key does not say that nothing ran", |call| {
        let says_so = |answer: &Answer| answer.replayed && answer.executed == Some(Executed::No);
        call.key == key && call.timeout_ms > 100 && !call.answer().is_some_and(says_so)
    })?;
    pressed_keys(world, &service, leader)
}

/// On an idle cluster, claims come back at any time in the last part of their calls' deadlines.
fn pressed_keys(world: &mut World, service: &ServiceId, entry: NodeId) -> Script {
    for node in world.nodes() {
        world.machines[node].disk_lag = Lag { by: ms(10), until: world.now + secs(8) };
    }
    let start = world.now;
    for timeout_ms in 10..50 {
        let key = Some(CallKey::from_header(&format!("k{timeout_ms}")).expect("it is a key"));
        for timeout in [Some(ms(timeout_ms)), None] {
            let draft = CallDraft { key: key.clone(), timeout, ..CallDraft::plain(service) };
            world.call(entry, draft, Box::new(|_, _| {}));
            world.run_for(ms(100));
        }
    }
    forbid(world, "an idle cluster is said to be overloaded", |call| {
        call.start >= start && call.answer().is_some_and(|it| it.code == Some(Code::Overloaded))
    })
}

pub fn slow_snapshot(world: &mut World) -> Script {
    let (service, leader) = one_service(world)?;
    for bounds in &mut world.setup.bounds {
        (bounds.log_entries, bounds.chunk_bytes) = (16, 4000);
    }
    world.nodes().for_each(|node| world.stop(node, ms(10)));
    world.wait_until_ready()?;
    world.setup.workload.call_gap = ms(100);
    world.start_workload(world.now + secs(30));
    world.run_for(secs(5));

    let replicas = world.map.replicas(world.shard_of(&service));
    let victim = *replicas.iter().find(|node| **node != leader).expect("there are several");
    world.network.lags.insert((victim, Lane::Log), Lag { by: ms(900), until: Instant::NEVER });
    world.strike(Fault::Wipe, victim, ms(10));
    let start = world.now;
    let installed = |world: &mut World| world.reached.get(&State::Note(Note::Rebuilt)).copied();
    let groups = world.map.groups_of(victim).count() as u64;
    world
        .wait_for("the snapshots", secs(20), |world| installed(world).filter(|it| *it >= groups))?;
    if !world.reached.contains_key(&State::Note(Note::SnapshotInstalled)) {
        return Err(failure("Scenario", "the node caught up without a snapshot"));
    }
    measure_ms(world, "until the node has caught up", world.now - start, secs(20))
}

/// The way between nodes is slow and not full, so nothing is refused and little more is sent.
pub fn late_peers(world: &mut World) -> Script {
    let workload = &mut world.setup.workload;
    (workload.services, workload.call_gap, workload.keyed_percent) = (40, us(400), 0);
    // That leaves no time for the two round trips of a request that is declined.
    (workload.timeout, workload.ahead_percent) = (ms(600), 0);
    let services = prepare(world)?;
    let delay_calls = |world: &mut World| {
        let lag = Lag { by: ms(150), until: world.now + secs(2) };
        world.nodes().for_each(|node| _ = world.network.lags.insert((node, Lane::Calls), lag));
    };
    // Operators wait until envelopes have been counted, as each of their lists asks every shard.
    let (gap, end) = (world.setup.workload.call_gap, world.now + secs(9));
    world.recur(gap, end, World::make_calls);
    world.run_for(secs(1));
    delay_calls(world);
    let sent = |world: &World| world.observer.work.call_envelopes;
    let others = |world: &World| world.observer.work.envelopes - sent(world);
    // Two seconds, as the other lanes carry a wave of usage reports that often. Sleepers come in the
    // second. Returns when they did, the envelopes of calls since then, and all the others.
    let add_sleepers = |world: &mut World| {
        let others_before = others(world);
        world.run_for(secs(1));
        let (before, slept) = (sent(world), world.now);
        let entries: Vec<_> = world.nodes().collect();
        for (service, &entry) in services.iter().cycle().zip(entries.iter().cycle()).take(400) {
            let draft = CallDraft { target: "/sleep/2000".into(), ..CallDraft::plain(service) };
            world.call(entry, draft, Box::new(|_, _| {}));
        }
        world.run_for(secs(1));
        (slept, sent(world) - before, others(world) - others_before)
    };
    let (slept, late, late_others) = add_sleepers(world);
    world.run_for(secs(2));
    let before = sent(world);
    world.run_for(secs(1));
    // Questions have a budget of 4%, and the sleepers add three messages each.
    measure(world, "envelopes in a late second", late, (sent(world) - before) * 21 / 20 + 3 * 400)?;
    // Late or not, sleepers make their holders ask for their tenants' quotas, at most every 5 s.
    world.run_for(secs(1));
    let (_, _, calm_others) = add_sleepers(world);
    measure(world, "other envelopes in two late seconds", late_others, calm_others * 21 / 20)?;
    world.start_workload(world.now + secs(2));
    delay_calls(world);
    let (slept_again, _, _) = add_sleepers(world);
    world.run_for(secs(1));

    let sleepers = calls(world).filter(|it| [slept, slept_again].contains(&it.start));
    let slowest = sleepers.map(|it| it.end - it.start).max();
    measure_ms(world, "for a sleeper's timeout", slowest.expect("they have ended"), ms(650))?;

    // But for one whose wake has taken so long that its holder cannot be sure that it is still awaited.
    // That is 3% of the timeout for the drift of clocks, and a little for the network's jitter.
    forbid(world, "a call was refused", |call| {
        let is_last_moment =
            |it: &Answer| it.generation.is_some() && call.end - call.start > ms(570);
        call.answer().is_some_and(|it| it.outcome == OutcomeKind::Refusal && !is_last_moment(it))
    })
}

pub fn brief_outage(world: &mut World) -> Script {
    const LOG_ENTRIES: usize = 32;
    let (service, _) = one_service(world)?;
    world.setup.bounds.iter_mut().for_each(|bounds| bounds.log_entries = LOG_ENTRIES);
    world.nodes().for_each(|node| world.stop(node, ms(10)));
    world.wait_until_ready()?;
    (world.setup.workload.call_gap, world.setup.workload.keyed_percent) = (ms(5), 100);
    world.start_workload(world.now + secs(4));
    world.run_for(secs(1));

    let shard = world.shard_of(&service);
    let applied = |world: &mut World, node| world.state_of(node, shard).map(|it| it.position.index);
    let [leader, .., victim] = world.map.replicas(shard)[..] else {
        unreachable!("there are several")
    };
    let before = applied(world, victim).expect("it is up");
    world.stop(victim, secs(2));
    world.wait_for("the log to move on", secs(2), |world| {
        (applied(world, leader)? > before + 2 * LOG_ENTRIES as u64).then_some(())
    })?;
    world.wait_until_ready()?;
    let snapshots = world.reached.get(&State::Note(Note::SnapshotInstalled)).copied();
    measure(world, "snapshots", snapshots.unwrap_or(0), 0)
}

/// The replica's next boot is behind what it confirmed, and so is the leader that grants to it.
pub fn forgotten_confirm(world: &mut World) -> Script {
    let (service, leader) = one_service(world)?;
    (world.setup.workload.keyed_percent, world.setup.workload.change_gap) = (0, secs(1));
    for _ in 0..CONFIRM_ROUNDS {
        let others = world.map.replicas(world.shard_of(&service)).iter().copied();
        let victim = world.dice.pick(&others.filter(|node| *node != leader).collect::<Vec<_>>());
        let end = world.now + secs(6);
        world.start_workload(end);
        world.machines[leader].disk_lag = Lag { by: secs(2), until: end };
        let (moment, node) = (Moment::Sends(Topic::Confirm), Some(victim));
        world.faults.lay(Ambush {
            fault: Fault::PowerLoss,
            span: ms(10),
            moment,
            after: true,
            node,
        });
        world.wait_for("a confirmation", PATIENCE, |world| {
            (!world.faults.lie_in_wait() || world.now >= end).then_some(())
        })?;
        // The replica must not learn again that the change is committed.
        let by = world.dice.scale(ms(100), secs(3));
        world.machines[victim].disk_lag = Lag { by, until: end };
        world.run_for(end - world.now);
        world.heal();
        world.wait_until_ready()?;
    }
    reads_behind_followers(world, &service)?;
    lists_ahead_of_followers(world, &service)
}

/// A tenant's only service is deleted while a replica's disk is slow. A client lists the tenant, and
/// then calls the service at that replica.
fn lists_ahead_of_followers(world: &mut World, service: &ServiceId) -> Script {
    for slow in world.map.replicas(world.shard_of(service)).to_vec() {
        world.run_for(secs(5));
        world.wait_until_ready()?;
        world.deploy(service, None)?;
        world.call_until_success(slow, service)?;
        let entry = world.nodes().find(|node| *node != slow).expect("there are three");
        world.machines[slow].disk_lag = Lag { by: secs(3), until: world.now + secs(3) };
        let delete = world.keyed_change(service.clone(), Change::Delete);
        world.control(entry, delete, Box::new(|_, _| {}));
        world.run_for(ms(100));
        let tenant = service.tenant.clone();
        let list = ControlRequest::List { tenant, after: None, limit: 100 };
        let _listed_or_refused = world.ask(Some(entry), &list)?;
        world.run_for(ms(1));
        world.call(slow, CallDraft::plain(service), Box::new(|_, _| {}));
    }
    world.run_for(secs(5));
    world.wait_until_ready()?;
    world.deploy(service, None)
}

/// Followers run each change before their leader's disk has it, and clients read meanwhile.
fn reads_behind_followers(world: &mut World, service: &ServiceId) -> Script {
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    let workload = &mut world.setup.workload;
    (workload.call_gap, workload.read_gap, workload.change_gap) = (ms(5), ms(5), ms(300));
    let end = world.now + secs(3);
    world.machines[leader].disk_lag = Lag { by: ms(60), until: end };
    world.start_workload(end);
    world.run_for(end - world.now);
    Ok(())
}
