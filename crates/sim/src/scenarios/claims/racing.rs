//! Guests start before their keys are claimed. Only one run of a key may leave a trace, and none on a stale route.

use std::time::Duration;

use torpor_check::history::{Answer, Record};
use torpor_core::config::LEASE;
use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::{OutcomeKind, ServiceId};

use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::machine::Lag;
use crate::network::Barrier;
use crate::scenarios::{calls, forbid, measure, prepare, succeeded};
use crate::world::{Script, World, failure};

const PAUSE: Duration = secs(6);

pub fn play(world: &mut World) -> Script {
    (world.clients.errands.granted_percent, world.setup.workload.services) = (100, 1);
    world.setup.workload.keyed_percent = 0;
    let service = prepare(world)?.remove(0);
    duplicates(world, &service)?;
    stale_route(world, &service)
}

fn keyed(world: &mut World, service: &ServiceId, target: &str) -> CallDraft {
    CallDraft { key: Some(world.new_key()), target: target.into(), ..CallDraft::plain(service) }
}

/// Each key is sent to every node at once, while commits are slow enough for all its guests to start.
fn duplicates(world: &mut World, service: &ServiceId) -> Script {
    let nodes: Vec<_> = world.nodes().collect();
    nodes.iter().try_for_each(|node| world.call_until_success(*node, service))?;
    let (since, lag) = (world.now, Lag { by: ms(5), until: world.now + secs(10) });
    nodes.iter().for_each(|node| world.machines[*node].disk_lag = lag);
    let callee = format!("/sleep/500/call/{}/echo", service.service);
    let logging = ["/echo/logs", "/sleep/200/logs", "/sleep/200/after/logs"];
    let acting = [
        "/sleep/500/data",
        "/sleep/500/after/data",
        "/sleep/500/fetch/a.test",
        "/sleep/500/connect/a.test",
        &callee,
    ];
    for target in logging.into_iter().chain(acting) {
        let draft = keyed(world, service, target);
        nodes.iter().for_each(|node| _ = world.call(*node, draft.clone(), Box::new(|_, _| {})));
        world.run_for(secs(1));
    }
    // The audit judges the usage, once all is reported.
    world.run_for(secs(5));
    forbid(world, "a call failed", |call| {
        call.start >= since && call.key.is_some() && !succeeded(call)
    })?;
    let is_run = |it: &&Record| matches!(it, Record::Run(run) if run.start >= since);
    let (runs, keys) = (world.history.iter().filter(is_run).count(), logging.len() + acting.len());
    measure(world, "runs short of two for each key", (2 * keys).saturating_sub(runs) as u64, 0)?;
    let logs = ControlRequest::Logs {
        service: service.clone(),
        after: None,
        times: torpor_logs::Span::ALL,
        limit: 100,
        for_operator: true,
    };
    let Ok(ControlReply::Logs(page)) = world.ask(None, &logs)? else { unreachable!("it was logs") };
    measure(
        world,
        "log lines beside one for each key",
        page.items.len().abs_diff(logging.len()) as u64,
        0,
    )
}

/// A holder was paused with its clock, and hears nobody for a moment. Its ledgers hear it.
fn stale_route(world: &mut World, service: &ServiceId) -> Script {
    let holder = world.dice.pick(world.map.replicas(world.shard_of(service)));
    world.call_until_success(holder, service)?;
    let (others, thaw_at) = (world.nodes().filter(|it| *it != holder), world.now + PAUSE);
    let (from, to) = (others.collect(), [holder].into());
    world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, PAUSE + ms(100));
    world.strike(Fault::HiddenPause, holder, PAUSE);
    world.deploy(service, world.nodes().find(|it| *it != holder))?;
    world.run_for(thaw_at - world.now);
    for target in ["/echo", "/trap"].repeat(8) {
        let draft = keyed(world, service, target);
        world.call(holder, draft, Box::new(|_, _| {}));
    }
    world.run_for(LEASE * 3);
    let current = world.clients.acknowledged[service];
    let has_counted = |it: &Answer| {
        [OutcomeKind::Success, OutcomeKind::Failure].contains(&it.outcome)
            && it.generation.is_some_and(|ran| ran < current)
    };
    let stale = calls(world).find(|it| it.start >= thaw_at && it.answer().is_some_and(has_counted));
    if let Some(call) = stale {
        return Err(failure("StaleRunCounted", format_args!("{call:?}")));
    }
    world.wait_until_ready()
}
