//! The routes that are being read, and whether one more read would only wait too long.
//!
//! However many calls wait for a service, it is read once. A read cannot be called off, so one that
//! outlasts its calls is wasted, and makes the next outlast theirs. While reads are behind, new ones
//! are therefore refused, but for those of tenants that have few: tenants take turns at the disk.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::Tally;
use torpor_model::{Instant, ServiceId};
use torpor_state::Query;
use torpor_state::disk::{Read, ReadId};
use torpor_state::map::{GroupId, Hash};

use crate::call::CallId;
use crate::io::{Io, Reader};

/// Reads or commits are behind when one takes this long with this many calls waiting. Either alone
/// may be only a slow disk, or a burst that one batch will take.
pub(crate) const BEHIND_WAIT: Duration = Duration::from_millis(50);
pub(crate) const BEHIND_CALLS: usize = 256;
/// After this long, a slow read says nothing about the next.
const ANSWER_MEMORY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(in crate::call) struct Lookups {
    /// With the hash first, a search compares names only once.
    open: BTreeMap<(Hash, ServiceId), Lookup>,
    tally: Tally,
    /// When a slow read last ended.
    slow_at: Option<Instant>,
}

pub(in crate::call) struct Lookup {
    pub read: ReadId,
    pub calls: Vec<CallId>,
    since: Instant,
}

fn key(service: &ServiceId) -> (Hash, ServiceId) {
    (Hash::of_service(service), service.clone())
}

fn read_route((hash, service): &(Hash, ServiceId), io: &mut Io) -> ReadId {
    let query = Query::Route { service: service.clone() };
    let group = io.config.map.shard_of(*hash);
    io.read(Read::Query { group, query }, Reader::Route(service.clone()))
}

impl Lookups {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn get(&mut self, service: &ServiceId) -> Option<&mut Lookup> {
        self.open.get_mut(&key(service))
    }

    /// The service's lookup, which begins now if there is room for it.
    pub fn join(&mut self, service: &ServiceId, io: &mut Io) -> Option<&mut Lookup> {
        let key = key(service);
        if !self.open.contains_key(&key) {
            let is_behind = self.len() >= BEHIND_CALLS
                && self.slow_at.is_some_and(|at| io.now - at < ANSWER_MEMORY);
            // Among very many tenants, even the first read of each waits for all the others.
            let is_modest =
                || !self.tally.holds_much(&service.tenant) && self.tally.tenants() < BEHIND_CALLS;
            if !self.tally.has_room(&service.tenant, io.config.bounds.calls)
                || (is_behind && !is_modest())
            {
                return None;
            }
            self.tally.add(&service.tenant);
        }
        let begin =
            |key: &_| Lookup { read: read_route(key, io), calls: Vec::new(), since: io.now };
        Some(self.open.entry(key).or_insert_with_key(begin))
    }

    /// Returns the calls that waited.
    pub fn end(&mut self, service: &ServiceId, now: Instant) -> Vec<CallId> {
        let Some(lookup) = self.open.remove(&key(service)) else { return Vec::new() };
        self.tally.remove(&service.tenant);
        if now - lookup.since > BEHIND_WAIT {
            self.slow_at = Some(now);
        }
        lookup.calls
    }

    /// Begins anew the reads that may be `outdated`, by their shards and their services.
    pub fn read_again(&mut self, outdated: impl Fn(GroupId, &ServiceId) -> bool, io: &mut Io) {
        for (key, lookup) in &mut self.open {
            if outdated(io.config.map.shard_of(key.0), &key.1) {
                lookup.read = read_route(key, io);
            }
        }
    }
}
