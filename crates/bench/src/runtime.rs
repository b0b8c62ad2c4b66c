//! The runtime of every command: it has room for many descriptors, and ends on a signal.

use anyhow::{Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

const DESCRIPTORS_MAX: u64 = 1 << 18;
/// For changes, faults and relays.
const CONTROL_THREADS: usize = 4;

pub fn run_until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    run_on(CONTROL_THREADS, work)
}

pub fn run_on<T>(threads: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    reserve_descriptors()?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(until_interrupted(work));
    runtime.shutdown_background();
    result
}

/// Raises the limit, and grows the kernel's table now: growing it stalls every thread that opens
/// a connection for milliseconds.
pub fn reserve_descriptors() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let usable = maximum.unwrap_or(u64::MAX).min(DESCRIPTORS_MAX);
    setrlimit(Resource::Nofile, Rlimit { current: Some(usable), maximum })?;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), usable as i32 - 1)?;
    Ok(())
}

/// A signal drops the work, and so its cluster.
pub async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        result = work => return result,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hangup.recv() => {}
    }
    bail!("interrupted")
}
