//! Modest tenants beside each kind of noisy one, and beside all of them together.
//!
//! Only the modest tenants have a target. What became of the noise is shown apart.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use torpor_model::ServiceId;

use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary, storm};
use crate::clock;
use crate::trace::Kind;

const PHASE_S: Range<f64> = 0.0..4.0;
const P99_MS_MAX: f64 = 10.0;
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Noise {
    Nobody,
    Spinners,
    Hogs,
    Sleepers,
    Flood,
    Crawler,
    Uploads,
    All,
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
    stage.restart_cold().await?;

    let stream = |fleet, per_second| Stream::new(fleet, setting.scaled(per_second), PHASE_S);
    let crawler = |services| Stream { services, ..stream(&dormant, CRAWLS_PER_S) };
    let (crawled_alone, crawled_together) = dormant.services.split_at(dormant.services.len() / 2);
    let noises = [
        (Noise::Spinners, stream(&spin, SPINS_PER_S)),
        (Noise::Hogs, stream(&hog, HOGS_PER_S)),
        (Noise::Sleepers, Stream { work: SLEEP, ..stream(&sleep, SLEEPS_PER_S) }),
        (Noise::Flood, Stream { work: FLOOD_WORK, ..stream(&flood, FLOOD_PER_S) }),
    ];
    let uploads = [0, 1].map(|burst| new_services(burst, setting.scaled(UPLOADS)));
    let mut all: Vec<_> = noises.iter().map(|(_, noise)| noise.clone()).collect();
    all.push(crawler(crawled_together));
    let mut phases = vec![(Noise::Nobody, vec![], &[][..])];
    phases.extend(noises.map(|(name, noise)| (name, vec![noise], &[][..])));
    phases.push((Noise::Crawler, vec![crawler(crawled_alone)], &[]));
    phases.extend([(Noise::Uploads, vec![], &uploads[0][..]), (Noise::All, all, &uploads[1])]);
    phases.retain(|(noise, ..)| chosen(*noise));

    let modest = storm::warm_traffic(setting, &modest, PHASE_S);
    let warming = Phase { streams: vec![modest.clone()], ..Phase::default() };
    stage.play("warming", &warming, summary).await?;
    summary.note("noisy: modest tenants beside each noise [and what became of the noise]");
    for (name, noise, uploads) in phases {
        let name = &format!("{name:?}").to_lowercase();
        let streams = [vec![modest.clone()], noise].concat();
        let played = stage.play(name, &Phase { streams, uploads }, summary).await?;
        let (modest, mut noise) = (played.stream(0), played.tally(|it| it.stream > 0).outcomes());
        if !uploads.is_empty() {
            noise += if noise.is_empty() { "" } else { ", " };
            noise += &format!("{} deployed in {:.1?}", uploads.len(), played.uploading);
        }
        let met = modest.succeeded() && modest.p99() <= P99_MS_MAX;
        summary.target(met, format_args!("{name}: {modest} [{noise}]"));
        if !met {
            summary.note(format_args!("         {}; {}", modest.outcomes(), modest.parts()));
        }
    }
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
