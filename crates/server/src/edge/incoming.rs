//! A request's body as it comes from its connection, over either version of HTTP.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use h2::RecvStream;
use http::HeaderMap;
use http::header::CONTENT_LENGTH;
use hyper::body::{Body, Frame, SizeHint};
use tokio::sync::oneshot;
use torpor_model::Problem;

use super::frames::FRAME_BYTES_MAX;
use super::{headers, invalid};

pub(super) enum Incoming {
    Http1(hyper::body::Incoming),
    Http2(Inflow),
}

/// Its client's window opens by what its reader takes.
pub(super) struct Inflow {
    stream: RecvStream,
    /// Of a declared length, what its reader has yet to take.
    left: Option<u64>,
    /// Frames that were [set aside](Incoming::poll_set_aside), and joined.
    aside: VecDeque<Vec<u8>>,
    /// Used when the body is first asked for.
    invitation: Option<oneshot::Sender<()>>,
}

impl Incoming {
    pub fn of_http2(
        stream: RecvStream,
        head: &HeaderMap,
        invitation: Option<oneshot::Sender<()>>,
    ) -> Incoming {
        let number = |it: &http::HeaderValue| headers::whole_number(it.to_str().ok()?);
        let declared = head.get(CONTENT_LENGTH).and_then(number);
        let left = declared.or(stream.is_end_stream().then_some(0));
        Incoming::Http2(Inflow { stream, left, aside: VecDeque::new(), invitation })
    }

    /// For a body that is only discarded. A client that waits for `100 Continue` need not send it.
    pub fn withdraw_invitation(&mut self) {
        if let Incoming::Http2(body) = self {
            body.invitation = None;
        }
    }

    /// For while its reader is behind. Takes the frames that have come, and opens no window for them.
    ///
    /// `h2` would keep each apart, and ends a connection that has many small ones. Is ready once no more can come.
    pub fn poll_set_aside(&mut self, context: &mut Context) -> Poll<()> {
        let Incoming::Http2(Inflow { stream, aside, .. }) = self else { return Poll::Ready(()) };
        // The stream gives its end or its error again.
        while let Some(Ok(data)) = ready!(stream.poll_data(context)) {
            match aside.back_mut().filter(|it| it.len() + data.len() <= FRAME_BYTES_MAX) {
                Some(last) => last.extend_from_slice(&data),
                None => aside.push_back(data.to_vec()),
            }
        }
        Poll::Ready(())
    }
}

impl Inflow {
    fn poll_frame(
        &mut self,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        self.invitation.take().map(|it| it.send(()));
        let data = match self.aside.pop_front() {
            Some(joined) => Some(joined.into()),
            None => ready!(self.stream.poll_data(context)).transpose()?,
        };
        let Some(data) = data else {
            let trailers = ready!(self.stream.poll_trailers(context))?;
            return Poll::Ready(trailers.map(|it| Ok(Frame::trailers(it))));
        };
        let _it_may_be_reset = self.stream.flow_control().release_capacity(data.len());
        self.left = self.left.map(|left| left.saturating_sub(data.len() as u64));
        Poll::Ready(Some(Ok(Frame::data(data))))
    }
}

impl Body for Incoming {
    type Data = Bytes;
    type Error = Problem;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Problem>>> {
        match self.get_mut() {
            Incoming::Http1(body) => Pin::new(body).poll_frame(context).map_err(cut_short),
            Incoming::Http2(body) => body.poll_frame(context).map_err(cut_short),
        }
    }

    fn is_end_stream(&self) -> bool {
        match self {
            Incoming::Http1(body) => body.is_end_stream(),
            Incoming::Http2(body) => body.aside.is_empty() && body.stream.is_end_stream(),
        }
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Incoming::Http1(body) => body.size_hint(),
            Incoming::Http2(body) => body.left.map(SizeHint::with_exact).unwrap_or_default(),
        }
    }
}

fn cut_short(error: impl Into<anyhow::Error>) -> Problem {
    invalid(format!("the body is cut short or malformed: {:#}", error.into()))
}
