//! A queue of jobs for the store's threads, in which tenants take turns.

use std::collections::{HashMap, VecDeque};
use std::sync::{Condvar, Mutex, MutexGuard};

use torpor_model::{Instant, Name};

/// None for the node's own work.
type Owner = Option<Name>;

pub(super) struct Jobs<T> {
    lines: Mutex<Lines<T>>,
    arrived: Condvar,
}

struct Lines<T> {
    /// No line is empty, and each has one place in `turns`.
    waiting: HashMap<Owner, VecDeque<(Instant, T)>>,
    turns: VecDeque<Owner>,
    idle_threads: usize,
}

impl<T> Jobs<T> {
    pub fn new() -> Jobs<T> {
        let lines = Lines { waiting: HashMap::new(), turns: VecDeque::new(), idle_threads: 0 };
        Jobs { lines: Mutex::new(lines), arrived: Condvar::new() }
    }

    fn lines(&self) -> MutexGuard<'_, Lines<T>> {
        self.lines.lock().expect("a panic ends the process")
    }

    pub fn push(&self, owner: Owner, now: Instant, job: T) {
        let mut guard = self.lines();
        let Lines { waiting, turns, idle_threads } = &mut *guard;
        let line = waiting.entry(owner).or_insert_with_key(|owner| {
            turns.push_back(owner.clone());
            VecDeque::new()
        });
        line.push_back((now, job));
        if *idle_threads > 0 {
            drop(guard);
            self.arrived.notify_one();
        }
    }

    /// Waits for the next job, and returns it with the time of its submission.
    pub fn pop(&self) -> (Instant, T) {
        let mut lines = self.lines();
        lines.idle_threads += 1;
        let waited = self.arrived.wait_while(lines, |lines| lines.turns.is_empty());
        let lines = &mut *waited.expect("a panic ends the process");
        lines.idle_threads -= 1;
        let owner = lines.turns.pop_front().expect("it waited for one");
        let line = lines.waiting.get_mut(&owner).expect("a turn has a line");
        let job = line.pop_front().expect("no line is empty");
        match line.is_empty() {
            true => drop(lines.waiting.remove(&owner)),
            false => lines.turns.push_back(owner),
        }
        job
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_many_jobs_delays_another_by_one() {
        let jobs = Jobs::new();
        let push = |tenant: &str, job| jobs.push(Some(tenant.parse().unwrap()), Instant(0), job);
        (0..100).for_each(|job| push("crawler", job));
        push("other", 100);
        assert_eq!([(); 4].map(|()| jobs.pop().1), [0, 100, 1, 2]);
    }
}
