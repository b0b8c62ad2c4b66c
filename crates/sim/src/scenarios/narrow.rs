//! Links that carry only so many bytes a second, and lose none. Nothing may cross them twice.

#[cfg(test)]
mod bodies;
#[cfg(test)]
mod filled;

use std::time::Duration;

use torpor_core::telemetry::note::Note;
use torpor_model::{CallKey, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::{forbid, measure, prepare, succeeded};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::machine::Lag;
use crate::network::Narrows;
use crate::rare::State;
use crate::setup::Setup;
use crate::world::{Script, World};

const KIB: u64 = 1 << 10;
/// Of each key that fills the rows, and of them all.
const OUTCOME_BYTES: u64 = 32 * KIB;
pub(super) const ROWS_BYTES: u64 = 3 << 20;

pub fn setup(mut setup: Setup) -> Setup {
    setup.workload.services = 1;
    for bounds in &mut setup.bounds {
        (bounds.log_bytes, bounds.chunk_bytes) = (32 << 10, 256 << 10);
    }
    setup
}

/// A call whose outcome has `bytes` that no compression shrinks.
pub(super) fn record(
    world: &mut World,
    entry: NodeId,
    service: &ServiceId,
    key: CallKey,
    bytes: u64,
) {
    let body: Vec<u8> = (0..bytes / 8).flat_map(|_| world.dice.any().to_le_bytes()).collect();
    let draft = CallDraft { key: Some(key), body: body.into(), ..CallDraft::plain(service) };
    world.call(entry, draft, Box::new(|_, _| {}));
}

/// Deploys a service, and returns it with its shard's leader and a follower.
pub(super) fn start(world: &mut World) -> Script<(ServiceId, NodeId, NodeId)> {
    let service = prepare(world)?.remove(0);
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    let follower = world.map.replicas(shard).iter().find(|node| **node != leader);
    Ok((service, leader, *follower.expect("there are several")))
}

fn fill(world: &mut World, entry: NodeId, service: &ServiceId, gap: Duration) -> Script {
    for _ in 0..ROWS_BYTES / OUTCOME_BYTES {
        let key = world.new_key();
        record(world, entry, service, key, OUTCOME_BYTES);
        world.run_for(gap);
    }
    world.wait_for_answers()
}

pub(super) fn count(world: &World, note: Note) -> u64 {
    world.reached.get(&State::Note(note)).copied().unwrap_or(0)
}

/// Each piece takes seconds, and so does one of the follower's syncs.
pub fn snapshot(world: &mut World) -> Script {
    const RATE: u64 = 64 * KIB;
    let (service, leader, victim) = start(world)?;
    fill(world, leader, &service, ms(20))?;
    world.strike(Fault::Wipe, victim, ms(10));
    world.network.inlets.insert(victim, Narrows::new(RATE));
    world.run_for(secs(20));
    world.machines[victim].disk_lag = Lag { by: secs(4), until: world.now + secs(10) };
    world.wait_for("the rebuild", secs(ROWS_BYTES / RATE), |world| {
        world.is_ready(victim).then_some(())
    })?;
    let percent = world.network.inlets[&victim].bytes * 100 / ROWS_BYTES;
    measure(world, "bytes received for 100 of rows", percent, 110)?;
    measure(world, "snapshots given up", count(world, Note::SnapshotAbandoned), 0)
}

/// While the rows are copied, more is written than the leader's log may hold, and old keys expire.
pub fn outrun(world: &mut World) -> Script {
    const GAP: Duration = ms(200);
    const RATE: u64 = 3 * OUTCOME_BYTES * 1000 / GAP.as_millis() as u64;
    world.setup.workload.key_retention = GAP * (ROWS_BYTES / OUTCOME_BYTES) as u32;
    let (service, leader, victim) = start(world)?;
    fill(world, leader, &service, GAP)?;
    world.strike(Fault::Wipe, victim, ms(10));
    world.network.inlets.insert(victim, Narrows::new(RATE));
    fill(world, leader, &service, GAP)?;
    measure(world, "nodes that are not ready", u64::from(!world.is_ready(victim)), 0)?;
    let groups = world.map.groups_of(victim).filter(|group| !group.is_root()).count() as u64;
    let again = count(world, Note::SnapshotInstalled).saturating_sub(groups);
    measure(world, "snapshots beyond one for each shard", again, 0)?;
    forbid(world, "a call failed", |call| !succeeded(call))
}

/// A follower's outcomes wait to reach their leader for longer than it waits for an answer.
pub fn asks(world: &mut World) -> Script {
    const CALLS: u64 = 4;
    const ROUNDS: u64 = 5;
    const BYTES: u64 = 128 * KIB;
    let (service, _, holder) = start(world)?;
    world.call_until_success(holder, &service)?;
    let since = world.now;
    world.network.outlets.insert(holder, Narrows::new(CALLS * BYTES));
    for _ in 0..ROUNDS {
        for _ in 0..CALLS {
            let key = key_led_elsewhere(world, &service, holder);
            record(world, holder, &service, key, BYTES);
        }
        world.wait_for_answers()?;
    }
    let percent = world.network.outlets[&holder].bytes * 100 / (ROUNDS * CALLS * BYTES);
    measure(world, "bytes sent for 100 of outcomes", percent, 110)?;
    forbid(world, "a call failed", |call| call.start >= since && !succeeded(call))
}

/// A node that led the key's ledger would send its outcome to each follower.
fn key_led_elsewhere(world: &mut World, service: &ServiceId, node: NodeId) -> CallKey {
    loop {
        let key = world.new_key();
        if world.leader_of(world.map.shard_of(Hash::of_call(service, &key))) != Some(node) {
            return key;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;
    use crate::clients::Stream;
    use crate::dice::Dice;
    use crate::scenarios::calls;
    use crate::scenarios::far_faults::key_in;
    use crate::scenarios::load::{add_tenant, offer};

    /// A follower is wiped, and gets half a MiB a second. Returns the leader too.
    fn rebuilding() -> Script<(World, ServiceId, NodeId, NodeId)> {
        let mut world = World::new(Plan::default(), setup(Setup::calm(3)), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        let (service, leader, victim) = start(&mut world)?;
        let shard = world.shard_of(&service);
        for _ in 0..ROWS_BYTES / OUTCOME_BYTES {
            let key = key_in(&mut world, &service, shard);
            record(&mut world, leader, &service, key, OUTCOME_BYTES);
            world.run_for(ms(20));
        }
        world.wait_for_answers()?;
        world.strike(Fault::Wipe, victim, ms(10));
        world.network.inlets.insert(victim, Narrows::new(512 * KIB));
        Ok((world, service, leader, victim))
    }

    /// So many outcomes in the service's shard, at six times the rate of the follower's link.
    fn write_fast(world: &mut World, leader: NodeId, service: &ServiceId, outcomes: u64) {
        for _ in 0..outcomes {
            let key = key_in(world, service, world.shard_of(service));
            record(world, leader, service, key, OUTCOME_BYTES);
            world.run_for(ms(10));
        }
    }

    #[test]
    fn a_burst_beside_the_last_piece_of_a_snapshot_costs_no_other() {
        let snapshots = |outcomes, delay| {
            let (mut world, service, leader, victim) = rebuilding().unwrap();
            let is_sent = |it: &mut World| it.network.inlets[&victim].bytes >= ROWS_BYTES;
            world.wait_for("the last piece", RECOVERY, |it| is_sent(it).then_some(())).unwrap();
            world.run_for(delay);
            write_fast(&mut world, leader, &service, outcomes);
            world
                .wait_for("the rebuild", secs(60), |it| it.is_ready(victim).then_some(()))
                .unwrap();
            count(&world, Note::SnapshotInstalled)
        };
        let calm = snapshots(0, Duration::ZERO);
        let is_repeated = (0..30).any(|step| snapshots(24, ms(50) * step) > calm);
        assert!(!is_repeated);
    }

    #[test]
    fn a_rebuild_ends_beside_writes_that_are_faster_than_its_link() {
        let (mut world, service, leader, victim) = rebuilding().unwrap();
        // For over twice as long as the rows alone take.
        write_fast(&mut world, leader, &service, 1500);
        let is_ready = world.is_ready(victim);
        world.wait_for("the rebuild", secs(300), |it| it.is_ready(victim).then_some(())).unwrap();
        assert!(is_ready);
    }

    #[test]
    fn a_rebuild_ends_beside_small_writes_that_are_faster_than_its_link() {
        let (mut world, service, leader, victim) = rebuilding().unwrap();
        for _ in 0..3000 {
            let shard = world.shard_of(&service);
            let key = key_in(&mut world, &service, shard);
            record(&mut world, leader, &service, key, 7 * KIB);
            world.run_for(ms(7));
        }
        let is_ready = world.is_ready(victim);
        torpor_check::expect_failure("only large entries slow down", || assert!(is_ready));
    }

    /// Beside a tenant that records twice as many bytes a second as the links carry.
    fn modest_keys_failed(seed: u64) -> Script<usize> {
        let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready()?;
        let (big, modest) =
            (add_tenant(&mut world, "big", 1)?, add_tenant(&mut world, "modest", 1)?);
        for node in world.nodes() {
            world.network.outlets.insert(node, Narrows::new(4 << 20));
        }
        let large = Stream { keyed: true, ..world.stream(&big, "/bytes/500000", 20) };
        world.start_stream(large, secs(4));
        let small =
            Stream { keyed: true, timeout: secs(1), ..world.stream(&modest, "/work/200", 50) };
        offer(&mut world, small, secs(4));
        world.wait_for_answers()?;
        let of = |service| calls(&world).filter(move |call| &call.service == service);
        let slowest = of(&modest[0]).map(|call| (call.end - call.start).as_millis()).max();
        let large = of(&big[0]).filter(|call| succeeded(call)).count();
        println!(
            "seed {seed}: the slowest took {} ms, beside {large} large ones",
            slowest.unwrap()
        );
        Ok(calls(&world).filter(|call| call.service == modest[0] && !succeeded(call)).count())
    }

    /// At a follower that gets a burst of entries over a link that takes seconds for them.
    fn keys_failed_behind_a_burst() -> Script<usize> {
        let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        let (service, leader, follower) = start(&mut world)?;
        world.call_until_success(follower, &service)?;
        let (shard, since) = (world.shard_of(&service), world.now);
        let small: Vec<_> = (0..10).map(|_| key_in(&mut world, &service, shard)).collect();
        world.network.inlets.insert(follower, Narrows::new(1 << 20));
        for _ in 0..32 {
            let key = key_in(&mut world, &service, shard);
            record(&mut world, leader, &service, key, 256 * KIB);
        }
        for key in small {
            world.run_for(ms(100));
            record(&mut world, follower, &service, key, 8);
        }
        world.wait_for_answers()?;
        Ok(calls(&world).filter(|call| call.start > since && !succeeded(call)).count())
    }

    #[test]
    fn calls_succeed_at_a_follower_that_gets_a_burst_of_entries() {
        assert_eq!(keys_failed_behind_a_burst().unwrap(), 0);
    }

    #[test]
    fn calls_with_keys_succeed_beside_another_tenants_large_outcomes() {
        assert_eq!((0..8).map(|seed| modest_keys_failed(seed).unwrap()).sum::<usize>(), 0);
    }
}
