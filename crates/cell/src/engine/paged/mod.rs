//! Memories that get each piece of their image when it is first touched.
//!
//! A call touches a fifth of an interpreter's image. The rest stays inaccessible, and a touch of it is a
//! [fault](faults) that fills one piece and opens it. Fresh pages cost more than that, so a slot keeps
//! its pages for the next service.
//!
//! Invariant: a piece is accessible only if it has been written whole since the slot was lent.

mod faults;
mod slot;

use std::sync::{Arc, Mutex, MutexGuard};

use torpor_split::{Expander, PIECE_BYTES};
use wasmtime::{LinearMemory, Result};

use self::slot::Slot;
use super::memories::RESERVATION_BYTES;
use crate::heap;

/// With these, a few wakes can pass between two calls of a service, and it still has its pieces.
pub(crate) const SPARE_SLOTS_MAX: usize = 3;
/// No slot that has filled more is kept.
const SPARE_BYTES_MAX: usize = 24 << 20;

pub(crate) type Piece = [u8; PIECE_BYTES];

/// An image.
pub(crate) trait Pieces: Send + Sync {
    /// Writes the piece at that address, or says with false that it is all zeros. It runs in a signal's
    /// handler, so it must neither wait nor allocate.
    fn write(&self, address: usize, piece: &mut Piece, expander: &mut Expander) -> bool;
}

/// Idle slots, each with the image that it had last. The oldest comes first.
#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<Slot>>);

pub(super) struct Memory {
    start: usize,
    bytes: usize,
    spares: Arc<Spares>,
}

impl Spares {
    /// Lets go of an image, if the next one would otherwise find no slot.
    pub fn make_room(&self) {
        let mut slots = self.slots();
        let is_full = slots.len() == SPARE_SLOTS_MAX;
        let _image = slots.first_mut().filter(|_| is_full).map(Slot::forget);
        drop(slots);
    }

    fn take(&self, image: &Arc<dyn Pieces>) -> Option<Slot> {
        let mut slots = self.slots();
        let oldest = (slots.len() == SPARE_SLOTS_MAX).then_some(0);
        slots.iter().rposition(|it| it.has(image)).or(oldest).map(|it| slots.remove(it))
    }

    fn keep(&self, slot: Slot) {
        if slot.resident_bytes() <= SPARE_BYTES_MAX {
            let mut slots = self.slots();
            slots.push(slot);
            let _oldest = (slots.len() > SPARE_SLOTS_MAX).then(|| slots.remove(0));
            drop(slots);
        }
    }

    fn slots(&self) -> MutexGuard<'_, Vec<Slot>> {
        self.0.lock().expect("a panic ends the host")
    }
}

impl Memory {
    /// Slots and images outlast the call, so they are left out of what the host holds for the guest.
    pub fn new(image: Arc<dyn Pieces>, spares: Arc<Spares>, bytes: usize) -> Result<Memory> {
        let lend = || {
            let mut slot = spares.take(&image).map_or_else(Slot::new, Ok)?;
            slot.reset(image, bytes)?;
            Ok::<_, wasmtime::Error>(faults::serve(slot))
        };
        Ok(Memory { start: heap::weigh(lend).0?, bytes, spares })
    }
}

// SAFETY: it never moves, and is followed by the inaccessible rest of its reservation and its guard. An
// access within `byte_size` succeeds, if only after a fault.
unsafe impl LinearMemory for Memory {
    fn byte_size(&self) -> usize {
        self.bytes
    }

    fn byte_capacity(&self) -> usize {
        RESERVATION_BYTES
    }

    fn grow_to(&mut self, bytes: usize) -> Result<()> {
        faults::with(self.start, |slot| slot.grow_to(bytes))?;
        self.bytes = bytes;
        Ok(())
    }

    fn as_ptr(&self) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.start)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        heap::weigh(|| self.spares.keep(faults::withdraw(self.start)));
    }
}

#[cfg(test)]
mod tests;
