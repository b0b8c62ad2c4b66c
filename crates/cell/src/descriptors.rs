//! Descriptors that are known only by their numbers. It is here because that takes `unsafe`.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd, RawFd};

fn fcntl(number: RawFd, command: libc::c_int, argument: libc::c_int) -> io::Result<libc::c_int> {
    // SAFETY: the commands in this file take no pointer, and the kernel checks the number.
    match unsafe { libc::fcntl(number, command, argument) } {
        -1 => Err(io::Error::last_os_error()),
        result => Ok(result),
    }
}

pub fn duplicate(number: RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the kernel has just made it.
    fcntl(number, libc::F_DUPFD_CLOEXEC, 0).map(|new| unsafe { OwnedFd::from_raw_fd(new) })
}

/// Takes one that this process's last program left open. No child inherits it.
pub fn inherit(number: RawFd) -> io::Result<OwnedFd> {
    if number <= libc::STDERR_FILENO || fcntl(number, libc::F_GETFD, 0)? & libc::FD_CLOEXEC != 0 {
        return Err(io::Error::other(format!("descriptor {number} was not inherited")));
    }
    fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC)?;
    // SAFETY: all that this program opens or has taken is closed on exec, so nothing owns this one.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}
