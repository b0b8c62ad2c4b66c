//! Reads from the disk that need no other thread: an `io_uring` that can do nothing but read.
//!
//! What the kernel has cached is read at once, and the rest wakes the host itself when it arrives.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use io_uring::register::Restriction;
use io_uring::{IoUring, opcode, types};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use torpor_packs::Found;

use super::buffers::{Buffer, Buffers};
use crate::sandbox::CACHESTAT;

const READS_MAX: u32 = 64;
/// A direct read's offset and length are multiples of this.
const BLOCK_BYTES: usize = 4096;
/// Less gains nothing from a direct read, and shares its pages with other records.
const DIRECT_BYTES_MIN: usize = 16 << 10;

/// Never dropped, because the kernel may still be writing to its buffers.
#[derive(Clone)]
pub(super) struct Ring(Arc<Mutex<Reads>>);

struct Reads {
    ring: IoUring,
    buffers: Arc<Buffers>,
    pending: Slab<Pending>,
}

struct Pending {
    buffer: Buffer,
    wanted: Range<usize>,
    done: oneshot::Sender<Bytes>,
}

impl Ring {
    /// It fails where a container forbids `io_uring`, as most do by default.
    pub fn start(buffer_bytes: usize) -> io::Result<Ring> {
        let ring = IoUring::builder().setup_r_disabled().setup_coop_taskrun().build(READS_MAX)?;
        ring.submitter().register_restrictions(&mut [Restriction::sqe_op(opcode::Read::CODE)])?;
        ring.submitter().register_enable_rings()?;
        // SAFETY: the ring is never closed.
        let completions =
            unsafe { AsyncFd::register_with_interest(ring.as_raw_fd(), Interest::READABLE) }?;
        let ring = Ring(Arc::new(Mutex::new(Reads {
            ring,
            buffers: Buffers::new(buffer_bytes)?,
            pending: Slab::new(),
        })));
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
    ///
    /// What is not wanted `again` soon, and is not in the page cache, does not pass through that.
    pub fn read(&self, found: &Found, again: bool) -> oneshot::Receiver<Bytes> {
        let ((done, receiver), mut reads) = (oneshot::channel(), self.reads());
        let is_direct = |_: &_| !again && found.bytes >= DIRECT_BYTES_MIN && is_uncached(found);
        let (file, block_bytes) = match found.direct.as_ref().filter(is_direct) {
            Some(direct) => (direct, BLOCK_BYTES),
            None => (&found.file, 1),
        };
        let skipped = found.offset as usize % block_bytes;
        let wanted = skipped..skipped + found.bytes;
        let bytes = wanted.end.next_multiple_of(block_bytes);
        let has_room = reads.pending.len() < READS_MAX as usize;
        let Some(buffer) = reads.buffers.take(bytes).filter(|_| has_room) else { return receiver };
        let read = opcode::Read::new(types::Fd(file.as_raw_fd()), buffer.start(), bytes as u32);
        let read = read.offset(found.offset - skipped as u64);
        let key = reads.pending.insert(Pending { buffer, wanted, done });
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
            let Pending { buffer, wanted, done } =
                self.pending.remove(completion.user_data() as usize);
            if usize::try_from(completion.result()).is_ok_and(|filled| filled >= wanted.end) {
                let _unwanted = done.send(Bytes::from_owner(buffer).slice(wanted));
            }
        }
    }
}

/// Whether the kernel says that it has less than half of the record. Before Linux 6.5 it says nothing.
pub(super) fn is_uncached(found: &Found) -> bool {
    let (range, mut counts) = ([found.offset, found.bytes as u64], [0_u64; 5]);
    // SAFETY: these are laid out as a `cachestat_range` and a `cachestat`.
    let failed = unsafe {
        libc::syscall(CACHESTAT, found.file.as_raw_fd(), &raw const range, &raw mut counts, 0)
    };
    failed == 0 && counts[0] as usize * rustix::param::page_size() < found.bytes / 2
}
