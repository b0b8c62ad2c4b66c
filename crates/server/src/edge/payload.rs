//! An answer's body, which keeps its request counted until its last byte is written.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use http::Version;
use hyper::body::{Frame, SizeHint};
use torpor_http::trailers::Trailers;
use torpor_model::Problem;

use super::activity::Exchange;
use super::call::HeldStream;
use super::streamed::{Flow, Streamed};
use super::transfer::Transfer;

pub(super) struct Payload {
    unwritten: Option<Unwritten>,
    /// The end of an HTTP/2 stream waits until this is written, so that the stream can be reset till then.
    awaited: Option<Weak<Transfer>>,
    trailers: Option<Box<Trailers>>,
    /// In place of the others.
    streamed: Option<Streamed>,
    /// Likewise, and only over HTTP/2, whose stream takes it over.
    pub held: Option<Box<(HeldStream, Exchange)>>,
}

pub(super) struct Unwritten {
    pub bytes: Bytes,
    pub keeper: Keeper,
}

pub(super) enum Keeper {
    Exchange(Exchange),
    Flow(Arc<Flow>),
    Nobody,
}

impl Payload {
    pub fn streamed(streamed: Streamed) -> Payload {
        Payload {
            unwritten: None,
            awaited: None,
            trailers: None,
            streamed: Some(streamed),
            held: None,
        }
    }

    /// Over HTTP/2, its stream is to be reset once this is cut.
    pub fn transfer(&self) -> Option<Weak<Transfer>> {
        self.streamed.as_ref().map(Streamed::transfer).or_else(|| self.awaited.clone())
    }

    pub fn held(stream: HeldStream, exchange: Exchange) -> Payload {
        let held = Some(Box::new((stream, exchange)));
        Payload { unwritten: None, awaited: None, trailers: None, streamed: None, held }
    }

    pub fn new(
        bytes: Bytes,
        trailers: Option<Trailers>,
        exchange: Exchange,
        version: Version,
    ) -> Payload {
        let awaited =
            exchange.transfer().filter(|_| version == Version::HTTP_2).map(Arc::downgrade);
        Payload {
            unwritten: (!bytes.is_empty())
                .then_some(Unwritten { bytes, keeper: Keeper::Exchange(exchange) }),
            awaited,
            trailers: trailers.map(Box::new),
            streamed: None,
            held: None,
        }
    }
}

impl hyper::body::Body for Payload {
    type Data = Unwritten;
    type Error = Problem;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Unwritten>, Problem>>> {
        if let Some(streamed) = &mut self.streamed {
            return streamed.poll_frame(context);
        }
        if let Some(body) = self.unwritten.take() {
            return Poll::Ready(Some(Ok(Frame::data(body))));
        }
        let Some(transfer) = self.awaited.as_ref().and_then(Weak::upgrade) else {
            return Poll::Ready(self.trailers.take().map(|it| Ok(Frame::trailers(it.0))));
        };
        let _its_task_acts_on_a_cut = transfer.poll_cut(context);
        Poll::Pending
    }

    fn is_end_stream(&self) -> bool {
        self.unwritten.is_none()
            && self.awaited.is_none()
            && self.trailers.is_none()
            && self.streamed.is_none()
            && self.held.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        if self.streamed.is_some() || self.held.is_some() || self.trailers.is_some() {
            return SizeHint::default();
        }
        SizeHint::with_exact(self.unwritten.as_ref().map_or(0, Buf::remaining) as u64)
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
        match &self.keeper {
            Keeper::Exchange(exchange) => exchange.note_progress(count),
            Keeper::Flow(flow) => flow.moved.notify_one(),
            Keeper::Nobody => {}
        }
    }
}
