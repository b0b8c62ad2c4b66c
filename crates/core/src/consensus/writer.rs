//! What a replica has yet to write, and the messages that must wait for it.
//!
//! While one write is on its way to the disk, the next grows. A message that vouches for an entry or
//! a vote leaves only once every write before it that needs a sync is done.

use raft::eraftpb::Message;

use crate::disk::{GroupWrite, LogEntry, LogPosition};

/// Beyond it, messages are dropped, which Raft takes for loss.
const HELD_MESSAGES_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Writer {
    pub next: GroupWrite,
    held: Held,
    in_flight: Option<InFlight>,
}

#[derive(Default)]
pub(super) struct Held {
    /// The number of Raft's latest `Ready` that is covered.
    pub ready: Option<u64>,
    pub messages: Vec<Message>,
}

pub(super) struct InFlight {
    must_sync: bool,
    whole: bool,
    pub held: Held,
    pub staged: bool,
    pub install: Option<LogPosition>,
    pub apply: Vec<LogPosition>,
}

impl Writer {
    pub fn append(&mut self, entries: Vec<LogEntry>) {
        if let Some(first) = entries.first() {
            let earlier = |entry: &LogEntry| entry.position.index < first.position.index;
            self.next.append.truncate(self.next.append.partition_point(earlier));
            self.next.append.extend(entries);
        }
    }

    /// A snapshot outdates all that was to be done to the log and the state.
    pub fn install(&mut self, position: LogPosition) {
        self.next.append.clear();
        self.next.apply.clear();
        (self.next.compact, self.next.install) = (None, Some(position));
    }

    pub fn is_installing(&self) -> bool {
        self.next.install.is_some()
            || self.in_flight.as_ref().is_some_and(|write| write.install.is_some())
    }

    /// Whether the disk has yet to learn that it is no longer lost.
    pub fn is_marking_whole(&self) -> bool {
        self.next.whole || self.in_flight.as_ref().is_some_and(|write| write.whole)
    }

    pub fn is_idle(&self) -> bool {
        self.next == GroupWrite::default() && self.in_flight.is_none()
    }

    pub fn is_synced(&self) -> bool {
        !self.next.must_sync() && self.in_flight.as_ref().is_none_or(|write| !write.must_sync)
    }

    pub fn hold(&mut self, ready: u64, messages: Vec<Message>) {
        self.held.ready = Some(ready);
        self.held.messages.extend(messages);
        self.held.messages.truncate(HELD_MESSAGES_MAX);
    }

    /// What is held, if no sync stands before it.
    pub fn release(&mut self) -> Option<Held> {
        self.is_synced().then(|| self.release_unsynced())
    }

    pub fn release_unsynced(&mut self) -> Held {
        std::mem::take(&mut self.held)
    }

    pub fn start(&mut self) -> Option<GroupWrite> {
        assert!(self.in_flight.is_none(), "one write at a time");
        if self.next == GroupWrite::default() {
            return None;
        }
        let write = std::mem::take(&mut self.next);
        self.in_flight = Some(InFlight {
            must_sync: write.must_sync(),
            whole: write.whole,
            held: std::mem::take(&mut self.held),
            staged: write.stage.is_some(),
            install: write.install,
            apply: write.apply.iter().map(|entry| entry.position).collect(),
        });
        Some(write)
    }

    pub fn finish(&mut self) -> Option<InFlight> {
        self.in_flight.take()
    }
}
