//! Sends an HTTP/2 request's head and its small body in one TCP segment, as the floor's requests go.
//!
//! Hyper flushes the head before the task of the body has run. The second segment then also draws a bare
//! acknowledgment from the node's kernel, which makes four segments of a call's two.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

pub struct Gathering<S> {
    stream: BufWriter<S>,
    has_yielded: bool,
}

type Polled<T> = Poll<io::Result<T>>;

impl<S: AsyncWrite> Gathering<S> {
    pub fn new(stream: S) -> Gathering<S> {
        Gathering { stream: BufWriter::new(stream), has_yielded: false }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Gathering<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Polled<()> {
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathering<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    /// First lets the tasks run that are ready. It waits for nothing else.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        if !self.stream.buffer().is_empty() && !std::mem::replace(&mut self.has_yielded, true) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let flushed = ready!(Pin::new(&mut self.stream).poll_flush(cx));
        self.has_yielded = false;
        Poll::Ready(flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
