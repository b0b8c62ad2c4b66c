//! Counts the requests that have wholly left a connection for the kernel, which hyper does not tell.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

/// A request counts at the first flush after its end, as hyper and TLS buffer it until then.
pub(super) struct Counting<S> {
    stream: S,
    has_ended: Arc<AtomicBool>,
    requests: watch::Sender<u64>,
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
        (Counting { stream, has_ended, requests }, written)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Counting<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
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
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.has_ended.swap(false, Relaxed) {
            self.requests.send_modify(|count| *count += 1);
        }
        Poll::Ready(Ok(()))
    }

    /// A server that has closed would acknowledge no farewell, and the request would look undelivered.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
