//! Calls that ask to be kept as jobs, and the attempts that come of them.
//!
//! Such a call is an activation on [`JOBS`], and so takes no cell. Its one effect is a key-value write, with a guest's
//! fence. So a failure is reported only once the job can no longer come to be.

use std::time::Duration;

use torpor_model::activation::{ActivationId, HostId};
use torpor_model::call::job::{JobCall, JobId, JobOp, JobReply, NewJob, Sending};
use torpor_model::call::{Call, LedgerStatus, Reply, Timing};
use torpor_model::host_call::{HostFailure, HostReply, HostResult};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::overload::Overload;
use torpor_model::{Code, Outcome, Problem, Release};
use torpor_state::Access;

use super::ending::conclude;
use super::{Admitted, Cells, Stage, refuse};
use crate::call::PinnedCall;
use crate::io::{Io, Signal};
use crate::shares::OfTenant;
use crate::tenancy::quota_grant;

/// Stands for the core itself. No effect names it.
pub(in crate::call) const JOBS: HostId = HostId(HostId::FILES.0 - 1);
/// They may be this part of the calls that any stage of a node holds.
const CALL_PARTS: usize = 4;

/// Of a call that is to be kept as a job.
pub(in crate::call) struct Submission {
    sending: Sending,
    /// Until its write begins.
    job: Option<NewJob>,
}

impl Submission {
    /// Takes the call's key and its body. The job's row stands for the key's record, so the ledger has no part.
    pub fn begin(call: &mut Call, release: &Release, io: &mut Io) -> Result<Submission, Problem> {
        let random =
            JobId((u128::from(io.draw()) << u64::BITS | u128::from(io.draw())).to_be_bytes());
        let (config, margin) = (&io.config, io.config.bounds.key_margin);
        let terms = (config.secret_key.as_ref(), config.domain.as_str(), margin);
        let (sending, job) = Sending::begin(call, release, random, terms)?;
        (call.key, call.request.body) = Default::default();
        Ok(Submission { sending, job: Some(job) })
    }

    /// No guest runs for it, so it names no generation. With a key, only a 202 is final.
    pub(super) fn reply(&self, outcome: Outcome, timing: Timing) -> Reply {
        let keyed = self.sending.has_key();
        let reply = match outcome {
            Outcome::Problem(mut problem) => {
                if problem.code == Code::DeadlineExceeded {
                    problem.detail = "the job was not confirmed in time, and may be kept".into();
                }
                Reply::unrecorded(problem, keyed)
            }
            outcome @ Outcome::Success(_) => Reply {
                outcome,
                call: None,
                generation: None,
                side: None,
                ledger_status: if keyed { LedgerStatus::Recorded } else { LedgerStatus::Unkeyed },
                timing,
            },
        };
        Reply { timing: Timing { run: Duration::ZERO, host: Duration::ZERO, ..timing }, ..reply }
    }
}

impl Cells {
    pub(super) fn keep_job(&mut self, mut pinned: Box<PinnedCall>, io: &mut Io) {
        let bound = io.config.bounds.calls.div_ceil(CALL_PARTS);
        if !self.submissions.has_room(pinned.accepted.tenant(), bound) {
            return refuse(pinned, Overload::InFlight.into(), io);
        }
        self.submissions.add(pinned.accepted.tenant());
        let job = pinned.submission.as_mut().and_then(|it| it.job.take()).expect("it comes once");
        let op = KeyValueOp::Job(JobCall { op: JobOp::Send(job.into()), unix_ms: 0 });
        let (accepted, activation) = (&pinned.accepted, ActivationId(io.number()));
        let access = Access {
            service: accepted.call.service.clone(),
            generation: pinned.record.generation,
            call: KeyValueCall { store: String::new(), op },
        };
        io.signal(Signal::KeepJob(activation, access.into()));
        let (id, deadline) = (accepted.id, accepted.deadline.at());
        self.activations.insert(activation, (JOBS, id, pinned.payer(), accepted.call.ids));
        let stage = Stage::Running { host: JOBS, activation, entered: io.now, since: io.now };
        self.jobs.insert(id, deadline, Admitted::new(pinned, stage, 0));
    }

    /// Its call has left, so nothing is left of the activation.
    pub(super) fn vacate_submission(&mut self, activation: ActivationId, io: &mut Io) {
        let (.., (service, ..), _) =
            self.activations.swap_remove(&activation).expect("it is there");
        self.submissions.remove(&service.tenant);
        io.signal(Signal::Cancelled(activation));
    }

    /// The write has its answer.
    pub fn job_kept(&mut self, activation: ActivationId, result: HostResult, io: &mut Io) {
        let Some(id) = self.running(activation).map(|(_, pinned)| pinned.accepted.id) else {
            return;
        };
        let mut admitted = self.take(id, io).expect("just found");
        // It has been answered, or has expired.
        admitted.pinned.acts_until = torpor_model::Instant(0);
        let submission = admitted.pinned.submission.as_ref().expect("it has made the write");
        let accepted = match result {
            Ok(HostReply::KeyValue(KeyValueReply::Job(reply))) => {
                let JobReply::Sent(first) = *reply else { unreachable!("it has sent one") };
                submission.sending.end(first.as_ref(), io.config.secret_key.as_ref())
            }
            Err(HostFailure::Problem(problem)) => Err(as_a_calls(problem)),
            other => unreachable!("{other:?} answers no job"),
        };
        let timing = admitted.timing(io.now);
        match accepted {
            Ok(accepted) => {
                let mut reply = submission.reply(Outcome::Success(accepted.response()), timing);
                if accepted.replayed {
                    reply.ledger_status = LedgerStatus::Replayed;
                }
                // The job is kept, whatever has become of this node's leases.
                conclude(&admitted.pinned, reply, torpor_model::Instant::NEVER, false, io);
            }
            Err(problem) => self.fail(admitted.pinned, problem, timing, io),
        }
    }

    /// The refusal of a call, if it is an attempt that cannot start now.
    ///
    /// An attempt waits in no queue, and passes no call that could start. It leaves a cell free for each that its
    /// tenant has, and a part of the tenant's quota, so that the tenant's callers find room too.
    pub(super) fn refusal_of_attempt(&mut self, call: &Call, io: &mut Io) -> Option<Problem> {
        call.kind.is_attempt().then_some(())?;
        let (tenant, free_cells) = (&call.service.tenant, self.hosts.free_cells());
        let held = self.queue.held_by(tenant);
        let room = quota_grant::room_for_attempts(tenant, self.calls_of(tenant), io)
            .min(free_cells.saturating_sub(held).div_ceil(2));
        if self.has_cell_for(tenant, 0)
            && self.turned_away.lets_pass(&call.service, room, free_cells)
        {
            return None;
        }
        self.turned_away.refused(&call.service, held == 0 && free_cells <= 1, io.now);
        Some(Code::Overloaded.because("the job yields to other calls"))
    }
}

/// A shard knows of a delete or a suspension before that is in force, and a call may not show it so early.
fn as_a_calls(problem: Problem) -> Problem {
    match problem.code {
        Code::OutcomeUnavailable => {
            let detail = format!("the job may be kept: {}", problem.detail);
            problem.recast(Code::LeaseLost).reworded(detail)
        }
        Code::ShardUnavailable | Code::ServiceNotFound | Code::TenantSuspended => {
            problem.recast(Code::RouteUnavailable)
        }
        _ => problem,
    }
}
