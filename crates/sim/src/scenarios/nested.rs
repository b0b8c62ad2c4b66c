//! Guests that call services: more of them than there are cells, and then under a frozen node.

use torpor_model::ServiceId;

use super::load::{add_tenant, offer, sent_in};
use super::{measure, succeeded};
use crate::audit::RECOVERY;
use crate::clients::Stream;
use crate::dice::secs;
use crate::faults::{Ambush, Fault, Moment};
use crate::world::{Script, World};

/// A lone tenant gets 57 of a node's 64 cells. A chain holds two of them for 50 ms.
const CHAINS_PER_SECOND_AND_NODE: u64 = 57 / 2 * 20;

/// Each caller holds a cell while it waits for a service that needs one too.
pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let callee = add_tenant(world, "app", 1)?.remove(0);
    world.clients.errands.granted_percent = 100;
    world.setup.workload.keyed_percent = 0;
    let callers = add_tenant(world, "app", 4)?;
    let capacity = CHAINS_PER_SECOND_AND_NODE * world.nodes().count().min(5) as u64;
    let target = format!("/sleep/1500/call/{}/sleep/50", callee.service);
    let stream = world.stream(&callers, &target, 3 * capacity);
    let span = offer(world, stream, secs(3));
    world.wait_for_answers()?;

    let inner: Vec<_> =
        sent_in(world, &span).into_iter().filter(|it| it.service == callee).collect();
    let finished = inner.iter().filter(|call| succeeded(call)).count() as u64;
    let refused = inner.len() as u64 - finished;
    measure(world, "callers that were admitted in vain", refused, inner.len() as u64 / 100)?;
    measure(
        world,
        "percent of capacity unused",
        100 - (finished * 100 / (3 * capacity)).min(100),
        30,
    )?;
    freeze_at_host_call(world, &callers)
}

/// The guest asks in time, but its node reads that only after the lease has ended.
fn freeze_at_host_call(world: &mut World, callers: &[ServiceId]) -> Script {
    let stream = world.stream(callers, "/sleep/9000/fetch/a.test", 20);
    world.start_stream(Stream { timeout: secs(10), ..stream }, secs(1));
    let (moment, span) = (Moment::GuestAsks, secs(5));
    world.faults.lay(Ambush { fault: Fault::Freeze, span, moment, after: false, node: None });
    world.wait_for("a host call", RECOVERY, |world| (!world.faults.lie_in_wait()).then_some(()))?;
    world.run_for(span);
    world.wait_until_ready()
}
