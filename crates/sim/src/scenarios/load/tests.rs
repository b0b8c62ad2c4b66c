//! Machines that stall, in a cluster that has room.

use torpor_check::history::Answer;

use super::*;
use crate::clients::CallDraft;
use crate::dice::Dice;
use crate::scenarios::traffic;

const STALL: Duration = ms(200);
const SPAN: Duration = secs(6);

/// One node at a time stalls: its front, its cell hosts, or both. Returns how many calls fail.
fn beside_stalls(setup: Setup, seed: u64, target: &str, per_second_and_node: u64) -> usize {
    let mut world = World::new(Default::default(), setup, Dice::new(seed), None);
    let nodes: Vec<_> = world.nodes().collect();
    nodes.iter().for_each(|node| world.start(*node));
    world.wait_until_ready().unwrap();
    let services = ["a", "b", "c", "d"].map(|it| add_tenant(&mut world, it, 25).unwrap()).concat();
    let per_second = per_second_and_node * node_count(&world);
    let plain = Stream { timeout: secs(1), ..world.stream(&services, target, per_second * 9 / 10) };
    offer(&mut world, Stream { per_second: per_second / 2, ..plain.clone() }, secs(1));
    world.start_stream(Stream { keyed: true, per_second: per_second / 10, ..plain.clone() }, SPAN);
    world.start_stream(plain, SPAN);
    let during = world.now..world.now + SPAN;
    while world.now < during.end {
        let (pause, node) = (world.dice.between(ms(500), secs(1)), world.dice.pick(&nodes));
        world.run_for(pause);
        match world.dice.pick(&[None, Some(false), Some(true)]) {
            Some(whole) => world.freeze(node, STALL, whole),
            None => world.hosts(node).for_each(|host| world.freeze_host(node, host, STALL)),
        }
    }
    world.wait_for_answers().unwrap();
    sent_in(&world, &during).iter().filter(|it| !succeeded(it)).count()
}

#[test]
fn stalls_refuse_nothing_at_half_of_a_nodes_capacity_even_if_they_fill_its_cells() {
    for (seed, cells) in (0..8).zip([CELLS, 512].into_iter().cycle()) {
        let alone = Setup { bounds: vec![Bounds::new(1, cells)], ..setup(Setup::calm(1)) };
        assert_eq!(beside_stalls(alone, seed, KINDS[0].target, KINDS[0].capacity / 2), 0, "{seed}");
    }
}

#[test]
fn stalls_refuse_nothing_at_half_of_the_networks_capacity() {
    assert_eq!(beside_stalls(traffic::setup(Setup::calm(12)), 0, "/work/200", 450), 0);
}

/// Sends the call again until it succeeds, after a pause that doubles up to a second.
fn insist(world: &mut World, entry: NodeId, service: ServiceId, pause: Duration) {
    let (target, timeout) = (KINDS[1].target.into(), Some(secs(30)));
    let draft = CallDraft { target, timeout, ..CallDraft::plain(&service) };
    let then = move |world: &mut World, answer: Option<Answer>| {
        if answer.is_none_or(|it| it.code.is_some()) {
            world.after(pause, move |world| insist(world, entry, service, secs(1).min(2 * pause)));
        }
    };
    world.call(entry, draft, Box::new(then));
}

#[test]
fn a_node_at_70_percent_works_off_a_stall_of_seconds_though_clients_repeat_what_it_refuses() {
    const LONG_STALL: Duration = secs(3);
    /// With 30% to spare, it takes 7 s at best.
    const RECOVERY: Duration = secs(10);
    let capacity = KINDS[1].capacity;
    for (seed, (tenants, cells)) in (0..).zip([(1, CELLS), (1, 512), (200, CELLS), (200, 512)]) {
        let setup = Setup { bounds: vec![Bounds::new(1, cells)], ..setup(Setup::calm(1)) };
        let mut world = World::new(Default::default(), setup, Dice::new(seed), None);
        let node = world.nodes().next().unwrap();
        world.start(node);
        world.wait_until_ready().unwrap();
        let mut add = |it| add_tenant(&mut world, &format!("tenant{it}"), 200 / tenants).unwrap();
        let services = Vec::from_iter((0..tenants).flat_map(&mut add));
        let thaw = world.now + secs(2) + LONG_STALL;
        world.at(thaw - LONG_STALL, move |world| world.freeze(node, LONG_STALL, true));
        while world.now < thaw + RECOVERY + secs(3) {
            let gap = world.dice.between(Duration::ZERO, secs(2) * 10 / (7 * capacity as u32));
            world.run_for(gap);
            let service = world.dice.pick(&services);
            insist(&mut world, node, service, ms(20));
        }
        let busy = thaw + secs(1)..thaw + secs(5);
        let served = calls(&world).filter(|it| succeeded(it) && busy.contains(&it.end)).count();
        assert!(served as u64 >= 4 * capacity * 9 / 10, "{seed}: {served} served");
        let after = sent_in(&world, &(thaw + RECOVERY..world.now));
        assert!(after.len() > 300 && after.iter().all(succeeded), "{seed}");
        assert!(took(99, after.iter()) < ms(100), "{seed}");
    }
}
