//! Each answer, taken alone: it is well formed, and belongs to this service and this request.

use torpor_model::{Code, OutcomeKind};

use crate::history::Ending;
use crate::service::{Seen, Service};
use crate::verdict::{Findings, Rule};

pub fn check(service: &Service, findings: &mut Findings) {
    for call in &service.calls {
        if let Ending::Garbled(why) = &call.ending {
            findings.blame(Rule::MalformedAnswer, Some(call), format_args!("got {why:?}"));
        }
    }
    for seen in service.answers() {
        let answer = seen.answer;
        if let Some(flaw) = flaw(&seen) {
            findings.blame(Rule::MalformedAnswer, seen.call, format_args!("{flaw}: {answer:?}"));
        }
        if let (Some(call), Some(guest)) = (seen.call, &answer.guest)
            && (guest.service != call.service || guest.request != call.request)
        {
            let detail = format_args!("sent the request {} and got {guest:?}", call.request);
            findings.blame(Rule::ForeignAnswer, seen.call, detail);
        }
    }
}

fn flaw(Seen { key, answer, .. }: &Seen) -> Option<&'static str> {
    let undecided = answer.outcome == OutcomeKind::Undecided;
    if key.is_none() && (undecided || answer.replayed) {
        return Some("has no key, so its answer can be neither undecided nor replayed");
    }
    if key.is_some() && !undecided && answer.code == Some(Code::TenantSuspended) {
        return Some("got a final refusal that no repeat of its key can get");
    }
    match (answer.outcome, answer.code) {
        (OutcomeKind::Success, None) if answer.guest.is_none() => {
            Some("got a success that is not its guest's")
        }
        (OutcomeKind::Success, None) if answer.generation.is_none() => {
            Some("got a success with no generation")
        }
        (OutcomeKind::Success, None) => None,
        (_, None) => Some("got a problem with no code"),
        (_, Some(code)) if code.status() != answer.status => {
            Some("got a status that is not its code's")
        }
        (outcome, Some(code)) if code.kind() != outcome && !undecided => {
            Some("got an outcome that is not its code's")
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;
    use crate::history::Answer;

    fn edited(edit: impl FnOnce(&mut Answer)) -> Vec<Rule> {
        broken![deploy(1, 0, 1).acknowledged(1), call(1, 2, 3).success(1, 1).edit(edit)]
    }

    #[test]
    fn an_answer_for_another_tenant_or_body_is_caught() {
        assert_eq!(edited(|_| ()), []);
        let tenant = "other".parse().unwrap();
        assert_eq!(edited(|it| guest(it).service.tenant = tenant), [Rule::ForeignAnswer]);
        assert_eq!(edited(|it| guest(it).request += 1), [Rule::ForeignAnswer]);
    }

    #[test]
    fn an_answer_that_contradicts_the_interface_is_caught() {
        let edits: [fn(&mut Answer); 5] = [
            |it| it.guest = None,
            |it| it.generation = None,
            |it| it.replayed = true,
            |it| it.outcome = OutcomeKind::Failure,
            |it| (it.code, it.status) = (Some(Code::Overloaded), 503),
        ];
        for edit in edits {
            assert_eq!(edited(edit), [Rule::MalformedAnswer]);
        }
        let garbled = call(1, 0, 1).ending(Ending::Garbled("no outcome".into()));
        assert_eq!(broken![garbled], [Rule::MalformedAnswer]);
    }

    #[test]
    fn a_suspension_decides_no_key() {
        let refused = || call(1, 0, 1).key("k").problem(Code::TenantSuspended);
        assert_eq!(broken![refused()], [Rule::MalformedAnswer]);
        assert_eq!(broken![refused().edit(|it| it.outcome = OutcomeKind::Undecided)], []);
    }

    #[test]
    fn only_a_call_with_a_key_may_be_undecided() {
        let undecided = || call(1, 0, 1).problem(Code::OutcomeUnavailable);
        assert_eq!(broken![undecided()], [Rule::MalformedAnswer]);
        assert_eq!(broken![undecided().key("k")], []);
    }
}
