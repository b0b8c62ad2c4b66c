//! Single faults in a healthy cluster, where more is promised than right answers.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::{Code, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::{calls, forbid, measure, measure_ms, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::{CallDraft, Stream};
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::machine::Lag;
use crate::network::Barrier;
use crate::observer::node_index;
use crate::world::{Script, World, failure};

/// Longer than any scenario.
const FOR_GOOD: Duration = secs(3600);

/// An election takes longer than this, and so does the slowest modelled wake.
const UNNOTICED: Duration = ms(600);

/// After this long, nobody sends calls to a frozen node.
const AVOIDED_AFTER: Duration = ms(300);

const REPLACEMENT_ROUNDS: usize = 8;

/// Deploys the services, starts the load, and returns a service, its leader and another node.
fn load(world: &mut World, span: Duration) -> Script<(ServiceId, NodeId, NodeId)> {
    world.setup.workload.call_gap = ms(4);
    let service = prepare(world)?.remove(0);
    world.start_workload(world.now + span);
    let lead_in = world.dice.between(secs(1), secs(2));
    world.run_for(lead_in);
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(shard))?;
    let other = world.map.replicas(shard).iter().find(|node| **node != leader);
    Ok((service, leader, *other.expect("there are several replicas")))
}

pub fn restart_while_down(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let mut replicas = world.map.replicas(world.shard_of(&service)).to_vec();
    world.dice.shuffle(&mut replicas);
    let (down, restarted, steady) = (replicas[0], replicas[1], replicas[2]);
    world.stop(down, FOR_GOOD);
    world.deploy(&service, Some(steady))?;

    let downtime = world.dice.scale(ms(10), secs(5));
    world.stop(restarted, downtime);
    world.run_for(downtime);
    let (start, bound) = (world.now, LEASE * 2);
    world.wait_for("the restarted node", bound, |world| world.is_ready(restarted).then_some(()))?;
    measure_ms(world, "until the restarted node is ready", world.now - start, bound)?;
    world.call_until_success(restarted, &service)?;
    world.deploy(&service, Some(restarted))
}

pub fn kill_under_load(world: &mut World) -> Script {
    let (service, victim, other) = load(world, secs(8))?;
    for entry in world.nodes() {
        let in_flight = CallDraft { target: "/sleep/50".into(), ..CallDraft::plain(&service) };
        world.call(entry, in_flight, Box::new(|_, _| {}));
    }
    world.run_for(ms(20));
    let killed_at = world.now;
    match world.dice.percent(50) {
        true => world.stop(victim, FOR_GOOD),
        false => world.cut_power(victim, FOR_GOOD),
    }
    world.deploy(&service, Some(other))?;
    measure_ms(world, "until a change is acknowledged", world.now - killed_at, LEASE * 2)?;
    world.run_for(secs(8));

    let dispatches = world.observer.dispatches.iter();
    let on_victim =
        dispatches.filter(|it| it.holder == victim && it.sent < killed_at + AVOIDED_AFTER);
    let forwarded: BTreeSet<u64> = on_victim.map(|it| it.call).collect();
    let on_victim = |call: &&torpor_check::history::Call| {
        call.entry == node_index(victim) || forwarded.contains(&call.id)
    };
    let keys: BTreeSet<_> =
        calls(world).filter(on_victim).filter_map(|it| it.key.clone()).collect();
    forbid(world, "a call failed that was not on the killed node", |call| {
        let reused = call.answer().is_some_and(|it| it.code == Some(torpor_model::Code::KeyReused));
        let shares_key = call.key.as_ref().is_some_and(|key| keys.contains(key));
        !(succeeded(call) || reused || shares_key || on_victim(&call))
    })?;
    forbid(world, "a call without a key was held up", |call| {
        call.key.is_none() && succeeded(call) && call.end - call.start > UNNOTICED
    })?;
    let failed = calls(world).filter(on_victim).filter(|call| call.answer().is_none()).count();
    measure(world, "calls lost with their entry", failed as u64, u64::MAX)
}

/// A leader keeps one follower. The others take it for gone, and have a new one long before it steps down.
pub fn leader_in_minority(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(shard))?;
    let mut majority: Vec<_> = world.nodes().filter(|node| *node != leader).collect();
    world.dice.shuffle(&mut majority);
    let mut minority = majority.split_off(world.nodes().count() / 2 + 1);
    minority.push(leader);
    let stream = world.stream(std::slice::from_ref(&service), "/echo", 100);
    world.start_stream(Stream { entries: minority.clone(), ..stream }, LEASE * 3);
    let lead_in = world.dice.between(ms(500), secs(1));
    world.run_for(lead_in);

    let (from, to) = (minority.into_iter().collect(), majority.iter().copied().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: true }, LEASE * 2);
    majority.iter().for_each(|node| world.tell(*node, Event::PeerGone { peer: leader }));
    world.deploy(&service, Some(majority[0]))?;
    world.run_for(LEASE);
    cut_off_after_late_grants(world, &service)
}

/// A follower's last grant is old when it comes, and its lease must end that much sooner.
fn cut_off_after_late_grants(world: &mut World, service: &ServiceId) -> Script {
    world.heal();
    world.wait_until_ready()?;
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(shard))?;
    let follower =
        *world.map.replicas(shard).iter().find(|it| **it != leader).expect("there are several");
    let stream = world.stream(std::slice::from_ref(service), "/echo", 100);
    world.start_stream(Stream { entries: vec![follower], ..stream }, LEASE * 2);
    let lag = Lag { by: ms(300), until: world.now + LEASE };
    world.network.lags.extend(Lane::ALL.map(|lane| ((follower, lane), lag)));
    world.run_for(LEASE / 2);
    let (from, to) = ([follower].into(), world.nodes().filter(|it| *it != follower).collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, LEASE * 2);
    world.run_for(LEASE * 2);
    Ok(())
}

pub fn freeze_under_load(world: &mut World) -> Script {
    world.setup.workload.keyed_percent = 0;
    load(world, secs(6))?;
    let latest = |world: &mut World| world.observer.dispatches.last().map(|it| it.holder);
    let victim = world.wait_for("a forwarded call", LEASE, latest)?;
    let (frozen_at, span) = (world.now, secs(4));
    world.freeze(victim, span, true);
    world.run_for(span);

    let dispatches = world.observer.dispatches.iter().filter(|it| it.holder == victim);
    let last = dispatches.map(|it| it.sent).max().unwrap_or_default();
    measure_ms(world, "until the frozen node gets its last call", last - frozen_at, AVOIDED_AFTER)?;
    forbid(world, "a later call through another node failed", |call| {
        call.start > frozen_at + AVOIDED_AFTER && !succeeded(call)
    })
}

/// The node takes a call, its host's death and the replacement in one batch of events.
pub fn replaced_host(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let node = world.map.replicas(world.shard_of(&service))[0];
    for _ in 0..REPLACEMENT_ROUNDS {
        world.call_until_success(node, &service)?;
        world.freeze(node, ms(300), false);
        world.call(node, CallDraft::plain(&service), Box::new(|_, _| {}));
        world.hosts(node).for_each(|host| world.kill_host(node, host));
        world.run_for(secs(1));
    }
    Ok(())
}

/// What an operator does who replaces every disk and trusts `/readyz`, at the worst moment.
pub fn disk_after_disk(world: &mut World) -> Script {
    world.setup.sync_time = ms(300);
    prepare(world)?;
    for node in world.nodes() {
        world.strike(Fault::Wipe, node, ms(10));
        wait_for_recovery(world, node)?;
        world.nodes().for_each(|node| world.cut_power(node, ms(10)));
    }
    Ok(())
}

/// The same with whole machines put back in time, each to before an upload.
pub fn machine_after_machine(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    world.nodes().for_each(|node| world.copy_disk(node));
    world.deploy(&service, None)?;
    // Fetching the code now takes longer than rejoining does.
    world.setup.code_time = secs(3);
    for node in world.nodes() {
        world.strike(Fault::OldMachine, node, ms(10));
        wait_for_recovery(world, node)?;
    }
    world.setup.code_time = Duration::ZERO;
    Ok(())
}

fn wait_for_recovery(world: &mut World, node: NodeId) -> Script {
    world.wait_for("a recovery", RECOVERY, |world| (!world.faults.has_harmed(node)).then_some(()))
}

/// Lasts so long that a replica that took chances would answer.
pub fn lose_quorum(world: &mut World) -> Script {
    let service = world.clients.services[0].clone();
    world.wipe_quorum(world.shard_of(&service));
    world.run_for(LEASE * 2);
    let (since, known) = (world.now, world.clients.acknowledged.get(&service).copied());
    world.winding_down = false;
    world.start_workload(since + RECOVERY);
    world.run_for(RECOVERY + secs(1));
    world.winding_down = true;
    world.wait_for_answers()?;
    forbid(world, "a shard without a quorum answered", |call| {
        call.service == service && call.start > since && succeeded(call)
    })?;
    match world.clients.acknowledged.get(&service).copied() == known {
        true => Ok(()),
        false => Err(failure("Scenario", "a shard without a quorum acknowledged a change")),
    }
}

/// An outcome outlives its service. So only a ledger that answers can say that there is none.
pub fn deleted_key(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let map = world.map.clone();
    let holders = map.replicas(world.shard_of(&service));
    let (key, ledger) = loop {
        let key = world.new_key();
        let ledger = &map.shard_at(Hash::of_call(&service, &key)).replicas;
        if !ledger.iter().any(|node| holders.contains(node)) {
            break (key, ledger);
        }
    };
    let send = |world: &mut World, key| {
        let draft = CallDraft { key: Some(key), ..CallDraft::plain(&service) };
        let answer = world.wait_on(RECOVERY, |it, then| _ = it.call(holders[0], draft, then))?;
        Ok(answer.map(|it| (it.code, it.replayed)))
    };
    let first = send(world, key.clone())?;
    let delete = world.keyed_change(service.clone(), Change::Delete);
    world.ask(None, &delete)?.map_err(|problem| failure("NoProgress", problem))?;

    ledger.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    let meanwhile = send(world, key.clone())?;
    ledger.iter().for_each(|node| world.start(*node));
    world.wait_until_ready()?;
    let unused = world.new_key();
    let answers = [first, meanwhile, send(world, key)?, send(world, unused)?];
    let due = [
        (None, false),
        (Some(Code::OutcomeUnavailable), false),
        (None, true),
        (Some(Code::ServiceNotFound), false),
    ];
    match answers == due.map(Some) {
        true => Ok(()),
        false => Err(failure("Scenario", format_args!("the answers were {answers:?}"))),
    }
}
