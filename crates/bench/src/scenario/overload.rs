//! Finds a cluster's capacity, offers several times as much, and then drops to half of it.
//!
//! The nodes get a few cores to themselves, because senders that shared cores with them could never
//! offer several times what they can serve.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;

use super::capacity::{self, successes};
use super::stage::{Played, Shape, Stage};
use super::tally::{Seen, Tally};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary, stalls};
use crate::figures::Ms;
use crate::trace::Kind;

const CORES_PER_NODE: usize = 2;
const SERVICES: u32 = 64;
const TENANTS: u32 = 8;
const WORK: Duration = Duration::from_millis(1);

const FIRST_CALLS_PER_S: u32 = 2000;

const BEFORE_S: Range<f64> = 0.0..1.0;
const SURGE_S: Range<f64> = 1.0..6.0;
const AFTER_S: Range<f64> = 6.0..10.0;
const BEFORE: usize = 0;
const SURGE: usize = 1;
const WINDOW_S: f64 = 0.25;
/// A window is normal if its calls succeed, with a p99 at most this far over twice the earlier one.
const NORMAL_SLACK_MS: f64 = 5.0;

const SUCCESS_SHARE_MIN: f64 = 0.9;
const REFUSAL_P99_MS_MAX: f64 = 50.0;
const RECOVERY_S_MAX: f64 = 1.0;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Load {
    Busy,
    Trivial,
    BusyKeyed,
    TrivialKeyed,
}

/// What follows each search for the capacity.
#[derive(Clone, Copy)]
pub enum Ordeal {
    Surges,
    Stalls,
}

pub async fn play(setting: &Setting<'_>, ordeal: Ordeal, summary: &mut Summary) -> Result<()> {
    let cores = setting.scaled(CORES_PER_NODE as u32 * u32::from(setting.options.nodes)) as usize;
    let shape = Shape { cores: Some(cores), ..Shape::default() };
    let mut stage = Stage::open(setting, "overload", shape).await?;
    let fleet = |name, kind| Fleet::new(name, kind, setting.scaled(SERVICES), TENANTS);
    let (busy, trivial) = (fleet("busy", Kind::Cpu), fleet("trivial", Kind::Echo));
    stage.deploy(&[&busy, &trivial]).await?;
    summary.note(format_args!("overload: with the nodes on {cores} cores"));
    for (load, name, fleet, keyed) in [
        (Load::Busy, "1 ms", &busy, false),
        (Load::Trivial, "trivial", &trivial, false),
        (Load::BusyKeyed, "1 ms keyed", &busy, true),
        (Load::TrivialKeyed, "trivial keyed", &trivial, true),
    ] {
        if setting.options.loads.as_ref().is_some_and(|loads| !loads.contains(&load)) {
            continue;
        }
        let stream =
            |rate, during| Stream { work: WORK, keyed, ..Stream::new(fleet, rate, during) };
        let phase = |streams| Phase { streams, ..Phase::default() };
        let first = setting.scaled(FIRST_CALLS_PER_S);
        let capacity = match setting.options.capacity {
            Some(capacity) => {
                stage
                    .play("warming", &phase(vec![stream(capacity / 2, BEFORE_S)]), summary)
                    .await?;
                capacity
            }
            None => capacity::search(&mut stage, name, first, stream, summary).await?,
        };
        let calm = capacity / 2;
        if let Ordeal::Stalls = ordeal {
            stalls::play(&mut stage, name, |during| stream(calm, during), summary).await?;
            continue;
        }
        for times in &setting.options.times {
            let name = format!("{name}, {times} times");
            let surge = vec![
                stream(calm, BEFORE_S),
                stream(times * capacity, SURGE_S),
                stream(calm, AFTER_S),
            ];
            let played = stage.play(&name, &phase(surge), summary).await?;
            judge(&name, capacity, &played, summary);
        }
    }
    Ok(())
}

fn judge(name: &str, capacity: u32, played: &Played, summary: &mut Summary) {
    show_windows(played);
    let seconds = (SURGE_S.start as u32..SURGE_S.end as u32).map(|it| successes(played, it.into()));
    let (worst, best) =
        seconds.fold((u32::MAX, capacity), |(worst, best), it| (worst.min(it), best.max(it)));
    let share = f64::from(worst) / f64::from(best);
    let (p50, p99) = played.stream(SURGE).spread(|it| it.refused.then(|| (it.end - it.at).into()));
    let success_p99 = |from_s: f64| {
        let calls = played.tally(|it| it.stream == SURGE && it.at.as_secs_f64() >= from_s);
        calls.spread(|it| it.good.then_some(it.overhead)).1
    };
    let (all, lasting) = (success_p99(SURGE_S.start), success_p99(SURGE_S.start + 1.0));
    let (late, elections) = (played.tally(|_| true).late(), played.elections);
    let recovery = recovery_s(played);
    let met = share > SUCCESS_SHARE_MIN
        && p99 <= REFUSAL_P99_MS_MAX
        && (late, elections) == (0, 0)
        && recovery <= RECOVERY_S_MAX;
    let percent = (share * 100.0).floor();
    summary.target(
        met,
        format_args!(
            "{name}: capacity {capacity}/s; worst second {percent}% of {best}; successes \
             p99 {all:.0} ms, and {lasting:.0} after a second; refusals p50 \
             {p50:.0} p99 {p99:.0} ms; {late} late; {elections} elections; normal in {recovery} s"
        ),
    );
}

/// From the drop to the end of the last window that was not normal.
fn recovery_s(played: &Played) -> f64 {
    let p99_max = 2.0 * played.stream(BEFORE).p99() + NORMAL_SLACK_MS;
    let is_abnormal = |after_s: &f64| {
        let end = AFTER_S.start + after_s;
        let window = played.tally(|it| (end - WINDOW_S..end).contains(&it.at.as_secs_f64()));
        !window.succeeded() || window.p99() > p99_max
    };
    let windows = ((AFTER_S.end - AFTER_S.start) / WINDOW_S) as u32;
    (1..=windows).map(|it| f64::from(it) * WINDOW_S).rfind(is_abnormal).unwrap_or(0.0)
}

/// Shows when a target was missed.
fn show_windows(played: &Played) {
    let row = |name: &str, figure: fn(Tally) -> usize| {
        let figures = (0..(AFTER_S.end / WINDOW_S) as u32).map(|window| {
            let is_in = |it: &Seen| (it.at.as_secs_f64() / WINDOW_S) as u32 == window;
            figure(played.tally(is_in)).to_string()
        });
        eprintln!("  {name} in each {WINDOW_S} s: {}", Vec::from_iter(figures).join(" "));
    };
    row("good", |calls| calls.good());
    row("refused", |calls| calls.count(|it| it.refused));
    row("refused slowly", |calls| {
        calls.count(|it| it.refused && Ms::from(it.end - it.at).0 > REFUSAL_P99_MS_MAX)
    });
    row("p99 of the good", |calls| calls.spread(|it| it.good.then_some(it.overhead)).1 as usize);
}
