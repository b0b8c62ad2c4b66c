//! All clocks step together.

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

/// Sets all clocks to each error in turn, for so many seconds.
fn step(world: &mut World, steps: &[(i64, u64)]) {
    for &(error_s, seconds) in steps {
        world.machines.0.iter_mut().for_each(|it| it.clock.set_wall_error(error_s * 1000));
        world.run_for(secs(seconds));
    }
}

#[test]
fn clocks_that_return_in_two_steps_leave_no_ticks_from_before_a_deploy() {
    holds(|world, service, leader| {
        let change = uploaded(world, service, (OFTEN, "/echo"), |revision| {
            revision.schedules[0].grace = Span(secs(3600));
        })?;
        made(world, leader, &change)?;
        step(world, &[(0, 5), (-7200, 8), (-3600, 5), (0, 5), (-1800, 8), (0, 5)]);
        let status = world.read_schedules(service)?.remove(0);
        // Those of the 36 s, and those that the clocks ran through while they were behind.
        assert!((50..=57).contains(&status.fired) && status.missed <= 40, "{status:?}");
        Ok(())
    });
}

#[test]
fn a_tick_that_clocks_leapt_over_fires_when_they_go_back_to_just_before_it() {
    holds(|world, service, leader| {
        let ahead_s = 3600 - (true_unix_ms(world.now) / 1000 % 3600) as i64 + 3560;
        step(world, &[(ahead_s, 2)]);
        let change = uploaded(world, service, ("0 * * * *", "/echo"), |revision| {
            revision.schedules[0].grace = Span(secs(10));
        })?;
        made(world, leader, &change)?;
        step(world, &[(ahead_s + 75, 20), (ahead_s, 25)]);
        let status = world.read_schedules(service)?.remove(0);
        assert_eq!((status.fired, status.missed), (1, 0), "{status:?}");
        Ok(())
    });
}

/// The clocks are half an hour behind, and return during the `outage`. Returns how many ticks of a new schedule have fired then.
fn fired_after_return(
    (world, service, leader): (&mut World, &ServiceId, NodeId),
    outage: impl FnOnce(&mut World),
) -> Script<u64> {
    let change = uploaded(world, service, ("* * * * *", "/echo"), |revision| {
        revision.schedules[0].grace = Span(secs(3600));
    })?;
    made(world, leader, &change)?;
    step(world, &[(-1800, 6)]);
    outage(world);
    step(world, &[(0, 20)]);
    Ok(world.read_schedules(service)?.remove(0).fired)
}

#[test]
fn clocks_that_return_while_all_nodes_are_down_leave_no_ticks_from_before_a_deploy() {
    holds(|world, service, leader| {
        let restart = |world: &mut World| world.nodes().for_each(|it| world.stop(it, secs(1)));
        assert!(fired_after_return((world, service, leader), restart)? <= 2);
        Ok(())
    });
}

#[test]
fn nor_do_clocks_that_return_before_each_node_restarts_twice() {
    holds(|world, service, leader| {
        let restart = |world: &mut World| {
            world.nodes().for_each(|it| world.stop(it, secs(600)));
            step(world, &[(0, 1)]);
            for node in world.nodes() {
                world.start(node);
                world.run_for(secs(1));
                world.stop(node, secs(600));
            }
            world.nodes().for_each(|it| world.start(it));
        };
        assert!(fired_after_return((world, service, leader), restart)? <= 2);
        Ok(())
    });
}

#[test]
fn nor_do_clocks_that_return_while_the_leader_reboots() {
    holds(|world, service, leader| {
        let reboot = |world: &mut World| world.reboot(leader, secs(5));
        assert!(fired_after_return((world, service, leader), reboot)? <= 2);
        Ok(())
    });
}

#[test]
fn nor_do_clocks_that_return_while_all_machines_reboot() {
    holds(|world, service, leader| {
        let reboot = |world: &mut World| world.nodes().for_each(|it| world.reboot(it, secs(1)));
        let fired = fired_after_return((world, service, leader), reboot)?;
        torpor_check::expect_failure("nothing has timed the outage", || assert!(fired <= 2));
        Ok(())
    });
}
