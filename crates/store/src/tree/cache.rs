//! The bound on the summaries in memory. Each lies in its segment, where readers find it without
//! coming here. When there are too many, those go that were not used since the hand last passed.
//!
//! A summary's filter and index come and go apart. Every new key asks a filter in each run, and few get to an
//! index, which is twice as large.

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
    ring: VecDeque<(Weak<Segment>, Half, usize)>,
    bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) enum Half {
    Filter,
    Index,
}

/// One half, with whether it was used since the hand last passed.
pub(super) struct Slot<T>(Mutex<(Option<T>, bool)>);

impl<T> Slot<T> {
    pub fn empty() -> Slot<T> {
        Slot(Mutex::new((None, false)))
    }

    pub fn read<U>(&self, read: impl FnOnce(&T) -> U) -> Option<U> {
        let (value, used) = &mut *lock(&self.0);
        *used = value.is_some();
        value.as_ref().map(read)
    }

    /// Returns whether it was empty.
    pub fn fill(&self, value: T) -> bool {
        lock(&self.0).0.replace(value).is_none()
    }

    /// Drops the value unless it was used lately, and returns whether it stays.
    pub fn spare(&self) -> bool {
        let (value, used) = &mut *lock(&self.0);
        value.take_if(|_| !std::mem::take(used)).is_none()
    }
}

impl SummaryCache {
    pub fn new(bytes_max: usize) -> SummaryCache {
        SummaryCache { bytes_max, held: Mutex::default() }
    }

    pub fn is_half_full(&self) -> bool {
        lock(&self.held).bytes >= self.bytes_max / 2
    }

    /// Counts the half that `segment` has just loaded.
    pub(super) fn add(&self, segment: &Arc<Segment>, half: Half, bytes: usize) {
        let held = &mut *lock(&self.held);
        held.ring.push_back((Arc::downgrade(segment), half, bytes));
        held.bytes += bytes;
        let mut visits = 0;
        while (visits < VISITS_MIN || held.bytes > self.bytes_max)
            && let Some((segment, half, bytes)) = held.ring.pop_front()
        {
            visits += 1;
            let fits = held.bytes <= self.bytes_max;
            match segment.upgrade().is_some_and(|segment| fits || segment.spare(half)) {
                true => held.ring.push_back((segment, half, bytes)),
                false => held.bytes -= bytes,
            }
        }
    }
}
