//! Far zones, shared machines and narrow uplinks are no faults. The cluster must make progress on them as they are.

use std::time::Duration;

use torpor_core::config::Bounds;
use torpor_core::telemetry::note::Note;
use torpor_model::api::Change;
use torpor_model::{Code, Generation, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::narrow::{self, ROWS_BYTES};
use super::schedules::deploy_ticking;
use super::{measure, prepare};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{Dice, ms, secs};
use crate::faults::Fault;
use crate::network::Narrows;
use crate::setup::Setup;
use crate::topology::{MBIT, Topology};
use crate::world::{Script, World, failure};

/// One random run in this many has a drawn topology.
const TOPOLOGY_SEEDS: u64 = 10;
/// From a death until a change is acknowledged, as promised, and the round trips of an election and a change.
const CHANGES_WITHIN: Duration = secs(4);
const ROUND_TRIPS: u32 = 12;
const UPLINK: u64 = 4 * MBIT;
const ROW_BYTES: u64 = 32 << 10;

pub fn sometimes(setup: Setup, seed: u64) -> Setup {
    match seed % TOPOLOGY_SEEDS == TOPOLOGY_SEEDS / 2 - 1 {
        true => drawn(setup, &mut Dice::new(seed)),
        false => setup,
    }
}

pub fn drawn(mut setup: Setup, dice: &mut Dice) -> Setup {
    setup.topology = Topology::draw(dice);
    // An upload takes several round trips, which a hasty collection would never wait for.
    let slower = 10 * setup.topology.longest_round_trip();
    for Bounds { collection, .. } in &mut setup.bounds {
        collection.wait += slower;
        collection.retention.unused += slower;
    }
    setup
}

/// A machine dies amid firings and a call with a key, and stays dead.
pub fn dead_minority(world: &mut World) -> Script {
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    deploy_ticking(world, &service, &["/sleep/900".into()], secs(1))?;
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    let any = world.dice.pick(world.map.replicas(shard));
    let victim = world.dice.pick(&[leader, any]);
    let entry = world.nodes_apart_from(victim).next().expect("there are several");

    let key = world.new_key();
    let keyed =
        CallDraft { key: Some(key), target: "/sleep/20000".into(), ..CallDraft::plain(&service) };
    world.call_until_success(victim, &service)?;
    world.call(victim, keyed.clone(), Box::new(|_, _| {}));
    world.run_for(secs(4));
    // Only a dead process refuses connections, which hastens an election.
    let die = world.dice.pick(&[World::stop, World::cut_power]);
    world.nodes_beside(victim).for_each(|node| die(world, node, secs(600)));

    let bound = CHANGES_WITHIN + ROUND_TRIPS * world.setup.topology.longest_round_trip();
    acknowledges_within(world, entry, &service, bound)?;
    world.run_for(bound);
    let answer = world.wait_on(secs(31), |world, then| _ = world.call(entry, keyed, then))?;
    if answer.as_ref().and_then(|it| it.code) != Some(Code::LeaseLost) {
        return Err(failure("EndlessClaim", format_args!("the key gets {answer:?}")));
    }
    let fired = |world: &mut World| world.read_schedules(&service).map(|it| it[0].fired);
    let before = fired(world)?;
    world.run_for(secs(10));
    match fired(world)? > before {
        true => world.deploy(&service, None),
        false => Err(failure("EndlessClaim", "the schedule has stopped")),
    }
}

fn acknowledges_within(
    world: &mut World,
    entry: NodeId,
    service: &ServiceId,
    bound: Duration,
) -> Script {
    let change = world.keyed_change(service.clone(), Change::Rollback { to: Generation(2) });
    let start = world.now;
    let result = world.ask(Some(entry), &change);
    match result.is_ok_and(|it| it.is_ok()) && world.now - start <= bound {
        true => Ok(()),
        false => Err(failure("EndlessLease", format_args!("no change in {:?}", world.now - start))),
    }
}

/// A piece of a snapshot holds the uplink for an eighth of a second, and a single row for half of that.
pub fn narrow_setup(calm: Setup) -> Setup {
    let mut setup = narrow::setup(calm);
    setup.bounds.iter_mut().for_each(|bounds| bounds.chunk_bytes = UPLINK as usize / 8);
    Setup { topology: Topology { uplink: Some(UPLINK), ..Topology::RACK }, ..setup }
}

/// Adds an outcome to the service's own shard.
fn record_in_shard(world: &mut World, entry: NodeId, service: &ServiceId, bytes: u64) {
    let (map, shard) = (world.map.clone(), world.shard_of(service));
    let mut keys = std::iter::repeat_with(|| world.new_key());
    let key = keys.find(|key| map.shard_of(Hash::of_call(service, key)) == shard);
    narrow::record(world, entry, service, key.expect("they never end"), bytes);
}

/// A wiped node is rebuilt through its leader's uplink, and then again while another node takes the lead
/// and more is written than a log usually holds.
pub fn rebuild(world: &mut World) -> Script {
    let copy_time = secs(ROWS_BYTES / UPLINK);
    let (service, leader, victim) = narrow::start(world)?;
    for _ in 0..ROWS_BYTES / ROW_BYTES {
        record_in_shard(world, leader, &service, ROW_BYTES);
        world.run_for(ms(400));
    }
    world.run_for(RECOVERY);

    world.setup.judges_health = true;
    world.strike(Fault::Wipe, victim, ms(10));
    world.run_for(secs(1));
    world.wait_for("the rebuild", 3 * copy_time, |it| it.is_ready(victim).then_some(()))?;
    world.run_for(RECOVERY);
    world.setup.judges_health = false;

    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    world.strike(Fault::Wipe, victim, ms(10));
    world.network.inlets.insert(victim, Narrows::new(1000 * UPLINK));
    world.run_for(copy_time / 2);
    world.freeze(leader, ms(1500), false);
    world.run_for(ms(1500));
    measure(world, "leaders that stayed", u64::from(world.leader_of(shard) == Some(leader)), 0)?;
    for _ in 0..world.dice.pick(&[0, 20]) {
        record_in_shard(world, leader, &service, ROW_BYTES / 8);
        world.run_for(ms(150));
    }
    world.wait_for("the rebuild", 3 * copy_time, |it| it.is_ready(victim).then_some(()))?;
    match narrow::count(world, Note::SnapshotAbandoned) {
        0 => {}
        count => return Err(failure("SnapshotRestarted", format_args!("{count} times"))),
    }
    let percent = world.network.inlets[&victim].bytes * 100 / ROWS_BYTES;
    measure(world, "bytes received for 100 of rows", percent, 120)
}
