//! Jobs: how many a cluster takes and runs, how soon one starts, and what a backlog costs.
//!
//! No client sees an attempt, so ends are the ones that the cluster recorded. A job's start is before its end, so
//! the times here are upper bounds. Each job that got a 202 must be listed as done, or be counted as waiting.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use http::{Method, Request, StatusCode};
use torpor_model::call::header;
use torpor_model::call::job::{
    Accepted, Backlog, DELAY_MAX, JobId, JobPage, JobSettings, JobState,
};
use torpor_model::{Executed, Instant, Problem, ServiceId};

use super::stage::{Shape, Stage};
use super::traffic::Fleet;
use super::{Setting, Summary};
use crate::changes::PARALLEL_MAX;
use crate::control::{Ask, PATIENCE, POLL_INTERVAL};
use crate::figures::{Ms, Percentiles};
use crate::pool::{Pool, Protocol};
use crate::trace::Kind;
use crate::{clock, marks};

const ONE_PER_S_MIN: f64 = 10_000.0;
const MANY_PER_S_MIN: f64 = 25_000.0;
const START_P99_MS_MAX: f64 = 25.0;
const BEHIND_BACKLOG_MS_MAX: f64 = 100.0;
const BYTES_PER_WAITING_JOB_MAX: f64 = 10.0;

/// Fewer than a service keeps as done.
const ONE_JOBS: usize = 90_000;
const MANY_JOBS: usize = 250_000;
/// By then the receipts of the last sends have been swept.
const RECEIPTS_GONE: Duration = Duration::from_secs(20);
const SENDERS: usize = 512;
const BODY: &[u8] = &[b'x'; 200];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Part {
    /// One service's rate, many services' rate, and the time to a start at half of that
    Rates,
    /// Other tenants' jobs behind a million
    Backlog,
    /// Ten million that wait
    Rest,
}

/// Jobs for some services, which take turns.
#[derive(Clone, Default)]
struct Batch {
    services: Arc<[ServiceId]>,
    /// They do not take turns, but each gets a share of about one over its place.
    is_uneven: bool,
    count: usize,
    /// Without it, each sender sends its next job once it has an answer.
    per_second: Option<f64>,
    delay: Duration,
    work: Duration,
}

impl Batch {
    fn service(&self, turn: usize) -> &ServiceId {
        const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
        let count = self.services.len();
        let uneven = (count as f64 + 1.0).powf((turn as f64 * GOLDEN_RATIO).fract()) as usize - 1;
        &self.services[if self.is_uneven { uneven } else { turn } % count]
    }
}

/// When each job was accepted.
type Sent = HashMap<JobId, Instant>;

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let parts =
        setting.options.job_parts.as_deref().unwrap_or(&[Part::Rates, Part::Backlog, Part::Rest]);
    for (index, part) in parts.iter().enumerate() {
        // Jobs of an earlier run would spoil the count.
        let name = format!("jobs-{}-{index}", clock::run_id());
        let mut stage = Stage::open(setting, &name, Shape::default()).await?;
        match part {
            Part::Rates => rates(setting, &stage, summary).await?,
            Part::Backlog => behind_a_backlog(setting, &stage, summary).await?,
            Part::Rest => at_rest(setting, &mut stage, summary).await?,
        }
    }
    Ok(())
}

async fn rates(setting: &Setting<'_>, stage: &Stage<'_>, summary: &mut Summary) -> Result<()> {
    let one = deploy(stage, Fleet::new("one", Kind::Echo, 1, 1), 1000).await?;
    let count = setting.options.services.min(1000);
    let many = deploy(stage, Fleet::new("many", Kind::Echo, count, count / 10), 100).await?;
    let mut rate = 0.0;
    for (name, services, count, least) in [
        ("one service", &one, ONE_JOBS, ONE_PER_S_MIN),
        ("many services", &many, MANY_JOBS, MANY_PER_S_MIN),
    ] {
        let batch =
            Batch { services: services.clone(), is_uneven: true, count, ..Batch::default() };
        run(stage, &Batch { is_uneven: false, count: 5 * services.len(), ..batch.clone() }).await?;
        let (start, cpu) = (clock::now(), stage.cpu()?);
        let sent = send(stage, &batch).await?;
        let taken = count as f64 / (clock::now() - start).as_secs_f64();
        drain(stage, services).await?;
        let cpu = (stage.cpu()? - cpu) / count as u32;
        let last = ends(stage, services, sent).await?.into_iter().map(|it| it.1).max();
        rate = count as f64 / (last.context("no job was sent")? - start).as_secs_f64();
        summary.target(
            rate >= least,
            format_args!("jobs, {name}: {rate:.0} a second done and {taken:.0} taken, {cpu:.0?} of CPU each, all {count} accounted for"),
        );
    }
    let half = rate.min(MANY_PER_S_MIN) / 2.0;
    let batch = Batch {
        services: many,
        is_uneven: true,
        count: 5 * half as usize,
        per_second: Some(half),
        ..Batch::default()
    };
    let Percentiles { p50: Ms(p50), p99: Ms(p99), max: Ms(max), .. } = run(stage, &batch).await?;
    summary.target(
        p99 <= START_P99_MS_MAX,
        format_args!("jobs, from the 202 to the end at {half:.0} a second: p50 {p50:.1} p99 {p99:.1} max {max:.0} ms"),
    );
    Ok(())
}

async fn behind_a_backlog(
    setting: &Setting<'_>,
    stage: &Stage<'_>,
    summary: &mut Summary,
) -> Result<()> {
    // So many that some share the shard of the backlog.
    let modest = deploy(stage, Fleet::new("modest", Kind::Echo, 100, 100), 100).await?;
    let probes =
        Batch { services: modest, count: 500, per_second: Some(250.0), ..Batch::default() };
    run(stage, &probes).await?;
    let (fleet, count) =
        (Fleet::new("greedy", Kind::Sleep, 1, 1), setting.scaled(1_000_000) as usize);
    let greedy = deploy(stage, fleet.clone(), 1).await?;
    let body = serde_json::json!({"key_value_bytes": 4u64 << 30}).to_string().into();
    stage
        .control
        .require(&Ask { body, ..Ask::new(Method::PUT, "/v1/tenants/greedy0".into()) })
        .await?;
    let work = Duration::from_millis(50);
    send(stage, &Batch { services: greedy.clone(), count, work, ..Batch::default() }).await?;
    deploy(stage, fleet, 10_000).await?;
    let before = backlog(stage, &greedy[0]).await?;
    let Percentiles { p99: Ms(p99), max: Ms(max), .. } = run(stage, &probes).await?;
    let after = backlog(stage, &greedy[0]).await?;
    summary.target(
        max <= BEHIND_BACKLOG_MS_MAX && after.due > 0,
        format_args!("jobs of other tenants, while a backlog went from {} to {}: p99 {p99:.1} max {max:.0} ms", before.due, after.due),
    );
    Ok(())
}

async fn at_rest(
    setting: &Setting<'_>,
    stage: &mut Stage<'_>,
    summary: &mut Summary,
) -> Result<()> {
    let (services, count) = (setting.scaled(100_000), setting.scaled(10_000_000) as usize);
    let services =
        deploy(stage, Fleet::new("rest", Kind::Echo, services, services / 10), 100).await?;
    // A restart drops what the deploys and the sends have left in caches.
    let costs = async |stage: &mut Stage<'_>| {
        tokio::time::sleep(RECEIPTS_GONE).await;
        stage.restart_cold().await?;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let processes = stage.cluster.nodes.iter().filter_map(|it| it.process.as_ref());
        let bytes: u64 = processes.map(|it| it.memory_bytes()).sum::<Result<_>>()?;
        anyhow::Ok((bytes as f64, stage.idle_cpu_per_s().await?))
    };
    let (bytes_before, cpu_before) = costs(stage).await?;
    send(stage, &Batch { services: services.clone(), count, delay: DELAY_MAX, ..Batch::default() })
        .await?;
    let (bytes, cpu) = costs(stage).await?;
    let backlogs = stream::iter(services.iter()).map(|id| backlog(stage, id));
    let backlogs: Vec<_> = backlogs.buffer_unordered(PARALLEL_MAX).try_collect().await?;
    let waiting: u64 = backlogs.iter().map(|it| it.waiting).sum();
    ensure!(waiting == count as u64, "{count} jobs were accepted, and {waiting} wait");
    let each = (bytes - bytes_before) / count as f64;
    summary.target(
        each < BYTES_PER_WAITING_JOB_MAX,
        format_args!("jobs at rest, {count} over {} services: {each:.1} bytes of memory each; {cpu:.1?} of CPU a second, and {cpu_before:.1?} without them", services.len()),
    );
    Ok(())
}

async fn deploy(stage: &Stage<'_>, fleet: Fleet, concurrency: u32) -> Result<Arc<[ServiceId]>> {
    stage.deploy(&[&fleet]).await?;
    stage
        .take_jobs(&fleet, JobSettings { concurrency, public: true, ..JobSettings::default() })
        .await?;
    Ok(fleet.services.into())
}

/// From each job's 202 to its end.
async fn run(stage: &Stage<'_>, batch: &Batch) -> Result<Percentiles> {
    let sent = send(stage, batch).await?;
    drain(stage, &batch.services).await?;
    let ends = ends(stage, &batch.services, sent).await?.into_iter();
    Percentiles::of(ends.map(|(accepted, ended)| (ended - accepted).into()))
        .context("no job was sent")
}

async fn send(stage: &Stage<'_>, batch: &Batch) -> Result<Sent> {
    eprintln!("sending {} jobs to {} services", batch.count, batch.services.len());
    let pools = Arc::<[_]>::from_iter(
        stage.entries.nodes.iter().map(|it| Pool::new(it.calls, Protocol::Http2)),
    );
    let (next, start) = (Arc::new(AtomicUsize::new(0)), clock::now());
    let sender = |number: usize| {
        let (pool, next, batch) =
            (pools[number % pools.len()].clone(), next.clone(), batch.clone());
        tokio::spawn(async move {
            let mut sent = Vec::new();
            while let turn = next.fetch_add(1, Ordering::Relaxed)
                && turn < batch.count
            {
                if let Some(rate) = batch.per_second {
                    clock::sleep_until(start + Duration::from_secs_f64(turn as f64 / rate)).await;
                }
                let id = send_one(&pool, batch.service(turn), &batch).await?;
                sent.extend(batch.delay.is_zero().then(|| (id, clock::now())));
            }
            anyhow::Ok(sent)
        })
    };
    let sent = future::try_join_all((0..SENDERS).map(sender)).await?;
    Ok(sent.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// Repeats it while it is refused.
async fn send_one(pool: &Arc<Pool>, id: &ServiceId, batch: &Batch) -> Result<JobId> {
    let give_up = clock::now() + PATIENCE;
    loop {
        let request = Request::post(format!("http://{}/", id.host("localhost")))
            .header(header::PREFER, "respond-async")
            .header(header::DELAY_MS, batch.delay.as_millis() as u64)
            .header(marks::WORK_HEADER, batch.work.as_micros() as u64)
            .body(Bytes::from_static(BODY))?;
        let answer = pool.connect().await?.send(request).await?;
        if answer.status() == StatusCode::ACCEPTED {
            return Ok(serde_json::from_slice::<Accepted>(answer.body())?.id);
        }
        let problem: Problem = serde_json::from_slice(answer.body())?;
        let is_refused = problem.code.is_transient() && problem.executed == Executed::No;
        ensure!(is_refused && clock::now() < give_up, "a job for {id} got {problem}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn page(stage: &Stage<'_>, id: &ServiceId, query: &str) -> Result<JobPage> {
    let ask = Ask::about(Method::GET, id, &format!("/jobs?{query}"));
    stage.control.insist(&ask, |_| ()).await?.json()
}

async fn backlog(stage: &Stage<'_>, id: &ServiceId) -> Result<Backlog> {
    Ok(page(stage, id, "limit=1").await?.backlog)
}

async fn drain(stage: &Stage<'_>, services: &[ServiceId]) -> Result<()> {
    let give_up = clock::now() + PATIENCE;
    for id in services {
        while let left @ Backlog { waiting, running, .. } = backlog(stage, id).await?
            && waiting + running > 0
        {
            ensure!(clock::now() < give_up, "{id} still has {left:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// When each was accepted and when it ended. It fails unless each is done, by its first attempt.
async fn ends(
    stage: &Stage<'_>,
    services: &[ServiceId],
    mut sent: Sent,
) -> Result<Vec<(Instant, Instant)>> {
    let mut ends = Vec::new();
    for id in services {
        let mut after = Some(String::new());
        while let Some(rest) = after {
            let page = page(stage, id, &format!("limit=1000{rest}")).await?;
            for job in page.items {
                let Some(accepted) = sent.remove(&job.id) else { continue };
                let ended_ms =
                    job.ended_unix_ms.filter(|_| job.state == JobState::Done && job.attempts == 1);
                let ended_ms = ended_ms.with_context(|| format!("{id} has {job:?}"))?;
                // It is rounded down.
                ends.push((accepted, clock::from_unix_ns((ended_ms + 1) * 1_000_000)));
            }
            after = page.next.map(|it| format!("&after={it}"));
        }
    }
    ensure!(sent.is_empty(), "{} jobs were accepted, and are not listed", sent.len());
    Ok(ends)
}
