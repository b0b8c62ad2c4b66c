//! Machines that stall, in a cluster that has room.

use super::*;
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
