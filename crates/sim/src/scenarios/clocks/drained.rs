//! A drain leaves each shard one replica, and the drained member's clock counts as it is now.

use super::*;
use crate::dice::Dice;
use crate::scenarios::placement;
use crate::setup::Setup;
use crate::{Plan, churn};

/// The second of two members has its clock wrong by `before_ms` as it is drained. Then both have `after_ms`.
fn schedules_follow(before_ms: i64, after_ms: i64) -> Script {
    let (plan, drained) = (Plan { nodes: Some(2), ..Plan::default() }, NodeId(2));
    let mut world = World::new(plan, placement::setup(Setup::calm(2)), Dice::new(0), None);
    let world = &mut world;
    world.nodes().for_each(|node| world.start(node));
    world.wait_until_ready()?;
    let (service, _) = new_service(world)?;
    world.machines[drained].clock.set_wall_error(before_ms);
    world.run_for(secs(3));
    made(world, NodeId(1), &churn::drain(drained))?;
    world.wait_for("the drain", secs(30), |it| {
        it.map.groups_of(drained).next().is_none().then_some(())
    })?;
    world.run_for(secs(5));
    world.machines.0.iter_mut().for_each(|machine| machine.clock.set_wall_error(after_ms));
    world.run_for(secs(5));

    let change = uploaded(world, &service, (OFTEN, "/echo"), |_| {})?;
    made(world, NodeId(1), &change)?;
    world.run_for(secs(10));
    let status = world.read_schedules(&service)?.remove(0);
    assert!(status.fired >= 8, "{status:?}");
    assert_eq!(world.report.failures, []);
    Ok(())
}

#[test]
fn all_clocks_may_be_set_after_a_drain() {
    [5000, -300_000].into_iter().for_each(|error_ms| schedules_follow(0, error_ms).unwrap());
}

#[test]
fn a_drained_members_clock_may_be_put_right() {
    schedules_follow(3_600_000, 0).unwrap();
}
