//! Schedules through a wrong clock, a failover, an outage, and clocks that are all wrong at once.

use torpor_model::ServiceId;
use torpor_model::schedule::ScheduleStatus;

use super::{measure, prepare};
use crate::dice::{ms, secs};
use crate::world::{Script, World, failure};

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

pub fn play(world: &mut World) -> Script {
    (world.setup.workload.scheduled_percent, world.setup.workload.services) = (100, 2);
    let service = prepare(world)?.remove(0);
    world.watch_schedules(world.now + secs(300));
    let shard = world.shard_of(&service);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;

    world.machines[leader].clock.set_wall_error(YEAR_MS);
    world.run_for(secs(6));
    let status = quick(world, &service)?;
    measure(world, "ticks missed while the leader's clock was wrong", status.missed, 0)?;
    world.machines[leader].clock.put_right();

    // While a slow guest runs, so that its tick is claimed.
    let lead_in = world.dice.between(ms(0), secs(1));
    world.run_for(lead_in);
    world.stop(leader, secs(3));
    world.run_for(secs(6));

    world.nodes().for_each(|node| world.cut_power(node, secs(70)));
    world.run_for(secs(80));
    let after_outage = quick(world, &service)?;
    expect("an outage is reported", after_outage.missed >= 10, &after_outage)?;

    // Far enough that schedules follow the clocks back, and near enough that they get there again.
    for error_ms in [130_000, 0] {
        world.machines.0.iter_mut().for_each(|machine| machine.clock.set_wall_error(error_ms));
        world.run_for(secs(10));
    }
    let rewound = quick(world, &service)?;
    world.run_for(secs(130));
    let last = quick(world, &service)?;
    expect(
        "it follows the clocks back",
        last.rewinds == 1 && last.fired > rewound.fired + 30,
        &last,
    )
}

/// The schedule whose guest answers at once.
fn quick(world: &mut World, service: &ServiceId) -> Script<ScheduleStatus> {
    let first = world.read_schedules(service)?.into_iter().next();
    first.ok_or_else(|| failure("Scenario", format_args!("{service} has no schedules")))
}

fn expect(what: &str, holds: bool, status: &ScheduleStatus) -> Script {
    holds
        .then_some(())
        .ok_or_else(|| failure("Scenario", format_args!("not so: {what}: {status:?}")))
}
