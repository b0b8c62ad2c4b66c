//! A held connection of HTTP/1: writes what its mailbox gets, and keeps it from being silent.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, Sleep, sleep, timeout};
use torpor_grip::KeepAlive;
use torpor_model::channel::Closure;

use crate::edge::connection::CLIENT_TIMEOUT;
use crate::sockets::Socket;

const READ_BYTES: usize = 16 << 10;
/// For what is left to write after a close, and then for the client to hang up.
const FAREWELL_MAX: Duration = Duration::from_secs(10);
const LINGER_MAX: Duration = Duration::from_secs(2);

pub(in crate::edge) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub(super) struct Wire {
    transport: Box<dyn Transport>,
    pub socket: Socket,
    pub keep_alive: Option<KeepAlive>,
    /// It is moved only when it rings, so that a write costs no timer.
    timer: Pin<Box<Sleep>>,
    wrote_at: Instant,
    is_flushed: bool,
    blocked_since: Option<Instant>,
    pub is_broken: bool,
}

impl Wire {
    pub fn new(
        head: Bytes,
        transport: Box<dyn Transport>,
        socket: Socket,
        keep_alive: Option<KeepAlive>,
    ) -> Wire {
        socket.mailbox.put_first(head);
        let (timer, wrote_at) = (Box::pin(sleep(Duration::ZERO)), Instant::now());
        let (is_flushed, blocked_since, is_broken) = (true, None, false);
        Wire {
            transport,
            socket,
            keep_alive,
            timer,
            wrote_at,
            is_flushed,
            blocked_since,
            is_broken,
        }
    }

    pub fn set_keep_alive(&mut self, keep_alive: &KeepAlive) {
        if self.keep_alive.as_ref() != Some(keep_alive) {
            self.keep_alive = Some(keep_alive.clone());
            self.timer.as_mut().reset(Instant::now());
        }
    }

    /// Writes what it can. Returns whether the connection goes on.
    pub fn pump(&mut self, context: &mut Context) -> bool {
        while self.timer.as_mut().poll(context).is_ready() {
            self.ring();
        }
        let is_blocked = self.poll_write(context).is_pending();
        self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or_else(Instant::now));
        !self.is_broken && self.socket.mailbox.closure().is_none()
    }

    fn ring(&mut self) {
        let (now, mut next) = (Instant::now(), Instant::now() + CLIENT_TIMEOUT);
        if self.blocked_since.is_some_and(|it| now - it.max(self.wrote_at) >= CLIENT_TIMEOUT) {
            self.socket.mailbox.close(Closure::SLOW);
        }
        if let Some(KeepAlive { bytes, after }) = &self.keep_alive {
            let is_due = now >= self.wrote_at + *after;
            if is_due && self.blocked_since.is_none() {
                self.socket.mailbox.put(bytes.clone());
            }
            next = next.min(if is_due { now } else { self.wrote_at } + *after);
        }
        self.timer.as_mut().reset(next);
    }

    /// Is ready once all is written, or nothing can be.
    fn poll_write(&mut self, context: &mut Context) -> Poll<()> {
        let Wire { transport, socket, wrote_at, is_flushed, is_broken, .. } = self;
        if *is_broken {
            return Poll::Ready(());
        }
        let mut written = ready!(socket.mailbox.poll_drain(context, |context, slices| {
            let written = ready!(Pin::new(&mut *transport).poll_write_vectored(context, slices))?;
            (*wrote_at, *is_flushed) = (Instant::now(), false);
            Poll::Ready(if written > 0 {
                Ok(written)
            } else {
                Err(io::ErrorKind::WriteZero.into())
            })
        }));
        if written.is_ok() && !*is_flushed {
            written = ready!(Pin::new(transport).poll_flush(context));
        }
        (*is_flushed, *is_broken) = (true, written.is_err());
        Poll::Ready(())
    }

    /// Gives `take` one read. The buffer is the thread's stack, so that an idle connection has none.
    pub fn poll_read(&mut self, context: &mut Context, take: impl FnOnce(&mut [u8])) -> Poll<()> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        match ready!(Pin::new(&mut self.transport).poll_read(context, &mut buffer)) {
            Ok(()) if !buffer.filled().is_empty() => take(buffer.filled_mut()),
            _ => self.is_broken = true,
        }
        Poll::Ready(())
    }

    /// Goes on writing while `work` lasts.
    pub async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.pump(context);
            work.as_mut().poll(context)
        })
        .await
    }

    pub async fn finish(mut self) {
        let is_written = timeout(FAREWELL_MAX, poll_fn(|context| self.poll_write(context))).await;
        drop(self.socket);
        if is_written.is_ok() && !self.is_broken {
            let _it_may_be_gone = timeout(LINGER_MAX, self.transport.shutdown()).await;
        }
    }
}
