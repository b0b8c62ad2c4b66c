//! What only an observer who sees everything can check. It shares no logic with the core.
//!
//! Leases are judged by causality alone. However they are granted, one that is good now was
//! confirmed by a quorum less than a lease ago, and word of that must have reached whoever relies
//! on it. So each node carries a vector of the latest true times from which it has heard, directly
//! or through others, and envelopes pass it on.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use torpor_check::history::{self, FaultKind, Record, Run};
use torpor_core::config::LEASE;
use torpor_core::disk::{LogEntry, Write};
use torpor_core::event::Effect;
use torpor_core::map::{GroupId, NodeId};
use torpor_core::note::Note;
use torpor_core::wire::Message;
use torpor_model::{Digest, Instant, ServiceId};

use crate::clock::longest;
use crate::guests;
use crate::rare::Rare;
use crate::world::World;

/// For each node, the latest moment of its own that can have influenced this one.
#[derive(Clone)]
pub struct Heard(Vec<Instant>);

impl Heard {
    pub fn new(nodes: usize) -> Heard {
        Heard(vec![Instant(0); nodes])
    }

    fn of(&self, node: NodeId) -> Instant {
        self.0[node_index(node) as usize]
    }
}

/// What all nodes together have asked of their drivers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub envelopes: u64,
    pub messages: u64,
    pub writes: u64,
    pub reads: u64,
    pub fetches: u64,
    pub elections: u64,
}

/// A call on its way from its entry to a holder.
pub struct Dispatch {
    pub call: u64,
    pub holder: NodeId,
    pub sent: Instant,
}

#[derive(Default)]
pub struct Observer {
    pub work: Work,
    pub dispatches: Vec<Dispatch>,
    /// Every upload that was acknowledged, with its shard.
    pub uploads: BTreeSet<(GroupId, Digest)>,
    /// The start of each fault that is still going on.
    unwell: BTreeMap<(NodeId, u8), Instant>,
    committed: BTreeMap<(GroupId, u64), LogEntry>,
    leaders: BTreeMap<(GroupId, u64), NodeId>,
    /// Every node that has ever synced a component.
    stored: BTreeMap<Digest, BTreeSet<NodeId>>,
    /// By nonce.
    holders: BTreeMap<u64, NodeId>,
    /// The nonces of runs that ended when their holder can have had no lease.
    ended_unleased: BTreeSet<u64>,
}

/// The checkers count nodes from zero.
pub fn node_index(node: NodeId) -> history::Node {
    u32::from(node.0) - 1
}

impl Observer {
    pub fn code_stored(&mut self, node: NodeId, component: Digest) {
        self.stored.entry(component).or_default().insert(node);
    }
}

impl World {
    /// Opens or closes an interval of the history.
    pub fn record_fault(&mut self, node: NodeId, kind: FaultKind, going_on: bool) {
        let key = (node, kind as u8);
        if going_on {
            self.observer.unwell.entry(key).or_insert(self.now);
        } else if let Some(start) = self.observer.unwell.remove(&key) {
            let fault = history::Fault { node: node_index(node), kind, start, end: self.now };
            self.history.push(fault.into());
        }
    }

    pub fn observe_hearing(&mut self, node: NodeId, told: Option<&Heard>) {
        let now = self.now;
        let Heard(heard) = Rc::make_mut(&mut self.process(node).heard);
        for (own, told) in heard.iter_mut().zip(told.into_iter().flat_map(|told| &told.0)) {
            *own = (*own).max(*told);
        }
        heard[node_index(node) as usize] = now;
    }

    /// Whether `node` can know of a lease on the service's shard that `holder` has now.
    fn can_know_of_lease(&mut self, node: NodeId, holder: NodeId, service: &ServiceId) -> bool {
        let (shard, heard) = (self.shard_of(service), self.process(node).heard.clone());
        let is_recent = |node: NodeId| self.now - heard.of(node) <= longest(LEASE);
        let replicas = self.map.replicas(shard);
        let recent = replicas.iter().filter(|replica| is_recent(**replica)).count();
        is_recent(holder) && recent * 2 > replicas.len()
    }

    /// Returns the run's place in the history.
    pub fn observe_run_start(&mut self, node: NodeId, run: Run) -> usize {
        if !self.can_know_of_lease(node, node, &run.service) {
            self.fail("RanWithoutLease", format_args!("n{} started {run:?}", node.0));
        }
        self.observer.holders.insert(run.nonce, node);
        self.history.push(run.into());
        self.history.len() - 1
    }

    pub fn observe_run_end(&mut self, node: NodeId, place: usize) {
        let Record::Run(run) = &mut self.history[place] else { unreachable!("a run is there") };
        run.end = self.now;
        let (service, nonce) = (run.service.clone(), run.nonce);
        if !self.can_know_of_lease(node, node, &service) {
            self.observer.ended_unleased.insert(nonce);
        }
    }

    /// A guest's result is on its way from `entry` to a client. That of a call with a key was
    /// fenced when it was recorded, which may be long ago.
    pub fn observe_result(&mut self, entry: NodeId, service: &ServiceId, nonce: u64, keyed: bool) {
        let holder = self.observer.holders[&nonce];
        if self.observer.ended_unleased.contains(&nonce)
            || !(keyed || self.can_know_of_lease(entry, holder, service))
        {
            let detail = format_args!("n{} released run {nonce} of n{}", entry.0, holder.0);
            self.fail("ReleasedWithoutLease", detail);
        }
    }

    pub fn observe_upload(&mut self, service: &ServiceId, component: Digest) {
        let shard = self.shard_of(service);
        let stored = self.observer.stored.entry(component).or_default();
        let replicas = self.map.replicas(shard);
        let copies = replicas.iter().filter(|replica| stored.contains(replica)).count();
        if copies * 2 <= replicas.len() {
            let detail = format_args!("{component:?} of {service} has {copies} copies");
            self.fail("CodeNotDurable", detail);
        }
        self.observer.uploads.insert((shard, component));
    }

    pub fn observe_effect(&mut self, node: NodeId, effect: &Effect) {
        let work = &mut self.observer.work;
        match effect {
            Effect::Send { to, envelope, .. } => {
                work.envelopes += 1;
                work.messages += envelope.messages.len() as u64;
                envelope.messages.iter().for_each(|it| self.observe_message(node, *to, it));
            }
            Effect::Write(write) => {
                work.writes += 1;
                self.observe_write(node, write);
            }
            Effect::Run { activation, .. } => {
                if activation.lease.deadline > self.clock(node) + self.setup.workload.timeout {
                    self.fail("TimeoutIgnored", format_args!("n{} ran {activation:?}", node.0));
                }
            }
            Effect::Read { .. } => work.reads += 1,
            Effect::FetchCode { .. } => work.fetches += 1,
            Effect::Note { note: Note::Elected, .. } => work.elections += 1,
            _ => {}
        }
    }

    fn observe_message(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Dispatch { id, call, .. } => {
                self.observe_forwarding(*id);
                let call = guests::call_of(&call.request);
                self.observer.dispatches.push(Dispatch { call, holder: to, sent: self.now });
                self.reach(Rare::Forwarded);
            }
            Message::Advert(advert) => {
                for &(group, term) in &advert.leads {
                    let first = *self.observer.leaders.entry((group, term)).or_insert(from);
                    if first != from {
                        let (one, other) = (first.0, from.0);
                        let detail = format_args!("n{one} and n{other} led {group} in term {term}");
                        self.fail("TwoLeaders", detail);
                    }
                }
            }
            _ => {}
        }
    }

    fn observe_write(&mut self, node: NodeId, write: &Write) {
        for (&group, write) in &write.groups {
            for entry in &write.apply {
                let place = self.observer.committed.entry((group, entry.position.index));
                let first = place.or_insert_with(|| entry.clone());
                if first != entry {
                    let (now, before) = (entry.position, first.position);
                    let detail =
                        format_args!("n{} applied {now:?} of {group}, not {before:?}", node.0);
                    self.fail("LogsDiverged", detail);
                }
            }
        }
    }
}
