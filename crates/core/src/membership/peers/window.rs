//! How many dispatches may be on their way to one holder of a large cluster.
//!
//! A holder pays for a packet before it can refuse it, and its leases wait in the same queue. So all entries
//! together must never have sent it more than it reads in a moment, although none knows of the others. Each
//! starts with its share of that, takes more only while answers are prompt, and pauses after a late one.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_model::Instant;

use crate::config::{LEASE, TICK};

/// For all entries together. A small machine takes half a second for them.
const UNREAD_CALLS: usize = 1000;
const SHARE_MIN: usize = 2;
/// An answer is late by what it takes beyond this and twice the usual transit.
const PROMPT: Duration = Duration::from_millis(25);
/// A longer transit is usual only for a pair that has never had a short one.
const USUAL_MAX: Duration = Duration::from_millis(75);
/// The pause is the lateness, times one for so many peers. All entries together then send
/// that many calls in the time by which the holder is late.
const PEERS_PER_PAUSE: u32 = 64;
/// What was learnt is forgotten after so long with no answer.
const MEMORY: Duration = LEASE.saturating_mul(2);

/// What a node knows of its cluster as a whole.
#[derive(Clone, Copy)]
pub(super) struct Crowd {
    pub peers: usize,
    pub usual_transit: Duration,
}

#[derive(Default)]
pub(super) struct Window {
    /// When each dispatch left that the holder has yet to echo. The size bounds it, and so do the firings.
    unread: VecDeque<Instant>,
    /// Counts in place of the share until then.
    size: (usize, Instant),
    paused_until: Instant,
    quickest: Option<Duration>,
}

impl Crowd {
    fn share(self) -> usize {
        (UNREAD_CALLS / self.peers).max(SHARE_MIN)
    }
}

impl Window {
    fn size(&self, crowd: Crowd, now: Instant) -> usize {
        if now < self.size.1 { self.size.0 } else { crowd.share() }
    }

    fn is_full(&self, crowd: Crowd, now: Instant) -> bool {
        self.unread.len() >= self.size(crowd, now)
    }

    pub fn has_shrunk(&self, crowd: Crowd, now: Instant) -> bool {
        self.size(crowd, now) < crowd.share()
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        now < self.paused_until
    }

    pub fn may_be_behind(&self, now: Instant) -> bool {
        self.is_paused(now) || self.unread.front().is_some_and(|it| now - *it > TICK)
    }

    pub fn has_room(&self, crowd: Crowd, now: Instant) -> bool {
        !self.is_paused(now) && !self.is_full(crowd, now)
    }

    /// Whether the holder may have read all, and says nothing only because the calls are long.
    pub fn is_worth_a_hail(&self, crowd: Crowd, now: Instant) -> bool {
        let is_quiet = self.unread.front().is_some_and(|it| now - *it > PROMPT);
        is_quiet && self.is_full(crowd, now) && !self.has_shrunk(crowd, now)
    }

    pub fn send(&mut self, now: Instant) {
        self.unread.push_back(now);
    }

    /// Takes any envelope's echo, and its `transit` if it is an answer.
    pub fn hear(&mut self, echoed: Instant, transit: Option<Duration>, crowd: Crowd, now: Instant) {
        let (size, unread) = (self.size(crowd, now), self.unread.len());
        let read = self.unread.partition_point(|it| *it <= echoed);
        self.unread.drain(..read);
        let Some(transit) = transit else { return };
        let quickest = *self.quickest.insert(self.quickest.map_or(transit, |it| it.min(transit)));
        let usual = crowd.usual_transit.min(USUAL_MAX.max(quickest));
        let lateness = transit.saturating_sub(PROMPT + (2 * usual).max(quickest));
        let size = match lateness.is_zero() {
            true if 2 * unread > size => size + read,
            true => size + usize::from(size < crowd.share()),
            false => size.div_ceil(2),
        };
        // One late answer may be the first of a network that has become slower for all.
        if size == 1 && self.has_shrunk(crowd, now) {
            self.paused_until = now + (lateness * crowd.peers as u32 / PEERS_PER_PAUSE).min(LEASE);
        }
        self.size = (size, now + MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWD: Crowd = Crowd { peers: 400, usual_transit: Duration::from_millis(2) };

    /// Fills the window, and has all answered after `transit_ms`. Returns how many calls that were.
    fn round(window: &mut Window, now: &mut Instant, transit_ms: u64) -> usize {
        let (sent, transit) = (*now, Duration::from_millis(transit_ms));
        while window.has_room(CROWD, sent) {
            window.send(sent);
        }
        let calls = window.unread.len();
        *now = sent + transit;
        (0..calls).for_each(|_| window.hear(sent, Some(transit), CROWD, *now));
        calls
    }

    #[test]
    fn it_doubles_while_answers_are_prompt_and_closes_for_a_while_when_they_are_late() {
        let (mut window, mut now) = (Window::default(), Instant(1));
        let calls = [2, 2, 2, 200, 2].map(|ms| round(&mut window, &mut now, ms));
        assert_eq!(calls, [2, 4, 8, 16, 0]);
        now = now + LEASE;
        assert_eq!([2, 2].map(|ms| round(&mut window, &mut now, ms)), [1, 2]);
    }

    #[test]
    fn a_holder_that_has_always_been_far_is_not_late() {
        let (mut window, mut now) = (Window::default(), Instant(1));
        assert_eq!([300; 3].map(|ms| round(&mut window, &mut now, ms)), [2, 4, 8]);
    }
}
