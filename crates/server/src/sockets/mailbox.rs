//! A connection's [`Outbox`], which its own task shares with the core and with the task that hands deliveries out.

use std::sync::Mutex;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use torpor_grip::connection::{Kind, Outbox};
use torpor_model::channel::Closure;

use super::lock;

pub(crate) const WRITE_PIECES_MAX: usize = 32;
/// A longer write saves little.
const WRITE_BYTES: usize = 32 << 10;

pub(crate) struct Mailbox {
    pub kind: Kind,
    shared: Mutex<Shared>,
}

struct Shared {
    outbox: Outbox,
    awaits_subscription: bool,
    waker: Option<Waker>,
}

impl Mailbox {
    pub(super) fn new(kind: Kind) -> Mailbox {
        let outbox = Outbox::new(kind, std::time::Instant::now());
        Mailbox { kind, shared: Shared { outbox, awaits_subscription: false, waker: None }.into() }
    }

    /// For its own task.
    pub fn with<T>(&self, work: impl FnOnce(&mut Outbox) -> T) -> T {
        work(&mut lock(&self.shared).outbox)
    }

    /// The same, and whatever comes later wakes the task.
    pub fn watch<T>(
        &self,
        context: &mut Context,
        work: impl FnOnce(&mut Outbox, &mut Context) -> T,
    ) -> T {
        let shared = &mut *lock(&self.shared);
        if shared.waker.as_ref().is_none_or(|it| !it.will_wake(context.waker())) {
            shared.waker = Some(context.waker().clone());
        }
        work(&mut shared.outbox, context)
    }

    /// Also says whether enough for a whole write now waits.
    pub(super) fn deliver(
        &self,
        bytes: &Bytes,
        keep: impl Fn(&[&[u8]]) -> Option<Bytes>,
    ) -> (Option<Waker>, bool) {
        let Shared { outbox, waker, .. } = &mut *lock(&self.shared);
        if !outbox.is_open() || bytes.is_empty() {
            return (None, false);
        }
        outbox.deliver(bytes, keep);
        let is_full =
            outbox.unwritten().len() >= WRITE_PIECES_MAX || outbox.backlog_bytes() >= WRITE_BYTES;
        (waker.take(), is_full)
    }

    pub fn close(&self, closure: Closure) {
        self.shut(closure).into_iter().for_each(Waker::wake);
    }

    pub(super) fn shut(&self, closure: Closure) -> Option<Waker> {
        let shared = &mut *lock(&self.shared);
        shared.outbox.close(closure);
        shared.waker.take()
    }

    pub(super) fn await_subscription(&self) {
        lock(&self.shared).awaits_subscription = true;
    }

    pub(super) fn subscribed(&self) -> Option<Waker> {
        let shared = &mut *lock(&self.shared);
        shared.awaits_subscription = false;
        shared.waker.take()
    }

    pub(super) fn poll_subscribed(&self, context: &Context) -> Poll<()> {
        let shared = &mut *lock(&self.shared);
        if !shared.awaits_subscription || !shared.outbox.is_open() {
            return Poll::Ready(());
        }
        shared.waker = Some(context.waker().clone());
        Poll::Pending
    }
}
