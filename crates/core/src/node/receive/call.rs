//! Messages about a call, each for the stage that has it.

mod bodies;
mod stream;

use std::collections::BTreeSet;

use torpor_model::call::requests::Origin;
use torpor_model::overload::Overload;
use torpor_model::{Instant, Outcome};
use torpor_state::map::NodeId;

use self::bodies::{admit, restore};
use crate::call::{AcceptedCall, BodyId, CallId, FencedResult};
use crate::event::RequestId;
use crate::io::Io;
use crate::node::Node;
use crate::schedule::{self, Firings};
use crate::wire::{CallMessage, CallTiming};

impl Node {
    pub(super) fn receive_call(&mut self, from: NodeId, message: CallMessage) {
        let io = &mut self.io;
        let incarnation = io.peers.incarnation(from).expect("it was just heard");
        let call_id = |request| CallId { entry: from, incarnation, request };
        if let CallMessage::Dispatch { timing: CallTiming { call_lease: until, .. }, .. }
        | CallMessage::CallLease { until, .. } = message
            && from != io.config.node
        {
            io.peers.clock.share_lease(until);
        }
        match message {
            CallMessage::Dispatch { id, mut call, timing } => {
                let has_room = from == io.config.node
                    || admit(&mut call, (from, id), timing.body_is_ahead, io);
                let accepted = AcceptedCall::new(call_id(id), call, timing, io.now);
                match has_room {
                    false => accepted.refuse(Overload::PeerBodies, io),
                    // What a stall of this node has held up says nothing about the way.
                    true if !self.entry.is_catching_up(io.now) && !accepted.finds_way_back(io) => {
                        accepted.refuse(Overload::Network, io)
                    }
                    true => self.resolver.dispatch(accepted, &self.leases, io),
                }
            }
            CallMessage::RenewCallLease { id, timeout } => {
                self.entry.learn_timeout(id, timeout, None, io);
                self.renew_call_lease(id);
            }
            CallMessage::CallLease { id, until } => {
                if let Some(activation) = self.cells.renew_call_lease(call_id(id), until) {
                    self.host_calls.resume(activation, &mut self.cells, &self.leases, io);
                }
            }
            CallMessage::Result {
                id,
                mut reply,
                valid_until,
                body_is_ahead,
                still_running,
                sent,
                held,
                timeout,
                written,
            } => {
                if !written.0.is_empty() {
                    self.host_calls.callee_wrote(id, written, &mut self.cells);
                }
                if from != io.config.node {
                    self.entry.observe(from, &reply, sent, held, io.now);
                    timeout.into_iter().for_each(|it| self.entry.remember_timeout(id, it));
                }
                if body_is_ahead {
                    let mut body = Default::default();
                    let is_whole = restore(&mut body, (from, BodyId::Response(id)), io);
                    match &mut reply.outcome {
                        Outcome::Success(_) if !is_whole => return self.entry.lose(id, io),
                        Outcome::Success(response) => response.body = body,
                        Outcome::Problem(_) => {}
                    }
                }
                self.entry.result(from, id, FencedResult { reply, valid_until, still_running }, io);
            }
            CallMessage::Body(message) => self.receive_body(from, message),
            CallMessage::Responded { id, reply, valid_until } => {
                self.with_firing(id, |firings, io| firings.responded(id, reply, valid_until, io))
            }
            CallMessage::Succeeded { id } => self.succeeded(call_id(id)),
            CallMessage::Return { id, mut call, body_is_ahead } => {
                let ahead = (from, BodyId::Returned(id));
                match !body_is_ahead || restore(&mut call.request.body, ahead, io) {
                    true => self.entry.returned(id, call, io),
                    false => self.entry.lose(id, io),
                }
            }
            CallMessage::AskTimeout { id, service, age } => {
                let pinned =
                    self.keyed.timeout_of(call_id(id)).or(self.cells.timeout_of(call_id(id)));
                let known = pinned.map(|timeout| (timeout, None)).or_else(|| {
                    let (longest, likely) =
                        self.resolver.timeout_of(&service, age, &self.leases, io)?;
                    Some((longest, Some(likely)))
                });
                if let Some((timeout, likely)) = known {
                    io.send(from, CallMessage::Timeout { id, timeout, likely });
                }
            }
            CallMessage::Timeout { id, timeout, likely } => {
                self.entry.learn_timeout(id, timeout, likely, io)
            }
            CallMessage::Abandon { id, .. } => self.abandon(call_id(id)),
            CallMessage::Extend { id, timeout, .. } => {
                self.resolver.extend(call_id(id), timeout);
                self.keyed.extend(call_id(id), timeout);
                if let Some(activation) = self.cells.extend(call_id(id), timeout, io) {
                    self.host_calls.extend(activation, &mut self.cells, io);
                }
            }
            CallMessage::Stream { id, message } => self.receive_stream(call_id(id), message),
            CallMessage::Disown { id } => self.entry.dropped(id, io),
            CallMessage::Recall(ids) => {
                ids.iter().for_each(|id| self.abandon(call_id(*id)));
                let successes = self.io.successes.of((from, incarnation));
                self.io.send(from, CallMessage::Recalled(ids, successes));
            }
            CallMessage::Recalled(ids, successes) => {
                self.entry.succeeded(from, successes, io);
                ids.into_iter().for_each(|id| self.entry.dropped(id, io))
            }
            CallMessage::Successes(successes) => self.entry.succeeded(from, successes, io),
            CallMessage::Offer { id } => io.send(from, CallMessage::OfferTaken { id }),
            CallMessage::OfferTaken { id } => self.entry.offer_taken(from, id, io),
            CallMessage::ReadAhead(soon) => self.resolver.read_ahead(soon, io),
        }
    }

    /// A guest's call, a firing and an attempt get no longer a call lease than their own leases allow.
    fn renew_call_lease(&mut self, id: RequestId) {
        match id.origin() {
            Origin::Client => self.entry.renew_call_lease(id, Instant::NEVER, &mut self.io),
            Origin::Service => {
                if let Some(caller) = self.host_calls.caller_of(id) {
                    self.host_calls.refence(caller, &mut self.cells, &self.leases, &mut self.io);
                }
            }
            Origin::Job => {
                let claimed_until = self.attempt_claimed_until(id);
                self.entry.renew_call_lease(id, claimed_until, &mut self.io);
            }
            Origin::Schedule => {
                let mut claimed_until = Instant(0);
                self.with_firing(id, |firings, io| claimed_until = firings.claimed_until(id, io));
                self.entry.renew_call_lease(id, claimed_until, &mut self.io);
            }
        }
    }

    pub(in crate::node) fn with_firing(
        &mut self,
        id: RequestId,
        act: impl FnOnce(&mut Firings, &mut Io),
    ) {
        let leaders = self.groups.values_mut().filter_map(|group| group.leader.as_mut());
        let mut own = leaders.map(|leader| &mut leader.scheduler.firings);
        match own.find(|firings| firings.is_calling(id)) {
            Some(firings) => act(firings, &mut self.io),
            None => schedule::with_former(&mut self.io, act),
        }
    }

    pub(in crate::node) fn succeeded(&mut self, id: CallId) {
        if let Some(activation) = self.cells.succeeded(id) {
            self.host_calls.resume(activation, &mut self.cells, &self.leases, &mut self.io);
        }
    }

    /// Most of these calls have ended, and cost no message.
    pub(in crate::node) fn tell_short_timeouts(&mut self) {
        self.resolver.forget_old_changes(self.io.now);
        for id in std::mem::take(&mut self.resolver.short_timeouts) {
            if let Some(timeout) = self.keyed.timeout_of(id).or(self.cells.timeout_of(id)) {
                id.tell(
                    CallMessage::Timeout { id: id.request, timeout, likely: None },
                    &mut self.io,
                );
            }
        }
    }

    fn abandon(&mut self, id: CallId) {
        let Io { bodies, peers, now, .. } = &mut self.io;
        bodies.cancel((id.entry, BodyId::Response(id.request)), peers, *now);
        self.resolver.abandon(id);
        self.keyed.abandon(id, &mut self.io);
        self.cells.abandon(id, &mut self.io);
    }

    /// The peer has restarted, is removed, or has long been silent.
    pub(in crate::node) fn part_with(&mut self, peer: NodeId) {
        self.entry.end_recalls(peer, &mut self.io);
        self.end_calls_with(peer);
    }

    /// Ends the calls between this node and a peer, whose messages may never arrive.
    pub(in crate::node) fn end_calls_with(&mut self, peer: NodeId) {
        self.entry.holder_lost(peer, &mut self.io);
        self.io.successes.doubt(peer);
        for sequel in self.io.bodies.part_with(peer, &mut self.io.peers, self.io.now) {
            self.fail_body(sequel);
        }
        let stages = [
            self.resolver.calls_from(peer),
            self.keyed.calls_from(peer),
            self.cells.calls_from(peer),
        ];
        for id in stages.into_iter().flatten().collect::<BTreeSet<_>>() {
            self.abandon(id);
            if self.disowned.insert(id) {
                id.disown(&mut self.io);
            }
        }
    }
}
