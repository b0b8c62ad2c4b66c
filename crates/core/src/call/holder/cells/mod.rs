//! The life of an activation lease, from its call's admission until its cell is free.
//!
//! A result counts only if the route lease that the call was pinned under has run without a gap. A cell
//! is free again only when its host says so, however early the call was answered. A call whose guest goes
//! on after its response stays here, so quotas and drains wait for it.

mod admission;
mod ending;
mod files;
mod jobs;
mod quota;
mod reports;
mod stream;
mod tentative;
mod turned_away;

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_fair::{Backlog, FairQueue, Pace, Tally, Ticket};
use torpor_model::activation::{ActivationId, HostId};
use torpor_model::api::CellCounts;
use torpor_model::call::{CallIds, Reply, Response, Timing};
use torpor_model::overload::Overload;
use torpor_model::{Code, Digest, Instant, Problem};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;

use self::ending::refuse;
use self::files::FileCalls;
pub(in crate::call) use self::jobs::{JOBS, Submission};
use self::quota::AwaitingShare;
use self::tentative::TentativeRuns;
use self::turned_away::TurnedAway;
use super::callers::Callers;
use super::hosts::Hosts;
use super::open_streams::OpenStreams;
use crate::call::entry::spill::Pressure;
use crate::call::{CallId, EffectLease, PinnedCall};
use crate::config::Bounds;
use crate::event::Effect;
use crate::io::{Io, Signal};
use crate::shard::lease::RouteLeases;
use crate::shares::OfTenant;
use crate::telemetry::note::Note;
use crate::tenancy::meter::Payer;
use crate::tenancy::quota_grant;
use crate::timed::{Table, Timed};
use crate::wire::Load;

/// Code that is still unusable after this many repairs will not be mended by another.
const REPAIRS_MAX: u8 = 2;

pub(crate) struct Cells {
    /// The node lacks code that it cannot store, so calls should go to other replicas.
    pub stands_aside: bool,
    hosts: Hosts,
    jobs: Timed<CallId, Admitted>,
    /// Each tenant holds the cells that it has, so the one with the fewest goes first.
    queue: FairQueue<torpor_model::Name, CallId>,
    pace: Pace,
    backlog: Backlog,
    awaiting_share: AwaitingShare,
    awaiting_code: BTreeSet<(Digest, CallId)>,
    /// One for each busy cell, and each call for files. Its call may be gone already.
    activations: Table<ActivationId, (HostId, CallId, Payer, CallIds)>,
    /// Failures that wait until their activations can no longer act.
    verdicts: Timed<CallId, (Box<PinnedCall>, Reply)>,
    tentative: TentativeRuns,
    callers: Callers,
    open_streams: OpenStreams,
    /// Streams whose deadlines have moved in this tick, while those of their callees have not.
    pub unextended: BTreeSet<ActivationId>,
    files: FileCalls,
    /// The calls that are being kept as jobs.
    submissions: Tally,
    turned_away: TurnedAway,
    pressure: Pressure,
    load: Load,
}

struct Admitted {
    pinned: Box<PinnedCall>,
    stage: Stage,
    repairs: u8,
    answer: Answer,
    /// From its first frame on.
    stream: Option<Box<stream::Stream>>,
}

enum Answer {
    Owed,
    /// The response of a firing or an attempt waits for its guest's end, and with it the next tick or attempt.
    Withheld(Box<(Response, Timing)>),
    Given,
}

#[derive(Clone, Copy)]
enum Stage {
    AwaitingShare { place: u64 },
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
            queue: FairQueue::default(),
            pace: Pace::default(),
            backlog: Backlog::default(),
            awaiting_share: AwaitingShare::default(),
            awaiting_code: BTreeSet::new(),
            activations: Table::default(),
            verdicts: Timed::default(),
            tentative: TentativeRuns::default(),
            callers: Callers::default(),
            open_streams: OpenStreams::new(bounds),
            unextended: BTreeSet::new(),
            files: FileCalls::default(),
            submissions: Tally::default(),
            turned_away: TurnedAway::default(),
            pressure: Pressure::default(),
            load: Load::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.jobs.len() + self.verdicts.len() + self.tentative.len()
    }

    pub fn has_call_from_before(&self, time: Instant) -> bool {
        self.jobs.any(|it| it.pinned.accepted.deadline.arrived <= time)
            || self.verdicts.any(|it| it.0.accepted.deadline.arrived <= time)
    }

    pub fn next_due(&self) -> Instant {
        self.jobs.next_due().min(self.verdicts.next_due())
    }

    pub fn counts(&self) -> CellCounts {
        self.hosts.counts()
    }

    /// Calls that wait for their quota, a cell or their code.
    pub fn queued(&self) -> usize {
        self.awaiting_share.len() + self.queue.len() + self.awaiting_code.len()
    }

    pub fn all_hosts_up(&self) -> bool {
        self.hosts.all_up()
    }

    pub fn can_run(&self) -> bool {
        !self.stands_aside && self.hosts.any_responsive()
    }

    pub fn load(&self) -> Load {
        Load { spare_percent: self.pressure.spare_percent(), ..self.load }
    }

    /// The call that an activation runs, unless that has been ended.
    pub fn running(&mut self, activation: ActivationId) -> Option<(HostId, &mut PinnedCall)> {
        let (host, id, ..) = self.activations.get(&activation)?;
        Some((*host, &mut self.jobs.get_mut(*id)?.pinned))
    }

    /// Returns the activation whose effects may now go on.
    pub fn renew_call_lease(&mut self, id: CallId, until: Instant) -> Option<ActivationId> {
        let admitted = self.jobs.get_mut(id)?;
        admitted.pinned.accepted.lease.renew_call_lease(until);
        admitted.activation()
    }

    /// The call's client has its success, so a guest that goes on needs only its route lease. Returns
    /// its activation.
    pub fn succeeded(&mut self, id: CallId) -> Option<ActivationId> {
        let mut admitted = self.jobs.remove(id)?;
        let (until, activation) = (admitted.pinned.stops_at, admitted.activation());
        admitted.pinned.accepted.lease = EffectLease::Succeeded { until };
        self.jobs.insert(id, until, admitted);
        activation
    }

    pub fn timeout_of(&self, id: CallId) -> Option<Duration> {
        Some(self.jobs.get(id)?.pinned.accepted.deadline.longest)
    }

    /// Returns the activation, if it runs and has yet to respond.
    pub fn extend(&mut self, id: CallId, timeout: Duration, io: &Io) -> Option<ActivationId> {
        let admitted = self.jobs.get_mut(id).filter(|it| matches!(it.answer, Answer::Owed))?;
        admitted.pinned.extend(timeout);
        admitted.move_with_caller(io);
        let (activation, due) = (admitted.activation()?, admitted.pinned.stops_at);
        let admitted = self.jobs.remove(id).expect("just found");
        self.jobs.insert(id, due, admitted);
        Some(activation)
    }

    /// Undoes what the call's stage set up.
    fn leave(&mut self, admitted: &Admitted, io: &mut Io) {
        let pinned = &admitted.pinned;
        match admitted.stage {
            Stage::AwaitingShare { place } => {
                self.awaiting_share.leave(pinned.accepted.tenant(), place)
            }
            Stage::Queued { ticket } => _ = self.queue.remove(pinned.accepted.tenant(), ticket),
            Stage::AwaitingCode => {
                _ = self.awaiting_code.remove(&(pinned.code(), pinned.accepted.id))
            }
            Stage::Running { host: JOBS, activation, .. } => self.vacate_submission(activation, io),
            Stage::Running { host, activation: id, .. } if self.activations.contains_key(&id) => {
                io.effects.push(Effect::Cancel { host, id });
                io.signal(Signal::Cancelled(id));
            }
            Stage::Running { .. } => {}
        }
    }

    fn take(&mut self, id: CallId, io: &mut Io) -> Option<Admitted> {
        let admitted = self.jobs.remove(id)?;
        self.leave(&admitted, io);
        Some(admitted)
    }

    fn await_code(&mut self, admitted: Admitted, io: &mut Io) {
        let Admitted { pinned, repairs, .. } = admitted;
        io.note(Note::CodeAwaited, None);
        io.signal(Signal::CodeUnusable(pinned.code(), io.shard_of(&pinned.accepted.call.service)));
        if repairs >= REPAIRS_MAX || self.awaiting_code.len() >= io.config.bounds.queue_calls.max(1)
        {
            return refuse(pinned, no_code(), io);
        }
        let (id, due) = (pinned.accepted.id, pinned.accepted.deadline.refuse_by());
        self.awaiting_code.insert((pinned.code(), id));
        self.jobs.insert(id, due, Admitted::new(pinned, Stage::AwaitingCode, repairs + 1));
    }

    pub fn code_repaired(
        &mut self,
        component: Digest,
        whole: bool,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        self.files.repaired(component, whole, &mut io.effects);
        let waiting = self.awaiting_code.iter().filter(|(wanted, _)| *wanted == component);
        for id in waiting.map(|(_, id)| *id).collect::<Vec<_>>() {
            let Admitted { pinned, repairs, .. } = self.take(id, io).expect("it waits");
            match whole {
                true => self.enter(pinned, repairs, leases, io),
                false => refuse(pinned, no_code(), io),
            }
        }
    }

    pub fn host_up(&mut self, host: HostId) {
        self.hosts.set_up(host, true);
    }

    pub fn note_rests(&mut self, rests: impl Fn(HostId) -> bool, now: Instant) {
        self.hosts.note_rests(rests, now);
    }

    pub fn host_beat(&mut self, host: HostId) {
        self.hosts.beat(host);
    }

    pub fn host_down(&mut self, host: HostId, leases: &RouteLeases, io: &mut Io) {
        self.hosts.set_up(host, false);
        // Orders that the driver has not had yet would reach the replacement.
        io.effects.retain(|effect| {
            !matches!(effect, Effect::Run { host: to, .. } | Effect::KillHost(to) if *to == host)
        });
        let lost: Vec<_> = self.activations.extract_if(.., |_, (on, ..)| *on == host).collect();
        if !lost.is_empty() {
            io.note(Note::HostLost, None);
        }
        for (activation, (_, id, (service, _, _), _)) in lost {
            self.callers.vacate(activation);
            self.open_streams.vacate(activation, &service);
            self.tentative.vacate(id);
            self.queue.release(&service.tenant, 1);
            if let Some(admitted) = self.take(id, io) {
                let problem = Code::LeaseLost.because("the call's cell host died");
                self.cut(admitted, problem, leases, io);
            }
        }
    }

    pub fn lease_lapsed(&mut self, group: GroupId, leases: &RouteLeases, io: &mut Io) {
        let now = io.now;
        let lapsed = |pinned: &PinnedCall| {
            pinned.lease.group == group && leases.ends(pinned.lease, now).is_none()
        };
        for id in self.jobs.keys_where(|_, admitted| lapsed(&admitted.pinned)) {
            let admitted = self.take(id, io).expect("just found");
            let code = match admitted.stage {
                Stage::Running { .. } => Code::LeaseLost,
                _ => Code::RouteUnavailable,
            };
            self.end(admitted, code.because(LAPSED), io);
        }
    }

    /// Stops the guests whose claims have ended. One that only waits would keep its connections open.
    fn stop_unclaimed(&mut self, io: &mut Io) {
        let is_unclaimed = |it: &Admitted| {
            matches!(it.pinned.accepted.lease, EffectLease::Claim { claim, is_durable: true, .. }
                if it.activation().is_some() && io.claims.ends(claim, io.now).is_none())
        };
        for id in self.jobs.keys_where(|_, it| is_unclaimed(it)) {
            self.stop(id, "the claim of the call's key has ended", io);
        }
    }

    /// The guest wants to act, and never may again.
    pub fn fence_off(&mut self, id: CallId, io: &mut Io) {
        io.note(Note::EffectFenced, None);
        self.stop(id, "a lease of the call has ended", io);
    }

    /// Ends a running call as `lease_lost`.
    pub fn stop(&mut self, id: CallId, reason: &str, io: &mut Io) {
        let admitted = self.take(id, io).expect("its guest is running");
        self.end(admitted, Code::LeaseLost.because(reason), io);
    }

    /// Puts off the failures that wait for effects, and those that will.
    pub fn postpone(&mut self, by: Duration) {
        self.verdicts.postpone(by, |_| true);
        self.jobs.values_mut().for_each(|it| it.pinned.acts_until = it.pinned.acts_until + by);
    }

    pub fn calls_from(&self, entry: NodeId) -> Vec<CallId> {
        self.jobs.keys_where(|id, _| id.entry == entry)
    }

    /// A keyed call goes on, because its outcome can still be asked for.
    pub fn abandon(&mut self, id: CallId, io: &mut Io) {
        let Some(Admitted { pinned, .. }) = self.jobs.get_mut(id) else { return };
        match pinned.accepted.lease {
            EffectLease::Succeeded { .. } => {}
            EffectLease::Claim { .. } => pinned.orphan(io.now),
            EffectLease::CallLease(_) => {
                let admitted = self.take(id, io).expect("just found");
                admitted.remark_on_cut("its entry gave the call up", io);
            }
        }
    }

    pub fn tick(&mut self, io: &mut Io) {
        self.hosts.tick(io);
        self.turned_away.tick(io.now);
        if !io.planted(Bug::ActWithoutClaim) && !io.planted(Bug::OutliveClaim) {
            self.stop_unclaimed(io);
        }
        let tenants = self.queue.tenants().map(|it| it.0).chain(self.files.tenants.holders());
        quota_grant::sample(tenants.map(|it| (it, self.calls_of(it))), io);
        let free_cells = self.hosts.free_cells() as u32;
        let CellCounts { busy, total } = self.counts();
        self.load =
            Load { free_cells, spare_percent: self.pressure.tick(busy * 100 / total), ..self.load };
    }

    pub fn poll(&mut self, leases: &RouteLeases, io: &mut Io) {
        self.give_verdicts(io);
        while let Some((id, admitted)) = self.jobs.pop_due(io.now) {
            if let Some(until) = admitted.awaits_ledger_until(io).or(admitted.streams_until(io.now))
            {
                self.jobs.insert(id, until, admitted);
                continue;
            }
            self.leave(&admitted, io);
            let problem = match admitted.stage {
                Stage::Running { .. } => {
                    self.time_out(admitted, leases, io);
                    continue;
                }
                Stage::AwaitingShare { .. } => {
                    self.admit_overdue(admitted.pinned, leases, io);
                    continue;
                }
                Stage::AwaitingCode => no_code(),
                Stage::Queued { .. } => {
                    io.note(Note::QueueExpired, None);
                    self.pressure.observe_refusal();
                    Overload::CellWait.into()
                }
            };
            self.end(admitted, problem, io);
        }
        while let Some((id, entered)) = self.next_in_line(self.hosts.free_cells()) {
            let Admitted { pinned, repairs, .. } = self.take(id, io).expect("it is queued");
            self.pace.count(io.now - Instant(0));
            self.start(pinned, repairs, entered, leases, io);
        }
        self.admit_awaiting(leases, io);
    }
}

impl Admitted {
    fn new(pinned: Box<PinnedCall>, stage: Stage, repairs: u8) -> Admitted {
        Admitted { pinned, stage, repairs, answer: Answer::Owed, stream: None }
    }

    fn activation(&self) -> Option<ActivationId> {
        let Stage::Running { activation, .. } = self.stage else { return None };
        Some(activation)
    }

    /// A guest goes on after its response for as long as its success is being offered to the ledger.
    fn awaits_ledger_until(&self, io: &Io) -> Option<Instant> {
        let (Answer::Given, EffectLease::Claim { claim, .. }) =
            (&self.answer, self.pinned.accepted.lease)
        else {
            return None;
        };
        Some(io.claims.ends(claim, io.now)?.min(self.pinned.stops_at))
            .filter(|until| io.now < *until)
    }

    fn waited_for_cell(&self) -> Duration {
        let Stage::Running { entered, since, .. } = self.stage else {
            unreachable!("it has a cell")
        };
        since - entered
    }

    fn timing(&self, now: Instant) -> Timing {
        let started = if let Stage::Running { since, .. } = self.stage { since } else { now };
        Timing {
            queue: started - self.pinned.accepted.deadline.arrived,
            wake: None,
            run: now - started,
            host: self.pinned.host_time.total(now),
        }
    }
}

const LAPSED: &str = "the holder's route lease lapsed";

fn too_late() -> Problem {
    Overload::LateStart.into()
}

fn no_code() -> Problem {
    Code::RouteUnavailable.because("the holder's copy of the code is being repaired")
}
