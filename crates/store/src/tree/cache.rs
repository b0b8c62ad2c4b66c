//! The bound on the summaries in memory. Each lies in its segment, where readers find it without
//! coming here. When there are too many, those go that were not used since the hand last passed.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use super::Segment;
use crate::disk::lock;

/// More than one, so that the places of segments that are gone cannot pile up.
const VISITS_MIN: usize = 2;

pub(crate) struct SummaryCache {
    bytes_max: usize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    ring: VecDeque<(Weak<Segment>, usize)>,
    bytes: usize,
}

impl SummaryCache {
    pub fn new(bytes_max: usize) -> SummaryCache {
        SummaryCache { bytes_max, held: Mutex::default() }
    }

    pub fn is_half_full(&self) -> bool {
        lock(&self.held).bytes >= self.bytes_max / 2
    }

    /// Counts the summary that `segment` has just loaded.
    pub fn add(&self, segment: &Arc<Segment>, bytes: usize) {
        let held = &mut *lock(&self.held);
        held.ring.push_back((Arc::downgrade(segment), bytes));
        held.bytes += bytes;
        let mut visits = 0;
        while (visits < VISITS_MIN || held.bytes > self.bytes_max)
            && let Some((segment, bytes)) = held.ring.pop_front()
        {
            visits += 1;
            let fits = held.bytes <= self.bytes_max;
            match segment.upgrade().is_some_and(|segment| fits || segment.spare_summary()) {
                true => held.ring.push_back((segment, bytes)),
                false => held.bytes -= bytes,
            }
        }
    }
}
