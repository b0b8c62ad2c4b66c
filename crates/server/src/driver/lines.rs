//! One thread's calls on their way to the core. Each tenant has a line, and the lines take turns.
//! Those whose first call is warm have at least every other turn, or a storm's thousands of tenants would take all.
//!
//! The thread's sockets are the back of the same queue, so a call's wait counts from when it reached them. The queue
//! stands once most calls have waited too long, for no stall. Such calls of the tenants that have most are then refused.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use torpor_core::event::RequestId;
use torpor_fair::{Stalls, Tally, may_take};
use torpor_model::{Instant, Name};

use crate::metrics::Level;

/// A line stands once its first call has waited this part of the longest wait.
pub(super) const STANDING_PARTS: u32 = 4;
/// A small machine that loses its core now and then falls behind by fewer calls, and catches up by itself.
const STANDING_CALLS_MIN: usize = 512;
/// One late call is forgotten in each such time, unless calls are later than [`FORGIVEN_WAIT_MAX`].
const FORGIVEN_EVERY: Duration = Duration::from_millis(1);
const FORGIVEN_WAIT_MAX: Duration = Duration::from_millis(300);
/// A queue stands no longer once no call has been late for this long.
const CALM: Duration = Duration::from_millis(100);
/// A busy thread comes to each of its connections in about this time.
const PASS: Duration = Duration::from_millis(10);
/// The count of late calls then begins again, which bounds it and forgets tenants that have calmed down.
const LATE_CALLS_MAX: usize = 8192;

pub(super) struct Lines {
    bound: usize,
    /// A call is late if it, or the first in its line, has waited for longer.
    patience: Duration,
    len: usize,
    /// Holds the tenants in `turns`, and no others.
    lines: HashMap<Name, VecDeque<Lined>>,
    /// First those whose next call is not known to be warm, and then the others.
    turns: [VecDeque<Name>; 2],
    /// Since the last turn of any other line.
    warm_turns: usize,
    /// The calls that were late since the last calm, and when the last one was.
    late: Tally<Name>,
    late_at: Instant,
    /// By how many they outnumber those that were in time.
    late_excess: usize,
    stalls: Stalls,
    /// Because the queue stood. Whoever reports them resets it.
    pub refused: u32,
}

struct Lined {
    id: RequestId,
    since: Instant,
    give_up: Instant,
    is_warm: bool,
}

impl Lines {
    pub fn new(bound: usize, patience: Duration) -> Lines {
        let (len, lines, turns, late, late_at) = Default::default();
        Lines {
            bound,
            patience,
            len,
            lines,
            turns,
            warm_turns: 0,
            late,
            late_at,
            late_excess: 0,
            refused: 0,
            stalls: Stalls::default(),
        }
    }

    /// The thread runs. While calls wait, it comes here for each new one, and otherwise once a millisecond.
    fn look(&mut self, wanted: Instant, now: Instant) {
        self.stalls.runs(if self.len > 0 { wanted.min(self.stalls.ran_at()) } else { wanted }, now);
    }

    /// Ask once for each call, when its head is read.
    pub fn may_join(&mut self, tenant: &Name, arrived: Instant, now: Instant) -> bool {
        let is_late = self.is_late(tenant, arrived, now);
        if !is_late {
            self.stalls.drained();
            self.late_excess = self.late_excess.saturating_sub(1);
        }
        !(is_late && self.count_late(tenant, arrived, now)) && self.has_room(tenant)
    }

    /// Whether a call that is not parsed yet is refused. Even a prompt one is, while its tenant's late ones are being refused.
    /// Or the prompt connections would keep the thread busy, and the others would never catch up.
    pub fn turns_away(&mut self, tenant: &Name, arrived: Instant, now: Instant) -> bool {
        match self.is_late(tenant, arrived, now) {
            true => self.count_late(tenant, arrived, now),
            false => now - self.late_at < PASS && self.refuses(tenant),
        }
    }

    fn refuses(&mut self, tenant: &Name) -> bool {
        let stands = self.late_excess > STANDING_CALLS_MIN && self.late.holds_much(tenant);
        self.refused = self.refused.saturating_add(stands.into());
        stands
    }

    fn is_late(&mut self, tenant: &Name, arrived: Instant, now: Instant) -> bool {
        self.look(arrived, now);
        let since = self.lines.get(tenant).map_or(arrived, |line| arrived.min(line[0].since));
        now - since > self.patience
    }

    /// Returns whether the queue stands for that tenant.
    fn count_late(&mut self, tenant: &Name, arrived: Instant, now: Instant) -> bool {
        if now - arrived <= FORGIVEN_WAIT_MAX {
            let period = |time: Instant| (time.0 / FORGIVEN_EVERY.as_nanos() as u64) as usize;
            let forgiven = period(now).saturating_sub(period(self.late_at));
            self.late_excess = self.late_excess.saturating_sub(forgiven);
        }
        let was_calm = self.late_excess == 0 || now - self.late_at > CALM;
        if was_calm && self.stalls.is_catching_up(now) {
            return false;
        }
        if was_calm || self.late.total() >= LATE_CALLS_MAX {
            self.late = Tally::default();
        }
        self.late_at = now;
        self.late.add(tenant);
        self.late_excess = if was_calm { 1 } else { LATE_CALLS_MAX.min(self.late_excess + 1) };
        self.refuses(tenant)
    }

    fn has_room(&self, tenant: &Name) -> bool {
        may_take(self.lines.get(tenant).map_or(0, VecDeque::len), self.bound - self.len)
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
        self.look(now, now);
        if !self.has_room(tenant) {
            return false;
        }
        let line = self.lines.entry(tenant.clone()).or_insert_with(|| {
            self.turns[usize::from(is_warm)].push_back(tenant.clone());
            VecDeque::new()
        });
        line.push_back(Lined { id, since: now, give_up, is_warm });
        self.len += 1;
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
        self.look(now, now);
        let is_in_time = self.is_in_time(now);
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

    /// How many of a thousand calls may join that have lain `unread`.
    fn passing(lines: &mut Lines, tenant: &Name, unread: Duration, now: Instant) -> usize {
        (0..1000).filter(|_| lines.may_join(tenant, now - unread, now)).count()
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
        assert_eq!(passing(&mut lines, &flooder, Duration::ZERO, start + PATIENCE / 2), 1000);
        assert_eq!(passing(&mut lines, &flooder, Duration::ZERO, start + PATIENCE), 1000);
        let later = start + PATIENCE * 3 / 2;
        assert_eq!(passing(&mut lines, &flooder, Duration::ZERO, later), STANDING_CALLS_MIN);
        assert!(lines.may_join(&modest, later, later));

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
    fn a_thread_that_stays_behind_refuses_calls_until_it_has_caught_up() {
        let (mut lines, tenant) = (Lines::new(900, PATIENCE), "flood".parse().unwrap());
        let mut now = Instant(1 << 40);
        let mut step = |unread| {
            now = now + PATIENCE / 2;
            passing(&mut lines, &tenant, unread * PATIENCE, now)
        };
        // The thread has run all the time that those calls lay unread.
        assert_eq!([0; 4].map(&mut step), [1000; 4]);
        let passed = [0, 1, 2, 3, 2, 1].map(step);
        assert_eq!(passed, [1000, 1000, STANDING_CALLS_MIN, 0, 0, 1000]);
    }

    #[test]
    fn a_thread_that_often_falls_behind_and_catches_up_refuses_nothing() {
        let (mut lines, tenant) = (Lines::new(900, PATIENCE), "t".parse().unwrap());
        for call in 0..5000 {
            let now = Instant(1 << 40) + Duration::from_millis(call);
            let unread = if call % 100 < 70 { Duration::ZERO } else { 2 * PATIENCE };
            assert!(lines.may_join(&tenant, now - unread, now), "call {call}");
        }
    }

    #[test]
    fn a_slow_thread_with_few_calls_refuses_only_once_they_are_very_late() {
        let (mut lines, tenant) = (Lines::new(900, PATIENCE), "t".parse().unwrap());
        let mut now = Instant(1 << 40);
        let mut all_pass = |unread| {
            (0..3000).all(|_| {
                now = now + FORGIVEN_EVERY * 4 / 3;
                lines.may_join(&tenant, now - unread, now)
            })
        };
        assert!(all_pass(FORGIVEN_WAIT_MAX) && !all_pass(2 * FORGIVEN_WAIT_MAX));
    }

    #[test]
    fn a_floods_prompt_calls_give_way_to_its_late_connections() {
        let (flooder, modest): (Name, Name) = ("flood".parse().unwrap(), "modest".parse().unwrap());
        let (mut lines, start) = (Lines::new(900, PATIENCE), Instant(1 << 40));
        (0..8).for_each(|step| lines.look(Instant::NEVER, start + step * PATIENCE / 2));
        let now = start + 4 * PATIENCE;
        assert_eq!(passing(&mut lines, &flooder, 2 * PATIENCE, now), STANDING_CALLS_MIN);
        assert!(lines.turns_away(&flooder, now, now) && !lines.turns_away(&modest, now, now));
        assert!(!lines.turns_away(&flooder, now + PASS, now + PASS));
    }

    #[test]
    fn a_thread_that_was_stalled_refuses_neither_the_calls_in_line_nor_those_that_lay_unread() {
        let (mut lines, tenant) = (Lines::new(900, PATIENCE), "t".parse().unwrap());
        let (start, stall) = (Instant(1 << 40), 8 * PATIENCE);
        assert!(lines.join(&tenant, RequestId(0), start, start + 5 * stall, false));
        assert_eq!(passing(&mut lines, &tenant, stall, start + stall), 1000);
        assert!(!lines.take(1, start + stall, |_, is_in_time| assert!(is_in_time)));
    }
}
