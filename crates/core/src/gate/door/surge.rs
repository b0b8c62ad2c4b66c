//! An estimator: whether calls pile up so fast that the newest will be refused, which a queue says only 100 ms later.

use std::time::Duration;

use torpor_fair::Stalls;
use torpor_model::Instant;

use super::waits::Majority;

pub(super) const QUEUED: Duration = Duration::from_millis(10);
const PILED_CALLS_MIN: u32 = 128;
/// The time that the pile would take, at the pace of the answers.
const PILED_WORK_MIN: Duration = Duration::from_millis(50);
/// On a long way, all calls seem to queue. The count begins again this often.
const SPAN_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Surge {
    /// Of all that lies behind the door. What piled up in one is no surge.
    stalls: Stalls,
    queued: Majority,
    /// Since when most calls have queued, and the calls and the answers of that time.
    since: Instant,
    calls: u32,
    answers: u32,
}

impl Surge {
    pub fn count_call(&mut self) {
        self.calls = self.calls.saturating_add(1);
    }

    /// Takes an answer's wait, and says whether there is a surge.
    pub fn observe(&mut self, wait: Duration, now: Instant) -> bool {
        self.stalls.runs(now - wait, now);
        let is_queued = self.queued.vote(wait > QUEUED);
        if !is_queued {
            self.stalls.drained();
        }
        if !is_queued || self.stalls.is_catching_up(now) || now - self.since > SPAN_MAX {
            (self.since, self.calls, self.answers) = (now, 0, 0);
            return false;
        }
        self.answers += 1;
        let piled = self.calls.saturating_sub(self.answers);
        piled >= self.answers.max(PILED_CALLS_MIN)
            && (now - self.since) * piled >= PILED_WORK_MIN * self.answers
    }
}
