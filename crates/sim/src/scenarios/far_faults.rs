//! Faults and moves that are far from a call, and that it must outlive.

#[cfg(test)]
mod tests;

use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_model::{CallKey, ServiceId};
use torpor_state::map::{GroupId, Hash, NodeId};

use super::placement::change_members;
use super::{forbid, prepare, succeeded};
use crate::churn;
use crate::clients::{CallDraft, Stream};
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::world::{Script, World};

/// Writes for longer than two leases.
pub const WRITER: &str = "/sleep/4500/data";

/// A new key whose record lies in `ledger`.
pub fn key_in(world: &mut World, service: &ServiceId, ledger: GroupId) -> CallKey {
    loop {
        let key = world.new_key();
        if world.map.shard_of(Hash::of_call(service, &key)) == ledger {
            return key;
        }
    }
}

/// The leader of a ledger dies or freezes. Few of the holders of its claims are in touch with its successor.
pub fn ledger_leader(world: &mut World) -> Script {
    world.setup.workload.services = 12;
    let services = prepare(world)?;
    world.run_for(LEASE * 2);
    let map = world.map.clone();
    let ledger = world.dice.pick(&map.shards.iter().map(|it| it.group).collect::<Vec<_>>());
    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(ledger))?;
    for service in &services {
        let holders = map.replicas(world.shard_of(service));
        for &holder in holders.iter().filter(|_| !holders.contains(&leader)) {
            let (key, target) = (Some(key_in(world, service, ledger)), WRITER.into());
            let draft = CallDraft { key, target, ..CallDraft::plain(service) };
            world.call(holder, draft, Box::new(|_, _| {}));
        }
    }
    world.run_for(ms(1500));
    let fault = world.dice.pick(&[Fault::Crash, Fault::Freeze]);
    world.strike(fault, leader, secs(5));
    world.wait_for_answers()?;
    forbid(world, "a call failed", |call| !succeeded(call))
}

/// Keeps the service hot at `sublease_holders` for `span`, and returns once it has spread there.
pub fn spread(
    world: &mut World,
    service: &ServiceId,
    sublease_holders: &[NodeId],
    span: Duration,
) -> Script {
    let stream =
        world.stream(std::slice::from_ref(service), "/echo", 50 * sublease_holders.len() as u64);
    world.start_stream(Stream { entries: sublease_holders.to_vec(), ..stream }, span);
    world.wait_for("the service to spread", span, |world| {
        let is_sublease_holder =
            |it: &NodeId| world.process(*it).node.gauges().contains(&("hot_services", 1));
        sublease_holders.iter().all(is_sublease_holder).then_some(())
    })?;
    world.run_for(ms(500));
    Ok(())
}

/// Sublease holders always have calls in flight, while each replica in turn loses its leader, and while
/// shards move.
pub fn sublease_holders(world: &mut World) -> Script {
    const SPAN: Duration = secs(32);
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let shard = world.shard_of(&service);
    let replicas = world.map.replicas(shard).to_vec();
    let others: Vec<_> = world.nodes().filter(|it| !replicas.contains(it)).collect();
    let sublease_holders = &others[..2];
    spread(world, &service, sublease_holders, SPAN)?;
    let stream = world.stream(&[service], "/sleep/1500", 8);
    world.start_stream(Stream { entries: sublease_holders.to_vec(), ..stream }, SPAN - secs(3));

    let leader = world.wait_for("a leader", LEASE, |world| world.leader_of(shard))?;
    for replica in replicas.iter().filter(|it| **it != leader) {
        let (from, to) = ([leader].into(), [*replica].into());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(3));
        world.run_for(secs(4));
    }
    world.wait_until_ready()?;
    for request in
        [churn::drain(others[2]), churn::drain(leader), churn::join(world.nodes().count() + 1)]
    {
        change_members(world, request)?;
        world.run_for(secs(3));
    }
    world.wait_until_placed()?;
    world.wait_for_answers()?;
    forbid(world, "a call failed", |call| !succeeded(call))
}
