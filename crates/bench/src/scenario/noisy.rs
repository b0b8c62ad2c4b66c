//! Modest tenants beside each kind of noisy one, and beside all of them together.
//!
//! Only the modest tenants have a target. What became of the noise is shown apart.

mod bystander;
mod crowds;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use torpor_model::api::ChangeBody;
use torpor_model::limits::SCHEDULES_MAX;
use torpor_model::{Schedule, ServiceId, Span};

use self::bystander::Figures;
use self::crowds::Crowd;
use super::stage::{LEAD_TIME, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary, storm};
use crate::changes::PARALLEL_MAX;
use crate::clock;
use crate::trace::Kind;

const PHASE_S: Range<f64> = 0.0..4.0;
const MODEST_KEYED_PER_S: u32 = 1000;
const SERVICES_PER_NOISE: u32 = 8;
/// Each spins until its deadline, so this asks for a thousand cores.
const SPINS_PER_S: u32 = 1000;
/// Each fills its 128 MiB.
const HOGS_PER_S: u32 = 500;
/// Sleeps of `SLEEP` at this rate ask for about twice the cells of 32 cores.
const SLEEPS_PER_S: u32 = 16_000;
const SLEEP: Duration = Duration::from_millis(900);
/// Calls of `FLOOD_WORK` at this rate ask for twice the time of 32 cores.
const FLOOD_PER_S: u32 = 64_000;
const FLOOD_WORK: Duration = Duration::from_millis(1);
const CRAWLS_PER_S: u32 = 5000;
const UPLOADS: u32 = 1000;
/// Each spins once a second, until its deadline. This, the firings and the crowds are not scaled.
const SWARM_TENANTS: u32 = 300;
const FIRINGS: u32 = 50_000;
/// For giving their services the schedules.
const FIRINGS_PREPARATION: Duration = Duration::from_secs(10);
/// For what is left of one noise, before the next.
const REST: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Noise {
    Nobody,
    Spinners,
    Hogs,
    Sleepers,
    Flood,
    Crawler,
    Uploads,
    /// Those before this one, together
    All,
    Swarm,
    Connections,
    Handshakes,
    LargeWakes,
    Deploys,
    Answers,
    Firings,
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let chosen = |noise| setting.options.noises.as_ref().is_none_or(|it| it.contains(&noise));
    let crawled =
        if chosen(Noise::Crawler) || chosen(Noise::All) { setting.options.services } else { 2 };
    let (mut stage, dormant, modest) = storm::stage(setting, crawled).await?;
    let fleet = |name, kind| Fleet::new(name, kind, setting.scaled(SERVICES_PER_NOISE), 1);
    let (spin, hog) = (fleet("spin", Kind::Spin), fleet("hog", Kind::Hog));
    let (sleep, flood) = (fleet("sleep", Kind::Sleep), fleet("flood", Kind::Cpu));
    stage.deploy(&[&spin, &hog, &sleep, &flood, &fleet("upload", Kind::Echo)]).await?;
    let swarm = Fleet::new("swarm", Kind::Spin, SWARM_TENANTS, SWARM_TENANTS);
    if chosen(Noise::Swarm) {
        stage.deploy(&[&swarm]).await?;
    }
    let redeploy = Arc::new(bystander::redeploy(&stage).await?);
    stage.restart_cold().await?;

    let stream = |fleet, per_second| Stream::new(fleet, setting.scaled(per_second), PHASE_S);
    let crawler = |services| Stream { services, ..stream(&dormant, CRAWLS_PER_S) };
    let (crawled_alone, crawled_together) = dormant.services.split_at(dormant.services.len() / 2);
    let together = [
        stream(&spin, SPINS_PER_S),
        stream(&hog, HOGS_PER_S),
        Stream { work: SLEEP, ..stream(&sleep, SLEEPS_PER_S) },
        Stream { work: FLOOD_WORK, ..stream(&flood, FLOOD_PER_S) },
        crawler(crawled_together),
    ];
    let modest = vec![
        storm::warm_traffic(setting, &modest, PHASE_S),
        Stream { keyed: true, ..stream(&modest, MODEST_KEYED_PER_S) },
    ];
    stage.play("warming", &Phase { streams: modest.clone(), ..Phase::default() }, summary).await?;
    summary.note("noisy: modest tenants' success and p50/p99 in ms [and what became of the noise]");
    let (mut alone, control) = (None, stage.another_control());
    for &noise in Noise::value_variants().iter().filter(|it| chosen(**it) || **it == Noise::Nobody)
    {
        let streams = match noise {
            Noise::Spinners => &together[0..1],
            Noise::Hogs => &together[1..2],
            Noise::Sleepers => &together[2..3],
            Noise::Flood => &together[3..4],
            Noise::Crawler => &[crawler(crawled_alone)],
            Noise::All => &together,
            Noise::Swarm => &[Stream::new(&swarm, SWARM_TENANTS, PHASE_S)],
            _ => &[],
        };
        let uploads = &match noise {
            Noise::Uploads | Noise::All => new_services(noise as u32, setting.scaled(UPLOADS)),
            _ => Vec::new(),
        };
        let crowd = match noise {
            Noise::Connections => Some(Crowd::connections(&stage).await?),
            Noise::Handshakes => Some(Crowd::handshakes(&stage)?),
            Noise::LargeWakes => Some(Crowd::large_wakes(&stage).await?),
            Noise::Deploys => Some(Crowd::deploys(&stage).await?),
            Noise::Answers => Some(Crowd::answers(&stage).await?),
            Noise::Firings => await_firings(&stage).await.map(|()| None)?,
            _ => None,
        };
        let name = noise.to_possible_value().expect("none is skipped");
        let (name, start) = (name.get_name(), clock::now() + LEAD_TIME);
        let crowd = crowd.map(|it| {
            it.start(start - LEAD_TIME / 2..start + Duration::from_secs_f64(PHASE_S.end))
        });
        let phase = Phase { streams: [&modest, streams].concat(), uploads };
        let nodes = stage.entries.nodes.len();
        let deploys =
            tokio::spawn(bystander::deploys(control.clone(), nodes, redeploy.clone(), start));
        let played = stage.play(name, &phase, summary).await?;

        let mut fates = vec![played.tally(|it| it.stream >= modest.len()).outcomes()];
        if let Some(crowd) = crowd {
            fates.push(crowd?.await);
        }
        if !uploads.is_empty() {
            fates.push(format!("{} deployed in {:.1?}", uploads.len(), played.uploading));
        }
        fates.retain(|fate| !fate.is_empty());
        let figures = Figures::of(&played, deploys.await?);
        if !figures.judge(*alone.get_or_insert(figures), name, &fates.join(", "), summary) {
            let calls = played.tally(|it| it.stream < modest.len());
            summary.note(format_args!("         {}; {}", calls.outcomes(), calls.parts()));
        }
        tokio::time::sleep(REST).await;
    }
    Ok(())
}

/// Gives one tenant `FIRINGS` schedules with the same tick, and returns a second before that.
async fn await_firings(stage: &Stage<'_>) -> Result<()> {
    let count = FIRINGS / SCHEDULES_MAX as u32;
    let (services, digests) = crowds::deploy(stage, "firings", count, crowds::small).await?;
    let tick = (SystemTime::UNIX_EPOCH.elapsed()? + FIRINGS_PREPARATION).as_secs();
    let cron = format!("{} {} {} * * *", tick % 60, tick / 60 % 60, tick / 3600 % 24);
    let schedule = |number| {
        let schedule = Schedule::new(cron.parse()?, format!("/{number}"));
        anyhow::Ok(Schedule { jitter: Span(Duration::ZERO), ..schedule })
    };
    let schedules = Some((0..SCHEDULES_MAX).map(schedule).collect::<Result<Vec<_>>>()?);
    let give = async |(id, digest)| {
        let settings = ChangeBody { schedules: schedules.clone(), ..ChangeBody::default() };
        stage.control.require(&crowds::change(id, digest, settings)).await
    };
    let given = stream::iter(services.iter().zip(digests)).map(give);
    given.buffer_unordered(PARALLEL_MAX).try_collect::<()>().await?;
    let before = clock::from_unix_ns((tick - 1) * 1_000_000_000);
    ensure!(clock::now() < before, "scheduling took over {FIRINGS_PREPARATION:?}");
    clock::sleep_until(before).await;
    Ok(())
}

/// Services of the tenant that uploads, with names and so with code that no run has used.
fn new_services(burst: u32, count: u32) -> Vec<ServiceId> {
    let rename = |mut id: ServiceId| {
        let name = format!("{}-{:x}-{burst}", id.service, clock::run_id());
        id.service = name.parse().expect("a name and numbers are a name");
        id
    };
    Fleet::new("upload", Kind::Echo, count, 1).services.into_iter().map(rename).collect()
}
