//! A recovery takes one of two pools back to before an order for a tenant was done.

use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_model::recovery::Refill;
use torpor_model::tenant::TenantState;
use torpor_state::map::{Hash, NodeId};

use super::{TENANT, await_free_name, expect_in_force, expect_no_rows, order};
use crate::clients::Stream;
use crate::dice::secs;
use crate::scenarios::load::{add_tenant, sent_in};
use crate::scenarios::recovery::{self, FOR_GOOD};
use crate::scenarios::succeeded;
use crate::world::{Script, World, failure};

pub fn play(world: &mut World) -> Script {
    let played = match world.plan.seed % 3 {
        0 => revive_in_own_pool(world),
        1 => undo_in_other_pool(world, TenantState::Deleting),
        _ => undo_in_other_pool(world, TenantState::Suspended),
    };
    // The checkers would miss what the deletion and the recovery have taken.
    world.history.clear();
    played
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
    let (began, stream) = (world.now, world.stream(&services, "/echo", 50));
    recover_from_first(world, &pool, |world| world.start_stream(stream, secs(10)))?;
    if let Some(call) = sent_in(world, &(began..world.now)).into_iter().find(succeeded) {
        return Err(failure("StaleStanding", format_args!("{state:?}, and yet {call:?}")));
    }
    expect_in_force(world, &services, state)?;
    if state == TenantState::Deleting {
        let freed = await_free_name(world, &services[0].tenant);
        expect_no_rows(world, &services).and(freed)?;
    }
    Ok(())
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
    recover_from_first(world, &pool, |_| {})?;
    world.run_for(secs(10));
    let after = world.now..world.now + secs(2);
    world.start_stream(world.stream(&kept, "/echo", 50), secs(1));
    world.run_for(secs(2));
    world.wait_for_answers()?;
    let calls = sent_in(world, &after);
    assert!(!calls.is_empty());
    let lost = calls.iter().find(|it| !succeeded(it));
    lost.map_or(Ok(()), |it| Err(failure("NextOwnerErased", format_args!("{it:?}"))))
}

pub(super) fn recover_from_first(
    world: &mut World,
    pool: &[NodeId],
    start_calls: impl FnOnce(&mut World),
) -> Script {
    pool[1..].iter().for_each(|node| world.stop(*node, FOR_GOOD));
    world.shunned.extend(&pool[1..]);
    world.start(pool[0]);
    world.run_for(secs(3));
    recovery::begin(world);
    start_calls(world);
    recovery::recover(world, Refill::Empty, None)?;
    world.wait_until_placed()?;
    world.run_for(secs(10));
    Ok(())
}
