//! A thousand ticks of one shard come due at the same second.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_check::history::Record;
use torpor_model::api::Change;
use torpor_model::schedule::ScheduleEvent;
use torpor_model::{OutcomeKind, Schedule, ServiceId, Span};
use torpor_state::map::NodeId;

use super::measure;
use crate::audit::RECOVERY;
use crate::clock::true_unix_ms;
use crate::dice::{ms, secs};
use crate::restart::Restart;
use crate::schedules::add_schedule;
use crate::setup::Setup;
use crate::world::{Script, World, failure};

const SERVICES: usize = 64;
const SCHEDULES: usize = 16;
/// The cells of three nodes take a third of these at a time.
const SLOW: &str = "/sleep/6000";
const QUICK: &str = "/work/1000";
/// Those that the leader had claimed and not called, and as many whose calls were on their way.
const LOST_MAX: usize = 2 * 32;

/// Firings that find no cell are refused soon, so that a leader has many refused ticks.
pub fn setup(mut calm: Setup) -> Setup {
    calm.bounds.iter_mut().for_each(|bounds| bounds.queue_wait = ms(100));
    calm
}

pub fn play(world: &mut World) -> Script {
    world.wait_until_ready()?;
    let mut services = Vec::new();
    for tenant in ["a", "b", "c", "d"] {
        services.extend(world.name_services_of(tenant, 2 * SERVICES));
    }
    let shard = world.shard_of(&services[0]);
    services.retain(|service| world.shard_of(service) == shard);
    world.dice.shuffle(&mut services);
    services.truncate(SERVICES);

    let kill = |world: &mut World, leader| world.stop(leader, secs(1));
    let (early, later) =
        (world.dice.between(ms(10), ms(100)), world.dice.between(ms(500), secs(8)));
    let restart =
        Restart { notice: ms(0), timeout: secs(30), downtime: secs(1), changes_engine: false };
    all_succeed(tick(world, &services, SLOW, ms(0), |_, _| {})?)?;
    few_are_lost(world, "of a backlog", |it| tick(it, &services, QUICK, early, kill))?;
    few_are_lost(world, "among refusals", |it| tick(it, &services, SLOW, later, kill))?;
    let silence = |world: &mut World, leader| {
        let replicas = world.map.replicas(shard).to_vec();
        let holder = replicas.into_iter().find(|it| *it != leader).expect("it has three");
        world.freeze(holder, secs(10), false)
    };
    let lost = tick(world, &services, QUICK, early, silence)?.into_iter().filter(|it| !it.has_run);
    measure(world, "ticks lost with a holder", lost.count() as u64, LOST_MAX as u64 / 2)
        .map_err(|it| failure("TicksLost", it.detail))?;
    all_succeed(tick(world, &services, SLOW, later, |it, node| {
        _ = it.restart_gently(node, restart)
    })?)?;
    services.iter().try_for_each(|service| world.deploy(service, None))
}

/// What became of one schedule's tick.
struct Fate {
    event: ScheduleEvent,
    has_run: bool,
}

fn all_succeed(fates: Vec<Fate>) -> Script {
    let is_success = |it: &Fate| matches!(&it.event, ScheduleEvent::Fired(it) if it.outcome == OutcomeKind::Success);
    let dropped = fates.iter().find(|it| !is_success(it));
    dropped.map_or(Ok(()), |it| Err(failure("TickDropped", format_args!("{:?}", it.event))))
}

fn few_are_lost(
    world: &mut World,
    which: &str,
    tick: impl FnOnce(&mut World) -> Script<Vec<Fate>>,
) -> Script {
    let lost = tick(world)?.iter().filter(|it| !it.has_run).count();
    measure(world, &format!("ticks {which} lost with a leader"), lost as u64, LOST_MAX as u64)
        .map_err(|it| failure("TicksLost", it.detail))
}

/// Gives every schedule one tick, and does something to the leader that long `after` it.
fn tick(
    world: &mut World,
    services: &[ServiceId],
    path: &str,
    after: Duration,
    strike: impl FnOnce(&mut World, NodeId),
) -> Script<Vec<Fate>> {
    world.wait_until_ready()?;
    let second = true_unix_ms(world.now) / 1000 + 12;
    let cron = format!("{} {} * * * *", second % 60, second / 60 % 60);
    for service in services {
        let (upload, mut change) = world.draft_deploy(service, 100);
        let Change::Deploy { revision, .. } = &mut change else { unreachable!("it is a deploy") };
        revision.limits.timeout = Span(secs(10));
        for index in 0..SCHEDULES {
            let cron = cron.parse().expect("it is valid");
            add_schedule(Schedule::new(cron, format!("{path}/{index}")), revision);
        }
        world.deploy_draft(service, None, (upload, change))?;
    }
    let wait_ms = (second * 1000).checked_sub(true_unix_ms(world.now));
    world.run_for(ms(wait_ms.ok_or_else(|| failure("Scenario", "the deploys were slow"))?) + after);
    let shard = world.shard_of(&services[0]);
    let leader = world.wait_for("a leader", RECOVERY, |world| world.leader_of(shard))?;
    strike(world, leader);

    let (mut events, end) = (Vec::new(), world.now + secs(60));
    for service in services {
        let mut statuses = world.read_schedules(service)?;
        while statuses.is_empty() || statuses.iter().any(|it| it.recent.is_empty()) {
            if world.now > end {
                return Err(failure("NoProgress", format_args!("{service} has {statuses:?}")));
            }
            world.run_for(ms(500));
            statuses = world.read_schedules(service)?;
        }
        events.extend(
            statuses.into_iter().map(|mut it| (service, it.schedule.path, it.recent.remove(0))),
        );
    }
    let runs = BTreeSet::from_iter(world.history.iter().filter_map(|record| match record {
        Record::FiringRun(it) if it.tick_unix_ms == second * 1000 => Some((&it.service, &it.path)),
        _ => None,
    }));
    let fate = |(service, path, event)| Fate { has_run: runs.contains(&(service, &path)), event };
    Ok(events.into_iter().map(fate).collect())
}
