//! Whom a node greets before it says which members are alive, for a monitor that asks every node every few seconds.
//!
//! In a large cluster it goes by its hints, as calls do. It greets the members that it has evidence against,
//! those that share a group with one or lack a leader, and a few of those that it has not heard for longest.

use torpor_model::Instant;
use torpor_state::map::{ClusterMap, NodeId};

use super::{HINT_LASTS, Peers};

const REFRESHED_MAX: usize = 32;

impl Peers {
    /// Returns whether any of them has yet to be heard.
    pub fn survey(&mut self, map: &ClusterMap, now: Instant) -> bool {
        let (mut trusted, mut greeted): (Vec<_>, Vec<_>) =
            map.members.iter().map(|it| it.id).partition(|it| self.is_presumed_alive(*it, now));
        for shard in map.all() {
            if self.leader(shard.group, &shard.replicas, now).is_none()
                || !shard.replicas.iter().all(|it| self.is_responsive(*it, now))
            {
                greeted.extend(&shard.replicas);
            }
        }
        trusted.retain(|it| self.stamp_age(*it, now) >= HINT_LASTS);
        trusted.sort_by_key(|it| self.stamp_age(*it, now));
        greeted.extend(trusted.iter().rev().take(REFRESHED_MAX));
        greeted.into_iter().fold(false, |unheard, it| self.greet(it, now) | unheard)
    }

    pub fn is_presumed_alive(&self, node: NodeId, now: Instant) -> bool {
        self.is_crowd() && self.is_responsive(node, now)
    }
}
