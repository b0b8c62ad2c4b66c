//! What a recovery does to the map.
//!
//! Each recovery begins a *recovery epoch*, whose group IDs are above any that a cut-off part of the cluster
//! could come to. So its groups win every merge. The first IDs of a recovery epoch are the recovery's own, and the
//! last of those is its *seal*: a group that has given that up does nothing any more.
//!
//! Two recoveries may know nothing of each other. Their recovery epochs still differ, by their times and by a
//! random number. The later by the operator's clock shuts the other out, and their maps never merge.
//!
//! ```text
//! a group's ID, by bits:   began_ms (64)   random draw (32)   0   root   count (10)   place (20)
//! ```

use serde::{Deserialize, Serialize};

use super::{ClusterMap, GroupId, Hash, NodeId, Origin, Shard, Verdict};
use crate::disk::LogPosition;

const PLACE_BITS: u32 = 20;
const RECOVERY_EPOCHS_MAX: u32 = (GroupId::ROOT_SUCCESSOR_BIT >> PLACE_BITS) as u32;
/// Two for each group that one recovery can replace, and the seal.
const RESERVED_IDS: u128 = 1 << 15;
/// What a wrong clock is held to. Terms and the map's epochs then lie above those of recovery epochs that
/// have no time, and below 2^53, so that any reader of JSON keeps them whole.
const BEGAN_MS_MIN: u64 = 1 << 33;
const BEGAN_MS_MAX: u64 = 1 << 43;
/// So a recovery epoch has room for a million terms and epochs, whatever the clocks say.
const APART_MS_MIN: u64 = 1000;
const NUMBERS_PER_MS: u64 = 1000;

/// The default is that of a cluster which was never recovered or restored. A restored one begins in a
/// recovery epoch that has only a random draw. Up to build 5cd6a74, recovery epochs had only a count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecoveryEpoch {
    began_ms: u64,
    /// Backups' manifests store this name.
    #[serde(rename = "lot")]
    draw: u32,
    count: u32,
}

impl RecoveryEpoch {
    /// For a recovery at `unix_ms`, with a random `draw`. None once all are used.
    pub fn next(self, unix_ms: u64, draw: u32) -> Option<RecoveryEpoch> {
        let began_ms = unix_ms.clamp(BEGAN_MS_MIN, BEGAN_MS_MAX).max(self.began_ms + APART_MS_MIN);
        Some(RecoveryEpoch { began_ms, draw, count: self.count + 1 })
            .filter(|it| it.count < RECOVERY_EPOCHS_MAX)
    }

    /// Above any term or epoch of an earlier recovery epoch. A successor's terms must be above its parent's.
    pub fn first_number(self) -> u64 {
        self.began_ms * NUMBERS_PER_MS
    }

    fn id(self, place: u128, like: GroupId) -> GroupId {
        assert!(place < RESERVED_IDS, "a cluster has fewer groups");
        let mark = u128::from(self.began_ms) << 64 | u128::from(self.draw) << 32;
        GroupId(mark | u128::from(self.count << PLACE_BITS) | place).like(like)
    }

    fn seal(self, group: GroupId) -> GroupId {
        self.id(RESERVED_IDS - 1, group)
    }
}

impl GroupId {
    fn like(self, other: GroupId) -> GroupId {
        GroupId(self.0 | if other.is_root() { GroupId::ROOT_SUCCESSOR_BIT } else { 0 })
    }

    /// Whether its cluster has gone through a recovery since it was founded or restored.
    pub fn is_after_recovery(self) -> bool {
        self.recovery_epoch().began_ms > 0
    }

    fn recovery_epoch(self) -> RecoveryEpoch {
        let count = (self.number() >> PLACE_BITS) % RECOVERY_EPOCHS_MAX;
        RecoveryEpoch { began_ms: (self.0 >> 64) as u64, draw: (self.0 >> 32) as u32, count }
    }

    /// Whether a recovery named it.
    fn is_recovered(self) -> bool {
        self.recovery_epoch() > RecoveryEpoch::default()
            && self.0 % (1 << PLACE_BITS) < RESERVED_IDS
    }
}

impl Shard {
    pub fn recovery_epoch(&self) -> RecoveryEpoch {
        self.group.recovery_epoch().max(self.given_up.recovery_epoch())
    }
}

impl ClusterMap {
    pub fn recovery_epoch(&self) -> RecoveryEpoch {
        self.all().map(Shard::recovery_epoch).fold(self.opened_recovery_epoch(), RecoveryEpoch::max)
    }

    /// The recovery epoch in which the root names groups.
    fn opened_recovery_epoch(&self) -> RecoveryEpoch {
        GroupId(self.groups_named).recovery_epoch()
    }

    pub fn is_sealed(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|shard| shard.given_up.is_recovered())
    }

    /// Whether a recovery that this map lacks may have led to `later`, which is a shard of a later map.
    /// The root's own successors have IDs of the latest recovery epoch too, also those of shards that lost nothing.
    pub fn missed_recovery_of(&self, later: &Shard) -> bool {
        let own = self.shard_at(later.start);
        let comes_from_own =
            later.group == own.group || later.origin.is_some_and(|it| it.parent == own.group);
        let is_plain = comes_from_own && !later.group.max(later.given_up).is_recovered();
        later.recovery_epoch() > own.recovery_epoch()
            && later.recovery_epoch() != self.opened_recovery_epoch()
            && !is_plain
    }

    /// Enters a recovery epoch, unless it has. The root's names go on after the recovery's own.
    pub fn open_recovery_epoch(&mut self, recovery_epoch: RecoveryEpoch) {
        if recovery_epoch > self.opened_recovery_epoch() {
            self.groups_named = recovery_epoch.seal(GroupId(1)).0;
        }
    }

    /// An ID for a successor of `parent`.
    pub(crate) fn name_successor(&mut self, parent: GroupId) -> GroupId {
        // A stored map may have a recovery's groups, and not yet its names.
        self.open_recovery_epoch(self.recovery_epoch());
        let mut next = GroupId(self.groups_named + 1);
        if next.is_recovered() {
            next = GroupId(next.recovery_epoch().seal(next).0 + 1);
        }
        self.groups_named = next.0;
        next.like(parent)
    }

    pub fn seal(&mut self, group: GroupId, recovery_epoch: RecoveryEpoch) {
        self.decide(group, Verdict::GivenUp(recovery_epoch.seal(group)));
    }

    /// Gives a sealed group one successor, on `node` alone. With a `base` the successor goes on from what that
    /// node has. Without, it is empty and sealed itself.
    pub fn replace(
        &mut self,
        parent: GroupId,
        (recovery_epoch, place): (RecoveryEpoch, u128),
        node: NodeId,
        base: Option<LogPosition>,
    ) -> GroupId {
        let start = *self.range(parent).start();
        let group = recovery_epoch.id(2 * place + u128::from(base.is_some()), parent);
        let origin = base.map(|base| Origin { parent, base });
        let given_up =
            if base.is_some() { GroupId::default() } else { recovery_epoch.seal(parent) };
        let successor = Shard { group, start, replicas: vec![node], origin, given_up };
        self.decide(parent, Verdict::Released(vec![successor]));
        if parent.is_root() {
            // This outranks all that a lost root may have decided since the map that survived.
            self.epoch = self.epoch.max(recovery_epoch.first_number());
        }
        group
    }

    /// Cuts a sealed and empty shard into several that are, with one from each of the `starts` inside it.
    /// Their IDs follow from their starts, so nodes that do this apart give none twice. None if they would be too narrow for that.
    pub fn divided(&self, group: GroupId, starts: &[Hash]) -> Option<ClusterMap> {
        let (parent, range) = (self.group(group)?, self.range(group));
        let inside = starts.iter().filter(|it| range.contains(it) && **it != parent.start);
        let starts: Vec<_> = [&parent.start].into_iter().chain(inside).copied().collect();
        if starts.len() == 1 {
            return Some(self.clone());
        }
        // Recoveries take their IDs from the first half.
        let place =
            |start: u128| RESERVED_IDS / 2 + ((start * (RESERVED_IDS / 2 - 1)) >> u64::BITS);
        let ends = starts.iter().map(|it| it.0.into()).chain([u128::from(range.end().0) + 1]);
        ends.map(place).is_sorted_by(|one, next| one < next).then_some(())?;
        let part = |start: &Hash| Shard {
            group: parent.recovery_epoch().id(place(start.0.into()), group),
            start: *start,
            origin: None,
            ..parent.clone()
        };
        let parts: Vec<_> = starts.iter().map(part).collect();
        (parts[0].group > group).then(|| self.with_verdict(group, Verdict::Released(parts)))?
    }

    fn decide(&mut self, group: GroupId, verdict: Verdict) {
        *self = self
            .with_verdict(group, verdict)
            .expect("the map has the group, in an earlier recovery epoch");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::map_of;

    const NOW_MS: u64 = 1_800_000_000_000;

    /// As a recovery of the root and of the first shard leaves it.
    fn recovered(mut map: ClusterMap, node: u16, unix_ms: u64, draw: u32) -> ClusterMap {
        let recovery_epoch = map.recovery_epoch().next(unix_ms, draw).unwrap();
        map.open_recovery_epoch(recovery_epoch);
        for (group, place) in [(map.root.group, 0), (map.shards[0].group, 1)] {
            map.seal(group, recovery_epoch);
            let stand_in = map.replace(group, (recovery_epoch, place), NodeId(node), None);
            map.replace(
                stand_in,
                (recovery_epoch, place),
                NodeId(node),
                Some(salvaged(recovery_epoch)),
            );
        }
        map
    }

    fn salvaged(recovery_epoch: RecoveryEpoch) -> LogPosition {
        LogPosition { term: recovery_epoch.first_number(), index: 9 }
    }

    /// The root moves a shard, after a few elections.
    fn moved(mut map: ClusterMap, place: usize) -> ClusterMap {
        let Shard { group, start, origin, .. } = map.shards[place];
        let base = LogPosition { term: origin.map_or(0, |it| it.base.term) + 3, index: 9 };
        let successor = Shard::new(map.name_successor(group), start, vec![NodeId(2)]);
        let origin = Some(Origin { parent: group, base });
        map.decide(group, Verdict::Released(vec![Shard { origin, ..successor }]));
        map
    }

    #[test]
    fn two_recoveries_that_know_nothing_of_each_other_name_different_groups() {
        for unix_ms in [0, NOW_MS, u64::MAX] {
            let [one, other] = [1, 2].map(|draw| recovered(map_of(3), 3, unix_ms, draw));
            assert_ne!(one.shards[0].group, other.shards[0].group);
            assert_ne!(one.version(), other.version());
        }
    }

    #[test]
    fn a_recovery_outranks_one_of_an_earlier_release_and_one_by_a_clock_that_was_ahead() {
        let mut released = ClusterMap { epoch: 1000 << 32, ..map_of(3) };
        let successor = Shard::new(GroupId(1000 << PLACE_BITS | 3), Hash(0), vec![NodeId(3)]);
        released.decide(GroupId(1), Verdict::Released(vec![successor]));
        for earlier in [released, recovered(map_of(3), 3, u64::MAX, 9)] {
            let later = recovered(earlier.clone(), 2, 0, 1);
            assert!(later.epoch > earlier.epoch + 100_000 && later.epoch < 1 << 53);
            assert_eq!(earlier.merged(&later), later);
        }
    }

    #[test]
    fn ids_are_stored_as_they_were_when_they_had_32_bits() {
        for id in [0, 7, 1 << 20 | 3, 1 << 30 | 5, u32::MAX] {
            let stored = postcard::to_stdvec(&id).unwrap();
            assert_eq!(postcard::to_stdvec(&GroupId(id.into())).unwrap(), stored);
        }
    }

    #[test]
    fn a_move_after_a_recovery_is_not_taken_for_one() {
        let map = recovered(map_of(3), 3, NOW_MS, 1);
        let mut later = map.clone();
        for place in [0, 1, 0, 1] {
            later = moved(later, place);
        }
        assert!(!later.shards.iter().any(|shard| map.missed_recovery_of(shard)));
        assert!(map_of(3).missed_recovery_of(&later.shards[0]));
    }

    #[test]
    fn a_recovery_outranks_all_that_the_old_replicas_do_afterwards() {
        let (mut old, mut new) = (map_of(3), map_of(3));
        let recovery_epoch = new.recovery_epoch().next(NOW_MS, 1).unwrap();
        for group in [GroupId::ROOT, GroupId(1)] {
            new.seal(group, recovery_epoch);
            assert!(new.is_sealed(group) && new.recovery_epoch() == recovery_epoch);
            let successor = new.replace(
                group,
                (recovery_epoch, group.0),
                NodeId(1),
                Some(LogPosition::default()),
            );
            assert!(!new.is_sealed(successor) && successor.is_recovered());
            let later = new.name_successor(successor);
            assert!(later > successor && !later.is_recovered());

            let starts = if group.is_root() { &[0][..] } else { &[0, 1] };
            let half =
                |start: &u64| Shard::new(old.name_successor(group), Hash(*start), vec![NodeId(2)]);
            let verdict = Verdict::Released(starts.iter().map(half).collect());
            old.decide(group, verdict);
            old.epoch += 1000;
        }
        assert_eq!((new.merged(&old), old.merged(&new)), (new.clone(), new));
    }
}
