//! How much log a replica keeps: the usual bounds, and beyond them only what a follower still needs.
//!
//! Any replica may be the next leader, so a leader's heartbeats say what its live followers need.

use raft::ProgressState;
use raft::eraftpb::Message;
use torpor_state::disk::{Changes, GroupWrite};
use torpor_state::map::NodeId;

use super::Replica;
use crate::io::Io;
use crate::raft::log::Length;
use crate::raft::node_of;

/// While a follower pulls a snapshot, the log that must follow it may grow this many times longer.
const SNAPSHOT_STRETCH: Length = Length { entries: 64, bytes: 8 };
/// The same while a follower is away or behind, and the log would still spare it a snapshot. A restart
/// reads the whole log, so this is less.
const ABSENCE_STRETCH: Length = Length { entries: 16, bytes: 4 };
/// Of entries that every voter has, a log keeps no more than this. They serve
/// only a disk that is put back a little in time, and are most of the memory of a node with little to do.
const COMMON_ENTRIES_MAX: usize = 1024;

/// The usual bounds, times `stretch`.
fn bounds(stretch: Length, io: &Io) -> Length {
    let bytes = io.config.bounds.log_bytes.min(io.disk.log_bytes_max());
    Length { entries: io.config.bounds.log_entries * stretch.entries, bytes: bytes * stretch.bytes }
}

pub(super) fn usual_bounds(io: &Io) -> Length {
    bounds(Length { entries: 1, bytes: 1 }, io)
}

impl Replica {
    /// A node follows many groups, so those logs together get only as much more as one that it leads.
    pub fn share_stretch<'a>(replicas: impl Iterator<Item = &'a mut Replica>, io: &Io) {
        let (usual, mut left) = (usual_bounds(io).bytes, bounds(ABSENCE_STRETCH, io).bytes);
        for replica in replicas.filter(|replica| !replica.leads()) {
            let rest = left.checked_sub(replica.raft.store().bytes().saturating_sub(usual));
            (replica.may_stretch, left) = (rest.is_some(), rest.unwrap_or(left));
        }
    }

    pub(super) fn start_applying(&mut self, io: &Io) -> Option<GroupWrite> {
        let stretch = if self.offers.is_empty() { ABSENCE_STRETCH } else { SNAPSHOT_STRETCH };
        let first = self.raft.raft.raft_log.first_index();
        let pulled = self.offers.covered().filter(|covered| covered + 1 >= first);
        let followed = match self.leads() {
            true => self.held_by_all(|_| true),
            false if self.may_stretch => self.held_by_live,
            false => u64::MAX,
        };
        let applied = self.applied.index;
        let unneeded = pulled.fold(applied.min(followed), u64::min);
        let unsent =
            self.raft.raft.prs().iter().map(|(_, it)| it.next_idx).filter(|it| *it >= first);
        let sent = unsent.filter(|_| self.leads()).fold(applied, |sent, next| sent.min(next - 1));
        // A leader says nothing about a follower that is away.
        let is_linked = |(id, _): (&u64, _)| io.peers.is_linked(node_of(*id), io.now);
        let mut most = usual_bounds(io);
        if followed != u64::MAX && self.raft.raft.prs().iter().all(is_linked) {
            most.entries = most.entries.min(COMMON_ENTRIES_MAX);
        }
        let log = self.raft.mut_store();
        self.writer.start_applying(|| {
            let usual = log.compact(unneeded, most);
            // What is on its way to a follower is missed least.
            let spared = log.compact(sent, bounds(stretch, io));
            log.compact(applied, bounds(stretch, io)).or(spared).or(usual)
        })
    }

    /// The last entry that all have, of the followers that count and that this log can still serve.
    fn held_by_all(&self, counts: impl Fn(NodeId) -> bool) -> u64 {
        let (raft, first) = (&self.raft.raft, self.raft.raft.raft_log.first_index());
        let served =
            raft.prs().iter().filter(|(id, it)| it.next_idx >= first && counts(node_of(**id)));
        served.map(|(_, it)| it.matched).min().unwrap_or(u64::MAX)
    }

    pub(super) fn held_by_linked(&self, io: &Io) -> u64 {
        self.held_by_all(|node| io.peers.is_linked(node, io.now))
    }

    pub(super) fn hear_heartbeat(&mut self, heartbeat: &Message) {
        if heartbeat.term >= self.term() {
            self.held_by_live = heartbeat.reject_hint;
        }
    }

    /// A follower that has installed its snapshot keeps the longer log until it has nearly caught up.
    pub(super) fn prolong_offer(&mut self, follower: NodeId, matched: u64, io: &Io) {
        if self.offers.has(follower)
            && !self.raft.store().leads_on(matched, usual_bounds(io).part(1, 2))
        {
            self.offers.prolong(follower, matched);
        }
    }

    /// How many bytes of large entries a leader may propose now. A rebuild that they outran would never end,
    /// and leave the shard a copy short. So they slow down for a follower that is heard and is being rebuilt.
    pub fn allowance(&self, io: &Io) -> usize {
        let (raft, stretched) = (&self.raft.raft, bounds(SNAPSHOT_STRETCH, io).bytes);
        let allowances = self.offers.allowances(stretched / 8).filter_map(|(follower, in_pass)| {
            let progress = raft.prs().get(follower.0.into());
            let progress = progress.filter(|_| io.peers.is_linked(follower, io.now))?;
            let lacking = || raft.store().bytes_between(progress.matched, u64::MAX);
            Some(match progress.state {
                ProgressState::Replicate => (stretched / 2).saturating_sub(lacking()),
                ProgressState::Snapshot | ProgressState::Probe => in_pass,
            })
        });
        allowances.min().unwrap_or(usize::MAX)
    }

    /// Whether these end a pass, and the log after them is gone or may be before the follower has it.
    pub(super) fn is_outrun(&self, changes: &Changes, io: &Io) -> bool {
        let mut safe = bounds(SNAPSHOT_STRETCH, io).part(1, 2);
        // Nearly as much may be written while this piece is on its way, and more if it shares its link.
        safe.bytes = safe.bytes.saturating_sub(torpor_state::size_of(&changes.rows));
        let index = changes.position.index;
        // Another pass would find the same state.
        let has_moved_on = self.applied.index > index;
        // Another leader has kept its log only since its own offer.
        let is_kept = self.leads() || changes.position.term >= self.applied.term;
        changes.next.is_none()
            && has_moved_on
            && !(is_kept && self.raft.store().leads_on(index, safe))
    }
}
