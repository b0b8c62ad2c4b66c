//! Where a held connection's bytes go: a whole connection of HTTP/1, or one stream of HTTP/2.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::{Reason, SendStream};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::timeout;
use torpor_grip::connection::{Outbox, PATIENCE};

use crate::edge::delivery::Delivery;
use crate::edge::payload::{Keeper, Unwritten};
use crate::edge::reader::Socket;
use crate::sockets::WRITE_PIECES_MAX;

const READ_BYTES: usize = 16 << 10;
/// For a client that has had everything to hang up.
const LINGER_MAX: Duration = Duration::from_secs(2);

pub(in crate::edge) trait Transport: Socket + AsyncWrite + Send {}

impl<T: Socket + AsyncWrite + Send> Transport for T {}

pub(super) trait Outlet: Send {
    /// Takes some of what is unwritten, and says how much.
    fn poll_write(&mut self, context: &mut Context, outbox: &Outbox) -> Poll<io::Result<usize>>;

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>>;

    /// Gives `discard` what the client sends.
    fn poll_hang_up(&mut self, context: &mut Context, discard: impl FnMut(&mut [u8])) -> Poll<()>;

    /// None if it shares one.
    fn own_socket(&self) -> Option<RawFd>;

    /// After all was written.
    fn end(&mut self) -> impl Future<Output = ()> + Send;

    /// So that the client cannot take what it has got for the whole.
    fn reset(self);
}

pub(super) struct Http1(pub Box<dyn Transport>);

impl Http1 {
    /// Gives `take` one read, which is empty at the end. The buffer is the thread's stack, so that an idle connection has none.
    pub fn poll_read<T>(
        &mut self,
        context: &mut Context,
        take: impl FnOnce(&mut [u8]) -> T,
    ) -> Poll<T> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        let read = ready!(Pin::new(&mut self.0).poll_read(context, &mut buffer));
        Poll::Ready(take(if read.is_ok() { buffer.filled_mut() } else { &mut [] }))
    }
}

impl Outlet for Http1 {
    fn poll_write(&mut self, context: &mut Context, outbox: &Outbox) -> Poll<io::Result<usize>> {
        let mut slices = [IoSlice::new(&[]); WRITE_PIECES_MAX];
        slices.iter_mut().zip(outbox.unwritten()).for_each(|(to, it)| *to = IoSlice::new(it));
        let count = outbox.unwritten().len().min(WRITE_PIECES_MAX);
        Pin::new(&mut self.0).poll_write_vectored(context, &slices[..count])
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_hang_up(
        &mut self,
        context: &mut Context,
        mut discard: impl FnMut(&mut [u8]),
    ) -> Poll<()> {
        let mut is_end = |bytes: &mut [u8]| {
            discard(bytes);
            bytes.is_empty()
        };
        while !ready!(self.poll_read(context, &mut is_end)) {}
        Poll::Ready(())
    }

    fn own_socket(&self) -> Option<RawFd> {
        Some(self.0.tcp().as_raw_fd())
    }

    /// The kernel would discard the rest if the client wrote after the close, as it does for a ping.
    async fn end(&mut self) {
        let began = Instant::now();
        while timeout(LINGER_MAX, self.0.shutdown()).await.is_err()
            && began.elapsed() < PATIENCE
            && Delivery::of(self.0.tcp().as_raw_fd()).is_pending()
        {}
    }

    fn reset(self) {
        let _it_may_be_gone = SockRef::from(self.0.tcp()).set_linger(Some(Duration::ZERO));
    }
}

/// `h2` gets only what it has window for, so all that waits for the client is in the outbox.
impl Outlet for SendStream<Unwritten> {
    fn poll_write(&mut self, context: &mut Context, outbox: &Outbox) -> Poll<io::Result<usize>> {
        let piece = outbox.unwritten().next().expect("something is unwritten");
        self.reserve_capacity(piece.len());
        while self.capacity() == 0 {
            let more = ready!(self.poll_capacity(context)).ok_or(io::ErrorKind::BrokenPipe)?;
            more.map_err(io::Error::other)?;
        }
        let length = piece.len().min(self.capacity());
        let data = Unwritten { bytes: piece.slice(..length), keeper: Keeper::Nobody };
        Poll::Ready(self.send_data(data, false).map(|()| length).map_err(io::Error::other))
    }

    fn poll_flush(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_hang_up(&mut self, context: &mut Context, _: impl FnMut(&mut [u8])) -> Poll<()> {
        self.poll_reset(context).map(drop)
    }

    fn own_socket(&self) -> Option<RawFd> {
        None
    }

    async fn end(&mut self) {
        let nothing = Unwritten { bytes: Bytes::new(), keeper: Keeper::Nobody };
        let _it_may_be_reset = self.send_data(nothing, true);
    }

    fn reset(mut self) {
        self.send_reset(Reason::CANCEL);
    }
}
