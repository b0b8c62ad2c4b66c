//! How a listener closes without losing a request.
//!
//! Closing a listening socket resets the connections that the kernel is completing, and their clients
//! cannot tell whether their requests ran. So it first ignores new attempts for a moment. Those are
//! repeated by their senders' kernels, and then refused.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tokio::net::TcpListener;
use tokio::sync::Notify;

/// For the handshakes that had begun.
pub(super) const HANDSHAKES_END_WITHIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Closing {
    begun: AtomicBool,
    news: Notify,
}

impl Closing {
    pub fn begin(&self) {
        self.begun.store(true, Ordering::SeqCst);
        self.news.notify_waiters();
    }

    pub fn has_begun(&self) -> bool {
        self.begun.load(Ordering::SeqCst)
    }

    /// Every poll of every connection comes here, so only the first takes the lock that they share.
    pub async fn begun(&self) {
        let (mut news, mut is_registered) = (pin!(self.news.notified()), false);
        poll_fn(|context| {
            if !std::mem::replace(&mut is_registered, true) {
                _ = news.as_mut().poll(context);
            }
            if self.has_begun() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
}

pub(super) fn ignore_new_connections(listener: &TcpListener) -> io::Result<()> {
    const LOAD_BYTE: u16 = 0x30;
    const JUMP_IF_ANY_SET: u16 = 0x45;
    const KEEP_BYTES: u16 = 0x06;
    const TCP_FLAGS_OFFSET: u32 = 13;
    const SYN: u32 = 0x02;
    SockRef::from(listener).attach_filter(&[
        SockFilter::new(LOAD_BYTE, 0, 0, TCP_FLAGS_OFFSET),
        SockFilter::new(JUMP_IF_ANY_SET, 0, 1, SYN),
        SockFilter::new(KEEP_BYTES, 0, 0, 0),
        SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
    ])
}
