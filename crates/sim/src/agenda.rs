//! What will happen, in the order of true time. Ties go to whatever was put in first.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use torpor_model::Instant;

struct Entry<T> {
    due: (Instant, u64),
    item: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.due.cmp(&self.due)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.due == other.due
    }
}

impl<T> Eq for Entry<T> {}

pub struct Agenda<T> {
    entries: BinaryHeap<Entry<T>>,
    pushed: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Agenda { entries: BinaryHeap::new(), pushed: 0 }
    }

    pub fn push(&mut self, at: Instant, item: T) {
        self.pushed += 1;
        self.entries.push(Entry { due: (at, self.pushed), item });
    }

    /// The next item, unless it is due after `limit`.
    pub fn pop(&mut self, limit: Instant) -> Option<(Instant, T)> {
        self.entries.peek().filter(|next| next.due.0 <= limit)?;
        self.entries.pop().map(|entry| (entry.due.0, entry.item))
    }
}
