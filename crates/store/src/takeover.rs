//! Taking over from a process that was just killed. Its locks and ports outlast the signal, for as long as
//! the kernel takes to free its memory.

use std::io::{self, ErrorKind};
use std::thread;
use std::time::Duration;

/// Together 3 s. A killed node of ordinary size is gone within 200 ms.
const PAUSE: Duration = Duration::from_millis(5);
const PAUSES_MAX: u32 = 600;

/// Repeats `take` for a while, if it fails because a lock or a port is held.
pub fn patiently<T>(mut take: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..PAUSES_MAX {
        match take() {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::AddrInUse) => {
                thread::sleep(PAUSE);
            }
            taken => return taken,
        }
    }
    take()
}
