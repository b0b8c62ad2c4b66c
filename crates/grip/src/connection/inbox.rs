//! What a WebSocket's client has sent, and the calls in which its guest hears of that, one at a time.

use std::time::{Duration, Instant};

use bytes::Bytes;
use torpor_model::channel::Closure;

use super::{Outbox, PATIENCE, State};
use crate::events::{DISCONNECT, Events};
use crate::frames::{Decoder, Received};

/// With so many bytes of whole messages behind a call, the client is not read. They are the next call.
const WAITING_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub struct Inbox {
    decoder: Decoder,
    waiting: Events,
    /// It comes after what waits.
    end: Option<End>,
    /// The size of the call that is under way.
    call_bytes: Option<usize>,
    /// Since when the client could have gone on with its message.
    unfinished_since: Option<Instant>,
    /// When the guest wants a call without events.
    poll_at: Option<Instant>,
    has_heard_close: bool,
}

enum End {
    /// The client's close frame.
    Close(Closure),
    Fault(Closure),
    HungUp,
}

/// After a call's events, nothing is due until [`Inbox::call_ended`].
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    Messages(Bytes),
    /// The client has closed, and gets the guest's answer before its own close frame.
    Close(Bytes),
    /// Only the outbox's flush and the [last event](Inbox::last_event) are left.
    End,
}

impl Inbox {
    /// Zero while the connection is idle.
    pub fn held_bytes(&self) -> usize {
        self.decoder.held_bytes() + self.waiting.len() + self.call_bytes.unwrap_or(0)
    }

    /// A client that does not read gets no further answers to pile up.
    pub fn wants_bytes(&self, outbox: &Outbox) -> bool {
        outbox.is_open()
            && !outbox.has_own()
            && self.end.is_none()
            && self.waiting.len() < WAITING_BYTES_MAX
    }

    /// No bytes are the end of the client's input. Returns the pongs for the outbox.
    pub fn receive(&mut self, bytes: &mut [u8]) -> Bytes {
        let before = self.waiting.len();
        let messages = std::mem::take(&mut self.waiting);
        let mut received = Received { messages, ..Received::default() };
        self.decoder.decode(bytes, &mut received);
        self.end = match received.end {
            Some(end) => Some(end.map_or_else(End::Fault, End::Close)),
            None => bytes.is_empty().then_some(End::HungUp),
        };
        self.waiting = received.messages;
        self.unfinished_since.take_if(|_| self.waiting.len() > before);
        received.pongs.into()
    }

    /// For what the client sends after [`Next::End`], which nobody hears. Returns whether its close frame may still come.
    pub fn discard(&mut self, bytes: &mut [u8]) -> bool {
        if self.end.is_none() && !bytes.is_empty() {
            self.receive(bytes);
        }
        self.waiting = Events::default();
        self.end.is_none()
    }

    /// Ask after each change, and at [`Inbox::due`].
    pub fn poll(&mut self, outbox: &mut Outbox, now: Instant) -> Option<Next> {
        let is_awaited = self.decoder.held_bytes() > 0 && self.wants_bytes(outbox);
        self.unfinished_since = is_awaited.then(|| self.unfinished_since.unwrap_or(now));
        if self.unfinished_since.take_if(|since| now >= *since + PATIENCE).is_some() {
            self.end = Some(End::Fault(Closure::SLOW));
        }
        if self.call_bytes.is_some() {
            return None;
        }
        let is_poll_due = self.poll_at.take_if(|at| now >= *at).is_some();
        match (outbox.state(), &self.end) {
            // Whole messages still count, though their client is gone.
            (State::Broken(None), _) if !self.waiting.is_empty() => Some(self.messages()),
            (State::Flushing(_) | State::Closed(_) | State::Broken(_), _) => Some(Next::End),
            (State::Open, _) if is_poll_due => Some(self.messages()),
            (State::Open, _) if outbox.has_own() => None,
            (State::Open, _) if !self.waiting.is_empty() => Some(self.messages()),
            (State::Open, None) => None,
            (State::Open, Some(End::Close(closure))) => {
                let event = Events::close(closure);
                (self.call_bytes, self.has_heard_close) = (Some(0), true);
                Some(Next::Close(event))
            }
            (State::Open, Some(End::Fault(closure))) => {
                outbox.close(closure.clone());
                Some(Next::End)
            }
            (State::Open, Some(End::HungUp)) => {
                outbox.broke();
                Some(Next::End)
            }
        }
    }

    fn messages(&mut self) -> Next {
        (self.call_bytes, self.poll_at) = (Some(self.waiting.len()), None);
        Next::Messages(std::mem::take(&mut self.waiting).into_body())
    }

    pub fn due(&self) -> Option<Instant> {
        let poll_at = self.poll_at.filter(|_| self.call_bytes.is_none());
        self.unfinished_since.map(|since| since + PATIENCE).into_iter().chain(poll_at).min()
    }

    /// Also for the handshake's. One that `was_refused` has certainly not run, and may succeed later.
    pub fn call_ended(
        &mut self,
        was_refused: bool,
        poll_after: Option<Duration>,
        outbox: &mut Outbox,
        now: Instant,
    ) {
        (self.call_bytes, self.poll_at) = (None, poll_after.map(|after| now + after));
        if let Some(End::Close(closure)) = self.end.as_ref().filter(|_| self.has_heard_close) {
            outbox.close(closure.clone());
            self.has_heard_close = !was_refused;
        }
    }

    /// What the guest is owed after the end. None if it knows, or if no call could reach it.
    pub fn last_event(&self, outbox: &Outbox) -> Option<Bytes> {
        let unreachable = [Closure::DELETED, Closure::SUSPENDED, Closure::MOVED];
        match (outbox.state().closure(), &self.end) {
            _ if self.has_heard_close => None,
            (Some(closure), _) if unreachable.contains(closure) => None,
            (_, Some(End::Close(closure))) | (Some(closure), _) => Some(Events::close(closure)),
            (None, _) => Some(DISCONNECT),
        }
    }
}
