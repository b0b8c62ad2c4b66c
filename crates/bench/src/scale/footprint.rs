//! What all the nodes of an idle cluster take of their machine.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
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
    let before = cluster.cpu()?.unwrap_or_default();
    tokio::time::sleep(IDLE_SPAN).await;
    let busy = cluster.cpu()?.unwrap_or_default().saturating_sub(before);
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
        ("idle CPU, % of a core", 100.0 * busy.as_secs_f64() / IDLE_SPAN.as_secs_f64()),
    ])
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
