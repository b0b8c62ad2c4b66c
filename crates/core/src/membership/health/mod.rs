//! The one rule for health: a node is *sick* while it serves much worse than a quorum of its mates could.
//!
//! Each node measures its *delay*: what its disk, its processor and its links would add to a request that it leads.
//! Mates tell each other theirs. Only speed rests on the verdict, and never a promise.
//!
//! - A node is compared with others, so where all are slow none is sick.
//! - A node that is spared may only look well. So it stays out for a *probation*, which doubles with each relapse.
//! - A probation ends early once the others cannot do without the node.

mod lateness;
mod syncs;

use std::time::Duration;

use torpor_model::Instant;
use torpor_model::api::Sickness;
use torpor_state::planted::{Bug, Planted};

use self::lateness::{Links, Timer};
use self::syncs::Syncs;

/// A delay is much worse than another if it is this much more than so many times that one.
const WORSE_BY: Duration = Duration::from_millis(10);
const WORSE_TIMES: u32 = 3;
/// A node is sick once it was much worse in so many more ticks than it was not.
const SUSPECT_TICKS: u32 = 10;
const PROBATION_TICKS: u32 = 100;
const PROBATION_DOUBLINGS_MAX: u32 = 5;
/// A sickness after so long is no relapse.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);
/// A node that loses many packets misses its mates for moments, which does not make it needed.
const MATES_MISSED_TICKS: u32 = 50;
/// A processor that stalls makes syncs and envelopes late too, and by several times what its timer shows.
const CPU_WEIGHT: u32 = 4;
/// One tick moves the blame by one part in this many.
const BLAME_PARTS: u32 = 8;

#[derive(Default)]
pub(crate) struct Health {
    pub syncs: Syncs,
    pub timer: Timer,
    pub links: Links,
    /// What its mates are told.
    pub announced: Duration,
    /// What it is judged by.
    pub delay: Duration,
    /// For each of `Sickness::ALL`.
    blame: [Duration; 3],
    verdict: Verdict,
}

/// What the other replicas of a node's groups offer.
#[derive(Clone, Copy)]
pub(crate) struct Mates {
    /// The delay that a quorum of them keeps to, in the group where that is longest. None if some group
    /// has no quorum that is ready without this node.
    pub delay: Option<Duration>,
    /// So many are sick that the others are no quorum.
    pub are_sick: bool,
}

#[derive(Default)]
struct Verdict {
    suspect_ticks: u32,
    missed_ticks: u32,
    /// It is sick while any are left.
    probation_ticks: u32,
    doublings: u32,
    was_sick_at: Option<Instant>,
}

pub(crate) fn is_much_worse(delay: Duration, than: Duration) -> bool {
    delay > WORSE_BY + than * WORSE_TIMES
}

impl Health {
    pub fn tick(&mut self, mates: Mates, planted: Planted, now: Instant) {
        self.timer.tick(now);
        let (disk, cpu, network) =
            (self.syncs.at_least(now), self.timer.delay(), self.links.delay());
        // The envelopes that wait for a stalled node are late for that.
        self.delay = disk + cpu.max(network);
        self.announced = self.syncs.at_most(now) + cpu.max(network);
        let is_worse = self.verdict.tick(self.delay, mates, planted, now);
        if is_worse || self.sickness().is_none() {
            for (blame, part) in self.blame.iter_mut().zip([disk, cpu * CPU_WEIGHT, network]) {
                *blame = *blame - *blame / BLAME_PARTS + part / BLAME_PARTS;
            }
        }
    }

    pub fn sickness(&self) -> Option<Sickness> {
        let causes = Sickness::ALL.into_iter().zip(self.blame);
        let (cause, _) = causes.max_by_key(|(_, blame)| *blame)?;
        (self.verdict.probation_ticks > 0).then_some(cause)
    }
}

impl Verdict {
    /// Returns whether the node is much worse in this tick.
    fn tick(&mut self, delay: Duration, mates: Mates, planted: Planted, now: Instant) -> bool {
        let was_sick = self.probation_ticks > 0;
        let theirs = mates.delay.map(|it| it * u32::from(!planted.has(Bug::SickAmongSlow)));
        // With a margin, so that a node at the bound does not come and go.
        let own = if was_sick { delay * 3 / 2 } else { delay };
        let is_worse = theirs.is_some_and(|theirs| is_much_worse(own, theirs));
        self.suspect_ticks = match is_worse {
            true => SUSPECT_TICKS.min(self.suspect_ticks + 1),
            false => self.suspect_ticks.saturating_sub(1),
        };
        self.missed_ticks = if theirs.is_some() { 0 } else { self.missed_ticks.saturating_add(1) };
        if self.suspect_ticks == SUSPECT_TICKS {
            if !was_sick {
                let is_relapse = self.was_sick_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
                let doublings = if is_relapse { self.doublings + 1 } else { 0 };
                self.doublings = doublings.min(PROBATION_DOUBLINGS_MAX);
            }
            let ticks = if planted.has(Bug::NoProbation) { 1 } else { PROBATION_TICKS };
            (self.probation_ticks, self.was_sick_at) = (ticks << self.doublings, Some(now));
        } else if (mates.are_sick && !is_worse) || self.missed_ticks >= MATES_MISSED_TICKS {
            self.probation_ticks = 0;
        } else {
            self.probation_ticks = self.probation_ticks.saturating_sub(1);
        }
        is_worse
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Mates = Mates { delay: Some(Duration::from_millis(1)), are_sick: false };

    /// For how many of so many ticks it is sick.
    fn run(verdict: &mut Verdict, ticks: u32, delay_ms: u64, mates: Mates) -> usize {
        let is_sick = |_: &u32| {
            verdict.tick(Duration::from_millis(delay_ms), mates, Planted::default(), Instant(0));
            verdict.probation_ticks > 0
        };
        (0..ticks).filter(is_sick).count()
    }

    #[test]
    fn only_a_node_that_stays_much_worse_than_its_mates_is_sick() {
        let verdict = &mut Verdict::default();
        assert_eq!(run(verdict, 9, 900, QUICK) + run(verdict, 100, 12, QUICK), 0);
        let slow = Mates { delay: Some(Duration::from_millis(300)), ..QUICK };
        assert_eq!(run(verdict, 100, 900, slow), 0);
        assert_eq!(run(verdict, 100, 900, Mates { delay: None, ..QUICK }), 0);
        assert_eq!(run(verdict, 1000, 30, QUICK), 991);
    }

    #[test]
    fn each_relapse_doubles_the_probation() {
        let verdict = &mut Verdict::default();
        let probations =
            [(); 7].map(|()| run(verdict, 10, 30, QUICK) + run(verdict, 4000, 1, QUICK));
        assert_eq!(probations, [100, 200, 400, 800, 1600, 3200, 3200]);
    }

    #[test]
    fn a_probation_ends_when_the_others_need_the_node() {
        let verdict = &mut Verdict::default();
        run(verdict, 10, 30, QUICK);
        assert_eq!(run(verdict, 100, 1, Mates { are_sick: true, ..QUICK }), 0);
        run(verdict, 10, 30, QUICK);
        assert_eq!(run(verdict, 100, 30, Mates { delay: None, ..QUICK }), 49);
    }
}
