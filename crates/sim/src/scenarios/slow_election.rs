//! All disks are so slow that an election takes longer than a lease.

use torpor_model::api::Change;
use torpor_model::{Generation, Instant, ServiceId};
use torpor_state::map::NodeId;

use super::{forbid, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::{CallDraft, Stream};
use crate::dice::{ms, secs};
use crate::machine::Lag;
use crate::network::Barrier;
use crate::world::{Script, World};

pub fn play(world: &mut World) -> Script {
    (world.setup.workload.services, world.setup.workload.timeout) = (1, secs(30));
    let service = prepare(world)?.remove(0);
    spares_calls(world, &service)?;
    world.heal();
    world.wait_until_ready()?;
    // Of three, the last node would have no quorum.
    if world.nodes().count() < 5 { Ok(()) } else { outwaits_extensions(world, &service) }
}

/// Returns the leader of the service's shard, and the other nodes.
fn slow_down(world: &mut World, service: &ServiceId) -> Script<(NodeId, Vec<NodeId>)> {
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    world.nodes().try_for_each(|node| world.call_until_success(node, service))?;
    let lag = Lag { by: world.dice.between(ms(250), ms(700)), until: Instant::NEVER };
    world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
    Ok((leader, world.nodes().filter(|node| *node != leader).collect()))
}

/// New calls, running ones, and those that hold a claim.
fn spares_calls(world: &mut World, service: &ServiceId) -> Script {
    let ((leader, others), since) = (slow_down(world, service)?, world.now);
    let stream = world.stream(std::slice::from_ref(service), "/echo", 20);
    world.start_stream(Stream { entries: others.clone(), ..stream }, secs(10));
    for &node in &others {
        for key in [None, Some(world.new_key())] {
            let draft =
                CallDraft { key, target: "/sleep/9000".into(), ..CallDraft::plain(service) };
            world.call(node, draft, Box::new(|_, _| {}));
        }
    }
    world.run_for(secs(3));
    match world.dice.percent(50) {
        true => world.stop(leader, secs(20)),
        false => world.freeze(leader, secs(15), true),
    }
    world.run_for(secs(7));
    world.wait_for_answers()?;
    forbid(world, "a call at a survivor failed", |call| call.start >= since && !succeeded(call))
}

/// A holder is cut off with a fresh extension, just as the new leader takes its first change.
fn outwaits_extensions(world: &mut World, service: &ServiceId) -> Script {
    let ((leader, mut others), shard) = (slow_down(world, service)?, world.shard_of(service));
    world.stop(leader, secs(20));
    let next = world.wait_for("a new leader", secs(30), |world| world.leader_of(shard))?;
    others.retain(|node| *node != next);
    let holder = world.dice.pick(&others);
    let (from, to) = ([holder].into(), world.nodes().filter(|it| *it != holder).collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(5));
    world.nodes().for_each(|node| world.machines[node].disk_lag = Lag::default());
    let stream = world.stream(std::slice::from_ref(service), "/echo", 100);
    world.start_stream(Stream { entries: vec![holder], ..stream }, secs(4));
    let change = world.keyed_change(service.clone(), Change::Rollback { to: Generation(1) });
    world.control(next, change, Box::new(|_, _| {}));
    world.run_for(secs(6));
    Ok(())
}
