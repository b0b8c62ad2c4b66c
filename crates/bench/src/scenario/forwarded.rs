//! What a call costs when its entry forwards it, against when the entry runs it.
//!
//! The entries are the replicas of one shard. Their own services and those of other nodes get the
//! same traffic, which is too thin for any service to become hot and spread.

use anyhow::{Context, Result, ensure};
use http::header::HOST;
use http::{Method, Request};
use torpor_model::api::ClusterStatus;

use super::stage::{Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::control::Ask;
use crate::pool::{Pool, Protocol};
use crate::trace::Kind;

const SERVICES: u32 = 2000;
const TENANTS: u32 = 20;
const CALLS_PER_S: [u32; 2] = [10_000, 40_000];
const PHASE_S: f64 = 4.0;
const COST_RATIO_MAX: f64 = 1.5;
const ACTIVATIONS: &str = "torpor_activations_total ";

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let mut stage = Stage::open(setting, "forwarded", Shape::default()).await?;
    let entries = choose_entries(&stage).await?;
    let fleet = Fleet::new("forwarded", Kind::Echo, setting.scaled(SERVICES), TENANTS);
    stage.deploy(&[&fleet]).await?;
    let fleets = sort(&stage, fleet, &entries).await?;
    let idle = stage.idle_cpu_per_s().await?.as_secs_f64() * PHASE_S;

    for rate in CALLS_PER_S.map(|rate| setting.scaled(rate)) {
        let mut costs_us = [0.0; 2];
        for (name, (fleet, cost_us)) in
            ["local", "forwarded"].iter().zip(fleets.iter().zip(&mut costs_us))
        {
            let streams = vec![Stream::new(fleet, rate, 0.0..PHASE_S)];
            let phase = Phase { streams, ..Phase::default() };
            stage.play("waking", &phase, summary).await?;
            let before = activations(&stage, &entries).await?;
            let played = stage.play(name, &phase, summary).await?;
            let (all, here) = (played.stream(0), activations(&stage, &entries).await? - before);
            *cost_us = (played.cpu.as_secs_f64() - idle) * 1e6 / all.good() as f64;
            let percent = here * 100 / all.0.len() as u64;
            summary.note(format_args!(
                "       {name} at {rate}/s: {all}, {cost_us:.0} µs of CPU each; {percent}% ran at entries"
            ));
        }
        let ratio = costs_us[1] / costs_us[0];
        let text = format_args!("a forwarded call costs {ratio:.2} times a local one at {rate}/s");
        summary.target(ratio <= COST_RATIO_MAX, text);
    }
    Ok(())
}

/// From now on, calls go only to these.
async fn choose_entries(stage: &Stage<'_>) -> Result<Vec<usize>> {
    let status = stage.control.attempt(0, &Ask::new(Method::GET, "/v1/cluster".into())).await;
    let groups = status.json::<ClusterStatus>()?.groups;
    let replicas = &groups.iter().find(|group| !group.root).context("there is no shard")?.replicas;
    let nodes = &stage.cluster.nodes;
    let (entries, others): (Vec<_>, Vec<_>) = (0..nodes.len())
        .partition(|it| replicas.iter().any(|name| name.as_str() == nodes[*it].name));
    ensure!(!others.is_empty(), "every node holds every service: give --nodes 10");
    others.into_iter().for_each(|node| stage.entries.set_down(node, true));
    Ok(entries)
}

/// The services that an entry runs itself, and those that it forwards.
async fn sort(stage: &Stage<'_>, fleet: Fleet, entries: &[usize]) -> Result<[Fleet; 2]> {
    let pool = Pool::new(stage.entries.nodes[entries[0]].calls, Protocol::Http1);
    let mut fleets = [(); 2].map(|()| Fleet { kind: fleet.kind, services: Vec::new() });
    let mut count = activations(stage, &entries[..1]).await?;
    for id in fleet.services {
        let request =
            Request::get("/").header(HOST, format!("{}.{}.localhost", id.service, id.tenant));
        pool.connect().await?.send(request.body("".into())?).await?;
        let before = std::mem::replace(&mut count, activations(stage, &entries[..1]).await?);
        fleets[usize::from(count == before)].services.push(id);
    }
    ensure!(fleets.iter().all(|it| !it.services.is_empty()), "there are too few services");
    Ok(fleets)
}

/// How many calls these nodes have run in their own cells.
async fn activations(stage: &Stage<'_>, nodes: &[usize]) -> Result<u64> {
    let mut sum = 0;
    for node in nodes {
        let text = stage.metrics(*node).await?;
        let count = text.lines().find_map(|line| line.strip_prefix(ACTIVATIONS));
        sum += count.context("a node does not count its activations")?.parse::<u64>()?;
    }
    Ok(sum)
}
