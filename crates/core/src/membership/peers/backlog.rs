//! The responses that a holder has sent on the lane for calls, and that their entry has yet to read.
//!
//! They take no credit, and all results wait behind them. An entry's gate learns of that only from those results,
//! and only if most holders are slow. So each dispatch says how far its entry has read. A tenant whose responses
//! are found to queue is then held to a window on that way. If they do on two ways, what is narrow may be this node's
//! own link, so it is held on each way that it uses for such responses.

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

/// The tenants whose responses were lately found to queue.
#[derive(Default)]
pub(super) struct Fillers(BTreeMap<Hash, Filler>);

struct Filler {
    /// The last way on which they did, and until when that counts.
    way: (NodeId, Instant),
    /// They did on two ways, so it is held on all until then.
    everywhere_until: Instant,
}

impl Fillers {
    fn add(&mut self, tenant: Hash, entry: NodeId, now: Instant) {
        let way = (entry, now + HELD_FOR);
        let filler = self.0.entry(tenant).or_insert(Filler { way, everywhere_until: Instant(0) });
        let (other, until) = std::mem::replace(&mut filler.way, way);
        if other != entry && now < until {
            filler.everywhere_until = now + HELD_FOR;
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.way.1);
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    /// When each left, its tenant and its size. None is kept for longer than a lease.
    unread: VecDeque<(Instant, Hash, usize)>,
    unread_bytes: usize,
    /// Those that have lately had such responses on this way. No other is held.
    tenants: BTreeMap<Hash, Share>,
    tidied_at: Instant,
    read_until: Instant,
    /// What was read in the `WINDOW_SPAN` before the entry's last progress, in tenths of that span.
    carried: VecDeque<(Instant, usize)>,
    is_late: bool,
}

#[derive(Default)]
struct Share {
    unread_bytes: usize,
    /// When its last response left, and its size.
    last: (Instant, usize),
    /// The `read_until` of its last calls, and what those will add.
    expected: (Instant, usize),
    held_until: Instant,
}

impl Backlog {
    fn add(&mut self, tenant: Hash, bytes: usize, now: Instant) {
        self.drop_until(now - LEASE);
        if now - self.tidied_at > LEASE {
            self.tidied_at = now;
            self.tenants.retain(|_, it| it.unread_bytes > 0 || now - it.last.0 < LEASE);
        }
        self.unread.push_back((now, tenant, bytes));
        self.unread_bytes += bytes;
        let own = self.tenants.entry(tenant).or_default();
        (own.unread_bytes, own.last) = (own.unread_bytes + bytes, (now, bytes));
        own.expected.1 = own.expected.1.saturating_sub(bytes);
    }

    /// Returns their bytes.
    fn drop_until(&mut self, until: Instant) -> usize {
        let before = self.unread_bytes;
        while let Some((_, tenant, bytes)) = self.unread.pop_front_if(|it| it.0 <= until) {
            self.tenants.get_mut(&tenant).expect("it was counted").unread_bytes -= bytes;
            self.unread_bytes -= bytes;
        }
        before - self.unread_bytes
    }

    /// Takes a dispatch's timing, whose age includes its own wait on the way.
    pub fn hear(&mut self, timing: &CallTiming, now: Instant) {
        self.read(timing.read_until, timing.arrived + timing.waited, now);
    }

    /// With no queue either way, the entry would by now have told of all that left until `due`.
    fn read(&mut self, until: Instant, due: Instant, now: Instant) {
        self.read_until = until;
        if let bytes @ 1.. = self.drop_until(until) {
            while self.carried.pop_front_if(|it| now - it.0 > WINDOW_SPAN).is_some() {}
            match self.carried.back_mut().filter(|it| now - it.0 < WINDOW_SPAN / 10) {
                Some((_, carried)) => *carried += bytes,
                None => self.carried.push_back((now, bytes)),
            }
        }
        self.is_late = self.unread.front().is_some_and(|it| due - it.0 > LATE_AFTER);
    }

    fn admits(&mut self, entry: NodeId, tenant: Hash, fillers: &mut Fillers, now: Instant) -> bool {
        if !self.is_late && !fillers.0.contains_key(&tenant) {
            return true;
        }
        let waiting = || self.tenants.iter().filter(|(_, it)| it.unread_bytes > 0);
        // The fillers share the window, and a tenant with one response there takes nothing from them.
        let sharers = waiting().filter(|(it, _)| fillers.0.contains_key(it)).count().max(1);
        let mean_bytes = self.unread_bytes / waiting().count().max(1);
        let Some(own) = self.tenants.get_mut(&tenant).filter(|it| now - it.last.0 < LEASE) else {
            return true;
        };
        if self.is_late && own.unread_bytes > WINDOW_BYTES_MIN && own.unread_bytes >= mean_bytes {
            own.held_until = now + HELD_FOR;
            fillers.add(tenant, entry, now);
        }
        if fillers.0.get(&tenant).is_none_or(|it| now >= it.everywhere_until.max(own.held_until)) {
            return true;
        }
        let window = self.carried.iter().map(|it| it.1).sum::<usize>() / sharers;
        let expected = if own.expected.0 == self.read_until { own.expected.1 } else { 0 };
        let has_room = own.unread_bytes + expected <= window.max(WINDOW_BYTES_MIN);
        own.expected = (self.read_until, expected + if has_room { own.last.1 } else { 0 });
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
        !self.filled.contains(&entry)
            && session.is_none_or(|it| it.backlog.admits(entry, tenant, &mut self.fillers, now))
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
    fn first_refusal(entry: u16, fillers: &mut Fillers, read: impl Fn(u64) -> u64) -> Option<u64> {
        let (mut backlog, entry) = (Backlog::default(), NodeId(entry));
        (1..2000).find(|&ms| {
            backlog.read(at(read(ms)), at(ms), at(ms));
            let is_admitted = backlog.admits(entry, HEAVY, fillers, at(ms));
            assert!(backlog.admits(entry, LIGHT, fillers, at(ms)));
            backlog.add(if ms % 20 == 0 { LIGHT } else { HEAVY }, 10_000, at(ms));
            !is_admitted
        })
    }

    /// How many of 100 calls start at once on a sound way, which has had a response of theirs or none.
    fn burst(fillers: &mut Fillers, has_had_one: bool, ms: u64) -> usize {
        let mut backlog = Backlog::default();
        if has_had_one {
            backlog.add(HEAVY, 10_000, at(0));
        }
        backlog.read(at(1), at(ms), at(ms));
        fillers.tick(at(ms));
        (0..100).filter(|_| backlog.admits(NodeId(3), HEAVY, fillers, at(ms))).count()
    }

    #[test]
    fn only_the_tenant_that_fills_a_slow_way_is_refused_and_only_there() {
        let mut fillers = Fillers::default();
        let refusal = first_refusal(1, &mut fillers, |ms| ms / 10);
        assert!(refusal.is_some_and(|ms| (100..120).contains(&ms)), "{refusal:?}");
        assert_eq!(burst(&mut fillers, true, 120), 100);
    }

    #[test]
    fn two_slow_ways_also_hold_up_a_burst_of_such_calls_elsewhere() {
        let mut fillers = Fillers::default();
        for entry in [1, 2] {
            assert!(first_refusal(entry, &mut fillers, |ms| ms / 10).is_some());
        }
        let bursts = [(true, 120), (false, 120), (true, 700)];
        assert_eq!(
            bursts.map(|(has_had_one, ms)| burst(&mut fillers, has_had_one, ms)),
            [2, 100, 100]
        );
    }

    #[test]
    fn a_short_queue_and_a_lost_packet_refuse_nothing() {
        assert_eq!(first_refusal(1, &mut Fillers::default(), |ms| ms.saturating_sub(90)), None);
        for lost_at in (1000..1100).step_by(10) {
            let read = |ms| if (lost_at..lost_at + 200).contains(&ms) { lost_at } else { ms };
            assert_eq!(first_refusal(1, &mut Fillers::default(), read), None);
        }
    }
}
