//! The quota on CPU, for a tenant whose calls run on many nodes.

use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_model::ServiceId;
use torpor_model::tenant::Quota;
use torpor_state::map::Hash;

use crate::dice::{Dice, secs};
use crate::scenarios::load::{add_tenant, offer, sent_in};
use crate::scenarios::succeeded;
use crate::setup::Setup;
use crate::world::World;

const QUOTA_MS: u64 = 100;
const SECONDS: u64 = 40;

fn limited(seed: u64) -> (World, Vec<ServiceId>) {
    let mut world = World::new(Default::default(), Setup::calm(7), Dice::new(seed), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    let services = add_tenant(&mut world, "miner", 20).unwrap();
    set(&mut world, &services, Some(QUOTA_MS));
    (world, services)
}

fn set(world: &mut World, services: &[ServiceId], quota: Option<u64>) {
    world.set_quotas(services[0].tenant.clone(), [(Quota::CpuMsPerSecond, quota)].into()).unwrap();
}

fn billed_ms(world: &mut World, services: &[ServiceId]) -> u64 {
    let status = TenantRequest::Status { tenant: services[0].tenant.clone() };
    match world.ask(None, &ControlRequest::Tenant(status)).unwrap() {
        Ok(ControlReply::Tenant(TenantReply::Status(it))) => it.usage.cpu_us / 1000,
        other => panic!("{other:?}"),
    }
}

/// How many of the calls did not succeed.
fn refused(
    world: &mut World,
    services: &[ServiceId],
    (call_ms, rate): (u64, u64),
    seconds: u64,
) -> usize {
    let stream = world.stream(services, &format!("/work/{call_ms}000"), rate);
    let span = offer(world, stream, secs(seconds));
    world.wait_for_answers().unwrap();
    sent_in(world, &span).into_iter().filter(|it| !succeeded(it)).count()
}

#[test]
fn a_tenant_gets_its_cpu_and_no_more_in_short_calls_or_long_ones() {
    for (seed, load) in [(0, (5, 200)), (1, (200, 10))] {
        let (mut world, services) = limited(seed);
        assert_eq!(refused(&mut world, &services, (5, QUOTA_MS / 10), 20), 0, "within the quota");
        refused(&mut world, &services, load, 20);
        let leader = world.leader_of(world.map.shard_of(Hash::of_tenant(&services[0].tenant)));
        let before = billed_ms(&mut world, &services);
        refused(&mut world, &services, load, SECONDS);
        let used = (billed_ms(&mut world, &services) - before) / SECONDS;
        assert!(used.abs_diff(QUOTA_MS) <= QUOTA_MS / 4, "{used} ms a second with {load:?}");

        world.stop(leader.unwrap(), secs(1));
        world.run_for(secs(2));
        world.wait_until_ready().unwrap();
        assert!(refused(&mut world, &services, load, 10) > 0);
        set(&mut world, &services, None);
        assert_eq!(refused(&mut world, &services, load, 3), 0);
    }
}

#[test]
fn a_tenant_gains_nothing_by_moving_from_node_to_node() {
    let (mut world, services) = limited(2);
    let round = |world: &mut World| {
        services.chunks(1).for_each(|it| _ = refused(world, it, (20, 100), 2));
        (billed_ms(world, &services), world.now)
    };
    let ((before, start), (after, end)) = (round(&mut world), round(&mut world));
    let used = (after - before) / (end - start).as_secs();
    assert!(used <= QUOTA_MS * 5 / 4, "{used} ms a second");
}
