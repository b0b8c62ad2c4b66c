//! What a leap of the node's clock does to its protocols, and what its driver sees of it.
//!
//! A leap ends the leases and deadlines that this node holds, as it should. But a wait for another
//! node's lease may have begun after the pause, and must not end with them. So every such wait is
//! postponed here, which keeps it on the machine's clock. The driver only ever sees that clock.

use std::time::Duration;

use torpor_model::{Instant, MachineTime};
use torpor_state::planted::Bug;

use super::Node;
use crate::call::retry_result;
use crate::event::Effect;
use crate::io::Waiter;
use crate::telemetry::note::Note;

impl Node {
    /// What the node's clock reads when its machine's reads `time`.
    pub fn clock(&self, time: Instant) -> Instant {
        self.io.peers.clock.reading_at(MachineTime(time))
    }

    /// Tells what the wall clock reads at `now`. Read it after events were received, and tell it before them.
    pub fn note_wall_clock(&mut self, now: Instant, unix: Duration) {
        self.io.fresh_clock.set(unix, MachineTime(now));
    }

    pub(super) fn leap(&mut self, by: Duration) {
        let io = &mut self.io;
        io.now = io.now + by;
        io.note(Note::ClockLeapt, None);
        io.wall_clocks.postpone(by);
        self.stirred = true;
        if !io.planted(Bug::LeapEndsWaits) {
            self.groups.values_mut().for_each(|group| group.postpone(by));
            self.leases.sublessor.outwait_all(io.now);
            self.entry.postpone(by);
            self.cells.postpone(by);
            self.host_calls.postpone(by);
            self.control.postpone(by);
            self.names.retirements.postpone(by);
        }
    }

    /// The clock may have been behind, if it has leapt, or if a stranger has checked it after a long silence.
    pub(super) fn act_on_doubt(&mut self) {
        let Some(since) = self.io.peers.clock.take_doubt() else { return };
        self.early_renewals.clear();
        let leaders = self.groups.values_mut().filter_map(|group| group.leader.as_mut());
        leaders.for_each(|leader| leader.put_reads_behind_writes(&mut self.io));
        // A name lease outlasts that silence, and a driver has copies of it.
        let now = self.io.on_machine(self.io.now);
        if !self.io.planted(Bug::NamePastLeap) {
            self.names.leases.end_all(now);
        }
        self.io.effects.push(Effect::ClockDoubted(since..=now));
    }

    /// Each goes on, or waits for the next check.
    pub(super) fn retry_waiters(&mut self, is_due: impl Fn(&Waiter) -> bool) {
        for waiter in Vec::from_iter(self.io.waiters.extract_if(.., is_due)) {
            let io = &mut self.io;
            match waiter {
                Waiter::Result(number) => retry_result(number, io),
                Waiter::HostCall(id) => {
                    self.host_calls.advance_waiting(id, &mut self.cells, &self.leases, io)
                }
                Waiter::Replay(id) => self.keyed.replay(id, &self.leases, io),
                Waiter::Rpc(id) if io.rpcs.is_pending(id) => io.send_rpc(id),
                Waiter::Rpc(_) => {}
                Waiter::Name(id) => self.names.retry(id, io),
                Waiter::Reads(group) => {
                    let leader = self.groups.get_mut(&group).and_then(|it| it.leader.as_mut());
                    leader.into_iter().for_each(|leader| leader.start_reads(io));
                }
                Waiter::Stream(id) => self.cells.give_fence(id, &self.leases, io),
            }
        }
    }
}
