//! Changes are held up at their entry, or on their way, while their token is revoked or rotated.
//!
//! Right after the acknowledgment the operator changes the service too. Any higher generation is
//! then of a change that was made with a void token.

use std::cell::RefCell;
use std::rc::Rc;

use torpor_core::control::{Bearer, ControlReply, ControlRequest, token_leases_end_after};
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::tenant::TokenId;
use torpor_model::{Digest, Generation, ServiceId};
use torpor_state::TenantAction;
use torpor_state::map::NodeId;

use super::prepare;
use crate::clients::act;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::world::{Script, World, failure};

const ROUNDS: u64 = 4;

pub fn play(world: &mut World) -> Script {
    let services = prepare(world)?;
    for serial in 0..ROUNDS {
        let service = world.dice.pick(&services);
        let bearers = [(3, add_token(world, &service, serial)?), (1, Bearer::Operator { serial })];
        let bearer = world.dice.weighted(&bearers);
        race(world, &service, bearer, false)?;
    }
    // The entry cannot tell that its token lease has ended.
    let service = world.dice.pick(&services);
    let bearer = add_token(world, &service, ROUNDS)?;
    race(world, &service, bearer, true)
}

fn add_token(world: &mut World, service: &ServiceId, serial: u64) -> Script<Bearer> {
    let (tenant, token) = (service.tenant.clone(), Digest::of(&serial.to_le_bytes()));
    let add = TenantAction::AddToken { token, label: String::new(), unix_ms: 0 };
    world.ask(None, &act(tenant.clone(), add))?.map_err(|it| failure("NoProgress", it))?;
    Ok(Bearer::Tenant { tenant, token })
}

fn race(world: &mut World, service: &ServiceId, bearer: Bearer, pauses: bool) -> Script {
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", secs(5), |world| world.leader_of(shard))?;
    let others: Vec<_> = world.nodes().filter(|node| *node != leader).collect();
    let entry = world.dice.pick(&others);
    let made = Rc::new(RefCell::new(Vec::new()));
    let change = |world: &mut World| {
        let to = world.clients.acknowledged[service];
        let (request, made) =
            (world.keyed_change(service.clone(), Change::Rollback { to }), made.clone());
        let then = move |_: &mut World, result| {
            if let Ok(ControlReply::Acknowledged(generation)) = result {
                made.borrow_mut().push(generation);
            }
        };
        world.control_as(Some(bearer.clone()), entry, request, Box::new(then));
    };
    change(world);
    world.wait_for_answers()?;
    if made.borrow().is_empty() {
        return Err(failure("WrongToken", format_args!("{bearer:?} is good, and changed nothing")));
    }

    let (span, holds) = (world.dice.scale(ms(300), secs(9)), world.dice.percent(70));
    let (from, to) = ([entry].into(), [leader].into());
    let lane = world.dice.pick(&[None, Some(Lane::Log)]);
    world.raise(Barrier { from, to, both_ways: false, lane, holds }, span);
    (0..4).for_each(|_| change(world));
    let lead_in = world.dice.between(ms(0), ms(100));
    world.run_for(lead_in);
    if pauses {
        world.strike(Fault::HiddenPause, entry, span);
    }
    void(world, leader, &bearer)?;
    let last = change_as_operator(world, leader, service)?;
    world.run_for(span);
    world.wait_for_answers()?;
    match change_as_operator(world, leader, service)? {
        next if next == last.next() => Ok(()),
        next => {
            Err(failure("VoidToken", format_args!("{bearer:?} acted between {last} and {next}")))
        }
    }
}

fn void(world: &mut World, entry: NodeId, bearer: &Bearer) -> Script {
    match bearer.clone() {
        Bearer::Tenant { tenant, token } => {
            let revoke = TenantAction::RevokeToken { id: TokenId::of(token), unix_ms: 0 };
            // It is not found if an earlier attempt took effect.
            world.ask(Some(entry), &act(tenant, revoke)).map(drop)
        }
        Bearer::Operator { serial } => {
            for node in world.nodes() {
                _ = world.ask(Some(node), &ControlRequest::OperatorToken { serial: serial + 1 })?;
            }
            world.run_for(token_leases_end_after());
            Ok(())
        }
    }
}

fn change_as_operator(world: &mut World, entry: NodeId, service: &ServiceId) -> Script<Generation> {
    let to = world.clients.acknowledged[service];
    let request = world.keyed_change(service.clone(), Change::Rollback { to });
    match world.ask(Some(entry), &request)? {
        Ok(ControlReply::Acknowledged(made)) => Ok(made.generation),
        other => Err(failure("NoProgress", format_args!("{request:?} got {other:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use torpor_core::control::ControlRequest;
    use torpor_model::{Code, Digest, Name};
    use torpor_state::TokenTerms;
    use torpor_state::map::NodeId;

    use crate::dice::{Dice, secs};
    use crate::setup::Setup;
    use crate::world::World;
    use crate::{Plan, Scenario, scenarios};

    #[test]
    fn a_token_that_expires_during_a_request_changes_nothing() {
        use super::{Barrier, Bearer, TenantAction, act};
        let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let (tenant, token): (Name, _) = ("t".parse().unwrap(), Digest::of(b""));
        let terms = TokenTerms { scopes: None, lasts: Some(secs(3)) };
        let unix_ms = world.machines[NodeId(1)].clock.unix_ms(world.now);
        let add = TenantAction::AddLimitedToken { token, label: String::new(), terms, unix_ms };
        world.ask(None, &act(tenant.clone(), add)).unwrap().unwrap();
        let refusal = |world: &mut World| {
            let bearer = Some(Bearer::Tenant { tenant: tenant.clone(), token });
            let put = act(tenant.clone(), TenantAction::Put { quotas: <_>::default(), unix_ms });
            let result =
                world.wait_on(secs(20), |it, then| it.control_as(bearer, NodeId(1), put, then));
            result.unwrap().err().map(|problem| problem.code)
        };
        assert_eq!(refusal(&mut world), None);
        let (from, to) = ([NodeId(1)].into(), world.nodes().collect());
        world.raise(Barrier { from, to, both_ways: true, lane: None, holds: true }, secs(4));
        assert_eq!(refusal(&mut world), Some(Code::Unauthorized));
    }

    #[test]
    fn no_single_clock_revives_a_token_or_ends_it() {
        use super::{TenantAction, act};
        let errors = [1, 2, 3].into_iter().flat_map(|it| [(it, -600_000), (it, 600_000)]);
        for ((node, error_ms), mut is_one_down) in errors.flat_map(|it| [(it, false), (it, true)]) {
            let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
            world.nodes().for_each(|node| world.start(node));
            world.wait_until_ready().unwrap();
            let (tenant, token): (Name, _) = ("t".parse().unwrap(), Digest::of(b""));
            let terms = TokenTerms { scopes: None, lasts: Some(secs(10)) };
            let unix_ms = world.machines[NodeId(node)].clock.unix_ms(world.now);
            let add = TenantAction::AddLimitedToken { token, label: String::new(), terms, unix_ms };
            world.ask(None, &act(tenant.clone(), add)).unwrap().unwrap();
            world.machines[NodeId(node)].clock.set_wall_error(error_ms);
            let check = ControlRequest::CheckToken { tenant, token };
            let refusals = [4, 8].map(|seconds| {
                world.run_for(secs(seconds));
                if is_one_down {
                    world.stop(NodeId(node % 3 + 1), secs(600));
                    world.run_for(secs(3));
                    is_one_down = false;
                }
                world.ask(Some(NodeId(node)), &check).unwrap().err().map(|it| it.code)
            });
            assert_eq!(refusals, [None, Some(Code::Unauthorized)], "n{node}, {error_ms} ms");
        }
    }

    #[test]
    fn invented_tokens_leave_room_for_others_while_their_shards_are_down() {
        let plan = Plan { scenario: Scenario::RevokedToken, nodes: Some(3), ..Plan::default() };
        let mut dice = Dice::new(plan.seed);
        let mut world = World::new(plan, scenarios::setup(&plan, &mut dice), dice, None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        [2, 3].into_iter().for_each(|node| world.stop(NodeId(node), secs(600)));
        world.run_for(secs(10));

        for number in 0..2000 {
            let (tenant, token) = (format!("t{number}").parse().unwrap(), Digest::of(b""));
            world.control(
                NodeId(1),
                ControlRequest::CheckToken { tenant, token },
                Box::new(|_, _| {}),
            );
        }
        world.run_for(secs(1));
        let status = world.wait_on(secs(1), |world, then| {
            world.control(NodeId(1), ControlRequest::Cluster, then)
        });
        status.unwrap().unwrap();
    }
}
