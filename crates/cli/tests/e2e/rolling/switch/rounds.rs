//! Telling a slow switch from a slow machine.

use std::fmt::Debug;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use crate::harness::stalled;

/// After a longer one, nodes may rightly give calls up.
const STALL_MAX: Duration = Duration::from_millis(100);

/// One switch under load.
pub struct Round {
    call_time_max: Duration,
    longest: Mutex<Longest>,
}

#[derive(Debug, Default)]
struct Longest {
    call: Duration,
    /// Without the time for which the machine kept tasks waiting meanwhile.
    unexplained_call: Duration,
    /// Of a thread that only sleeps.
    stall: Duration,
}

impl Round {
    pub fn new(call_time_max: Duration) -> Round {
        Round { call_time_max, longest: Mutex::default() }
    }

    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let (stalled_before, began) = (stalled(), Instant::now());
        let (answer, took, stalled) = (call(), began.elapsed(), stalled() - stalled_before);
        let mut longest = self.longest.lock().unwrap();
        longest.call = longest.call.max(took);
        longest.unexplained_call = longest.unexplained_call.max(took.saturating_sub(stalled));
        answer
    }

    pub fn watch<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        thread::scope(|scope| {
            let (work, mut stall) = (scope.spawn(work), Duration::ZERO);
            while !work.is_finished() {
                let began = Instant::now();
                thread::sleep(Duration::from_millis(5));
                stall = stall.max(began.elapsed());
            }
            self.longest.lock().unwrap().stall = stall;
            work.join().unwrap()
        })
    }

    /// Whether it was right, and all its calls in time. If not, the test fails unless the machine is shown to be why.
    #[track_caller]
    pub fn has_passed(self, is_right: bool, details: impl Debug) -> bool {
        let (longest, limit) = (self.longest.into_inner().unwrap(), self.call_time_max);
        let has_passed = is_right && longest.call < limit;
        let was_starved = longest.call >= limit && longest.unexplained_call < limit;
        println!("a round {}: {longest:?}", if has_passed { "passed" } else { "failed" });
        assert!(has_passed || was_starved || longest.stall >= STALL_MAX, "{details:#?}");
        has_passed
    }
}
