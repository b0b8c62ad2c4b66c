//! Keeps the history of the calls that this node answers, on a thread of its own.
//!
//! Each call thread adds to its own batch, whose lock is contended only when that is collected: at the end of
//! a slot, when it is due, and before each read. So a reader sees every call that has been answered.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use torpor_cell::{Heap, now};
use torpor_core::event::Event;
use torpor_core::telemetry::calls::{Batch, Clock, History, Record, Survey};
use torpor_core::telemetry::stored;
use torpor_model::activity::SLOT_SECONDS;
use torpor_model::logs::CallOutput;
use torpor_model::{Generation, MachineTime, Name, ServiceId};

use crate::driver::Inputs;
use crate::otlp::Exporter;
use crate::stored_logs::LogKeeper;
use crate::workers;

/// Beyond it a task is dropped. Its reader then names this node as silent, and each later read repeats a `Forget`.
const TASKS_MAX: usize = 1024;
const COLLECT_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Recorder {
    batches: Arc<[OpenBatch]>,
    tasks: Sender<Task>,
    pub exporter: Option<Arc<Exporter>>,
    pub logs: LogKeeper,
}

#[repr(align(128))]
struct OpenBatch(Mutex<Batch>);

pub(crate) enum Task {
    /// A sender is dropped once that is done.
    Collect(Option<Sender<()>>),
    Survey(Box<Survey>),
    Ran(Vec<((ServiceId, Generation), u64)>),
    Forget(Name, Generation),
    Doubt(RangeInclusive<MachineTime>),
}

impl OpenBatch {
    fn lock(&self) -> MutexGuard<'_, Batch> {
        self.0.lock().expect("a panic ends the process")
    }

    fn collect(&self, exporter: Option<&Exporter>) -> Batch {
        let batch = std::mem::replace(&mut *self.lock(), Batch::new(exporter.is_some()));
        exporter.inspect(|it| it.add_calls(&batch));
        batch
    }
}

impl Recorder {
    /// Its thread ends with the last clone.
    pub fn start(
        call_threads: usize,
        history: History,
        exporter: Option<Exporter>,
        logs: LogKeeper,
        inputs: Inputs,
    ) -> std::io::Result<Recorder> {
        let exporter = exporter.map(Arc::new);
        let batches: Arc<[_]> =
            (0..call_threads).map(|_| OpenBatch(Batch::new(exporter.is_some()).into())).collect();
        let (tasks, queue) = crossbeam_channel::bounded(TASKS_MAX);
        let recorder = Recorder {
            batches: batches.clone(),
            tasks,
            exporter: exporter.clone(),
            logs: logs.clone(),
        };
        std::thread::Builder::new().name("records".into()).spawn(move || {
            Heap::enable_thread_cache();
            keep(history, (&batches, exporter.as_deref()), &logs, &queue, &inputs);
        })?;
        Ok(recorder)
    }

    pub fn add(&self, service: Option<ServiceId>, record: Record) {
        let is_due = self.batches[workers::index().unwrap_or(0)].lock().add(service, record);
        if is_due {
            self.ask(Task::Collect(None));
        }
    }

    pub fn add_output(&self, output: CallOutput) {
        self.logs.add_output(&output);
        if let Some(exporter) = &self.exporter {
            exporter.add_output(output);
        }
    }

    pub fn ask(&self, task: Task) {
        let _is_full = self.tasks.try_send(task);
    }

    fn collect(&self) {
        let (done, collected) = crossbeam_channel::bounded(1);
        self.ask(Task::Collect(Some(done)));
        let _is_done = collected.recv_timeout(COLLECT_WAIT);
    }

    /// For a node whose core has stopped.
    pub fn finish(&self) {
        self.collect();
        self.logs.close();
    }

    /// For a node that has answered its last call.
    pub fn finish_export(&self) {
        if let Some(exporter) = &self.exporter {
            self.collect();
            exporter.drain();
        }
    }
}

pub(crate) fn clock() -> Clock {
    Clock { now: now(), unix: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() }
}

fn keep(
    mut history: History,
    (batches, exporter): (&[OpenBatch], Option<&Exporter>),
    logs: &LogKeeper,
    tasks: &Receiver<Task>,
    inputs: &Inputs,
) {
    let mut collected = clock();
    loop {
        Heap::tidy_now_and_then();
        let slot_ends =
            Duration::from_secs((collected.unix.as_secs() / SLOT_SECONDS + 1) * SLOT_SECONDS);
        let task = tasks.recv_timeout(collected.now + (slot_ends - collected.unix) - now());
        collected = clock();
        for open in batches {
            logs.add_records(history.add(open.collect(exporter), clock()));
        }
        match task {
            Ok(Task::Survey(survey)) if survey.wants_records() => {
                logs.ask(stored::Task::ReadRecords(survey))
            }
            Ok(Task::Survey(survey)) => {
                inputs.complete_blocking(Event::Surveyed(history.survey(&survey, clock())))
            }
            Ok(Task::Ran(ran)) => _ = history.add(Batch::of_cpu(ran, collected.now), collected),
            Ok(Task::Forget(tenant, up_to)) => {
                history.forget(&tenant, up_to);
                logs.ask(stored::Task::Forget(tenant, up_to));
            }
            Ok(Task::Doubt(span)) => {
                let [from, to] = [span.start(), span.end()].map(|it| collected.unix_at(it.0));
                logs.ask(stored::Task::Doubt(from, to));
                history.doubt(span);
            }
            Ok(Task::Collect(done)) => drop(done),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
