//! A lane's writer is a future of the lane's task, but whoever has queued a little for it may run it instead.
//! That spares the message a change of thread. No run of it ever blocks.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use tokio::runtime::Handle;

type Ended = io::Result<()>;

#[derive(Default)]
pub(super) struct Writer {
    running: Mutex<Option<Running>>,
    has_work: AtomicBool,
    task: AtomicWaker,
}

struct Running {
    future: BoxFuture<'static, Ended>,
    /// The task's, so that the task goes on with whatever another thread could not finish.
    waker: Waker,
    runtime: Handle,
    /// What the future has returned to another thread.
    outcome: Option<Ended>,
}

/// Drops the future with its task, and so its connection.
struct EndOnDrop<'a>(&'a Writer);

impl Drop for EndOnDrop<'_> {
    fn drop(&mut self) {
        *self.0.running() = None;
    }
}

impl Writer {
    fn running(&self) -> MutexGuard<'_, Option<Running>> {
        self.running.lock().expect("a panic ends the process")
    }

    /// For the task. `future` awaits [`Writer::work`] before each pass over its queue.
    pub async fn run(&self, future: impl Future<Output = Ended> + Send + 'static) -> Ended {
        let (future, waker) = (Box::pin(future), Waker::noop().clone());
        *self.running() =
            Some(Running { future, waker, runtime: Handle::current(), outcome: None });
        let _end = EndOnDrop(self);
        poll_fn(|context| {
            self.task.register(context.waker());
            let mut guard = self.running();
            let running = guard.as_mut().expect("it has not ended");
            running.waker.clone_from(context.waker());
            let outcome = running.outcome.take();
            let progress =
                outcome.map_or_else(|| running.future.as_mut().poll(context), Poll::Ready);
            guard.take_if(|_| progress.is_ready());
            progress
        })
        .await
    }

    /// Always pauses first, so that another thread makes one pass at most.
    pub async fn work(&self) {
        let mut has_paused = false;
        poll_fn(|_| {
            if std::mem::replace(&mut has_paused, true) {
                return if self.has_work.swap(false, SeqCst) {
                    Poll::Ready(())
                } else {
                    Poll::Pending
                };
            }
            if self.has_work.load(SeqCst) {
                self.task.wake();
            }
            Poll::Pending
        })
        .await
    }

    pub fn wake(&self) {
        self.has_work.store(true, SeqCst);
        self.task.wake();
    }

    /// Makes the pass on this thread, unless another is at it.
    pub fn run_here(&self) {
        let Ok(mut running) = self.running.try_lock() else { return self.wake() };
        let Some(Running { future, waker, runtime, outcome: outcome @ None }) = &mut *running
        else {
            return self.wake();
        };
        self.has_work.store(true, SeqCst);
        let _for_timers = runtime.enter();
        if let Poll::Ready(ended) = future.as_mut().poll(&mut Context::from_waker(waker)) {
            *outcome = Some(ended);
            self.task.wake();
        }
    }
}
