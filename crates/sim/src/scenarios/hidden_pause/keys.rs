//! Calls with keys reach a node that has missed a change. It can reach their ledgers before it hears of its pause.

use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::config::LEASE;
use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::tenant::{Quota, TenantState};
use torpor_model::{Code, ServiceId};
use torpor_state::map::NodeId;

use super::{GUESTS, any_replica, call, pause, roll_out, to};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::network::Barrier;
use crate::scenarios::{calls, succeeded};
use crate::world::{Script, World, failure};

const PAUSE: Duration = secs(8);

/// The keys are new, and must get nothing of the generation that was replaced.
pub fn stale_claims(world: &mut World, service: &ServiceId) -> Script {
    let node = any_replica(world, service);
    world.call_until_success(node, service)?;
    let drafts =
        [keyed(world, service, "/echo"), keyed(world, service, "/sleep/300/data")].concat();
    send_at_thaw(world, node, &drafts, |world| roll_out(world, service, node))?;
    world.run_for(2 * LEASE);
    let other = other_than(world, node);
    drafts.into_iter().for_each(|draft| call(world, other, draft));
    Ok(())
}

/// The keys have outcomes, and their tenant has been suspended.
pub fn stale_replays(world: &mut World, service: &ServiceId) -> Script {
    let (node, drafts) = (any_replica(world, service), keyed(world, service, "/echo"));
    drafts.iter().for_each(|draft| call(world, node, draft.clone()));
    world.wait_for_answers()?;
    let order = |world: &mut World, state| {
        let (tenant, key) = (service.tenant.clone(), Some(world.new_key()));
        let order = ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key });
        let entry = other_than(world, node);
        world.ask(Some(entry), &order)?.map(drop).map_err(|it| failure("NoProgress", it))
    };
    send_at_thaw(world, node, &drafts, |world| order(world, TenantState::Suspended))?;
    let sent = world.now;
    world.wait_for_answers()?;
    if let Some(call) = calls(world).find(|it| it.start >= sent && succeeded(it)) {
        return Err(failure("StaleStanding", format_args!("suspended, and yet {call:?}")));
    }
    order(world, TenantState::Active)
}

/// The node has used up its share of a quota that has been lifted.
pub fn lifted_quota(world: &mut World, service: &ServiceId) -> Script {
    let node = any_replica(world, service);
    let limit = |world: &mut World, calls| {
        let entry = Some(other_than(world, node));
        world.set_quotas_at(entry, service.tenant.clone(), [(Quota::ConcurrentCalls, calls)].into())
    };
    limit(world, Some(1))?;
    for _ in 0..GUESTS {
        call(world, node, to(service, "/sleep/4000"));
        world.run_for(ms(100));
    }
    let drafts = [vec![CallDraft::plain(service); GUESTS], keyed(world, service, "/echo")].concat();
    send_at_thaw(world, node, &drafts, |world| limit(world, None))?;
    let sent = world.now;
    world.run_for(2 * LEASE);
    let other = other_than(world, node);
    drafts.into_iter().for_each(|draft| call(world, other, draft));
    world.wait_for_answers()?;
    let is_stale = |it: &&Call| {
        it.start >= sent && it.answer().is_some_and(|it| it.code == Some(Code::QuotaExceeded))
    };
    calls(world)
        .find(is_stale)
        .map_or(Ok(()), |it| Err(failure("StaleQuota", format_args!("{it:?}"))))
}

fn keyed(world: &mut World, service: &ServiceId, target: &str) -> Vec<CallDraft> {
    (0..GUESTS).map(|_| CallDraft { key: Some(world.new_key()), ..to(service, target) }).collect()
}

fn other_than(world: &World, node: NodeId) -> NodeId {
    world.nodes_apart_from(node).next().expect("there are several")
}

fn send_at_thaw(
    world: &mut World,
    node: NodeId,
    drafts: &[CallDraft],
    meanwhile: impl FnOnce(&mut World) -> Script,
) -> Script {
    let (thaw_at, deaf_for) = (world.now + PAUSE, PAUSE + world.dice.scale(ms(20), secs(1)));
    pause(world, node, PAUSE);
    let (from, to) = (world.nodes_apart_from(node).collect(), world.nodes_beside(node).collect());
    world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, deaf_for);
    meanwhile(world)?;
    world.run_for(thaw_at + ms(1) - world.now);
    drafts.iter().for_each(|draft| call(world, node, draft.clone()));
    Ok(())
}
