//! How the map spreads. Every heartbeat carries its sender's version, and a node that hears of a
//! higher one pulls that map and merges it. The root is only the first to have its own decisions.

use std::collections::BTreeSet;
use std::sync::Arc;

use torpor_state::disk::Trust;
use torpor_state::map::{ClusterMap, GroupId, MapVersion, NodeId, RecoveryEpoch, Verdict};

use super::canvass::Canvass;
use crate::io::Io;
use crate::wire::MembershipMessage;

/// Maps that a node sends per tick. A peer beyond it pulls again, from whoever is ahead by then.
const PULLS_SERVED_MAX: u32 = 16;

/// Groups whose successors a node looks for per tick.
const CHASED_MAX: usize = 4;

pub(crate) struct Gossip {
    /// Ahead of the map in force for as long as this node's store has yet to follow it.
    known: Arc<ClusterMap>,
    version: MapVersion,
    /// What the root's rows had, when this node last applied an entry of the root that told of it.
    decided: Option<Arc<ClusterMap>>,
    /// Since the last tick.
    pulled: bool,
    chased: BTreeSet<GroupId>,
    served: u32,
    pub canvass: Canvass,
}

impl Gossip {
    pub fn new(known: Arc<ClusterMap>) -> Gossip {
        let (version, chased) = (known.version(), BTreeSet::new());
        let canvass = Canvass::new(Trust::Unwitnessed);
        Gossip { version, known, decided: None, pulled: false, chased, served: 0, canvass }
    }

    pub fn known(&self) -> &Arc<ClusterMap> {
        &self.known
    }

    pub fn version(&self) -> MapVersion {
        self.version
    }

    pub fn recovery_epoch(&self) -> RecoveryEpoch {
        self.version.recovery_epoch
    }

    pub fn tick(&mut self) {
        (self.pulled, self.served) = (false, 0);
        self.chased.clear();
    }

    pub fn learn(&mut self, map: &ClusterMap) {
        self.raise(self.known.merged(map));
    }

    pub fn learn_decided(&mut self, map: &Arc<ClusterMap>) {
        self.decided = Some(map.clone());
        self.learn(map);
    }

    /// For the root's leader: the next map, if its rows lack a recovery, or what has come from a root that was
    /// put back in time. That map decides nothing.
    pub fn catch_up(&self) -> Option<Arc<ClusterMap>> {
        let extent = |map: &ClusterMap| (map.recovery_epoch(), map.epoch, map.roster_progress());
        let decided = self.decided.as_ref().filter(|it| extent(it) != extent(&self.known))?;
        Some(Arc::new(ClusterMap { epoch: decided.epoch + 1, ..ClusterMap::clone(&self.known) }))
    }

    pub fn learn_verdict(&mut self, group: GroupId, verdict: Verdict) {
        self.known.with_verdict(group, verdict).into_iter().for_each(|map| self.raise(map));
    }

    fn raise(&mut self, map: ClusterMap) {
        let version = map.version();
        if version > self.version {
            (self.known, self.version) = (Arc::new(map), version);
        }
    }
}

impl Io {
    /// Pulls the map of a peer that was just heard, if it is ahead.
    pub fn compare_maps(&mut self, peer: NodeId) {
        let theirs = self.peers.peer_status(peer, self.now).map(|peer_status| peer_status.map);
        if theirs > Some(self.gossip.version) && !std::mem::replace(&mut self.gossip.pulled, true) {
            self.peers.send(peer, MembershipMessage::PullMap);
        }
    }

    /// Nobody answers for `group`, which may have been handed over. Its own replicas know that first,
    /// even while their maps are behind in other things, so it pulls from one that differs at all.
    pub fn chase(&mut self, group: GroupId) {
        for &replica in self.config.map.replicas(group) {
            self.peers.miss(replica, self.now);
        }
        let differs = |node: &NodeId| {
            let peer_status =
                self.peers.peer_status(*node, self.now).filter(|_| *node != self.config.node);
            peer_status
                .is_some_and(|it| it.map != self.gossip.version && !it.serves.contains(&group))
        };
        let sources: Vec<_> =
            self.config.map.replicas(group).iter().copied().filter(differs).collect();
        if !sources.is_empty()
            && self.gossip.chased.len() < CHASED_MAX
            && self.gossip.chased.insert(group)
        {
            let turn = self.draw() as usize % sources.len();
            self.peers.send(sources[turn], MembershipMessage::PullMap);
        }
    }

    pub fn serve_map(&mut self, peer: NodeId) {
        if self.gossip.served < PULLS_SERVED_MAX {
            self.gossip.served += 1;
            self.push_map(peer);
        }
    }

    pub fn push_map(&mut self, peer: NodeId) {
        self.peers.send(peer, MembershipMessage::Map(self.gossip.known.clone()));
    }
}
