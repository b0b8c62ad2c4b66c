//! Waking a thread of another process: one system call for whoever rings, and none for who hears.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::task::{Context, Poll};

use rustix::event::EventfdFlags;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(crate) struct Bell(pub OwnedFd);

/// Hears a bell in the runtime where it was made. Several rings may be heard as one.
pub struct Ear(AsyncFd<OwnedFd>);

impl Bell {
    pub fn new() -> io::Result<Bell> {
        Ok(Bell(rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    pub fn ring(&self) {
        // Each write is an edge of its own, so the count is read only to make room in it.
        let add_one = || rustix::io::write(&self.0, &1_u64.to_ne_bytes());
        if add_one() == Err(rustix::io::Errno::AGAIN) {
            let _another_did = rustix::io::read(&self.0, &mut [0; 8]);
            // Whoever has filled it again has rung it. Trying on would let a host hold this thread.
            let _another_rang = add_one();
        }
    }

    #[expect(deprecated, reason = "the unsafe replacement adds nothing for an owned descriptor")]
    pub fn ear(&self) -> io::Result<Ear> {
        Ok(Ear(AsyncFd::with_interest(self.0.try_clone()?, Interest::READABLE)?))
    }
}

impl Ear {
    /// Whether it rang since the last time. Either way, the next ring wakes the task.
    pub fn heard(&self, context: &mut Context) -> bool {
        let mut heard = false;
        while let Poll::Ready(Ok(mut ready)) = self.0.poll_read_ready(context) {
            ready.clear_ready();
            heard = true;
        }
        heard
    }

    pub async fn wait(&self) {
        if let Ok(mut ready) = self.0.readable().await {
            ready.clear_ready();
        }
    }
}
