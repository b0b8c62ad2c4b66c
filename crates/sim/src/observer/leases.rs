//! Leases, judged by causality alone.
//!
//! However leases are granted, one that is good now was confirmed by a quorum less than a lease ago,
//! and word of that must have reached its holder. So each node carries the latest true times from
//! which it has heard of every other, directly or not, and its envelopes pass them on.

use std::rc::Rc;

use torpor_check::history::Record;
use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::wire::{
    self, CallMessage, Guard, LeaderMessage, MembershipMessage, Message, Op, Rpc,
    SMALL_BODY_BYTES_MAX,
};
use torpor_model::activation::{Activation, Ending, Finished, Responded};
use torpor_model::host_call::FromGuest;
use torpor_model::limits::KEYED_BODY_BYTES_MAX;
use torpor_model::{CallKey, Generation, Instant, Outcome, ServiceId};
use torpor_state::disk::{Read, ReadResult};
use torpor_state::map::{GroupId, Hash, NodeId};
use torpor_state::{Command, Incarnation, Query, ShardResponse};

use super::node_index;
use crate::clock::longest;
use crate::guests;
use crate::streams::STREAM_HEADER;
use crate::world::World;

/// For each node, the latest moment of its own that can have influenced this one.
#[derive(Clone)]
pub struct Heard(Vec<Instant>);

/// What is known of a run's lease.
pub(super) struct Fenced {
    holder: NodeId,
    /// None for a firing or an attempt.
    call: Option<u64>,
    /// Unless it streams.
    response_bytes: Option<usize>,
    /// When its call was sent, and when its holder took the result.
    called: Instant,
    taken: Instant,
    /// The latest that its lease can end, as of when its holder took the result.
    good_until: Instant,
    taken_in_time: bool,
    /// Its holder may give the ledger later fences, while its lease lasts without a break.
    is_keyed: bool,
    /// Whether the result reached another node's ledger by then, or an entry that must confirm it.
    offered_in_time: bool,
}

/// A result that may get later fences: with a key until it reaches its ledger, and without one if it
/// goes to its entry on the lane for bodies.
pub(super) struct Offer {
    nonce: u64,
    service: ServiceId,
    boot: Incarnation,
}

impl Heard {
    pub fn new(nodes: usize) -> Heard {
        Heard(vec![Instant(0); nodes])
    }

    pub(super) fn of(&self, node: NodeId) -> Instant {
        self.0.get(node_index(node) as usize).copied().unwrap_or_default()
    }
}

fn command_in(message: &Message) -> Option<(&Rpc, &Command, &Guard)> {
    let Message::Leader(LeaderMessage::Rpc(ask), _) = message else {
        return None;
    };
    let Op::Command(command, guard) = &ask.op else { return None };
    Some((ask, command, guard))
}

/// The nonce of the result that a message offers for its last check.
fn offered(message: &Message) -> Option<u64> {
    let outcome = match (message, command_in(message)) {
        (Message::Call(CallMessage::Result { reply, still_running: true, .. }), _) => {
            &reply.outcome
        }
        (_, Some((_, Command::Finish(finish), _))) => &finish.recorded.outcome,
        (_, Some((_, Command::Begin(begin), _))) => &begin.recorded.as_ref()?.outcome,
        _ => return None,
    };
    let Outcome::Success(response) = outcome else { return None };
    Some(guests::reply_of(response)?.nonce)
}

impl World {
    /// The node takes a step, knowing what it was `told`.
    pub fn observe_hearing(&mut self, node: NodeId, told: Option<&Heard>) {
        let (now, machines) = (self.now, self.machines.0.len());
        let Heard(heard) = Rc::make_mut(&mut self.process(node).heard);
        heard.resize(machines, Instant(0));
        for (own, told) in heard.iter_mut().zip(told.into_iter().flat_map(|told| &told.0)) {
            *own = (*own).max(*told);
        }
        heard[node_index(node) as usize] = now;
        let sent = told.and_then(|it| it.0.iter().max().copied());
        if let Some(first) = self.observer.abandoned.lone_pauses.get_mut(&node)
            && sent >= self.machines[node].pauses.last().map(|it| it.end)
        {
            *first = now.min(*first);
        }

        self.prolong_streams(node);
        let mut offers = self.observer.offers.remove(&node).unwrap_or_default();
        offers.retain(|Offer { nonce, service, boot }| {
            let (bound, is_same_boot) =
                (self.lease_bound(node, service), *boot == self.process(node).node.incarnation());
            let run = self.fenced(*nonce);
            let lasts = is_same_boot && now <= run.good_until && !run.offered_in_time;
            run.good_until = if lasts { bound } else { run.good_until };
            lasts
        });
        self.observer.offers.extend((!offers.is_empty()).then_some((node, offers)));
    }

    /// The latest end of any lease on the service's shard that `holder` can know of.
    pub(super) fn lease_bound(&self, holder: NodeId, service: &ServiceId) -> Instant {
        let heard = &self.machines[holder].process.as_ref().expect("the holder is up").heard;
        let confirmed = |replicas: &[NodeId]| {
            let mut times: Vec<_> = replicas.iter().map(|node| heard.of(*node)).collect();
            times.sort();
            times[(times.len() - 1) / 2]
        };
        // A lease that lingers is renewed by either half of a shard that was split.
        let kin = self.observer.lineage.kin(Hash::of_service(service));
        kin.map(confirmed).max().expect("some shard has it") + longest(LEASE)
    }

    /// Returns the run's place in the history.
    pub fn observe_run_start(
        &mut self,
        holder: NodeId,
        activation: &Activation,
        nonce: u64,
        mut run: Record,
    ) -> usize {
        self.expect_lease(holder, &activation.service, &run);
        if let Record::Run(run) = &mut run {
            run.unwarned = self.is_unwarned(holder, run.call, activation.lease.id);
        }
        self.observe_run(holder, activation.response_bytes_max, nonce, run)
    }

    /// The history has no record of an attempt at a job, so this returns a place beyond it.
    pub fn observe_attempt_start(&mut self, holder: NodeId, run: &Activation, nonce: u64) -> usize {
        self.expect_lease(holder, &run.service, run);
        self.watch_lease(holder, run.response_bytes_max, nonce, None);
        usize::MAX
    }

    fn expect_lease(&mut self, holder: NodeId, service: &ServiceId, run: impl std::fmt::Debug) {
        if self.now > self.lease_bound(holder, service) && !self.may_be_unaware(holder) {
            self.fail("RanWithoutLease", format_args!("n{} started {run:?}", holder.0));
        }
    }

    /// The same as [`World::observe_run_start`] for one that needs no lease to start.
    pub fn observe_run(
        &mut self,
        holder: NodeId,
        response_bytes_max: usize,
        nonce: u64,
        run: Record,
    ) -> usize {
        let call = if let Record::Run(run) = &run { Some(run.call) } else { None };
        self.watch_lease(holder, response_bytes_max, nonce, call);
        self.history.push(run);
        self.history.len() - 1
    }

    fn watch_lease(
        &mut self,
        holder: NodeId,
        response_bytes_max: usize,
        nonce: u64,
        call: Option<u64>,
    ) {
        let is_keyed = response_bytes_max <= KEYED_BODY_BYTES_MAX;
        let called = call.and_then(|call| self.start_of_call(call));
        let fenced = Fenced {
            holder,
            call,
            response_bytes: None,
            called: called.unwrap_or_default(),
            taken: Instant(0),
            good_until: Instant(0),
            taken_in_time: false,
            is_keyed,
            offered_in_time: false,
        };
        self.observer.runs.insert(nonce, fenced);
    }

    pub fn observe_run_end(&mut self, place: usize) {
        if let Some(Record::Run(run)) = self.history.get_mut(place) {
            run.end = self.now;
        }
    }

    pub fn observe_event(&mut self, node: NodeId, event: &Event) {
        match event {
            Event::Responded(_, Responded { is_head: true, .. }) => {}
            Event::Finished(_, Finished { ending: Ending::Answered(response), .. })
            | Event::Responded(_, Responded { response, .. })
                if response.headers.get(STREAM_HEADER).is_none() =>
            {
                let guest = guests::reply_of(response).expect("every response names its run");
                let (now, bound) = (self.now, self.lease_bound(node, &guest.service));
                let checked = self.last_check(node, self.observer.runs[&guest.nonce].called, now);
                let run = self.fenced(guest.nonce);
                (run.taken, run.good_until, run.taken_in_time) = (now, bound, checked <= bound);
                run.response_bytes = Some(response.body.len());
                let large = run.call.filter(|_| response.body.len() > SMALL_BODY_BYTES_MAX);
                if run.is_keyed || large.is_some_and(|call| self.was_forwarded_to(node, call)) {
                    self.offer(node, guest.nonce, guest.service);
                }
            }
            Event::Guest(_, FromGuest::Call(id, _))
                if !self.is_streaming_guest(node, id.activation) =>
            {
                self.observe_host_call(node, *id, |world, it| world.lease_bound(node, it));
            }
            Event::Envelope { from, envelope } => {
                for message in &envelope.messages {
                    if let Message::Call(CallMessage::Abandon { id }) = message {
                        self.observer.abandoned.read(self.observer.call_of(*from, *id), self.now);
                    }
                    if let Message::Membership(MembershipMessage::RelayedFrom(from, it)) = message {
                        let envelope = wire::decode(it.envelope.clone()).expect("a node made it");
                        self.observe_event(node, &Event::Envelope { from: *from, envelope });
                    }
                }
                for (ask, command, guard) in envelope.messages.iter().filter_map(command_in) {
                    // A peer's instants mean nothing to this node's next boot, which drops its messages.
                    if let (Command::KeyValue(write), Guard::Fence(fence) | Guard::FenceAnd(fence, _)) = (command, guard)
                        && envelope.to == Some(self.process(node).node.incarnation())
                        && self.node_clock(node) < ask.expires.min(*fence)
                        // It may take the write late, but only ahead of all that began after the failure.
                        && !self.may_be_unaware(node)
                    {
                        self.observe_write_offered(&write.access);
                    }
                }
                for nonce in envelope.messages.iter().filter_map(offered) {
                    let now = self.last_word(node, self.observer.runs[&nonce].taken);
                    let run = self.fenced(nonce);
                    run.offered_in_time |= now <= run.good_until;
                }
            }
            _ => {}
        }
    }

    fn was_forwarded_to(&self, holder: NodeId, call: u64) -> bool {
        self.observer.dispatches.iter().rev().any(|it| (it.call, it.holder) == (call, holder))
    }

    fn offer(&mut self, holder: NodeId, nonce: u64, service: ServiceId) {
        let boot = self.process(holder).node.incarnation();
        self.observer.offers.entry(holder).or_default().push(Offer { nonce, service, boot });
    }

    /// At an acknowledgment, no node that may answer for the service is behind it.
    pub fn observe_acknowledgment(&mut self, service: &ServiceId, generation: Generation) {
        let shards = self.observer.lineage.of(Hash::of_service(service));
        for (group, replicas) in shards.map(|(it, all)| (it, all.to_vec())).collect::<Vec<_>>() {
            self.expect_generation(service, generation, group, &replicas);
        }
    }

    fn expect_generation(
        &mut self,
        service: &ServiceId,
        generation: Generation,
        group: GroupId,
        replicas: &[NodeId],
    ) {
        let query =
            Query::Generations { service: service.clone(), from: Generation(u64::MAX), limit: 1 };
        let read = Read::Query { group, query };
        let is_behind = |node: &&NodeId| {
            let replicas = self.status(**node).map(|status| status.replicas).unwrap_or_default();
            let leased =
                replicas.iter().any(|it| it.group == group.number() && it.holds_route_lease);
            let leased =
                leased && !self.observer.stranded.contains(*node) && !self.may_be_unaware(**node);
            let holder = self.machines[**node].process.as_ref().filter(|_| leased);
            // A read would trip over damage that the node itself has not met yet.
            let sound = holder.filter(|_| !self.faults.has_harmed(**node));
            matches!(
                sound.map(|process| process.store.read(&read)),
                Some(Ok(ReadResult::Query(ShardResponse::Generations(newest))))
                    if newest.iter().all(|it| it.record.generation < generation)
            )
        };
        let behind: Vec<_> = replicas.iter().filter(is_behind).copied().collect();
        // A node that is writing a handover has given its rows to the successors, and reads none.
        let moves = self.map.move_of(group).is_some() || self.map.group(group).is_none();
        let mut has_rows = |node| self.state_of(node, group).is_some_and(|it| !it.rows.is_empty());
        if let Some(node) = behind.into_iter().find(|node| !moves || has_rows(*node)) {
            let detail = format!("n{} holds a lease and lacks {generation} of {service}", node.0);
            self.fail("AcknowledgedEarly", detail);
        }
    }

    /// Peers date what they send by this, which may have leapt ahead of the machine's.
    fn node_clock(&self, node: NodeId) -> Instant {
        let process = self.machines[node].process.as_ref().expect("the node is up");
        process.node.clock(self.clock(node))
    }

    fn fenced(&mut self, nonce: u64) -> &mut Fenced {
        self.observer.runs.get_mut(&nonce).expect("every nonce has its run")
    }

    /// A guest's result is on its way to a client. With a key, its last fence was the ledger's. So was
    /// it the core's of an entry that has `confirmed` the success.
    pub fn observe_result(
        &mut self,
        service: &ServiceId,
        key: Option<&CallKey>,
        nonce: u64,
        entry: NodeId,
        confirmed: bool,
    ) {
        let run = &self.observer.runs[&nonce];
        if let Some(offers) = self.observer.offers.get_mut(&run.holder) {
            offers.retain(|offer| offer.nonce != nonce);
        }
        let without_key = match (confirmed, entry == run.holder) {
            (true, true) => run.taken_in_time,
            (true, false) => run.offered_in_time,
            (false, true) => self.last_check(entry, run.called, run.taken) <= run.good_until,
            (false, false) => self.last_word(entry, run.taken) <= run.good_until,
        };
        let in_time = key.map_or(without_key, |key| {
            // Nothing crosses the wire while the holder leads the ledger itself.
            let ledgers = || self.observer.lineage.of(Hash::of_call(service, key));
            let terms = |(ledger, _)| self.observer.leaders.range((ledger, 0)..=(ledger, u64::MAX));
            let mut leaders = ledgers().flat_map(terms);
            let local = ledgers().any(|(_, replicas)| replicas == [run.holder])
                || leaders.any(|(_, node)| *node == run.holder);
            run.offered_in_time || (local && run.taken_in_time)
        });
        let given =
            run.call.filter(|_| key.is_none()).and_then(|it| self.observer.reply_bytes.remove(&it));
        if given.zip(run.response_bytes).is_some_and(|(given, made)| given != made) {
            self.fail("BodyChanged", format_args!("a client got {given:?} bytes of run {nonce}"));
        } else if !in_time {
            let detail = format!("run {nonce} of n{} reached a client", run.holder.0);
            self.fail("ReleasedWithoutLease", detail);
        }
    }
}
