//! How many appends a leader has on their way to each follower.
//!
//! Raft's window counts appends and not bytes, and the leader's answers to that follower wait behind them all. So one
//! that lacks more than two full appends gets about what it has taken in the last `MEMORY_TICKS`. That bounds the wait
//! on a narrow link, and lets the window grow on any link whose round trip is shorter.

use super::retention::usual_bounds;
use super::{APPEND_BYTES_MAX, APPENDS_IN_FLIGHT_MAX, Replica};
use crate::io::Io;
use crate::raft::log::Length;

const APPEND_BYTES: usize = APPEND_BYTES_MAX as usize;
const APPENDS_IN_FLIGHT_MIN: usize = 2;
const NEAR: Length = Length { entries: usize::MAX, bytes: APPENDS_IN_FLIGHT_MIN * APPEND_BYTES };
const MEMORY_TICKS: usize = 8;

#[derive(Default)]
pub(super) struct Intake {
    /// As last counted.
    matched: u64,
    recent_bytes: usize,
    is_behind: bool,
}

impl Replica {
    /// Runs on each tick.
    pub(super) fn age_intakes(&mut self, io: &Io) {
        let (raft, leads) = (&self.raft.raft, self.leads());
        self.intakes.retain(|id, _| leads && raft.prs().get(*id).is_some());
        self.intakes.values_mut().for_each(|it| it.recent_bytes -= it.recent_bytes / MEMORY_TICKS);
        // More than a usual log would take nearly all that a small node may queue for its peers.
        self.intake_bytes_max = usual_bounds(io).bytes;
        self.size_windows();
    }

    /// So a window grows with each answer, and not only with each tick.
    pub(super) fn count_intake(&mut self, follower: u64) {
        if self.intakes.get(&follower).is_some_and(|it| it.is_behind) {
            self.size_windows();
        }
    }

    /// Also runs before each large proposal.
    pub(super) fn size_windows(&mut self) {
        let followers = self.raft.raft.prs().iter().filter(|_| self.leads());
        for (id, matched) in Vec::from_iter(followers.map(|(id, it)| (*id, it.matched))) {
            let (log, intake) = (self.raft.store(), self.intakes.entry(id).or_default());
            let before = std::mem::replace(&mut intake.matched, matched);
            let taken = if before == 0 { 0 } else { log.bytes_between(before, matched) };
            intake.recent_bytes = (intake.recent_bytes + taken).min(self.intake_bytes_max);
            intake.is_behind = !log.leads_on(matched, NEAR);
            let appends =
                if intake.is_behind { intake.recent_bytes / APPEND_BYTES } else { usize::MAX };
            let appends = appends.clamp(APPENDS_IN_FLIGHT_MIN, APPENDS_IN_FLIGHT_MAX);
            self.raft.raft.adjust_max_inflight_msgs(id, appends);
        }
    }
}
