//! What a node asks of its store. The store owns the layout of logs and votes; the rows of a
//! group's state belong to this crate, whose functions the store runs inside its transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::{Digest, ServiceId};

use crate::map::{ClusterMap, GroupId, Hash, NodeId};
use crate::room::DiskSpace;
use crate::{Applied, Command, Query, Row, ShardResponse};

/// Ordered as Raft orders logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub term: u64,
    pub candidate: Option<NodeId>,
}

/// What a store found when it opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// A group that the map gives this node, but that is absent here, counts as lost.
    pub groups: BTreeMap<GroupId, RecoveredGroup>,
    pub wanted_count: u64,
    /// The last that was written. It names the groups that the store may have, but for [`GroupId::MAP`].
    pub map: Option<Arc<ClusterMap>>,
}

/// How far a replica's disk can be believed, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// It is known to have forgotten something: it was emptied, damaged or put back in time.
    #[default]
    Lost,
    /// No witness in memory vouches for it, as after a reboot. Only its peers can tell whether it is old.
    Unwitnessed,
    /// It was cleared since the machine's boot, and has every commit that it reported since.
    Whole,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveredGroup {
    /// Never rises, across any number of restarts, until a write says `whole`.
    pub trust: Trust,
    pub vote: Vote,
    /// The entry before the first of `log`.
    pub compacted: LogPosition,
    pub log: Vec<LogEntry>,
    pub applied: LogPosition,
}

/// One atomic commit for all of a node's groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Write {
    pub groups: BTreeMap<GroupId, GroupWrite>,
    /// Components that are no longer wanted, because their code is here now.
    pub obtained: Vec<Digest>,
    /// Rows whose code was here, and is wanted again unless it is back.
    pub missing: Vec<Naming>,
    /// Of groups that are not in `groups`.
    pub handovers: Vec<Handover>,
    pub map: Option<Arc<ClusterMap>>,
    /// Takes each of these a step further, and gives up all others.
    pub splits: Option<Vec<Split>>,
}

/// A group whose rows are copied to its future successors while it goes on. A handover finishes the copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub parent: GroupId,
    pub parts: Vec<(GroupId, RangeInclusive<Hash>)>,
}

/// Drops all of a group, and starts its successors with its trust.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    pub parent: GroupId,
    pub successors: Vec<Successor>,
}

/// Starts as [`RecoveredGroup::of_successor`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Successor {
    pub group: GroupId,
    /// The last entry that the parent applied. Without it, the successor gets no rows.
    pub base: Option<LogPosition>,
    /// With it, the successor gets what [`crate::inherit_row`] gives it, and otherwise all rows.
    pub part: Option<RangeInclusive<Hash>>,
}

impl RecoveredGroup {
    pub fn of_successor(trust: Trust, base: Option<LogPosition>) -> RecoveredGroup {
        let base = base.unwrap_or_default();
        let vote = Vote { term: base.term, candidate: None };
        RecoveredGroup { trust, vote, compacted: base, log: Vec::new(), applied: base }
    }
}

/// Carried out in the order of its fields. A group that the store does not know starts out lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupWrite {
    /// Rows of an incoming snapshot, kept apart from the group's state.
    pub stage: Option<Stage>,
    /// The staged rows become the state, applied and compacted up to here, and the log is emptied.
    pub install: Option<LogPosition>,
    /// Replaces every entry from the index of the first one on.
    pub append: Vec<LogEntry>,
    pub vote: Option<Vote>,
    /// Committed entries, each to be given to [`state::apply`].
    pub apply: Vec<LogEntry>,
    /// Once their [`Applied::work_bytes`] add up to this, the rest of `apply` is left undone.
    pub work_bytes_max: Option<usize>,
    /// Drops the log up to and including this applied entry.
    pub compact: Option<LogPosition>,
    /// The replica has caught up, and is trusted again.
    pub whole: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stage {
    /// Drops whatever was staged before.
    pub first: bool,
    pub rows: Vec<Row>,
    /// The keys of staged rows that are to go.
    pub removed: Vec<Bytes>,
}

impl Stage {
    pub fn first(rows: Vec<Row>) -> Stage {
        Stage { first: true, rows, removed: Vec::new() }
    }
}

impl GroupWrite {
    /// Applying and compacting need no sync, because the log can repeat them.
    pub fn must_sync(&self) -> bool {
        self.stage.is_some()
            || self.install.is_some()
            || !self.append.is_empty()
            || self.vote.is_some()
            || self.whole
    }
}

/// A node has one write in flight on each, so that applying never waits for a sync, nor a sync for
/// applying. Those that overlap never depend on each other, and may take effect in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Track {
    /// Logs, votes and snapshots.
    #[default]
    Log,
    /// Applying and compacting what is in the log already.
    Apply,
    /// The map, its handovers, and the copying for splits, which no group should wait for.
    Map,
}

impl Track {
    pub const ALL: [Track; 3] = [Track::Map, Track::Log, Track::Apply];
}

impl Write {
    pub fn track(&self) -> Track {
        match (self.map.is_some() || self.splits.is_some(), self.must_sync()) {
            (true, _) => Track::Map,
            (false, true) => Track::Log,
            (false, false) => Track::Apply,
        }
    }

    /// Whether the commit, and all before it, must be durable before it is reported.
    pub fn must_sync(&self) -> bool {
        // A recovery goes on from the maps that its survivors have stored.
        self.groups.values().any(GroupWrite::must_sync)
            || !self.handovers.is_empty()
            || self.map.is_some()
    }

    /// The first write to a founding member's store. Nothing else ever starts a group.
    pub fn founding(map: &ClusterMap, node: NodeId) -> Write {
        let found = |group| {
            let command = if group == GroupId::ROOT {
                Command::PublishMap(map.into())
            } else {
                Command::Mark
            };
            let position = LogPosition { term: 1, index: 1 };
            let write = GroupWrite {
                append: vec![LogEntry {
                    position,
                    data: crate::encode(Default::default(), &command),
                }],
                vote: Some(Vote { term: 1, candidate: None }),
                whole: true,
                ..GroupWrite::default()
            };
            (group, write)
        };
        Write { groups: map.groups_of(node).map(found).collect(), ..Write::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Written {
    pub track: Track,
    /// Higher for a write that took effect later.
    pub order: u64,
    /// What [`state::apply`] returned for each entry that was applied, in order.
    pub applied: BTreeMap<GroupId, Vec<Applied>>,
    /// A component is wanted from the moment that a row names it ([`state::code_named_by`]), staged
    /// rows included, while its code is not on this disk.
    pub wanted_count: u64,
    /// The successors of a [`Split`] that have all their rows. A snapshot makes their copy begin again.
    pub copied: BTreeSet<GroupId>,
    /// After a write that staged rows. Those can fill a disk before the driver next tells its space.
    pub space: Option<DiskSpace>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// Runs [`state::query`] on the group's rows, of which an unknown group has none.
    Query { group: GroupId, query: Query },
    /// The rows after the key `after`, up to `bytes_max` but at least one. Without `after`, it first
    /// pins the group's present state for this reader, in place of any earlier pin.
    Snapshot { group: GroupId, reader: NodeId, after: Option<Bytes>, bytes_max: usize },
    /// The same, but only what differs from the state that was pinned for this reader at `since`.
    Changes {
        group: GroupId,
        reader: NodeId,
        since: Option<LogPosition>,
        after: Option<Bytes>,
        bytes_max: usize,
    },
    /// Wanted components in the order of their digests.
    Wanted { after: Option<Digest>, limit: usize },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadResult {
    Query(ShardResponse),
    /// None if nothing is pinned for the reader.
    Snapshot(Option<Chunk>),
    /// None unless both states are pinned for the reader.
    Changes(Option<Changes>),
    Wanted(Vec<Wanted>),
}

/// A row that names code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Naming {
    pub group: GroupId,
    pub component: Digest,
    pub row: Bytes,
}

impl Naming {
    pub fn of(group: GroupId, row: &[u8]) -> Option<Naming> {
        Some(Naming { group, component: crate::code_named_by(row)?, row: row.to_vec().into() })
    }
}

/// A component that rows name and the disk lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    pub component: Digest,
    /// Of an image: the component that it is made from, which its tenant can upload again.
    pub source: Option<Digest>,
    /// That of the first row, when it was written.
    pub group: GroupId,
    /// Each counts toward [`Written::wanted_count`].
    pub rows: u64,
    /// The first row and the last, without their values.
    pub ends: [Row; 2],
}

impl Wanted {
    /// One that names it.
    pub fn service(&self) -> Option<ServiceId> {
        self.ends[0].service_of_code()
    }

    pub fn may_lie_in(&self, range: &RangeInclusive<Hash>) -> bool {
        let [first, last] = self.ends.each_ref().map(|row| row.code().map(|(hash, _)| hash));
        first <= Some(*range.end()) && last >= Some(*range.start())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The last entry applied to the pinned state.
    pub position: LogPosition,
    pub rows: Vec<Row>,
    pub last: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The last entry applied to the pinned state.
    pub position: LogPosition,
    /// Those that are new or have another value, and the keys of those that are gone.
    pub rows: Vec<Row>,
    pub removed: Vec<Bytes>,
    /// The key after which to read on. None at the end.
    pub next: Option<Bytes>,
}
