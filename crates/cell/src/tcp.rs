//! What the kernel knows of a connection. It is here because asking takes `unsafe`.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// How long each way has carried no data, or else the connection's age. The kernel counts these in
/// its ticks, so no change of the wall clock touches them.
#[derive(Clone, Copy, Debug)]
pub struct TcpSilence {
    pub incoming: Duration,
    pub outgoing: Duration,
}

impl TcpSilence {
    /// Zero where the kernel does not tell.
    pub fn of(socket: BorrowedFd) -> TcpSilence {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: all its fields are integers, and the kernel writes at most `length` bytes.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (socket, out) = (socket.as_raw_fd(), (&raw mut info).cast());
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, out, &raw mut length);
            info
        };
        TcpSilence {
            incoming: Duration::from_millis(info.tcpi_last_data_recv.into()),
            outgoing: Duration::from_millis(info.tcpi_last_data_sent.into()),
        }
    }
}

/// Of all that was written to the socket, whether it has been sent or not.
pub fn unacknowledged_bytes(socket: impl AsRawFd) -> io::Result<usize> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one integer.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes as usize),
        _ => Err(io::Error::last_os_error()),
    }
}
