//! One service's counts and records on one node.

use std::ops::RangeInclusive;

use torpor_model::{Generation, Instant, Name};

use super::series::Series;
use super::sharing::Sharer;
use crate::telemetry::calls::record::{CLASS_RECORDS_MAX, CLASSES, Kind, Record};

/// Its place in a table that is half empty.
pub(super) const SERVICE_BYTES: usize = 2 * size_of::<(Name, Service)>();
pub(super) const RECORD_BYTES: usize = size_of::<(Generation, Record)>();

pub(super) struct Service {
    pub counts: Series<Kind>,
    /// Each with its owner, in the order of their batches.
    pub records: Vec<(Generation, Record)>,
    pub last_called: Instant,
    /// The records that have come since they were last thinned.
    fresh: usize,
}

impl Service {
    pub fn new(whole_from: u64) -> Service {
        let (counts, records) = (Series::new(whole_from), Vec::with_capacity(1));
        Service { counts, records, last_called: Instant(0), fresh: 0 }
    }

    pub fn keep(&mut self, owner: Generation, record: Record) {
        self.records.push((owner, record));
        self.fresh += 1;
        if self.fresh >= CLASS_RECORDS_MAX {
            self.thin([CLASS_RECORDS_MAX; CLASSES]);
        }
    }

    /// Keeps so many of each class's latest.
    fn thin(&mut self, room: [usize; CLASSES]) {
        self.fresh = 0;
        let mut left = self.class_sizes();
        self.records.retain(|(_, record)| {
            let class = record.class();
            left[class] -= 1;
            left[class] < room[class]
        });
    }

    fn class_sizes(&self) -> [usize; CLASSES] {
        let mut sizes = [0; CLASSES];
        self.records.iter().for_each(|(_, record)| sizes[record.class()] += 1);
        sizes
    }

    /// Returns whether anything is left.
    pub fn expire(&mut self, kept: &RangeInclusive<u64>, records_from: Instant) -> bool {
        self.counts.retain(|place| kept.contains(&place.start));
        self.records.retain(|(_, record)| record.ended() >= records_from);
        self.records.shrink_to(2 * self.records.len());
        self.last_called > records_from
    }

    /// The same.
    pub fn forget(&mut self, up_to: Generation) -> bool {
        self.counts.retain(|place| place.owner > up_to);
        self.records.retain(|(owner, _)| *owner > up_to);
        !self.counts.is_empty() || !self.records.is_empty()
    }

    fn record_bytes(&self) -> usize {
        let texts: usize = self.records.iter().map(|(_, record)| record.text_bytes()).sum();
        self.records.capacity() * RECORD_BYTES + texts
    }
}

impl Sharer for Service {
    fn bytes(&self) -> usize {
        SERVICE_BYTES + self.counts.bytes() + self.record_bytes()
    }

    fn last_called(&self) -> Instant {
        self.last_called
    }

    /// Counts may take half. The classes get equal parts of the rest, and the higher ones first.
    fn shrink(&mut self, bytes_max: usize) {
        let room = bytes_max.saturating_sub(SERVICE_BYTES);
        self.counts.shrink(room - self.record_bytes().min(room / 2));
        let text_max = self.records.iter().map(|(_, it)| it.text_bytes()).max().unwrap_or(0);
        let fitting = (room - self.counts.bytes()) / (RECORD_BYTES + text_max);
        let (sizes, mut shares) = (self.class_sizes(), [0; CLASSES]);
        let turns = (0..CLASS_RECORDS_MAX)
            .flat_map(|round| (0..CLASSES).rev().filter(move |class| sizes[*class] > round));
        turns.take(fitting).for_each(|class| shares[class] += 1);
        self.thin(shares);
        self.records.shrink_to_fit();
    }
}
