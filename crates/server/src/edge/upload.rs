//! A request's body that follows its call, for as long as its guest gives credit.
//!
//! Nothing is taken from hyper before the first credit or the head. So if the service turns out not to stream,
//! the body can still be read whole.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use hyper::body::{Body, Incoming};
use tokio::sync::watch;
use torpor_fair::{Budget, Permit, Tenant};
use torpor_model::stream::Writer;
use torpor_model::{Name, Problem};

use super::body::cut_short;
use super::connection::STREAM_WINDOW_BYTES;
use crate::budget::no_room_for;
use crate::driver::{End, Gathered, poll_gather};

/// After this wait for credit, what hyper can buffer of an HTTP/2 body counts as its tenant's.
const STALLED_AFTER: Duration = Duration::from_millis(10);

/// What is left of a request's body.
pub(super) struct Unread {
    /// Taken from hyper already.
    pub start: Gathered,
    pub rest: Incoming,
}

impl Unread {
    async fn ask(&mut self) {
        if matches!(&self.start, (bytes, None) if bytes.is_empty())
            && let Poll::Ready(start) =
                poll_fn(|it| Poll::Ready(poll_gather(&mut self.rest, it))).await
        {
            self.start = start;
        }
    }
}

pub(super) struct Upload {
    pub end: Arc<End>,
    pub tenant: Name,
    pub budget: Budget,
    pub is_http2: bool,
    /// For a client that waits for `100 Continue`.
    pub invited: Option<watch::Receiver<()>>,
}

/// Hyper sends `100 Continue` when a body is first polled, but no longer once it has the answer's head.
pub(super) struct Invitation(pub watch::Sender<()>);

impl Invitation {
    /// Returns once the upload has asked for its body.
    pub async fn give(self) {
        self.0.send_replace(());
        self.0.closed().await;
    }
}

impl Upload {
    /// Returns what is left once the end is closed, or None if it has all been read.
    pub async fn run(mut self, mut unread: Unread) -> Result<Option<Unread>, Problem> {
        if let Some(mut invited) = self.invited.take() {
            tokio::select! {
                _ = self.end.writer_is(Writer::has_credit) => {}
                Ok(()) = invited.changed() => unread.ask().await,
            }
        }
        let sent = self.send(&mut unread).await;
        let left = sent
            .map(|it| it.is_none().then_some(unread))
            .inspect_err(|it| self.end.finish(Err(it.clone())));
        // The last piece may still lack credit, and nobody else would send it when that comes.
        self.end.writer_is(|it| it.unsent_end().is_none()).await;
        left
    }

    async fn send(&self, Unread { start, rest }: &mut Unread) -> Result<Option<()>, Problem> {
        loop {
            let unread = if start.1.is_some() { Some(0) } else { rest.size_hint().upper() };
            let left = unread.map(|it| it + start.0.len() as u64);
            let Some(credit) = self.credit(left).await? else { break };
            let write = async {
                if matches!(start, (bytes, None) if bytes.is_empty()) {
                    *start = poll_fn(|it| poll_gather(rest, it)).await;
                }
                let (bytes, end) = &mut *start;
                self.end.write_piece((bytes, credit), &self.tenant, &self.budget).await;
                end.take_if(|_| bytes.is_empty())
            };
            tokio::select! {
                biased;
                end = write => if let Some(trailers) = end.transpose().map_err(cut_short)? {
                    self.end.finish(Ok(trailers));
                    return Ok(Some(()));
                },
                _closed = self.end.writer_is(|_| false) => break,
            }
        }
        Ok(None)
    }

    async fn credit(&self, bytes_left: Option<u64>) -> Result<Option<usize>, Problem> {
        let mut credit = pin!(self.end.credit());
        if !self.is_http2 {
            return Ok(credit.await);
        }
        if let Ok(credit) = tokio::time::timeout(STALLED_AFTER, &mut credit).await {
            return Ok(credit);
        }
        let _buffered = claim_buffered(bytes_left, Some(self.tenant.clone()), &self.budget)?;
        Ok(credit.await)
    }
}

/// Memory for what hyper can buffer of an HTTP/2 body.
pub(super) fn claim_buffered(
    bytes_left: Option<u64>,
    tenant: Tenant,
    budget: &Budget,
) -> Result<Permit, Problem> {
    let bytes = bytes_left.unwrap_or(u64::MAX).min(STREAM_WINDOW_BYTES.into());
    budget.try_acquire(tenant, bytes as usize).ok_or_else(|| no_room_for("bodies"))
}
