//! A replica's side of subleases: which sublease holders may still start which generation of a service.
//!
//! A sublease ends no later than the route lease under which it was given. So the leader need not
//! know of it: it is enough that this replica confirms no change which a sublease holder may still miss.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use torpor_model::{Digest, Generation, Instant, Name, ServiceId};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::{Incarnation, Route};

use super::SUBLEASE;
use crate::config::{LEASE, max_elapsed};
use crate::io::Io;
use crate::telemetry::note::Note;
use crate::wire::{LeaseMessage, SubleaseMessage};

/// Beyond it, further sublease holders get no answer, and keep forwarding their calls.
const SUBLEASES_MAX: usize = 65_536;

/// One epoch of a service at a sublease holder. What an earlier epoch confirmed means nothing to the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SubleaseEpoch {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub number: u64,
}

impl SubleaseEpoch {
    pub fn tell(self, service: &ServiceId, message: SubleaseMessage, io: &mut Io) {
        if io.peers.incarnation(self.node) == Some(self.incarnation) {
            io.send(self.node, LeaseMessage::Sublease(service.clone(), self.number, message));
        }
    }
}

pub(crate) struct Sublessor {
    /// Until then, subleases from this node's last incarnation may still run.
    inherited_until: Instant,
    services: BTreeMap<ServiceId, BTreeMap<SubleaseEpoch, Ends>>,
    count: usize,
    /// The end of each lingering lease that this replica has renewed for a node that has no replica of its shard.
    lingering: BTreeMap<(GroupId, SubleaseEpoch), Instant>,
    /// Each lasts at most one lease.
    holdups: Vec<Holdup>,
    /// The listings that sublease holders serve files of, and until when each is kept for that.
    listings: BTreeMap<Digest, Instant>,
    /// Renewals that wait for a route to be read. Reads are bounded, and each node has one place.
    awaiting: BTreeMap<ServiceId, BTreeMap<NodeId, Renewal>>,
}

/// Of a sublease. A suspended tenant's calls go on when none starts any more.
#[derive(Default)]
struct Ends {
    starts: Instant,
    runs: Instant,
}

struct Renewal {
    epoch: SubleaseEpoch,
    known: Generation,
    came: Instant,
}

/// A change that this replica has applied, and may not confirm yet.
struct Holdup {
    group: GroupId,
    /// The last entry before the change.
    index: u64,
    generation: Generation,
    /// The subleases that were given before it.
    stale: BTreeMap<SubleaseEpoch, Instant>,
}

impl Sublessor {
    pub fn new(now: Instant) -> Sublessor {
        Sublessor {
            inherited_until: now + max_elapsed(SUBLEASE),
            services: BTreeMap::new(),
            count: 0,
            lingering: BTreeMap::new(),
            holdups: Vec::new(),
            listings: BTreeMap::new(),
            awaiting: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// Those whose subleases may still run.
    pub fn services(&self) -> impl Iterator<Item = &ServiceId> {
        self.services.keys()
    }

    pub fn listings(&self) -> impl Iterator<Item = Digest> {
        self.listings.keys().copied()
    }

    pub fn keep_listings(&mut self, listings: BTreeSet<Digest>, now: Instant) {
        let room = SUBLEASES_MAX.saturating_sub(self.listings.len());
        self.listings.extend(listings.into_iter().take(room).map(|it| (it, now + 2 * SUBLEASE)));
    }

    /// The last entry of `group` that this replica may confirm.
    pub fn ceiling(&self, group: GroupId, now: Instant) -> u64 {
        let holdups = self.holdups.iter().filter(|holdup| holdup.group == group);
        let ceiling = holdups.map(|holdup| holdup.index).min().unwrap_or(u64::MAX);
        if now < self.inherited_until { 0 } else { ceiling }
    }

    /// `record` reflects every entry applied so far, and the route lease runs until `lease_ends`.
    pub fn grant(
        &mut self,
        service: ServiceId,
        epoch: SubleaseEpoch,
        known: Generation,
        record: &Arc<Route>,
        lease_ends: Instant,
        io: &mut Io,
    ) {
        let until = lease_ends.min(io.now + SUBLEASE);
        if let Some(ends) = self.extend(&service, epoch, until) {
            ends.starts = ends.starts.max(until);
            io.peers.clock.share_lease(until);
            send_grant(&service, epoch, known, record, until, io);
        }
    }

    /// Lets the calls in flight go on, and none start.
    pub fn prolong(
        &mut self,
        service: &ServiceId,
        epoch: SubleaseEpoch,
        lease_ends: Instant,
        io: &mut Io,
    ) {
        let until = lease_ends.min(io.now + SUBLEASE);
        if self.extend(service, epoch, until).is_some() {
            io.peers.clock.share_lease(until);
            let until = io.peers.translate(epoch.node, until, io.now);
            epoch.tell(service, SubleaseMessage::Prolong { until }, io);
        }
    }

    /// Notes that calls may run `until` then, unless the table is full.
    fn extend(
        &mut self,
        service: &ServiceId,
        epoch: SubleaseEpoch,
        until: Instant,
    ) -> Option<&mut Ends> {
        let renewed = self.services.get(service).is_some_and(|epochs| epochs.contains_key(&epoch));
        (renewed || self.count < SUBLEASES_MAX).then_some(())?;
        self.count += usize::from(!renewed);
        let ends = self.services.entry(service.clone()).or_default().entry(epoch).or_default();
        ends.runs = ends.runs.max(until);
        Some(ends)
    }

    pub fn await_route(
        &mut self,
        service: ServiceId,
        epoch: SubleaseEpoch,
        known: Generation,
        came: Instant,
    ) {
        self.awaiting
            .entry(service)
            .or_default()
            .insert(epoch.node, Renewal { epoch, known, came });
    }

    pub fn take_awaiting(
        &mut self,
        service: &ServiceId,
    ) -> impl Iterator<Item = (SubleaseEpoch, Generation)> + use<> {
        self.awaiting
            .remove(service)
            .unwrap_or_default()
            .into_values()
            .map(|it| (it.epoch, it.known))
    }

    /// The entry at `index` made `record`.
    pub fn route_changed(
        &mut self,
        group: GroupId,
        index: u64,
        service: &ServiceId,
        record: &Arc<Route>,
        io: &mut Io,
    ) {
        let Some(epochs) = self.services.get(service) else { return };
        let starting = epochs.iter().map(|(epoch, ends)| (*epoch, ends.starts));
        let stale: BTreeMap<_, _> = starting.collect();
        for (epoch, until) in &stale {
            send_grant(service, *epoch, Generation(0), record, *until, io);
        }
        self.holdups.push(Holdup { group, index: index - 1, generation: record.generation, stale });
    }

    /// A snapshot may have changed any route after `index`, so only time ends the subleases.
    pub fn state_replaced(&mut self, group: GroupId, index: u64) {
        self.outwait(group, index, |_| true);
    }

    /// The entry at `index` has suspended or deleted the tenant, so none of its subleases is renewed.
    pub fn tenant_suspended(&mut self, group: GroupId, index: u64, tenant: &Name) {
        self.outwait(group, index - 1, |service| service.tenant == *tenant);
    }

    pub fn let_linger(&mut self, node: NodeId, group: GroupId, io: &mut Io) {
        let is_replica = io.config.map.replicas(group).contains(&node);
        if let Some(incarnation) = io.peers.incarnation(node).filter(|_| !is_replica) {
            // No sublease has that number, so only time ends it.
            let epoch = SubleaseEpoch { node, incarnation, number: u64::MAX };
            let until = io.now + max_elapsed(LEASE);
            self.lingering.insert((group, epoch), until);
            io.peers.clock.share_lease(until);
        }
    }

    /// The entry at `index` has deleted a tenant, of which the leases that linger so far know nothing.
    pub fn tenant_deleted(&mut self, group: GroupId, index: u64) {
        let own = self.lingering.iter().filter(|((shard, _), _)| *shard == group);
        let stale: BTreeMap<_, _> = own.map(|((_, epoch), ends)| (*epoch, *ends)).collect();
        if !stale.is_empty() {
            let generation = Generation(u64::MAX);
            self.holdups.push(Holdup { group, index: index - 1, generation, stale });
        }
    }

    fn outwait(&mut self, group: GroupId, index: u64, is_stale: impl Fn(&ServiceId) -> bool) {
        let stale = self.services.iter().filter(|(service, _)| is_stale(service));
        let stale =
            stale.flat_map(|(_, epochs)| epochs).map(|(epoch, ends)| (*epoch, ends.runs)).collect();
        self.holdups.push(Holdup { group, index, generation: Generation(u64::MAX), stale });
        self.holdups.retain(|holdup| !holdup.stale.is_empty());
    }

    /// The sublease holder starts nothing below `floor` any more. Returns whether that ended a holdup.
    pub fn confirm(&mut self, epoch: SubleaseEpoch, floor: Generation) -> bool {
        let before = self.holdups.len();
        self.holdups.retain_mut(|holdup| {
            if holdup.generation <= floor {
                holdup.stale.remove(&epoch);
            }
            !holdup.stale.is_empty()
        });
        self.holdups.len() < before
    }

    /// The sublease holder starts nothing at all in this epoch any more. Returns whether that ended a holdup.
    pub fn end(&mut self, service: &ServiceId, epoch: SubleaseEpoch) -> bool {
        let ended = self.services.get_mut(service).and_then(|epochs| epochs.remove(&epoch));
        self.count -= usize::from(ended.is_some());
        self.confirm(epoch, Generation(u64::MAX))
    }

    /// Its own table may end them too soon, so it waits as after a start.
    pub fn outwait_all(&mut self, now: Instant) {
        self.inherited_until = now + max_elapsed(SUBLEASE);
    }

    pub fn tick(&mut self, io: &mut Io) {
        let now = io.now;
        let expire = |epochs: &mut BTreeMap<SubleaseEpoch, Instant>| {
            epochs.retain(|_, ends| now < *ends);
            !epochs.is_empty()
        };
        self.awaiting.retain(|_, renewals| renewals.values().any(|it| now - it.came < SUBLEASE));
        self.lingering.retain(|_, ends| now < *ends);
        self.listings.retain(|_, until| now < *until);
        self.services.retain(|_, epochs| {
            epochs.retain(|_, ends| now < ends.runs);
            !epochs.is_empty()
        });
        self.count = self.services.values().map(BTreeMap::len).sum();
        for holdup in self.holdups.extract_if(.., |holdup| !expire(&mut holdup.stale)) {
            io.note(Note::OutpostOutlived, holdup.group);
        }
    }
}

fn send_grant(
    service: &ServiceId,
    epoch: SubleaseEpoch,
    known: Generation,
    record: &Arc<Route>,
    ends: Instant,
    io: &mut Io,
) {
    let grant = SubleaseMessage::Grant {
        generation: record.generation,
        record: (known < record.generation).then(|| record.clone()),
        until: io.peers.translate(epoch.node, ends, io.now),
    };
    epoch.tell(service, grant, io);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_incarnation_confirms_nothing_while_subleases_of_the_last_may_run() {
        let (sublessor, group) = (Sublessor::new(Instant(0)), GroupId(1));
        assert_eq!(sublessor.ceiling(group, Instant(0) + SUBLEASE), 0);
        assert_eq!(sublessor.ceiling(group, Instant(0) + max_elapsed(SUBLEASE)), u64::MAX);
    }
}
