//! The entry: picks a holder for each call, dispatches it once, and fences the result.
//!
//! A call that was dispatched is never sent anywhere else, because it may have run.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::call::{Call, Reply, Standing};
use torpor_model::{Code, Executed, Instant, Name, Outcome, OutcomeKind, Problem};

use super::host_calls::is_nested;
use super::spill::{Given, choose_holder};
use super::{Cells, Deadline, ROUTE_WAIT, never_started, rejection};
use crate::event::{Effect, FencedReply, RequestId};
use crate::io::{Io, Signal};
use crate::lease::RouteLeases;
use crate::map::{Hash, NodeId};
use crate::note::Note;
use crate::planted::Bug;
use crate::schedule::is_firing;
use crate::shares::{OfTenant, Shared};
use crate::wire::{Load, Message};

/// A call without a holder looks again after half the time that it has waited, within these bounds.
const PLACE_AFTER_MIN: Duration = Duration::from_micros(500);
const PLACE_AFTER_MAX: Duration = Duration::from_millis(20);
/// A dispatch older than this is not run. It is well below the time after which an entry gives up.
pub(super) const TRANSIT_MAX: Duration = Duration::from_secs(1);
/// The holder ends a call at its deadline. The entry waits this much longer to hear how.
const DEADLINE_GRACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Entry {
    unplaced: Shared<RequestId, Unplaced>,
    dispatched: Shared<RequestId, Dispatched>,
    /// How many of those each holder has. Its advert may be too old to show them.
    at_holders: BTreeMap<NodeId, Given>,
}

struct Unplaced {
    call: Call,
    deadline: Deadline,
    give_up: Instant,
}

struct Dispatched {
    tenant: Name,
    holder: NodeId,
    keyed: bool,
    deadline: Deadline,
}

impl OfTenant for Unplaced {
    fn tenant(&self) -> &Name {
        &self.call.service.tenant
    }
}

impl OfTenant for Dispatched {
    fn tenant(&self) -> &Name {
        &self.tenant
    }
}

impl Entry {
    pub fn len(&self) -> usize {
        self.unplaced.len() + self.dispatched.len()
    }

    pub fn next_due(&self) -> Instant {
        self.unplaced.next_due().min(self.dispatched.next_due())
    }

    pub fn call(
        &mut self,
        id: RequestId,
        call: Call,
        arrived: Instant,
        cells: &Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let deadline = Deadline::new(&call, arrived);
        let (tenant, bound) = (&call.service.tenant, io.config.bounds.calls);
        if !self.dispatched.has_room(tenant, bound.saturating_sub(self.unplaced.len()))
            || !self.unplaced.has_room(tenant, bound)
        {
            let problem = Code::Overloaded.because("this node has too many calls in flight");
            return reject(id, problem, call.key.is_some(), deadline, io);
        }
        let give_up = deadline.refuse_by().min(io.now + ROUTE_WAIT);
        self.place(id, Unplaced { call, deadline, give_up }, cells, leases, io);
    }

    fn place(
        &mut self,
        id: RequestId,
        unplaced: Unplaced,
        cells: &Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let Unplaced { ref call, deadline, give_up } = unplaced;
        let keyed = call.key.is_some();
        let holder = self.choose(call, cells, leases, io);
        match holder.filter(|_| io.now < deadline.at()) {
            Some(holder) => self.dispatch(id, unplaced.call, deadline, holder, io),
            None if io.now < give_up => {
                let pause =
                    ((io.now - deadline.arrived) / 2).clamp(PLACE_AFTER_MIN, PLACE_AFTER_MAX);
                self.unplaced.insert(id, give_up.min(io.now + pause), unplaced);
            }
            None => {
                let detail = format_args!("no replica can answer for {} just now", call.service);
                reject(id, Code::RouteUnavailable.because(detail), keyed, deadline, io);
            }
        }
    }

    /// Takes a schedule's firing, which its scheduler has bounded and placed.
    pub fn fire(&mut self, id: RequestId, call: Call, holder: NodeId, io: &mut Io) {
        let deadline = Deadline::new(&call, io.now);
        self.dispatch(id, call, deadline, holder, io);
    }

    fn dispatch(
        &mut self,
        id: RequestId,
        call: Call,
        deadline: Deadline,
        holder: NodeId,
        io: &mut Io,
    ) {
        let (tenant, keyed) = (call.service.tenant.clone(), call.key.is_some());
        let accept_by = deadline.at().min(io.now + TRANSIT_MAX);
        let accept_by = io.peers.translate(holder, accept_by, io.now);
        let waited = io.now - deadline.arrived;
        io.send(holder, Message::Dispatch { id, call, waited, accept_by });
        let dispatched = Dispatched { tenant, holder, keyed, deadline };
        self.at_holders.entry(holder).or_default().calls += 1;
        self.dispatched.insert(id, deadline.at() + DEADLINE_GRACE, dispatched);
    }

    fn choose(
        &mut self,
        call: &Call,
        cells: &Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<NodeId> {
        let (service, lot, node) = (Hash::of_service(&call.service), io.lot(), io.config.node);
        let group = io.config.map.shard_of(service);
        let leased_here = leases.current(group, io.now).is_some();
        if !leased_here {
            io.want(group);
        }
        let look = |holder: NodeId, load: Load| {
            let given = self.at_holders.entry(holder).or_default();
            let has_cell = match holder == node {
                true => cells.has_cell_for(&call.service.tenant, given.calls),
                false => given.leaves_cell(load, io.now),
            };
            (has_cell, given.calls)
        };
        choose_holder(service, group, leased_here, look, lot, io)
    }

    fn take(&mut self, id: RequestId) -> Option<Dispatched> {
        self.dispatched.remove(id).inspect(|dispatched| self.count_out(dispatched))
    }

    fn count_out(&mut self, dispatched: &Dispatched) {
        self.at_holders.get_mut(&dispatched.holder).expect("it was counted").calls -= 1;
    }

    pub fn result(
        &mut self,
        from: NodeId,
        id: RequestId,
        reply: Reply,
        valid_until: Instant,
        io: &mut Io,
    ) {
        let Some(dispatched) = self.take(id) else { return };
        assert_eq!(from, dispatched.holder, "only the holder knows of a call");
        let valid_until =
            if io.planted(Bug::NoReceiverFence) { Instant::NEVER } else { valid_until };
        if io.now >= valid_until {
            io.note(Note::ResultFenced, None);
        }
        send_reply(id, reply, valid_until, dispatched.deadline, io);
    }

    pub fn hung_up(&mut self, id: RequestId, io: &mut Io) {
        self.unplaced.remove(id);
        if let Some(dispatched) = self.take(id) {
            io.send(dispatched.holder, Message::Abandon { id });
        }
    }

    pub fn poll(&mut self, cells: &Cells, leases: &RouteLeases, io: &mut Io) {
        while let Some((id, unplaced)) = self.unplaced.pop_due(io.now) {
            self.place(id, unplaced, cells, leases, io);
        }
        while let Some((id, dispatched)) = self.dispatched.pop_due(io.now) {
            self.count_out(&dispatched);
            let problem = Code::DeadlineExceeded.because("no result came before the deadline");
            dispatched.abandon(id, problem, io);
        }
    }

    /// Gives up on the calls at `holder`, whose results may never come.
    pub fn holder_lost(&mut self, holder: NodeId, io: &mut Io) {
        for id in self.dispatched.keys_where(|_, dispatched| dispatched.holder == holder) {
            self.lose(id, io);
        }
    }

    pub fn lose(&mut self, id: RequestId, io: &mut Io) {
        if let Some(dispatched) = self.take(id) {
            io.note(Note::HolderLost, None);
            let problem = Code::LeaseLost.because("contact with the call's holder was lost");
            dispatched.abandon(id, problem, io);
        }
    }
}

impl Dispatched {
    fn abandon(self, id: RequestId, problem: Problem, io: &mut Io) {
        io.send(self.holder, Message::Abandon { id });
        let reply = Reply::unrecorded(problem, self.keyed);
        send_reply(id, reply, Instant::NEVER, self.deadline, io);
    }
}

fn reject(id: RequestId, problem: Problem, keyed: bool, deadline: Deadline, io: &mut Io) {
    send_reply(id, rejection(problem, keyed, deadline, io), Instant::NEVER, deadline, io);
}

fn send_reply(
    id: RequestId,
    mut reply: Reply,
    valid_until: Instant,
    deadline: Deadline,
    io: &mut Io,
) {
    // A refusal promises that there was time to try elsewhere. A recorded one may not become
    // another outcome, so it is left for the next request with its key.
    if reply.kind() == OutcomeKind::Refusal && io.now >= deadline.at() {
        let problem = match reply.standing {
            Standing::Unkeyed => never_started(),
            _ => {
                reply.standing = Standing::Undecided;
                Code::OutcomeUnavailable.because("the key's outcome came after the deadline")
            }
        };
        reply.outcome = Outcome::Problem(Problem { executed: Executed::No, ..problem });
    }
    let reply = FencedReply { reply, valid_until };
    match id {
        _ if is_firing(id) => io.signal(Signal::Fired(id, reply)),
        _ if is_nested(id) => io.signal(Signal::Nested(id, reply)),
        _ => io.effects.push(Effect::Reply { id, reply }),
    }
}
