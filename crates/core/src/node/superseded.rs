//! When a node believes a member which says that it has removed this node after a recovery.
//!
//! A node whose disk is empty, or that was away, may have yet to learn that the speaker was itself removed.
//! Its peers know that. So it stops only once it would act, with a map that lacks nothing of theirs, or
//! once it has had time to learn from one of them. Until it has heard any, it waits.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;

use super::Node;
use crate::event::Effect;
use crate::map::{Era, NodeId};

/// Members that know better have dialled a node by then.
const DOUBT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Superseded {
    /// The members that have said so, each with its era and when it first did.
    words: BTreeMap<NodeId, (Era, Instant)>,
    /// When this boot first heard a peer.
    in_company_since: Option<Instant>,
}

impl Superseded {
    pub fn hear(&mut self, by: NodeId, era: Era, now: Instant) {
        self.words.entry(by).or_insert((era, now)).0 = era;
    }
}

impl Node {
    pub(super) fn tick_superseded(&mut self) {
        let (since, now) = (&mut self.superseded.in_company_since, self.io.now);
        *since = since.or_else(|| self.io.peers.newest_map(now).map(|_| now));
    }

    pub(super) fn poll_superseded(&mut self) {
        let (Superseded { words, in_company_since }, io) = (&mut self.superseded, &mut self.io);
        let (map, now) = (io.gossip.known(), io.now);
        words.retain(|by, (era, _)| map.member(*by).is_some() && *era > map.era());
        let Some(since) = words.values().map(|(_, since)| *since).min() else { return };
        let acts = self
            .groups
            .iter()
            .any(|(id, group)| group.leader.is_some() || self.leases.current(*id, now).is_some());
        let could_learn = in_company_since.is_some_and(|it| now - it.max(since) >= DOUBT_LASTS);
        if (acts || could_learn) && io.peers.newest_map(now) <= Some(io.gossip.version()) {
            io.effects.insert(0, Effect::Superseded);
        }
    }
}
