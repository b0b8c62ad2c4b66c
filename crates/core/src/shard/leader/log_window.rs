//! The large entries that this node's leaders have proposed and not applied. They share its links and its disk.
//!
//! An entry is applied once a quorum has it, while its other copies are still on their way. So beside another
//! tenant's commands it keeps its room for a while, and the next one finds the links empty.

use std::time::Duration;

use torpor_fair::{Budget, Turn};
use torpor_model::{Instant, Name};

use crate::shard::rpc::WINDOW_BYTES;
use crate::timed::Timed;

/// For the other copies, for an outcome that this node sends to another leader, and for everybody else.
const REST_PER_COMMIT: u32 = 3;
/// A stall is no cost of the entry that it held up.
const REST_MAX: Duration = Duration::from_millis(500);
/// A tenant counts as present for this long after its last command.
const PRESENT_FOR: Duration = Duration::from_secs(1);

pub(crate) struct LogWindow {
    pub(super) budget: Budget,
    last_tenant: Option<Name>,
    last_at: Instant,
    shared_until: Instant,
}

impl Default for LogWindow {
    fn default() -> LogWindow {
        let (last_tenant, last_at, shared_until) = Default::default();
        LogWindow { budget: Budget::unshared(WINDOW_BYTES), last_tenant, last_at, shared_until }
    }
}

impl LogWindow {
    pub fn enqueue(&self, tenant: &Name, bytes: usize, now: Instant) -> Turn {
        self.budget.enqueue(Some(tenant.clone()), bytes, now)
    }

    /// A leader proposes a command of `tenant`, of any size.
    pub fn note(&mut self, tenant: &Name, now: Instant) {
        if self.last_tenant.as_ref() != Some(tenant)
            && self.last_tenant.replace(tenant.clone()).is_some()
        {
            self.shared_until = self.last_at + PRESENT_FOR;
        }
        self.last_at = now;
    }

    /// How long an entry that was applied in the time `took` keeps its room.
    pub fn rest(&self, took: Duration, now: Instant) -> Option<Duration> {
        (now < self.shared_until).then_some(REST_MAX.min(took * REST_PER_COMMIT))
    }
}

/// The room that one leader's applied entries keep, by their indexes.
pub(super) type Resting = Timed<u64, Turn>;
