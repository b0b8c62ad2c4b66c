//! Lets an answer carry the TCP acknowledgment of its request, also on a link that is mostly idle.
//!
//! Linux delays an acknowledgment in the hope of an answer. Once none has come, as after each result, it
//! acknowledges the next segment at once and alone. So one task has the lanes that have lately read
//! delay again. A timer for each lane would cost more than the segments that it saves.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use super::{Stream, lock};

/// A little longer than Linux delays an acknowledgment.
const PERIOD: Duration = Duration::from_millis(50);

/// Each stream is listed at most once.
#[derive(Default)]
pub(super) struct Acks {
    have_read: Mutex<Vec<Weak<Mutex<Listed>>>>,
    has_any: Notify,
}

struct Listed {
    stream: Stream,
    has_read: bool,
}

#[derive(Clone)]
pub(super) struct DelayingStream(Arc<Mutex<Listed>>, Arc<Acks>);

impl Acks {
    pub fn delay(self: &Arc<Self>, stream: Stream) -> DelayingStream {
        DelayingStream(Arc::new(Mutex::new(Listed { stream, has_read: false })), self.clone())
    }

    pub async fn keep_delaying(self: Arc<Self>) {
        loop {
            self.has_any.notified().await;
            let streams = std::mem::take(&mut *lock(&self.have_read));
            let open = || streams.iter().filter_map(Weak::upgrade);
            open().for_each(|listed| lock(&listed).has_read = false);
            tokio::time::sleep(PERIOD).await;
            for listed in open() {
                // If the socket has failed, its lane hears of that.
                _ = sockopt::set_tcp_quickack(lock(&listed).stream.get_ref().0, false);
            }
        }
    }
}

impl DelayingStream {
    /// The kernel ends the connection once what it has sent goes unacknowledged for this long.
    pub fn set_patience(&self, patience: Duration) -> io::Result<()> {
        let milliseconds = patience.as_millis() as u32;
        Ok(sockopt::set_tcp_user_timeout(lock(&self.0).stream.get_ref().0, milliseconds)?)
    }
}

impl AsyncRead for DelayingStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut listed, acks) = (lock(&self.0), &self.1);
        let read = Pin::new(&mut listed.stream).poll_read(context, buffer);
        if read.is_ready() && !std::mem::replace(&mut listed.has_read, true) {
            lock(&acks.have_read).push(Arc::downgrade(&self.0));
            acks.has_any.notify_one();
        }
        read
    }
}

impl AsyncWrite for DelayingStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut lock(&self.0).stream).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0).stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.0).stream).poll_shutdown(context)
    }
}
