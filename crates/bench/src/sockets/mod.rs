//! `torpor-bench sockets`: what idle WebSockets cost, and how fast messages are echoed and delivered.
//!
//! It runs `guests/socket.wasm` on a cluster of its own. Pushpin can hold the connections instead.

mod client;
mod idle;
mod pushpin;
mod traffic;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Method, Uri};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use torpor_model::{Digest, ServiceId};

use self::client::Dial;
use self::pushpin::Pushpin;
use crate::cluster::Cluster;
use crate::control::{Ask, Control, PATIENCE};
use crate::entries::Entry;
use crate::process::split_cores;
use crate::{replay, runtime};

const GUEST: &[u8] = include_bytes!("../../../../guests/socket.wasm");
const TENANTS: u32 = 100;
const DEPLOYS_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// Confine the nodes to this many cores, and the clients to the others
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    node_cores: Option<u16>,
    /// Have Pushpin hold the connections, on the nodes' cores and in front of the first node
    #[arg(long)]
    pushpin: bool,
    /// Connect over TLS
    #[arg(long, conflicts_with = "pushpin")]
    tls: bool,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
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
    pushpin: Option<Pushpin>,
    cluster: Cluster,
    control: Control,
    calls: Vec<Dial>,
    /// For the first service.
    publish_at: Vec<Uri>,
    token: String,
}

fn service(number: u32) -> ServiceId {
    ServiceId::from_host(&host(number), "localhost").expect("it is a service's")
}

/// The service 0 has a tenant to itself.
fn host(number: u32) -> String {
    format!("s{number}.t{}.localhost", number.checked_sub(1).map_or(0, |it| 1 + it % TENANTS))
}

pub fn run(options: &Options) -> Result<()> {
    runtime::reserve_descriptors()?;
    let all = sched_getaffinity(None)?;
    let (node_cores, own_cores) =
        options.node_cores.map_or((all, all), |count| split_cores(&all, count.into()));
    sched_setaffinity(None, &own_cores)?;
    let is_share = matches!(options.measure, Measure::Hold(_));
    runtime::run_on(if is_share { 1 } else { own_cores.count() as usize }, async {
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
        let up = replay::up_command(self.torpor.as_deref(), self.nodes.into())?;
        let (cluster, described) = Cluster::start(up, None).await?;
        let entries = described.entries()?;
        let path = Ask::about(Method::POST, &service(0), "/publish/").path;
        let urls = entries.nodes.iter().map(|it| format!("http://{}{path}", it.control).parse());
        let mut publish_at = urls.collect::<Result<_, _>>()?;
        let tls = self.tls.then(|| cluster.file.clone());
        let dial = |it: &Entry| Dial { address: it.calls, tls: tls.clone() };
        let mut calls = Vec::from_iter(entries.nodes.iter().map(dial));
        let control = Control::new(entries, described.token.clone());
        control.settle().await?;
        for tenant in (0..services.min(1 + TENANTS)).map(|number| service(number).tenant) {
            let ask = Ask::new(Method::PUT, format!("/v1/tenants/{tenant}"));
            control.require(&Ask { body: "{}".into(), ..ask }).await?;
        }
        let deploys = stream::iter(0..services).map(|it| deploy(&control, it, !self.pushpin));
        deploys.buffer_unordered(DEPLOYS_AT_ONCE).try_collect::<()>().await?;
        let mut pushpin = None;
        if self.pushpin {
            let started = pushpin.insert(Pushpin::start(calls[0].address).await?);
            calls = vec![Dial { address: started.clients, tls: None }];
            publish_at = vec![format!("http://{}/publish/", started.publishers).parse()?];
        }
        Ok(Target { pushpin, cluster, control, calls, publish_at, token: described.token })
    }
}

async fn deploy(control: &Control, number: u32, websockets: bool) -> Result<()> {
    let (id, digest) = (service(number), Digest::of(GUEST));
    let upload = Ask::about(Method::PUT, &id, &format!("/components/{digest}"));
    let (body, content_type) = (GUEST.into(), "application/wasm");
    control.require(&Ask { body, content_type, timeout: PATIENCE, ..upload }).await?;
    let body =
        serde_json::json!({"component": digest, "websockets": websockets}).to_string().into();
    control.require(&Ask { body, ..Ask::about(Method::POST, &id, "/generations") }).await
}

impl Target {
    /// Of the nodes, and of any Pushpin.
    fn cpu(&self) -> Result<[Duration; 2]> {
        let pushpin = self.pushpin.as_ref().map(|it| it.process().cpu()).transpose()?;
        Ok([self.cluster.cpu()?, pushpin].map(Option::unwrap_or_default))
    }

    fn report_cost(&self, what: &str, count: usize, before: [Duration; 2]) -> Result<()> {
        let after = self.cpu()?;
        let [nodes, pushpin] = [0, 1].map(|it| (after[it] - before[it]).as_secs_f64());
        let pushpins = self.pushpin.as_ref().map(|_| ("of that, Pushpin's", pushpin));
        for (whose, cpu) in [("CPU", nodes + pushpin)].into_iter().chain(pushpins) {
            let (each_us, per_core) = (cpu * 1e6 / count as f64, count as f64 / cpu);
            println!(
                "{whose}: {each_us:.2} µs for each, or {per_core:.0} {what} a second for each core"
            );
        }
        Ok(())
    }
}
