//! The calls that running guests make of their node. All pass the same checks here.
//!
//! A host call starts only with a grant. One with an effect also needs a fence, and waits here while
//! its activation has none. It is answered at most once, and is called off when the activation ends
//! or its guest abandons it.

mod inherited_claim;
mod service;
mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::activation::{ActivationId, HostId};
use torpor_model::call::{Call, Reply};
use torpor_model::channel::{self, Item};
use torpor_model::host_call::socket::{Resolved, SocketCall};
use torpor_model::host_call::{
    Egress, HOST_CALLS_AT_ONCE_MAX, HOST_CALLS_MAX, HostCall, HostCallId, HostFailure, HostReply,
    HostResult, OPEN_HOST_CALLS_MAX,
};
use torpor_model::key_value::{KeyValueOp, KeyValueReply};
use torpor_model::tenant::Owner;
use torpor_model::{Code, Executed, Instant, MachineTime, Name, Outcome, Problem};
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{Access, Point, ShardResponse, Written};

use self::inherited_claim::Doubt;
pub(super) use self::inherited_claim::InheritedClaim;
use super::stream::Credits;
use super::{Cells, Client, PinnedCall};
use crate::call::holder::cells::JOBS;
use crate::call::holder::lease::{FIRST_CALL_LEASE, Fence};
use crate::config::{CHECK_LASTS, LEASE, TICK};
use crate::event::{Effect, FencedReply, RequestId};
use crate::io::{Io, Signal, Waiter};
use crate::shard::lease::RouteLeases;
use crate::shares::{OfTenant, Shared};
use crate::telemetry::note::Note;
use crate::tenancy::key_value::{self, Draft};
use crate::tenancy::quota_grant::CLAIM_WRITE_BYTES;

#[derive(Default)]
pub(crate) struct HostCalls {
    /// One is due when it should look for a later fence.
    pending: Shared<HostCallId, Pending>,
    /// The keys of `pending`, to find those of one activation.
    ids: BTreeSet<HostCallId>,
    nested: BTreeMap<RequestId, HostCallId>,
    /// Of the running activations that have looked a name up.
    resolved: BTreeMap<ActivationId, (HostId, Resolved)>,
    /// Of the running activations that have written under a claim of their own: how much of that needed no turn.
    small_writes: BTreeMap<ActivationId, (HostId, u64)>,
}

struct Pending {
    tenant: Name,
    /// The number of its tenant's ownership of that name.
    ownership: u64,
    host: HostId,
    work: Work,
    /// The latest that it was given.
    fence: Instant,
    /// It has no fence that is of use.
    waits: bool,
    /// How far the clock must be checked for its next try.
    tried: Option<Instant>,
    /// Its answer is a stream, and has begun.
    has_head: bool,
    credits: Credits,
}

enum Work {
    /// An effect of a tentative run. It begins anew once that is confirmed.
    Withheld(Box<HostCall>),
    Read,
    /// Holds the operation until it is sent.
    Write(Option<Box<Draft>>),
    /// Holds the items until they are sent.
    Publish(Option<Vec<Item>>),
    /// A request, a lookup or a connection.
    Outbound(Box<Egress>),
    /// Holds the call until it is made. A callee with a key inherits no lease.
    Service {
        request: RequestId,
        call: Option<Box<Call>>,
        keyed: bool,
        /// A lost run may have made this call too. Only the callee knows whom it called then, so a refusal proves nothing.
        may_be_repeat: bool,
        /// The call waits until this is resolved.
        doubt: Option<Box<Doubt>>,
    },
    /// A request that its guest has dropped. It is answered once it can no longer act.
    Abandoned,
}

impl OfTenant for Pending {
    fn tenant(&self) -> &Name {
        &self.tenant
    }
}

impl HostCalls {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn next_due(&self) -> Instant {
        self.pending.next_due()
    }

    pub fn call(
        &mut self,
        id: HostCallId,
        call: HostCall,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        // Otherwise its host has been told to stop the guest.
        let Some((host, pinned)) = cells.running(id.activation) else { return };
        if self.ids.contains(&id) {
            return;
        }
        match self.check(id, host, call, pinned, io) {
            Ok(work) => self.begin(id, work, cells, leases, io),
            Err(failure) => {
                let (tenant, result) = (pinned.accepted.tenant().clone(), Err(failure));
                io.effects.push(Effect::Answer { host, id, tenant, result });
            }
        }
    }

    /// The one host call of an activation that keeps a job. It needs no grant.
    pub fn keep_job(
        &mut self,
        activation: ActivationId,
        write: Access,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Some((host, pinned)) = cells.running(activation) else { return };
        let work = self.write(activation, host, write, pinned);
        self.begin(HostCallId { activation, number: 0 }, work, cells, leases, io);
    }

    fn write(
        &mut self,
        of: ActivationId,
        host: HostId,
        access: Access,
        pinned: &PinnedCall,
    ) -> Work {
        let mut turn_bytes = pinned.write_claims().next().map_or(0, |_| access.growth_bytes_max());
        if pinned.write_claim.is_some() {
            let (_, small_bytes) = self.small_writes.entry(of).or_insert((host, 0));
            if *small_bytes + turn_bytes <= CLAIM_WRITE_BYTES {
                *small_bytes += std::mem::take(&mut turn_bytes);
            }
        }
        Work::Write(Some(Box::new(Draft { access, claims: Vec::new(), turn_bytes })))
    }

    fn begin(
        &mut self,
        id: HostCallId,
        work: Work,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Some((host, pinned)) = cells.running(id.activation) else { return };
        self.ids.insert(id);
        pinned.host_time.set(true, io.now);
        let pending = Pending {
            tenant: pinned.accepted.tenant().clone(),
            ownership: pinned.record.ownership.number,
            host,
            work,
            fence: Instant(0),
            waits: false,
            tried: None,
            has_head: false,
            credits: Credits::default(),
        };
        self.advance(id, pending, cells, leases, io);
    }

    /// Starts at once what has no effect.
    fn check(
        &mut self,
        id: HostCallId,
        host: HostId,
        call: HostCall,
        pinned: &PinnedCall,
        io: &mut Io,
    ) -> Result<Work, HostFailure> {
        let none = Resolved::default();
        let shared = self.resolved.values().next().filter(|_| io.planted(Bug::SharedLookups));
        let resolved = self.resolved.get(&id.activation).or(shared).map_or(&none, |it| &it.1);
        if !service::is_own_job(&call, pinned) {
            pinned.revision().capabilities.check(&call, resolved).map_err(HostFailure::Denied)?;
        }
        self.check_bounds(id, pinned.accepted.tenant(), io)?;
        if pinned.is_tentative() && has_effect(&call) && !io.planted(Bug::ActTentatively) {
            let write_bytes = match &call {
                HostCall::KeyValue(it) => Access::growth_bytes_max_of(&it.op),
                _ => 0,
            };
            io.signal(Signal::WantClaim(pinned.accepted.id, write_bytes));
            return Ok(Work::Withheld(Box::new(call)));
        }
        Ok(match call {
            HostCall::Outbound(mut outbound) => {
                service::pass_trace(&pinned.accepted.call.request, &mut outbound.request);
                Work::Outbound(Box::new(Egress::Request(outbound)))
            }
            HostCall::Publish(items) => {
                channel::validate(&items)?;
                Work::Publish(Some(items))
            }
            HostCall::Socket(call) => Work::Outbound(Box::new(Egress::Socket(call))),
            HostCall::Service(call) => {
                let (request, mut call) = service::prepare(call, pinned, io)?;
                self.nested.insert(request, id);
                let keyed = call.key.is_some();
                let claims = InheritedClaim::all_of(pinned);
                InheritedClaim::pass(&claims, &mut call.request);
                let wait = call.timeout.map_or(LEASE, |asked| asked.min(LEASE));
                let expires = service::deadline(pinned, io.now).min(io.now + wait);
                let doubt = Doubt::raise(id, claims, &call.service, expires, io).map(Box::new);
                let may_be_repeat = pinned.may_be_repeat(io);
                Work::Service { request, keyed, may_be_repeat, doubt, call: Some(Box::new(call)) }
            }
            HostCall::KeyValue(call) => {
                call.validate()?;
                let service = pinned.accepted.call.service.clone();
                let access = Access { service, generation: pinned.record.generation, call };
                match access.call.op {
                    KeyValueOp::Open => {
                        io.signal(Signal::Answer(id, Ok(HostReply::KeyValue(KeyValueReply::Done))));
                    }
                    _ if access.call.op.is_read() => {
                        key_value::read(id, access, pinned.stops_by(io.now), io);
                    }
                    _ => return Ok(self.write(id.activation, host, access, pinned)),
                }
                Work::Read
            }
        })
    }

    /// Gives the host call its fence, or lets it wait for one.
    fn advance(
        &mut self,
        id: HostCallId,
        mut pending: Pending,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let mut due = Instant::NEVER;
        if let Work::Withheld(_) = pending.work {
            pending.waits = true;
        } else if let Work::Abandoned = pending.work {
            if io.now < pending.fence {
                due = pending.fence;
            } else {
                let problem = Code::InvalidRequest.because("the guest dropped its request");
                io.signal(Signal::Answer(id, Err(problem.into())));
            }
        } else if let Work::Service { doubt: Some(doubt), .. } = &pending.work {
            if io.now < doubt.expires {
                due = doubt.expires;
            } else {
                self.give_up_callee(id, &pending, io);
            }
        } else if let Some((_, pinned)) = cells.running(id.activation)
            && !matches!(pending.work, Work::Read)
        {
            let is_checked = pending.is_checked(id, io);
            match pinned.fence(pending.fence > Instant(0), leases, io) {
                Fence::Until(fence) if is_checked => {
                    (pending.waits, pending.tried) = (false, None);
                    due = pending.act(id, fence, pinned, io);
                    pinned.acts_until = pinned.acts_until.max(pending.acts_until());
                }
                Fence::Until(_) | Fence::Closed => (pending.waits, due) = (true, io.now + TICK),
                Fence::Lost => {
                    let call = pinned.accepted.id;
                    cells.fence_off(call, io);
                }
            }
        }
        self.pending.insert(id, due, pending);
    }

    /// The host call's fence has passed, or its callee wants more of it.
    pub fn refence(
        &mut self,
        id: HostCallId,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        match self.pending.remove(id) {
            Some(Pending { work: Work::Withheld(call), .. }) => {
                self.ids.remove(&id);
                self.call(id, *call, cells, leases, io);
            }
            Some(pending) => self.advance(id, pending, cells, leases, io),
            None => {}
        }
    }

    /// A leader has answered a question of the host call's [`Doubt`].
    pub fn answered(
        &mut self,
        id: HostCallId,
        found: ShardResponse,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let mut pending = self.pending.remove(id).expect("an RPC is cancelled with its host call");
        let Work::Service { doubt, .. } = &mut pending.work else { unreachable!("it has asked") };
        match doubt.as_mut().expect("it has asked").answered(id, found, io) {
            None => {}
            Some(Ok(true)) => *doubt = None,
            Some(Ok(false)) => {
                if let Some(caller) =
                    cells.running(id.activation).map(|(_, pinned)| pinned.accepted.id)
                {
                    cells.stop(
                        caller,
                        "its callee has written, and a recovery has lost its outcome",
                        io,
                    );
                }
            }
            Some(Err(_)) => {
                self.give_up_callee(id, &pending, io);
                return self.pending.insert(id, Instant::NEVER, pending);
            }
        }
        self.advance(id, pending, cells, leases, io);
    }

    /// Answers a call that stays in doubt. A refusal would hide that it may have written in an earlier run.
    fn give_up_callee(&mut self, id: HostCallId, pending: &Pending, io: &mut Io) {
        let Work::Service { request, keyed, doubt: Some(doubt), .. } = &pending.work else {
            return;
        };
        doubt.cancel(io);
        self.nested.remove(request);
        let problem = Code::LeaseLost
            .because("no shard said in time whether the callee ran before a recovery");
        let (reply, valid_until) = (Reply::unrecorded(problem, *keyed), MachineTime::NEVER);
        io.signal(Signal::Answer(id, Ok(HostReply::Service { reply, valid_until })));
    }

    /// The host call that made a request of this node's entry.
    pub fn caller_of(&self, request: RequestId) -> Option<HostCallId> {
        self.nested.get(&request).copied()
    }

    /// A lease of the activation has been renewed.
    pub fn resume(
        &mut self,
        activation: ActivationId,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        for id in self.of(activation).collect::<Vec<_>>() {
            self.advance_waiting(id, cells, leases, io);
        }
    }

    pub fn advance_waiting(
        &mut self,
        id: HostCallId,
        cells: &mut Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if self.pending.get(id).is_some_and(|pending| pending.waits) {
            self.refence(id, cells, leases, io);
        }
    }

    /// The effects under way may still land for this much longer.
    pub fn postpone(&mut self, by: Duration) {
        let fenced = self.pending.values_mut().filter(|it| it.fence > Instant(0));
        fenced.for_each(|pending| pending.fence = pending.fence + by);
    }

    /// The activation is stopped later than it was going to be, and so are the services that it has called.
    pub fn extend(&self, activation: ActivationId, cells: &mut Cells, io: &mut Io) {
        let Some((_, pinned)) = cells.running(activation) else { return };
        for pending in self.of(activation).filter_map(|id| self.pending.get(id)) {
            if let Work::Service { request, call: None, .. } = pending.work {
                io.signal(Signal::Extend(request, service::deadline(pinned, io.now)));
            }
        }
    }

    fn check_bounds(&self, id: HostCallId, tenant: &Name, io: &Io) -> Result<(), Problem> {
        if id.number >= HOST_CALLS_MAX {
            let detail = format!("one call may make {HOST_CALLS_MAX} host calls");
            return Err(Code::QuotaExceeded.because(detail));
        }
        let open = || self.of(id.activation).filter_map(|id| self.pending.get(id));
        if open().filter(|it| !it.has_head).count() >= HOST_CALLS_AT_ONCE_MAX
            || open().count() >= OPEN_HOST_CALLS_MAX
            || !self.pending.has_room(tenant, io.config.bounds.calls)
        {
            return Err(Code::Overloaded.because("too many host calls are in flight"));
        }
        Ok(())
    }

    fn of(&self, activation: ActivationId) -> impl Iterator<Item = HostCallId> {
        let id = |number| HostCallId { activation, number };
        self.ids.range(id(0)..=id(u32::MAX)).copied()
    }

    /// A key-value operation has been carried out, no later than `at` in its shard's log.
    pub fn done_at(&self, id: HostCallId, at: Point, cells: &mut Cells) {
        if let Some(Pending { work: Work::Write(_), .. }) = self.pending.get(id)
            && let Some((_, pinned)) = cells.running(id.activation)
        {
            pinned.written.add(Hash::of_service(&pinned.accepted.call.service), at);
        }
    }

    /// What a callee has written counts as its caller's too.
    pub fn callee_wrote(&self, request: RequestId, written: Written, cells: &mut Cells) {
        if let Some((_, pinned)) =
            self.caller_of(request).and_then(|id| cells.running(id.activation))
        {
            written.0.into_iter().for_each(|(service, at)| pinned.written.add(service, at));
        }
    }

    pub fn answer(&mut self, id: HostCallId, result: HostResult, cells: &mut Cells, io: &mut Io) {
        let Some(pending) = self.pending.get_mut(id) else { return };
        if pending.host == JOBS {
            self.pending.remove(id);
            self.ids.remove(&id);
            return cells.job_kept(id.activation, result, io);
        }
        if let Ok(HostReply::Addresses(addresses)) = &result
            && let Work::Outbound(outbound) = &pending.work
            && let Egress::Socket(SocketCall::Lookup(name)) = &**outbound
        {
            let first = (pending.host, Resolved::default());
            self.resolved.entry(id.activation).or_insert(first).1.add(name, addresses);
        }
        let (host, tenant, is_head) =
            (pending.host, pending.tenant.clone(), stream::is_head(&result));
        io.effects.push(match std::mem::replace(&mut pending.has_head, is_head) {
            true => Effect::GuestFrame {
                host,
                end: id.into(),
                tenant,
                frame: stream::last_frame(result),
            },
            false => Effect::Answer { host, id, tenant, result },
        });
        if is_head {
            return;
        }
        self.pending.remove(id);
        self.ids.remove(&id);
        if let Some((_, pinned)) = cells.running(id.activation) {
            let others = self.of(id.activation).filter_map(|id| self.pending.get(id));
            pinned.acts_until = others.map(Pending::acts_until).max().unwrap_or_default();
            pinned.host_time.set(self.of(id.activation).next().is_some(), io.now);
        }
    }

    /// The node's own entry has replied to a call from a guest.
    pub fn replied(&mut self, request: RequestId, reply: FencedReply, io: &mut Io) {
        if let Some(id) = self.caller_of(request) {
            let FencedReply { mut reply, valid_until, .. } = reply;
            if let Outcome::Problem(Problem { executed: it @ Executed::No, .. }) =
                &mut reply.outcome
                && let Some(Pending { work: Work::Service { may_be_repeat: true, .. }, .. }) =
                    self.pending.get(id)
            {
                *it = Executed::Maybe;
            }
            if !reply.ledger_status.is_head() {
                self.nested.remove(&request);
            }
            io.signal(Signal::Answer(id, Ok(HostReply::Service { reply, valid_until })));
        }
    }

    pub fn abandon(&mut self, id: HostCallId, io: &mut Io) {
        let is_request = |it: &Pending| match &it.work {
            Work::Withheld(call) => !matches!(**call, HostCall::KeyValue(_) | HostCall::Publish(_)),
            work => matches!(work, Work::Outbound(_) | Work::Service { .. }),
        };
        if self.pending.get(id).is_some_and(is_request) {
            let mut pending = self.pending.remove(id).expect("just found");
            (pending.fence, pending.waits) = (pending.acts_until(), false);
            self.call_off(id, std::mem::replace(&mut pending.work, Work::Abandoned), io);
            self.pending.insert(id, pending.fence.max(io.now), pending);
        }
    }

    pub fn activation_ended(&mut self, activation: ActivationId, io: &mut Io) {
        self.resolved.remove(&activation);
        self.small_writes.remove(&activation);
        self.drop_all(self.of(activation).collect(), io);
    }

    pub fn host_down(&mut self, host: HostId, io: &mut Io) {
        self.resolved.retain(|_, (on, _)| *on != host);
        self.small_writes.retain(|_, (on, _)| *on != host);
        self.drop_all(self.pending.keys_where(|_, pending| pending.host == host), io);
    }

    fn drop_all(&mut self, ids: Vec<HostCallId>, io: &mut Io) {
        for id in ids {
            self.ids.remove(&id);
            let work = self.pending.remove(id).expect("just found").work;
            self.call_off(id, work, io);
        }
    }

    fn call_off(&mut self, id: HostCallId, work: Work, io: &mut Io) {
        match work {
            Work::Outbound(_) => stream::abort(id, io),
            Work::Service { request, doubt, .. } => {
                doubt.iter().for_each(|doubt| doubt.cancel(io));
                self.nested.remove(&request);
                io.signal(Signal::HangUp(request));
            }
            Work::Withheld(_)
            | Work::Read
            | Work::Write(_)
            | Work::Publish(_)
            | Work::Abandoned => {}
        }
    }

    pub fn poll(&mut self, cells: &mut Cells, leases: &RouteLeases, io: &mut Io) {
        while let Some((id, pending)) = self.pending.pop_due(io.now) {
            self.advance(id, pending, cells, leases, io);
        }
    }
}

fn has_effect(call: &HostCall) -> bool {
    !matches!(call, HostCall::KeyValue(it) if it.op == KeyValueOp::Open || it.op.is_read())
}

impl Pending {
    /// No other node sees the fence of an outbound request, or of a callee with a key. So those wait for
    /// a check of the clock.
    fn is_checked(&mut self, id: HostCallId, io: &mut Io) -> bool {
        use Work::{Outbound, Service};
        let is_lax = self.fence > Instant(0) && io.planted(Bug::CheckCoversLaterWrites);
        let asked = if is_lax { io.now - CHECK_LASTS } else { io.now };
        !matches!(self.work, Outbound(_) | Service { keyed: true, call: Some(_), .. })
            || io.is_checked(*self.tried.get_or_insert(asked), Waiter::HostCall(id))
            || io.planted(Bug::UncheckedRequest)
    }

    /// Sends the effect on its way, or lets the one that is under way go on until `fence`. Returns when
    /// to do that again. An outbound request and a callee say so themselves when they need it.
    fn act(&mut self, id: HostCallId, fence: Instant, pinned: &PinnedCall, io: &mut Io) -> Instant {
        let is_under_way = std::mem::replace(&mut self.fence, fence) > Instant(0);
        if is_under_way {
            io.note(Note::EffectRefenced, None);
        }
        match &mut self.work {
            Work::Withheld(_) | Work::Read | Work::Abandoned => unreachable!("it needs no fence"),
            Work::Write(draft) => {
                match draft.take() {
                    Some(draft) => {
                        let claims = pinned.write_claims().cloned().collect();
                        key_value::write(
                            id,
                            Draft { claims, ..*draft },
                            fence,
                            pinned.stops_by(io.now),
                            io,
                        );
                    }
                    None => key_value::refence(id, fence, io),
                }
                return fence;
            }
            Work::Publish(items) => {
                match items.take() {
                    Some(items) => {
                        let service = pinned.accepted.call.service.clone();
                        let publish = Box::new((service, pinned.record.clone(), items));
                        io.signal(Signal::Publish(id, publish, fence))
                    }
                    None if io.planted(Bug::PublishKeepsFirstFence) => {}
                    None => io.signal(Signal::RefencePublish(id, fence)),
                }
                return fence;
            }
            Work::Outbound(_) if is_under_way => stream::refence_outbound(id, fence, io),
            Work::Outbound(outbound) => {
                let valid_until = fence.min(io.now + CHECK_LASTS);
                let is_unfenced =
                    matches!(**outbound, Egress::Socket(_)) && io.planted(Bug::UnfencedConnection);
                let valid_until =
                    if is_unfenced { MachineTime::NEVER } else { io.on_machine(valid_until) };
                let (owner, outbound) = (
                    Owner { tenant: self.tenant.clone(), number: self.ownership },
                    outbound.clone(),
                );
                let timeout = pinned.revision().limits.timeout.0;
                io.effects.push(Effect::SendOutbound { id, owner, outbound, valid_until, timeout });
            }
            Work::Service { request, call, .. } => match call.take() {
                Some(mut call) => {
                    // Most callees need no more, and then their caller's failure need not wait for more.
                    self.fence = fence.min(io.now + FIRST_CALL_LEASE);
                    let asked = call.timeout;
                    service::limit(&mut call, pinned, io.now);
                    let client = Client::new(*request, &call, io.now, self.fence).within(asked);
                    io.signal(Signal::Nest(client, *call));
                }
                None => io.signal(Signal::Inherit(*request, fence)),
            },
        }
        Instant::NEVER
    }

    /// Until when it may take effect, for all that its activation's end can do about it.
    fn acts_until(&self) -> Instant {
        match self.work {
            Work::Write(_)
            | Work::Publish(_)
            | Work::Service { keyed: false, .. }
            | Work::Abandoned => self.fence,
            Work::Withheld(_)
            | Work::Read
            | Work::Outbound(_)
            | Work::Service { keyed: true, .. } => Instant(0),
        }
    }
}
