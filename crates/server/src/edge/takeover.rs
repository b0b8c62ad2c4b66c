//! How a connection of HTTP/1 leaves hyper, once its answer is [held](super::call::Held).
//!
//! Hyper never gets that answer. It is dropped with its buffers, and gives back the socket that it was lent.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Answer;
use super::activity::Exchange;
use super::call::{Held, Transport};
use super::reader::Socket;

#[derive(Default)]
pub(super) struct Takeover {
    is_wanted: AtomicBool,
    parts: Mutex<Parts>,
}

type Parts = (Option<Box<Successor>>, Option<Box<dyn Transport>>);

pub(super) struct Successor {
    pub held: Held,
    pub head: Answer,
    /// It keeps the connection from counting as idle.
    pub exchange: Exchange,
}

pub(super) struct Lent<S: Transport + 'static> {
    socket: Option<S>,
    lender: Arc<Takeover>,
}

impl Takeover {
    pub fn lend<S: Transport>(self: &Arc<Self>, socket: S) -> Lent<S> {
        Lent { socket: Some(socket), lender: self.clone() }
    }

    /// Within a poll of the connection, which must then ask [`Takeover::is_wanted`].
    pub fn begin(&self, successor: Successor) {
        self.parts().0 = Some(successor.into());
        self.is_wanted.store(true, Relaxed);
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(Relaxed)
    }

    /// It has no transport if the connection had ended before.
    pub fn end(&self) -> Parts {
        std::mem::take(&mut *self.parts())
    }

    fn parts(&self) -> MutexGuard<'_, Parts> {
        self.parts.lock().expect("a panic ends the process")
    }
}

impl<S: Transport> Drop for Lent<S> {
    fn drop(&mut self) {
        if self.lender.is_wanted() {
            self.lender.parts().1 = self.socket.take().map(|it| Box::new(it) as _);
        }
    }
}

impl<S: Transport> Lent<S> {
    fn socket(self: Pin<&mut Self>) -> Pin<&mut S> {
        Pin::new(self.get_mut().socket.as_mut().expect("only its drop takes it"))
    }
}

impl<S: Transport> Socket for Lent<S> {
    fn tcp(&self) -> &TcpStream {
        self.socket.as_ref().expect("only its drop takes it").tcp()
    }

    fn has_chosen_http2(&self) -> bool {
        self.socket.as_ref().is_some_and(S::has_chosen_http2)
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl<S: Transport> AsyncRead for Lent<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Polled<()> {
        self.socket().poll_read(cx, buf)
    }
}

impl<S: Transport> AsyncWrite for Lent<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Polled<usize> {
        self.socket().poll_write(cx, buf)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Polled<usize> {
        self.socket().poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.as_ref().is_some_and(S::is_write_vectored)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.socket().poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.socket().poll_shutdown(cx)
    }
}
