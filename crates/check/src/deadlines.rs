//! Promise 3: every call is answered, a refusal by its deadline and anything else just after.
//!
//! Each call is judged by itself. It is excused only for the time that the observer held it up, and for
//! the time in which its own entry stood still or was catching up. Being cut off from its peers is no excuse.

use std::time::Duration;

use torpor_model::OutcomeKind;

use crate::faults::Faults;
use crate::history::{Answer, Call, Ending, Fault, FaultKind};
use crate::service::Service;
use crate::verdict::{Findings, Rule};
use crate::{Delays, Rules};

/// How long after the deadline `deadline_exceeded` may come.
const GRACE: Duration = Duration::from_millis(50);

/// After a stall of at least this, a node has twice its time to catch up, but no more than the most.
const STALL_MIN: Duration = Duration::from_millis(25);
const CATCH_UP_MAX: Duration = Duration::from_secs(1);

impl Call {
    /// How long after the last promised moment it ended, as the observer saw it.
    pub fn overdue(&self) -> Duration {
        let refused = self.answer().is_some_and(|answer| answer.outcome == OutcomeKind::Refusal);
        let grace = if refused { Duration::ZERO } else { GRACE };
        self.end - (self.start + Duration::from_millis(self.timeout_ms.into()) + grace)
    }
}

pub fn check(
    service: &Service,
    faults: &Faults,
    delays: &Delays,
    rules: &Rules,
    findings: &mut Findings,
) {
    for &call in &service.calls {
        let (overdue, is_unanswered) = (call.overdue(), call.ending == Ending::Unanswered);
        let is_late = call.answer().is_some() && !overdue.is_zero();
        if !is_late && !is_unanswered {
            continue;
        }
        let measured = delays.get(&call.id).copied().unwrap_or_default();
        let (delay, stall) = (measured.of_observer(), measured.entry + stall_during(call, faults));
        // A connection that ends before the deadline was broken, and not given up.
        let is_explained =
            is_late || overdue > rules.allowance || may_have_lost_connection(call, faults, rules);
        if is_late && overdue <= rules.allowance {
            findings.excused().allowance += 1;
        } else if overdue > rules.allowance && overdue <= rules.allowance + delay {
            // An observer that wakes from a long stall may also give up before it reads.
            findings.excused().observer += 1;
        } else if is_explained && overdue <= rules.allowance + delay + stall {
            findings.excused().entry += 1;
        } else if let Some(Answer { outcome, code, .. }) = call.answer() {
            let (took, timeout_ms) = (call.end - call.start, call.timeout_ms);
            let detail = format_args!(
                "took {took:?} of {timeout_ms}ms, {delay:?} of it the observer's and \
                 {stall:?} a stall of its entry: {outcome:?} {code:?}"
            );
            findings.blame(Rule::LateAnswer, Some(call), detail);
        } else {
            findings.blame(Rule::NoAnswer, Some(call), format_args!("got no answer"));
        }
    }
}

/// The faults that stopped the call's entry, each with the time to catch up.
fn stalls(call: &Call, faults: &Faults) -> impl Iterator<Item = Fault> {
    let stalls = faults.of(call.entry).filter(|fault| fault.kind != FaultKind::Cut);
    let prolonged = stalls.map(|fault| match fault.end - fault.start {
        span if span < STALL_MIN => *fault,
        span => Fault { end: fault.end + CATCH_UP_MAX.min(2 * span), ..*fault },
    });
    prolonged.filter(|fault| fault.touches(call.start, call.end))
}

/// No time counts twice.
fn stall_during(call: &Call, faults: &Faults) -> Duration {
    let mut stalls: Vec<_> = stalls(call, faults).collect();
    stalls.sort_by_key(|stall| stall.start);
    let (mut total, mut counted_until) = (Duration::ZERO, call.start);
    for Fault { start, end, .. } in stalls {
        total += end.min(call.end) - start.max(counted_until);
        counted_until = counted_until.max(end);
    }
    total
}

/// Neither a freeze nor catching up breaks a connection.
fn may_have_lost_connection(call: &Call, faults: &Faults, rules: &Rules) -> bool {
    faults.of(call.entry).any(|fault| {
        matches!(fault.kind, FaultKind::Down | FaultKind::Slow)
            && fault.touches(call.start - rules.allowance, call.end)
    })
}

#[cfg(test)]
mod tests {
    use torpor_model::Code;

    use super::*;
    use crate::fixtures::*;
    use crate::{Delay, Excused};

    fn ended(end: u64, code: Code) -> Call {
        Call { timeout_ms: 1000, ..call(1, 0, end).problem(code) }
    }

    #[test]
    fn only_a_refusal_has_no_grace() {
        assert_eq!(broken![ended(1000, Code::Overloaded)], []);
        assert_eq!(broken![ended(1001, Code::Overloaded)], [Rule::LateAnswer]);
        assert_eq!(broken![ended(1050, Code::DeadlineExceeded)], []);
        assert_eq!(broken![ended(1051, Code::DeadlineExceeded)], [Rule::LateAnswer]);
    }

    #[test]
    fn only_an_entry_that_may_have_died_excuses_a_broken_connection() {
        let during = |node, kind, start| broken![call(1, 0, 50), fault(node, kind, start, 99)];
        assert_eq!(during(0, FaultKind::Down, 40), []);
        assert_eq!(during(0, FaultKind::Frozen, 40), [Rule::NoAnswer]);
        assert_eq!(during(0, FaultKind::Slow, 40), []);
        assert_eq!(during(0, FaultKind::Down, 60), [Rule::NoAnswer]);
        assert_eq!(during(0, FaultKind::Cut, 40), [Rule::NoAnswer]);
        assert_eq!(during(1, FaultKind::Down, 40), [Rule::NoAnswer]);
        let restarted = fault(0, FaultKind::Down, 0, 999);
        assert_eq!(broken![call(1, 1000, 1050), restarted], [Rule::NoAnswer]);
    }

    #[test]
    fn a_brief_fault_does_not_excuse_a_call_that_hangs() {
        for kind in [FaultKind::Frozen, FaultKind::Slow] {
            assert_eq!(broken![call(1, 0, 50_000), fault(0, kind, 40, 41)], [Rule::NoAnswer]);
            assert_eq!(broken![call(1, 0, 50_000), fault(0, kind, 40, 60_000)], []);
        }
        let killed_later = fault(0, FaultKind::Down, 50_000, 60_000);
        assert_eq!(broken![call(1, 0, 50_000), killed_later], [Rule::NoAnswer]);
    }

    #[test]
    fn a_stall_excuses_its_overlap_and_the_time_to_catch_up() {
        for (thaw, latest) in [(124, 1074), (125, 1125), (400, 1950), (5100, 7050)] {
            let stalled = |kind| fault(0, kind, 100, thaw);
            let judge = |end| {
                let late = ended(end, Code::DeadlineExceeded);
                broken![late, stalled(FaultKind::Frozen), stalled(FaultKind::ClockStopped)]
            };
            assert_eq!(judge(latest), []);
            assert_eq!(judge(latest + 1), [Rule::LateAnswer]);
        }
    }

    #[test]
    fn an_entry_is_excused_for_as_long_as_it_had_no_processor() {
        let delays = [(1, Delay { entry: Duration::from_millis(30), ..Delay::default() })].into();
        let held = |end| {
            let history = [ended(end, Code::DeadlineExceeded).into()];
            crate::check_delayed(&history, &delays, &Rules::default()).held()
        };
        assert!(held(1080) && !held(1081));
    }

    /// With an allowance of 10 ms, and an observer that held up only the call with the ID 1.
    fn judged(calls: &[Call], sending: u64, reading: u64) -> crate::Verdict {
        let [sending, reading, allowance] = [sending, reading, 10].map(Duration::from_millis);
        let history: Vec<_> = calls.iter().cloned().map(Into::into).collect();
        let rules = Rules { allowance, ..Rules::default() };
        crate::check_delayed(
            &history,
            &[(1, Delay { sending, reading, ..Delay::default() })].into(),
            &rules,
        )
    }

    #[test]
    fn a_call_is_excused_for_the_allowance_and_its_own_delay() {
        let late = |end| judged(&[ended(end, Code::DeadlineExceeded)], 20, 30);
        assert_eq!(late(1060).excused, Excused { allowance: 1, observer: 0, entry: 0 });
        assert_eq!(late(1110).excused, Excused { allowance: 0, observer: 1, entry: 0 });
        assert!(late(1110).held());
        assert_eq!(late(1111).counts, [(Rule::LateAnswer, 1)].into());
    }

    #[test]
    fn the_delay_of_one_call_excuses_no_other() {
        let calls = [1, 2].map(|id| Call { id, ..ended(1061, Code::DeadlineExceeded) });
        assert_eq!(judged(&calls, 0, 900).wrong_calls, [2].into());
    }

    #[test]
    fn a_delay_excuses_giving_up_but_no_broken_connection() {
        let unanswered = |end, reading| judged(&[call(1, 0, end)], 0, reading).held();
        assert!(unanswered(50_000, 49_000));
        assert!(!unanswered(50_000, 1000));
        assert!(!unanswered(500, 400));
    }
}
