//! What a leader makes of the result of an RPC, and when it may answer.

use torpor_model::tenant::TokenSummary;
use torpor_model::{Code, OutcomeKind, Problem};
use torpor_state::planted::Bug;
use torpor_state::{CallRecord, Command, Finish, ShardResponse};

use super::barrier::Answer;
use super::requests::{Rejection, Requester, Subject};
use super::{Leader, Purpose};
use crate::config::{CONTROL_TIMEOUT, max_elapsed};
use crate::io::Io;
use crate::schedule::WallTime;
use crate::shard::lease::Claim;
use crate::telemetry::note::Note;
use crate::wire::RpcMessage;

/// Only ever with a planted bug.
fn skips_barrier(found: &ShardResponse, io: &Io) -> bool {
    match found {
        ShardResponse::Rejected(_) => io.planted(Bug::EarlyRejection),
        ShardResponse::Services(listed) => listed.is_empty() && io.planted(Bug::EarlyAbsence),
        _ => false,
    }
}

impl Leader {
    /// Takes the result of a request's query, which may have read any entry that was proposed.
    pub(crate) fn found(&mut self, requester: Requester, found: ShardResponse, io: &mut Io) {
        if let ShardResponse::Time(time) = found {
            self.clock.show(time, io.now);
        }
        let found = match found {
            ShardResponse::MetExpiredKey { access, bytes_max, unix_ms } => {
                return self.read_after_expiry(requester, (*access, bytes_max), unix_ms, io);
            }
            ShardResponse::Token(token) => match self.check_expiry(&token, io) {
                Ok(()) => ShardResponse::Token(token),
                Err(problem) => ShardResponse::Rejected(problem),
            },
            found => found,
        };
        self.found_at(u64::MAX, requester, found, io);
    }

    /// No single clock decides it.
    fn check_expiry(&self, token: &TokenSummary, io: &Io) -> Result<(), Problem> {
        let Some(end_ms) = token.expires_unix_ms else { return Ok(()) };
        let is_clear = |it: &WallTime| it.latest_ms < end_ms || it.unix_ms() >= end_ms;
        let heard = WallTime::of(self.group, io).filter(is_clear);
        match heard.map_or_else(|| WallTime::agreed(self.group, io), Ok) {
            Ok(time) if time.unix_ms() < end_ms => Ok(()),
            Ok(_) => Err(Code::Unauthorized.because("the token has expired")),
            Err(doubt) => Err(Code::ShardUnavailable
                .because(format_args!("the token's shard cannot tell the time: {doubt}"))),
        }
    }

    /// Takes a result that shows no entry after `index`.
    pub(super) fn found_at(
        &mut self,
        index: u64,
        requester: Requester,
        mut found: ShardResponse,
        io: &mut Io,
    ) {
        let (subject, scope, promise) = &self.requests.open[&requester];
        if let Subject::Call { claim: Some(token), .. }
        | Subject::Call { offer: Some((token, _)), .. } = subject
        {
            self.outcomes.answered(*token, &mut found, io);
        }
        promise.iter().for_each(|promise| self.storage.answered(*promise, &found));
        let scope = scope.filter(|_| !skips_barrier(&found, io));
        match (subject, &found) {
            (Subject::Change { tenant }, ShardResponse::Rejected(problem)) => {
                let until = io.now + max_elapsed(CONTROL_TIMEOUT);
                let rejection = Rejection { tenant: tenant.clone(), problem: problem.clone() };
                self.requests.rejected.insert(requester, until, rejection);
            }
            (Subject::Change { .. }, ShardResponse::Changed { replayed: true, .. }) => {
                io.note(Note::ChangeReplayed, self.group);
            }
            (Subject::QuotaGrant { tenant, calls }, ShardResponse::QuotaAccount(account)) => {
                let quota_grant = self.demands.quota_grant(
                    tenant,
                    (requester.node, *calls),
                    account,
                    io.recovery_epoch,
                    io.now,
                );
                return self.answer(requester, ShardResponse::QuotaGrant(quota_grant), io);
            }
            (Subject::Call { offer: Some((token, _)), .. }, ShardResponse::Nothing) => {
                self.claims.tell_watchers(*token, io)
            }
            (Subject::Call { .. }, ShardResponse::Rejected(_)) => {
                io.note(Note::LedgerFull, self.group)
            }
            (
                Subject::Call { .. },
                ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _),
            ) => {
                if let Some(expire) = self.time_claim(requester, record, io) {
                    io.note(Note::ClaimExpired, self.group);
                    return self.propose(&expire, Purpose::Request(requester), io);
                }
            }
            _ => {}
        }
        let Some(scope) = scope else { return self.answer(requester, found, io) };
        if let Some(free) = self.barrier.pass(Answer { requester, found, scope }, index) {
            self.answer(requester, free.found, io);
        }
    }

    /// Returns the command that closes the record's claim, if its holder has fallen silent.
    fn time_claim(
        &mut self,
        requester: Requester,
        record: &CallRecord,
        io: &mut Io,
    ) -> Option<Command> {
        let Subject::Call { service, key, claim, .. } = &self.requests.open[&requester].0 else {
            unreachable!("only a request about a call finds one");
        };
        let (token, now) = (record.token, io.now);
        if let Some(claim) = *claim {
            self.claims.close(Claim::Key(claim));
        }
        if record.recorded.is_some() {
            self.claims.tell_watchers(token, io);
            // A guest may go on after a success, and needs its claim until its holder has this answer.
            if !is_success(record) {
                self.claims.close(Claim::Key(token));
            }
        } else if *claim == Some(token) {
            self.claims.open(Claim::Key(token), now);
        } else if self.claims.is_alive(Claim::Key(token)) {
            self.claims.watch(token, requester.node);
        } else {
            let recorded = Code::LeaseLost.because("the call's holder fell silent").into();
            let (service, key) = (service.clone(), key.clone());
            return Some(Command::Finish(Finish { service, key, token, recorded, wrote: None }));
        }
        None
    }

    /// Sends each answer whose route changes no node can miss any more.
    pub(super) fn acknowledge(&mut self, io: &mut Io) {
        if self.barrier.is_empty() || !self.parent_leases.have_ended(io.now) {
            return;
        }
        let waited = if io.planted(Bug::NoHolderWait) { u64::MAX } else { self.grantor.settled() };
        // Grants lack any change after `route_index`, which has yet to be applied here.
        while let Some((index, answers)) = self.barrier.pop_settled(waited.min(self.route_index)) {
            for Answer { requester, found, .. } in answers {
                match found {
                    _ if self.grantor.all_confirmed(index) => {}
                    ShardResponse::Changed { .. } => io.note(Note::HolderOutlived, self.group),
                    ShardResponse::Rejected(_) => io.note(Note::RejectionHeld, self.group),
                    _ => {}
                }
                self.answer(requester, found, io);
            }
        }
    }

    pub(super) fn answer(&mut self, requester: Requester, found: ShardResponse, io: &mut Io) {
        let offer = self.requests.offer(requester);
        self.requests.forget(requester);
        match found {
            ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)
                if offer == Some((record.token, OutcomeKind::Success)) && is_success(&record) =>
            {
                let (rpc, record) = (requester.rpc, CallRecord { recorded: None, ..record });
                let (term, at) = (self.term, self.at);
                requester.tell(RpcMessage::Recorded { rpc, term, record, at }, io);
            }
            found => self.send_answer(requester, found, io),
        }
    }

    pub(super) fn send_answer(&self, requester: Requester, found: ShardResponse, io: &mut Io) {
        let (rpc, term, at) = (requester.rpc, self.term, self.at);
        requester.tell(RpcMessage::Answer { rpc, term, found, at }, io);
    }
}

impl Requester {
    fn tell(self, message: RpcMessage, io: &mut Io) {
        if io.peers.incarnation(self.node) == Some(self.incarnation) {
            io.send(self.node, message);
        }
    }
}

fn is_success(record: &CallRecord) -> bool {
    record.recorded.as_ref().is_some_and(|it| it.outcome.kind() == OutcomeKind::Success)
}
