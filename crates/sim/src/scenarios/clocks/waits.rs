//! Pauses and bills while one node's clock is wrong and another node is down, and waits through clocks that are set back.

use torpor_model::call::job::JobSettings;

use super::*;
use crate::clients::JobDraft;

const BACKOFF: Duration = secs(20);
const DAY_MS: i64 = 24 * 3600 * 1000;
/// A pause is up to half as long again, and the group's clock loses what a restart has not recorded.
const RETRIED_WITHIN: Duration = secs(45);

fn with_jobs(world: &mut World) -> Script<(ServiceId, NodeId)> {
    let settings = JobSettings { public: true, backoff: Span(BACKOFF), ..JobSettings::default() };
    world.clients.jobs.settings = Some(settings);
    new_service(world)
}

fn send(world: &mut World, entry: NodeId, draft: JobDraft) -> Script<usize> {
    let number = world.add_job(draft);
    let is_kept = world.wait_on(secs(30), |it, then| it.send_job(entry, number, false, then))?;
    is_kept.then_some(number).ok_or_else(|| failure("NoProgress", "a job was refused"))
}

fn await_runs(world: &mut World, number: usize, count: usize) -> Script {
    let has_run = |it: &mut World| (it.clients.jobs.all[number].runs.len() >= count).then_some(());
    world.wait_for("an attempt", RETRIED_WITHIN, has_run)
}

fn fail_once(world: &mut World, entry: NodeId, service: &ServiceId) -> Script<usize> {
    let number = send(world, entry, JobDraft::of(service, "/echo/fails/1"))?;
    await_runs(world, number, 1).map(|()| number)
}

/// Only one clock is ever wrong, so all checks against true time are on.
pub(super) fn one_wrong_clock(world: &mut World) -> Script {
    let (service, wrong) = with_jobs(world)?;
    let dead = world.nodes().find(|it| *it != wrong).expect("there are three");
    for (error_ms, forgets) in [(-2, true), (40, true), (-2, false), (40, false)] {
        world.run_for(secs(1));
        world.stop(dead, secs(600));
        world.machines[wrong].clock.set_wall_error(error_ms * DAY_MS);
        // After a restart, nobody remembers the third clock.
        for node in world.nodes().filter(|it| forgets && *it != dead) {
            world.stop(node, ms(10));
        }
        world.run_for(secs(10));
        let number = fail_once(world, wrong, &service)?;
        world.run_for(secs(8));
        world.start(dead);
        world.wait_until_ready()?;
        await_runs(world, number, 2)?;
        world.machines[wrong].clock.put_right();
    }
    world.audit_jobs()?;
    world.audit_tenant(&service)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;
    use crate::dice::Dice;
    use crate::setup::Setup;

    fn started(nodes: u16) -> (World, ServiceId) {
        let mut world = World::new(Plan::default(), Setup::calm(nodes), Dice::new(0), None);
        world.nodes().for_each(|node| world.start(node));
        world.wait_until_ready().unwrap();
        let (service, _) = with_jobs(&mut world).unwrap();
        (world, service)
    }

    fn set_all(world: &mut World, error_ms: i64) {
        world.machines.0.iter_mut().for_each(|it| it.clock.set_wall_error(error_ms));
        world.run_for(secs(3));
    }

    /// A pause and a delay begin at the first error, and the clocks are then set to the others.
    fn waits_keep_their_lengths(errors_ms: &[i64]) {
        for (nodes, restarts) in [(1, false), (1, true), (3, false), (3, true)] {
            let (mut world, service) = started(nodes);
            set_all(&mut world, errors_ms[0]);
            let (began, world) = (world.now, &mut world);
            let paused = fail_once(world, NodeId(1), &service).unwrap();
            let draft = JobDraft { delay: BACKOFF, ..JobDraft::of(&service, "/echo") };
            let delayed = send(world, NodeId(1), draft).unwrap();
            world.run_for(secs(1));
            for error_ms in &errors_ms[1..] {
                world.nodes().filter(|_| restarts).for_each(|it| world.stop(it, ms(10)));
                set_all(world, *error_ms);
                world.run_for(secs(2));
            }
            for (number, count) in [(paused, 2), (delayed, 1)] {
                await_runs(world, number, count).unwrap();
                assert!(world.clients.jobs.all[number].runs[count - 1].start >= began + BACKOFF);
            }
        }
    }

    #[test]
    fn clocks_that_are_corrected_strand_no_job() {
        waits_keep_their_lengths(&[DAY_MS, 0]);
    }

    #[test]
    fn clocks_that_go_back_wrongly_and_return_cut_no_wait_short() {
        waits_keep_their_lengths(&[0, -DAY_MS, 0]);
    }
}
