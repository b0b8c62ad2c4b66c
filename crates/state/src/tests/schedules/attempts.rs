//! What a firing's record makes of a tick whose schedule has attempts.

use torpor_model::call::job::{AttemptResult, JobSettings};
use torpor_model::schedule::Firing;
use torpor_model::tenant::TenantState;
use torpor_model::{OutcomeKind, Span};

use super::*;
use crate::jobs::Verdict;
use crate::legacy::firings::EndedWithoutVerdict;

const BACKOFF_MS: u64 = 100;

fn claimed() -> (Group, Due) {
    let mut group = Group::default();
    group.upload("s", "code", 0);
    let schedule = Schedule::new("* * * * * *".parse().unwrap(), "/");
    let backoff = Span(Duration::from_millis(BACKOFF_MS));
    let revision = Revision {
        schedules: vec![Schedule { attempts: 3, ..schedule }],
        jobs: Some(JobSettings { backoff, ..JobSettings::default() }),
        ..Revision::of(Digest::of(b"code"))
    };
    group.change(Change::Deploy { revision, percent: 100 }).unwrap();
    let next_ms = group.step(ScheduleCommand::Record(Vec::new())).next_ms().unwrap();
    let due = group.claim(next_ms).remove(0);
    (group, due)
}

fn answered_500(due: &Due) -> Option<Firing> {
    let firing = due.failed(Code::GuestTrapped.because(""));
    Some(Firing { outcome: OutcomeKind::Success, status: 500, problem: None, ..firing })
}

fn failed(due: &Due, after: Option<Duration>, may_still_act: bool) -> ScheduleCommand {
    let result = AttemptResult { status: 500, code: None, detail: String::new(), generation: None };
    let verdict = Some(Verdict::Failed { result, after, may_still_act });
    let (service, place, firing) = (due.service.clone(), due.place, answered_500(due));
    ScheduleCommand::Record(vec![Ended { service, place, firing, verdict, recorded_ms: None }])
}

fn failed_in_format_7(due: &Due) -> ScheduleCommand {
    let (service, place, firing) = (due.service.clone(), due.place, answered_500(due));
    ScheduleCommand::Record7(vec![EndedWithoutVerdict { service, place, firing }])
}

/// Before the second attempt, if the tick has become a job.
fn pause_ms(state: TenantState, command: impl FnOnce(&Due) -> ScheduleCommand) -> Option<u64> {
    let (mut group, due) = claimed();
    group.stand(1, state);
    let outlook = group.apply(Command::Schedules(command(&due))).jobs?;
    Some(outlook.prospects[0].1.timer_ms.unwrap() - due.due_ms)
}

#[test]
fn a_ticks_second_attempt_waits_as_a_jobs_does() {
    let pause = |after, may_still_act| {
        pause_ms(TenantState::Active, |due| failed(due, after, may_still_act)).unwrap()
    };
    assert!((BACKOFF_MS..2 * BACKOFF_MS).contains(&pause(None, false)));
    assert_eq!(pause(Some(Duration::from_secs(5)), false), 5000);
    assert!(pause(None, true) >= 2000);
    let lost = |due: &Due| ScheduleCommand::Expire { up_to: due.place, except: [].into() };
    assert!(pause_ms(TenantState::Active, lost).unwrap() >= 2000);
}

#[test]
fn a_firing_that_fails_in_a_suspension_keeps_its_attempts() {
    assert!(pause_ms(TenantState::Suspended, |due| failed(due, None, false)).is_some());
}

#[test]
fn records_of_store_format_7_apply_as_they_did() {
    let lost = |due: &Due| ScheduleCommand::Expire7 { up_to: due.place, except: [].into() };
    for command in [failed_in_format_7, lost] {
        assert!(pause_ms(TenantState::Active, command).unwrap() < 2 * BACKOFF_MS);
        assert_eq!(pause_ms(TenantState::Suspended, command), None);
    }
}
