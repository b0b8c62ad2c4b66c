//! Who is or was a member. That never goes back, not even when a recovery goes on from an old map.
//!
//! A recovery's map outranks the lost root's last decisions, but may lack members that were admitted or
//! removed in them. So merging keeps every member and removal that either map has, and a recovery skips
//! the numbers that the lost root may have given. An order to drain or remove a member is never taken
//! back either, so merging keeps it too. Often only that member knows of it.

use std::collections::BTreeSet;

use torpor_model::api::Membership;

use super::{ClusterMap, Member, NodeId, Seat};

/// More members than a root admits while one node is away.
const NUMBERS_SKIPPED: u16 = 256;

impl ClusterMap {
    /// The members, and then the removed ones.
    pub fn ever_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().chain(&self.removed)
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.removed.iter().any(|member| member.id == node)
    }

    /// No number up to this is given again.
    pub fn last_node(&self) -> NodeId {
        self.ever_members().map(|member| member.id).max().expect("a cluster has a member")
    }

    /// None for a node that was removed, or that this map has yet to hear of. A group can have either
    /// among its replicas, as its own log tells of them.
    pub(crate) fn membership(&self, node: NodeId) -> Option<Membership> {
        self.seats.get(&node).map(|seat| seat.membership)
    }

    /// Each member that ever was, with how far it has come on its way out. That only rises.
    pub(crate) fn roster(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let seated = self.seats.iter().map(|(node, seat)| match seat.membership {
            Membership::Joining | Membership::Active | Membership::Dead => (*node, 1),
            Membership::Draining => (*node, 2),
            Membership::Leaving => (*node, 3),
        });
        seated.chain(self.removed.iter().map(|member| (member.id, 4)))
    }

    pub(crate) fn roster_progress(&self) -> u64 {
        self.roster().map(|(_, stage)| stage).sum()
    }

    /// The skipped numbers end with a member that never was, and counts as removed.
    pub(crate) fn skip_numbers(&mut self) {
        let Some(id) = self.last_node().0.checked_add(NUMBERS_SKIPPED) else { return };
        let name = format!("skipped-to-{id}").parse().expect("it is a name");
        self.removed.push(Member {
            id: NodeId(id),
            name,
            zone: String::new(),
            peer: String::new(),
        });
    }

    /// Takes over the members and removals that only `other` has. Such a member is dead until the root
    /// hears it. If its name has been given again under a higher number, it is removed.
    pub(crate) fn add_roster(&mut self, other: &ClusterMap) {
        let known: BTreeSet<_> = self.ever_members().map(|member| member.id).collect();
        let strangers = other.ever_members().filter(|member| !known.contains(&member.id));
        let mut leaving = other.removed.clone();
        for stranger in strangers {
            let namesakes = self.ever_members().filter(|member| member.name == stranger.name);
            let earlier = |it: &Member| if it.id < stranger.id { it } else { stranger }.clone();
            leaving.extend(namesakes.map(earlier));
            let place = self.members.partition_point(|member| member.id < stranger.id);
            self.members.insert(place, stranger.clone());
            self.seats.insert(stranger.id, Seat { membership: Membership::Dead, pool: 0 });
        }
        for (node, theirs) in
            other.seats.iter().filter(|it| it.1.membership >= Membership::Draining)
        {
            if self.member(*node) == other.member(*node) {
                let own = &mut self.seats.get_mut(node).expect("it is a member").membership;
                *own = theirs.membership.max(*own);
            }
        }
        leaving.retain(|member| self.member(member.id) == Some(member));
        self.remove(|node| leaving.iter().any(|member| member.id == node));
    }

    pub(crate) fn remove(&mut self, leaves: impl Fn(NodeId) -> bool) {
        self.removed.extend(self.members.extract_if(.., |member| leaves(member.id)));
        self.seats.retain(|node, _| !leaves(*node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{GroupId, map_of};

    fn admit(map: &mut ClusterMap, name: &str) -> NodeId {
        let id = NodeId(map.last_node().0 + 1);
        let (name, zone, peer) = (name.parse().unwrap(), String::new(), String::new());
        map.members.push(Member { id, name, zone, peer });
        map.seats.insert(id, Seat { membership: Membership::Active, pool: 0 });
        map.epoch += 1;
        id
    }

    fn recovered() -> ClusterMap {
        let mut map = map_of(3);
        map.seal(GroupId::ROOT, map.next_era().unwrap());
        map.skip_numbers();
        map
    }

    fn names(map: &ClusterMap) -> Vec<&str> {
        assert!(map.seats.keys().eq(map.members.iter().map(|member| &member.id)));
        map.members.iter().map(|member| member.name.as_str()).collect()
    }

    #[test]
    fn a_recovery_takes_back_no_member_number_or_removal() {
        let (mut lost, mut new) = (map_of(3), recovered());
        let (forgotten, gone) = (admit(&mut lost, "n4"), admit(&mut lost, "n5"));
        lost.remove(|node| [NodeId(1), gone].contains(&node));
        assert!(admit(&mut new, "n6") > gone);

        let both = new.merged(&lost);
        assert_eq!(both, lost.merged(&new));
        assert_eq!(names(&both), ["n2", "n3", "n4", "n6"]);
        assert_eq!(both.membership(forgotten), Some(Membership::Dead));
        assert!(both.is_removed(NodeId(1)) && both.is_removed(gone));
        assert!(both.version() > new.version());
        assert_eq!((both.merged(&lost), both.merged(&new)), (both.clone(), both));
    }

    #[test]
    fn known_issue_an_old_removal_hits_the_node_that_a_recovery_went_on_from() {
        let (mut lost, mut new) = (map_of(3), map_of(3));
        lost.remove(|node| node == NodeId(3));
        let era = new.next_era().unwrap();
        new.seal(GroupId::ROOT, era);
        new.replace(GroupId::ROOT, (era, 0), NodeId(3), Some(crate::disk::LogPosition::default()));
        let both = new.merged(&lost);
        torpor_check::expect_failure("the only replica is shut out", || {
            assert!(!both.is_removed(NodeId(3)));
        });
    }

    #[test]
    fn a_member_that_knew_it_was_leaving_still_is_after_a_recovery() {
        let (mut own, new) = (map_of(3), recovered());
        own.seats.get_mut(&NodeId(2)).unwrap().membership = Membership::Leaving;
        let both = own.merged(&new);
        assert_eq!(both.membership(NodeId(2)), Some(Membership::Leaving));
        assert!(both.version() > new.version() && new.merged(&both) == both);
    }

    #[test]
    fn a_forgotten_member_whose_name_was_given_again_is_removed() {
        let (mut lost, mut new) = (map_of(3), recovered());
        let (forgotten, namesake) = (admit(&mut lost, "n4"), admit(&mut new, "n4"));
        let both = new.merged(&lost);
        assert_eq!(names(&both), ["n1", "n2", "n3", "n4"]);
        assert!(both.is_removed(forgotten) && both.member(namesake).is_some());
    }

    #[test]
    fn a_number_that_was_given_twice_stays_with_the_later_member() {
        let (mut lost, mut new) = (map_of(3), ClusterMap { epoch: 9, ..map_of(3) });
        let number = admit(&mut lost, "n4");
        lost.remove(|node| node == number);
        assert_eq!(admit(&mut new, "n5"), number);
        assert_eq!(lost.merged(&new), new);
    }
}
