//! How many bytes this node has on their way to and from each leader.
//!
//! A lane is first come, first served, so a small RPC is only as quick as the large ones ahead of it. Those therefore
//! wait here, where tenants take turns, until they fit in their leader's window. One that is larger than that goes alone.
//! Commands also share one window for all leaders, as they leave by the same wire.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_fair::{FairQueue, Head, Tally, Ticket};
use torpor_model::{Instant, Name};
use torpor_state::map::NodeId;

use crate::wire::RpcId;

/// This is what a bystander waits for. See `journal/fair-shards.md`.
pub(crate) const WINDOW_BYTES: usize = 512 << 10;
/// For all leaders together, and shared. No RPC counts as more than half.
const BYTES_MAX: usize = 16 << 20;
/// A read needs this many times the time that the last answer from its leader took.
const TIME_MARGIN: u32 = 2;

/// A command that takes longer counts only in its own leader's window, so that a silent one holds up no other for long.
const SHARED_FOR: Duration = Duration::from_secs(1);

/// Bounded by the RPCs that are pending, and by the windows.
#[derive(Default)]
pub(super) struct Windows {
    rpcs: BTreeMap<RpcId, (Transfer, Stage)>,
    /// None is idle.
    links: BTreeMap<NodeId, Link>,
    under_way: Tally,
    /// The commands among those, each with its start and its bytes.
    commands: BTreeMap<RpcId, (Instant, usize)>,
    /// Tenants whose reads get no turn just now.
    pub paused: Vec<Name>,
}

pub(super) struct Transfer {
    pub tenant: Name,
    pub leader: NodeId,
    pub bytes: usize,
    /// The bytes are those of its answer.
    pub is_read: bool,
    pub expires: Instant,
}

#[derive(Clone, Copy)]
enum Stage {
    Waiting(Ticket),
    UnderWay { since: Instant },
}

#[derive(Default)]
struct Link {
    queue: FairQueue<Name, RpcId>,
    /// What its last transfer took.
    took: Duration,
    served_at: Instant,
}

impl Windows {
    pub fn leader_of(&self, id: RpcId) -> Option<NodeId> {
        self.rpcs.get(&id).map(|(transfer, _)| transfer.leader)
    }

    pub fn is_waiting(&self, id: RpcId) -> bool {
        matches!(self.rpcs.get(&id), Some((_, Stage::Waiting(_))))
    }

    /// Whether the tenant's next command for any leader has waited longer than `patience`.
    pub fn stands(&self, tenant: &Name, patience: Duration, now: Instant) -> bool {
        let standing = self.links.values().filter(|it| it.queue.stands(tenant, patience, now));
        let mut heads = standing.flat_map(|link| link.queue.heads());
        heads.any(|head| head.tenant == tenant && !self.rpcs[head.item].0.is_read)
    }

    pub fn join(&mut self, id: RpcId, transfer: Transfer, now: Instant) {
        self.end(id);
        let Transfer { ref tenant, leader, bytes, expires, .. } = transfer;
        let (queue, bytes) =
            (&mut self.links.entry(leader).or_default().queue, bytes.min(BYTES_MAX / 2));
        let ticket = queue.push_until(tenant, id, bytes, now, expires);
        self.rpcs.insert(id, (Transfer { bytes, ..transfer }, Stage::Waiting(ticket)));
    }

    /// The next RPC that may be sent. It counts until its `end`.
    pub fn admit(&mut self, now: Instant) -> Option<RpcId> {
        while let Some((_, id)) = self.links.values_mut().find_map(|it| it.queue.pop_due(now)) {
            self.end(id);
        }
        let mut passed = 0;
        loop {
            let (since, id) = self.next(now)?;
            let (transfer, stage) = self.rpcs.get_mut(&id).expect("it waits");
            let Transfer { ref tenant, leader, bytes, is_read, expires } = *transfer;
            let Link { queue, took, served_at } =
                self.links.get_mut(&leader).expect("it waits there");
            // An answer cannot be called back. So a read that would get it too late lets its tenant's others pass.
            let is_late = is_read && expires - now < *took * TIME_MARGIN;
            passed += 1;
            if let (Stage::Waiting(ticket), true) =
                (*stage, is_late && passed < queue.len_of(tenant))
            {
                *stage = Stage::Waiting(queue.push_until(tenant, id, bytes, since, expires));
                queue.remove(tenant, ticket);
                continue;
            }
            queue.pop_if(|head| *head.item == id);
            queue.hold(tenant, bytes);
            self.under_way.hold(tenant, bytes);
            self.commands.extend((!is_read).then_some((id, (now, bytes))));
            (*stage, *served_at) = (Stage::UnderWay { since: now }, now);
            return Some(id);
        }
    }

    /// The RPC whose turn it is, and since when it has waited. Leaders take turns, and no command passes another.
    fn next(&self, now: Instant) -> Option<(Instant, RpcId)> {
        let first = |is_read: bool| {
            let heads =
                self.links.values().filter_map(|it| Some((self.next_of(it)?, it.served_at)));
            let heads = heads.filter(|(head, _)| self.rpcs[head.item].0.is_read == is_read);
            heads.min_by_key(|(head, served_at)| (self.under_way.held(head.tenant), *served_at))
        };
        let command = first(false).filter(|(head, _)| {
            let recent = self.commands.values().filter(|(since, _)| now - *since < SHARED_FOR);
            fits(recent.map(|(_, bytes)| bytes).sum(), head.cost)
        });
        command.or_else(|| first(true)).map(|(head, _)| (head.since, *head.item))
    }

    /// The RPC whose turn it is at one leader, if it fits there.
    fn next_of<'a>(&self, Link { queue, .. }: &'a Link) -> Option<Head<'a, Name, RpcId>> {
        let head = queue.heads().find(|head| {
            self.under_way.has_room_for(head.tenant, head.cost, BYTES_MAX)
                && !(self.paused.contains(head.tenant) && self.rpcs[head.item].0.is_read)
        })?;
        fits(queue.held(), head.cost).then_some(head)
    }

    /// Its bytes have left the link.
    pub fn arrived(&mut self, id: RpcId, now: Instant) {
        if let Some((transfer, Stage::UnderWay { since })) = self.rpcs.get(&id) {
            self.links.get_mut(&transfer.leader).expect("it counts there").took = now - *since;
        }
        self.end(id);
    }

    pub fn end(&mut self, id: RpcId) {
        let Some((Transfer { tenant, leader, bytes, .. }, stage)) = self.rpcs.remove(&id) else {
            return;
        };
        let queue = &mut self.links.get_mut(&leader).expect("it had joined").queue;
        match stage {
            Stage::Waiting(ticket) => _ = queue.remove(&tenant, ticket),
            Stage::UnderWay { .. } => {
                queue.release(&tenant, bytes);
                self.commands.remove(&id);
                self.under_way.release(&tenant, bytes);
            }
        }
        if queue.is_empty() && queue.held() == 0 {
            self.links.remove(&leader);
        }
    }
}

fn fits(under_way: usize, bytes: usize) -> bool {
    under_way == 0 || under_way + bytes <= WINDOW_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(0);
    const SECOND: Duration = Duration::from_secs(1);

    fn read(windows: &mut Windows, id: u64, tenant: &str, leader: u16, expires: Instant) {
        let (tenant, leader) = (tenant.parse().unwrap(), NodeId(leader));
        let transfer = Transfer { tenant, leader, bytes: 1 << 20, is_read: true, expires };
        windows.join(RpcId(id), transfer, NOW);
    }

    fn admitted(windows: &mut Windows, now: Instant) -> Vec<u64> {
        std::iter::from_fn(|| windows.admit(now)).map(|id| id.0).collect()
    }

    #[test]
    fn tenants_take_turns_and_a_silent_leader_holds_up_only_its_own() {
        let mut windows = Windows::default();
        (0..100).for_each(|id| read(&mut windows, id, "flood", 1, Instant::NEVER));
        read(&mut windows, 100, "other", 1, Instant::NEVER);
        read(&mut windows, 101, "flood", 2, Instant::NEVER);
        assert_eq!(admitted(&mut windows, NOW), [0, 101]);
        windows.arrived(RpcId(0), NOW);
        assert_eq!(admitted(&mut windows, NOW), [100]);
        (0..102).for_each(|id| windows.end(RpcId(id)));
        assert!(windows.links.is_empty() && windows.under_way.total() == 0);
    }

    #[test]
    fn a_flood_at_many_leaders_leaves_room_for_another_tenant() {
        let mut windows = Windows::default();
        (0..100).for_each(|id| read(&mut windows, id.into(), "flood", id, Instant::NEVER));
        assert_eq!(admitted(&mut windows, NOW).len(), 14);
        read(&mut windows, 100, "other", 50, Instant::NEVER);
        assert_eq!(admitted(&mut windows, NOW), [100]);
    }

    #[test]
    fn commands_share_a_window_unless_a_leader_is_silent() {
        let mut windows = Windows::default();
        for (id, leader) in (0..).zip([1, 1, 2, 2].map(NodeId)) {
            let (tenant, bytes, expires) = ("a".parse().unwrap(), 1 << 20, Instant::NEVER);
            windows.join(
                RpcId(id),
                Transfer { tenant, leader, bytes, is_read: false, expires },
                NOW,
            );
        }
        assert_eq!([NOW, NOW + SHARED_FOR].map(|now| admitted(&mut windows, now)), [[0], [2]]);
    }

    #[test]
    fn a_paused_tenant_waits_and_no_other() {
        let mut windows = Windows { paused: vec!["paused".parse().unwrap()], ..<_>::default() };
        read(&mut windows, 0, "paused", 1, Instant::NEVER);
        read(&mut windows, 1, "other", 1, Instant::NEVER);
        assert_eq!(admitted(&mut windows, NOW), [1]);
        windows.end(RpcId(1));
        assert_eq!(windows.admit(NOW), None);
        windows.paused.clear();
        assert_eq!(admitted(&mut windows, NOW), [0]);
    }

    #[test]
    fn a_slow_link_serves_the_reads_that_have_time_and_none_that_has_expired() {
        let mut windows = Windows::default();
        for (id, seconds) in (0..).zip([20, 5, 11, 40, 12, 13]) {
            read(&mut windows, id, "flood", 1, NOW + seconds * SECOND);
        }
        let order = [0, 10, 11].map(|seconds| {
            let now = NOW + seconds * SECOND;
            let id = windows.admit(now).unwrap();
            windows.arrived(id, now + 10 * SECOND);
            id.0
        });
        assert_eq!(order, [0, 3, 5]);
    }
}
