//! The quota on calls a second, for a tenant whose calls run on many nodes.

use torpor_core::telemetry::note::Note;
use torpor_model::ServiceId;
use torpor_model::tenant::Quota;
use torpor_state::TenantAction;
use torpor_state::map::Hash;

use crate::clients::act;
use crate::dice::{Dice, secs};
use crate::rare::State;
use crate::scenarios::load::{add_tenant, offer, sent_in};
use crate::scenarios::succeeded;
use crate::setup::Setup;
use crate::world::World;

const QUOTA: u64 = 400;
const NODES: u16 = 10;

fn set(world: &mut World, services: &[ServiceId], quota: Option<u64>) {
    let put = TenantAction::Put { quotas: [(Quota::CallsPerSecond, quota)].into(), unix_ms: 0 };
    world.ask(None, &act(services[0].tenant.clone(), put)).unwrap().unwrap();
}

/// The calls a second that succeed, and those that do not, once the shares have had `settling` seconds.
fn rates(world: &mut World, services: &[ServiceId], offered: u64, settling: u64) -> (u64, u64) {
    let mut span = offer(world, world.stream(services, "/echo", offered), secs(settling + 4));
    world.wait_for_answers().unwrap();
    span.start = span.start + secs(settling);
    let (good, bad): (Vec<_>, Vec<_>) = sent_in(world, &span).into_iter().partition(succeeded);
    (good.len() as u64 / 4, bad.len().div_ceil(4) as u64)
}

#[test]
fn a_tenant_gets_its_rate_and_no_more_with_no_message_for_each_call() {
    let mut world = World::new(Default::default(), Setup::calm(NODES), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    let services = add_tenant(&mut world, "rated", 20).unwrap();
    let is_at_quota = |world: &mut World| {
        let (good, _) = rates(world, &services, 5 * QUOTA, 3);
        assert!(good.abs_diff(QUOTA) <= QUOTA / 10, "{good}");
    };
    set(&mut world, &services, Some(QUOTA));
    assert_eq!(rates(&mut world, &services, QUOTA / 2, 0).1, 0);
    is_at_quota(&mut world);
    assert!(world.reached[&State::Note(Note::StandingAsked)] <= 15 * u64::from(NODES));

    let leader = world.leader_of(world.map.shard_of(Hash::of_tenant(&services[0].tenant)));
    world.stop(leader.unwrap(), secs(1));
    world.run_for(secs(2));
    world.wait_until_ready().unwrap();
    is_at_quota(&mut world);
    set(&mut world, &services, None);
    assert_eq!(rates(&mut world, &services, 2 * QUOTA, 0).1, 0);
}
