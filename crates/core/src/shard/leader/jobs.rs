//! The leader's part in jobs: it gives its dispatcher the time and the index, and proposes its entries.

use torpor_model::WallInterval;
use torpor_state::disk::Read;
use torpor_state::jobs::{JobsCommand, Outlook, Visit};
use torpor_state::planted::Bug;
use torpor_state::{Access, Command, Present, Query};

use super::{Chore, Leader, Purpose, Requester};
use crate::io::{Io, Reader, Signal};
use crate::schedule::WallTime;

/// One shard's attempts may be one part in this many of the calls that a node's entry holds.
const ENTRY_PARTS: usize = 4;

impl Leader {
    pub(super) fn set_clock_of_jobs(&mut self, io: &Io) {
        let time = WallTime::likeliest(self.group, io);
        self.scheduler.jobs.set_clock(time.map(|it| it.interval(self.group, io)), io.now);
    }

    pub(super) fn run_jobs(&mut self, io: &mut Io) {
        let (group, term, now) = (self.group, self.term, io.now);
        if let Some((from, until_ms, limit)) = self.scheduler.jobs.next_page(now) {
            let query = Query::JobIndex { from, until_ms, limit };
            io.read(Read::Query { group, query }, Reader::JobIndex { group, term });
        }
        if !self.scheduler.jobs.poll(now) || self.chores.contains(&Chore::Jobs) {
            return;
        }
        self.set_clock_of_jobs(io);
        let attempts_max =
            if self.scheduler.paused { 0 } else { io.config.bounds.calls.div_ceil(ENTRY_PARTS) };
        let is_hasty = io.planted(Bug::RetryLiveAttempts);
        let renewed = || if is_hasty { Some([].into()) } else { self.claims.live_attempts() };
        let command = self.scheduler.jobs.command(attempts_max, |it| io.tokens(it), renewed, now);
        if let Some(command) = command {
            self.start_chore(Chore::Jobs, &Command::Jobs(command), io);
        }
    }

    /// Has the log say that the service's keys up to `unix_ms` have expired. The read then goes by the log alone.
    pub(super) fn read_after_expiry(
        &mut self,
        requester: Requester,
        (access, bytes_max): (Access, usize),
        unix_ms: u64,
        io: &Io,
    ) {
        let latest =
            WallTime::likeliest(self.group, io).map(|it| it.interval(self.group, io).latest_ms);
        let present = WallInterval {
            earliest_ms: unix_ms,
            latest_ms: latest.unwrap_or(unix_ms).max(unix_ms),
        };
        let visit = JobsCommand { present, visits: vec![Visit::of(access.service.clone())] };
        let query = Box::new(Query::KeyValue { access, bytes_max, present: Present::default() });
        let purpose = Purpose::Query { requester, query, is_overtaken: false };
        self.propose(&Command::Jobs(visit), purpose, io);
    }

    /// An entry about jobs has been applied, which may be the dispatcher's `own`.
    pub(super) fn applied_jobs(&mut self, outlook: Outlook, is_own: bool, io: &mut Io) {
        if !self.scheduler.jobs.has_services() {
            self.set_clock_of_jobs(io);
        }
        if !is_own {
            return self.scheduler.jobs.learn(outlook, io.now);
        }
        let starts = self.scheduler.jobs.applied(outlook, io.now);
        if !starts.is_empty() {
            io.signal(Signal::StartJobs((self.group, self.term), starts));
        }
    }
}
