//! A host's calls in flight, run one turn at a time in the order that [`Scheduler`] decides.
//!
//! A call is a future that only this module polls, and a turn is one poll. So everything that a call
//! does, from loading its code to resetting its cell, waits for its tenant's turn and is charged to
//! it. A call is reported as finished only after its future is dropped, so its cell is free by then.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use torpor_fair::Table;
use torpor_model::activation::{Activation, ActivationId, Ending, Finished, Responded};
use torpor_model::call::Response;
use torpor_model::overload::Overload;
use torpor_model::{Digest, Instant, MachineTime, Name};
use torpor_sched::{Decision, Scheduler};

use super::bell::Bell;
use super::code_cache::CodeCache;
use super::code_file::PAYER;
use super::machine::RealMachine;
use super::process::Settings;
use super::{HostCallRouter, Report};
use crate::clock::Stopwatch;
use crate::guest::{self, Budget, Handler, Machine};
use crate::now;

/// A host has ample room while it uses no more than this part of its memory and its wide cells.
const AMPLE_PARTS: usize = 8;

pub(super) struct Calls {
    cells: usize,
    host: Arc<Host>,
    scheduler: Scheduler,
    /// Since when, and with their code if that was loaded.
    waiting: Table<ActivationId, (Box<Activation>, Instant, Option<Handler>)>,
    started: Table<ActivationId, Started>,
    woken: Arc<Woken>,
    reports: Vec<Report>,
}

struct Host {
    code: CodeCache,
    machine: Arc<RealMachine>,
    budget: Budget,
    /// None if every cell is wide.
    wide_cells: Option<torpor_fair::Budget>,
    /// Left by a call that goes on, with whether it is only a head, and the time of its wake.
    response: Mutex<Option<(Response, bool, Option<Duration>)>>,
}

struct Started {
    future: Pin<Box<dyn Future<Output = (Ending, Option<Duration>)>>>,
    signals: Arc<Signals>,
    waker: Waker,
    waited: Duration,
    since: Instant,
    cpu: Duration,
}

impl Started {
    fn run(&self, wake: Option<Duration>, now: Instant) -> Duration {
        now - (self.since + wake.unwrap_or_default())
    }
}

/// The calls that want another turn.
struct Woken {
    ids: Mutex<Vec<ActivationId>>,
    bell: Arc<Bell>,
}

/// What a call shares with those who wake it.
struct Signals {
    id: ActivationId,
    woken: Arc<Woken>,
    is_cancelled: AtomicBool,
}

impl Wake for Signals {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.woken.ids.lock().expect("a panic ends the host").push(self.id);
        self.woken.bell.ring();
    }
}

impl Signals {
    /// A cancelled call stops in its next turn. `work` is pinned, so that it is not copied.
    fn unless_cancelled<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        poll_fn(move |context| match self.is_cancelled.load(Relaxed) {
            true => Poll::Ready(None),
            false => work.as_mut().poll(context).map(Some),
        })
    }
}

impl Calls {
    pub fn new(settings: &Settings, router: Arc<HostCallRouter>) -> anyhow::Result<Calls> {
        let budget = Budget::new(settings.memory_bytes_max);
        let code = CodeCache::new(settings, budget.clone())?;
        let woken = Arc::new(Woken { ids: Mutex::default(), bell: router.bell() });
        let machine =
            RealMachine::start(code.engines(), settings.wide_cells, router, code.archives())?;
        let wide_cells = (settings.wide_cells < settings.cells)
            .then(|| torpor_fair::Budget::new(settings.wide_cells as usize));
        let host = Arc::new(Host { code, machine, budget, wide_cells, response: Mutex::default() });
        let preloading = host.clone();
        tokio::spawn(async move { preloading.code.preload().await });
        Ok(Calls {
            cells: settings.cells as usize,
            host,
            scheduler: Scheduler::default(),
            waiting: Table::default(),
            started: Table::default(),
            woken,
            reports: Vec::new(),
        })
    }

    pub fn arrive(&mut self, mut activation: Box<Activation>) {
        assert!(self.waiting.len() + self.started.len() < self.cells, "the node overfilled a host");
        let (now, handler) = (now(), self.host.code.loaded(activation.code().name));
        let Activation { service, lease, .. } = &mut *activation;
        // Its load may wait for as long.
        lease.turn_by = MachineTime(self.scheduler.arrive(now, service, lease, handler.is_none()));
        self.waiting.insert(activation.lease.id, (activation, now, handler));
    }

    pub fn forget_code(&self, components: &[Digest]) {
        self.host.code.forget(components);
    }

    /// For a call that never arrived.
    pub fn refuse(&mut self, id: ActivationId) {
        let problem = Overload::HostBodies.into();
        self.report_unstarted(id, Ending::Failed(problem), Duration::ZERO);
    }

    /// These tenants get no turn, until the next call of this.
    pub fn hold(&mut self, tenants: Vec<Name>) {
        self.scheduler.hold(tenants);
    }

    pub fn cancel(&mut self, id: ActivationId) {
        if let Some(started) = self.started.get(&id) {
            started.signals.is_cancelled.store(true, Relaxed);
            started.waker.wake_by_ref();
        } else if self.waiting.contains_key(&id) {
            self.scheduler.leave(now(), id);
            self.end_waiting(id, Ending::Cancelled);
        }
    }

    /// No call wants a turn, so the host is about to sleep.
    pub fn rest(&self) {
        self.host.machine.rest();
    }

    /// Whether so little is taken that no other host need be woken for room.
    pub fn have_ample_room(&self) -> bool {
        let Host { budget, wide_cells, .. } = &*self.host;
        let has_cells = |cells: &torpor_fair::Budget| cells.used() <= cells.bound() / AMPLE_PARTS;
        self.started.is_empty()
            || (wide_cells.iter().all(has_cells) && budget.is_within(AMPLE_PARTS as u64))
    }

    pub fn responses(&mut self) -> impl Iterator<Item = Report> {
        self.reports.extract_if(.., |report| matches!(report, Report::Responded(_)))
    }

    pub fn reports(&mut self) -> impl Iterator<Item = Report> {
        self.reports.drain(..)
    }

    /// For about as long as a `batch`. Says whether there may be more. Unless guests `may_run`, it only refuses.
    pub fn give_turns(&mut self, batch: Duration, may_run: bool) -> bool {
        let mut now = now();
        let until = now + batch;
        loop {
            for id in self.woken.ids.lock().expect("a panic ends the host").drain(..) {
                self.scheduler.wake(id);
            }
            match if may_run { self.scheduler.decide(now) } else { self.scheduler.overdue(now) } {
                None => return false,
                Some(Decision::Refuse(id, problem)) => {
                    self.end_waiting(id, Ending::Failed(problem))
                }
                Some(Decision::Run(id)) => {
                    now = self.turn(id, crate::now());
                    // An answer should not sit through somebody else's whole slice.
                    if now >= until || (!self.reports.is_empty() && self.scheduler.any_cpu_bound())
                    {
                        return true;
                    }
                }
            }
        }
    }

    /// Returns the time at its end.
    fn turn(&mut self, id: ActivationId, start: Instant) -> Instant {
        if let Some((activation, arrived, handler)) = self.waiting.swap_remove(&id) {
            let handler = handler.or_else(|| self.host.code.loaded(activation.code().name));
            let (woken, is_cancelled) = (self.woken.clone(), AtomicBool::new(false));
            let signals = Arc::new(Signals { id, woken, is_cancelled });
            // In this order it is made in its box. Otherwise its 8 KB are copied there.
            let (place, host) = (Box::new_uninit(), self.host.clone());
            let future = Box::write(place, call(host, activation, handler, signals.clone()));
            let started = Started {
                future: Box::into_pin(future),
                waker: signals.clone().into(),
                signals,
                waited: start - arrived,
                since: start,
                cpu: Duration::ZERO,
            };
            self.started.insert(id, started);
        }
        let Started { future, waker, cpu, .. } = self.started.get_mut(&id).expect("it has a turn");
        let stopwatch = Stopwatch::start(start);
        let progress = future.as_mut().poll(&mut Context::from_waker(waker));
        let end = now();
        let cost = stopwatch.stop(end);
        *cpu += cost;
        self.host.code.give_back_memory();
        self.scheduler.ran(id, cost);
        match progress {
            Poll::Ready((ending, wake)) => self.end_started(id, ending, wake, end),
            Poll::Pending => {
                self.host.machine.note_unfinished(*cpu);
                self.report_response(id, end)
            }
        }
        end
    }

    fn report_response(&mut self, id: ActivationId, now: Instant) {
        let left = self.host.response.lock().expect("a panic ends the host").take();
        let Some((response, is_head, wake)) = left else { return };
        let started = &self.started[&id];
        let (waited, run) = (started.waited, started.run(wake, now));
        self.reports.push(Report::Responded(Responded {
            id,
            response,
            is_head,
            waited,
            wake,
            run,
        }));
    }

    fn end_waiting(&mut self, id: ActivationId, ending: Ending) {
        let (_, arrived, _) = self.waiting.swap_remove(&id).expect("it has had no turn");
        self.report_unstarted(id, ending, now() - arrived);
    }

    fn report_unstarted(&mut self, id: ActivationId, ending: Ending, waited: Duration) {
        self.reports.push(Report::Finished(Finished {
            id,
            ending,
            waited,
            wake: None,
            run: Duration::ZERO,
            cpu: Duration::ZERO,
            memory_bytes: 0,
        }));
    }

    fn end_started(
        &mut self,
        id: ActivationId,
        ending: Ending,
        wake: Option<Duration>,
        now: Instant,
    ) {
        let started = self.started.swap_remove(&id).expect("it has had a turn");
        let (waited, run, cpu) = (started.waited, started.run(wake, now), started.cpu);
        drop(started);
        self.scheduler.leave(now, id);
        let memory_bytes = self.host.budget.release(id);
        let finished = Finished { id, ending, waited, wake, run, cpu, memory_bytes };
        self.reports.push(Report::Finished(finished));
    }
}

/// How the call ended, and how long it waited for its code unless that was loaded.
async fn call(
    host: Arc<Host>,
    activation: Box<Activation>,
    loaded: Option<Handler>,
    signals: Arc<Signals>,
) -> (Ending, Option<Duration>) {
    let (handler, wake) = match loaded {
        Some(handler) => (Ok(handler), None),
        None => {
            let start = now();
            (Box::pin(wake(&host, &activation, &signals)).await, Some(now() - start))
        }
    };
    let respond = |response, is_head| {
        *host.response.lock().expect("a panic ends the host") = Some((response, is_head, wake));
    };
    let ending = match handler {
        Err(ending) => ending,
        Ok(handler) => {
            let wide_cells = host.wide_cells.as_ref().filter(|_| !handler.is_narrow());
            let tenant = || Some(activation.service.tenant.clone());
            let wide_cell = wide_cells.map(|it| it.try_acquire(tenant(), 1));
            if let Some(None) = wide_cell {
                return (Ending::Failed(Overload::HostCells.into()), wake);
            }
            let machine = host.machine.clone();
            let run = pin!(guest::run(machine, &host.budget, &handler, *activation, respond));
            signals.unless_cancelled(run).await.unwrap_or(Ending::Cancelled)
        }
    };
    (ending, wake)
}

async fn wake(host: &Host, activation: &Activation, signals: &Signals) -> Result<Handler, Ending> {
    let (Activation { lease, service, .. }, code) = (activation, activation.code());
    let permit = pin!(async {
        tokio::select! {
            biased;
            permit = host.code.permit(&service.tenant, code.name) => permit,
            () = async { host.machine.sleep_until(lease.turn_by.0).await } => None,
        }
    });
    let permit = signals.unless_cancelled(permit).await.ok_or(Ending::Cancelled)?;
    let too_much = || Ending::Failed(Overload::HostLoads.into());
    let permit = permit.ok_or_else(too_much)?;
    if now() >= lease.start_by.0 {
        return Err(Ending::TooLate);
    }
    // A load is never abandoned, or calls with short deadlines could keep large code cold for ever.
    let load = host.code.load(code, permit);
    PAYER.scope(service.tenant.clone(), load).await.ok_or(Ending::CodeUnusable)
}
