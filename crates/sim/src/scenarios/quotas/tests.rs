use torpor_check::expect_failure;
use torpor_check::history::Call;
use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_model::Name;
use torpor_model::tenant::TenantStatus;
use torpor_state::disk::{Read, ReadResult};
use torpor_state::map::Hash;
use torpor_state::{Query, ShardResponse, TenantQuery};

use super::*;
use crate::dice::{Dice, us};
use crate::setup::Setup;

fn started(setup: Setup) -> World {
    let mut world = World::new(Default::default(), setup, Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    world
}

pub(super) fn status(world: &mut World, tenant: &Name) -> TenantStatus {
    let request = ControlRequest::Tenant(TenantRequest::Status { tenant: tenant.clone() });
    match world.ask(None, &request).unwrap() {
        Ok(ControlReply::Tenant(TenantReply::Status(status))) => status,
        other => panic!("{other:?}"),
    }
}

pub(super) fn limit_storage(world: &mut World, tenant: &Name, bytes: u64) {
    world.set_quotas(tenant.clone(), [(Quota::StorageBytes, Some(bytes))].into()).unwrap();
}

#[test]
fn a_deploy_that_stalls_after_its_charge_still_counts_toward_the_services() {
    let mut world = started(Setup::calm(3));
    let services = world.name_services_of("frugal", 2);
    let tenant = services[0].tenant.clone();
    world.set_quotas(tenant.clone(), [(Quota::Services, Some(1))].into()).unwrap();
    let [first, second] = [0, 1].map(|place| {
        let (upload, change) = world.draft_deploy(&services[place], 100);
        world.ask(None, &upload).unwrap().unwrap();
        world.keyed_change(services[place].clone(), change)
    });
    race(&mut world, &tenant, [first, second], secs(4));
    assert_eq!(world.clients.acknowledged.len(), 1);
}

/// Only one of them fits. The first one's node stalls after its charge.
fn race(world: &mut World, tenant: &Name, [first, second]: [ControlRequest; 2], stall: Duration) {
    let (leader, slow) = charge(world, tenant, first);
    world.freeze(slow, stall, true);
    let answer = world.wait_on(secs(10), |world, then| world.control(leader, second, then));
    assert_eq!(answer.unwrap().unwrap_err().code, Code::QuotaExceeded);
    world.wait_for_answers().unwrap();
}

/// Runs until `request` is charged. Returns the leader of the tenant's shard, and the other node that took it.
fn charge(world: &mut World, tenant: &Name, request: ControlRequest) -> (NodeId, NodeId) {
    let group = world.map.shard_of(Hash::of_tenant(tenant));
    let leader = world.leader_of(group).unwrap();
    let slow = world.nodes().find(|node| *node != leader).unwrap();

    world.control(slow, request, Box::new(|_, _| {}));
    let query = Query::Tenant { tenant: tenant.clone(), query: TenantQuery::QuotaAccount };
    let book = Read::Query { group, query };
    let is_charged = (0..1_000_000).any(|_| {
        world.run_for(us(5));
        let found = world.process(leader).store.read(&book).unwrap();
        matches!(found, ReadResult::Query(ShardResponse::QuotaAccount(book)) if book.charged != Default::default())
    });
    assert!(is_charged);
    (leader, slow)
}

/// Two uploads, and their tenant's quota, which has room for one.
fn rival_uploads(world: &mut World) -> (Name, [ControlRequest; 2], u64) {
    let services = world.name_services_of("frugal", 2);
    let tenant = services[0].tenant.clone();
    let uploads = [0, 1].map(|place| world.draft_deploy(&services[place], 100).0);
    let ControlRequest::Upload { facts, .. } = uploads[0] else { unreachable!() };
    limit_storage(world, &tenant, facts.size_bytes);
    (tenant, uploads, facts.size_bytes)
}

#[test]
fn an_upload_that_stalls_after_its_charge_still_counts_toward_the_storage() {
    let mut world = started(Setup::calm(3));
    let (tenant, uploads, quota) = rival_uploads(&mut world);
    race(&mut world, &tenant, uploads, ms(200));
    assert_eq!(status(&mut world, &tenant).holdings.storage_bytes, quota);
}

#[test]
fn an_upload_that_stalls_for_longer_than_its_reservation_is_not_stored() {
    for step in 0..12 {
        let mut world = started(Setup::calm(3));
        let (tenant, [first, second], quota) = rival_uploads(&mut world);
        let (leader, slow) = charge(&mut world, &tenant, first);
        world.run_for(us(500) * step);
        world.freeze(slow, secs(90), true);
        world.run_for(secs(85));
        world.control(leader, second, Box::new(|_, _| {}));
        world.run_for(secs(15));
        assert_eq!(status(&mut world, &tenant).holdings.storage_bytes, quota, "step {step}");
    }
}

#[test]
fn replays_go_through_while_long_calls_take_all_the_room() {
    for disk_bytes in [16 << 20, 48 << 20] {
        let mut setup = Setup::calm(1);
        (setup.workload.timeout, setup.workload.key_retention) = (secs(20), secs(60));
        let mut world = started(setup);
        let node = world.nodes().next().unwrap();
        let service = add_tenant(&mut world, "patient", 1).unwrap().remove(0);
        let send = |world: &mut World, key, target: &str| {
            let draft =
                CallDraft { key: Some(key), target: target.into(), ..CallDraft::plain(&service) };
            world.call(node, draft, Box::new(|_, _| {}));
        };
        let keys = [(); 20].map(|()| world.new_key());
        keys.iter().for_each(|key| send(&mut world, key.clone(), "/echo"));
        world.wait_for_answers().unwrap();
        world.machines[node].disk.contents().small_bytes = Some(disk_bytes);
        world.run_for(secs(3));
        for _ in 0..40 {
            let key = world.new_key();
            send(&mut world, key, "/sleep/10000/signs-k/data");
            world.run_for(ms(10));
        }
        world.run_for(secs(2));
        let start = world.now;
        keys.iter().for_each(|key| send(&mut world, key.clone(), "/echo"));
        world.run_for(ms(500));
        let is_refused =
            |it: &&Call| it.answer().and_then(|it| it.code) == Some(Code::QuotaExceeded);
        assert_eq!(calls(&world).filter(|it| it.start >= start && succeeded(it)).count(), 20);
        assert!(calls(&world).filter(is_refused).count() > 1);
    }
}

#[test]
fn calls_that_run_together_stop_at_the_quota() {
    let mut world = started(Setup::calm(3));
    let service = add_tenant(&mut world, "hoarder", 1).unwrap().remove(0);
    limit_storage(&mut world, &service.tenant, 1_000_000);
    for entry in Vec::from_iter(world.nodes()).repeat(10) {
        let (key, target) = (Some(world.new_key()), "/bytes/200000".into());
        let draft = CallDraft { key, target, ..CallDraft::plain(&service) };
        world.call(entry, draft, Box::new(|_, _| {}));
    }
    world.wait_for_answers().unwrap();
    let stored = status(&mut world, &service.tenant).holdings.storage_bytes;
    assert!(stored <= 1_400_000, "{stored}");
}

#[test]
fn usage_outlasts_a_power_cut() {
    let mut world = started(Setup::calm(1));
    let service = add_tenant(&mut world, "billed", 1).unwrap().remove(0);
    let node = world.nodes().next().unwrap();
    world.call_until_success(node, &service).unwrap();
    world.cut_power(node, ms(100));
    world.wait_until_ready().unwrap();
    world.run_for(secs(10));
    let calls = status(&mut world, &service.tenant).usage.calls;
    expect_failure("what was not reported is lost", || assert!(calls > 0));
}

#[test]
fn a_key_whose_large_outcome_expires_as_it_is_asked_for_is_new() {
    let mut setup = Setup::calm(3);
    setup.workload.key_retention = secs(1);
    let mut world = started(setup);
    let service = add_tenant(&mut world, "repeater", 1).unwrap().remove(0);
    let (key, target) = (Some(world.new_key()), "/bytes/20000".into());
    let draft = CallDraft { key, target, ..CallDraft::plain(&service) };
    let (start, nodes) = (world.now, Vec::from_iter(world.nodes()));
    while world.now < start + secs(12) {
        let entry = world.dice.pick(&nodes);
        let call = |world: &mut World, then| _ = world.call(entry, draft.clone(), then);
        world.wait_on(secs(10), call).unwrap();
    }
    assert!(calls(&world).filter(|call| call.start >= start).all(succeeded));
}

#[test]
fn deploys_that_lose_a_race_use_up_no_quota() {
    let mut world = started(Setup::calm(3));
    let service = world.name_services_of("racer", 1).remove(0);
    world.set_quotas(service.tenant.clone(), [(Quota::DeploysPerMinute, Some(6))].into()).unwrap();
    let drafts = [(); 6].map(|()| {
        let (upload, change) = world.draft_deploy(&service, 100);
        world.ask(None, &upload).unwrap().unwrap();
        world.keyed_change(service.clone(), change)
    });
    let entry = world.nodes().next().unwrap();
    for mut request in drafts {
        if let ControlRequest::Change { if_generation, .. } = &mut request {
            *if_generation = Some(torpor_model::Generation(0));
        }
        world.control(entry, request, Box::new(|_, _| {}));
    }
    world.wait_for_answers().unwrap();
    assert_eq!(world.clients.acknowledged.len(), 1);
    for _ in 0..5 {
        let (upload, change) = world.draft_deploy(&service, 100);
        world.ask(None, &upload).unwrap().unwrap();
        let request = world.keyed_change(service.clone(), change);
        world
            .wait_on(secs(10), |world, then| world.control(entry, request, then))
            .unwrap()
            .unwrap();
    }
}
