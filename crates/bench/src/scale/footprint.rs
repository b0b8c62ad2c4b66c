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

/// Without the page cache, which the kernel takes back when it needs to.
pub fn memory_mib(cluster: &Cluster) -> Result<f64> {
    let mut kib = 0;
    for process in processes(cluster)? {
        let status = process.status()?;
        kib += status.rssanon.unwrap_or(0) + status.rssshmem.unwrap_or(0);
    }
    Ok(kib as f64 / 1024.0)
}

pub async fn measure(cluster: &Cluster, control: Arc<Control>) -> Result<Vec<Row>> {
    let mut cells = 0;
    for node in &cluster.nodes {
        let status = control.attempt(node.index, &Ask::new(Method::GET, "/v1/node".into())).await;
        cells += status.json::<NodeStatus>()?.cells.total;
    }
    drop(control);
    let (at_first, _) = idle(cluster).await?;
    let settled = settled(cluster).await?;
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

async fn settled(cluster: &Cluster) -> Result<f64> {
    for _ in 0..SETTLING_SPANS_MAX {
        // The reading may have ended within that span.
        if let (_, true) = idle(cluster).await? {
            return Ok(idle(cluster).await?.0);
        }
    }
    bail!("the idle nodes go on reading their disks")
}

/// The CPU that the cluster takes for one span in percent of a core, and whether it read little.
async fn idle(cluster: &Cluster) -> Result<(f64, bool)> {
    let sample = || -> Result<(Duration, u64)> {
        let read = processes(cluster)?.into_iter().map(|it| Ok(it.io()?.rchar));
        Ok((cluster.cpu()?.unwrap_or_default(), read.sum::<Result<_>>()?))
    };
    let before = sample()?;
    tokio::time::sleep(IDLE_SPAN).await;
    let (cpu, read) = sample()?;
    let little = SETTLED_READ_BYTES_PER_S * IDLE_SPAN.as_secs() * cluster.nodes.len() as u64;
    let percent = 100.0 * cpu.saturating_sub(before.0).as_secs_f64() / IDLE_SPAN.as_secs_f64();
    Ok((percent, read.saturating_sub(before.1) < little))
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
