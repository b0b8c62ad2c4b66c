//! Times a compile, wakes and warm calls through one real cell host.
//!
//! Usage: `cargo run --release -p torpor-cell --example hop -- COMPONENT.wasm [TARGET]`
//!
//! The hop is a call's round trip, less the time that the host reports for running it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::sync::mpsc;
use torpor_cell::{
    ChildCommand, Compiler, CompilerConfig, HostEvent, Hosts, HostsConfig, artifact_path, now,
};
use torpor_model::activation::{
    Activation, ActivationId, ActivationLease, Ending, Finished, HostId,
};
use torpor_model::call::Request;
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::{Digest, Generation, Instant, Limits, ServiceId};

const CELLS: u32 = 64;
const PHASE: Duration = Duration::from_secs(2);
const WAKES: usize = 100;
const EMPTY_CUSTOM_SECTION: &[u8] = &[0, 1, 0];

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    match args.next().context("name a component")?.as_str() {
        "cell-host" => torpor_cell::cell_host_main(),
        "compiler" => torpor_cell::compiler_main(),
        path => measure(std::fs::read(path)?, args.next().unwrap_or("/".into())),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn measure(component: Vec<u8>, target: String) -> Result<()> {
    let code = tempfile::tempdir()?;
    let twin = [&component, EMPTY_CUSTOM_SECTION].concat();
    let digests = [store(code.path(), component).await?, store(code.path(), twin).await?];

    // The cache holds one component, so the twins evict each other and each call is a wake.
    let mut config = HostsConfig::new(child("cell-host")?, 1, CELLS, code.path());
    config.cache_bytes_max = 0;
    let mut node = Node::start(config, activation(digests[0], target)?).await?;
    node.wakes(digests).await?;
    node.one_at_a_time().await?;
    node.all_cells().await
}

async fn store(dir: &Path, component: Vec<u8>) -> Result<Digest> {
    let compiler = Compiler::start(CompilerConfig::new(child("compiler")?, 1))?;
    let (digest, start) = (Digest::of(&component), now());
    let artifact = compiler.compile(component.into()).await?.artifact;
    println!("compile: {:.1?}, {} KiB of native code", now() - start, artifact.len() >> 10);
    let path = artifact_path(dir, digest);
    std::fs::create_dir_all(path.parent().context("no folder")?)?;
    std::fs::write(path, artifact)?;
    Ok(digest)
}

fn child(role: &str) -> Result<ChildCommand> {
    Ok(ChildCommand::new(std::env::current_exe()?, [role]))
}

fn activation(component: Digest, target: String) -> Result<Activation> {
    let (id, never) = (ActivationId(0), Instant::NEVER);
    let (method, authority) = ("GET".into(), "s.t.localhost".into());
    Ok(Activation {
        lease: ActivationLease {
            id,
            generation: Generation(1),
            turn_by: never,
            start_by: never,
            deadline: never,
        },
        service: ServiceId { tenant: "t".parse()?, service: "s".parse()? },
        component,
        limits: Limits::default(),
        variables: Default::default(),
        secrets: Default::default(),
        response_bytes_max: BODY_BYTES_MAX,
        request: Request { method, authority, target, headers: Vec::new(), body: "".into() },
    })
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("p50 {:.1?}, p99 {:.1?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

struct Node {
    hosts: Hosts,
    events: mpsc::Receiver<HostEvent>,
    call: Activation,
}

impl Node {
    async fn start(config: HostsConfig, call: Activation) -> Result<Node> {
        let (sender, mut events) = mpsc::channel(CELLS as usize);
        let hosts = Hosts::start(config, sender)?;
        let Some(HostEvent::Up(_, link)) = events.recv().await else { bail!("no host") };
        hosts.attach(link);
        Ok(Node { hosts, events, call })
    }

    fn send(&mut self) {
        self.call.lease.id.0 += 1;
        self.hosts.run(HostId(0), self.call.clone());
    }

    async fn finished(&mut self) -> Result<Finished> {
        loop {
            match self.events.recv().await {
                Some(HostEvent::Beat(_)) => {}
                Some(HostEvent::Finished(_, it)) if matches!(it.ending, Ending::Answered(_)) => {
                    return Ok(it);
                }
                other => bail!("no answer: {other:?}"),
            }
        }
    }

    async fn wakes(&mut self, digests: [Digest; 2]) -> Result<()> {
        let (mut loads, mut runs) = (Vec::new(), Vec::new());
        for digest in digests.into_iter().cycle().take(WAKES) {
            self.call.component = digest;
            self.send();
            let finished = self.finished().await?;
            loads.extend(finished.wake);
            runs.push(finished.run);
        }
        println!(
            "wake from the page cache: load {}; run {}",
            percentiles(loads),
            percentiles(runs)
        );
        Ok(())
    }

    async fn one_at_a_time(&mut self) -> Result<()> {
        let (mut runs, mut hops, end) = (Vec::new(), Vec::new(), now() + PHASE);
        while now() < end {
            let start = now();
            self.send();
            let run = self.finished().await?.run;
            hops.push(now() - (start + run));
            runs.push(run);
        }
        println!("one at a time: run {}; hop {}", percentiles(runs), percentiles(hops));
        Ok(())
    }

    async fn all_cells(&mut self) -> Result<()> {
        (0..CELLS).for_each(|_| self.send());
        let (mut calls, end) = (0, now() + PHASE);
        while now() < end {
            self.finished().await?;
            self.send();
            calls += 1;
        }
        println!("{CELLS} in flight: {} calls/s", calls / PHASE.as_secs());
        Ok(())
    }
}
