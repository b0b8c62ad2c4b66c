//! One tenant's part of a node's history.
//!
//! A name can be deleted and given out again, and a node can miss word of that. So all that is kept has an
//! *owner*, a generation, and each read brings the floor above which the present owner's begin. A call that
//! ended with no generation takes the newest that this node had seen for the name when the call arrived.

use std::ops::RangeInclusive;

use torpor_model::{Code, Generation, Instant, Name};

use super::series::{Place, Series};
use super::service::{SERVICE_BYTES, Service};
use super::sharing::{Sharer, fit};
use crate::telemetry::calls::batch::Row;
use crate::telemetry::calls::record::Kind;
use crate::timed::NameTable;

/// Its place in a table that is half empty, and the smallest table of services.
pub(super) const TENANT_BYTES: usize = 2 * size_of::<(Name, Tenant)>() + SERVICE_BYTES;
/// A step of each series, with its marks.
const STEPS_BYTES: usize = 400;
/// Five minutes of two statuses.
const SERVICE_LEVEL_MIN: usize = 64 << 10;

pub(super) struct Tenant {
    /// The sum of its services' counts, and of calls to services that it lacks.
    pub counts: Series<()>,
    pub services: NameTable<Name, Service>,
    /// For services that have no entry.
    pub services_whole_from: u64,
    /// With a time by which it existed.
    newest: (Generation, Instant),
    last_called: Instant,
}

impl Tenant {
    pub fn new(whole_from: u64, services_whole_from: u64) -> Tenant {
        let (services, newest, last_called) = Default::default();
        Tenant {
            counts: Series::new(whole_from),
            services,
            services_whole_from,
            newest,
            last_called,
        }
    }

    /// Otherwise a client may have invented its name.
    pub fn is_proven(&self) -> bool {
        self.newest.0 > Generation(0)
    }

    /// Returns about how many bytes that has added at most, and the row's owner unless its service does not exist.
    pub fn add(
        &mut self,
        (name, kind): (&Name, Kind),
        row: &Row,
        start: u64,
        now: Instant,
    ) -> (usize, Option<Generation>) {
        let (newest, since) = self.newest;
        let owner = kind.generation.unwrap_or(if row.first_arrival >= since {
            newest
        } else {
            Generation(0)
        });
        if owner > newest {
            self.newest = (owner, row.records.back().map_or(now, |it| it.ended()));
        }
        self.last_called = now;
        let mut bytes = STEPS_BYTES + self.counts.add(Place { start, owner, key: () }, &row.tally);
        let is_new = !self.services.contains_key(name);
        if is_new && kind.generation.is_none() && kind.code == Some(Code::ServiceNotFound) {
            return (bytes, None);
        }
        let service = self
            .services
            .entry(name.clone())
            .or_insert_with(|| Service::new(self.services_whole_from));
        service.last_called = now;
        bytes += service.counts.add(Place { start, owner, key: kind }, &row.tally);
        (usize::from(is_new) * SERVICE_BYTES + bytes + row.tally.heap_bytes(), Some(owner))
    }

    /// No service of it has a call from then on.
    pub fn services_end(&self) -> u64 {
        self.services.values().map(|it| it.counts.end()).fold(self.services_whole_from, u64::max)
    }

    /// Returns whether anything is left.
    pub fn expire(
        &mut self,
        kept: &RangeInclusive<u64>,
        fine_from: u64,
        called_from: Instant,
    ) -> bool {
        self.counts.retain(|place| kept.contains(&place.start));
        self.services.retain(|_, service| {
            service.counts.coarsen(fine_from);
            service.expire(kept, called_from)
        });
        self.services.shrink_to(2 * self.services.len());
        self.last_called > called_from
    }

    pub fn forget(&mut self, up_to: Generation) {
        self.counts.retain(|place| place.owner > up_to);
        self.services.retain(|_, service| service.forget(up_to));
    }
}

impl Sharer for Tenant {
    fn bytes(&self) -> usize {
        TENANT_BYTES
            + self.counts.bytes()
            + self.services.values().map(Sharer::bytes).sum::<usize>()
    }

    fn last_called(&self) -> Instant {
        self.last_called
    }

    fn shrink(&mut self, bytes_max: usize) {
        let room = bytes_max.saturating_sub(TENANT_BYTES);
        self.counts.shrink(room / 3);
        let bounds = (room - self.counts.bytes(), SERVICE_LEVEL_MIN.min(room / 3));
        let whole_from = &mut self.services_whole_from;
        fit(
            &mut self.services,
            |_| true,
            bounds,
            |it| *whole_from = it.counts.end().max(*whole_from),
        );
    }
}
