//! How a listener closes without losing a request.
//!
//! Closing a listening socket resets the connections that the kernel is completing, and their clients
//! cannot tell whether their requests ran. So it first has new attempts refused, and goes on accepting
//! for a moment.

use std::future::poll_fn;
use std::io;
use std::num::NonZeroU32;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use socket2::SockRef;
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

/// Binds the listener to an interface that does not exist, which takes no privilege. Handshakes that
/// have begun keep the interface that they began on. The option is the same for IPv6.
pub(super) fn refuse_new_connections(listener: &TcpListener) -> io::Result<()> {
    SockRef::from(listener).bind_device_by_index_v4(NonZeroU32::new(i32::MAX as u32))
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn with_no_privilege_new_connections_are_refused_and_earlier_ones_are_served() {
        // Capabilities belong to the thread.
        let held = capabilities(None).unwrap();
        let none = rustix::thread::CapabilitySets { effective: CapabilitySet::empty(), ..held };
        set_capabilities(None, none).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut earlier = TcpStream::connect(address).await.unwrap();
        let refusing = refuse_new_connections(&listener);
        set_capabilities(None, held).unwrap();
        refusing.unwrap();

        let later = TcpStream::connect(address).await;
        assert_eq!(later.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
        earlier.write_u8(7).await.unwrap();
        assert_eq!(listener.accept().await.unwrap().0.read_u8().await.unwrap(), 7);
    }
}
