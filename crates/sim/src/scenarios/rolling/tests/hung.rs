//! A removal beside a member that can take no replica.

use torpor_state::map::NodeId;

use crate::churn;
use crate::dice::secs;
use crate::machine::Lag;
use crate::scenarios::placement::change_members;
use crate::scenarios::{measure, prepare};
use crate::world::{Script, World};

/// Four nodes join. One's disk `hangs`, or else it stops, and the others could take all of a founder's replicas.
pub fn play(world: &mut World, hangs: bool) -> Script {
    prepare(world)?;
    let (founder, count) = (NodeId(1), world.map.members.len());
    let victim = NodeId(count as u16 + 1);
    change_members(world, churn::join(count + 1))?;
    world.wait_for("the join", secs(10), |it| it.map.member(victim).map(drop))?;
    world.wait_for("it to be ready", secs(10), |it| it.is_ready(victim).then_some(()))?;
    let span = secs(300);
    match hangs {
        true => world.machines[victim].disk_lag = Lag { by: span, until: world.now + span },
        false => world.stop(victim, span),
    }
    (2..=4).try_for_each(|more| change_members(world, churn::join(count + more)))?;
    change_members(world, churn::remove(founder))?;
    wait_for_removal(world, founder)
}

/// One of two new members stops before it has any replica, and is not marked dead for minutes. It shares a
/// zone with n1 only. The other one shares that of n2. Returns the first, once `founder` is told to go.
fn remove_beside_silent_member(world: &mut World, founder: NodeId) -> Script<NodeId> {
    prepare(world)?;
    let count = world.map.members.len();
    let victim = NodeId(count as u16 + 1);
    change_members(world, churn::join(count + 1))?;
    world.wait_for("the join", secs(10), |it| it.map.member(victim).map(drop))?;
    world.machines[victim].disk.contents().code.no_room = true;
    world.wait_for("it to be ready", secs(10), |it| it.is_ready(victim).then_some(()))?;
    world.stop(victim, secs(300));
    world.machines[victim].disk.contents().code.no_room = false;
    change_members(world, churn::join(count + 2))?;
    change_members(world, churn::remove(founder)).map(|()| victim)
}

fn wait_for_removal(world: &mut World, node: NodeId) -> Script {
    world.wait_for("the removal", secs(60), |it| it.map.member(node).is_none().then_some(()))
}

/// The member that goes is the last of its zone, so waiting would save no zone.
pub fn with_silent_successor(world: &mut World) -> Script {
    remove_beside_silent_member(world, NodeId(3))?;
    wait_for_removal(world, NodeId(3))
}

/// Without the silent member, the zone of the one that goes would have no replica.
pub fn with_silent_successor_in_its_zone(world: &mut World) -> Script {
    let founder = NodeId(1);
    let victim = remove_beside_silent_member(world, founder)?;
    world.run_for(secs(120));
    let is_in_zone = |node: &NodeId| [founder, victim].contains(node);
    let moved = world.map.all().filter(|it| !it.replicas.iter().any(is_in_zone)).count();
    measure(world, "groups that gave up a zone", moved as u64, 0)?;
    change_members(world, churn::remove(victim))?;
    wait_for_removal(world, founder)
}
