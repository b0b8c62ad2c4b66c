//! Promise 2 for schedules: each tick has one outcome or is reported as missed, runs at most once,
//! and does not run once its generation is gone.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::schedule::{Firing, MissCause, ScheduleEvent, ScheduleStatus};
use torpor_model::{Executed, Generation, Instant};

use crate::Rules;
use crate::catalog::Catalog;
use crate::history::{FiringRun, ScheduleRead};
use crate::service::Service;
use crate::verdict::{At, Findings, Rule};

/// All that was seen of the schedules with one expression and path.
#[derive(Default)]
struct Named<'a> {
    runs: BTreeMap<u64, &'a FiringRun>,
    reads: Vec<(&'a ScheduleRead, &'a ScheduleStatus)>,
}

pub fn check(
    service: &Service,
    catalog: &Catalog,
    rules: &Rules,
    runs_recorded: bool,
    findings: &mut Findings,
) {
    let mut all = BTreeMap::<(&str, &str), Named>::new();
    for &run in &service.firing_runs {
        let named = all.entry((&run.cron, &run.path)).or_default();
        if let Some(other) = named.runs.insert(run.tick_unix_ms, run) {
            findings.add(
                Rule::RanTwice,
                format_args!("{run:?} repeats the run at {}", At(other.start)),
            );
        }
        let lease = rules.lease + Duration::from_millis(run.paused_ms);
        if run.generation < catalog.acknowledged.before(run.start - lease) {
            let detail = format_args!("{run:?} started a lease after its generation was replaced");
            findings.add(Rule::StaleGeneration, detail);
        }
    }
    for &read in &service.schedule_reads {
        for status in &read.schedules {
            let name = (status.schedule.cron.as_str(), status.schedule.path.as_str());
            all.entry(name).or_default().reads.push((read, status));
            check_no_gap(status, findings);
        }
    }
    for named in all.values() {
        check_totals(named, findings);
        check_outcomes(named, runs_recorded, findings);
        check_missed(named, findings);
    }
}

fn ticks(status: &ScheduleStatus, from_ms: u64, before_ms: u64) -> u64 {
    status.schedule.cron.count(from_ms.div_ceil(1000)..before_ms.div_ceil(1000)).0
}

/// From its next tick back, a schedule's events cover every tick once. Those before a rewind need not
/// cover the ticks that it has made due again.
fn check_no_gap(status: &ScheduleStatus, findings: &mut Findings) {
    let (mut next_ms, mut due_again_ms) = (Some(status.next_tick_unix_ms), u64::MAX);
    for event in &status.recent {
        let (first_ms, last_ms, count) = match event {
            ScheduleEvent::Fired(it) => (it.tick_unix_ms, it.tick_unix_ms, 1),
            ScheduleEvent::Missed(it) => (it.first_unix_ms, it.last_unix_ms, it.count),
            ScheduleEvent::Rewound { to_unix_ms } => (to_unix_ms + 1, *to_unix_ms, 0),
        };
        let left_out =
            |next: u64| ticks(status, last_ms + 1, next.min(due_again_ms).max(last_ms + 1));
        let adjoins = next_ms.is_none_or(|it| last_ms < it && left_out(it) == 0);
        if !adjoins || ticks(status, first_ms, last_ms + 1) != count {
            findings
                .add(Rule::TickUnaccounted, format_args!("{event:?} does not fit in {status:?}"));
        }
        next_ms = (count > 0).then_some(first_ms);
        if let ScheduleEvent::Rewound { .. } = event {
            due_again_ms = due_again_ms.min(first_ms);
        }
    }
}

/// Between any two reads, the totals grow by the ticks that the schedule passed.
fn check_totals(named: &Named, findings: &mut Findings) {
    let mut first = BTreeMap::<(Generation, u64), &ScheduleStatus>::new();
    for &(_, status) in &named.reads {
        let mut pair = [*first.entry((status.since, status.rewinds)).or_insert(status), status];
        pair.sort_by_key(|status| status.next_tick_unix_ms);
        let [from, to] = pair;
        let passed = ticks(status, from.next_tick_unix_ms, to.next_tick_unix_ms);
        if from.fired + from.missed + passed != to.fired + to.missed {
            let detail = format_args!("{passed} ticks lie between {from:?} and {to:?}");
            findings.add(Rule::TickUnaccounted, detail);
        }
    }
}

fn check_outcomes(named: &Named, runs_recorded: bool, findings: &mut Findings) {
    let mut outcomes = BTreeMap::<u64, &Firing>::new();
    for event in named.reads.iter().flat_map(|(_, status)| &status.recent) {
        let ScheduleEvent::Fired(firing) = event else { continue };
        match outcomes.insert(firing.tick_unix_ms, firing) {
            Some(other) if other != firing => {
                findings
                    .add(Rule::TwoOutcomes, format_args!("a tick has {other:?} and {firing:?}"));
            }
            _ => {}
        }
    }
    for firing in outcomes.values().filter(|_| runs_recorded) {
        let run = named.runs.get(&firing.tick_unix_ms);
        let explained = match firing.problem.as_ref().map_or(Executed::Yes, |it| it.executed) {
            Executed::Yes => run.is_some_and(|run| Some(run.generation) == firing.generation),
            Executed::No => run.is_none(),
            Executed::Maybe => true,
        };
        if !explained {
            findings.add(Rule::RunUnexplained, format_args!("{firing:?} has the run {run:?}"));
        }
    }
}

/// A tick that was too late runs only after a rewind, which takes that report back.
fn check_missed(named: &Named, findings: &mut Findings) {
    // A report stands at least until the last read that shows no further rewind.
    let mut last_reads = BTreeMap::<(Generation, u64), Instant>::new();
    for (read, status) in &named.reads {
        let last = last_reads.entry((status.since, status.rewinds)).or_default();
        *last = read.start.max(*last);
    }
    for (_, status) in &named.reads {
        let stands_until = last_reads[&(status.since, status.rewinds)];
        for event in &status.recent {
            let ScheduleEvent::Missed(missed) = event else { continue };
            let runs = named.runs.range(missed.first_unix_ms..).map(|(_, run)| run);
            let run = runs
                .take_while(|run| run.tick_unix_ms <= missed.last_unix_ms)
                .find(|run| run.generation >= status.since && run.start < stands_until);
            if let Some(run) = run.filter(|_| missed.cause == MissCause::TooLate) {
                findings.add(Rule::RunUnexplained, format_args!("{run:?} is among {missed:?}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::schedule::Missed;
    use torpor_model::{Code, OutcomeKind, Schedule};

    use super::*;
    use crate::fixtures::*;
    use crate::history::Action;

    const CRON: &str = "* * * * * *";

    fn ran(second: u64) -> FiringRun {
        let (cron, path, tick_unix_ms) = (CRON.into(), "/".into(), second * 1000);
        let (generation, start) = (Generation(1), ms(tick_unix_ms));
        FiringRun { service: service(), cron, path, tick_unix_ms, generation, start, paused_ms: 0 }
    }

    fn fired(second: u64, code: Option<Code>) -> ScheduleEvent {
        ScheduleEvent::Fired(Firing {
            tick_unix_ms: second * 1000,
            due_unix_ms: second * 1000,
            outcome: code.map_or(OutcomeKind::Success, Code::kind),
            status: code.map_or(200, Code::status),
            problem: code.map(|code| code.because("")),
            generation: Some(Generation(1)),
            refusals: 0,
            timing: None,
        })
    }

    fn missed(first: u64, last: u64, count: u64) -> ScheduleEvent {
        let (first_unix_ms, last_unix_ms) = (first * 1000, last * 1000);
        ScheduleEvent::Missed(Missed {
            count,
            first_unix_ms,
            last_unix_ms,
            cause: MissCause::TooLate,
        })
    }

    fn seen(next: u64, total: u64, recent: &[ScheduleEvent]) -> ScheduleRead {
        let status = ScheduleStatus {
            schedule: Schedule::new(CRON.parse().unwrap(), "/"),
            since: Generation(1),
            next_tick_unix_ms: next * 1000,
            fired: total,
            missed: 0,
            rewinds: 0,
            recent: recent.to_vec(),
        };
        ScheduleRead { service: service(), start: ms(next * 1000), schedules: vec![status] }
    }

    #[test]
    fn a_tick_has_one_run_and_one_outcome() {
        let (good, lost) = (|| seen(2, 1, &[fired(1, None)]), Some(Code::LeaseLost));
        assert_eq!(broken![ran(1), good(), good()], []);
        assert_eq!(broken![ran(1), ran(1), good()], [Rule::RanTwice]);
        assert_eq!(broken![ran(1), good(), seen(2, 1, &[fired(1, lost)])], [Rule::TwoOutcomes]);
    }

    #[test]
    fn the_lease_for_a_firings_start_stands_still_with_its_holders_clock() {
        let rollout = || deploy(2, 0, 1000).acknowledged(2);
        let after = |paused_ms| FiringRun { paused_ms, ..ran(6) };
        assert_eq!(broken![rollout(), after(3500)], []);
        assert_eq!(broken![rollout(), after(2500)], [Rule::StaleGeneration]);
    }

    #[test]
    fn runs_agree_with_what_is_reported() {
        let refused = seen(2, 1, &[fired(1, Some(Code::Overloaded))]);
        assert_eq!(broken![ran(1), refused], [Rule::RunUnexplained]);
        assert_eq!(broken![ran(2), seen(2, 1, &[fired(1, None)])], [Rule::RunUnexplained]);
        assert_eq!(broken![ran(2), seen(4, 3, &[missed(1, 3, 3)])], [Rule::RunUnexplained]);
    }

    #[test]
    fn a_tick_that_runs_after_a_rewind_is_no_longer_reported_as_missed() {
        let before = || ScheduleRead { start: ms(1000), ..seen(4, 3, &[missed(1, 3, 3)]) };
        let after = |earlier| {
            let rewound = ScheduleEvent::Rewound { to_unix_ms: 1000 };
            let mut read = seen(3, 2, &[fired(2, None), rewound, earlier]);
            read.schedules[0].rewinds = 1;
            read
        };
        assert_eq!(broken![before(), ran(2), after(missed(1, 1, 1))], []);
        assert_eq!(broken![before(), ran(2), after(missed(1, 3, 3))], [Rule::RunUnexplained]);
    }

    #[test]
    fn no_tick_goes_unreported() {
        assert_eq!(broken![seen(5, 4, &[fired(4, None), missed(1, 3, 3)]), seen(9, 8, &[])], []);
        for wrong in [missed(1, 2, 2), missed(1, 3, 2), missed(1, 4, 4)] {
            assert_eq!(broken![seen(5, 4, &[fired(4, None), wrong])], [Rule::TickUnaccounted]);
        }
        let rewound = |second: u64| {
            let rewound = ScheduleEvent::Rewound { to_unix_ms: second * 1000 };
            seen(second + 1, 0, &[rewound, fired(9, None), missed(1, 3, 3)])
        };
        assert_eq!(
            (broken![rewound(3)], broken![rewound(4)]),
            (vec![], vec![Rule::TickUnaccounted])
        );
        assert_eq!(broken![seen(5, 4, &[]), seen(9, 7, &[])], [Rule::TickUnaccounted]);
    }

    #[test]
    fn a_deleted_service_does_not_fire() {
        let deployed = || deploy(1, 0, 1).acknowledged(1);
        let deleted = || change(Action::Delete, 2, 3).acknowledged(2);
        assert_eq!(broken![deployed(), deleted(), ran(1)], []);
        assert_eq!(broken![deployed(), deleted(), ran(3)], [Rule::StaleGeneration]);
    }
}
