//! Promise 1, for calls and reads: whatever starts after an acknowledgment sees that generation
//! or a newer one. A delete is a generation too. Any answer of the control API is an acknowledgment
//! of what it shows, be that a generation or that there is no such service. A read is also no older
//! than a generation that a call has shown.

use torpor_model::{Code, Generation, Instant, OutcomeKind};

use crate::catalog::{Catalog, absences};
use crate::history::Call;
use crate::service::Service;
use crate::verdict::{At, Findings, Rule};

pub fn check(service: &Service, catalog: &Catalog, findings: &mut Findings) {
    for seen in service.answers() {
        let ran = match seen.answer.outcome {
            OutcomeKind::Success | OutcomeKind::Failure => true,
            // A key keeps its refusal, by the terms of that generation.
            OutcomeKind::Refusal => seen.key.is_some(),
            OutcomeKind::Undecided => false,
        };
        if seen.answer.code == Some(Code::ServiceNotFound) {
            judge(seen.call, (seen.start, seen.end), None, catalog, findings);
        } else if let Some(generation) = seen.answer.generation.filter(|_| ran) {
            // A replay shows what ran for an earlier request, perhaps the key's first.
            let earlier = seen.key.filter(|_| !seen.is_first_hand());
            let start = earlier.map_or(seen.start, |key| service.keys[key].start());
            judge(seen.call, (start, seen.end), Some(generation), catalog, findings);
            if generation <= catalog.deleted.before(start) {
                let detail = format_args!(
                    "ran generation {generation}, though a later delete was shown by {}",
                    At(start)
                );
                findings.blame(Rule::StaleGeneration, seen.call, detail);
            }
        }
    }
    for read in service.reads.iter().filter(|it| it.asked.is_none()) {
        let floor = catalog.sighted.before(read.start);
        if let Some(saw) = read.generation.filter(|saw| *saw < floor) {
            let detail = format_args!(
                "read generation {saw}, though {floor} was seen by {}",
                At(read.start)
            );
            findings.add(Rule::StaleGeneration, detail);
        }
    }
    absences(service).for_each(|times| judge(None, times, None, catalog, findings));
}

fn judge(
    call: Option<&Call>,
    (start, end): (Instant, Instant),
    saw: Option<Generation>,
    catalog: &Catalog,
    findings: &mut Findings,
) {
    let floor = catalog.acknowledged.before(start);
    let stale = match saw {
        Some(generation) => generation < floor,
        None => floor > Generation(0) && !catalog.may_be_deleted(floor, end),
    };
    if stale {
        let saw = saw.map_or("no service".into(), |it| format!("generation {it}"));
        let detail = format_args!("saw {saw}, though {floor} was acknowledged by {}", At(start));
        findings.blame(Rule::StaleGeneration, call, detail);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;
    use crate::history::{Action, Change, ChangeResult, Read};

    const STALE: [Rule; 1] = [Rule::StaleGeneration];

    fn first() -> Change {
        deploy(1, 0, 1).acknowledged(1)
    }

    fn second() -> Change {
        deploy(2, 10, 20).acknowledged(2)
    }

    #[test]
    fn only_a_call_started_after_the_acknowledgment_must_be_fresh() {
        assert_eq!(broken![first(), second(), call(1, 20, 90).success(1, 1)], []);
        assert_eq!(broken![first(), second(), call(1, 21, 22).success(1, 1)], STALE);
    }

    #[test]
    fn a_call_is_no_acknowledgment_but_a_read_is() {
        let old = || call(2, 15, 16).success(1, 1);
        assert_eq!(broken![first(), second(), call(1, 11, 12).success(2, 2), old()], []);
        assert_eq!(broken![first(), second(), read(11, 12, Some(2)), old()], STALE);
    }

    #[test]
    fn a_generation_in_the_history_is_acknowledged() {
        let listed = Read { asked: Some(Generation(2)), ..read(11, 12, Some(2)) };
        assert_eq!(broken![first(), second(), listed, call(1, 15, 16).success(1, 1)], STALE);
    }

    #[test]
    fn word_that_there_is_no_service_acknowledges_its_delete() {
        let delete = || change(Action::Delete, 10, 90);
        let result = ChangeResult::Rejected(Code::ServiceNotFound);
        let repeat = || Change { result, ..change(Action::Delete, 11, 12) };
        let old = |start| call(1, start, 20).success(1, 1);
        assert_eq!(broken![first(), delete(), repeat(), old(12)], []);
        assert_eq!(broken![first(), delete(), repeat(), old(13)], STALE);
        assert_eq!(broken![first(), delete(), read(11, 12, None), old(13)], STALE);
        assert_eq!(broken![first(), repeat()], STALE);
        let (slow, early) = (deploy(1, 0, 90).acknowledged(1), call(2, 5, 6).success(1, 1));
        assert_eq!(broken![slow, early, read(11, 12, None), old(13)], []);
        let revived = call(1, 15, 16).success(3, 2);
        assert_eq!(broken![first(), delete(), repeat(), deploy(2, 13, 14), revived], []);
    }

    #[test]
    fn a_read_is_never_stale() {
        assert_eq!(broken![first(), second(), read(21, 22, Some(1))], STALE);
        assert_eq!(broken![first(), read(2, 3, None)], STALE);
    }

    #[test]
    fn a_read_is_no_older_than_a_call_before_it() {
        let new = || call(1, 11, 12).success(2, 2);
        assert_eq!(broken![first(), second(), new(), read(12, 14, Some(1))], []);
        assert_eq!(broken![first(), second(), new(), read(13, 14, Some(1))], STALE);
    }

    #[test]
    fn a_service_goes_missing_only_by_a_later_delete() {
        let missing = || call(1, 30, 31).problem(Code::ServiceNotFound);
        let delete = |start| change(Action::Delete, start, start + 1);
        assert_eq!(broken![missing()], []);
        assert_eq!(broken![first(), missing()], STALE);
        assert_eq!(broken![first(), delete(2), second(), missing()], []);
        assert_eq!(broken![first(), delete(2).rejected(), missing()], STALE);
        assert_eq!(broken![first(), delete(32), missing()], STALE);
        let redeploy = deploy(2, 10, 20).acknowledged(3);
        assert_eq!(broken![first(), delete(2).acknowledged(2), redeploy, missing()], STALE);
    }

    #[test]
    fn nothing_answers_after_an_acknowledged_delete() {
        let delete = change(Action::Delete, 2, 3).acknowledged(2);
        assert_eq!(broken![first(), delete, call(1, 4, 5).success(1, 1)], STALE);
    }

    #[test]
    fn a_replay_is_as_old_as_its_first_request() {
        let original = |start| call(1, start, 25).key("k").problem(Code::OutcomeUnavailable);
        let old = || call(2, 30, 31).key("k").success(1, 1);
        assert_eq!(broken![first(), second(), original(5), old().replayed()], []);
        assert_eq!(broken![first(), second(), original(21), old().replayed()], STALE);
        assert_eq!(broken![first(), second(), original(5), old()], STALE);
    }
}
