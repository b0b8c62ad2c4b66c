//! The cluster map: who the members are, and which of them replicate which range of hashes.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use torpor_model::{CallKey, Name, ServiceId};
use xxhash_rust::xxh3::Xxh3Default;

/// Replicas per group in a cluster too large for every node to hold everything.
const REPLICAS: usize = 5;
/// A cluster founded with up to this many nodes keeps every group on every node.
const WHOLE_CLUSTER_NODES_MAX: usize = 9;

/// Starts at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// A Raft group: the root, or a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl GroupId {
    pub const ROOT: GroupId = GroupId(0);
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == GroupId::ROOT { f.write_str("the root") } else { write!(f, "shard {}", self.0) }
    }
}

/// Where something lies among the shards. Stored keys are ordered by it, so it may never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hash(pub u64);

impl Hash {
    pub fn of_tenant(tenant: &Name) -> Hash {
        Hash::of(&[tenant.as_str()])
    }

    pub fn of_service(id: &ServiceId) -> Hash {
        Hash::of(&[id.tenant.as_str(), id.service.as_str()])
    }

    /// Includes the key, so that one busy service's ledger spreads over all shards.
    pub fn of_call(id: &ServiceId, key: &CallKey) -> Hash {
        Hash::of(&[id.tenant.as_str(), id.service.as_str(), key.as_str()])
    }

    fn of(parts: &[&str]) -> Hash {
        let mut hasher = Xxh3Default::new();
        for part in parts {
            hasher.update(part.as_bytes());
            hasher.update(&[0]);
        }
        Hash(hasher.digest())
    }

    /// An unrelated hash for each `salt`.
    pub(crate) fn mix(self, salt: u64) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.0.to_le_bytes(), salt)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub name: Name,
    pub zone: String,
    /// Where its peer listener is reached, as `host:port`.
    pub peer: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub group: GroupId,
    /// The shard holds the hashes from here to the start of the next.
    pub start: Hash,
    /// In the order in which they stand for election.
    pub replicas: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub epoch: u64,
    pub members: Vec<Member>,
    pub root: Vec<NodeId>,
    /// Ordered by `start`, and the first starts at zero.
    pub shards: Vec<Shard>,
}

impl ClusterMap {
    /// Places one shard per member, so that all hold equally many and each leads one.
    ///
    /// Members form disjoint sets of five, and the last sets take in the remainder. Few distinct
    /// sets make it unlikely that a random loss of machines hits a majority of any one.
    pub fn found(members: Vec<Member>) -> ClusterMap {
        assert!(!members.is_empty(), "a cluster has a member");
        let nodes = interleave_zones(&members);
        let count = nodes.len();
        let replicas = if count <= WHOLE_CLUSTER_NODES_MAX { count } else { REPLICAS };
        let mut shards = Vec::new();
        for size in set_sizes(count, replicas) {
            let ring = nodes[shards.len()..][..size].iter().cycle();
            for turn in 0..size {
                let index = shards.len();
                shards.push(Shard {
                    group: GroupId(index as u32 + 1),
                    start: Hash(u64::MAX / count as u64 * index as u64),
                    replicas: ring.clone().skip(turn).take(replicas).copied().collect(),
                });
            }
        }
        ClusterMap { epoch: 1, root: nodes[..replicas].to_vec(), shards, members }
    }

    pub fn shard_of(&self, hash: Hash) -> GroupId {
        self.shards[self.shards.partition_point(|shard| shard.start <= hash) - 1].group
    }

    /// Empty for a group that the map does not have.
    pub fn replicas(&self, group: GroupId) -> &[NodeId] {
        match group.0.checked_sub(1) {
            None => &self.root,
            Some(index) => self.shards.get(index as usize).map_or(&[], |shard| &shard.replicas),
        }
    }

    pub fn quorum(&self, group: GroupId) -> usize {
        self.replicas(group).len() / 2 + 1
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        std::iter::once(GroupId::ROOT).chain(self.shards.iter().map(|shard| shard.group))
    }

    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.groups().filter(move |group| self.replicas(*group).contains(&node))
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == node)
    }
}

/// A set larger than `replicas` is a ring. No ring has seven members: of three zones one would have
/// three of them, and in every order some five neighbours include all three.
fn set_sizes(count: usize, replicas: usize) -> Vec<usize> {
    let mut sizes = vec![replicas; count / replicas];
    match (count % replicas, sizes.as_mut_slice()) {
        (2, [.., before, last]) => (*before, *last) = (replicas + 1, replicas + 1),
        (remainder, [.., last]) => *last += remainder,
        (_, []) => unreachable!("there are enough members for one set"),
    }
    sizes
}

/// Orders members so that neighbours lie in different zones wherever there is a choice.
fn interleave_zones(members: &[Member]) -> Vec<NodeId> {
    let mut seen = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::new();
    for member in members {
        let rank = seen.entry(&member.zone).or_default();
        ranked.push((*rank, &member.zone, member.id));
        *rank += 1;
    }
    ranked.sort();
    ranked.into_iter().map(|(_, _, id)| id).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A cluster whose nodes are listed zone by zone, in three zones.
    pub(crate) fn map_of(count: u16) -> ClusterMap {
        let member = |index: u16| Member {
            id: NodeId(index + 1),
            name: format!("n{}", index + 1).parse().unwrap(),
            zone: format!("z{}", index * 3 / count),
            peer: String::new(),
        };
        ClusterMap::found((0..count).map(member).collect())
    }

    #[test]
    fn every_node_holds_equally_many_shards_and_leads_one() {
        for count in 1..=43 {
            let map = map_of(count);
            let replicas = if count <= 9 { usize::from(count) } else { 5 };
            for member in &map.members {
                let held = map.shards.iter().filter(|shard| shard.replicas.contains(&member.id));
                assert_eq!(held.count(), replicas, "{count} nodes");
            }
            let leaders: BTreeSet<_> = map.shards.iter().map(|shard| shard.replicas[0]).collect();
            assert_eq!(leaders.len(), usize::from(count));
            assert_eq!(map.shard_of(Hash(0)), GroupId(1));
            assert_eq!(map.shard_of(Hash(u64::MAX)), GroupId(count.into()));
        }
    }

    #[test]
    fn no_zone_of_three_holds_a_quorum() {
        for count in 3..=200 {
            let map = map_of(count);
            for group in map.groups() {
                for zone in ["z0", "z1", "z2"] {
                    let inside = |node: &&NodeId| map.member(**node).unwrap().zone == zone;
                    let held = map.replicas(group).iter().filter(inside).count();
                    assert!(held < map.quorum(group), "{group} of {count} nodes");
                }
            }
        }
    }
}
