//! The one node that runs the apps.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::thread::CpuSet;
use torpor_model::{ServiceId, Size};

use super::catalog::{Catalog, Service};
use super::server::Server;
use super::{Cores, Options};
use crate::cluster::Cluster;
use crate::control::Control;
use crate::interpreter::fleet::{self, UPLOADS_AT_ONCE};
use crate::interpreter::{PIONEERS_PER_CORE, usage};
use crate::plan::Plan;
use crate::relay::Network;
use crate::replay;

pub const MEMORY_BYTES_PER_CORE: u64 = 4 << 30;
const UPLOADS_PER_CORE: usize = 2;

pub struct Node {
    cluster: Cluster,
    control: Control,
    address: SocketAddr,
    cores: Cores,
    uploads_at_once: usize,
    /// The first copy of each app comes first.
    pioneers: Vec<Service>,
}

impl Node {
    /// It runs on `first_cores` until its first restart.
    pub async fn open(
        options: &Options,
        catalog: &Catalog,
        cores: Cores,
        first_cores: CpuSet,
        folder: &Path,
    ) -> Result<Node> {
        let up = replay::up_command(options.torpor.as_deref(), 1)?;
        let (cluster, described) = cores.start_on(first_cores, Cluster::reopen(up, folder)).await?;
        let entries = described.entries()?;
        let (address, control) = (entries.nodes[0].calls, Control::new(entries, described.token));
        control.settle().await?;
        let numbers = 0..PIONEERS_PER_CORE * (options.cores - 1) + 1;
        let mut pioneers =
            Vec::from_iter(catalog.pioneers.iter().flat_map(|app| app.copies(numbers.clone())));
        pioneers.sort_by_key(|it| it.number);
        let uploads_at_once = UPLOADS_AT_ONCE.max(UPLOADS_PER_CORE * first_cores.count() as usize);
        Ok(Node { cluster, control, address, cores, uploads_at_once, pioneers })
    }

    /// The first copies go one by one, so that a base holds only what two different builds share.
    pub async fn deploy_pioneers(&self) -> Result<()> {
        let firsts = self.pioneers.partition_point(|it| it.number == 0);
        for pioneer in self.pioneers[..firsts].chunks(1) {
            self.deploy(pioneer).await?;
        }
        self.deploy(&self.pioneers[firsts..]).await
    }

    pub async fn deploy(&self, services: &[Service]) -> Result<()> {
        self.deploy_made(services.iter().cloned().map(|it| (it.id(), move || it.component()))).await
    }

    pub async fn deploy_made(
        &self,
        services: impl Iterator<Item = (ServiceId, impl FnOnce() -> Vec<u8> + Send + 'static)>,
    ) -> Result<()> {
        fleet::deploy(&self.control, services, self.uploads_at_once, self.cores.senders).await
    }

    /// CPU time so far, and bytes on disk.
    pub fn usage(&self) -> Result<(Duration, u64)> {
        usage(&self.cluster)
    }

    /// On the server's cores and memory, with a cold page cache, and with only the engines loaded.
    pub async fn restart_cold(&mut self) -> Result<Server<'_>> {
        let (node, count) = (&self.cluster.nodes[0], self.cores.server.count());
        node.set_cores(count)?;
        node.set_memory(Some(Size(MEMORY_BYTES_PER_CORE * u64::from(count))))?;
        let (plan, network) = (Plan::faultless(1), Network::new(1));
        self.cores.start_on(self.cores.server, self.cluster.restart_cold(&plan, &network)).await?;
        self.control.settle().await?;
        let process = self.cluster.nodes[0].process.as_ref().context("the node is down")?;
        let server = Server::new([(process, self.address)], count);
        server.call_each(&self.pioneers).await?;
        Ok(server)
    }
}
