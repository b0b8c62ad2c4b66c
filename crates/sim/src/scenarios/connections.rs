//! Guests' TCP connections: to a server that is slow to accept or to read while their call is given up, and to
//! an address that only another call has looked up.

use torpor_core::config::LEASE;
use torpor_model::ServiceId;
use torpor_state::map::NodeId;

use super::load::add_tenant;
use super::streams::{BACKLOG, EVENTS, draft, give_uploads_up, lose_holders, settle};
use super::{measure, succeeded};
use crate::clients::CallDraft;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::streams::{Behaviour, Writing};
use crate::world::{Script, World};

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    world.clients.errands.granted_percent = 100;
    let service = add_tenant(world, "app", 1)?.remove(0);
    world.nodes().try_for_each(|node| world.call_until_success(node, &service))?;
    give_uploads_up(world, &service, Behaviour::Connects(EVENTS))?;
    give_uploads_up(world, &service, Behaviour::Connects(BACKLOG))?;
    dial_what_another_looked_up(world, &service)?;
    give_up_while_dialling(world, &service)?;
    write_after_pause(world, &service)
}

/// Guests write again after a pause that their holder's clock has missed, and in which their calls have failed.
fn write_after_pause(world: &mut World, service: &ServiceId) -> Script {
    let replicas = world.map.replicas(world.shard_of(service)).to_vec();
    let entry = world.nodes().find(|it| !replicas.contains(it)).expect("the cluster is large");
    world.call_until_success(entry, service)?;
    let talker = Behaviour::Connects(Writing { pause: ms(300), ..EVENTS });
    let open = [(); 12].map(|()| {
        world.run_for(ms(25));
        (world.open_stream(entry, draft(service, talker.clone())), entry)
    });
    let lead_in = world.dice.between(secs(1), secs(2));
    world.run_for(lead_in);
    let holder = world.wait_for("a guest", LEASE, |it| it.holder_of_stream(open[0].0))?;
    world.strike(Fault::HiddenPause, holder, 2 * LEASE);
    let (from, to) = (world.nodes().collect(), [holder].into());
    world.raise(
        Barrier { from, to, both_ways: false, lane: None, holds: true },
        2 * LEASE + ms(300),
    );
    settle(world, open.into())
}

fn dial(world: &mut World, entry: NodeId, service: &ServiceId, host: &str) -> u64 {
    let target = format!("/sleep/{}/connect/{host}", (2 * LEASE + ms(500)).as_millis());
    world.call(entry, CallDraft { target, ..CallDraft::plain(service) }, Box::new(|_, _| {})).0
}

/// Each guest checks that it is denied.
fn dial_what_another_looked_up(world: &mut World, service: &ServiceId) -> Script {
    let holder = world.dice.pick(world.map.replicas(world.shard_of(service)));
    let first = world.open_stream(holder, draft(service, Behaviour::Connects(EVENTS)));
    world.run_for(secs(1));
    dial(world, holder, service, world.closed_host());
    settle(world, vec![(first, holder)])
}

/// The server would accept only after the client has been told of the failure.
fn give_up_while_dialling(world: &mut World, service: &ServiceId) -> Script {
    let replicas = world.map.replicas(world.shard_of(service)).to_vec();
    let entry = world.nodes().find(|it| !replicas.contains(it)).expect("the cluster is large");
    let least = LEASE + ms(200);
    world.clients.host_calls.connect_time = Some(world.dice.between(least, least + secs(1)));
    let call = dial(world, entry, service, world.granted_host());
    world.run_for(ms(50));
    lose_holders(world, entry, &replicas);
    world.run_for(3 * LEASE);
    world.clients.host_calls.connect_time = None;
    let successes = super::calls(world).filter(|it| it.id == call && succeeded(it)).count();
    measure(world, "calls that outlasted their link", successes as u64, 0)
}
