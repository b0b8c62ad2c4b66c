//! The named loads: which services there are, what is played on them, and its figures.
//!
//! An app's copies are numbered from the busiest. After the active ones come the *sleepers*, which
//! get one call each to time a wake. No call reaches the rest, so a small component stands in for them.

use std::fmt;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use super::catalog::{App, Catalog, Service};
use super::node::{MEMORY_BYTES_PER_CORE, Node};
use super::server::Server;
use super::steady::{Reading, Readings, Saturation};
use super::traffic::{Traffic, busiest_first};
use super::wakes::{self, Times};
use super::workerd::Workerd;
use super::{Cores, Options, profile};
use crate::figures::Ms;
use crate::trace::Kind;
use crate::{clock, component};

const SLEEPERS_PERCENT: u32 = 5;
const STAND_IN_KB: u32 = 64;
/// Of the capacity, while wakes are timed.
const PEAK_PERCENT: f64 = 70.0;
const PEAK_WINDOWS: u32 = 6;
/// Below this, other work has taken the cores, or the server cannot use them.
const BUSY_SHARE_MIN: f64 = 0.8;
const GIB: f64 = (1 << 30) as f64;
/// In a kept folder, once all is deployed.
const STAMP_FILE: &str = "deployed.txt";

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Load {
    /// 55% of the services are active
    Waking,
    /// 5% of the services are active
    Settled,
    /// One service of each app is active, and none is woken
    Hot,
}

impl Load {
    fn active_of(self, copies: u32) -> u32 {
        match self {
            Load::Waking => (copies * 55).div_ceil(100),
            Load::Settled => (copies * 5).div_ceil(100),
            Load::Hot => 1,
        }
    }

    fn windows_min(self) -> usize {
        if self == Load::Hot { 8 } else { 12 }
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is skipped").get_name())
    }
}

struct Run<'a> {
    options: &'a Options,
    scratch: &'a Path,
    /// The apps that get calls.
    called: Vec<Arc<App>>,
}

struct Figures {
    load: Load,
    /// Empty for Torpor.
    peer: &'static str,
    calls_per_core: f64,
    peak_times: Option<Times>,
    memory_bytes: u64,
    doubts: String,
}

pub async fn play(
    options: &Options,
    catalog: &Catalog,
    cores: Cores,
    scratch: &Path,
) -> Result<()> {
    let mut called = catalog.measured.clone();
    called.retain(|app| options.workerd.is_none() || app.bundle.is_some());
    ensure!(!called.is_empty(), "workerd runs none of these apps");
    let (run, mut all) = (Run { options, scratch, called }, Vec::new());

    let mut node = run.set_up(catalog, cores).await?;
    for &load in &options.loads {
        let (server, traffic) = (node.restart_cold().await?, run.traffic(load));
        let active = traffic.busiest_first();
        println!("\n{load}: {} active services", active.len());
        server.call_each(&active).await?;
        all.push(run.measure(load, "", &server, traffic).await?);
    }
    drop(node);

    if let Some(program) = &options.workerd {
        for &load in &options.loads {
            let workerd =
                Workerd::start(program, &run.called, options.cores, cores, scratch).await?;
            let traffic = run.traffic(load);
            let active = traffic.busiest_first();
            let kept = workerd.fill(&active, run.memory_bytes()).await?;
            println!("\n{load} on workerd: {} active services, {kept} kept", active.len());
            all.push(run.measure(load, " on workerd", &workerd.server(), traffic).await?);
        }
    }
    println!("\n{}", last_line(&all));
    Ok(())
}

impl Run<'_> {
    fn memory_bytes(&self) -> u64 {
        MEMORY_BYTES_PER_CORE * u64::from(self.options.cores)
    }

    fn active(&self, app: &App, load: Load) -> Range<u32> {
        0..load.active_of(app.share_of(self.options.services))
    }

    fn sleepers(&self, app: &App) -> Range<u32> {
        let first = self.active(app, Load::Waking).end;
        first..first + (app.share_of(self.options.services) * SLEEPERS_PERCENT).div_ceil(100)
    }

    fn traffic(&self, load: Load) -> Arc<Traffic> {
        let apps = self.called.iter().map(|app| app.copies(self.active(app, load))).collect();
        Arc::new(Traffic { apps })
    }

    /// The node has all cores for this.
    async fn set_up(&self, catalog: &Catalog, cores: Cores) -> Result<Node> {
        let Options { services, keep, loads, .. } = self.options;
        let (began, folder) = (clock::now(), keep.as_deref().unwrap_or(self.scratch));
        fs::create_dir_all(folder).with_context(|| format!("making {folder:?}"))?;
        let mut stamp = format!("{services} services for {} cores\n", self.options.cores);
        for app in catalog.pioneers.iter().chain(&catalog.measured) {
            stamp += &format!("{} {}% {}\n", app.name, app.percent, app.digest());
        }
        let kept = fs::read_to_string(folder.join(STAMP_FILE)).ok();
        ensure!(
            kept.as_ref().is_none_or(|kept| *kept == stamp),
            "{folder:?} was filled with other apps, --only, --services or --cores: delete it"
        );
        let folder = folder.canonicalize()?;
        let node = Node::open(self.options, catalog, cores, cores.all, &folder).await?;
        if kept.is_some() {
            return Ok(node);
        }

        // A later run may play any load.
        let loads = if keep.is_some() { Load::value_variants() } else { loads };
        let is_called = |Service { app, number }: &Service| {
            loads.iter().any(|load| self.active(app, *load).contains(number))
                || self.sleepers(app).contains(number)
        };
        let copies =
            |app: &Arc<App>| app.copies(0..app.share_of(*services).max(self.sleepers(app).end));
        let (real, stand_ins): (Vec<_>, Vec<_>) =
            catalog.measured.iter().flat_map(copies).partition(is_called);
        let counts = format!("{} apps and {} stand-ins", real.len(), stand_ins.len());
        eprintln!("Deploying {counts}");
        node.deploy_pioneers().await?;
        node.deploy(&busiest_first(real)).await?;
        let stand_in =
            |it: Service| (it.id(), move || component::copy(&it.id(), Kind::Echo, 1, STAND_IN_KB));
        node.deploy_made(stand_ins.into_iter().map(stand_in)).await?;
        fs::write(folder.join(STAMP_FILE), stamp)?;
        let ((cpu, bytes), took) = (node.usage()?, clock::now() - began);
        let gib = bytes as f64 / GIB;
        println!("Deployed {counts} in {took:.0?}, with {cpu:.0?} of CPU and {gib:.1} GiB of disk");
        Ok(node)
    }

    async fn measure(
        &self,
        load: Load,
        peer: &'static str,
        server: &Server<'_>,
        traffic: Arc<Traffic>,
    ) -> Result<Figures> {
        let window = Duration::from_millis(self.options.window_ms);
        let mut saturation = Saturation::start(server, &traffic);
        let readings = saturation.until_steady(server, window, load.windows_min()).await?;
        let guests = if self.options.perf && peer.is_empty() {
            // The other figures are worth keeping without it.
            let share = profile::guests_share(&server.pids()?, window, self.scratch);
            share.inspect_err(|error| eprintln!("warning: no profile: {error:#}")).ok()
        } else {
            None
        };
        saturation.stop().await?;
        let [first, _, last] = readings.last_quarters();
        ensure!(last.answered > first.answered, "no call was answered: raise --window-ms");
        let rate = last.rate_since(first);
        print_capacity(&readings, server.cores);
        if peer.is_empty() {
            print_work(&readings, guests);
        }

        let mut peak_times = None;
        if load != Load::Hot {
            let sleepers = self.called.iter().flat_map(|app| app.copies(self.sleepers(app)));
            let (sleepers, peak) = (Vec::from_iter(sleepers), rate * PEAK_PERCENT / 100.0);
            let times =
                wakes::time(server, &traffic, peak, &sleepers, window * PEAK_WINDOWS).await?;
            println!("  at {peak:.0} calls/s, {times}");
            peak_times = Some(times);
        }

        let most = readings.0.iter().map(|it| it.memory_bytes).fold(0, u64::max);
        let memory_bytes = most.max(server.memory_bytes()?);
        let doubts = [
            (!readings.is_steady(), ", not steady"),
            (readings.busy_cores() < BUSY_SHARE_MIN * server.cores as f64, ", cores not busy"),
            (memory_bytes > self.memory_bytes(), ", over its memory"),
        ];
        let doubts = doubts.iter().filter(|it| it.0).map(|it| it.1).collect();
        let calls_per_core = rate / server.cores as f64;
        Ok(Figures { load, peer, calls_per_core, peak_times, memory_bytes, doubts })
    }
}

/// `cell` gets the readings before and after a window.
fn print_windows(name: &str, readings: &Readings, cell: impl Fn(&Reading, &Reading) -> String) {
    let cells = Vec::from_iter(readings.0.windows(2).map(|it| cell(&it[0], &it[1])));
    println!("  {name}, by window: {}", cells.join(" "));
}

fn print_capacity(readings: &Readings, cores: usize) {
    print_windows("calls/s a core", readings, |a, b| {
        format!("{:.0}", b.rate_since(a) / cores as f64)
    });
    print_windows("GiB", readings, |_, it| format!("{:.2}", it.memory_bytes as f64 / GIB));
    let [first, _, last] = readings.last_quarters();
    let (cpu, counted) = (last.cpu.all.saturating_sub(first.cpu.all), last.at - first.at);
    println!(
        "  {} after {:.0?}; in the last {counted:.0?}: {:.2} ms of CPU a call, cores {:.0}% busy",
        if readings.is_steady() { "steady" } else { "not steady" },
        last.at - readings.0[0].at,
        Ms::from(cpu).0 / (last.answered - first.answered) as f64,
        100.0 * readings.busy_cores() / cores as f64,
    );
}

/// What only a node tells.
fn print_work(readings: &Readings, guests_share: Option<f64>) {
    let [first, _, last] = readings.last_quarters();
    let woken =
        |a: &Reading, b: &Reading| 100 * (b.woken - a.woken) / (b.answered - a.answered).max(1);
    print_windows("% of calls that loaded code", readings, |a, b| woken(a, b).to_string());
    let front = last.cpu.front.saturating_sub(first.cpu.front);
    let front = 100.0 * front.div_duration_f64(last.cpu.all.saturating_sub(first.cpu.all));
    let hosts = match guests_share.map(|it| 100.0 * it) {
        Some(guests) => {
            format!("guests {guests:.0}%, hosts' other work {:.0}%", 100.0 - front - guests)
        }
        None => format!("hosts with their guests {:.0}%", 100.0 - front),
    };
    let refused = last.refused - first.refused;
    println!("  CPU: {hosts}, front {front:.0}%; {refused} refusals");
}

fn last_line(all: &[Figures]) -> String {
    let mut parts = Vec::from_iter(all.iter().map(Figures::to_string));
    let on_torpor = |load| all.iter().find(|it| it.load == load && it.peer.is_empty());
    if let Some((waking, hot)) = on_torpor(Load::Waking).zip(on_torpor(Load::Hot)) {
        let percent = 100.0 * waking.calls_per_core / hot.calls_per_core;
        parts.push(format!("waking has {percent:.0}% of hot's capacity"));
    }
    parts.join("; ")
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Figures { load, peer, calls_per_core, peak_times, memory_bytes, doubts } = self;
        write!(f, "{load}{peer}: {calls_per_core:.0} calls/s a core, ")?;
        if let Some(Times { wakes, refused_percent, .. }) = peak_times {
            write!(f, "wake p99 {:.1} ms with {refused_percent:.2}% refused, ", wakes.p99.0)?;
        }
        write!(f, "{:.1} GiB{doubts}", *memory_bytes as f64 / GIB)
    }
}
