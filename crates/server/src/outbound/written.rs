//! Counts the requests that have wholly left a connection for the kernel, which hyper does not tell.
//!
//! Hyper drops an unwritten request at the end of its input. But a server that has accepted one may shut only
//! its own side, and read on. So that end is held back while the request is being written.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Sleep, sleep};
use torpor_model::limits::HEADER_BYTES_MAX;

/// Only a write shows whether a server still reads. A guest that makes none for so long is told of the end.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const STATUS_AT: usize = "HTTP/1.1 ".len();

/// A request counts at the first flush after its end, as hyper and TLS buffer it until then.
pub(super) struct Counting<S> {
    stream: S,
    has_ended: Arc<AtomicBool>,
    requests: watch::Sender<u64>,
    unwritten: Option<Unwritten>,
}

/// A request between its first write and its count.
#[derive(Default)]
struct Unwritten {
    /// What has come after the last interim head, until it shows the final status.
    answer: Vec<u8>,
    is_accepted: Option<bool>,
    is_blocked: bool,
    /// From the end of the input, or from the last write after that.
    silence: Option<Pin<Box<Sleep>>>,
}

impl Unwritten {
    fn note_answer(&mut self, bytes: &[u8]) {
        if self.is_accepted.is_none() {
            self.answer.extend(bytes);
            while self.answer.get(STATUS_AT) == Some(&b'1') {
                let Some(at) = self.answer.windows(4).position(|it| it == b"\r\n\r\n") else {
                    return self.answer.truncate(HEADER_BYTES_MAX);
                };
                self.answer.drain(..at + 4);
            }
            self.is_accepted = self.answer.get(STATUS_AT).map(|digit| *digit == b'2');
        }
    }

    fn note_write<T>(&mut self, written: Poll<T>) -> Poll<T> {
        self.is_blocked = written.is_pending();
        if let Some(silence) = &mut self.silence {
            silence.as_mut().reset(tokio::time::Instant::now() + SILENCE_MAX);
        }
        written
    }

    fn poll_end_of_input(&mut self, context: &mut Context) -> Poll<()> {
        while self.is_accepted == Some(true) {
            let silence = self.silence.get_or_insert_with(|| Box::pin(sleep(SILENCE_MAX)));
            ready!(silence.as_mut().poll(context));
            (self.is_accepted, self.silence) = (Some(self.is_blocked), None);
        }
        Poll::Ready(())
    }
}

pub(super) struct Written {
    /// A request's body sets this once hyper has all of it.
    pub has_ended: Arc<AtomicBool>,
    /// It is closed with the stream.
    pub requests: watch::Receiver<u64>,
}

impl<S> Counting<S> {
    pub fn new(stream: S) -> (Counting<S>, Written) {
        let ((requests, receiver), has_ended) = (watch::channel(0), Arc::<AtomicBool>::default());
        let written = Written { has_ended: has_ended.clone(), requests: receiver };
        (Counting { stream, has_ended, requests, unwritten: None }, written)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Counting<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        let read = ready!(Pin::new(&mut self.stream).poll_read(context, buffer));
        let bytes = &buffer.filled()[start..];
        // TLS takes an end without its farewell for an error, and repeats that as TCP repeats an end.
        let is_end = match &read {
            Ok(()) => bytes.is_empty(),
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        match &mut self.unwritten {
            Some(request) if is_end => ready!(request.poll_end_of_input(context)),
            Some(request) => request.note_answer(bytes),
            None => {}
        }
        Poll::Ready(read)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Counting<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.unwritten.get_or_insert_default().note_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        if let Some(request) = &mut self.unwritten {
            request.is_blocked = flushed.is_pending();
        }
        ready!(flushed)?;
        if self.has_ended.swap(false, Relaxed) {
            self.requests.send_modify(|count| *count += 1);
            if self.unwritten.take().is_some_and(|it| it.silence.is_some()) {
                context.waker().wake_by_ref();
            }
        }
        Poll::Ready(Ok(()))
    }

    /// A server that has closed would acknowledge no farewell, and the request would look undelivered.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_final_status_accepts_a_request() {
        for (status, piece_bytes) in [202, 413].into_iter().flat_map(|it| [(it, 1), (it, 99)]) {
            let mut request = Unwritten::default();
            let answer = format!("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 {status} \r\n\r\n2222");
            answer.as_bytes().chunks(piece_bytes).for_each(|it| request.note_answer(it));
            assert_eq!(request.is_accepted, Some(status == 202));
        }
    }
}
