//! The counts of one node's calls in the last hour, in memory and within one bound.
//!
//! The node's totals are whole from its start, or from when its clock was last set. Tenants and services
//! share the room. Whichever loses counts remembers up to when, so no sum passes for whole that is not.
//! A service with no call for an hour has no entry.

mod reading;
mod series;
mod service;
mod sharing;
mod tenant;
#[cfg(test)]
mod tests;
mod top;

use std::ops::RangeInclusive;
use std::time::Duration;

use torpor_logs::Entry;
use torpor_model::activity::{KEPT_SECONDS, SLOT_SECONDS, STEP_SECONDS_MAX};
use torpor_model::{Generation, Instant, MachineTime, Name, ServiceId};

use self::series::{MINUTE, Place, Series};
use self::sharing::fit;
use self::tenant::{TENANT_BYTES, Tenant};
use super::{Batch, Record};
use crate::telemetry::stored::entry_of_record;
use crate::timed::NameTable;

/// The oldest step that can be asked for began up to this long before the last hour did.
const SLACK_SECONDS: u64 = STEP_SECONDS_MAX + SLOT_SECONDS;
/// For this long a service's counts are kept by the slot, and then by the minute.
const FINE_SECONDS: u64 = 300;
/// By this long after its end, every driver has collected a slot's calls.
const SETTLING: Duration = Duration::from_secs(1);
/// Names that may be invented share this part of the room, and as much is kept free for new calls.
const SPARE_PARTS: usize = 8;
/// No tenant is cut down to less than this part.
const LEVEL_PARTS_MAX: usize = 128;
/// Beyond this the two oldest spans of doubt become one.
const DOUBTS_MAX: usize = 64;

pub struct History {
    node: Name,
    started: Instant,
    bytes_max: usize,
    /// As of the last sweep, and what may have been added since.
    bytes: usize,
    swept: Instant,
    all: Series<()>,
    tenants: NameTable<Name, Tenant>,
    /// Since the Unix epoch: when the node started, by the last reading of its clock.
    started_unix: Option<Duration>,
    /// Earlier calls may be missing, or lie in other slots.
    whole_from: Duration,
    /// The same in seconds for tenants that have no entry, and for their services.
    absent_whole_from: (u64, u64),
    /// And for every tenant, as a batch had no room.
    uncrowded_from: u64,
    /// When the machine's clock may have been behind.
    doubts: Vec<RangeInclusive<MachineTime>>,
}

/// One moment on both of a machine's clocks.
#[derive(Clone, Copy)]
pub struct Clock {
    pub now: Instant,
    pub unix: Duration,
}

impl Clock {
    pub fn unix_at(self, earlier: Instant) -> Duration {
        self.unix.saturating_sub(self.now - earlier)
    }
}

fn slot_of(unix: Duration) -> u64 {
    unix.as_secs() / SLOT_SECONDS * SLOT_SECONDS
}

/// The end of the last slot that has settled.
pub(super) fn settled_seconds(unix: Duration) -> u64 {
    slot_of(unix.saturating_sub(SETTLING))
}

impl History {
    pub fn new(node: Name, started: Instant, bytes_max: usize) -> History {
        History {
            node,
            started,
            bytes_max,
            bytes: 0,
            swept: started,
            all: Series::new(0),
            tenants: NameTable::default(),
            started_unix: None,
            whole_from: Duration::ZERO,
            absent_whole_from: (0, 0),
            uncrowded_from: 0,
            doubts: Vec::new(),
        }
    }

    /// A batch counts toward the slot in which it was opened. So add each at the end of every slot, even if it is empty.
    /// Returns its records, for the stored log.
    pub fn add(&mut self, batch: Batch, clock: Clock) -> Vec<(ServiceId, Entry)> {
        let mut entries = Vec::new();
        self.follow(clock);
        if let Batch { rows, nameless: mut all, crowded_out, opened: Some(opened), .. } = batch {
            let start = slot_of(clock.unix_at(opened));
            if crowded_out.calls > 0 {
                self.uncrowded_from = slot_of(clock.unix) + SLOT_SECONDS;
            }
            all.add(&crowded_out);
            for ((id, kind, _), row) in rows {
                all.add(&row.tally);
                let tenant = self.tenants.entry(id.tenant.clone()).or_insert_with(|| {
                    self.bytes += TENANT_BYTES;
                    Tenant::new(self.absent_whole_from.0, self.absent_whole_from.1)
                });
                let (bytes, owner) = tenant.add((&id.service, kind), &row, start, clock.now);
                self.bytes += bytes;
                let Some(owner) = owner else { continue };
                let own = row.records.iter().filter(|it| !self.may_be_foreign(it));
                entries.extend(
                    own.map(|it| (id.clone(), entry_of_record(it, owner, &self.node, clock))),
                );
            }
            self.all.add(Place { start, owner: Generation(0), key: () }, &all);
        }
        if (clock.now - self.swept).as_secs() >= MINUTE {
            self.expire(clock);
            self.make_room();
        } else if self.bytes > self.bytes_max {
            self.make_room();
        }
        entries
    }

    /// The tenant that had the generations `up_to` this is deleted. Add all batches first.
    pub fn forget(&mut self, tenant: &Name, up_to: Generation) {
        if let Some(tenant) = self.tenants.get_mut(tenant).filter(|_| up_to > Generation(0)) {
            tenant.forget(up_to);
        }
    }

    /// See [`Effect::ClockDoubted`](crate::event::Effect::ClockDoubted).
    pub fn doubt(&mut self, span: RangeInclusive<MachineTime>) {
        if self.doubts.len() == DOUBTS_MAX {
            let oldest = self.doubts.remove(0);
            self.doubts[0] = *oldest.start()..=*self.doubts[0].end();
        }
        self.doubts.push(span);
    }

    /// Whether the call may have been meant for another tenant, who had taken over its domain.
    fn may_be_foreign(&self, record: &Record) -> bool {
        record.is_guessed()
            && self.doubts.iter().any(|span| span.contains(&MachineTime(record.begun.arrived)))
    }

    fn follow(&mut self, clock: Clock) {
        let started = clock.unix_at(self.started);
        match self.started_unix.replace(started) {
            None => self.whole_from = started,
            Some(before) if before.abs_diff(started).as_secs() >= SLOT_SECONDS => {
                self.whole_from = clock.unix;
                self.expire(clock);
            }
            Some(_) => {}
        }
    }

    fn expire(&mut self, clock: Clock) {
        let seconds = clock.unix.as_secs();
        // Later slots are from before the wall clock was set back.
        let kept = seconds.saturating_sub(KEPT_SECONDS + SLACK_SECONDS)..=seconds;
        let called_from = clock.now - Duration::from_secs(KEPT_SECONDS + SLACK_SECONDS);
        self.all.retain(|place| kept.contains(&place.start));
        self.tenants
            .retain(|_, it| it.expire(&kept, seconds.saturating_sub(FINE_SECONDS), called_from));
        self.tenants.shrink_to(2 * self.tenants.len());
        self.swept = clock.now;
    }

    fn make_room(&mut self) {
        let (spare, level_min) = (self.bytes_max / SPARE_PARTS, self.bytes_max / LEVEL_PARTS_MAX);
        let (own, services) = &mut self.absent_whole_from;
        let mut evicted = |tenant: &Tenant| {
            (*own, *services) =
                (tenant.counts.end().max(*own), tenant.services_end().max(*services));
        };
        let unproven =
            fit(&mut self.tenants, |it| !it.is_proven(), (spare, level_min), &mut evicted);
        let room = self.bytes_max - spare - unproven;
        self.bytes =
            unproven + fit(&mut self.tenants, Tenant::is_proven, (room, level_min), evicted);
    }
}
