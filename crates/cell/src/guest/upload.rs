//! The body of a guest's request, until the request leaves.
//!
//! A guest that streams has its request leave once the body is complete, or fills its stream, or is left
//! unfinished for a moment. So a small body still travels whole, and with its length.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::Body as _;
use http_body_util::BodyExt;
use torpor_http::headers;
use torpor_model::call::Headers;
use torpor_model::limits::{BODY_BYTES_MAX, HEADER_BYTES_MAX};
use torpor_model::stream::{Frame, WHOLE_BYTES_MAX, Writer};
use wasmtime_wasi_http::Error;
use wasmtime_wasi_http::p2::bindings::http::types::ErrorCode;

use super::host_link::HostLink;
use super::sending::Sending;
use super::state::Body;
use super::stream::{Ending, Stream};

const PAUSE: Duration = Duration::from_millis(2);
const TOO_LARGE: ErrorCode = ErrorCode::HttpRequestBodySize(Some(BODY_BYTES_MAX as u64));
pub(super) const TRAILERS_TOO_LARGE: ErrorCode =
    ErrorCode::HttpRequestTrailerSectionSize(Some(HEADER_BYTES_MAX as u32));

pub(super) enum Upload {
    /// With its trailers.
    Whole(Pieces, Headers),
    /// The guest may still be writing it. The answer comes through the same stream.
    Flowing(Arc<Stream>),
}

/// The spare room of one growing buffer would count toward the memory limit.
#[derive(Default)]
pub(super) struct Pieces {
    pieces: Vec<Bytes>,
    bytes: usize,
}

/// How a body leaves.
pub(super) enum Departure {
    Whole(Bytes, Headers),
    /// With its length, if that is known.
    Follows(Option<u64>),
}

impl Pieces {
    pub fn push(&mut self, piece: Bytes) -> Result<(), ErrorCode> {
        self.bytes += piece.len();
        self.pieces.push(piece);
        if self.bytes > BODY_BYTES_MAX { Err(TOO_LARGE) } else { Ok(()) }
    }
}

impl Upload {
    /// Of a whole component.
    pub async fn collect(mut frames: Body) -> Result<Upload, Error> {
        let (mut pieces, mut trailers) = (Pieces::default(), Headers::default());
        while let Some(frame) = frames.frame().await.transpose()? {
            trailers = frame.trailers_ref().map_or(trailers, headers::flatten);
            pieces.push(frame.into_data().unwrap_or_default())?;
        }
        Ok(Upload::Whole(pieces, trailers))
    }

    pub fn stream(&self) -> Option<Arc<Stream>> {
        if let Upload::Flowing(stream) = self { Some(stream.clone()) } else { None }
    }

    /// Waits until the request is to leave.
    pub async fn depart(
        self,
        link: &HostLink,
        declared: Option<u64>,
    ) -> Result<Departure, ErrorCode> {
        let stream = match self {
            Upload::Whole(Pieces { pieces, .. }, trailers) => {
                return Ok(Departure::Whole(pieces.concat().into(), trailers));
            }
            Upload::Flowing(stream) => stream,
        };
        let is_settled =
            |it: &mut Writer| (it.has_ended() || it.unsent_bytes() > WHOLE_BYTES_MAX).then_some(());
        let paused = async {
            link.sleep(PAUSE).await;
            while link.answer.was_preempted() {
                link.sleep(PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = stream.until(is_settled) => {}
            () = paused, if declared.is_none_or(|it| it > WHOLE_BYTES_MAX as u64) => {}
        }
        stream.failure().map_or(Ok(()), Err)?;
        let length = stream.writer(|it| {
            matches!(it.unsent_end(), Some(Frame::End(trailers)) if trailers.is_empty())
                .then(|| it.unsent_bytes())
        });
        if length.is_some_and(|it| it <= WHOLE_BYTES_MAX) {
            return Ok(Departure::Whole(stream.take_all(), Headers::default()));
        }
        link.has_streamed_upload.store(true, Relaxed);
        Ok(Departure::Follows(length.map(|it| it as u64).or(declared)))
    }
}

/// For a callee that takes only whole bodies. With the trailers.
pub(super) async fn await_whole(stream: &Stream) -> Result<(Bytes, Headers), ErrorCode> {
    stream.allow_unsent(BODY_BYTES_MAX + 1);
    let outcome = |it: &mut Writer| match it.unsent_bytes() > BODY_BYTES_MAX {
        true => Some(Err(TOO_LARGE)),
        false => it.has_ended().then_some(Ok(())),
    };
    stream.until(outcome).await?;
    stream.failure().map_or(Ok(()), Err)?;
    Ok((stream.take_all(), stream.unsent_trailers()))
}

pub(super) fn write(stream: &Stream, bytes: &[u8]) -> Result<(), ErrorCode> {
    stream.write(bytes).or(Err(ErrorCode::HttpRequestBodySize(None)))
}

/// The request's error must say how much was sent, so a broken body does not pass on its cause.
pub(super) fn end(stream: &Stream, ending: Ending) {
    let ending = ending.map_err(|code| match code {
        ErrorCode::HttpRequestBodySize(_) => code,
        _ => ErrorCode::HttpProtocolError,
    });
    stream.end(ending.and_then(|it| {
        super::collector::check_fields(&it).map(|()| it).or(Err(TRAILERS_TOO_LARGE))
    }));
}

/// A stream that gets what a whole component writes. Its task is the call's, so it outlasts the answer.
pub(super) fn pumped(link: &Arc<HostLink>, frames: Body) -> Upload {
    let stream = Stream::new(link);
    stream.set_pumped();
    // Tokio's budget would make a finished body look unfinished.
    Sending::spawn(link, &stream, tokio::task::unconstrained(pump(frames, stream.clone())));
    Upload::Flowing(stream)
}

async fn pump(mut frames: Body, stream: Arc<Stream>) {
    let mut trailers = Default::default();
    let ending = loop {
        let next = std::future::poll_fn(|context| {
            if ready!(stream.poll_room(context)).is_none() {
                return Poll::Ready(None);
            }
            match Pin::new(&mut frames).poll_frame(context) {
                Poll::Pending if stream.is_left() => {
                    Poll::Ready(Some(Err(Error::HttpProtocolError)))
                }
                frame => frame,
            }
            .map(Some)
        });
        let Some(frame) = next.await else { return };
        let frame = match frame {
            None => break Ok(trailers),
            Some(Err(Error::HttpRequestBodySize(bytes))) => {
                break Err(ErrorCode::HttpRequestBodySize(bytes));
            }
            Some(Err(_)) => break Err(ErrorCode::HttpProtocolError),
            Some(Ok(frame)) => frame,
        };
        trailers = frame.trailers_ref().map(headers::flatten).unwrap_or_default();
        if let Some(Err(code)) = frame.data_ref().map(|it| write(&stream, it)) {
            break Err(code);
        }
    };
    end(&stream, ending);
}
