//! Every job that was accepted comes to an end, and its guests have kept to the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_check::history::{Action, Change, ChangeResult, Record};
use torpor_core::control::{ControlReply, ControlRequest, TenantReply, TenantRequest};
use torpor_model::call::job::{JobId, JobOp, JobReply, JobSettings, JobState, JobStatus};
use torpor_model::overload::Overload;
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Instant, Problem, ServiceId};
use torpor_state::map::NodeId;

use super::{Job, JobRun, access, job_reply};
use crate::audit::RECOVERY;
use crate::clock::true_unix_ms;
use crate::dice::{ms, secs};
use crate::rare::Rare;
use crate::world::{Script, World, failure};

const READ_GAP: Duration = ms(300);
/// Small, so that a listing has several pages.
const PAGE_JOBS: usize = 25;
/// A job that is due later than this was dated by wrong clocks.
const DUE_WITHIN: Duration = secs(60);
/// A service whose attempt was refused pauses for a second at most.
const RETRIED_WITHIN: Duration = secs(2);

type Listing = BTreeMap<JobId, JobStatus>;

impl World {
    pub fn audit_jobs(&mut self) -> Script {
        let Some(settings) = self.clients.jobs.settings else { return Ok(()) };
        self.clients.jobs.lacking_percent = 0;
        self.machines.0.iter_mut().for_each(|machine| machine.clock.put_right());
        let services = self.clients.jobs.all.iter().map(|it| it.draft.service.clone());
        for service in BTreeSet::from_iter(services) {
            let listing = self.finish_jobs(&service)?;
            if !self.clients.jobs.is_after_loss {
                self.judge_jobs(&service, listing.as_ref(), settings)?;
            }
        }
        Ok(())
    }

    /// Waits until none of its jobs waits or runs. None if the service or its tenant is out of order.
    fn finish_jobs(&mut self, service: &ServiceId) -> Script<Option<Listing>> {
        let status = TenantRequest::Status { tenant: service.tenant.clone() };
        if let Ok(ControlReply::Tenant(TenantReply::Status(status))) =
            self.ask(None, &ControlRequest::Tenant(status))?
            && status.state != TenantState::Active
        {
            return Ok(None);
        }
        let request = ControlRequest::Service { service: service.clone() };
        let Ok(ControlReply::Generation(record)) = self.ask(None, &request)? else {
            return Ok(None);
        };
        // A deploy also wakes the service's jobs, so it could hide that they were forgotten.
        let release = record.release.as_ref().expect("it is deployed");
        let mut revisions = release.canary.iter().map(|it| &it.revision).chain([&release.stable]);
        if revisions.any(|it| it.jobs.is_none()) {
            self.deploy(service, None)?;
        }
        let (mut last, mut changed_at) = (Listing::new(), self.now);
        let (began, mut excused) = (self.now, Duration::ZERO);
        let patience = RECOVERY + self.setup.workload.timeout;
        loop {
            let Some(listing) = self.list_jobs(service)? else { return Ok(None) };
            let (now_ms, jumped) = (true_unix_ms(self.now), self.has_a_clock_jumped());
            let is_far =
                |it: &JobStatus| jumped && it.due_unix_ms > now_ms + DUE_WITHIN.as_millis() as u64;
            let is_open = |it: &&JobStatus| it.state <= JobState::Running && !is_far(it);
            // A job that changes its state between two pages may be on neither.
            let Some(first) = listing.values().filter(is_open).min_by_key(|it| it.due_unix_ms)
            else {
                if listing == last {
                    return Ok(Some(listing));
                }
                last = listing;
                continue;
            };
            let progress = |it: &Listing| {
                Vec::from_iter(
                    it.values()
                        .filter(is_open)
                        .map(|it| (it.id, it.attempts - u32::from(it.state == JobState::Running))),
                )
            };
            if progress(&listing) != progress(&last) || first.due_unix_ms > now_ms {
                changed_at = self.now;
            } else if self.waits_at_a_tiny_entry(service, patience)
                && excused < self.taken_by_others(service, began)
            {
                (excused, changed_at) = (excused + (self.now - changed_at), self.now);
            } else if self.now > changed_at + patience {
                return Err(failure("JobStuck", format_args!("{service} still has {first:?}")));
            }
            last = listing;
            self.run_for(READ_GAP);
        }
    }

    /// An attempt has ended at `node`, with this detail if it has a problem.
    pub fn note_attempt(&mut self, node: NodeId, service: &ServiceId, detail: Option<&str>) {
        let bounds = self.setup.bounds[usize::from(node.0) - 1];
        let is_tiny = bounds.calls <= usize::from(bounds.hosts) * bounds.cells_per_host as usize;
        let refused = &mut self.clients.jobs.refused_by_entry;
        match is_tiny && detail.is_some_and(|it| Problem::from(Overload::InFlight).detail == it) {
            true => refused.insert(service.clone(), self.now),
            false => refused.remove(service),
        };
    }

    /// Jobs take turns at the cells. An entry with no more room for calls than it has cells refuses them before
    /// that, for as long as other services' jobs fill it. No real node has such bounds.
    fn waits_at_a_tiny_entry(&self, service: &ServiceId, patience: Duration) -> bool {
        let jobs = &self.clients.jobs;
        let others = jobs.all.iter().filter(|it| it.draft.service != *service);
        jobs.refused_by_entry.get(service).is_some_and(|at| self.now - *at < RETRIED_WITHIN)
            && others.filter_map(|it| it.runs.last()).any(|it| self.now - it.start < patience)
    }

    /// The most that other services' guests have cost it, of those that started `since`. Each can make it pause once.
    fn taken_by_others(&self, service: &ServiceId, since: Instant) -> Duration {
        let others = self.clients.jobs.all.iter().filter(|it| it.draft.service != *service);
        let runs = others.flat_map(|it| &it.runs).filter(|it| it.start >= since);
        runs.map(|it| it.wake + it.lasts + RETRIED_WITHIN).sum()
    }

    pub fn has_a_clock_jumped(&self) -> bool {
        self.machines.0.iter().any(|machine| machine.clock.has_jumped())
    }

    pub fn list_jobs(&mut self, service: &ServiceId) -> Script<Option<Listing>> {
        let request = ControlRequest::Service { service: service.clone() };
        let Ok(ControlReply::Generation(record)) = self.ask(None, &request)? else {
            return Ok(None);
        };
        let (mut listing, mut from) = (Listing::new(), None);
        loop {
            let list = JobOp::List { state: None, from, limit: PAGE_JOBS };
            let read = ControlRequest::ReadKeys(access(service, record.generation, list));
            let Ok(JobReply::Page(page)) = self.ask(None, &read)?.map(job_reply) else {
                return Ok(None);
            };
            listing.extend(page.items.into_iter().map(|it| (it.id, it)));
            from = page.next;
            if from.is_none() {
                return Ok(Some(listing));
            }
        }
    }

    fn judge_jobs(
        &mut self,
        service: &ServiceId,
        listing: Option<&Listing>,
        settings: JobSettings,
    ) -> Script {
        let (mut spans, mut has_lost) = (Vec::new(), false);
        let all = self.clients.jobs.all.iter().enumerate();
        for (number, job) in all.filter(|(_, it)| it.draft.service == *service) {
            let id = job.accepted.map(|(id, _)| id).or(job.runs.first().map(|it| it.id));
            let status = listing.zip(id).and_then(|(listing, id)| listing.get(&id));
            let broken = self.broken_by_runs(job, settings);
            if let Some(rule) = broken.or_else(|| listing.and(self.broken_by_end(job, status))) {
                return Err(failure(
                    rule,
                    format_args!("job {number} is {status:?} after {job:?}"),
                ));
            }
            // The attempt that has ended a job had its claim all along.
            let last = job.runs.last().filter(|run| {
                status.is_some_and(|it| it.state == JobState::Done && it.attempts == run.attempt)
            });
            spans.extend(last.map(|it| it.start..it.start + it.lasts));
            has_lost |= job.runs.iter().rev().skip(1).any(|it| it.succeeds);
        }
        if has_lost {
            self.reach(Rare::AttemptLost);
        }
        let running_at = |at: Instant| spans.iter().filter(|it| it.contains(&at)).count();
        match spans.iter().map(|it| running_at(it.start)).max() {
            Some(most) if most > settings.concurrency as usize => Err(failure(
                "TooManyJobs",
                format_args!("{service} ran {most} at once: {settings}"),
            )),
            _ => Ok(()),
        }
    }

    fn broken_by_runs(&self, job: &Job, settings: JobSettings) -> Option<&'static str> {
        let any = |broken: &dyn Fn(&JobRun) -> bool| job.runs.iter().any(broken);
        let is_one = !self.may_repeat(job);
        let attempts = BTreeSet::from_iter(job.runs.iter().map(|it| it.attempt));
        let is_early =
            |it: &JobRun| self.has_ended_early(job.first_sent, job.draft.delay, it.start);
        let is_hasty = |[failed, next]: &[JobRun; 2]| {
            failed.attempt < next.attempt
                && !failed.is_unaware
                && self.has_ended_early(failed.start, settings.backoff.0, next.start)
        };
        let is_cancelled =
            |it: &JobRun| !it.is_unaware && job.cancelled.is_some_and(|at| at < it.start);
        let purged = self.purges(&job.draft.service).filter_map(|it| match it.result {
            ChangeResult::Acknowledged(generation)
                if job.accepted?.1 < it.start && it.key.is_none() =>
            {
                Some(generation)
            }
            _ => None,
        });
        let last = purged.chain(job.last_generation).min();
        let rules = [
            ("RefusedJobRan", job.refusals == job.sends && !job.runs.is_empty()),
            ("JobChanged", any(&|it| job.accepted.is_some_and(|(id, _)| id != it.id))),
            ("JobTooEarly", any(&is_early)),
            ("PauseTooShort", is_one && job.retries == 0 && job.runs.array_windows().any(is_hasty)),
            ("AttemptRepeated", is_one && attempts.len() < job.runs.len()),
            ("TooManyAttempts", any(&|it| it.attempt > settings.attempts * (1 + job.retries))),
            ("CancelledJobRan", is_one && any(&is_cancelled)),
            ("ErasedJobRan", is_one && any(&|it| last.is_some_and(|last| it.generation > last))),
        ];
        rules.into_iter().find_map(|(rule, is_broken)| is_broken.then_some(rule))
    }

    /// `status` is what its service has of it at the end.
    fn broken_by_end(&self, job: &Job, status: Option<&JobStatus>) -> Option<&'static str> {
        let has_succeeded = job.may_have_ended || job.runs.iter().any(|it| it.succeeds);
        let is_handled =
            job.may_have_ended || job.runs.iter().any(|it| it.succeeds && it.is_handled);
        let Some(status) = status else {
            let may_be_erased = self.may_be_erased(&job.draft.service);
            let may_be_gone = is_handled || job.may_be_cancelled || may_be_erased;
            return (job.accepted.is_some() && !may_be_gone).then_some("JobLost");
        };
        match (status.state, &status.last) {
            (JobState::Done, _) if !has_succeeded => Some("JobNeverRan"),
            (JobState::Done, _) if !is_handled => Some("JobDoneUnhandled"),
            (JobState::Cancelled, _) if !job.may_be_cancelled => Some("JobLost"),
            (JobState::Dead, None) => Some("JobDiedOfRefusal"),
            (JobState::Dead, Some(last))
                if last.code.is_some_and(Code::is_transient)
                    && last.code != Some(Code::LeaseLost) =>
            {
                Some("JobDiedOfRefusal")
            }
            (JobState::Dead, Some(last))
                if last.status != 400 && status.attempts < status.attempts_max =>
            {
                Some("JobDiedEarly")
            }
            _ => None,
        }
    }

    pub fn may_be_erased(&self, service: &ServiceId) -> bool {
        self.purges(service).next().is_some() || self.may_have_expired(service)
    }

    /// Those that may have taken effect.
    fn purges(&self, service: &ServiceId) -> impl Iterator<Item = &Change> {
        self.history.iter().filter_map(move |record| match record {
            Record::Change(it @ Change { action: Action::Purge, result, .. })
                if it.service == *service && !matches!(result, ChangeResult::Rejected(_)) =>
            {
                Some(it)
            }
            _ => None,
        })
    }
}
