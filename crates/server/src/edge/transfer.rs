//! An upload or a large answer that waits for its client, and can be given up apart from its connection.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::time::Instant;
use torpor_fair::Tenant;

use super::connection::CLIENT_TIMEOUT;
use super::headway::Headway;

/// Any transfer may stand still for this long, and keep its [`Headway`].
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// The kernel takes up to so much of an answer at a time.
const STEP_BYTES: usize = 256 << 10;

/// It lasts as long as its bytes are held.
pub(super) struct Transfer {
    pub tenant: Tenant,
    pub is_answer: bool,
    pub began: Instant,
    pause_max: Duration,
    progress: Mutex<Progress>,
}

pub(super) struct Progress {
    pub bytes: usize,
    pub moved_at: Instant,
    pub headway: Headway,
    pub cut_at: Option<Instant>,
    /// Woken when it is cut or over.
    task: Option<Waker>,
}

impl Transfer {
    pub fn new(tenant: Tenant, is_answer: bool, bytes: usize) -> Arc<Transfer> {
        let began = Instant::now();
        // An answer whose steps take longer would not be taken in time.
        let step = CLIENT_TIMEOUT / (1 + bytes / STEP_BYTES) as u32;
        let pause_max = if is_answer { step.max(PAUSE_MAX) } else { PAUSE_MAX };
        let headway = Headway::until(began + pause_max);
        let progress =
            Progress { bytes, moved_at: began, headway, cut_at: None, task: None }.into();
        Arc::new(Transfer { tenant, is_answer, began, pause_max, progress })
    }

    pub fn note_progress(&self, bytes: usize, now: Instant) {
        let mut progress = self.progress();
        progress.moved_at = now;
        progress.headway.add(bytes, self.pause_max, now);
    }

    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().expect("a panic ends the process")
    }

    pub fn cut(&self) {
        let mut progress = self.progress();
        progress.cut_at.get_or_insert_with(Instant::now);
        progress.task.iter().for_each(Waker::wake_by_ref);
    }

    pub fn poll_cut(&self, context: &Context) -> Poll<()> {
        let mut progress = self.progress();
        progress.task = Some(context.waker().clone());
        if progress.cut_at.is_some() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.progress().task.iter().for_each(Waker::wake_by_ref);
    }
}
