//! Which of a shard's services with jobs a leader has in memory, and where in the index the others lie.
//!
//! Tenants share the room. The index is read on past a tenant that has its share, so that it holds up nobody else.
//! Its services are read again, by a cursor of its own, once it has room.

use std::collections::BTreeMap;

use torpor_fair::{Tally, may_take};
use torpor_model::{Name, ServiceId};
use torpor_state::jobs::{IndexPage, IndexPlace};

const SERVICES_MAX: usize = 65_536;

#[derive(Default)]
pub(super) struct Index {
    /// The services in memory.
    known: Tally,
    /// None if the index has no service beyond those, and those that were passed over.
    unread: Option<IndexPlace>,
    /// For each tenant, a place before all its services that were passed over.
    passed: BTreeMap<Name, IndexPlace>,
    reading: Option<Reading>,
}

#[derive(Clone)]
struct Reading {
    from: IndexPlace,
    until_ms: u64,
    /// If it goes back for this tenant.
    tenant: Option<Name>,
}

impl Index {
    pub fn has_unknown(&self) -> bool {
        self.unread.is_some() || !self.passed.is_empty() || self.reading.is_some()
    }

    /// While a page is being read: the time up to which it goes.
    pub fn reading_until_ms(&self) -> Option<u64> {
        self.reading.as_ref().map(|it| it.until_ms)
    }

    pub fn note_unread(&mut self, place: IndexPlace) {
        self.unread = self.unread.take().into_iter().chain([place]).min();
    }

    fn free(&self) -> usize {
        SERVICES_MAX - self.known.total()
    }

    fn pass(&mut self, tenant: &Name, place: IndexPlace) {
        let first = self.passed.entry(tenant.clone()).or_insert_with(|| place.clone());
        if place < *first {
            *first = place;
        }
    }

    /// Whether a service that is not in memory gets room there. If not, it is looked for again from `place` on.
    pub fn admit(&mut self, service: &ServiceId, place: IndexPlace) -> bool {
        let has_room = may_take(self.known.held(&service.tenant), self.free());
        match has_room {
            true => self.known.add(&service.tenant),
            false => self.pass(&service.tenant, place),
        }
        has_room
    }

    pub fn forget(&mut self, service: &ServiceId) {
        self.known.remove(&service.tenant);
    }

    /// From where to read up to `until_ms` now, if any row that lies before `wanted_ms` could get room.
    pub fn begin_read(&mut self, wanted_ms: u64, until_ms: u64) -> Option<IndexPlace> {
        let free = Some(self.free()).filter(|it| *it > 0 && self.reading.is_none())?;
        let (tenant, from) = match self.unread.take_if(|it| it.unix_ms <= wanted_ms) {
            Some(from) => (None, from),
            None => {
                // Going back passes the services that it has, so that must be worth many new ones.
                let is_due = |tenant: &Name, place: &mut IndexPlace| {
                    place.unix_ms <= wanted_ms && may_take(2 * self.known.held(tenant), free)
                };
                let (tenant, from) = self.passed.extract_if(.., is_due).next()?;
                (Some(tenant), from)
            }
        };
        self.reading = Some(Reading { from: from.clone(), until_ms, tenant });
        Some(from)
    }

    /// The page's services, each with its time and a place that is no later than its own.
    pub fn rows(&mut self, page: IndexPage) -> Vec<(u64, ServiceId, IndexPlace)> {
        let Reading { from, until_ms, tenant } = self.reading.clone().expect("it was asked for");
        match (&tenant, page.next) {
            (Some(tenant), Some(next)) if next.unix_ms <= until_ms => self.pass(tenant, next),
            (_, Some(next)) => self.note_unread(next),
            (_, None) => {}
        }
        let rows = page.services.into_iter();
        let rows = rows.filter(|(_, id)| tenant.as_ref().is_none_or(|it| *it == id.tenant));
        rows.map(|(unix_ms, id)| (unix_ms, id, from.clone().max(IndexPlace::at(unix_ms)))).collect()
    }

    pub fn end_read(&mut self) {
        self.reading = None;
    }
}
