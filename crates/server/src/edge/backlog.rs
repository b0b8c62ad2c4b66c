//! The memory for what an HTTP/2 client has sent, and its guest has not read.
//!
//! A client may send up to a stream's window of that. A guest that runs can no longer be refused.
//! So an upload of a declared length claims the window before its call, and keeps it unless its client is the slower
//! side. One of unknown length may well be a few messages. Those are read ahead and counted as they come, and
//! the window is claimed only if they pile up.

use std::future::{pending, poll_fn};
use std::time::Duration;

use hyper::body::Body;
use tokio::time::{Instant, sleep};
use torpor_fair::{Budget, Limit, Permit, Tenant};
use torpor_model::Problem;

use super::http2::STREAM_WINDOW_BYTES;
use super::incoming::Incoming;
use super::upload::Unread;
use crate::budget::no_room_for;
use crate::driver::{Gathered, poll_gather};
use crate::responses::UNCOUNTED_BYTES_MAX;

/// After this wait for credit, the guest is behind.
const STALLED_AFTER: Duration = Duration::from_millis(10);
/// It is not, once its client has kept it waiting this long.
const CAUGHT_UP_AFTER: Duration = Duration::from_millis(250);
/// An upload of a declared length has more to come. So the time that its guest was behind is added, up to this.
const DECLARED_PATIENCE_MAX: Duration = Duration::from_secs(3);
const AHEAD_BYTES_MAX: usize = 256 << 10;

pub(super) struct Backlog {
    /// For what the client may send. It also stands for the bytes that were read ahead before it was claimed.
    window: Permit,
    ahead: Permit,
    /// How much longer it may wait for its client, and keep the window.
    patience: Duration,
    patience_max: Duration,
    behind_since: Option<Instant>,
}

impl Backlog {
    pub fn reserve(
        length: Option<u64>,
        tenant: Tenant,
        budget: &Budget,
    ) -> Result<Backlog, Problem> {
        let window = claim_window(length.or(Some(0)), tenant.clone(), budget)?;
        Ok(Backlog {
            window,
            ahead: budget.open(tenant),
            patience: CAUGHT_UP_AFTER,
            patience_max: length.map_or(CAUGHT_UP_AFTER, |_| DECLARED_PATIENCE_MAX),
            behind_since: None,
        })
    }

    /// For while the guest gives no credit. Returns only if there is no room. It may be cancelled.
    pub async fn hold(&mut self, Unread { start, rest }: &mut Unread) -> Problem {
        sleep(STALLED_AFTER).await;
        self.fall_behind();
        let left = rest.size_hint().upper();
        while left.is_none() && start.1.is_none() && self.may_read_ahead(start.0.len()) {
            let (more, end) = poll_fn(|it| poll_gather(rest, it)).await;
            let mut bytes = Vec::from(std::mem::take(&mut start.0));
            bytes.extend_from_slice(&more);
            *start = (bytes.into(), end);
        }
        if start.1.is_none() {
            self.ahead.resize(0);
            if !self.window.try_grow_to(window_bytes(left), Limit::Share) {
                return no_room_for("bodies");
            }
            poll_fn(|it| rest.poll_set_aside(it)).await;
        }
        pending().await
    }

    fn fall_behind(&mut self) {
        self.patience = self.patience.max(CAUGHT_UP_AFTER);
        self.behind_since.get_or_insert_with(Instant::now);
    }

    fn may_read_ahead(&mut self, bytes: usize) -> bool {
        let counted = bytes.saturating_sub(UNCOUNTED_BYTES_MAX);
        self.window.units() == 0
            && bytes < AHEAD_BYTES_MAX
            && self.ahead.try_grow_to(counted, Limit::Share)
    }

    /// For when the guest has had all that was read ahead.
    pub async fn gather(&mut self, rest: &mut Incoming) -> Gathered<Problem> {
        self.await_client(poll_fn(|it| poll_gather(rest, it))).await
    }

    async fn await_client<T>(&mut self, gathered: impl Future<Output = T>) -> T {
        self.ahead.resize(0);
        let behind = self.behind_since.take().map_or(Duration::ZERO, |it| it.elapsed());
        self.patience = (self.patience + behind).min(self.patience_max);
        let mut gathered = std::pin::pin!(gathered);
        if self.window.units() > 0 {
            let began = Instant::now();
            let in_time = tokio::time::timeout(self.patience, &mut gathered).await;
            self.patience = self.patience.saturating_sub(began.elapsed());
            match in_time {
                Ok(gathered) => return gathered,
                Err(_) => self.window.resize(0),
            }
        }
        gathered.await
    }
}

fn window_bytes(left: Option<u64>) -> usize {
    left.unwrap_or(u64::MAX).min(STREAM_WINDOW_BYTES.into()) as usize
}

/// Memory for what a client can send of a body of which so many bytes are `left`.
pub(super) fn claim_window(
    left: Option<u64>,
    tenant: Tenant,
    budget: &Budget,
) -> Result<Permit, Problem> {
    budget.try_acquire(tenant, window_bytes(left)).ok_or_else(|| no_room_for("bodies"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_declared_upload_keeps_its_window_until_its_client_is_the_slower_side() {
        let (budget, wait) = (Budget::new(64 << 20), |ms| sleep(Duration::from_millis(ms)));
        let mut backlog = Backlog::reserve(Some(6 << 20), None, &budget).unwrap();
        backlog.await_client(wait(200)).await;
        assert_eq!(budget.used(), STREAM_WINDOW_BYTES as usize);
        backlog.fall_behind();
        wait(2000).await;
        backlog.await_client(wait(2200)).await;
        assert_eq!(budget.used(), STREAM_WINDOW_BYTES as usize);
        backlog.await_client(wait(100)).await;
        assert_eq!(budget.used(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_upload_soon_returns_its_window_however_long_its_guest_was_behind() {
        for (length, idle_ms) in [(None, 300), (Some(6 << 20), 3100)] {
            let budget = Budget::new(64 << 20);
            let mut backlog = Backlog::reserve(length, None, &budget).unwrap();
            backlog.fall_behind();
            assert!(backlog.window.try_grow_to(window_bytes(length), Limit::Share));
            sleep(Duration::from_secs(600)).await;
            backlog.await_client(sleep(Duration::from_millis(idle_ms))).await;
            assert_eq!(budget.used(), 0, "{length:?}");
        }
    }
}
