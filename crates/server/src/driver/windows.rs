//! How many calls a tenant may have open on one thread, while the cluster keeps refusing them.
//!
//! A call that the core, a ledger or a cell host refuses has cost several times as much as one that
//! the edge refuses. So each such refusal takes a place from its tenant's *window*, and calls beyond
//! the window go no further. Every other answer widens it, the more the longer ago the last refusal was.
//!
//! A window only anticipates answers. It holds back no service that was not refused lately, and no key
//! while the tenant's refusals are all recorded.

use std::time::Duration;

use foldhash::HashMap;
use torpor_core::event::Overload;
use torpor_model::call::Call;
use torpor_model::{Instant, Name, ServiceId};

/// A refusal is forgotten after this long. By then, each answer would add a whole place.
const MEMORY: Duration = Duration::from_secs(1);
/// Fewer may be a burst, or calls with no time to wait.
const REFUSALS_MIN: u32 = 32;
/// No window starts until the thread has seen this many refusals within [`ONSET`]. Fewer cost little,
/// and a window does harm too: it cannot tell a service's cheap calls from its dear ones, as a host can.
const ONSET_REFUSALS: u32 = 256;
const ONSET: Duration = Duration::from_millis(250);
/// One call passes this often, because a window may be full of other services' long calls.
const PROBE_AFTER: Duration = Duration::from_millis(25);
/// A call that was expected and has not come by then was malformed, or cancelled.
const EXPECTED_WITHIN: Duration = Duration::from_micros(500);
/// The refusals of any more are not anticipated.
const SERVICES_MAX: usize = 8192;

#[derive(Default)]
pub(super) struct Windows {
    /// When each was last refused.
    services: HashMap<ServiceId, Instant>,
    /// Of the tenants of those services.
    windows: HashMap<Name, Window>,
    forget_at: Instant,
    /// The latest refusals of all tenants, and the time of the first.
    latest: (u32, Instant),
}

#[derive(Default)]
struct Window {
    places: f64,
    refusals: u32,
    has_started: bool,
    refused_at: Instant,
    passed_at: Instant,
    holds_keys: bool,
    expected: usize,
    expected_at: Instant,
}

impl Window {
    fn has_room(&self, open: usize, now: Instant) -> bool {
        (open as f64) < self.places || now - self.passed_at > PROBE_AFTER
    }
}

impl Windows {
    /// `open` counts the calls of its tenant that have no answer yet.
    pub fn admits(&mut self, call: &Call, open: impl FnOnce() -> usize, now: Instant) -> bool {
        let Some(window) = self.over(&call.service, call.key.is_some(), now) else { return true };
        window.expected = window.expected.saturating_sub(1);
        let passes = window.has_room(open(), now);
        if passes {
            window.passed_at = now;
        }
        passes
    }

    /// The same for a call that is not parsed yet. If it passes, it is expected at [`Self::admits`].
    pub fn expects(
        &mut self,
        (service, has_key): (&ServiceId, bool),
        open: impl FnOnce() -> usize,
        now: Instant,
    ) -> bool {
        let Some(window) = self.over(service, has_key, now) else { return true };
        if now - window.expected_at > EXPECTED_WITHIN {
            window.expected = 0;
        }
        let passes = window.has_room(open() + window.expected, now);
        if passes {
            (window.expected, window.expected_at) = (window.expected + 1, now);
        }
        passes
    }

    fn over(&mut self, service: &ServiceId, has_key: bool, now: Instant) -> Option<&mut Window> {
        let window = self.windows.get_mut(&service.tenant)?;
        let applies = window.has_started
            && (!has_key || window.holds_keys)
            && self.services.get(service).is_some_and(|at| now - *at < MEMORY);
        applies.then_some(window)
    }

    /// `open` includes the refused call.
    pub fn refused(&mut self, service: &ServiceId, overload: Overload, open: usize, now: Instant) {
        self.forget(now);
        let (count, since) = self.latest;
        self.latest = if now - since > ONSET { (1, now) } else { (count + 1, since) };
        if self.services.len() >= SERVICES_MAX && !self.services.contains_key(service) {
            return;
        }
        self.services.insert(service.clone(), now);
        let window = self.windows.entry(service.tenant.clone()).or_default();
        if now - window.refused_at >= MEMORY {
            *window = Window::default();
        }
        let places = match window.has_started {
            false => open as f64,
            // Not to `open` itself, which dips with each batch of answers, and would drag it ever lower.
            true => window.places.min(2.0 * open as f64),
        };
        (window.places, window.refused_at) = ((places - 1.0).max(1.0), now);
        window.refusals = window.refusals.saturating_add(1);
        window.has_started |= window.refusals >= REFUSALS_MIN && self.latest.0 >= ONSET_REFUSALS;
        window.holds_keys |= overload == Overload::Undecided;
    }

    /// For any other answer.
    pub fn answered(&mut self, tenant: &Name, now: Instant) {
        self.forget(now);
        if let Some(window) = self.windows.get_mut(tenant) {
            window.places += (now - window.refused_at).div_duration_f64(MEMORY);
        }
    }

    fn forget(&mut self, now: Instant) {
        if now >= self.forget_at {
            self.forget_at = now + MEMORY;
            self.services.retain(|_, at| now - *at < MEMORY);
            self.windows.retain(|_, window| now - window.refused_at < MEMORY);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use torpor_model::call::Request;

    use super::*;

    const START: Instant = Instant(1 << 40);

    fn call(host: &str, key: Option<&str>) -> Call {
        let request = Request::default();
        let (service, key) = (ServiceId::from_host(host, "c"), key.map(|it| it.parse().unwrap()));
        Call { service: service.unwrap(), key, timeout: None, uncertainty: Duration::ZERO, request }
    }

    /// The tenant has ten calls left open, and has just had its probe. Another floods the thread.
    fn after(refusals: u32, overload: Overload) -> Windows {
        let (mut windows, flood) = (Windows::default(), call("flood.t.c", None));
        let other = call("flood.v.c", None).service;
        (0..ONSET_REFUSALS).for_each(|_| windows.refused(&other, overload, 1, START));
        for open in (11..11 + refusals as usize).rev() {
            windows.refused(&flood.service, overload, open, START);
        }
        assert!(windows.admits(&flood, || 10, START));
        windows
    }

    #[test]
    fn only_a_service_that_is_refused_again_and_again_is_held_back() {
        let flood = call("flood.t.c", None);
        assert!(after(REFUSALS_MIN - 1, Overload::Refusal).admits(&flood, || 1000, START));

        let mut windows = after(REFUSALS_MIN, Overload::Refusal);
        assert!(!windows.admits(&flood, || 10, START) && windows.admits(&flood, || 9, START));
        for other in ["quiet.t.c", "flood.u.c"] {
            assert!(windows.admits(&call(other, None), || 1000, START));
        }
        let later = START + 2 * PROBE_AFTER;
        assert_eq!([(); 2].map(|()| windows.admits(&flood, || 1000, later)), [true, false]);
        assert_eq!([(); 2].map(|()| windows.admits(&flood, || 1000, START + MEMORY)), [true; 2]);

        windows.answered(&flood.service.tenant, START + MEMORY);
        assert!(windows.windows.is_empty() && windows.services.is_empty());
    }

    #[test]
    fn refusals_that_are_too_few_to_cost_much_start_no_window() {
        let (mut windows, heavy) = (Windows::default(), call("heavy.t.c", None));
        for now in (0..5000).map(|it| START + it * Duration::from_millis(2)) {
            windows.refused(&heavy.service, Overload::Refusal, 10, now);
            assert_eq!([(); 2].map(|()| windows.admits(&heavy, || 10, now)), [true; 2]);
        }
    }

    #[test]
    fn a_key_is_held_back_only_once_its_tenants_refusals_go_unrecorded() {
        let keyed = call("flood.t.c", Some("key"));
        assert!(after(1000, Overload::Refusal).admits(&keyed, || 10, START));
        assert!(!after(1000, Overload::Undecided).admits(&keyed, || 10, START));
    }

    #[test]
    fn a_storm_of_names_takes_bounded_room() {
        let mut windows = Windows::default();
        for number in 0..SERVICES_MAX + 5 {
            let service = call(&format!("s.t{number}.c"), None).service;
            windows.refused(&service, Overload::Refusal, 1, START);
        }
        assert_eq!((windows.services.len(), windows.windows.len()), (SERVICES_MAX, SERVICES_MAX));
    }

    /// In each millisecond 30 calls come, `capacity` are served, and those that have waited 10 ms are
    /// refused. Returns how many were served and so refused in each half of a second.
    fn flood(capacity: impl Fn(u64) -> usize) -> [(usize, usize); 6] {
        let (mut windows, call) = (Windows::default(), call("flood.t.c", None));
        let (mut line, mut counts) = (VecDeque::new(), [(0, 0); 6]);
        for ms in 0..3000 {
            let now = START + Duration::from_millis(ms);
            let (served, refused) = &mut counts[ms as usize / 500];
            for _ in 0..capacity(ms).min(line.len()) {
                line.pop_front();
                windows.answered(&call.service.tenant, now);
                *served += 1;
            }
            while line.front().is_some_and(|since| ms - since >= 10) {
                windows.refused(&call.service, Overload::Refusal, line.len(), now);
                line.pop_front();
                *refused += 1;
            }
            for _ in 0..30 {
                line.extend(windows.admits(&call, || line.len(), now).then_some(ms));
            }
        }
        counts
    }

    #[test]
    fn a_lasting_flood_is_refused_at_the_edge_and_leaves_no_capacity_unused() {
        for (served, refused) in &flood(|_| 10)[1..] {
            assert!(*served == 5000 && *refused < 100, "{served} served, {refused} refused");
        }
    }

    #[test]
    fn a_window_that_a_stall_has_closed_opens_again() {
        let counts = flood(|ms| if (1000..1500).contains(&ms) { 0 } else { 10 });
        assert!(counts[3].0 > 4000 && counts[4].0 == 5000, "{counts:?}");
    }
}
