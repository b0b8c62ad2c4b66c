//! The part of the gate that an entry asks before it forwards a call, so that it sends none that would only queue.
//!
//! ```text
//! each result ──► transit (is the network full?) ──► window ──► fair queue ──► `next`
//! ```
//!
//! There is no window until the transit shows more of a queue than a burst makes, or until calls *surge*. Then
//! a *trial* begins: for one tick the window is what was under way, and other calls wait. If the queue outlasts that,
//! the gate *closes*. The window then keeps the queue short, and a call is refused when its wait is over.

mod names;
#[cfg(test)]
mod tests;
mod transit;
mod under_way;

use std::time::Duration;

use torpor_fair::{FairQueue, Stalls, Tenant};
use torpor_model::{Instant, Name};
use torpor_state::map::NodeId;

use self::names::Names;
pub(crate) use self::transit::Transit;
use self::transit::{Reading, Sign, Transits};
use self::under_way::UnderWay;
use super::window::{MEMORY, QUEUE_TARGET, Window};
use crate::config::TICK;

/// A closed gate lets a call wait only this long if its tenant's others take so many turns, or so many tenants wait.
const SHORT_WAIT: Duration = Duration::from_millis(10);
const BEHIND_TURNS: usize = 6;
const BEHIND_TENANTS: usize = 48;
/// With fewer calls under way, turns would come too seldom for a modest tenant.
const UNDER_WAY_MIN: usize = 12;
/// The gate opens once it has refused nothing and cut nothing for this long.
const OPENS_AFTER: Duration = Duration::from_millis(300);

/// Each `T` names a call. The owner bounds their number.
pub(crate) struct Forwarding<T> {
    transits: Transits,
    /// This node's own. What piled up in one looks like a surge that meets a queue.
    stalls: Stalls,
    under_way: UnderWay,
    limit: Option<Limit>,
    /// Until then, only results can begin a trial.
    trusts_until: Instant,
    /// Each with the time at which a closed gate refuses it.
    waiting: FairQueue<Tenant, (T, Instant)>,
}

struct Limit {
    window: Window,
    names: Names,
    refused_at: Instant,
    trial: Option<Trial>,
}

struct Trial {
    sign: Sign,
    ends: Instant,
    counts_from: Instant,
    /// Calls less results since then, and the least transit of those results.
    piled_up: i64,
    quickest: Option<Duration>,
}

impl<T> Default for Forwarding<T> {
    fn default() -> Self {
        let (transits, stalls, under_way, limit, trusts_until, waiting) = Default::default();
        Forwarding { transits, stalls, under_way, limit, trusts_until, waiting }
    }
}

impl<T> Forwarding<T> {
    /// Ask once for each call. One that may not go at once must [`wait`](Self::wait).
    pub fn admits(&mut self, now: Instant) -> bool {
        self.tick(now);
        self.pile_up(1, now);
        // A flood can fill the way for seconds before any result shows it.
        if now >= self.trusts_until && self.transits.is_unheard_of(self.under_way.len()) {
            // A burst is over by half time.
            self.begin_trial(Sign::Flood(self.transits.latest), now + TICK / 2, now);
        }
        self.waiting.is_empty() && self.has_room(now) && self.decide(true, now)
    }

    /// [`Self::next`] gives the call back within a tick, and before half of the time until it must `give_up`.
    pub fn wait(&mut self, call: T, tenant: &Name, give_up: Instant, now: Instant) {
        let account =
            self.limit.as_ref().map_or(Some(tenant), |it| it.names.account(tenant)).cloned();
        let tenants = self.waiting.tenants().take(BEHIND_TENANTS).count();
        let is_short =
            tenants == BEHIND_TENANTS || self.waiting.len_of(&account) * tenants >= BEHIND_TURNS;
        let latest = now + TICK.min((give_up - now) / 2);
        let refuse_at = if is_short { latest.min(now + SHORT_WAIT) } else { latest };
        let due = if self.is_closed() { refuse_at } else { latest };
        self.waiting.push_until(&account, (call, refuse_at), 1, now, due);
    }

    /// A call whose wait is over, and whether it may go.
    pub fn next(&mut self, now: Instant) -> Option<(T, bool)> {
        let first = self.waiting.heads().next()?;
        let (account, ticket, refuse_at) = (first.tenant.clone(), first.ticket, first.item.1);
        self.tick(now);
        if self.is_closed() && now >= refuse_at {
            return Some((self.waiting.remove(&account, ticket)?.0, self.decide(false, now)));
        }
        if let Some((_, (call, _))) = self.waiting.pop_due(now) {
            return Some((call, self.decide(!self.is_closed(), now)));
        }
        self.has_room(now)
            .then(|| self.waiting.pop())?
            .map(|(_, (call, _))| (call, self.decide(true, now)))
    }

    pub fn next_due(&self) -> Instant {
        self.waiting.next_due()
    }

    /// A machine that is short of CPU reads only so many calls. The others are part of a surge all the same.
    pub fn count_unread(&mut self, calls: u32, now: Instant) {
        self.transits.count_calls(calls, now);
        self.pile_up(calls.into(), now);
        self.limit.iter_mut().filter(|_| calls > 0).for_each(|limit| limit.refused_at = now);
    }

    /// Takes the result of a call that was `sent` to a holder, also of one that was given up.
    pub fn observe(&mut self, holder: NodeId, sent: Instant, transit: Transit, now: Instant) {
        self.stalls.beats(TICK, now);
        self.pile_up(-1, now);
        if let Some(trial) = self.trial().filter(|it| now >= it.counts_from) {
            let (Transit::Exact(transit) | Transit::AtLeast(transit)) = transit;
            trial.quickest = Some(trial.quickest.map_or(transit, |it| it.min(transit)));
        }
        if let Some(Limit { window, trial: None, .. }) = &mut self.limit {
            match self.transits.unwanted_part() {
                Some(_) if self.under_way.len() <= UNDER_WAY_MIN => {}
                Some(excess) => window.cut_for_queue(excess, self.under_way.len(), now),
                None => window.widen(now),
            }
        }
        self.under_way.remove(sent);
        if let Some(reading) = self.transits.observe(holder, transit, now) {
            self.steer(reading, now);
        }
    }

    /// A holder says that it still has a call that was `sent` then. If that is prompt, calls are long and not stuck.
    pub fn hear_of_call(&mut self, sent: Instant, now: Instant) {
        if now - sent < 2 * QUEUE_TARGET
            && self.trial().is_some()
            && self.transits.unwanted_part().is_none()
        {
            self.open();
        }
    }

    /// Takes a holder's word on whether a call's service exists.
    pub fn learn(&mut self, tenant: &Name, exists: bool) {
        self.limit.iter_mut().for_each(|limit| limit.names.learn(tenant, exists));
    }

    /// How much longer this transit is than that of the last round.
    pub fn excess(&self, transit: Duration) -> Duration {
        transit.saturating_sub(self.transits.latest)
    }

    pub fn tick(&mut self, now: Instant) {
        self.stalls.beats(TICK, now);
        // Such calls are taken to be at their holders, where they may stay for long.
        self.under_way.forget_older(TICK + 2 * self.transits.latest, now);
        let Some(limit) = &mut self.limit else { return };
        if let Some(trial) = limit.trial.take_if(|it| now >= it.ends) {
            limit.refused_at = now;
            // The results of the trial have cut nothing yet.
            let excess = self.transits.unwanted_part().unwrap_or_default();
            limit.window.cut_to(self.under_way.len() as f64 * (1.0 - excess / 3.0), now);
            if !self.transits.bears_out(trial.sign, (trial.piled_up, trial.quickest), now) {
                return self.open();
            }
        }
        self.limit.take_if(|limit| now - limit.refused_at.max(limit.window.cut_at) >= OPENS_AFTER);
    }

    /// Counts a call as admitted or as refused, and returns which.
    fn decide(&mut self, may_go: bool, now: Instant) -> bool {
        if may_go {
            self.under_way.add(now);
            self.transits.count_calls(1, now);
        }
        if let Some(Limit { window, refused_at, .. }) = &mut self.limit {
            *if may_go { &mut window.passed_at } else { refused_at } = now;
        }
        may_go
    }

    fn is_closed(&self) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.trial.is_none())
    }

    fn has_room(&self, now: Instant) -> bool {
        self.limit.as_ref().is_none_or(|limit| limit.window.has_room(self.under_way.len(), now))
    }

    fn trial(&mut self) -> Option<&mut Trial> {
        self.limit.as_mut()?.trial.as_mut()
    }

    fn pile_up(&mut self, calls: i64, now: Instant) {
        if let Some(trial) = self.trial().filter(|it| now >= it.counts_from) {
            trial.piled_up += calls;
        }
    }

    fn begin_trial(&mut self, sign: Sign, counts_from: Instant, now: Instant) {
        if self.limit.is_none() && !self.stalls.is_catching_up(now) {
            let trial =
                Some(Trial { sign, ends: now + TICK, counts_from, piled_up: 0, quickest: None });
            let (mut window, names) = (Window::default(), Names::default());
            window.cut_to(self.under_way.len() as f64, now);
            self.limit = Some(Limit { window, names, refused_at: now, trial });
            self.trusts_until = now + MEMORY;
            self.transits.begin_round(now);
        }
    }

    fn open(&mut self) {
        self.limit = None;
        self.transits.forget_surge();
    }

    fn steer(&mut self, Reading { queue, is_steady, is_clear, sign }: Reading, now: Instant) {
        // A closed gate itself keeps a short queue steady.
        if is_steady && (queue > 2 * QUEUE_TARGET || self.limit.is_none()) {
            self.transits.take_as_distance();
            self.open();
        } else if is_clear && self.trial().is_some() {
            self.open();
        } else if let Some(sign) = sign {
            self.begin_trial(sign, now, now);
        }
    }
}
