//! Counts the requests that have wholly left a connection for the kernel, which hyper does not tell.
//!
//! Hyper drops an unwritten request at the end of its input. But a server that has accepted one may shut only
//! its own side, and read on. So that end is held back until the request is written, or the connection is reset.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use torpor_model::limits::HEADER_BYTES_MAX;

use super::transport::Transport;

const STATUS_AT: usize = "HTTP/1.1 ".len();

/// A request counts at the first flush after its end, as hyper and TLS buffer it until then.
pub(super) struct Counting<S> {
    stream: S,
    /// That beneath `stream`.
    transport: Transport,
    is_half_closed: watch::Sender<bool>,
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
    /// From the end of the input on.
    reset: Option<BoxFuture<'static, ()>>,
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
}

pub(super) struct Written {
    /// A request's body sets this once hyper has all of it.
    pub has_ended: Arc<AtomicBool>,
    /// It is closed with the stream.
    pub requests: watch::Receiver<u64>,
    /// True once the end of the input has been held back.
    pub is_half_closed: watch::Receiver<bool>,
}

impl<S> Counting<S> {
    pub fn new(stream: S, transport: Transport) -> (Counting<S>, Written) {
        let ((requests, counted), (is_half_closed, told)) =
            (watch::channel(0), watch::channel(false));
        let has_ended = Arc::<AtomicBool>::default();
        let written =
            Written { has_ended: has_ended.clone(), requests: counted, is_half_closed: told };
        (
            Counting { stream, transport, is_half_closed, has_ended, requests, unwritten: None },
            written,
        )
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
        let Counting { unwritten, transport, is_half_closed, .. } = &mut *self;
        match unwritten {
            Some(request) if !is_end => request.note_answer(bytes),
            Some(request) if request.is_accepted == Some(true) => {
                let reset = request.reset.get_or_insert_with(|| {
                    is_half_closed.send_replace(true);
                    Box::pin(transport.clone().broken())
                });
                ready!(reset.as_mut().poll(context));
                *unwritten = None;
            }
            _ => {}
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
        self.unwritten.get_or_insert_default();
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.has_ended.swap(false, Relaxed) {
            self.requests.send_modify(|count| *count += 1);
            if self.unwritten.take().is_some_and(|it| it.reset.is_some()) {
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
