//! Small disks: a tenant with no quota tries to fill them, and then something else does.

use torpor_check::history::Call;
use torpor_core::control::ControlRequest;
use torpor_model::api::Change;
use torpor_model::{Code, Digest, ServiceId};
use torpor_state::map::NodeId;

use super::{calls, forbid, measure, prepare, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::setup::Setup;
use crate::world::{Script, World, failure};

const DISK_BYTES: u64 = 48 << 20;
const OUTCOME_WORDS: usize = 32 << 10;
const OUTCOME_BYTES: u64 = (OUTCOME_WORDS * size_of::<u64>()) as u64;
const BURST_CALLS: usize = 8;
const RETENTION_SECONDS: u64 = 20;

pub fn setup(mut setup: Setup) -> Setup {
    setup.workload.key_retention = secs(RETENTION_SECONDS);
    setup
}

pub fn play(world: &mut World) -> Script {
    for node in world.nodes() {
        world.machines[node].disk.contents().small_bytes = Some(DISK_BYTES);
    }
    let light = prepare(world)?.remove(0);
    let name = |text: &str| text.parse().expect("it is a name");
    let greedy = ServiceId { tenant: name("greedy"), service: name("echo") };
    world.clients.services.push(greedy.clone());
    world.deploy(&greedy, None)?;

    flood(world, &greedy, &light)?;
    let taken = taken_bytes(world, &greedy);
    measure(
        world,
        "times that the disk is larger than the outcomes",
        DISK_BYTES / taken.max(1),
        5,
    )?;
    let upload = ControlRequest::Room {
        service: greedy.clone(),
        component: Digest::of(b"large"),
        size_bytes: DISK_BYTES / 8,
    };
    let entry = world.any_entry().expect("the nodes are up");
    let answer = world.wait_on(secs(1), |world, then| world.control(entry, upload, then))?;
    if !answer.as_ref().is_err_and(|it| it.code == Code::QuotaExceeded) {
        return Err(failure("ReserveSpent", format_args!("an upload got {answer:?}")));
    }

    // Once the outcomes have expired, their room serves as many again.
    world.run_for(secs(RETENTION_SECONDS + 10));
    flood(world, &greedy, &light)?;
    let again = taken_bytes(world, &greedy) - taken;
    measure(world, "times that the first flood was larger", taken / again.max(1), 1)?;
    forbid(world, "a light tenant's call failed", |it| it.service == light && !succeeded(it))?;
    call_side_by_side(world, &light)?;
    fill_and_restart(world, greedy)
}

/// The room that its running calls are promised is more than a light tenant's part of such small disks.
fn call_side_by_side(world: &mut World, light: &ServiceId) -> Script {
    let since = world.now;
    for _ in 0..BURST_CALLS {
        let (entry, key) = (world.any_entry().expect("the nodes are up"), Some(world.new_key()));
        world.call(entry, CallDraft { key, ..CallDraft::plain(light) }, Box::new(|_, _| {}));
    }
    world.wait_for_answers()?;
    let failed = calls(world).filter(|call| call.start >= since && !succeeded(call)).count();
    measure(world, "light calls refused side by side", failed as u64, 0)
}

fn taken_bytes(world: &World, service: &ServiceId) -> u64 {
    let is_taken = |call: &&Call| call.service == *service && succeeded(call);
    calls(world).filter(is_taken).count() as u64 * OUTCOME_BYTES
}

/// Offers the disks more than they hold, while the light tenant calls with keys.
fn flood(world: &mut World, greedy: &ServiceId, light: &ServiceId) -> Script {
    let body: Vec<u8> = (0..OUTCOME_WORDS).flat_map(|_| world.dice.any().to_le_bytes()).collect();
    let large = CallDraft { body: body.into(), ..CallDraft::plain(greedy) };
    for _ in 0..DISK_BYTES / OUTCOME_BYTES / BURST_CALLS as u64 * 3 / 2 {
        let small = [CallDraft::plain(light)];
        for draft in std::iter::repeat_n(large.clone(), BURST_CALLS).chain(small) {
            let (entry, key) = (world.any_entry().expect("the nodes are up"), world.new_key());
            world.call(entry, CallDraft { key: Some(key), ..draft }, Box::new(|_, _| {}));
        }
        world.run_for(ms(200));
        world.nodes().try_for_each(|node| check_reserve(world, node))?;
    }
    world.wait_for_answers()
}

fn check_reserve(world: &mut World, node: NodeId) -> Script {
    let space = world.process(node).store.space().expect("the disk is sound");
    match space.free_bytes >= DISK_BYTES / 16 && world.is_ready(node) {
        true => Ok(()),
        false => Err(failure("ReserveSpent", format_args!("n{} has {space:?}", node.0))),
    }
}

/// With no block left on any disk, nodes start, elect leaders and take a delete.
fn fill_and_restart(world: &mut World, greedy: ServiceId) -> Script {
    for node in world.nodes() {
        world.machines[node].disk.contents().fill();
        world.cut_power(node, ms(100));
    }
    world.wait_until_ready()?;
    let delete = world.keyed_change(greedy.clone(), Change::Delete);
    world.ask(None, &delete)?.map_err(|problem| failure("NoProgress", problem))?;
    for node in world.nodes() {
        world.machines[node].disk.contents().filled_bytes = 0;
    }
    world.run_for(secs(RETENTION_SECONDS + 10));
    world.deploy(&greedy, None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::Dice;
    use crate::scenarios::far_faults::key_in;
    use crate::scenarios::load::add_tenant;
    use crate::{Plan, Scenario};

    /// The last node misses one outcome of so many words. Then all start on full disks. Returns a
    /// service of another shard.
    fn start_behind(seed: u64, words: usize) -> Script<(World, ServiceId)> {
        let plan = Plan { seed, scenario: Scenario::FullDisks, ..Plan::default() };
        let mut setup = Setup::calm(3);
        // A snapshot comes in a few large pieces, or in many within one tick.
        setup.bounds.iter_mut().for_each(|bounds| bounds.chunk_bytes >>= seed % 2 * 6);
        let mut world = World::new(plan, setup, Dice::new(seed), None);
        for node in world.nodes() {
            world.machines[node].disk.contents().small_bytes = Some(DISK_BYTES);
            world.start(node);
        }
        world.wait_until_ready()?;
        let mut services = add_tenant(&mut world, "app", 8)?;
        let ledger = world.shard_of(&services[0]);
        let record = |world: &mut World, words| {
            let body: Vec<u8> = (0..words).flat_map(|_| world.dice.any().to_le_bytes()).collect();
            let key = Some(key_in(world, &services[0], ledger));
            let draft = CallDraft { key, body: body.into(), ..CallDraft::plain(&services[0]) };
            world.call(NodeId(1), draft, Box::new(|_, _| {}));
            world.wait_for_answers()
        };
        (0..256).try_for_each(|_| record(&mut world, OUTCOME_WORDS / 8))?;
        world.run_for(secs(1));
        let settle = |world: &mut World, node| {
            let store = &world.process(node).store;
            store
                .reclaim()
                .and_then(|()| store.reclaim())
                .and_then(|()| store.hold_spare())
                .unwrap();
            world.machines[node].disk.contents().fill();
        };
        settle(&mut world, NodeId(3));
        world.stop(NodeId(3), secs(6));
        world.run_for(secs(4));
        record(&mut world, words)?;
        forbid(&world, "an outcome was not recorded", |call| !succeeded(call))?;
        world.run_for(secs(1));
        for node in [NodeId(1), NodeId(2)] {
            settle(&mut world, node);
            world.stop(node, ms(100));
        }
        services.retain(|it| world.shard_of(it) != ledger);
        Ok((world, services.remove(0)))
    }

    #[test]
    fn a_replica_that_is_a_little_behind_needs_no_snapshot_after_a_start_on_full_disks() {
        for seed in 0..4 {
            start_behind(seed, 1).and_then(|(mut world, _)| world.wait_until_ready()).unwrap();
        }
    }

    #[test]
    fn a_snapshot_that_does_not_fit_holds_up_no_other_shard() {
        for seed in 0..4 {
            let (mut world, other) = start_behind(seed, OUTCOME_WORDS).unwrap();
            world.run_for(secs(20));
            assert!(!world.is_ready(NodeId(3)), "seed {seed}: the snapshot fitted");
            world.stop(NodeId(2), secs(600));
            let delete = world.keyed_change(other, Change::Delete);
            world.ask(Some(NodeId(1)), &delete).unwrap().unwrap();
        }
    }

    #[test]
    fn a_member_with_too_little_room_for_the_rows_holds_up_no_removal() {
        use crate::churn;
        use crate::scenarios::placement::change_members;

        let mut world = World::new(Default::default(), setup(Setup::calm(3)), Dice::new(0), None);
        world.setup.workload.key_retention = secs(3600);
        world.nodes().for_each(|node| world.start(node));
        let services = prepare(&mut world).unwrap();
        flood(&mut world, &services[0], &services[1]).unwrap();
        change_members(&mut world, churn::join(4)).unwrap();
        world.wait_for("the join", secs(10), |it| it.map.member(NodeId(4)).map(drop)).unwrap();
        world.machines[NodeId(4)].disk.contents().small_bytes = Some(DISK_BYTES / 3);
        world.run_for(secs(10));
        change_members(&mut world, churn::join(5)).unwrap();
        change_members(&mut world, churn::remove(NodeId(3))).unwrap();
        let is_removed = |it: &mut World| it.map.is_removed(NodeId(3)).then_some(());
        world.wait_for("the removal", secs(100), is_removed).unwrap();
    }

    #[test]
    fn a_light_tenant_has_room_beside_long_calls_of_its_own() {
        let mut world = World::new(Default::default(), setup(Setup::calm(1)), Dice::new(0), None);
        let node = world.nodes().next().unwrap();
        world.machines[node].disk.contents().small_bytes = Some(DISK_BYTES / 2);
        world.start(node);
        world.wait_until_ready().unwrap();
        let [greedy, light] =
            ["greedy", "light"].map(|it| add_tenant(&mut world, it, 1).unwrap().remove(0));
        flood(&mut world, &greedy, &light).unwrap();
        let since = world.now;
        for _ in 0..BURST_CALLS {
            let (key, target) = (Some(world.new_key()), "/sleep/1000".into());
            let draft = CallDraft { key, target, ..CallDraft::plain(&light) };
            world.call(node, draft, Box::new(|_, _| {}));
        }
        world.wait_for_answers().unwrap();
        let served = calls(&world).filter(|call| call.start >= since && succeeded(call)).count();
        assert_eq!(served, BURST_CALLS);
    }
}
