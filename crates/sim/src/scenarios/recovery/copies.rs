//! One of two pools goes back, so that facts and their copies come from different moments.

mod old_deletions;

use torpor_check::history::Answer;
use torpor_core::control::{DomainRequest, TenantReply, TenantRequest};
use torpor_model::domain::Host;
use torpor_model::tenant::TenantState;
use torpor_model::{Name, OutcomeKind};
use torpor_state::map::Hash;

use super::tests::run;
use super::*;
use crate::audit::RECOVERY;
use crate::scenarios::load::{add_tenant, sent_in};
use crate::scenarios::succeeded;
use crate::scenarios::tenants::{await_free_name, expect_no_rows};

/// The pool that will go back, which has the tenant's own shard, and a service in it and one outside.
struct Cast {
    pool: Vec<NodeId>,
    services: [ServiceId; 2],
}

fn lies_in(world: &World, pool: &[NodeId], hash: Hash) -> bool {
    pool.contains(&world.map.shard_at(hash).replicas[0])
}

impl Cast {
    fn deploy(world: &mut World) -> Script<Cast> {
        world.wait_until_ready()?;
        let all = add_tenant(world, "acme", 12)?;
        let pool = world.map.shard_at(Hash::of_tenant(&all[0].tenant)).replicas.clone();
        let services = [true, false].map(|side| {
            let found = all.iter().find(|it| lies_in(world, &pool, Hash::of_service(it)) == side);
            found.expect("each side has some").clone()
        });
        Ok(Cast { pool, services })
    }

    /// Gives the service a domain that lies in the pool, or outside it.
    fn bind(&self, world: &mut World, service: &ServiceId, in_pool: bool) -> Script<Host> {
        bind(world, service, |world, hash| lies_in(world, &self.pool, hash) == in_pool)
    }

    /// The pool will go on from this moment.
    fn mark(&self, world: &mut World) {
        world.run_for(secs(1));
        world.stop(self.pool[0], FOR_GOOD);
    }

    fn go_back(&self, world: &mut World) -> Script {
        self.go_back_amid(world, &[])
    }

    /// These are called from before the recovery until well after it, and must never answer.
    fn go_back_amid(&self, world: &mut World, deleted: &[ServiceId]) -> Script {
        self.pool[1..].iter().for_each(|node| world.stop(*node, FOR_GOOD));
        world.shunned.extend(&self.pool[1..]);
        world.start(self.pool[0]);
        world.run_for(secs(3));
        // The checkers would miss what the recovery takes.
        world.history.clear();
        begin(world);
        if deleted.is_empty() {
            return recover_amid(0, world, Refill::Empty, None).map(drop);
        }
        let span = world.now..world.now + secs(60);
        world.start_stream(world.stream(deleted, "/echo", 100), secs(60));
        recover_amid(0, world, Refill::Empty, None)?;
        assert!(world.now + secs(15) < span.end, "the calls must outlast the recovery");
        world.run_for(span.end - world.now);
        let calls = sent_in(world, &span);
        assert!(!calls.is_empty());
        assert_eq!(calls.into_iter().find(succeeded), None);
        Ok(())
    }

    /// Deletes the tenant, and waits until its name is free.
    fn delete(&self, world: &mut World) -> Script {
        order(world, &self.services[0].tenant, TenantState::Deleting)?;
        await_free_name(world, &self.services[0].tenant)
    }
}

fn bind(
    world: &mut World,
    service: &ServiceId,
    fits: impl Fn(&World, Hash) -> bool,
) -> Script<Host> {
    let host = loop {
        let host: Host = format!("d{}.example", world.next_id()).parse().unwrap();
        if fits(world, Hash::of_host(&host)) {
            break host;
        }
    };
    let (service, key, author) = (service.clone(), Some(world.new_key()), Default::default());
    let bind = DomainRequest::Bind {
        service,
        host: host.clone(),
        is_proven: true,
        takes_over: true,
        key,
        author,
    };
    world.ask(None, &ControlRequest::Domain(bind))?.unwrap();
    Ok(host)
}

fn domains(world: &mut World, service: &ServiceId) -> Script<Vec<Host>> {
    let list = DomainRequest::List { service: service.clone(), after: None, limit: 1000 };
    let reply = world.ask(None, &ControlRequest::Domain(list))?;
    let Ok(ControlReply::Domains(page)) = reply else { panic!("{reply:?}") };
    Ok(page.items.into_iter().map(|it| it.host).collect())
}

fn replace(world: &mut World, service: &ServiceId) -> Script {
    let purge = world.keyed_change(service.clone(), Change::Purge);
    world.ask(None, &purge)?.unwrap();
    world.run_for(secs(10));
    world.deploy(service, None)
}

fn order(world: &mut World, tenant: &Name, state: TenantState) -> Script {
    let order = TenantRequest::Order { tenant: tenant.clone(), state, unix_ms: 0, key: None };
    world.ask(None, &ControlRequest::Tenant(order))?.unwrap();
    Ok(())
}

fn expect_keys_to_run(world: &mut World, service: &ServiceId) -> Script {
    for _ in 0..16 {
        let draft = CallDraft { key: Some(world.new_key()), ..CallDraft::plain(service) };
        let entry = world.any_entry().expect("a node is up");
        let answer = world.wait_on(RECOVERY, |it, then| _ = it.call(entry, draft, then))?;
        assert!(matches!(answer, Some(Answer { outcome: OutcomeKind::Success, .. })), "{answer:?}");
    }
    Ok(())
}

/// Only so many `survivors` of the tenant's pool are left, and the other pool's shards stay down at first.
fn recover_beside_lost_pool(world: &mut World, survivors: usize) -> Script {
    let cast = Cast::deploy(world)?;
    let lost = Vec::from_iter(world.nodes().filter(|it| !cast.pool[..survivors].contains(it)));
    world.run_for(secs(1));
    lost.iter().for_each(|node| world.stop(*node, FOR_GOOD));
    world.shunned.extend(&lost);
    world.run_for(secs(3));
    world.history.clear();
    begin(world);
    let body = RecoverBody::default();
    let Ok(ControlReply::Recovery(plan)) = ask(world, body.clone())? else { panic!("no plan") };
    ask(world, confirmation(body, &plan))?.unwrap();

    let (entry, service) = (cast.pool[0], &cast.services[0]);
    for _ in ["as it ends", "after a restart"] {
        world.run_for(secs(10));
        let draft = CallDraft::plain(service);
        let answer = world.wait_on(RECOVERY, |it, then| _ = it.call(entry, draft, then))?;
        assert!(matches!(answer, Some(Answer { outcome: OutcomeKind::Success, .. })), "{answer:?}");
        world.stop(entry, ms(100));
    }
    world.run_for(secs(10));
    let delete = world.keyed_change(service.clone(), Change::Delete);
    let refusal = world.wait_on(RECOVERY, |it, then| it.control(entry, delete, then))?.unwrap_err();
    assert!(refusal.detail.contains("not every shard has said"), "{refusal:?}");

    recover_amid(0, world, Refill::Empty, None)?;
    world.deploy(service, None)
}

#[test]
fn calls_go_on_beside_a_lost_pool_and_changes_do_once_that_is_recovered() {
    run(0, 10, |world| recover_beside_lost_pool(world, 2));
}

#[test]
fn so_they_do_on_a_lone_survivor_whose_clock_no_peer_can_check() {
    run(0, 10, |world| recover_beside_lost_pool(world, 1));
}

#[test]
fn a_service_whose_shard_forgot_its_domain_keeps_that_until_it_is_deleted() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        let service = &cast.services[0];
        cast.mark(world);
        world.deploy(service, None)?;
        let host = cast.bind(world, service, false)?;
        cast.go_back(world)?;
        assert_eq!(domains(world, service)?, [host]);
        replace(world, service)?;
        assert_eq!(domains(world, service)?, []);
        Ok(())
    });
}

#[test]
fn domains_that_come_back_do_not_lead_to_the_next_service_even_if_that_has_no_history() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        let [kept, replaced] = &cast.services;
        let host = cast.bind(world, kept, true)?;
        // Over a page of them lie in one shard.
        let shard = world.map.shard_of(Hash::of_host(&host));
        for _ in 0..260 {
            bind(world, replaced, |world, hash| world.map.shard_of(hash) == shard)?;
        }
        (0..3).try_for_each(|_| cast.bind(world, replaced, true).map(drop))?;
        cast.mark(world);
        replace(world, replaced)?;
        let next = cast.bind(world, replaced, false)?;
        for _ in 0..world.setup.bounds[0].history_generations {
            world.deploy(replaced, None)?;
        }
        cast.go_back(world)?;
        assert_eq!([domains(world, kept)?, domains(world, replaced)?], [[host], [next]]);
        Ok(())
    });
}

#[test]
fn a_first_suspension_that_its_own_shard_has_lost_holds_in_no_other() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        cast.mark(world);
        order(world, &cast.services[0].tenant, TenantState::Suspended)?;
        cast.go_back(world)?;
        cast.services.iter().try_for_each(|service| expect_keys_to_run(world, service))
    });
}

#[test]
fn a_tenant_that_comes_back_before_any_erasure_is_served_at_once() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        cast.mark(world);
        order(world, &cast.services[0].tenant, TenantState::Deleting)?;
        cast.go_back(world)?;
        cast.services.iter().try_for_each(|service| expect_keys_to_run(world, service))
    });
}

#[test]
fn a_deletion_that_its_own_shard_has_lost_holds_from_the_first_call() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        let services = world.clients.services.clone();
        cast.mark(world);
        cast.delete(world)?;
        cast.go_back_amid(world, &services)?;
        await_free_name(world, &services[0].tenant)?;
        expect_no_rows(world, &services)
    });
}

/// The pool goes back to before the name changed hands.
fn lose_next_owner(world: &mut World) -> Script<Cast> {
    let cast = Cast::deploy(world)?;
    cast.mark(world);
    cast.delete(world)?;
    world.deploy(&cast.services[1], None)?;
    Ok(cast)
}

#[test]
fn a_former_owner_does_not_come_back_beside_the_next_ones_services() {
    run(0, 10, |world| {
        let cast = lose_next_owner(world)?;
        cast.go_back_amid(world, &cast.services[..1])?;
        expect_no_rows(world, &cast.services[..1])?;
        expect_keys_to_run(world, &cast.services[1])
    });
}

#[test]
fn nor_does_one_that_was_suspended_when_its_shard_was_last_whole() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        order(world, &cast.services[0].tenant, TenantState::Suspended)?;
        cast.mark(world);
        cast.delete(world)?;
        world.deploy(&cast.services[1], None)?;
        cast.go_back_amid(world, &cast.services[..1])?;
        expect_no_rows(world, &cast.services[..1])?;
        expect_keys_to_run(world, &cast.services[1])
    });
}

#[test]
fn a_deletion_just_after_a_recovery_erases_both_owners() {
    run(0, 10, |world| {
        let cast = lose_next_owner(world)?;
        cast.go_back(world)?;
        cast.delete(world)?;
        expect_no_rows(world, &cast.services)
    });
}

#[test]
fn no_owner_comes_back_if_the_last_one_was_being_erased() {
    run(0, 10, |world| {
        let cast = lose_next_owner(world)?;
        let [_, nexts] = &cast.services;
        order(world, &nexts.tenant, TenantState::Deleting)?;
        while expect_no_rows(world, std::slice::from_ref(nexts)).is_err() {
            world.run_for(ms(1));
        }
        cast.go_back_amid(world, &cast.services)?;
        await_free_name(world, &nexts.tenant)?;
        expect_no_rows(world, &cast.services)
    });
}

#[test]
fn a_shard_that_goes_back_into_one_deletion_and_has_lost_another_spares_the_third_owner() {
    run(0, 10, |world| {
        let cast = Cast::deploy(world)?;
        let [formers, nexts] = &cast.services;
        order(world, &formers.tenant, TenantState::Deleting)?;
        cast.mark(world);
        await_free_name(world, &formers.tenant)?;
        world.deploy(nexts, None)?;
        cast.delete(world)?;
        world.deploy(nexts, None)?;
        cast.go_back_amid(world, &cast.services[..1])?;
        expect_no_rows(world, &cast.services[..1])?;
        let standing = TenantRequest::Standing { tenant: nexts.tenant.clone() };
        let reply = world.ask(None, &ControlRequest::Tenant(standing))?;
        let Ok(ControlReply::Tenant(TenantReply::Standing(it))) = reply else {
            panic!("{reply:?}")
        };
        assert_eq!((it.ownership, it.state), (3, TenantState::Active));
        expect_keys_to_run(world, nexts)
    });
}
