//! Custom domains move between services amid faults, and then in scenes that aim at one guard each.

mod visits;

use std::time::Duration;

use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_core::names::NAME_LEASE;
use torpor_model::ServiceId;
use torpor_model::api::Change;
use torpor_model::tenant::TenantState;
use torpor_state::map::NodeId;

use self::visits::Domain;
use super::load::add_tenant;
use super::tenants::{await_free_name, pass_on};
use crate::audit::RECOVERY;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::{Fault, PAUSES_APART};
use crate::network::Barrier;
use crate::world::{Script, World, failure};

/// Each gets a domain of the first service.
type Scene = fn(&mut World, &Domain, &[ServiceId; 2]) -> Script;

pub fn play(world: &mut World) -> Script {
    world.setup.workload.timeout = secs(30);
    world.wait_until_ready()?;
    let scenes: [Scene; _] = [
        election,
        late_answer,
        short_pause,
        long_pause,
        deletion,
        late_binding,
        faults,
        new_peers,
        next_owner,
    ];
    for scene in scenes {
        let services =
            [add_tenant(world, "first", 1)?.remove(0), add_tenant(world, "next", 1)?.remove(0)];
        let domain = Domain::new(world);
        domain.keep_visiting(world, &services, ms(300));
        domain.bind(world, None, &services[0])?;
        world.run_for(secs(1));
        scene(world, &domain, &services)?;
        settle(world)?;
        world.nodes().for_each(|node| domain.visit(world, node));
        world.run_for(ms(100));
        world.wait_for_answers()?;
        domain.check()?;
    }
    Ok(())
}

fn settle(world: &mut World) -> Script {
    let is_over = |world: &mut World| world.nodes().all(|it| world.machines[it].is_awake());
    world.wait_for("the faults to end", RECOVERY, |world| is_over(world).then_some(()))?;
    world.run_for(PAUSES_APART);
    world.wait_until_ready()
}

/// A name that is in use waits for no leader.
fn election(world: &mut World, domain: &Domain, _: &[ServiceId; 2]) -> Script {
    let leader = domain.leader(world)?;
    let (entry, strike_at) = (other_than(world, &[leader]), world.dice.number(1..=30));
    let mut longest = Duration::ZERO;
    for step in 0..100 {
        if step == strike_at {
            let fault = world.dice.pick(&[Fault::Crash, Fault::Freeze]);
            world.strike(fault, leader, secs(6));
        }
        let (start, request) = (world.now, ControlRequest::LookUp(domain.host.clone()));
        let found = world.wait_on(secs(1), |world, then| world.control(entry, request, then))?;
        found.map_err(|problem| failure("Scenario", problem))?;
        if step >= strike_at {
            longest = longest.max(world.now - start);
        }
        world.run_for(ms(50));
    }
    // A check of the clock can take this long to pass over a silent zone.
    super::measure_ms(world, "to look up a busy name", longest, ms(300))
}

/// The name's leader is heard late, after the domain has moved.
fn late_answer(world: &mut World, domain: &Domain, [first, next]: &[ServiceId; 2]) -> Script {
    let leader = domain.leader(world)?;
    let entry = other_than(world, &[leader]);
    let (from, to) = ([leader].into(), [entry].into());
    world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, secs(1));
    domain.visit(world, entry);
    world.run_for(ms(50));
    domain.bind(world, Some(leader), next)?;
    domain.call(world, entry, CallDraft::plain(first));
    Ok(())
}

/// A pause hides the end of a name lease, but of no route lease.
fn short_pause(world: &mut World, domain: &Domain, services: &[ServiceId; 2]) -> Script {
    let entry = world.dice.pick(world.map.replicas(world.shard_of(&services[0])));
    move_during_pause(world, domain, services, entry, NAME_LEASE - ms(500))
}

/// A pause hides a whole name lease, and calls wait at their entry until that learns of it.
fn long_pause(world: &mut World, domain: &Domain, services: &[ServiceId; 2]) -> Script {
    let replicas = world.map.replicas(world.shard_of(&services[0]));
    let entry = world.nodes().find(|it| !replicas.contains(it)).unwrap_or(replicas[0]);
    move_during_pause(world, domain, services, entry, ms(200))
}

fn move_during_pause(
    world: &mut World,
    domain: &Domain,
    [first, next]: &[ServiceId; 2],
    entry: NodeId,
    from: Duration,
) -> Script {
    domain.visit(world, entry);
    world.after(from, move |world| {
        let span = NAME_LEASE + ms(500) - from;
        world.strike(Fault::HiddenPause, entry, span);
        let (from, to) = (world.nodes().collect(), [entry].into());
        world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, span + ms(20));
    });
    world.run_for(ms(50));
    let other = other_than(world, &[entry]);
    domain.bind(world, Some(other), next)?;
    for bytes in [0, 100_000] {
        domain.call(
            world,
            entry,
            CallDraft { body: vec![0; bytes].into(), ..CallDraft::plain(first) },
        );
    }
    domain.visit(world, entry);
    Ok(())
}

/// Every peer restarts during the pause, so none can tell how long that was. The name lease outlasts the route lease.
fn new_peers(world: &mut World, domain: &Domain, [first, next]: &[ServiceId; 2]) -> Script {
    let (entry, span) = (other_than(world, &[]), secs(15));
    domain.visit(world, entry);
    world.run_for(ms(200));
    let thaw_at = world.now + span;
    world.strike(Fault::HiddenPause, entry, span);
    let (from, to) = (world.nodes().collect(), [entry].into());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, span);
    let other = other_than(world, &[entry]);
    domain.bind(world, Some(other), next)?;
    world.nodes().filter(|it| *it != entry).for_each(|peer| world.stop(peer, ms(100)));
    world.run_for(thaw_at - world.now);
    for _ in 0..40 {
        domain.call(world, entry, CallDraft::plain(first));
        world.run_for(NAME_LEASE / 40);
    }
    Ok(())
}

/// A new service gets the name of the deleted one as soon as it may.
fn deletion(world: &mut World, domain: &Domain, services: &[ServiceId; 2]) -> Script {
    let (service, end) = (&services[0], world.now + secs(10));
    let leader = leader_of(world, service)?;
    domain.keep_visiting(world, services, end - world.now);
    let delete = world.keyed_change(service.clone(), Change::Delete);
    domain.change(world, Some(leader), &delete, None)?;
    if world.dice.percent(30) {
        let delay = world.dice.between(ms(0), secs(6));
        world.after(delay, move |world| world.strike(Fault::Crash, leader, secs(1)));
        world.run_for(delay);
    }
    world.deploy(service, None)?;
    world.run_for(end - world.now);
    Ok(())
}

/// A binding is still on its way when its service is deleted.
fn late_binding(world: &mut World, domain: &Domain, services: &[ServiceId; 2]) -> Script {
    let leaders = [domain.leader(world)?, leader_of(world, &services[0])?];
    let entry = other_than(world, &leaders);
    let (from, to) = ([entry].into(), [leaders[0]].into());
    world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, secs(1));
    let binding = domain.binding(world, &services[0]);
    domain.expect(world, Some(&services[0]));
    world.control(entry, binding, Box::new(|_, _| {}));
    world.run_for(ms(100));
    deletion(world, domain, services)
}

fn faults(world: &mut World, domain: &Domain, services: &[ServiceId; 2]) -> Script {
    for service in [Some(&services[1]), None, Some(&services[0])] {
        let end = world.now + 2 * NAME_LEASE;
        domain.keep_visiting(world, services, end - world.now);
        let victims = [domain.leader(world)?, other_than(world, &[])];
        let faults = [Fault::Crash, Fault::PowerLoss, Fault::Freeze, Fault::HiddenPause];
        let (victim, fault) = (world.dice.pick(&victims), world.dice.pick(&faults));
        let [delay, span] = [ms(1), ms(100)].map(|least| world.dice.scale(least, secs(5)));
        world.after(ms(500) + delay, move |world| world.strike(fault, victim, span));
        world.run_for(ms(500));
        match service {
            Some(service) => domain.bind(world, None, service)?,
            None => domain.unbind(world, &services[1])?,
        }
        world.up_nodes().into_iter().for_each(|node| domain.visit(world, node));
        world.run_for(end - world.now);
        settle(world)?;
    }
    Ok(())
}

/// The tenant is deleted, and its name's next owner deploys the same service as soon as it may.
fn next_owner(world: &mut World, domain: &Domain, services: &[ServiceId; 2]) -> Script {
    let (service, end) = (&services[0], world.now + secs(8));
    let (tenant, state, key) =
        (service.tenant.clone(), TenantState::Deleting, Some(world.new_key()));
    world.nodes().for_each(|node| domain.visit(world, node));
    let order = ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key });
    domain.change(world, None, &order, None)?;
    await_free_name(world, &service.tenant)?;
    world.deploy(service, None)?;
    pass_on(world, service);
    world.nodes().for_each(|node| domain.call(world, node, CallDraft::plain(service)));
    world.run_for(end - world.now);
    Ok(())
}

fn leader_of(world: &mut World, service: &ServiceId) -> Script<NodeId> {
    world.wait_for("a leader", RECOVERY, |world| world.leader_of(world.shard_of(service)))
}

fn other_than(world: &mut World, nodes: &[NodeId]) -> NodeId {
    let others: Vec<_> = world.nodes().filter(|it| !nodes.contains(it)).collect();
    world.dice.pick(&others)
}

#[cfg(test)]
mod tests {
    use torpor_core::control::ControlReply;
    use torpor_core::names::LOOKUPS_MAX;
    use torpor_state::map::Hash;

    use super::*;
    use crate::dice::Dice;
    use crate::setup::Setup;

    fn with_a_domain() -> (World, Domain, ServiceId) {
        let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let service = add_tenant(&mut world, "t", 1).unwrap().remove(0);
        let domain = Domain::new(&mut world);
        domain.bind(&mut world, None, &service).unwrap();
        (world, domain, service)
    }

    fn look_up(world: &mut World, entry: NodeId, domain: &Domain) -> Option<ServiceId> {
        let request = ControlRequest::LookUp(domain.host.clone());
        match world.wait_on(secs(1), |world, then| world.control(entry, request, then)).unwrap() {
            Ok(ControlReply::Name(lease)) => lease.row.service,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn invented_names_of_a_silent_leader_leave_room_for_a_dormant_domain() {
        let (mut world, domain, service) = with_a_domain();
        let leader = domain.leader(&mut world).unwrap();
        let leaders = world.map.shards.iter().filter_map(|it| world.leader_of(it.group));
        let silent = leaders.filter(|it| *it != leader).max().unwrap();
        let entry = other_than(&mut world, &[leader, silent]);
        let (from, to) = ([silent].into(), [entry].into());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: true }, secs(5));
        let mut invented = 0;
        while invented < 2 * LOOKUPS_MAX {
            let other = Domain::new(&mut world);
            if other.leader(&mut world).unwrap() == silent {
                world.control(entry, ControlRequest::LookUp(other.host), Box::new(|_, _| {}));
                invented += 1;
            }
        }
        assert_eq!(look_up(&mut world, entry, &domain), Some(service));
    }

    #[test]
    fn a_binding_that_needed_a_proof_is_not_made_again_once_it_needs_none() {
        use torpor_core::control::DomainRequest;
        let (mut world, _, first) = with_a_domain();
        let (domain, key) = (Domain::new(&mut world), Some(world.new_key()));
        let add = |world: &mut World, is_proven| {
            let (service, host, key) = (first.clone(), domain.host.clone(), key.clone());
            let bind = DomainRequest::Bind {
                service,
                host,
                is_proven,
                takes_over: true,
                key,
                author: Default::default(),
            };
            world.ask(None, &ControlRequest::Domain(bind)).unwrap().err().map(|it| it.code)
        };
        let answers = [false, true].map(|is_proven| add(&mut world, is_proven));
        assert_eq!(answers, [Some(torpor_model::Code::DomainUnproven), None]);
        let next = add_tenant(&mut world, "t", 1).unwrap().remove(0);
        domain.bind(&mut world, None, &next).unwrap();
        world.run_for(secs(20));
        assert_eq!(add(&mut world, false), None);
        assert_eq!(look_up(&mut world, NodeId(1), &domain), Some(next));
    }

    #[test]
    fn a_domain_moves_with_its_shard() {
        let (mut world, domain, service) = with_a_domain();
        let shard = |world: &World| world.map.shard_of(Hash::of_host(&domain.host));
        let (before, leader) = (shard(&world), domain.leader(&mut world).unwrap());
        world.ask(None, &crate::churn::drain(leader)).unwrap().unwrap();
        let entry = other_than(&mut world, &[leader]);
        let moved = world.wait_for("the move", secs(300), |world| {
            assert_eq!(look_up(world, entry, &domain).as_ref(), Some(&service));
            (shard(world) != before).then_some(())
        });
        moved.unwrap();
        world.run_for(2 * NAME_LEASE);
        assert_eq!(look_up(&mut world, entry, &domain), Some(service));
    }
}
