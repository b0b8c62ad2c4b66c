//! A tenant with a hot service is suspended, resumed and deleted, each time beside a fault. Its name is then given out again.

use torpor_check::history::Call;
use torpor_core::control::{ControlReply, ControlRequest, TenantRequest};
use torpor_core::wire::Lane;
use torpor_model::recovery::Refill;
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Name, ServiceId};
use torpor_state::map::{Hash, NodeId};

use crate::audit::RECOVERY;
use crate::clients::{CallDraft, Stream};
use crate::dice::{Dice, ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::scenarios::load::{add_tenant, sent_in};
use crate::scenarios::recovery::{self, FOR_GOOD};
use crate::scenarios::{hot, succeeded};
use crate::setup::Setup;
use crate::world::{Script, World, failure};

const TENANT: &str = "passing-through";

#[test]
fn an_order_holds_from_its_acknowledgment_and_a_name_hands_nothing_over() {
    for (seed, nodes) in (0..12).zip([3, 10, 10].into_iter().cycle()) {
        let mut world =
            World::new(Default::default(), hot::always(Setup::calm(nodes)), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        let played = play(&mut world);
        assert!(
            played.is_ok() && world.report.failures.is_empty(),
            "{seed}: {played:?} {:?}",
            world.report.failures
        );
    }
}

#[test]
fn an_order_beside_a_shard_that_is_down_is_carried_out_later() {
    let mut world = World::new(Default::default(), Setup::calm(12), Dice::new(1), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    let service = add_tenant(&mut world, TENANT, 1).unwrap().remove(0);
    order(&mut world, std::slice::from_ref(&service), TenantState::Active).unwrap();
    let map = world.map.clone();
    let own = map.replicas(map.shard_of(Hash::of_tenant(&service.tenant)));
    let other = map.shards.iter().find(|it| {
        2 * it.replicas.iter().filter(|node| own.contains(node)).count() < it.replicas.len()
    });
    for node in other.unwrap().replicas.iter().filter(|node| !own.contains(node)) {
        world.strike(Fault::Crash, *node, secs(15));
    }
    let (tenant, state) = (service.tenant.clone(), TenantState::Suspended);
    let suspend = TenantRequest::Order { tenant: tenant.clone(), state, unix_ms: 0, key: None };
    let answer = world.wait_on(secs(12), |world, then| {
        world.control(own[0], ControlRequest::Tenant(suspend), then)
    });
    assert_eq!(answer.unwrap().unwrap_err().code, Code::OutcomeUnavailable);
    world.run_for(secs(30));
    let after = world.now..world.now + secs(2);
    world.start_stream(world.stream(&[service], "/echo", 20), secs(1));
    world.run_for(secs(2));
    let calls = sent_in(&world, &after);
    let is_refused =
        |it: &Call| it.answer().is_some_and(|it| it.code == Some(Code::TenantSuspended));
    assert!(!calls.is_empty() && calls.iter().all(is_refused));
}

#[test]
fn a_deletion_and_a_suspension_outlast_the_recovery_of_a_shard_that_had_neither() {
    for seed in 0..4 {
        let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(seed), None);
        world.nodes().for_each(|node| world.start(node));
        undo_in_other_pool(
            &mut world,
            [TenantState::Deleting, TenantState::Suspended][seed as usize % 2],
        )
        .unwrap();
    }
}

/// The pool that does not hold the tenant's own shard goes on from a node that was down during the order.
fn undo_in_other_pool(world: &mut World, state: TenantState) -> Script {
    world.wait_until_ready()?;
    let services = add_tenant(world, TENANT, 12)?;
    let own = world.map.replicas(world.map.shard_of(Hash::of_tenant(&services[0].tenant))).to_vec();
    let pool: Vec<_> = world.nodes().filter(|it| !own.contains(it)).collect();
    assert!(services.iter().any(|it| world.map.replicas(world.shard_of(it)).contains(&pool[0])));
    world.start_stream(Stream { keyed: true, ..world.stream(&services, "/echo", 50) }, secs(1));
    world.run_for(secs(3));
    world.stop(pool[0], FOR_GOOD);
    order(world, &services, state)?;
    world.run_for(secs(8));
    recover_from_first(world, &pool)?;
    expect_in_force(world, &services, state)?;
    if state == TenantState::Deleting { await_erasure(world, &services) } else { Ok(()) }
}

#[test]
fn a_deletion_that_a_recovery_revives_spares_the_next_owner_in_other_shards() {
    let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    revive_in_own_pool(&mut world).unwrap();
}

/// The tenant's own pool goes on from a node that stopped in the middle of the deletion.
fn revive_in_own_pool(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let services = add_tenant(world, TENANT, 12)?;
    let pool =
        world.map.replicas(world.map.shard_of(Hash::of_tenant(&services[0].tenant))).to_vec();
    let (tenant, state) = (services[0].tenant.clone(), TenantState::Deleting);
    let order = TenantRequest::Order { tenant, state, unix_ms: 0, key: None };
    world.ask(None, &ControlRequest::Tenant(order))?.map_err(|it| failure("NoProgress", it))?;
    world.run_for(secs(1));
    world.stop(pool[0], FOR_GOOD);
    await_free_name(world, &services[0].tenant)?;
    let mut kept = add_tenant(world, TENANT, 12)?;
    kept.retain(|it| !world.map.replicas(world.shard_of(it)).contains(&pool[0]));
    recover_from_first(world, &pool)?;
    world.run_for(secs(10));
    let after = world.now..world.now + secs(2);
    world.start_stream(world.stream(&kept, "/echo", 50), secs(1));
    world.run_for(secs(2));
    world.wait_for_answers()?;
    let calls = sent_in(world, &after);
    assert!(!calls.is_empty() && calls.iter().all(succeeded), "{:?}", calls[0]);
    Ok(())
}

fn recover_from_first(world: &mut World, pool: &[NodeId]) -> Script {
    pool[1..].iter().for_each(|node| world.stop(*node, FOR_GOOD));
    world.shunned.extend(&pool[1..]);
    world.start(pool[0]);
    world.run_for(secs(3));
    recovery::begin(world);
    recovery::recover(world, Refill::Empty, None)?;
    world.wait_until_placed()?;
    world.run_for(secs(10));
    Ok(())
}

fn play(world: &mut World) -> Script {
    world.setup.workload.timeout = secs(300);
    world.wait_until_ready()?;
    let (services, others) = (add_tenant(world, TENANT, 4)?, add_tenant(world, "staying", 4)?);
    for state in [TenantState::Suspended, TenantState::Active, TenantState::Deleting] {
        world.start_stream(world.stream(&services[..1], "/echo", 200), secs(3));
        world.start_stream(Stream { keyed: true, ..world.stream(&services, "/echo", 20) }, secs(3));
        world.run_for(secs(1));
        if state == TenantState::Deleting {
            let holder = world.map.replicas(world.shard_of(&services[1]))[0];
            let long =
                CallDraft { target: "/sleep/200000".into(), ..CallDraft::plain(&services[1]) };
            world.call(holder, long, Box::new(|_, _| {}));
        }
        disturb(world, &services[0])?;
        order(world, &services, state)?;
        world.wait_until_ready()?;
    }
    await_erasure(world, &services)?;
    let earlier = world.clients.acknowledged[&services[0]];
    world.deploy(&services[0], None)?;
    let logs = ControlRequest::Logs {
        service: services[0].clone(),
        after: None,
        limit: 10,
        for_operator: false,
    };
    let has_no_lines =
        matches!(world.ask(None, &logs)?, Ok(ControlReply::Logs(it)) if it.items.is_empty());
    if !has_no_lines || world.clients.acknowledged[&services[0]] <= earlier {
        return Err(failure(
            "HandedOver",
            "the name's next owner has old lines or old generations",
        ));
    }
    let mut all = others.iter().chain(&services[..1]);
    all.try_for_each(|it| world.nodes().try_for_each(|node| world.call_until_success(node, it)))
}

/// Hides the order from some who run the service, or ends the node that carries it out.
fn disturb(world: &mut World, service: &ServiceId) -> Script {
    let [leader, carrier] =
        [world.shard_of(service), world.map.shard_of(Hash::of_tenant(&service.tenant))]
            .map(|shard| world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard)));
    let (leader, carrier) = (leader?, carrier?);
    if world.dice.percent(40) {
        let delay = world.dice.pick(&[ms(5), ms(100), ms(300), secs(3)]);
        world.after(delay, move |world| world.strike(Fault::Crash, carrier, secs(2)));
        return Ok(());
    }
    let others: Vec<_> = world.nodes().filter(|it| ![leader, carrier].contains(it)).collect();
    let victim = world.dice.pick(&others);
    let is_replica = world.map.replicas(world.shard_of(service)).contains(&victim);
    let lane = Some(if is_replica { Lane::Log } else { Lane::Control });
    let (from, to) = (world.nodes().collect(), [victim].into());
    world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(3));
    Ok(())
}

/// No call that starts after the acknowledgment may go by the earlier state.
fn order(world: &mut World, services: &[ServiceId], state: TenantState) -> Script {
    let (tenant, key) = (services[0].tenant.clone(), Some(world.new_key()));
    let order = ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key });
    let entry = world.leader_of(world.shard_of(&services[0]));
    let entry = entry.filter(|it| {
        Some(*it) != world.leader_of(world.map.shard_of(Hash::of_tenant(&services[0].tenant)))
    });
    world.ask(entry, &order)?.map_err(|it| failure("NoProgress", it))?;
    expect_in_force(world, services, state)
}

fn expect_in_force(world: &mut World, services: &[ServiceId], state: TenantState) -> Script {
    let after = world.now..world.now + secs(4);
    world.start_stream(world.stream(services, "/echo", 100), secs(1));
    world.run_for(secs(4));
    world.wait_for_answers()?;
    let is_stale = |call: &Call| match state {
        TenantState::Active => {
            call.answer().is_some_and(|it| it.code == Some(Code::TenantSuspended))
        }
        _ => succeeded(call),
    };
    match sent_in(world, &after).into_iter().find(is_stale) {
        Some(call) => Err(failure("StaleStanding", format_args!("{state:?}, and yet {call:?}"))),
        None => Ok(()),
    }
}

fn await_free_name(world: &mut World, tenant: &Name) -> Script {
    let status = ControlRequest::Tenant(TenantRequest::Status { tenant: tenant.clone() });
    world.persist(|world| {
        Ok(match world.ask(None, &status)? {
            Err(problem) if problem.code == Code::NotFound => Ok(()),
            other => Err(format!("the tenant is still {other:?}")),
        })
    })
}

fn await_erasure(world: &mut World, services: &[ServiceId]) -> Script {
    await_free_name(world, &services[0].tenant)?;
    world.run_for(secs(1));
    let names: Vec<_> =
        services.iter().map(|it| format!("{}\0{}\0", it.tenant, it.service)).collect();
    let is_its =
        |key: &[u8]| names.iter().any(|it| key.windows(it.len()).any(|part| part == it.as_bytes()));
    for shard in world.map.clone().shards.iter() {
        for node in &shard.replicas {
            let rows = world.state_of(*node, shard.group).into_iter().flat_map(|it| it.rows);
            if let Some(key) = rows.map(|row| row.key).find(|key| is_its(key)) {
                return Err(failure("HandedOver", format_args!("n{} still has {key:?}", node.0)));
            }
        }
    }
    Ok(())
}
