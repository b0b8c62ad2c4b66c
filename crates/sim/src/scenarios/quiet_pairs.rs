//! Calls between nodes that have long sent each other nothing, and so hold only old stamps and hints.

use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_model::ServiceId;
use torpor_state::map::NodeId;

use super::{calls, forbid, measure_ms, prepare, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::world::{Script, World};

/// Just short of the age at which an entry greets first.
const QUIET: Duration = ms(7500);
/// The allowance for drift over this time hides a pause that outlasts a lease.
const LONG_QUIET: Duration = secs(160);
const SHORT_TIMEOUT: Duration = ms(150);

pub fn play(world: &mut World) -> Script {
    world.setup.workload.services = 1;
    let service = prepare(world)?.remove(0);
    let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
    let entries: Vec<_> = world.nodes().filter(|it| !replicas.contains(it)).collect();
    let call_from_all = |world: &mut World, draft: &dyn Fn(&mut World) -> CallDraft| {
        for &entry in &entries {
            let draft = draft(world);
            world.call(entry, draft, Box::new(|_, _| {}));
        }
        world.wait_for_answers()
    };
    let to = |target: &str| CallDraft { target: target.into(), ..CallDraft::plain(&service) };
    // The second round finds every replica known, and so goes to the service's home.
    (0..2).try_for_each(|_| call_from_all(world, &|_| to("/echo")))?;
    forbid(world, "an opening call failed", |call| !succeeded(call))?;
    let home = world.observer.dispatches.last().expect("they were forwarded").holder;

    let usual = std::mem::replace(&mut world.setup.workload.timeout, SHORT_TIMEOUT);
    world.deploy(&service, Some(home))?;
    // A wake can take longer than that timeout.
    world.setup.evicted_percent = 0;
    call_from_all(world, &|_| to("/sleep/5"))?;
    let woken_at = world.now;
    world.run_for(QUIET);
    call_from_all(world, &|world| CallDraft { key: Some(world.new_key()), ..to("/sleep/5/data") })?;
    world.setup.workload.timeout = usual;
    world.deploy(&service, Some(home))?;
    for target in ["/sleep/5/data", "/sleep/4500"] {
        world.run_for(QUIET);
        call_from_all(world, &|_| to(target))?;
    }
    forbid(world, "a call failed", |call| call.start > woken_at && !succeeded(call))?;

    // No pool mate has anything to report.
    let (from, only) = (entries.iter().copied().collect(), [home].into());
    world.raise(Barrier { from, to: only, both_ways: true, lane: None, holds: true }, secs(3));
    let cut_at = world.now;
    for _ in 0..20 {
        entries.iter().for_each(|it| _ = world.call(*it, to("/echo"), Box::new(|_, _| {})));
        world.run_for(ms(100));
    }
    world.wait_for_answers()?;
    let last_lost = calls(world).filter(|it| !succeeded(it)).map(|it| it.start).max();
    let noticed_after = last_lost.map_or(Duration::ZERO, |start| start - cut_at);
    measure_ms(world, "until a cut-off holder gets its last call", noticed_after, ms(250))?;
    world.run_for(LEASE);
    call_from_all(world, &|_| to("/echo"))?;

    hide_pause(world, &service, home, &entries)
}

/// The holder's lease ends in a pause that no quiet entry can show it, and it hears nobody else.
fn hide_pause(
    world: &mut World,
    service: &ServiceId,
    holder: NodeId,
    entries: &[NodeId],
) -> Script {
    world.run_for(LONG_QUIET);
    let (span, start) = (world.dice.between(ms(3500), secs(4)), world.now);
    world.strike(Fault::HiddenPause, holder, span);
    let entry = world.dice.pick(entries);
    let (from, to) = ([holder].into(), world.nodes().filter(|it| *it != entry).collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, span + secs(1));
    let replicas = world.map.replicas(world.shard_of(service));
    let others: Vec<_> = replicas.iter().copied().filter(|it| *it != holder).collect();
    world.deploy(service, Some(others[0]))?;
    world.run_for(start + span - world.now);
    let (from, to) = ([entry].into(), others.into_iter().collect());
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(1));
    for _ in 0..10 {
        world.call(entry, CallDraft::plain(service), Box::new(|_, _| {}));
        world.run_for(ms(20));
    }
    world.wait_for_answers()
}
