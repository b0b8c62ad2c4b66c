//! `torpor-bench apps`: what ordinary apps cost on one node, and the same JavaScript on workerd.

mod catalog;
mod costs;
mod steady;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;

use self::catalog::Service;
use self::costs::{HEADING, Server};
use crate::cluster::Cluster;
use crate::control::Control;
use crate::interpreter::{MEGABYTE, PIONEERS_PER_CORE, calls, fleet, serve, usage};
use crate::plan::Plan;
use crate::pool::{Pool, Protocol};
use crate::process::split_cores;
use crate::relay::Network;
use crate::{replay, runtime};

const LOADER: &str = include_str!("../../../../guests/apps/workerd.js");
/// An app's row calls its copies one at a time.
const ROW_COPIES_MAX: usize = 32;
const STEADY_CALLERS_PER_CORE: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    /// The folder that `guests/apps/build.sh` has filled
    #[arg(default_value = "guests/target/apps/warmed")]
    folder: PathBuf,
    /// Services in all. Each app has its share of them
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    services: u32,
    /// Only these apps
    #[arg(long, value_name = "APP", value_delimiter = ',')]
    only: Vec<String>,
    /// Wakes a second of the whole mix. Each rate is played after a restart with a cold page cache
    #[arg(long, default_values_t = [20], value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// The server's cores. Calls are sent from the others
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1024))]
    cores: u32,
    /// How long to measure each app's warm calls. The steady mix gets that long for each app
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(..=3_600_000))]
    warm_ms: u64,
    /// Also measure the JavaScript apps on this program, from the npm package `workerd`
    #[arg(long, value_name = "PATH")]
    workerd: Option<String>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
}

struct Run<'a> {
    options: &'a Options,
    scratch: &'a Path,
    /// The copies of each app. Those that bring the engines come first.
    copies: Vec<Vec<Service>>,
    server_cores: CpuSet,
    sender_cores: CpuSet,
}

pub fn run(options: &Options) -> Result<()> {
    let copies = |app: catalog::App| {
        let count = match app.percent {
            0 => PIONEERS_PER_CORE * (options.cores - 1) + 1,
            percent => (options.services * percent).div_ceil(100),
        };
        let app = Arc::new(app);
        (0..count).map(|number| Service { app: app.clone(), number }).collect()
    };
    let copies = catalog::read(&options.folder, &options.only)?.into_iter().map(copies).collect();
    let (server_cores, sender_cores) =
        split_cores(&sched_getaffinity(None)?, options.cores as usize);
    let scratch = TempDir::with_prefix("torpor-bench-")?;
    let run = Run { options, scratch: scratch.path(), copies, server_cores, sender_cores };
    runtime::run_until_interrupted(async {
        run.on_torpor().await?;
        match &options.workerd {
            Some(program) => run.on_workerd(program).await,
            None => Ok(()),
        }
    })
}

impl Run<'_> {
    fn measured(&self) -> impl Iterator<Item = &Vec<Service>> {
        self.copies.iter().filter(|copies| copies[0].app.percent > 0)
    }

    /// The first of each app come first, so that a base holds only what two different builds share.
    fn pioneers(&self) -> Vec<Service> {
        let mut all =
            Vec::from_iter(self.copies.concat().into_iter().filter(|it| it.app.percent == 0));
        all.sort_by_key(|it| it.number);
        all
    }

    /// Children inherit the cores of the thread that starts them.
    async fn starting<T>(&self, start: impl Future<Output = Result<T>>) -> Result<T> {
        sched_setaffinity(None, &self.server_cores)?;
        let started = start.await;
        sched_setaffinity(None, &self.sender_cores)?;
        started
    }

    async fn deploy(&self, control: &Control, services: &[Service]) -> Result<()> {
        let uploads = services.iter().cloned().map(|it| (it.id(), move || it.component()));
        fleet::deploy(control, uploads, self.sender_cores).await
    }

    async fn on_torpor(&self) -> Result<()> {
        let up = replay::up_command(self.options.torpor.as_deref(), 1)?;
        let (mut cluster, described) = self.starting(Cluster::reopen(up, self.scratch)).await?;
        let entries = described.entries()?;
        let (address, control) = (entries.nodes[0].calls, Control::new(entries, described.token));
        control.settle().await?;
        let (first, further): (Vec<_>, Vec<_>) =
            self.pioneers().into_iter().partition(|it| it.number == 0);
        for pioneer in first {
            self.deploy(&control, &[pioneer]).await?;
        }
        self.deploy(&control, &further).await?;
        let mut deploys = Vec::new();
        for copies in self.measured() {
            let before = usage(&cluster)?;
            self.deploy(&control, copies).await?;
            let (after, count) = (usage(&cluster)?, copies.len() as f64);
            let cpu_ms = after.0.saturating_sub(before.0).as_secs_f64() * 1e3 / count;
            let megabytes = after.1.saturating_sub(before.1) as f64 / MEGABYTE / count;
            deploys.push(format!("{cpu_ms:.0} | {megabytes:.2}"));
        }

        let restart = async |cluster: &mut Cluster| {
            self.starting(cluster.restart_cold(&Plan::faultless(1), &Network::new(1))).await?;
            control.settle().await?;
            let pool = Pool::new(address, Protocol::Http1);
            for pioneer in self.pioneers() {
                while pioneer.call(&pool, 0).await?.is_none() {}
            }
            anyhow::Ok(())
        };
        let mix: Arc<[Service]> = self.measured().flatten().cloned().collect();
        let wake_mix = async |rate, call_of: fn(&Service) -> usize| {
            let (mix, all) = (mix.clone(), 0..mix.len() as u32);
            let call = move |pool, at| {
                let service = mix[at as usize].clone();
                async move { service.call(&pool, call_of(&service)).await }
            };
            calls::wake(address, all, rate, self.sender_cores, call).await
        };

        // A node may learn from a service's first call ever, so that is a figure of its own.
        restart(&mut cluster).await?;
        let rate = self.options.rates[0];
        println!("First calls ever, {rate}/s: {}", wake_mix(rate, |_| 0).await?);
        restart(&mut cluster).await?;
        println!("\n| Torpor, ms | {HEADING} | deploy CPU | disk, MB |");
        let process = cluster.nodes[0].process.as_ref().context("the node is down")?;
        for (copies, deploy) in self.measured().zip(deploys) {
            println!("{} {deploy} |", self.row(Server { process, address }, copies).await?);
        }
        let apps: Arc<[_]> = self.measured().cloned().collect();
        let lasting = Duration::from_millis(self.options.warm_ms) * apps.len() as u32;
        let callers = STEADY_CALLERS_PER_CORE * self.options.cores as usize;
        let server = Server { process, address };
        let steady = server.steady(apps, callers, lasting, self.sender_cores).await?;
        println!("\nThe steady mix, {callers} callers: {steady}");
        for &rate in &self.options.rates {
            restart(&mut cluster).await?;
            println!("All routes, {rate}/s: {}", wake_mix(rate, |it| it.number as usize).await?);
        }
        Ok(())
    }

    async fn row(&self, server: Server<'_>, copies: &[Service]) -> Result<String> {
        let copies = &copies[..copies.len().min(ROW_COPIES_MAX)];
        let costs = server.costs(copies, Duration::from_millis(self.options.warm_ms)).await?;
        Ok(format!("| {} | {costs} |", copies[0].app.name))
    }

    /// It has every source in memory, and makes an isolate at a copy's first call.
    async fn on_workerd(&self, program: &str) -> Result<()> {
        let mut bindings = String::from(r#"(name = "loader", workerLoader = ())"#);
        let mut scripted = Vec::new();
        for copies in self.measured() {
            let (name, Some(bundle)) = (&copies[0].app.name, &copies[0].app.bundle) else {
                continue;
            };
            fs::copy(bundle, self.scratch.join(format!("{name}.js")))?;
            bindings += &format!(r#", (name = "{name}", text = embed "{name}.js")"#);
            scripted.push(copies);
        }
        let configuration = format!(
            r#"using Workerd = import "/workerd/workerd.capnp";
            const config :Workerd.Config = (
              sockets = [(name = "http", service = "main")],
              services = [(name = "main", worker = (
                compatibilityDate = "2026-01-01",
                modules = [(name = "main", esModule = embed "workerd.js")],
                bindings = [{bindings}]))]);"#
        );
        let file = self.scratch.join("workerd.capnp");
        fs::write(&file, configuration)?;
        fs::write(file.with_extension("js"), LOADER)?;
        let command = format!("{program} serve --experimental --socket-addr http=ADDRESS WASM");
        let (process, address) = self.starting(serve(&command, &file)).await?;
        let print = async {
            println!("\n| workerd, ms | {HEADING} |");
            for copies in scripted {
                println!("{}", self.row(Server { process: &process, address }, copies).await?);
            }
            Ok(())
        };
        let printed = print.await;
        process.kill().and(printed)
    }
}
