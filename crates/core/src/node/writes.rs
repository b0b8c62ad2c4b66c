//! A node's writes: one at a time on each [`Track`], for all its groups together. And its journal of usage.

use torpor_state::disk::{Track, Write, Written};
use torpor_state::map::GroupId;

use super::Node;
use crate::event::Effect;
use crate::tenancy::UsageSteps;

/// A disk that takes this long over one write is treated as stuck.
const WRITE_TICKS_MAX: u32 = 50;

#[derive(Default)]
pub(super) struct Writes {
    /// For how many ticks the write on each track has run, if there is one.
    ticks: [Option<u32>; Track::ALL.len()],
    /// The groups that the write in flight hands over. Nothing may be written to them after it.
    ending: Vec<GroupId>,
    /// The [`Written::order`] of the latest write that was heard of.
    latest: u64,
}

impl Writes {
    /// Whether any write has run for so long that this node is in no state to copy a group.
    pub fn hangs(&self) -> bool {
        self.ticks.iter().any(|ticks| *ticks >= Some(WRITE_TICKS_MAX))
    }

    /// Returns whether the disk is stuck. A split that was not copied ahead may rightly take longer.
    pub fn tick(&mut self) -> bool {
        self.ticks.iter_mut().flatten().for_each(|ticks| *ticks = ticks.saturating_add(1));
        [Track::Log, Track::Apply]
            .iter()
            .any(|it| self.ticks[*it as usize] >= Some(WRITE_TICKS_MAX))
    }
}

impl Node {
    /// After each poll, and before its effects: what the driver must add to its journal of usage.
    pub fn take_usage(&mut self) -> Option<UsageSteps> {
        self.io.accounts.meter.take_journal()
    }

    /// Before the first event: takes the whole journal of the last process, and never an earlier one.
    pub fn resume_usage(&mut self, journal: &[u8]) {
        self.io.accounts.meter.resume(journal, self.io.now);
    }

    pub(super) fn start_writes(&mut self) {
        for track in Track::ALL {
            if self.writes.ticks[track as usize].is_none() {
                self.start_write(track);
            }
        }
    }

    fn start_write(&mut self, track: Track) {
        let mut write = match track {
            Track::Map => self.write_of_map(),
            Track::Log => Write::default(),
            Track::Apply => self.repair.start_write(),
        };
        self.writes.ending.extend(write.handovers.iter().map(|handover| handover.parent));
        let started = self.groups.start_write(track, |id, group| {
            let is_open = !self.writes.ending.contains(&id);
            is_open.then(|| group.replica.start_write(track, &self.io))?
        });
        write.groups.extend(started);
        if write != Write::default() {
            assert_eq!(write.track(), track, "a write shows its track");
            self.writes.ticks[track as usize] = Some(0);
            if track == Track::Log {
                self.health.syncs.begin(self.io.now);
            }
            self.io.effects.push(Effect::Write(write));
        }
    }

    pub(super) fn written(&mut self, mut written: Written) {
        self.writes.ticks[written.track as usize].take().expect("a write was in flight");
        let awaited = self.repair.awaited();
        if written.track == Track::Log {
            self.health.syncs.end(self.io.now);
        }
        if written.track == Track::Apply {
            self.repair.written();
        }
        if written.order >= self.writes.latest {
            (self.writes.latest, self.repair.wanted_count) = (written.order, written.wanted_count);
            self.stirred |= written.copied != self.reshape.copied;
            self.reshape.copied = std::mem::take(&mut written.copied);
        }
        self.stirred |= written.track == Track::Map || awaited != self.repair.awaited();
        for group in self.groups.end_write(written.track) {
            group.written(&mut written, &mut self.resolver, &mut self.leases, &mut self.io);
        }
        if written.track == Track::Map {
            self.writes.ending.clear();
            self.map_written();
        }
    }
}
