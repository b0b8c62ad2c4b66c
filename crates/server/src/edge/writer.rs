//! What hyper or `h2` writes to a client, with changes for which they have no setting.
//!
//! A proper answer takes the place of hyper's bare one to a head that it cannot parse. On HTTP/1 that is
//! all it writes while no request is being answered, so no byte of a guest's can be mistaken for it.
//!
//! On HTTP/2 the small writes are [gathered](super::gathering). And the screen's own frames go between the others.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep_until};
use torpor_model::Problem;
use torpor_model::Size;
use torpor_model::limits::HEADER_BYTES_MAX;

use super::activity::{Output, Stage};
use super::frames::{Frames, PREFACE, RESET};
use super::gathering::{Gathered, poll_write_all};
use super::reader::{ConnectionReader, Socket};
use super::{Answer, ConnectionSlot, Edge, invalid};

pub(super) trait Answering: Unpin {
    fn slot(&self) -> &ConnectionSlot;
    fn refuse(&self, problem: Problem) -> Answer;
    fn edge(&self) -> &impl Edge;
}

pub(super) struct ConnectionWriter<S, A> {
    stream: S,
    reader: ConnectionReader,
    answering: A,
    /// Those that it has written, over HTTP/2.
    frames: Frames,
    /// What is left to write of ours.
    replacement: Option<Bytes>,
    gathered: Gathered,
    rest: Option<Pin<Box<Sleep>>>,
    /// What was read to tell the version, and is yet to be given out.
    first: Vec<u8>,
}

impl<S, A> ConnectionWriter<S, A> {
    pub fn new(stream: S, reader: ConnectionReader, answering: A) -> ConnectionWriter<S, A> {
        ConnectionWriter {
            stream,
            reader,
            answering,
            frames: Frames::without_preface(),
            replacement: None,
            first: Vec::new(),
            gathered: Gathered::default(),
            rest: None,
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

impl<S: Socket, A: Answering> AsyncRead for ConnectionWriter<S, A> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Polled<()> {
        if self.first.is_empty() {
            return self.poll_reader(cx, buf);
        }
        let rest = buf.remaining().min(self.first.len());
        let rest = self.first.split_off(rest);
        buf.put_slice(&std::mem::replace(&mut self.first, rest));
        Poll::Ready(Ok(()))
    }
}

impl<S: Socket, A: Answering> ConnectionWriter<S, A> {
    /// For before any read.
    pub fn poll_is_http2(&mut self, cx: &mut Context) -> Polled<bool> {
        while self.first.len() < PREFACE.len() && PREFACE.starts_with(&self.first) {
            let mut space = [0; PREFACE.len()];
            let buf = &mut ReadBuf::new(&mut space[self.first.len()..]);
            ready!(self.poll_reader(cx, buf))?;
            if buf.filled().is_empty() {
                break;
            }
            self.first.extend_from_slice(buf.filled());
        }
        Poll::Ready(Ok(self.first == PREFACE || self.stream.has_chosen_http2()))
    }

    fn poll_reader(&mut self, cx: &mut Context, buf: &mut ReadBuf) -> Polled<()> {
        let ConnectionWriter { stream, reader, answering, frames, .. } = self;
        // An early refusal must leave before all that `h2` writes later.
        let edge = frames.may_interject().then(|| answering.edge());
        reader.poll_read(stream, (answering.slot(), edge), cx, buf)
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
        let ConnectionWriter { stream, reader, answering, frames, replacement, gathered, .. } =
            self.get_mut();
        let mut activity = answering.slot().activity.lock();
        // Until the flush that follows every write.
        activity.output = Output::Blocked;
        if activity.is_http2 {
            if frames.may_interject() {
                gathered.take_from(reader.own_frames(), activity.polls);
            }
            let mut written = gathered.poll_write(stream, cx, bufs, activity.polls);
            // `h2` reads nothing more until it has room to acknowledge them.
            if written.is_pending() && reader.has_unacknowledged_settings() {
                written = gathered.overdraw(cx, bufs).map(Ok);
            }
            activity.gathered_bytes = gathered.len();
            if written.is_pending() {
                reader.limit_wait_of_small_frames(cx);
            }
            let written = ready!(written)?;
            let (mut left, mut resets) = (written, 0);
            for buf in bufs {
                let bytes = buf.len().min(left);
                left -= bytes;
                frames.find_starts(&buf[..bytes], |frame| {
                    resets += usize::from(frame.kind() == RESET);
                    reader.h2_wrote(frame);
                });
            }
            activity.wrote_http2(written, resets);
            return Poll::Ready(Ok(written));
        }
        if replacement.is_none() && activity.is_quiet {
            let problem = bufs.first().and_then(|bare| cause(bare));
            *replacement = problem.map(|problem| encode(&answering.refuse(problem), &bufs[0]));
        }
        let Some(ours) = replacement else { return Pin::new(stream).poll_write_vectored(cx, bufs) };
        poll_write_all(stream, cx, ours).map_ok(|()| bufs.iter().map(|buf| buf.len()).sum())
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// Hyper comes here in every poll, after it has begun a request and before the core gets that.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        let ConnectionWriter { stream, reader, answering, frames, gathered, .. } = self.get_mut();
        let mut activity = answering.slot().activity.lock();
        if frames.may_interject() {
            gathered.take_from(reader.own_frames(), activity.polls);
        }
        let flushed = gathered.poll_flush(stream, cx, activity.polls);
        activity.gathered_bytes = gathered.len();
        if !activity.is_http2 && activity.count(Stage::Running) > 0 {
            reader.watch_for_hang_up(stream.tcp(), cx)?;
        }
        activity.is_quiet = activity.is_idle() && !activity.is_http2;
        activity.output = if flushed.is_ready() { Output::Flushed } else { Output::Blocked };
        activity.close_if_giving_way();
        if flushed.is_pending() {
            reader.limit_wait_of_small_frames(cx);
        } else if reader.waits_for_flush(&activity) {
            cx.waker().wake_by_ref();
        }
        flushed
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        // From here on, only input that is discarded wakes the connection, and its eviction.
        self.answering.slot().activity.lock().note_progress();
        let ConnectionWriter { stream, gathered, answering, rest, .. } = self.get_mut();
        ready!(gathered.poll_empty(stream, cx))?;
        answering.slot().activity.lock().is_shut = true;
        if let Some(from) = answering.slot().activity.lock().discard_from.take() {
            *rest = Some(Box::pin(sleep_until(from)));
        }
        if let Some(rest) = rest {
            ready!(rest.as_mut().poll(cx));
        }
        Pin::new(stream).poll_shutdown(cx)
    }
}
