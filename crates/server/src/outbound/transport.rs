//! A TCP connection to a guest's server, under HTTP or by itself. Each write to it, and its end, passes a fence here.
//!
//! The kernel takes megabytes that the server has yet to get, and drops them at a reset. So bytes count as
//! delivered only once they are acknowledged.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use torpor_model::stream::{PIECE_BYTES_MAX, PROGRESS_INTERVAL};

use super::fence::Fence;

/// The kernel wakes nobody at an acknowledgment, so it is asked after pauses that double.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(32);

/// The socket is closed with the last clone.
#[derive(Clone)]
pub(super) struct Transport(pub Arc<Socket>);

pub(super) struct Socket {
    stream: TcpStream,
    /// That of the last request which took it.
    fence: Mutex<Fence>,
}

impl Transport {
    pub fn new(stream: TcpStream, fence: Fence) -> Transport {
        Transport(Arc::new(Socket { stream, fence: fence.into() }))
    }

    pub fn fence(&self) -> MutexGuard<'_, Fence> {
        self.0.fence.lock().expect("a panic ends the process")
    }

    /// A check can take a turn of the core, so it holds no lock.
    fn poll_fence(&self, context: &Context) -> Poll<io::Result<()>> {
        let fence = self.fence().clone();
        fence.poll_open(context)
    }

    /// With a reset the kernel drops what it has not sent, and the server sees no clean end.
    pub fn reset_at_close(&self, resets: bool) -> io::Result<()> {
        SockRef::from(&self.0.stream).set_linger(resets.then_some(Duration::ZERO))
    }

    /// It passes no fence, so it is only for a connection whose last byte has.
    pub fn end_writing(&self) -> io::Result<()> {
        SockRef::from(&self.0.stream).shutdown(Shutdown::Write)
    }

    /// Waits for a reset, which a read does not report after the end of its input.
    pub async fn broken(self) {
        _ = self.0.stream.ready(Interest::ERROR).await;
    }

    /// Takes memory only once something has come. Empty at the end.
    pub async fn read_piece(&self, bytes_max: usize) -> io::Result<Vec<u8>> {
        loop {
            self.0.stream.readable().await?;
            let mut bytes = Vec::with_capacity(bytes_max.min(PIECE_BYTES_MAX));
            if unless_blocked(self.0.stream.try_read_buf(&mut bytes))?.is_some() {
                bytes.shrink_to_fit();
                return Ok(bytes);
            }
        }
    }

    /// Calls `tell` as the kernel's megabytes leave for a slow server, which no write shows.
    pub async fn watch_progress(&self, tell: impl Fn()) -> Infallible {
        let mut before = 0;
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let waiting = torpor_cell::unacknowledged_bytes(self.0.stream.as_fd()).unwrap_or(0);
            if std::mem::replace(&mut before, waiting) != waiting {
                tell();
            }
        }
    }

    /// Waits until the server's machine has all that was written. Fails if it never will.
    pub async fn delivered(&self, is_shut_down: bool) -> io::Result<()> {
        let mut pause = FIRST_PAUSE;
        loop {
            // Linux reports a reset only once, and this leaves that report to the reader.
            let peer = self.0.stream.peer_addr();
            // A FIN counts as one byte, and a server that has closed need not acknowledge it.
            if torpor_cell::unacknowledged_bytes(self.0.stream.as_fd())?
                <= usize::from(is_shut_down)
            {
                return Ok(());
            }
            peer.or(Err(io::ErrorKind::ConnectionReset))?;
            tokio::time::sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

impl AsyncRead for Transport {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.stream.poll_read_ready(context))?;
            if unless_blocked(self.0.stream.try_read_buf(buffer))?.is_some() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for Transport {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.stream.poll_write_ready(context))?;
            ready!(self.poll_fence(context))?;
            if let Some(bytes) = unless_blocked(self.0.stream.try_write_vectored(slices))? {
                return Poll::Ready(Ok(bytes));
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_fence(context))?;
        Poll::Ready(self.end_writing())
    }
}
