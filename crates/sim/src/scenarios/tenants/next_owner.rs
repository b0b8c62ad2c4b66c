//! A tenant's name is given out again, and all that the last owner has left comes late: the operator's requests, a
//! replica's word of the deletion, and outcomes that a recovery brings back.

use torpor_check::history::Answer;
use torpor_core::control::{ControlReply, ControlRequest, DomainRequest, TenantRequest};
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::domain::Host;
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Generation, Instant, OutcomeKind, ServiceId};
use torpor_state::map::{Hash, NodeId};

use super::recovered::recover_from_first;
use super::{TENANT, await_free_name_at};
use crate::audit::RECOVERY;
use crate::clients::{CallDraft, ControlResult};
use crate::dice::{ms, secs};
use crate::network::Barrier;
use crate::scenarios::load::add_tenant;
use crate::scenarios::recovery::FOR_GOOD;
use crate::scenarios::stores;
use crate::world::{Script, Then, World, failure};

pub fn play(world: &mut World) -> Script {
    let played = meet_late_requests(world);
    // The checkers take both owners for one.
    world.history.clear();
    played
}

fn meet_late_requests(world: &mut World) -> Script {
    world.setup.workload.timeout = secs(30);
    world.wait_until_ready()?;
    let services = add_tenant(world, TENANT, 12)?;
    let mut requests = operators_requests(world, &services[0]);
    for request in &requests {
        world.ask(None, request)?.map_err(|it| failure("NoProgress", it))?;
    }
    let own = world.map.shard_of(Hash::of_tenant(&services[0].tenant));
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(own))?;
    let mut others: Vec<_> = world.nodes().filter(|it| *it != leader).collect();
    world.dice.shuffle(&mut others);
    let late = others[0];
    let (from, to, lane) =
        ([others[1]].into(), [late].into(), world.dice.pick(&[None, Some(Lane::Log)]));
    let barrier = world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, FOR_GOOD);
    requests.push(delete(world, leader, &services[0])?);
    services.iter().try_for_each(|it| world.deploy(it, Some(leader)))?;

    for request in &requests {
        match world.ask(Some(leader), request)? {
            Err(problem) if problem.code == Code::KeyReused => {}
            other => return Err(failure("HandedOver", format_args!("{request:?} got {other:?}"))),
        }
    }
    for service in &services {
        let draft = CallDraft { target: "/sleep/3000".into(), ..CallDraft::plain(service) };
        let then = |world: &mut World, answer: Option<Answer>| {
            if let Some(it) = answer.filter(|it| it.outcome == OutcomeKind::Failure) {
                world.fail("NextOwnerErased", format_args!("{it:?}"));
            }
        };
        world.call(late, draft, Box::new(then));
    }
    world.run_for(ms(500));
    world.lift(barrier);
    world.wait_for_answers()?;
    services.iter().try_for_each(|it| world.call_until_success(late, it))
}

/// Each has a key, and its own kind of receipt.
fn operators_requests(world: &mut World, service: &ServiceId) -> Vec<ControlRequest> {
    let key = Some(world.new_key());
    vec![
        stores::write(world, service, "first"),
        add_domain(world, service, "shop.example".parse().expect("it is valid")),
        ControlRequest::Prune { service: service.clone(), keep: 1, key, author: None, unix_ms: 0 },
        world.keyed_change(service.clone(), Change::Purge),
        order(world, service, TenantState::Suspended),
    ]
}

fn add_domain(world: &mut World, service: &ServiceId, host: Host) -> ControlRequest {
    let (service, key, author) = (service.clone(), Some(world.new_key()), Default::default());
    ControlRequest::Domain(DomainRequest::Bind {
        service,
        host,
        is_proven: true,
        takes_over: true,
        key,
        author,
    })
}

fn order(world: &mut World, service: &ServiceId, state: TenantState) -> ControlRequest {
    let (tenant, key) = (service.tenant.clone(), Some(world.new_key()));
    ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key })
}

/// Deletes the service's tenant, and returns the request for that.
fn delete(world: &mut World, entry: NodeId, service: &ServiceId) -> Script<ControlRequest> {
    let request = order(world, service, TenantState::Deleting);
    world.ask(Some(entry), &request)?.map_err(|it| failure("NoProgress", it))?;
    await_free_name_at(world, Some(entry), &service.tenant).map(|()| request)
}

/// The pool with the ledgers of some keys goes on from a node that was down during the deletion.
pub fn recovered_outcomes(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let mut services = add_tenant(world, TENANT, 12)?;
    let pool_at = |world: &World, hash| world.map.replicas(world.map.shard_of(hash)).to_vec();
    let own = pool_at(world, Hash::of_tenant(&services[0].tenant));
    let other: Vec<_> = world.nodes().filter(|it| !own.contains(it)).collect();
    services.retain(|it| pool_at(world, Hash::of_service(it)).contains(&own[0]));
    let mut draft = |_| CallDraft { key: Some(world.new_key()), ..CallDraft::plain(&services[0]) };
    let drafts: Vec<_> = (0..20).map(&mut draft).collect();
    drafts.iter().for_each(|it| _ = world.call(own[0], it.clone(), Box::new(|_, _| {})));
    world.run_for(secs(2));
    world.stop(other[0], FOR_GOOD);
    delete(world, own[0], &services[0])?;
    world.deploy(&services[0], None)?;
    let (first, end) = (world.clients.acknowledged[&services[0]], world.now + secs(20));
    let recovered = recover_from_first(world, &other, |world| {
        drafts.into_iter().for_each(|it| repeat_until(world, end, (own[0], it), first));
        for step in 0..40 {
            let (entry, service) = (own[0], services[0].clone());
            world.after(ms(250) * step, move |world| add_lasting_domain(world, entry, service));
        }
    });
    world.history.clear();
    recovered
}

/// If it is acknowledged, the domain must outlast an erasure.
fn add_lasting_domain(world: &mut World, entry: NodeId, service: ServiceId) {
    let host: Host = format!("d{}.example", world.next_id()).parse().expect("it is valid");
    let request = add_domain(world, &service, host.clone());
    let judge = move |world: &mut World, found| {
        if matches!(&found, Ok(ControlReply::Name(it)) if it.row.service.is_none()) {
            world.fail("NextOwnerErased", format_args!("a new domain of {service} is gone"));
        }
    };
    let look = move |world: &mut World| {
        ask_if_up(world, entry, ControlRequest::LookUp(host), Box::new(judge))
    };
    let then = move |world: &mut World, added: Result<_, _>| {
        if added.is_ok() {
            world.after(secs(8), look);
        }
    };
    ask_if_up(world, entry, request, Box::new(then));
}

fn ask_if_up(world: &mut World, entry: NodeId, request: ControlRequest, then: Then<ControlResult>) {
    if world.up_nodes().contains(&entry) {
        world.control(entry, request, then);
    }
}

/// No answer may be of a generation before `first`.
fn repeat_until(world: &mut World, end: Instant, call: (NodeId, CallDraft), first: Generation) {
    let (entry, draft) = call.clone();
    let then = move |world: &mut World, answer: Option<Answer>| match answer
        .and_then(|it| it.generation)
    {
        Some(old) if old < first => {
            world.fail("HandedOver", format_args!("{call:?} got an outcome of generation {old}"))
        }
        None if world.now < end => {
            world.after(ms(100), move |world| repeat_until(world, end, call, first))
        }
        _ => {}
    };
    if world.up_nodes().contains(&entry) {
        world.call(entry, draft, Box::new(then));
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::tenant::Quota;

    use super::*;
    use crate::dice::Dice;
    use crate::faults::Fault;
    use crate::machine::Lag;
    use crate::scenarios::load::{offer, sent_in};
    use crate::scenarios::succeeded;
    use crate::setup::Setup;
    use crate::{Plan, churn};

    /// A service of a name's second owner.
    fn second_owner() -> (World, ServiceId) {
        let mut world = World::new(Plan::default(), Setup::calm(4), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let service = add_tenant(&mut world, TENANT, 1).unwrap().remove(0);
        delete(&mut world, NodeId(1), &service).unwrap();
        world.deploy(&service, None).unwrap();
        (world, service)
    }

    #[test]
    fn a_third_owner_does_not_owe_the_cpu_of_the_second() {
        let (mut world, service) = second_owner();
        let limit = |world: &mut World| {
            let quotas = [(Quota::CpuMsPerSecond, Some(5))].into();
            world.set_quotas(service.tenant.clone(), quotas).unwrap();
        };
        let refusals = |world: &mut World, target: &str, seconds| {
            let stream = world.stream(std::slice::from_ref(&service), target, 5);
            let span = offer(world, stream, secs(seconds));
            world.wait_for_answers().unwrap();
            sent_in(world, &span).into_iter().filter(|it| !succeeded(it)).count()
        };
        limit(&mut world);
        assert!(refusals(&mut world, "/work/500000", 5) > 0);
        delete(&mut world, NodeId(1), &service).unwrap();
        limit(&mut world);
        world.deploy(&service, None).unwrap();
        assert_eq!(refusals(&mut world, "/work/100", 8), 0);
    }

    #[test]
    fn a_second_owners_repeat_that_races_its_first_attempt_is_replayed() {
        let (mut world, service) = second_owner();
        let lag = Lag { by: ms(20), until: Instant::NEVER };
        world.nodes().for_each(|node| world.machines[node].disk_lag = lag);
        for gap in 0..20 {
            let host = format!("d{gap}.example").parse().unwrap();
            let write = stores::write(&mut world, &service, "value");
            for request in [write, add_domain(&mut world, &service, host)] {
                let judge = |_: &mut World, answer: ControlResult| _ = answer.unwrap();
                world.control(NodeId(1), request.clone(), Box::new(judge));
                world.run_for(ms(5) * gap);
                world.ask(Some(NodeId(2)), &request).unwrap().unwrap();
                world.run_for(secs(1));
            }
        }
    }

    /// Writes until the shard has another leader or has moved, and then repeats each write. `disturb` gets the shard's
    /// leader and a follower.
    fn repeats_are_replayed_after(disturb: fn(&mut World, NodeId, NodeId)) {
        let (mut world, service) = second_owner();
        let shard = world.shard_of(&service);
        let leader = world.leader_of(shard).unwrap();
        let mut followers = world.map.replicas(shard).to_vec();
        followers.retain(|it| *it != leader);
        let (mut writes, end) = (Vec::new(), world.now + secs(60));
        while world.shard_of(&service) == shard
            && world.leader_of(shard).is_none_or(|it| it == leader)
        {
            assert!(world.now < end, "nothing has changed");
            writes.push(stores::write(&mut world, &service, "value"));
            world.control(followers[0], writes[writes.len() - 1].clone(), Box::new(|_, _| {}));
            world.run_for(ms(1));
            if writes.len() == 200 {
                disturb(&mut world, leader, followers[1]);
            }
        }
        world.run_for(secs(5));
        for write in &writes {
            world.ask(None, write).unwrap().unwrap();
        }
    }

    #[test]
    fn a_second_owners_repeats_are_replayed_after_a_move() {
        repeats_are_replayed_after(|world, _, follower| {
            world.control(follower, churn::drain(follower), Box::new(|_, _| {}))
        });
    }

    #[test]
    fn a_second_owners_repeats_are_replayed_after_a_change_of_leader() {
        repeats_are_replayed_after(|world, leader, _| world.strike(Fault::Crash, leader, secs(2)));
    }
}
