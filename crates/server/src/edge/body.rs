//! Reading a request's body whole, within a size, a time and its tenant's share of the room.
//!
//! Room is claimed as bytes come, so announcing a large body and sending nothing holds none.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use torpor_model::{Code, Executed, Problem, Size, Span};

use super::connection::spawn_unless_done;
use super::invalid;
use super::linger::LINGER_MAX;
use crate::budget::tie;
use crate::responses::UNCOUNTED_BYTES_MAX;
use crate::shares::{Claim, no_room_for};

pub(crate) struct Body {
    incoming: Incoming,
    read: bool,
}

impl Body {
    pub(super) fn new(incoming: Incoming) -> Body {
        Body { read: incoming.is_end_stream(), incoming }
    }

    pub(super) fn is_read(&self) -> bool {
        self.read
    }

    /// Discards the rest for a while. Dropping it would reset an HTTP/2 stream, and some clients
    /// then throw away the answer.
    pub(super) fn linger(mut self) {
        if !self.read {
            let discard = async move { while let Some(Ok(_)) = self.incoming.frame().await {} };
            spawn_unless_done(async { tokio::time::timeout(LINGER_MAX, discard).await });
        }
    }

    /// The bytes raise `claim`, and hold it for as long as they live.
    pub(super) async fn read(
        &mut self,
        bytes_max: usize,
        time_max: Duration,
        claim: Claim,
    ) -> Result<Bytes, Problem> {
        self.read_small_or(bytes_max, time_max, || claim).await
    }

    /// The same, but a body that is known to be small opens no claim.
    pub(super) async fn read_small_or(
        &mut self,
        bytes_max: usize,
        time_max: Duration,
        open: impl FnOnce() -> Claim,
    ) -> Result<Bytes, Problem> {
        if self.read {
            return Ok(Bytes::new());
        }
        let late = |_| {
            let detail = format!("the body was not complete after {}", Span(time_max));
            Problem { executed: Executed::No, ..Code::DeadlineExceeded.because(detail) }
        };
        let length = self.incoming.size_hint().exact();
        let claim = length.is_none_or(|length| length > UNCOUNTED_BYTES_MAX as u64).then(open);
        let mut collect = pin!(self.collect(bytes_max, claim));
        // Most bodies came with their heads, and are not worth a timer. Hyper may need a poll more.
        for _ in 0..2 {
            if let Poll::Ready(body) = poll_fn(|cx| Poll::Ready(collect.as_mut().poll(cx))).await {
                return body;
            }
            poll_again().await;
        }
        tokio::time::timeout(time_max, collect).await.map_err(late)?
    }

    async fn collect(
        &mut self,
        bytes_max: usize,
        mut claim: Option<Claim>,
    ) -> Result<Bytes, Problem> {
        let too_large = || {
            let limit = Size(bytes_max as u64);
            Code::BodyTooLarge.because(format!("the body is over the limit of {limit}"))
        };
        if self.incoming.size_hint().lower() > bytes_max as u64 {
            return Err(too_large());
        }
        let mut bytes = Vec::new();
        while let Some(frame) = self.incoming.frame().await {
            let frame = frame.map_err(|error| {
                invalid(format!("the body is cut short or malformed: {:#}", anyhow::anyhow!(error)))
            })?;
            let Some(data) = frame.data_ref() else { continue };
            let length = bytes.len() + data.len();
            if length > bytes_max {
                return Err(too_large());
            }
            if claim.as_mut().is_some_and(|claim| !claim.try_raise(length)) {
                return Err(no_room_for("bodies"));
            }
            bytes.extend_from_slice(data);
        }
        self.read = true;
        Ok(match claim {
            Some(claim) => tie(bytes, claim),
            None => bytes.into(),
        })
    }
}

/// Unlike Tokio's yield, it does not wait for a look at every socket.
async fn poll_again() {
    let mut has_yielded = false;
    poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await
}
