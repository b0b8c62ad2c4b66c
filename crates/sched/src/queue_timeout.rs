//! How long a tenant's calls may wait for a first turn.
//!
//! A burst may use all the time until `turn_by`. Once a call has waited that out in vain, the queue
//! is standing, and waiting only makes answers slow. Calls then get [`SHORT_WAIT`]. That grows back with
//! the time that the tenant has to spare, and ends once the refusals have stopped.

use std::time::Duration;

use torpor_model::Instant;

const SHORT_WAIT: Duration = Duration::from_millis(10);
/// Time with nothing to run, in all, that ends an overload.
const REST: Duration = Duration::from_millis(25);
/// Each millisecond of a wait is earned by so many with nothing to run.
const REST_PER_WAIT: u32 = 2;
/// Time without a refusal that ends an overload.
const CALM: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct QueueTimeout {
    overloaded_until: Instant,
    rested: Duration,
    resting_since: Option<Instant>,
}

impl QueueTimeout {
    /// When a call that still has had no turn is refused.
    pub fn ends(&self, now: Instant, arrived: Instant, turn_by: Instant) -> Instant {
        // A flood that the door holds back has short rests too, and has not become a burst.
        let wait = SHORT_WAIT.max(self.rested / REST_PER_WAIT);
        if now < self.overloaded_until { turn_by.min(arrived + wait) } else { turn_by }
    }

    /// Notes a call that waited in vain, and says whether that begins an overload.
    pub fn ran_out(&mut self, now: Instant, waited: Duration) -> bool {
        // A call that had hardly any time to wait says nothing of the queue.
        if waited < SHORT_WAIT {
            return false;
        }
        let begins = !self.overloaded(now);
        if begins {
            self.rested = Duration::ZERO;
        }
        self.overloaded_until = now + CALM;
        begins
    }

    pub fn set_busy(&mut self, now: Instant, busy: bool) {
        if let Some(since) = self.resting_since.take() {
            self.rested += now - since;
        }
        self.resting_since = (!busy).then_some(now);
    }

    pub fn overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until && self.rested < REST
    }
}
