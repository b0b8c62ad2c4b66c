//! A call at its entry, from its dispatch to its reply.
//!
//! An entry that forwards a call has no route, and so does not know the service's `timeout`. Most
//! results come too soon for that to matter, and the holder says so unasked if the timeout is short. In case
//! the holder has frozen, the entry also asks about slow calls: first the holder, and then the other
//! replicas. On a slow network a call must be slower than the others, and questions have a budget too.
//! In a large cluster, all budgets together would still swamp one holder that is behind. There a busy entry is
//! in a hurry only where it has reason to expect a short timeout.
//!
//! A large body can take longer than the `timeout`, which its holder cannot enforce meanwhile. So the holder
//! says it before a large result, and questions about a large request that stays slow need no budget.
//!
//! The entry never gives a call up before the end of the call lease that it has granted its holder.

use std::time::Duration;

use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, CallUid, LedgerStatus, Reply};
use torpor_model::{Code, Instant, MachineTime, Name, Outcome, Problem, ServiceId};
use torpor_state::map::{Hash, NodeId, home};

use super::TRANSIT_MAX;
use crate::call::holder::lease::FIRST_CALL_LEASE;
use crate::call::keyed::RECORD_GRACE;
use crate::call::stream::{Sequence, last_frame};
use crate::call::timeouts::LastTimeouts;
use crate::call::{BodyId, Deadline, rejection};
use crate::config::{LEASE, TICK};
use crate::event::{Effect, FencedReply, Port, RequestId};
use crate::io::{Io, Signal};
use crate::shares::OfTenant;
use crate::wire::CallMessage;

/// The holder ends a call at its deadline. The entry waits this much longer to hear how.
pub(in crate::call) const DEADLINE_GRACE: Duration = Duration::from_millis(20);
/// And this much for a call with a key, whose holder has yet to record that.
const KEYED_GRACE: Duration = RECORD_GRACE.saturating_add(Duration::from_millis(5));
/// Three questions fit into the 50 ms by which any timeout may be overrun. An earlier one would be
/// asked of most calls on a busy network, and make it busier.
const ASK_FIRST_AFTER: Duration = Duration::from_millis(18);
/// Another replica must read the route to answer, so the holder first gets a round trip's time.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(6);
/// Doubles after each further question, up to a tick.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(18);
/// A silent holder is given up this long after the `timeout` that its call is likely to have.
const UNHEARD_GRACE: Duration = Duration::from_millis(500);
/// A question and its answer are two envelopes, as are a call and its result.
const CALLS_PER_QUESTION: u32 = 25;
const QUESTIONS_AT_ONCE: u32 = 32;
/// So many results within that time show the usual transit. An entry with fewer asks little anyway.
const TRANSITS: u32 = 32;
const TRANSITS_WITHIN: Duration = Duration::from_secs(1);
/// Leaves time to hear another replica, within the 700 ms by which a frozen holder may overrun a timeout.
const ASK_FIRST_AFTER_MAX: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(in crate::call) struct Questions {
    /// The budget, as the dispatches that have yet to pay for the questions so far.
    owed: u32,
    /// The transits since then: their number and their sum.
    window: (Instant, u32, Duration),
    /// The mean of the last full window, and until when that counts.
    usual: (Duration, Instant),
}

impl Questions {
    pub fn observe(&mut self, transit: Duration, now: Instant) {
        let (since, count, sum) = self.window;
        self.window = match now - since < TRANSITS_WITHIN && count < TRANSITS {
            true => (since, count + 1, sum + transit),
            false => (now, 1, transit),
        };
        if self.window.1 == TRANSITS {
            self.usual = (self.window.2 / TRANSITS, now + TRANSITS_WITHIN);
        }
    }

    /// A call that is no later than the others is no evidence against its holder.
    pub fn first_after(&self, is_urgent: bool, now: Instant) -> Duration {
        match now < self.usual.1 {
            false => ASK_FIRST_AFTER,
            true if is_urgent => (2 * self.usual.0).clamp(ASK_FIRST_AFTER, ASK_FIRST_AFTER_MAX),
            true => ASK_FIRST_AFTER_MAX,
        }
    }

    pub fn earn(&mut self) {
        self.owed = self.owed.saturating_sub(1);
    }

    fn spend(&mut self) -> bool {
        let has_room = self.owed < QUESTIONS_AT_ONCE * CALLS_PER_QUESTION;
        self.owed += if has_room { CALLS_PER_QUESTION } else { 0 };
        has_room
    }
}

/// Whom an entry owes a reply, and by when.
#[derive(Clone, Copy)]
pub(crate) struct Client {
    pub id: RequestId,
    pub call: CallUid,
    pub keyed: bool,
    pub(in crate::call) deadline: Deadline,
    /// How many holders sent the call back untouched.
    pub redirects: u8,
    /// What this node's pauses have added to the call's uncertainty, which a call that is sent back still has.
    pub(in crate::call) doubt: Duration,
    /// The end of the leases that a guest's call or a firing inherits, as of when it was made.
    pub inherited: Instant,
    /// It has had the head of a stream, so the reply that it is still owed becomes a frame.
    pub has_head: bool,
}

pub(in crate::call) struct Dispatched {
    pub client: Client,
    pub service: ServiceId,
    pub holder: NodeId,
    /// Its large body is on its way, and its dispatch has yet to follow.
    pub awaits_body: bool,
    /// The call, until its holder has taken the [offer](super::offers).
    pub offered: Option<Box<Call>>,
    pub sent: Instant,
    /// What its holder adds to the `timeout`, as the call lay unread. Other replicas do not know of it.
    unread: Duration,
    /// The service's `timeout`, by the best word so far.
    timeout: Option<Duration>,
    /// Shorter than that, if a deploy lowered it just before the call.
    likely: Option<Duration>,
    /// The wait before the next question. None once the holder enforces what the entry knows.
    pause: Option<Duration>,
    questions: usize,
    /// Until then the guest may act. A call with a key acts under its claim instead.
    pub call_lease: Instant,
    /// When that lease has surely ended, if this node's clock has leapt since it was given.
    postponed_to: Instant,
    /// Its result may never come, so its call lease is not renewed.
    pub is_lost: bool,
    /// Until then it is [recalled](super::recall).
    pub recalled_until: Instant,
    stream: Option<Box<Sequence>>,
}

impl OfTenant for Dispatched {
    fn tenant(&self) -> &Name {
        &self.service.tenant
    }
}

impl Dispatched {
    pub fn new(
        client: Client,
        call: &Call,
        holder: NodeId,
        ask_after: Duration,
        io: &Io,
    ) -> Dispatched {
        let informed = holder == io.config.node
            || matches!(client.id.origin(), Origin::Schedule | Origin::Job);
        let call_lease = client.gives_up_at().min(client.inherited).min(io.now + FIRST_CALL_LEASE);
        Dispatched {
            client,
            service: call.service.clone(),
            holder,
            awaits_body: false,
            offered: None,
            sent: io.now,
            unread: call.time_allowed(Duration::ZERO).unwrap_or_default(),
            timeout: None,
            likely: None,
            pause: (!informed).then_some(ask_after),
            questions: 0,
            call_lease: if client.keyed { Instant(0) } else { call_lease },
            postponed_to: Instant(0),
            is_lost: false,
            recalled_until: Instant(0),
            stream: None,
        }
    }

    pub fn stream(&mut self) -> &mut Sequence {
        self.stream.get_or_insert_default()
    }

    /// Each frame of a stream moves the service's `timeout`, so only the holder keeps that.
    pub fn lift_timeout(&mut self) {
        (self.timeout, self.likely, self.pause) = (Some(Duration::MAX), None, None);
    }

    /// The client, held to the service's `timeout` too.
    pub fn capped(&self) -> Client {
        let deadline = self.client.deadline.capped(self.timeout.unwrap_or(Duration::MAX));
        Client { deadline, ..self.client }
    }

    pub fn postpone(&mut self, by: Duration) {
        self.postponed_to = self.postponed_to.max(self.call_lease) + by;
    }

    pub fn given_up_at(&self) -> Instant {
        let lease_ends = self.call_lease.max(self.postponed_to);
        let waits_until = match (self.is_lost, &self.offered) {
            (true, _) => self.recalled_until,
            (false, Some(_)) => self.sent + TRANSIT_MAX,
            (false, None) => Instant::NEVER,
        };
        self.capped().gives_up_at().min(waits_until).max(lease_ends)
    }

    fn is_unknown_to_holder(&self) -> bool {
        self.awaits_body || self.offered.is_some()
    }

    /// Whether its holder must not start it once it is given up, and may have yet to.
    pub fn may_be_unstarted(&self) -> bool {
        !(self.is_lost || self.is_unknown_to_holder() || self.client.keyed || self.client.has_head)
    }

    /// Grants the holder as long a call lease as the deadline and the `inherited` leases allow.
    pub fn renew_call_lease(&mut self, inherited: Instant, io: &mut Io) {
        let until = self.capped().gives_up_at().min(inherited).min(io.now + LEASE);
        if until > self.call_lease.max(io.now) && !self.is_lost {
            self.call_lease = until;
        }
        let until = io.peers.translate(self.holder, self.call_lease, io.now);
        io.send(self.holder, CallMessage::CallLease { id: self.client.id, until });
    }

    pub fn next_due(&self, now: Instant) -> Instant {
        self.pause.map_or(Instant::NEVER, |pause| now + pause).min(self.given_up_at())
    }

    pub fn ask_timeout(&mut self, budget: &mut Questions, io: &mut Io) {
        // By then a silent holder is given up anyway.
        self.pause.take_if(|_| io.now - self.sent > LEASE);
        let Some(pause) = self.pause else { return };
        // A silent holder gets no new call, so the questions about those that it has come to an end.
        let is_silent = !io.peers.is_responsive(self.holder, io.now);
        let is_free = self.awaits_body && self.timeout.is_none() && pause == TICK;
        self.pause = Some(match self.questions {
            0 => ASK_OTHERS_AFTER,
            1 => ASK_AGAIN_AFTER,
            _ => (pause * 2).min(TICK),
        });
        let mut asked = vec![self.holder];
        if self.questions > 0 && self.timeout.is_none() {
            let hash = Hash::of_service(&self.service);
            let mut others = io.holders(io.config.map.shard_of(hash));
            others.retain(|other| *other != self.holder);
            // One may have to read the route first, so each is asked twice before the next is tried.
            asked.extend(home(hash, (self.questions - 1) / 2, &others));
        }
        self.questions += 1;
        asked.retain(|node| match is_silent {
            true => *node != self.holder,
            false => (is_free && *node == self.holder) || budget.spend(),
        });
        for node in asked {
            let (service, age) = (self.service.clone(), io.now - self.client.deadline.arrived);
            io.send(node, CallMessage::AskTimeout { id: self.client.id, service, age });
        }
    }

    /// Whether its holder is silent, and the call is over unless it runs on a generation with a longer
    /// `timeout`. As it may, such a call is lost, and not out of time.
    pub fn is_unheard(&self, last_timeouts: &LastTimeouts, io: &Io) -> bool {
        let is_over = |timeout| io.now - self.client.deadline.arrived >= timeout + UNHEARD_GRACE;
        let likely = match self.timeout {
            None => last_timeouts.get(Hash::of_service(&self.service)),
            Some(_) => self.likely,
        };
        !io.peers.is_responsive(self.holder, io.now) && likely.is_some_and(is_over)
    }

    /// Without `likely` it is the holder's word. Any other is the longest of the generations that it may
    /// have chosen.
    pub fn learn_timeout(&mut self, timeout: Duration, likely: Option<Duration>) {
        if (likely.is_none() && self.timeout != Some(Duration::MAX)) || self.pause.is_some() {
            let allowed = if likely.is_some() { timeout + self.unread } else { timeout };
            (self.timeout, self.likely) = (Some(allowed), likely);
            self.pause = self.pause.filter(|_| likely.is_some());
        }
    }

    pub fn abandon(&self, io: &mut Io) {
        let (holder, id) = (self.holder, self.client.id);
        match self.awaits_body {
            true => _ = io.bodies.cancel((holder, BodyId::Request(id)), &mut io.peers, io.now),
            false => io.send(holder, CallMessage::Abandon { id }),
        }
    }

    pub fn give_up(self, io: &mut Io) {
        let is_background = matches!(self.client.id.origin(), Origin::Schedule | Origin::Job);
        let problem = match self.is_lost {
            _ if is_background && self.is_unknown_to_holder() => Code::RouteUnavailable
                .because("the call's holder fell silent before it had the call"),
            true => Code::LeaseLost.because("contact with the call's holder was lost"),
            false => Code::DeadlineExceeded.because("no result came before the deadline"),
        };
        // The holder keeps to the deadline by itself.
        if self.is_lost || self.awaits_body {
            self.abandon(io);
        }
        self.capped().reply(Reply::unrecorded(problem, self.client.keyed), Instant::NEVER, io);
    }
}

impl Client {
    fn gives_up_at(self) -> Instant {
        self.deadline.at() + if self.keyed { KEYED_GRACE } else { DEADLINE_GRACE }
    }

    pub fn refuse_by(self) -> Instant {
        self.deadline.refuse_by()
    }

    pub fn reject(self, problem: Problem, io: &mut Io) {
        self.reply(rejection(problem, self.keyed, self.deadline, io), Instant::NEVER, io);
    }

    pub fn reply(self, mut reply: Reply, valid_until: Instant, io: &mut Io) {
        self.deadline.withhold_late_refusal(&mut reply, io.now);
        if let (Outcome::Problem(problem), LedgerStatus::Unkeyed) =
            (&mut reply.outcome, reply.ledger_status)
        {
            io.peers.clock.correct_timeout(problem, self.deadline.arrived);
        }
        let (valid_until, redirects) = (io.on_machine(valid_until), self.redirects);
        self.give(FencedReply { reply, valid_until, is_confirmed: false, redirects }, io);
    }

    /// The entry's own check was the last, because the guest goes on in the belief that it passed.
    pub fn reply_confirmed(self, reply: Reply, io: &mut Io) {
        let (valid_until, redirects) = (MachineTime::NEVER, self.redirects);
        self.give(FencedReply { reply, valid_until, is_confirmed: true, redirects }, io);
    }

    fn give(self, mut reply: FencedReply, io: &mut Io) {
        reply.reply.call.get_or_insert(self.call);
        let id = self.id;
        match id.origin() {
            Origin::Schedule => io.signal(Signal::Fired(id, reply)),
            Origin::Job => io.signal(Signal::Attempted(id, reply)),
            Origin::Service => io.signal(Signal::Nested(id, reply)),
            Origin::Client if self.has_head => {
                let frame = last_frame(reply.reply, reply.valid_until);
                io.effects.push(Effect::Frame(Port::Client(id), frame));
            }
            Origin::Client => io.effects.push(Effect::Reply { id, reply }),
        }
    }
}
