//! Moves beside disks that have no room for them.

use torpor_model::api::DiskTrouble;
use torpor_state::map::NodeId;

use crate::churn;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::scenarios::placement::change_members;
use crate::scenarios::prepare;
use crate::world::{Script, World, failure};

/// A node with a full disk is replaced. Then one joins whose disk takes no code.
pub fn play(world: &mut World) -> Script {
    prepare(world)?;
    let (full, count) =
        (world.dice.pick(&world.nodes().collect::<Vec<_>>()), world.map.members.len());
    // Its store holds a spare by then, and goes on in that.
    world.run_for(secs(10));
    let fills_late = world.dice.percent(50);
    if !fills_late {
        world.machines[full].disk.contents().fill();
        world.run_for(secs(1));
    }
    change_members(world, churn::join(count + 1))?;
    world.machines[full].disk.contents().fill();
    come_to_rest(world, &[])?;
    change_members(world, churn::remove(full))?;
    come_to_rest(world, &[])?;
    world.wait_for("the removal", secs(10), |it| it.map.member(full).is_none().then_some(()))?;

    let small = NodeId(count as u16 + 2);
    change_members(world, churn::join(count + 2))?;
    world.wait_for("the join", secs(10), |it| it.map.member(small).map(drop))?;
    world.machines[small].disk.contents().code.no_room = true;
    world.wait_for("it to be ready", secs(10), |it| it.is_ready(small).then_some(()))?;
    come_to_rest(world, &[small])?;
    change_members(world, churn::remove(small))
}

/// A new member has no room for several moves in a row, and is then given some.
pub fn then_freed(world: &mut World) -> Script {
    // So that every shard has code.
    world.setup.workload.services = 40;
    prepare(world)?;
    let count = world.map.members.len();
    let small = NodeId(count as u16 + 1);
    change_members(world, churn::join(count + 1))?;
    world.wait_for("the join", secs(10), |it| it.map.member(small).map(drop))?;
    world.machines[small].disk.contents().code.no_room = true;
    world.wait_for("it to be ready", secs(10), |it| it.is_ready(small).then_some(()))?;
    come_to_rest(world, &[])?;
    let status = world.process(NodeId(1)).node.cluster_status();
    assert_eq!(status.members[count].disk, Some(DiskTrouble::Short));
    world.machines[small].disk.contents().code.no_room = false;
    let has_shard = |it: &mut World| it.map.groups_of(small).find(|it| !it.is_root()).map(drop);
    world.wait_for("a copy", secs(30), has_shard)
}

/// They wait for their deploys, for longer than a shard without room would keep them.
fn upload_ahead(world: &mut World) -> Script {
    let services = prepare(world)?;
    for service in &services {
        let (upload, _) = world.draft_deploy(service, 100);
        world.ask(None, &upload)?.map_err(|problem| failure("NoProgress", problem))?;
    }
    world.run_for(secs(20));
    Ok(())
}

fn assert_uploads_are_kept(world: &mut World) {
    for (hash, upload) in world.observer.uploads.clone() {
        assert!(world.recorded_code(world.map.shard_of(hash)).contains(&upload));
    }
}

/// A replica's disk fills while it hears nobody.
pub fn cut_off_beside_fresh_uploads(world: &mut World) -> Script {
    upload_ahead(world)?;
    let short = NodeId(3);
    world.strike(Fault::Isolate, short, secs(25));
    world.run_for(secs(5));
    world.machines[short].disk.contents().fill();
    world.run_for(secs(40));
    world.machines[short].disk.contents().filled_bytes = 0;
    assert_uploads_are_kept(world);
    Ok(())
}

/// A new member's disk fills while it learns its first shards.
pub fn beside_fresh_uploads(world: &mut World) -> Script {
    upload_ahead(world)?;
    let count = world.map.members.len();
    let small = NodeId(count as u16 + 1);
    world.setup.bounds.iter_mut().for_each(|bounds| bounds.collection.wait = secs(1));
    world.setup.code_time = secs(30);
    change_members(world, churn::join(count + 1))?;
    let learns = |it: &mut World| it.map.followed_by(small).find(|it| !it.is_root()).map(drop);
    world.wait_for("a move", secs(60), learns)?;
    world.run_for(secs(5));
    world.machines[small].disk.contents().fill();
    world.run_for(secs(30));
    (world.setup.code_time, world.machines[small].disk.contents().filled_bytes) =
        Default::default();
    assert_uploads_are_kept(world);
    come_to_rest(world, &[])
}

/// Waits until nothing has moved for a while. Nodes that only learn must stay `ready` meanwhile.
fn come_to_rest(world: &mut World, ready: &[NodeId]) -> Script {
    let [began, mut moved_at] = [world.now; 2];
    while world.now - moved_at < secs(3) {
        world.run_for(ms(10));
        if world.map.open_moves().next().is_some() {
            moved_at = world.now;
        }
        let is_stuck = |node: &&NodeId| {
            let status = world.status(**node).expect("it is up");
            !status.ready && status.wanted_components > 0 && status.replicas.is_empty()
        };
        if let Some(node) = ready.iter().find(is_stuck) {
            return Err(failure("UnreadyForLearner", format_args!("n{} is not ready", node.0)));
        }
        if world.now - began > secs(120) {
            return Err(failure("EndlessMove", format_args!("{:?}", world.map.moves)));
        }
    }
    Ok(())
}
