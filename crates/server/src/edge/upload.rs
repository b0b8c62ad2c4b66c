//! A request's body that follows its call, for as long as its guest gives credit.
//!
//! Nothing is taken from hyper before the first credit. So if the service turns out not to stream, the
//! body can still be read whole.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::{Body, Incoming};
use torpor_fair::Budget;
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

pub(super) struct Upload {
    pub end: Arc<End>,
    pub tenant: Name,
    pub budget: Budget,
    pub is_http2: bool,
}

impl Upload {
    /// Returns what is left once the end is closed, or None if it has all been read.
    pub async fn run(self, mut unread: Unread) -> Result<Option<Unread>, Problem> {
        let sent = self.send(&mut unread).await;
        sent.map(|it| it.is_none().then_some(unread))
            .inspect_err(|it| self.end.finish(Err(it.clone())))
    }

    async fn send(&self, Unread { start, rest }: &mut Unread) -> Result<Option<()>, Problem> {
        while self.credit(rest.size_hint().upper()).await?.is_some() {
            let write = async {
                let (bytes, end) = match std::mem::take(start) {
                    (bytes, None) if bytes.is_empty() => poll_fn(|it| poll_gather(rest, it)).await,
                    start => start,
                };
                self.end.write(bytes, &self.tenant, &self.budget).await;
                end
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

    async fn credit(&self, bytes_left: Option<u64>) -> Result<Option<()>, Problem> {
        let mut credit = pin!(self.end.writer_is(Writer::has_credit));
        if !self.is_http2 {
            return Ok(credit.await);
        }
        if let Ok(credit) = tokio::time::timeout(STALLED_AFTER, &mut credit).await {
            return Ok(credit);
        }
        let bytes = bytes_left.unwrap_or(u64::MAX).min(STREAM_WINDOW_BYTES.into());
        let permit = self.budget.try_acquire(Some(self.tenant.clone()), bytes as usize);
        let _buffered = permit.ok_or_else(|| no_room_for("bodies"))?;
        Ok(credit.await)
    }
}
