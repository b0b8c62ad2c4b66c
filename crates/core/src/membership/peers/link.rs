//! The state of the link to one peer, which decides whether calls may take it.
//!
//! A link is *tested* by a question that takes no detour, and is answered at once. The peer is still heard through a
//! relay or on another connection. So its echo of a later stamp proves that the question is held up, at any distance,
//! and a frozen node proves nothing.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::planted::{Bug, Planted};

use crate::config::{LEASE, TICK};

/// A link with open calls is tested once its lane for calls has been quiet for this long.
const QUIET_MAX: Duration = Duration::from_millis(300);
/// So much later is the echoed stamp that shows a stall: on a link in doubt, and on one whose lane may only be busy.
const STALL: Duration = Duration::from_millis(150);
const FIRST_STALL: Duration = Duration::from_millis(700);
/// It is mended once it has answered for this long with no gap. Each further stall makes that four times as long.
const STEADY_MIN: Duration = Duration::from_millis(150);
const GAP_MAX: Duration = Duration::from_millis(250);
const STALLS_MAX: u32 = 4;
/// With so many stalls it is *unsteady*, as one that loses packets is.
const UNSTEADY_STALLS: u32 = 3;
const STALLS_COUNT_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Direct,
    /// The calls on it wait.
    InDoubt,
    /// They have been given up.
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkChange {
    Unsteady,
    Down,
    Mended,
}

#[derive(Default)]
pub(super) struct Link {
    state: State,
    /// When an envelope last came on the lane for calls, or the first of the open calls left.
    pub quiet_since: Instant,
    /// The first question since the last answer, and whether that is known to be held up.
    asked_at: Option<Instant>,
    is_stalled: bool,
    /// The first and the last of the answers that have come with no gap.
    steady: Option<(Instant, Instant)>,
    stalls: u32,
    stalled_at: Instant,
}

impl Link {
    pub fn takes_calls(&self) -> bool {
        match self.state {
            State::Direct => true,
            // Most detours begin with a stall of a node, and their links answer at once.
            State::InDoubt => self.steady.is_some() && self.stalls == 0,
            State::Down => false,
        }
    }

    pub fn is_down(&self) -> bool {
        self.state == State::Down
    }

    /// Whether it has failed for longer than a hiccup.
    pub fn is_faulty(&self) -> bool {
        self.is_down() || (self.state == State::InDoubt && self.stalls >= UNSTEADY_STALLS)
    }

    pub fn doubt(&mut self) {
        if self.state == State::Direct {
            (self.state, self.steady) = (State::InDoubt, None);
        }
    }

    /// Whether a question is to be sent now.
    pub fn asks(&mut self, has_calls: bool, now: Instant) -> bool {
        if !has_calls {
            self.quiet_since = now;
        }
        let asks = self.state != State::Direct || now - self.quiet_since >= QUIET_MAX;
        self.asked_at = asks.then(|| self.asked_at.unwrap_or(now));
        asks
    }

    pub fn answer(&mut self, now: Instant) {
        let since = self.steady.filter(|(_, last)| now - *last <= GAP_MAX).map_or(now, |it| it.0);
        (self.steady, self.asked_at, self.is_stalled) = (Some((since, now)), None, false);
    }

    /// The peer has `echoed` that stamp, by whatever way.
    pub fn tick(&mut self, echoed: Instant, planted: Planted, now: Instant) -> Option<LinkChange> {
        let (was_faulty, is_direct) = (self.is_faulty(), self.state == State::Direct);
        if is_direct && now - self.stalled_at >= STALLS_COUNT_FOR {
            self.stalls = 0;
        }
        let held_up = self.asked_at.map_or(Duration::ZERO, |asked| echoed - asked);
        if held_up >= if is_direct { FIRST_STALL } else { STALL } && !self.is_stalled {
            let most = if planted.has(Bug::NoLinkProbation) { 1 } else { STALLS_MAX };
            self.doubt();
            (self.is_stalled, self.steady) = (true, None);
            (self.stalls, self.stalled_at) = (most.min(self.stalls + 1), now);
        }
        let probation = STEADY_MIN * 4u32.pow(self.stalls.saturating_sub(1));
        match self.state {
            State::Direct => None,
            _ if self.steady.is_some_and(|(first, last)| last - first >= probation) => {
                self.state = State::Direct;
                Some(LinkChange::Mended)
            }
            // An echo waits for a beat.
            State::InDoubt if held_up >= LEASE - TICK => {
                self.state = State::Down;
                Some(LinkChange::Down)
            }
            _ => (self.is_faulty() && !was_faulty).then_some(LinkChange::Unsteady),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its peer is heard through a relay, unless it is frozen.
    #[derive(Default)]
    struct Bench {
        link: Link,
        echoed: Instant,
        now: Instant,
    }

    impl Bench {
        fn run(&mut self, ticks: u32, answers: bool, is_frozen: bool) -> Vec<LinkChange> {
            let tick = |_| {
                self.now = self.now + TICK;
                let change = self.link.tick(self.echoed, Planted::default(), self.now);
                if self.link.asks(true, self.now) && answers {
                    self.link.answer(self.now);
                }
                self.echoed = if is_frozen { self.echoed } else { self.now };
                change
            };
            (0..ticks).filter_map(tick).collect()
        }
    }

    #[test]
    fn a_link_that_is_down_takes_no_call_until_it_is_mended() {
        let mut bench = Bench::default();
        assert_eq!(bench.run(40, false, false), [LinkChange::Down]);
        assert_eq!(bench.run(2, true, false), []);
        assert!(!bench.link.takes_calls());
        assert_eq!(bench.run(3, true, false), [LinkChange::Mended]);
        assert!(bench.link.takes_calls());
        assert_eq!(bench.run(40, false, false), [LinkChange::Down]);
    }

    #[test]
    fn a_frozen_peer_says_nothing_of_its_link() {
        let mut bench = Bench::default();
        assert_eq!(bench.run(100, false, true), []);
        assert!(bench.link.takes_calls());
    }

    #[test]
    fn a_link_that_keeps_stalling_is_reported_and_has_a_probation() {
        let mut bench = Bench::default();
        bench.link.doubt();
        let mut stall = || [bench.run(4, false, false), bench.run(1, true, false)].concat();
        assert_eq!([(); 4].map(|()| stall()).concat(), [LinkChange::Unsteady]);
        assert_eq!(bench.run(90, true, false), []);
        assert_eq!(bench.run(10, true, false), [LinkChange::Mended]);
    }
}
