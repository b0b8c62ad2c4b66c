//! The tail of a group's log, in memory, so that Raft never waits for a disk to read it.
//!
//! It holds what the disk will hold once all issued writes are done.

use std::collections::VecDeque;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use torpor_state::disk::{LogEntry, LogPosition, RecoveredGroup};
use torpor_state::map::NodeId;

use crate::wire::conf_state;
use crate::wire::raft::{entry_to_raft, snapshot_at};

pub(super) struct Log {
    node: NodeId,
    voters: Vec<NodeId>,
    at_start: HardState,
    compacted: LogPosition,
    entries: VecDeque<LogEntry>,
    bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Length {
    pub entries: usize,
    pub bytes: usize,
}

impl Length {
    pub fn part(self, parts: usize, of: usize) -> Length {
        Length { entries: self.entries * parts / of, bytes: self.bytes * parts / of }
    }
}

impl Log {
    pub fn new(node: NodeId, voters: &[NodeId], recovered: &RecoveredGroup) -> Log {
        let at_start = HardState {
            term: recovered.vote.term,
            vote: recovered.vote.candidate.map_or(raft::INVALID_ID, |node| node.0.into()),
            commit: recovered.applied.index,
            ..HardState::default()
        };
        let (voters, compacted) = (voters.to_vec(), recovered.compacted);
        let mut log = Log { node, voters, at_start, compacted, entries: VecDeque::new(), bytes: 0 };
        log.append(&recovered.log);
        log
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Of the entries that it has after the first index, up to the second.
    pub fn bytes_between(&self, after: u64, last: u64) -> usize {
        let count = |index: u64| {
            (index.clamp(self.compacted.index, self.last()) - self.compacted.index) as usize
        };
        self.entries.range(count(after.min(last))..count(last)).map(|entry| entry.data.len()).sum()
    }

    fn last(&self) -> u64 {
        self.compacted.index + self.entries.len() as u64
    }

    fn offset(&self, index: u64) -> usize {
        (index - self.compacted.index - 1) as usize
    }

    /// Returns whether entries were replaced.
    pub fn append(&mut self, entries: &[LogEntry]) -> bool {
        let Some(first) = entries.first() else { return false };
        let kept = self.offset(first.position.index);
        assert!(kept <= self.entries.len(), "a log has no gap");
        let replaces = kept < self.entries.len();
        self.bytes -= self.entries.drain(kept..).map(|entry| entry.data.len()).sum::<usize>();
        self.bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
        replaces
    }

    pub fn reset(&mut self, compacted: LogPosition) {
        self.entries.clear();
        (self.compacted, self.bytes) = (compacted, 0);
    }

    fn fits(&self, most: Length) -> bool {
        self.entries.len() <= most.entries && self.bytes <= most.bytes
    }

    /// Whether it has all entries after `index`, and they are no more than `most`.
    pub fn leads_on(&self, index: u64, most: Length) -> bool {
        let count = self.last().saturating_sub(index) as usize;
        let bytes = self.entries.iter().rev().take(count).map(|entry| entry.data.len());
        index >= self.compacted.index && count <= most.entries && bytes.sum::<usize>() <= most.bytes
    }

    /// Once over a bound, drops entries up to `last`, down to half of it. Returns the last one dropped.
    pub fn compact(&mut self, last: u64, most: Length) -> Option<LogPosition> {
        if self.fits(most) {
            return None;
        }
        let mut dropped = None;
        while !self.fits(most.part(1, 2))
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.position.index <= last)
        {
            self.bytes -= entry.data.len();
            self.compacted = entry.position;
            dropped = Some(entry.position);
        }
        dropped
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.at_start.clone(), conf_state(&self.voters, self.node)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.compacted.index {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = bytes_max.into().unwrap_or(u64::MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in self.entries.range(self.offset(low)..self.offset(high)) {
            bytes += entry.data.len() as u64;
            if bytes > bytes_max && !entries.is_empty() {
                break;
            }
            entries.push(entry_to_raft(entry));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.compacted.index => Err(StorageError::Compacted.into()),
            _ if index == self.compacted.index => Ok(self.compacted.term),
            _ if index > self.last() => Err(StorageError::Unavailable.into()),
            _ => Ok(self.entries[self.offset(index)].position.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Only an offer. What the follower then pulls is at least this new.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(snapshot_at(self.compacted, &self.voters, self.node))
    }
}
