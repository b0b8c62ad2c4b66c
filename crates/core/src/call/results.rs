//! A holder's last word on a call, which leaves only once a second clock bears its route out.
//!
//! A dispatch brings that of its entry, unless the entry is on this machine or was quiet for long. Then the result waits
//! for a check of the clock, which was asked for when the call was pinned. A result that gets none, or whose
//! route turns out to have been stale, is withheld: its client learns only that the call was lost.

use torpor_model::call::requests::Origin;
use torpor_model::call::{LedgerStatus, Reply, Timing};
use torpor_model::{Code, Executed, Instant, Outcome, OutcomeKind};
use torpor_state::Written;
use torpor_state::planted::Bug;

use super::bodies::{Parcel, Sequel};
use super::{Arrival, CallId, Deadline, FencedResult, ROUTE_WAIT};
use crate::config::{CHECK_LASTS, LEASE, TICK};
use crate::io::{Io, Waiter};
use crate::shard::lease::{LeaseRun, RouteLeases};
use crate::telemetry::note::Note;
use crate::timed::Timed;
use crate::wire::{CallMessage, is_large};

/// Each waits for a lease at most, and its call counts toward its entry's bound meanwhile.
#[derive(Default)]
pub(crate) struct UncheckedResults(Timed<u64, (Instant, LastWord)>);

impl UncheckedResults {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn next_due(&self) -> Instant {
        self.0.next_due()
    }
}

pub(crate) struct LastWord {
    pub id: CallId,
    pub fenced: FencedResult,
    pub lease: Option<LeaseRun>,
    pub written: Written,
    pub(super) arrival: Arrival,
}

impl FencedResult {
    /// That rests on a share of the quota, which lasts less long than a route lease.
    pub(super) fn is_over_quota(&self) -> bool {
        matches!(&self.reply.outcome, Outcome::Problem(it) if it.code == Code::QuotaExceeded)
    }
}

impl LastWord {
    pub fn give(mut self, deadline: Deadline, io: &mut Io) {
        if self.fenced.is_over_quota() {
            self.arrival.route_ends = self.arrival.route_ends.min(Some(io.now));
        }
        let reply = &self.fenced.reply;
        let is_success = matches!(reply.outcome, Outcome::Success(_));
        if !(is_success && self.id.request.origin() == Origin::Service) {
            self.written = Written::default();
        }
        let since = match io.peers.shares_clock(self.id.entry) {
            true if is_success => Some(self.arrival.received.max(io.now - CHECK_LASTS)),
            true => Some(self.arrival.received),
            false => {
                let route_ends = self.arrival.route_ends.unwrap_or_default();
                let leases_end = route_ends.min(self.fenced.valid_until);
                io.peers.unproven_since(self.id.entry, leases_end, io.now)
            }
        };
        let since = since.filter(|_| self.shows_route(io) && !io.planted(Bug::UncheckedResult));
        let number = io.number();
        let Some(since) = since.filter(|it| !io.is_checked(*it, Waiter::Result(number))) else {
            return self.send(io);
        };
        let due = match reply.kind() {
            OutcomeKind::Success | OutcomeKind::Failure => deadline.at().min(io.now + LEASE),
            _ => deadline.refuse_by().min(io.now + ROUTE_WAIT),
        };
        let due = due.min(self.fenced.valid_until);
        io.unchecked_results.0.insert(number, due, (since, self));
    }

    /// Whether an acknowledged change could have led to another reply. A key's first outcome has passed its
    /// ledger's fence. A call may be turned away on any route, but a quota can be lifted.
    fn shows_route(&self, io: &Io) -> bool {
        let reply = &self.fenced.reply;
        let is_turned_away = matches!(&reply.outcome, Outcome::Problem(problem)
            if problem.code.is_transient() && reply.kind() != OutcomeKind::Failure);
        self.arrival.route_ends.is_some()
            && match reply.ledger_status {
                LedgerStatus::Unkeyed | LedgerStatus::Undecided => {
                    !is_turned_away || self.fenced.is_over_quota()
                }
                LedgerStatus::Replayed => !io.planted(Bug::UncheckedReplay),
                LedgerStatus::Recorded | LedgerStatus::Streaming | LedgerStatus::Announced => false,
            }
    }

    fn withhold(&mut self, io: &mut Io) {
        const DETAIL: &str = "no second clock bore out the holder's route lease";
        io.note(Note::ResultWithheld, None);
        let FencedResult { reply, valid_until, still_running } = &mut self.fenced;
        let problem = match &reply.outcome {
            _ if reply.ledger_status == LedgerStatus::Replayed => {
                (reply.ledger_status, reply.call, reply.timing) =
                    (LedgerStatus::Undecided, None, Timing::default());
                Code::OutcomeUnavailable.because(DETAIL)
            }
            Outcome::Problem(it) if it.executed == Executed::No => {
                Code::RouteUnavailable.because(DETAIL)
            }
            Outcome::Problem(it) if it.executed == Executed::Maybe => it.clone(),
            _ => Code::LeaseLost.because(DETAIL),
        };
        *reply = Reply { outcome: problem.into(), generation: None, side: None, ..*reply };
        // The entry takes it for late, and so reports nothing until the guest can act no more.
        *valid_until = if *still_running { Instant(0) } else { Instant::NEVER };
        self.arrival.route_ends = None;
    }

    /// Nothing is sent to an entry that is gone.
    fn send(mut self, io: &mut Io) {
        let (call, Arrival { allowed, wanted_until, .. }) = (self.id, self.arrival);
        if call.may_be_slow(&self.fenced.reply, io)
            && let Outcome::Success(response) = &mut self.fenced.reply.outcome
            && !io.bodies.may_ride(call.entry, response.body.len(), &mut io.peers, io.now)
        {
            if let Some(timeout) = allowed {
                call.tell(CallMessage::Timeout { id: call.request, timeout, likely: None }, io);
            }
            // The entry reports the deadline before that.
            let expires = allowed.map_or(wanted_until, |it| wanted_until.min(io.now + it)) + TICK;
            let (body, sequel) = (std::mem::take(&mut response.body), Sequel::Result(self));
            return call.send_ahead(Parcel { sequel, body, start_by: expires, expires }, io);
        }
        self.tell(false, io);
    }

    /// Its response has arrived. Its lease may end later by now, unless it has had a gap.
    pub fn follow_body(mut self, leases: &RouteLeases, io: &mut Io) {
        let ends = self.lease.and_then(|it| leases.ends(it, io.now));
        // A stranger's stamp may be from after a pause that this node's clock has missed.
        let ends = ends.filter(|it| io.peers.translate(self.id.entry, *it, io.now) > Instant(0));
        self.fenced.valid_until = self.fenced.valid_until.max(ends.unwrap_or_default());
        self.tell(true, io);
    }

    fn tell(mut self, body_is_ahead: bool, io: &mut Io) {
        let is_stale = |ends| io.peers.clock.was_misled(self.arrival.received, ends);
        if self.shows_route(io)
            && self.arrival.route_ends.is_some_and(is_stale)
            && !io.planted(Bug::StaleRouteShows)
        {
            self.withhold(io);
        }
        let LastWord { id: call, fenced, written, arrival, .. } = self;
        let FencedResult { reply, valid_until, still_running } = fenced;
        if let Outcome::Success(it) = &reply.outcome
            && !is_large(&it.body)
        {
            let bytes = it.body.len() + it.headers.text_bytes();
            io.peers.responded(call.entry, arrival.tenant, bytes, io.now);
        }
        if call.request.origin() == Origin::Job && call.entry != io.config.node {
            io.successes.keep(call, &reply, io.now);
        }
        let result = CallMessage::Result {
            id: call.request,
            reply,
            valid_until: io.peers.translate_proven(call.entry, valid_until, io.now),
            body_is_ahead,
            still_running,
            sent: arrival.sent,
            held: io.now - arrival.received,
            timeout: arrival.timeout,
            written,
        };
        call.tell(result, io);
    }
}

/// The clock has been checked further, which may be enough for this result.
pub(crate) fn retry_result(number: u64, io: &mut Io) {
    let Some(since) = io.unchecked_results.0.get(number).map(|it| it.0) else { return };
    if io.is_checked(since, Waiter::Result(number)) {
        io.unchecked_results.0.remove(number).expect("just found").1.send(io);
    }
}

pub(crate) fn withhold_overdue_results(io: &mut Io) {
    while let Some((_, (_, mut last_word))) = io.unchecked_results.0.pop_due(io.now) {
        last_word.withhold(io);
        last_word.send(io);
    }
}
