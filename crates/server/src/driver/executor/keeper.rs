//! On a large node, one thread takes all the turns of a busy core, and does nothing else.
//!
//! The core's state then stays in one processor's cache. What a turn defers is left for the next
//! thread that brings news. The keeper does that work itself only if it is idle, or nobody has come by its next turn.
//! See `journal/core-lock.md`.

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::Notify;
use torpor_cell::now;

use super::{DeferredWork, Executor};

/// Fewer cannot keep the core busy, and their node has no processor to spare.
const CALL_THREADS_MIN: usize = 9;
const BUSY_INPUTS_MIN: usize = 128;
/// Then the keeper looks at the hosts' lives. It comes back if turns took one of so many parts of that time.
const KEPT_TIME: Duration = Duration::from_millis(20);
const BUSY_PARTS: u32 = 3;

#[derive(Default)]
#[repr(align(128))]
pub(super) struct Kept {
    pub asked: Notify,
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
    /// Whether a turn with so many inputs shows that the core is busy, on a node that can have it kept.
    pub(super) fn wants_keeper(&self, inputs: usize) -> bool {
        inputs >= BUSY_INPUTS_MIN && self.call_threads.len() >= CALL_THREADS_MIN
    }

    /// Follow it with `work`.
    pub(super) fn keep_for_a_while(&self) {
        self.kept.is_kept.store(true, SeqCst);
        let (mut guard, until, mut busy) = (self.driver.wait(), now() + KEPT_TIME, Duration::ZERO);
        while let Some(driver) = &mut *guard
            && let began = now()
            && began < until
        {
            let left = if self.driver.take_want() {
                let mut deferred = DeferredWork::default();
                self.take_inputs(&mut driver.inbox, &mut driver.batch);
                deferred.replies.reserve(driver.batch.len());
                driver.turn(&mut deferred);
                busy += now() - began;
                self.kept.exchange(Some(deferred))
            } else {
                std::hint::spin_loop();
                self.kept.take_left()
            };
            left.into_iter().for_each(|mut it| self.run_deferred(&mut it));
        }
        guard
            .iter()
            .for_each(|it| _ = it.outputs.metrics.core_kept_seconds.inc_by(busy.as_secs_f64()));
        drop(guard);
        self.kept.is_kept.store(false, SeqCst);
        self.kept.take_left().iter_mut().for_each(|it| self.run_deferred(it));
        if busy >= KEPT_TIME / BUSY_PARTS {
            self.kept.asked.notify_one();
        }
    }
}
