//! Schedules through wrong clocks, a failover and an outage, and beside a tenant that has too many.

use std::time::Duration;

use torpor_model::api::Change;
use torpor_model::schedule::ScheduleStatus;
use torpor_model::{Schedule, ServiceId, Span};

use super::{measure, prepare};
use crate::dice::{ms, secs};
use crate::schedules::add_schedule;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
const OUTAGE: Duration = secs(70);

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

    world.nodes().for_each(|node| world.cut_power(node, OUTAGE));
    world.run_for(secs(80));
    let after_outage = quick(world, &service)?;
    // It ticks every second. Jitter can carry one more tick into the grace.
    let Schedule { jitter, grace, .. } = after_outage.schedule;
    let expired = (OUTAGE - grace.0).as_secs() - u64::from(!jitter.0.is_zero());
    expect("an outage is reported", after_outage.missed >= expired, &after_outage)?;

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

/// A shard holds 32 firings.
pub fn crowded_setup(mut calm: Setup) -> Setup {
    calm.bounds.iter_mut().for_each(|bounds| bounds.calls = 128);
    calm
}

pub fn crowded(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let (greedy, modest) =
        (world.name_services_of("greedy", 20), world.name_services_of("modest", 6));
    let slow: Vec<_> = (0..16).map(|index| format!("/sleep/{}", 2500 + index)).collect();
    greedy.iter().try_for_each(|service| deploy_ticking(world, service, &slow, secs(10)))?;
    modest.iter().try_for_each(|it| deploy_ticking(world, it, &["/echo".into()], secs(1)))?;
    world.run_for(secs(15));
    for service in &modest {
        let status = quick(world, service)?;
        expect("it misses no tick", status.missed == 0 && status.fired >= 14, &status)?;
    }
    // A leader is lost with ticks that are put off. The checkers must still account for each.
    let shard = world.shard_of(&greedy[0]);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
    world.stop(leader, secs(1));
    world.run_for(secs(15));
    let mut statuses = Vec::new();
    for service in &greedy {
        statuses.extend(world.read_schedules(service)?);
        world.deploy(service, None)?;
    }
    let stuck = statuses.iter().filter(|status| status.fired + status.missed == 0).count();
    measure(world, "schedules with no tick accounted for", stuck as u64, 0)?;
    modest.iter().try_for_each(|service| world.deploy(service, None))
}

pub(super) fn deploy_ticking(
    world: &mut World,
    service: &ServiceId,
    paths: &[String],
    grace: Duration,
) -> Script {
    let (upload, mut change) = world.draft_deploy(service, 100);
    let Change::Deploy { revision, .. } = &mut change else { unreachable!("it is a deploy") };
    for path in paths {
        let schedule = Schedule::new("* * * * * *".parse().expect("it is valid"), path);
        add_schedule(Schedule { grace: Span(grace), ..schedule }, revision);
    }
    world.deploy_draft(service, None, (upload, change))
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

#[cfg(test)]
mod tests {
    use torpor_model::tenant::Quota;

    use super::*;
    use crate::Plan;
    use crate::dice::Dice;

    /// One tenant has `services` times 16 ticks a second in a shard whose commits take 120 ms.
    fn ticks_missed_beside(services: usize) -> Script<u64> {
        let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready()?;
        let modest = world.name_services_of("modest", 1).remove(0);
        let mut greedy = world.name_services_of("greedy", 16 * services);
        greedy.retain(|it| world.shard_of(it) == world.shard_of(&modest));
        let quick: Vec<_> = (0..16).map(|index| format!("/work/1?{index}")).collect();
        let mut deploy = |service, paths, grace| deploy_ticking(&mut world, service, paths, grace);
        greedy[..services].iter().try_for_each(|service| deploy(service, &quick, secs(60)))?;
        deploy(&modest, &quick[..1], secs(1))?;
        world.setup.sync_time = ms(120);
        world.run_for(secs(12));
        let status = self::quick(&mut world, &modest)?;
        expect("its ticks go on", status.fired + status.missed >= 9, &status)?;
        Ok(status.missed)
    }

    #[test]
    fn no_tick_is_missed_beside_a_tenant_whose_outcomes_outrun_the_log() {
        assert_eq!(ticks_missed_beside(500).unwrap(), 0);
    }

    /// A modest tenant has 960 ticks a second. Each of the other `tenants` has `services` times 16 ticks of `path`,
    /// and may start `per_second` calls.
    fn ticks_missed_beside_refusals(
        (tenants, services): (usize, usize),
        path: &str,
        per_second: Option<u64>,
    ) -> Script<u64> {
        let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready()?;
        let shard = world.map.shards[0].group;
        let deploy =
            |world: &mut World, tenant: &str, count: usize, path: &str, grace| -> Script<_> {
                let mut services = world.name_services_of(tenant, 16 * count);
                services.retain(|it| world.shard_of(it) == shard);
                services.truncate(count);
                let paths = Vec::from_iter((0..16).map(|index| format!("{path}/{index}")));
                services.iter().try_for_each(|it| deploy_ticking(world, it, &paths, grace))?;
                Ok(services)
            };
        for number in 0..tenants {
            let name = format!("refused-{number}");
            let service = deploy(&mut world, &name, services, path, secs(60))?.remove(0);
            world.set_quotas(service.tenant, [(Quota::CallsPerSecond, per_second)].into())?;
        }
        world.run_for(secs(5));
        let modest = deploy(&mut world, "modest", 60, "/work/1", secs(2))?;
        world.run_for(secs(12));
        let mut missed = 0;
        for service in &modest {
            for status in world.read_schedules(service)? {
                expect("its ticks go on", status.fired + status.missed >= 8, &status)?;
                missed += status.missed;
            }
        }
        Ok(missed)
    }

    #[test]
    fn no_tick_is_missed_beside_tenants_that_are_over_their_quotas() {
        assert_eq!(ticks_missed_beside_refusals((30, 1), "/work/1", Some(1)).unwrap(), 0);
    }

    #[test]
    fn no_tick_is_missed_beside_a_tenant_that_has_its_share_of_the_cells() {
        assert_eq!(ticks_missed_beside_refusals((1, 100), "/sleep/25000", None).unwrap(), 0);
    }
}
