//! The attempts that a node has claimed as a leader, until their results are in some leader's hands.
//!
//! An attempt acts under its claim. While its term lasts, that is the leader's own lease. After it, as in a move or a
//! change of leader, the node renews each claim with the shard's present leader, and gives that leader the result.
//! Where it cannot, the claim runs out, and the attempt counts as failed.

use std::time::Duration;

use torpor_model::call::job::{AttemptResult, JobId, is_message};
use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, CallIds, Kind};
use torpor_model::secret::SecretKey;
use torpor_model::{Instant, MachineTime, ServiceId};
use torpor_state::Token;
use torpor_state::jobs::{Claimed, Ended, Verdict};
use torpor_state::map::{GroupId, Hash};

use super::verdict::verdict;
use crate::event::{FencedReply, RequestId};
use crate::timed::{Table, Timed};
use crate::wire::RpcId;

/// A group, and one of its terms.
pub(crate) type Term = (GroupId, u64);

/// Each term's dispatcher has bounded its own, and each ends by its deadline.
#[derive(Default)]
pub(crate) struct Attempts {
    calling: Table<RequestId, Attempt>,
    /// How many of those have outlived their term.
    outlived: usize,
    /// The RPCs that carry results of past terms, each with the claims that it ends.
    pub recording: Timed<RpcId, Vec<Token>>,
}

struct Attempt {
    service: ServiceId,
    id: JobId,
    claim: Token,
    is_message: bool,
    /// None once that has ended.
    term: Option<Term>,
}

pub(crate) struct Finished {
    pub service: ServiceId,
    pub term: Option<Term>,
    pub ended: Ended,
    /// For its start, if it did start.
    pub waited: Option<Duration>,
}

impl Attempts {
    pub fn len(&self) -> usize {
        self.calling.len() + self.recording.len()
    }

    /// The call to make for a job, or else how its attempt has ended.
    pub fn begin(
        &mut self,
        (service, term): (&ServiceId, Term),
        Claimed { id, claim, attempt, request }: Claimed,
        secret: Option<&SecretKey>,
    ) -> Result<(RequestId, Call), Box<Finished>> {
        let (service, term) = (service.clone(), Some(term));
        let request = match request.open(&service, secret) {
            Ok(request) => request,
            Err(problem) => {
                let result = AttemptResult::of_problem(&problem, None);
                // A node may yet be given its key. But one that has another cannot tell if the job's is lost for good.
                let verdict = match secret {
                    None => Verdict::Blocked(result),
                    Some(_) => Verdict::Failed { result, after: None, may_still_act: false },
                };
                let ended = Ended { id, claim, verdict };
                return Err(Box::new(Finished { service, term, ended, waited: None }));
            }
        };
        let (call, ids) = (
            RequestId::of_call(Origin::Job, claim.number),
            CallIds::new(Hash(claim.incarnation.0).mix(claim.number)),
        );
        let is_message = is_message(&request);
        self.calling
            .insert(call, Attempt { service: service.clone(), id, claim, is_message, term });
        let kind = Kind::Attempt { job: id, number: attempt };
        Ok((call, Call { ids, ..Call::new(kind, service, request) }))
    }

    /// The claim of a call, and its term while that lasts.
    pub fn claim_of(&self, call: RequestId) -> Option<(Token, Option<Term>)> {
        self.calling.get(&call).map(|it| (it.claim, it.term))
    }

    pub fn finish(&mut self, call: RequestId, reply: FencedReply, now: MachineTime) -> Finished {
        let Attempt { service, id, claim, is_message, term } =
            self.calling.swap_remove(&call).expect("the entry replies once");
        self.outlived -= usize::from(term.is_none());
        let (may_still_act, reply) = (reply.is_confirmed, reply.release(now));
        let verdict = verdict(&reply, is_message, may_still_act);
        let has_started = !matches!(verdict, Verdict::Refused | Verdict::Blocked(_));
        let waited = has_started.then_some(reply.timing.queue);
        Finished { service, term, ended: Ended { id, claim, verdict }, waited }
    }

    /// Returns the claims of a term that has ended, each with the hash that leads to its shard.
    pub fn outlive(&mut self, term: Term) -> Vec<(Token, Hash)> {
        let of_term = self.calling.values_mut().filter(|it| it.term == Some(term));
        let claims = Vec::from_iter(of_term.map(|it| {
            it.term = None;
            (it.claim, Hash::of_service(&it.service))
        }));
        self.outlived += claims.len();
        claims
    }

    /// The calls of past terms whose claims have `ended`. Their jobs will be tried again.
    pub fn unclaimed(&self, ended: impl Fn(Token) -> bool) -> Vec<RequestId> {
        let calls = self.calling.iter().take_while(|_| self.outlived > 0);
        calls.filter(|(_, it)| it.term.is_none() && ended(it.claim)).map(|(id, _)| *id).collect()
    }

    pub fn pop_unanswered(&mut self, now: Instant) -> Option<(RpcId, Vec<Token>)> {
        self.recording.pop_due(now)
    }
}
