//! Promise 3: every call is answered, a refusal by its deadline and anything else just after.
//!
//! Only a fault of the call's own entry is an excuse, and being cut off from its peers is none.

use std::time::Duration;

use torpor_model::OutcomeKind;

use crate::Rules;
use crate::faults::Faults;
use crate::history::{Call, Ending, FaultKind};
use crate::service::Service;
use crate::verdict::{Findings, Rule};

/// How long after the deadline `deadline_exceeded` may come.
const GRACE: Duration = Duration::from_millis(50);

pub fn check(service: &Service, faults: &Faults, rules: &Rules, findings: &mut Findings) {
    for &call in &service.calls {
        let timeout = Duration::from_millis(call.timeout_ms.into());
        let took = call.end - call.start;
        match &call.ending {
            Ending::Answered(answer) => {
                let refused = answer.outcome == OutcomeKind::Refusal;
                let grace = if refused { Duration::ZERO } else { GRACE };
                if took > timeout + grace + rules.allowance && !excused(call, faults, rules) {
                    let (outcome, code) = (answer.outcome, answer.code);
                    let detail = format_args!("took {took:?} of {timeout:?}: {outcome:?} {code:?}");
                    findings.blame(Rule::LateAnswer, Some(call), detail);
                }
            }
            Ending::Unanswered if !excused(call, faults, rules) => {
                findings.blame(Rule::NoAnswer, Some(call), format_args!("got no answer"));
            }
            Ending::Unanswered | Ending::Garbled(_) | Ending::HungUp => {}
        }
    }
}

fn excused(call: &Call, faults: &Faults, rules: &Rules) -> bool {
    // A node that has just come back first works through what piled up before this call.
    let (start, end) = (call.start - rules.allowance, call.end + rules.allowance);
    faults.of(call.entry).any(|fault| fault.kind != FaultKind::Cut && fault.touches(start, end))
}

#[cfg(test)]
mod tests {
    use torpor_model::Code;

    use super::*;
    use crate::fixtures::*;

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
        assert_eq!(during(0, FaultKind::Down, 60), [Rule::NoAnswer]);
        assert_eq!(during(0, FaultKind::Cut, 40), [Rule::NoAnswer]);
        assert_eq!(during(1, FaultKind::Down, 40), [Rule::NoAnswer]);
    }

    #[test]
    fn an_observer_states_its_delay_and_its_ignorance() {
        let history = [ended(1010, Code::Overloaded).into()];
        let allowance = Duration::from_millis(10);
        assert!(crate::check(&history, &Rules { allowance, ..Rules::default() }).held());
        assert!(
            crate::check(&history, &Rules { faults_recorded: false, ..Rules::default() }).held()
        );
    }
}
