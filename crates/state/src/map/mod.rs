//! The cluster map: who the members are, and which of them replicate which range of hashes.
//!
//! A group never changes: its ID stands for one range and one set of voters for ever. Placement
//! changes by handing a group over to *successors* with new IDs. So a message that names a group names its
//! range and its epoch too, and a stale map can only lead to a group that no longer answers.

mod founding;
mod homes;
mod merge;
pub mod plan;
mod recovery_epochs;
mod roster;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::{Deref, RangeInclusive};

use serde::{Deserialize, Serialize};
use torpor_model::api::Membership;
use torpor_model::{CallKey, Name, ServiceId};
use xxhash_rust::xxh3::xxh3_64;

pub use self::founding::FoundingMap;
pub use self::homes::Home;
pub use self::merge::{MapVersion, Verdict};
pub use self::recovery_epochs::RecoveryEpoch;
use crate::disk::LogPosition;

/// Replicas per group in a cluster too large for every node to hold everything.
pub(crate) const REPLICAS: usize = 5;

/// Starts at 1, and is given again only if a recovery never knew its member, and has shut that out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// A Raft group: the root, or a shard. A successor's ID is higher than its parent's. `recovery_epochs.rs` has
/// its bits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GroupId(pub u128);

impl GroupId {
    /// The root that a cluster is founded with. Its successors have other IDs.
    pub const ROOT: GroupId = GroupId(0);
    /// No group. A store keeps its trust in the map under this ID, as it does that in a group.
    pub const MAP: GroupId = GroupId(u32::MAX as u128);
    /// No group either. It is whole once no member was found to have a successor of a group that this node has alone.
    pub const CANVASS: GroupId = GroupId(u32::MAX as u128 - 1);
    /// Nor this. While it is whole, the term of its vote is when the machine booted, by the wall clock as it was last read.
    pub const WALL_CLOCK: GroupId = GroupId(u32::MAX as u128 - 2);
    const ROOT_SUCCESSOR_BIT: u128 = 1 << 30;

    /// What operators know it by.
    pub fn number(self) -> u32 {
        self.0 as u32
    }

    pub fn is_root(self) -> bool {
        self == GroupId::ROOT || self.0 & GroupId::ROOT_SUCCESSOR_BIT != 0
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_root() { f.write_str("the root") } else { write!(f, "shard {}", self.number()) }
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

    pub fn of_host(host: &torpor_model::domain::Host) -> Hash {
        Hash::of(&[host.as_str()])
    }

    /// Includes the key, so that one busy service's ledger spreads over all shards.
    pub fn of_call(id: &ServiceId, key: &CallKey) -> Hash {
        Hash::of(&[id.tenant.as_str(), id.service.as_str(), key.as_str()])
    }

    fn of(parts: &[&str]) -> Hash {
        // Each call hashes its two names several times, and those fit on the stack.
        let (mut short, mut long, mut start) = ([0; 128], Vec::new(), 0);
        let bytes = parts.iter().map(|part| part.len() + 1).sum();
        let joined = short.get_mut(..bytes).unwrap_or_else(|| {
            long.resize(bytes, 0);
            &mut long
        });
        for part in parts {
            joined[start..][..part.len()].copy_from_slice(part.as_bytes());
            start += part.len() + 1;
        }
        Hash(xxh3_64(joined))
    }

    /// An unrelated hash for each `salt`.
    pub fn mix(self, salt: u64) -> u64 {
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

impl Member {
    /// Members whose addresses have the same host fail together.
    pub fn machine(&self) -> &str {
        self.peer.rsplit_once(':').map_or(self.name.as_str(), |(host, _)| host)
    }
}

/// What the root has decided about a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub membership: Membership,
    /// All of a shard's replicas come from one pool, which keeps the distinct sets few. Zero is none.
    pub pool: u16,
}

/// A shard, or the root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub group: GroupId,
    /// The shard holds the hashes from here to the start of the next.
    pub start: Hash,
    /// In the order in which they stand for election.
    pub replicas: Vec<NodeId>,
    /// None for a founding group, and for one that is only planned.
    pub origin: Option<Origin>,
    /// No move of this group whose attempt is this or lower will ever happen.
    pub given_up: GroupId,
}

/// A successor starts with its share of its parent's state as of `base`, and continues that log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub parent: GroupId,
    pub base: LogPosition,
}

impl Shard {
    pub fn new(group: GroupId, start: Hash, replicas: Vec<NodeId>) -> Shard {
        Shard { group, start, replicas, origin: None, given_up: GroupId::default() }
    }
}

/// A handover that the root has planned. Only the group itself can carry it out or give it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: GroupId,
    /// One for a move and two for a split, in the order of their starts.
    pub successors: Vec<Shard>,
}

impl Move {
    /// Higher for each later move of the same group.
    pub fn attempt(&self) -> GroupId {
        self.successors[0].group
    }

    /// Each successor with its hashes. The map has the parent.
    pub fn parts(&self, map: &ClusterMap) -> impl Iterator<Item = (&Shard, RangeInclusive<Hash>)> {
        let lasts = self.successors[1..].iter().map(|next| Hash(next.start.0 - 1));
        let lasts = lasts.chain([*map.range(self.from).end()]);
        self.successors
            .iter()
            .zip(lasts)
            .map(|(successor, last)| (successor, successor.start..=last))
    }

    /// The replicas of the successors, some of them twice.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.successors.iter().flat_map(|successor| successor.replicas.iter().copied())
    }
}

/// Ordered by `start`, and the first starts at zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Shard>", into = "Vec<Shard>")]
pub struct Shards {
    by_start: Vec<Shard>,
    places: BTreeMap<GroupId, usize>,
    homes: Vec<Home>,
}

impl From<Vec<Shard>> for Shards {
    fn from(by_start: Vec<Shard>) -> Shards {
        let places = by_start.iter().map(|shard| shard.group).zip(0..).collect();
        Shards { places, homes: homes::homes(&by_start), by_start }
    }
}

impl From<Shards> for Vec<Shard> {
    fn from(shards: Shards) -> Vec<Shard> {
        shards.by_start
    }
}

impl Deref for Shards {
    type Target = [Shard];

    fn deref(&self) -> &[Shard] {
        &self.by_start
    }
}

/// Stored by the root and cached by every node, so its layout changes only with a migration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Counts the root's decisions, which are all but `root` and `shards`.
    pub epoch: u64,
    /// Ordered by ID.
    pub members: Vec<Member>,
    pub seats: BTreeMap<NodeId, Seat>,
    /// Shut out for good. Their IDs and names are never given again.
    pub removed: Vec<Member>,
    /// While there are no more members than this, each holds every group.
    pub whole_up_to: usize,
    pub groups_named: u128,
    /// Some may be over. [`ClusterMap::move_of`] leaves those out.
    pub moves: Vec<Move>,
    pub root: Shard,
    pub shards: Shards,
}

impl ClusterMap {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("our types encode")
    }

    pub fn decode(bytes: &[u8]) -> Option<ClusterMap> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn shard_at(&self, hash: Hash) -> &Shard {
        &self.shards[self.shards.partition_point(|shard| shard.start <= hash) - 1]
    }

    pub fn shard_of(&self, hash: Hash) -> GroupId {
        self.shard_at(hash).group
    }

    /// Ordered by `start`, and the first starts at zero.
    pub fn homes(&self) -> &[Home] {
        &self.shards.homes
    }

    pub fn home_of(&self, service: Hash) -> NodeId {
        self.homes()[self.homes().partition_point(|home| home.start <= service) - 1].node
    }

    /// None for a group that was handed over, or that this map does not know yet.
    pub fn group(&self, group: GroupId) -> Option<&Shard> {
        let shard = self.shards.places.get(&group).map(|place| &self.shards[*place]);
        shard.or(Some(&self.root).filter(|root| root.group == group))
    }

    /// Empty for a group that the map does not have.
    pub fn replicas(&self, group: GroupId) -> &[NodeId] {
        self.group(group).map_or(&[], |shard| &shard.replicas)
    }

    pub fn quorum(&self, group: GroupId) -> usize {
        self.replicas(group).len() / 2 + 1
    }

    /// The hashes of a group that the map has. The root's are all.
    pub fn range(&self, group: GroupId) -> RangeInclusive<Hash> {
        let next = self.shards.places.get(&group).and_then(|place| self.shards.get(place + 1));
        let start = self.group(group).expect("the map has the group").start;
        start..=Hash(next.map_or(u64::MAX, |next| next.start.0 - 1))
    }

    /// The root, and then the shards.
    pub fn all(&self) -> impl Iterator<Item = &Shard> {
        std::iter::once(&self.root).chain(self.shards.iter())
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.all().map(|shard| shard.group)
    }

    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.all().filter(move |shard| shard.replicas.contains(&node)).map(|shard| shard.group)
    }

    /// The group of this map that is `earlier`, or has taken over from it at its start.
    pub fn successor(&self, earlier: &Shard) -> &Shard {
        if earlier.group.is_root() { &self.root } else { self.shard_at(earlier.start) }
    }

    /// The moves that are neither done nor given up.
    pub fn open_moves(&self) -> impl Iterator<Item = &Move> {
        let open =
            |it: &&Move| self.group(it.from).is_some_and(|from| from.given_up < it.attempt());
        self.moves.iter().filter(open)
    }

    pub fn move_of(&self, group: GroupId) -> Option<&Move> {
        let planned = self.moves.iter().find(|it| it.from == group)?;
        (self.group(group)?.given_up < planned.attempt()).then_some(planned)
    }

    /// The nodes that follow a group without a vote, because its move will make them replicas.
    pub fn learners(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let nodes = self.move_of(group).into_iter().flat_map(Move::nodes);
        nodes.filter(move |node| !self.replicas(group).contains(node))
    }

    /// The groups whose state `node` keeps, as a replica or as a learner.
    pub fn followed_by(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        let joins = move |it: &&Move| {
            it.nodes().any(|successor| successor == node) && !self.replicas(it.from).contains(&node)
        };
        self.groups_of(node).chain(self.open_moves().filter(joins).map(|it| it.from))
    }

    /// The replicas and learners of the groups that `node` follows, and so itself too if there are any.
    pub fn mates_of(&self, node: NodeId) -> BTreeSet<NodeId> {
        let fellows = |group| self.replicas(group).iter().copied().chain(self.learners(group));
        self.followed_by(node).flat_map(fellows).collect()
    }

    /// The nodes that hold a group, or that an open move will give one.
    pub fn nodes_in_use(&self) -> BTreeSet<NodeId> {
        let holding = self.all().flat_map(|shard| shard.replicas.iter().copied());
        holding.chain(self.open_moves().flat_map(Move::nodes)).collect()
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        let place = self.members.binary_search_by_key(&node, |member| member.id).ok()?;
        Some(&self.members[place])
    }
}

/// The service's own choice among `holders`, or the one that is `turns` after it.
pub fn home(service: Hash, turns: usize, holders: &[NodeId]) -> Option<NodeId> {
    let home = (0..holders.len()).max_by_key(|index| service.mix(holders[*index].0.into()))?;
    Some(holders[(home + turns) % holders.len()])
}

/// A cluster whose nodes are listed zone by zone, in three zones.
#[cfg(any(test, feature = "test-maps"))]
pub fn map_of(count: u16) -> ClusterMap {
    let member = |index: u16| Member {
        id: NodeId(index + 1),
        name: format!("n{}", index + 1).parse().unwrap(),
        zone: format!("z{}", index * 3 / count),
        peer: String::new(),
    };
    ClusterMap::found((0..count).map(member).collect())
}
