//! An estimator: whether calls pile up so fast that the newest will be refused, which a queue says only 100 ms later.

use std::time::Duration;

use torpor_fair::{Stalls, Tally};
use torpor_model::{Instant, ServiceId};

use super::waits::Majority;

pub(super) const QUEUED: Duration = Duration::from_millis(10);
const PILED_CALLS_MIN: usize = 128;
/// Fewer show no pace.
const ANSWERS_MIN: usize = 4;
/// The time that the pile would take, at the pace of the answers.
const PILED_WORK_MIN: Duration = Duration::from_millis(50);
/// On a long way, all calls seem to queue. The count begins again this often.
const SPAN_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Surge {
    /// Of all that lies behind the door. What piled up in one is no surge.
    stalls: Stalls,
    queued: Majority,
    /// Since when most calls have queued, if they do.
    since: Option<Instant>,
    /// The calls and the answers of that time.
    calls: Tally<ServiceId>,
    answers: usize,
}

impl Surge {
    /// Counts a call, and says whether there is a surge, in which its service has the average or more.
    pub fn takes_part(&mut self, service: &ServiceId, now: Instant) -> bool {
        let Some(span) = self.since.map(|it| now - it).filter(|it| *it <= SPAN_MAX) else {
            return false;
        };
        self.calls.add(service);
        let piled = self.calls.total().saturating_sub(self.answers);
        self.answers >= ANSWERS_MIN
            && piled >= self.answers.max(PILED_CALLS_MIN)
            && span * piled as u32 >= PILED_WORK_MIN * self.answers as u32
            && self.calls.held(service) >= self.calls.total().div_ceil(self.calls.tenants()).max(2)
            && !self.stalls.is_overdue(Duration::ZERO, now)
    }

    /// Takes an answer's wait.
    pub fn observe(&mut self, wait: Duration, now: Instant) {
        self.stalls.runs(now - wait, now);
        let is_queued = self.queued.vote(wait > QUEUED);
        if !is_queued {
            self.stalls.drained();
        }
        let counts = is_queued && !self.stalls.is_catching_up(now);
        if counts && self.since.is_some_and(|it| now - it <= SPAN_MAX) {
            self.answers += 1;
        } else if counts || self.since.is_some() {
            (self.since, self.calls, self.answers) = (counts.then_some(now), Tally::default(), 0);
        }
    }
}
