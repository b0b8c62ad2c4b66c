//! The responses that a holder has sent on the lane for calls, and that their entry has yet to read.
//!
//! They take no credit, and all results wait behind them. An entry's gate learns of that only from those results,
//! and only if most holders are slow. So each dispatch says how far its entry has read. A tenant whose responses
//! are found to queue is then held to a window, on the way to every entry: those ways may share what is narrow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::stream::FREE_BYTES;
use torpor_state::map::{Hash, NodeId};

use super::Peers;
use crate::config::{LEASE, TICK};
use crate::wire::{CallTiming, SMALL_BODY_BYTES_MAX};

/// A response is *late* once it and word of it have taken this much longer than the quickest envelopes.
const LATE_AFTER: Duration = TICK;
const HELD_FOR: Duration = Duration::from_millis(500);
/// A window is what its way has carried in this time, which outlasts TCP's repeat of a lost packet.
const WINDOW_SPAN: Duration = Duration::from_millis(300);
const WINDOW_BYTES_MIN: usize = SMALL_BODY_BYTES_MAX;

/// The tenants that are held to windows: until when, and the size of a response of theirs.
#[derive(Default)]
pub(super) struct Fillers(BTreeMap<Hash, (Instant, usize)>);

impl Fillers {
    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|_, (until, _)| now < *until);
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    /// When each left, its tenant and its size. None is kept for longer than a lease.
    unread: VecDeque<(Instant, Hash, usize)>,
    /// Each tenant's bytes there, and the size of its last response.
    by_tenant: BTreeMap<Hash, (usize, usize)>,
    unread_bytes: usize,
    /// What the calls of fillers will add that have started since the entry's last progress.
    expected: BTreeMap<Hash, usize>,
    read_until: Instant,
    /// What was read in the `WINDOW_SPAN` before that progress, in tenths of that span.
    carried: VecDeque<(Instant, usize)>,
    is_late: bool,
}

impl Backlog {
    fn add(&mut self, tenant: Hash, bytes: usize, now: Instant) {
        self.drop_until(now - LEASE);
        self.unread.push_back((now, tenant, bytes));
        let own = self.by_tenant.entry(tenant).or_default();
        (*own, self.unread_bytes) = ((own.0 + bytes, bytes), self.unread_bytes + bytes);
        self.expected.entry(tenant).and_modify(|it| *it = it.saturating_sub(bytes));
    }

    /// Returns their bytes.
    fn drop_until(&mut self, until: Instant) -> usize {
        let before = self.unread_bytes;
        while let Some((_, tenant, bytes)) = self.unread.pop_front_if(|it| it.0 <= until) {
            let (own, _) = self.by_tenant.get_mut(&tenant).expect("it was counted");
            (*own, self.unread_bytes) = (*own - bytes, self.unread_bytes - bytes);
            if *own == 0 {
                self.by_tenant.remove(&tenant);
            }
        }
        before - self.unread_bytes
    }

    /// Takes a dispatch's timing, whose age includes its own wait on the way.
    pub fn hear(&mut self, timing: &CallTiming, now: Instant) {
        self.read(timing.read_until, timing.arrived + timing.waited, now);
    }

    /// With no queue either way, the entry would by now have told of all that left until `due`.
    fn read(&mut self, until: Instant, due: Instant, now: Instant) {
        if std::mem::replace(&mut self.read_until, until) < until {
            self.expected.clear();
        }
        if let bytes @ 1.. = self.drop_until(until) {
            while self.carried.pop_front_if(|it| now - it.0 > WINDOW_SPAN).is_some() {}
            match self.carried.back_mut().filter(|it| now - it.0 < WINDOW_SPAN / 10) {
                Some((_, carried)) => *carried += bytes,
                None => self.carried.push_back((now, bytes)),
            }
        }
        self.is_late = self.unread.front().is_some_and(|it| due - it.0 > LATE_AFTER);
    }

    fn admits(&mut self, tenant: Hash, fillers: &mut Fillers, now: Instant) -> bool {
        if !self.is_late && fillers.0.is_empty() {
            return true;
        }
        let (own, last_bytes) = self.by_tenant.get(&tenant).copied().unwrap_or_default();
        let tenants = self.by_tenant.len().max(1);
        if self.is_late && own > WINDOW_BYTES_MIN && own * tenants >= self.unread_bytes {
            fillers.0.insert(tenant, (now + HELD_FOR, last_bytes));
        }
        let Some((_, bytes)) = fillers.0.get(&tenant) else { return true };
        let window = self.carried.iter().map(|it| it.1).sum::<usize>();
        // The fillers share it, and a tenant with one response there takes nothing from them.
        let sharers = self.by_tenant.keys().filter(|it| fillers.0.contains_key(it)).count();
        let expected = self.expected.entry(tenant).or_default();
        let has_room = own + *expected <= (window / sharers.max(1)).max(WINDOW_BYTES_MIN);
        *expected += if has_room { *bytes } else { 0 };
        has_room
    }
}

impl Peers {
    /// The stamp of the newest envelope that has come from `holder` on the lane for calls.
    pub fn calls_read_until(&self, holder: NodeId) -> Instant {
        self.session(holder).map_or(Instant(0), |it| it.calls_read_until)
    }

    /// Takes note of a result with a response of so many bytes in it.
    pub fn responded(&mut self, entry: NodeId, tenant: Hash, bytes: usize, now: Instant) {
        if bytes > FREE_BYTES
            && let Some(session) = self.peers.get_mut(&entry).and_then(|it| it.session.as_mut())
        {
            session.backlog.add(tenant, bytes, now);
        }
    }

    /// Whether the way to `entry` has room for one more response of the tenant. Ask once for each call.
    pub fn admits_response(&mut self, entry: NodeId, tenant: Hash, now: Instant) -> bool {
        let session = self.peers.get_mut(&entry).and_then(|it| it.session.as_mut());
        session.is_none_or(|it| it.backlog.admits(tenant, &mut self.fillers, now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY: Hash = Hash(1);
    const LIGHT: Hash = Hash(2);

    fn at(ms: u64) -> Instant {
        Instant(0) + LEASE + Duration::from_millis(ms)
    }

    /// A response of 10 KB leaves every millisecond, and each dispatch says that the entry has `read` until some
    /// millisecond. Returns the first in which a call is refused.
    fn first_refusal(fillers: &mut Fillers, read: impl Fn(u64) -> u64) -> Option<u64> {
        let mut backlog = Backlog::default();
        (1..2000).find(|&ms| {
            backlog.read(at(read(ms)), at(ms), at(ms));
            let is_admitted = backlog.admits(HEAVY, fillers, at(ms));
            assert!(backlog.admits(LIGHT, fillers, at(ms)));
            backlog.add(if ms % 20 == 0 { LIGHT } else { HEAVY }, 10_000, at(ms));
            !is_admitted
        })
    }

    #[test]
    fn only_the_tenant_that_fills_a_slow_way_is_refused_and_then_also_a_burst_elsewhere() {
        let mut fillers = Fillers::default();
        let refusal = first_refusal(&mut fillers, |ms| ms / 10);
        assert!(refusal.is_some_and(|ms| (100..120).contains(&ms)), "{refusal:?}");
        let burst = |fillers: &mut Fillers, ms| {
            let mut backlog = Backlog::default();
            fillers.tick(at(ms));
            (0..100).filter(|_| backlog.admits(HEAVY, fillers, at(ms))).count()
        };
        assert_eq!([120, 700].map(|ms| burst(&mut fillers, ms)), [2, 100]);
    }

    #[test]
    fn a_short_queue_and_a_lost_packet_refuse_nothing() {
        assert_eq!(first_refusal(&mut Fillers::default(), |ms| ms.saturating_sub(90)), None);
        for lost_at in (1000..1100).step_by(10) {
            let read = |ms| if (lost_at..lost_at + 200).contains(&ms) { lost_at } else { ms };
            assert_eq!(first_refusal(&mut Fillers::default(), read), None);
        }
    }
}
