//! Promise 2, for keys: one terminal outcome while it is kept, given only to the request that it
//! belongs to. And with or without a key, no two calls share the result of one run.

use torpor_model::{CallKey, Code, Generation, Instant, OutcomeKind};

use crate::Rules;
use crate::history::Answer;
use crate::service::{Key, Seen, Service};
use crate::verdict::{At, Findings, Rule};

pub fn check(service: &Service, rules: &Rules, findings: &mut Findings) {
    for (name, key) in &service.keys {
        check_causes(name, key, findings);
        // No outcome is recorded before the first request, so none is forgotten before this.
        let first_expiry = key.start() + rules.key_retention;
        let (early, late) =
            key.outcomes.split_at(key.outcomes.partition_point(|seen| seen.end < first_expiry));
        check_agreement(name, early, findings);
        if !late.is_empty() {
            check_reuse(name, key, first_expiry, rules, findings);
        }
    }
    check_nonces(service, findings);
}

/// A key can be new again later, but each first-hand outcome is kept for the whole retention.
fn check_reuse(
    name: &CallKey,
    key: &Key,
    first_expiry: Instant,
    rules: &Rules,
    findings: &mut Findings,
) {
    for original in key.outcomes.iter().filter(|seen| seen.is_first_hand()) {
        let kept = first_expiry..original.start + rules.key_retention;
        for later in &key.outcomes {
            if original.end < later.start && kept.contains(&later.end) {
                check_agreement(name, &[*original, *later], findings);
            }
        }
    }
}

/// Judges sightings of what must be one record.
fn check_agreement(name: &CallKey, outcomes: &[Seen], findings: &mut Findings) {
    let Some(first) = outcomes.first() else { return };
    let request = outcomes.iter().find_map(|seen| seen.call).map(|call| call.request);
    let mut first_hand = 0;
    for seen in outcomes {
        first_hand += usize::from(seen.is_first_hand());
        if essence(seen.answer) != essence(first.answer) || (seen.is_first_hand() && first_hand > 1)
        {
            let (answer, other, time) = (seen.answer, first.answer, At(first.end));
            let detail = format_args!("got {answer:?} for {name:?}, after {other:?} at {time}");
            findings.blame(Rule::TwoOutcomes, seen.call, detail);
        }
        if seen.call.is_some_and(|call| Some(call.request) != request) {
            let detail = format_args!("got the outcome of a different request for {name:?}");
            findings.blame(Rule::KeyConfused, seen.call, detail);
        }
    }
}

fn essence(answer: &Answer) -> (OutcomeKind, Option<Code>, u16, Option<Generation>, Option<u64>) {
    let nonce = answer.guest.as_ref().map(|guest| guest.nonce);
    (answer.outcome, answer.code, answer.status, answer.generation, nonce)
}

/// A replay needs another request like this one, and `key_reused` needs one that is unlike it.
fn check_causes(name: &CallKey, key: &Key, findings: &mut Findings) {
    for call in &key.requests {
        let Some(answer) = call.answer() else { continue };
        let has_other = |same: bool| {
            let mut others = key.requests.iter().filter(|it| it.id != call.id);
            others.any(|it| it.start <= call.end && (it.request == call.request) == same)
        };
        let reused = answer.code == Some(Code::KeyReused);
        if (reused && !has_other(false)) || (!reused && answer.replayed && !has_other(true)) {
            let detail = format_args!("got {answer:?}, which no other use of {name:?} explains");
            findings.blame(Rule::KeyConfused, Some(call), detail);
        }
    }
    if let Some(seen) = key.outcomes.first().filter(|seen| seen.end < key.start()) {
        let detail = format_args!("found an outcome for {name:?} before any request");
        findings.blame(Rule::KeyConfused, seen.call, detail);
    }
}

fn check_nonces(service: &Service, findings: &mut Findings) {
    let with_nonce = |seen: Seen<'_>| Some(seen.answer.guest.as_ref()?.nonce);
    let mut results: Vec<_> =
        service.answers().filter_map(|seen| Some((with_nonce(seen)?, seen))).collect();
    results.sort_by_key(|(nonce, _)| *nonce);
    for [(nonce, one), (next, other)] in results.array_windows() {
        if nonce == next && (one.key.is_none() || one.key != other.key) {
            let detail = format_args!("got the nonce {nonce}, as did one at {}", At(one.end));
            findings.blame(Rule::NonceRepeated, other.call, detail);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;
    use crate::history::{Call, Record};

    const HOUR_MS: u64 = 3_600_000;

    fn keyed(id: u64, start: u64) -> Call {
        call(id, start, start + 1).key("k")
    }

    fn after_a_success(second: impl Into<Record>) -> Vec<Rule> {
        broken![deploy(1, 0, 1).acknowledged(1), keyed(1, 2).success(1, 1), second]
    }

    #[test]
    fn a_replay_must_be_identical_and_marked() {
        let again = || keyed(2, 5).success(1, 1);
        assert_eq!(after_a_success(again().nonce(1).replayed()), []);
        assert_eq!(after_a_success(again().nonce(1)), [Rule::TwoOutcomes]);
        assert_eq!(after_a_success(again().nonce(2).replayed()), [Rule::TwoOutcomes]);
    }

    #[test]
    fn a_refusal_is_terminal_unless_it_is_undecided() {
        let refused = || keyed(2, 0).problem(Code::Overloaded);
        assert_eq!(after_a_success(refused()), [Rule::TwoOutcomes]);
        assert_eq!(after_a_success(refused().edit(|it| it.outcome = OutcomeKind::Undecided)), []);
    }

    #[test]
    fn a_lookup_agrees_with_the_reply() {
        assert_eq!(after_a_success(keyed(1, 5).success(1, 1).lookup()), []);
        let lost = keyed(1, 5).problem(Code::LeaseLost).lookup();
        assert_eq!(after_a_success(lost.clone()), [Rule::TwoOutcomes]);
        assert_eq!(broken![lost], [Rule::KeyConfused]);
    }

    #[test]
    fn a_key_is_new_after_the_retention_and_is_then_kept_again() {
        let failed = |id, start| keyed(id, start).problem(Code::GuestTrapped);
        assert_eq!(broken![failed(1, 0), failed(2, HOUR_MS)], []);
        assert_eq!(
            broken![failed(1, 0), failed(2, HOUR_MS), failed(3, HOUR_MS + 5)],
            [Rule::TwoOutcomes]
        );
    }

    #[test]
    fn only_a_different_request_is_told_that_the_key_is_reused() {
        let different = || Call { request: 99, ..keyed(2, 5) };
        assert_eq!(after_a_success(different().problem(Code::KeyReused)), []);
        assert_eq!(after_a_success(keyed(2, 5).problem(Code::KeyReused)), [Rule::KeyConfused]);
        let (failed, replay) = (keyed(1, 2), different().problem(Code::GuestTrapped).replayed());
        assert_eq!(broken![failed.problem(Code::GuestTrapped), replay], [Rule::KeyConfused]);
    }

    #[test]
    fn two_calls_never_share_a_nonce() {
        let copy = || call(2, 5, 6).success(1, 1).nonce(1);
        assert_eq!(after_a_success(copy()), [Rule::NonceRepeated]);
        assert_eq!(after_a_success(copy().key("other")), [Rule::NonceRepeated]);
    }
}
