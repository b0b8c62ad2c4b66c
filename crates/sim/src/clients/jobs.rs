//! Senders of jobs, owners who retry and cancel them, and a record of every guest that runs for one.
//!
//! A job's body is its number here. `audit.rs` judges the record.

mod audit;

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_core::control::{ControlReply, ControlRequest};
use torpor_core::event::{Event, FencedReply, RequestId};
use torpor_model::activation::{Activation, Ending};
use torpor_model::call::job::{JobCall, JobId, JobOp, JobReply, JobSettings, Sending};
use torpor_model::call::{Call, CallIds, Kind, Request, header};
use torpor_model::key_value::{KeyValueCall, KeyValueOp, KeyValueReply};
use torpor_model::stream::Streams;
use torpor_model::{
    CallKey, Code, Executed, Generation, GenerationRecord, Instant, MachineTime, Outcome, Problem,
    Revision, ServiceId, Span,
};
use torpor_state::Access;
use torpor_state::map::NodeId;

use super::{REACTION, SECRET_KEY};
use crate::dice::{ms, secs};
use crate::guests::{CALL_HEADER, goes_on, sleep_of};
use crate::observer::Purpose;
use crate::rare::Rare;
use crate::world::{Then, World};

/// One in this many random seeds has jobs.
const SEEDS: u64 = 3;
/// Of one workload. With a concurrency of one, the audit waits for each in turn.
const JOBS_MAX: usize = 80;
const SENDS_MAX: u32 = 4;
/// Comes before the number of attempts that answer 500.
const FAILS: &str = "/echo/fails/";
const REJECTS: &str = "/echo/rejects";
/// A revision has this variable if its code has a handler for jobs. Any other answers them with 200, and does nothing.
const HANDLER_VARIABLE: &str = "handles_jobs";

#[derive(Default)]
pub struct Jobs {
    /// What revisions get. None in a run without jobs.
    pub settings: Option<JobSettings>,
    /// The chance that a revision takes no jobs all the same.
    lacking_percent: u32,
    pub all: Vec<Job>,
    /// How many have started for each service.
    pub guests: BTreeMap<ServiceId, u64>,
    /// The guests that ran for ticks which had become jobs, each with its tick and its attempt.
    pub ticks: Vec<(u64, u32)>,
    /// The calls that send one, each with its entry.
    open: BTreeMap<RequestId, (NodeId, Then<Result<JobId, Problem>>)>,
    /// A recovery may have taken any job back to an earlier state.
    is_after_loss: bool,
    /// The services whose latest attempt was refused by a tiny entry, and when.
    refused_by_entry: BTreeMap<ServiceId, Instant>,
}

#[derive(Clone, Debug)]
pub struct JobDraft {
    pub service: ServiceId,
    pub target: String,
    pub delay: Duration,
    pub key: Option<CallKey>,
}

#[derive(Clone, Debug)]
pub struct Job {
    pub draft: JobDraft,
    pub first_sent: Instant,
    sends: u32,
    /// Those of them that surely had no effect.
    refusals: u32,
    /// When a sender was first told that it is kept.
    pub accepted: Option<(JobId, Instant)>,
    /// How often its owner has asked for that.
    retries: u32,
    may_be_cancelled: bool,
    cancelled: Option<Instant>,
    /// Its tenant was deleted, and all of its own generations are up to this.
    last_generation: Option<Generation>,
    /// The backup from which the cluster was restored may have it as done, or lack it as erased.
    may_have_ended: bool,
    pub runs: Vec<JobRun>,
}

#[derive(Clone, Debug)]
pub struct JobRun {
    nonce: u64,
    id: JobId,
    attempt: u32,
    generation: Generation,
    pub start: Instant,
    /// What loading its code took.
    pub wake: Duration,
    /// It gives no response for at least so long. After one, it may be cut short and still succeed.
    lasts: Duration,
    succeeds: bool,
    is_handled: bool,
    /// Its node's clock has stood still, so it may start after its claim.
    is_unaware: bool,
}

impl Jobs {
    pub fn are_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// The service's tenant is gone. Its generations were up to `last`.
    pub fn hand_over(&mut self, service: &ServiceId, last: Generation) {
        let accepted = self.all.iter_mut().filter(|it| it.accepted.is_some());
        for job in accepted.filter(|it| it.draft.service == *service) {
            job.last_generation.get_or_insert(last);
        }
    }

    /// What a cluster must do that is restored from a backup of this time.
    pub fn restored(
        &self,
        backup: std::ops::Range<Instant>,
        deleted: &BTreeMap<ServiceId, Instant>,
    ) -> Jobs {
        let restored = |job: &Job| Job {
            accepted: job.accepted.filter(|(_, at)| *at < backup.start),
            cancelled: job.cancelled.filter(|at| *at < backup.start),
            may_have_ended: job.runs.iter().any(|it| it.succeeds && it.start <= backup.end)
                || deleted.get(&job.draft.service).is_some_and(|at| *at <= backup.end),
            runs: Vec::new(),
            ..job.clone()
        };
        let all = self.all.iter().map(restored).collect();
        Jobs { settings: self.settings, all, ..Jobs::default() }
    }
}

impl JobDraft {
    pub fn of(service: &ServiceId, target: &str) -> JobDraft {
        JobDraft { service: service.clone(), target: target.into(), delay: ms(0), key: None }
    }
}

impl World {
    pub(super) fn plan_jobs(&mut self, end: Instant) {
        if self.plan.seed % SEEDS != 1 {
            return;
        }
        let (dice, jobs) = (&mut self.dice, &mut self.clients.jobs);
        jobs.is_after_loss = jobs.settings.is_some();
        jobs.settings.get_or_insert_with(|| JobSettings {
            attempts: dice.pick(&[1, 2, 3, 10]),
            concurrency: dice.pick(&[1, 2, 5, 100]),
            public: true,
            backoff: Span(dice.pick(&[ms(10), ms(200)])),
            backlog: dice.pick(&[5, 1000, 1000]),
        });
        jobs.lacking_percent = dice.pick(&[0, 0, 20]);
        let gap = dice.pick(&[ms(80), ms(250)]);
        self.recur(gap, end, |world| {
            let service = world.any_service();
            world.make_jobs(&service);
        });
        self.recur(ms(400), end, World::tend_any_job);
    }

    pub(super) fn draft_job_settings(&mut self, revision: &mut Revision) {
        let Jobs { settings, lacking_percent, .. } = self.clients.jobs;
        revision.jobs = settings.filter(|_| !self.dice.percent(lacking_percent));
        revision.variables.extend(revision.jobs.map(|_| (HANDLER_VARIABLE.into(), "1".into())));
    }

    pub(super) fn make_jobs(&mut self, service: &ServiceId) {
        let jobs = &self.clients.jobs;
        let has_room = jobs.all.len() < JOBS_MAX << u8::from(jobs.is_after_loss);
        if jobs.settings.is_none() || !has_room || !self.clients.acknowledged.contains_key(service)
        {
            return;
        }
        for _ in 0..self.dice.weighted(&[(9, 1), (1, 6)]) {
            let targets = [
                (4, "/echo".into()),
                (4, format!("/sleep/{}", self.dice.scale(ms(10), ms(600)).as_millis())),
                (2, self.draft_data_use()),
                (3, format!("{FAILS}{}", self.dice.number(1..=3))),
                (1, REJECTS.into()),
                (
                    u64::from(self.clients.jobs.settings.is_some_and(|it| it.attempts < 5)),
                    "/trap".into(),
                ),
            ];
            let delay = ms(self.dice.scale(ms(1), secs(5)).as_millis() as u64);
            let draft = JobDraft {
                service: service.clone(),
                target: self.dice.weighted(&targets),
                delay: self.dice.pick(&[ms(0), ms(0), delay]),
                key: self.dice.percent(50).then(|| self.new_key()),
            };
            let number = self.add_job(draft);
            self.send_and_repeat(number);
        }
    }

    pub fn add_job(&mut self, draft: JobDraft) -> usize {
        self.clients.jobs.all.push(Job {
            draft,
            first_sent: self.now,
            sends: 0,
            refusals: 0,
            accepted: None,
            retries: 0,
            may_be_cancelled: false,
            cancelled: None,
            last_generation: None,
            may_have_ended: false,
            runs: Vec::new(),
        });
        self.clients.jobs.all.len() - 1
    }

    /// One with a key is often sent again, also when it was accepted, as long as keys are kept.
    fn send_and_repeat(&mut self, number: usize) {
        let Some(entry) = self.workload_entry() else { return };
        let then = move |world: &mut World, is_accepted| {
            let job = &world.clients.jobs.all[number];
            let may_repeat = job.draft.key.is_some() && world.setup.keys_are_kept() > secs(600);
            let percent = if is_accepted { 40 } else { 80 };
            if may_repeat && job.sends < SENDS_MAX && world.dice.percent(percent) {
                let pause = world.dice.scale(ms(1), secs(3));
                world.after(pause, move |world| world.send_and_repeat(number));
            }
        };
        let by_owner = self.dice.percent(30);
        self.send_job(entry, number, by_owner, Box::new(then));
    }

    /// By a call, or by the control API. `then` is told whether it was accepted.
    pub fn send_job(&mut self, entry: NodeId, number: usize, by_owner: bool, then: Then<bool>) {
        let (id, job) = (RequestId(self.next_id()), &mut self.clients.jobs.all[number]);
        let JobDraft { service, target, delay, key } = job.draft.clone();
        job.sends += 1;
        let headers = [
            (CALL_HEADER, id.0.to_string()),
            (header::PREFER, "respond-async".into()),
            (header::DELAY_MS, delay.as_millis().to_string()),
        ];
        let request = Request {
            method: "POST".into(),
            authority: service.host("localhost").into(),
            target: target.into(),
            headers: headers.into_iter().collect(),
            body: number.to_string().into(),
            streams: Streams::Response,
            ..Request::default()
        };
        let ids = CallIds::new(id.0);
        let call = Call { ids, key, ..Call::new(Kind::Client, service, request) };
        let then: Then<_> = Box::new(move |world: &mut World, result: Result<JobId, Problem>| {
            world.end_send(number, &result);
            then(world, result.is_ok());
        });
        if by_owner {
            return self.send_as_owner(entry, call, then);
        }
        self.clients.jobs.open.insert(id, (entry, then));
        let arrived = MachineTime(self.clock(entry));
        self.tell(entry, Event::Call { id, call, arrived });
    }

    /// The steps of the server's edge.
    fn send_as_owner(&mut self, entry: NodeId, call: Call, then: Then<Result<JobId, Problem>>) {
        let service = call.service.clone();
        let send = move |world: &mut World, found: Result<GenerationRecord, Problem>| {
            let random = JobId(u128::from(world.dice.any()).to_le_bytes());
            let terms = (Some(&SECRET_KEY), "localhost", world.setup.key_margin);
            let begun = found.and_then(|record| {
                let release = record.release.as_ref().expect("it is deployed");
                Ok((record.generation, Sending::begin(&call, release, random, terms)?))
            });
            let (generation, (sending, job)) = match begun {
                Ok(begun) => begun,
                Err(problem) => {
                    return then(world, Err(Problem { executed: Executed::No, ..problem }));
                }
            };
            let end = move |world: &mut World, reply: Result<JobReply, Problem>| {
                let accepted = reply.and_then(|reply| match reply {
                    JobReply::Sent(first) => sending.end(first.as_ref(), Some(&SECRET_KEY)),
                    other => unreachable!("{other:?} for a new job"),
                });
                then(world, accepted.map(|it| it.id));
            };
            let access = access(&call.service, generation, JobOp::Send(job.into()));
            world.write_job(entry, access, Box::new(end));
        };
        self.look_up(entry, service, Box::new(send));
    }

    fn look_up(
        &mut self,
        entry: NodeId,
        service: ServiceId,
        then: Then<Result<GenerationRecord, Problem>>,
    ) {
        let found = |reply| match reply {
            ControlReply::Generation(record) => GenerationRecord::clone(&record),
            other => unreachable!("{other:?} for a service"),
        };
        let then = move |world: &mut World, result: Result<_, _>| then(world, result.map(found));
        self.control(entry, ControlRequest::Service { service }, Box::new(then));
    }

    fn write_job(&mut self, entry: NodeId, access: Access, then: Then<Result<JobReply, Problem>>) {
        if self.winding_down || !self.up_nodes().contains(&entry) {
            return then(self, Err(Code::ShardUnavailable.because("it was never sent")));
        }
        let write = ControlRequest::WriteKeys { access, quota_bytes: u32::MAX.into(), key: None };
        let then = |world: &mut World, result: Result<_, _>| then(world, result.map(job_reply));
        self.control(entry, write, Box::new(then));
    }

    /// Gives the reply back if its call sent no job.
    pub(super) fn answer_job(&mut self, id: RequestId, fenced: FencedReply) -> Option<FencedReply> {
        let Some((entry, then)) = self.clients.jobs.open.remove(&id) else { return Some(fenced) };
        let result = match fenced.release(MachineTime(self.clock(entry))).outcome {
            Outcome::Success(response) => Ok(parsed(response.headers.get(header::JOB))),
            Outcome::Problem(problem) => Err(problem),
        };
        self.after(REACTION, move |world| then(world, result));
        None
    }

    pub(super) fn disconnect_jobs(&mut self, node: NodeId) {
        let ended = Vec::from_iter(self.clients.jobs.open.extract_if(.., |_, it| it.0 == node));
        for (_, (_, then)) in ended {
            let problem = Code::OutcomeUnavailable.because("the connection ended");
            self.after(REACTION, move |world| then(world, Err(problem)));
        }
    }

    fn end_send(&mut self, number: usize, result: &Result<JobId, Problem>) {
        let job = &mut self.clients.jobs.all[number];
        match result {
            Ok(id) if job.accepted.get_or_insert((*id, self.now)).0 != *id => {
                self.fail("JobMadeTwice", format_args!("job {number} has a second ID, {id}"));
            }
            Ok(_) => {}
            Err(problem) if problem.code == Code::KeyReused => {
                self.fail("JobKeyRefused", format_args!("job {number} got {problem}"));
            }
            Err(problem) => job.refusals += u32::from(problem.executed == Executed::No),
        }
        let ending = result.as_ref().map_or_else(|it| it.code.as_str(), |_| "accepted");
        self.count_ending(format!("job: {ending}"));
    }

    /// Its owner retries or cancels some job, whatever its state.
    fn tend_any_job(&mut self) {
        let (Some(entry), count) = (self.workload_entry(), self.clients.jobs.all.len() as u64)
        else {
            return;
        };
        let (number, cancels) =
            (self.dice.number(count / 2..=count) as usize, self.dice.percent(50));
        self.tend_job(entry, number, cancels);
    }

    pub fn tend_job(&mut self, entry: NodeId, number: usize, cancels: bool) {
        let Some(job @ Job { accepted: Some(_), .. }) = self.clients.jobs.all.get_mut(number)
        else {
            return;
        };
        let (service, (id, _)) = (job.draft.service.clone(), job.accepted.expect("just matched"));
        job.may_be_cancelled |= cancels;
        job.retries += u32::from(!cancels);
        let end = move |world: &mut World, reply: Result<_, _>| match (reply, cancels) {
            (Err(_), _) => {}
            (Ok(_), true) => {
                world.clients.jobs.all[number].cancelled.get_or_insert(world.now);
                world.reach(Rare::JobCancelled);
            }
            (Ok(_), false) => world.reach(Rare::DeadJobRetried),
        };
        let op = if cancels { JobOp::Cancel(id) } else { JobOp::Retry(id) };
        let asked = service.clone();
        let write = move |world: &mut World, found: Result<GenerationRecord, _>| {
            if let Ok(record) = found {
                world.write_job(entry, access(&service, record.generation, op), Box::new(end));
            }
        };
        self.look_up(entry, asked, Box::new(write));
    }

    /// Records the guest that starts now, if it is an attempt's, and gives it the ending that its path asks for.
    pub fn job_run(
        &mut self,
        node: NodeId,
        Activation { service, request, lease, variables, .. }: &Activation,
        (nonce, wake): (u64, Duration),
        ending: &mut Ending,
    ) -> Option<Purpose> {
        let id = parsed(Some(request.header(header::JOB)?));
        *self.clients.jobs.guests.entry(service.clone()).or_default() += 1;
        if let Some(tick) = request.header(header::TICK) {
            let tick =
                humantime::parse_rfc3339(&parsed::<String>(Some(tick))).expect("it is a time");
            let tick_ms =
                tick.duration_since(std::time::UNIX_EPOCH).expect("it is later").as_millis();
            self.clients.jobs.ticks.push((tick_ms as u64, parsed(request.header(header::ATTEMPT))));
            return Some(Purpose::Attempt(nonce));
        }
        let (number, attempt): (usize, u32) =
            (parsed(Some(&request.body)), parsed(request.header(header::ATTEMPT)));
        let fails = request.target.strip_prefix(FAILS).and_then(|it| it.parse().ok());
        let is_handled = variables.contains_key(HANDLER_VARIABLE);
        match ending {
            Ending::Answered(_) if !is_handled => {}
            Ending::Answered(response) if Some(attempt) <= fails => response.status = 500,
            Ending::Answered(response) if request.target == REJECTS => response.status = 400,
            _ => {}
        }
        let job = &self.clients.jobs.all[number];
        if !self.may_repeat(job) && !self.may_be_unaware(node) {
            for earlier in job.runs.iter().filter(|it| it.attempt < attempt) {
                self.observer.effects.give_up(Purpose::Attempt(earlier.nonce), self.now);
            }
        }
        if (&job.draft.service, job.draft.target.as_str()) != (service, request.target.as_str()) {
            self.fail("JobChanged", format_args!("{service} ran {request:?} as job {number}"));
        }
        let run = JobRun {
            nonce,
            id,
            attempt,
            generation: lease.generation,
            start: self.now,
            wake,
            lasts: if goes_on(request) { ms(0) } else { sleep_of(request) * 9 / 10 },
            succeeds: matches!(ending, Ending::Answered(response) if response.status < 400),
            is_handled,
            is_unaware: self.may_be_unaware(node),
        };
        self.clients.jobs.all[number].runs.push(run);
        Some(Purpose::Attempt(nonce))
    }

    /// Whether it may have been forgotten, and then made anew by its key or by a recovery.
    fn may_repeat(&self, job: &Job) -> bool {
        self.clients.jobs.is_after_loss
            || (job.sends > 1 && self.clients.deleted.contains_key(&job.draft.service))
    }
}

fn parsed<T: std::str::FromStr>(text: Option<&[u8]>) -> T {
    let text = text.and_then(|it| str::from_utf8(it).ok());
    text.and_then(|it| it.parse().ok()).expect("a job keeps its headers and its body")
}

fn access(service: &ServiceId, generation: Generation, op: JobOp) -> Access {
    let op = KeyValueOp::Job(JobCall { op, unix_ms: 0 });
    Access { service: service.clone(), generation, call: KeyValueCall { store: String::new(), op } }
}

fn job_reply(reply: ControlReply) -> JobReply {
    let ControlReply::KeyValue(KeyValueReply::Job(reply)) = reply else {
        unreachable!("{reply:?} for a job")
    };
    *reply
}
