//! The writing half of a [`Duplex`](super::Duplex): what has been written waits here for credit.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{FRAME_BYTES, Frame, PIECE_BYTES_MAX};
use crate::Problem;
use crate::call::Headers;

#[derive(Default)]
pub struct Writer {
    pieces: VecDeque<Bytes>,
    /// Small writes gather here, behind the pieces.
    tail: Vec<u8>,
    unsent_bytes: usize,
    /// None until the reader has been heard.
    credit: Option<usize>,
    /// The end or the reset, until it is sent.
    last: Option<Frame>,
    has_ended: bool,
    pub(super) is_taken: bool,
}

impl Writer {
    pub fn write(&mut self, mut bytes: &[u8]) {
        self.unsent_bytes += bytes.len();
        while !bytes.is_empty() {
            if self.tail.len() == PIECE_BYTES_MAX {
                self.close_tail();
            }
            // A body that has come this far is likely to fill it, and each growth is a copy.
            if !self.pieces.is_empty() || self.tail.len() >= PIECE_BYTES_MAX / 8 {
                self.tail.reserve_exact(PIECE_BYTES_MAX - self.tail.len());
            }
            let now;
            (now, bytes) = bytes.split_at(bytes.len().min(PIECE_BYTES_MAX - self.tail.len()));
            self.tail.extend_from_slice(now);
        }
    }

    /// The same without a copy.
    pub fn push(&mut self, bytes: Bytes) {
        self.close_tail();
        self.unsent_bytes += bytes.len();
        self.pieces.extend((!bytes.is_empty()).then_some(bytes));
    }

    fn close_tail(&mut self) {
        if !self.tail.is_empty() {
            let mut tail = std::mem::take(&mut self.tail);
            tail.shrink_to(2 * tail.len());
            self.pieces.push_back(tail.into());
        }
    }

    /// With its trailers, or with why it is cut short. Only the first end counts.
    pub fn end(&mut self, end: Result<Headers, Problem>) {
        if std::mem::replace(&mut self.has_ended, true) {
            return;
        }
        if end.is_err() {
            (self.pieces, self.tail, self.unsent_bytes) = Default::default();
        }
        self.last = Some(end.map_or_else(Frame::Reset, Frame::End));
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Its end or its reset, unless that has been sent.
    pub fn unsent_end(&self) -> Option<&Frame> {
        self.last.as_ref()
    }

    pub fn is_heard(&self) -> bool {
        self.credit.is_some()
    }

    /// Whether more would leave at once.
    pub fn has_credit(&self) -> bool {
        self.room() > 0
    }

    /// How much more would leave at once, in one frame or a few.
    pub fn room(&self) -> usize {
        self.credit
            .filter(|_| self.unsent_bytes == 0)
            .map_or(0, |it| it.saturating_sub(FRAME_BYTES))
    }

    /// See [`Frame::Taken`].
    pub fn is_taken(&self) -> bool {
        self.is_taken
    }

    /// The first of what is unsent, for a frame or a head.
    pub fn take(&mut self, bytes_max: usize) -> Bytes {
        if self.pieces.is_empty() {
            self.close_tail();
        }
        let bytes = match self.pieces.front_mut() {
            Some(first) if first.len() > bytes_max => first.split_to(bytes_max),
            _ => self.pieces.pop_front().unwrap_or_default(),
        };
        self.unsent_bytes -= bytes.len();
        bytes
    }

    /// For a body that leaves whole after all.
    pub fn take_all(&mut self) -> Bytes {
        self.unsent_bytes = 0;
        if self.pieces.is_empty() {
            return std::mem::take(&mut self.tail).into();
        }
        self.close_tail();
        std::mem::take(&mut self.pieces).make_contiguous().concat().into()
    }

    pub(super) fn transmit(&mut self) -> Option<Frame> {
        let credit = self.credit?;
        if self.unsent_bytes == 0 {
            return self.last.take();
        }
        let bytes_max = credit.checked_sub(FRAME_BYTES).filter(|it| *it > 0)?;
        let frame = Frame::Data(self.take(bytes_max.min(PIECE_BYTES_MAX)));
        self.credit = Some(credit - frame.cost());
        Some(frame)
    }

    pub(super) fn add_credit(&mut self, bytes: u32) {
        self.credit = Some(self.credit.unwrap_or(0).saturating_add(bytes as usize));
    }
}
