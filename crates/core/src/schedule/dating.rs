//! The time that a leader gives to changes, jobs, keys and usage. Schedules, delays and lives start from it, and it orders the audit trail.
//!
//! The clock of the node that took the request never counts by itself.

use std::time::Duration;

use torpor_model::api::Change;
use torpor_model::call::job::JobOp;
use torpor_model::key_value::KeyValueOp;
use torpor_model::tenant::Day;
use torpor_model::{Code, Executed, Problem};
use torpor_state::planted::Bug;
use torpor_state::schedules::{Ended, ScheduleCommand};
use torpor_state::{Command, Query, TenantAction, TenantCommand};

use super::{Doubt, Scheduler, WallTime};
use crate::io::Io;
use crate::shard::leader::Requester;
use crate::wire::Op;

/// How long a change waits for clocks to agree.
pub(super) const DISPUTE_TICKS: u32 = 30;

pub(crate) enum Undated {
    /// The clocks may be heard, or agree, by the time that it is asked for again.
    ForNow,
    Refused(Problem),
}

impl Scheduler {
    /// Gives the present to whatever has a time.
    pub fn date(&mut self, requester: Requester, op: &mut Op, io: &Io) -> Result<(), Undated> {
        match op {
            Op::Query(Query::KeyValue { present, .. }) if !io.planted(Bug::ReadIgnoresExpiry) => {
                *present = WallTime::present(self.group, io);
            }
            Op::Query(_) => {}
            Op::Command(Command::KeyValue(write), _)
                if !matches!(write.access.call.op, KeyValueOp::Job(_)) =>
            {
                write.present = WallTime::present(self.group, io);
                if let KeyValueOp::Batch(batch) = &mut write.access.call.op
                    && batch.needs_date()
                {
                    batch.date(self.start_of_wait(requester, io)?);
                }
            }
            Op::Command(command, _) => self.date_command(requester, command, io)?,
        }
        Ok(())
    }

    fn date_command(
        &mut self,
        requester: Requester,
        command: &mut Command,
        io: &Io,
    ) -> Result<(), Undated> {
        let (unix_ms, needs_present) = match command {
            Command::KeyValue(it) => match &mut it.access.call.op {
                KeyValueOp::Job(call) if matches!(&call.op, JobOp::Send(it) if it.delay_ms > 0) => {
                    return self.start_of_wait(requester, io).map(|ms| call.unix_ms = ms);
                }
                KeyValueOp::Job(call) => (&mut call.unix_ms, false),
                _ => return Ok(()),
            },
            Command::Jobs(it) => {
                it.present = self.time(requester, false, io)?.interval(self.group, io);
                return Ok(());
            }
            Command::Schedules(ScheduleCommand::Record(ended)) => {
                self.date_firings(ended, io);
                return Ok(());
            }
            Command::Change(it) => (&mut it.unix_ms, may_start_schedule(&it.change)),
            Command::Prune(it) => (&mut it.unix_ms, false),
            Command::Tenant(TenantCommand { action: action @ TenantAction::OnDay(..), .. }) => {
                if let TenantAction::OnDay(day, report) = action
                    && matches!(&**report, TenantAction::Report { usage, .. } if !usage.is_empty())
                {
                    match self.today(requester, io)? {
                        Some(today) => *day = today,
                        None => *action = TenantAction::Undated(report.clone()),
                    }
                }
                return Ok(());
            }
            Command::Tenant(it) => match it.action.unix_ms() {
                Some(unix_ms) => (unix_ms, false),
                None => return Ok(()),
            },
            _ => return Ok(()),
        };
        *unix_ms = self.time(requester, needs_present, io)?.unix_ms();
        Ok(())
    }

    /// The pause of a tick that has failed counts from this. No outcome waits for a clock.
    pub(super) fn date_firings(&self, ended: &mut [Ended], io: &Io) {
        let time = WallTime::likeliest(self.group, io);
        let recorded_ms = time.map(|it| it.interval(self.group, io).start_of_wait());
        ended
            .iter_mut()
            .filter(|it| it.verdict.is_some())
            .for_each(|it| it.recorded_ms = recorded_ms);
    }

    /// Of a job's delay or a key's life, which must not end early.
    fn start_of_wait(&mut self, requester: Requester, io: &Io) -> Result<u64, Undated> {
        let time = self.time(requester, true, io)?;
        let start_ms = time.interval(self.group, io).start_of_wait();
        (!time.has_just_jumped(io)).then_some(start_ms).ok_or(Undated::ForNow)
    }

    /// A bill stays for good, so there is none while the clocks dispute the day, if a silent node could settle that.
    fn today(&mut self, requester: Requester, io: &Io) -> Result<Option<Day>, Undated> {
        let time = self.time(requester, false, io)?;
        let today = Day::at(time.unix);
        let is_clear = today == Day::at(Duration::from_millis(time.latest_ms));
        let counts = is_clear
            || WallTime::are_all_heard(self.group, io)
            || WallTime::agreed(self.group, io).is_ok();
        Ok(counts.then_some(today))
    }

    fn time(
        &mut self,
        requester: Requester,
        needs_present: bool,
        io: &Io,
    ) -> Result<WallTime, Undated> {
        Ok(match WallTime::agreed(self.group, io) {
            Ok(time) => time,
            // A revocation or a delete must not wait for a clock. It takes the earlier time.
            Err(Doubt::Disputed(_)) if !needs_present => {
                WallTime::of(self.group, io).ok_or(Undated::ForNow)?
            }
            Err(doubt @ Doubt::Disputed(_)) => {
                // A clock may just have been set right, so the dispute must outlast the arrival.
                let arrived = *self.undated.entry(requester).or_insert(self.disputed_ticks);
                if self.disputed_ticks - arrived < DISPUTE_TICKS {
                    return Err(Undated::ForNow);
                }
                let detail = format_args!("{} cannot date a change, as {doubt}", self.group);
                // An earlier attempt may have reached an earlier leader.
                let problem = Code::ShardUnavailable.because(detail);
                return Err(Undated::Refused(Problem { executed: Executed::Maybe, ..problem }));
            }
            Err(_) => return Err(Undated::ForNow),
        })
    }
}

/// As far as can be told without the service's history.
fn may_start_schedule(change: &Change) -> bool {
    match change {
        Change::Deploy { revision, percent } => *percent == 100 && !revision.schedules.is_empty(),
        Change::FinishRestore(it) => !it.release.stable.schedules.is_empty(),
        Change::BeginRestore(_) | Change::Restore0_6(_) => false,
        Change::Rollout { percent } => *percent == 100,
        Change::Rollback { .. }
        | Change::RollbackWithSecrets { .. }
        | Change::RollbackToPrevious { .. } => true,
        Change::Delete | Change::Purge | Change::Hold { .. } | Change::Secret { .. } => false,
    }
}
