//! Promises 1 and 2, for an observer who sees guests start: nothing runs twice, refused,
//! abandoned or on an old generation, even where its result reaches nobody.
//!
//! A guest may start before its key is claimed. It counts as a run of that key once it has had an effect, or a
//! client has seen its result.
//!
//! The exception is a node whose clock stood still, which starts guests by its old leases until it
//! hears of that. The other checkers see to it that nothing of those reaches a client.

use std::collections::BTreeMap;

use torpor_model::{Executed, Instant, OutcomeKind};

use crate::Rules;
use crate::catalog::Catalog;
use crate::faults::Faults;
use crate::history::{Call, Run};
use crate::service::Service;
use crate::verdict::{At, Findings, Rule};

pub fn check(
    service: &Service,
    catalog: &Catalog,
    faults: &Faults,
    rules: &Rules,
    findings: &mut Findings,
) {
    let calls: BTreeMap<u64, &Call> = service.calls.iter().map(|call| (call.id, *call)).collect();
    let mut runs = service.runs.clone();
    runs.sort_by_key(|run| run.start);
    let mut by_nonce = BTreeMap::new();
    let (mut by_call, mut by_key) = (BTreeMap::new(), BTreeMap::<_, Vec<(&Call, Instant)>>::new());
    let mut first_seen = BTreeMap::new();
    for seen in service.answers() {
        if let Some(guest) = &seen.answer.guest {
            let first = first_seen.entry(guest.nonce).or_insert(seen.end);
            *first = seen.end.min(*first);
        }
    }
    for run in runs {
        let Some(&call) = calls.get(&run.call) else {
            findings.add(Rule::RunUnexplained, format_args!("no call explains {run:?}"));
            continue;
        };
        by_nonce.insert(run.nonce, call);
        let observed = run.acted.into_iter().chain(first_seen.get(&run.nonce).copied()).min();
        let counts_by = if call.key.is_some() { observed } else { Some(run.start) };
        // The one that started first may have got the key last, after the other's outcome had expired.
        let shares_key = call.key.as_ref().zip(counts_by).is_some_and(|(key, by)| {
            let others = by_key.entry(key).or_default();
            let is_kept = |call: &Call, at| at < call.start + rules.key_retention;
            let overlaps =
                others.iter().any(|(other, its)| is_kept(other, by) && is_kept(call, *its));
            others.push((call, by));
            overlaps
        });
        let is_refused = counts_by.is_some_and(|by| was_refused(call, by, service, rules));
        let floor = catalog.acknowledged.before(call.start);
        let ran_before = by_call.insert(call.id, run).is_some() || shares_key;
        let abandoned = !run.unwarned && last_start(call, rules) < run.start;
        let could_know =
            !faults.of(run.holder).any(|it| it.stopped_clock_within(rules.lease, run.start));
        let is_old = run.generation < floor;
        for (broken, rule, how) in [
            (ran_before, Rule::RanTwice, "again"),
            (is_refused, Rule::RunUnexplained, "though refused"),
            (abandoned && could_know, Rule::RanAbandoned, "after its answer"),
            (is_old && could_know, Rule::StaleGeneration, "behind an acknowledgment"),
        ] {
            if broken {
                let (Run { holder, generation, .. }, start) = (run, At(run.start));
                let detail =
                    format_args!("ran {how}: generation {generation} on node {holder} at {start}");
                findings.blame(rule, Some(call), detail);
            }
        }
    }
    check_results(service, &by_nonce, findings);
}

/// A key that is left undecided is still wanted, though not by an entry that has been silent for a lease.
fn last_start(call: &Call, rules: &Rules) -> Instant {
    match call.answer().map(|answer| answer.outcome) {
        None => Instant::NEVER,
        Some(OutcomeKind::Undecided) => call.end + rules.lease,
        Some(_) => call.end + rules.allowance,
    }
}

fn was_refused(call: &Call, ran_by: Instant, service: &Service, rules: &Rules) -> bool {
    let told_so = call.answer().is_some_and(|answer| {
        answer.outcome == OutcomeKind::Refusal || answer.executed == Some(Executed::No)
    });
    let recorded = call.key.as_ref().is_some_and(|key| {
        let key = &service.keys[key];
        let expiry = key.start() + rules.key_retention;
        let mut kept = key.outcomes.iter().filter(|seen| seen.end.max(ran_by) < expiry);
        kept.any(|seen| seen.answer.outcome == OutcomeKind::Refusal)
    });
    told_so || recorded
}

/// Each result comes from a run of its own call.
fn check_results(service: &Service, by_nonce: &BTreeMap<u64, &Call>, findings: &mut Findings) {
    for seen in service.answers() {
        let Some(guest) = &seen.answer.guest else { continue };
        let own = |source: &&Call| match seen.key {
            Some(key) => source.key.as_ref() == Some(key),
            None => seen.call.is_some_and(|call| call.id == source.id),
        };
        if !by_nonce.get(&guest.nonce).is_some_and(own) {
            let detail = format_args!("got the nonce {}, which no run of it made", guest.nonce);
            findings.blame(Rule::RunUnexplained, seen.call, detail);
        }
    }
}

#[cfg(test)]
mod tests {
    use torpor_model::Code;

    use super::*;
    use crate::fixtures::*;
    use crate::history::FaultKind;

    fn lost(id: u64) -> Call {
        call(id, 10, 20).problem(Code::LeaseLost)
    }

    #[test]
    fn neither_a_call_nor_a_key_runs_twice() {
        assert_eq!(broken![lost(1), lost(2), run(1, 11, 12), run(2, 13, 14)], []);
        assert_eq!(broken![lost(1), run(1, 11, 12), run(1, 13, 14)], [Rule::RanTwice]);
        let (first, second) = (lost(1).key("k"), lost(2).key("k").replayed());
        assert_eq!(broken![first, second, run(1, 11, 12), run(2, 13, 14)], [Rule::RanTwice]);
    }

    #[test]
    fn a_run_of_which_nothing_is_observed_does_not_count_for_its_key() {
        let (first, second) = (lost(1).key("k"), lost(2).key("k").replayed());
        let discarded = Run { acted: None, ..run(2, 13, 14) };
        assert_eq!(broken![first, second, run(1, 11, 12), discarded], []);
    }

    #[test]
    fn a_refused_call_or_key_does_not_run() {
        let refused = || call(1, 10, 20).problem(Code::Overloaded);
        assert_eq!(broken![refused(), run(1, 11, 12)], [Rule::RunUnexplained]);
        let duplicate = call(2, 10, 20).key("k").problem(Code::OutcomeUnavailable);
        assert_eq!(broken![refused().key("k"), duplicate, run(2, 11, 12)], [Rule::RunUnexplained]);
    }

    #[test]
    fn runs_and_results_need_each_other() {
        assert_eq!(broken![run(1, 11, 12)], [Rule::RunUnexplained]);
        let (deployed, result) = (deploy(1, 0, 1).acknowledged(1), call(2, 5, 6).success(1, 1));
        assert_eq!(broken![deployed, lost(1), run(1, 11, 12), result], [Rule::RunUnexplained]);
    }

    #[test]
    fn an_abandoned_call_does_not_start() {
        assert_eq!(broken![lost(1), run(1, 20, 21)], []);
        assert_eq!(broken![lost(1), run(1, 21, 22)], [Rule::RanAbandoned]);
        assert_eq!(broken![lost(1), Run { unwarned: true, ..run(1, 21, 22) }], []);
        let undecided = || call(1, 10, 20).key("k").problem(Code::OutcomeUnavailable);
        assert_eq!(broken![undecided(), run(1, 1000, 1001)], []);
        assert_eq!(broken![undecided(), run(1, 3000, 3001)], [Rule::RanAbandoned]);
    }

    #[test]
    fn an_old_generation_does_not_start_even_unseen() {
        let rollout = deploy(2, 0, 1).acknowledged(2);
        assert_eq!(broken![rollout, lost(1), run(1, 11, 12)], [Rule::StaleGeneration]);
    }

    #[test]
    fn a_stopped_clock_excuses_a_start_for_one_lease_and_no_answer() {
        let rollout = || deploy(2, 0, 1).acknowledged(2);
        let stopped = || fault(1, FaultKind::ClockStopped, 0, 9);
        assert_eq!(broken![rollout(), stopped(), lost(1), run(1, 11, 12)], []);
        let late = broken![rollout(), stopped(), lost(1), run(1, 3000, 3001)];
        assert_eq!(late, [Rule::StaleGeneration, Rule::RanAbandoned]);
        let (first, answered) = (deploy(1, 0, 1).acknowledged(1), call(1, 10, 20).success(1, 1));
        let seen = broken![first, rollout(), stopped(), answered, run(1, 11, 12)];
        assert_eq!(seen, [Rule::StaleGeneration]);
    }
}
