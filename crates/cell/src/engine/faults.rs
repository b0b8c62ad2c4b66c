//! Counts the page faults of the thread that runs guests, which tells whether a guest has touched new pages.

use std::cell::Cell;
use std::thread::ThreadId;

thread_local! {
    /// The count when it was last asked for.
    static SEEN: Cell<u64> = const { Cell::new(0) };
    static THREAD: ThreadId = std::thread::current().id();
}

/// A moment on one thread.
#[derive(Clone, Copy)]
pub(crate) struct Faults {
    thread: ThreadId,
    count: u64,
}

impl Faults {
    /// It takes the last count and saves a system call, so later counts from it may be too high.
    pub fn mark() -> Faults {
        Faults { thread: THREAD.with(|it| *it), count: SEEN.get() }
    }

    /// At least those since then. None on another thread, or under a kernel that does not count them.
    pub fn since(self) -> Option<u64> {
        // SAFETY: zeros are a valid `rusage`, and the call writes no more than one.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
            usage
        };
        let count = (usage.ru_minflt + usage.ru_majflt) as u64;
        SEEN.set(count);
        (count > 0 && THREAD.with(|it| *it) == self.thread).then(|| count - self.count)
    }
}
