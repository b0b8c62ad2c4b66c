//! Counts the forwarded calls that are young and have no result, by when they left.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_model::Instant;

#[derive(Default)]
pub(super) struct UnderWay {
    /// In order, and at most one for each turn of the core.
    batches: VecDeque<(Instant, usize)>,
    len: usize,
}

impl UnderWay {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn add(&mut self, now: Instant) {
        self.len += 1;
        match self.batches.back_mut() {
            Some((sent, calls)) if *sent == now => *calls += 1,
            _ => self.batches.push_back((now, 1)),
        }
    }

    pub fn remove(&mut self, sent: Instant) {
        if let Ok(index) = self.batches.binary_search_by_key(&sent, |it| it.0)
            && let (_, calls @ 1..) = &mut self.batches[index]
        {
            (*calls, self.len) = (*calls - 1, self.len - 1);
        }
    }

    pub fn forget_older(&mut self, age: Duration, now: Instant) {
        while let Some((_, calls)) = self.batches.pop_front_if(|it| it.1 == 0 || now - it.0 > age) {
            self.len -= calls;
        }
    }
}
