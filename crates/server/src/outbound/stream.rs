//! The bodies of an outbound request whose guest streams.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming};
use tokio::sync::watch;
use tokio::time::Instant as Deadline;
use torpor_cell::now;
use torpor_fair::{Budget, Limit, Permit};
use torpor_http::reply;
use torpor_model::Name;
use torpor_model::call::Headers;
use torpor_model::host_call::{HostFailure, NetworkFailure};
use torpor_model::stream::{Piece, Writer};

use super::client::{after, by};
use crate::driver::{End, poll_gather};

/// An error here makes hyper close the connection, so a server never takes a cut upload for a whole one.
pub(super) struct Upload {
    pub end: Arc<End>,
    pub permit: Permit,
    /// Of a declared length. Hyper asks for nothing after that.
    pub missing_bytes: Option<u64>,
    /// Set once hyper has all of it.
    pub is_complete: watch::Sender<bool>,
}

impl Body for Upload {
    type Data = Bytes;
    type Error = &'static str;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Upload { end, permit, missing_bytes, is_complete } = self.get_mut();
        let reserve = |bytes| permit.try_grow_to(bytes, Limit::Share);
        let read = ready!(end.poll_reader(context, |it| it.read(now(), reserve)));
        let bytes = match read.and_then(Result::ok).ok_or("the guest's body is cut short")? {
            Piece::Data(bytes) => bytes,
            Piece::End(_) if is_complete.send_replace(true) => return Poll::Ready(None),
            Piece::End(trailers) => {
                return Poll::Ready(reply::trailers(&trailers).map(|it| Ok(Frame::trailers(it))));
            }
        };
        *missing_bytes = missing_bytes.map(|it| it - bytes.len() as u64);
        is_complete.send_replace(*missing_bytes == Some(0));
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }
}

pub(super) struct Download<'a> {
    pub end: &'a End,
    pub tenant: &'a Name,
    pub budget: &'a Budget,
    pub first_byte_by: Option<Deadline>,
    pub pause_max: Option<Duration>,
}

impl Download<'_> {
    /// Reads from the server only what the guest has given credit for. Returns the trailers.
    pub async fn run(mut self, mut body: Incoming) -> Result<Headers, HostFailure> {
        loop {
            self.end.writer_is(Writer::has_credit).await;
            let limit = self.first_byte_by.take().or_else(|| after(self.pause_max));
            let gathered = poll_fn(|context| poll_gather(&mut body, context));
            let (bytes, end) = by(limit, NetworkFailure::ResponseTimeout, gathered).await?;
            self.end.write(bytes, self.tenant, self.budget).await;
            if let Some(end) = end {
                self.end.writer_is(|it| it.unsent_bytes() == 0).await;
                return end.map_err(|error| NetworkFailure::ResponseIncomplete.because(&error));
            }
        }
    }
}
