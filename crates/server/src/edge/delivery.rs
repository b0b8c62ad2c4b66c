//! Whether a client has all that was written to it.
//!
//! The kernel holds the end of an answer for as long as a slow client needs. It goes on sending after a close, but
//! discards the rest if the client then writes, as one of HTTP/2 does while it reads. So a connection is not idle
//! before its answers have arrived. Asking costs a system call, so only those ask who would close it.

use std::os::fd::RawFd;

use torpor_cell::unacknowledged_bytes;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Delivery {
    /// Nobody has asked since the last answer.
    #[default]
    Unknown,
    /// The kernel held so many bytes.
    Pending(usize),
    /// That lasts until the next answer, so nothing waits for a client that is gone to take a GOAWAY.
    Done,
}

impl Delivery {
    pub fn of(socket: RawFd) -> Delivery {
        // The end of the stream counts as one byte.
        match unacknowledged_bytes(socket) {
            Ok(bytes @ 2..) => Delivery::Pending(bytes),
            _ => Delivery::Done,
        }
    }

    pub fn is_pending(self) -> bool {
        matches!(self, Delivery::Pending(_))
    }
}
