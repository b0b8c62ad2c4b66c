//! The node's handle on its compilers: a fixed number of low-priority processes.
//!
//! A process takes one job and is then replaced, so each job has a memory cap of its own, and none
//! inherits anything from another. A component is invalid only if a compiler says so, or has really
//! worked on it for the time limit. When a compiler is killed or stands still, its job starts again.

pub(crate) mod build;
mod direct;
mod preparation;
mod process;
mod tables;
mod translated;
mod trial;

use std::io;
use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc, oneshot};
use torpor_model::activation::ComponentFacts;
use torpor_model::{Code, Problem, Size, Span};

pub use self::build::{check_nesting, check_new_upload};
pub use self::preparation::Preparation;
pub use self::process::compiler_main;
use crate::child::{Child, ChildCommand, Place, Supervisor};
use crate::{clock, now};

/// More threads take more memory, and the serial part of a compile soon dominates.
const THREADS_MAX: usize = 8;
/// How long each attempt at a job may stand still. One that has worked for longer gets that long.
const STALL_TIMEOUTS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(4), Duration::from_secs(16)];
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// On a machine too busy to let it work, a job is given up after this many times its time limit.
const SLOWDOWN_MAX: u32 = 4;

#[derive(Clone, Debug)]
pub struct CompilerConfig {
    pub command: ChildCommand,
    pub processes: usize,
    /// For one job. Time counts only while its compiler runs.
    pub time_max: Duration,
}

impl CompilerConfig {
    pub fn new(command: ChildCommand, processes: usize) -> CompilerConfig {
        CompilerConfig { command, processes, time_max: Duration::from_secs(300) }
    }
}

/// What one compile may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub memory_bytes: usize,
    pub threads: usize,
}

impl Allowance {
    /// The most that any compile gets on this machine.
    pub fn most() -> Allowance {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Allowance { memory_bytes: 4 << 30, threads: cores.min(THREADS_MAX) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compiled {
    /// Sealed with the digest of the component, or the name of the engine.
    pub artifact: Bytes,
    /// Where the artifact has functions that a wake need not load.
    pub cold: Vec<Range<usize>>,
    pub facts: ComponentFacts,
    /// Of a preparation, for whoever has made the change. Each is a short line, with the secrets hidden.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    Component(Bytes),
    /// Gives the engine of the uploads that have this skeleton.
    Skeleton(Bytes),
    /// Gives the native code with which components that have this [module](torpor_snapshot::Preparer::module_of) are prepared.
    Preparer(Bytes),
    /// Gives a memory in place of code, without the zeros at its end.
    Preparation(Box<Preparation>),
}

impl Source {
    pub fn bytes(&self) -> &Bytes {
        match self {
            Source::Component(bytes) | Source::Skeleton(bytes) | Source::Preparer(bytes) => bytes,
            Source::Preparation(preparation) => &preparation.component,
        }
    }

    /// The checks that need no compiler.
    pub fn check(&self) -> Result<(), Problem> {
        if let Source::Preparer(_) = self { Ok(()) } else { build::check_envelope(self.bytes()) }
    }
}

type Verdict = Result<Compiled, Problem>;

struct Job {
    source: Source,
    allowance: Allowance,
    verdict: oneshot::Sender<Verdict>,
    /// The attempts that ended through no fault of the source.
    failures: usize,
}

/// Dropping it kills and reaps the processes.
pub struct Compiler {
    jobs: mpsc::Sender<Job>,
    wait_max: Duration,
    _supervisor: Supervisor,
}

impl Compiler {
    /// Far below the cell hosts, which get about nine tenths of a core that both want.
    pub const NICENESS: i32 = 15;

    pub fn start(config: CompilerConfig) -> io::Result<Compiler> {
        let CompilerConfig { command, processes, time_max } = config;
        let (jobs, queue) = mpsc::channel(processes);
        let queue = Arc::new(Mutex::new(queue));
        let keep = |_, place| keep(place, time_max, queue.clone());
        let command = ChildCommand { plain_heap: true, ..command };
        let _supervisor = Supervisor::start("compilers", &command, processes, keep)?;
        Ok(Compiler { jobs, wait_max: SLOWDOWN_MAX * time_max, _supervisor })
    }

    pub async fn compile(&self, component: Bytes) -> Result<Compiled, Problem> {
        self.compile_source(Source::Component(component), Allowance::most()).await
    }

    /// Fails with `invalid_component` if it can never work, with `body_too_large` if it may with more
    /// memory, and with `overloaded` if it may later. Dropping the future stops the job.
    pub async fn compile_source(&self, source: Source, allowance: Allowance) -> Verdict {
        source.check()?;
        let (verdict, answer) = oneshot::channel();
        let answered = async {
            self.jobs.send(Job { source, allowance, verdict, failures: 0 }).await.ok()?;
            answer.await.ok()
        };
        let late = |_| Code::Overloaded.because("this node is too busy to finish compiling");
        let verdict = tokio::time::timeout(self.wait_max, answered).await.map_err(late)?;
        verdict.expect("the supervisor answers every job while the handle lives")
    }
}

async fn keep(mut place: Place, time_max: Duration, queue: Arc<Mutex<mpsc::Receiver<Job>>>) {
    // A job starts again in its own place, since a new process is the likeliest to be well.
    let mut unfinished = None;
    while let Some(mut child) = place.fill(&(), &[]).await {
        let work = async {
            let job = match unfinished.take() {
                Some(job) => job,
                None => tokio::select! {
                    biased;
                    _ = child.process.wait() => return false,
                    Some(job) = async { queue.lock().await.recv().await } => job,
                },
            };
            unfinished = attempt(&mut child, job, time_max).await;
            true
        };
        match place.unless_closed(work).await {
            Some(true) => place.forget_failures(),
            Some(false) => tracing::warn!(event = "CompilerDied", "an idle compiler died"),
            None => {}
        }
        child.end().await;
    }
}

/// Returns the job if another process should try it.
async fn attempt(child: &mut Child, mut job: Job, time_max: Duration) -> Option<Job> {
    let pid = child.process.id().expect("it has not been reaped");
    child.wire.queue(&job.allowance);
    child.wire.queue(&job.source);
    let (work, time_max) = match job.source {
        Source::Preparation(_) => ("its top-level code", time_max.min(preparation::TIME_MAX)),
        _ => ("compiling", time_max),
    };
    let ended = tokio::select! {
        biased;
        () = job.verdict.closed() => return None,
        verdict = child.wire.next() => match verdict {
            Ok(verdict) => Ok(verdict),
            Err(_) => died(child, work, job.allowance).await,
        },
        ended = watch(pid, work, STALL_TIMEOUTS[job.failures], time_max) => ended,
    };
    let verdict = match ended {
        Ok(verdict) => verdict,
        Err(cause) => {
            tracing::warn!(event = "CompilerDied", cause, "a compiler failed");
            job.failures += 1;
            if job.failures < STALL_TIMEOUTS.len() {
                return Some(job);
            }
            Err(Code::Overloaded.because(format!("this node's compilers keep failing: {cause}")))
        }
    };
    let _caller_left = job.verdict.send(verdict);
    None
}

/// The job's verdict, or else what was wrong with its compiler.
type Ended = Result<Verdict, String>;

/// Returns once the process has worked for `time_max`, or has stood still for too long.
async fn watch(pid: u32, work: &str, stall_timeout: Duration, time_max: Duration) -> Ended {
    let (mut worked, mut still) = (Duration::ZERO, Duration::ZERO);
    let mut before = (now(), clock::cpu_time_of(pid));
    while worked < time_max {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let (at, cpu) = std::mem::replace(&mut before, (now(), clock::cpu_time_of(pid)));
        // Where the kernel does not tell, all time counts.
        let ran = before.1.zip(cpu).map_or(Duration::MAX, |(new, old)| new.saturating_sub(old));
        worked += ran.min(before.0 - at);
        still = if ran.is_zero() { still + WATCH_INTERVAL } else { Duration::ZERO };
        if still >= stall_timeout.max(worked) {
            return Err(format!("it stood still for {}", Span(still)));
        }
    }
    let detail = format!("{work} took longer than the limit of {}", Span(time_max));
    Ok(Err(Code::InvalidComponent.because(detail)))
}

async fn died(child: &mut Child, work: &str, allowance: Allowance) -> Ended {
    let status = child.end().await;
    // A failed allocation aborts, and so does a panic. Other signals come from outside.
    if status.signal() != Some(Signal::ABORT.as_raw()) {
        return Err(format!("it ended with {status}"));
    }
    let limit = Size(allowance.memory_bytes as u64 >> 20 << 20);
    Ok(Err(Code::BodyTooLarge.because(format!(
        "{work} needs more than the {limit} of memory that this node has for this component, or \
         crashes the compiler"
    ))))
}
