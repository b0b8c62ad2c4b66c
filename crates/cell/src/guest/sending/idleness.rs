//! Whether a guest that streams can run again without news from its node.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::task::{Context, Wake, Waker};

#[derive(Default)]
pub(in crate::guest) struct Idleness {
    turns: AtomicU64,
    is_woken: AtomicBool,
    timers: AtomicU32,
}

/// Lasts while the guest waits for a timer.
pub(in crate::guest) struct Sleeping<'a>(&'a Idleness);

/// Notes that the guest was woken, which its host may take long to act on.
struct NotingWaker(Arc<Idleness>, Waker);

impl Idleness {
    /// Runs `guest`, and follows its turns if there is an `idleness`.
    pub fn follow<F: Future>(
        idleness: Option<&Arc<Idleness>>,
        mut guest: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        let mut wakers = None::<(Waker, Waker)>;
        poll_fn(move |context| {
            let Some(idleness) = idleness else { return guest.as_mut().poll(context) };
            wakers.take_if(|(outer, _)| !outer.will_wake(context.waker()));
            let (_, noting) = wakers.get_or_insert_with(|| {
                let outer = context.waker().clone();
                (outer.clone(), Arc::new(NotingWaker(idleness.clone(), outer)).into())
            });
            idleness.turns.fetch_add(1, Relaxed);
            idleness.is_woken.store(false, Relaxed);
            guest.as_mut().poll(&mut Context::from_waker(noting))
        })
    }

    pub fn sleep(&self) -> Sleeping<'_> {
        self.timers.fetch_add(1, Relaxed);
        Sleeping(self)
    }

    /// The number of the guest's last turn, if no other is due and no timer will bring one.
    pub(super) fn idle_since(&self) -> Option<u64> {
        let is_idle = !self.is_woken.load(Relaxed) && self.timers.load(Relaxed) == 0;
        is_idle.then(|| self.turns.load(Relaxed))
    }
}

impl Drop for Sleeping<'_> {
    fn drop(&mut self) {
        self.0.timers.fetch_sub(1, Relaxed);
    }
}

impl Wake for NotingWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.is_woken.store(true, Relaxed);
        self.1.wake_by_ref();
    }
}
