//! The life of an activation lease, from its job's admission until its cell is free.
//!
//! A result counts only if the route lease that the job was pinned under has run without a gap. A cell
//! is free again only when its host says so, however early the call was answered.

mod admission;

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_model::activation::{ActivationId, Ending, Finished, HostId};
use torpor_model::api::CellCounts;
use torpor_model::call::{Reply, Standing, Timing};
use torpor_model::{Code, Digest, Instant, Outcome, OutcomeKind, Problem, ServiceId};

use super::callers::Callers;
use super::hosts::Hosts;
use super::queue::{Queue, Ticket};
use super::spill::Pressure;
use super::{CallId, Conclusion, Job};
use crate::accounts::{meter, standing};
use crate::config::Bounds;
use crate::event::Effect;
use crate::io::{Io, Signal};
use crate::lease::RouteLeases;
use crate::map::{GroupId, NodeId};
use crate::note::Note;
use crate::shares::OfTenant;
use crate::timed::{Table, Timed};
use crate::wire::Load;

/// Code that is still unusable after this many repairs will not be mended by another.
const REPAIRS_MAX: u8 = 2;

pub(crate) struct Cells {
    /// The node lacks code that it cannot store, so calls should go to other replicas.
    pub stands_aside: bool,
    hosts: Hosts,
    jobs: Timed<CallId, Admitted>,
    queue: Queue,
    awaiting_code: BTreeSet<(Digest, CallId)>,
    /// One for each busy cell. Its job may be gone already.
    activations: Table<ActivationId, (HostId, CallId, ServiceId)>,
    callers: Callers,
    pressure: Pressure,
    load: Load,
}

struct Admitted {
    job: Job,
    stage: Stage,
    repairs: u8,
}

#[derive(Clone, Copy)]
enum Stage {
    Queued { ticket: Ticket },
    Running { host: HostId, activation: ActivationId, entered: Instant, since: Instant },
    AwaitingCode,
}

impl Cells {
    pub fn new(bounds: &Bounds) -> Cells {
        Cells {
            stands_aside: false,
            hosts: Hosts::new(bounds),
            jobs: Timed::default(),
            queue: Queue::default(),
            awaiting_code: BTreeSet::new(),
            activations: Table::default(),
            callers: Callers::default(),
            pressure: Pressure::default(),
            load: Load::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn next_due(&self) -> Instant {
        self.jobs.next_due()
    }

    pub fn counts(&self) -> CellCounts {
        self.hosts.counts()
    }

    /// Calls that wait for a cell or for their code.
    pub fn queued(&self) -> usize {
        self.queue.len() + self.awaiting_code.len()
    }

    pub fn all_hosts_up(&self) -> bool {
        self.hosts.all_up()
    }

    pub fn can_run(&self) -> bool {
        !self.stands_aside && self.hosts.any_responsive()
    }

    pub fn load(&self) -> Load {
        self.load
    }

    /// The job that an activation runs, unless that has been concluded.
    pub fn running(&self, activation: ActivationId) -> Option<(HostId, &Job)> {
        let (host, id, _) = self.activations.get(&activation)?;
        Some((*host, &self.jobs.get(*id)?.job))
    }

    pub fn timeout_of(&self, id: CallId) -> Option<Duration> {
        Some(self.jobs.get(id)?.job.held.deadline.timeout)
    }

    /// Undoes what the job's stage set up.
    fn leave(&mut self, admitted: &Admitted, io: &mut Io) {
        let job = &admitted.job;
        match admitted.stage {
            Stage::Queued { ticket } => self.queue.leave(job.held.tenant(), ticket),
            Stage::AwaitingCode => _ = self.awaiting_code.remove(&(job.component, job.held.id)),
            Stage::Running { host, activation: id, .. } if self.activations.contains_key(&id) => {
                io.effects.push(Effect::Cancel { host, id });
            }
            Stage::Running { .. } => {}
        }
    }

    fn take(&mut self, id: CallId, io: &mut Io) -> Option<Admitted> {
        let admitted = self.jobs.remove(id)?;
        self.leave(&admitted, io);
        Some(admitted)
    }

    pub fn finished(&mut self, finished: Finished, leases: &RouteLeases, io: &mut Io) {
        let (host, id, service) =
            self.activations.swap_remove(&finished.id).expect("each run finishes once");
        self.hosts.vacate(host);
        self.callers.vacate(finished.id);
        self.queue.vacate(&service.tenant);
        meter::record(&service, &finished, io);
        let Some(admitted) = self.take(id, io) else { return };
        let outcome = match finished.ending {
            Ending::Answered(response) => Outcome::Success(response),
            Ending::Failed(problem) => problem.into(),
            Ending::TooLate => too_late().into(),
            Ending::CodeUnusable => return self.await_code(admitted, io),
            Ending::Cancelled => unreachable!("a job is removed when it is cancelled"),
        };
        let queue = admitted.timing(io.now).queue + finished.waited;
        let timing = Timing { queue, wake: finished.wake, run: finished.run };
        let refused = outcome.kind() == OutcomeKind::Refusal;
        let waited = admitted.waited_for_cell() + finished.waited;
        self.pressure.observe(if refused { io.config.bounds.queue_wait } else { waited });
        let (outcome, valid_until) = match leases.ends(admitted.job.lease, io.now) {
            _ if refused => (outcome, Instant::NEVER),
            Some(lease_ends) => (outcome, lease_ends),
            None => (Code::LeaseLost.because(LAPSED).into(), Instant::NEVER),
        };
        conclude(admitted.job, outcome, timing, valid_until, io);
    }

    fn await_code(&mut self, admitted: Admitted, io: &mut Io) {
        let Admitted { job, repairs, .. } = admitted;
        io.note(Note::CodeAwaited, None);
        io.signal(Signal::CodeUnusable(job.component, job.lease.group));
        if repairs >= REPAIRS_MAX || self.awaiting_code.len() >= io.config.bounds.queue_calls.max(1)
        {
            return refuse(job, no_code(), io);
        }
        let (id, due) = (job.held.id, job.held.deadline.refuse_by());
        self.awaiting_code.insert((job.component, id));
        self.jobs.insert(
            id,
            due,
            Admitted { job, stage: Stage::AwaitingCode, repairs: repairs + 1 },
        );
    }

    pub fn code_repaired(
        &mut self,
        component: Digest,
        whole: bool,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let waiting = self.awaiting_code.iter().filter(|(wanted, _)| *wanted == component);
        for id in waiting.map(|(_, id)| *id).collect::<Vec<_>>() {
            let Admitted { job, repairs, .. } = self.take(id, io).expect("it waits");
            match whole {
                true => self.enter(job, repairs, leases, io),
                false => refuse(job, no_code(), io),
            }
        }
    }

    pub fn host_up(&mut self, host: HostId) {
        self.hosts.set_up(host, true);
    }

    pub fn host_beat(&mut self, host: HostId) {
        self.hosts.beat(host);
    }

    pub fn host_down(&mut self, host: HostId, io: &mut Io) {
        self.hosts.set_up(host, false);
        // Orders that the driver has not had yet would reach the replacement.
        io.effects.retain(|effect| {
            !matches!(effect, Effect::Run { host: to, .. } | Effect::KillHost(to) if *to == host)
        });
        let lost: Vec<_> = self.activations.extract_if(.., |_, (on, ..)| *on == host).collect();
        if !lost.is_empty() {
            io.note(Note::HostLost, None);
        }
        for (activation, (_, id, service)) in lost {
            self.callers.vacate(activation);
            self.queue.vacate(&service.tenant);
            if let Some(admitted) = self.take(id, io) {
                admitted.end(Code::LeaseLost.because("the call's cell host died"), io);
            }
        }
    }

    pub fn lease_lapsed(&mut self, group: GroupId, leases: &RouteLeases, io: &mut Io) {
        let now = io.now;
        let lapsed = |job: &Job| job.lease.group == group && leases.ends(job.lease, now).is_none();
        for id in self.jobs.keys_where(|_, admitted| lapsed(&admitted.job)) {
            let admitted = self.take(id, io).expect("just found");
            let code = match admitted.stage {
                Stage::Running { .. } => Code::LeaseLost,
                Stage::Queued { .. } | Stage::AwaitingCode => Code::RouteUnavailable,
            };
            admitted.end(code.because(LAPSED), io);
        }
    }

    pub fn calls_from(&self, entry: NodeId) -> Vec<CallId> {
        self.jobs.keys_where(|id, _| id.entry == entry)
    }

    /// A keyed call goes on, because its outcome can still be asked for.
    pub fn abandon(&mut self, id: CallId, io: &mut Io) {
        match self.jobs.get_mut(id) {
            Some(admitted) if admitted.job.is_keyed() => admitted.job.orphan(io.now),
            _ => _ = self.take(id, io),
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        self.hosts.tick(io);
        standing::sample(self.queue.calls_by_tenant(), io);
        let free_cells = self.hosts.free_cells() as u32;
        let CellCounts { busy, total } = self.counts();
        self.load = Load { free_cells, spare_percent: self.pressure.tick(busy * 100 / total) };
    }

    pub fn poll(&mut self, leases: &RouteLeases, io: &mut Io) {
        while let Some((_, admitted)) = self.jobs.pop_due(io.now) {
            self.leave(&admitted, io);
            let problem = match admitted.stage {
                Stage::Running { .. } => {
                    Code::DeadlineExceeded.because("the guest ran out of time")
                }
                Stage::AwaitingCode => no_code(),
                Stage::Queued { .. } => {
                    io.note(Note::QueueExpired, None);
                    self.pressure.observe(io.config.bounds.queue_wait);
                    Code::Overloaded.because("no cell came free in time")
                }
            };
            admitted.end(problem, io);
        }
        while let Some(id) = self.queue.next(self.hosts.free_cells()) {
            let Admitted { job, repairs, stage } = self.take(id, io).expect("it is queued");
            let Stage::Queued { ticket: (entered, _) } = stage else {
                unreachable!("it is queued")
            };
            self.start(job, repairs, entered, leases, io);
        }
    }
}

impl Admitted {
    fn waited_for_cell(&self) -> Duration {
        let Stage::Running { entered, since, .. } = self.stage else {
            unreachable!("it has a cell")
        };
        since - entered
    }

    fn timing(&self, now: Instant) -> Timing {
        let started = if let Stage::Running { since, .. } = self.stage { since } else { now };
        Timing { queue: started - self.job.held.deadline.arrived, wake: None, run: now - started }
    }

    /// Ends the call with the holder's own verdict, which cannot go stale.
    fn end(self, problem: Problem, io: &mut Io) {
        let timing = self.timing(io.now);
        conclude(self.job, problem.into(), timing, Instant::NEVER, io);
    }
}

const LAPSED: &str = "the holder's route lease lapsed";

fn too_late() -> Problem {
    Code::Overloaded.because("the guest could not be started in time")
}

fn no_code() -> Problem {
    Code::RouteUnavailable.because("the holder's copy of the code is being repaired")
}

fn refuse(job: Job, problem: Problem, io: &mut Io) {
    let timing =
        Timing { queue: io.now - job.held.deadline.arrived, wake: None, run: Duration::ZERO };
    conclude(job, problem.into(), timing, Instant::NEVER, io);
}

fn conclude(job: Job, outcome: Outcome, timing: Timing, valid_until: Instant, io: &mut Io) {
    let generation = Some(job.record.generation);
    let reply = Reply { outcome, generation, standing: Standing::Unkeyed, timing };
    let conclusion = Conclusion { reply, valid_until };
    match job.is_keyed() {
        true => io.signal(Signal::Record(job.held.id, conclusion)),
        false => job.held.id.conclude(conclusion, io),
    }
}
