//! Room for the large outcomes that are on their way to this node.
//!
//! An ask about a key is small, and its answer can be a megabyte. So a leader first only says how large
//! such an answer is. The ask then waits here for that much room, for as long as its asker waits, and
//! is sent again.

use std::collections::BTreeMap;

use torpor_model::Name;

use super::Asks;
use crate::shares::may_take;
use crate::wire::AskId;

const ROOM_BYTES: usize = 16 << 20;

/// Holds only asks that are pending.
#[derive(Default)]
pub(super) struct LargeOutcomes {
    asks: BTreeMap<AskId, Wanted>,
    /// No line is idle.
    lines: BTreeMap<Name, Line>,
    held_bytes: usize,
    /// Tenants whose asks get no room just now.
    paused: Vec<Name>,
}

impl Asks {
    /// Whether its leader has answered with a size, so that it only waits for room or for the bytes.
    pub fn awaits_large_outcome(&self, id: AskId) -> bool {
        self.large_outcomes.asks.contains_key(&id)
    }

    /// Says whether that is a change.
    pub fn pause_large_outcomes(&mut self, tenants: Vec<Name>) -> bool {
        std::mem::replace(&mut self.large_outcomes.paused, tenants) != self.large_outcomes.paused
    }
}

struct Wanted {
    tenant: Name,
    bytes: usize,
}

#[derive(Default)]
struct Line {
    held_bytes: usize,
    /// Oldest first, each with the bytes that it wants.
    waiting: BTreeMap<AskId, usize>,
}

impl LargeOutcomes {
    /// The ask waits for room, unless it has or wants that much already. Returns whether this is news.
    pub fn want(&mut self, id: AskId, tenant: &Name, bytes: usize) -> bool {
        if self.asks.get(&id).is_some_and(|wanted| wanted.bytes >= bytes) {
            return false;
        }
        self.end(id);
        self.asks.insert(id, Wanted { tenant: tenant.clone(), bytes });
        self.lines.entry(tenant.clone()).or_default().waiting.insert(id, bytes);
        true
    }

    pub fn is_waiting(&self, id: AskId) -> bool {
        self.asks.get(&id).is_some_and(|it| self.lines[&it.tenant].waiting.contains_key(&id))
    }

    /// Gives room to the next ask that fits, of the tenant that holds least.
    pub fn admit(&mut self) -> Option<AskId> {
        let fits = |line: &&mut Line| {
            line.waiting.values().next().is_some_and(|bytes| {
                may_take(line.held_bytes, ROOM_BYTES.saturating_sub(self.held_bytes + bytes))
            })
        };
        let turn = |line: &&mut Line| (line.held_bytes, line.waiting.keys().next().copied());
        let lines = self.lines.iter_mut().filter(|(tenant, _)| !self.paused.contains(tenant));
        let line = lines.map(|(_, line)| line).filter(fits).min_by_key(turn)?;
        let (id, bytes) = line.waiting.pop_first().expect("it has one that fits");
        line.held_bytes += bytes;
        self.held_bytes += bytes;
        Some(id)
    }

    pub fn end(&mut self, id: AskId) {
        let Some(Wanted { tenant, bytes }) = self.asks.remove(&id) else { return };
        let line = self.lines.get_mut(&tenant).expect("it had joined");
        if line.waiting.remove(&id).is_none() {
            line.held_bytes -= bytes;
            self.held_bytes -= bytes;
        }
        if line.held_bytes == 0 && line.waiting.is_empty() {
            self.lines.remove(&tenant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paused_tenant_waits_and_no_other() {
        let [paused, other]: [Name; 2] = ["paused", "other"].map(|name| name.parse().unwrap());
        let mut asks = Asks::default();
        assert!(asks.pause_large_outcomes(vec![paused.clone()]));
        asks.large_outcomes.want(AskId(0), &paused, 1 << 20);
        asks.large_outcomes.want(AskId(1), &other, 1 << 20);
        assert_eq!([(); 2].map(|()| asks.admit_large_outcome()), [Some(AskId(1)), None]);
        assert!(asks.pause_large_outcomes(Vec::new()) && !asks.pause_large_outcomes(Vec::new()));
        assert_eq!(asks.admit_large_outcome(), Some(AskId(0)));
    }

    #[test]
    fn a_flood_waits_its_turn_and_leaves_room_for_another_tenant() {
        let [flood, other]: [Name; 2] = ["flood", "other"].map(|name| name.parse().unwrap());
        let mut room = LargeOutcomes::default();
        assert!((0..100).all(|id| room.want(AskId(id), &flood, 1 << 20)));
        assert_eq!(std::iter::from_fn(|| room.admit()).count(), 14);
        assert!(!room.want(AskId(0), &flood, 1 << 20) && !room.is_waiting(AskId(0)));

        room.want(AskId(100), &other, 1 << 20);
        assert_eq!([room.admit(), room.admit()], [Some(AskId(100)), None]);
        [100, 0, 14].into_iter().for_each(|id| room.end(AskId(id)));
        assert_eq!([room.admit(), room.admit()], [Some(AskId(15)), None]);
        (0..100).for_each(|id| room.end(AskId(id)));
        assert!(room.lines.is_empty() && room.held_bytes == 0);
    }
}
