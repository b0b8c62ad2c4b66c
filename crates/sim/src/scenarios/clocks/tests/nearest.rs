//! The second clock is the nearest peer, so a local call waits for no distant zone.

use std::time::Duration;

use torpor_core::wire::Lane;
use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::clients::Stream;
use crate::dice::{Dice, ms, secs};
use crate::machine::Lag;
use crate::scenarios::load::{add_tenant, offer, sent_in, took};
use crate::scenarios::succeeded;
use crate::setup::Setup;
use crate::world::World;

const ENTRY: NodeId = NodeId(1);

/// The p90 of the entry's own calls, while each of `near` in turn is the only peer that is not 30 ms away.
fn p90s<const N: usize>(nodes: u16, near: [u16; N]) -> [Duration; N] {
    let setup = Setup { evicted_percent: 0, ..Setup::calm(nodes) };
    let mut world = World::new(Default::default(), setup, Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    let services = add_tenant(&mut world, "near", 1).unwrap();
    let stream = Stream { entries: vec![ENTRY], ..world.stream(&services, "/work/50", 100) };
    near.map(|near| {
        world.network.lags.clear();
        for node in world.nodes().filter(|it| ![ENTRY, NodeId(near)].contains(it)) {
            let lag = Lag { by: ms(15), until: Instant::NEVER };
            world.network.lags.extend(Lane::ALL.map(|lane| ((node, lane), lag)));
        }
        offer(&mut world, stream.clone(), secs(1));
        let span = offer(&mut world, stream.clone(), secs(2));
        world.wait_for_answers().unwrap();
        let sent = sent_in(&world, &span);
        assert!(sent.iter().all(succeeded));
        took(90, sent.iter())
    })
}

#[test]
fn another_machine_of_its_own_zone_checks_a_nodes_clock() {
    let [p90] = p90s(6, [4]);
    assert!(p90 < ms(5), "{p90:?}");
}

#[test]
fn among_other_zones_the_nearest_does_and_is_found_again_when_that_changes() {
    let p90s = p90s(3, [2, 3, 2]);
    assert!(p90s.iter().all(|it| *it < ms(5)), "{p90s:?}");
}
