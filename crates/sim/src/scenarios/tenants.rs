//! A tenant with a hot service is suspended, resumed and deleted, each time beside a fault. Its name is then given out again.

pub mod next_owner;
pub mod recovered;

use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::control::{ControlReply, ControlRequest, TenantRequest};
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Name, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::load::{add_tenant, sent_in};
use super::succeeded;
use crate::audit::RECOVERY;
use crate::clients::{CallDraft, Stream};
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::world::{Script, World, failure};

const TENANT: &str = "passing-through";
const LONG_CALL: Duration = secs(15);

pub fn play(world: &mut World) -> Script {
    world.setup.workload.timeout = secs(300);
    world.wait_until_ready()?;
    let (services, others) = (add_tenant(world, TENANT, 4)?, add_tenant(world, "staying", 4)?);
    for (is_on, state) in [(true, TenantState::Suspended), (false, TenantState::Active)] {
        world.start_stream(world.stream(&services[..1], "/echo", 200), secs(2));
        world.run_for(secs(1));
        disturb(world, &services[0])?;
        let hold = world.keyed_change(services[0].clone(), Change::Hold { is_on });
        world.ask(None, &hold)?.map_err(|it| failure("NoProgress", it))?;
        expect_in_force(world, &services[..1], state)?;
        world.wait_until_ready()?;
    }
    for state in [TenantState::Suspended, TenantState::Active, TenantState::Deleting] {
        world.start_stream(world.stream(&services[..1], "/echo", 200), secs(3));
        world.start_stream(Stream { keyed: true, ..world.stream(&services, "/echo", 20) }, secs(3));
        world.run_for(secs(1));
        if state == TenantState::Deleting {
            start_long_calls(world, &services[1]);
            world.run_for(ms(300));
        }
        disturb(world, &services[0])?;
        order(world, &services, state)?;
        world.wait_until_ready()?;
    }
    await_free_name(world, &services[0].tenant)?;
    expect_no_rows(world, &services)?;
    let earlier = world.clients.acknowledged[&services[0]];
    world.deploy(&services[0], None)?;
    let logs = ControlRequest::Logs {
        service: services[0].clone(),
        after: None,
        times: torpor_logs::Span::ALL,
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
    world.run_for(LONG_CALL);
    let has_run_out = |it: &&Call| it.key.is_none() && it.end - it.start > LONG_CALL - secs(1);
    if let Some(call) = super::calls(world).filter(has_run_out).find(|it| it.service == services[1])
    {
        return Err(failure("StaleStanding", format_args!("deleted, and yet {call:?}")));
    }
    expect_no_rows(world, &services[1..])?;
    pass_on(world, &services[0]);
    let mut all = others.iter().chain(&services[..1]);
    all.try_for_each(|it| world.nodes().try_for_each(|node| world.call_until_success(node, it)))
}

/// The audit is to expect nothing of the tenant but `service`, which its name's next owner has just deployed.
pub(super) fn pass_on(world: &mut World, service: &ServiceId) {
    world.clients.services.retain(|it| it == service || it.tenant != service.tenant);
    world.clients.keys.retain(|(it, _), _| it.tenant != service.tenant);
    world.clients.resumed_at.insert(service.clone(), world.clients.acknowledged[service]);
}

/// Their guests write now and then, and would outlast the erasure.
fn start_long_calls(world: &mut World, service: &ServiceId) {
    for entry in world.nodes() {
        let target = format!("/sleep/{}/data", LONG_CALL.as_millis());
        for key in [None, Some(world.new_key())] {
            let draft = CallDraft { target: target.clone(), key, ..CallDraft::plain(service) };
            world.call(entry, draft, Box::new(|_, _| {}));
        }
    }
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
    let (after, stream) = (world.now..world.now + secs(1), world.stream(services, "/echo", 100));
    let span = secs(1) + stream.timeout;
    world.start_stream(Stream { services: services[..1].into(), ..stream.clone() }, secs(1));
    world.start_stream(stream, secs(1));
    world.run_for(span);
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

pub(super) fn await_free_name(world: &mut World, tenant: &Name) -> Script {
    await_free_name_at(world, None, tenant)
}

fn await_free_name_at(world: &mut World, entry: Option<NodeId>, tenant: &Name) -> Script {
    let status = ControlRequest::Tenant(TenantRequest::Status { tenant: tenant.clone() });
    world.persist(|world| {
        Ok(match world.ask(entry, &status)? {
            Err(problem) if problem.code == Code::NotFound => Ok(()),
            other => Err(format!("the tenant is still {other:?}")),
        })
    })
}

/// In the replica of each shard that is furthest ahead. The audit requires the same rows of the others.
pub(super) fn expect_no_rows(world: &mut World, services: &[ServiceId]) -> Script {
    let names: Vec<_> =
        services.iter().map(|it| format!("{}\0{}\0", it.tenant, it.service)).collect();
    let is_its =
        |key: &[u8]| names.iter().any(|it| key.windows(it.len()).any(|part| part == it.as_bytes()));
    for shard in world.map.clone().shards.iter() {
        let states = shard.replicas.iter().filter_map(|node| world.state_of(*node, shard.group));
        let rows = states.max_by_key(|it| it.position.index).into_iter().flat_map(|it| it.rows);
        if let Some(key) = rows.map(|row| row.key).find(|key| is_its(key)) {
            return Err(failure("HandedOver", format_args!("{} still has {key:?}", shard.group)));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::Dice;
    use crate::setup::Setup;

    #[test]
    fn a_suspended_tenant_that_deletes_a_service_has_no_outcome_replayed() {
        let mut setup = Setup::calm(3);
        setup.workload.key_retention = secs(600);
        let mut world = World::new(Default::default(), setup, Dice::new(1), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let (services, key) = (add_tenant(&mut world, TENANT, 4).unwrap(), Some(world.new_key()));
        let code_at = |world: &mut World, entry, service| {
            let draft = CallDraft { key: key.clone(), ..CallDraft::plain(service) };
            let answer = world.wait_on(secs(10), |world, then| _ = world.call(entry, draft, then));
            answer.unwrap().unwrap().code
        };
        services.iter().for_each(|it| assert_eq!(code_at(&mut world, NodeId(1), it), None));
        order(&mut world, &services, TenantState::Suspended).unwrap();
        for service in &services {
            // Each of these calls reads the route, so the delete overtakes a read.
            world.start_stream(world.stream(std::slice::from_ref(service), "/", 20_000), ms(100));
            let delete = world.keyed_change(service.clone(), torpor_model::api::Change::Delete);
            world.ask(None, &delete).unwrap().unwrap();
            world.run_for(secs(1));
            for entry in world.nodes() {
                assert_eq!(code_at(&mut world, entry, service), Some(Code::TenantSuspended));
            }
        }
    }

    #[test]
    fn a_deletion_refuses_no_key_for_good() {
        let mut refused = 0;
        for seed in 0..6 {
            let mut setup = Setup::calm(5);
            setup.bounds.iter_mut().for_each(|it| it.queue_wait = secs(3));
            let mut world = World::new(Default::default(), setup, Dice::new(seed), None);
            world.nodes().for_each(|node| world.start(node));
            world.wait_until_ready().unwrap();
            let services = add_tenant(&mut world, TENANT, 4).unwrap();
            let stream = world.stream(&services, "/sleep/500", 2000);
            world.start_stream(Stream { keyed: true, ..stream }, secs(1));
            world.run_for(ms(500));
            order(&mut world, &services, TenantState::Deleting).unwrap();
            let answers = super::super::calls(&world).filter(|it| it.key.is_some());
            for answer in answers.filter_map(Call::answer) {
                if answer.code == Some(Code::TenantSuspended) {
                    assert_eq!(answer.outcome, torpor_model::OutcomeKind::Undecided);
                    refused += 1;
                }
            }
        }
        assert!(refused > 0);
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
}
