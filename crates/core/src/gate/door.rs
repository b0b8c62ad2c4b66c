//! The door: the part of the gate that a driver asks before it reads a call. Each call thread has its own.
//!
//! ```text
//! each answer ──► waits (does a queue stand?) ──► window ──► `admits`, for each new call
//! ```
//!
//! A call that the core, a ledger or a cell host refuses has cost many times as much as one that is refused here.
//! So a tenant that keeps being refused gets a *window* of open calls, until a second after its queues have gone.
//!
//! The door only anticipates answers. It holds back no service that was not refused lately,
//! and no key while the refusals of a burst are all recorded.
//!
//! The lines behind a door refuse few calls, so only the door can see that a tenant's overload lasts. It then *hurries*
//! the calls that it lets in.

#[cfg(test)]
mod tests;
mod waits;

use std::time::Duration;

use torpor_fair::Backlog;
use torpor_model::call::{Call, LedgerStatus, Reply};
use torpor_model::{Instant, Name, ServiceId};

use self::waits::Waits;
use super::window::{MEMORY, Window};
use crate::event::{FencedReply, Overload};
use crate::timed::NameTable;

/// Fewer may be a burst, or calls with no time to wait.
const REFUSALS_MIN: u32 = 32;
/// No window starts until the door has seen this many refusals within [`ONSET`]. Fewer cost little,
/// and a window does harm too: it cannot tell a service's cheap calls from its dear ones, as a host can.
const ONSET_REFUSALS: u32 = 256;
const ONSET: Duration = Duration::from_millis(250);
/// The last calls of a burst have been served or refused by then.
const BURST_LASTS: Duration = Duration::from_millis(100);
/// A call that was expected and has not come by then was malformed, or cancelled.
const EXPECTED_WITHIN: Duration = Duration::from_micros(500);
/// The refusals of any more are not anticipated.
const SERVICES_MAX: usize = 8192;

/// Each `open` counts a tenant's calls that have passed this door, and whose answers have not yet left it.
#[derive(Default)]
pub struct Door {
    /// When each was last known to be overloaded.
    services: NameTable<ServiceId, Instant>,
    tenants: NameTable<Name, Tenant>,
    forget_at: Instant,
    /// The latest refusals of all tenants, and the time of the first.
    latest: (u32, Instant),
}

#[derive(Default)]
struct Tenant {
    waits: Waits,
    window: Window,
    refusals: u32,
    /// Of the door and all lines behind it.
    backlog: Backlog,
    /// Since when its window applies.
    held_since: Option<Instant>,
    /// The refusal of one of its keys could not be recorded, or they come too fast for that.
    holds_keys: bool,
    /// How many calls are expected, and when the last one was announced.
    expected: (usize, Instant),
}

#[derive(Clone, Copy)]
struct Wait {
    in_all: Duration,
    /// With its guest's time.
    took: Duration,
}

impl Tenant {
    fn holds(&self, has_key: bool) -> bool {
        let outlasts_burst = |since| self.window.cut_at - since > BURST_LASTS;
        self.held_since.is_some_and(|it| !has_key || self.holds_keys || outlasts_burst(it))
    }
}

impl Door {
    pub fn admits(&mut self, call: &Call, open: impl FnOnce() -> usize, now: Instant) -> bool {
        let held = self.held(&call.service, call.key.is_some(), now);
        if let Some(Tenant { window, expected, backlog, .. }) = held {
            expected.0 = expected.0.saturating_sub(1);
            if !window.has_room(open(), now) {
                backlog.count_refused(1, now);
                return false;
            }
            window.passed_at = now;
        }
        true
    }

    /// Ask for each call that it has admitted.
    pub fn hurries(&mut self, tenant: &Name, now: Instant) -> bool {
        self.tenants.get_mut(tenant).is_some_and(|it| it.backlog.is_overloaded(now))
    }

    /// Like [`Door::admits`], for a call that is not parsed yet. If it passes, its place is kept until it asks [`Door::admits`].
    pub fn expects(
        &mut self,
        (service, has_key): (&ServiceId, bool),
        open: impl FnOnce() -> usize,
        now: Instant,
    ) -> bool {
        let Some(Tenant { window, expected, backlog, .. }) = self.held(service, has_key, now)
        else {
            return true;
        };
        let earlier = if now - expected.1 > EXPECTED_WITHIN { 0 } else { expected.0 };
        let passes = window.has_room(open() + earlier, now);
        if passes {
            *expected = (earlier + 1, now);
        } else {
            backlog.count_refused(1, now);
        }
        passes
    }

    /// Takes the answer to each call that it admitted, and how long that `took`.
    pub fn observe(
        &mut self,
        service: &ServiceId,
        (answer, took): (&FencedReply, Duration),
        open: impl FnOnce() -> usize,
        now: Instant,
    ) {
        let Reply { ledger_status, timing, .. } = answer.reply;
        // A replay has the times of another request.
        let has_run = ledger_status != LedgerStatus::Replayed && !timing.run.is_zero();
        let in_all = took.saturating_sub(timing.run + timing.wake.unwrap_or_default());
        let wait = has_run.then_some(Wait { in_all, took });
        match answer.overload() {
            Some(overload) => self.refused(service, overload, open(), now),
            None => self.answered(service, wait, open, now),
        }
    }

    fn held(&mut self, service: &ServiceId, has_key: bool, now: Instant) -> Option<&mut Tenant> {
        let tenant = self.tenants.get_mut(&service.tenant).filter(|it| it.holds(has_key))?;
        self.services.get(service).is_some_and(|at| now - *at < MEMORY).then_some(tenant)
    }

    fn refused(&mut self, service: &ServiceId, overload: Overload, open: usize, now: Instant) {
        self.forget(now);
        let (count, since) = self.latest;
        self.latest = if now - since > ONSET { (1, now) } else { (count + 1, since) };
        let is_onset = self.latest.0 >= ONSET_REFUSALS;
        let Some(tenant) = self.note_overloaded(service, now) else { return };
        tenant.refusals = tenant.refusals.saturating_add(1);
        tenant.backlog.count_refused(1, now);
        tenant.holds_keys |= overload == Overload::Undecided;
        if tenant.held_since.is_some() {
            return tenant.window.cut_for_refusal(open, now);
        }
        tenant.window.cut_to(open as f64 - 1.0, now);
        tenant.held_since = (is_onset && tenant.refusals >= REFUSALS_MIN).then_some(now);
    }

    fn answered(
        &mut self,
        service: &ServiceId,
        wait: Option<Wait>,
        open: impl FnOnce() -> usize,
        now: Instant,
    ) {
        self.forget(now);
        let Some(Tenant { waits, window, backlog, .. }) = self.tenants.get_mut(&service.tenant)
        else {
            return;
        };
        backlog.count_admitted(now);
        match wait.and_then(|it| Some((it, waits.observe(it.in_all)?))) {
            None => window.widen(now),
            // One call makes no queue.
            Some((wait, _)) if window.is_narrowest() => waits.take_as_distance(wait.in_all),
            Some((wait, excess)) => {
                window.cut_for_queue(excess.div_duration_f64(wait.took), open(), now);
                self.services.get_mut(service).into_iter().for_each(|at| *at = window.cut_at);
            }
        }
    }

    fn note_overloaded(&mut self, service: &ServiceId, now: Instant) -> Option<&mut Tenant> {
        if self.services.len() >= SERVICES_MAX && !self.services.contains_key(service) {
            return None;
        }
        self.services.insert(service.clone(), now);
        let tenant = self.tenants.entry(service.tenant.clone()).or_default();
        if tenant.window.has_ended(now) {
            *tenant = Tenant::default();
        }
        Some(tenant)
    }

    fn forget(&mut self, now: Instant) {
        if now >= self.forget_at {
            self.forget_at = now + MEMORY;
            self.services.retain(|_, at| now - *at < MEMORY);
            self.tenants.retain(|_, tenant| !tenant.window.has_ended(now));
        }
    }
}
