//! A cluster that changes its members, where more is promised than right answers.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::config::LEASE;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::api::Membership;
use torpor_model::recovery::{RecoverBody, Refill};
use torpor_model::{Code, ServiceId};
use torpor_state::map::{ClusterMap, GroupId, Hash, NodeId, Shard};

use super::{calls, forbid, measure, measure_ms, prepare, recovery, succeeded};
use crate::churn::{self, Churn};
use crate::clients::Stream;
use crate::dice::{Dice, ms, secs};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::observer::node_index;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

const FOR_GOOD: Duration = secs(3600);
const REPLACE_AFTER: Duration = secs(4);
/// By then, some node outside the root has heard what the root decided.
const GOSSIP: Duration = ms(300);
/// How little an entry may know of a holder's clock: a tick's drift and margin, and a round trip. A
/// holder refuses a call that it cannot tell to be in time, with or without a root.
const CLOCK_DOUBT_MS: u32 = 8;
const JOINS: usize = 8;

/// Random faults, always with an operator at work.
pub fn always(setup: Setup, dice: &mut Dice) -> Setup {
    Setup { churn: Some(Churn::draw(dice)), duration: setup.duration.max(secs(6)), ..setup }
}

pub fn setup(mut setup: Setup) -> Setup {
    setup.bounds.iter_mut().for_each(|bounds| bounds.replace_after = REPLACE_AFTER);
    (setup.workload.services, setup.workload.slow_percent) = (12, 5);
    setup
}

/// Keeps clients busy until the audit.
fn load(world: &mut World) -> Script {
    prepare(world)?;
    world.start_workload(world.now + FOR_GOOD);
    world.run_for(secs(1));
    Ok(())
}

pub fn change_members(world: &mut World, request: ControlRequest) -> Script {
    let rejected = |problem| failure("NoProgress", format_args!("{request:?} got {problem}"));
    world.ask(None, &request)?.map(drop).map_err(rejected)
}

/// Such a client can miss its deadline over any pause or greeting.
fn hurries(call: &Call) -> bool {
    u128::from(call.timeout_ms) < LEASE.as_millis()
}

/// The cluster grows, and then all its founders leave.
pub fn resize(world: &mut World) -> Script {
    // Learners then always lack the latest code.
    if world.dice.percent(50) {
        (world.setup.code_time, world.setup.workload.change_gap) = (ms(100), ms(60));
    }
    load(world)?;
    let (founders, start): (Vec<_>, _) = (world.nodes().collect(), world.now);
    for number in founders.len() + 1..=founders.len() + JOINS {
        change_members(world, churn::join(number))?;
    }
    world.wait_until_placed()?;
    measure_ms(world, "to grow", world.now - start, secs(120))?;
    founders.iter().try_for_each(|node| change_members(world, churn::drain(*node)))?;
    world.wait_until_placed()?;
    // A drained node is still an entry, until its operator takes it out of use.
    world.shunned.extend(&founders);
    world.wait_for("its clients to be done", world.setup.workload.timeout + LEASE, |world| {
        (!founders.iter().any(|node| world.has_client_at(*node))).then_some(())
    })?;
    founders.iter().try_for_each(|node| change_members(world, churn::remove(*node)))?;
    world.wait_until_placed()?;
    world.run_for(LEASE);
    measure(world, "members left", world.map.members.len() as u64, JOINS as u64)?;

    let by_placement = [Code::RouteUnavailable, Code::LeaseLost, Code::OutcomeUnavailable];
    let replays_hurried = |call: &Call| {
        let is_first = |it: &Call| {
            (&it.service, &it.key) == (&call.service, &call.key)
                && it.answer().is_none_or(|answer| !answer.replayed)
        };
        let mut firsts = calls(world).filter(|it| is_first(it)).peekable();
        call.answer().is_some_and(|it| it.replayed)
            && firsts.peek().is_some()
            && firsts.all(hurries)
    };
    forbid(world, "a call failed", |call| {
        let code = call.answer().and_then(|answer| answer.code);
        !hurries(call)
            && code.is_some_and(|code| by_placement.contains(&code))
            && !replays_hurried(call)
    })?;
    measure(
        world,
        "calls that succeeded",
        calls(world).filter(|it| succeeded(it)).count() as u64,
        u64::MAX,
    )
}

/// A zone is cut off for long, and nothing is copied. Then one machine dies, and is replaced.
pub fn replace(world: &mut World) -> Script {
    load(world)?;
    cut_off_zone(world, 0);
    measure(world, "epochs during the partition", world.map.epoch - 1, 0)?;

    world.wait_for("each shard's first replica to lead again", secs(70), |world| {
        let is_back = |it: &Shard| world.leader_of(it.group) == Some(it.replicas[0]);
        world.map.shards.iter().all(is_back).then_some(())
    })?;

    let (victim, start) = (world.dice.pick(&world.nodes().collect::<Vec<_>>()), world.now);
    world.cut_power(victim, FOR_GOOD);
    world.wait_for("the dead node's replicas to move", secs(60), |world| {
        let is_dead = world.map.seats[&victim].membership == Membership::Dead;
        (is_dead && !world.map.nodes_in_use().contains(&victim)).then_some(())
    })?;
    measure_ms(world, "until it is replaced", world.now - start, REPLACE_AFTER + secs(30))?;
    change_members(world, churn::remove(victim))
}

/// Ends once the zone is back.
fn cut_off_zone(world: &mut World, zone: u16) {
    let (from, to) = world.nodes().partition(|node| node.0 % 3 == zone);
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, REPLACE_AFTER * 4);
    world.run_for(REPLACE_AFTER * 4 + LEASE);
}

/// A shard loses all its replicas, and its stand-in waits for a backup. They are removed at once,
/// but the brake still holds for a zone that is cut off meanwhile, whether or not that has the root's leader.
pub fn cut_after_recovery(world: &mut World) -> Script {
    let services = prepare(world)?;
    world.call_until_success(NodeId(1), &services[0])?;
    let (map, root) = (world.map.clone(), world.map.root.replicas.clone());
    let apart = map.shards.iter().rfind(|it| !it.replicas.iter().any(|node| root.contains(node)));
    let mut lost = apart.expect("the cluster is large").replicas.clone();
    lost.sort();
    recovery::begin(world);
    lost.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    world.shunned.extend(&lost);
    world.run_for(LEASE * 2);

    let mut body = RecoverBody { without_survivor: Some(Refill::Backup), ..RecoverBody::default() };
    for _ in ["plan", "confirm"] {
        match recovery::ask(world, body.clone())? {
            Ok(ControlReply::Recovery(plan)) => body = recovery::confirmation(body, &plan),
            other => return Err(failure("NoProgress", format_args!("a recovery got {other:?}"))),
        }
    }
    let dead = |world: &World| -> Vec<_> {
        world.nodes().filter(|it| world.map.seats[it].membership == Membership::Dead).collect()
    };
    let goes =
        |map: &ClusterMap, node| map.membership(node).is_none_or(|it| it == Membership::Leaving);
    world.wait_for("the lost members to be told to go", secs(5), |world| {
        world.all_machines().filter(|it| goes(&world.map, *it)).eq(lost.clone()).then_some(())
    })?;
    let settled = |world: &mut World| world.map.open_moves().next().is_none().then_some(());
    world.wait_for("the moves to end", secs(60), settled)?;

    let most_dead = Rc::new(Cell::new(0));
    for look in 0..(REPLACE_AFTER * 4 + LEASE).as_secs() {
        let most_dead = most_dead.clone();
        world.after(secs(look), move |it| most_dead.set(most_dead.get().max(dead(it).len())));
    }
    let zone = world.dice.pick(&[0, 1, 2]);
    cut_off_zone(world, zone);
    measure(world, "others marked dead", most_dead.get() as u64, 0)
}

/// A replica that hears nothing of a handover keeps its lease on the parent for a while.
pub fn left_behind(world: &mut World) -> Script {
    load(world)?;
    let (earlier, mut rest): (_, Vec<_>) = (world.map.clone(), world.nodes().collect());
    let root_leader = world.leader_of(earlier.root.group);
    let victim = rest.remove(usize::from(root_leader == Some(rest[0])));
    let (from, to) = ([victim].into(), rest.into_iter().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, LEASE * 4);
    let entry = root_leader.expect("the nodes are ready");
    world.ask(Some(entry), &churn::drain(victim))?.map_err(|it| failure("Scenario", it))?;
    let service = world.wait_for("a shard to move", LEASE * 4, |world| {
        let moved = |service: &&ServiceId| earlier.group(world.shard_of(service)).is_none();
        world.clients.services.iter().find(moved).cloned()
    })?;
    world.deploy(&service, Some(entry))
}

/// The replicas of a shard that has moved let go of their leases, so that a change need not outwait them.
pub fn change_after_move(world: &mut World) -> Script {
    let service = prepare(world)?.remove(0);
    let stream = world.stream(std::slice::from_ref(&service), "/echo", 200);
    world.start_stream(stream, secs(20));
    let (parent, draft) = (world.shard_of(&service), world.draft_deploy(&service, 100));
    let (replicas, is_hot) =
        (world.map.replicas(parent).to_vec(), world.setup.bounds[0].hot_services > 0);
    let leaver = world.dice.pick(&replicas);
    change_members(world, churn::drain(leaver))?;
    let leader = world.wait_for("a successor's leader", secs(60), |world| {
        world.leader_of(Some(world.shard_of(&service)).filter(|it| *it != parent)?)
    })?;
    let start = world.now;
    world.deploy_draft(&service, Some(leader), draft)?;
    measure_ms(
        world,
        "to upload and roll out",
        world.now - start,
        ms(if is_hot { 1400 } else { 400 }),
    )?;
    world.run_for(secs(1));
    world.wait_until_placed()
}

/// The word of too few replicas that a successor has not begun prolongs no lease, and none gives it once the
/// successor has. The checkers judge both.
pub fn cut_off_successor(world: &mut World) -> Script {
    let (mut services, earlier) = (prepare(world)?, world.map.clone());
    for shard in earlier.shards.iter() {
        while !services.iter().any(|it| world.shard_of(it) == shard.group) {
            let service = world.name_services(1).remove(0);
            world.deploy(&service, None)?;
            services.push(service);
        }
    }
    change_members(world, churn::join(world.nodes().count() + 1))?;
    let slow = Lag { by: ms(200), until: world.now + FOR_GOOD };
    world.nodes().for_each(|node| world.machines[node].disk_lag = slow);
    let (service, victim) = world.wait_for("a handover", secs(60), |world| {
        services.iter().find_map(|service| {
            let (parent, successor) =
                (earlier.shard_of(Hash::of_service(service)), world.shard_of(service));
            let has_handed_over = |node: &&NodeId| {
                let replicas = world.status(**node).map(|it| it.replicas).unwrap_or_default();
                let has = |group: GroupId| replicas.iter().any(|it| it.group == group.number());
                has(successor) && !has(parent)
            };
            let stayers = if successor == parent { &[] } else { earlier.replicas(parent) };
            Some((service.clone(), *stayers.iter().find(has_handed_over)?))
        })
    })?;
    let (from, to) = world.nodes().partition(|node| *node == victim);
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, LEASE * 3);
    world.nodes().for_each(|node| world.machines[node].disk_lag = Lag::default());
    let stream = world.stream(std::slice::from_ref(&service), "/echo", 5);
    world.start_stream(Stream { entries: vec![victim], ..stream }, LEASE * 3);
    world.run_for(LEASE * 3);
    world.wait_until_placed()?;
    world.wait_until_ready()?;

    let successor = world.shard_of(&service);
    let leader = world.wait_for("a leader", LEASE * 4, |world| world.leader_of(successor))?;
    let victim =
        *world.map.replicas(successor).iter().find(|it| **it != leader).expect("it has several");
    world.call_until_success(victim, &service)?;
    let (from, to) = ([victim].into(), [leader].into());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, LEASE * 4);
    world.deploy(&service, Some(leader))
}

/// The root loses its quorum while moves are under way. They end, and calls and deploys go on.
pub fn root_down(world: &mut World) -> Script {
    load(world)?;
    let root = world.map.root.replicas.clone();
    let apart = |world: &World, group: GroupId| {
        !world.map.replicas(group).iter().any(|it| root.contains(it))
    };
    let shard = world.map.shards.iter().rev().find(|shard| apart(world, shard.group));
    let (group, leaving) =
        shard.map(|it| (it.group, it.replicas[0])).expect("the cluster is large");
    // Its move cannot end before the root has gone.
    let slow = Lag { by: secs(1), until: world.now + LEASE };
    world.map.clone().replicas(group).iter().for_each(|it| world.machines[*it].disk_lag = slow);
    change_members(world, churn::drain(leaving))?;
    let planned =
        world.wait_for("a move", LEASE, |world| world.map.open_moves().next().cloned())?;
    world.run_for(GOSSIP);
    root.iter().for_each(|node| world.cut_power(*node, FOR_GOOD));
    let start = world.now + LEASE * 2;
    if planned.nodes().all(|node| !root.contains(&node)) {
        let done = |world: &mut World| world.map.group(planned.from).is_none().then_some(());
        world.wait_for("the move to end", secs(20), done)?;
    }
    world.run_for(start - world.now);
    let mut services = world.clients.services.clone();
    services.retain(|service| apart(world, world.shard_of(service)));
    for service in &services {
        world.deploy(service, None)?;
        world
            .up_nodes()
            .into_iter()
            .try_for_each(|entry| world.call_until_success(entry, service))?;
    }
    let alive = |node| !root.iter().any(|it: &NodeId| node_index(*it) == node);
    let reached_holder = |call: &Call| {
        world.observer.dispatches.iter().any(|it| it.call == call.id && it.returned.is_none())
    };
    forbid(world, "a call failed for lack of the root", |call| {
        let refused = call.answer().is_some_and(|it| it.code == Some(Code::RouteUnavailable));
        call.start > start
            && alive(call.entry)
            && services.contains(&call.service)
            && refused
            && !(call.timeout_ms <= CLOCK_DOUBT_MS && reached_holder(call))
    })
}
