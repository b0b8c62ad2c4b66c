//! `torpor-bench streams`: the delay, the speed and the number of streams.
//!
//! It calls `guests/flow.wasm` on a node of its own, or at any address, so that a hop or a balancer can lie between.

mod bulk;
mod crowd;
mod events;
mod service;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use http::Method;
use http::uri::Authority;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use torpor_model::{Digest, ServiceId};

use self::service::Service;
use crate::cluster::Cluster;
use crate::control::{Ask, Control};
use crate::interpreter::fleet;
use crate::process::{Process, split_cores};
use crate::{replay, runtime};

const FLOW: &[u8] = include_bytes!("../../../../guests/flow.wasm");

#[derive(clap::Args)]
pub struct Options {
    /// Where calls go, without TLS [default: to a new node with the default settings]
    #[arg(long)]
    address: Option<SocketAddr>,
    /// The name of a service that runs guests/flow.wasm, with `streaming = true`
    #[arg(long, default_value = "flow.default.localhost", requires = "address")]
    host: Authority,
    /// Another tenant's service with the same guest, which does not stream
    #[arg(long, value_name = "HOST", default_value = "flow.other.localhost", requires = "address")]
    bystander: Authority,
    /// Confine the new node to this many cores, and the clients to the others
    #[arg(long, value_name = "N", conflicts_with = "address", value_parser = clap::value_parser!(u16).range(1..))]
    node_cores: Option<u16>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH", conflicts_with = "address")]
    torpor: Option<PathBuf>,
    #[command(subcommand)]
    measure: Measure,
}

#[derive(clap::Subcommand)]
enum Measure {
    /// Time events on their way from a server of this tool's, through the guest, to a client
    Events {
        /// Where that server listens. The guest needs a grant for it, so give `--address`
        origin: SocketAddr,
    },
    /// Download, upload and echo 1 GiB
    Bulk,
    /// Echo bodies of these sizes, one at a time
    Echo {
        /// At the service that streams, and not at the bystander
        #[arg(long)]
        streaming: bool,
        #[arg(default_values_t = [32 << 10, 1 << 20, 16 << 20], value_parser = clap::value_parser!(u32).range(..=16 << 20))]
        bytes: Vec<u32>,
    },
    /// Hold so many streams, each with an event every second, and time the bystander's calls beside them
    Crowd {
        #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        calls: u32,
        /// Calls that wait and then answer, in place of streams
        #[arg(long)]
        waiting: bool,
    },
}

pub fn run(options: &Options) -> Result<()> {
    let all = sched_getaffinity(None)?;
    let (node_cores, own_cores) =
        options.node_cores.map_or((all, all), |count| split_cores(&all, count.into()));
    sched_setaffinity(None, &own_cores)?;
    runtime::run_until_interrupted(async {
        let (cluster, address) = match options.address {
            Some(address) => (Cluster::default(), address),
            None => options.start_node(node_cores, own_cores).await?,
        };
        let node = cluster.nodes.first().and_then(|it| it.process.as_ref());
        let [flow, bystander] =
            [&options.host, &options.bystander].map(|it| Service { address, host: it.clone() });
        match options.measure {
            Measure::Events { origin } => events::time(&flow, origin).await,
            Measure::Bulk => on_one_thread(bulk::time_streams(&flow, node)),
            Measure::Echo { ref bytes, streaming } => {
                on_one_thread(bulk::time_echoes(if streaming { &flow } else { &bystander }, bytes))
            }
            Measure::Crowd { calls, waiting } => {
                crowd::hold(&flow, &bystander, (calls, waiting), node).await
            }
        }
    })
}

impl Options {
    async fn start_node(&self, cores: CpuSet, own_cores: CpuSet) -> Result<(Cluster, SocketAddr)> {
        // Children inherit the cores of the thread that starts them.
        sched_setaffinity(None, &cores)?;
        let started = Cluster::start(replay::up_command(self.torpor.as_deref(), 1)?, None).await;
        sched_setaffinity(None, &own_cores)?;
        let (cluster, described) = started?;
        let entries = described.entries()?;
        let (address, control) = (entries.nodes[0].calls, Control::new(entries, described.token));
        control.settle().await?;
        let ids = [&self.host, &self.bystander]
            .map(|it| ServiceId::from_host(it.host(), "localhost").expect("it is a default"));
        let uploads = ids.iter().map(|id| (id.clone(), || FLOW.to_vec()));
        fleet::deploy(&control, uploads, fleet::UPLOADS_AT_ONCE, own_cores).await?;
        // Whole bodies can also be timed on a release that has no streams.
        if !matches!(self.measure, Measure::Echo { streaming: false, .. }) {
            let limits = serde_json::json!({"cpu": "30s"});
            let body = serde_json::json!({"component": Digest::of(FLOW), "streaming": true, "limits": limits});
            let change = Ask::about(Method::POST, &ids[0], "/generations");
            control.require(&Ask { body: body.to_string().into(), ..change }).await?;
        }
        Ok((cluster, address))
    }
}

/// Otherwise each piece crosses threads, and the client is slower than the node.
fn on_one_thread(client: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::task::block_in_place(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(client)
    })
}

/// What a node of our own has used so far, and holds now.
#[derive(Clone, Copy)]
struct Usage {
    cpu: Duration,
    memory_bytes: u64,
}

impl Usage {
    fn of(node: Option<&Process>) -> Result<Option<Usage>> {
        node.map(|it| Ok(Usage { cpu: it.cpu()?, memory_bytes: it.memory_bytes()? })).transpose()
    }
}
