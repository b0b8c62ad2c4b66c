//! Wanted code of which no whole copy can be had. Neither a rebuild nor a move waits for it, unless that
//! move takes its shard off a node. That node may have what is left of it, or be wrong about lacking it.
//!
//! Code counts as lost once every replica has *denied* it several times in a row: it gave all that it has, and
//! this node could make no code of that. Only a replica that the root has given up may be silent.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::api::{LostCode, Membership};
use torpor_model::{Digest, Instant};
use torpor_state::disk::Wanted;
use torpor_state::map::{GroupId, NodeId};

use crate::io::Io;

const DENIALS: u8 = 3;
/// Beyond it, lost code is waited for.
const COMPONENTS_MAX: usize = 1 << 16;
/// Then all of it is looked for again.
const VERDICT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lost {
    denials: BTreeMap<Digest, u8>,
    /// The store wants each of these for so many rows, and goes on doing so while they are not given back to it.
    set_aside: BTreeMap<Digest, u64>,
    set_aside_rows: u64,
    until: Instant,
    /// All that was set aside and is still wanted, each with whether the present pass has met it.
    known: BTreeMap<Digest, (Wanted, bool)>,
    /// For each shard that this node follows, one of those that it may name.
    shards: BTreeMap<GroupId, Option<LostCode>>,
}

/// Whether it settles the matter if those of `holders` that answer lack some code.
pub(super) fn can_judge(holders: &[NodeId], io: &Io) -> bool {
    // By a newer map the code may have other holders, and these may have dropped it.
    let version = io.config.map.version();
    let answers = |node: &&NodeId| {
        io.peers.is_linked(**node, io.now)
            && io.peers.peer_status(**node, io.now).is_some_and(|it| it.map <= version)
    };
    let is_given_up = |node: &&NodeId| {
        let membership = io.config.map.membership(**node);
        matches!(membership, Some(Membership::Dead | Membership::Leaving))
            && !io.peers.is_present(**node, io.now)
    };
    let others = || holders.iter().filter(|node| **node != io.config.node);
    others().all(|node| answers(&node) || is_given_up(&node))
        && (others().any(|node| answers(&node)) || holders == [io.config.node])
}

impl Lost {
    pub fn rows(&self) -> u64 {
        self.set_aside_rows
    }

    pub fn may_be_in(&self, group: GroupId) -> bool {
        !group.is_root() && self.shards.get(&group).map_or(!self.known.is_empty(), Option::is_some)
    }

    pub fn examples(&self) -> Vec<(GroupId, LostCode)> {
        self.shards.iter().filter_map(|(group, it)| Some((*group, it.clone()?))).collect()
    }

    /// The search for `component` has ended. It is `denied` if every replica said that it lacks it.
    /// Returns whether it now counts as lost.
    pub fn searched(&mut self, component: Digest, denied: bool) -> bool {
        self.set_aside_rows -= self.set_aside.remove(&component).unwrap_or(0);
        let denials = self.denials.remove(&component).unwrap_or(0);
        if denied && self.denials.len() < COMPONENTS_MAX {
            self.denials.insert(component, DENIALS.min(denials + 1));
        }
        self.is_lost(component)
    }

    fn is_lost(&self, component: Digest) -> bool {
        self.denials.get(&component) == Some(&DENIALS)
    }

    pub fn all_denied(&self) -> impl Iterator<Item = Digest> {
        self.denials.keys().copied().filter(|component| self.is_lost(*component))
    }

    /// Takes what is lost out of a page of the store's table.
    pub fn set_aside(&mut self, page: &mut Vec<Wanted>, now: Instant) {
        page.retain(|wanted| {
            let is_lost = self.is_lost(wanted.component);
            if is_lost || self.known.contains_key(&wanted.component) {
                self.known.insert(wanted.component, (wanted.clone(), true));
            }
            if is_lost {
                if self.set_aside.is_empty() {
                    self.until = now + VERDICT_LASTS;
                }
                let before = self.set_aside.insert(wanted.component, wanted.rows).unwrap_or(0);
                self.set_aside_rows = self.set_aside_rows + wanted.rows - before;
            }
            !is_lost
        });
    }

    /// After each page.
    pub fn place(&mut self, ends_pass: bool, io: &Io) {
        if ends_pass {
            self.known.retain(|_, (_, is_met)| std::mem::take(is_met));
        }
        let map = &io.config.map;
        let shards = map.followed_by(io.config.node).filter(|group| !group.is_root());
        let example = |group| {
            let range = map.range(group);
            let (wanted, _) = self.known.values().find(|(it, _)| it.may_lie_in(&range))?;
            let component = wanted.source.unwrap_or(wanted.component);
            Some(LostCode { component, service: wanted.service()?.to_string() })
        };
        self.shards = shards.map(|group| (group, example(group))).collect();
    }

    pub fn tick(&mut self, now: Instant) {
        if !self.set_aside.is_empty() && now >= self.until {
            (self.denials, self.set_aside, self.set_aside_rows) = Default::default();
        }
    }
}

impl Io {
    /// What the group's replicas and learners say that they can get no whole copy of.
    pub fn lost_code(&self, group: GroupId) -> Option<&LostCode> {
        let map = &self.config.map;
        let nodes = map.replicas(group).iter().copied().chain(map.learners(group));
        let mut all = nodes
            .filter_map(|it| self.peers.peer_status(it, self.now))
            .flat_map(|it| &it.lost_code);
        all.find(|(shard, _)| *shard == group).map(|(_, lost)| lost)
    }
}
