//! Moves beside disks that have no room for them.

use std::time::Duration;

use torpor_core::map::NodeId;

use crate::churn;
use crate::dice::{ms, secs};
use crate::scenarios::placement::change_members;
use crate::scenarios::prepare;
use crate::world::{Script, World, failure};

/// A node with a full disk is replaced. Then one joins whose disk takes no code, and that may be
/// unready for `lapse_max` at a time.
pub fn play(world: &mut World, lapse_max: Duration) -> Script {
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
    come_to_rest(world, &[], lapse_max)?;
    change_members(world, churn::remove(full))?;
    come_to_rest(world, &[], lapse_max)?;
    world.wait_for("the removal", secs(10), |it| it.map.member(full).is_none().then_some(()))?;

    let small = NodeId(count as u16 + 2);
    change_members(world, churn::join(count + 2))?;
    world.wait_for("the join", secs(10), |it| it.map.member(small).map(drop))?;
    world.machines[small].disk.contents().code.no_room = true;
    world.wait_for("it to be ready", secs(10), |it| it.is_ready(small).then_some(()))?;
    come_to_rest(world, &[small], lapse_max)?;
    change_members(world, churn::remove(small))
}

/// Waits until nothing has moved for a while. Nodes that only learn must stay `ready` meanwhile.
fn come_to_rest(world: &mut World, ready: &[NodeId], lapse_max: Duration) -> Script {
    let [began, mut moved_at, mut ready_at] = [world.now; 3];
    while world.now - moved_at < secs(3) {
        world.run_for(ms(10));
        if world.map.open_moves().next().is_some() {
            moved_at = world.now;
        }
        let is_stuck = |node: &&NodeId| {
            let status = world.status(**node).expect("it is up");
            !status.ready && status.wanted_components > 0 && status.replicas.is_empty()
        };
        let stuck = ready.iter().find(is_stuck);
        if stuck.is_none() {
            ready_at = world.now;
        }
        if let Some(node) = stuck.filter(|_| world.now - ready_at > lapse_max) {
            return Err(failure("UnreadyForLearner", format_args!("n{} is not ready", node.0)));
        }
        if world.now - began > secs(120) {
            return Err(failure("EndlessMove", format_args!("{:?}", world.map.moves)));
        }
    }
    Ok(())
}
