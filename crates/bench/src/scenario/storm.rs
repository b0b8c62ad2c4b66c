//! Dormant services, each with its own code, are all woken from cold while others stay warm.

use std::ops::Range;

use anyhow::Result;

use super::stage::{Played, Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::trace::Kind;

const SERVICES_PER_TENANT: u32 = 50;
const WARM_SERVICES: u32 = 200;
const WARM_TENANTS: u32 = 20;
const WARM_CALLS_PER_S: u32 = 5000;
/// The warm services have until then to be woken on every node.
const STORM_START_S: f64 = 3.0;
pub const WAKE_P99_MS_MAX: f64 = 20.0;
pub const WARM_P99_MS_MAX: f64 = 5.0;

const WARM: usize = 0;
const WAKES: usize = 1;

/// The cluster that holds the dormant services, with these and the warm ones on it.
pub async fn stage<'a>(setting: &Setting<'a>, services: u32) -> Result<(Stage<'a>, Fleet, Fleet)> {
    let dormant =
        Fleet::new("dormant", Kind::Echo, services, services.div_ceil(SERVICES_PER_TENANT));
    let warm = Fleet::new("warm", Kind::Json, setting.scaled(WARM_SERVICES), WARM_TENANTS);
    let stage = Stage::open(setting, "tenants", Shape::default()).await?;
    stage.deploy(&[&dormant, &warm]).await?;
    Ok((stage, dormant, warm))
}

pub fn warm_traffic<'a>(setting: &Setting, warm: &'a Fleet, during: Range<f64>) -> Stream<'a> {
    Stream::new(warm, setting.scaled(WARM_CALLS_PER_S), during)
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let services = setting.options.services;
    let (mut stage, dormant, warm) = stage(setting, services).await?;
    let mut storm = async |name, per_second: u32, summary: &mut Summary| -> Result<_> {
        let during = STORM_START_S..STORM_START_S + f64::from(services) / f64::from(per_second);
        let background = warm_traffic(setting, &warm, 0.0..during.end + 1.0);
        let streams = vec![background, Stream::new(&dormant, per_second, during.clone())];
        stage.restart_cold().await?;
        Ok((stage.play(name, &Phase { streams, ..Phase::default() }, summary).await?, during))
    };

    let (played, during) = storm("storm", services, summary).await?;
    let (wakes, warm) = (played.stream(WAKES), beside(&played, &during));
    summary.note(format_args!("storm: {services} wakes in 1 s; {}", wakes.outcomes()));
    let met = wakes.succeeded() && wakes.p99() <= WAKE_P99_MS_MAX;
    summary.target(met, format_args!("wakes: {wakes} ({})", wakes.parts()));
    summary.target(warm.p99() <= WARM_P99_MS_MAX, format_args!("warm: {warm} ({})", warm.parts()));

    let (played, during) = storm("triple storm", 3 * services, summary).await?;
    let (late, wakes) = (played.tally(|_| true).late(), played.stream(WAKES).outcomes());
    let warm = beside(&played, &during);
    summary.target(late == 0, format_args!("3 times the rate: {late} late; {wakes}; warm {warm}"));

    let (played, during) = storm("half storm", services / 2, summary).await?;
    let (wakes, warm) = (played.stream(WAKES), beside(&played, &during));
    summary.note(format_args!("       half the rate: {wakes}; warm {warm}"));
    Ok(())
}

/// The warm calls that were sent during the storm.
fn beside<'a>(played: &'a Played, during: &Range<f64>) -> super::tally::Tally<'a> {
    played.tally(|it| it.stream == WARM && during.contains(&it.at.as_secs_f64()))
}
