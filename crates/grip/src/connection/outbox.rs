//! What waits to be written to one connection, in order.
//!
//! Nothing is ever left out. A connection that cannot be given a delivery is closed, and nothing follows its close.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::{Buf, Bytes};
use torpor_model::channel::{Action, Closure};

use super::PATIENCE;
use crate::{KeepAlive, frames};

/// Of deliveries that the transport has not taken. With more, the client is too slow.
const BACKLOG_BYTES_MAX: usize = 1 << 20;
/// So many pieces are [joined](Outbox::join).
pub(super) const PIECES_MAX: usize = 1024;
/// An idle connection keeps room for so many pieces.
const IDLE_PIECES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    WebSocket,
    Stream,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    Open,
    /// It takes nothing new, and what it has is still written.
    Flushing(Closure),
    /// All is written.
    Closed(Closure),
    /// The client is gone or reads nothing. It may have had a closure by then.
    Broken(Option<Closure>),
}

pub struct Outbox {
    kind: Kind,
    state: State,
    /// Each with whether it is a delivery. The first may be partly written.
    pieces: VecDeque<(Bytes, bool)>,
    backlog_bytes: usize,
    own_pieces: usize,
    keep_alive: Option<KeepAlive>,
    wrote_at: Instant,
    /// Since when the transport has taken nothing of what it was offered.
    blocked_since: Option<Instant>,
}

impl State {
    /// Only the first counts.
    pub fn closure(&self) -> Option<&Closure> {
        match self {
            State::Open => None,
            State::Flushing(it) | State::Closed(it) => Some(it),
            State::Broken(it) => it.as_ref(),
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self, State::Closed(_) | State::Broken(_))
    }
}

impl Outbox {
    pub fn new(kind: Kind, now: Instant) -> Outbox {
        Outbox {
            kind,
            state: State::Open,
            pieces: VecDeque::new(),
            backlog_bytes: 0,
            own_pieces: 0,
            keep_alive: None,
            wrote_at: now,
            blocked_since: None,
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn is_open(&self) -> bool {
        self.state == State::Open
    }

    /// For what the connection's own guest or client has caused. The client is not read while any of that waits.
    pub fn put(&mut self, bytes: Bytes) {
        if self.is_open() && !bytes.is_empty() {
            self.pieces.push_back((bytes, false));
            self.own_pieces += 1;
        }
    }

    /// For the head of its answer, before anything is written.
    pub fn put_first(&mut self, bytes: Bytes) {
        self.pieces.push_front((bytes, false));
        self.own_pieces += 1;
    }

    pub fn has_own(&self) -> bool {
        self.own_pieces > 0
    }

    /// `keep` gives a copy its memory, if there is room for it.
    pub fn deliver(&mut self, bytes: &Bytes, keep: impl Fn(&[&[u8]]) -> Option<Bytes>) {
        if !self.is_open() || bytes.is_empty() {
            return;
        }
        if self.backlog_bytes > BACKLOG_BYTES_MAX {
            self.keep_only(1);
            return self.close(Closure::SLOW);
        }
        self.backlog_bytes += bytes.len();
        self.pieces.push_back((bytes.clone(), true));
        if self.pieces.len() >= PIECES_MAX && self.join(keep).is_none() {
            self.close(Closure::OVERLOADED);
        }
    }

    /// Makes one piece of each run of deliveries, as a small piece takes more memory than its bytes.
    fn join(&mut self, keep: impl Fn(&[&[u8]]) -> Option<Bytes>) -> Option<()> {
        // The first stays apart, so that a slow client is spared the others.
        let (first, others) = self.pieces.make_contiguous().split_first()?;
        let runs = others.chunk_by(|one, next| one.1 && next.1).map(|run| match run {
            [only] => Some(only.clone()),
            _ => Some((keep(&Vec::from_iter(run.iter().map(|it| &it.0[..])))?, true)),
        });
        self.pieces = [Some(first.clone())].into_iter().chain(runs).collect::<Option<_>>()?;
        Some(())
    }

    fn keep_only(&mut self, pieces: usize) {
        self.pieces.truncate(pieces);
        self.own_pieces = self.pieces.iter().filter(|it| !it.1).count();
        self.backlog_bytes = self.pieces.iter().filter(|it| it.1).map(|it| it.0.len()).sum();
    }

    pub fn close(&mut self, closure: Closure) {
        if !self.is_open() {
            return;
        }
        if self.kind == Kind::WebSocket {
            let mut frame = Vec::new();
            frames::encode(&Action::Close(closure.clone()), &mut frame);
            self.put(frame.into());
        }
        self.state = State::Flushing(closure);
    }

    pub fn unwritten(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.pieces.iter().map(|(bytes, _)| bytes)
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// The transport has taken so many bytes.
    pub fn wrote(&mut self, mut bytes: usize, now: Instant) {
        (self.wrote_at, self.blocked_since) = (now, None);
        while let Some((piece, is_delivery)) = self.pieces.front_mut().filter(|_| bytes > 0) {
            let taken = bytes.min(piece.len());
            piece.advance(taken);
            bytes -= taken;
            match is_delivery {
                true => self.backlog_bytes -= taken,
                false => self.own_pieces -= usize::from(piece.is_empty()),
            }
            self.pieces.pop_front_if(|(piece, _)| piece.is_empty());
        }
    }

    /// The transport takes no more just now, or cannot pass on what it has taken.
    pub fn blocked(&mut self, now: Instant) {
        self.blocked_since.get_or_insert(now);
    }

    /// Nothing waits, here or in the transport.
    pub fn flushed(&mut self) {
        self.blocked_since = None;
        self.pieces.shrink_to(IDLE_PIECES);
        if let State::Flushing(closure) = &self.state {
            self.state = State::Closed(closure.clone());
        }
    }

    /// Nothing more can be written.
    pub fn broke(&mut self) {
        if !self.state.is_over() {
            self.state = State::Broken(self.state.closure().cloned());
            self.keep_only(0);
        }
    }

    /// Returns whether that is news, which makes a tick due.
    pub fn set_keep_alive(&mut self, keep_alive: Option<KeepAlive>) -> bool {
        std::mem::replace(&mut self.keep_alive, keep_alive) != self.keep_alive
    }

    /// Returns when the next is due. No write brings that forward, so a write costs no timer.
    pub fn tick(&mut self, now: Instant) -> Instant {
        let mut next = self.blocked_since.unwrap_or(now) + PATIENCE;
        if next <= now {
            self.close(Closure::SLOW);
            self.broke();
            return now + PATIENCE;
        }
        if let Some(KeepAlive { bytes, after }) = self.keep_alive.clone() {
            let is_due = now >= self.wrote_at + after;
            if is_due && self.blocked_since.is_none() {
                self.put(bytes);
            }
            next = next.min(if is_due { now } else { self.wrote_at } + after);
        }
        next
    }
}
