//! Room for the large outcomes that are on their way to this node.
//!
//! An RPC about a key is small, and its answer can be a megabyte. So a leader first only says how large
//! such an answer is. The RPC then waits here for that much room, for as long as its caller waits, and
//! is sent again. An answer cannot be called back, so an RPC is passed over while it could not get one in time.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::may_take;
use torpor_model::{Instant, Name};
use torpor_state::map::NodeId;

use super::Rpcs;
use crate::wire::RpcId;

const ROOM_BYTES: usize = 16 << 20;
const MIB: u32 = 1 << 20;
/// An RPC needs this many times the time that its answer is likely to take.
const TIME_MARGIN: u32 = 2;

/// Holds only RPCs that are pending.
#[derive(Default)]
pub(super) struct LargeOutcomes {
    rpcs: BTreeMap<RpcId, Wanted>,
    /// No line is idle.
    lines: BTreeMap<Name, Line>,
    /// One for each member that has led a ledger.
    links: BTreeMap<NodeId, Link>,
    held_bytes: usize,
    /// As of the last look for an RPC to admit, which is at most a tick ago.
    now: Instant,
    /// Tenants whose RPCs get no room just now.
    paused: Vec<Name>,
}

impl Rpcs {
    /// Whether its leader has answered with a size, so that it only waits for room or for the bytes.
    pub fn awaits_large_outcome(&self, id: RpcId) -> bool {
        self.large_outcomes.rpcs.contains_key(&id)
    }

    /// Says whether that is a change.
    pub fn pause_large_outcomes(&mut self, tenants: Vec<Name>) -> bool {
        std::mem::replace(&mut self.large_outcomes.paused, tenants) != self.large_outcomes.paused
    }
}

struct Wanted {
    tenant: Name,
    leader: NodeId,
    expires: Instant,
    bytes: usize,
    /// When it got room, and how much was then on its way from its leader, with its own.
    admitted: Option<(Instant, usize)>,
}

#[derive(Default)]
struct Line {
    held_bytes: usize,
    /// For each leader, those that expire first come first, each with the bytes that it wants.
    waiting: BTreeMap<NodeId, BTreeMap<Place, usize>>,
}

type Place = (Instant, RpcId);

/// From one leader to this node.
#[derive(Default)]
struct Link {
    held_bytes: usize,
    /// What a MiB took lately.
    pace: Duration,
}

impl Line {
    /// Its first RPC that can be answered in time. If there is none, and nothing is on its way for the
    /// tenant or from the leader, the one with the most time finds out whether the link has become faster.
    fn next(&self, links: &BTreeMap<NodeId, Link>, now: Instant) -> Option<(Place, usize)> {
        let firsts = self.waiting.iter().filter_map(|(leader, waiting)| {
            let (link, last) = (&links[leader], waiting.last_key_value()?);
            let takes = link.pace * (link.held_bytes + last.1) as u32 / MIB;
            let in_time = waiting.range((now + takes * TIME_MARGIN, RpcId(0))..).next();
            in_time.or((self.held_bytes == 0 || link.held_bytes == 0).then_some(last))
        });
        firsts.min().map(|(place, bytes)| (*place, *bytes))
    }

    fn leave(&mut self, id: RpcId, wanted: &Wanted) {
        let waiting = self.waiting.get_mut(&wanted.leader).expect("it waits");
        waiting.remove(&(wanted.expires, id));
        if waiting.is_empty() {
            self.waiting.remove(&wanted.leader);
        }
    }
}

impl LargeOutcomes {
    /// The RPC waits for room, unless it has or wants that much already. Returns whether this is news.
    pub fn want(
        &mut self,
        (expires, id): Place,
        tenant: &Name,
        leader: NodeId,
        bytes: usize,
    ) -> bool {
        if self.rpcs.get(&id).is_some_and(|wanted| wanted.bytes >= bytes) {
            return false;
        }
        self.end(id);
        let line = self.lines.entry(tenant.clone()).or_default();
        line.waiting.entry(leader).or_default().insert((expires, id), bytes);
        self.links.entry(leader).or_default();
        let tenant = tenant.clone();
        self.rpcs.insert(id, Wanted { tenant, leader, expires, bytes, admitted: None });
        true
    }

    pub fn is_waiting(&self, id: RpcId) -> bool {
        self.rpcs.get(&id).is_some_and(|it| it.admitted.is_none())
    }

    /// Gives room to the next RPC that fits, of the tenant that holds least.
    pub fn admit(&mut self, now: Instant) -> Option<RpcId> {
        self.now = now;
        let lines = self.lines.iter().filter(|(tenant, _)| !self.paused.contains(tenant));
        let turns = lines.filter_map(|(_, line)| {
            let ((_, id), bytes) = line.next(&self.links, now)?;
            let left = ROOM_BYTES.saturating_sub(self.held_bytes + bytes);
            may_take(line.held_bytes, left).then_some((line.held_bytes, id))
        });
        let (_, id) = turns.min()?;
        let wanted = self.rpcs.get_mut(&id).expect("it waits");
        let line = self.lines.get_mut(&wanted.tenant).expect("it had joined");
        let link = self.links.get_mut(&wanted.leader).expect("it had joined");
        line.leave(id, wanted);
        line.held_bytes += wanted.bytes;
        link.held_bytes += wanted.bytes;
        self.held_bytes += wanted.bytes;
        wanted.admitted = Some((now, link.held_bytes));
        Some(id)
    }

    /// Its answer has come, which shows the pace of its link.
    pub fn arrived(&mut self, id: RpcId, now: Instant) {
        self.now = now;
        if let Some(wanted) = self.rpcs.get(&id)
            && let Some(pace) = wanted.pace(now)
        {
            self.links.entry(wanted.leader).or_default().pace = pace;
        }
    }

    pub fn end(&mut self, id: RpcId) {
        let Some(wanted) = self.rpcs.remove(&id) else { return };
        let line = self.lines.get_mut(&wanted.tenant).expect("it had joined");
        if let Some(pace) = wanted.pace(self.now) {
            let link = self.links.get_mut(&wanted.leader).expect("it had joined");
            // If it was given up, the link is at least this slow.
            link.pace = link.pace.max(pace);
            link.held_bytes -= wanted.bytes;
            line.held_bytes -= wanted.bytes;
            self.held_bytes -= wanted.bytes;
        } else {
            line.leave(id, &wanted);
        }
        if line.held_bytes == 0 && line.waiting.is_empty() {
            self.lines.remove(&wanted.tenant);
        }
    }
}

impl Wanted {
    /// Of its link, if its answer came `now`. None while it waits for room.
    fn pace(&self, now: Instant) -> Option<Duration> {
        self.admitted.map(|(since, bytes)| (now - since) * MIB / bytes as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(0);

    fn want(room: &mut LargeOutcomes, id: u64, tenant: &Name) -> bool {
        room.want((Instant::NEVER, RpcId(id)), tenant, NodeId(1), 1 << 20)
    }

    #[test]
    fn a_paused_tenant_waits_and_no_other() {
        let [paused, other]: [Name; 2] = ["paused", "other"].map(|name| name.parse().unwrap());
        let mut rpcs = Rpcs::default();
        assert!(rpcs.pause_large_outcomes(vec![paused.clone()]));
        want(&mut rpcs.large_outcomes, 0, &paused);
        want(&mut rpcs.large_outcomes, 1, &other);
        assert_eq!([(); 2].map(|()| rpcs.admit_large_outcome(NOW)), [Some(RpcId(1)), None]);
        assert!(rpcs.pause_large_outcomes(Vec::new()) && !rpcs.pause_large_outcomes(Vec::new()));
        assert_eq!(rpcs.admit_large_outcome(NOW), Some(RpcId(0)));
    }

    #[test]
    fn a_flood_waits_its_turn_and_leaves_room_for_another_tenant() {
        let [flood, other]: [Name; 2] = ["flood", "other"].map(|name| name.parse().unwrap());
        let mut room = LargeOutcomes::default();
        assert!((0..100).all(|id| want(&mut room, id, &flood)));
        assert_eq!(std::iter::from_fn(|| room.admit(NOW)).count(), 14);
        assert!(!want(&mut room, 0, &flood) && !room.is_waiting(RpcId(0)));

        want(&mut room, 100, &other);
        assert_eq!([room.admit(NOW), room.admit(NOW)], [Some(RpcId(100)), None]);
        [100, 0, 14].into_iter().for_each(|id| room.end(RpcId(id)));
        assert_eq!([room.admit(NOW), room.admit(NOW)], [Some(RpcId(15)), None]);
        (0..100).for_each(|id| room.end(RpcId(id)));
        assert!(room.lines.is_empty() && room.held_bytes == 0);
    }

    #[test]
    fn a_slow_link_holds_back_only_its_own_asks_and_only_until_one_is_fast() {
        let [flood, other]: [Name; 2] = ["flood", "other"].map(|name| name.parse().unwrap());
        let (mut room, now) = (LargeOutcomes::default(), NOW + Duration::from_secs(10));
        want(&mut room, 0, &flood);
        room.admit(NOW);
        room.arrived(RpcId(0), now);
        room.end(RpcId(0));

        let rpcs = [(&flood, 1), (&flood, 1), (&flood, 1), (&flood, 2), (&other, 1)];
        for (id, (tenant, leader)) in (1..).zip(rpcs) {
            room.want((now + Duration::from_secs(1), RpcId(id)), tenant, NodeId(leader), 1 << 20);
        }
        let admit = |room: &mut LargeOutcomes| -> Vec<_> {
            std::iter::from_fn(|| room.admit(now)).map(|id| id.0).collect()
        };
        assert_eq!(admit(&mut room), [3, 5, 4]);
        room.arrived(RpcId(3), now);
        assert_eq!(admit(&mut room), [1, 2]);
    }
}
