//! What the stages of a call share to pass on the frames of its [streams](torpor_model::stream).
//!
//! ```text
//! client or calling guest ◄──► entry ◄──► holder ◄──► guest ◄──► its own entry, or a server
//! ```
//!
//! Credit runs from end to end, so no stage keeps a queue. A streamed call ends as any other does, with one
//! result or one failure, which becomes its reader's last frame.

mod message;

use std::collections::BTreeMap;

pub use self::message::StreamMessage;

use torpor_model::call::Reply;
use torpor_model::stream::{FRAME_BYTES, Frame, WINDOW_BYTES_MAX};
use torpor_model::{MachineTime, Outcome};

/// Numbers the frames for the call's other node, and orders those from it.
#[derive(Default)]
pub(super) struct Sequence {
    sent: u64,
    received: u64,
    /// Bounded by the reader's credit.
    early: BTreeMap<u64, Frame>,
}

impl Sequence {
    pub fn number(&mut self, frame: &Frame) -> u64 {
        self.sent += u64::from(frame.is_ordered());
        self.sent
    }

    /// The frames that can be passed on, now that this one has come.
    pub fn order(&mut self, number: u64, frame: Frame) -> Vec<Frame> {
        if frame.is_ordered() && number != self.received + 1 {
            self.early.insert(number, frame);
            return Vec::new();
        }
        self.received += u64::from(frame.is_ordered());
        let next = || self.early.remove(&(self.received + 1)).inspect(|_| self.received += 1);
        std::iter::once(frame).chain(std::iter::from_fn(next)).collect()
    }
}

/// Holds a cell host, which may lie, to the credit of a guest's end.
#[derive(Default)]
pub(super) struct Credits {
    held_bytes: usize,
    given_bytes: usize,
}

impl Credits {
    #[must_use]
    pub fn allow_from_guest(&mut self, frame: &Frame) -> bool {
        if let Frame::Credit(bytes) = frame {
            self.given_bytes += *bytes as usize;
        }
        let left = self.held_bytes.checked_sub(frame.cost());
        self.held_bytes = left.unwrap_or(0);
        left.is_some() && self.given_bytes <= WINDOW_BYTES_MAX
    }

    /// Whether the guest's next write must wait for its reader.
    pub fn are_spent(&self) -> bool {
        self.held_bytes <= FRAME_BYTES
    }

    pub fn note_to_guest(&mut self, frame: &Frame) {
        if let Frame::Credit(bytes) = frame {
            self.held_bytes += *bytes as usize;
        }
        self.given_bytes = self.given_bytes.saturating_sub(frame.cost());
    }
}

/// What a reader that has a head gets in place of the call's reply.
pub(super) fn last_frame(reply: Reply, valid_until: MachineTime) -> Frame {
    match reply.outcome {
        Outcome::Success(_) => Frame::Success(valid_until),
        Outcome::Problem(problem) => Frame::Reset(problem),
    }
}
