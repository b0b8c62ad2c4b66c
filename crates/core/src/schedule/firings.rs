//! Claimed ticks, from their claim until their outcome is recorded.
//!
//! A firing is an ordinary call through this node's entry. It is made again only after a reply
//! which proves that the guest did not run. It acts under its claim, which a leader holds for as long
//! as it is known to lead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use torpor_fair::{FairQueue, Tally};
use torpor_model::call::{Call, CallIds, Reply, Request, Scheme, header};
use torpor_model::schedule::{Firing, FiringTiming, format_tick};
use torpor_model::{Code, Executed, Instant, Name, Outcome, OutcomeKind, ServiceId};
use torpor_state::map::{Hash, home};
use torpor_state::planted::Bug;
use torpor_state::schedules::{Due, Ended, Place};

use super::WallTime;
use crate::call::Client;
use crate::config::{LEASE, TICK};
use crate::event::{FencedReply, RequestId};
use crate::io::{Io, Signal};
use crate::shard::lease::Claim;
use crate::telemetry::note::Note;
use crate::timed::Timed;

/// Set in the IDs of firings, and in none that a driver gives.
const FIRING_BIT: u64 = 1 << 63;
/// One shard's firings may take one part in this many of the calls that a node's entry holds.
const ENTRY_PARTS: usize = 4;
/// A burst waits here. In the holders' queues it would be refused, and in the core's turns it would hold up other calls.
const WINDOW_CALLS: usize = 32;
/// A call leaves the window after this long, so that slow guests do not hold up other services.
const WINDOW_STAY: Duration = Duration::from_millis(25);
/// Doubles with each refusal, up to the next.
const RETRY_AFTER: Duration = Duration::from_millis(10);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(1);
const REFUSALS_MAX: u8 = 15;
const DETAIL_BYTES_MAX: usize = 160;

pub(crate) fn is_firing(id: RequestId) -> bool {
    id.0 & FIRING_BIT != 0
}

#[derive(Default)]
pub(crate) struct Firings {
    waiting: Timed<RequestId, Box<Claimed>>,
    /// Those that are due, in a line for each tenant. The tenants take turns at the window.
    lines: FairQueue<Name, (RequestId, Box<Claimed>)>,
    /// The entry ends each of these by its deadline.
    calling: BTreeMap<RequestId, Box<Claimed>>,
    window: Timed<RequestId, ()>,
    pub(super) ended: VecDeque<Ended>,
    /// All of the above.
    tally: Tally,
    /// Ticks of a former term whose claims ran out before any guest had run.
    pub(super) unrun: Vec<Due>,
    /// Until when no later leader takes these claims for lost. None once their term has ended: each is
    /// then renewed by itself.
    leads_until: Option<Instant>,
}

struct Claimed {
    due: Due,
    claimed_at: WallTime,
    expires_at: Instant,
    called_at: Instant,
    /// The record of the latest attempt.
    firing: Option<Firing>,
    /// Once its guest has responded, this is its outcome, however the work after that ends.
    success: Option<Box<Reply>>,
}

impl Firings {
    pub(super) fn of_leader() -> Firings {
        Firings { leads_until: Some(Instant(0)), ..Firings::default() }
    }

    /// A quorum has taken this node for its leader at some time after `asked`.
    pub fn confirmed(&mut self, asked: Instant) {
        self.leads_until = self.leads_until.max(Some(asked + LEASE));
    }

    pub fn len(&self) -> usize {
        self.tally.total()
    }

    pub(super) fn room(&self, io: &Io) -> usize {
        io.config.bounds.calls.div_ceil(ENTRY_PARTS).saturating_sub(self.len())
    }

    /// The tenants that have their share of the room.
    pub(super) fn sated(&self, io: &Io) -> BTreeSet<Name> {
        self.tally.sated(self.room(io)).cloned().collect()
    }

    pub(super) fn next_due(&self) -> Instant {
        let full = self.window.len() >= WINDOW_CALLS;
        let ready = if self.lines.is_empty() { self.waiting.next_due() } else { Instant(0) };
        ready.max(if full { self.window.next_due() } else { Instant(0) })
    }

    pub(super) fn add(&mut self, due: Due, time: WallTime, io: &mut Io) {
        let (due_at, expires_at) = (time.instant(due.due_ms), time.instant(due.expires_ms));
        self.tally.add(&due.service.tenant);
        let (firing, success) = (None, None);
        let claimed =
            Claimed { due, claimed_at: time, expires_at, called_at: io.now, firing, success };
        self.wait(Box::new(claimed), due_at, io);
    }

    fn wait(&mut self, claimed: Box<Claimed>, until: Instant, io: &mut Io) {
        self.waiting.insert(RequestId(io.number() | FIRING_BIT), until, claimed);
    }

    pub(super) fn poll(&mut self, io: &mut Io) {
        if io.now < self.next_due() {
            return;
        }
        while self.window.pop_due(io.now).is_some() {}
        while let Some((id, claimed)) = self.waiting.pop_due(io.now) {
            self.lines.push(&claimed.due.service.tenant.clone(), (id, claimed), 1, io.now);
        }
        while self.window.len() < WINDOW_CALLS
            && let Some((_, (id, mut claimed))) = self.lines.pop()
        {
            let claimed_until = self.claim_ends(claimed.due.place, io);
            // The claim of a former term has ended for good.
            if io.now >= claimed_until && self.leads_until.is_none() {
                self.tally.remove(&claimed.due.service.tenant);
                self.unrun.push(claimed.due);
                continue;
            }
            if io.now > claimed.expires_at {
                self.end(*claimed);
                continue;
            }
            // A leader may yet hear from its quorum.
            if io.now >= claimed_until {
                self.wait(claimed, io.now + TICK, io);
                continue;
            }
            claimed.called_at = io.now;
            let mut holders = io.holders(io.shard_of(&claimed.due.service));
            // A stopping node offers nothing, but may be the only one.
            holders
                .extend((holders.is_empty() && io.stopping.has_begun()).then_some(io.config.node));
            // Whichever node leads, it runs at its home, and after each refusal at the next replica.
            match home(Hash::of_service(&claimed.due.service), claimed.refusals().into(), &holders)
            {
                Some(holder) => {
                    let call = claimed.call(CallIds::new(io.draw_for(id)), &io.config.domain);
                    let client = Client::new(id, &call, io.now, claimed_until);
                    io.signal(Signal::Fire { client, call, holder });
                    self.window.insert(id, io.now + WINDOW_STAY, ());
                    self.calling.insert(id, claimed);
                }
                None => {
                    let problem = Code::RouteUnavailable.because("no replica took calls just then");
                    self.conclude(claimed, Reply::unrecorded(problem, false), io);
                }
            }
        }
    }

    /// The outcomes of the first `count` that ended are in the log. Tenants take turns for the rest,
    /// because a schedule's next tick waits for the record of its last.
    pub(super) fn recorded(&mut self, count: usize) {
        self.ended.drain(..count).for_each(|ended| self.tally.remove(&ended.service.tenant));
        let mut earlier = Tally::default();
        self.ended.make_contiguous().sort_by_cached_key(|ended| {
            earlier.add(&ended.service.tenant);
            earlier.held(&ended.service.tenant)
        });
    }

    pub(super) fn take_ended(&mut self) -> VecDeque<Ended> {
        self.ended.iter().for_each(|ended| self.tally.remove(&ended.service.tenant));
        std::mem::take(&mut self.ended)
    }

    /// Gives every firing to `successor`, each with a claim of its own.
    pub(super) fn hand_to(&mut self, successor: &mut Firings, io: &mut Io) {
        let ends = self.leads_until.expect("only a leader's firings are handed on");
        let Firings { mut waiting, mut lines, calling, ended, .. } =
            std::mem::replace(self, Firings { leads_until: Some(ends), ..Firings::default() });
        let mut hold = |service: &ServiceId, place| {
            successor.tally.add(&service.tenant);
            io.claims.hold(Claim::Tick(place), Hash::of_service(service), ends);
        };
        while let (due, Some((id, claimed))) = (waiting.next_due(), waiting.pop_due(Instant::NEVER))
        {
            hold(&claimed.due.service, claimed.due.place);
            successor.waiting.insert(id, due, claimed);
        }
        while let Some((_, (id, claimed))) = lines.pop() {
            hold(&claimed.due.service, claimed.due.place);
            successor.waiting.insert(id, Instant(0), claimed);
        }
        calling.values().for_each(|claimed| hold(&claimed.due.service, claimed.due.place));
        ended.iter().for_each(|ended| hold(&ended.service, ended.place));
        successor.calling.extend(calling);
        successor.ended.extend(ended);
    }

    fn claim_ends(&self, place: Place, io: &Io) -> Instant {
        let held = || io.claims.ends(Claim::Tick(place), io.now);
        match io.planted(Bug::FireWithoutClaim) {
            false => self.leads_until.or_else(held).unwrap_or_default(),
            true => Instant::NEVER,
        }
    }

    /// Until when the guest of a firing may act, unless its claim is renewed.
    pub fn claimed_until(&self, id: RequestId, io: &Io) -> Instant {
        self.calling.get(&id).map_or(Instant(0), |claimed| self.claim_ends(claimed.due.place, io))
    }

    /// The calls of those whose claims have ended.
    pub(super) fn unclaimed(&self, io: &Io) -> Vec<RequestId> {
        self.calling.keys().copied().filter(|id| self.claimed_until(*id, io) <= io.now).collect()
    }

    /// Its schedule is gone, so every further attempt would be refused.
    pub(super) fn withdraw(&mut self, place: Place) {
        for id in self.waiting.keys_where(|_, claimed| claimed.due.place == place) {
            let claimed = self.waiting.remove(id).expect("just found");
            self.tally.remove(&claimed.due.service.tenant);
        }
        self.past_waiting(place).for_each(|it| it.expires_at = Instant(0));
    }

    /// A change has kept its schedule, perhaps with another grace.
    pub(super) fn revise(&mut self, due: &Due) {
        let revise = |it: &mut Claimed| it.expires_at = it.claimed_at.instant(due.expires_ms);
        for id in self.waiting.keys_where(|_, claimed| claimed.due.place == due.place) {
            revise(self.waiting.get_mut(id).expect("just found"));
        }
        self.past_waiting(due.place).for_each(revise);
    }

    fn past_waiting(&mut self, place: Place) -> impl Iterator<Item = &mut Claimed> {
        let lined = self.lines.items_mut().map(|(_, claimed)| claimed);
        let all = lined.chain(self.calling.values_mut()).map(|claimed| &mut **claimed);
        all.filter(move |claimed| claimed.due.place == place)
    }

    pub fn is_calling(&self, id: RequestId) -> bool {
        self.calling.contains_key(&id)
    }

    pub fn responded(&mut self, id: RequestId, reply: Reply, valid_until: Instant, io: &Io) {
        if let Some(claimed) = self.calling.get_mut(&id).filter(|_| io.now < valid_until) {
            claimed.success = Some(Box::new(reply));
        }
    }

    pub fn replied(&mut self, id: RequestId, reply: FencedReply, io: &mut Io) {
        self.window.remove(id);
        let mut claimed = self.calling.remove(&id).expect("it is calling");
        let reply =
            claimed.success.take().map_or_else(|| reply.release(io.on_machine(io.now)), |it| *it);
        self.conclude(claimed, reply, io);
    }

    fn conclude(&mut self, mut claimed: Box<Claimed>, reply: Reply, io: &mut Io) {
        let refused = matches!(&reply.outcome, Outcome::Problem(it) if it.executed == Executed::No && it.code != Code::TenantSuspended);
        let refusals = claimed.refusals();
        claimed.firing = Some(claimed.record(reply, io.now));
        let again_at = io.now + RETRY_AFTER_MAX.min(RETRY_AFTER * (1 << refusals));
        if refused && refusals < REFUSALS_MAX && again_at <= claimed.expires_at {
            io.note(Note::FiringRetried, None);
            return self.wait(claimed, again_at, io);
        }
        self.end(*claimed);
    }

    fn end(&mut self, Claimed { due, firing, .. }: Claimed) {
        self.ended.push_back(Ended { service: due.service, place: due.place, firing });
    }
}

impl Claimed {
    fn refusals(&self) -> u8 {
        self.firing.as_ref().map_or(0, |firing| firing.refusals + 1)
    }

    fn call(&self, ids: CallIds, domain: &str) -> Call {
        let Due { service, cron, path, tick_ms, .. } = &self.due;
        let request = Request {
            method: "POST".into(),
            scheme: Scheme::Http,
            authority: service.host(domain).into(),
            target: path.into(),
            headers: [(header::SCHEDULE, &**cron), (header::TICK, &format_tick(*tick_ms))].into(),
            body: Bytes::new(),
            streams: Default::default(),
        };
        Call {
            ids,
            service: service.clone(),
            key: None,
            // The holder knows that of the generation which runs.
            timeout: None,
            uncertainty: Duration::ZERO,
            request,
        }
    }

    fn record(&self, reply: Reply, now: Instant) -> Firing {
        let us = |span: Duration| span.as_micros() as u64;
        let since_due = |at| self.claimed_at.since(self.due.due_ms, at);
        let timing = FiringTiming {
            late_us: us(since_due(self.called_at) + reply.timing.queue),
            wake_us: reply.timing.wake.map(us),
            run_us: us(reply.timing.run),
            overhead_us: us(since_due(now).saturating_sub(reply.timing.run)),
        };
        let (outcome, status, problem) = match reply.outcome {
            Outcome::Success(response) => (OutcomeKind::Success, response.status, None),
            Outcome::Problem(mut problem) => {
                problem.detail.truncate(problem.detail.floor_char_boundary(DETAIL_BYTES_MAX));
                (problem.code.kind(), problem.code.status(), Some(problem))
            }
        };
        Firing {
            tick_unix_ms: self.due.tick_ms,
            due_unix_ms: self.due.due_ms,
            outcome,
            status,
            problem,
            generation: reply.generation,
            refusals: self.refusals(),
            timing: Some(timing),
        }
    }
}
