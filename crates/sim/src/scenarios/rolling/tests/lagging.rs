//! A replica that catches up gets no calls, as the answers to its asks wait behind what it has missed.

use torpor_core::wire::Lane;

use crate::audit::RECOVERY;
use crate::clients::Stream;
use crate::dice::{ms, secs};
use crate::machine::Lag;
use crate::scenarios::{forbid, prepare, succeeded};
use crate::world::{Script, World, failure};

pub fn play(world: &mut World) -> Script {
    let services = prepare(world)?;
    world.run_for(secs(3));
    let victim = world.dice.pick(&world.nodes().collect::<Vec<_>>());
    let others: Vec<_> = world.nodes().filter(|node| *node != victim).collect();
    // Each lease needs the first entry of its leader's term, so the victim must not lead when it stops.
    world.stop(victim, secs(3));
    world.run_for(secs(2));
    world.wait_until_ready()?;
    world.run_for(secs(3));
    world.stop(victim, secs(3));
    let keyed = Stream { keyed: true, entries: others, ..world.stream(&services, "/", 20) };
    world.start_stream(keyed, secs(2));
    world.run_for(ms(2900));
    let until = world.now + secs(8);
    world.network.lags.insert((victim, Lane::Log), Lag { by: secs(8), until });
    let has_lease = |world: &mut World| {
        world.status(victim)?.replicas.iter().any(|it| it.holds_route_lease).then_some(())
    };
    world.wait_for("its lease", RECOVERY, has_lease)?;
    let since = world.now;
    let stream = world.stream(&services, "/", 20);
    world.start_stream(Stream { keyed: true, ..stream }, secs(2));
    world.run_for(secs(4));
    if world.is_ready(victim) {
        return Err(failure("Scenario", "the replica is not behind"));
    }
    world.wait_until_ready()?;
    forbid(world, "a call failed", |call| call.start >= since && !succeeded(call))
}
