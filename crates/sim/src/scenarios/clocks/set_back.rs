//! All clocks are put right while a firing runs.

use super::inherited::holds;
use super::*;

#[test]
fn a_long_firing_holds_no_schedule_in_a_wrong_future() {
    holds(|world, service, leader| {
        let change = uploaded(world, service, (OFTEN, "/echo"), |revision| {
            revision.limits.timeout = Span(secs(30));
            revision.schedules[0].grace = Span(secs(1));
            add_schedule(Schedule::new(OFTEN.parse().unwrap(), "/sleep/25000"), revision);
        })?;
        made(world, leader, &change)?;
        for error_ms in [3_600_000, 0] {
            world.machines.0.iter_mut().for_each(|machine| machine.clock.set_wall_error(error_ms));
            world.run_for(secs(4));
        }
        let before = world.read_schedules(service)?.remove(0);
        world.run_for(secs(10));
        let after = world.read_schedules(service)?;
        assert!(after[0].fired >= before.fired + 9 && after[1].fired == 0, "{after:?}");

        world.run_for(secs(10));
        let long = world.read_schedules(service)?.remove(1);
        assert!(long.fired == 1 && long.next_tick_unix_ms < true_unix_ms(world.now), "{long:?}");
        world.deploy(service, None)?;
        world.run_for(secs(30));
        world.audit()
    });
}
