//! The ticks that a leader has taken from the index, until their outcome is recorded.
//!
//! ```text
//! backlog (reserved) ──► ready (claimed) ──► calling ──► ended
//!    ▲                                          │
//!    └───────────────── refused ────────────────┘
//! ```
//!
//! A firing is an ordinary call through this node's entry. It is made again only after a reply which proves
//! that the guest did not run, and then until its grace ends. It acts under its claim, which a leader holds for as
//! long as it is known to lead. Claims are lost with the node, so no more ticks are ready than the window holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use torpor_fair::Tally;
use torpor_model::call::requests::Origin;
use torpor_model::call::{CallIds, Reply};
use torpor_model::{Code, Executed, Instant, Name, Outcome, ServiceId};
use torpor_state::map::{Hash, home};
use torpor_state::planted::Bug;
use torpor_state::schedules::{Due, Ended, Place, ScheduleCommand};

use super::WallTime;
use super::backlog::Backlog;
use super::tick::Tick;
use super::window::Window;
use crate::call::Client;
use crate::config::{LEASE, TICK};
use crate::event::{FencedReply, RequestId};
use crate::io::{Io, Signal};
use crate::shard::lease::Claim;
use crate::telemetry::note::Note;
use crate::timed::Timed;

/// One shard's firings may take one part in this many of the calls that a node's entry holds.
const ENTRY_PARTS: usize = 4;
/// The next leader takes reserved ticks over after a lease. Those with less grace left than this many are given back.
const URGENT_LEASES: u32 = 3;

#[derive(Default)]
pub(crate) struct Firings {
    pub(super) backlog: Backlog,
    ready: Timed<RequestId, Box<Tick>>,
    /// The entry ends each of these by its deadline.
    calling: BTreeMap<RequestId, Box<Tick>>,
    pub(super) ended: VecDeque<Ended>,
    /// All of the above.
    tally: Tally,
    pub(super) window: Window,
    /// Ticks of a former term that this node has not run and never will.
    pub(super) unrun: Vec<Due>,
    /// Until when no later leader takes these claims for lost. None once their term has ended: each is
    /// then renewed by itself.
    leads_until: Option<Instant>,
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

    /// Whether a tick or its outcome would be lost with this node.
    pub fn has_claims(&self) -> bool {
        self.len() > self.backlog.waiting() || self.backlog.is_ahead_of_log()
    }

    pub(super) fn room(&self, io: &Io) -> usize {
        io.config.bounds.calls.div_ceil(ENTRY_PARTS).saturating_sub(self.len())
    }

    /// How many more ticks could start at once, if they were claimed.
    pub(super) fn room_for_claims(&self) -> usize {
        self.window.claims_max().saturating_sub(self.ready.len() + self.backlog.claiming())
    }

    /// The tenants that have their share of the room.
    pub(super) fn sated(&self, io: &Io) -> BTreeSet<Name> {
        self.tally.sated(self.room(io)).cloned().collect()
    }

    pub(super) fn next_due(&self) -> Instant {
        self.ready
            .next_due()
            .max(self.window.opens_at())
            .min(self.backlog.next_due())
            .min(self.window.rests_until())
    }

    /// Takes a tick that an entry of that `time` has reserved or claimed.
    pub(super) fn add(&mut self, due: Due, time: WallTime, is_reserved: bool, io: &mut Io) {
        self.tally.add(&due.service.tenant);
        let tick = Tick::new(due, time);
        match is_reserved && !io.planted(Bug::FireReserved) {
            true => self.backlog.add(tick, io.now),
            false => self.make_ready(tick, io.now, io),
        }
    }

    fn make_ready(&mut self, tick: Box<Tick>, at: Instant, io: &mut Io) {
        self.ready.insert(
            RequestId::of_call(Origin::Schedule, io.number()),
            at.max(tick.due_at()),
            tick,
        );
    }

    /// The command that claims up to `room` ticks of the backlog, and ends the claims of refused ones.
    pub(super) fn claim(&mut self, room: usize, now: Instant) -> Option<ScheduleCommand> {
        self.window.claiming(now);
        self.backlog.claim(room, now, |expired| self.ended.push_back(expired.end()))
    }

    /// That command has been applied.
    pub(super) fn claimed(&mut self, io: &mut Io) {
        let ticks = Vec::from_iter(self.backlog.claimed());
        let grace_left = ticks.iter().map(|it| it.expires_at - io.now).min().unwrap_or_default();
        let rest = |delay| io.rpcs.log_window.rest(delay, io.now);
        self.window.claimed(rest, (self.backlog.waiting(), grace_left), io.now);
        ticks.into_iter().for_each(|tick| self.make_ready(tick, io.now, io));
    }

    pub(super) fn poll(&mut self, io: &mut Io) {
        if io.now < self.next_due() {
            return;
        }
        self.backlog.poll(io.now);
        while self.window.has_room(io.now)
            && let Some((id, tick)) = self.ready.pop_due(io.now)
        {
            let claimed_until = self.claim_ends(tick.due.place, io);
            if io.now >= claimed_until && self.leads_until.is_none() {
                // The claim of a former term has ended for good.
                self.give_back(*tick);
            } else if io.now > tick.expires_at {
                self.ended.push_back(tick.end());
            } else if io.now >= claimed_until {
                // A leader may yet hear from its quorum.
                self.make_ready(tick, io.now + TICK, io);
            } else {
                self.fire(id, tick, claimed_until, io);
            }
        }
    }

    fn fire(&mut self, id: RequestId, mut tick: Box<Tick>, claimed_until: Instant, io: &mut Io) {
        tick.called_at = io.now;
        self.window.enter(id, io.now);
        let mut holders = io.holders(io.shard_of(&tick.due.service));
        // A stopping node offers nothing, but may be the only one.
        holders.extend((holders.is_empty() && io.stopping.has_begun()).then_some(io.config.node));
        // Whichever node leads, it runs at its home, and after each refusal at the next replica.
        let Some(holder) =
            home(Hash::of_service(&tick.due.service), tick.attempts as usize, &holders)
        else {
            let problem = Code::RouteUnavailable.because("no replica took calls just then");
            return self.conclude(id, tick, (Reply::unrecorded(problem, false), false), io);
        };
        let call = tick.call(CallIds::new(io.draw_for(id)));
        let client = Client::new(id, &call, io.now, claimed_until);
        io.signal(Signal::Fire { client, call, holder });
        self.calling.insert(id, tick);
    }

    fn give_back(&mut self, tick: Tick) {
        self.tally.remove(&tick.due.service.tenant);
        self.unrun.push(tick.due);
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

    /// Gives every claimed tick to `successor`, each with a claim of its own. The backlog is the next leader's.
    pub(super) fn hand_to(&mut self, successor: &mut Firings, io: &mut Io) {
        let ends = self.leads_until.expect("only a leader's firings are handed on");
        let Firings { backlog, mut ready, calling, ended, .. } =
            std::mem::replace(self, Firings { leads_until: Some(ends), ..Firings::default() });
        let urgent = backlog.into_urgent(io.now + URGENT_LEASES * LEASE);
        successor.unrun.extend(urgent.map(|tick| tick.due));
        let mut hold = |service: &ServiceId, place| {
            successor.tally.add(&service.tenant);
            io.claims.hold(Claim::Tick(place), Hash::of_service(service), ends);
        };
        while let (at, Some((id, tick))) = (ready.next_due(), ready.pop_due(Instant::NEVER)) {
            hold(&tick.due.service, tick.due.place);
            successor.ready.insert(id, at, tick);
        }
        calling.values().for_each(|tick| hold(&tick.due.service, tick.due.place));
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
        self.calling.get(&id).map_or(Instant(0), |tick| self.claim_ends(tick.due.place, io))
    }

    /// The calls of those whose claims have ended.
    pub(super) fn unclaimed(&self, io: &Io) -> Vec<RequestId> {
        self.calling.keys().copied().filter(|id| self.claimed_until(*id, io) <= io.now).collect()
    }

    /// Its schedule is gone, so every further attempt would be refused.
    pub(super) fn withdraw(&mut self, place: Place) {
        self.ticks_at(place).for_each(|tick| tick.expires_at = Instant(0));
    }

    /// A change has kept its schedule, perhaps with another grace.
    pub(super) fn revise(&mut self, due: &Due) {
        self.ticks_at(due.place).for_each(|tick| tick.set_grace_end(due.expires_ms));
    }

    fn ticks_at(&mut self, place: Place) -> impl Iterator<Item = &mut Box<Tick>> {
        let claimed = self.ready.values_mut().chain(self.calling.values_mut());
        self.backlog.ticks_mut().chain(claimed).filter(move |tick| tick.due.place == place)
    }

    pub fn is_calling(&self, id: RequestId) -> bool {
        self.calling.contains_key(&id)
    }

    pub fn responded(&mut self, id: RequestId, reply: Reply, valid_until: Instant, io: &Io) {
        if let Some(tick) = self.calling.get_mut(&id).filter(|_| io.now < valid_until) {
            tick.success = Some(Box::new(reply));
        }
    }

    pub fn replied(&mut self, id: RequestId, reply: FencedReply, io: &mut Io) {
        let mut tick = self.calling.remove(&id).expect("it is calling");
        let may_still_act = reply.is_confirmed;
        let reply =
            tick.success.take().map_or_else(|| reply.release(io.on_machine(io.now)), |it| *it);
        self.conclude(id, tick, (reply, may_still_act), io);
    }

    fn conclude(
        &mut self,
        id: RequestId,
        mut tick: Box<Tick>,
        (reply, may_still_act): (Reply, bool),
        io: &mut Io,
    ) {
        let refusal = match &reply.outcome {
            Outcome::Problem(it) if it.executed == Executed::No => Some(it.code),
            _ => None,
        }
        .filter(|code| *code != Code::TenantSuspended);
        match refusal {
            // That tells nothing of how busy the nodes are.
            Some(Code::QuotaExceeded) => {}
            Some(_) => self.window.refused(),
            None => self.window.ran(id, (io.now - tick.called_at).saturating_sub(reply.timing.run)),
        }
        tick.attempted(reply, may_still_act, io.now);
        let is_dropped = io.planted(Bug::DropRefusedTick) && tick.attempts > 2;
        if refusal.is_none() || io.now > tick.expires_at || is_dropped {
            return self.ended.push_back(tick.end());
        }
        io.note(Note::FiringRetried, None);
        match self.leads_until {
            Some(_) => self.backlog.add_refused(tick, io.now),
            None => self.give_back(*tick),
        }
    }
}
