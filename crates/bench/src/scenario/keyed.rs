//! Calls with a key: what a key adds to a call, and how many a second the ledger takes.

use std::time::Duration;

use anyhow::Result;
use http::Method;

use super::stage::{Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::clock;
use crate::control::Ask;
use crate::trace::Kind;

const SERVICES: u32 = 200;
const TENANTS: u32 = 20;
const CALM_CALLS_PER_S: u32 = 1000;
const TARGET_CALLS_PER_S: u32 = 50_000;
/// The rate rises in steps of a quarter of the target's, until calls fail.
const STEPS_TO_TARGET: u32 = 4;
const STEPS_MAX: u32 = 8;
const PHASE_S: f64 = 5.0;
const COMMIT_SAMPLES: u32 = 500;

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let mut stage = Stage::open(setting, "keyed", Shape::default()).await?;
    let fleet = Fleet::new("keyed", Kind::Echo, setting.scaled(SERVICES), TENANTS);
    stage.deploy(&[&fleet]).await?;
    let phase = |rate, keyed| Phase {
        streams: vec![Stream { keyed, ..Stream::new(&fleet, rate, 0.0..PHASE_S) }],
        ..Phase::default()
    };

    let calm = setting.scaled(CALM_CALLS_PER_S);
    let mut medians = [0.0; 2];
    for (median, keyed) in medians.iter_mut().zip([false, true]) {
        let played = stage.play("calm", &phase(calm, keyed), summary).await?;
        *median = played.stream(0).spread(|it| Some(it.overhead)).0;
    }
    let commit_ms = time_commit(&stage, setting.scaled(COMMIT_SAMPLES)).await?.as_secs_f64() * 1e3;
    let added_ms = medians[1] - medians[0];
    let text =
        format_args!("a key adds {added_ms:.2} ms at {calm}/s; a commit takes {commit_ms:.2}");
    summary.target(added_ms <= 2.0 * commit_ms, text);

    let (target, mut reached) = (setting.scaled(TARGET_CALLS_PER_S), 0);
    for rate in (1..=STEPS_MAX).map(|step| target * step / STEPS_TO_TARGET) {
        let played = stage.play(&format!("{rate}/s"), &phase(rate, true), summary).await?;
        let all = played.stream(0);
        let cpu_us = played.cpu.as_micros() / all.0.len().max(1) as u128;
        summary.note(format_args!("       {rate}/s with keys: {all}, {cpu_us} µs of CPU each"));
        if !all.succeeded() {
            break;
        }
        reached = rate;
    }
    let text = format_args!("{reached} of {target} calls a second with keys, with 99.9% success");
    summary.target(reached >= target, text);
    Ok(())
}

/// The median time of a control request that is one commit, with nothing else going on.
async fn time_commit(stage: &Stage<'_>, samples: u32) -> Result<Duration> {
    let mut times = Vec::new();
    for sample in 0..samples {
        let (ask, start) = (Ask::new(Method::PUT, format!("/v1/tenants/c{sample}")), clock::now());
        stage.control.require(&Ask { body: "{}".into(), ..ask }).await?;
        times.push(clock::now() - start);
    }
    times.sort();
    Ok(times[times.len() / 2])
}
