//! How late things have been in the last two seconds: this node's timer, and the envelopes on its links.
//!
//! An envelope is late by what it took beyond the quickest on its link, so distance counts for nothing. Only the
//! control lane is timed. It carries little, and so shows lost packets, unless it waits in its sender's uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::config::TICK;

const TICKS: usize = 20;
/// So many of the worst ticks are left out, as one stall or one cut is no sickness.
const HICCUPS: usize = 3;
/// So many of the timer's next worst count. A throttle spares most ticks, so a mean of all would hide it.
const TIMER_TAIL: usize = 5;
/// Mates are not told of less.
const REPORTED_MIN: Duration = Duration::from_millis(2);
/// The timer is read this much later in each tick. It is the golden section, so no throttle keeps in step with it.
const PHASE_STEP: Duration = Duration::from_micros(61_803);

/// One sample for each tick, the latest first.
#[derive(Default)]
struct Window([Duration; TICKS]);

impl Window {
    fn push(&mut self, late: Duration) {
        self.0.rotate_right(1);
        self.0[0] = late.min(TICK);
    }

    fn mean(&self) -> Duration {
        self.0.iter().sum::<Duration>() / TICKS as u32
    }

    /// The mean of the `count` worst that are no hiccups.
    fn tail(&self, count: usize) -> Duration {
        let mut sorted = self.0;
        sorted.sort_unstable();
        sorted.iter().rev().skip(HICCUPS).take(count).sum::<Duration>() / count as u32
    }
}

/// How long an event waits for this node to run, by one reading in each tick.
#[derive(Default)]
pub(crate) struct Timer {
    window: Window,
    phase: Duration,
    due: Option<Instant>,
}

impl Timer {
    pub fn next_due(&self) -> Instant {
        self.due.unwrap_or(Instant::NEVER)
    }

    pub fn poll(&mut self, now: Instant) {
        if let Some(due) = self.due.take_if(|due| *due <= now) {
            self.window.push(now - due);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.phase += PHASE_STEP;
        self.phase = self.phase.checked_sub(TICK).unwrap_or(self.phase);
        self.due.get_or_insert(now + self.phase);
    }

    pub fn delay(&self) -> Duration {
        self.window.tail(TIMER_TAIL)
    }
}

/// The links to pool mates.
#[derive(Default)]
pub(crate) struct Links {
    links: BTreeMap<NodeId, Link>,
    /// Of the worst link in each tick.
    any: Window,
    /// The mates whose envelopes were late in the last tick, with the milliseconds.
    pub report: Vec<(NodeId, u8)>,
}

#[derive(Default)]
struct Link {
    /// The most in this tick, if any envelope has come. A link that stands still shows nothing until it moves.
    inbound: Option<Duration>,
    window: Window,
}

impl Links {
    pub fn hear(&mut self, mate: NodeId, late: Duration) {
        let link = self.links.entry(mate).or_default();
        link.inbound = link.inbound.max(Some(late.min(TICK)));
    }

    /// `outbound` says how late this node's envelopes were at a mate, or none if that is no mate any more.
    pub fn tick(&mut self, outbound: impl Fn(NodeId) -> Option<Duration>) {
        let mut worst = None;
        self.report.clear();
        self.links.retain(|&mate, link| {
            let Some(outbound) = outbound(mate) else { return false };
            if let Some(inbound) = link.inbound.take() {
                link.window.push(inbound.max(outbound));
                worst = worst.max(Some(inbound.max(outbound)));
                self.report
                    .extend((inbound >= REPORTED_MIN).then_some((mate, inbound.as_millis() as u8)));
            }
            true
        });
        worst.into_iter().for_each(|worst| self.any.push(worst));
    }

    /// Only all links together have samples enough to tell loss from a hiccup. But the fault is this node's
    /// only if most of them show it.
    pub fn delay(&self) -> Duration {
        let mut means: Vec<_> = self.links.values().map(|link| link.window.mean()).collect();
        means.sort_unstable();
        let median = means.get(means.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        self.any.tail(TICKS - HICCUPS).min(2 * median)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After two seconds in which `is_late` picks by mate and tick.
    fn delay(is_late: impl Fn(u16, u16) -> bool) -> Duration {
        let mut links = Links::default();
        for tick in 0..TICKS as u16 {
            (1..=4).for_each(|it| links.hear(NodeId(it), TICK * u32::from(is_late(it, tick))));
            links.tick(|_| Some(Duration::ZERO));
        }
        links.delay()
    }

    #[test]
    fn loss_on_most_links_counts_and_neither_a_stall_nor_two_lossy_mates_do() {
        assert!(delay(|mate, tick| (tick + mate) % 10 == 0) >= TICK / 5);
        assert_eq!(delay(|_, tick| (5..8).contains(&tick)), Duration::ZERO);
        assert_eq!(delay(|mate, _| mate <= 2), Duration::ZERO);
    }

    #[test]
    fn a_throttle_in_step_with_the_ticks_shows() {
        let mut timer = Timer::default();
        for tick in 0..TICKS as u32 {
            let start = Instant(0) + TICK * tick;
            timer.tick(start);
            let due = timer.next_due();
            timer.poll(if due - start < TICK / 3 { due } else { start + TICK });
        }
        assert!(timer.delay() > TICK / 3, "{:?}", timer.delay());
    }
}
