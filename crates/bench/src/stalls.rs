//! The times in which one of the load tool's threads could neither send nor read.
//!
//! A task on the thread ticks. It waits in the same queue as the calls, so a long gap between two
//! ticks is a stall, whether the thread had no core or too much work. A stall can have held a call
//! up only around its send and its answer: one in between excuses nothing.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use torpor_check::Delay;
use torpor_model::Instant;

use crate::clock;

const TICK: Duration = Duration::from_millis(2);
/// Tokio's timer may take two more milliseconds. The allowance covers anything shorter than this.
const STALL_MIN: Duration = Duration::from_millis(5);
/// A thread that has run for this long, not counting stalls, has sent and read all that waited.
const CATCH_UP: Duration = Duration::from_millis(50);

pub struct Stalls(Mutex<Log>);

struct Log {
    last_tick: Instant,
    /// In order, and apart. There are at most 200 for each second.
    spans: Vec<(Instant, Instant)>,
}

impl Stalls {
    /// Watches the current runtime until it is dropped.
    pub fn watch() -> Arc<Stalls> {
        let stalls = Arc::new(Stalls(Mutex::new(Log { last_tick: clock::now(), spans: vec![] })));
        let watched = Arc::downgrade(&stalls);
        tokio::spawn(async move {
            while watched.upgrade().map(|stalls| stalls.log().tick(clock::now())).is_some() {
                tokio::time::sleep(TICK).await;
            }
        });
        stalls
    }

    /// Notes that the thread has only now got to something that was due then.
    pub fn behind_since(&self, due: Instant) {
        self.log().add(due, clock::now());
    }

    /// What stalls can have added to a call that has just ended.
    pub fn delay(&self, start: Instant, end: Instant) -> Delay {
        let mut log = self.log();
        // After a stall the call may get its turn before the tick does.
        let last_tick = log.last_tick;
        log.add(last_tick, end);
        log.delay(start, end)
    }

    fn log(&self) -> MutexGuard<'_, Log> {
        self.0.lock().expect("no holder panics")
    }
}

impl Log {
    fn tick(&mut self, now: Instant) {
        self.add(self.last_tick, now);
        self.last_tick = now;
    }

    fn add(&mut self, mut from: Instant, mut until: Instant) {
        if until - from < STALL_MIN {
            return;
        }
        while let Some(joined) = self.spans.pop_if(|last| last.1 >= from) {
            (from, until) = (from.min(joined.0), until.max(joined.1));
        }
        self.spans.push((from, until));
    }

    fn delay(&self, start: Instant, end: Instant) -> Delay {
        let later = &self.spans[self.spans.partition_point(|it| it.1 <= start)..];
        let during = &later[..later.partition_point(|it| it.0 < end)];
        let spans = during.iter().map(|it| (it.0.max(start), it.1.min(end)));
        // The last stall comes first, since one that covers the whole call may have held its answer.
        let reading = leading(spans.rev().map(|it| (end - it.1, end - it.0)));
        let before = during[..during.len() - reading.count].iter();
        let sending = leading(before.map(|it| (it.0 - start, it.1 - start)));
        Delay { sending: sending.time, reading: reading.time, ..Delay::default() }
    }
}

#[derive(Default)]
struct Stalled {
    count: usize,
    time: Duration,
}

/// The stalls that come before the thread has caught up. Each is given by its two distances from
/// one end of a call, and the nearest is first.
fn leading(spans: impl Iterator<Item = (Duration, Duration)>) -> Stalled {
    let mut stalled = Stalled::default();
    for (near, far) in spans {
        if near - stalled.time >= CATCH_UP {
            break;
        }
        stalled = Stalled { count: stalled.count + 1, time: stalled.time + (far - near) };
    }
    stalled
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of sending and of reading that these stalls add to a call from 1 s to 2 s.
    fn delay(stalls: &[(u64, u64)]) -> (u128, u128) {
        let at = |ms| Instant(ms * 1_000_000);
        let mut log = Log { last_tick: at(0), spans: Vec::new() };
        stalls.iter().for_each(|(from, until)| log.add(at(*from), at(*until)));
        let Delay { sending, reading, .. } = log.delay(at(1000), at(2000));
        (sending.as_millis(), reading.as_millis())
    }

    #[test]
    fn only_stalls_around_the_send_and_the_answer_count() {
        assert_eq!(delay(&[(0, 1000), (1100, 1900), (2000, 9000)]), (0, 0));
        assert_eq!(delay(&[(900, 1030), (1500, 1600), (1980, 2100)]), (30, 20));
    }

    #[test]
    fn stalls_add_up_until_the_thread_has_caught_up() {
        assert_eq!(delay(&[(1010, 1110), (1140, 1240), (1250, 1350)]), (200, 0));
        assert_eq!(delay(&[(1650, 1750), (1760, 1860), (1890, 1990)]), (0, 200));
    }

    #[test]
    fn no_time_counts_twice() {
        assert_eq!(delay(&[(500, 2500)]), (0, 1000));
        assert_eq!(delay(&[(1900, 1950), (1960, 1970), (1800, 2000), (1990, 1999)]), (0, 200));
    }
}
