//! A call's connections and streamed uploads. Each has a task, which lasts until its reader has the guest's
//! last byte, whatever the guest drops meanwhile.
//!
//! A write or a close never waits for the node. So a guest that returns keeps its cell until these tasks
//! have ended, or until its service's `timeout`. Its log tells of all that may not have arrived.

pub(super) mod deadlock;
mod idleness;

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use tokio::task::AbortHandle;
use wasmtime_wasi::runtime::{AbortOnDropJoinHandle, spawn};

pub(super) use self::idleness::Idleness;
use super::Stream;
use super::host_link::HostLink;
use super::memory::Counted;

#[derive(Default)]
pub(super) struct Sending {
    tasks: Mutex<Vec<Task>>,
    idleness: OnceLock<Arc<Idleness>>,
}

struct Task {
    stream: Weak<Stream>,
    handle: AbortOnDropJoinHandle<()>,
}

impl Sending {
    /// Gives the call a task that works on `stream`, and returns a handle that ends it.
    pub fn spawn(
        link: &HostLink,
        stream: &Arc<Stream>,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> AbortHandle {
        let handle = spawn(Counted::new(link.holding.clone(), work));
        let (abort, mut all) = (handle.abort_handle(), link.sending.all());
        if all.len() == all.capacity() {
            all.retain(|it| !it.handle.is_finished());
            let open = all.len();
            all.reserve(open);
        }
        all.push(Task { stream: Arc::downgrade(stream), handle });
        abort
    }

    /// None unless the guest streams, so that other calls do not pay for it.
    pub fn idleness(link: &HostLink) -> Option<&Arc<Idleness>> {
        link.is_streaming.then(|| link.sending.idleness.get_or_init(Arc::default))
    }

    pub fn is_empty(&self) -> bool {
        self.all().is_empty()
    }

    /// For a guest that has returned. Waits until what it has written is delivered.
    pub async fn linger(link: &HostLink) {
        let all = std::mem::take(&mut *link.sending.all());
        let has_more = |it: &Task| it.stream.upgrade().is_some_and(|it| it.leave());
        let open = Vec::from_iter(all.into_iter().filter(has_more));
        let undelivered = Undelivered(link);
        for mut task in open {
            _ = (&mut *task.handle).await;
        }
        std::mem::forget(undelivered);
    }

    pub fn hang_up(&self) {
        self.all().clear();
    }

    fn all(&self) -> MutexGuard<'_, Vec<Task>> {
        self.tasks.lock().expect("a panic ends the host")
    }
}

/// Dropping it tells the log that a wait for the guest's last bytes was cut short.
struct Undelivered<'a>(&'a HostLink);

impl Drop for Undelivered<'_> {
    fn drop(&mut self) {
        self.0.remark("the guest's last bytes may be lost: the call ended before they were taken");
    }
}

/// Keeps `stream` open until `to` has all that the guest writes, or logs that it never will.
pub(super) async fn deliver(link: &HostLink, stream: &Stream, to: impl std::fmt::Display) {
    if !stream.delivered().await && link.has_remarks_to_spare() {
        link.remark(format_args!("the guest's last bytes may be lost: {to} did not get them all"));
    }
}
