//! `torpor-bench replay`: sets a cluster up, plays a trace on it, audits it and judges the history.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinHandle, block_in_place};
use torpor_check::Rules;
use torpor_check::history::Record;
use torpor_model::{Limits, Span};

use crate::audit::Audit;
use crate::call::Dialect;
use crate::changes::Changer;
use crate::cluster::{Cluster, Description, Entries};
use crate::control::Control;
use crate::figures::Observed;
use crate::load::{Caller, Calls, Load, Sample};
use crate::node::{Node, Surroundings};
use crate::plan::Plan;
use crate::pool::Protocol;
use crate::relay::Network;
use crate::report::Report;
use crate::resize::Resizer;
use crate::{clock, watch};

/// Time for the senders to start and read ahead.
const LEAD_TIME: Duration = Duration::from_millis(200);
/// A fifth of a core, where each call must wake a thread. A sender that falls behind opens
/// connections, and so falls further behind.
const CALLS_PER_SENDER_PER_S: f64 = 2500.0;
const DESCRIPTORS_MAX: u64 = 1 << 18;
const SENDERS_MAX: usize = 32;
/// A span on a node's clock is at most one part in this many shorter on ours.
const DRIFT_PARTS: u32 = 36;
/// For changes, faults and relays.
const CONTROL_THREADS: usize = 4;

/// Ends with how it went, and with the nodes that it added.
type Resizing = JoinHandle<(Result<()>, Resizer)>;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("target").required(true))]
pub struct Options {
    /// One JSON line per service, call, change and fault
    trace: PathBuf,
    /// Start a local cluster of this many nodes, and remove it afterwards
    #[arg(long, group = "target", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Use the running cluster that this file describes
    #[arg(long, group = "target", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Write one JSON line per call, change, read and fault
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Write the figures of each second, for `sum`
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH", conflicts_with = "cluster")]
    torpor: Option<PathBuf>,
    /// Cores per node
    #[arg(long, conflicts_with = "cluster")]
    cores: Option<u32>,
    /// Cells per node
    #[arg(long, conflicts_with = "cluster")]
    cells: Option<u32>,
    /// While the trace plays, grow or shrink the cluster to each of these sizes in turn
    #[arg(long, value_name = "NODES", value_delimiter = ',', conflicts_with = "cluster")]
    resize: Vec<usize>,
    /// Put the cluster's data and logs in this new folder, and keep them
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    keep: Option<PathBuf>,
    /// Leave the nodes' processes alone: no cold restart, no faults, no CPU figure
    #[arg(long, conflicts_with = "nodes")]
    no_restart: bool,
    /// Somebody else injects faults, so late and missing answers prove nothing. Implies --no-restart
    #[arg(long, conflicts_with = "nodes")]
    outside_faults: bool,
    /// After the set-up, wait for SIGUSR1, so that several replays can begin together
    #[arg(long)]
    hold: bool,
    /// Print memory, descriptors and disk this often, for the nodes that get no fault
    #[arg(long, value_name = "SPAN", conflicts_with = "cluster")]
    watch: Option<Span>,
    /// Keep keys, unused code and deleted services only this long, so that a soak levels off sooner
    #[arg(long, value_name = "SPAN", conflicts_with = "cluster")]
    retention: Option<Span>,
    /// The cluster's domain
    #[arg(long, default_value = "localhost", value_parser = domain, conflicts_with = "nodes")]
    domain: String,
    /// What the network and a busy machine may add to an answer before it is judged late
    #[arg(long, value_name = "MS", default_value_t = 100)]
    allowance_ms: u32,
    /// Give only about one service in this many code of its own, which makes a large set-up quick
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    own_code_every: u32,
    /// How calls are sent. HTTP/1.1 takes a descriptor for each call in flight
    #[arg(long, default_value = "http1")]
    protocol: Protocol,
    /// Threads that send calls [default: one per 2,500 calls a second]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    senders: Option<u8>,
}

fn domain(text: &str) -> Result<String> {
    text.split('.').try_for_each(|label| label.parse::<torpor_model::Name>().map(drop))?;
    Ok(text.into())
}

/// Returns whether every promise held.
pub fn run(options: &Options) -> Result<bool> {
    let described = options.cluster.as_deref().map(Description::read).transpose()?;
    let nodes = described.as_ref().map_or(options.nodes.unwrap_or(0).into(), |it| it.nodes.len());
    ensure!(options.resize.iter().all(|size| *size >= nodes), "--resize cannot go below --nodes");
    let context = || format!("the trace {:?}", options.trace);
    let trace = open_rewindable(&options.trace).with_context(context)?;
    let plan = Arc::new(Plan::read(&trace, nodes).with_context(context)?);
    let create = |path: &Option<PathBuf>| path.as_ref().map(|it| create(it, &options.trace));
    let history = create(&options.history).transpose()?;
    let timeline = create(&options.timeline).transpose()?;

    let observed = run_until_interrupted(observe(options, described, trace, &plan))?;

    if let Some(file) = history {
        write_history(file, &observed).context("writing the history")?;
    }
    let mut rules = options.rules();
    rules.allowance += observed.stall();
    let report = Report::new(&plan, &observed, &rules);
    if let Some(file) = timeline {
        report.timeline.write(file).context("writing the timeline")?;
    }
    let text =
        if options.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(report.held)
}

pub fn run_until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    reserve_descriptors()?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(CONTROL_THREADS).enable_all().build()?;
    let result = runtime.block_on(until_interrupted(work));
    runtime.shutdown_background();
    result
}

/// Raises the limit, and grows the kernel's table now: growing it stalls every thread that opens
/// a connection for milliseconds.
fn reserve_descriptors() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let usable = maximum.unwrap_or(u64::MAX).min(DESCRIPTORS_MAX);
    setrlimit(Resource::Nofile, Rlimit { current: Some(usable), maximum })?;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), usable as i32 - 1)?;
    Ok(())
}

/// A trace is read twice, so one from a pipe is first copied to a file.
fn open_rewindable(path: &Path) -> Result<File> {
    let mut file = File::open(path)?;
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    std::io::copy(&mut file, &mut copy)?;
    Ok(copy)
}

fn create(path: &Path, trace: &Path) -> Result<File> {
    let same =
        path.canonicalize().is_ok_and(|path| trace.canonicalize().is_ok_and(|it| it == path));
    ensure!(!same, "{path:?} would overwrite the trace");
    File::create(path).with_context(|| format!("creating {path:?}"))
}

/// A signal drops the work, and so its cluster.
async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        result = work => return result,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hangup.recv() => {}
    }
    bail!("interrupted")
}

/// `torpor up` on free ports, with this binary or else the one beside ours.
pub fn up_command(torpor: Option<&Path>, nodes: usize) -> Result<Vec<String>> {
    let beside = std::env::current_exe()?.with_file_name("torpor");
    let torpor = torpor.unwrap_or(&beside);
    ensure!(torpor.is_file(), "there is no binary {torpor:?}: build it, or pass --torpor");
    let mut command = vec![torpor.canonicalize()?.display().to_string()];
    command.extend(["up", "--port", "0", "--nodes", &nodes.to_string()].map(String::from));
    Ok(command)
}

impl Options {
    fn rules(&self) -> Rules {
        let usual = Rules::default();
        Rules {
            allowance: Duration::from_millis(self.allowance_ms.into()),
            faults_recorded: !self.outside_faults,
            key_retention: self
                .retention
                .map_or(usual.key_retention, |it| it.0 - it.0 / DRIFT_PARTS),
            ..usual
        }
    }

    fn up_command(&self, nodes: usize) -> Result<Vec<String>> {
        let mut command = up_command(self.torpor.as_deref(), nodes)?;
        command.extend(self.sizing());
        Ok(command)
    }

    fn sizing(&self) -> Vec<String> {
        let cores = self.cores.map(|cores| format!("--cores={cores}"));
        cores.into_iter().chain(self.cells.map(|cells| format!("--cells={cells}"))).collect()
    }

    /// Starts on `--resize`. The task ends early once `over` is set, and holds the new nodes.
    fn start_resizing(
        &self,
        cluster: &Cluster,
        entries: &Entries,
        over: Arc<AtomicBool>,
    ) -> Result<Option<Resizing>> {
        if self.resize.is_empty() {
            return Ok(None);
        }
        let (founders, port) = (entries.nodes.len(), entries.nodes[0].calls.port());
        let torpor = &self.up_command(founders)?[0];
        let mut resizer = Resizer::new(torpor, &cluster.file, port, &self.sizing(), founders);
        let sizes = self.resize.clone();
        Ok(Some(tokio::task::spawn_blocking(move || (resizer.play(&sizes, &over), resizer))))
    }

    async fn open(
        &self,
        described: Option<Description>,
        plan: &Plan,
    ) -> Result<(Cluster, Description)> {
        let (Some(file), Some(described)) = (&self.cluster, described) else {
            eprintln!("starting {} nodes", plan.faults.len());
            return Cluster::start(self.up_command(plan.faults.len())?, self.keep.as_deref()).await;
        };
        if described.is_local() && !self.no_restart && !self.outside_faults {
            return Ok((Cluster::borrow(file, &described)?, described));
        }
        let faultless = plan.faults.iter().all(Vec::is_empty);
        ensure!(faultless, "the trace has faults, but these nodes are not ours to stop and start");
        Ok((Cluster::default(), described))
    }

    fn senders(&self, plan: &Plan) -> usize {
        let rate = plan.calls as f64 / plan.duration.as_secs_f64().max(1.0);
        let needed = ((rate / CALLS_PER_SENDER_PER_S).ceil() as usize).clamp(1, SENDERS_MAX);
        self.senders.map_or(needed, usize::from)
    }
}

async fn observe(
    options: &Options,
    described: Option<Description>,
    trace: File,
    plan: &Arc<Plan>,
) -> Result<Observed> {
    let (mut cluster, described) = options.open(described, plan).await?;
    let (entries, borrowed) = (described.entries()?, options.cluster.is_some());
    let control = Arc::new(Control::new(entries.clone(), described.token));
    let (mut changer, network) = (Changer::new(control.clone()), Network::new(entries.nodes.len()));
    changer.own_code_every = options.own_code_every;
    if let Some(key_retention) = options.retention {
        changer.limits = Some(Limits { key_retention, ..Limits::default() });
        cluster.collect_after(key_retention)?;
    }
    let restarted = !cluster.nodes.is_empty();
    let (domain, protocol) = (options.domain.clone(), options.protocol);
    let dialect = Dialect { domain, protocol, salts_keys: borrowed, shares_clock: restarted };
    // Among outside faults there may never be a time when every node is well.
    let settle = async || if options.outside_faults { Ok(()) } else { control.settle().await };

    settle().await?;
    eprintln!("deploying {} services", plan.services.values().filter(|it| it.initial).count());
    let began = clock::now();
    changer.set_up(plan, borrowed).await?;
    let set_up = clock::now() - began;
    changer.log().acknowledged.clear();
    settle().await?;
    if restarted {
        eprintln!("restarting every node with a cold page cache");
        cluster.restart_cold(plan, &network).await?;
        settle().await.context("after the restart")?;
    }

    if options.hold {
        let mut release = signal(SignalKind::user_defined1())?;
        eprintln!("waiting for SIGUSR1 to process {}", std::process::id());
        release.recv().await;
    }

    eprintln!("replaying {} calls over {:.1?}", plan.calls, plan.duration);
    let cpu_before = cluster.cpu()?;
    let start = clock::now() + LEAD_TIME;
    control.expect_faults_until(start + plan.duration);
    let load = Load {
        trace,
        plan: plan.clone(),
        entries: entries.clone(),
        dialect: dialect.clone(),
        senders: options.senders(plan),
        start,
    };
    let around = Surroundings { entries: &entries, control: &control, network: &network };
    let over = Arc::new(AtomicBool::new(false));
    let resizing = options.start_resizing(&cluster, &entries, over.clone())?;
    let spared = watch::spared(&cluster.nodes, plan)?;
    let watching = options.watch.map(|period| tokio::spawn(watch::run(spared, start, period.0)));
    let played = play(load, &changer, &mut cluster.nodes, &around);
    watching.inspect(JoinHandle::abort);
    over.store(true, Ordering::Relaxed);
    let (resized, _new_nodes) = match resizing {
        Some(task) => Some(task.await?).unzip(),
        None => (None, None),
    };
    let (calls, mut problems) = played?;
    problems.extend(resized.and_then(Result::err));
    let cpu = cluster.cpu()?.zip(cpu_before).map(|(after, before)| after.saturating_sub(before));
    let (mut records, samples) = calls;

    eprintln!("auditing");
    problems.extend(settle().await.context("after the trace").err());
    let mut log = std::mem::take(&mut *changer.log());
    let caller = Caller::new(entries.clone(), dialect.clone(), 1);
    let (next_call_id, rules, dialect) = (plan.calls.into(), &options.rules(), &dialect);
    let audit = Audit { plan, log: &log, control: &control, dialect, rules, caller, next_call_id };
    let mut audited = Vec::new();
    problems.extend(audit.run(&records, &mut audited).await.context("the audit").err());
    records.append(&mut log.records);
    records.append(&mut audited);
    for node in &mut cluster.nodes {
        if !node.is_running() {
            node.kill()?;
        }
        records.extend(node.faults.drain(..).map(Record::Fault));
        problems.append(&mut node.crashes);
    }
    let acknowledged = log.acknowledged;
    Ok(Observed { records, samples, acknowledged, problems, start, set_up, cpu, restarted })
}

/// Each node's faults get a thread, so that a slow one delays neither another nor a change.
fn play(
    load: Load,
    changer: &Changer,
    nodes: &mut [Node],
    around: &Surroundings,
) -> Result<(Calls, Vec<anyhow::Error>)> {
    let (runtime, plan, start) = (&Handle::current(), load.plan.clone(), load.start);
    let span = (start, start + plan.duration);
    let traffic = async {
        let (calls, problems) =
            tokio::join!(runtime.spawn_blocking(|| load.run()), changer.play(&plan, start));
        Ok((calls??, problems))
    };
    block_in_place(|| {
        std::thread::scope(|scope| {
            let mut injectors = Vec::new();
            for (node, faults) in nodes.iter_mut().zip(&plan.faults) {
                let inject = until_interrupted(node.play(faults, span, around));
                injectors.push(scope.spawn(|| runtime.block_on(inject)));
            }
            let played = runtime.block_on(until_interrupted(traffic))?;
            for injector in injectors {
                injector.join().expect("a fault does not panic").context("injecting a fault")?;
            }
            Ok(played)
        })
    })
}

/// The trace's calls come first, in its order. The audit's own calls are left out.
fn write_history(file: File, observed: &Observed) -> Result<()> {
    #[derive(Serialize)]
    struct Line<'a> {
        #[serde(flatten)]
        record: &'a Record,
        #[serde(flatten)]
        sample: Option<&'a Sample>,
    }
    let mut out = BufWriter::new(file);
    for (index, record) in observed.records.iter().enumerate() {
        let sample = observed.samples.get(index);
        if sample.is_some() || !matches!(record, Record::Call(_)) {
            serde_json::to_writer(&mut out, &Line { record, sample })?;
            out.write_all(b"\n")?;
        }
    }
    Ok(out.flush()?)
}
