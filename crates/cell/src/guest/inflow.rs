//! The reading end of a [`Stream`], as a guest holds it on either runtime.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use torpor_http::reply;
use torpor_model::stream::Piece;

use super::state::Body;
use super::stream::{Stream, Waiter};

/// Dropping it leaves the other direction as it is.
pub(super) struct Inflow(Arc<Stream>);

impl Inflow {
    pub fn shared(stream: Arc<Stream>) -> Arc<Inflow> {
        Arc::new(Inflow(stream))
    }
}

impl std::ops::Deref for Inflow {
    type Target = Stream;

    fn deref(&self) -> &Stream {
        &self.0
    }
}

impl Drop for Inflow {
    fn drop(&mut self) {
        self.stop_reading();
    }
}

/// For a whole component.
pub(super) fn into_body(first: Bytes, rest: Option<Arc<Stream>>) -> Body {
    match rest {
        None => Full::new(first).map_err(|never| match never {}).boxed_unsync(),
        Some(stream) => Incoming { first, rest: Some(Inflow(stream)) }.boxed_unsync(),
    }
}

struct Incoming {
    first: Bytes,
    /// None once it has ended.
    rest: Option<Inflow>,
}

impl http_body::Body for Incoming {
    type Data = Bytes;
    type Error = wasmtime_wasi_http::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<http_body::Frame<Bytes>, Self::Error>>> {
        if !self.first.is_empty() {
            return Poll::Ready(Some(Ok(http_body::Frame::data(std::mem::take(&mut self.first)))));
        }
        let Some(stream) = &self.rest else { return Poll::Ready(None) };
        stream.watch(Waiter::Reader, context.waker());
        Poll::Ready(match ready!(stream.read())? {
            Piece::Data(bytes) => Some(Ok(http_body::Frame::data(bytes))),
            Piece::End(trailers) => {
                self.rest = None;
                reply::trailers(&trailers).map(|it| Ok(http_body::Frame::trailers(it)))
            }
        })
    }
}
