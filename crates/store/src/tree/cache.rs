//! The bound on the summaries in memory. Each lies in its segment, where readers find it without
//! coming here. When there are too many, those go that were not used since the hand last passed.
//!
//! A run may also *pin* the filters that lookups ask, within the same bound.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use super::Segment;
use crate::disk::lock;

/// More than one, so that the places of segments that are gone cannot pile up.
const VISITS_MIN: usize = 2;

pub(crate) struct SummaryCache {
    bytes_max: usize,
    pinned_bytes: AtomicUsize,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    ring: VecDeque<(Weak<Segment>, usize)>,
    bytes: usize,
}

impl SummaryCache {
    pub fn new(bytes_max: usize) -> SummaryCache {
        SummaryCache { bytes_max, pinned_bytes: AtomicUsize::new(0), held: Mutex::default() }
    }

    /// Returns whether there is room for it. A third is always left to the summaries.
    pub fn pin(&self, bytes: usize) -> bool {
        let add = |pinned| Some(pinned + bytes).filter(|sum| *sum <= self.bytes_max / 3 * 2);
        self.pinned_bytes.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    pub fn unpin(&self, bytes: usize) {
        self.pinned_bytes.fetch_sub(bytes, Relaxed);
    }

    pub fn is_half_full(&self) -> bool {
        lock(&self.held).bytes >= self.bytes_max / 2
    }

    /// Counts the summary that `segment` has just loaded.
    pub fn add(&self, segment: &Arc<Segment>, bytes: usize) {
        let held = &mut *lock(&self.held);
        held.ring.push_back((Arc::downgrade(segment), bytes));
        held.bytes += bytes;
        let (mut visits, bytes_max) = (0, self.bytes_max - self.pinned_bytes.load(Relaxed));
        while (visits < VISITS_MIN || held.bytes > bytes_max)
            && let Some((segment, bytes)) = held.ring.pop_front()
        {
            visits += 1;
            let fits = held.bytes <= bytes_max;
            match segment.upgrade().is_some_and(|segment| fits || segment.spare_summary()) {
                true => held.ring.push_back((segment, bytes)),
                false => held.bytes -= bytes,
            }
        }
    }
}
