//! Sends uneven open-loop traffic to one real cell host, and reports on each stream of it.
//!
//! Usage: `cargo run --release -p torpor-cell --example traffic -- FOLDER SECONDS STREAM...`
//!
//! A stream is `KIND:CALLS_PER_SECOND[:TENANTS[:SERVICES]]`. Its kind is `cpuN` for N million rounds
//! of a loop, `spin`, `sleep`, `burst` (each second's calls at once), `skewed`, `crawl`, or `storm`
//! (a crawl in every fourth second). The last three call copies of the `.wasm` files in the folder,
//! each under a digest of its own. Their native code is kept there for the next run.

mod support;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use torpor_cell::{CELLS_MAX, HostEvent, Hosts, HostsConfig, now};
use torpor_model::activation::{Activation, ActivationId, ActivationLease, Ending, Finished};
use torpor_model::call::Request;
use torpor_model::{Code, Digest, Generation, Instant, Limits, MachineTime, ServiceId};

use self::support::{child, copy, store};

const PROBE: &[u8] = include_bytes!("../../../guests/probe.wasm");
const COPIES: u32 = 12_000;
/// Skewed calls go to this many of the copies, by Zipf's law. Crawls go round the others.
const SKEWED: u32 = 3000;
/// Rates change this often, to between 40% and 160% of their mean.
const GUST: Duration = Duration::from_millis(50);
const TURN_WAIT: Duration = Duration::from_millis(100);
const DEADLINE: Duration = Duration::from_secs(1);

#[global_allocator]
static HEAP: torpor_cell::Heap = torpor_cell::Heap;

fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [role] if role == "cell-host" => torpor_cell::cell_host_main(),
        [role] if role == "compiler" => torpor_cell::compiler_main(),
        [folder, seconds, streams @ ..] => {
            let (folder, length) = (Path::new(folder), Duration::from_secs(seconds.parse()?));
            let streams = streams.iter().map(|text| Stream::new(text, folder));
            replay(folder, length, streams.collect::<Result<_>>()?)
        }
        _ => bail!("give a folder, a number of seconds and some streams"),
    }
}

fn store_copies(folder: &Path) -> Result<()> {
    let paths = std::fs::read_dir(folder)?.flatten().map(|entry| entry.path());
    let mut paths: Vec<PathBuf> =
        paths.filter(|it| it.extension() == Some("wasm".as_ref())).collect();
    paths.sort();
    for (first, path) in paths.iter().enumerate() {
        let digests: Vec<_> = (first as u32..COPIES).step_by(paths.len()).map(copy).collect();
        store(folder, std::fs::read(path)?, &digests)?;
    }
    Ok(())
}

/// A component that counts down, and then traps to show that it got there.
fn counter(millions: f64) -> Result<Vec<u8>> {
    Ok(wat::parse_str(format!(
        r#"(component
             (core module $m (func (export "handle")) (start $count)
               (func $count (local i32) (local.set 0 (i32.const {}))
                 (loop (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1))))) unreachable))
             (core instance $m (instantiate $m))
             (func $handle (canon lift (core func $m "handle")))
             (instance $export (export "handle" (func $handle)))
             (export "wasi:http/incoming-handler@0.2.0" (instance $export)))"#,
        (millions * 1e6) as u32
    ))?)
}

#[derive(Default)]
struct Stream {
    text: String,
    kind: String,
    rate: f64,
    tenants: u32,
    services: u32,
    component: Option<Digest>,
    sent: u32,
    wakes: u32,
    failures: u32,
    successes: Vec<Duration>,
    refusals: Vec<Duration>,
}

impl Stream {
    fn new(text: &str, folder: &Path) -> Result<Stream> {
        let mut fields = text.split(':');
        let kind = fields.next().unwrap_or_default().to_owned();
        let rate = fields.next().context("a stream needs a rate")?.parse()?;
        let mut count = || fields.next().unwrap_or("1").parse();
        let (tenants, services) = (count()?, count()?);
        let bytes = match (kind.as_str(), kind.strip_prefix("cpu")) {
            (_, Some(millions)) => Some(counter(millions.parse()?)?),
            ("spin" | "sleep" | "burst", _) => Some(PROBE.to_vec()),
            ("skewed" | "crawl" | "storm", _) => store_copies(folder).map(|()| None)?,
            _ => bail!("there is no kind {kind:?}"),
        };
        let component = bytes.as_deref().map(Digest::of);
        bytes.map(|bytes| store(folder, bytes, component.as_slice())).transpose()?;
        Ok(Stream {
            text: text.into(),
            kind,
            rate,
            tenants,
            services,
            component,
            ..Stream::default()
        })
    }

    fn times(&self, length: Duration, random: &mut StdRng) -> Vec<Duration> {
        let mut times = Vec::new();
        for start in (0..length.div_duration_f64(GUST) as u32).map(|gust| GUST * gust) {
            let rate = self.rate * random.random_range(0.4..1.6);
            let mut gap = || Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
            let all = std::iter::successors(Some(start), |at| Some(*at + gap())).skip(1);
            times.extend(all.take_while(|at| *at < start + GUST));
        }
        match self.kind.as_str() {
            "burst" => times.iter_mut().for_each(|at| *at = Duration::from_secs(at.as_secs())),
            "storm" => times.retain(|at| at.as_secs() % 4 == 3),
            _ => {}
        }
        times
    }

    fn call(&mut self, index: usize, id: ActivationId, random: &mut StdRng) -> Result<Activation> {
        self.sent += 1;
        let component = self.component.unwrap_or_else(|| match self.kind.as_str() {
            "skewed" => copy(f64::from(SKEWED).powf(random.random()) as u32),
            _ => copy(SKEWED + (self.sent + index as u32 * SKEWED) % (COPIES - SKEWED)),
        });
        let target = match self.kind.as_str() {
            "spin" => "/spin",
            "sleep" => "/sleep/100",
            _ => "/counter",
        };
        let (turn_by, deadline, generation) = (now() + TURN_WAIT, now() + DEADLINE, Generation(1));
        let tenant = format!("t{index}-{}", random.random_range(0..self.tenants)).parse()?;
        let service = format!("s{}", random.random_range(0..self.services)).parse()?;
        let (method, authority, target) = ("GET".into(), "s.t.localhost".into(), target.into());
        Ok(Activation {
            kind: Default::default(),
            lease: ActivationLease {
                id,
                generation,
                granted: MachineTime(now()),
                turn_by: MachineTime(turn_by),
                start_by: MachineTime(deadline),
                deadline: MachineTime(deadline),
                may_be_extended: false,
            },
            service: ServiceId { tenant, service },
            component,
            image: None,
            limits: Limits::default(),
            variables: Default::default(),
            secrets: Default::default(),
            streaming: false,
            response_bytes_max: 1 << 20,
            request: Request { method, authority, target, ..Request::default() },
        })
    }

    fn record(&mut self, finished: Finished, time: Duration) {
        self.wakes += u32::from(finished.wake.is_some());
        match finished.ending {
            Ending::Answered(_) | Ending::AfterResponse => self.successes.push(time),
            Ending::Failed(it) if it.code == Code::GuestTrapped && self.kind.starts_with("cpu") => {
                self.successes.push(time);
            }
            Ending::Failed(it) if it.code == Code::Overloaded => self.refusals.push(time),
            _ => self.failures += 1,
        }
    }
}

fn summary(times: &mut [Duration]) -> String {
    times.sort();
    let at = |percent: usize| times.get(times.len() * percent / 100).copied().unwrap_or_default();
    format!("{} (p50 {:.1?}, p99 {:.1?})", times.len(), at(50), at(99))
}

fn replay(folder: &Path, length: Duration, mut streams: Vec<Stream>) -> Result<()> {
    let random = &mut StdRng::seed_from_u64(1);
    let mut plan = Vec::new();
    for (index, stream) in streams.iter().enumerate() {
        plan.extend(stream.times(length, random).into_iter().map(|at| (at, index)));
    }
    plan.sort_by(|a, b| b.cmp(a));

    let (sender, mut events) = tokio::sync::mpsc::channel(CELLS_MAX as usize);
    let config = HostsConfig::new(child("cell-host")?, 1, CELLS_MAX, folder);
    let hosts = Hosts::start(config, sender)?;
    let Some(HostEvent::Up(host, link)) = events.blocking_recv() else { bail!("no host") };
    let pid = link.pid();
    hosts.attach(link);

    let (start, mut in_flight) = (now(), HashMap::<_, (usize, Instant)>::new());
    while !plan.is_empty() || !in_flight.is_empty() {
        while let Some((at, index)) = plan.pop_if(|(at, _)| start + *at <= now()) {
            let id = ActivationId(plan.len() as u64);
            let call = streams[index].call(index, id, random)?;
            if in_flight.len() < CELLS_MAX as usize {
                in_flight.insert(id, (index, start + at));
                hosts.run(host, call);
            }
        }
        match events.try_recv() {
            Ok(HostEvent::Finished(_, finished)) => {
                let (index, sent) = in_flight.remove(&finished.id).context("an unknown call")?;
                streams[index].record(finished, now() - sent);
            }
            Ok(HostEvent::Down(_)) => bail!("the host died"),
            _ => std::thread::sleep(Duration::from_micros(20)),
        }
    }
    report(&mut streams, pid, now() - start)
}

fn report(streams: &mut [Stream], pid: u32, elapsed: Duration) -> Result<()> {
    let schedstat = std::fs::read_to_string(format!("/proc/{pid}/schedstat"))?;
    let cpu = Duration::from_nanos(schedstat.split(' ').next().unwrap_or_default().parse()?);
    let successes: usize = streams.iter().map(|stream| stream.successes.len()).sum();
    for Stream { text, sent, wakes, failures, successes, refusals, .. } in streams {
        let no_cell = *sent - *failures - (successes.len() + refusals.len()) as u32;
        let (successes, refusals) = (summary(successes), summary(refusals));
        println!(
            "{text}: done {successes}, refused {refusals}, failed {failures}, no cell {no_cell}, wakes {wakes}"
        );
    }
    println!("{elapsed:.1?}, host CPU {cpu:.2?}, {:.1?} a success", cpu / successes.max(1) as u32);
    Ok(())
}
