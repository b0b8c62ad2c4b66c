//! When to claim a key, going by what its service's last run here did. A wrong guess costs only time or a commit.

use std::collections::BTreeMap;

use torpor_state::map::Hash;

/// Without one, a run is claimed at its first effect or with its outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Habit {
    /// Its outcome is too large for a claim to carry, and a replay should not make it again. The claim comes first.
    Bulky,
    /// It will need its claim, which can commit while the guest starts and reads.
    Writes,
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
