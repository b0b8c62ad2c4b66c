//! A queue of jobs for the store's threads, which tenants share by the time that their jobs take.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Wake, Waker};
use std::time::Duration;

use torpor_cell::Heap;
use torpor_fair::{FairQueue, Tenant};
use torpor_model::Instant;

pub(super) struct Jobs<T> {
    state: Mutex<State<T>>,
    arrived: Condvar,
}

struct State<T> {
    /// A tenant holds a unit for each thread that works for it.
    queue: FairQueue<Tenant, (Instant, T)>,
    idle_threads: usize,
}

impl<T> Wake for Jobs<T> {
    fn wake(self: Arc<Self>) {
        self.arrived.notify_one();
    }
}

impl<T: Send + 'static> Jobs<T> {
    pub fn new() -> Jobs<T> {
        let state = State { queue: FairQueue::default(), idle_threads: 0 };
        Jobs { state: Mutex::new(state), arrived: Condvar::new() }
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("a panic ends the process")
    }

    /// Returns what wakes a thread for it, if one is idle. That is a system call, and the woken thread
    /// may take the caller's CPU, so a turn of the core leaves it for afterwards.
    #[must_use]
    pub fn push(self: &Arc<Self>, tenant: Tenant, now: Instant, job: T) -> Option<Waker> {
        let mut state = self.state();
        state.queue.push(&tenant, (now, job), 0, now);
        (state.idle_threads > 0).then(|| self.clone().into())
    }

    /// Waits for the next job. `work` gets it with the time of its submission, and says how long it took.
    pub fn serve(&self, work: impl FnOnce(Instant, T) -> Duration) {
        Heap::tidy_now_and_then();
        let mut state = self.state();
        state.idle_threads += 1;
        let is_empty = |state: &mut State<T>| state.queue.is_empty();
        let waited = self.arrived.wait_timeout_while(state, Heap::IDLE_AFTER, is_empty);
        let (mut state, wait) = waited.expect("a panic ends the process");
        if wait.timed_out() {
            drop(state);
            Heap::tidy();
            state = self.state();
        }
        let waited = self.arrived.wait_while(state, is_empty);
        let mut state = waited.expect("a panic ends the process");
        state.idle_threads -= 1;
        let (tenant, (submitted, job)) = state.queue.pop().expect("it waited for one");
        state.queue.hold(&tenant, 1);
        drop(state);
        let took = work(submitted, job);
        let queue = &mut self.state().queue;
        queue.charge(&tenant, took.as_micros() as usize);
        queue.release(&tenant, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_with_many_slow_jobs_delays_anothers_quick_ones_by_one() {
        let (jobs, mut served) = (Arc::new(Jobs::new()), Vec::new());
        let push =
            |tenant: &str, job| _ = jobs.push(Some(tenant.parse().unwrap()), Instant(0), job);
        (1000..1100).for_each(|micros| push("crawler", micros));
        (1..4).for_each(|micros| push("other", micros));
        for _ in 0..5 {
            jobs.serve(|_, micros| {
                served.push(micros);
                Duration::from_micros(micros)
            });
        }
        assert_eq!(served, [1000, 1, 2, 3, 1001]);
    }
}
