//! The addresses of one paged memory, and the state of each of its pieces.

use std::ops::Range;
use std::sync::Arc;

use rustix::mm::MprotectFlags;
use torpor_split::{Expander, IMAGE_BYTES_MAX, PIECE_BYTES};
use wasmtime::Result;

use super::{Piece, Pieces};
use crate::engine::memories::{GUARD_BYTES, RESERVATION_BYTES};
use crate::engine::{Mapping, READ_WRITE};

/// Beyond this, a memory is plain zeros.
const PAGED_BYTES: usize = IMAGE_BYTES_MAX as usize;
const PIECES: usize = PAGED_BYTES / PIECE_BYTES;

pub(super) struct Slot {
    /// A guard, the reservation, and another guard.
    mapping: Mapping,
    bytes: usize,
    image: Option<Arc<dyn Pieces>>,
    pieces: Box<[State]>,
    /// Stretches of open pieces. Each takes two of the kernel's mappings.
    pub runs: usize,
    /// The pieces as they were expanded, so that the image's next call need only copy them.
    originals: Mapping,
    original_count: u16,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Untouched,
    /// It holds what another call has left.
    Stale,
    /// With its place among the originals, unless it began as zeros.
    Open(Option<u16>),
    /// It is right, but has given up its mapping.
    Closed(Option<u16>),
}

impl Slot {
    pub fn new() -> Result<Slot> {
        let mapping = Mapping::reserve(GUARD_BYTES + RESERVATION_BYTES + GUARD_BYTES)?;
        let mut originals = Mapping::reserve(PAGED_BYTES)?;
        originals.protect(0..PAGED_BYTES, READ_WRITE)?;
        let pieces = vec![State::Untouched; PIECES].into();
        Ok(Slot { mapping, bytes: 0, image: None, pieces, runs: 0, originals, original_count: 0 })
    }

    pub fn start(&self) -> usize {
        self.mapping.at(GUARD_BYTES).expose_provenance()
    }

    pub fn has(&self, image: &Arc<dyn Pieces>) -> bool {
        self.image.as_ref().is_some_and(|it| Arc::ptr_eq(it, image))
    }

    pub fn forget(&mut self) -> Option<Arc<dyn Pieces>> {
        self.image.take()
    }

    /// A memory that has grown beyond its pieces may hold anything, and cannot be reset.
    pub fn resident_bytes(&self) -> usize {
        let touched = self.pieces.iter().filter(|it| **it != State::Untouched).count();
        if self.bytes > PAGED_BYTES { usize::MAX } else { touched * PIECE_BYTES }
    }

    /// For a new call. An image always comes with the same size, and has only zeros beyond that.
    pub fn reset(&mut self, image: Arc<dyn Pieces>, bytes: usize) -> Result<()> {
        assert!(self.bytes <= PAGED_BYTES);
        let kept = if self.has(&image) { bytes / PIECE_BYTES } else { 0 };
        self.close(kept..self.bytes / PIECE_BYTES);
        for state in self.pieces[kept..].iter_mut().filter(|it| **it != State::Untouched) {
            *state = State::Stale;
        }
        for piece in 0..kept {
            if let State::Open(original) | State::Closed(original) = self.pieces[piece] {
                self.open(piece, original);
                self.restore(piece, original);
            }
        }
        if kept == 0 {
            self.original_count = 0;
        }
        self.image = Some(image);
        self.grow_to(bytes)
    }

    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        wasmtime::ensure!(bytes <= RESERVATION_BYTES, "a memory cannot be that large");
        let open_bytes = self.bytes.max(PAGED_BYTES);
        if bytes > open_bytes {
            self.mapping.protect(GUARD_BYTES + open_bytes..GUARD_BYTES + bytes, READ_WRITE)?;
        }
        self.bytes = bytes;
        Ok(())
    }

    /// Makes that address of the memory accessible. False if it must not be, or is already.
    pub fn supply(&mut self, address: usize, expander: &mut Expander) -> bool {
        let piece = address / PIECE_BYTES;
        match self.pieces.get(piece).filter(|_| address < self.bytes) {
            None | Some(State::Open(_)) => return false,
            Some(State::Closed(original)) => self.open(piece, *original),
            Some(State::Untouched | State::Stale) => {
                let original = self.expand(piece, expander);
                self.open(piece, original);
                self.restore(piece, original);
            }
        }
        true
    }

    /// Gives up the kernel's mappings. Each piece opens again as it is touched.
    pub fn close_all(&mut self) {
        self.close(0..PIECES);
    }

    fn expand(&mut self, piece: usize, expander: &mut Expander) -> Option<u16> {
        let (image, place) = (self.image.as_ref().expect("it is lent"), self.original_count);
        // SAFETY: each piece has at most one original, so there is room, and nothing else refers to it.
        let original = unsafe { &mut *self.original(place) };
        image.write(piece * PIECE_BYTES, original, expander).then_some(())?;
        self.original_count += 1;
        Some(place)
    }

    fn original(&self, place: u16) -> *mut Piece {
        self.originals.at(usize::from(place) * PIECE_BYTES).cast()
    }

    fn restore(&mut self, piece: usize, original: Option<u16>) {
        let target = self.mapping.at(GUARD_BYTES + piece * PIECE_BYTES).cast::<Piece>();
        // SAFETY: the piece has just been opened, so nothing has read it in this call.
        unsafe {
            match original {
                Some(place) => target.copy_from_nonoverlapping(self.original(place), 1),
                None => target.write_bytes(0, 1),
            }
        }
    }

    fn is_open(&self, piece: usize) -> bool {
        matches!(self.pieces.get(piece), Some(State::Open(_)))
    }

    fn open(&mut self, piece: usize, original: Option<u16>) {
        if !self.is_open(piece) {
            self.protect(piece..piece + 1, READ_WRITE);
            self.pieces[piece] = State::Open(original);
            let neighbours = [piece.wrapping_sub(1), piece + 1].into_iter();
            self.runs = self.runs + 1 - neighbours.filter(|it| self.is_open(*it)).count();
        }
    }

    fn close(&mut self, pieces: Range<usize>) {
        if pieces.is_empty() {
            return;
        }
        self.protect(pieces.clone(), MprotectFlags::empty());
        for state in &mut self.pieces[pieces] {
            if let State::Open(original) = *state {
                *state = State::Closed(original);
            }
        }
        self.runs = (0..PIECES).filter(|it| self.is_open(*it) && !self.is_open(it + 1)).count();
    }

    fn protect(&mut self, pieces: Range<usize>, access: MprotectFlags) {
        let [start, end] = [pieces.start, pieces.end].map(|it| GUARD_BYTES + it * PIECE_BYTES);
        self.mapping.protect(start..end, access).expect("a host's mappings are bounded");
    }
}
