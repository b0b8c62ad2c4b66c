//! What hyper writes to a client, with three changes for which it has no setting.
//!
//! A proper answer takes the place of its bare one to a head that it cannot parse. On HTTP/1 that is
//! all it writes while no request is being answered, so no byte of a guest's can be mistaken for it.
//!
//! On HTTP/2 it would write each refusal before it takes the next request. These wait for each other.
//! And the [refunds for padding](super::padding) go between its frames.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use torpor_model::Problem;
use torpor_model::Size;
use torpor_model::limits::HEADER_BYTES_MAX;

use super::activity::{Output, Stage};
use super::frames::Frames;
use super::reader::{ConnectionReader, Socket};
use super::{Answer, ConnectionSlot, invalid};

/// Half of what hyper gathers for one write.
const CORKED_BYTES_MAX: usize = 8 << 10;

pub(super) trait Answering: Unpin {
    fn slot(&self) -> &ConnectionSlot;
    fn refuse(&self, problem: Problem) -> Answer;
}

pub(super) struct ConnectionWriter<S, A> {
    stream: S,
    reader: ConnectionReader,
    answering: A,
    /// Those that it has written, over HTTP/2.
    frames: Frames,
    /// What is left to write of ours.
    replacement: Option<Bytes>,
    refunds: Bytes,
}

impl<S, A> ConnectionWriter<S, A> {
    pub fn new(stream: S, reader: ConnectionReader, answering: A) -> ConnectionWriter<S, A> {
        ConnectionWriter {
            stream,
            reader,
            answering,
            frames: Frames::without_preface(),
            replacement: None,
            refunds: Bytes::new(),
        }
    }
}

fn cause(bare: &[u8]) -> Option<Problem> {
    let limit = Size(HEADER_BYTES_MAX as u64);
    Some(match bare.strip_prefix(b"HTTP/1.")?.get(2..5)? {
        b"414" | b"431" => invalid(format!(
            "the path and headers are over the limit of {limit}, or there are over {} headers",
            super::headers::HEADERS_PARSED_MAX
        )),
        _ => invalid("the request is not well-formed HTTP/1.1"),
    })
}

/// It keeps the date of the `bare` answer.
fn encode(answer: &Answer, bare: &[u8]) -> Bytes {
    let (status, length) = (answer.status(), answer.body().len());
    let mut bytes =
        format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {length}\r\n")
            .into_bytes();
    for (name, value) in answer.headers() {
        bytes.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
    }
    let mut lines = bare.split_inclusive(|byte| *byte == b'\n');
    let date = lines.find(|line| line.starts_with(b"date:")).unwrap_or_default();
    [&bytes[..], date, b"\r\n", answer.body()].concat().into()
}

type Polled<T> = Poll<io::Result<T>>;

fn poll_write_all(
    stream: &mut (impl AsyncWrite + Unpin),
    cx: &mut Context,
    bytes: &mut Bytes,
) -> Polled<()> {
    while !bytes.is_empty() {
        match ready!(Pin::new(&mut *stream).poll_write(cx, bytes))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            written => bytes.advance(written),
        }
    }
    Poll::Ready(Ok(()))
}

impl<S: Socket, A: Answering> AsyncRead for ConnectionWriter<S, A> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Polled<()> {
        let ConnectionWriter { stream, reader, answering, .. } = self.get_mut();
        reader.poll_read(stream, answering.slot(), cx, buf)
    }
}

impl<S: Socket + AsyncWrite, A: Answering> AsyncWrite for ConnectionWriter<S, A> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Polled<usize> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Polled<usize> {
        let ConnectionWriter { stream, reader, answering, frames, replacement, refunds } =
            self.get_mut();
        let mut activity = answering.slot().activity.lock();
        let length = bufs.iter().map(|buf| buf.len()).sum();
        if length < CORKED_BYTES_MAX && activity.is_corked {
            activity.output = activity.output.max(Output::Corked);
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        // Until the flush that follows every write.
        activity.output = Output::Blocked;
        if replacement.is_none() && activity.is_quiet {
            let problem = bufs.first().and_then(|bare| cause(bare));
            *replacement = problem.map(|problem| encode(&answering.refuse(problem), &bufs[0]));
        }
        let Some(ours) = replacement else {
            ready!(poll_write_all(stream, cx, refunds))?;
            let written = ready!(Pin::new(stream).poll_write_vectored(cx, bufs))?;
            if activity.is_http2 {
                let (mut left, mut resets) = (written, 0);
                for buf in bufs {
                    let bytes = buf.len().min(left);
                    left -= bytes;
                    frames.find_resets(&buf[..bytes], |stream| {
                        resets += 1;
                        reader.note_reset(stream);
                    });
                }
                activity.wrote_http2(written, resets);
            }
            return Poll::Ready(Ok(written));
        };
        poll_write_all(stream, cx, ours).map_ok(|()| length)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// Hyper comes here in every poll, after it has begun a request and before the core gets that.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        let ConnectionWriter { stream, reader, answering, frames, refunds, .. } = self.get_mut();
        if !reader.refunds().is_empty() && refunds.is_empty() && frames.is_between_frames() {
            *refunds = std::mem::take(reader.refunds()).freeze();
        }
        let flushed = match poll_write_all(stream, cx, refunds)? {
            Poll::Ready(()) => Pin::new(&mut *stream).poll_flush(cx),
            Poll::Pending => Poll::Pending,
        };
        let mut activity = answering.slot().activity.lock();
        if !activity.is_http2 && activity.count(Stage::Running) > 0 {
            reader.watch_for_hang_up(stream.tcp(), cx)?;
        }
        activity.is_quiet = activity.is_idle() && !activity.is_http2;
        activity.output = if flushed.is_ready() { Output::Flushed } else { Output::Blocked };
        let owes_more = !reader.refunds().is_empty() && frames.is_between_frames();
        if flushed.is_ready() && (owes_more || reader.waits_for_flush(&activity)) {
            cx.waker().wake_by_ref();
        }
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        // From here on, only input that is discarded wakes the connection, and its eviction.
        self.answering.slot().activity.lock().note_progress();
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
