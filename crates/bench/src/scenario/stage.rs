//! A scenario's cluster, on which it deploys fleets and plays phases.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::{Method, StatusCode};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use torpor_check::history::Record;
use torpor_model::api::{ChangeBody, NodeStatus};
use torpor_model::call::job::JobSettings;
use torpor_model::{Instant, Schedule, Size};

use super::tally::{Seen, Tally};
use super::traffic::{Fleet, Phase, Stream};
use super::{Options, Setting, Summary};
use crate::by_map::Router;
use crate::call::Dialect;
use crate::changes::{Changer, PARALLEL_MAX};
use crate::cluster::{Cluster, Description};
use crate::control::{Ask, Control, PATIENCE, POLL_INTERVAL};
use crate::entries::Entries;
use crate::figures::{self, Ms, Observed, Percentiles};
use crate::load::{Calls, Load};
use crate::node::Surroundings;
use crate::plan::Plan;
use crate::pool::Protocol;
use crate::process::split_cores;
use crate::relay::Network;
use crate::trace::FaultAction;
use crate::{clock, floor, replay};

/// Time for the senders to start and read ahead.
pub const LEAD_TIME: Duration = Duration::from_millis(300);
/// Fewer and busier threads than a replay has, because they share a busy machine with the nodes.
const CALLS_PER_SENDER_PER_S: f64 = 20_000.0;

/// How a cluster differs from a plain `torpor up`.
#[derive(Default)]
pub struct Shape {
    pub cells_per_node: Option<u32>,
    /// Confines all nodes to this many cores, and the senders to the others if there are any.
    pub cores: Option<usize>,
}

/// How a phase's calls reach the cluster.
pub struct Way {
    pub entries: Arc<Entries>,
    pub protocol: Protocol,
    /// Without it, each call goes to a random entry.
    pub router: Option<Router>,
}

pub struct Stage<'a> {
    options: &'a Options,
    pub cluster: Cluster,
    pub entries: Arc<Entries>,
    pub control: Arc<Control>,
    token: String,
    pub changer: Changer,
    pub way: Way,
    /// Each node's, from the next cold restart on.
    pub memory: Option<Size>,
    node_cores: CpuSet,
    pub sender_cores: CpuSet,
    phases: u64,
}

/// What a phase saw.
pub struct Played {
    seen: Vec<Seen>,
    pub start: Instant,
    pub elections: u64,
    /// Of all Torpor's processes.
    pub cpu: Duration,
    /// Until the last upload was deployed.
    pub uploading: Duration,
}

impl Played {
    pub fn tally(&self, among: impl Fn(&Seen) -> bool) -> Tally<'_> {
        Tally(self.seen.iter().filter(|it| among(it)).collect())
    }

    pub fn stream(&self, stream: usize) -> Tally<'_> {
        self.tally(|it| it.stream == stream)
    }
}

impl<'a> Stage<'a> {
    /// Starts the cluster of this name, with whatever an earlier scenario left on it.
    pub async fn open(setting: &Setting<'a>, name: &str, shape: Shape) -> Result<Stage<'a>> {
        let (options, folder) = (setting.options, setting.folder.join(name));
        let mut up = replay::up_command(options.torpor.as_deref(), options.nodes.into())?;
        up.extend(shape.cells_per_node.map(|cells| format!("--cells={cells}")));
        std::fs::create_dir_all(&folder)?;
        let all = sched_getaffinity(None)?;
        let (node_cores, sender_cores) = shape
            .cores
            .or(options.node_cores.map(usize::from))
            .map_or((all, all), |count| split_cores(&all, count));
        // Children inherit the cores of the thread that starts them.
        sched_setaffinity(None, &node_cores)?;
        let started = Cluster::reopen(up, &folder).await;
        sched_setaffinity(None, &all)?;
        let (cluster, described) = started?;
        Ok(Stage { node_cores, ..Stage::on(options, cluster, described, sender_cores).await? })
    }

    /// For a cluster that has been started.
    pub async fn on(
        options: &'a Options,
        cluster: Cluster,
        described: Description,
        sender_cores: CpuSet,
    ) -> Result<Stage<'a>> {
        let entries = described.entries()?;
        let control = Arc::new(Control::new(entries.clone(), described.token.clone()));
        control.settle().await?;
        let mut changer = Changer::new(control.clone());
        changer.own_code_every = options.own_code_every;
        Ok(Stage {
            options,
            cluster,
            way: Way { entries: entries.clone(), protocol: options.protocol, router: None },
            memory: options.memory,
            entries,
            control,
            token: described.token,
            changer,
            node_cores: sched_getaffinity(None)?,
            sender_cores,
            phases: 0,
        })
    }

    /// A client with connections of its own.
    pub fn another_control(&self) -> Arc<Control> {
        Arc::new(Control::new(self.entries.clone(), self.token.clone()))
    }

    /// Deploys those of the services that the cluster does not have yet.
    pub async fn deploy(&self, fleets: &[&Fleet]) -> Result<()> {
        let streams = fleets.iter().map(|fleet| Stream::new(fleet, 0, 0.0..0.0)).collect();
        let (trace, _) = Phase { streams, ..Phase::default() }.trace(0, self.options.size_kb)?;
        let (mut plan, began) = (Plan::read(&trace, 0)?, clock::now());
        let adoptions = stream::iter(&plan.services).map(|(id, it)| self.changer.adopt(id, it));
        let adopted: Vec<bool> = adoptions.buffered(PARALLEL_MAX).try_collect().await?;
        let mut adopted = adopted.into_iter();
        plan.services.retain(|_, _| adopted.next() == Some(false));
        eprintln!("deploying {} services", plan.services.len());
        self.changer.set_up(&plan, false).await?;
        self.control.settle().await?;
        eprintln!("  in {:.1?}", clock::now() - began);
        Ok(())
    }

    /// Makes this the only schedule of each of the services.
    pub async fn schedule(&self, fleet: &Fleet, schedule: &Schedule) -> Result<()> {
        let schedules = Some(vec![schedule.clone()]);
        self.redeploy(fleet, &ChangeBody { schedules, ..ChangeBody::default() }).await
    }

    pub async fn take_jobs(&self, fleet: &Fleet, settings: JobSettings) -> Result<()> {
        self.redeploy(fleet, &ChangeBody { jobs: Some(settings), ..ChangeBody::default() }).await
    }

    async fn redeploy(&self, fleet: &Fleet, body: &ChangeBody) -> Result<()> {
        let give = |id| self.changer.redeploy(id, fleet.kind, self.options.size_kb, body);
        stream::iter(&fleet.services).map(give).buffer_unordered(PARALLEL_MAX).try_collect().await
    }

    /// Returns the network that its links then pass.
    pub async fn restart_with_relays(&mut self) -> Result<Network> {
        let network = Network::new(self.entries.nodes.len());
        self.cluster.relay_links(&network).await?;
        self.restart_cold().await.map(|()| network)
    }

    pub async fn restart_cold(&mut self) -> Result<()> {
        eprintln!("restarting every node with a cold page cache");
        let nodes = self.entries.nodes.len();
        self.cluster.nodes.iter().try_for_each(|node| node.set_memory(self.memory))?;
        let faultless = Plan::faultless(nodes);
        let all = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.node_cores)?;
        let restarted = self.cluster.restart_cold(&faultless, &Network::new(nodes)).await;
        sched_setaffinity(None, &all)?;
        restarted?;
        self.control.settle().await.context("after the restart")
    }

    /// Plays a phase to its end, and reports any broken promise under `name`.
    pub async fn play(
        &mut self,
        name: &str,
        phase: &Phase<'_>,
        summary: &mut Summary,
    ) -> Result<Played> {
        self.play_with_faults(name, phase, (0, &[]), summary).await
    }

    /// The same, while `faults` strike one node. It is well again afterwards.
    pub async fn play_with_faults(
        &mut self,
        name: &str,
        phase: &Phase<'_>,
        (victim, faults): (usize, &[(Duration, FaultAction)]),
        summary: &mut Summary,
    ) -> Result<Played> {
        let (terms, cpu) = (self.terms().await?, self.cpu()?);
        let (load, streams) = self.load(phase)?;
        let starvation = self.options.precision.watch(&self.cluster.nodes);
        let (plan, start) = (load.plan.clone(), load.start);
        let send = self.sender(load);
        let upload = async { (self.changer.play(&plan, start).await, clock::now() - start) };
        let (victim, network) =
            (&mut self.cluster.nodes[victim], Network::new(self.entries.nodes.len()));
        let around =
            Surroundings { entries: &self.entries, control: &self.control, network: &network };
        let strike = async {
            if !faults.is_empty() {
                victim.play(faults, (start, start + plan.duration), &around).await?;
                around.control.settle().await?;
            }
            anyhow::Ok(())
        };
        let (calls, (problems, uploading), struck) =
            tokio::join!(tokio::task::spawn_blocking(send), upload, strike);
        struck.context("injecting a fault")?;
        let Calls { mut records, samples, mut delays } = calls???;
        starvation.into_iter().for_each(|it| it.finish(&records, &mut delays));
        let faults = self.cluster.nodes.iter_mut().flat_map(|node| node.faults.drain(..));
        records.extend(faults.map(Record::Fault));
        let (elections, cpu) = (self.terms().await? - terms, self.cpu()?.saturating_sub(cpu));

        let concerns = |record: &&Record| matches!(record, Record::Change(it) if plan.services.contains_key(&it.service));
        records.extend(self.changer.log().records.iter().filter(concerns).cloned());
        let observed =
            Observed { records, samples, delays, problems, start, ..Observed::default() };
        let rules = self.options.precision.rules();
        let verdict = torpor_check::check_delayed(&observed.records, &observed.delays, &rules);
        let graded = figures::grade(&plan, &observed, &verdict);
        let seen = graded.iter().zip(streams).map(|(it, stream)| Seen::new(stream, it, start));
        let played = Played { seen: seen.collect(), start, elections, cpu, uploading };

        let all = played.tally(|_| true);
        eprintln!("{name}: {}; {}; {:.1?} of CPU", all.outcomes(), all.parts(), played.cpu);
        if !verdict.held() {
            eprintln!("{verdict}");
            summary.problems.push(format!("{name}: broken promises: {:?}", verdict.counts));
        }
        summary.problems.extend(observed.problems.iter().map(|it| format!("{name}: {it:#}")));
        Ok(played)
    }

    /// The calls of a phase, which are about to begin, and the stream of each.
    fn load(&mut self, phase: &Phase) -> Result<(Load, Vec<usize>)> {
        self.phases += 1;
        let (trace, streams) = phase.trace(self.phases, self.options.size_kb)?;
        let load = Load {
            plan: Arc::new(Plan::read(&trace, 0)?),
            trace,
            entries: self.way.entries.clone(),
            dialect: Dialect::local(self.way.protocol),
            senders: senders(phase).min(self.sender_cores.count() as usize),
            start: clock::now() + LEAD_TIME,
            linger: Duration::ZERO,
            floor: None,
            router: self.way.router.clone(),
        };
        Ok((load, streams))
    }

    fn sender(&self, load: Load) -> impl FnOnce() -> rustix::io::Result<Result<Calls>> + use<> {
        let cores = self.sender_cores;
        move || sched_setaffinity(None, &cores).map(|()| load.run())
    }

    /// Sends a phase's calls to forwarders. Returns the median and the 99th percentile of those from `from_s` on.
    pub async fn play_floor(
        &mut self,
        phase: &Phase<'_>,
        route: floor::Route,
        from_s: f64,
    ) -> Result<(f64, f64)> {
        let entries = Entries::at(route.forwarders.iter().copied());
        let load = Load { entries, ..self.load(phase)?.0.to_floor(route)? };
        let counts_from = load.start + Duration::from_secs_f64(from_s);
        let Calls { records, samples, .. } =
            tokio::task::spawn_blocking(self.sender(load)).await???;
        let counted = records.iter().zip(samples).filter(|it| it.1.scheduled >= counts_from);
        let times = counted.map(|(record, sample)| match record {
            Record::Call(call) if call.answer().is_some() => (call.end - sample.scheduled).into(),
            _ => Ms(f64::INFINITY),
        });
        Percentiles::of(times).map(|it| (it.p50.0, it.p99.0)).context("the phase has no calls")
    }

    pub async fn metrics(&self, node: usize) -> Result<String> {
        let asked = self.control.attempt(node, &Ask::new(Method::GET, "/metrics".into())).await;
        Ok(String::from_utf8(asked.response?.into_body().into())?)
    }

    /// What the nodes use in a second with no calls.
    pub async fn idle_cpu_per_s(&self) -> Result<Duration> {
        const SECONDS: u32 = 3;
        let before = self.cpu()?;
        tokio::time::sleep(Duration::from_secs(SECONDS.into())).await;
        Ok(self.cpu()?.saturating_sub(before) / SECONDS)
    }

    pub fn cpu(&self) -> Result<Duration> {
        Ok(self.cluster.cpu()?.unwrap_or_default())
    }

    /// The sum of every group's latest term. It asks every node, so a crash fails the scenario.
    async fn terms(&self) -> Result<u64> {
        let ask = Ask::new(Method::GET, "/v1/node".into());
        let mut terms = BTreeMap::<u32, u64>::new();
        for node in &self.cluster.nodes {
            let mut asked = self.control.attempt(node.index, &ask).await;
            let give_up = asked.end + PATIENCE;
            while asked.status() == Some(StatusCode::SERVICE_UNAVAILABLE) && asked.end < give_up {
                tokio::time::sleep(POLL_INTERVAL).await;
                asked = self.control.attempt(node.index, &ask).await;
            }
            let log = || format!("{}:\n{}", node.name, crate::node::tail(&node.log));
            for replica in asked.json::<NodeStatus>().with_context(log)?.replicas {
                let latest = terms.entry(replica.group).or_default();
                *latest = replica.term.max(*latest);
            }
        }
        Ok(terms.values().sum())
    }
}

/// Enough for the phase's busiest moment.
fn senders(phase: &Phase) -> usize {
    let rate = |it: &Stream| it.calls as f64 / (it.during.end - it.during.start);
    let rate_at =
        |time| phase.streams.iter().filter(|it| it.during.contains(&time)).map(rate).sum::<f64>();
    let peak = phase.streams.iter().map(|it| rate_at(it.during.start)).fold(1.0, f64::max);
    (peak / CALLS_PER_SENDER_PER_S).ceil() as usize
}
