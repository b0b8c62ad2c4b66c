//! Calls with a key: what a key adds to a call, how many a second the ledger takes, and what the death
//! of a leader costs them.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use http::Method;

use super::capacity::successes;
use super::stage::{Played, Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::clock;
use crate::control::Ask;
use crate::trace::{FaultAction, Kind};

const SERVICES: u32 = 200;
const TENANTS: u32 = 20;
const CALM_CALLS_PER_S: u32 = 1000;
const TARGET_CALLS_PER_S: u32 = 100_000;
/// The rate rises in steps of an eighth of the target's, until calls fail.
const STEPS_TO_TARGET: u32 = 8;
const STEPS_MAX: u32 = 12;
const PHASE_S: f64 = 5.0;
const COMMIT_SAMPLES: u32 = 500;
const KILL_AT: Duration = Duration::from_secs(2);
const AFTER_KILL_P99_MS_MAX: f64 = 250.0;
/// Of the capacity with few keys.
const KEPT_SHARE_MIN: f64 = 0.9;

/// A stage, and the keys that it has stored so far.
struct Ledger<'a, 'b> {
    stage: Stage<'a>,
    summary: &'b mut Summary,
    keys: usize,
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let stage = Stage::open(setting, "keyed", Shape::default()).await?;
    let fleet = Fleet::new("keyed", Kind::Echo, setting.scaled(SERVICES), TENANTS);
    stage.deploy(&[&fleet]).await?;
    let mut ledger = Ledger { stage, summary, keys: 0 };
    ledger.time_key(&fleet, setting).await?;

    let target = setting.scaled(TARGET_CALLS_PER_S);
    let step = target / STEPS_TO_TARGET;
    let peak = ledger.climb("with keys", &fleet, target).await?.max(step);
    if let Some(keys) = setting.options.keys {
        ledger.fill(&fleet, peak + step, keys).await?;
    }
    let pairs = fleet.services.iter().flat_map(|it| [&fleet.services[0], it]);
    let lopsided = Fleet { kind: fleet.kind, services: pairs.cloned().collect() };
    ledger.climb("with keys, half for one service", &lopsided, target).await?;
    if setting.options.nodes >= 3 {
        ledger.kill_leader(0, &fleet, peak * 7 / 10).await?;
        ledger.kill_leader(2, &fleet, peak).await?;
    }
    Ok(())
}

fn phase(fleet: &Fleet, rate: u32, keyed: bool) -> Phase<'_> {
    let stream = Stream { keyed, ..Stream::new(fleet, rate, 0.0..PHASE_S) };
    Phase { streams: vec![stream], ..Phase::default() }
}

fn cpu_us(played: &Played) -> u128 {
    played.cpu.as_micros() / played.stream(0).0.len().max(1) as u128
}

impl Ledger<'_, '_> {
    async fn offer(&mut self, fleet: &Fleet, rate: u32) -> Result<Played> {
        let (name, phase) = (format!("{rate}/s"), phase(fleet, rate, true));
        let played = self.stage.play(&name, &phase, self.summary).await?;
        self.keys += played.stream(0).good();
        Ok(played)
    }

    async fn time_key(&mut self, fleet: &Fleet, setting: &Setting<'_>) -> Result<()> {
        let calm = setting.scaled(CALM_CALLS_PER_S);
        let median = |played: Played| played.stream(0).spread(|it| Some(it.overhead)).0;
        let plain = self.stage.play("calm", &phase(fleet, calm, false), self.summary).await?;
        let added_ms = median(self.offer(fleet, calm).await?) - median(plain);
        let commit = time_commit(&self.stage, setting.scaled(COMMIT_SAMPLES)).await?;
        let commit_ms = commit.as_secs_f64() * 1e3;
        let text =
            format_args!("a key adds {added_ms:.2} ms at {calm}/s; a commit takes {commit_ms:.2}");
        self.summary.target(added_ms <= 2.0 * commit_ms, text);
        Ok(())
    }

    /// Returns the highest rate at which calls succeed.
    async fn climb(&mut self, how: &str, fleet: &Fleet, target: u32) -> Result<u32> {
        let mut reached = 0;
        for rate in (1..=STEPS_MAX).map(|step| target * step / STEPS_TO_TARGET) {
            let played = self.offer(fleet, rate).await?;
            let (all, cpu_us) = (played.stream(0), cpu_us(&played));
            self.summary.note(format_args!("       {rate}/s: {all}, {cpu_us} µs of CPU each"));
            if !all.succeeded() {
                break;
            }
            reached = rate;
        }
        let text = format_args!("{reached} of {target} calls a second {how}, with 99.9% success");
        self.summary.target(reached >= target, text);
        Ok(reached)
    }

    /// Offers a `rate` that is too high until there are so many `keys`, and compares the start with the end.
    async fn fill(&mut self, fleet: &Fleet, rate: u32, keys: usize) -> Result<()> {
        let (few, mut phases) = (self.keys, Vec::new());
        while self.keys < keys || phases.is_empty() {
            let played = self.offer(fleet, rate).await?;
            let best = (0..PHASE_S as u32).map(|it| successes(&played, it.into())).max();
            ensure!(best > Some(0), "no call succeeds with {} keys stored", self.keys);
            phases.extend(best.map(|best| (best, cpu_us(&played))));
        }
        let ((first, first_us), (last, last_us)) = (phases[0], phases[phases.len() - 1]);
        let many = self.keys;
        let text = format_args!(
            "of {rate}/s, the best second has {first} good calls ({first_us} µs each) with {few} keys, \
             and {last} ({last_us} µs) with {many}"
        );
        self.summary.target(f64::from(last) >= KEPT_SHARE_MIN * f64::from(first), text);
        Ok(())
    }

    /// Every node leads a part of the ledger, unless it was killed a moment ago.
    async fn kill_leader(&mut self, node: usize, fleet: &Fleet, rate: u32) -> Result<()> {
        let (phase, faults) = (phase(fleet, rate, true), [(KILL_AT, FaultAction::Kill)]);
        let played =
            self.stage.play_with_faults("kill", &phase, (node, &faults), self.summary).await?;
        let second = Duration::from_secs(1);
        let sent = |during: Range<Duration>| played.tally(move |it| during.contains(&it.at));
        let (before, after) = (sent(Duration::ZERO..second), sent(KILL_AT..KILL_AT + second));
        let (usual_ms, elections) = (before.p99(), played.elections);
        let text = format_args!(
            "the second after a kill at {rate}/s: {after}, against {usual_ms:.1}; \
             {elections} elections with its return"
        );
        self.summary.target(after.p99() < AFTER_KILL_P99_MS_MAX, text);
        Ok(())
    }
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
