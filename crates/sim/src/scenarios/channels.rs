//! The moments at which a subscriber could miss a publish unawares, or get one twice.

use std::collections::BTreeSet;

use torpor_model::ServiceId;
use torpor_model::channel::Channel;
use torpor_state::map::NodeId;

use super::load::add_tenant;
use crate::clients::CallDraft;
use crate::dice::{ms, secs, us};
use crate::faults::Fault;
use crate::network::Barrier;
use crate::world::{Script, World, failure};

struct Room {
    service: ServiceId,
    channel: Channel,
    leader: NodeId,
    /// Those that have no replica of the service's shard.
    entries: Vec<NodeId>,
}

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let service = add_tenant(world, "app", 1)?.remove(0);
    world.audit_channels_of(service.clone());
    publish_in_a_young_term(world, &service)?;
    for plot in [
        miss_a_term,
        lose_the_leader_in_a_burst,
        delay_an_answer,
        reorder_a_burst,
        leave_after_a_miss,
        leave_at_a_deposed_leader,
    ] {
        let shard = world.shard_of(&service);
        let leader = world.wait_for("a leader", secs(10), |it| it.leader_of(shard))?;
        let entries = world.nodes().filter(|it| !world.map.replicas(shard).contains(it)).collect();
        let room = Room { service: service.clone(), channel: world.any_channel(), leader, entries };
        for &entry in &room.entries {
            world.open_socket(entry, service.clone(), room.channel.clone());
        }
        world.run_for(secs(1));
        room.burst(world, 2);
        world.run_for(secs(1));
        plot(world, &room);
        world.run_for(secs(8));
        room.burst(world, 1);
        world.run_for(secs(2));
    }
    Ok(())
}

/// The relay holds its first publishes for longer than a forwarded call's first lease lasts.
fn publish_in_a_young_term(world: &mut World, service: &ServiceId) -> Script {
    let (shard, channel) = (world.shard_of(service), world.any_channel());
    let leader = world.wait_for("a leader", secs(10), |it| it.leader_of(shard))?;
    world.strike(Fault::Crash, leader, secs(10));
    world.run_for(secs(6));
    let entries = Vec::from_iter(world.nodes().filter(|it| *it != leader));
    let before = world.successful_publishes();
    for &entry in &entries {
        world.publish_in_call(entry, CallDraft::plain(service), (channel.clone(), secs(1)));
    }
    world.run_for(secs(15));
    match world.successful_publishes() - before {
        all if all == entries.len() => Ok(()),
        some => {
            Err(failure("PublishFailed", format_args!("{some} of {} succeeded", entries.len())))
        }
    }
}

impl Room {
    fn burst(&self, world: &mut World, publishes: u32) {
        for _ in 0..publishes {
            let entry = world.dice.pick(&self.entries[1..]);
            world.publish_as_owner(entry, self.service.clone(), self.channel.clone());
            let pause = world.link_delay();
            world.run_for(pause);
        }
    }
}

/// The next leader knows nothing of the publish that the entry has missed.
fn miss_a_term(world: &mut World, room: &Room) {
    world.strike(Fault::Isolate, room.entries[0], secs(5));
    room.burst(world, 1);
    world.run_for(secs(2));
    world.strike(Fault::Crash, room.leader, secs(1));
}

fn lose_the_leader_in_a_burst(world: &mut World, room: &Room) {
    room.burst(world, 10);
    world.strike(Fault::Crash, room.leader, secs(1));
}

/// The publisher asks again for what has been delivered.
fn delay_an_answer(world: &mut World, room: &Room) {
    let is_follower = |it: &NodeId| *it != room.leader && !room.entries.contains(it);
    let publisher = world.nodes().find(is_follower).expect("a shard has several replicas");
    let (from, to) = ([room.leader].into(), [publisher].into());
    let before = world.deliveries();
    world.publish_as_owner(publisher, room.service.clone(), room.channel.clone());
    let end = world.now + secs(1);
    while world.deliveries() == before && world.now < end {
        world.run_for(us(10));
    }
    world.raise(Barrier { from, to, both_ways: false, lane: None, holds: true }, ms(900));
}

fn reorder_a_burst(world: &mut World, room: &Room) {
    let usual = std::mem::replace(&mut world.setup.weather.straggler_percent, 5);
    room.burst(world, 20);
    world.run_for(ms(50));
    world.setup.weather.straggler_percent = usual;
}

/// The socket gives its channel up before its entry knows of the miss.
fn leave_after_a_miss(world: &mut World, room: &Room) {
    let socket = world.open_socket(room.entries[0], room.service.clone(), room.channel.clone());
    world.run_for(secs(1));
    world.strike(Fault::Isolate, room.entries[0], secs(5));
    room.burst(world, 1);
    world.run_for(secs(3));
    world.toggle(socket.expect("the service is deployed"), room.channel.clone());
}

/// The entry hears only of a leader that has slept through its successor's publish.
fn leave_at_a_deposed_leader(world: &mut World, room: &Room) {
    let socket = world.open_socket(room.entries[0], room.service.clone(), room.channel.clone());
    world.run_for(secs(1));
    let from = BTreeSet::from([room.leader, room.entries[0]]);
    let to = world.nodes().filter(|it| !from.contains(it)).collect();
    world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(8));
    world.strike(Fault::HiddenPause, room.leader, secs(6));
    world.run_for(secs(4));
    room.burst(world, 1);
    world.run_for(ms(1950));
    world.toggle(socket.expect("the service is deployed"), room.channel.clone());
}

#[cfg(test)]
mod tests {
    use torpor_model::api::Change;

    use super::*;
    use crate::Plan;
    use crate::dice::Dice;
    use crate::setup::Setup;

    #[test]
    fn a_hold_closes_the_sockets_of_a_node_that_was_cut_off_from_it() {
        let is_closed_after = |holds: &[bool]| {
            let mut world = World::new(Plan::default(), Setup::calm(5), Dice::new(0), None);
            world.nodes().for_each(|node| world.start(node));
            world.wait_until_ready().unwrap();
            let service = add_tenant(&mut world, "app", 1).unwrap().remove(0);
            let (shard, channel) = (world.shard_of(&service), world.any_channel());
            let leader = world.leader_of(shard).unwrap();
            let entry = world.nodes().find(|it| *it != leader).unwrap();
            world.open_socket(entry, service.clone(), channel).unwrap();
            world.run_for(secs(2));
            let (from, to) = world.nodes().partition(|node| *node == entry);
            world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(8));
            for &is_on in holds {
                let hold = world.keyed_change(service.clone(), Change::Hold { is_on });
                world.ask(Some(leader), &hold).unwrap().unwrap();
            }
            world.run_for(secs(30));
            world.clients.channels.open().is_empty()
        };
        assert!(!is_closed_after(&[]) && is_closed_after(&[true]));
        let is_closed = is_closed_after(&[true, false]);
        torpor_check::expect_failure("the route shows no past hold", || assert!(is_closed));
    }
}
