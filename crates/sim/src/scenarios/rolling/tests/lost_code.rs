//! A node that wrongly says that it lacks some code is not made to drop it.

use std::collections::BTreeSet;

use torpor_core::code::repair::CodeEvent;
use torpor_core::config::TICK;
use torpor_core::event::Event;
use torpor_model::{Digest, ServiceId};
use torpor_state::map::{Hash, NodeId};

use crate::churn;
use crate::dice::secs;
use crate::scenarios::placement::change_members;
use crate::scenarios::prepare;
use crate::world::{Script, World};

/// Makes every node lack the code of one service, and returns both.
fn hide(world: &mut World) -> Script<(ServiceId, BTreeSet<Digest>)> {
    let mut services = prepare(world)?.into_iter();
    let uploads = world.observer.uploads.clone();
    let is_unshared = |service: &_| {
        let (own, others): (Vec<&(Hash, _)>, Vec<_>) =
            uploads.iter().partition(|it| it.0 == Hash::of_service(service));
        own.iter().all(|(_, own)| others.iter().all(|(_, other)| own != other))
    };
    let service = services.find(is_unshared).expect("most have code of their own");
    let hash = Hash::of_service(&service);
    let hidden: BTreeSet<_> = uploads.iter().filter(|it| it.0 == hash).map(|it| it.1).collect();
    world.observer.uploads.retain(|(_, component)| !hidden.contains(component));
    for node in world.nodes() {
        world.machines[node].disk.contents().code.present.retain(|it| !hidden.contains(it));
    }
    Ok((service, hidden))
}

/// A founder is to leave, and there are members for five replicas. They may join only after its move was planned.
pub fn beside_idle_members(world: &mut World, is_drained_first: bool) -> Script {
    let ((service, hidden), leaving) = (hide(world)?, NodeId(1));
    (1..=3).for_each(|node| world.tell(NodeId(node), Event::Code(CodeEvent::Damaged)));
    if is_drained_first {
        change_members(world, churn::drain(leaving))?;
        world.run_for(secs(20));
    }
    (4..=9).try_for_each(|number| change_members(world, churn::join(number)))?;
    if !is_drained_first {
        change_members(world, churn::drain(leaving))?;
    }
    let replicas = |world: &World| world.map.replicas(world.shard_of(&service)).to_vec();
    world.wait_for("five replicas", secs(180), |it| (replicas(it).len() == 5).then_some(()))?;
    assert!(replicas(world).contains(&leaving));
    hidden.iter().for_each(|it| world.machines[leaving].disk.contents().code.store(*it));
    world.wait_for("the drain", secs(60), |it| (!replicas(it).contains(&leaving)).then_some(()))
}

/// No founder can find one service's code. The cluster grows, and then the founders are removed.
pub fn play(world: &mut World) -> Script {
    let ((service, hidden), founders) = (hide(world)?, Vec::from_iter(world.nodes()));
    (1..=5).try_for_each(|more| change_members(world, churn::join(founders.len() + more)))?;
    world.run_for(secs(20));
    founders.iter().try_for_each(|node| change_members(world, churn::remove(*node)))?;

    let has_founder = |replicas: &[NodeId]| founders.iter().any(|it| replicas.contains(it));
    world.wait_for("all other shards to move", secs(120), |world| {
        let (map, shard) = (&world.map, world.shard_of(&service));
        map.all().all(|it| it.group == shard || !has_founder(&it.replicas)).then_some(())
    })?;
    world.run_for(secs(30));
    let replicas = world.map.replicas(world.shard_of(&service)).to_vec();
    assert!(founders.iter().all(|founder| replicas.contains(founder)), "{replicas:?}");
    let status = world.process(founders[0]).node.cluster_status();
    let lost = status.groups.into_iter().find_map(|group| group.lost_code).expect("it says why");
    assert!(lost.service == service.to_string() && hidden.contains(&lost.component));

    hidden.iter().for_each(|it| world.machines[founders[0]].disk.contents().code.store(*it));
    world.wait_for("the removals", secs(60), |world| {
        founders.iter().all(|founder| world.map.member(*founder).is_none()).then_some(())
    })
}

/// All nodes change their engine at once, and compile for minutes. Then one of them stays away.
pub fn amid_compiles(world: &mut World) -> Script {
    let (_, hidden) = hide(world)?;
    world.setup.code_time = secs(60);
    for node in world.nodes() {
        world.stop(node, secs(1));
        world.machines[node].next_engine ^= 1;
    }
    world.run_for(secs(7));
    assert!(world.nodes().all(|node| world.is_ready(node)), "a balancer finds too few nodes");
    world.setup.code_time = Default::default();
    world.run_for(secs(60));

    world.stop(NodeId(3), secs(40));
    world.run_for(secs(5));
    for _ in 0..300 {
        world.run_for(TICK);
        assert!(world.is_ready(NodeId(1)) && world.is_ready(NodeId(2)), "a denial was forgotten");
    }
    hidden.iter().for_each(|it| world.machines[NodeId(1)].disk.contents().code.store(*it));
    world.run_for(secs(15));
    Ok(())
}
