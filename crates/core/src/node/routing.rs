//! Hands each signal, message, answer and read to the protocol that it is for.

use std::collections::BTreeSet;

use super::Node;
use crate::accounts;
use crate::asks::Asker;
use crate::call::CallId;
use crate::control::ControlRequest;
use crate::disk::{ReadId, ReadResult};
use crate::io::{Reader, Signal};
use crate::lease::{Stay, receive_sublease};
use crate::map::NodeId;
use crate::note::Note;
use crate::state::Found;
use crate::wire::{AskId, Envelope, Message};

impl Node {
    /// Hands each signal to its protocol, until none is left.
    pub(super) fn settle(&mut self) {
        while let Some(signal) = self.io.signals.pop_front() {
            self.stirred |= match &signal {
                Signal::Loopback(message) => !message.is_of_plain_call(),
                other => !matches!(other, Signal::Admit(_)),
            };
            let (io, leases) = (&mut self.io, &self.leases);
            match signal {
                Signal::Loopback(message) => self.receive(self.io.config.node, message),
                Signal::Claim(job) => self.keyed.claim(job, &mut self.cells, io),
                Signal::Recall(held, problem) => self.keyed.recall(held, problem, io),
                Signal::Admit(job) => self.cells.admit(job, leases, io),
                Signal::Record(id, conclusion) => self.keyed.record(id, conclusion, io),
                Signal::Fire { id, call, holder } => self.entry.fire(id, call, holder, io),
                Signal::Fired(id, reply) => {
                    // A scheduler ends with its term, and its firings are then recorded as lost.
                    let leaders = self.groups.values_mut().filter_map(|it| it.leader.as_mut());
                    let mut firings = leaders.map(|leader| &mut leader.scheduler.firings);
                    if let Some(firings) = firings.find(|firings| firings.is_calling(id)) {
                        firings.replied(id, reply, io);
                    }
                }
                Signal::Nest(id, call) => {
                    self.entry.call(id, call, io.now, &self.cells, leases, io)
                }
                Signal::Nested(id, reply) => self.host_calls.replied(id, reply, io),
                Signal::HangUp(id) => self.entry.hung_up(id, io),
                Signal::Answer(id, result) => self.host_calls.answer(id, result, io),
                Signal::Recount(tenant) => self.control.recount(tenant, io),
                Signal::Gather(id, request) => match *request {
                    ControlRequest::Logs { service, after, limit } => {
                        self.logs.request(id, service, after, limit, io);
                    }
                    ControlRequest::Activity { tenant, window } => {
                        self.activities.request(id, tenant, window, io);
                    }
                    other => unreachable!("{other:?} does not ask every node"),
                },
                Signal::LeaseLapsed(group) => self.cells.lease_lapsed(group, leases, io),
                Signal::Warm { .. } if io.stopping.has_begun() => {}
                Signal::Warm { service, hot } => self.leases.outposts.warm(service, hot, io),
                Signal::CodeUnusable(component, group) => self.repair.hurry(component, group, io),
                Signal::CodeRepaired { component, whole } => {
                    self.cells.code_repaired(component, whole, leases, io);
                    self.leases.outposts.code_fetched(component, whole, io);
                }
            }
        }
    }

    pub(super) fn open(&mut self, from: NodeId, envelope: Envelope) {
        let received = self.io.peers.receive(from, envelope, self.io.now);
        self.stirred |= received.restarted;
        if received.restarted {
            self.io.note(Note::PeerRestarted, None);
            self.groups.values_mut().for_each(|group| group.forget(from));
            self.part_with(from);
        }
        if received.leaders_changed {
            self.io.resend_asks();
        }
        self.io.compare_maps(from);
        for message in received.messages {
            self.receive(from, message);
            self.settle();
        }
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        let io = &mut self.io;
        let boot = io.peers.boot(from).expect("it was just heard");
        let call_id = |request| CallId { entry: from, boot, request };
        match message {
            Message::Advert(_) => unreachable!("the peer table keeps these"),
            Message::Group(id, message) => {
                let map = &io.config.map;
                let member =
                    map.replicas(id).contains(&from) || map.learners(id).any(|it| it == from);
                if let Some(group) =
                    self.groups.get_mut(&id).filter(|_| member || message.is_lead())
                {
                    group.receive(from, message, io);
                }
            }
            Message::Order(round, order) => self.obey(from, round, order),
            Message::Report(round, report) => self.hear_report(from, round, report),
            Message::Grant { group, asked, index } => self.leases.granted(group, asked, index, io),
            Message::Answer { ask, term, found } => {
                if let Some(asker) = io.asks.answer(ask, term) {
                    self.answered(asker, ask, found);
                }
            }
            Message::Dispatch { id, call, waited, accept_by } => {
                self.resolver.dispatch(call_id(id), call, waited, accept_by, &self.leases, io);
            }
            Message::Result { id, reply, valid_until } => {
                self.entry.result(from, id, reply, valid_until, io);
            }
            Message::Return { id, call } => self.entry.returned(id, call, io),
            Message::AskTimeout { id, service } => {
                let pinned =
                    self.keyed.timeout_of(call_id(id)).or(self.cells.timeout_of(call_id(id)));
                let known = pinned.or_else(|| self.resolver.timeout_of(&service, &self.leases, io));
                if let Some(timeout) = known {
                    io.send(from, Message::Timeout { id, timeout, pinned: pinned.is_some() });
                }
            }
            Message::Timeout { id, timeout, pinned } => {
                self.entry.learn_timeout(id, timeout, pinned, io)
            }
            Message::Sublease(service, number, message) => {
                let stay = Stay { node: from, boot, number };
                receive_sublease(service, stay, message, &mut self.leases, &mut self.resolver, io);
            }
            Message::Abandon { id, .. } => self.abandon(call_id(id)),
            Message::Disown { id } => self.entry.lose(id, io),
            Message::Logs(message) => self.logs.receive(from, message, io),
            Message::Activity(message) => {
                let status = self.status(self.io.now);
                self.activities.receive(from, message, status, &mut self.io);
            }
            Message::Leaving => self.say_farewell(from),
            Message::Farewell => _ = io.stopping.farewells.insert(from),
            Message::PullMap => io.serve_map(from),
            Message::Map(map) => io.gossip.learn(&map),
            Message::WallClock(unix) => io.wall_clocks.set(from, unix, io.now),
            Message::ReadAhead(soon) => self.resolver.read_ahead(soon, io),
        }
    }

    pub(super) fn answered(&mut self, asker: Asker, ask: AskId, found: Found) {
        let io = &mut self.io;
        match asker {
            Asker::Control(id) => self.control.answered(id, ask, found, io),
            Asker::Bearings => self.root_answered(found),
            Asker::Account => accounts::answered(ask, found, io),
            Asker::Collector(group) => self.repair.collector.answered(group, found),
            Asker::Keyed(id) => self.keyed.answered(id, found, io),
        }
    }

    fn abandon(&mut self, id: CallId) {
        self.resolver.abandon(id);
        self.keyed.abandon(id, &mut self.io);
        self.cells.abandon(id, &mut self.io);
    }

    /// Ends the calls between this node and a peer, whose messages may never arrive.
    pub(super) fn part_with(&mut self, peer: NodeId) {
        self.entry.holder_lost(peer, &mut self.io);
        let stages = [
            self.resolver.calls_from(peer),
            self.keyed.calls_from(peer),
            self.cells.calls_from(peer),
        ];
        for id in stages.into_iter().flatten().collect::<BTreeSet<_>>() {
            self.abandon(id);
            id.disown(&mut self.io);
        }
    }

    pub(super) fn read(&mut self, id: ReadId, result: ReadResult) {
        let io = &mut self.io;
        match (io.reads.remove(&id).expect("each read is answered once"), result) {
            // It is read again once the handover is written.
            (Reader::Route(service), _) if self.reshape.is_ending(&service, io) => {}
            (Reader::Route(service), ReadResult::Query(found)) => {
                self.resolver.read(id, &service, found, &self.leases, io);
            }
            (Reader::Leader { group, term, requester }, result) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    let found = match result {
                        ReadResult::Query(found) => found,
                        ReadResult::Snapshot(chunk) => io.end_page(group, chunk),
                        ReadResult::Wanted(_) => unreachable!("a leader does not read that"),
                    };
                    leader.found(requester, found, io);
                }
            }
            (Reader::Snapshot { group, reader, after }, ReadResult::Snapshot(chunk)) => {
                if let (Some(group), Some(chunk)) = (self.groups.get_mut(&group), chunk) {
                    group.replica.send_chunk(reader, after, chunk, io);
                }
            }
            (Reader::Due { group, term }, ReadResult::Query(Found::Due(page))) => {
                let leader = self.groups.get_mut(&group).and_then(|group| group.leader.as_mut());
                if let Some(leader) = leader.filter(|leader| leader.term == term) {
                    leader.scheduler.read_ahead.page(group, page, io);
                }
            }
            (Reader::Repair, ReadResult::Wanted(wanted)) => self.repair.page(wanted, io),
            (_, result) => unreachable!("{result:?} is not what was read"),
        }
    }
}
