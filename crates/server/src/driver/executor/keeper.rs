//! On a large node, one thread takes all the turns of a busy core, and does nothing else.
//!
//! The core's state then stays in one processor's cache. What a turn defers is left for the next
//! thread that brings news. The keeper does that work itself only if nobody has come by its next turn.
//! See `journal/core-lock.md`.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use torpor_cell::now;

use super::{DeferredWork, Executor};

/// Fewer cannot keep the core busy, and their node has no processor to spare.
const CALL_THREADS_MIN: usize = 9;
/// Turns begin at least this far apart, so that each wakeup of a host or a call thread serves several calls.
const TURN_PERIOD: Duration = Duration::from_micros(100);
/// Then the keeper looks at the hosts' lives, and the call threads show whether they still need it.
const KEPT_TIME_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Kept {
    is_kept: AtomicBool,
    /// Spares most threads the lock.
    has_left: AtomicBool,
    left: Mutex<Option<DeferredWork>>,
}

impl Kept {
    /// If so, the keeper will see what was posted before this call.
    pub fn is_kept(&self) -> bool {
        self.is_kept.load(SeqCst)
    }

    pub fn take_left(&self) -> Option<DeferredWork> {
        self.has_left.load(SeqCst).then(|| self.exchange(None))?
    }

    fn exchange(&self, work: Option<DeferredWork>) -> Option<DeferredWork> {
        let mut left = self.left.lock().expect("a panic ends the process");
        self.has_left.store(work.is_some(), SeqCst);
        std::mem::replace(&mut left, work)
    }
}

impl Executor {
    /// Follow it with `work`.
    pub(super) fn keep_while_busy(&self) {
        if self.call_threads.len() < CALL_THREADS_MIN {
            return;
        }
        self.kept.is_kept.store(true, SeqCst);
        let (mut guard, until) = (self.driver.wait(), now() + KEPT_TIME_MAX);
        while let Some(driver) = &mut *guard
            && let began = now()
            && began < until
            && self.driver.take_want()
        {
            let mut deferred = DeferredWork::default();
            deferred.replies.reserve(driver.batch.capacity().min(64));
            self.take_inputs(&mut driver.inbox, &mut driver.batch);
            driver.turn(&mut deferred);
            self.kept.exchange(Some(deferred)).iter_mut().for_each(|it| self.run_deferred(it));
            while now() < began + TURN_PERIOD {
                std::hint::spin_loop();
            }
        }
        drop(guard);
        self.kept.is_kept.store(false, SeqCst);
        self.kept.take_left().iter_mut().for_each(|it| self.run_deferred(it));
    }
}
