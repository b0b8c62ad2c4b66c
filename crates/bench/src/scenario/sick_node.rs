//! Steady calls, while a node that leads a shard is half broken. The figures are of the calls at the other nodes.

use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::Method;
use torpor_check::history::{Fault, FaultKind};
use torpor_model::api::NodeStatus;

use super::stage::{Played, Shape, Stage};
use super::tally::{Seen, Tally};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::clock;
use crate::control::Ask;
use crate::process::{self, Process};
use crate::relay::{Network, Trouble};
use crate::trace::Kind;

const SERVICES: u32 = 1000;
const TENANTS: u32 = 100;
const CALLS_PER_S: u32 = 2000;
const KEYED_PERCENT: u32 = 30;
const PHASE_S: f64 = 10.0;
const SETTLES_WITHIN: Duration = Duration::from_secs(3);
const P99_TIMES_MAX: f64 = 2.0;
const FAILED_ONE_IN: usize = 10_000;
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);
/// The thread that syncs a node's journal.
const SYNC_THREAD: &str = "store-write";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Sickness {
    /// Each sync takes 30 ms longer. This and the next need `strace`
    Disk30,
    Disk100,
    /// 10% of the node's packets are lost, both ways
    Loss10,
    Loss30,
    /// The node is stopped for 67 ms of each 100
    Cpu,
    /// The node's link to one peer is cut
    Link,
}

/// Ends its sickness when it is dropped.
enum Cause {
    Strace(Option<Process>),
    Throttle { _goes_on: mpsc::Sender<()> },
    Network(Network),
}

impl Drop for Cause {
    fn drop(&mut self) {
        match self {
            Cause::Strace(strace) => _ = strace.take().map(Process::kill),
            Cause::Network(network) => network.set_trouble(None),
            Cause::Throttle { .. } => {}
        }
    }
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    ensure!(setting.options.nodes >= 3, "`sick-node` needs three nodes or more");
    let mut stage = Stage::open(setting, "sick-node", Shape::default()).await?;
    let fleet = Fleet::new("sick", Kind::Echo, setting.scaled(SERVICES), TENANTS);
    stage.deploy(&[&fleet]).await?;
    let network = stage.restart_with_relays().await?;
    let rate = |percent| setting.scaled(CALLS_PER_S * percent / 100);
    let stream =
        |percent, keyed| Stream { keyed, ..Stream::new(&fleet, rate(percent), 0.0..PHASE_S) };
    let streams = vec![stream(100 - KEYED_PERCENT, false), stream(KEYED_PERCENT, true)];
    let phase = Phase { streams, ..Phase::default() };

    let healthy = stage.play("healthy", &phase, summary).await?;
    let healthy = healthy.tally(|it| it.at >= SETTLES_WITHIN);
    summary.note(format_args!("       healthy: {healthy}"));
    let all = <Sickness as clap::ValueEnum>::value_variants();
    for &sickness in setting.options.sicknesses.as_deref().unwrap_or(all) {
        let name = clap::ValueEnum::to_possible_value(&sickness).expect("none is skipped");
        let sick = lightest_leader(&stage).await?;
        let mut cause = strike(sickness, sick, &mut stage, &network)?;
        let played = stage.play(name.get_name(), &phase, summary).await?;
        if let Cause::Strace(Some(strace)) = &mut cause {
            ensure!(!strace.has_exited(), "strace could not attach to the node");
        }
        let status = status(&stage, sick).await?;
        drop(cause);
        report(name.get_name(), &played, (sick, &status), healthy.p99(), summary);
        stage.control.settle().await?;
    }
    Ok(())
}

fn report(
    name: &str,
    played: &Played,
    (sick, status): (usize, &NodeStatus),
    healthy_ms: f64,
    summary: &mut Summary,
) {
    let elsewhere = |is_settled| -> Tally {
        played.tally(move |it: &Seen| it.entry != sick && (it.at >= SETTLES_WITHIN) == is_settled)
    };
    let (onset, settled) = (elsewhere(false), elsewhere(true));
    let failed = settled.0.len() - settled.good();
    let is_met =
        failed * FAILED_ONE_IN <= settled.0.len() && settled.p99() <= P99_TIMES_MAX * healthy_ms;
    summary.target(is_met, format_args!("{name}: {settled}, and {failed} failed"));
    let verdict = status.sick.map_or("it is not called sick", |it| it.symptom());
    summary.note(format_args!(
        "         in the first {SETTLES_WITHIN:?}: {onset}. {} leads {} shards, and {verdict}; {} elections",
        status.name,
        shards_led(status),
        played.elections
    ));
}

async fn status(stage: &Stage<'_>, node: usize) -> Result<NodeStatus> {
    stage.control.attempt(node, &Ask::new(Method::GET, "/v1/node".into())).await.json()
}

fn shards_led(status: &NodeStatus) -> usize {
    status.replicas.iter().filter(|it| it.leads && it.group != 0).count()
}

async fn lightest_leader(stage: &Stage<'_>) -> Result<usize> {
    let mut leaders = Vec::new();
    for node in 0..stage.cluster.nodes.len() {
        leaders.push((shards_led(&status(stage, node).await?), node));
    }
    let lightest = leaders.into_iter().filter(|(shards, _)| *shards > 0).min();
    Ok(lightest.context("no node leads a shard")?.1)
}

fn strike(sickness: Sickness, sick: usize, stage: &mut Stage, network: &Network) -> Result<Cause> {
    let peer = (sick + 1) % stage.cluster.nodes.len();
    let node = &mut stage.cluster.nodes[sick];
    let process = node.process.as_ref().context("the node is down")?;
    let trouble = match sickness {
        Sickness::Disk30 => return delay_syncs(process, 30, &node.log),
        Sickness::Disk100 => return delay_syncs(process, 100, &node.log),
        Sickness::Cpu => {
            let _goes_on = process.throttle(THROTTLE_PERIOD / 3, THROTTLE_PERIOD)?;
            // A node that stands still cannot answer in time.
            let (start, kind) = (clock::now(), FaultKind::Frozen);
            let end = start + 2 * Duration::from_secs_f64(PHASE_S);
            node.faults.push(Fault { node: sick as u32, kind, start, end, in_force: None });
            return Ok(Cause::Throttle { _goes_on });
        }
        Sickness::Loss10 => Trouble::Loss { node: sick, percent: 10 },
        Sickness::Loss30 => Trouble::Loss { node: sick, percent: 30 },
        Sickness::Link => Trouble::Cut([sick, peer]),
    };
    network.set_trouble(Some(trouble));
    Ok(Cause::Network(network.clone()))
}

fn delay_syncs(node: &Process, by_ms: u32, log: &Path) -> Result<Cause> {
    let mut threads = process::threads(node.pid);
    let thread = threads.find(|it| it.stat().is_ok_and(|stat| stat.comm == SYNC_THREAD));
    let thread = thread.context("the node has no thread that syncs")?.tid;
    let command =
        format!("strace -qq -o /dev/null -e inject=pwritev2:delay_exit={by_ms}000 -p {thread}");
    let command: Vec<_> = command.split(' ').map(String::from).collect();
    Ok(Cause::Strace(Some(Process::spawn(&command, log)?)))
}
