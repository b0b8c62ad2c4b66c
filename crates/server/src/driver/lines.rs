//! One thread's calls on their way to the core. Each tenant has a line, and the lines take turns.
//!
//! The thread's sockets are the back of the same queue, so a call's wait counts from when it reached them. While many
//! calls are late, and for no stall, the [`Backlog`] judges those of the tenants that have most.

use std::time::Duration;

use torpor_core::event::RequestId;
use torpor_fair::{Backlog, FairQueue, SHORT_WAIT, Stalls, Tally, longest_wait};
use torpor_model::{Instant, Name};

use crate::metrics::Level;

/// Fewer late calls are no queue: each may have waited for something of its own, such as a pipelined request.
const LATE_CALLS_MIN: usize = 512;
/// Until a call is this late, a flood looks like a burst.
const BURST_WAIT_MAX: Duration = Duration::from_millis(100);
/// The queue has gone once no call has been late for this long.
const CALM: Duration = Duration::from_millis(100);
/// A busy thread comes to each of its connections in about this time.
const PASS: Duration = Duration::from_millis(10);
/// So a few late connections cannot keep all the prompt ones out.
const GIVEN_WAY_PER_LATE_CALL: usize = 3;
/// Fewer late calls in a row are no connection that is behind.
const LATE_RUN_MIN: usize = 8;
/// The count of late calls is then halved, which bounds it and forgets tenants that have calmed down.
const LATE_CALLS_MAX: usize = 8192;

pub(super) struct Lines {
    bound: usize,
    queue: FairQueue<Name, Lined>,
    /// The calls that were late since the last calm, when the first arrived, and when the last was read.
    late: Tally<Name>,
    late_since: Instant,
    late_at: Instant,
    backlog: Backlog,
    /// When a late call was last refused, and how many prompt ones may yet give way to those.
    refused_at: Instant,
    giving_way: usize,
    stalls: Stalls,
    /// Because the queue stood. Whoever reports them resets it.
    pub refused: u32,
}

struct Lined {
    id: RequestId,
    due: Instant,
}

impl Lines {
    pub fn new(bound: usize) -> Lines {
        let (queue, late, late_since, late_at, backlog, refused_at, giving_way, stalls) =
            Default::default();
        Lines {
            bound,
            queue,
            late,
            late_since,
            late_at,
            backlog,
            refused_at,
            giving_way,
            stalls,
            refused: 0,
        }
    }

    /// The thread runs. While calls wait, it comes here for each new one, and otherwise once a millisecond.
    fn look(&mut self, wanted: Instant, now: Instant) {
        self.stalls.runs(
            if self.queue.is_empty() { wanted } else { wanted.min(self.stalls.ran_at()) },
            now,
        );
    }

    /// Ask once for each call, when its head is read. It had so much `time` when it `arrived`.
    pub fn may_join(
        &mut self,
        tenant: &Name,
        (arrived, time): (Instant, Duration),
        now: Instant,
    ) -> bool {
        match self.lateness(tenant, arrived, now) {
            Some(wait) if self.refuses_late(tenant, wait, time, now) => return false,
            Some(_) => {}
            None => self.stalls.drained(),
        }
        self.backlog.count_admitted(now);
        self.has_room(tenant)
    }

    /// Whether a call that is not parsed yet is refused. Even a prompt one is, while its tenant's late ones are being refused.
    /// Or the prompt connections would keep the thread busy, and the others would never catch up.
    pub fn turns_away(
        &mut self,
        tenant: &Name,
        (arrived, time): (Instant, Duration),
        now: Instant,
    ) -> bool {
        if let Some(wait) = self.lateness(tenant, arrived, now) {
            return self.refuses_late(tenant, wait, time, now);
        }
        if self.giving_way < LATE_RUN_MIN * GIVEN_WAY_PER_LATE_CALL {
            self.giving_way = 0;
        }
        let gives_way =
            now - self.refused_at < PASS && self.giving_way > 0 && self.late.holds_much(tenant);
        if gives_way {
            self.giving_way -= 1;
            self.count_refused(now);
        }
        gives_way
    }

    /// The wait of a call, or of the first in its line, if that is not short.
    fn lateness(&mut self, tenant: &Name, arrived: Instant, now: Instant) -> Option<Duration> {
        self.look(arrived, now);
        let since = self.queue.oldest_of(tenant).map_or(arrived, |oldest| arrived.min(oldest));
        Some(now - since).filter(|wait| *wait > SHORT_WAIT)
    }

    fn refuses_late(
        &mut self,
        tenant: &Name,
        wait: Duration,
        time: Duration,
        now: Instant,
    ) -> bool {
        if now - self.refused_at > CALM && self.stalls.is_catching_up(now) {
            return false;
        }
        if now - std::mem::replace(&mut self.late_at, now) > CALM {
            (self.late, self.late_since, self.giving_way) = (Tally::default(), now - wait, 0);
        } else if self.late.total() >= LATE_CALLS_MAX {
            self.late.halve();
        }
        self.late.add(tenant);
        if self.late.total() <= LATE_CALLS_MIN || !self.late.holds_much(tenant) {
            return false;
        }
        // Calls come twice as fast as they are read, so what lies behind this one is a much longer wait than its own.
        if wait > BURST_WAIT_MAX && 2 * wait > now - self.late_since {
            self.backlog = Backlog::overloaded(now);
        }
        let refuses = wait > self.backlog.patience(longest_wait(time), now);
        if refuses {
            self.refused_at = now;
            self.giving_way = (self.giving_way + GIVEN_WAY_PER_LATE_CALL)
                .min(GIVEN_WAY_PER_LATE_CALL * LATE_CALLS_MAX);
            self.count_refused(now);
        }
        refuses
    }

    fn count_refused(&mut self, now: Instant) {
        self.backlog.count_refused(1, now);
        self.refused = self.refused.saturating_add(1);
    }

    fn has_room(&self, tenant: &Name) -> bool {
        self.queue.has_room(tenant, self.bound)
    }

    /// False if the call is refused.
    pub fn join(&mut self, tenant: &Name, id: RequestId, now: Instant, give_up: Instant) -> bool {
        self.look(now, now);
        if !self.has_room(tenant) {
            return false;
        }
        self.queue.push(tenant, Lined { id, due: now + longest_wait(give_up - now) }, 1, now);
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
        let is_in_time = |call: &Lined| now < call.due;
        if calls_max == 0 {
            self.queue.remove_where(|it| !is_in_time(it)).iter().for_each(|it| each(it.id, false));
        }
        for (_, call) in std::iter::from_fn(|| self.queue.pop()).take(calls_max) {
            each(call.id, is_in_time(&call));
        }
        !self.queue.is_empty()
    }

    pub fn level(&self, queue: &'static str) -> Level {
        Level::new(queue, self.queue.len(), self.bound).waiting_since(self.queue.oldest())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A call with so much time may wait for `PATIENCE`.
    const TIME: Duration = Duration::from_millis(75);
    const SECOND: Duration = Duration::from_secs(1);
    const PATIENCE: Duration = Duration::from_millis(25);

    /// Joins until a call is refused, and returns how many were not.
    fn flood(lines: &mut Lines, now: Instant) -> usize {
        let tenant = "flood".parse().unwrap();
        (0..).take_while(|id| lines.join(&tenant, RequestId(*id), now, Instant::NEVER)).count()
    }

    /// How many of a thousand calls may join that have lain `unread`.
    fn passing(lines: &mut Lines, tenant: &Name, unread: Duration, now: Instant) -> usize {
        (0..1000).filter(|_| lines.may_join(tenant, (now - unread, TIME), now)).count()
    }

    #[test]
    fn a_modest_tenant_passes_a_flood_and_is_not_refused_with_it() {
        let (flooder, modest): (Name, Name) = ("flood".parse().unwrap(), "modest".parse().unwrap());
        let (mut lines, start) = (Lines::new(900), Instant(0));
        assert_eq!(flood(&mut lines, start), 800);
        assert!(lines.join(&modest, RequestId(1000), start, Instant::NEVER));

        let mut taken = Vec::new();
        assert!(lines.take(3, start, |id, _| taken.push(id.0)));
        assert_eq!(taken, [0, 1000, 1]);

        assert!(lines.join(&modest, RequestId(1001), start, Instant::NEVER));
        assert_eq!(passing(&mut lines, &flooder, Duration::ZERO, start + PATIENCE / 2), 1000);
        assert_eq!(passing(&mut lines, &flooder, Duration::ZERO, start + SHORT_WAIT), 1000);
        let later = start + PATIENCE * 3 / 2;
        assert_eq!(passing(&mut lines, &flooder, Duration::ZERO, later), LATE_CALLS_MIN);
        assert!(lines.may_join(&modest, (later, TIME), later));

        assert!(!lines.take(usize::MAX, start, |_, _| ()));
        assert_eq!(lines.queue.tenants().count(), 0);
    }

    #[test]
    fn a_crawler_has_no_more_turns_than_each_other_tenant() {
        let (mut lines, now) = (Lines::new(900), Instant(0));
        for id in (0..500).step_by(10).chain((0..500).filter(|id| id % 10 > 0)) {
            let tenant = format!("t{}", id % 10).parse().unwrap();
            assert!(lines.join(&tenant, RequestId(id), now, Instant::NEVER));
        }
        let mut turns = [0; 10];
        lines.take(100, now, |id, _| turns[id.0 as usize % 10] += 1);
        assert_eq!(turns, [10; 10]);
    }

    #[test]
    fn a_thread_that_stays_behind_refuses_calls_until_it_has_caught_up() {
        let (mut lines, tenant) = (Lines::new(900), "flood".parse().unwrap());
        let mut now = Instant(1 << 40);
        let mut step = |unread| {
            now = now + PATIENCE / 2;
            passing(&mut lines, &tenant, unread * PATIENCE, now)
        };
        // The thread has run all the time that those calls lay unread.
        assert_eq!([0; 4].map(&mut step), [1000; 4]);
        let passed = [0, 1, 2, 3, 2, 1].map(step);
        assert_eq!(passed, [1000, 1000, 0, 0, 0, 1000]);
    }

    #[test]
    fn a_thread_that_often_falls_behind_and_catches_up_refuses_nothing() {
        let (mut lines, tenant) = (Lines::new(900), "t".parse().unwrap());
        for call in 0..5000 {
            let now = Instant(1 << 40) + Duration::from_millis(call);
            let unread = if call % 100 < 70 { Duration::ZERO } else { 2 * PATIENCE };
            assert!(lines.may_join(&tenant, (now - unread, SECOND), now), "call {call}");
        }
    }

    #[test]
    fn a_slow_thread_with_few_calls_refuses_only_those_that_have_lost_a_third_of_their_time() {
        let (mut lines, tenant) = (Lines::new(900), "t".parse().unwrap());
        let mut now = Instant(1 << 40);
        let mut all_pass = |unread| {
            (0..3000).all(|_| {
                now = now + SECOND / 750;
                lines.may_join(&tenant, (now - unread, SECOND), now)
            })
        };
        assert!(all_pass(SECOND / 3) && !all_pass(SECOND / 2));
    }

    #[test]
    fn a_flood_is_refused_long_before_its_calls_have_lost_a_third_of_their_time() {
        // The thread reads 20 calls in each millisecond.
        let refused_at = |offered: u32| {
            let (mut lines, tenant) = (Lines::new(900), "t".parse().unwrap());
            let (start, ms) = (Instant(1 << 40), Duration::from_millis(1));
            let times = (0..).map(|call| (ms * call / offered, ms * call / 20));
            let mut refused = times.filter(|(arrived, read)| {
                !lines.may_join(&tenant, (start + *arrived, SECOND), start + *read)
            });
            refused.next().map(|(arrived, read)| (read - arrived).as_millis())
        };
        assert_eq!([200, 60, 25].map(refused_at), [100, 100, 333].map(Some));
    }

    #[test]
    fn a_floods_prompt_calls_give_way_to_its_late_connections() {
        let (flooder, modest): (Name, Name) = ("flood".parse().unwrap(), "modest".parse().unwrap());
        let (mut lines, start) = (Lines::new(900), Instant(1 << 40));
        (0..8).for_each(|step| lines.look(Instant::NEVER, start + step * PATIENCE / 2));
        let now = start + 4 * PATIENCE;
        assert_eq!(passing(&mut lines, &flooder, 2 * PATIENCE, now), LATE_CALLS_MIN);
        assert!(
            lines.turns_away(&flooder, (now, TIME), now)
                && !lines.turns_away(&modest, (now, TIME), now)
        );
        assert!(!lines.turns_away(&flooder, (now + PASS, TIME), now + PASS));
    }

    #[test]
    fn a_few_late_calls_do_not_keep_the_prompt_ones_out() {
        let (mut lines, tenant) = (Lines::new(900), "flood".parse().unwrap());
        let start = Instant(1 << 40);
        (0..8).for_each(|step| lines.look(Instant::NEVER, start + step * PATIENCE / 2));
        let mut now = start + 4 * PATIENCE;
        (0..8).for_each(|_| _ = passing(&mut lines, &tenant, 2 * PATIENCE, now));
        let mut refused_in_a_millisecond = || {
            now = now + Duration::from_millis(1);
            lines.turns_away(&tenant, (now - 2 * PATIENCE, TIME), now);
            (0..100).filter(|_| lines.turns_away(&tenant, (now, TIME), now)).count()
        };
        let refused = [(); 300].map(|()| refused_in_a_millisecond());
        assert_eq!((refused[0], refused[299]), (100, 0));
    }

    #[test]
    fn a_thread_that_was_stalled_refuses_neither_the_calls_in_line_nor_those_that_lay_unread() {
        let (mut lines, tenant) = (Lines::new(900), "t".parse().unwrap());
        let (start, stall) = (Instant(1 << 40), 8 * PATIENCE);
        assert!(lines.join(&tenant, RequestId(0), start, start + 5 * stall));
        assert_eq!(passing(&mut lines, &tenant, stall, start + stall), 1000);
        assert!(!lines.take(1, start + stall, |_, is_in_time| assert!(is_in_time)));
    }
}
