//! Reads from the disk that need no other thread: an `io_uring` that can do nothing but read.
//!
//! What the kernel has cached is read at once, and the rest wakes the host itself when it arrives.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};

use io_uring::register::Restriction;
use io_uring::{IoUring, opcode, types};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use torpor_packs::Found;

const READS_MAX: u32 = 64;

/// Never dropped, because the kernel may still be writing to its buffers.
#[derive(Clone)]
pub(super) struct Ring(Arc<Mutex<Reads>>);

struct Reads {
    ring: IoUring,
    pending: Slab<Pending>,
}

struct Pending {
    buffer: Vec<u8>,
    bytes: usize,
    done: oneshot::Sender<Vec<u8>>,
}

impl Ring {
    /// It fails where a container forbids `io_uring`, as most do by default.
    pub fn start() -> io::Result<Ring> {
        let ring = IoUring::builder().setup_r_disabled().setup_coop_taskrun().build(READS_MAX)?;
        ring.submitter().register_restrictions(&mut [Restriction::sqe_op(opcode::Read::CODE)])?;
        ring.submitter().register_enable_rings()?;
        // SAFETY: the ring is never closed.
        let completions =
            unsafe { AsyncFd::register_with_interest(ring.as_raw_fd(), Interest::READABLE) }?;
        let ring = Ring(Arc::new(Mutex::new(Reads { ring, pending: Slab::new() })));
        std::mem::forget(ring.clone());
        tokio::spawn(ring.clone().watch(completions));
        Ok(ring)
    }

    async fn watch(self, completions: AsyncFd<RawFd>) {
        while let Ok(mut ready) = completions.readable().await {
            ready.clear_ready();
            self.reads().deliver();
        }
    }

    /// Starts the read. The receiver gets all the bytes, or nothing.
    pub fn read(&self, found: &Found) -> oneshot::Receiver<Vec<u8>> {
        let ((done, receiver), mut reads) = (oneshot::channel(), self.reads());
        if reads.pending.len() == READS_MAX as usize {
            return receiver;
        }
        let (file, bytes) = (types::Fd(found.file.as_raw_fd()), found.bytes);
        let mut buffer = Vec::with_capacity(bytes);
        let read = opcode::Read::new(file, buffer.as_mut_ptr(), bytes as u32).offset(found.offset);
        let key = reads.pending.insert(Pending { buffer, bytes, done });
        // SAFETY: the buffer stays in `pending` until the read completes. The kernel takes its own
        // hold on the file as the read is submitted, just below.
        let pushed = unsafe { reads.ring.submission().push(&read.build().user_data(key as u64)) };
        pushed.expect("each read is submitted at once");
        assert_eq!(reads.ring.submit().expect("the ring has room"), 1);
        reads.deliver();
        receiver
    }

    fn reads(&self) -> MutexGuard<'_, Reads> {
        self.0.lock().expect("a panic ends the host")
    }
}

impl Reads {
    fn deliver(&mut self) {
        for completion in self.ring.completion() {
            let Pending { mut buffer, bytes, done } =
                self.pending.remove(completion.user_data() as usize);
            if usize::try_from(completion.result()) == Ok(bytes) {
                // SAFETY: the kernel has written that much.
                unsafe { buffer.set_len(bytes) };
                let _unwanted = done.send(buffer);
            }
        }
    }
}
