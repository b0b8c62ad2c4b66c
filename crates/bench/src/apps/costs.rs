//! The table of what each app's calls cost a server, from a copy's first call to a warm one.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::try_join_all;
use http::header::HOST;

use super::catalog::{Catalog, Service};
use super::cpython::Cpython;
use super::node::Node;
use super::server::Server;
use super::workerd::Workerd;
use super::{Cores, Options};
use crate::clock;
use crate::figures::{Ms, Percentiles};
use crate::interpreter::MEGABYTE;
use crate::pool::Pool;

const HEADING: &str = "cold call | its CPU | second call's CPU | other routes | warm CPU";
/// Enough to keep one core busy.
const WARM_CONNECTIONS: usize = 2;
/// An app's row calls its copies one at a time.
const ROW_COPIES_MAX: usize = 32;

pub async fn print(
    options: &Options,
    catalog: &Catalog,
    cores: Cores,
    scratch: &Path,
) -> Result<()> {
    let warm_for = Duration::from_millis(options.warm_ms);
    let apps = catalog.measured.iter().map(|app| app.copies(0..app.share_of(options.services)));
    let apps = Vec::from_iter(apps);
    let mut node = Node::open(options, catalog, cores, cores.server, scratch).await?;
    node.deploy_pioneers().await?;
    let mut deploys = Vec::new();
    for copies in &apps {
        let before = node.usage()?;
        node.deploy(copies).await?;
        let (after, count) = (node.usage()?, copies.len() as f64);
        let cpu_ms = after.0.saturating_sub(before.0).as_secs_f64() * 1e3 / count;
        let megabytes = after.1.saturating_sub(before.1) as f64 / MEGABYTE / count;
        deploys.push(format!("{cpu_ms:.0} | {megabytes:.2}"));
    }
    // A node may learn from a service's first call ever, and keep that on its disk.
    node.restart_cold().await?.call_each(&apps.concat()).await?;
    let server = node.restart_cold().await?;
    println!("| Torpor, ms | {HEADING} | deploy CPU | disk, MB |");
    for (copies, deploy) in apps.iter().zip(deploys) {
        println!("{} {deploy} |", server.row(copies, warm_for).await?);
    }
    drop(node);

    if let Some(python) = &options.cpython {
        println!("\n| CPython, ms | {HEADING} | start's CPU | memory, MB |");
        for copies in &apps {
            let Some(cpython) = Cpython::start(python, &copies[0].app, cores, scratch).await?
            else {
                continue;
            };
            println!("{}", cpython.server().row_with_start(&copies[..1], warm_for).await?);
        }
    }
    let Some(program) = &options.workerd else { return Ok(()) };
    let workerd = Workerd::start(program, &catalog.measured, 1, cores, scratch).await?;
    println!("\n| workerd, ms | {HEADING} |");
    for copies in apps.iter().filter(|copies| copies[0].app.bundle.is_some()) {
        println!("{}", workerd.server().row(copies, warm_for).await?);
    }
    Ok(())
}

impl Server<'_> {
    /// The app and the cells under [`HEADING`], in milliseconds. None of the copies has been called yet.
    async fn row(&self, copies: &[Service], warm_for: Duration) -> Result<String> {
        let (pool, copies) = (&self.pools[0], &copies[..copies.len().min(ROW_COPIES_MAX)]);
        let (cold, cold_cpu) = self.in_turn(pool, copies, 0..1).await?;
        let (_, second_cpu) = self.in_turn(pool, copies, 0..1).await?;
        let (others, _) = self.in_turn(pool, copies, 1..copies[0].app.calls.len()).await?;
        self.warm(pool, &copies[0], warm_for).await?;
        let warm_cpu = self.warm(pool, &copies[0], warm_for).await?;
        let cells = [cold, cold_cpu, second_cpu, others, warm_cpu].map(|it| format!("{:.2}", it.0));
        Ok(format!("| {} | {} |", copies[0].app.name, cells.join(" | ")))
    }

    /// For a server that has just started. It may listen before it has loaded its app.
    async fn row_with_start(&self, copies: &[Service], warm_for: Duration) -> Result<String> {
        let absent = http::Request::get("/absent").header(HOST, "localhost").body(Bytes::new())?;
        self.pools[0].connect().await?.send(absent).await?;
        let start = self.cpu_each(Duration::ZERO, 1)?.0;
        let row = self.row(copies, warm_for).await?;
        Ok(format!("{row} {start:.0} | {:.0} |", self.memory_bytes()? as f64 / MEGABYTE))
    }

    /// The median time and the mean CPU. A refused call counts as endless.
    async fn in_turn(
        &self,
        pool: &Arc<Pool>,
        copies: &[Service],
        calls: Range<usize>,
    ) -> Result<(Ms, Ms)> {
        let (before, mut times) = (self.processes[0].running_time()?, Vec::new());
        for call in calls {
            for copy in copies {
                let began = clock::now();
                let answer = copy.call(pool, call).await?;
                times.push(answer.map_or(Ms(f64::INFINITY), |_| (clock::now() - began).into()));
            }
        }
        let cpu = self.cpu_each(before, times.len() as u32)?;
        Ok((Percentiles::of(times.into_iter()).context("the app has too few calls")?.p50, cpu))
    }

    async fn warm(&self, pool: &Arc<Pool>, copy: &Service, lasting: Duration) -> Result<Ms> {
        let (before, end) = (self.processes[0].running_time()?, clock::now() + lasting);
        let caller = async |_| {
            let mut answered = 0;
            while answered == 0 || clock::now() < end {
                answered += u32::from(copy.call(pool, 0).await?.is_some());
            }
            anyhow::Ok(answered)
        };
        self.cpu_each(before, try_join_all((0..WARM_CONNECTIONS).map(caller)).await?.iter().sum())
    }

    fn cpu_each(&self, before: Duration, calls: u32) -> Result<Ms> {
        Ok((self.processes[0].running_time()?.saturating_sub(before) / calls.max(1)).into())
    }
}
