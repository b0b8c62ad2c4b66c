//! SIGTERM and SIGINT, for a node. It is here because that takes `unsafe`.
//!
//! While all threads hold them back, one that comes waits until it is read, also across an `exec`.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

fn both() -> libc::sigset_t {
    // SAFETY: zeros are an empty set.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigaddset(&mut set, libc::SIGTERM);
        libc::sigaddset(&mut set, libc::SIGINT);
        set
    }
}

/// For this thread, and those that it starts afterwards.
pub fn hold_back(is_held: bool) {
    let change = if is_held { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
    // SAFETY: it only reads the set.
    assert_eq!(unsafe { libc::pthread_sigmask(change, &both(), std::ptr::null_mut()) }, 0);
}

/// What [`reader`] gives for each signal.
pub const RECORD_BYTES: usize = size_of::<libc::signalfd_siginfo>();

/// It never blocks.
pub fn reader() -> io::Result<OwnedFd> {
    // SAFETY: it only reads the set, and nothing else owns the new descriptor.
    unsafe {
        match libc::signalfd(-1, &both(), libc::SFD_NONBLOCK | libc::SFD_CLOEXEC) {
            -1 => Err(io::Error::last_os_error()),
            number => Ok(OwnedFd::from_raw_fd(number)),
        }
    }
}
