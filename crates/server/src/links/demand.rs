//! Whether a session needs one of its further connections.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::Notify;

/// A connection is closed once it has not been needed for one or two of these. So a node of a thousand
/// makes at most a hundred handshakes a second for each channel.
const IDLE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Demand {
    is_raised: AtomicBool,
    /// It counts as raised all the time.
    is_standing: AtomicBool,
    /// Only the channel's own task waits.
    rose: Notify,
}

impl Demand {
    pub fn raise(&self) {
        if !self.is_raised.load(SeqCst) && !self.is_raised.swap(true, SeqCst) {
            self.rose.notify_one();
        }
    }

    /// Returns whether it was raised.
    pub fn lower(&self) -> bool {
        self.is_raised.swap(false, SeqCst)
    }

    pub fn set_standing(&self, is_standing: bool) {
        self.is_standing.store(is_standing, SeqCst);
        self.rose.notify_one();
    }

    pub async fn raised(&self) {
        while !self.is_raised.load(SeqCst) && !self.is_standing.load(SeqCst) {
            self.rose.notified().await;
        }
    }

    /// Ends after a whole period in which nobody has raised it.
    pub async fn ceased(&self) {
        while self.lower() || self.is_standing.load(SeqCst) {
            tokio::time::sleep(IDLE_PERIOD).await;
        }
    }
}
