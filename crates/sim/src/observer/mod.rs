//! What only an observer who sees everything can check. It shares no logic with the core.

mod abandoned;
mod code;
mod effects;
mod envelopes;
mod health;
mod histories;
mod leases;
mod lineage;
mod members;
mod pauses;
mod recovery_epochs;
mod streams;
mod true_time;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use torpor_check::history::{self, FaultKind};
use torpor_core::code::repair::CodeEffect;
use torpor_core::event::{Effect, RequestId};
use torpor_core::telemetry::note::Note;
use torpor_core::wire::{
    self, BodyId, BodyMessage, CallMessage, Lane, LeaseMessage, MembershipMessage, Message,
    SubleaseMessage,
};
use torpor_model::activation::Activation;
use torpor_model::{Digest, Instant, MachineTime, Name, ServiceId};
use torpor_state::disk::{LogEntry, Write};
use torpor_state::map::{GroupId, Hash, NodeId};

pub use self::effects::{Actor, Purpose};
pub use self::envelopes::EnvelopeKind;
pub use self::leases::Heard;
use crate::guests;
use crate::rare::Rare;
use crate::world::World;

/// What all nodes together have asked of their drivers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub envelopes: u64,
    /// Those of them that only ask for a check of a clock, or answer that.
    pub check_envelopes: u64,
    /// The others on the lanes of calls.
    pub call_envelopes: u64,
    pub messages: u64,
    pub writes: u64,
    pub reads: u64,
    pub fetches: u64,
    /// Readings of a whole disk for a move.
    pub read_backs: u64,
    pub elections: u64,
}

/// A call on its way from its entry to a holder.
pub struct Dispatch {
    pub call: u64,
    pub holder: NodeId,
    pub sent: Instant,
    /// When the holder gave it back untouched.
    pub returned: Option<Instant>,
}

#[derive(Default)]
pub struct Observer {
    /// By the number of their call.
    streams: BTreeMap<u64, streams::WatchedStream>,
    pub work: Work,
    /// Those of `work.fetches` that brought a hot service's code to a sublease holder.
    pub sublease_holder_fetches: u64,
    /// The code that each node was granted to run for a shard of which it is no replica.
    pub sublet: BTreeSet<(NodeId, Digest)>,
    /// Each time that a node has compiled such code for a sublease, with its engine.
    pub sublet_compiles: Vec<(NodeId, Digest, u64)>,
    /// The envelopes and the bytes that each node has sent.
    pub sent: BTreeMap<NodeId, [u64; 2]>,
    pub sent_kinds: BTreeMap<EnvelopeKind, u64>,
    /// The size of the body that each client was given, by its call.
    reply_bytes: BTreeMap<u64, usize>,
    pub dispatches: Vec<Dispatch>,
    pub effects: effects::Effects,
    recovery_epochs: recovery_epochs::RecoveryEpochs,
    health: health::Health,
    voters: true_time::Voters,
    pub histories: histories::Histories,
    pub lineage: lineage::Lineage,
    names: BTreeMap<NodeId, Name>,
    /// Old replicas that have yet to hear of a recovery, and since when they are up again.
    pub stranded: BTreeSet<NodeId>,
    pub stranded_since: Option<Instant>,
    /// A survivor takes its whole log for committed.
    pub sealed: BTreeSet<GroupId>,
    /// Every upload that was acknowledged, with its service's hash.
    pub uploads: BTreeSet<(Hash, Digest)>,
    /// When the last of those began, for each service. Another's upload of the same bytes keeps nothing
    /// in this one's shard.
    uploaded_at: BTreeMap<(Digest, Hash), Instant>,
    /// The services whose tenants somebody has asked to delete.
    pub erased: BTreeSet<Hash>,
    /// Each time that something else has filled a disk.
    pub fills: Vec<(NodeId, Range<Instant>)>,
    /// Every value that was sealed for a service, and `None` if a client has asked to remove its secret.
    pub secrets: BTreeSet<(ServiceId, Option<u64>)>,
    /// The calls of guests, by the IDs that their entries gave them. A client's has its own number.
    nested: BTreeMap<(NodeId, RequestId), u64>,
    pub abandoned: abandoned::Abandoned,
    /// The start of each fault that is still going on.
    unwell: BTreeMap<(NodeId, u8), Instant>,
    committed: BTreeMap<(GroupId, u64), LogEntry>,
    leaders: BTreeMap<(GroupId, u64), NodeId>,
    /// The acknowledged code that each node must have again before it is ready, having lost its disk.
    /// Each says whether it had been collected by then.
    owed: BTreeMap<NodeId, Vec<(GroupId, Digest, bool)>>,
    /// The nodes that synced each component, less those that were rebuilt without it.
    stored: BTreeMap<Digest, BTreeSet<NodeId>>,
    /// By nonce.
    runs: BTreeMap<u64, leases::Fenced>,
    offers: BTreeMap<NodeId, Vec<leases::Offer>>,
}

/// The checkers count nodes from zero.
pub fn node_index(node: NodeId) -> history::Node {
    u32::from(node.0) - 1
}

fn is_check(message: &Message) -> bool {
    use MembershipMessage::{CheckClock, ClockChecked};
    matches!(message, Message::Membership(CheckClock | ClockChecked))
}

impl Observer {
    fn call_of(&self, entry: NodeId, id: RequestId) -> u64 {
        self.nested.get(&(entry, id)).copied().unwrap_or(id.0)
    }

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
            let fault = history::Fault {
                node: node_index(node),
                kind,
                start,
                end: self.now,
                in_force: None,
            };
            self.history.push(fault.into());
            self.observer
                .abandoned
                .thaws
                .extend((kind == FaultKind::Frozen).then_some((node, self.now)));
        }
    }

    pub fn observe_upload(&mut self, service: &ServiceId, component: Digest, start: Instant) {
        let (hash, shard) = (Hash::of_service(service), self.shard_of(service));
        let latest = self.observer.uploaded_at.entry((component, hash)).or_default();
        *latest = start.max(*latest);
        // A shard that was handed over since may have recorded it.
        let mut earlier = self.observer.lineage.of(hash).filter(|(it, _)| *it != shard);
        let was_durable = earlier.any(|(_, replicas)| self.has_copies(component, replicas));
        drop(earlier);
        if !was_durable && !self.was_collected(component, shard) {
            self.expect_copies(component, shard);
        }
        if self.components.sites.parts_of(component).next().is_some() {
            let recorded = self.recorded_code(shard);
            self.expect_parts(&recorded, shard);
        }
        self.observer.uploads.insert((hash, component));
        // After a collection this is a new upload, which only a quorum owes.
        for owed in self.observer.owed.values_mut() {
            owed.retain(|it| *it != (shard, component, true));
        }
    }

    pub fn observe_start(&mut self, node: NodeId, lost_disk: bool) {
        self.observer.recovery_epochs.restarted(node);
        self.observer.histories.restarted(node);
        let uploads = self.observer.uploads.iter().map(|(at, it)| (self.map.shard_of(*at), *it));
        let own = uploads.filter(|(shard, _)| self.map.replicas(*shard).contains(&node));
        let own: Vec<_> = own.collect();
        self.observer.owed.remove(&node);
        if lost_disk {
            let owe = |(shard, it)| (shard, it, self.was_collected(it, shard));
            let owed = own.into_iter().map(owe).collect();
            self.observer.owed.insert(node, owed);
        }
    }

    /// The node is ready after harm, so the next disk may go.
    pub fn observe_recovery(&mut self, node: NodeId) {
        let Some(owed) = self.observer.owed.remove(&node) else { return };
        let code = self.machines[node].disk.contents().code.clone();
        let lacks = |it: &Digest| !code.present.contains(it) && !code.spoiled.contains(it);
        for (_, nodes) in self.observer.stored.iter_mut().filter(|(it, _)| lacks(it)) {
            nodes.remove(&node);
        }
        let is_owed = |(shard, it, _): &_| {
            lacks(it) && self.map.group(*shard).is_some() && !self.was_collected(*it, *shard)
        };
        if let Some((_, component, _)) = owed.into_iter().find(is_owed) {
            self.fail("CodeNotDurable", format_args!("n{} is ready without {component:?}", node.0));
        }
    }

    pub fn observe_effect(&mut self, node: NodeId, effect: &Effect) {
        let work = &mut self.observer.work;
        match effect {
            Effect::Send { to, lane, envelope } => {
                work.envelopes += 1;
                *self.observer.sent_kinds.entry(EnvelopeKind::of(envelope)).or_default() += 1;
                let is_check = envelope.messages.iter().all(is_check);
                work.check_envelopes += u64::from(is_check);
                work.call_envelopes +=
                    u64::from(!is_check && matches!(lane, Lane::Calls | Lane::Bodies));
                work.messages += envelope.messages.len() as u64;
                envelope.messages.iter().for_each(|it| self.observe_message(node, *to, it));
            }
            Effect::Write(write) => {
                work.writes += 1;
                self.observe_write(node, write);
            }
            Effect::Reply { id, reply } if reply.stream_fence().is_none() => {
                _ = self.observer.reply_bytes.insert(id.0, reply.body_bytes())
            }
            Effect::Run { activation, .. } => self.observe_order(node, activation),
            Effect::Cancel { id, .. } => _ = self.observer.abandoned.cancelled.insert((node, *id)),
            Effect::Present(Some(present)) => self.observe_present(node, *present),
            Effect::Map(map) => {
                self.observer.voters.add(map);
                self.observer.recovery_epochs.in_force.insert(node, map.recovery_epoch());
                self.observe_epoch(node, map);
                self.observe_members(map);
                self.observe_map(map);
            }
            Effect::Read { .. } => work.reads += 1,
            Effect::FetchCode { component, .. } => {
                work.fetches += 1;
                let sublet = self.observer.sublet.contains(&(node, *component));
                self.observer.sublease_holder_fetches += u64::from(sublet);
            }
            Effect::Code(CodeEffect::Fetch { .. }) => work.fetches += 1,
            Effect::Note { note: Note::Elected, .. } => work.elections += 1,
            Effect::Note { note: Note::LeaseLapsed, .. } => self.observe_lapse(node),
            _ => {}
        }
    }

    fn observe_order(&mut self, node: NodeId, activation: &Activation) {
        if activation.lease.deadline > MachineTime(self.clock(node) + self.setup.workload.timeout) {
            self.fail("TimeoutIgnored", format_args!("n{} ran {activation:?}", node.0));
        }
    }

    fn observe_message(&mut self, from: NodeId, to: NodeId, message: &Message) {
        self.observe_recovery_epochs(from, to, message);
        match message {
            Message::Lease(LeaseMessage::Sublease(
                service,
                _,
                SubleaseMessage::Grant { record: Some(record), .. },
            )) if !self.map.replicas(self.shard_of(service)).contains(&to) => {
                let revisions = record
                    .release
                    .iter()
                    .flat_map(|it| it.canary.iter().map(|it| &it.revision).chain([&it.stable]));
                let images = revisions.clone().flat_map(|it| it.images.values().copied());
                let routes = revisions.flat_map(|it| &it.routes);
                for name in routes.map(|it| it.component).chain(images) {
                    let names = self.components.sites.parts_of(name).chain([name]);
                    self.observer.sublet.extend(names.map(|it| (to, it)));
                }
            }
            Message::Call(CallMessage::Dispatch { id, call, .. }) if !call.kind.is_background() => {
                let (call, sent) = (guests::call_of(&call.request), self.now);
                self.observe_forwarding(RequestId(call));
                if call != id.0 {
                    self.observer.nested.insert((from, *id), call);
                }
                self.observer.dispatches.push(Dispatch { call, holder: to, sent, returned: None });
                self.reach(Rare::Forwarded);
            }
            Message::Call(CallMessage::Return { call, .. }) if !call.kind.is_background() => {
                let call = guests::call_of(&call.request);
                let mut dispatches = self.observer.dispatches.iter_mut();
                if let Some(dispatch) = dispatches.rfind(|it| (it.call, it.holder) == (call, from))
                {
                    dispatch.returned = Some(self.now);
                }
            }
            Message::Call(CallMessage::Body(BodyMessage::Piece(piece))) => {
                if let BodyId::Request(id) = piece.body {
                    self.observe_forwarding(id);
                }
            }
            Message::Call(CallMessage::Body(BodyMessage::Refused(_))) => {
                self.reach(Rare::BodyRefused)
            }
            Message::Call(CallMessage::Abandon { id, .. }) => {
                self.observer.abandoned.give_up(self.observer.call_of(from, *id), from);
            }
            Message::Membership(MembershipMessage::RelayTo(to, relayed)) => {
                let envelope = wire::decode(relayed.envelope.clone()).expect("its node encoded it");
                envelope.messages.iter().for_each(|it| self.observe_message(from, *to, it));
            }
            Message::Membership(MembershipMessage::PeerStatus(peer_status)) => {
                self.observe_health(from, peer_status);
                self.observe_offer(from, peer_status);
                for &(group, term) in &peer_status.leads {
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
            if self.observer.sealed.contains(&group) {
                continue;
            }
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
