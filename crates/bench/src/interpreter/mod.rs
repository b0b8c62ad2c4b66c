//! `torpor-bench interpreter`: what a further service costs on an engine that a node already has.
//!
//! Its services are real builds of a test guest, each with its own mark written into its data. So
//! each has its own digest and its own answer, and every answer is checked.

mod calls;
pub mod fleet;

use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;

use self::fleet::Fleet;
use crate::cluster::Cluster;
use crate::control::{Control, PATIENCE, POLL_INTERVAL};
use crate::plan::Plan;
use crate::process::{Process, split_cores};
use crate::relay::Network;
use crate::{clock, disk, replay, runtime};

/// The first two settle the engine and its base. After a restart, the others are enough to load
/// those in every cell host.
pub const PIONEERS_PER_CORE: u32 = 8;
pub const MEGABYTE: f64 = 1e6;

#[derive(clap::Args)]
pub struct Options {
    /// Builds of a guest from `guests/build.sh large`. The first two bring the engine and its base.
    /// Further services are made from the others, or else from the last
    #[arg(required = true, value_name = "WASM")]
    builds: Vec<PathBuf>,
    /// Further services
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    services: u32,
    /// Wakes a second. Each rate is played after a restart with a cold page cache
    #[arg(long, default_values_t = [100], value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// How often each service is called at each rate
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// Wait this long after the wakes, and print what the node then holds. Code is let go after 300 s
    #[arg(long, value_name = "SECONDS")]
    rest: Option<u64>,
    /// The node's cores. Calls are sent from the others
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    cores: u32,
    /// How long to measure warm calls
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    warm: u64,
    /// Also measure the warm calls of this server, on the same cores. ADDRESS and WASM in the
    /// command are filled in
    #[arg(long = "peer", value_name = "COMMAND")]
    peers: Vec<String>,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH")]
    torpor: Option<PathBuf>,
}

pub fn run(options: &Options) -> Result<()> {
    let scratch = TempDir::with_prefix("torpor-bench-")?;
    runtime::run_until_interrupted(play(options, scratch.path()))
}

async fn play(options: &Options, folder: &Path) -> Result<()> {
    let pioneers = PIONEERS_PER_CORE * options.cores;
    let fleet = Fleet::read(&options.builds)?;
    let further = pioneers..pioneers + options.services;
    let (node_cores, sender_cores) = split_cores(&sched_getaffinity(None)?, options.cores as usize);
    // Children inherit the cores of the thread that starts them.
    sched_setaffinity(None, &node_cores)?;
    let up = replay::up_command(options.torpor.as_deref(), 1)?;
    let (mut cluster, described) = Cluster::reopen(up, folder).await?;
    let entries = described.entries()?;
    let (address, control) = (entries.nodes[0].calls, Control::new(entries, described.token));
    control.settle().await?;

    let deploy = async |cluster: &Cluster, name, services: Range<u32>| {
        let (before, began, count) = (usage(cluster)?, clock::now(), services.len() as u32);
        fleet.deploy(&control, services, sender_cores).await?;
        let (after, took) = (usage(cluster)?, clock::now() - began);
        let cpu = after.0.saturating_sub(before.0) / count;
        let megabytes = after.1.saturating_sub(before.1) as f64 / f64::from(count) / MEGABYTE;
        println!(
            "{name} {count}: {cpu:.1?} of CPU and {megabytes:.3} MB of disk each, in {took:.1?}"
        );
        anyhow::Ok(())
    };
    let restart = async |cluster: &mut Cluster, services| {
        cluster.restart_cold(&Plan::faultless(1), &Network::new(1)).await?;
        control.settle().await?;
        let engine = calls::wake(address, 0..pioneers, options.cores, sender_cores).await?;
        println!("loading the engine: {engine}");
        println!("with {services} further services: {}", holdings(cluster)?);
        anyhow::Ok(())
    };
    for (name, services) in [("first", 0..1), ("second", 1..2), ("next", 2..pioneers)] {
        deploy(&cluster, name, services).await?;
    }
    if options.rest.is_some() {
        restart(&mut cluster, 0).await?;
    }
    deploy(&cluster, "further", further.clone()).await?;

    for &rate in &options.rates {
        restart(&mut cluster, options.services).await?;
        for round in 1..=options.rounds {
            let before = usage(&cluster)?.0;
            let wakes = calls::wake(address, further.clone(), rate, sender_cores).await?;
            let cpu = usage(&cluster)?.0.saturating_sub(before) / options.services;
            println!(
                "{rate}/s, round {round}: {wakes}; {cpu:.1?} of CPU each; {}",
                holdings(&cluster)?
            );
        }
    }
    if let Some(seconds) = options.rest {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        println!("{seconds} s later: {}", holdings(&cluster)?);
    }

    let (lasting, service) = (Duration::from_secs(options.warm), further.start);
    println!("warm: {:.0}/s", calls::warm(address, service, lasting, sender_cores).await?);
    drop(cluster);
    let file = folder.join("service.wasm");
    std::fs::write(&file, fleet.component(service))?;
    for command in &options.peers {
        let (peer, address) = serve(&Vec::from_iter(command.split_whitespace()), &file).await?;
        let rate = calls::warm(address, service, lasting, sender_cores).await;
        peer.kill()?;
        println!("warm: {:.0}/s from {command}", rate?);
    }
    Ok(())
}

/// Of all the node's processes.
fn holdings(cluster: &Cluster) -> Result<String> {
    let node = cluster.nodes[0].process.as_ref().context("the node is down")?;
    let (mut mappings, mut descriptors) = (0, 0);
    for stat in node.tree()? {
        let process = procfs::process::Process::new(stat.pid)?;
        mappings += process.maps()?.len();
        descriptors += process.fd_count()?;
    }
    let memory = node.memory_bytes()? as f64 / MEGABYTE;
    Ok(format!("{memory:.0} MB in memory, {mappings} mappings, {descriptors} descriptors"))
}

/// CPU time so far, and bytes on disk.
pub fn usage(cluster: &Cluster) -> Result<(Duration, u64)> {
    Ok((cluster.nodes[0].cpu()?, disk::used_bytes(&cluster.nodes[0].data)))
}

/// Starts a server on a free port. ADDRESS and WASM in its words are filled in.
pub async fn serve(command: &[&str], file: &Path) -> Result<(Process, SocketAddr)> {
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let fill = |word: &str| match word {
        "PORT" => address.port().to_string(),
        _ => word.replace("ADDRESS", &address.to_string()).replace("WASM", &file.to_string_lossy()),
    };
    let (words, log) =
        (Vec::from_iter(command.iter().copied().map(fill)), file.with_extension("log"));
    let (peer, give_up) = (Process::spawn(&words, &log)?, clock::now() + PATIENCE);
    while tokio::net::TcpStream::connect(address).await.is_err() {
        if peer.has_exited() || clock::now() > give_up {
            peer.kill()?;
            anyhow::bail!("`{}` does not serve:\n{}", command.join(" "), crate::node::tail(&log));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok((peer, address))
}
