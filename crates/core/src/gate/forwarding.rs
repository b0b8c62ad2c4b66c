//! The part of the gate that an entry asks before it forwards a call, so that it sends none that would only queue.
//!
//! ```text
//! each result ──► transit (is the network full?) ──► window ──► fair queue ──► `next`
//! ```
//!
//! There is no window until the transit shows more of a queue than a burst makes, or until calls *surge*. Then
//! a *trial* begins: the window is what was under way, and other calls wait. If the queue outlasts that,
//! the gate *closes*. The window then keeps the queue short. A call whose turn would not come soon is refused at once,
//! and one that is let wait will go. The gate's [`Backlog`] says how short and how soon: only in an overload are both [`QUEUE_TARGET`].

mod names;
#[cfg(test)]
mod tests;
mod transit;
mod trial;
mod under_way;

use std::time::Duration;

use torpor_fair::{Backlog, FairQueue, Stalls, Tally, Tenant, longest_wait};
use torpor_model::{Instant, Name};
use torpor_state::map::NodeId;

use self::names::Names;
pub(crate) use self::transit::Transit;
use self::transit::{Reading, Sign, Transits};
use self::trial::{Finding, Trial};
use self::under_way::UnderWay;
use super::window::{MEMORY, QUEUE_TARGET, Window};
use crate::config::TICK;

/// The queue that a closed gate keeps to while it is not overloaded. With a shorter one, machines that stall would idle.
const PATIENT_TARGET: Duration = Duration::from_millis(80);
/// However slowly turns come.
const TURNS_MIN: usize = 4;
/// The count of each tenant's calls is then halved, which bounds it and forgets those that have calmed down.
const COUNTED_CALLS_MAX: usize = 4096;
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
    waiting: FairQueue<Tenant, Waiting<T>>,
    /// Until [`Self::next`] gives them back.
    refused: Vec<T>,
}

struct Waiting<T> {
    call: T,
    /// In the line, as it joined. None if that was too far back, so that only a trial lets it wait.
    place: Option<usize>,
}

struct Limit {
    window: Window,
    names: Names,
    /// The calls that found no room.
    delayed: Tally<Tenant>,
    refused_at: Instant,
    backlog: Backlog,
    trial: Option<Trial>,
}

impl Limit {
    /// The queue that it keeps to.
    fn target(&mut self, now: Instant) -> Duration {
        if self.trial.is_some() || self.backlog.is_overloaded(now) {
            QUEUE_TARGET
        } else {
            PATIENT_TARGET
        }
    }

    fn count_refused(&mut self, calls: u32, now: Instant) {
        self.refused_at = now;
        self.backlog.count_refused(calls, now);
    }
}

impl<T> Default for Forwarding<T> {
    fn default() -> Self {
        let (transits, stalls, under_way, limit, trusts_until, waiting, refused) =
            Default::default();
        Forwarding { transits, stalls, under_way, limit, trusts_until, waiting, refused }
    }
}

impl<T> Forwarding<T> {
    /// Ask once for each call. One that may not go at once must [`wait`](Self::wait).
    pub fn admits(&mut self, now: Instant) -> bool {
        self.tick(now);
        self.trial().into_iter().for_each(|it| it.count_calls(1, now));
        // A flood can fill the way for seconds before any result shows it.
        if now >= self.trusts_until && self.transits.is_unheard_of(self.under_way.len()) {
            self.begin_trial(Sign::Flood, now);
        }
        let may_go = self.waiting.is_empty() && self.has_room(now);
        if may_go {
            self.pass(now);
        }
        may_go
    }

    /// [`Self::next`] gives the call back within a tick, and before half of the time until it must `give_up`.
    pub fn wait(&mut self, call: T, tenant: &Name, give_up: Instant, now: Instant) {
        let account =
            self.limit.as_ref().map_or(Some(tenant), |it| it.names.account(tenant)).cloned();
        let place = self.place(&account, now);
        if place.is_none() && self.is_closed() {
            return self.refuse(call, now);
        }
        // A surge may only be queueing at its holders. No result then makes room for as long as that takes.
        let is_bystander = self.limit.as_ref().is_some_and(|it| {
            it.trial.is_some()
                && self.transits.unwanted_part(QUEUE_TARGET).is_none()
                && !it.delayed.holds_much(&account)
        });
        let due = if is_bystander { now } else { now + TICK.min((give_up - now) / 2) };
        self.waiting.push_until(&account, Waiting { call, place }, 1, now, due);
    }

    /// A call whose wait is over, and whether it may go.
    pub fn next(&mut self, now: Instant) -> Option<(T, bool)> {
        if !self.waiting.is_empty() {
            self.tick(now);
        }
        if let Some(call) = self.refused.pop() {
            return Some((call, false));
        }
        let overdue = self.waiting.pop_due(now);
        let (_, Waiting { call, .. }) =
            overdue.or_else(|| self.has_room(now).then(|| self.waiting.pop())?)?;
        self.pass(now);
        Some((call, true))
    }

    pub fn next_due(&self) -> Instant {
        if self.refused.is_empty() { self.waiting.next_due() } else { Instant(0) }
    }

    /// A machine that is short of CPU reads only so many calls. The others are part of a surge all the same.
    pub fn count_unread(&mut self, calls: u32, now: Instant) {
        self.transits.count_calls(calls, now);
        self.trial().into_iter().for_each(|it| it.count_calls(calls, now));
        self.limit.iter_mut().for_each(|limit| limit.count_refused(calls, now));
    }

    /// Takes the result of a call that was `sent` to a holder, also of one that was given up.
    pub fn observe(
        &mut self,
        holder: NodeId,
        (sent, was_served): (Instant, bool),
        transit: Transit,
        now: Instant,
    ) {
        self.stalls.beats(TICK, now);
        self.trial().into_iter().for_each(|it| it.count_result(transit, now));
        let target = self.target(now);
        if let Some(Limit { window, trial: None, .. }) = &mut self.limit {
            match self.transits.unwanted_part(target) {
                Some(_) if self.under_way.len() <= UNDER_WAY_MIN => {}
                // Its packets have taken the place of a call that would have been served.
                Some(_) if !was_served => window.cut_for_refusal(self.under_way.len(), now),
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
            && self.transits.unwanted_part(QUEUE_TARGET).is_none()
        {
            self.open();
        }
    }

    /// Takes a holder's word on whether a call's service exists.
    pub fn learn(&mut self, tenant: &Name, exists: bool) {
        self.limit.iter_mut().for_each(|limit| limit.names.learn(tenant, exists));
    }

    /// Whether this node has stalled just now, or is making up for that.
    pub fn is_catching_up(&self, now: Instant) -> bool {
        self.stalls.is_overdue(TICK, now) || self.stalls.is_catching_up(now)
    }

    /// Whether a call with so much time `left` cannot afford the usual wait at its holder. A queue on the way to most
    /// holders lies at this machine. So the client's own packets wait as long, unseen, and the call pays it twice.
    pub fn hurries(&self, left: Duration) -> bool {
        self.limit.is_some() && 2 * self.transits.queue() + longest_wait(left) > left * 3 / 4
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
        match limit.trial.as_mut().map(|it| it.judge(&self.transits, now)) {
            Some(Finding::Undecided) => {}
            Some(Finding::Clear) => self.open(),
            Some(Finding::Full { is_flood }) => {
                limit.backlog =
                    if is_flood { Backlog::overloaded(now) } else { Backlog::default() };
                (limit.trial, limit.refused_at) = (None, now);
                // The results of the trial have cut nothing yet.
                let excess = self.transits.unwanted_part(limit.target(now)).unwrap_or_default();
                limit.window.cut_to(self.under_way.len() as f64 * (1.0 - excess / 3.0), now);
                // Calls joined by the transit of the flood's start, which promised many more turns.
                let turns = self.turns(now);
                let is_excess = |it: &Waiting<T>| it.place.is_none_or(|place| place >= turns);
                let excess = self.waiting.remove_where(|it| is_flood && is_excess(it));
                self.refused.extend(excess.into_iter().map(|it| it.call));
            }
            None if now - limit.refused_at.max(limit.window.cut_at) >= OPENS_AFTER => {
                self.limit = None;
            }
            None => {}
        }
    }

    /// How many calls will get their turn within most of the target.
    fn turns(&mut self, now: Instant) -> usize {
        // By Little's law, the calls under way all end within one transit.
        let patience = self.target(now) * 3 / 4;
        let part = patience.div_duration_f64(self.transits.latest.max(QUEUE_TARGET));
        ((self.under_way.len() as f64 * part) as usize).max(TURNS_MIN)
    }

    /// Counts a call that has found no room, and gives its place in the line unless that is beyond the turns.
    /// The calls ahead of a modest tenant's count half.
    fn place(&mut self, account: &Tenant, now: Instant) -> Option<usize> {
        let turns = self.turns(now);
        let Some(Limit { delayed, .. }) = &mut self.limit else { return Some(0) };
        if delayed.total() >= COUNTED_CALLS_MAX {
            delayed.halve();
        }
        delayed.add(account);
        let calls_per_place = if delayed.holds_much(account) { 1 } else { 2 };
        let rounds = self.waiting.len_of(account) + 1;
        let lines = self.waiting.tenants().take(turns * calls_per_place);
        let ahead: usize = lines.map(|(_, calls, _)| calls.min(rounds)).sum();
        Some(ahead / calls_per_place).filter(|place| *place < turns)
    }

    fn pass(&mut self, now: Instant) {
        self.under_way.add(now);
        self.transits.count_calls(1, now);
        if let Some(Limit { window, backlog, .. }) = &mut self.limit {
            window.passed_at = now;
            backlog.count_admitted(now);
        }
    }

    fn refuse(&mut self, call: T, now: Instant) {
        self.refused.push(call);
        self.limit.iter_mut().for_each(|limit| limit.count_refused(1, now));
    }

    fn target(&mut self, now: Instant) -> Duration {
        self.limit.as_mut().map_or(QUEUE_TARGET, |limit| limit.target(now))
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

    fn begin_trial(&mut self, sign: Sign, now: Instant) {
        if self.limit.is_none() && !self.stalls.is_catching_up(now) {
            let trial = Some(Trial::new(sign, self.transits.latest, now));
            let (mut window, names, delayed, backlog) = <(Window, _, _, _)>::default();
            window.cut_to(self.under_way.len() as f64, now);
            self.limit = Some(Limit { window, names, delayed, refused_at: now, backlog, trial });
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
        if is_steady && (queue > 2 * self.target(now) || self.limit.is_none()) {
            self.transits.take_as_distance();
            // If it is the queue of a weak machine after all, an open gate would add to it at once.
            if !self.is_closed() {
                self.open();
            }
        } else if is_clear && self.trial().is_some() {
            self.open();
        } else if let Some(sign) = sign {
            self.begin_trial(sign, now);
        }
    }
}
