//! A socket that closes gently.
//!
//! Closing with unread input resets the connection, and a client that is still sending would lose
//! the answer that tells it why. So a shutdown discards input until the client closes, or time is up.
//! A client that is still [taking its answer](super::delivery) has more time.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};
use tokio_rustls::server::TlsStream;

use super::connection::CLIENT_TIMEOUT;
use super::delivery::Delivery;
use super::reader::Socket;

pub(super) const LINGER_MAX: Duration = Duration::from_secs(10);
/// Up to this, a copy and a `send` cost less than a `writev`, which passes through the file layer.
const JOINED_BYTES_MAX: usize = 1 << 10;
const DISCARD_BYTES: usize = 16 << 10;

pub(super) struct Lingering {
    stream: TcpStream,
    closing: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Lingering {
    pub fn new(stream: TcpStream) -> Lingering {
        Lingering { stream, closing: None }
    }
}

impl Socket for Lingering {
    fn tcp(&self) -> &TcpStream {
        &self.stream
    }
}

impl Socket for TlsStream<Lingering> {
    fn tcp(&self) -> &TcpStream {
        self.get_ref().0.tcp()
    }

    fn has_chosen_http2(&self) -> bool {
        self.get_ref().1.alpn_protocol() == Some(b"h2")
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Lingering {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Polled<()> {
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl AsyncWrite for Lingering {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Polled<usize> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Polled<usize> {
        let length = bufs.iter().map(|buf| buf.len()).sum();
        if length > JOINED_BYTES_MAX {
            return Pin::new(&mut self.stream).poll_write_vectored(cx, bufs);
        }
        let mut joined = [0; JOINED_BYTES_MAX];
        io::Write::write_vectored(&mut &mut joined[..], bufs)?;
        self.poll_write(cx, &joined[..length])
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        let Lingering { stream, closing } = self.get_mut();
        if closing.is_none() {
            ready!(Pin::new(&mut *stream).poll_shutdown(cx))?;
        }
        let (began, deadline) =
            closing.get_or_insert_with(|| (Instant::now(), Box::pin(sleep(LINGER_MAX))));
        let mut discarded = [0; DISCARD_BYTES];
        loop {
            if deadline.as_mut().poll(cx).is_ready() {
                if began.elapsed() >= CLIENT_TIMEOUT
                    || !Delivery::of(stream.as_raw_fd()).is_pending()
                {
                    break;
                }
                deadline.as_mut().reset(Instant::now() + LINGER_MAX);
                continue;
            }
            let mut buf = ReadBuf::new(&mut discarded);
            ready!(Pin::new(&mut *stream).poll_read(cx, &mut buf))?;
            if buf.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
