//! The entry: picks a holder for each call, dispatches it once, and fences the result.
//!
//! A call that was dispatched may have run. So it goes nowhere else, unless its holder sends it back.

mod bodies;
mod dispatched;
mod heat;
mod offers;
mod recall;
pub(super) mod spill;
mod stream;

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, Reply};
use torpor_model::overload::Overload;
use torpor_model::{Code, Instant, Name, Outcome, OutcomeKind};
use torpor_state::map::{GroupId, Hash, NodeId};
use torpor_state::planted::Bug;

pub(crate) use self::dispatched::Client;
pub(in crate::call) use self::dispatched::DEADLINE_GRACE;
use self::dispatched::{Dispatched, Questions};
use self::heat::Heat;
use self::spill::{Given, OwnRuns, SlowHolders, choose_holder};
use super::timeouts::LastTimeouts;
use super::{Cells, Deadline, FencedResult, ROUTE_WAIT};
use crate::config::max_elapsed;
use crate::event::RequestId;
use crate::gate::{Forwarding, Transit};
use crate::io::{Io, Signal};
use crate::shard::lease::RouteLeases;
use crate::shares::{OfTenant, Shared};
use crate::telemetry::note::Note;
use crate::wire::{CallMessage, CallTiming, Load, is_large};

/// A call without a holder looks again after half the time that it has waited, within these bounds.
const PLACE_AFTER_MIN: Duration = Duration::from_micros(500);
const PLACE_AFTER_MAX: Duration = Duration::from_millis(20);
/// A dispatch older than this is not run. It is well below the time after which an entry gives up.
pub(crate) const TRANSIT_MAX: Duration = Duration::from_secs(1);
/// With the pauses between them, enough for a successor to get its lease or a status to arrive.
const REDIRECTS_MAX: u8 = 12;
/// Clocks differ in rate, which would hide the transit of a call that was at its holder for longer.
const HELD_MAX: Duration = Duration::from_millis(250);
/// A call that its holder refused, or kept waiting for this long, heats its service more. So one
/// whose calls are few and heavy spreads too.
const STRAINED_WAIT: Duration = Duration::from_millis(25);
/// A node whose own calls wait so long, or are refused, has no room for their tenant's further services.
const FULL_WAIT: Duration = Duration::from_millis(50);
const STRAINED_WEIGHT: u32 = 4;
/// A service stays warm at this part of the calls that made it hot.
const WARM_PARTS: u32 = 4;

#[derive(Default)]
pub(crate) struct Entry {
    unplaced: Shared<RequestId, Unplaced>,
    dispatched: Shared<RequestId, Dispatched>,
    /// How many of those each holder has. Its status may be too old to show them.
    at_holders: BTreeMap<NodeId, Given>,
    /// Those of them that are being recalled.
    recalls: BTreeMap<NodeId, Vec<RequestId>>,
    heat: Heat,
    gate: Forwarding<RequestId>,
    own_runs: OwnRuns,
    slow_holders: SlowHolders,
    questions: Questions,
    last_timeouts: LastTimeouts,
}

struct Unplaced {
    client: Client,
    call: Call,
    give_up: Instant,
    has_waited_at_gate: bool,
}

impl OfTenant for Unplaced {
    fn tenant(&self) -> &Name {
        &self.call.service.tenant
    }
}

impl Unplaced {
    fn new(client: Client, call: Call, now: Instant) -> Unplaced {
        let give_up = client.deadline.refuse_by().min(now + ROUTE_WAIT);
        Unplaced { client, call, give_up, has_waited_at_gate: false }
    }
}

impl Client {
    pub fn new(id: RequestId, call: &Call, arrived: Instant, inherited: Instant) -> Client {
        let (keyed, deadline) = (call.key.is_some(), Deadline::new(call, arrived));
        let (redirects, doubt, has_head) = Default::default();
        Client { id, call: call.ids.own, keyed, deadline, redirects, doubt, inherited, has_head }
    }

    /// A guest's call is never given more time than the guest `asked` for.
    pub(super) fn within(self, asked: Option<Duration>) -> Client {
        Client { deadline: self.deadline.capped(asked.unwrap_or(Duration::MAX)), ..self }
    }
}

/// Each node takes a new map up once it has stored it. So on slow disks, a replica that stays in a move may
/// offer the parent to a node that is ahead of it, or the successor to one that is behind.
fn holder_across_move(service: Hash, group: GroupId, draw: u64, io: &Io) -> Option<NodeId> {
    let newest = io.gossip.known().shard_at(service);
    let other = if newest.group == group { newest.origin?.parent } else { newest.group };
    let serves = |it: &NodeId| {
        io.peers.offer(*it, other, io.now).is_some() && io.peers.has_room(*it, io.now)
    };
    let peers = newest.replicas.iter().copied().filter(|it| *it != io.config.node);
    peers.filter(serves).max_by_key(|it| Hash(draw).mix(it.0.into()))
}

/// While all nodes stop, none offers a shard. But each stays until this one, which stops too, has no call left.
fn fellow_in_stop(group: GroupId, draw: u64, io: &Io) -> Option<NodeId> {
    let stays =
        |it: &NodeId| io.peers.is_stopping(*it, io.now) && io.peers.is_responsive(*it, io.now);
    let replicas = io.stopping.has_begun().then(|| io.config.map.replicas(group))?;
    replicas.iter().copied().filter(stays).max_by_key(|it| Hash(draw).mix(it.0.into()))
}

fn may_run_here(call: &Call, leases: &RouteLeases, io: &Io) -> bool {
    leases.current(io.shard_of(&call.service), io.now).is_some() && io.peers.has_witness(io.now)
}

impl Entry {
    pub fn len(&self) -> usize {
        self.unplaced.len() + self.dispatched.len()
    }

    pub fn has_call_from_before(&self, time: Instant) -> bool {
        self.unplaced.any(|it| it.client.deadline.arrived <= time)
            || self.dispatched.any(|it| it.client.deadline.arrived <= time)
    }

    pub fn next_due(&self) -> Instant {
        self.unplaced.next_due().min(self.dispatched.next_due()).min(self.gate.next_due())
    }

    pub fn call(
        &mut self,
        client: Client,
        call: Call,
        cells: &Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if io.stopping.leaving.is_some_and(|it| it.is_closed)
            && client.id.origin() != Origin::Service
        {
            return client.reject(Code::RouteUnavailable.because("this node is being removed"), io);
        }
        let (tenant, bound) = (&call.service.tenant, io.config.bounds.calls);
        if !self.dispatched.has_room(tenant, bound.saturating_sub(self.unplaced.len()))
            || !self.unplaced.has_room(tenant, bound)
        {
            let problem = Overload::InFlight.into();
            return client.reject(problem, io);
        }
        self.place(Unplaced::new(client, call, io.now), cells, leases, io);
        // Holders that all entries flood at once give each too few results to show the heat.
        if io.peers.is_crowd()
            && let Some(waiting) = self.unplaced.get(client.id).filter(|it| !it.has_waited_at_gate)
        {
            self.heat.add(Hash::of_service(&waiting.call.service), 1, io.now);
        }
    }

    fn place(&mut self, unplaced: Unplaced, cells: &Cells, leases: &RouteLeases, io: &mut Io) {
        let holder = self.choose(&unplaced.call, cells, leases, io);
        let left = unplaced.client.deadline.at() - io.now;
        let holder = holder.filter(|it| !left.is_zero() && io.peers.freshen(*it, left, io.now));
        let Some(holder) = holder else {
            return self.place_later(unplaced, io);
        };
        if holder == io.config.node || unplaced.has_waited_at_gate || self.gate.admits(io.now) {
            return self.dispatch(unplaced.client, unplaced.call, holder, io);
        }
        // A spill is not worth a wait.
        if may_run_here(&unplaced.call, leases, io) && cells.can_run() {
            return self.dispatch(unplaced.client, unplaced.call, io.config.node, io);
        }
        let (id, tenant) = (unplaced.client.id, unplaced.tenant());
        self.gate.wait(id, tenant, unplaced.give_up, io.now);
        self.unplaced.insert(id, Instant::NEVER, Unplaced { has_waited_at_gate: true, ..unplaced });
    }

    /// A call whose wait for the gate or for a holder is over, and whether the gate lets it go.
    fn next_waiting(&mut self, now: Instant) -> Option<(Unplaced, bool)> {
        while let Some((id, may_go)) = self.gate.next(now) {
            // Unless its client has hung up.
            if let Some(unplaced) = self.unplaced.remove(id) {
                return Some((unplaced, may_go));
            }
        }
        self.unplaced.pop_due(now).map(|(_, unplaced)| (unplaced, true))
    }

    fn place_later(&mut self, unplaced: Unplaced, io: &mut Io) {
        let Unplaced { client, ref call, give_up, .. } = unplaced;
        let shard = io.shard_of(&call.service);
        if io.now >= give_up || client.redirects > REDIRECTS_MAX {
            let holders = io.holders(shard);
            if holders.iter().any(|holder| !io.peers.has_room(*holder, io.now)) {
                return client.reject(Overload::Network.into(), io);
            }
            let detail = format_args!("no replica can answer for {} just now", call.service);
            let problem = Code::RouteUnavailable.because(detail);
            return client.reject(io.name_awaited(problem, &[shard]), io);
        }
        let waited = io.now - client.deadline.arrived;
        let pause = (waited / 2).clamp(PLACE_AFTER_MIN, PLACE_AFTER_MAX);
        self.unplaced.insert(client.id, give_up.min(io.now + pause), unplaced);
    }

    /// A firing comes directly here, because its scheduler has bounded and placed it.
    pub fn dispatch(&mut self, client: Client, call: Call, holder: NodeId, io: &mut Io) {
        match holder != io.config.node && call.kind.is_background() {
            true => self.offer(client, call, holder, io),
            false => self.send_call(client, call, holder, io),
        }
    }

    fn send_call(&mut self, client: Client, call: Call, holder: NodeId, io: &mut Io) {
        match holder != io.config.node && is_large(&call.request.body) {
            true => self.send_body(client, call, holder, io),
            false => self.send_dispatch(client, (call, false), holder, io),
        }
    }

    fn send_dispatch(
        &mut self,
        mut client: Client,
        (mut call, body_is_ahead): (Call, bool),
        holder: NodeId,
        io: &mut Io,
    ) {
        let (id, deadline) = (client.id, client.deadline);
        let doubt = io.peers.clock.doubt_of_age(deadline.arrived);
        call.uncertainty += doubt.saturating_sub(std::mem::replace(&mut client.doubt, doubt));
        call.is_hurried |= self.gate.hurries(deadline.at() - io.now);
        call.timeout = call.timeout.and(Some(deadline.timeout));
        let is_urgent = !io.peers.is_crowd()
            || self.last_timeouts.get(Hash::of_service(&call.service)).is_some();
        let dispatched = Dispatched::new(
            client,
            &call,
            holder,
            self.questions.first_after(is_urgent, io.now),
            io,
        );
        let accept_by = io.peers.estimate(holder, deadline.at().min(io.now + TRANSIT_MAX), io.now);
        let waited = io.now - deadline.arrived;
        let call_lease = io.peers.translate(holder, dispatched.call_lease, io.now);
        let arrived = io.peers.estimate(holder, io.now + Duration::from_nanos(1), io.now) - waited;
        let (sent, stamp_age) = (io.now, io.peers.stamp_age(holder, io.now));
        // Results that a stall of this node has held up say nothing about the way.
        let read_until = match self.is_catching_up(io.now) {
            true => arrived + waited,
            false => io.peers.calls_read_until(holder),
        };
        let timing = CallTiming {
            sent,
            waited,
            arrived,
            stamp_age,
            accept_by,
            call_lease,
            body_is_ahead,
            read_until,
        };
        io.send(holder, CallMessage::Dispatch { id, call, timing });
        if holder != io.config.node {
            self.questions.earn();
        }
        self.at_holders.entry(holder).or_default().calls += 1;
        self.wait(dispatched, io);
    }

    fn wait(&mut self, dispatched: Dispatched, io: &Io) {
        self.dispatched.insert(dispatched.client.id, dispatched.next_due(io.now), dispatched);
    }

    fn choose(
        &mut self,
        call: &Call,
        cells: &Cells,
        leases: &RouteLeases,
        io: &mut Io,
    ) -> Option<NodeId> {
        let (service, draw, node) = (Hash::of_service(&call.service), io.draw(), io.config.node);
        let group = io.config.map.shard_of(service);
        let leased_here = leases.current(group, io.now).is_some()
            || leases.subleases.route(&call.service, io.now).is_some();
        if !leased_here {
            io.peers.expect(group, io.config.map.replicas(group), io.now);
        }
        let look = |holder: NodeId, load: Load| {
            let given = self.at_holders.entry(holder).or_default();
            let has_cell = match holder == node {
                true => cells.has_cell_for(&call.service.tenant, given.calls),
                false => {
                    given.leaves_cell(load, io.now)
                        && !io.peers.is_sick(holder)
                        && !self.slow_holders.contains(holder)
                }
            };
            (has_cell, given.calls)
        };
        // A call is better refused than run for a result that no peer is there to check.
        let leased_here = leased_here && io.peers.has_witness(io.now);
        let own = (leased_here && cells.can_run()).then(|| cells.load());
        let is_prompt = |load: Load| {
            load.spare_percent > 0
                && self.own_runs.is_prompt(cells.counts(), io.config.bounds.hosts.into())
        };
        let own = own.map(|it| if is_prompt(it) { Load { spare_percent: 0, ..it } } else { it });
        // A node whose cell hosts all seem stuck offers nothing, but is still better than nobody.
        let holder =
            choose_holder(service, group, own, look, draw, io).or(leased_here.then_some(node));
        if holder.is_none() {
            io.chase(group);
        }
        let holder = holder.or_else(|| holder_across_move(service, group, draw, io));
        holder.or_else(|| fellow_in_stop(group, draw, io))
    }

    fn take(&mut self, id: RequestId) -> Option<Dispatched> {
        self.dispatched.remove(id).inspect(|dispatched| self.count_out(dispatched))
    }

    fn count_out(&mut self, dispatched: &Dispatched) {
        self.at_holders.get_mut(&dispatched.holder).expect("it was counted").calls -= 1;
    }

    pub fn is_catching_up(&self, now: Instant) -> bool {
        self.gate.is_catching_up(now)
    }

    pub fn count_unread(&mut self, calls: u32, now: Instant) {
        self.gate.count_unread(calls, now);
    }

    /// The gate answers for a way that is full to all holders. One that is slow alone is avoided.
    pub fn observe(
        &mut self,
        holder: NodeId,
        reply: &Reply,
        sent: Instant,
        held: Duration,
        now: Instant,
    ) {
        let transit = match held <= HELD_MAX {
            true => Transit::Exact((now - sent).saturating_sub(held)),
            false => Transit::AtLeast((now - sent).saturating_sub(max_elapsed(held))),
        };
        self.gate.observe(holder, (sent, reply.kind() != OutcomeKind::Refusal), transit, now);
        if let Transit::Exact(transit) = transit {
            self.questions.observe(transit, now);
            self.slow_holders.observe(holder, self.gate.excess(transit), now);
        }
    }

    /// The call, unless this entry has stopped waiting for that holder.
    fn awaited_from(&mut self, holder: NodeId, id: RequestId) -> Option<&mut Dispatched> {
        self.dispatched.get_mut(id).filter(|it| it.holder == holder && !it.is_lost)
    }

    pub fn result(&mut self, from: NodeId, id: RequestId, fenced: FencedResult, io: &mut Io) {
        let FencedResult { reply, valid_until, still_running } = fenced;
        let valid_until =
            if io.planted(Bug::NoReceiverFence) { Instant::NEVER } else { valid_until };
        if io.now >= valid_until && self.dispatched.get(id).is_some() {
            io.note(Note::ResultFenced, None);
            if still_running {
                return self.lose(id, io);
            }
        }
        let Some(dispatched) = self.take(id) else { return };
        assert_eq!(from, dispatched.holder, "only the holder knows of a call");
        let client = dispatched.capped();
        let is_missing =
            matches!(&reply.outcome, Outcome::Problem(it) if it.code == Code::ServiceNotFound);
        if is_missing || reply.generation.is_some() {
            self.gate.learn(&dispatched.service.tenant, reply.generation.is_some());
        }
        if from == io.config.node {
            self.own_runs.observe(reply.timing);
        }
        self.count_heat(dispatched, &reply, io);
        if still_running {
            io.send(from, CallMessage::Succeeded { id });
            return client.reply_confirmed(reply, io);
        }
        client.reply(reply, valid_until, io);
    }

    /// Only a service that exists gets hot, and only where it has no replica.
    fn count_heat(&mut self, dispatched: Dispatched, reply: &Reply, io: &mut Io) {
        let Dispatched { service, holder, .. } = dispatched;
        let is_refused = matches!(&reply.outcome, Outcome::Problem(it) if it.code == Code::Overloaded)
            && reply.kind() == OutcomeKind::Refusal;
        if holder == io.config.node && (is_refused || reply.timing.queue > FULL_WAIT) {
            self.heat.note_full_here(&service.tenant, io.now);
        }
        let (hash, map) = (Hash::of_service(&service), &io.config.map);
        if reply.generation.is_none() || map.replicas(map.shard_of(hash)).contains(&io.config.node)
        {
            return;
        }
        let strained = reply.kind() == OutcomeKind::Refusal || reply.timing.queue > STRAINED_WAIT;
        let heat = self.heat.add(hash, if strained { STRAINED_WEIGHT } else { 1 }, io.now);
        let hot_calls = io.config.bounds.hot_calls;
        if heat > hot_calls / WARM_PARTS {
            let hot = heat >= hot_calls && !self.heat.was_full_here(&service.tenant);
            io.signal(Signal::Warm { service, hot });
        }
    }

    /// The holder had no lease for the call, and did nothing with it.
    pub fn returned(&mut self, id: RequestId, call: Call, io: &mut Io) {
        let Some(Dispatched { client, .. }) = self.take(id) else { return };
        io.note(Note::CallReturned, None);
        // A firing is placed again by its scheduler.
        let redirects =
            if id.origin() == Origin::Schedule { u8::MAX } else { client.redirects + 1 };
        self.place_later(Unplaced::new(Client { redirects, ..client }, call, io.now), io);
    }

    pub fn learn_timeout(
        &mut self,
        id: RequestId,
        timeout: Duration,
        likely: Option<Duration>,
        io: &Io,
    ) {
        if let Some(mut dispatched) = self.dispatched.remove(id) {
            if likely.is_none() && dispatched.holder != io.config.node {
                self.gate.hear_of_call(dispatched.sent, io.now);
            }
            dispatched.learn_timeout(timeout, likely);
            self.wait(dispatched, io);
        }
    }

    pub fn remember_timeout(&mut self, id: RequestId, timeout: Duration) {
        if let Some(dispatched) = self.dispatched.get(id) {
            self.last_timeouts.set(Hash::of_service(&dispatched.service), timeout);
        }
    }

    pub fn renew_call_lease(&mut self, id: RequestId, inherited: Instant, io: &mut Io) {
        if let Some(dispatched) = self.dispatched.get_mut(id) {
            dispatched.renew_call_lease(inherited, io);
        }
    }

    /// The guest that made the call has more time now.
    pub fn extend(&mut self, id: RequestId, until: Instant, io: &mut Io) {
        let extend =
            |Client { deadline, .. }: &mut Client| deadline.extend(until - deadline.arrived);
        if let Some(unplaced) = self.unplaced.get_mut(id) {
            extend(&mut unplaced.client);
        } else if let Some(mut dispatched) = self.dispatched.remove(id) {
            extend(&mut dispatched.client);
            let timeout = dispatched.client.deadline.timeout;
            io.send(dispatched.holder, CallMessage::Extend { id, timeout });
            self.wait(dispatched, io);
        }
    }

    pub fn hung_up(&mut self, id: RequestId, io: &mut Io) {
        self.unplaced.remove(id);
        if let Some(dispatched) = self.take(id) {
            dispatched.abandon(io);
        }
    }

    pub fn poll(&mut self, cells: &Cells, leases: &RouteLeases, io: &mut Io) {
        while let Some((unplaced, may_go)) = self.next_waiting(io.now) {
            match may_go {
                true => self.place(unplaced, cells, leases, io),
                false => unplaced.client.reject(Overload::Network.into(), io),
            }
        }
        while let Some((_, mut dispatched)) = self.dispatched.pop_due(io.now) {
            if io.now < dispatched.given_up_at() {
                dispatched.ask_timeout(&mut self.questions, io);
                let (id, is_unheard) =
                    (dispatched.client.id, dispatched.is_unheard(&self.last_timeouts, io));
                self.wait(dispatched, io);
                if is_unheard {
                    self.dropped(id, io);
                }
                continue;
            }
            self.count_out(&dispatched);
            dispatched.give_up(io);
        }
    }

    /// A pair that falls silent would lose its calls, however long they may run.
    pub fn tick(&mut self, io: &mut Io) {
        self.gate.tick(io.now);
        self.heat.tick(io.now);
        self.send_recalls(io);
        self.slow_holders.tick(io.now);
        self.at_holders.retain(|_, given| given.calls > 0);
        self.at_holders.keys().for_each(|holder| io.peers.attend(*holder, io.now));
    }

    /// No call is given up before its call lease has ended by the machine's clock.
    pub fn postpone(&mut self, by: Duration) {
        self.dispatched.values_mut().for_each(|dispatched| dispatched.postpone(by));
    }

    pub fn has_calls_at(&self, holder: NodeId) -> bool {
        self.at_holders.get(&holder).is_some_and(|given| given.calls > 0)
    }

    /// The results of the calls at `holder` may never come.
    pub fn holder_lost(&mut self, holder: NodeId, io: &mut Io) {
        for id in self.dispatched.keys_where(|_, dispatched| dispatched.holder == holder) {
            self.lose(id, io);
        }
    }

    /// Gives the call up as soon as its guest can no longer act.
    pub fn lose(&mut self, id: RequestId, io: &mut Io) {
        if let Some(mut dispatched) = self.dispatched.remove(id) {
            if !std::mem::replace(&mut dispatched.is_lost, true) {
                io.note(Note::HolderLost, None);
            }
            if io.planted(Bug::Impatient) {
                (dispatched.call_lease, dispatched.recalled_until) = Default::default();
            }
            self.wait(dispatched, io);
        }
    }
}
