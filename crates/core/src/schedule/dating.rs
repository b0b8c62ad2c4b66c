//! The time that a leader gives to changes and to jobs. Schedules and delays start from it, and it orders the audit trail.
//!
//! The clock of the node that took the request never counts by itself.

use torpor_model::api::Change;
use torpor_model::call::job::JobOp;
use torpor_model::key_value::KeyValueOp;
use torpor_model::{Code, Executed, Problem};
use torpor_state::Command;

use super::{Doubt, Scheduler, WallTime};
use crate::io::Io;
use crate::shard::leader::Requester;

/// How long a change waits for clocks to agree.
pub(super) const DISPUTE_TICKS: u32 = 30;

pub(crate) enum Undated {
    /// The clocks may be heard, or agree, by the time that it is asked for again.
    ForNow,
    Refused(Problem),
}

impl Scheduler {
    /// Gives the present to a command that has a time.
    pub fn date(
        &mut self,
        requester: Requester,
        command: &mut Command,
        io: &Io,
    ) -> Result<(), Undated> {
        let is_delayed = is_delayed_job(command);
        let (unix_ms, needs_present) = match command {
            Command::KeyValue(it) => match &mut it.access.call.op {
                KeyValueOp::Job(call) => (&mut call.unix_ms, is_delayed),
                _ => return Ok(()),
            },
            Command::Jobs(it) => (&mut it.unix_ms, false),
            Command::Change(it) => (&mut it.unix_ms, may_start_schedule(&it.change)),
            Command::Prune(it) => (&mut it.unix_ms, false),
            Command::Tenant(it) => match it.action.unix_ms() {
                Some(unix_ms) => (unix_ms, false),
                None => return Ok(()),
            },
            _ => return Ok(()),
        };
        let time = match WallTime::agreed(self.group, io) {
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
        };
        *unix_ms = match is_delayed {
            true => time.no_earlier_ms(io).ok_or(Undated::ForNow)?,
            false => time.unix_ms(),
        };
        Ok(())
    }
}

fn is_delayed_job(command: &Command) -> bool {
    matches!(command, Command::KeyValue(it) if matches!(&it.access.call.op, KeyValueOp::Job(call)
        if matches!(&call.op, JobOp::Send(job) if job.delay_ms > 0)))
}

/// As far as can be told without the service's history.
fn may_start_schedule(change: &Change) -> bool {
    match change {
        Change::Deploy { revision, percent } => *percent == 100 && !revision.schedules.is_empty(),
        Change::Rollout { percent } => *percent == 100,
        Change::Rollback { .. }
        | Change::RollbackWithSecrets { .. }
        | Change::RollbackToPrevious { .. } => true,
        Change::Delete | Change::Purge | Change::Hold { .. } | Change::Secret { .. } => false,
    }
}
