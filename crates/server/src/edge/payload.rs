//! An answer's body, which keeps its request counted until hyper has written its last byte.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use hyper::body::{Frame, SizeHint};

use super::activity::Exchange;

pub(super) struct Payload(Option<Unwritten>);

pub(super) struct Unwritten {
    bytes: Bytes,
    exchange: Exchange,
}

impl Payload {
    pub fn new(bytes: Bytes, exchange: Exchange) -> Payload {
        Payload((!bytes.is_empty()).then_some(Unwritten { bytes, exchange }))
    }
}

impl hyper::body::Body for Payload {
    type Data = Unwritten;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Unwritten>, Infallible>>> {
        Poll::Ready(self.0.take().map(|body| Ok(Frame::data(body))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.0.as_ref().map_or(0, Buf::remaining) as u64)
    }
}

impl Buf for Unwritten {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        self.exchange.activity().note_progress();
    }
}
