//! A combining lock: one thread does the work at a time, and no thread waits for it.
//!
//! A thread that finds the lock taken sets a flag and goes on. The holder then works once more.
//! A plain mutex would put threads to sleep, and waking one costs more than the work.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};
use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct CombiningLock<T> {
    wanted: AtomicBool,
    state: Mutex<T>,
}

impl<T> CombiningLock<T> {
    pub fn new(state: T) -> CombiningLock<T> {
        CombiningLock { wanted: AtomicBool::new(false), state: Mutex::new(state) }
    }

    /// Sees to it that `work` starts once more from now, here or on the thread that holds the lock.
    pub fn run(&self, mut work: impl FnMut(&mut T)) {
        self.want();
        while let Some(mut state) = self.take_if_wanted() {
            work(&mut state);
        }
    }

    pub fn want(&self) {
        self.wanted.store(true, SeqCst);
    }

    /// After dropping the guard, call this again or have another thread do so.
    pub fn take_if_wanted(&self) -> Option<MutexGuard<'_, T>> {
        let state = self.is_wanted().then(|| self.state.try_lock().ok())??;
        self.wanted.swap(false, SeqCst);
        Some(state)
    }

    /// For the holder: whether it was wanted since it took the lock, or last asked this.
    pub fn take_want(&self) -> bool {
        self.is_wanted() && self.wanted.swap(false, SeqCst)
    }

    pub fn is_wanted(&self) -> bool {
        // Orders this look after the unlock before it, and the lock after it.
        fence(SeqCst);
        self.wanted.load(SeqCst)
    }

    /// Waits for the lock. A request that is made meanwhile stays until the next `take_if_wanted`.
    pub fn wait(&self) -> MutexGuard<'_, T> {
        self.state.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[test]
    fn no_request_is_lost() {
        let (lock, left) = (CombiningLock::new(0), AtomicUsize::new(0));
        let leave = || {
            left.fetch_add(1, SeqCst);
            lock.run(|done| *done += left.swap(0, SeqCst));
        };
        for round in 1..=200 {
            std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(leave)));
            assert_eq!(*lock.wait(), 4 * round);
        }
    }
}
