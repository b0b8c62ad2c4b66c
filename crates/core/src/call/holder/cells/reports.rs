//! What cell hosts report of their activations.
//!
//! A guest that breaks out of its sandbox can make its host say anything. So a host is believed only
//! about activations that it was given, and one that says what cannot be true is killed.

use std::time::Duration;

use torpor_model::activation::{ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::call::job::DETAIL_BYTES_MAX;
use torpor_model::call::{Response, Timing, header};
use torpor_model::host_call::FromGuest;
use torpor_model::limits::TIMEOUT_MAX;
use torpor_model::tenant::Usage;
use torpor_model::{Code, Instant, Outcome, OutcomeKind};

use super::ending::{conclude, reply};
use super::{Admitted, Answer, Cells, LAPSED, Stage, too_late};
use crate::config::LEASE;
use crate::io::Io;
use crate::shard::lease::RouteLeases;
use crate::telemetry::note::Note;
use crate::tenancy::{meter, quota_grant};
use crate::wire::{CallMessage, is_large};

/// How long a guest goes on after its response without word that its client has the success.
const CONFIRMATION_WAIT: Duration = LEASE.saturating_mul(2);
/// A few round trips are no reason to move a call that runs for longer.
const SMALL_RUN_MAX: Duration = Duration::from_millis(100);

impl Cells {
    /// Whether the activation is on that host. Otherwise the host is killed.
    fn is_on(&mut self, host: HostId, activation: ActivationId, io: &mut Io) -> bool {
        let is_on = self.activations.get(&activation).is_some_and(|(on, ..)| *on == host);
        if !is_on {
            self.distrust(host, io);
        }
        is_on
    }

    pub fn distrust(&mut self, host: HostId, io: &mut Io) {
        assert!(host != HostId::FILES, "the driver keeps the rules for hosts");
        io.note(Note::HostLied, None);
        self.hosts.kill(host, io);
    }

    /// Whether a guest's message counts. One that its guest's end has overtaken is merely dropped.
    pub fn believes(&mut self, host: HostId, message: &FromGuest, io: &mut Io) -> bool {
        let (activation, named) = match message {
            FromGuest::Call(id, _) | FromGuest::Abandoned(id) => (id.activation, None),
            FromGuest::Output(output) => (output.activation, Some(&output.service)),
        };
        self.believes_of(host, (activation, named), io)
    }

    pub fn believes_of(
        &mut self,
        host: HostId,
        (activation, named): (ActivationId, Option<&torpor_model::ServiceId>),
        io: &mut Io,
    ) -> bool {
        let Some((on, _, (service, _, _), _)) = self.activations.get(&activation) else {
            return false;
        };
        let is_true = *on == host && named.is_none_or(|named| named == service);
        if !is_true {
            self.distrust(host, io);
        }
        is_true
    }

    pub fn responded(&mut self, host: HostId, it: Responded, leases: &RouteLeases, io: &mut Io) {
        if !self.is_on(host, it.id, io) {
            return;
        }
        let id = self.activations[&it.id].1;
        let response_bytes = it.response.body.len() as u64;
        self.bill(it.id, Usage { response_bytes, ..Usage::default() }, io);
        let Some(admitted) = self.jobs.get(id) else { return };
        if !it.response.headers.could_be_a_hosts() {
            return self.distrust(host, io);
        } else if it.is_head {
            return self.pass_head((host, id), it, leases, io);
        }
        if !admitted.may_answer(&it.response) {
            return self.distrust(host, io);
        }
        let Some(lease_ends) = leases.ends(admitted.pinned.lease, io.now) else {
            let admitted = self.take(id, io).expect("just found");
            return self.end(admitted, Code::LeaseLost.because(LAPSED), io);
        };
        let mut admitted = self.jobs.remove(id).expect("just found");
        let timing = admitted.reported(it.waited, it.wake, it.run, io.now);
        let Stage::Running { since, .. } = admitted.stage else { unreachable!("it has a cell") };
        let since = admitted.stream.as_ref().map_or(since, |stream| stream.moved_at.max(since));
        let response = admitted.wanted_part(it.response);
        let pinned = &mut admitted.pinned;
        let due = if pinned.accepted.call.kind.is_background() {
            if pinned.accepted.call.kind.is_firing() {
                let reply = reply(pinned, Outcome::Success(response.clone()), timing);
                let valid_until = io.peers.translate(id.entry, lease_ends, io.now);
                id.tell(CallMessage::Responded { id: id.request, reply, valid_until }, io);
            }
            admitted.answer = Answer::Withheld(Box::new((response, timing)));
            pinned.stops_at
        } else {
            io.note(Note::GuestWentOn, None);
            let reply = reply(pinned, Outcome::Success(response), timing);
            // The entry waits for a large response until the deadline.
            let is_slow = !pinned.is_keyed() && id.may_be_slow(&reply, io);
            let arrives_by = if is_slow { pinned.accepted.deadline.at() } else { io.now };
            conclude(pinned, reply, lease_ends, true, io);
            admitted.answer = Answer::Given;
            pinned.stops_at = since + pinned.revision().limits.timeout.0;
            pinned.stops_at.min(arrives_by + CONFIRMATION_WAIT)
        };
        self.jobs.insert(id, due, admitted);
    }

    /// Returns whether the activation has really ended.
    pub fn finished(
        &mut self,
        host: HostId,
        finished: Finished,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> bool {
        if !self.is_on(host, finished.id, io) {
            return false;
        }
        let (_, id, payer, _) = self.activations.swap_remove(&finished.id).expect("it is there");
        let service = &payer.0;
        if host == HostId::FILES {
            self.files.vacate(finished.id, &service.tenant);
        } else {
            self.hosts.vacate(host, finished.cpu, io.now);
            self.callers.vacate(finished.id);
            self.open_streams.vacate(finished.id, service);
            self.queue.release(&service.tenant, 1);
        }
        quota_grant::ended(&service.tenant, || self.calls_of(&service.tenant), io);
        let request = self.jobs.get(id).map(|it| &it.pinned.accepted.call.request);
        if let Some(usage) = meter::usage_of(&finished, request.map_or(0, |it| it.body.len())) {
            self.tentative.bill(id, &payer, usage, io);
        }
        self.tentative.vacate(id);
        if let Some(admitted) = self.take(id, io) {
            let is_small = || admitted.is_small(&finished);
            io.accounts.read_habits.count_call(service, is_small);
            self.end_as_reported(host, admitted, finished, leases, io);
        }
        true
    }

    fn end_as_reported(
        &mut self,
        host: HostId,
        admitted: Admitted,
        Finished { ending, waited, wake, run, .. }: Finished,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let mut timing = admitted.reported(waited, wake, run, io.now);
        let waited = admitted.waited_for_cell().saturating_add(waited);
        let outcome = match (ending, &admitted.answer) {
            (Ending::AfterResponse, Answer::Given) => return self.pressure.observe(waited),
            (Ending::AfterResponse, Answer::Withheld(withheld)) => {
                timing = withheld.1;
                Outcome::Success(withheld.0.clone())
            }
            (Ending::Answered(response), _) if admitted.may_answer(&response) => {
                Outcome::Success(admitted.wanted_part(response))
            }
            (Ending::Failed(problem), Answer::Owed) => {
                admitted.remark_on_deadline(&problem, io);
                problem.into()
            }
            (Ending::Failed(problem), Answer::Withheld(_)) if admitted.needs_whole_run() => {
                return self.cut(admitted, problem, leases, io);
            }
            // The host knew only the end that the lease had then. The next start goes by its renewals.
            (Ending::TooLate, Answer::Owed)
                if admitted.repairs == 0
                    && leases.ends(admitted.pinned.lease, io.now).is_some() =>
            {
                return self.enter(admitted.pinned, 1, leases, io);
            }
            (Ending::TooLate, Answer::Owed) => too_late().into(),
            (Ending::NoFile, Answer::Owed) if host == HostId::FILES => {
                let mut pinned = admitted.pinned;
                pinned.fall_through();
                return self.enter(pinned, 0, leases, io);
            }
            (Ending::CodeUnusable, Answer::Owed) => return self.await_code(admitted, io),
            _ => {
                self.distrust(host, io);
                let problem = Code::LeaseLost.because("the call's cell host misbehaved");
                return self.cut(admitted, problem, leases, io);
            }
        };
        match outcome.kind() {
            OutcomeKind::Refusal => self.pressure.observe_refusal(),
            _ => self.pressure.observe(waited),
        }
        match outcome {
            Outcome::Success(response) => {
                self.succeed(admitted.pinned, response, timing, leases, io)
            }
            Outcome::Problem(problem) => self.fail(admitted.pinned, problem, timing, io),
        }
    }
}

impl Admitted {
    fn is_small(&self, Finished { ending, run, .. }: &Finished) -> bool {
        *run <= SMALL_RUN_MAX
            && self.stream.is_none()
            && !is_large(&self.pinned.accepted.call.request.body)
            && !matches!(ending, Ending::Answered(response) if is_large(&response.body))
    }

    fn may_answer(&self, response: &Response) -> bool {
        matches!(self.answer, Answer::Owed)
            && !self.is_in_mid_stream()
            && response.headers.could_be_a_hosts()
            && response.body.len() <= self.pinned.response_bytes_max()
    }

    /// Of a firing or an attempt only the status is recorded, and why it failed. The rest must not travel to its leader.
    fn wanted_part(&self, mut response: Response) -> Response {
        let kind = &self.pinned.accepted.call.kind;
        if kind.is_background() && response.status >= 400 {
            let after =
                response.headers.get(header::RETRY_AFTER).filter(|it| it.len() <= DETAIL_BYTES_MAX);
            response.headers = after.map(|it| (header::RETRY_AFTER, it)).into_iter().collect();
            response.body.truncate(DETAIL_BYTES_MAX);
        } else if kind.is_background() {
            (response.headers, response.body) = Default::default();
        }
        response
    }

    /// The call's timing, with its host's part within what any call can take.
    pub(super) fn reported(
        &self,
        waited: Duration,
        wake: Option<Duration>,
        run: Duration,
        now: Instant,
    ) -> Timing {
        let Stage::Running { since, .. } = self.stage else { unreachable!("it has a cell") };
        let sane = |span: Duration| span.min(TIMEOUT_MAX.0);
        let queue = since - self.pinned.accepted.deadline.arrived + sane(waited);
        let (run, host) = (sane(run), self.pinned.host_time.total(now));
        Timing { queue, wake: wake.map(sane), run, host: host.min(run) }
    }
}
