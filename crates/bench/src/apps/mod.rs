//! `torpor-bench apps`: what ordinary apps cost on one node, and the same apps on workerd or CPython.

mod catalog;
mod costs;
mod cpython;
mod loads;
mod node;
mod profile;
mod server;
mod steady;
mod traffic;
mod wakes;
mod workerd;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::ArgPredicate::IsPresent;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;

use self::loads::Load;
use crate::process::split_cores;
use crate::runtime;

#[derive(clap::Args)]
pub struct Options {
    /// The folder that `guests/apps/build.sh` has filled
    #[arg(default_value = "guests/target/apps/warmed")]
    folder: PathBuf,
    /// Play these loads, in place of the table of each app's costs
    #[arg(long, value_delimiter = ',')]
    loads: Vec<Load>,
    /// Services in all. Each app has its share of them [default: 100, or 20000 with --loads]
    #[arg(long, default_value = "100", default_value_if("loads", IsPresent, "20000"), hide_default_value = true, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    services: u32,
    /// Only these apps
    #[arg(long, value_name = "APP", value_delimiter = ',')]
    only: Vec<String>,
    /// The server's cores. Calls are sent from the others [default: 1, or 8 with --loads]
    #[arg(long, default_value = "1", default_value_if("loads", IsPresent, "8"), hide_default_value = true, value_parser = clap::value_parser!(u32).range(1..=1024))]
    cores: u32,
    /// How long the table measures each app's warm calls
    #[arg(long, default_value_t = 1000, conflicts_with = "loads", value_parser = clap::value_parser!(u64).range(..=3_600_000))]
    warm_ms: u64,
    /// A load's rate is read this often. All its other times are multiples of this
    #[arg(long, default_value_t = 5000, requires = "loads", value_parser = clap::value_parser!(u64).range(100..=600_000))]
    window_ms: u64,
    /// Keep the loads' services in this folder, and use those that an earlier run left there
    #[arg(long, value_name = "DIR", requires = "loads")]
    keep: Option<PathBuf>,
    /// Find the guests' share of each load's CPU, with the `perf` on the PATH
    #[arg(long, requires = "loads")]
    perf: bool,
    /// Also measure the JavaScript apps on this program, from the npm package `workerd`. The loads
    /// then call only those apps, on both servers
    #[arg(long, value_name = "PATH")]
    workerd: Option<PathBuf>,
    /// Also measure the apps of guests/apps/frameworks on this Python, which needs their packages,
    /// gunicorn and uvicorn
    #[arg(long, value_name = "PATH", conflicts_with = "loads")]
    cpython: Option<PathBuf>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
}

#[derive(Clone, Copy)]
struct Cores {
    all: CpuSet,
    server: CpuSet,
    senders: CpuSet,
}

impl Cores {
    /// Children inherit the cores of the thread that starts them.
    async fn start_on<T>(
        &self,
        cores: CpuSet,
        start: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        sched_setaffinity(None, &cores)?;
        let started = start.await;
        sched_setaffinity(None, &self.senders)?;
        started
    }
}

pub fn run(options: &Options) -> Result<()> {
    let all = sched_getaffinity(None)?;
    ensure!(options.cores <= all.count(), "there are {} cores: lower --cores", all.count());
    for program in options.workerd.iter().chain(&options.cpython) {
        ensure!(program.is_file(), "there is no program {program:?}");
    }
    let apps = catalog::read(&options.folder, &options.only)?;
    let (server, senders) = split_cores(&all, options.cores as usize);
    let cores = Cores { all, server, senders };
    let scratch = TempDir::with_prefix("torpor-bench-")?;
    // The runtime's threads inherit these.
    sched_setaffinity(None, &senders)?;
    runtime::run_until_interrupted(async {
        match options.loads.is_empty() {
            true => costs::print(options, &apps, cores, scratch.path()).await,
            false => loads::play(options, &apps, cores, scratch.path()).await,
        }
    })
}
