//! The node's handle on its compilers: a fixed set of low-priority processes behind a bounded queue.
//!
//! A compiler takes one job at a time, so when one dies, the job that killed it is known.

pub(crate) mod build;
mod direct;
mod process;

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use torpor_model::activation::ComponentFacts;
use torpor_model::limits::COMPONENT_BYTES_MAX;
use torpor_model::{Code, Problem, Size, Span};

use self::process::Settings;
pub use self::process::compiler_main;
use crate::child::{Child, ChildCommand, Place, Supervisor};

/// More threads take more memory, and the serial part of a compile soon dominates.
const THREADS_MAX: usize = 8;

#[derive(Clone, Debug)]
pub struct CompilerConfig {
    pub command: ChildCommand,
    pub processes: usize,
    /// How many threads one process uses on a large component, or on the only one.
    pub threads: usize,
    /// Jobs that wait for a process.
    pub queue_jobs_max: usize,
    /// The components of all jobs, waiting or running.
    pub queue_bytes_max: usize,
    /// For one process.
    pub memory_bytes_max: u64,
    /// For one job, from when a process takes it.
    pub time_max: Duration,
}

impl CompilerConfig {
    pub fn new(command: ChildCommand, processes: usize) -> CompilerConfig {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        CompilerConfig {
            command,
            processes,
            threads: cores.min(THREADS_MAX),
            queue_jobs_max: 256,
            queue_bytes_max: 4 * COMPONENT_BYTES_MAX,
            memory_bytes_max: 4 << 30,
            time_max: Duration::from_secs(300),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compiled {
    /// Sealed with the digest of the component, or the name of the engine.
    pub artifact: Bytes,
    pub facts: ComponentFacts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    Component(Bytes),
    /// Gives the engine of the uploads that have this skeleton.
    Skeleton(Bytes),
}

impl Source {
    pub fn bytes(&mut self) -> &mut Bytes {
        let (Source::Component(bytes) | Source::Skeleton(bytes)) = self;
        bytes
    }
}

type Verdict = Result<Compiled, Problem>;

struct Job {
    source: Source,
    /// No other job waited or ran when it came, so its client need not wait for one thread.
    is_alone: bool,
    verdict: oneshot::Sender<Verdict>,
    _bytes: OwnedSemaphorePermit,
}

/// Dropping it kills and reaps the processes.
pub struct Compiler {
    jobs: mpsc::Sender<Job>,
    queue_bytes: Arc<Semaphore>,
    queue_bytes_max: usize,
    _supervisor: Supervisor,
}

impl Compiler {
    pub fn start(config: CompilerConfig) -> io::Result<Compiler> {
        assert!(config.processes > 0 && config.threads > 0);
        let (jobs, queue) = mpsc::channel(config.queue_jobs_max);
        let queue = Arc::new(Mutex::new(queue));
        let keep = |_, place| keep(place, config.clone(), queue.clone());
        let command = ChildCommand { plain_heap: true, ..config.command.clone() };
        let _supervisor = Supervisor::start("compilers", &command, config.processes, keep)?;
        let queue_bytes_max = config.queue_bytes_max;
        let queue_bytes = Arc::new(Semaphore::new(queue_bytes_max));
        Ok(Compiler { jobs, queue_bytes, queue_bytes_max, _supervisor })
    }

    /// Fails with `invalid_component` if it can never work, and with `overloaded` if it may later.
    /// Dropping the future withdraws a job that has not started.
    pub async fn compile(&self, component: Bytes) -> Result<Compiled, Problem> {
        self.compile_source(Source::Component(component)).await
    }

    pub async fn compile_source(&self, mut source: Source) -> Result<Compiled, Problem> {
        build::check_envelope(source.bytes())?;
        let full = || Code::Overloaded.because("too many components are waiting to be compiled");
        let is_alone = self.queue_bytes.available_permits() == self.queue_bytes_max;
        let bytes = self.queue_bytes.clone().try_acquire_many_owned(source.bytes().len() as u32);
        let (verdict, answer) = oneshot::channel();
        let job = Job { source, is_alone, verdict, _bytes: bytes.map_err(|_| full())? };
        self.jobs.try_send(job).map_err(|_| full())?;
        answer.await.expect("the supervisor answers every job while the handle lives")
    }
}

async fn keep(mut place: Place, config: CompilerConfig, queue: Arc<Mutex<mpsc::Receiver<Job>>>) {
    let settings = Settings { threads: config.threads, memory_bytes_max: config.memory_bytes_max };
    while let Some(mut child) = place.fill(&settings, &[]).await {
        place.unless_closed(feed(&mut child, &config, &queue)).await;
        child.end().await;
    }
}

/// Returns when the process is of no more use.
async fn feed(child: &mut Child, config: &CompilerConfig, queue: &Mutex<mpsc::Receiver<Job>>) {
    loop {
        let job = tokio::select! {
            biased;
            _ = child.process.wait() => return tracing::warn!(event = "CompilerDied", "an idle compiler died"),
            Some(job) = async { queue.lock().await.recv().await } => job,
        };
        if job.verdict.is_closed() {
            continue;
        }
        child.wire.queue(&(&job.source, job.is_alone));
        let (verdict, usable) = match tokio::time::timeout(config.time_max, child.wire.next()).await
        {
            Ok(Ok(verdict)) => (verdict, true),
            Ok(Err(_)) => (Err(died(child.end().await, config)), false),
            Err(_) => (Err(took_too_long(config)), false),
        };
        drop(job._bytes);
        let _caller_left = job.verdict.send(verdict);
        if !usable {
            return;
        }
    }
}

fn took_too_long(config: &CompilerConfig) -> Problem {
    let limit = Span(config.time_max);
    Code::InvalidComponent.because(format!("compiling took longer than the limit of {limit}"))
}

fn died(status: ExitStatus, config: &CompilerConfig) -> Problem {
    tracing::warn!(event = "CompilerDied", %status, "a compiler died");
    // A failed allocation aborts, and so does a panic. Other signals come from outside.
    if status.signal() != Some(Signal::ABORT.as_raw()) {
        return Code::Overloaded.because(format!("the compiler was stopped ({status})"));
    }
    let limit = Size(config.memory_bytes_max);
    Code::InvalidComponent
        .because(format!("compiling needed more than the memory limit of {limit}, or crashed"))
}
