//! One thread's calls on their way to the core. Each tenant has a line, and the lines take turns.
//! Those whose first call is warm have at least every other turn, or a storm's thousands of tenants would take all.
//!
//! A long line stands if its first call has waited too long. A *round* lasts from the first call
//! that joins until the lines are taken. While rounds are slow, requests wait unread in sockets, where
//! no deadline runs. So the slower a round was, the smaller the share of calls that the next takes.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use torpor_core::event::RequestId;
use torpor_fair::{Stalls, may_take};
use torpor_model::{Instant, Name};

use crate::metrics::Level;

/// A line stands once its first call has waited this part of the longest wait.
pub(super) const STANDING_PARTS: u32 = 4;
/// A shorter line never stands: its tenant did not cause the wait.
const STANDING_CALLS_MIN: usize = 64;
/// One slow round may be a stall of the machine, after which the thread catches up by itself.
const SLOW_ROUNDS_MIN: u32 = 2;

pub(super) struct Lines {
    bound: usize,
    /// A line stands once its first call has waited this long. A round of half as long is slow.
    patience: Duration,
    len: usize,
    /// Holds the tenants in `turns`, and no others.
    lines: HashMap<Name, VecDeque<Lined>>,
    /// First those whose next call is not known to be warm, and then the others.
    turns: [VecDeque<Name>; 2],
    /// Since the last turn of any other line.
    warm_turns: usize,
    /// When the first call joined since the last were taken.
    round_began: Option<Instant>,
    /// The calls that came in this round, whether or not they were refused.
    offered: usize,
    slow_rounds: u32,
    /// How many calls a round takes into long lines, if those begin before that time.
    ration: (usize, Instant),
    stalls: Stalls,
}

struct Lined {
    id: RequestId,
    since: Instant,
    give_up: Instant,
    is_warm: bool,
}

impl Lines {
    pub fn new(bound: usize, patience: Duration) -> Lines {
        let (len, lines, turns, round_began, offered, slow_rounds, ration) = Default::default();
        Lines {
            bound,
            patience,
            len,
            lines,
            turns,
            warm_turns: 0,
            round_began,
            offered,
            slow_rounds,
            ration,
            stalls: Stalls::default(),
        }
    }

    /// The thread runs. While calls wait, it comes here for each new one, and otherwise once a millisecond.
    fn look(&mut self, now: Instant) {
        self.stalls.runs(if self.len > 0 { Instant(0) } else { now }, now);
    }

    pub fn may_join(&mut self, tenant: &Name, now: Instant) -> bool {
        self.look(now);
        let (free, (ration, until)) = (self.bound - self.len, self.ration);
        let Some(line) = self.lines.get(tenant) else { return may_take(0, free) };
        let stands =
            now - line[0].since > self.patience || (line[0].since < until && self.len >= ration);
        let may_join = may_take(line.len(), free) && !(stands && line.len() >= STANDING_CALLS_MIN);
        self.offered += usize::from(!may_join);
        may_join
    }

    /// False if the call is refused.
    pub fn join(
        &mut self,
        tenant: &Name,
        id: RequestId,
        now: Instant,
        give_up: Instant,
        is_warm: bool,
    ) -> bool {
        if !self.may_join(tenant, now) {
            return false;
        }
        let line = self.lines.entry(tenant.clone()).or_insert_with(|| {
            self.turns[usize::from(is_warm)].push_back(tenant.clone());
            VecDeque::new()
        });
        line.push_back(Lined { id, since: now, give_up, is_warm });
        self.round_began.get_or_insert(now);
        (self.len, self.offered) = (self.len + 1, self.offered + 1);
        true
    }

    /// Tells `each` whether a call is still in time, and says whether any is left. With no room
    /// for calls, it takes only those that are out of time.
    pub fn take(
        &mut self,
        calls_max: usize,
        now: Instant,
        mut each: impl FnMut(RequestId, bool),
    ) -> bool {
        self.look(now);
        let is_in_time = self.is_in_time(now);
        if let Some(began) = self.round_began.take() {
            self.end_round(now - began, now);
        }
        if calls_max == 0 {
            self.expire(now, |id| each(id, false));
        }
        for _ in 0..calls_max {
            let Some(tenant) = self.next_turn() else { break };
            let line = self.lines.get_mut(&tenant).expect("a tenant with a turn has a line");
            let call = line.pop_front().expect("a line has a call");
            self.len -= 1;
            each(call.id, is_in_time(&call));
            match line.front() {
                None => _ = self.lines.remove(&tenant),
                Some(next) => self.turns[usize::from(next.is_warm)].push_back(tenant),
            }
        }
        self.len > 0
    }

    /// Where most lines are warm, they share by number, or one crawler would have half of all turns.
    fn next_turn(&mut self) -> Option<Name> {
        let [others, warm] = &mut self.turns;
        let is_warms = self.warm_turns.saturating_mul(others.len()) < warm.len();
        self.warm_turns = if is_warms { self.warm_turns + 1 } else { 0 };
        if is_warms { warm.pop_front() } else { others.pop_front() }
    }

    fn end_round(&mut self, took: Duration, now: Instant) {
        let (offered, quick) = (std::mem::take(&mut self.offered), self.patience / 2);
        self.slow_rounds = if took > quick { self.slow_rounds.saturating_add(1) } else { 0 };
        self.ration = match self.slow_rounds >= SLOW_ROUNDS_MIN {
            // The square settles at short rounds even where only a small share can be served.
            true => {
                ((offered as f64 * quick.div_duration_f64(took).powi(2)) as usize, now + 4 * took)
            }
            false => Default::default(),
        };
    }

    fn is_in_time(&self, now: Instant) -> impl Fn(&Lined) -> bool + use<> {
        let (stalls, wait) = (self.stalls, self.patience * STANDING_PARTS);
        move |&Lined { since, give_up, .. }| {
            now < give_up.min(since + wait).max(stalls.respite(since, give_up))
        }
    }

    fn expire(&mut self, now: Instant, mut each: impl FnMut(RequestId)) {
        let is_in_time = self.is_in_time(now);
        self.lines.retain(|_, line| {
            line.iter().filter(|call| !is_in_time(call)).for_each(|call| each(call.id));
            line.retain(&is_in_time);
            !line.is_empty()
        });
        for turns in &mut self.turns {
            turns.retain(|tenant| self.lines.contains_key(tenant));
        }
        self.len = self.lines.values().map(VecDeque::len).sum();
    }

    pub fn level(&self, queue: &'static str) -> Level {
        let firsts = self.lines.values().map(|line| line[0].since);
        Level::new(queue, self.len, self.bound).waiting_since(firsts.min())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(25);

    /// Joins until a call is refused, and returns how many were not.
    fn flood(lines: &mut Lines, now: Instant) -> usize {
        let tenant = "flood".parse().unwrap();
        (0..)
            .take_while(|id| lines.join(&tenant, RequestId(*id), now, Instant::NEVER, false))
            .count()
    }

    #[test]
    fn a_modest_tenant_passes_a_flood_and_is_not_refused_with_it() {
        let (flooder, modest): (Name, Name) = ("flood".parse().unwrap(), "modest".parse().unwrap());
        let (mut lines, start) = (Lines::new(900, PATIENCE), Instant(0));
        assert_eq!(flood(&mut lines, start), 800);
        assert!(lines.join(&modest, RequestId(1000), start, Instant::NEVER, false));

        let mut taken = Vec::new();
        assert!(lines.take(3, start, |id, _| taken.push(id.0)));
        assert_eq!(taken, [0, 1000, 1]);

        assert!(lines.join(&modest, RequestId(1001), start, Instant::NEVER, false));
        assert!(lines.may_join(&flooder, start + PATIENCE));
        assert!(!lines.may_join(&flooder, start + 2 * PATIENCE));
        assert!(lines.may_join(&modest, start + 2 * PATIENCE));

        assert!(!lines.take(usize::MAX, start, |_, _| ()));
        assert!(
            lines.len == 0 && lines.lines.is_empty() && lines.turns.iter().all(VecDeque::is_empty)
        );
    }

    #[test]
    fn warm_calls_have_every_other_turn_beside_a_storm_of_tenants() {
        let (mut lines, now) = (Lines::new(900, PATIENCE), Instant(0));
        for id in 0..503 {
            let tenant = format!("t{}", id.min(500)).parse().unwrap();
            assert!(lines.join(&tenant, RequestId(id), now, Instant::NEVER, id >= 500));
        }
        let mut taken = Vec::new();
        (0..8).for_each(|_| _ = lines.take(1, now, |id, _| taken.push(id.0)));
        assert_eq!(taken, [500, 0, 501, 1, 502, 2, 3, 4]);
    }

    #[test]
    fn a_crawler_among_warm_tenants_has_no_more_turns_than_each_of_them() {
        let (mut lines, now) = (Lines::new(900, PATIENCE), Instant(0));
        for id in 0..500 {
            let tenant = format!("t{}", id % 10).parse().unwrap();
            assert!(lines.join(&tenant, RequestId(id), now, Instant::NEVER, id % 10 > 0));
        }
        let mut turns = [0; 10];
        lines.take(100, now, |id, _| turns[id.0 as usize % 10] += 1);
        assert_eq!(turns, [10; 10]);
    }

    #[test]
    fn a_thread_that_stays_behind_takes_fewer_calls_a_round_until_it_has_caught_up() {
        let (mut lines, mut now) = (Lines::new(900, PATIENCE), Instant(0));
        let taken = [PATIENCE, PATIENCE, 4 * PATIENCE, Duration::ZERO, PATIENCE].map(|round| {
            let joined = flood(&mut lines, now);
            now = now + round;
            lines.take(usize::MAX, now, |_, _| ());
            joined
        });
        assert_eq!(taken, [800, 800, 200, STANDING_CALLS_MIN, 800]);
    }
}
