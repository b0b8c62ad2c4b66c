//! What jobs promise when nothing fails, and through one failure at a time.

use std::time::Duration;

use torpor_core::control::{ControlRequest, TenantRequest};
use torpor_core::wire::Lane;
use torpor_model::api::Change;
use torpor_model::call::job::JobSettings;
use torpor_model::schedule::ScheduleEvent;
use torpor_model::tenant::TenantState;
use torpor_model::{Instant, Schedule, ServiceId, Span};

use super::{measure, measure_ms};
use crate::churn;
use crate::clients::JobDraft;
use crate::dice::{ms, secs, us};
use crate::network::Barrier;
use crate::schedules::add_schedule;
use crate::world::{Script, World, failure};

pub fn play(world: &mut World) -> Script {
    let settings = JobSettings::default();
    let backoff = Span(ms(10));
    world.clients.jobs.settings =
        Some(JobSettings { concurrency: 8, public: true, backoff, ..settings });
    world.wait_until_ready()?;
    let service = world.name_services_of("t0", 1).remove(0);
    world.deploy(&service, None)?;
    at_rest_and_across_an_election(world, &service)?;
    through_a_suspension(world, &service)?;
    behind_a_backlog(world, &service)?;
    with_work_after_the_response(world, &service)?;
    with_a_leader_cut_off(world, &service)?;
    with_holders_that_outlast_their_leader(world, &service)?;
    of_a_schedule(world, &service)?;
    beside_a_canary_without_jobs(world, &service)?;
    through_moves(world, &service)
}

/// Repeats it with a key until it is accepted. Returns its number.
fn send(world: &mut World, draft: JobDraft) -> Script<usize> {
    let key = Some(world.new_key());
    let number = world.add_job(JobDraft { key, ..draft });
    world.persist(|world| {
        let entry = world.any_entry().expect("a node is up");
        let sent =
            world.wait_on(secs(35), |world, then| world.send_job(entry, number, false, then))?;
        Ok(sent.then_some(number).ok_or(format!("job {number} is refused")))
    })
}

/// How long after it was due its first guest starts.
fn lateness(world: &mut World, number: usize) -> Script<Duration> {
    let job = &world.clients.jobs.all[number];
    let due = job.first_sent + job.draft.delay;
    let start = |world: &mut World| Some(world.clients.jobs.all[number].runs.first()?.start);
    let start: Script<Instant> = world.wait_for("a job", (due - world.now) + secs(20), start);
    Ok(start.map_err(|it| failure("JobStuck", it.detail))? - due)
}

/// The same without the time that the dice gave to loading its code.
fn lateness_beyond_wake(world: &mut World, number: usize) -> Script<Duration> {
    let late = lateness(world, number)?;
    Ok(late.saturating_sub(world.clients.jobs.all[number].runs[0].wake))
}

fn at_rest_and_across_an_election(world: &mut World, service: &ServiceId) -> Script {
    let number = send(world, JobDraft { delay: secs(40), ..JobDraft::of(service, "/echo") })?;
    let work = |world: &mut World| {
        let before = world.observer.work;
        world.run_for(secs(5));
        (world.observer.work.writes + world.observer.work.reads) - (before.writes + before.reads)
    };
    world.run_for(secs(15));
    let work = work(world);
    measure(world, "reads and writes while a job waits", work, 0)?;
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
    world.stop(leader, secs(3));
    let late = lateness_beyond_wake(world, number)?;
    measure_ms(world, "by which a delay was late", late, ms(50))
}

fn through_a_suspension(world: &mut World, service: &ServiceId) -> Script {
    let order = |world: &mut World, state| {
        let (tenant, key) = (service.tenant.clone(), Some(world.new_key()));
        let order = ControlRequest::Tenant(TenantRequest::Order { tenant, state, unix_ms: 0, key });
        world.ask(None, &order)?.map(drop).map_err(|it| failure("NoProgress", it))
    };
    let number = send(world, JobDraft { delay: secs(5), ..JobDraft::of(service, "/echo") })?;
    order(world, TenantState::Suspended)?;
    world.run_for(secs(10));
    let runs = world.clients.jobs.all[number].runs.len();
    measure(world, "guests of a suspended tenant", runs as u64, 0)?;
    order(world, TenantState::Active)?;
    lateness(world, number).map(drop)
}

fn behind_a_backlog(world: &mut World, service: &ServiceId) -> Script {
    let mut others = world.name_services_of("t1", 200);
    others.retain(|it| world.shard_of(it) == world.shard_of(service));
    world.clients.services.truncate(1);
    world.deploy(&others[0], None)?;
    let first = send(world, JobDraft::of(&others[0], "/echo"))?;
    lateness(world, first)?;
    for _ in 0..200 {
        let (number, entry) =
            (world.add_job(JobDraft::of(service, "/sleep/100")), world.any_entry());
        world.send_job(entry.expect("a node is up"), number, false, Box::new(|_, _| {}));
        world.run_for(ms(1));
    }
    let number = send(world, JobDraft::of(&others[0], "/echo"))?;
    let late = lateness_beyond_wake(world, number)?;
    measure_ms(world, "that a job waited behind another tenant's backlog", late, ms(50))?;
    world.audit_jobs()
}

/// That is part of the attempt. The audit cannot hold it against the concurrency, as a host's death may cut it short.
fn with_work_after_the_response(world: &mut World, service: &ServiceId) -> Script {
    let first = world.clients.jobs.all.len();
    for _ in 0..12 {
        send(world, JobDraft::of(service, "/sleep/2000/after/data"))?;
    }
    world.audit_jobs()?;
    let runs = world.clients.jobs.all[first..].iter().flat_map(|it| &it.runs);
    let starts = Vec::from_iter(runs.map(|it| it.start));
    let running =
        |at: &Instant| starts.iter().filter(|it| *it <= at && *at < **it + ms(1800)).count();
    let most = starts.iter().map(running).max().unwrap_or(0);
    measure(world, "guests at once that had responded", most as u64, 8)
}

/// Its guests go on writing. They may be tried again, but only once they can no longer act.
fn with_a_leader_cut_off(world: &mut World, service: &ServiceId) -> Script {
    for _ in 0..6 {
        send(world, JobDraft::of(service, "/sleep/9000/data"))?;
    }
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
    let (from, to) = world.nodes().partition(|node| *node == leader);
    let lane = world.dice.pick(&[None, Some(Lane::Log)]);
    let span = world.dice.between(secs(1), secs(6));
    world.raise(Barrier { from, to, both_ways: true, lane, holds: false }, span);
    world.run_for(secs(10));
    world.audit_jobs()
}

/// The leader has no cell, so its attempts run on other nodes. It then loses its shard, and still reaches them.
fn with_holders_that_outlast_their_leader(world: &mut World, service: &ServiceId) -> Script {
    world.wait_until_ready()?;
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
    for _ in 0..4 {
        world.hosts(leader).for_each(|host| world.kill_host(leader, host));
        let number = world.add_job(JobDraft::of(service, "/sleep/9000/data"));
        world.send_job(leader, number, false, Box::new(|_, _| {}));
        world.run_for(ms(10));
    }
    world.run_for(ms(200));
    let (from, to) = world.nodes().partition(|node| *node == leader);
    let lane = Some(Lane::Control);
    world.raise(Barrier { from, to, both_ways: false, lane, holds: true }, secs(8));
    world.run_for(secs(10));
    world.audit_jobs()
}

/// A firing is always under way, so the leader's death loses one.
fn of_a_schedule(world: &mut World, service: &ServiceId) -> Script {
    let (upload, mut change) = world.draft_deploy(service, 100);
    let Change::Deploy { revision, .. } = &mut change else { unreachable!("it is a deploy") };
    let schedule = Schedule::new("* * * * * *".parse().expect("it is valid"), "/sleep/1100");
    add_schedule(Schedule { attempts: 2, ..schedule }, revision);
    world.deploy_draft(service, None, (upload, change))?;
    let lead_in = world.dice.between(secs(2), secs(3));
    world.run_for(lead_in);
    let shard = world.shard_of(service);
    let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
    world.stop(leader, secs(1));
    world.run_for(secs(10));
    let events = world.read_schedules(service)?.remove(0).recent.into_iter().rev();
    let failed = Vec::from_iter(events.filter_map(|event| match event {
        ScheduleEvent::Fired(it) if it.problem.is_some() => Some((it.tick_unix_ms, 2)),
        _ => None,
    }));
    world.report.figures.insert("ticks that became jobs".into(), failed.len() as u64);
    world.deploy(service, None)?;
    match &world.clients.jobs.ticks {
        ran if *ran == failed => Ok(()),
        ran => Err(failure("TickLost", format_args!("{failed:?} failed, and {ran:?} ran again"))),
    }
}

fn beside_a_canary_without_jobs(world: &mut World, service: &ServiceId) -> Script {
    let settings = world.clients.jobs.settings.take();
    let canary = world.draft_deploy(service, 50);
    world.clients.jobs.settings = settings;
    world.deploy_draft(service, None, canary)?;
    for _ in 0..20 {
        let number = send(world, JobDraft::of(service, "/echo"))?;
        lateness(world, number)?;
    }
    world.audit_jobs()
}

/// Of two nodes, the leader restarts, and the other's wall clock falls behind. The next leader cannot date the sends
/// that are repeated, and its log has some of them already.
pub fn disputed_sends(world: &mut World) -> Script {
    world.clients.jobs.settings = Some(JobSettings { public: true, ..JobSettings::default() });
    world.wait_until_ready()?;
    let service = world.name_services_of("t0", 1).remove(0);
    world.deploy(&service, None)?;
    let shard = world.shard_of(&service);
    for _ in 0..3 {
        world.wait_until_ready()?;
        let leader = world.wait_for("a leader", secs(2), |world| world.leader_of(shard))?;
        let entry = world.nodes().find(|it| *it != leader).expect("there are two");
        for _ in 0..30 {
            let number =
                world.add_job(JobDraft { delay: secs(1), ..JobDraft::of(&service, "/echo") });
            world.send_job(entry, number, false, Box::new(|_, _| {}));
            world.run_for(us(200));
        }
        world.stop(leader, ms(500));
        world.machines[entry].clock.set_wall_error(-3000);
        world.run_for(secs(8));
        world.audit_jobs()?;
        world.run_for(secs(3));
    }
    Ok(())
}

/// Nodes join, so shards move and split. No job may run a second time for that.
fn through_moves(world: &mut World, service: &ServiceId) -> Script {
    let (first, nodes) = (world.clients.jobs.all.len(), world.machines.0.len());
    for round in 0..120 {
        if round % 20 == 0 {
            let join = churn::join(nodes + 1 + round / 20);
            world.ask(None, &join)?.map_err(|it| failure("NoProgress", it))?;
        }
        send(world, JobDraft::of(service, "/sleep/700/data"))?;
        world.run_for(ms(100));
    }
    world.wait_until_placed()?;
    world.audit_jobs()?;
    let repeated = world.clients.jobs.all[first..].iter().filter(|it| it.runs.len() != 1).count();
    measure(world, "jobs that did not run once while shards moved", repeated as u64, 0)
}

#[cfg(test)]
mod tests {
    use torpor_model::OutcomeKind;
    use torpor_model::tenant::Quota;
    use torpor_state::map::NodeId;

    use super::*;
    use crate::clients::CallDraft;
    use crate::dice::Dice;
    use crate::setup::Setup;
    use crate::{Plan, Scenario};

    #[test]
    fn attempts_leave_a_part_of_the_quota_on_concurrent_calls_to_callers() {
        for (nodes, quota, for_jobs) in [(1, 2, 1), (3, 2, 1), (3, 4, 3), (5, 8, 6)] {
            let mut world = World::new(Plan::default(), Setup::calm(nodes), Dice::new(0), None);
            let service = deployed(&mut world).unwrap();
            let quotas = [(Quota::ConcurrentCalls, Some(quota))].into();
            world.set_quotas(service.tenant.clone(), quotas).unwrap();
            world.run_for(secs(11));
            for _ in 0..20 {
                send(&mut world, JobDraft::of(&service, "/sleep/3000")).unwrap();
            }
            world.run_for(secs(1));
            assert_eq!(world.clients.jobs.guests[&service], for_jobs, "{nodes} nodes, {quota}");
            for entry in Vec::from_iter(world.nodes()).into_iter().cycle().take(20) {
                let draft = CallDraft::plain(&service);
                let answer = world.wait_on(secs(35), |it, then| _ = it.call(entry, draft, then));
                let outcome = answer.unwrap().unwrap().outcome;
                assert_eq!(outcome, OutcomeKind::Success, "{nodes} nodes, {quota}");
                world.run_for(ms(300));
            }
            world.audit_jobs().unwrap();
        }
    }

    #[test]
    fn backlogs_under_several_leaders_leave_a_part_of_the_quota_to_callers() {
        let most_at_once = |backlogs| {
            let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
            let tenant = deployed(&mut world).unwrap().tenant;
            let services = world.name_services_of(tenant.as_str(), backlogs);
            for service in &services {
                world.deploy(service, None).unwrap();
            }
            world.set_quotas(tenant, [(Quota::ConcurrentCalls, Some(8))].into()).unwrap();
            world.run_for(secs(11));
            for service in services.iter().cycle().take(48) {
                let draft = JobDraft { delay: secs(2), ..JobDraft::of(service, "/sleep/2000") };
                send(&mut world, draft).unwrap();
            }
            world.run_for(secs(20));
            let runs = world.clients.jobs.all.iter().flat_map(|it| &it.runs);
            let starts = Vec::from_iter(runs.map(|it| it.start));
            let running =
                |at| starts.iter().filter(|it| *it <= at && *at < **it + ms(1800)).count();
            starts.iter().map(running).max().unwrap()
        };
        assert_eq!(most_at_once(1), 6);
        let most = most_at_once(6);
        torpor_check::expect_failure("each leader counts the same room", || assert!(most <= 6));
    }

    #[test]
    fn a_backlog_does_not_take_every_cell_that_comes_free() {
        for (tenant, cells) in [("t1", 1), ("t0", 1), ("t0", 8)] {
            let mut setup = Setup::calm(1);
            (setup.bounds[0].hosts, setup.bounds[0].cells_per_host) = (1, cells);
            let mut world = World::new(Plan::default(), setup, Dice::new(0), None);
            let busy = deployed(&mut world).unwrap();
            let other = world.name_services_of(tenant, 1).remove(0);
            world.deploy(&other, None).unwrap();
            for _ in 0..200 {
                send(&mut world, JobDraft::of(&busy, "/sleep/700")).unwrap();
            }
            let number = send(&mut world, JobDraft::of(&other, "/echo")).unwrap();
            let late = lateness(&mut world, number).unwrap();
            assert!(late < secs(3), "{late:?} for {tenant} with {cells} cells");
        }
    }

    #[test]
    fn a_backlog_that_computes_leaves_cpu_to_its_services_callers() {
        let mut setup = Setup::calm(1);
        setup.bounds[0].hosts = 1;
        let mut world = World::new(Plan::default(), setup, Dice::new(0), None);
        let (service, entry) = (deployed(&mut world).unwrap(), world.any_entry().unwrap());
        let refused_of_20 = |world: &mut World| {
            let is_refused = |_: &u32| {
                world.run_for(ms(500));
                let draft = CallDraft::plain(&service);
                let answer = world.wait_on(secs(35), |it, then| _ = it.call(entry, draft, then));
                answer.unwrap().unwrap().outcome == OutcomeKind::Refusal
            };
            (0..20).filter(is_refused).count()
        };
        assert_eq!(refused_of_20(&mut world), 0);
        for _ in 0..200 {
            send(&mut world, JobDraft::of(&service, "/work/500000")).unwrap();
        }
        let refused = refused_of_20(&mut world);
        torpor_check::expect_failure("jobs take their callers' CPU", || assert_eq!(refused, 0));
    }

    #[test]
    fn a_retry_gives_a_job_its_own_attempts_whatever_the_generation_takes() {
        let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
        let service = deployed(&mut world).unwrap();
        let (usual, entry) = (world.clients.jobs.settings, world.any_entry().unwrap());
        let deploy = |world: &mut World, settings| {
            world.clients.jobs.settings = settings;
            world.deploy(&service, None).unwrap();
        };
        let few = usual.map(|it| JobSettings { attempts: 2, backoff: Span(ms(10)), ..it });
        deploy(&mut world, few);
        let number = send(&mut world, JobDraft::of(&service, "/trap")).unwrap();
        world.audit_jobs().unwrap();
        deploy(&mut world, None);
        world.tend_job(entry, number, false);
        world.run_for(secs(1));
        deploy(&mut world, few);
        world.audit_jobs().unwrap();
        assert_eq!(world.clients.jobs.all[number].runs.len(), 4);
    }

    /// All nodes pause together with their clocks, as on one machine, and a job is sent as soon as they go on.
    #[test]
    fn a_job_that_is_sent_just_after_a_hidden_pause_waits_out_its_delay() {
        for (seed, nodes) in (0..3).flat_map(|seed| [(seed, 1), (seed, 3)]) {
            let plan = Plan { seed, scenario: Scenario::HiddenPause, ..Plan::default() };
            let mut world = World::new(plan, Setup::calm(nodes), Dice::new(seed), None);
            send_after_pauses(&mut world).unwrap();
        }
    }

    /// The peers' readings come over slow links, and each job is sent as those get fast again.
    #[test]
    fn a_leader_with_a_wrong_clock_starts_no_job_before_its_delay() {
        let early_jobs = |error_ms| {
            let mut world = World::new(Plan::default(), Setup::calm(3), Dice::new(0), None);
            let service = deployed(&mut world).unwrap();
            let leader = world.leader_of(world.shard_of(&service)).unwrap();
            world.machines[leader].clock.set_wall_error(error_ms);
            world.run_for(secs(5));
            let is_early = |_: &u32| {
                world.setup.weather.delay_max = ms(40);
                world.run_for(secs(1));
                world.setup.weather.delay_max = ms(1);
                let draft = JobDraft { delay: secs(1), ..JobDraft::of(&service, "/echo") };
                let number = send(&mut world, draft).unwrap();
                lateness(&mut world, number).unwrap();
                let job = &world.clients.jobs.all[number];
                job.runs[0].start < job.first_sent + secs(1)
            };
            (0..40).filter(is_early).count()
        };
        assert_eq!([0, -3_600_000, -500, -20, 500, 3_600_000].map(early_jobs), [0; 6]);
    }

    #[test]
    fn a_job_whose_work_after_its_response_is_cut_runs_again() {
        let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
        let (service, node) = (deployed(&mut world).unwrap(), world.any_entry().unwrap());
        let number = send(&mut world, JobDraft::of(&service, "/sleep/2000/after/data")).unwrap();
        lateness(&mut world, number).unwrap();
        world.run_for(ms(500));
        world.hosts(node).for_each(|host| world.kill_host(node, host));
        world.audit_jobs().unwrap();
        assert_eq!(world.clients.jobs.all[number].runs.len(), 2);
    }

    #[test]
    fn a_tick_whose_work_after_its_response_is_cut_runs_again() {
        let runs_again = |path| {
            let mut world = World::new(Plan::default(), Setup::calm(1), Dice::new(0), None);
            let (service, node) = (deployed(&mut world).unwrap(), world.any_entry().unwrap());
            let (upload, mut change) = world.draft_deploy(&service, 100);
            let Change::Deploy { revision, .. } = &mut change else { unreachable!() };
            let schedule = Schedule::new("* * * * * *".parse().unwrap(), path);
            add_schedule(Schedule { attempts: 2, ..schedule }, revision);
            world.deploy_draft(&service, None, (upload, change)).unwrap();
            world.run_for(secs(3));
            world.hosts(node).for_each(|host| world.kill_host(node, host));
            world.run_for(secs(15));
            !world.clients.jobs.ticks.is_empty()
        };
        assert!(runs_again("/sleep/5000"));
        let runs_again = runs_again("/sleep/5000/after/data");
        torpor_check::expect_failure("its response has decided", || assert!(runs_again));
    }

    /// So many jobs come due in a second that the leader's cells cannot take them all. `fault` gets the leader and
    /// another replica. Returns how often each job has run.
    fn runs_through(attempts: u32, fault: impl Fn(&mut World, [NodeId; 2])) -> Vec<usize> {
        let runs = |other| {
            let mut setup = Setup::calm(3);
            setup.bounds.iter_mut().for_each(|it| (it.hosts, it.cells_per_host) = (1, 8));
            let mut world = World::new(Plan::default(), setup, Dice::new(0), None);
            let service = deployed(&mut world).unwrap();
            world.clients.jobs.settings.as_mut().unwrap().attempts = attempts;
            world.deploy(&service, None).unwrap();
            let leader = world.leader_of(world.shard_of(&service)).unwrap();
            let other = world.nodes().filter(|it| *it != leader).nth(other).unwrap();
            for _ in 0..12 {
                let draft = JobDraft { delay: secs(1), ..JobDraft::of(&service, "/sleep/1000") };
                let number = world.add_job(draft);
                world.send_job(leader, number, true, Box::new(|_, _| {}));
            }
            fault(&mut world, [leader, other]);
            world.run_for(secs(22));
            world.audit_jobs().unwrap();
            Vec::from_iter(world.clients.jobs.all.iter().map(|it| it.runs.len()))
        };
        (0..2).flat_map(runs).collect()
    }

    #[test]
    fn a_job_does_not_lose_its_only_attempt_to_a_node_that_had_died() {
        let runs = runs_through(1, |world, [_, other]| {
            world.run_for(ms(990));
            let (from, to) = world.nodes().partition(|node| *node == other);
            world.raise(Barrier { from, to, both_ways: true, lane: None, holds: false }, secs(20));
        });
        assert_eq!(runs, [1; 24]);
    }

    #[test]
    fn a_success_is_not_lost_with_a_link() {
        let runs = runs_through(2, |world, [leader, other]| {
            world.run_for(ms(1990));
            let (from, to) = ([leader].into(), [other].into());
            world.break_links(
                Barrier { from, to, both_ways: true, lane: None, holds: true },
                secs(6),
            );
        });
        assert_eq!(runs, [1; 24]);
    }

    fn deployed(world: &mut World) -> Script<ServiceId> {
        world.nodes().for_each(|node| world.start(node));
        world.clients.jobs.settings = Some(JobSettings { public: true, ..JobSettings::default() });
        world.wait_until_ready()?;
        let service = world.name_services_of("t0", 1).remove(0);
        world.deploy(&service, None)?;
        Ok(service)
    }

    fn send_after_pauses(world: &mut World) -> Script {
        let service = deployed(world)?;
        for pause in [ms(14), ms(300), ms(990), secs(3), secs(60)] {
            world.run_for(secs(3));
            for node in world.nodes() {
                world.machines[node].clock.stand_still(world.now, world.now + pause);
                world.freeze(node, pause, true);
            }
            world.run_for(pause);
            let number =
                send(world, JobDraft { delay: secs(5), ..JobDraft::of(&service, "/echo") })?;
            let late = lateness(world, number)?;
            let job = &world.clients.jobs.all[number];
            assert!(job.runs[0].start >= job.first_sent + secs(5), "after {pause:?}: {job:?}");
            assert!(late < secs(1), "after {pause:?}: {job:?}");
        }
        Ok(())
    }
}
