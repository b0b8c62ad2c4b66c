//! The capacity for skewed traffic over all services, against that for one of them.

use anyhow::Result;

use super::traffic::{Phase, Stream};
use super::{Setting, Summary, capacity, storm};

const FIRST_CALLS_PER_S: u32 = 40_000;
/// Before the search, each service is called this often for each node, so that all are active.
const ROUNDS_PER_NODE: u32 = 2;
const WAKES_PER_S: u32 = 15_000;
const SHARE_MIN: f64 = 0.5;

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let services = setting.options.services;
    let (mut stage, fleet, _) = storm::stage(setting, services).await?;
    let rate = setting.scaled(WAKES_PER_S).min(WAKES_PER_S);
    let calls = f64::from(services) * f64::from(ROUNDS_PER_NODE * u32::from(setting.options.nodes));
    let waking = Stream::new(&fleet, rate, 0.0..calls / f64::from(rate));
    stage.play("waking", &Phase { streams: vec![waking], ..Phase::default() }, summary).await?;

    let first = setting.scaled(FIRST_CALLS_PER_S).min(FIRST_CALLS_PER_S);
    let skewed = |rate, during| Stream { skewed: true, ..Stream::new(&fleet, rate, during) };
    let many = capacity::search(&mut stage, "many", first, skewed, summary).await?;
    let alone = |rate, during| Stream { services: &fleet.services[..1], ..skewed(rate, during) };
    let one = capacity::search(&mut stage, "one", first, alone, summary).await?;
    let share = f64::from(many) / f64::from(one);
    let percent = (share * 100.0).floor();
    let text = format_args!("many: {services} services {many}/s, {percent}% of one's {one}/s");
    summary.target(share >= SHARE_MIN, text);
    Ok(())
}
