//! Which replica gets a call: where it needs no hop or finds its code warm, unless that one is busy.
//!
//! A holder advertises the share of its calls that it would like to be spared. The share jumps while
//! calls wait and sinks slowly when they do not, so it settles near what the holder can take. A plain
//! "busy" would send all calls away on one tick, and all back on the next.

use std::time::Duration;

use crate::io::Io;
use crate::map::{GroupId, Hash, NodeId};
use crate::wire::Load;

/// A tick in which calls waited longer than this on average was a busy one.
const WAIT_TARGET: Duration = Duration::from_millis(4);
const SINK_PERCENT_PER_TICK: u8 = 2;
/// A hop and a wake are worth it only to a replica that asks to be spared this much less.
const ADVANTAGE_PERCENT: u8 = 25;

/// The holder's side.
#[derive(Default)]
pub(super) struct Pressure {
    waited: Duration,
    calls: u32,
    spare_percent: u8,
}

impl Pressure {
    pub fn observe(&mut self, waited: Duration) {
        (self.waited, self.calls) = (self.waited + waited, self.calls + 1);
    }

    pub fn tick(&mut self) -> u8 {
        let busy = self.waited > WAIT_TARGET * self.calls;
        let spare_percent = match busy {
            true => self.spare_percent + (100 - self.spare_percent).div_ceil(2),
            false => self.spare_percent.saturating_sub(SINK_PERCENT_PER_TICK),
        };
        *self = Pressure { spare_percent, ..Pressure::default() };
        spare_percent
    }
}

/// The entry's side. `has_cell` says whether a replica with that load seems to have a cell free.
pub(super) fn choose_holder(
    service: Hash,
    group: GroupId,
    leased_here: bool,
    has_cell: impl Fn(NodeId, Load) -> bool,
    lot: u64,
    io: &Io,
) -> Option<NodeId> {
    let node = io.config.node;
    let offer = |replica: NodeId| {
        let advert = io.peers.advert(replica, io.now)?;
        let serves = advert.serves.contains(&group) && io.peers.is_responsive(replica, io.now);
        (serves && (replica != node || leased_here)).then_some((replica, advert.load))
    };
    let offers = || io.config.map.replicas(group).iter().copied().filter_map(offer);
    // This node comes first, as a hop costs more than a wake. The others follow in an order of the
    // service's own, so that its code is warm in as few places as its load allows.
    let rank = |(replica, _): &(NodeId, Load)| (*replica == node, service.mix(replica.0.into()));
    let Some((first, load)) = offer(node).or_else(|| offers().max_by_key(rank)) else {
        // A node whose cell hosts all seem stuck offers nothing, but is still better than nobody.
        return leased_here.then_some(node);
    };
    let full = !has_cell(first, load);
    if !full && lot % 100 >= load.spare_percent.into() {
        return Some(first);
    }
    let better = |(other, its): &(NodeId, Load)| {
        has_cell(*other, *its)
            && (full || its.spare_percent + ADVANTAGE_PERCENT <= load.spare_percent)
    };
    // Spilled calls spread over all who are better off, or one would be swamped before it could say so.
    let spread = |(other, _): &(NodeId, Load)| Hash(lot).mix(other.0.into());
    Some(offers().filter(better).max_by_key(spread).map_or(first, |(other, _)| other))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_spared_share_settles_where_the_rest_fits() {
        let (mut pressure, mut spared) = (Pressure::default(), 0);
        let mut busy_ticks = 0;
        for _ in 0..100 {
            // Three times what the holder can take is on offer.
            let busy = (100 - u32::from(spared)) * 3 > 100;
            pressure.observe(if busy { 10 * WAIT_TARGET } else { Duration::ZERO });
            busy_ticks += u32::from(busy);
            spared = pressure.tick();
            assert!((50..90).contains(&spared), "{spared}");
        }
        assert!(busy_ticks < 15, "{busy_ticks}");
        (0..50).for_each(|_| spared = pressure.tick());
        assert_eq!(spared, 0);
    }
}
