//! The path of a call. Each stage owns the call while it waits there, under a bound and a deadline.
//!
//! ```text
//! entry ──dispatch──► resolver ──► (keyed: claim) ──► cells ──► (keyed: record) ──result──► entry
//! ```
//!
//! The entry is the node with the client's socket, and the holder is the node that runs the guest.
//! They are often the same node, and then the same messages pass between them without a wire.

mod bodies;
mod caller_owner;
mod entry;
mod holder;
mod host_calls;
mod host_time;
mod keyed;
mod results;
mod stream;
mod successes;
mod timeouts;

use std::sync::Arc;
use std::time::Duration;

use torpor_fair::{HURRIED_WAIT, longest_wait};
use torpor_model::call::{Call, LedgerStatus, Reply, never_started};
use torpor_model::limits::{BODY_BYTES_MAX, TIMEOUT_MAX};
use torpor_model::overload::Overload;
use torpor_model::{Code, Digest, Instant, Name, Outcome, OutcomeKind, Problem, Revision};
use torpor_state::map::{Hash, NodeId};
use torpor_state::{Incarnation, Route, WriteClaim, Written, Wrote};

use self::bodies::Parcel;
pub(crate) use self::bodies::{Bodies, Sequel};
pub use self::bodies::{BodyId, BodyMessage};
pub(crate) use self::caller_owner::pass_owner;
pub(crate) use self::entry::Client;
pub(crate) use self::entry::Entry;
pub(crate) use self::entry::TRANSIT_MAX;
pub(crate) use self::holder::cells::Cells;
use self::holder::cells::Submission;
use self::holder::lease::EffectLease;
pub(crate) use self::holder::lookups::{BEHIND_CALLS, BEHIND_WAIT};
pub(crate) use self::holder::resolver::Resolver;
pub(crate) use self::host_calls::HostCalls;
use self::host_time::HostTime;
pub(crate) use self::keyed::{Keyed, in_progress};
use self::results::LastWord;
pub(crate) use self::results::{UncheckedResults, retry_result, withhold_overdue_results};
pub(crate) use self::stream::StreamMessage;
pub use self::successes::Success;
pub(crate) use self::successes::Successes;
use crate::config::{LEASE, max_elapsed, min_elapsed};
use crate::event::RequestId;
use crate::io::{Io, Signal};
use crate::shard::lease::LeaseRun;
use crate::shares::OfTenant;
use crate::tenancy::meter::Payer;
use crate::wire::{CallMessage, CallTiming, is_large};

/// The longest that a call waits for a holder, or for its route to be read.
pub(crate) const ROUTE_WAIT: Duration = Duration::from_millis(500);
/// How long before its deadline a call is refused, so that the refusal arrives in time.
const REFUSAL_MARGIN: Duration = Duration::from_millis(20);

/// Names a call at its holder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct CallId {
    pub entry: NodeId,
    pub incarnation: Incarnation,
    pub request: RequestId,
}

/// From a call's arrival at its entry to its deadline, on this node's clock.
#[derive(Clone, Copy)]
pub(crate) struct Deadline {
    arrived: Instant,
    timeout: Duration,
    /// The most that `timeout` can become. Only a guest's call is ever given more time.
    longest: Duration,
    /// Refusals come this much earlier than usual. With a key, they must be recorded before the deadline.
    refusal_lead: Duration,
}

impl Deadline {
    /// The deadline of a call whose service is not known yet.
    fn new(call: &Call, arrived: Instant) -> Deadline {
        let timeout = call.timeout.map_or(TIMEOUT_MAX.0, |asked| asked.min(TIMEOUT_MAX.0));
        let longest = if call.request.depth() > 0 { TIMEOUT_MAX.0 } else { timeout };
        Deadline { arrived, timeout, longest, refusal_lead: Duration::ZERO }
    }

    fn capped(self, timeout: Duration) -> Deadline {
        Deadline { timeout: self.timeout.min(timeout), longest: self.longest.min(timeout), ..self }
    }

    fn extend(&mut self, timeout: Duration) {
        self.timeout = self.timeout.max(timeout.min(self.longest));
    }

    fn latest(self) -> Instant {
        self.arrived + self.longest
    }

    fn at(self) -> Instant {
        self.arrived + self.timeout
    }

    fn first_quarter_ends(self) -> Instant {
        self.arrived + self.timeout / 4
    }

    /// Leaves `margin` for what must follow, but takes at most a quarter of the call's time.
    fn less(self, margin: Duration) -> Deadline {
        let less = |span: Duration| span - margin.min(span / 4);
        Deadline { timeout: less(self.timeout), longest: less(self.longest), ..self }
    }

    /// For the guest of a call with a key, which stops `margin` early.
    fn before_record(self, margin: Duration) -> Deadline {
        Deadline { refusal_lead: keyed::RECORD_MARGIN_MAX - margin, ..self.less(margin) }
    }

    fn refuse_by(self) -> Instant {
        self.less(self.refusal_lead).less(REFUSAL_MARGIN).at()
    }

    /// A refusal promises that there was time to try elsewhere. A recorded one may not become
    /// another outcome, so it is left for the next request with its key.
    fn withhold_late_refusal(self, reply: &mut Reply, now: Instant) {
        if let (OutcomeKind::Refusal, Outcome::Problem(refusal)) = (reply.kind(), &reply.outcome)
            && now >= self.at()
        {
            let problem = match reply.ledger_status {
                LedgerStatus::Unkeyed => never_started(),
                _ => {
                    reply.ledger_status = LedgerStatus::Undecided;
                    Code::OutcomeUnavailable.because("the key's outcome came after the deadline")
                }
            };
            reply.outcome = Outcome::Problem(Problem { executed: refusal.executed, ..problem });
            // No second clock has borne out a refusal's route.
            (reply.generation, reply.side) = (None, None);
        }
    }
}

/// When a call that no node has taken must be refused, for its client to hear of it in time.
pub fn refuse_by(call: &Call, arrived: Instant) -> Instant {
    Deadline::new(call, arrived).refuse_by()
}

/// The same for a call whose service is not known yet.
pub fn refuse_unaddressed_by(timeout: Option<Duration>, arrived: Instant) -> Instant {
    let timeout = timeout.unwrap_or(TIMEOUT_MAX.0);
    Deadline { arrived, timeout, longest: timeout, refusal_lead: Duration::ZERO }.refuse_by()
}

/// A call that its holder has taken.
pub(crate) struct AcceptedCall {
    id: CallId,
    call: Call,
    deadline: Deadline,
    /// At its entry. The deadline cannot count the quickest transit, which no clock shows.
    earliest_arrival: Instant,
    /// A call from before this machine's boot is dated at the boot, and so this much too late.
    before_boot: Duration,
    stamp_age: Duration,
    accept_by: Instant,
    lease: EffectLease,
    arrival: Arrival,
}

/// When a dispatch was sent, on its entry's clock, and when it came. Its result tells the entry.
#[derive(Clone, Copy)]
struct Arrival {
    tenant: Hash,
    sent: Instant,
    received: Instant,
    /// Its client waits no longer.
    wanted_until: Instant,
    /// The service's, once the call is pinned.
    timeout: Option<Duration>,
    /// What that allows this call, if it is less than its client does.
    allowed: Option<Duration>,
    /// The end of the lease under which its route was read, as it was then.
    route_ends: Option<Instant>,
}

/// A call that is pinned to a generation, under the route lease that vouched for it.
pub(crate) struct PinnedCall {
    accepted: AcceptedCall,
    lease: LeaseRun,
    record: Arc<Route>,
    /// Chooses the revision, which alone gives the call its code, settings and side.
    lot: u64,
    component: Digest,
    /// Lowered once nobody waits for the call.
    start_by: Instant,
    /// When its guest is stopped: at the deadline, or once it has responded, at its service's `timeout`.
    stops_at: Instant,
    /// Until then, a write or a callee that has not been answered may still take effect.
    acts_until: Instant,
    /// Once its key is being claimed.
    write_claim: Option<Box<WriteClaim>>,
    /// Of each caller above it that has a key, the nearest first.
    inherited_claims: Box<[host_calls::InheritedClaim]>,
    written: Written,
    host_time: HostTime,
    /// If it is to be kept as a job.
    submission: Option<Box<Submission>>,
}

impl PinnedCall {
    fn payer(&self) -> Payer {
        (self.accepted.call.service.clone(), self.record.generation, self.record.ownership)
    }

    fn revision(&self) -> &Revision {
        self.record.release.as_ref().expect("a call has a release").revision(self.lot)
    }

    /// The name of what its host must load.
    fn code(&self) -> Digest {
        self.revision().code(self.component)
    }

    fn is_keyed(&self) -> bool {
        self.accepted.call.key.is_some()
    }

    fn next_stage(self: Box<Self>) -> Signal {
        if self.is_keyed() { Signal::Claim(self) } else { Signal::Admit(self) }
    }

    fn wrote(&self) -> Option<Wrote> {
        let claim = self.write_claims().next().filter(|_| !self.written.0.is_empty())?;
        Some(Wrote { recovery_epoch: claim.recovery_epoch, written: self.written.clone() })
    }

    fn response_bytes_max(&self) -> usize {
        if self.is_keyed() { self.revision().limits.outcome.0 as usize } else { BODY_BYTES_MAX }
    }

    /// When a wait that began at `entered` is over, if that is `at_most` so long.
    fn waits_until(&self, entered: Instant, at_most: Duration) -> Instant {
        let AcceptedCall { deadline, call, .. } = &self.accepted;
        let at_most = if call.is_hurried { at_most.min(HURRIED_WAIT) } else { at_most };
        deadline.refuse_by().min(entered + longest_wait(deadline.at() - entered).min(at_most))
    }

    /// Its caller has more time now, and gives it `timeout` from its arrival.
    fn extend(&mut self, timeout: Duration) {
        let AcceptedCall { call, deadline, earliest_arrival, lease, .. } = &mut self.accepted;
        if let EffectLease::Claim { until, .. } = lease {
            let margin = keyed::RECORD_MARGIN_MAX - deadline.refusal_lead;
            deadline.extend(timeout.saturating_sub(margin));
            *until = (*until).max(*earliest_arrival + deadline.timeout);
        } else {
            // A stream can come to use more of it than its service allows so far.
            call.timeout = call.timeout.max(Some(timeout));
            deadline.extend(timeout);
        }
        self.stops_at = deadline.at();
    }

    /// Its guest is stopped by then, whenever it responds and whatever time it is given.
    fn stops_by(&self, now: Instant) -> Instant {
        now + self.revision().limits.timeout.0
    }

    /// Nobody waits for this keyed call. It may still start at once, because its client is likely to
    /// ask again with the same key, and a refusal would be final.
    fn orphan(&mut self, now: Instant) {
        // The news may be late: the entry can have given up at any time since it sent the call.
        let latest =
            self.accepted.accept_by + (min_elapsed(LEASE) - max_elapsed(entry::TRANSIT_MAX));
        self.start_by = self.start_by.min(now + ROUTE_WAIT).min(latest);
    }
}

/// How a call ended at its holder.
pub(crate) struct FencedResult {
    pub reply: Reply,
    /// When the lease under which the guest ran ends. Whoever receives the result must check it.
    pub valid_until: Instant,
    /// The activation may still act, so a late success cannot be called a failure at once.
    pub still_running: bool,
}

impl CallId {
    /// Whether the reply takes the lane for bodies to its entry.
    fn may_be_slow(self, reply: &Reply, io: &Io) -> bool {
        self.entry != io.config.node
            && matches!(&reply.outcome, Outcome::Success(it) if is_large(&it.body))
    }

    /// Tells the entry that no result will come, in case it has not given up itself.
    pub fn disown(self, io: &mut Io) {
        self.tell(CallMessage::Disown { id: self.request }, io);
    }

    /// Sends a message to the entry, unless that is gone.
    pub fn tell(self, message: CallMessage, io: &mut Io) {
        if self.has_entry(io) {
            io.send(self.entry, message);
        }
    }

    /// The same for a large body.
    fn send_ahead(self, parcel: Parcel, io: &mut Io) {
        if self.has_entry(io) {
            io.bodies.send_ahead(self.entry, parcel, &mut io.peers, io.now);
        }
    }

    fn has_entry(self, io: &Io) -> bool {
        io.peers.incarnation(self.entry) == Some(self.incarnation)
    }

    pub fn tell_returned(self, call: Call, body_is_ahead: bool, io: &mut Io) {
        self.tell(CallMessage::Return { id: self.request, call, body_is_ahead }, io);
    }

    /// Concludes with a reply that no lease limits.
    fn reply(self, reply: Reply, written: Written, arrival: Arrival, by: Deadline, io: &mut Io) {
        let fenced = FencedResult { reply, valid_until: Instant::NEVER, still_running: false };
        LastWord { id: self, fenced, lease: None, written, arrival }.give(by, io);
    }
}

impl OfTenant for AcceptedCall {
    fn tenant(&self) -> &Name {
        &self.call.service.tenant
    }
}

impl AcceptedCall {
    pub fn new(id: CallId, mut call: Call, timing: CallTiming, now: Instant) -> AcceptedCall {
        let CallTiming { sent, waited, arrived, stamp_age, accept_by, call_lease, .. } = timing;
        let (deadline, lease) =
            (Deadline::new(&call, now - waited), EffectLease::first(call_lease));
        let before_boot = waited - (now - deadline.arrived);
        call.uncertainty = call.uncertainty.saturating_sub(before_boot);
        let tenant = Hash::of_tenant(&call.service.tenant);
        let (timeout, allowed, route_ends) = Default::default();
        let (received, wanted_until) = (now, deadline.latest());
        let arrival =
            Arrival { tenant, sent, received, wanted_until, timeout, allowed, route_ends };
        AcceptedCall {
            id,
            call,
            deadline,
            earliest_arrival: arrived,
            before_boot,
            stamp_age,
            accept_by,
            lease,
            arrival,
        }
    }

    /// This node may not answer for the call's service, but another may.
    fn send_back(self, io: &mut Io) {
        let AcceptedCall { id, mut call, arrival: Arrival { wanted_until, .. }, .. } = self;
        if id.entry == io.config.node || !is_large(&call.request.body) {
            return id.tell_returned(call, false, io);
        }
        let (body, sequel) = (std::mem::take(&mut call.request.body), Sequel::Return(id, call));
        id.send_ahead(Parcel { sequel, body, start_by: wanted_until, expires: wanted_until }, io);
    }

    /// Takes room for its response on the way back to its entry, if there is any.
    pub fn finds_way_back(&self, io: &mut Io) -> bool {
        io.peers.admits_response(self.id.entry, self.arrival.tenant, io.now)
    }

    pub fn refuse(&self, cause: Overload, io: &mut Io) {
        self.reject(cause.into(), io);
    }

    fn reject(&self, problem: Problem, io: &mut Io) {
        self.reply(self.rejection(problem, io), io);
    }

    fn rejection(&self, problem: Problem, io: &Io) -> Reply {
        rejection(problem, self.call.key.is_some(), self.deadline, io)
    }

    fn reply(&self, reply: Reply, io: &mut Io) {
        self.id.reply(reply, Written::default(), self.arrival, self.deadline, io);
    }
}

/// The reply to a call that ends before it has a cell or a claim.
fn rejection(problem: Problem, keyed: bool, deadline: Deadline, io: &Io) -> Reply {
    let mut reply = Reply::unrecorded(problem, keyed);
    reply.timing.queue = io.now - deadline.arrived;
    reply
}

#[cfg(test)]
mod tests {
    use torpor_model::ServiceId;
    use torpor_model::call::{Kind, Request};

    use super::*;

    #[test]
    fn a_call_from_before_its_holders_boot_gets_no_more_than_its_timeout() {
        let [now, waited, uncertainty, timeout] =
            [500, 730, 600, 30_000].map(Duration::from_millis);
        let (now, service) = (Instant(0) + now, ServiceId::from_host("s.t.d", "d").unwrap());
        let call = Call { uncertainty, ..Call::new(Kind::Client, service, Request::default()) };
        let timing = CallTiming { waited, ..CallTiming::default() };
        let id = CallId { entry: NodeId(1), incarnation: Incarnation(1), request: RequestId(1) };
        let AcceptedCall { call, deadline, .. } = AcceptedCall::new(id, call, timing, now);
        let ends = deadline.capped(call.time_allowed(timeout).unwrap()).at();
        assert_eq!(ends, now + timeout + uncertainty - waited);
    }
}
