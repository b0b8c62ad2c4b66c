//! A running server: a node, or several processes of workerd that divide the services.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::Rng;

use super::catalog::Service;
use crate::disk::BLOCK_BYTES;
use crate::pool::{Pool, Protocol};
use crate::process::{self, Process};

/// Enough to keep a core busy, and too few to be refused.
pub const CALLERS_PER_CORE: usize = 4;

pub struct Server<'a> {
    pub processes: Vec<&'a Process>,
    /// One for each process.
    pub pools: Vec<Arc<Pool>>,
    pub cores: usize,
}

/// Used so far.
#[derive(Clone, Copy, Default)]
pub struct Cpu {
    pub all: Duration,
    /// Without the children, which are a node's cell hosts and compilers.
    pub front: Duration,
}

/// Which of `processes` gets a call. An app's busiest copies are too busy for one, and run in all.
pub fn place(service: &Service, processes: usize, random: &mut impl Rng) -> usize {
    match service.number as usize {
        number if number < processes => random.random_range(0..processes),
        number => number % processes,
    }
}

impl<'a> Server<'a> {
    pub fn new(all: impl IntoIterator<Item = (&'a Process, SocketAddr)>, cores: u32) -> Self {
        let all = all.into_iter().map(|(it, address)| (it, Pool::new(address, Protocol::Http1)));
        let (processes, pools) = all.unzip();
        Server { processes, pools, cores: cores as usize }
    }

    /// Once in each process that [`place`] may choose.
    pub async fn call_each(&self, services: &[Service]) -> Result<()> {
        let count = self.pools.len();
        let calls = services.iter().flat_map(|service| {
            let number = service.number as usize;
            let pools = if number < count { 0..count } else { number % count..number % count + 1 };
            self.pools[pools].iter().map(|pool| service.insist(pool, 0))
        });
        let answers = stream::iter(calls).buffer_unordered(CALLERS_PER_CORE * self.cores);
        answers.map_ok(drop).try_collect().await
    }

    pub fn cpu(&self) -> Result<Cpu> {
        self.processes.iter().try_fold(Cpu::default(), |sum, process| {
            let tree = process.tree()?;
            ensure!(!tree.is_empty(), "the server has exited");
            let (all, front) = (process::cpu(&tree), process::cpu(&tree[..1]));
            Ok(Cpu { all: sum.all + all, front: sum.front + front })
        })
    }

    pub fn pids(&self) -> Result<Vec<i32>> {
        let trees: Vec<_> = self.processes.iter().map(|it| it.tree()).collect::<Result<_>>()?;
        Ok(trees.iter().flatten().map(|it| it.pid).collect())
    }

    /// Each shared page counts once. Files in memory count whole, whether they are mapped or not.
    pub fn memory_bytes(&self) -> Result<u64> {
        let (mut mapped, mut mapped_files, mut files) = (0, 0, BTreeMap::new());
        for pid in self.pids()? {
            let rollup = procfs::process::Process::new(pid)?.smaps_rollup()?.memory_map_rollup;
            let field =
                |name| rollup.iter().filter_map(|it| it.extension.map.get(name)).sum::<u64>();
            mapped += field("Pss");
            mapped_files += field("Pss_Shmem");
            for open in std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().map(|it| it.path())
            {
                let name = open.read_link().unwrap_or_default();
                if name.to_string_lossy().starts_with("/memfd:") {
                    files.extend(open.metadata().map(|it| (it.ino(), it.blocks() * BLOCK_BYTES)));
                }
            }
        }
        Ok(mapped + files.values().sum::<u64>().saturating_sub(mapped_files))
    }
}
