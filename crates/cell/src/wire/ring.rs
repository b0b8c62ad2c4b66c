//! Two streams of bytes in shared memory: orders to one cell host, and its reports.
//!
//! Neither side trusts the other. Each keeps its own position, clamps the other's, and copies bytes
//! out before it looks at them. So a hostile host can garble only its own streams.
//!
//! A side that is about to sleep says so and then looks again. The other side moves its position and
//! then looks whether anybody sleeps. Both do this in one total order, so no wakeup is lost.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{MapFlags, ProtFlags};

/// A stream's whole window. A host refills a ring only between its guests' turns.
pub(super) const RING_BYTES: usize = torpor_model::stream::WINDOW_BYTES_MAX;
const HEAD_BYTES: usize = 4096;
const REGION_BYTES: usize = HEAD_BYTES + 2 * RING_BYTES;
const _: () = assert!(size_of::<Head>() <= HEAD_BYTES);

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Orders,
    Reports,
}

/// Keeps a field off the cache lines that the other side writes.
#[repr(C, align(128))]
struct Apart<T>(T);

#[repr(C)]
struct Positions {
    written: Apart<AtomicU64>,
    read: Apart<AtomicU64>,
    reader_sleeps: Apart<AtomicU32>,
    writer_sleeps: Apart<AtomicU32>,
}

#[repr(C)]
struct Head {
    rings: [Positions; 2],
    /// Which of the node's eventfds the host signals.
    event_fd: Apart<AtomicU32>,
    /// Whether the host had ample room when it last went to sleep.
    has_room: Apart<AtomicU32>,
}

pub(crate) struct Region {
    file: OwnedFd,
    start: NonNull<u8>,
}

// SAFETY: the mapping belongs to no thread, and is reached only through atomics and plain copies.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    pub fn create() -> io::Result<Region> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("torpor-rings", flags)?;
        rustix::fs::ftruncate(&file, REGION_BYTES as u64)?;
        // A host that could shrink it would end the node with a bus error.
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Region::map(file)
    }

    pub fn map(file: OwnedFd) -> io::Result<Region> {
        if rustix::fs::fstat(&file)?.st_size != REGION_BYTES as i64 {
            return Err(io::Error::other("the shared memory has another size"));
        }
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so nothing that exists is replaced.
        let start = unsafe {
            rustix::mm::mmap(anywhere, REGION_BYTES, access, MapFlags::SHARED, &file, 0)
        }?;
        Ok(Region { file, start: NonNull::new(start.cast()).expect("a mapping is not null") })
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    /// For a new host. The last one must be dead, and the node's two ends dropped.
    pub fn reset(&self) {
        for ring in &self.head().rings {
            ring.written.0.store(0, SeqCst);
            ring.read.0.store(0, SeqCst);
            ring.reader_sleeps.0.store(1, SeqCst);
            ring.writer_sleeps.0.store(0, SeqCst);
        }
    }

    /// A hint that needs no end of the ring, and so no lock.
    pub fn has_unread(&self, direction: Direction) -> bool {
        let ring = self.ring(direction);
        ring.written.0.load(SeqCst) != ring.read.0.load(Relaxed)
    }

    /// False once the writer has woken the reader, until that sleeps again.
    pub fn is_reader_asleep(&self, direction: Direction) -> bool {
        self.ring(direction).reader_sleeps.0.load(SeqCst) != 0
    }

    /// Whether the host sleeps, and has ample room. It is only the host's word.
    pub fn host_rests(&self) -> bool {
        self.is_reader_asleep(Direction::Orders) && self.head().has_room.0.load(Relaxed) != 0
    }

    pub fn set_has_room(&self, has_room: bool) {
        let Apart(known) = &self.head().has_room;
        if known.load(Relaxed) != u32::from(has_room) {
            known.store(has_room.into(), Relaxed);
        }
    }

    pub fn event_fd(&self) -> usize {
        self.head().event_fd.0.load(Relaxed) as usize
    }

    pub fn set_event_fd(&self, event_fd: usize) {
        if self.event_fd() != event_fd {
            self.head().event_fd.0.store(event_fd as u32, Relaxed);
        }
    }

    fn head(&self) -> &Head {
        // SAFETY: the mapping starts on a page, outlives `self`, and any bits are valid atomics.
        unsafe { self.start.cast().as_ref() }
    }

    fn ring(&self, direction: Direction) -> &Positions {
        &self.head().rings[direction as usize]
    }

    /// Where `position` lies, and how many of `bytes` follow it before the ring wraps.
    fn span(&self, direction: Direction, position: u64, bytes: usize) -> (*mut u8, usize) {
        let offset = position as usize % RING_BYTES;
        let at = HEAD_BYTES + direction as usize * RING_BYTES + offset;
        (self.start.as_ptr().wrapping_add(at), bytes.min(RING_BYTES - offset))
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map` made, and every borrow of it has ended.
        unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), REGION_BYTES) }
            .expect("it is mapped");
    }
}

/// True once for each time that the other side went to sleep.
fn rouse(sleeps: &Apart<AtomicU32>) -> bool {
    sleeps.0.load(SeqCst) != 0 && sleeps.0.swap(0, SeqCst) != 0
}

pub(crate) struct Writer {
    region: Arc<Region>,
    direction: Direction,
    written: u64,
    published: u64,
    /// The reader's position when it was last looked at, which is only when room seems short.
    read: u64,
}

impl Writer {
    pub fn new(region: Arc<Region>, direction: Direction) -> Writer {
        Writer { region, direction, written: 0, published: 0, read: 0 }
    }

    /// If not, the reader will wake this side once it has made some.
    pub fn has_room(&mut self, bytes: usize) -> bool {
        let ring = self.region.ring(self.direction);
        let room = |read| RING_BYTES.saturating_sub(self.written.wrapping_sub(read) as usize);
        if room(self.read) < bytes {
            self.read = ring.read.0.load(SeqCst);
        }
        if room(self.read) < bytes {
            ring.writer_sleeps.0.store(1, SeqCst);
            self.read = ring.read.0.load(SeqCst);
        }
        room(self.read) >= bytes
    }

    /// There must be room. The reader sees nothing until it is published.
    pub fn write(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (to, length) = self.region.span(self.direction, self.written, bytes.len());
            // SAFETY: `span` stays within the mapping, to which no reference exists.
            unsafe { to.copy_from_nonoverlapping(bytes.as_ptr(), length) };
            (self.written, bytes) = (self.written + length as u64, &bytes[length..]);
        }
    }

    /// Says whether the reader must be woken.
    pub fn publish(&mut self) -> bool {
        if std::mem::replace(&mut self.published, self.written) == self.written {
            return false;
        }
        let ring = self.region.ring(self.direction);
        ring.written.0.store(self.written, SeqCst);
        rouse(&ring.reader_sleeps)
    }
}

pub(crate) struct Reader {
    region: Arc<Region>,
    direction: Direction,
    read: u64,
    released: u64,
    /// Of what was there at the last look.
    unread: usize,
}

impl Reader {
    pub fn new(region: Arc<Region>, direction: Direction) -> Reader {
        Reader { region, direction, read: 0, released: 0, unread: 0 }
    }

    /// What is published by now can be read, and so one ring at most until the next look.
    pub fn look(&mut self) {
        let written = self.region.ring(self.direction).written.0.load(SeqCst);
        self.unread = (written.wrapping_sub(self.read) as usize).min(RING_BYTES);
    }

    pub fn is_empty(&self) -> bool {
        self.unread == 0
    }

    /// Appends exactly so many `bytes`.
    pub fn read(&mut self, into: &mut Vec<u8>, mut bytes: usize) -> io::Result<()> {
        self.unread = self.unread.checked_sub(bytes).ok_or(io::ErrorKind::InvalidData)?;
        into.reserve(bytes);
        while bytes > 0 {
            let (from, length) = self.region.span(self.direction, self.read, bytes);
            // SAFETY: `span` stays within the mapping, the room was reserved, and any bits that a
            // hostile writer leaves there are valid bytes.
            unsafe {
                from.copy_to_nonoverlapping(into.spare_capacity_mut().as_mut_ptr().cast(), length);
                into.set_len(into.len() + length);
            }
            (self.read, bytes) = (self.read + length as u64, bytes - length);
        }
        Ok(())
    }

    /// Gives back the room of what was read, and says whether the writer must be woken.
    pub fn release(&mut self) -> bool {
        if std::mem::replace(&mut self.released, self.read) == self.read {
            return false;
        }
        let ring = self.region.ring(self.direction);
        ring.read.0.store(self.read, SeqCst);
        rouse(&ring.writer_sleeps)
    }

    /// While this side sleeps, the next write wakes it. Read again after going to sleep.
    pub fn set_sleeping(&self, sleeps: bool) {
        self.region.ring(self.direction).reader_sleeps.0.store(sleeps.into(), SeqCst);
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn ends() -> (Writer, Reader) {
        let ours = Arc::new(Region::create().unwrap());
        let theirs = Arc::new(Region::map(ours.file().try_clone_to_owned().unwrap()).unwrap());
        (Writer::new(ours, Direction::Orders), Reader::new(theirs, Direction::Orders))
    }

    /// Appends all that is there, and says whether the writer must be woken.
    fn read_all(reader: &mut Reader, got: &mut Vec<u8>) -> bool {
        reader.look();
        reader.read(got, reader.unread).unwrap();
        assert!(reader.read(got, 1).is_err());
        reader.release()
    }

    #[test]
    fn bytes_pass_in_order_and_only_a_sleeper_is_woken() {
        let (mut writer, mut reader) = ends();
        let (sent, mut got) =
            (Vec::from_iter((0..RING_BYTES * 3 / 2).map(|n| n as u8)), Vec::new());
        let mut send = |from: usize, to: usize| {
            writer.has_room(to - from).then(|| {
                writer.write(&sent[from..to]);
                writer.publish()
            })
        };
        assert_eq!(send(0, 7), Some(false));
        assert!(!read_all(&mut reader, &mut got));
        reader.set_sleeping(true);
        assert_eq!(send(7, 7 + RING_BYTES), Some(true));
        assert_eq!(send(7 + RING_BYTES, sent.len()), None);
        assert!(read_all(&mut reader, &mut got), "the writer waits for room");
        assert_eq!(send(got.len(), sent.len()), Some(false));
        assert!(!read_all(&mut reader, &mut got) && got == sent);
    }

    #[test]
    fn a_lying_position_moves_at_most_one_ring() {
        let (mut writer, mut reader) = ends();
        let region = writer.region.clone();
        for lie in [u64::MAX, 1 << 63, RING_BYTES as u64 + 1] {
            let (ring, mut got) = (region.ring(Direction::Orders), Vec::new());
            ring.written.0.store(lie, SeqCst);
            read_all(&mut reader, &mut got);
            assert_eq!(got.len(), RING_BYTES);
            ring.read.0.store(lie, SeqCst);
            assert!(!writer.has_room(RING_BYTES + 1));
        }
        assert!(rustix::fs::ftruncate(region.file(), 0).is_err());
    }
}
