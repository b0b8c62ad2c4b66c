//! Promise 3: every call is answered, a refusal by its deadline and anything else just after.
//!
//! Each call is judged by itself. It is excused only for the time that the observer held it up,
//! or by a fault of its own entry. Being cut off from its peers is no excuse.

use std::time::Duration;

use torpor_model::OutcomeKind;

use crate::faults::Faults;
use crate::history::{Answer, Call, Ending, FaultKind};
use crate::service::Service;
use crate::verdict::{Findings, Rule};
use crate::{Delays, Rules};

/// How long after the deadline `deadline_exceeded` may come.
const GRACE: Duration = Duration::from_millis(50);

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
        let delay = delays.get(&call.id).copied().unwrap_or_default().total();
        if is_late && overdue <= rules.allowance {
            findings.excused().allowance += 1;
        } else if overdue > rules.allowance && overdue <= rules.allowance + delay {
            // An observer that wakes from a long stall may also give up before it reads.
            findings.excused().observer += 1;
        } else if had_unwell_entry(call, faults, rules) {
            findings.excused().entry += 1;
        } else if let Some(Answer { outcome, code, .. }) = call.answer() {
            let (took, timeout_ms) = (call.end - call.start, call.timeout_ms);
            let detail = format_args!(
                "took {took:?} of {timeout_ms}ms, {delay:?} of it the observer's: \
                 {outcome:?} {code:?}"
            );
            findings.blame(Rule::LateAnswer, Some(call), detail);
        } else {
            findings.blame(Rule::NoAnswer, Some(call), format_args!("got no answer"));
        }
    }
}

fn had_unwell_entry(call: &Call, faults: &Faults, rules: &Rules) -> bool {
    // A node that has just come back first works through what piled up before this call.
    let (start, end) = (call.start - rules.fault_margin, call.end + rules.fault_margin);
    faults.of(call.entry).any(|fault| fault.kind != FaultKind::Cut && fault.touches(start, end))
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
    fn only_a_dead_or_frozen_entry_is_an_excuse() {
        let during = |node, kind, start| broken![call(1, 0, 50), fault(node, kind, start, 99)];
        assert_eq!(during(0, FaultKind::Down, 40), []);
        assert_eq!(during(0, FaultKind::Frozen, 40), []);
        assert_eq!(during(0, FaultKind::Slow, 40), []);
        assert_eq!(during(0, FaultKind::Down, 60), [Rule::NoAnswer]);
        assert_eq!(during(0, FaultKind::Cut, 40), [Rule::NoAnswer]);
        assert_eq!(during(1, FaultKind::Down, 40), [Rule::NoAnswer]);
    }

    /// With an allowance of 10 ms, and an observer that held up only the call with the ID 1.
    fn judged(calls: &[Call], sending: u64, reading: u64) -> crate::Verdict {
        let [sending, reading, allowance] = [sending, reading, 10].map(Duration::from_millis);
        let history: Vec<_> = calls.iter().cloned().map(Into::into).collect();
        let rules = Rules { allowance, ..Rules::default() };
        crate::check_delayed(&history, &[(1, Delay { sending, reading })].into(), &rules)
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
