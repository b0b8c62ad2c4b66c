//! The lane for bodies to one peer: its credit, and the tenants' turns at it.
//!
//! At most a window is on its way. So the driver's queue needs no bound and no order of its own, and a
//! piece waits behind no more than that of other tenants.

use std::time::Duration;

use torpor_fair::FairQueue;
use torpor_model::Instant;
use torpor_model::stream::{PIECE_BYTES_MAX, WINDOW_BYTES_MAX};

use super::BodyMessage;
use crate::wire::CallMessage;

/// So that one stream never waits for it.
const WINDOW_BYTES: u64 = 2 * WINDOW_BYTES_MAX as u64;
const MARK_EVERY_BYTES: u64 = WINDOW_BYTES / 4;
/// A link is quick if it carries a window in this time, which is well within any fresh fence.
const QUICK_WINDOW: Duration = Duration::from_millis(500);
const QUICK_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Link {
    /// By the hash of the tenant.
    pub waiting: FairQueue<u64, CallMessage>,
    sent: u64,
    marked: u64,
    passed: u64,
    quick_until: Instant,
}

impl Link {
    /// The next message that may leave.
    pub fn transmit(&mut self) -> Option<CallMessage> {
        if self.sent - self.marked >= MARK_EVERY_BYTES {
            return Some(self.mark());
        }
        let cost = self.waiting.heads().next().filter(|_| self.has_credit())?.cost;
        self.sent += cost as u64;
        self.waiting.pop().map(|(_, message)| message)
    }

    pub fn mark(&mut self) -> CallMessage {
        self.marked = self.sent;
        CallMessage::Body(BodyMessage::Mark(self.sent))
    }

    pub fn has_credit(&self) -> bool {
        self.sent - self.passed < WINDOW_BYTES
    }

    pub fn note_passed(&mut self, mark: u64) {
        self.passed = mark.clamp(self.passed, self.sent);
    }

    /// A body has arrived that was queued `took` ago.
    pub fn note_arrived(&mut self, bytes: usize, took: Duration, now: Instant) {
        let is_quick = took * WINDOW_BYTES as u32 <= QUICK_WINDOW * bytes as u32;
        self.quick_until = if is_quick { now + QUICK_LASTS } else { now };
    }

    /// Takes the credit for one piece, if that can leave at once and will soon arrive.
    pub fn take_quick_credit(&mut self, bytes: usize, now: Instant) -> bool {
        let may = bytes <= PIECE_BYTES_MAX && now < self.quick_until && self.has_credit();
        self.sent += if may { bytes as u64 } else { 0 };
        may
    }

    /// What was on its way may be lost, and nobody wants what waits.
    pub fn reset(&mut self) {
        *self = Link { sent: self.sent, marked: self.sent, passed: self.sent, ..Link::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event::RequestId;

    /// The tenants of the messages that leave, but for marks.
    fn leaving(link: &mut Link) -> Vec<u64> {
        let tenant = |it| if let CallMessage::Disown { id } = it { Some(id.0) } else { None };
        std::iter::from_fn(|| link.transmit()).filter_map(tenant).collect()
    }

    fn queue(link: &mut Link, tenant: u64, pieces: usize) {
        for _ in 0..pieces {
            let message = CallMessage::Disown { id: RequestId(tenant) };
            link.waiting.push(&tenant, message, PIECE_BYTES_MAX, Instant(0));
        }
    }

    #[test]
    fn a_piece_waits_behind_one_window_of_another_tenant() {
        let mut link = Link::default();
        queue(&mut link, 1, 1000);
        assert_eq!(leaving(&mut link), [1; 16]);
        queue(&mut link, 2, 1);
        assert_eq!(leaving(&mut link), []);
        link.note_passed(MARK_EVERY_BYTES);
        assert_eq!(leaving(&mut link), [1, 2, 1, 1]);
        link.reset();
        queue(&mut link, 2, 1000);
        link.note_passed(2 * MARK_EVERY_BYTES);
        assert_eq!(leaving(&mut link), [2; 16]);
    }
}
