//! Which services read their data so often in a call that it is cheaper to run them at their shard's leader.
//!
//! Each read elsewhere is a round trip to the leader, and sending the call there is one. A write gains nothing: at
//! the leader it waits for a check of the clock instead. A node goes by the calls that it has run itself.

use std::collections::BTreeMap;

use torpor_model::ServiceId;
use torpor_state::map::Hash;

const SLOTS: u64 = 4096;
/// Means count in these parts of a read.
const PARTS: u32 = 16;
const MEAN_MIN: u32 = 3 * PARTS / 2;
/// One call moves the mean by one part in this many of the difference.
const MEAN_CALLS: u32 = 4;
/// A call that ends is credited with so many of its service's reads at most. The others may be those of calls that still run.
const CALL_READS_MAX: u32 = 4;
const UNCREDITED_MAX: u32 = 8 * CALL_READS_MAX;
/// One call in this many stays, which shows whether the service has changed.
const STAYS_ONE_IN: u64 = 16;

/// A service that reads takes its slot from any other.
#[derive(Default)]
pub(crate) struct ReadHabits(BTreeMap<u64, Habit>);

struct Habit {
    service: Hash,
    uncredited: u32,
    /// Of a call's reads.
    mean: u32,
}

impl ReadHabits {
    pub(super) fn count_read(&mut self, service: Hash) {
        let new = || Habit { service, uncredited: 0, mean: PARTS };
        let habit = self.0.entry(service.0 % SLOTS).or_insert_with(new);
        if habit.service != service {
            *habit = new();
        }
        habit.uncredited = UNCREDITED_MAX.min(habit.uncredited + 1);
    }

    /// A call has ended here. Unless it `is_small`, its time or its bodies outweigh its reads.
    pub fn count_call(&mut self, service: &ServiceId, is_small: impl FnOnce() -> bool) {
        if self.0.is_empty() {
            return;
        }
        let service = Hash::of_service(service);
        if let Some(habit) = self.0.get_mut(&(service.0 % SLOTS)).filter(|it| it.service == service)
        {
            let reads = habit.uncredited.min(CALL_READS_MAX);
            habit.uncredited -= reads;
            let saved = if is_small() { reads * PARTS } else { 0 };
            habit.mean = (habit.mean * (MEAN_CALLS - 1) + saved) / MEAN_CALLS;
        }
    }

    pub fn prefers_leader(&self, service: Hash, draw: u64) -> bool {
        let habit = self.0.get(&(service.0 % SLOTS));
        habit.is_some_and(|it| it.service == service && it.mean >= MEAN_MIN)
            && !Hash(draw).mix(0).is_multiple_of(STAYS_ONE_IN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_small_calls_of_a_service_that_reads_twice_leave_until_it_stops() {
        let id = ServiceId { tenant: "t".parse().unwrap(), service: "s".parse().unwrap() };
        let (mut habits, service) = (ReadHabits::default(), Hash::of_service(&id));
        let mut leaves_after = |rounds, at_once, reads, is_small| {
            for _ in 0..rounds {
                (0..at_once * reads).for_each(|_| habits.count_read(service));
                (0..at_once).for_each(|_| habits.count_call(&id, || is_small));
            }
            assert!(!habits.prefers_leader(Hash(service.0 ^ SLOTS), 1));
            let leaving = (0..1000).filter(|draw| habits.prefers_leader(service, *draw)).count();
            assert!(leaving == 0 || (900..970).contains(&leaving), "{leaving}");
            leaving > 0
        };
        assert!(!leaves_after(20, 1, 1, true));
        assert!(leaves_after(3, 1, 2, true));
        assert!(!leaves_after(3, 1, 1, true));
        assert!(leaves_after(3, 8, 4, true));
        assert!(!leaves_after(5, 1, 4, false));
    }
}
