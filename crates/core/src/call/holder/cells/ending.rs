//! How a pinned call is concluded, which happens once.
//!
//! A failure says that the guest will not act again. So the holder gives one only after every fence
//! that it has put on a write or a callee has passed, unless those were answered.

use torpor_model::call::{LedgerStatus, Reply, Response, Side, Timing, header, job};
use torpor_model::channel::socket_call;
use torpor_model::logs::{CallOutput, Output, Stream, TraceId};
use torpor_model::tenant::Ownership;
use torpor_model::{Code, Instant, Name, Outcome, Problem};
use torpor_state::planted::Bug;

use super::{Admitted, Answer, Cells, LAPSED, Stage};
use crate::call::{AcceptedCall, FencedResult, LastWord, PinnedCall};
use crate::io::{Io, Signal};
use crate::shard::lease::RouteLeases;
use crate::telemetry::note::Note;

pub(super) const BEING_DELETED: &str = "its tenant is being deleted";

impl Cells {
    /// The name's owners before `next_owner` are deleted.
    pub fn end_calls_of(&mut self, tenant: &Name, next_owner: Ownership, io: &mut Io) {
        let is_its = |it: &PinnedCall| {
            it.accepted.call.service.tenant == *tenant
                && it.record.ownership.number < next_owner.number
        };
        for id in self.jobs.keys_where(|_, admitted| is_its(&admitted.pinned)) {
            let admitted = self.take(id, io).expect("just found");
            let code = match admitted.stage {
                Stage::Running { .. } => Code::LeaseLost,
                _ => Code::TenantSuspended,
            };
            self.end(admitted, code.because(BEING_DELETED), io);
        }
    }

    /// Stops every guest that runs.
    pub fn cut_all(&mut self, reason: &str, leases: &RouteLeases, io: &mut Io) {
        for id in self.jobs.keys_where(|_, it| matches!(it.stage, Stage::Running { .. })) {
            let Some(admitted) = self.take(id, io) else { continue };
            self.cut(admitted, Code::LeaseLost.because(reason), leases, io);
        }
    }

    /// Ends the call with the holder's own verdict, which cannot go stale.
    pub(super) fn end(&mut self, admitted: Admitted, problem: Problem, io: &mut Io) {
        admitted.remark_on_cut(&problem.detail, io);
        if !matches!(admitted.answer, Answer::Given) {
            let timing = admitted.timing(io.now);
            self.fail(admitted.pinned, problem, timing, io);
        }
    }

    pub(super) fn time_out(&mut self, admitted: Admitted, leases: &RouteLeases, io: &mut Io) {
        let problem = match io.now < admitted.pinned.stops_at {
            true => Code::LeaseLost.because("nobody confirmed the call's success"),
            false => out_of_time(),
        };
        admitted.remark_on_deadline(&problem, io);
        self.cut(admitted, problem, leases, io);
    }

    /// Ends a call whose guest was stopped. A response that it had given still counts, unless that would call a job done.
    pub(super) fn cut(
        &mut self,
        admitted: Admitted,
        problem: Problem,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if let Answer::Withheld(withheld) = &admitted.answer
            && !(admitted.needs_whole_run() && job::is_success(withheld.0.status))
        {
            admitted.remark_on_cut(&problem.detail, io);
            let Answer::Withheld(withheld) = admitted.answer else { unreachable!() };
            return self.succeed(admitted.pinned, withheld.0, withheld.1, leases, io);
        }
        self.end(admitted, problem, io);
    }

    pub(super) fn fail(
        &mut self,
        pinned: Box<PinnedCall>,
        mut problem: Problem,
        timing: Timing,
        io: &mut Io,
    ) {
        io.peers.clock.correct_timeout(&mut problem, pinned.accepted.deadline.arrived);
        let reply = reply(&pinned, problem.into(), timing);
        if io.now < pinned.acts_until && !io.planted(Bug::HastyVerdict) {
            io.note(Note::VerdictHeld, None);
            return self.verdicts.insert(pinned.accepted.id, pinned.acts_until, (pinned, reply));
        }
        conclude(&pinned, reply, Instant::NEVER, false, io);
    }

    pub(super) fn give_verdicts(&mut self, io: &mut Io) {
        while let Some((_, (pinned, reply))) = self.verdicts.pop_due(io.now) {
            conclude(&pinned, reply, Instant::NEVER, false, io);
        }
    }

    /// The guest has answered and stopped.
    pub(super) fn succeed(
        &mut self,
        pinned: Box<PinnedCall>,
        response: Response,
        timing: Timing,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Some(lease_ends) = leases.ends(pinned.lease, io.now) else {
            return self.fail(pinned, Code::LeaseLost.because(LAPSED), timing, io);
        };
        let reply = reply(&pinned, Outcome::Success(response), timing);
        conclude(&pinned, reply, lease_ends, io.now < pinned.acts_until, io);
    }
}

impl Admitted {
    pub(super) fn needs_whole_run(&self) -> bool {
        let call = &self.pinned.accepted.call;
        job::needs_whole_run(&call.kind, &call.request)
    }

    /// Nobody else tells the tenant when work after a response is cut short.
    pub(super) fn remark_on_cut(&self, reason: &str, io: &mut Io) {
        if !matches!(self.answer, Answer::Owed) {
            self.remark(format!("stopped after its response: {reason}"), io);
        }
    }

    /// The node's timer and the cell host's race, so the node writes this line for both.
    pub(super) fn remark_on_deadline(&self, problem: &Problem, io: &mut Io) {
        if matches!(self.answer, Answer::Owed) && problem.code == Code::DeadlineExceeded {
            self.remark(format!("stopped before its response: {}", out_of_time()), io);
        }
    }

    fn remark(&self, line: String, io: &mut Io) {
        let Some(activation) = self.activation().filter(|_| self.pinned.submission.is_none())
        else {
            return;
        };
        let call = &self.pinned.accepted.call;
        let output = Output {
            service: call.service.clone(),
            generation: self.pinned.record.generation,
            activation,
            trace_id: call.request.header(header::TRACEPARENT).and_then(TraceId::of),
            lines: vec![(Stream::Torpor, line)],
        };
        let output = Box::new(CallOutput { ids: call.ids, output });
        io.signal(Signal::Remark(self.pinned.accepted.id, output));
    }
}

fn out_of_time() -> Problem {
    Code::DeadlineExceeded.because("the guest ran out of time")
}

pub(super) fn refuse(pinned: Box<PinnedCall>, problem: Problem, io: &mut Io) {
    let timing = Timing { queue: io.now - pinned.accepted.deadline.arrived, ..Timing::default() };
    conclude(&pinned, reply(&pinned, problem.into(), timing), Instant::NEVER, false, io);
}

pub(super) fn reply(pinned: &PinnedCall, mut outcome: Outcome, timing: Timing) -> Reply {
    if let Some(submission) = &pinned.submission {
        return submission.reply(outcome, timing);
    }
    if let Outcome::Success(response) = &mut outcome {
        socket_call::mark_response(response, pinned.revision().websockets);
    }
    let canary =
        pinned.record.release.iter().any(|it| !std::ptr::eq(&it.stable, pinned.revision()));
    Reply {
        outcome,
        call: Some(pinned.accepted.call.ids.own),
        generation: Some(pinned.record.generation),
        side: Some(Side { canary, revision: pinned.component }),
        ledger_status: LedgerStatus::Unkeyed,
        timing,
    }
}

pub(super) fn conclude(
    pinned: &PinnedCall,
    reply: Reply,
    valid_until: Instant,
    still_running: bool,
    io: &mut Io,
) {
    let fenced = FencedResult { reply, valid_until, still_running };
    match pinned.is_keyed() {
        true => io.signal(Signal::Record(pinned.accepted.id, fenced, pinned.wrote())),
        false => {
            let AcceptedCall { id, arrival, deadline, .. } = pinned.accepted;
            let (lease, written) = (Some(pinned.lease), pinned.written.clone());
            LastWord { id, fenced, lease, written, arrival }.give(deadline, io);
        }
    }
}
