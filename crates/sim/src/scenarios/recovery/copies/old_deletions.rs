//! A name changes hands in store format 5. Around the upgrade, the tenant's own pool goes back to before that.

use std::time::Duration;

use torpor_model::{Code, Generation};
use torpor_state::TenantAction;
use torpor_state::planted::{Bug, Planted};

use super::*;
use crate::clients::act;

const SEEDS: u64 = 6;

struct Handover {
    cast: Cast,
    /// The first owner's last generation of the service that the second has deployed anew.
    last: Generation,
    /// The operator's request for that service, from the first owner's time.
    purge: ControlRequest,
}

fn format_5() -> Option<Planted> {
    Some(Planted::with(Bug::ErasureWithoutTraces))
}

/// A cluster with no migration, as that of a release before format 7.
fn run_old(seed: u64, script: impl Fn(&mut World) -> Script) -> Script {
    let plan = crate::Plan { seed, scenario: crate::Scenario::Recover, ..Default::default() };
    let mut world = World::new(plan, Setup::calm(10), Dice::new(seed), None);
    for node in world.nodes() {
        world.machines[node].programs.planted = format_5();
        world.start(node);
    }
    let result = script(&mut world);
    assert_eq!(world.report.failures, []);
    result
}

fn hand_name_over(world: &mut World) -> Script<Handover> {
    let cast = Cast::deploy(world)?;
    let purge = world.keyed_change(cast.services[1].clone(), Change::Purge);
    world.ask(None, &purge)?.unwrap();
    let last = world.clients.acknowledged[&cast.services[1]];
    cast.mark(world);
    cast.delete(world)?;
    world.deploy(&cast.services[1], None)?;
    Ok(Handover { cast, last, purge })
}

/// All nodes that run start the `next` program, and one of them crashes during the migration.
fn upgrade(world: &mut World, next: Option<Planted>) {
    let up = world.up_nodes();
    world.nodes().for_each(|node| world.machines[node].programs.planted = next);
    up.iter().for_each(|node| world.stop(*node, ms(100)));
    let (victim, delay) = (world.dice.pick(&up), world.dice.scale(ms(200), secs(2)));
    world.after(delay, move |world| world.stop(victim, ms(500)));
    world.run_for(secs(20));
}

fn in_doubt(world: &mut World) -> Script<Vec<Name>> {
    let list = TenantRequest::Tenants { after: None, limit: 100 };
    let reply = world.ask(None, &ControlRequest::Tenant(list))?;
    let Ok(ControlReply::Tenant(TenantReply::Tenants(page))) = reply else { panic!("{reply:?}") };
    Ok(page.items.into_iter().filter(|it| it.in_doubt).map(|it| it.tenant).collect())
}

fn lose_deletion_after_upgrade(world: &mut World, next: Option<Planted>) -> Script {
    let Handover { cast, .. } = hand_name_over(world)?;
    upgrade(world, next);
    cast.go_back_amid(world, &cast.services[..1])?;
    expect_no_rows(world, &cast.services[..1])?;
    assert_eq!(in_doubt(world)?, []);
    expect_keys_to_run(world, &cast.services[1])
}

#[test]
fn a_sealed_deletion_lasts_and_spares_the_next_owner() {
    for seed in 0..SEEDS {
        run_old(seed, |world| lose_deletion_after_upgrade(world, None)).unwrap();
    }
}

#[test]
fn without_the_migration_the_former_owners_rows_stay() {
    let failed = run_old(0, |world| lose_deletion_after_upgrade(world, format_5()));
    assert_eq!(failed.unwrap_err().rule, "HandedOver");
}

#[test]
fn every_shard_seals_more_than_a_page_of_deletions_once_their_own_shards_answer() {
    const NAMES: usize = 300;
    fn sealed(world: &mut World) -> Vec<usize> {
        let (map, up) = (world.map.clone(), world.up_nodes());
        let shards = map.shards.iter().filter(|it| up.contains(&it.replicas[0]));
        let states = shards.map(|it| world.state_of(it.replicas[0], it.group).unwrap());
        states
            .map(|it| it.rows.iter().filter(|it| it.key.ends_with(b"lasting\0")).count())
            .collect()
    }
    run_old(0, |world| {
        world.wait_until_ready()?;
        let names = Vec::from_iter((0..NAMES).map(|it| format!("t{it}").parse::<Name>().unwrap()));
        for tenant in &names {
            let put = TenantAction::Put { quotas: Default::default(), unix_ms: 0 };
            world.ask(None, &act(tenant.clone(), put))?.unwrap();
            order(world, tenant, TenantState::Deleting)?;
        }
        world.run_for(secs(60));
        names.iter().try_for_each(|tenant| await_free_name(world, tenant))?;
        assert!(sealed(world).iter().all(|count| *count == 0));

        let late = world.map.shard_at(Hash(0)).replicas.clone();
        late.iter().for_each(|node| world.stop(*node, FOR_GOOD));
        upgrade(world, None);
        assert!(sealed(world).iter().all(|count| (1..NAMES).contains(count)));
        late.iter().for_each(|node| world.start(*node));
        world.run_for(secs(30));
        assert_eq!(sealed(world), vec![NAMES; world.map.shards.len()]);
        Ok(())
    })
    .unwrap();
}

/// The pool is lost before it could agree to any seal.
fn lose_unsealed_deletion(world: &mut World) -> Script<Handover> {
    let handover = hand_name_over(world)?;
    let cast = &handover.cast;
    cast.pool[1..].iter().for_each(|node| world.stop(*node, FOR_GOOD));
    upgrade(world, None);
    cast.go_back_amid(world, &cast.services[..1])?;
    assert_eq!(in_doubt(world)?, [cast.services[0].tenant.clone()]);
    Ok(handover)
}

#[test]
fn a_tenant_in_doubt_never_runs_and_can_be_deleted() {
    for seed in 0..SEEDS {
        run_old(seed, |world| {
            let Handover { cast, .. } = lose_unsealed_deletion(world)?;
            cast.delete(world)?;
            assert_eq!(in_doubt(world)?, []);
            expect_no_rows(world, &cast.services)
        })
        .unwrap();
    }
}

#[test]
fn a_tenant_in_doubt_that_is_resumed_can_use_keys_and_gets_no_generation_twice() {
    run_old(0, |world| {
        let Handover { cast, last, .. } = lose_unsealed_deletion(world)?;
        order(world, &cast.services[0].tenant, TenantState::Active)?;
        assert_eq!(in_doubt(world)?, []);
        cast.services.iter().try_for_each(|service| expect_keys_to_run(world, service))?;
        let mut erased = world.clients.services.clone();
        erased.retain(|it| {
            *it != cast.services[1] && !lies_in(world, &cast.pool, Hash::of_service(it))
        });
        world.deploy(&erased[0], None)?;
        assert!(world.clients.acknowledged[&erased[0]] > last);
        cast.delete(world)
    })
    .unwrap();
}

#[test]
fn a_late_repeat_does_not_act_on_the_next_owner_from_the_first_moment_of_the_upgrade() {
    for seed in 0..SEEDS {
        run_old(seed, |world| {
            let Handover { cast, mut purge, .. } = hand_name_over(world)?;
            let (up, stopped) = (world.up_nodes(), world.now);
            world.nodes().for_each(|node| world.machines[node].programs.planted = None);
            up.iter().for_each(|node| world.stop(*node, ms(100)));
            world.run_for(ms(150));
            for is_dated in [false, true] {
                let ControlRequest::Change { age, .. } = &mut purge else { unreachable!() };
                *age = is_dated.then_some(world.now - stopped + Duration::from_secs(30));
                assert_eq!(world.ask(None, &purge)?.unwrap_err().code, Code::KeyReused);
            }
            world.deploy(&cast.services[1], None)?;
            expect_keys_to_run(world, &cast.services[1])
        })
        .unwrap();
    }
}
