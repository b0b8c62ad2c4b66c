//! Nodes that are stopped, drained or removed, and the calls that they must wait for.

use std::time::Duration;

use torpor_core::map::NodeId;

use super::far_faults::{WRITER, spread};
use super::{forbid, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::restart::Restart;
use crate::world::{Script, World};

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
        let target = format!("/sleep/3000/call/{}/sleep/2500", callee.service);
        world.call(last, CallDraft { target, ..CallDraft::plain(caller) }, Box::new(|_, _| {}));
    }
    world.wait_for_answers()?;
    forbid(world, "a call failed", |call| call.start >= since && !succeeded(call))?;
    world.run_for(downtime + secs(5));
    world.wait_until_ready()
}
