//! What waits to be written to one socket, in order.
//!
//! Nothing is ever left out. A socket that cannot be given a delivery is closed, and nothing follows its close.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::Mutex;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use torpor_grip::frames;
use torpor_model::channel::{Action, Closure};

use super::lock;

/// Of deliveries that the kernel has not taken. With more, the client is too slow.
const BACKLOG_BYTES_MAX: usize = 1 << 20;
const BACKLOG_PIECES_MAX: usize = 1024;
/// An idle socket keeps room for so many pieces.
const IDLE_PIECES: usize = 4;
const WRITE_PIECES_MAX: usize = 32;
/// A longer write saves little.
const WRITE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    WebSocket,
    Stream,
}

pub(crate) struct Mailbox {
    pub kind: Kind,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with whether it is a delivery. The first may be partly written.
    pieces: VecDeque<(Bytes, bool)>,
    backlog_bytes: usize,
    closure: Option<Closure>,
    awaits_subscription: bool,
    waker: Option<Waker>,
}

impl Mailbox {
    pub(super) fn new(kind: Kind) -> Mailbox {
        Mailbox { kind, state: Mutex::default() }
    }

    /// For its own task, which reads no more while any of these wait.
    pub fn put(&self, bytes: Bytes) {
        let state = &mut *lock(&self.state);
        if state.closure.is_none() && !bytes.is_empty() {
            state.pieces.push_back((bytes, false));
        }
    }

    /// For the head of its answer, before anything is written.
    pub fn put_first(&self, bytes: Bytes) {
        lock(&self.state).pieces.push_front((bytes, false));
    }

    /// Also says whether enough for a whole write now waits.
    pub(super) fn deliver(&self, bytes: &Bytes) -> (Option<Waker>, bool) {
        let mut state = lock(&self.state);
        if state.closure.is_some() || bytes.is_empty() {
            return (None, false);
        }
        if state.backlog_bytes > BACKLOG_BYTES_MAX || state.pieces.len() >= BACKLOG_PIECES_MAX {
            state.pieces.truncate(1);
            return (self.shut_in(&mut state, Closure::SLOW), false);
        }
        state.backlog_bytes += bytes.len();
        state.pieces.push_back((bytes.clone(), true));
        let is_full = state.pieces.len() >= WRITE_PIECES_MAX || state.backlog_bytes >= WRITE_BYTES;
        (state.waker.take(), is_full)
    }

    /// Only the first closure counts.
    pub fn close(&self, closure: Closure) {
        self.shut(closure).into_iter().for_each(Waker::wake);
    }

    pub(super) fn shut(&self, closure: Closure) -> Option<Waker> {
        self.shut_in(&mut lock(&self.state), closure)
    }

    fn shut_in(&self, state: &mut State, closure: Closure) -> Option<Waker> {
        if state.closure.is_none() && self.kind == Kind::WebSocket {
            let mut frame = Vec::new();
            frames::encode(&Action::Close(closure.clone()), &mut frame);
            state.pieces.push_back((frame.into(), false));
        }
        state.closure.get_or_insert(closure);
        state.waker.take()
    }

    pub fn closure(&self) -> Option<Closure> {
        lock(&self.state).closure.clone()
    }

    /// Whether any of what its own task has put waits.
    pub fn has_own(&self) -> bool {
        lock(&self.state).pieces.iter().any(|(_, is_delivery)| !is_delivery)
    }

    pub(super) fn await_subscription(&self) {
        lock(&self.state).awaits_subscription = true;
    }

    pub(super) fn subscribed(&self) -> Option<Waker> {
        let state = &mut *lock(&self.state);
        state.awaits_subscription = false;
        state.waker.take()
    }

    pub(super) fn poll_subscribed(&self, context: &Context) -> Poll<()> {
        let state = &mut *lock(&self.state);
        if !state.awaits_subscription || state.closure.is_some() {
            return Poll::Ready(());
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Offers what waits to `write`, which says how much it has taken. Is ready once nothing waits.
    /// Whatever comes later wakes the task.
    pub fn poll_drain<E>(
        &self,
        context: &mut Context,
        mut write: impl FnMut(&mut Context, &[IoSlice]) -> Poll<Result<usize, E>>,
    ) -> Poll<Result<(), E>> {
        let state = &mut *lock(&self.state);
        if state.waker.as_ref().is_none_or(|it| !it.will_wake(context.waker())) {
            state.waker = Some(context.waker().clone());
        }
        while !state.pieces.is_empty() {
            let mut slices = [IoSlice::new(&[]); WRITE_PIECES_MAX];
            slices.iter_mut().zip(&state.pieces).for_each(|(to, it)| *to = IoSlice::new(&it.0));
            let count = state.pieces.len().min(WRITE_PIECES_MAX);
            let written = std::task::ready!(write(context, &slices[..count]))?;
            state.advance(written);
        }
        state.pieces.shrink_to(IDLE_PIECES);
        Poll::Ready(Ok(()))
    }

    /// The same for a writer that takes whole pieces. None once it is closed.
    pub fn poll_take(&self, context: &Context) -> Poll<Option<Bytes>> {
        let state = &mut *lock(&self.state);
        let Some((piece, _)) = state.pieces.front().cloned() else {
            state.pieces.shrink_to(IDLE_PIECES);
            state.waker = Some(context.waker().clone());
            return if state.closure.is_some() { Poll::Ready(None) } else { Poll::Pending };
        };
        state.advance(piece.len());
        Poll::Ready(Some(piece))
    }
}

impl State {
    fn advance(&mut self, mut written: usize) {
        while let Some((piece, is_delivery)) = self.pieces.front_mut().filter(|_| written > 0) {
            let taken = written.min(piece.len());
            piece.advance(taken);
            written -= taken;
            self.backlog_bytes -= if *is_delivery { taken } else { 0 };
            self.pieces.pop_front_if(|(piece, _)| piece.is_empty());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_reader_gets_the_rest_of_its_frame_and_then_only_its_close() {
        let (mailbox, context) =
            (Mailbox::new(Kind::WebSocket), &mut Context::from_waker(Waker::noop()));
        let mut written = Vec::new();
        let mut drain = |mut room: usize| {
            mailbox.poll_drain(context, |_, slices| {
                let taken = room.min(slices[0].len());
                written.extend_from_slice(&slices[0][..taken]);
                room -= taken;
                if taken > 0 { Poll::Ready(Ok::<_, ()>(taken)) } else { Poll::Pending }
            })
        };
        mailbox.deliver(&"first".into());
        assert!(drain(2).is_pending());
        (0..2 * BACKLOG_PIECES_MAX).for_each(|_| _ = mailbox.deliver(&"later".into()));
        assert!(drain(usize::MAX).is_ready());
        assert_eq!(written, b"first\x88\x18\x03\xf0the client is too slow");
    }
}
