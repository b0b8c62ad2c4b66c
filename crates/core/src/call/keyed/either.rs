//! A request that merely prefers to be a job is one in some generations, and a call in others.
//!
//! A call's key lies in its ledger, and a job's in its row. So before such a request becomes one of the two, the
//! place of the other is asked whether an earlier sending is there. And the job's row is asked before any request
//! for a job is refused.

use torpor_model::call::job::{Accepted, JobCall, JobId, JobOp, JobReply};
use torpor_model::call::{LedgerStatus, Reply};
use torpor_model::fingerprint::{Fingerprint, KeyedRequest};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::{Generation, Outcome};
use torpor_state::map::Hash;
use torpor_state::{Access, Query, ShardResponse};

use super::{Keyed, KeyedCall, Stage, unavailable};
use crate::call::PinnedCall;
use crate::io::Io;
use crate::shard::rpc::SMALL_BYTES_MAX;
use crate::wire::Op;

impl Keyed {
    pub fn ask_other_place(&mut self, pinned: Box<PinnedCall>, request: KeyedRequest, io: &mut Io) {
        let Some(mut call) = self.open_with(&pinned.accepted, request, io) else { return };
        match pinned.submission {
            Some(_) => call.look(io),
            None => call.look_for_job(pinned.record.generation, io),
        }
        call.lease = Some((pinned.lease, pinned.record.clone()));
        call.stage = Stage::AskingOtherPlace(pinned);
        self.await_recall(call, io);
    }

    /// A refused request may be the repeat of a job that is kept. If it is not, it may be that of a call.
    pub(super) fn hear_of_job(
        &mut self,
        mut call: KeyedCall,
        (refusal, may_be_call): (Box<Reply>, bool),
        found: ShardResponse,
        io: &mut Io,
    ) {
        let ShardResponse::KeyValue(accessed) = found else {
            return call.give_up(unavailable(), io);
        };
        match first_of_job(accessed.reply).filter(|it| call.request.resembles(it)) {
            Some(first) => call.replay_job(&first, io),
            None if may_be_call => {
                call.ledger = Hash::of_call(&call.request.service, &call.request.key);
                self.recall_outcome(call, refusal, io);
            }
            None => call.reply(*refusal, io),
        }
    }
}

impl KeyedCall {
    pub(super) fn look_for_job(&mut self, generation: Generation, io: &mut Io) {
        let KeyedRequest { service, key, .. } = &self.request;
        let op = JobOp::Recall(JobId::of_key(service, key));
        let op = KeyValueOp::Job(JobCall { op, unix_ms: 0 });
        let call = KeyValueCall { store: String::new(), op };
        let access = Access { service: service.clone(), generation, call };
        self.ledger = access.hash();
        let (bytes_max, present) = (SMALL_BYTES_MAX, Default::default());
        self.ask(Op::Query(Query::KeyValue { access, bytes_max, present }), self.deadline.at(), io);
    }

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
        match first.filter(|it| self.request.may_repeat_otherwise(it)) {
            Some(first) => self.replay_job(&first, io),
            None => io.signal(pinned.next_stage()),
        }
    }

    fn replay_job(&mut self, first: &Fingerprint, io: &mut Io) {
        if let Err(problem) = self.request.check(first, None, io.config.secret_key.as_ref()) {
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
            if self.request.may_repeat_otherwise(&record.request))
    }
}

fn first_of_job(reply: KeyValueReply) -> Option<Fingerprint> {
    let KeyValueReply::Job(reply) = reply else { unreachable!("{reply:?} for a job") };
    let JobReply::Sent(first) = *reply else { unreachable!("{reply:?} for a recall") };
    first
}
