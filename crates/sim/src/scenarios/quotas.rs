//! A tenant whose calls move between nodes, flood them, and get a larger quota.

use std::time::Duration;

use torpor_core::map::NodeId;
use torpor_model::tenant::Quota;
use torpor_model::{Code, Instant, ServiceId};

use super::calls;
use super::load::add_tenant;
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::world::{Script, World, failure};

const QUOTA: u64 = 50;
const CALL: Duration = secs(2);
/// By then a node has given back what its calls held.
const GIVING_BACK: Duration = ms(350);

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "limited", 1)?.remove(0);
    let mut nodes: Vec<_> = world.nodes().collect();
    nodes.iter().try_for_each(|node| world.call_until_success(*node, &service))?;
    set_quota(world, &service, QUOTA)?;

    let start = world.now;
    for idle in [world.dice.scale(GIVING_BACK, secs(40)), GIVING_BACK, secs(30)] {
        world.dice.shuffle(&mut nodes);
        burst(world, &service, nodes[0], QUOTA - 2);
        burst(world, &service, nodes[1], 1);
        world.run_for(CALL + idle);
        let calls = world.dice.number(6..=QUOTA);
        burst(world, &service, nodes[1], calls);
        world.run_for(CALL + GIVING_BACK);
    }
    forbid_refusals(world, start, "below the quota")?;

    burst(world, &service, nodes[0], QUOTA + 10);
    world.run_for(ms(100));
    set_quota(world, &service, 2 * QUOTA)?;
    let start = world.now;
    burst(world, &service, nodes[0], 10);
    world.run_for(CALL + GIVING_BACK);
    forbid_refusals(world, start, "after a raise")
}

fn set_quota(world: &mut World, service: &ServiceId, calls: u64) -> Script {
    world.set_quotas(service.tenant.clone(), [(Quota::ConcurrentCalls, Some(calls))].into())
}

fn burst(world: &mut World, service: &ServiceId, entry: NodeId, calls: u64) {
    let target = format!("/sleep/{}", CALL.as_millis());
    for _ in 0..calls {
        let draft = CallDraft { target: target.clone(), ..CallDraft::plain(service) };
        world.call(entry, draft, Box::new(|_, _| {}));
    }
}

fn forbid_refusals(world: &World, since: Instant, when: &str) -> Script {
    let is_refused = |code| code == Some(Code::QuotaExceeded);
    let mut later = calls(world).filter(|call| call.start >= since);
    match later.find(|call| call.answer().is_some_and(|answer| is_refused(answer.code))) {
        Some(call) => Err(failure("WrongQuota", format_args!("refused {when}: {call:?}"))),
        None => Ok(()),
    }
}
