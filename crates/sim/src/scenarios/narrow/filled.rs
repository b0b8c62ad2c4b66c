//! A link whose queue the driver finds filled gets no new call, from either end.

use std::collections::BTreeSet;

use torpor_model::{Code, OutcomeKind};
use torpor_state::map::NodeId;

use crate::clients::CallDraft;
use crate::dice::{Dice, secs};
use crate::scenarios::load::add_tenant;
use crate::setup::Setup;
use crate::world::World;

#[test]
fn a_call_is_refused_unrun_while_its_way_there_or_back_is_filled() {
    let mut world = World::new(Default::default(), Setup::calm(10), Dice::new(0), None);
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready().unwrap();
    let service = add_tenant(&mut world, "burst", 1).unwrap().remove(0);
    let holders = BTreeSet::from_iter(world.map.replicas(world.shard_of(&service)).iter().copied());
    let entries = BTreeSet::from_iter(world.nodes().find(|it| !holders.contains(it)));
    let entry: NodeId = *entries.first().unwrap();
    for (senders, receivers) in [(&entries, &holders), (&holders, &entries)] {
        let fill = |world: &mut World, peers: &BTreeSet<NodeId>| {
            senders.iter().for_each(|it| world.process(*it).node.note_filled_links(peers));
        };
        fill(&mut world, receivers);
        let draft = CallDraft::plain(&service);
        let answer = world.wait_on(secs(5), |world, then| _ = world.call(entry, draft, then));
        let answer = answer.unwrap().unwrap();
        assert_eq!((answer.outcome, answer.code), (OutcomeKind::Refusal, Some(Code::Overloaded)));
        fill(&mut world, &BTreeSet::new());
        world.call_until_success(entry, &service).unwrap();
    }
}
