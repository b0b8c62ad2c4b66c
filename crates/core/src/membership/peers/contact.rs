//! What this node awaits of a peer outside its pool, which beats seldom or never.
//!
//! Such a peer is *usable* until there is evidence against it: a report from its pool, a broken link,
//! or a question that it leaves open. It is *hailed* only while it is needed, and answers with its status.

use std::time::Duration;

use torpor_model::Instant;

use super::session::Session;
use crate::config::{LEASE, TICK};
use crate::wire::{
    CallMessage, Envelope, Lane, LeaderMessage, LeaseMessage, Message, SubleaseMessage,
};

/// A peer that owes an answer is hailed after this much silence.
const HAIL_AFTER: Duration = Duration::from_millis(300);
/// A hail is then overdue, and may be repeated.
pub(super) const HAIL_WAIT: Duration = Duration::from_millis(200);
/// Long enough for two nodes that have never met to hear each other, with a loss or two.
pub(super) const NEEDED_FOR: Duration = Duration::from_millis(500);
/// A peer that owes an answer for this long gets no new work, however late this node's ticks are.
pub(super) const OVERDUE_AFTER: Duration =
    HAIL_AFTER.saturating_add(HAIL_WAIT).saturating_add(TICK);
/// A peer that is further away, or behind with its reading, would take this node for gone too soon.
pub(super) const ECHO_AGE_MAX: Duration = Duration::from_millis(1300);

pub(super) fn awaits_answer(message: &Message) -> bool {
    use LeaderMessage::{Inquire, RenewClaims, RenewLingering, Rpc};
    if let Message::Leader(Rpc(rpc), _) = message {
        return !rpc.op.is_patient();
    }
    matches!(
        message,
        Message::Call(CallMessage::Dispatch { .. })
            | Message::Leader(Inquire(_) | RenewClaims { .. } | RenewLingering { .. }, _)
            | Message::Lease(LeaseMessage::Sublease(_, _, SubleaseMessage::Renew { .. }))
    )
}

#[derive(Default)]
pub(super) struct Contact {
    /// The stamp of the last message that the peer must answer.
    asked_at: Instant,
    /// It has an open call until then, as far as the last tick could tell.
    attended_until: Instant,
    /// Since when one of those two has held without a break.
    owed_since: Instant,
    needed_until: Instant,
    /// The first hail that it has yet to answer.
    hailing_since: Option<Instant>,
    hailed_at: Option<Instant>,
    /// The link has broken since.
    pub is_hail_lost: bool,
    /// It is not usable until it has echoed a stamp from then or later.
    pub suspected_at: Instant,
}

impl Contact {
    fn owes(&self, session: &Session, now: Instant) -> bool {
        self.asked_at > session.echoed || now < self.attended_until
    }

    fn begin_to_await(&mut self, session: &mut Session, now: Instant) {
        if !self.owes(session, now) {
            (self.owed_since, session.departed) = (now, false);
        }
    }

    pub fn ask(&mut self, session: &mut Session, now: Instant) {
        self.begin_to_await(session, now);
        self.asked_at = now;
    }

    pub fn attend(&mut self, session: &mut Session, now: Instant) {
        self.begin_to_await(session, now);
        self.attended_until = now + 2 * TICK;
        self.needed_until = self.needed_until.max(self.attended_until);
    }

    pub fn is_attended(&self, now: Instant) -> bool {
        now < self.attended_until
    }

    pub fn need(&mut self, now: Instant) {
        self.needed_until = now + NEEDED_FOR;
    }

    /// Whether it was hailed within `span`, and has yet to answer.
    pub fn is_hailing(&self, span: Duration, now: Instant) -> bool {
        self.hailing_since.is_some() && self.was_hailed(span, now)
    }

    /// Whether it is still needed, and has answered no hail for so long.
    pub fn has_ignored_hails(&self, span: Duration, now: Instant) -> bool {
        now < self.needed_until && self.hailing_since.is_some_and(|since| now - since >= span)
    }

    pub fn was_hailed(&self, span: Duration, now: Instant) -> bool {
        self.hailed_at.is_some_and(|at| now - at < span)
    }

    pub fn was_asked(&self, span: Duration, now: Instant) -> bool {
        self.asked_at > now - span
    }

    pub fn hail(&mut self, now: Instant) {
        self.hailing_since.get_or_insert(now);
        (self.hailed_at, self.is_hail_lost) = (Some(now), false);
    }

    /// Whether the last hail is a `gap` ago. One that may be lost need not be as old.
    pub fn may_repeat(&self, gap: Duration, now: Instant) -> bool {
        !self.was_hailed(if self.is_hail_lost { gap.min(NEEDED_FOR) } else { gap }, now)
    }

    /// The round trip of the last hail, if this envelope answers it.
    pub fn hail_transit(
        &self,
        answer: &Envelope,
        echoed: Instant,
        now: Instant,
    ) -> Option<Duration> {
        let hailed_at = self.hailing_since.and(self.hailed_at)?;
        (echoed >= hailed_at && answer.lane == Lane::Control).then(|| now - hailed_at)
    }

    pub fn is_due_a_hail(&self, session: Option<&Session>, now: Instant) -> bool {
        let is_late = self.hailing_since.is_some()
            || session.is_some_and(|it| self.waited(it, now) >= HAIL_AFTER);
        is_late && now < self.needed_until && !self.was_hailed(HAIL_WAIT - TICK / 2, now)
    }

    /// Takes an envelope's echo, before the session does. Returns whether it answers a hail.
    pub fn hear(&mut self, session: &Session, echoed: Instant, now: Instant) -> bool {
        let is_answer = self.owes(session, now) && echoed >= self.owed_since.max(session.echoed);
        if is_answer && now - echoed >= ECHO_AGE_MAX {
            self.suspected_at = now;
        }
        self.hailing_since.take_if(|since| echoed >= *since).is_some()
    }

    /// For how long it has owed an answer and echoed nothing new.
    fn waited(&self, session: &Session, now: Instant) -> Duration {
        let since = self.owed_since.max(session.echoed_at);
        if self.owes(session, now) { now - since } else { Duration::ZERO }
    }

    pub fn is_usable(&self, session: &Session, now: Instant) -> bool {
        session.echoed >= self.suspected_at
            && self.waited(session, now) < OVERDUE_AFTER
            && self.hailing_since.is_none_or(|at| now - at.max(session.echoed_at) < HAIL_WAIT)
    }

    /// Whether the calls between the two are given up. Silence from before it owed anything is no sign.
    pub fn has_departed(&self, session: &Session, now: Instant) -> bool {
        let owed_since = if self.owes(session, now) { self.owed_since } else { Instant(0) };
        now - session.heard_at.max(owed_since) >= LEASE || self.waited(session, now) >= 2 * LEASE
    }
}
