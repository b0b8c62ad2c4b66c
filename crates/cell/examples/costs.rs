//! Measures one real cell host's CPU for a call, among many services: for a wake, at a low rate, and
//! saturated.
//!
//! Usage: `cargo run --release -p torpor-cell --example costs -- FOLDER own|shared SERVICES WASM...`
//!
//! The services are copies of the components, each with native code of its own or on a shared
//! engine. Warm calls choose among them by Zipf's law. Their code stays in the folder for the next run.

mod support;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use torpor_cell::artifact::fingerprint;
use torpor_cell::parts::{self, Packer, Plan};
use torpor_cell::{
    Allowance, Compiler, CompilerConfig, HostEvent, Hosts, HostsConfig, Source, now,
};
use torpor_model::activation::{Activation, ActivationId, ActivationLease, Ending, HostId};
use torpor_model::call::Request;
use torpor_model::limits::BODY_BYTES_MAX;
use torpor_model::{Digest, Generation, Instant, Limits, MachineTime, ServiceId};
use torpor_packs::{Options, Packs};

use self::support::{child, copy, store};

const CELLS: u32 = 256;
const IN_FLIGHT: usize = 32;
const SPARSE_GAP: Duration = Duration::from_micros(1333);
const SPARSE_CALLS: usize = 1500;
const SATURATED_CALLS: usize = 20_000;
const HEADERS: [(&str, &str); 4] = [
    ("accept", "*/*"),
    ("accept-encoding", "gzip, deflate, br"),
    ("user-agent", "Mozilla/5.0 (X11; Linux x86_64)"),
    ("x-forwarded-for", "192.0.2.1"),
];

#[global_allocator]
static HEAP: torpor_cell::Heap = torpor_cell::Heap;

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [role] if role == "cell-host" => torpor_cell::cell_host_main(),
        [role] if role == "compiler" => torpor_cell::compiler_main(),
        [folder, kind, services, files @ ..] if !files.is_empty() => {
            ensure!(kind == "own" || kind == "shared", "the code is either own or shared");
            let folder = Path::new(folder);
            let mut services = Vec::from_iter((0..services.parse()?).map(copy));
            for (first, file) in files.iter().enumerate() {
                let places = services.iter_mut().skip(first).step_by(files.len());
                match std::fs::read(file)? {
                    component if kind == "shared" => share(folder, &component, places)?,
                    component => store(folder, component, &Vec::from_iter(places.map(|it| *it)))?,
                }
            }
            measure(folder, &services)
        }
        _ => bail!("give a folder, own or shared, a number of services and some components"),
    }
}

/// Uploads a copy for each name, which differs in a custom section, and changes the name to its digest.
#[tokio::main(flavor = "current_thread")]
async fn share<'a>(
    folder: &Path,
    component: &[u8],
    names: impl Iterator<Item = &'a mut Digest>,
) -> Result<()> {
    let (packs, packer) = (Packs::open(folder, Options::new(fingerprint()))?, Packer::default());
    let compiler = Compiler::start(CompilerConfig::new(child("compiler")?, 1))?;
    // A skeleton's first upload would be compiled whole.
    packer.plan(&packs, &"t".parse()?, Digest::of(component), component)?;
    for name in names {
        let upload = [component, b"\x00\x21\x00", &name.0].concat();
        *name = Digest::of(&upload);
        while !packs.has(*name) {
            let record = match packer.plan(&packs, &"t".parse()?, *name, &upload)? {
                Plan::Whole => bail!("the component cannot share an engine"),
                Plan::Packed(packed) => packed.record,
                Plan::Engine { skeleton, .. } => {
                    let source = Source::Skeleton(skeleton.clone());
                    let compiled = compiler.compile_source(source, Allowance::most()).await?;
                    parts::engine_record(&skeleton, &compiled.artifact)
                }
            };
            packs.put(&[record])?;
        }
    }
    Ok(packs.checkpoint()?)
}

fn measure(folder: &Path, services: &[Digest]) -> Result<()> {
    let mut config = HostsConfig::new(child("cell-host")?, 1, CELLS, folder);
    config.cache_bytes_max = 8 << 30;
    let (sender, mut events) = mpsc::channel(CELLS as usize);
    let hosts = Hosts::start(config, sender)?;
    let Some(HostEvent::Up(_, link)) = events.blocking_recv() else { bail!("no host") };
    let mut node = Node { pid: link.pid(), hosts, events, sent: 0 };
    node.hosts.attach(link);

    let random = &mut StdRng::seed_from_u64(1);
    let mut skewed = |calls| {
        let rank = |_| (services.len() as f64).powf(random.random()) as usize - 1;
        Vec::from_iter((0..calls).map(rank).map(|rank| services[rank]))
    };
    // Slowly, as a storm would evict the code that has had only one call.
    let wake = node.cost(services, 1, 2 * SPARSE_GAP)?;
    let sparse = node.cost(&skewed(SPARSE_CALLS), 1, SPARSE_GAP)?;
    let saturated = node.cost(&skewed(SATURATED_CALLS), IN_FLIGHT, Duration::ZERO)?;
    println!("wake {wake:.1?}, at 750 a second {sparse:.1?}, saturated {saturated:.1?}");
    Ok(())
}

struct Node {
    hosts: Hosts,
    events: mpsc::Receiver<HostEvent>,
    pid: u32,
    sent: u64,
}

impl Node {
    /// The host's CPU for each of these calls.
    fn cost(&mut self, calls: &[Digest], in_flight: usize, gap: Duration) -> Result<Duration> {
        let (before, start) = (self.cpu()?, now());
        for step in 0..calls.len() + in_flight {
            if step >= in_flight {
                self.finish()?;
            }
            if let Some(component) = calls.get(step) {
                std::thread::sleep(start + gap * step as u32 - now());
                self.send(*component)?;
            }
        }
        Ok((self.cpu()? - before) / calls.len() as u32)
    }

    fn send(&mut self, component: Digest) -> Result<()> {
        self.sent += 1;
        let (id, generation, never) = (ActivationId(self.sent), Generation(1), Instant::NEVER);
        let (turn_by, start_by, deadline, may_be_extended) = (never, never, never, false);
        let request = Request {
            method: "GET".into(),
            authority: "s.t.localhost".into(),
            target: "/".into(),
            headers: HEADERS.into(),
            ..Request::default()
        };
        let call = Activation {
            kind: Default::default(),
            lease: ActivationLease {
                id,
                generation,
                granted: MachineTime(never),
                turn_by: MachineTime(turn_by),
                start_by: MachineTime(start_by),
                deadline: MachineTime(deadline),
                may_be_extended,
            },
            service: ServiceId { tenant: "t".parse()?, service: "s".parse()? },
            component,
            image: None,
            limits: Limits::default(),
            variables: Default::default(),
            secrets: Default::default(),
            streaming: false,
            response_bytes_max: BODY_BYTES_MAX,
            request,
        };
        self.hosts.run(HostId(0), call);
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        loop {
            match self.events.blocking_recv() {
                Some(HostEvent::Beat(_) | HostEvent::Guest(..) | HostEvent::Responded(..)) => {}
                Some(HostEvent::Finished(_, it))
                    if matches!(it.ending, Ending::Answered(_) | Ending::AfterResponse) =>
                {
                    return Ok(());
                }
                other => bail!("no answer: {other:?}"),
            }
        }
    }

    /// Of all its threads.
    fn cpu(&self) -> Result<Duration> {
        let mut nanos = 0;
        for thread in std::fs::read_dir(format!("/proc/{}/task", self.pid))? {
            let schedstat = std::fs::read_to_string(thread?.path().join("schedstat"))?;
            nanos += schedstat.split(' ').next().context("it is empty")?.parse::<u64>()?;
        }
        Ok(Duration::from_nanos(nanos))
    }
}
