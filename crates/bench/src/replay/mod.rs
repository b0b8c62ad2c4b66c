//! `torpor-bench replay`: sets a cluster up, plays a trace on it, audits it and judges the history.

mod instruments;
mod options;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinHandle, block_in_place};
use torpor_check::Delay;
use torpor_check::history::Record;
use torpor_model::Limits;

use self::instruments::{Instruments, LINGER};
pub use self::options::{Options, torpor_path, up_command};
use crate::audit::Audit;
use crate::by_map::Router;
use crate::call::Dialect;
use crate::changes::Changer;
use crate::cluster::Description;
use crate::control::Control;
use crate::figures::Observed;
use crate::load::{Caller, Calls, Load, Sample};
use crate::node::{Node, Surroundings};
use crate::outages::Outages;
use crate::plan::Plan;
use crate::relay::Network;
use crate::report::Report;
use crate::runtime::{run_until_interrupted, until_interrupted};
use crate::{clock, watch};

/// Time for the senders to start and read ahead.
const LEAD_TIME: Duration = Duration::from_millis(200);

/// Returns whether every promise held.
pub fn run(options: &Options) -> Result<bool> {
    let described = options.cluster.as_deref().map(Description::read).transpose()?;
    let nodes = described.as_ref().map_or(options.nodes.unwrap_or(0).into(), |it| it.nodes.len());
    ensure!(options.resize.iter().all(|size| *size >= nodes), "--resize cannot go below --nodes");
    let context = || format!("the trace {:?}", options.trace);
    let trace = open_rewindable(&options.trace).with_context(context)?;
    let plan = Arc::new(Plan::read(&trace, nodes).with_context(context)?);
    ensure!(
        options.resize.is_empty() || !plan.has_cut(),
        "--resize needs a trace with no `cut`, because links to new nodes cannot be cut"
    );
    let create = |path: &Option<PathBuf>| path.as_ref().map(|it| create(it, &options.trace));
    let history = create(&options.history).transpose()?;
    let timeline = create(&options.timeline).transpose()?;

    let observed = run_until_interrupted(observe(options, described, trace, &plan))?;

    if let Some(file) = history {
        write_history(file, &observed).context("writing the history")?;
    }
    let report = Report::new(&plan, &observed, &options.rules());
    if let Some(file) = timeline {
        report.timeline.write(file).context("writing the timeline")?;
    }
    let text =
        if options.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(report.held)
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

async fn observe(
    options: &Options,
    described: Option<Description>,
    trace: File,
    plan: &Arc<Plan>,
) -> Result<Observed> {
    let (mut cluster, described) = options.open(described, plan).await?;
    let (entries, borrowed) = (described.entries()?, options.cluster.is_some());
    let control = Arc::new(Control::new(entries.clone(), described.token.clone()));
    let (mut changer, network) = (Changer::new(control.clone()), Network::new(entries.nodes.len()));
    changer.own_code_every = options.own_code_every;
    changer.followed = options.follow.clone();
    changer.languages = options.languages.clone();
    if let Some(key_retention) = options.retention {
        changer.limits = Some(Limits { key_retention, ..Limits::default() });
        cluster.collect_after(key_retention)?;
    }
    if let Some(cpu) = options.cpu_limit {
        changer.limits.get_or_insert_default().cpu = cpu;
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

    let router = if options.by_map { Some(Router::follow(control.clone()).await?) } else { None };
    let instruments = Instruments::open(&described, &entries, options.floor).await?;
    if options.hold {
        let mut release = signal(SignalKind::user_defined1())?;
        eprintln!("waiting for SIGUSR1 to process {}", std::process::id());
        release.recv().await;
    }

    let first_start = clock::now() + LEAD_TIME;
    let mut load = Load {
        trace,
        plan: plan.clone(),
        entries: entries.clone(),
        dialect: dialect.clone(),
        senders: options.senders(plan),
        start: first_start,
        linger: LINGER,
        floor: None,
        router,
    };
    let mut floors =
        if options.floor { instruments.play_floor(&mut load).await? } else { Vec::new() };

    eprintln!("replaying {} calls over {:.1?}", plan.calls, plan.duration);
    let outages = options.outside_faults.then(|| Outages::watch(&entries));
    let starvation = options.precision.watch(&cluster.nodes);
    let (start, cpu_before) = (load.start, cluster.cpu()?);
    control.expect_faults_until(start + plan.duration);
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
    let Calls { mut records, samples, mut delays } = calls;

    let metered = instruments.metered_since(first_start).await?;
    let costs = metered.costs(start, plan.duration, |it| it.nodes);
    for floor in &mut floors {
        floor.costs = metered.costs(floor.start, plan.duration, |it| it.forwarders);
    }

    eprintln!("auditing");
    problems.extend(settle().await.context("after the trace").err());
    let mut log = std::mem::take(&mut *changer.log());
    let caller = Caller::new(entries.clone(), dialect.clone(), 1);
    let (next_call_id, rules, dialect) = (plan.calls.into(), &options.rules(), &dialect);
    let audit = Audit { plan, log: &log, control: &control, dialect, rules, caller, next_call_id };
    let mut audited = Vec::new();
    problems.extend(audit.run(&records, &mut audited).await.context("the audit").err());
    delays.append(&mut audit.caller.take_delays());
    if let Some(outages) = outages {
        records.extend(outages.finish().await.into_iter().map(Record::Fault));
    }
    records.append(&mut log.records);
    records.append(&mut audited);
    starvation.into_iter().for_each(|it| it.finish(&records, &mut delays));
    for node in &mut cluster.nodes {
        if !node.is_running() {
            node.kill()?;
        }
        records.extend(node.faults.drain(..).map(Record::Fault));
        problems.append(&mut node.crashes);
    }
    let acknowledged = log.acknowledged;
    Ok(Observed {
        records,
        samples,
        delays,
        acknowledged,
        problems,
        start,
        set_up,
        cpu,
        restarted,
        costs,
        floors,
    })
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
        #[serde(skip_serializing_if = "Option::is_none")]
        delay: Option<&'a Delay>,
    }
    let mut out = BufWriter::new(file);
    for (index, record) in observed.records.iter().enumerate() {
        let sample = observed.samples.get(index);
        if sample.is_some() || !matches!(record, Record::Call(_)) {
            let delay = sample.and_then(|_| observed.delays.get(&(index as u64)));
            serde_json::to_writer(&mut out, &Line { record, sample, delay })?;
            out.write_all(b"\n")?;
        }
    }
    Ok(out.flush()?)
}
