//! What a recovery does to the map.
//!
//! Each recovery begins an *era*, whose group IDs are above any that a cut-off part of the cluster
//! could come to. So its groups win every merge. The first IDs of an era are the recovery's own, and the
//! last of those is its *seal*: a group that has given that up does nothing any more.

use std::fmt;

use super::{ClusterMap, GroupId, NodeId, Origin, Shard, Verdict};
use crate::disk::LogPosition;

const ERA_BITS: u32 = 20;
const ERAS_MAX: u32 = GroupId::ROOT_HEIR_BIT >> ERA_BITS;
/// Two for each group that one recovery can replace, and the seal.
const RESERVED_IDS: u32 = 1 << 15;
/// Outranks all that a lost root may have decided since the map that survived.
const EPOCHS_SKIPPED: u64 = 1 << 32;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Era(u32);

impl fmt::Display for Era {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Era {
    /// Above any term of an earlier era, as a heir's terms must be above its parent's.
    pub(crate) fn first_term(self) -> u64 {
        u64::from(self.0) << 32
    }

    fn id(self, place: u32, like: GroupId) -> GroupId {
        assert!(place < RESERVED_IDS, "a cluster has fewer groups");
        GroupId(self.0 << ERA_BITS | place).like(like)
    }

    fn seal(self, group: GroupId) -> GroupId {
        self.id(RESERVED_IDS - 1, group)
    }
}

impl GroupId {
    fn number(self) -> u32 {
        self.0 & !GroupId::ROOT_HEIR_BIT
    }

    fn like(self, other: GroupId) -> GroupId {
        GroupId(self.0 | if other.is_root() { GroupId::ROOT_HEIR_BIT } else { 0 })
    }

    fn era(self) -> Era {
        Era(self.number() >> ERA_BITS)
    }

    /// Whether a recovery named it.
    fn is_recovered(self) -> bool {
        self.era() > Era(0) && self.number() % (1 << ERA_BITS) < RESERVED_IDS
    }
}

impl Shard {
    pub fn era(&self) -> Era {
        self.group.era().max(self.given_up.era())
    }
}

impl ClusterMap {
    pub fn era(&self) -> Era {
        self.all().map(Shard::era).max().expect("there is a root")
    }

    pub fn is_sealed(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|shard| shard.given_up.is_recovered())
    }

    /// None once all are used.
    pub(crate) fn next_era(&self) -> Option<Era> {
        Some(Era(self.era().max(GroupId(self.groups_named).era()).0 + 1))
            .filter(|it| it.0 < ERAS_MAX)
    }

    /// The era of a recovery that the root has yet to act on.
    pub(crate) fn unopened_era(&self) -> Option<Era> {
        Some(self.era()).filter(|era| *era > GroupId(self.groups_named).era())
    }

    /// The root's names go on after the latest recovery's own.
    pub(crate) fn open_era(&mut self) {
        if let Some(era) = self.unopened_era() {
            self.groups_named = era.seal(GroupId(1)).0;
        }
    }

    /// An ID for a heir of `parent`.
    pub(crate) fn name_heir(&mut self, parent: GroupId) -> GroupId {
        self.open_era();
        let mut next = GroupId(self.groups_named + 1);
        if next.is_recovered() {
            next = GroupId(next.era().seal(next).0 + 1);
        }
        self.groups_named = next.0;
        next.like(parent)
    }

    pub(crate) fn seal(&mut self, group: GroupId, era: Era) {
        self.decide(group, Verdict::GivenUp(era.seal(group)));
        self.epoch += if group.is_root() { EPOCHS_SKIPPED } else { 0 };
    }

    /// Gives a sealed group one heir, on `node` alone. With a `base` the heir goes on from what that
    /// node has. Without, it is empty and sealed itself.
    pub(crate) fn replace(
        &mut self,
        parent: GroupId,
        (era, place): (Era, u32),
        node: NodeId,
        base: Option<LogPosition>,
    ) -> GroupId {
        let start = *self.range(parent).start();
        let group = era.id(2 * place + u32::from(base.is_some()), parent);
        let origin = base.map(|base| Origin { parent, base });
        let given_up = if base.is_some() { GroupId::default() } else { era.seal(parent) };
        let heir = Shard { group, start, replicas: vec![node], origin, given_up };
        self.decide(parent, Verdict::Released(vec![heir]));
        group
    }

    fn decide(&mut self, group: GroupId, verdict: Verdict) {
        *self =
            self.with_verdict(group, verdict).expect("the map has the group, in an earlier era");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{Hash, map_of};

    #[test]
    fn known_issue_two_recoveries_that_know_nothing_of_each_other_name_the_same_groups() {
        let heir_on = |node| {
            let mut map = map_of(3);
            let era = map.next_era().unwrap();
            map.seal(GroupId(1), era);
            map.replace(GroupId(1), (era, 1), NodeId(node), Some(LogPosition::default()))
        };
        let (first, second) = (heir_on(3), heir_on(2));
        torpor_check::expect_failure("their logs are taken for one", || assert_ne!(first, second));
    }

    #[test]
    fn a_recovery_outranks_all_that_the_old_replicas_do_afterwards() {
        let (mut old, mut new) = (map_of(3), map_of(3));
        let era = new.next_era().unwrap();
        assert_eq!(new.unopened_era(), None);
        for group in [GroupId::ROOT, GroupId(1)] {
            new.seal(group, era);
            assert!(new.is_sealed(group) && new.era() == era);
            let heir = new.replace(group, (era, group.0), NodeId(1), Some(LogPosition::default()));
            assert!(!new.is_sealed(heir) && heir.is_recovered());
            assert_eq!(new.unopened_era(), group.is_root().then_some(era));
            let later = new.name_heir(heir);
            assert!(later > heir && !later.is_recovered() && new.unopened_era().is_none());

            let starts = if group.is_root() { &[0][..] } else { &[0, 1] };
            let half =
                |start: &u64| Shard::new(old.name_heir(group), Hash(*start), vec![NodeId(2)]);
            let verdict = Verdict::Released(starts.iter().map(half).collect());
            old.decide(group, verdict);
            old.epoch += 1000;
        }
        assert_eq!((new.merged(&old), old.merged(&new)), (new.clone(), new));
    }
}
