//! Joins the small writes of one poll of an HTTP/2 connection, and sends them in its next poll.
//!
//! `h2` would write and flush each refusal by itself, and each body of 256 bytes or more.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::AsyncWrite;

use super::frames::FRAME_BYTES_MAX;

const GATHERED_BYTES_MAX: usize = 32 << 10;
const OVERDRAWN_BYTES_MAX: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Gathered {
    bytes: BytesMut,
    /// The poll that added the first of them.
    since_poll: u64,
}

impl Gathered {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn take_from(&mut self, frames: &mut BytesMut, poll: u64) {
        self.open(poll).unsplit(std::mem::take(frames));
    }

    pub fn poll_write(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
        bufs: &[IoSlice],
        poll: u64,
    ) -> Poll<io::Result<usize>> {
        let length = bufs.iter().map(|buf| buf.len()).sum();
        let is_large = length >= FRAME_BYTES_MAX;
        if is_large || self.len() + length > GATHERED_BYTES_MAX {
            ready!(self.poll_empty(stream, cx))?;
        }
        if is_large {
            return Pin::new(stream).poll_write_vectored(cx, bufs);
        }
        self.open(poll).reserve(length);
        bufs.iter().for_each(|buf| self.bytes.extend_from_slice(buf));
        Poll::Ready(Ok(length))
    }

    /// Takes a write although the socket is full.
    pub fn overdraw(&mut self, cx: &Context, bufs: &[IoSlice]) -> Poll<usize> {
        let length = bufs.iter().map(|buf| buf.len()).sum();
        if self.len() + length > OVERDRAWN_BYTES_MAX {
            return Poll::Pending;
        }
        bufs.iter().for_each(|buf| self.bytes.extend_from_slice(buf));
        cx.waker().wake_by_ref();
        Poll::Ready(length)
    }

    /// `h2` goes on only once a flush is done. So that of this poll's bytes only seems to be.
    pub fn poll_flush(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
        poll: u64,
    ) -> Poll<io::Result<()>> {
        if self.since_poll == poll && !self.bytes.is_empty() {
            cx.waker().wake_by_ref();
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_empty(stream, cx))?;
        Pin::new(stream).poll_flush(cx)
    }

    pub fn poll_empty(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        poll_write_all(stream, cx, &mut self.bytes).map_ok(|()| self.bytes = BytesMut::new())
    }

    fn open(&mut self, poll: u64) -> &mut BytesMut {
        if self.bytes.is_empty() {
            self.since_poll = poll;
        }
        &mut self.bytes
    }
}

pub(super) fn poll_write_all(
    stream: &mut (impl AsyncWrite + Unpin),
    cx: &mut Context,
    bytes: &mut impl Buf,
) -> Poll<io::Result<()>> {
    while bytes.has_remaining() {
        match ready!(Pin::new(&mut *stream).poll_write(cx, bytes.chunk()))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            written => bytes.advance(written),
        }
    }
    Poll::Ready(Ok(()))
}
