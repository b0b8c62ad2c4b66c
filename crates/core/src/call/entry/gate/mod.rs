//! The gate: the rates at which an entry admits calls, so that it sends none that would only queue or be refused.
//!
//! ```text
//! transit  (is the network full?) ──► rate ──► shares ──► `judge`, for each forwarded call
//! ```
//!
//! The gate is open until the transit shows more of a queue than a burst makes, or any after a *surge* of calls.
//! It then holds a *trial*: for one tick it admits a call for each result, and the others wait. If the queue
//! outlasts that, the gate closes. It admits about as many calls as holders serve, and a few fewer while a queue is left.

mod rate;
mod shares;
#[cfg(test)]
mod tests;
mod transit;

use std::time::Duration;

use torpor_fair::Stalls;
use torpor_model::{Instant, Name};
use torpor_state::map::NodeId;

use self::rate::Rate;
use self::shares::Shares;
pub(in crate::call) use self::transit::Transit;
use self::transit::{QUEUE_TARGET, Reading, Sign, Transits};
use crate::config::TICK;

/// The time in which a queue beyond the target is to drain.
const DRAIN_TIME: Duration = Duration::from_millis(250);
/// The gate opens once it has refused nothing for this long.
const OPENS_AFTER: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::call) enum Verdict {
    Admit,
    /// Ask again soon. No call is told this for longer than a tick.
    Wait,
    Refuse,
}

#[derive(Default)]
pub(in crate::call) struct Gate {
    transits: Transits,
    /// This node's own. What piled up in one looks like a surge that meets a queue.
    stalls: Stalls,
    /// On forwarded calls.
    limit: Option<Limit>,
}

struct Limit {
    rate: Rate,
    shares: Shares,
    shared_at: Instant,
    refused_at: Instant,
    trial: Option<Trial>,
}

struct Trial {
    /// Results for which no call has been admitted yet.
    places: u32,
    results: u32,
    served: u32,
    unread: u32,
    sign: Sign,
}

impl Gate {
    /// `draw` is as good as random. A call that was told to wait says since when it does.
    pub fn judge(
        &mut self,
        tenant: &Name,
        draw: u64,
        waits_since: Option<Instant>,
        now: Instant,
    ) -> Verdict {
        self.tick(now);
        let verdict = match &mut self.limit {
            Some(limit) => limit.judge(tenant, draw, waits_since, now),
            None => Verdict::Admit,
        };
        if verdict == Verdict::Admit {
            self.transits.count_calls(1);
        }
        verdict
    }

    /// A machine that is short of CPU reads only so many calls. The others are part of a surge all the same.
    pub fn count_unread(&mut self, calls: u32, now: Instant) {
        self.transits.count_calls(calls);
        if let Some(trial) = self.limit.as_mut().and_then(|limit| limit.trial.as_mut()) {
            trial.unread = trial.unread.saturating_add(calls);
        }
        self.limit.iter_mut().filter(|_| calls > 0).for_each(|limit| limit.refused_at = now);
    }

    /// Takes the result of a forwarded call, also one that was given up.
    pub fn observe(&mut self, holder: NodeId, transit: Transit, was_served: bool, now: Instant) {
        self.stalls.beats(TICK, now);
        if let Some(trial) = self.limit.as_mut().and_then(|limit| limit.trial.as_mut()) {
            (trial.places, trial.results) = (trial.places + 1, trial.results + 1);
            trial.served += u32::from(was_served);
        }
        if let Some(reading) = self.transits.observe(holder, transit, was_served, now) {
            self.steer(reading, now);
        }
    }

    /// Takes a holder's word on whether a call's service exists.
    pub fn learn(&mut self, tenant: &Name, exists: bool) {
        if let Some(limit) = &mut self.limit {
            limit.shares.learn(tenant, exists);
        }
    }

    /// How much longer this transit is than that of the last round.
    pub fn excess(&self, transit: Duration) -> Duration {
        transit.saturating_sub(self.transits.latest)
    }

    pub fn tick(&mut self, now: Instant) {
        self.stalls.beats(TICK, now);
        let Some(limit) = self.limit.as_mut().filter(|it| now - it.shared_at >= TICK) else {
            return;
        };
        let span = now - std::mem::replace(&mut limit.shared_at, now);
        if let Some(trial) = limit.trial.take() {
            let piled_up =
                limit.shares.offered().saturating_add(trial.unread).saturating_sub(trial.results);
            if !self.transits.bears_out(trial.sign, piled_up) {
                return self.open();
            }
            // The average still remembers the calm.
            let served = &mut self.transits.served;
            *served = served.max(f64::from(trial.served) / span.as_secs_f64());
            limit.rate.per_second = limit.rate.per_second.min(*served);
        }
        limit.shares.share_out(limit.rate.per_second * span.min(2 * TICK).as_secs_f64());
        self.limit.take_if(|limit| now - limit.refused_at >= OPENS_AFTER);
    }

    fn open(&mut self) {
        self.limit = None;
        self.transits.forget_surge();
    }

    fn steer(&mut self, Reading { span, queue, is_steady, sign }: Reading, now: Instant) {
        // A closed gate itself keeps a short queue steady.
        if is_steady && (queue > 2 * QUEUE_TARGET || self.limit.is_none()) {
            self.transits.take_as_distance();
            return self.open();
        }
        let served = self.transits.served;
        let limit = match (&mut self.limit, sign) {
            (Some(Limit { trial: Some(_), .. }), _) if queue < QUEUE_TARGET => return self.open(),
            (Some(limit), _) => limit,
            (open, Some(sign)) if !self.stalls.is_catching_up(now) => {
                open.insert(Limit::new(served, sign, now))
            }
            (None, _) => return,
        };
        // While a queue stands, results come as fast as they can. Without one, they say nothing of that.
        match queue.checked_sub(QUEUE_TARGET).filter(|it| !it.is_zero()) {
            Some(excess) => limit
                .rate
                .cut_to(served * (1.0 - excess.div_duration_f64(DRAIN_TIME)).max(0.5), now),
            None => limit.rate.grow(served, 1.0 - queue.div_duration_f64(QUEUE_TARGET), span, now),
        }
    }
}

impl Limit {
    fn new(per_second: f64, sign: Sign, now: Instant) -> Limit {
        let trial = Some(Trial { places: 0, results: 0, served: 0, unread: 0, sign });
        let (rate, shares) = (Rate::new(per_second, now), Shares::default());
        Limit { rate, shares, shared_at: now, refused_at: now, trial }
    }

    fn judge(
        &mut self,
        tenant: &Name,
        draw: u64,
        waits_since: Option<Instant>,
        now: Instant,
    ) -> Verdict {
        let part = self.shares.offer(tenant, waits_since.is_none().into());
        let admits = match (&mut self.trial, waits_since) {
            // It has waited through an earlier trial, which opened the gate.
            (Some(_), Some(since)) if since < self.shared_at => true,
            (Some(Trial { places: 0, .. }), _) => return Verdict::Wait,
            (Some(Trial { places, .. }), _) => {
                *places -= 1;
                true
            }
            // Those above the share have had their part of the trial.
            (None, Some(_)) => part >= 1.0,
            (None, None) => (draw as f64 / u64::MAX as f64) < part,
        };
        if admits {
            self.shares.spend();
            return Verdict::Admit;
        }
        self.refused_at = now;
        Verdict::Refuse
    }
}
