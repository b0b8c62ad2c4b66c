//! What a client is told once its call has ended, or has been turned away.

use std::time::Duration;

use http::request::Parts;
use torpor_core::event::RequestId;
use torpor_fair::Permit;
use torpor_model::call::{LedgerStatus, Reply, Timing, never_started};
use torpor_model::{Code, Executed, Instant, Outcome, OutcomeKind, Problem};

use crate::budget::tie;
use crate::driver::OpenEnd;
use crate::edge::headers;
use crate::responses::Place;

pub(super) struct Ended {
    pub reply: Reply,
    /// How often the call was sent back by a holder.
    pub redirects: u8,
    /// If the reply is only a head.
    pub stream: Option<Rest>,
}

/// A call whose response has yet to come.
pub(super) struct Rest {
    pub id: RequestId,
    pub end: OpenEnd,
    /// The first.
    pub fence: Instant,
    pub seat: Permit,
}

pub(super) fn rejection(head: &Parts, problem: Problem) -> Reply {
    Reply::unrecorded(problem, head.headers.contains_key(headers::IDEMPOTENCY_KEY))
}

/// A response holds its memory until its client has taken it. Only a key's can find none, and its ledger keeps it.
pub(super) fn keep(mut reply: Reply, place: Place) -> Reply {
    let Outcome::Success(response) = &mut reply.outcome else { return reply };
    match place {
        Place::Anywhere => return reply,
        Place::Held(lodging) => {
            response.body = tie(std::mem::take(&mut response.body), lodging);
            return reply;
        }
        Place::Nowhere => {}
    }
    let detail = "this node has no room for the response, beside others that are not yet taken";
    let keyed = reply.ledger_status != LedgerStatus::Unkeyed;
    let failed = Reply::unrecorded(Code::ResponseTooLarge.because(detail), keyed);
    Reply { outcome: failed.outcome, ledger_status: failed.ledger_status, ..reply }
}

/// Adds what only the edge knows: how long the call took in all, hops and ledger included.
pub(super) fn account(mut reply: Reply, took: Duration, timeout: Option<Duration>) -> Reply {
    let Timing { queue, wake, run, .. } = reply.timing;
    let never_ran = matches!(&reply.outcome, Outcome::Problem(it) if it.executed == Executed::No);
    // A replay has the times of another request, and a lost holder never said how long it ran.
    if reply.ledger_status != LedgerStatus::Replayed && (never_ran || run > Duration::ZERO) {
        reply.timing.queue = queue.max(took.saturating_sub(run + wake.unwrap_or_default()));
    }
    // A refusal promises that there was time to try elsewhere.
    let refused =
        reply.ledger_status == LedgerStatus::Unkeyed && reply.kind() == OutcomeKind::Refusal;
    if refused && reply.invites_retry() && timeout.is_some_and(|timeout| took >= timeout) {
        reply.outcome = never_started().into();
    }
    reply
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_time_outside_the_guest_is_queue_and_no_refusal_is_late() {
        let ms = Duration::from_millis;
        let refusal = Reply::unrecorded(Code::Overloaded.because("full"), false);
        let timely = account(refusal.clone(), ms(9), Some(ms(10)));
        assert_eq!((timely.kind(), timely.timing.queue), (OutcomeKind::Refusal, ms(9)));
        assert_eq!(account(refusal, ms(10), Some(ms(10))).kind(), OutcomeKind::Failure);

        let timing = Timing { queue: ms(1), wake: Some(ms(2)), run: ms(3), host: ms(1) };
        let ran = Reply { timing, ..Reply::unrecorded(Code::GuestTrapped.because(""), false) };
        assert_eq!(account(ran.clone(), ms(20), None).timing, Timing { queue: ms(15), ..timing });
        let replayed = Reply { ledger_status: LedgerStatus::Replayed, ..ran };
        assert_eq!(account(replayed, ms(20), None).timing, timing);
    }
}
