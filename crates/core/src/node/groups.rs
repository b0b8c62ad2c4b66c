//! A node's groups, and which of them have work.
//!
//! Whoever borrows a group to change it thereby has it polled, and then offered the next write of each
//! track. So a commit in one group costs the others nothing. What a group reads outside itself is the
//! node's to watch: it touches all groups when that may have changed, and at each tick. A leader whose
//! RPCs wait, as for room that another group's commit frees, is polled in every turn.

use std::collections::BTreeMap;
use std::ops::Deref;

use torpor_model::Instant;
use torpor_state::disk::{GroupWrite, Track};
use torpor_state::map::GroupId;

use crate::shard::group::Group;

#[derive(Default)]
pub(super) struct Groups {
    groups: BTreeMap<GroupId, Group>,
    /// One for each group. They lie apart, so that looking for work reads no group.
    work: BTreeMap<GroupId, Work>,
    is_any_touched: bool,
    next_due: Instant,
}

#[derive(Default)]
struct Work {
    is_touched: bool,
    /// For each track: it has been polled since it last had nothing to write.
    may_write: [bool; Track::ALL.len()],
    /// For each track: it has a part in the write in flight.
    is_writing: [bool; Track::ALL.len()],
    due: Instant,
    standing: Standing,
}

/// What peers must hear of at once when it changes.
#[derive(Default, PartialEq)]
pub(super) struct Standing {
    pub leads: Option<u64>,
    pub serves: bool,
    pub is_ready: bool,
}

impl Deref for Groups {
    type Target = BTreeMap<GroupId, Group>;

    fn deref(&self) -> &Self::Target {
        &self.groups
    }
}

impl Groups {
    pub fn insert(&mut self, id: GroupId, group: Group) {
        self.groups.insert(id, group);
        self.work.entry(id).or_default();
        self.touch_all();
    }

    pub fn remove(&mut self, id: &GroupId) -> Option<Group> {
        self.work.remove(id);
        self.groups.remove(id)
    }

    pub fn get_mut(&mut self, id: &GroupId) -> Option<&mut Group> {
        self.work.get_mut(id)?.is_touched = true;
        self.is_any_touched = true;
        self.groups.get_mut(id)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&GroupId, &mut Group)> {
        self.touch_all();
        self.groups.iter_mut()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Group> {
        self.iter_mut().map(|(_, group)| group)
    }

    pub fn touch_all(&mut self) {
        self.work.values_mut().for_each(|work| work.is_touched = true);
        self.is_any_touched = true;
    }

    pub fn touch_due(&mut self, now: Instant) {
        if self.next_due <= now {
            self.work.values_mut().for_each(|work| work.is_touched |= work.due <= now);
            self.is_any_touched = true;
        }
    }

    pub fn is_any_touched(&self) -> bool {
        self.is_any_touched
    }

    /// As of the last poll.
    pub fn next_due(&self) -> Instant {
        self.next_due
    }

    /// Polls those that were touched, and says whether the standing of any has changed.
    pub fn poll(&mut self, mut poll: impl FnMut(GroupId, &mut Group) -> Standing) -> bool {
        let mut has_changed = false;
        (self.is_any_touched, self.next_due) = (false, Instant::NEVER);
        for ((id, group), work) in self.groups.iter_mut().zip(self.work.values_mut()) {
            if std::mem::take(&mut work.is_touched) {
                let standing = poll(*id, group);
                has_changed |= standing != work.standing;
                (work.standing, work.due) = (standing, group.next_due());
                work.may_write.fill(true);
                work.is_touched = group.leader.as_ref().is_some_and(|it| it.has_waiting_rpcs());
                self.is_any_touched |= work.is_touched;
            }
            self.next_due = self.next_due.min(work.due);
        }
        has_changed
    }

    /// For a track that has no write in flight. `start` must not make its group due sooner.
    pub fn start_write(
        &mut self,
        track: Track,
        mut start: impl FnMut(GroupId, &mut Group) -> Option<GroupWrite>,
    ) -> impl Iterator<Item = (GroupId, GroupWrite)> {
        let all = self.groups.iter_mut().zip(self.work.values_mut());
        all.filter_map(move |((id, group), work)| {
            let write = std::mem::take(&mut work.may_write[track as usize])
                .then(|| start(*id, group))??;
            work.is_writing[track as usize] = true;
            Some((*id, write))
        })
    }

    /// Those that had a part in the write that has ended.
    pub fn end_write(&mut self, track: Track) -> impl Iterator<Item = &mut Group> {
        self.is_any_touched = true;
        self.groups.values_mut().zip(self.work.values_mut()).filter_map(move |(group, work)| {
            let was_writing = std::mem::take(&mut work.is_writing[track as usize]);
            work.is_touched |= was_writing;
            was_writing.then_some(group)
        })
    }
}
