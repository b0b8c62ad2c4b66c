//! The operator's orders, beside running calls and beside one cut link.

use torpor_check::history::Record;
use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Instant};

use torpor_state::planted::{Bug, Planted};

use super::*;
use crate::Plan;
use crate::dice::Dice;
use crate::rare::{Rare, State};
use crate::scenarios::calls;
use crate::scenarios::load::add_tenant;
use crate::scenarios::tenants::await_free_name;
use crate::setup::Setup;

fn holds(nodes: u16, script: impl Fn(&mut World, &[ServiceId]) -> Script) {
    for seed in 0..4 {
        let mut world = World::new(Default::default(), Setup::calm(nodes), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        world.setup.workload.timeout = secs(300);
        world.wait_until_ready().unwrap();
        let services = add_tenant(&mut world, "acme", 12).unwrap();
        assert_eq!(script(&mut world, &services), Ok(()), "seed {seed}");
        assert_eq!(world.report.failures, [], "seed {seed}");
    }
}

fn cut(world: &mut World, one: NodeId, other: NodeId) {
    let (from, to) = ([one].into(), [other].into());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(3600));
    world.run_for(secs(5));
}

fn order(world: &mut World, entry: NodeId, service: &ServiceId, state: TenantState) -> Script {
    let order =
        TenantRequest::Order { tenant: service.tenant.clone(), state, unix_ms: 0, key: None };
    let request = ControlRequest::Tenant(order);
    world.wait_on(secs(12), |world, then| world.control(entry, request, then))?.unwrap();
    Ok(())
}

fn call_long(world: &mut World, entry: NodeId, service: &ServiceId, span: Duration) {
    let draft =
        CallDraft { target: format!("/sleep/{}", span.as_millis()), ..CallDraft::plain(service) };
    world.call(entry, draft, Box::new(|_, _| {}));
}

#[test]
fn a_hot_services_calls_outlast_a_suspension_but_no_deletion() {
    use TenantState::{Deleting, Suspended};
    for (last, code) in [(Suspended, None), (Deleting, Some(Code::LeaseLost))] {
        holds(10, |world, services| {
            let service = &services[0];
            let replicas = world.map.replicas(world.shard_of(service)).to_vec();
            let holder = world.nodes().find(|it| !replicas.contains(it)).unwrap();
            spread(world, service, &[holder], secs(3))?;
            let since = world.now;
            call_long(world, holder, service, secs(20));
            world.run_for(secs(3));
            order(world, holder, service, Suspended)?;
            world.run_for(secs(3));
            order(world, holder, service, last)?;
            world.wait_for_answers()?;
            let long = calls(world).find(|it| it.start == since && it.timeout_ms > 20_000);
            assert_eq!(long.unwrap().answer().unwrap().code, code);
            Ok(())
        });
    }
}

#[test]
fn a_deletion_outwaits_the_prolonged_sublease_of_a_node_with_no_replica() {
    holds(4, |world, services| {
        let (service, holder) = (&services[0], NodeId(2));
        world.ask(None, &churn::drain(holder))?.unwrap();
        world.wait_for("the drain", secs(120), |world| {
            world.map.shards.iter().all(|it| !it.replicas.contains(&holder)).then_some(())
        })?;
        world.run_for(secs(5));
        spread(world, service, &[holder], secs(3))?;
        let since = world.now;
        call_long(world, holder, service, secs(20));
        world.run_for(secs(3));
        order(world, holder, service, TenantState::Suspended)?;
        world.run_for(secs(3));
        order(world, holder, service, TenantState::Deleting)?;
        let deleted = world.now;
        world.wait_for_answers()?;
        let long = calls(world).find(|it| it.start == since && it.timeout_ms > 20_000).unwrap();
        assert_eq!(long.answer().unwrap().code, Some(Code::LeaseLost));
        // Its holder finds at the next tick that the sublease has ended.
        assert!(long.end <= deleted + ms(110), "{:?}", long.end - deleted);
        Ok(())
    });
}

/// The deletion of the tenant that has all calls since then. None may outlast it.
fn delete_beside_calls(
    world: &mut World,
    entry: NodeId,
    service: &ServiceId,
    since: Instant,
) -> Script {
    order(world, entry, service, TenantState::Deleting)?;
    let deleted = world.now;
    world.wait_for_answers()?;
    let runs = world
        .history
        .iter()
        .filter_map(|it| if let Record::Run(run) = it { Some(run) } else { None });
    let last = runs.filter(|it| it.start >= since).map(|it| it.end).max().unwrap_or_default();
    assert!(last <= deleted + ms(10), "a guest ran {:?} after the deletion", last - deleted);
    assert!(!calls(world).any(|it| it.start >= since && succeeded(it)));
    Ok(())
}

#[test]
fn a_deletion_ends_the_calls_that_linger_on_a_drained_node() {
    for is_cut in [false, true] {
        holds(4, |world, services| {
            let (drained, since) = (NodeId(2), world.now);
            services.iter().for_each(|service| call_long(world, drained, service, secs(200)));
            world.ask(None, &churn::drain(drained))?.unwrap();
            world.wait_for("the drain", secs(120), |world| {
                world.map.shards.iter().all(|it| !it.replicas.contains(&drained)).then_some(())
            })?;
            world.run_for(secs(5));
            let shard = world.map.shard_of(Hash::of_tenant(&services[0].tenant));
            let carrier = world.leader_of(shard).unwrap();
            if is_cut {
                cut(world, drained, carrier);
            }
            delete_beside_calls(world, carrier, &services[0], since)
        });
    }
}

#[test]
fn a_call_that_has_missed_its_tenants_deletion_cannot_call_the_next_owners_service() {
    // With it, each node is one that has missed word of the deletion.
    let plan = Plan { planted: Planted::with(Bug::DeletionSparesCalls), ..Plan::default() };
    let mut world = World::new(plan, Setup::calm(3), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    (world.setup.workload.timeout, world.clients.errands.granted_percent) = (secs(300), 100);
    world.setup.workload.keyed_percent = 0;
    world.wait_until_ready().unwrap();
    let (entry, services) = (NodeId(1), add_tenant(&mut world, "acme", 2).unwrap());
    let [caller, callee] = &services[..] else { unreachable!() };
    let call = |world: &mut World, millis: u64| {
        let target = format!("/sleep/{millis}/call-midway/{}/echo", callee.service);
        world.call(entry, CallDraft { target, ..CallDraft::plain(caller) }, Box::new(|_, _| {}));
        world.run_for(secs(1));
    };
    call(&mut world, 60_000);
    order(&mut world, entry, caller, TenantState::Deleting).unwrap();
    await_free_name(&mut world, &caller.tenant).unwrap();
    services.iter().for_each(|it| world.deploy(it, None).unwrap());
    call(&mut world, 1000);
    world.wait_for_answers().unwrap();

    let nested = calls(&world).filter(|it| it.service == *callee);
    let codes: Vec<_> = nested.map(|it| it.answer().unwrap().code).collect();
    assert_eq!(
        codes,
        [None, Some(Code::TenantSuspended)],
        "the next owner's, and then the last one's"
    );
}

#[test]
fn a_call_that_waits_for_its_claim_does_not_start_after_its_tenants_deletion() {
    holds(3, |world, services| {
        let (entry, service) = (NodeId(1), &services[0]);
        let call = |world: &mut World, target: &str| {
            let (key, target) = (Some(world.new_key()), target.into());
            let draft = CallDraft { key, target, ..CallDraft::plain(service) };
            world.call(entry, draft, Box::new(|_, _| {}));
        };
        // After a large outcome, the claim comes before the guest.
        call(world, "/bytes/20000");
        world.wait_for_answers()?;
        world.setup.sync_time = ms(30);
        let since = world.now + ms(1);
        for millis in 1..150 {
            let draft = CallDraft {
                key: Some(world.new_key()),
                target: "/sleep/2500".into(),
                ..CallDraft::plain(service)
            };
            world.after(ms(2 * millis), move |world| {
                _ = world.call(entry, draft, Box::new(|_, _| {}))
            });
        }
        delete_beside_calls(world, entry, service, since)
    });
}

#[test]
fn a_drain_beside_a_cut_link_ends_no_call() {
    for other in [1, 3, 4].map(NodeId) {
        holds(4, |world, services| {
            let drained = NodeId(2);
            let held = |world: &World| {
                world.map.shards.iter().filter(|it| it.replicas.contains(&drained)).count()
            };
            let held_before = held(world);
            cut(world, drained, other);
            services.iter().for_each(|service| call_long(world, drained, service, secs(120)));
            let third = world.nodes().find(|it| ![drained, other].contains(it));
            world.ask(third, &churn::drain(drained))?.unwrap();
            world.run_for(secs(120));
            world.wait_for_answers()?;
            assert!(held(world) < held_before);
            forbid(world, "a call failed", |call| !succeeded(call))
        });
    }
}

#[test]
fn one_cut_link_stops_no_order() {
    for skipped in 0..2 {
        holds(3, |world, services| {
            let shard = world.map.shard_of(Hash::of_tenant(&services[0].tenant));
            let carrier = world.leader_of(shard).unwrap();
            let others: Vec<_> = world.nodes().filter(|it| *it != carrier).collect();
            cut(world, carrier, others[skipped]);
            let states = [TenantState::Suspended, TenantState::Active, TenantState::Deleting];
            states
                .into_iter()
                .try_for_each(|it| order(world, others[1 - skipped], &services[0], it))
        });
    }
}

/// Each of four nodes loses one link, so every group keeps a quorum.
#[test]
fn an_order_ends_though_no_replica_has_a_link_to_all_leaders() {
    holds(4, |world, services| {
        for (one, other) in [(1, 2), (3, 4)] {
            let (from, to) = ([NodeId(one)].into(), [NodeId(other)].into());
            let barrier = Barrier { from, to, both_ways: true, lane: None, holds: false };
            world.break_links(barrier, secs(3600));
            world.run_for(secs(5));
        }
        let (tenant, state) = (services[0].tenant.clone(), TenantState::Suspended);
        let shard = world.map.shard_of(Hash::of_tenant(&tenant));
        let carrier = world.leader_of(shard).unwrap();
        let order = TenantRequest::Order { tenant, state, unix_ms: 0, key: None };
        let request = ControlRequest::Tenant(order);
        let answer = world.wait_on(secs(12), |it, then| it.control(carrier, request, then))?;
        assert!(answer.is_ok(), "{answer:?}");
        Ok(())
    });
}

#[test]
fn rejected_changes_hold_up_no_other() {
    let mut setup = Setup::calm(3);
    setup.bounds.iter_mut().for_each(|bounds| bounds.leader_requests = 1);
    (setup.weather.delay_max, setup.weather.duplicate_percent) = (ms(5), 100);
    let mut world = World::new(Default::default(), setup, Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    let service = prepare(&mut world).unwrap().remove(0);
    let since = world.now;
    for entry in [1, 2, 3, 1].map(NodeId) {
        let change = torpor_model::api::Change::Rollback { to: torpor_model::Generation(1000) };
        let request = world.keyed_change(service.clone(), change);
        let rejection = world.ask(Some(entry), &request).unwrap().unwrap_err();
        assert_eq!(rejection.code, Code::GenerationNotFound);
        world.deploy(&service, Some(entry)).unwrap();
    }
    assert!(world.now - since < secs(9), "{:?}", world.now - since);
    assert_eq!((world.audit(), world.report.failures), (Ok(()), Vec::new()));
}

#[test]
fn a_call_under_a_sublease_goes_on_once_its_holder_is_the_only_replica() {
    let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    (world.setup.workload.services, world.setup.workload.timeout) = (1, secs(300));
    let service = prepare(&mut world).unwrap().remove(0);
    let replicas = world.map.replicas(world.shard_of(&service));
    let last = world.nodes().find(|it| !replicas.contains(it)).unwrap();
    spread(&mut world, &service, &[last], secs(2)).unwrap();
    let since = world.now;
    call_long(&mut world, last, &service, secs(200));
    for node in world.nodes().filter(|node| *node != last) {
        change_members(&mut world, churn::drain(node)).unwrap();
    }
    let is_alone = |it: &mut World| (it.map.nodes_in_use().len() == 1).then_some(());
    world.wait_for("the drains", secs(150), is_alone).unwrap();
    world.run_for(secs(201));
    let answer = calls(&world).find(|it| it.start == since).and_then(|it| it.answer()).unwrap();
    assert_eq!(answer.code, None);
    assert_eq!(world.report.failures, []);
}

#[test]
fn a_wake_may_outlast_what_its_lease_had_left() {
    let setup = Setup { evicted_percent: 100, ..Setup::calm(3) };
    let mut world = World::new(Default::default(), setup, Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    world.setup.workload.timeout = secs(30);
    world.wait_until_ready().unwrap();
    let service = add_tenant(&mut world, "acme", 1).unwrap().remove(0);
    let since = world.now;
    for _ in 0..60 {
        let leader = world.leader_of(world.shard_of(&service)).unwrap();
        let holder = world.nodes().find(|it| *it != leader).unwrap();
        let (from, to) = ([leader].into(), [holder].into());
        world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, ms(1700));
        for _ in 0..250 {
            world.call(holder, CallDraft::plain(&service), Box::new(|_, _| {}));
            world.run_for(ms(10));
        }
    }
    world.wait_for_answers().unwrap();
    let codes = calls(&world).filter(|it| it.start >= since).filter_map(|it| it.answer()?.code);
    assert_eq!(Vec::from_iter(codes), []);
    assert!(world.reached.contains_key(&State::Rare(Rare::StartedTooLate)));
    assert_eq!(world.report.failures, []);
}
