//! Nodes that are stopped, drained or removed, and the calls that they must wait for.

use std::time::Duration;

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_model::{Code, Instant, ServiceId};
use torpor_state::map::NodeId;

use super::far_faults::{WRITER, spread};
use super::{forbid, measure_ms, prepare, succeeded};
use crate::churn;
use crate::clients::{CallDraft, Stream};
use crate::clock::longest;
use crate::dice::{ms, secs};
use crate::hosts::WAKE_MAX;
use crate::restart::Restart;
use crate::world::{Script, World, failure};

/// All nodes are stopped one shortly after another. The last has long calls of each kind.
pub fn stop_all(world: &mut World) -> Script {
    world.clients.errands.granted_percent = 100;
    world.setup.workload.keyed_percent = 0;
    world.wait_until_ready()?;
    let services = world.name_services_of("app", 6);
    services.iter().try_for_each(|service| world.deploy(service, None))?;
    let mut nodes: Vec<NodeId> = world.nodes().collect();
    world.dice.shuffle(&mut nodes);
    let last = nodes[nodes.len() - 1];
    let is_far = |it: &&_| !world.map.replicas(world.shard_of(it)).contains(&last);
    let hot = services.iter().find(is_far).cloned();
    hot.iter().try_for_each(|hot| spread(world, hot, &[last], secs(1)))?;
    world.run_for(ms(500));

    let since = world.now;
    for service in &services {
        for key in [None, Some(world.new_key())] {
            let draft = CallDraft { key, target: WRITER.into(), ..CallDraft::plain(service) };
            world.call(last, draft, Box::new(|_, _| {}));
        }
    }
    world.run_for(ms(200));
    let (notice, timeout, downtime) = (secs(1), secs(30), secs(10));
    let gap = world.dice.pick(&[Duration::ZERO, ms(600)]) / nodes.len() as u32;
    for node in nodes {
        world.restart_gently(node, Restart { notice, timeout, downtime, changes_engine: false });
        world.run_for(gap);
    }
    // By now no node offers any shard, and a guest calls another service.
    world.run_for(ms(200));
    for (caller, callee) in services.iter().zip(services.iter().rev()) {
        // The caller outlives its callee's slowest wake.
        let life_ms = (ms(3000) + WAKE_MAX).as_millis();
        let target = format!("/sleep/{life_ms}/call/{}/sleep/2500", callee.service);
        world.call(last, CallDraft { target, ..CallDraft::plain(caller) }, Box::new(|_, _| {}));
    }
    world.wait_for_answers()?;
    forbid(world, "a call failed", |call| call.start >= since && !succeeded(call))?;
    world.run_for(downtime + secs(5));
    world.wait_until_ready()
}

/// A node is drained and then removed, with calls of each kind, while its clients do not notice.
pub fn drain_and_remove(world: &mut World) -> Script {
    world.setup.workload.services = 3;
    let services = prepare(world)?;
    let (hot, cold, steady) = (&services[0], &services[1], &services[2]);
    let node = world.dice.pick(world.map.clone().replicas(world.shard_of(cold)));
    let other = world.nodes().find(|it| *it != node).expect("there are several");
    let stream = world.stream(std::slice::from_ref(steady), "/sleep/1500", 4);
    // Only a call that meets the slowest wake needs nearly all of this.
    let timeout = longest(ms(1500) + WAKE_MAX) + ms(20);
    world.start_stream(Stream { entries: vec![node], timeout, ..stream }, secs(40));

    let until = call_long(world, node, cold, "/sleep/9000/data");
    world.ask(Some(other), &churn::drain(node))?.map_err(|it| failure("Scenario", it))?;
    while !is_drained(world, other, node)? {
        measure_ms(world, "that the drain outlasted its calls", world.now - until, secs(10))?;
        world.run_for(ms(250));
    }
    measure_ms(world, "that calls outlasted the drain", until - world.now, Duration::ZERO)?;

    spread(world, hot, &[node], secs(1))?;
    let forwarded = world.dice.pick(&["/sleep/3000/data", "/sleep/9000/data"]);
    let until = call_long(world, node, hot, "/sleep/6000/after/data")
        .max(call_long(world, node, cold, forwarded));
    world.run_for(ms(100));
    let ordered = world.now;
    world.ask(Some(other), &churn::remove(node))?.map_err(|it| failure("Scenario", it))?;
    world.wait_for("the removal", secs(15), |world| world.map.is_removed(node).then_some(()))?;
    measure_ms(world, "that calls outlasted the removal", until - world.now, Duration::ZERO)?;
    world.run_for(secs(3));
    forbid(world, "a call failed", |call| {
        let is_refused = call.answer().is_some_and(|it| it.code == Some(Code::RouteUnavailable));
        !(succeeded(call) || is_refused && call.start > ordered)
    })
}

/// Calls with a key and without. Returns until when their guests sleep, at the least.
fn call_long(world: &mut World, entry: NodeId, service: &ServiceId, target: &str) -> Instant {
    for key in [None, Some(world.new_key())] {
        let draft = CallDraft { key, target: target.into(), ..CallDraft::plain(service) };
        world.call(entry, draft, Box::new(|_, _| {}));
    }
    let sleep = target.split('/').nth(2).and_then(|it| it.parse().ok()).expect("it sleeps");
    world.now + ms(sleep) * 98 / 100
}

pub fn is_drained(world: &mut World, entry: NodeId, node: NodeId) -> Script<bool> {
    let Ok(ControlReply::Cluster(status)) = world.ask(Some(entry), &ControlRequest::Cluster)?
    else {
        return Ok(false);
    };
    let name = churn::member(node.0.into()).name;
    Ok(status.members.iter().any(|member| member.name == name && member.is_drained()))
}
