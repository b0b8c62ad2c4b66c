//! What all the nodes of an idle cluster take of their machine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use http::Method;
use procfs::process::{FDTarget, Process};
use procfs::{Current, Meminfo};
use torpor_model::api::NodeStatus;
use walkdir::WalkDir;

use super::Row;
use crate::cluster::Cluster;
use crate::control::{Ask, Control};

pub const MEMORY: &str = "MiB of memory";
const IDLE_SPAN: Duration = Duration::from_secs(10);
/// A store is checked once after a start, at more than this. The endless scrub of code stays below it.
const SETTLED_READ_BYTES_PER_S: u64 = 3 << 20;
const SETTLING_SPANS_MAX: usize = 100;
const MIB: f64 = (1 << 20) as f64;

/// Gives a client with no connection yet.
type Connect<'a> = &'a dyn Fn() -> Arc<Control>;

/// Without the page cache, which the kernel takes back when it needs to.
pub fn memory_mib(cluster: &Cluster) -> Result<f64> {
    let mut kib = 0;
    for process in processes(cluster)? {
        let status = process.status()?;
        kib += status.rssanon.unwrap_or(0) + status.rssshmem.unwrap_or(0);
    }
    Ok(kib as f64 / 1024.0)
}

pub async fn measure(cluster: &Cluster, control: Connect<'_>) -> Result<Vec<Row>> {
    let cells: u64 = statuses(cluster, &control()).await?.iter().map(|it| it.cells.total).sum();
    let (at_first, _) = idle(cluster, control).await?;
    let settled = settled(cluster, control).await?;
    let (all, mut threads, mut sockets) = (processes(cluster)?, 0, 0);
    for process in &all {
        threads += process.stat()?.num_threads;
        sockets +=
            process.fd()?.flatten().filter(|it| matches!(it.target, FDTarget::Socket(_))).count();
    }
    let machine = Meminfo::current()?;
    let kernel = [machine.s_unreclaim, machine.page_tables, machine.kernel_stack];
    let files = cluster.nodes.iter().flat_map(|node| WalkDir::new(&node.data)).flatten();
    let disk: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    Ok(vec![
        ("processes", all.len() as f64),
        ("threads", threads as f64),
        ("sockets", sockets as f64),
        ("cells", cells as f64),
        (MEMORY, memory_mib(cluster)?),
        ("MiB of the machine's kernel", kernel.iter().flatten().sum::<u64>() as f64 / MIB),
        ("MiB of disk", disk as f64 / MIB),
        ("% of a core, just started", at_first),
        ("% of a core, settled", settled),
    ])
}

async fn statuses(cluster: &Cluster, control: &Control) -> Result<Vec<NodeStatus>> {
    let (ask, mut statuses) = (Ask::new(Method::GET, "/v1/node".into()), Vec::new());
    for node in &cluster.nodes {
        statuses.push(control.attempt(node.index, &ask).await.json()?);
    }
    Ok(statuses)
}

/// The second quiet span in a row, as the work may have ended within the first.
async fn settled(cluster: &Cluster, control: Connect<'_>) -> Result<f64> {
    let mut was_quiet = false;
    for _ in 0..SETTLING_SPANS_MAX {
        match idle(cluster, control).await? {
            (percent, true) if was_quiet => return Ok(percent),
            (_, is_quiet) => was_quiet = is_quiet,
        }
    }
    bail!("the idle nodes go on reading or writing")
}

/// The CPU that the cluster takes for one span in percent of a core, and whether the span was quiet:
/// the nodes read little, and applied nothing, as they do when an import's receipts expire.
async fn idle(cluster: &Cluster, control: Connect<'_>) -> Result<(f64, bool)> {
    let sample = async || -> Result<(Duration, u64, u64)> {
        let read = processes(cluster)?.into_iter().map(|it| Ok(it.io()?.rchar));
        let replicas = statuses(cluster, &control()).await?.into_iter().flat_map(|it| it.replicas);
        let applied = replicas.map(|replica| replica.applied).sum();
        Ok((cluster.cpu()?.unwrap_or_default(), read.sum::<Result<_>>()?, applied))
    };
    let before = sample().await?;
    tokio::time::sleep(IDLE_SPAN).await;
    let (cpu, read, applied) = sample().await?;
    let little = SETTLED_READ_BYTES_PER_S * IDLE_SPAN.as_secs() * cluster.nodes.len() as u64;
    let percent = 100.0 * cpu.saturating_sub(before.0).as_secs_f64() / IDLE_SPAN.as_secs_f64();
    // The sockets of that sample are closed by the time that anybody counts them.
    tokio::time::sleep(IDLE_SPAN / 100).await;
    Ok((percent, read.saturating_sub(before.1) < little && applied == before.2))
}

fn processes(cluster: &Cluster) -> Result<Vec<Process>> {
    let mut all = Vec::new();
    for root in cluster.nodes.iter().filter_map(|node| node.process.as_ref()) {
        for stat in root.tree()? {
            all.push(Process::new(stat.pid)?);
        }
    }
    Ok(all)
}
