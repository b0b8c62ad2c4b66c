//! An estimator: whether the way is full, judged while the entry puts no more calls on it than it had there.
//!
//! Clients that wait for answers then leave no pile, and a burst or a longer way leaves one only once. An overload
//! goes on piling calls up, or its queue goes on growing.

use std::time::Duration;

use torpor_model::Instant;

use super::transit::{SURGE_CALLS, Sign, Transit, Transits};
use crate::config::TICK;
use crate::gate::window::QUEUE_TARGET;

/// A flood piles up this many calls in half a tick.
const FLOOD_CALLS: i64 = 64;
/// One tick says little among machines that stall, and a gate that stays open takes what the others give up.
const TICKS_MAX: u32 = 4;

pub(super) enum Finding {
    Undecided,
    Clear,
    /// It is a flood if calls come twice as fast as results.
    Full {
        is_flood: bool,
    },
}

pub(super) struct Trial {
    sign: Sign,
    /// The transit at its start.
    transit: Duration,
    ticks: u32,
    judged_at: Instant,
    counts_from: Instant,
    /// Calls less results since then, and the least transit of those results.
    pile: i64,
    quickest: Option<Duration>,
    results: i64,
    /// The pile when it was last judged.
    earlier_pile: Option<i64>,
}

impl Trial {
    pub fn new(sign: Sign, transit: Duration, now: Instant) -> Trial {
        // A burst is over by half time.
        let counts_from = if let Sign::Flood = sign { now + TICK / 2 } else { now };
        let (ticks, pile, quickest, results, earlier_pile) = Default::default();
        Trial {
            sign,
            transit,
            ticks,
            judged_at: now,
            counts_from,
            pile,
            quickest,
            results,
            earlier_pile,
        }
    }

    pub fn count_calls(&mut self, calls: u32, now: Instant) {
        if now >= self.counts_from {
            self.pile += i64::from(calls);
        }
    }

    pub fn count_result(&mut self, transit: Transit, now: Instant) {
        if now >= self.counts_from {
            let (Transit::Exact(transit) | Transit::AtLeast(transit)) = transit;
            self.quickest = Some(self.quickest.map_or(transit, |it| it.min(transit)));
            (self.pile, self.results) = (self.pile - 1, self.results + 1);
        }
    }

    pub fn judge(&mut self, transits: &Transits, now: Instant) -> Finding {
        if now - self.judged_at < TICK {
            return Finding::Undecided;
        }
        (self.judged_at, self.ticks) = (now, self.ticks + 1);
        let latest = match self.sign {
            // A way that is flooded gives too few results for a round.
            Sign::Flood => transits.latest.max(self.quickest.take().unwrap_or_default()),
            _ => transits.latest,
        };
        let (earlier, surge) = (self.earlier_pile.replace(self.pile), i64::from(SURGE_CALLS));
        let has_pile = transits.is_queued(latest) && 2 * self.pile >= surge;
        let piles_on = earlier.is_some_and(|it| self.pile >= it + surge);
        // The transit of a jittery way does not go on rising.
        let has_risen = latest >= self.transit + QUEUE_TARGET;
        let is_full = match self.sign {
            Sign::StandingQueue => transits.has_grown_from(self.transit),
            Sign::Surge => has_pile && has_risen && self.pile >= surge,
            Sign::Flood => has_pile && has_risen && self.pile >= FLOOD_CALLS,
        };
        match is_full || (has_pile && piles_on) {
            true => Finding::Full { is_flood: self.pile >= self.results },
            false if has_pile && self.ticks < TICKS_MAX => Finding::Undecided,
            false => Finding::Clear,
        }
    }
}
