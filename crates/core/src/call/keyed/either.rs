//! A request that merely prefers to be a job is one in some generations, and a call in others.
//!
//! A call's key lies in its ledger, and a job's in its row. So before such a request becomes one of the two, the
//! place of the other is asked whether an earlier sending is there.

use torpor_model::Outcome;
use torpor_model::call::job::{Accepted, JobCall, JobId, JobOp, JobReply};
use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::fingerprint::{Fingerprint, KeyedRequest};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_state::{Access, Query, ShardResponse};

use super::{Keyed, KeyedCall, RECALL_WAIT, Stage, unavailable};
use crate::call::PinnedCall;
use crate::io::Io;
use crate::shard::rpc::SMALL_BYTES_MAX;
use crate::wire::Op;

impl Keyed {
    pub fn ask_other_place(&mut self, pinned: Box<PinnedCall>, request: KeyedRequest, io: &mut Io) {
        let Some(mut call) = self.open_with(&pinned.accepted, request, io) else { return };
        if pinned.submission.is_some() {
            call.look(io);
        } else {
            let KeyedRequest { service, key, .. } = &call.request;
            let op = JobOp::Recall(JobId::of_key(service, key));
            let op = KeyValueOp::Job(JobCall { op, unix_ms: 0 });
            let access = Access {
                service: service.clone(),
                generation: pinned.record.generation,
                call: KeyValueCall { store: String::new(), op },
            };
            call.ledger = access.hash();
            let (bytes_max, present) = (SMALL_BYTES_MAX, Default::default());
            call.ask(
                Op::Query(Query::KeyValue { access, bytes_max, present }),
                call.deadline.at(),
                io,
            );
        }
        call.lease = Some((pinned.lease, pinned.record.clone()));
        call.stage = Stage::AskingOtherPlace(pinned);
        self.calls.insert(call.id, call.deadline.refuse_by().min(io.now + RECALL_WAIT), call);
    }
}

impl KeyedCall {
    /// Takes any answer of the other place but the ledger's record of this very request.
    pub(super) fn hear_other_place(
        mut self,
        pinned: Box<PinnedCall>,
        found: ShardResponse,
        io: &mut Io,
    ) {
        let first = match found {
            ShardResponse::Nothing | ShardResponse::Call(_) | ShardResponse::CallThatWrote(..) => {
                None
            }
            ShardResponse::KeyValue(accessed) => first_of_job(accessed.reply),
            _ => return self.give_up(unavailable(), io),
        };
        let Some(first) = first.filter(|it| self.request.resembles(it)) else {
            return io.signal(pinned.next_stage());
        };
        if let Err(problem) = self.request.check(&first, None, io.config.secret_key.as_ref()) {
            return self.give_up(problem, io);
        }
        let id = JobId::of_key(&self.request.service, &self.request.key);
        let reply = Reply {
            outcome: Outcome::Success(Accepted { id, replayed: true }.response()),
            call: None,
            generation: None,
            side: None,
            ledger_status: LedgerStatus::Replayed,
            timing: Default::default(),
        };
        self.reply(reply, io);
    }

    pub(super) fn is_recorded_in(&self, found: &ShardResponse) -> bool {
        matches!(found, ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)
            if self.request.resembles(&record.request))
    }
}

fn first_of_job(reply: KeyValueReply) -> Option<Fingerprint> {
    let KeyValueReply::Job(reply) = reply else { unreachable!("{reply:?} for a job") };
    let JobReply::Sent(first) = *reply else { unreachable!("{reply:?} for a recall") };
    first
}
