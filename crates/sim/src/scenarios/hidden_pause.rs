//! A machine is paused together with its clock, so nothing on it can tell. The checkers judge what
//! comes of that: first at any moment of a busy cluster, and then in scenes that aim at one guard each.
//!
//! A paused machine often hears its peers only some time after it goes on. Otherwise what waits in its
//! sockets would tell it at once.

mod ages;
mod keys;

use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_core::wire::Lane;
use torpor_model::ServiceId;
use torpor_state::map::NodeId;

use super::paused_holder::{Role, draw_moment};
use super::{calls, hot, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{Dice, ms, secs, us};
use crate::faults::{Ambush, Fault, Moment, PAUSES_APART, SPAN_MAX, Topic};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::setup::Setup;
use crate::topology::Topology;
use crate::world::{Script, World};

const PAUSE_MIN: Duration = ms(50);
/// Outlasts a lease and the election before it.
const LONG_PAUSE_MIN: Duration = secs(4);
/// A leader that is back within this still leads.
const SHORT_PAUSE_MAX: Duration = ms(400);
/// Pairs without work have stopped beating by then.
const QUIET: Duration = secs(35);
const GUESTS: usize = 12;
const WRITER: &str = "/sleep/4000/data";

type Scene = fn(&mut World, &ServiceId) -> Script;

pub fn setup(setup: Setup, dice: &mut Dice) -> Setup {
    if dice.percent(30) { hot::always(setup) } else { setup }
}

pub fn shared_setup(calm: Setup, dice: &mut Dice) -> Setup {
    setup(Setup { topology: Topology { nodes_per_machine: 2, ..Topology::RACK }, ..calm }, dice)
}

pub fn play(world: &mut World) -> Script {
    world.clients.errands.granted_percent = 100;
    let workload = &mut world.setup.workload;
    (workload.services, workload.slow_percent, workload.keyed_percent) = (1, 30, 30);
    (workload.call_gap, workload.change_gap) = (ms(50), secs(2));
    let service = prepare(world)?.remove(0);
    let mut scenes: [Scene; _] = [
        stale_route,
        stale_guests,
        new_peers,
        past_deadline,
        whole_leap,
        late_writes,
        late_writes_of_former_peers,
        early_acknowledgment,
        after_quiet,
        spared_calls,
    ];
    world.dice.shuffle(&mut scenes);
    for scene in scenes {
        scene(world, &service)?;
        settle(world)?;
    }
    world.setup.workload.scheduled_percent = world.dice.pick(&[0, 50]);
    world.deploy(&service, None)?;
    for role in [Role::Entry, Role::Holder, Role::Leader, Role::LedgerLeader] {
        at_any_moment(world, &service, role)?;
        settle(world)?;
    }
    world.setup.workload.scheduled_percent = 0;
    for scene in [
        keys::stale_claims,
        ages::fresh_calls,
        ages::calls_in_edge,
        keys::stale_replays,
        keys::lifted_quota,
    ] {
        scene(world, &service)?;
        settle(world)?;
    }
    Ok(())
}

fn settle(world: &mut World) -> Script {
    let is_over = |world: &mut World| world.nodes().all(|it| world.machines[it].is_awake());
    world.wait_for("the pause to end", SPAN_MAX, |world| is_over(world).then_some(()))?;
    world.run_for(PAUSES_APART);
    world.wait_until_ready()?;
    world.wait_for_answers()
}

fn at_any_moment(world: &mut World, service: &ServiceId, role: Role) -> Script {
    let spans = [world.dice.scale(PAUSE_MIN, SPAN_MAX), world.dice.between(LEASE / 2, LEASE * 2)];
    let span = world.dice.pick(&spans);
    world.start_workload(world.now + span + secs(3));
    world.run_for(secs(1));
    let node = (role == Role::Leader).then(|| leader(world, service)).transpose()?;
    let (moment, after) = (draw_moment(world, role), world.dice.percent(50));
    world.faults.lay(Ambush { fault: Fault::HiddenPause, span, moment, after, node });
    for _ in 0..200 {
        if !world.faults.lie_in_wait() {
            break;
        }
        world.run_for(ms(10));
    }
    // A hot service has no forwarded calls, so some moments never come.
    world.faults.call_off_ambushes();
    let Some(paused) = world.nodes().find(|it| !world.machines[*it].is_awake()) else {
        return Ok(());
    };
    if world.dice.percent(60) {
        deafen(world, paused, span);
    }
    roll_out(world, service, paused)?;
    world.probe(service);
    Ok(())
}

/// Calls wait for a node whose generation was replaced, and whose 404 has become wrong.
fn stale_route(world: &mut World, service: &ServiceId) -> Script {
    let (node, span) = (any_replica(world, service), world.dice.between(LONG_PAUSE_MIN, secs(8)));
    let shard = world.shard_of(service);
    let name = |number| ServiceId {
        service: format!("new{number}").parse().expect("it is a name"),
        ..service.clone()
    };
    let absent = (0..).map(name).find(|it| world.shard_of(it) == shard).expect("some name is");
    call(world, node, CallDraft::plain(&absent));
    world.call_until_success(node, service)?;
    pause(world, node, span);
    deafen(world, node, span);
    roll_out(world, service, node)?;
    roll_out(world, &absent, node)?;
    for target in ["/echo", "/trap", "/sleep/300"] {
        call(world, node, to(service, target));
    }
    call(world, node, CallDraft::plain(&absent));
    // One that is no replica forwards its call.
    for beside in world.nodes_beside(node).filter(|it| *it != node) {
        (0..GUESTS).for_each(|_| call(world, beside, CallDraft::plain(service)));
    }
    // Some of these are refused too late, which makes them failures.
    for _ in 0..20 * GUESTS {
        let timeout = Some(world.dice.scale(us(100), ms(10)));
        call(world, node, CallDraft { timeout, ..CallDraft::plain(service) });
    }
    Ok(())
}

/// Guests act at the thaw, for calls that their entry has long given up.
fn stale_guests(world: &mut World, service: &ServiceId) -> Script {
    let Some(entry) = bare_entry(world, service)? else { return Ok(()) };
    let span = world.dice.scale(ms(300), secs(5));
    let (fault, moment) = (Fault::HiddenPause, Moment::Receives(Topic::Dispatch));
    world.faults.lay(Ambush { fault, span, moment, after: false, node: None });
    let callee = format!("/sleep/900/call/{}{WRITER}", service.service);
    for target in ["/sleep/900/fetch/a.test", &callee, WRITER].repeat(GUESTS / 2) {
        call(world, entry, CallDraft { timeout: Some(ms(200)), ..to(service, target) });
        world.run_for(us(300));
    }
    world.run_for(ms(5));
    world.faults.call_off_ambushes();
    if let Some(paused) = world.nodes().find(|it| !world.machines[*it].is_awake()) {
        deafen(world, paused, span);
    }
    Ok(())
}

/// Every peer restarts during the pause, so none can tell how long that was.
fn new_peers(world: &mut World, service: &ServiceId) -> Script {
    let node = any_replica(world, service);
    world.call_until_success(node, service)?;
    let thaw_at = world.now + secs(8);
    pause(world, node, secs(8));
    separate(world, node, secs(8), false);
    roll_out(world, service, node)?;
    world.nodes_apart_from(node).for_each(|other| world.stop(other, ms(100)));
    world.run_for(thaw_at - ms(50) - world.now);
    for _ in 0..GUESTS {
        for target in ["/echo", "/sleep/2500", "/sleep/3000/fetch/a.test"] {
            call(world, node, to(service, target));
        }
        world.run_for(ms(15));
    }
    Ok(())
}

/// A holder goes on just after its calls' deadline, which its peers' bounds fall short of.
fn past_deadline(world: &mut World, service: &ServiceId) -> Script {
    let entry = bare_entry(world, service)?.unwrap_or_else(|| any_replica(world, service));
    let (timeout, start, dispatched) = (ms(1800), world.now, world.observer.dispatches.len());
    for _ in 0..GUESTS {
        call(world, entry, CallDraft { timeout: Some(timeout), ..to(service, WRITER) });
    }
    world.run_for(ms(50));
    let forwarded = world.observer.dispatches[dispatched..].last();
    let holder = forwarded.map_or(entry, |it| it.holder);
    let span = start + timeout + world.dice.between(ms(20), ms(50)) - world.now;
    let before = world.leaps();
    pause(world, holder, span);
    world.run_for(span + secs(1));
    world.observe_leaps(&before, holder, span);
    Ok(())
}

/// The first envelope that a node reads is fresh, so its leap can cover the whole pause.
fn whole_leap(world: &mut World, service: &ServiceId) -> Script {
    let (node, span) = (any_replica(world, service), world.dice.between(LEASE / 2, LEASE * 3 / 2));
    let before = world.leaps();
    pause(world, node, span);
    separate(world, node, span, false);
    world.run_for(span + secs(1));
    world.observe_leaps(&before, node, span);
    Ok(())
}

/// Writes wait for a leader until their calls have failed, and its own guests then use the same data.
fn late_writes(world: &mut World, service: &ServiceId) -> Script {
    let leader = leader(world, service)?;
    let other = replica_apart_from(world, service, leader);
    for _ in 0..GUESTS {
        for entry in [leader, other] {
            call(world, entry, CallDraft { timeout: Some(ms(120)), ..to(service, WRITER) });
        }
    }
    let lead_in = world.dice.between(ms(3), ms(20));
    world.run_for(lead_in);
    pause(world, leader, SHORT_PAUSE_MAX);
    world.run_for(ms(60));
    let deaf_for = SHORT_PAUSE_MAX - ms(60) + world.dice.between(ms(5), ms(40));
    separate(world, leader, deaf_for, true);
    world.run_for(ms(300));
    for _ in 0..GUESTS {
        call(world, leader, to(service, "/sleep/300/data"));
        call(world, leader, to(service, "/sleep/300/all/data"));
    }
    Ok(())
}

/// The same, but all peers restart early in the pause. They then confirm reads, and cannot show the rest of it.
fn late_writes_of_former_peers(world: &mut World, service: &ServiceId) -> Script {
    let leader = leader(world, service)?;
    let others: Vec<_> = world.nodes_apart_from(leader).collect();
    let writer = others[0];
    world.call_until_success(writer, service)?;
    for _ in 0..GUESTS {
        call(world, writer, CallDraft { timeout: Some(ms(250)), ..to(service, WRITER) });
        call(world, leader, to(service, "/sleep/600/all/data"));
    }
    let lead_in = world.dice.between(ms(3), ms(20));
    world.run_for(lead_in);
    pause(world, leader, SHORT_PAUSE_MAX);
    world.run_for(ms(60));
    // A round of heartbeats needs no sync, so it overtakes the writes.
    let usual = std::mem::replace(&mut world.setup.sync_time, ms(80));
    others.into_iter().for_each(|other| world.stop(other, ms(10)));
    world.run_for(SHORT_PAUSE_MAX - ms(55));
    for _ in 0..GUESTS {
        call(world, leader, to(service, "/sleep/300/all/data"));
    }
    world.run_for(ms(500));
    world.setup.sync_time = usual;
    world.run_for(2 * LEASE);
    call(world, leader, to(service, "/sleep/300/all/data"));
    Ok(())
}

/// A leader leaps again and again while it waits out the lease of a replica that it cannot reach.
fn early_acknowledgment(world: &mut World, service: &ServiceId) -> Script {
    let leader = leader(world, service)?;
    let cut_off = replica_apart_from(world, service, leader);
    let (upload, change) = world.draft_deploy(service, 100);
    _ = world.ask(Some(leader), &upload)?;
    separate(world, cut_off, secs(3), false);
    let change = world.keyed_change(service.clone(), change);
    world.control(leader, change, Box::new(|_, _| {}));
    for _ in 0..5 {
        // Each leap allows for this lag, which is gone by then, and so goes too far.
        let lag = Lag { by: ms(90), until: world.now + ms(200) };
        world.network.lags.extend(Lane::ALL.map(|lane| ((leader, lane), lag)));
        world.run_for(ms(200));
        pause(world, leader, ms(120));
        world.run_for(ms(150));
    }
    Ok(())
}

/// The first call from an entry in a long time reaches a holder that has just come back.
fn after_quiet(world: &mut World, service: &ServiceId) -> Script {
    let replicas = world.map.replicas(world.shard_of(service)).to_vec();
    if replicas.len() == world.machines.0.len() {
        return Ok(());
    }
    world.run_for(QUIET);
    let (holder, span) = (world.dice.pick(&replicas), world.dice.between(LONG_PAUSE_MIN, secs(8)));
    let thaw_at = world.now + span;
    pause(world, holder, span);
    let entries: Vec<_> = world.nodes().filter(|it| !replicas.contains(it)).collect();
    let entry = world.dice.pick(&entries);
    let (own, others) = ([holder].into(), world.nodes().filter(|it| *it != entry).collect());
    let barrier = Barrier { from: own, to: others, both_ways: true, lane: None, holds: false };
    world.raise(barrier, span + secs(1));
    let deployer = replica_apart_from(world, service, holder);
    world.deploy(service, Some(deployer))?;
    world.run_for(thaw_at - world.now);
    // Its only way to the service is through the holder.
    let (from, to) = ([entry].into(), replicas.into_iter().filter(|it| *it != holder).collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(1));
    for _ in 0..GUESTS {
        call(world, entry, CallDraft::plain(service));
        world.run_for(ms(20));
    }
    Ok(())
}

/// A short pause costs its node's calls only time.
fn spared_calls(world: &mut World, service: &ServiceId) -> Script {
    let (node, start) = (any_replica(world, service), world.now);
    for _ in 0..GUESTS {
        call(world, node, to(service, "/sleep/300"));
    }
    world.run_for(ms(100));
    let span = world.dice.between(PAUSE_MIN, SHORT_PAUSE_MAX);
    pause(world, node, span);
    world.wait_for_answers()?;
    let lost = calls(world).filter(|call| call.start >= start && !succeeded(call)).count();
    super::measure(world, "calls lost to a short pause", lost as u64, 0)
}

fn pause(world: &mut World, node: NodeId, span: Duration) {
    world.strike(Fault::HiddenPause, node, span);
}

/// The node hears no peer until some time after `span`.
fn deafen(world: &mut World, node: NodeId, span: Duration) {
    let (after, holds) = (world.dice.scale(ms(5), secs(3)), world.dice.percent(50));
    separate(world, node, span + after, holds);
}

fn separate(world: &mut World, node: NodeId, span: Duration, holds: bool) {
    let (from, to) = (world.nodes_beside(node).collect(), world.nodes_apart_from(node).collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds }, span);
}

fn roll_out(world: &mut World, service: &ServiceId, paused: NodeId) -> Script {
    let entry = world.nodes_apart_from(paused).next();
    world.deploy(service, entry)
}

fn leader(world: &mut World, service: &ServiceId) -> Script<NodeId> {
    world.wait_for("a leader", RECOVERY, |world| world.leader_of(world.shard_of(service)))
}

fn any_replica(world: &mut World, service: &ServiceId) -> NodeId {
    world.dice.pick(world.map.replicas(world.shard_of(service)))
}

fn replica_apart_from(world: &World, service: &ServiceId, node: NodeId) -> NodeId {
    let replicas = world.map.replicas(world.shard_of(service));
    world.nodes_apart_from(node).find(|it| replicas.contains(it)).expect("there are several")
}

/// A node that forwards the service's calls, and has just done so. Small clusters have none.
fn bare_entry(world: &mut World, service: &ServiceId) -> Script<Option<NodeId>> {
    let replicas = world.map.replicas(world.shard_of(service));
    let entry = world.nodes().find(|it| !replicas.contains(it));
    entry.map(|entry| world.call_until_success(entry, service).map(|()| entry)).transpose()
}

fn to(service: &ServiceId, target: &str) -> CallDraft {
    CallDraft { target: target.into(), ..CallDraft::plain(service) }
}

fn call(world: &mut World, entry: NodeId, draft: CallDraft) {
    world.call(entry, draft, Box::new(|_, _| {}));
}
