//! The bytes of bodies that an HTTP/2 client will take on its connection, shared between `h2` and [early refusals](super::early_refusals).
//!
//! Nothing can be taken back from `h2`. So the client's updates of that window end here, and `h2` is lent a little at a time.

use bytes::BytesMut;

use super::frames::{FRAME_BYTES_MAX, WINDOW_UPDATE, put_frame};

/// What the protocol gives a new connection.
pub(super) const FIRST_WINDOW_BYTES: usize = (64 << 10) - 1;
const WINDOW_BYTES_MAX: usize = (1 << 31) - 1;
/// `h2` gets more once it has used half of this.
const LOAN_BYTES: usize = 256 << 10;
/// `h2` gives a download all the window that it can use, and other answers would wait for the next loan.
const DOWNLOADS_LOAN_BYTES: usize = 64 << 20;

pub(super) struct SendWindow {
    lent: usize,
    spare: usize,
    has_downloads: bool,
    pub is_refusing: bool,
}

impl Default for SendWindow {
    fn default() -> SendWindow {
        SendWindow { lent: FIRST_WINDOW_BYTES, spare: 0, has_downloads: false, is_refusing: false }
    }
}

impl SendWindow {
    /// Takes the payload of the client's update. None if it is not valid.
    pub fn grow(&mut self, update: &[u8]) -> Option<()> {
        let bytes = u32::from_be_bytes(update.try_into().ok()?) as usize & WINDOW_BYTES_MAX;
        self.spare += bytes;
        (bytes > 0 && self.lent + self.spare <= WINDOW_BYTES_MAX).then_some(())
    }

    pub fn has_more_to_lend(&self) -> bool {
        self.spare > 0 && self.lent <= self.loan() / 2
    }

    fn loan(&self) -> usize {
        if self.has_downloads && !self.is_refusing { DOWNLOADS_LOAN_BYTES } else { LOAN_BYTES }
    }

    /// For between two frames.
    pub fn lend(&mut self, to_h2: &mut BytesMut) {
        if self.has_more_to_lend() {
            let bytes = self.spare.min(self.loan() - self.lent);
            (self.lent, self.spare) = (self.lent + bytes, self.spare - bytes);
            put_frame(WINDOW_UPDATE, 0, 0, &(bytes as u32).to_be_bytes(), to_h2);
        }
    }

    pub fn h2_wrote(&mut self, bytes: usize) {
        self.lent = self.lent.saturating_sub(bytes);
        self.has_downloads |= bytes >= FRAME_BYTES_MAX;
    }

    pub fn spare(&self) -> usize {
        self.spare
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spare -= bytes;
    }
}
