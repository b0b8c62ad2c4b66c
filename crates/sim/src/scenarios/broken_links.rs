//! The link between two replicas fails in one way after another, while both reach all other nodes.

use std::time::Duration;

use torpor_check::history::Call;
use torpor_core::config::Bounds;
use torpor_core::event::Event;
use torpor_core::wire::Lane;
use torpor_model::{Instant, ServiceId};
use torpor_state::map::NodeId;

use super::load::add_tenant;
use super::{calls, hot};
use crate::audit::RECOVERY;
use crate::clients::Stream;
use crate::dice::{ms, secs};
use crate::faults::Loss;
use crate::network::Barrier;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

/// Two seconds until the link is given up, and as long until the calls' guests can act no more.
const CALLS_END_WITHIN: Duration = ms(5500);
const LOSS_SHOWS_WITHIN: Duration = secs(10);

/// It has one cell, and so gives most of its calls to other replicas.
const SMALL: NodeId = NodeId(1);

struct Link {
    entry: NodeId,
    peer: NodeId,
}

pub fn setup(mut calm: Setup) -> Setup {
    calm.bounds[0] = Bounds::new(1, 1);
    hot::without(calm)
}

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "app", 1)?.remove(0);
    world.audit_channels_of(service.clone());
    let mut plots = [silences_nobody, breaks_twice, loses_only_its_calls, loses_packets];
    world.dice.shuffle(&mut plots);
    for plot in plots {
        let link = plot(world, &service)?;
        world.lift_all();
        world.wait_for_answers()?;
        world.wait_for("the link", secs(30), |it| (!link.is_reported(it)).then_some(()))?;
        world.run_for(secs(40));
    }
    Ok(())
}

impl Link {
    fn cut(&self, world: &mut World, lane: Option<Lane>, holds: bool, span: Duration) {
        let (from, to) = ([self.entry].into(), [self.peer].into());
        world.break_links(Barrier { from, to, both_ways: true, lane, holds }, span);
    }

    fn is_reported(&self, world: &World) -> bool {
        [self.entry, self.peer].iter().any(|end| {
            let process = world.machines[*end].process.as_ref().expect("no node stops");
            process.node.cluster_status().members.iter().any(|it| !it.unreached.is_empty())
        })
    }

    /// One that calls take, and would for `span`.
    fn with_calls(world: &mut World, service: &ServiceId, span: Duration) -> Script<Link> {
        let stream = world.stream(std::slice::from_ref(service), "/sleep/50", 100);
        let before = world.observer.dispatches.len();
        let stream = Stream { entries: vec![SMALL], timeout: secs(20), ..stream };
        world.start_stream(stream, span + secs(1));
        world.run_for(secs(1));
        let mut holders = world.observer.dispatches[before..].iter().map(|it| it.holder);
        let peer = holders.rfind(|it| *it != SMALL);
        peer.map(|peer| Link { entry: SMALL, peer }).ok_or(failure("Scenario", "no call left"))
    }
}

fn none_hangs(world: &World, since: Instant) -> Script {
    let is_slow = |call: &&Call| call.start >= since && call.end - call.start > CALLS_END_WITHIN;
    let slow = calls(world).find(is_slow);
    slow.map_or(Ok(()), |call| Err(failure("HeldByLink", format_args!("{call:?}"))))
}

/// A firewall may also refuse connections, as if the process had ended.
fn silences_nobody(world: &mut World, service: &ServiceId) -> Script<Link> {
    const PUBLISHES: usize = 10;
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", RECOVERY, |it| it.leader_of(shard))?;
    let entry = world.nodes_apart_from(leader).next().expect("there are several");
    let link = Link { entry, peer: leader };
    let channel = world.any_channel();
    let early = world.open_socket(link.entry, service.clone(), channel.clone());
    world.run_for(secs(1));
    link.cut(world, None, false, secs(30));
    world.run_for(secs(5));
    let late = world.open_socket(link.entry, service.clone(), channel.clone());
    world.run_for(secs(1));
    world.tell(link.peer, Event::PeerGone { peer: link.entry });
    let before = world.deliveries();
    for _ in 0..PUBLISHES {
        world.publish_as_owner(link.peer, service.clone(), channel.clone());
        world.run_for(ms(500));
    }
    let got = world.deliveries() - before;
    [early, late].into_iter().flatten().for_each(|socket| world.hang_up_socket(socket));
    match got == 2 * PUBLISHES {
        true => Ok(link),
        false => Err(failure("SilencedByLink", format_args!("two sockets got {got} in all"))),
    }
}

fn breaks_twice(world: &mut World, service: &ServiceId) -> Script<Link> {
    let (since, link) = (world.now, Link::with_calls(world, service, secs(8))?);
    link.cut(world, None, false, secs(4));
    let moment = world.dice.between(ms(110), ms(200));
    world.run_for(secs(4) + moment);
    link.cut(world, None, true, secs(30));
    world.run_for(secs(25));
    none_hangs(world, since).map(|()| link)
}

/// Its connection for calls dies alone, as behind one bad path of a bonded link.
fn loses_only_its_calls(world: &mut World, service: &ServiceId) -> Script<Link> {
    let (since, link) = (world.now, Link::with_calls(world, service, secs(8))?);
    link.cut(world, Some(Lane::Calls), true, secs(30));
    world.run_for(secs(25));
    none_hangs(world, since).map(|()| link)
}

fn loses_packets(world: &mut World, service: &ServiceId) -> Script<Link> {
    let span = 3 * LOSS_SHOWS_WITHIN;
    let (link, since) = (Link::with_calls(world, service, span)?, world.now);
    let loss = Loss { percent: 30, until: since + span };
    world.network.lossy_links.insert([link.entry, link.peer].into(), loss);
    world.run_for(LOSS_SHOWS_WITHIN);
    if !link.is_reported(world) {
        return Err(failure("HeldByLink", "no node reports the link that loses packets"));
    }
    let before = world.observer.dispatches.len();
    world.run_for(span - LOSS_SHOWS_WITHIN);
    match world.observer.dispatches[before..].iter().all(|it| it.holder != link.peer) {
        true => none_hangs(world, since).map(|()| link),
        false => Err(failure("HeldByLink", "calls still take the link that loses packets")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::Dice;

    #[test]
    fn a_refusal_before_any_relay_silences_no_socket_for_long() {
        for seed in 0..4 {
            let world = &mut World::new(Default::default(), Setup::calm(3), Dice::new(seed), None);
            world.nodes().for_each(|node| world.start(node));
            world.wait_until_ready().unwrap();
            let service = add_tenant(world, "app", 1).unwrap().remove(0);
            world.audit_channels_of(service.clone());
            let peer = world.leader_of(world.shard_of(&service)).unwrap();
            let entry = world.nodes_apart_from(peer).next().unwrap();
            let channel = world.any_channel();
            world.open_socket(entry, service.clone(), channel.clone());
            world.run_for(secs(1));
            Link { entry, peer }.cut(world, None, true, secs(30));
            world.tell(peer, Event::PeerGone { peer: entry });
            world.run_for(secs(4));
            let before = world.deliveries();
            world.publish_as_owner(peer, service, channel);
            world.run_for(secs(1));
            assert_eq!(world.deliveries() - before, 1, "seed {seed}");
        }
    }
}
