//! Which RPCs a leader takes, at once or in their turn, and what it reads or proposes for each.

use torpor_fair::{Turn, may_take};
use torpor_model::{Code, Instant};
use torpor_state::planted::Bug;
use torpor_state::{
    CodeCommand, Command, Premise, Query, ShardResponse, Survey, Terms, Token, Topic,
};

use super::requests::{Requester, accessor, write_fence};
use super::{Leader, Purpose, turns};
use crate::call::{BEHIND_CALLS, BEHIND_WAIT};
use crate::io::Io;
use crate::schedule::Undated;
use crate::telemetry::note::Note;
use crate::tenancy::quota_grant;
use crate::wire::{Guard, Op, Rpc};

impl Leader {
    /// Takes the RPCs whose wait is over.
    pub(super) fn take_waiting(&mut self, io: &mut Io) {
        while let Some((requester, rpc, _)) = self.awaiting_quota_grant.pop(io.now, |rpc| {
            self.storage
                .holds_back(rpc, &self.requests.growth_bytes, &self.outcomes.reservations, io)
                .is_none()
        }) {
            self.take(requester, rpc, io);
        }
        while let Some((requester, mut rpc, _)) = self.awaiting_outcomes.pop(io.now, |rpc| {
            self.outcomes.hold_back(rpc, &self.storage, io).is_none()
                && self
                    .storage
                    .awaits_reservations(
                        rpc,
                        &self.requests.growth_bytes,
                        &self.outcomes.reservations,
                        io,
                    )
                    .is_none()
        }) {
            self.claims.update_fence(&mut rpc.op);
            self.take(requester, rpc, io);
        }
        let now = io.now;
        while !self.turns.are_all_taken()
            && let Some((requester, rpc, _)) = self.awaiting_turn.pop(now, |rpc| {
                turns::weigh(&rpc.op).is_none_or(|(tenant, _)| self.turns.is_open_to(tenant, now))
                    && (self.allowance > 0 || rpc.op.bulk().is_none())
            })
        {
            self.take(requester, rpc, io);
        }
        while let Some((requester, mut rpc, turn)) = self.awaiting_log.pop(now, |_| true) {
            self.claims.update_fence(&mut rpc.op);
            self.take_in_turn(requester, rpc, turn, io);
        }
    }

    /// What they wait for can happen outside this group.
    pub fn has_waiting_rpcs(&self) -> bool {
        self.lines().iter().any(|lines| lines.len() > 0)
    }

    pub(super) fn take(&mut self, requester: Requester, rpc: Rpc, io: &mut Io) {
        self.take_in_turn(requester, rpc, None, io);
    }

    /// A large command needs a `turn` in the window that all of this node's leaders share.
    fn take_in_turn(
        &mut self,
        requester: Requester,
        mut rpc: Rpc,
        mut turn: Option<Turn>,
        io: &mut Io,
    ) {
        let repeat = self.requests.is_open(requester);
        let is_stranded =
            rpc.recovery_epoch < io.recovery_epoch && !io.planted(Bug::NoRecoveryEpochFence);
        // A holder that may still act sends its write again, with a later fence.
        let is_late = io.now >= rpc.expires.min(write_fence(&rpc));
        if repeat
            || self.standings.hold_back(&rpc.op)
            || self.awaits_walk(&rpc.op)
            || is_stranded
            || is_late
            || rpc.term != self.term
        {
            return;
        }
        if let Some(problem) = self.requests.rejected.of_repeat(requester, &rpc.op) {
            return self.send_answer(requester, ShardResponse::Rejected(problem), io);
        }
        if let Some(quota_grant) = self.demands.foresee(&rpc.op) {
            return self.send_answer(requester, ShardResponse::QuotaGrant(quota_grant), io);
        }
        if let Some(tenant) = self.storage.holds_back(
            &rpc,
            &self.requests.growth_bytes,
            &self.outcomes.reservations,
            io,
        ) {
            return self.awaiting_quota_grant.join(tenant.clone(), requester, rpc, None, io.now);
        }
        let in_log = &self.requests.growth_bytes;
        let crowded = self.outcomes.hold_back(&rpc, &self.storage, io);
        if let Some(tenant) = crowded.or_else(|| {
            self.storage.awaits_reservations(&rpc, in_log, &self.outcomes.reservations, io)
        }) {
            return self.awaiting_outcomes.join(tenant.clone(), requester, rpc, None, io.now);
        }
        if let Some((tenant, _)) = turns::weigh(&rpc.op)
            && !self.turns.is_open_to(tenant, io.now)
        {
            return self.awaiting_turn.join(tenant.clone(), requester, rpc, None, io.now);
        }
        if let (Op::Command(..), Some((tenant, bytes))) = (&rpc.op, rpc.op.bulk()) {
            if self.allowance == 0 {
                return self.awaiting_turn.join(tenant.clone(), requester, rpc, None, io.now);
            }
            let enqueue = || io.rpcs.log_window.enqueue(tenant, bytes, io.now);
            if !turn.get_or_insert_with(enqueue).has_come() {
                return self.awaiting_log.join(tenant.clone(), requester, rpc, turn, io.now);
            }
            self.allowance = self.allowance.saturating_sub(bytes);
            io.rpcs.express.open(io.now);
            io.rpcs.log_window.note(tenant, io.now);
        }
        if !self.has_room(&rpc.op, io) {
            // An earlier attempt of any other command may have taken effect, so it cannot be refused.
            if matches!(rpc.op, Op::Query(_) | Op::Command(Command::Begin(_), _)) {
                let detail = format_args!("the leader of {} has too much to do", self.group);
                self.send_answer(
                    requester,
                    ShardResponse::Rejected(Code::Overloaded.because(detail)),
                    io,
                );
            }
            return;
        }
        if let Err(undated) = self.scheduler.date(requester, &mut rpc.op, io) {
            if let Undated::Refused(problem) = undated {
                self.send_answer(requester, ShardResponse::Rejected(problem), io);
            }
            return;
        }
        self.storage.confine(
            &mut rpc.op,
            &self.requests.growth_bytes,
            &self.outcomes.reservations,
            io,
        );
        self.outcomes.admit(&mut rpc.op, &self.storage, io);
        self.requests.remember(requester, &rpc);
        self.requests.turns.extend(turn.map(|turn| (requester, turn)));
        if let Op::Command(Command::Code(CodeCommand::Record { age, .. }), _) = &mut rpc.op {
            *age = age.saturating_sub(rpc.expires - io.now);
        }
        if let Op::Query(Query::Survey(Survey { topic: Topic::Recount(tenant), .. })) = &rpc.op {
            quota_grant::grew(tenant, io);
        }
        if let Some(rpc) = self.look_up(requester, rpc, io) {
            self.carry_out(requester, rpc.op, io);
        }
    }

    /// Reads or proposes for an open request.
    pub(super) fn carry_out(&mut self, requester: Requester, op: Op, io: &mut Io) {
        let turn = turns::weigh(&op).map(|(tenant, weight)| (tenant.clone(), weight));
        let (premise, op) = match op {
            Op::Command(command, Guard::Given(given)) => (given.0, Op::Command(command, given.1)),
            op => (Premise::None, op),
        };
        match op {
            // The call of a write that is still in the log may have failed, and nothing may follow that.
            Op::Query(query @ Query::KeyValue { .. })
                if self.requests.fences.first().is_some_and(|(fence, _)| io.now >= *fence)
                    && !io.planted(Bug::ReadPastWrite) =>
            {
                io.note(Note::ReadBehindWrite, self.group);
                self.read_behind_log(requester, query, io);
            }
            Op::Query(query) => self.reads.push(requester, query),
            Op::Command(mut command, guard) => match self.check(&mut command, guard, io) {
                Ok(()) => {
                    if let Some((tenant, weight)) = turn {
                        self.turns.begin(requester, &tenant, weight);
                    }
                    if let Some(tenant) = command.describe().growing_tenant() {
                        io.rpcs.log_window.note(tenant, io.now);
                    }
                    let limit = self.outcomes.limit(&command, &self.storage, io);
                    let attempt =
                        Token { incarnation: requester.incarnation, number: requester.rpc.0 };
                    let terms = command.takes_terms().then_some(Terms { attempt, premise });
                    self.propose_within(&command, (terms, limit), Purpose::Request(requester), io);
                }
                Err(problem) => self.answer(requester, ShardResponse::Rejected(problem), io),
            },
        }
    }

    fn has_room(&self, op: &Op, io: &mut Io) -> bool {
        let bound = io.config.bounds.leader_requests;
        match op {
            // Work that is already done is never turned away. The holders' bounds bound it.
            Op::Command(Command::Finish(_), _) => true,
            Op::Command(Command::Begin(begin), _)
                if self.is_behind(io.now)
                    && self.requests.calls.holds_much(&begin.service.tenant) =>
            {
                io.note(Note::LedgerBusy, self.group);
                false
            }
            // Anybody can invent names.
            Op::Query(Query::Name(_)) => self.requests.open.len() < bound.div_ceil(2),
            _ => {
                let held = accessor(op).map_or(0, |tenant| self.requests.accesses.held(tenant));
                may_take(held, bound.saturating_sub(self.requests.open.len()))
            }
        }
    }

    fn is_behind(&self, now: Instant) -> bool {
        let oldest = self.proposed.first_key_value().map_or(now, |(_, (at, _))| *at);
        now - oldest > BEHIND_WAIT && self.requests.calls.total() >= BEHIND_CALLS
    }
}
