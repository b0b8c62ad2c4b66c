//! The reading half of a [`Duplex`](super::Duplex). It gives credit, and makes the last checks:
//!
//! - It gives out nothing of a guest's response or outbound request after the latest fence, and asks for a later one.
//! - A fence of an outbound request covers only what had come when it was asked for. A machine can be paused
//!   with its clock beneath a fence, and what its guest writes afterwards must not pass that.
//! - A guest's response ends only with its call's success. Until then its trailers stay here, and so does the
//!   last byte of a declared length. So a failed stream never looks complete.

use std::collections::VecDeque;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;

use super::{FRAME_BYTES, FREE_BYTES, Frame, PROGRESS_INTERVAL, WINDOW_BYTES_MAX};
use crate::call::Headers;
use crate::{Code, Instant, MachineTime, Problem};

/// For a body that trickles, and for one that has filled its head's part.
const FIRST_WINDOW_BYTES: usize = 16 << 10;
const EAGER_WINDOW_BYTES: usize = 128 << 10;
/// A window grows fourfold if a quarter of it was read within this time.
const BRISK: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    Data(Bytes),
    /// With the trailers. Each further read gives it again.
    End(Headers),
}

#[derive(Default)]
pub struct Reader {
    /// Each with the credit that it took.
    pieces: VecDeque<(Bytes, usize)>,
    /// So many of the first have passed a fence already.
    admitted: usize,
    window: Window,
    /// None for a body that no lease limits.
    fence: Option<Instant>,
    /// It ends with its last frame, and that needs a fence too.
    is_outbound: bool,
    /// Of such a body's last frames, so many have come since a fence was last asked for. So many before them wait for that one.
    unasked: usize,
    unanswered: usize,
    /// What is still to come of a declared length.
    missing_bytes: Option<u64>,
    trailers: Option<Headers>,
    /// Until when the call's success holds, or why the body is broken.
    outcome: Option<Result<Instant, Problem>>,
    asked_for_fence: Said,
    taken: Said,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Said {
    #[default]
    No,
    Soon,
    Yes,
}

#[derive(Default)]
struct Window {
    /// Zero before the first read.
    bytes: usize,
    read_bytes: usize,
    granted_at: Instant,
    /// It is empty if it only tells of progress.
    unsent_credit: Option<usize>,
    told_at: Instant,
}

impl Reader {
    /// Takes what came with the head. Only a guest's response has a `fence`.
    pub fn begin(&mut self, first: Bytes, declared: Option<u64>, fence: Option<Instant>) {
        (self.missing_bytes, self.fence) = (declared, fence);
        self.add(first, 0);
    }

    /// For the body of a guest's request to a server, and for what it writes to a connection.
    pub fn begin_outbound(&mut self, first: Bytes, declared: Option<u64>, fence: Instant) {
        self.is_outbound = true;
        self.begin(first, declared, Some(fence));
    }

    pub(super) fn receive(&mut self, frame: Frame) {
        let (cost, held) = (frame.cost(), self.held_frames());
        match frame {
            Frame::Fence(MachineTime(until)) if !matches!(self.outcome, Some(Err(_))) => {
                self.fence = self.fence.map(|it| it.max(until));
                (self.asked_for_fence, self.unanswered) = (Said::No, 0);
            }
            _ if self.outcome.is_some() => {}
            Frame::Data(bytes) => self.add(bytes, cost),
            Frame::End(_) if self.missing_bytes > Some(0) => self.fail(wrong_length()),
            Frame::End(trailers) => {
                self.trailers = Some(trailers);
                let is_request = self.fence.is_none() || self.is_outbound;
                self.outcome = is_request.then_some(Ok(Instant::NEVER));
            }
            Frame::Reset(problem) => self.fail(problem),
            Frame::Success(MachineTime(until)) if self.taken == Said::Yes => {
                self.outcome = Some(Ok(until))
            }
            Frame::Success(_) => self.fail(wrong_length()),
            Frame::Credit(_)
            | Frame::AskFence
            | Frame::Taken
            | Frame::Fence(_)
            | Frame::HalfClosed => {}
        }
        if self.is_outbound {
            self.unasked += self.held_frames() - held;
        }
    }

    fn held_frames(&self) -> usize {
        self.pieces.len() + usize::from(self.trailers.is_some())
    }

    fn add(&mut self, bytes: Bytes, cost: usize) {
        match self.missing_bytes.map(|it| it.checked_sub(bytes.len() as u64)) {
            Some(None) => self.fail(wrong_length()),
            _ if bytes.is_empty() => {}
            missing => {
                self.missing_bytes = missing.flatten();
                self.pieces.push_back((bytes, cost));
            }
        }
    }

    /// What has come may still be read, within the fence that it has.
    fn fail(&mut self, problem: Problem) {
        self.outcome = Some(Err(problem));
    }

    /// None while more may come.
    pub fn outcome(&self) -> Option<Result<(), &Problem>> {
        Some(self.outcome.as_ref()?.as_ref().map(drop))
    }

    /// Gives the first credit. `reserve` says whether there is memory for a window of so many bytes.
    pub fn open(&mut self, now: Instant, reserve: impl FnMut(usize) -> bool) {
        if self.window.bytes > 0 {
            return;
        }
        let is_eager = self.pieces.front().is_some_and(|(first, _)| first.len() == FREE_BYTES);
        let wanted = match self.missing_bytes.map(|it| it.min(WINDOW_BYTES_MAX as u64) as usize) {
            Some(missing) => missing + missing / 8 + FRAME_BYTES,
            None if is_eager => EAGER_WINDOW_BYTES,
            None => FIRST_WINDOW_BYTES,
        };
        self.window.widen(FREE_BYTES, |_| true);
        self.window.widen(wanted, reserve);
        (self.window.granted_at, self.window.told_at) = (now, now);
    }

    /// Ready if the head, or a piece, may be passed on just now.
    pub fn check_fence(&mut self, now: Instant) -> Poll<Result<(), Problem>> {
        if self.fence.is_none_or(|fence| now < fence) {
            return Poll::Ready(Ok(()));
        }
        self.await_fence()
    }

    fn await_fence(&mut self) -> Poll<Result<(), Problem>> {
        if let Some(Err(problem)) = &self.outcome {
            return Poll::Ready(Err(problem.clone()));
        }
        self.asked_for_fence = self.asked_for_fence.max(Said::Soon);
        Poll::Pending
    }

    /// Checks all that has come, which may then be read at any time.
    pub fn admit(&mut self, now: Instant) {
        self.check_success(now);
        if let Some(Ok(until)) = &mut self.outcome {
            *until = Instant::NEVER;
        } else if self.admitted < self.pieces.len() && self.check_fence(now) == Poll::Ready(Ok(()))
        {
            self.admitted = self.pieces.len();
        }
    }

    fn check_success(&mut self, now: Instant) {
        if matches!(self.outcome, Some(Ok(until)) if now >= until) {
            self.fail(
                Code::LeaseLost.because("the result came after its holder's lease had ended"),
            );
        }
    }

    /// Read the clock and call this directly before passing the piece on. If it is pending, call it again
    /// after the next frame. `reserve` is as for [`Reader::open`].
    pub fn read(
        &mut self,
        now: Instant,
        mut reserve: impl FnMut(usize) -> bool,
    ) -> Poll<Result<Piece, Problem>> {
        self.open(now, &mut reserve);
        self.check_success(now);
        let uncovered = self.unasked + self.unanswered;
        if uncovered > 0 {
            // It asks at once, so that the answer comes while the earlier pieces are written.
            let covered = self.await_fence();
            if uncovered == self.held_frames() {
                ready!(covered)?;
            }
        }
        let has_succeeded = matches!(self.outcome, Some(Ok(_)));
        if self.is_outbound && has_succeeded {
            ready!(self.check_fence(now))?;
        }
        let is_last = self.pieces.len() == 1 && self.missing_bytes == Some(0);
        let kept_bytes = usize::from(is_last && !has_succeeded);
        if self.pieces.front().is_none_or(|(first, _)| first.len() == kept_bytes) {
            return self.read_end();
        }
        match has_succeeded {
            true => self.outcome = Some(Ok(Instant::NEVER)),
            false if self.admitted > 0 => {}
            false => ready!(self.check_fence(now))?,
        }
        self.admitted = self.admitted.saturating_sub(1);
        let (mut bytes, cost) = self.pieces.pop_front().expect("just seen");
        if kept_bytes > 0 {
            self.pieces.push_back((bytes.split_off(bytes.len() - kept_bytes), 0));
        }
        if self.trailers.is_none() && self.outcome.is_none() {
            self.window.note_read(cost, now, reserve);
        }
        if !self.pieces.is_empty() && now - self.window.told_at >= PROGRESS_INTERVAL {
            self.window.give(0);
        }
        if self.window.unsent_credit.is_some() {
            self.window.told_at = now;
        }
        Poll::Ready(Ok(Piece::Data(bytes)))
    }

    /// For a response that was announced. Only the fence of its success counts.
    pub fn begin_collecting(&mut self, length: usize) -> Vec<u8> {
        self.begin(Bytes::new(), Some(length as u64), Some(Instant::NEVER));
        Vec::with_capacity(length)
    }

    /// Adds what has come to `body`, whose memory covers the window too. Once it is ready, the last check is made.
    pub fn collect(&mut self, body: &mut Vec<u8>, now: Instant) -> Poll<Result<(), Problem>> {
        while let Piece::Data(bytes) = ready!(self.read(now, |_| true))? {
            body.extend_from_slice(&bytes);
        }
        Poll::Ready(Ok(()))
    }

    fn read_end(&mut self) -> Poll<Result<Piece, Problem>> {
        match (&mut self.outcome, &self.trailers) {
            (Some(Err(problem)), _) => Poll::Ready(Err(problem.clone())),
            (Some(Ok(until)), Some(trailers)) => {
                *until = Instant::NEVER;
                Poll::Ready(Ok(Piece::End(trailers.clone())))
            }
            (_, Some(_)) => {
                self.confirm_end();
                Poll::Pending
            }
            (_, None) => Poll::Pending,
        }
    }

    pub fn has_unread(&self) -> bool {
        !self.pieces.is_empty() || (self.trailers.is_some() && self.taken == Said::No)
    }

    /// Whether the body has ended well, and nothing of it is unread.
    pub fn is_exhausted(&self) -> bool {
        self.pieces.is_empty() && self.outcome() == Some(Ok(()))
    }

    /// Sends [`Frame::Taken`], once.
    pub fn confirm_end(&mut self) {
        self.taken = self.taken.max(Said::Soon);
    }

    /// Whether it has a frame to send.
    pub fn has_news(&self) -> bool {
        self.window.unsent_credit.is_some()
            || [self.asked_for_fence, self.taken].contains(&Said::Soon)
    }

    pub(super) fn transmit(&mut self) -> Option<Frame> {
        if let Some(bytes) = self.window.unsent_credit.take() {
            return Some(Frame::Credit(bytes as u32));
        }
        let due = [(&mut self.asked_for_fence, Frame::AskFence), (&mut self.taken, Frame::Taken)];
        let (said, frame) = due.into_iter().find(|(said, _)| **said == Said::Soon)?;
        *said = Said::Yes;
        if frame == Frame::AskFence {
            self.unanswered = std::mem::take(&mut self.unasked);
        }
        Some(frame)
    }
}

fn wrong_length() -> Problem {
    Code::GuestTrapped.because("the body does not match its content-length")
}

impl Window {
    fn give(&mut self, bytes: usize) {
        *self.unsent_credit.get_or_insert(0) += bytes;
    }

    /// To `wanted`, or as near as there is memory for.
    fn widen(&mut self, wanted: usize, mut reserve: impl FnMut(usize) -> bool) {
        let sizes = std::iter::successors(Some(wanted.min(WINDOW_BYTES_MAX)), |it| Some(it / 4));
        if let Some(bytes) = sizes.take_while(|it| *it > self.bytes).find(|it| reserve(*it)) {
            self.give(bytes - self.bytes);
            self.bytes = bytes;
        }
    }

    fn note_read(&mut self, cost: usize, now: Instant, reserve: impl FnMut(usize) -> bool) {
        self.read_bytes += cost;
        if self.read_bytes < self.bytes / 4 {
            return;
        }
        self.give(self.read_bytes);
        self.read_bytes = 0;
        if now - std::mem::replace(&mut self.granted_at, now) < BRISK {
            self.widen(4 * self.bytes, reserve);
        }
    }
}
