//! Machines that reboot while a peer is away, some of them with a volume that was put back in time.

use torpor_core::config::LEASE;
use torpor_core::map::NodeId;
use torpor_core::note::Note;
use torpor_core::wire::Lane;
use torpor_model::ServiceId;

use super::prepare;
use super::recovery::FOR_GOOD;
use crate::audit::RECOVERY;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::rare::State;
use crate::world::{Script, World, failure};

/// Returns a service and its replicas, of which the first leads.
fn cast(world: &mut World) -> Script<(ServiceId, Vec<NodeId>)> {
    let service = prepare(world)?.remove(0);
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    let mut replicas = world.map.replicas(shard).to_vec();
    world.dice.shuffle(&mut replicas);
    replicas.sort_by_key(|node| *node != leader);
    Ok((service, replicas))
}

/// Only one follower acknowledges an entry, forgets it, and rejoins out of the leader's reach. The leader
/// still counts on it, and then gets the entry to one more follower.
pub fn forgotten_ack(world: &mut World) -> Script {
    let (service, replicas) = cast(world)?;
    let [leader, forgetful, late, ..] = replicas[..] else { unreachable!("there are five") };
    let bar = |world: &mut World, to: &[NodeId], lane: Option<Lane>| {
        let (from, to) = ([leader].into(), to.iter().copied().collect());
        world.raise(Barrier { from, to, both_ways: lane.is_none(), lane, holds: true }, FOR_GOOD)
    };
    let (upload, change) = world.draft_deploy(&service, 100);
    world.ask(Some(leader), &upload)?.map_err(|problem| failure("NoProgress", problem))?;
    world.run_for(secs(1));
    world.copy_disk(forgetful);
    let from_late = bar(world, &[late], Some(Lane::Log));
    bar(world, &replicas[3..], Some(Lane::Log));
    let change = world.keyed_change(service.clone(), change);
    world.control(leader, change, Box::new(|_, _| {}));
    world.run_for(ms(300));

    bar(world, &[forgetful], None);
    world.strike(Fault::OldMachine, forgetful, ms(10));
    let cleared = State::Note(Note::ClearedByFence);
    world.wait_for("a roll call", RECOVERY, |world| world.reached.get(&cleared).copied())?;
    world.lift(from_late);
    world.run_for(ms(400));
    [leader, late].into_iter().for_each(|node| world.stop(node, FOR_GOOD));
    world.run_for(LEASE * 3);
    Ok(())
}
