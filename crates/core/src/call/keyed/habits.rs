//! When to claim a key, going by what its service's last run here did. A wrong guess costs only time or a commit.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Outcome;
use torpor_model::call::Reply;
use torpor_state::map::Hash;

/// A larger outcome crosses no link before its key is known to be new.
const CARRIED_BYTES_MAX: usize = 16 << 10;
/// To repeat a longer run for a duplicate would cost more than a commit.
const BRIEF_RUN_MAX: Duration = Duration::from_millis(10);

/// Without one, a run is claimed at its first effect or with its outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Habit {
    /// Its outcome is too large for a claim to carry, and a replay should not make it again. The claim comes first.
    Bulky,
    /// It writes, or runs for long. The claim commits while the guest starts and reads.
    NeedsClaim,
}

impl Habit {
    pub fn of_run(reply: &Reply, has_written: bool) -> Option<Habit> {
        let needs_claim = has_written || reply.timing.run > BRIEF_RUN_MAX;
        bulk_of(&reply.outcome).map(|_| Habit::Bulky).or(needs_claim.then_some(Habit::NeedsClaim))
    }
}

/// The size of an outcome that is too large to be carried.
pub(super) fn bulk_of(outcome: &Outcome) -> Option<u64> {
    let bytes = torpor_state::size_of(outcome);
    (bytes > CARRIED_BYTES_MAX).then_some(bytes as u64)
}

#[derive(Default)]
pub(super) struct Habits(BTreeMap<Hash, Habit>);

impl Habits {
    pub fn of(&self, service: Hash) -> Option<Habit> {
        self.0.get(&service).copied()
    }

    /// Beyond `services_max`, another service's is forgotten.
    pub fn learn(&mut self, service: Hash, habit: Option<Habit>, services_max: usize) {
        match habit {
            Some(habit) => self.0.insert(service, habit),
            None => self.0.remove(&service),
        };
        if self.0.len() > services_max {
            self.0.pop_first();
        }
    }
}
