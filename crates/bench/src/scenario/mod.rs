//! `torpor-bench scenario`: the named loads for which Torpor has targets.
//!
//! A scenario plays phases on a cluster of its own, has every answer checked, and states each
//! target as met or missed. A missed target is a figure; only a broken promise fails the command.

mod background;
mod backup;
mod busy;
mod capacity;
mod forwarded;
mod in_flight;
mod jobs;
mod keyed;
mod many;
mod noisy;
mod overload;
mod scheduled;
mod sick_node;
mod stage;
mod stalls;
mod storm;
mod tally;
mod traffic;
mod wake;

use std::fmt::Display;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;

use self::overload::Ordeal;
use crate::pool::Protocol;
use crate::precision::Precision;
use crate::runtime;

#[derive(clap::Args)]
pub struct Options {
    /// Played in this order
    #[arg(required = true)]
    scenarios: Vec<Scenario>,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// Dormant services. Every other count and rate is scaled along with them
    #[arg(long, default_value_t = FULL_SIZE, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    services: u32,
    /// The size of each component
    #[arg(long, default_value_t = 72, value_parser = clap::value_parser!(u32).range(..=100_000))]
    size_kb: u32,
    /// Give only about one service in this many code of its own, which makes a large set-up quick
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    own_code_every: u32,
    /// Play only these noises of `noisy` [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    noises: Option<Vec<noisy::Noise>>,
    /// Play only these loads of `overload` and `stalls` [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    loads: Option<Vec<overload::Load>>,
    /// Play only these sicknesses of `sick-node` [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    sicknesses: Option<Vec<sick_node::Sickness>>,
    /// Play only these chores of `background` [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    chores: Option<Vec<background::Chore>>,
    /// Play `busy-machines` only on these [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    machines: Option<Vec<busy::Machines>>,
    /// Play only these routes of `busy-machines` [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    routes: Option<Vec<busy::Route>>,
    /// The calls a second for each of the machines of `busy-machines`
    #[arg(long, value_name = "CALLS_PER_S", default_value_t = 750, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// Picks the changing rate and the stolen time of `busy-machines`
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Play only these parts of `jobs` [default: each in turn]
    #[arg(long, value_delimiter = ',')]
    job_parts: Option<Vec<jobs::Part>>,
    /// Where `backup` writes, with the `AWS_` variables of `torpor cluster backup`. It leaves its objects there
    #[arg(long, value_name = "s3://BUCKET/PREFIX", required_if_eq("scenarios", "backup"))]
    bucket: Option<String>,
    /// Take this for the capacity in `overload` and `stalls`, so that two builds are offered the same calls
    #[arg(long, value_name = "CALLS_PER_S", value_parser = clap::value_parser!(u32).range(2..=1_000_000))]
    capacity: Option<u32>,
    /// Offer each of these multiples of the capacity in `overload`
    #[arg(long, value_delimiter = ',', default_value = "3", value_parser = clap::value_parser!(u32).range(2..=100))]
    times: Vec<u32>,
    /// Go on in `keyed` until this many keys are stored, and find the capacity again
    #[arg(long, value_name = "N")]
    keys: Option<usize>,
    /// Confine all nodes to this many cores, and the senders to the others
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    node_cores: Option<u16>,
    /// Each node's memory, in the scenarios that begin with a cold restart
    #[arg(long, value_name = "SIZE")]
    memory: Option<torpor_model::Size>,
    /// Keep clusters in this folder, and reuse what an earlier run deployed there
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
    /// The `wasmtime` command, whose start `wake` compares with
    #[arg(long, value_name = "PATH")]
    wasmtime: Option<PathBuf>,
    /// The `bare` example of `torpor-cell`, whose wakes `wake` compares with
    #[arg(long, value_name = "PATH")]
    bare: Option<PathBuf>,
    /// How calls are sent. HTTP/1.1 takes a descriptor for each call in flight
    #[arg(long, default_value = "http2")]
    protocol: Protocol,
    #[command(flatten)]
    precision: Precision,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scenario {
    /// Every dormant service is woken from cold within one second, beside warm traffic
    Storm,
    /// The same storm, fired by the cluster's own schedules
    Schedules,
    /// Three times the capacity is offered, and then half of it
    Overload,
    /// Half of the capacity is offered, while nodes stop for 200 ms at random
    Stalls,
    /// Modest tenants beside each kind of noisy one, and beside all of them
    Noisy,
    /// As many calls as possible wait at once
    InFlight,
    /// Wakes from cold while the cluster runs at 70% of its warm capacity
    Wake,
    /// The capacity for skewed calls to all services, against that for one
    Many,
    /// Calls with keys: at rising rates, with half for one service, and while a leader is killed
    Keyed,
    /// Jobs at full speed, behind a backlog and at rest, with each one accounted for
    Jobs,
    /// The CPU that a forwarded call takes, against a local one. It needs ten nodes or more
    Forwarded,
    /// Steady calls, while a leader has a slow disk, lost packets, a third of its CPU or a broken link
    SickNode,
    /// Steady calls, beside the rebuild of a node, a large tick and the deletion of a large tenant
    Background,
    /// Wakes at the peak, on machines that pay for each packet and lose their cores. It needs root, and two cores for each node and for the load
    BusyMachines,
    /// Steady calls with and without continuous backups, and then twelve nodes that restore themselves
    Backup,
}

/// The number of services for which the targets are stated.
const FULL_SIZE: u32 = 50_000;

/// What the scenarios of one command share.
struct Setting<'a> {
    options: &'a Options,
    folder: &'a Path,
}

impl Setting<'_> {
    /// A count or a rate of the full-sized scenario, at this run's size.
    fn scaled(&self, full: u32) -> u32 {
        (u64::from(full) * u64::from(self.options.services)).div_ceil(FULL_SIZE.into()) as u32
    }
}

/// What is printed at the end.
#[derive(Default)]
struct Summary {
    lines: Vec<String>,
    /// Broken promises, and whatever kept a phase from ending as it should.
    problems: Vec<String>,
}

impl Summary {
    fn note(&mut self, text: impl Display) {
        self.lines.push(text.to_string());
    }

    fn target(&mut self, met: bool, text: impl Display) {
        self.note(format_args!("{} {text}", if met { "met   " } else { "MISSED" }));
    }
}

/// Returns whether every promise held.
pub fn run(options: &Options) -> Result<bool> {
    let scratch = TempDir::with_prefix("torpor-bench-")?;
    let folder = options.keep.as_deref().unwrap_or(scratch.path());
    std::fs::create_dir_all(folder).with_context(|| format!("making {folder:?}"))?;
    let setting = Setting { options, folder: &folder.canonicalize()? };
    let mut summary = Summary::default();
    if options.scenarios.contains(&Scenario::BusyMachines) {
        busy::isolate()?;
    }
    let played = runtime::run_until_interrupted(async {
        for scenario in &options.scenarios {
            match scenario {
                Scenario::Storm => storm::play(&setting, &mut summary).await?,
                Scenario::Schedules => scheduled::play(&setting, &mut summary).await?,
                Scenario::Overload => {
                    overload::play(&setting, Ordeal::Surges, &mut summary).await?
                }
                Scenario::Stalls => overload::play(&setting, Ordeal::Stalls, &mut summary).await?,
                Scenario::Backup => backup::play(&setting, &mut summary).await?,
                Scenario::Keyed => keyed::play(&setting, &mut summary).await?,
                Scenario::Jobs => jobs::play(&setting, &mut summary).await?,
                Scenario::Forwarded => forwarded::play(&setting, &mut summary).await?,
                Scenario::SickNode => sick_node::play(&setting, &mut summary).await?,
                Scenario::Background => background::play(&setting, &mut summary).await?,
                Scenario::BusyMachines => busy::play(&setting, &mut summary).await?,
                Scenario::Noisy => noisy::play(&setting, &mut summary).await?,
                Scenario::Wake => wake::play(&setting, &mut summary).await?,
                Scenario::Many => many::play(&setting, &mut summary).await?,
                Scenario::InFlight => in_flight::play(&setting, &mut summary).await?,
            }
        }
        Ok(())
    });
    let mut out = std::io::stdout();
    summary.lines.iter().chain(&summary.problems).try_for_each(|line| writeln!(out, "{line}"))?;
    played?;
    if summary.problems.is_empty() {
        writeln!(out, "every promise held")?;
    }
    Ok(summary.problems.is_empty())
}
