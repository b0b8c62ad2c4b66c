//! The calls that one thread has answered since its driver last collected them. This is all that a call pays for.
//!
//! A driver collects a batch once it [is due](Batch::add). If it is slow to, the second half of the room goes
//! to tenants in small parts, and a call that finds none counts only toward its node's totals.

use std::collections::VecDeque;

use indexmap::map::Entry;
use torpor_model::activity::Tally;
use torpor_model::{Generation, Instant, Name, ServiceId};

use super::record::{CLASS_RECORDS_MAX, Kind, Record};
use crate::timed::NameTable;

/// Rows and records together. Each takes about 300 bytes.
const ITEMS_MAX: usize = 8192;
const ITEMS_DUE: usize = ITEMS_MAX / 8;
const LATE_TENANT_ITEMS_MAX: usize = 64;

#[derive(Default)]
pub struct Batch {
    pub(super) rows: NameTable<(ServiceId, Kind, usize), Row>,
    /// Calls that named no service.
    pub(super) nameless: Tally,
    pub(super) crowded_out: Tally,
    /// When its first call ended.
    pub(super) opened: Option<Instant>,
    items: usize,
    late_items: NameTable<Name, usize>,
    keeps_all: bool,
    unrecorded: u64,
}

pub(super) struct Row {
    pub tally: Tally,
    pub first_arrival: Instant,
    /// The latest.
    pub records: VecDeque<Record>,
}

impl Batch {
    /// With `keeps_all` it has a record of each call, and not only those that a node would store.
    pub fn new(keeps_all: bool) -> Batch {
        Batch { keeps_all, ..Batch::default() }
    }

    /// For [`Effect::Ran`](crate::event::Effect::Ran). It has no calls.
    pub fn of_cpu(ran: Vec<((ServiceId, Generation), u64)>, now: Instant) -> Batch {
        let row = |((service, generation), cpu_us)| {
            let kind = Kind { generation: Some(generation), side: None, status: 0, code: None };
            let mut tally = Tally::default();
            tally.cpu_us = cpu_us;
            ((service, kind, 0), Row { tally, first_arrival: now, records: VecDeque::new() })
        };
        Batch { rows: ran.into_iter().map(row).collect(), opened: Some(now), ..Batch::default() }
    }

    /// Returns true once, when the batch becomes due.
    pub fn add(&mut self, service: Option<ServiceId>, record: Record) -> bool {
        self.opened.get_or_insert_with(|| record.ended());
        let Some(service) = service else {
            record.count_in(&mut self.nameless);
            return false;
        };
        let (items_before, has_room) = (self.items, self.take_room(&service.tenant));
        let row = match self.rows.entry((service, record.kind, record.class())) {
            Entry::Occupied(row) => row.into_mut(),
            Entry::Vacant(place) if has_room => {
                self.items += 1;
                let records = VecDeque::with_capacity(1);
                place.insert(Row {
                    tally: Tally::default(),
                    first_arrival: Instant::NEVER,
                    records,
                })
            }
            Entry::Vacant(_) => {
                record.count_in(&mut self.crowded_out);
                self.unrecorded += 1;
                return false;
            }
        };
        record.count_in(&mut row.tally);
        row.first_arrival = row.first_arrival.min(record.begun.arrived);
        if has_room && (self.keeps_all || row.records.len() < CLASS_RECORDS_MAX) {
            self.items += 1;
        } else {
            row.records.pop_front();
            self.unrecorded += 1;
        }
        row.records.push_back(record);
        items_before < ITEMS_DUE && self.items >= ITEMS_DUE
    }

    fn take_room(&mut self, tenant: &Name) -> bool {
        if !(ITEMS_MAX / 2..ITEMS_MAX).contains(&self.items) {
            return self.items < ITEMS_MAX;
        }
        let taken = self.late_items.entry(tenant.clone()).or_default();
        *taken += 2;
        *taken <= LATE_TENANT_ITEMS_MAX
    }

    pub fn records(&self) -> impl Iterator<Item = (&ServiceId, &Record)> {
        let rows = self.rows.iter();
        rows.flat_map(|((service, ..), row)| row.records.iter().map(move |it| (service, it)))
    }

    /// How many calls to services are not among its records.
    pub fn unrecorded(&self) -> u64 {
        self.unrecorded
    }
}
