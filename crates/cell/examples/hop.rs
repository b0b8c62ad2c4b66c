//! Times wakes and warm calls through one real cell host.
//!
//! Usage: `cargo run --release -p torpor-cell --example hop -- COMPONENT.wasm [TARGET]`
//!
//! The hop is a call's round trip, less the time that the host reports for running it. Wakes read
//! from the page cache.

mod support;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::sync::mpsc;
use torpor_cell::{HostEvent, Hosts, HostsConfig, now};
use torpor_model::activation::{
    Activation, ActivationId, ActivationLease, Ending, Finished, HostId,
};
use torpor_model::call::Request;
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::{Digest, Generation, Instant, Limits, MachineTime, ServiceId};

use self::support::{child, copy, store};

const CELLS: u32 = 256;
const IN_FLIGHT: u32 = 32;
const PHASE: Duration = Duration::from_secs(1);
/// Fewer for a large component.
const COPIES_MAX: usize = 1500;
const COPIES_BYTES_MAX: usize = 256 << 20;

#[global_allocator]
static HEAP: torpor_cell::Heap = torpor_cell::Heap;

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    match args.next().context("name a component")?.as_str() {
        "cell-host" => torpor_cell::cell_host_main(),
        "compiler" => torpor_cell::compiler_main(),
        path => {
            let (component, code) = (std::fs::read(path)?, tempfile::tempdir()?);
            let copies = COPIES_MAX.min(COPIES_BYTES_MAX / component.len().max(1)) as u32;
            store(code.path(), component, &(0..copies).map(copy).collect::<Vec<_>>())?;
            measure(code.path(), copies, args.next().unwrap_or("/".into()))
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn measure(code: &Path, copies: u32, target: String) -> Result<()> {
    let config = HostsConfig::new(child("cell-host")?, 1, CELLS, code);
    let mut node = Node::start(config, activation(copy(0), target)?).await?;
    node.in_turn("a storm", 0..copies, copies).await?;
    node.in_turn("one component", 0..1, u32::MAX).await?;
    node.in_turn("many in turn", 0..copies.div_ceil(15), u32::MAX).await?;
    node.one_at_a_time().await
}

fn activation(component: Digest, target: String) -> Result<Activation> {
    let (id, never) = (ActivationId(0), Instant::NEVER);
    let (method, authority) = ("GET".into(), "s.t.localhost".into());
    Ok(Activation {
        kind: Default::default(),
        lease: ActivationLease {
            id,
            generation: Generation(1),
            granted: MachineTime(never),
            turn_by: MachineTime(never),
            start_by: MachineTime(never),
            deadline: MachineTime(never),
            may_be_extended: false,
        },
        service: ServiceId { tenant: "t".parse()?, service: "s".parse()? },
        component,
        image: None,
        limits: Limits::default(),
        variables: Default::default(),
        secrets: Default::default(),
        streaming: false,
        response_bytes_max: BODY_BYTES_MAX,
        request: Request { method, authority, target: target.into(), ..Request::default() },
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
    pid: u32,
}

impl Node {
    async fn start(config: HostsConfig, call: Activation) -> Result<Node> {
        let (sender, mut events) = mpsc::channel(CELLS as usize);
        let hosts = Hosts::start(config, sender)?;
        let Some(HostEvent::Up(_, link)) = events.recv().await else { bail!("no host") };
        let pid = link.pid();
        hosts.attach(link);
        Ok(Node { hosts, events, call, pid })
    }

    fn send(&mut self) {
        self.call.lease.id.0 += 1;
        self.hosts.run(HostId(0), self.call.clone());
    }

    async fn finished(&mut self) -> Result<Finished> {
        loop {
            match self.events.recv().await {
                Some(HostEvent::Beat(_) | HostEvent::Guest(..) | HostEvent::Responded(..)) => {}
                Some(HostEvent::Finished(_, it))
                    if matches!(it.ending, Ending::Answered(_) | Ending::AfterResponse) =>
                {
                    return Ok(it);
                }
                other => bail!("no answer: {other:?}"),
            }
        }
    }

    fn cpu(&self) -> Result<Duration> {
        let schedstat = std::fs::read_to_string(format!("/proc/{}/schedstat", self.pid))?;
        Ok(Duration::from_nanos(schedstat.split(' ').next().unwrap_or_default().parse()?))
    }

    async fn in_turn(&mut self, name: &str, copies: Range<u32>, calls_max: u32) -> Result<()> {
        let mut copies = copies.map(copy).collect::<Vec<_>>().into_iter().cycle();
        let (end, cpu) = (now() + PHASE, self.cpu()?);
        let (mut sent, mut done, mut wakes) = (0, 0, 0);
        loop {
            while sent < calls_max.min(done + IN_FLIGHT) && now() < end {
                self.call.component = copies.next().context("there are no copies")?;
                self.send();
                sent += 1;
            }
            if done == sent {
                let each = (self.cpu()? - cpu) / done;
                println!("{name}: {done} calls, {wakes} wakes, {each:.1?} of the host's CPU each");
                return Ok(());
            }
            wakes += u32::from(self.finished().await?.wake.is_some());
            done += 1;
        }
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
}
