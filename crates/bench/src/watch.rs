//! What nodes take of their machine while a trace plays, to see whether that levels off.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use torpor_model::Instant;
use walkdir::WalkDir;

use crate::clock;
use crate::node::Node;
use crate::plan::Plan;
use crate::process::Process;

const MIB: f64 = (1 << 20) as f64;

pub struct Watched {
    name: String,
    process: Process,
    data: PathBuf,
}

/// A restart would hide a leak, so these are the nodes that the trace gives no fault.
pub fn spared(nodes: &[Node], plan: &Plan) -> Result<Vec<Watched>> {
    let spared = nodes.iter().filter(|node| plan.faults[node.index].is_empty());
    let running = spared.filter_map(|node| Some((node, node.process.as_ref()?.pid)));
    let watch = |(node, pid): (&Node, u32)| {
        Ok(Watched {
            name: node.name.clone(),
            process: Process::open(pid)?,
            data: node.data.clone(),
        })
    };
    running.map(watch).collect()
}

/// Prints a line for each node and period, until it is dropped.
pub async fn run(nodes: Vec<Watched>, start: Instant, period: Duration) {
    eprintln!("second  node  MiB of memory  descriptors  threads  MiB of disk");
    for at in (0..).map(|count| period * count) {
        clock::sleep_until(start + at).await;
        for node in &nodes {
            let line = tokio::task::block_in_place(|| node.measure());
            let line = line.unwrap_or_else(|error| format!("  {error:#}"));
            eprintln!("{:6}{:>6}{line}", at.as_secs(), node.name);
        }
    }
}

impl Watched {
    /// Memory is without the page cache, which the kernel takes back when it needs to.
    fn measure(&self) -> Result<String> {
        let (mut kib, mut descriptors, mut threads) = (0, 0, 0);
        for stat in self.process.tree()? {
            let process = procfs::process::Process::new(stat.pid)?;
            let status = process.status()?;
            kib += status.rssanon.unwrap_or(0) + status.rssshmem.unwrap_or(0);
            descriptors += process.fd_count()?;
            threads += stat.num_threads;
        }
        let files = WalkDir::new(&self.data).into_iter().flatten();
        let blocks: u64 = files.filter_map(|file| Some(file.metadata().ok()?.blocks())).sum();
        let (memory, disk) = (kib as f64 / 1024.0, (512 * blocks) as f64 / MIB);
        Ok(format!("{memory:15.1}{descriptors:13}{threads:9}{disk:13.1}"))
    }
}
