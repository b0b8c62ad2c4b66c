//! `torpor-bench sockets`: what idle WebSockets cost, and how fast messages are echoed and delivered.
//!
//! It runs `guests/socket.wasm` on a cluster of its own. Echoes and deliveries can also go through another gateway.

mod client;
mod idle;
mod traffic;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Method, Uri};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use torpor_model::{Digest, ServiceId};

use crate::cluster::Cluster;
use crate::control::{Ask, Control, PATIENCE};
use crate::process::split_cores;
use crate::{replay, runtime};

const GUEST: &[u8] = include_bytes!("../../../../guests/socket.wasm");
const TENANTS: u32 = 100;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// Confine the nodes to this many cores, and the clients to the others
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    node_cores: Option<u16>,
    /// Connect here, and start no cluster: a gateway whose backend runs guests/socket.wasm
    #[arg(long, value_name = "ADDRESS")]
    gateway: Option<SocketAddr>,
    /// Where that gateway takes GRIP's publishes
    #[arg(long, value_name = "URL", requires = "gateway")]
    publish_at: Option<Uri>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH", conflicts_with = "gateway")]
    torpor: Option<PathBuf>,
    #[command(subcommand)]
    measure: Measure,
}

#[derive(clap::Subcommand)]
enum Measure {
    /// Hold idle connections, each with a channel. Then all of one node's reconnect, beside a bystander's calls
    Idle(idle::Options),
    /// Echo one small message at a time on each connection
    Echo(traffic::Echo),
    /// Publish at a steady rate, and check and time each delivery
    Publish(traffic::Publish),
    #[command(hide = true)]
    Hold(idle::Share),
}

/// Where clients go.
struct Target {
    cluster: Cluster,
    calls: Vec<SocketAddr>,
    /// For the first service.
    publish_at: Vec<Uri>,
    token: String,
}

fn service(number: u32) -> ServiceId {
    ServiceId::from_host(&host(number), "localhost").expect("it is a service's")
}

fn host(number: u32) -> String {
    format!("s{number}.t{}.localhost", number % TENANTS)
}

pub fn run(options: &Options) -> Result<()> {
    runtime::reserve_descriptors()?;
    let all = sched_getaffinity(None)?;
    let (node_cores, own_cores) =
        options.node_cores.map_or((all, all), |count| split_cores(&all, count.into()));
    sched_setaffinity(None, &own_cores)?;
    runtime::run_until_interrupted(async {
        let services = match &options.measure {
            Measure::Hold(share) => return idle::hold(share).await,
            Measure::Idle(idle) => idle.services + 1,
            Measure::Echo(_) | Measure::Publish(_) => 1,
        };
        // Children inherit the cores of the thread that starts them.
        sched_setaffinity(None, &node_cores)?;
        let target = options.target(services).await;
        sched_setaffinity(None, &own_cores)?;
        match &options.measure {
            Measure::Idle(idle) => idle::measure(idle, &target?).await,
            Measure::Echo(echo) => traffic::echo(echo, &target?).await,
            Measure::Publish(publish) => traffic::publish(publish, &target?).await,
            Measure::Hold(_) => unreachable!("it has returned"),
        }
    })
}

impl Options {
    async fn target(&self, services: u32) -> Result<Target> {
        if let Some(gateway) = self.gateway {
            let (cluster, token) = Default::default();
            let publish_at = self.publish_at.iter().cloned().collect();
            return Ok(Target { cluster, calls: vec![gateway], publish_at, token });
        }
        let up = replay::up_command(self.torpor.as_deref(), self.nodes.into())?;
        let (cluster, described) = Cluster::start(up, None).await?;
        let entries = described.entries()?;
        let path = Ask::about(Method::POST, &service(0), "/publish/").path;
        let urls = entries.nodes.iter().map(|it| format!("http://{}{path}", it.control).parse());
        let publish_at = urls.collect::<Result<_, _>>()?;
        let calls = entries.nodes.iter().map(|it| it.calls).collect();
        let control = Control::new(entries, described.token.clone());
        control.settle().await?;
        let deploys = stream::iter(0..services).map(|number| deploy(&control, number));
        deploys.buffer_unordered(64).try_collect::<()>().await?;
        Ok(Target { cluster, calls, publish_at, token: described.token })
    }
}

async fn deploy(control: &Control, number: u32) -> Result<()> {
    let (id, digest) = (service(number), Digest::of(GUEST));
    if number < 2 * TENANTS {
        let tenant = Ask::new(Method::PUT, format!("/v1/tenants/{}", id.tenant));
        control.require(&Ask { body: "{}".into(), ..tenant }).await?;
    }
    let upload = Ask::about(Method::PUT, &id, &format!("/components/{digest}"));
    let (body, content_type) = (GUEST.into(), "application/wasm");
    control.require(&Ask { body, content_type, timeout: PATIENCE, ..upload }).await?;
    let body = serde_json::json!({"component": digest, "websockets": true}).to_string().into();
    control.require(&Ask { body, ..Ask::about(Method::POST, &id, "/generations") }).await
}

impl Target {
    /// Of our own nodes.
    fn cpu(&self) -> Result<Duration> {
        Ok(self.cluster.cpu()?.unwrap_or_default())
    }

    fn report_cost(&self, what: &str, count: usize, cpu_before: Duration) -> Result<()> {
        let cpu = (self.cpu()? - cpu_before).as_secs_f64();
        if cpu > 0.0 {
            let (each_us, per_core) = (cpu * 1e6 / count as f64, count as f64 / cpu);
            println!(
                "nodes' CPU: {each_us:.2} µs for each, or {per_core:.0} {what} a second for each core"
            );
        }
        Ok(())
    }
}
