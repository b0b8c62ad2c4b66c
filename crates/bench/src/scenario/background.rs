//! Steady calls of modest tenants, beside the cluster's work for a large one. The figures are of their calls with keys.

use std::time::Duration;

use anyhow::{Result, ensure};
use http::{Method, StatusCode};
use torpor_model::{Instant, Schedule};

use super::scheduled::daily_tick;
use super::stage::{LEAD_TIME, Played, Shape, Stage};
use super::tally::Seen;
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::clock;
use crate::control::{Ask, Control};
use crate::trace::{FaultAction, Kind};

const SERVICES: u32 = 200;
const TENANTS: u32 = 20;
const PLAIN_PER_S: u32 = 300;
const KEYED_PER_S: u32 = 300;
const KEYED: usize = 1;
const PHASE: Duration = Duration::from_secs(15);
/// The work begins this far into its phase.
const LEAD_IN: Duration = Duration::from_secs(1);
/// A node's death has its own figures, so the cluster is over that before the node comes back empty.
const DOWN_FOR: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const P99_MS_MAX: f64 = 30.0;
/// For giving every service its schedule.
const PREPARATION: Duration = Duration::from_secs(10);
const PREPARATION_PER_SERVICE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Chore {
    /// A node comes back with an empty disk
    Rebuild,
    /// Every service of the large tenant has a schedule for the same second
    Tick,
    /// The large tenant is deleted
    Deletion,
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    ensure!(setting.options.nodes >= 3, "`background` needs three nodes or more");
    let mut stage = Stage::open(setting, "background", Shape::default()).await?;
    let modest = Fleet::new("modest", Kind::Echo, SERVICES, TENANTS);
    let large = Fleet::new("large", Kind::Echo, setting.options.services, 1);
    stage.deploy(&[&modest]).await?;
    let stream =
        |rate, keyed| Stream { keyed, ..Stream::new(&modest, rate, 0.0..PHASE.as_secs_f64()) };
    let streams = vec![stream(PLAIN_PER_S, false), stream(KEYED_PER_S, true)];
    let phase = Phase { streams, ..Phase::default() };

    let quiet = stage.play("quiet", &phase, summary).await?;
    let quiet = quiet.tally(|it| it.stream == KEYED && it.at >= LEAD_IN);
    summary.note(format_args!("       with no such work: {quiet}"));
    let all = <Chore as clap::ValueEnum>::value_variants();
    for &chore in setting.options.chores.as_deref().unwrap_or(all) {
        let name = clap::ValueEnum::to_possible_value(&chore).expect("none is skipped");
        stage.deploy(&[&large]).await?;
        let (name, control) = (name.get_name(), stage.control.clone());
        let (played, from, done, spared) = match chore {
            Chore::Rebuild => {
                let (node, from) = (stage.cluster.nodes.len() - 1, LEAD_IN + DOWN_FOR);
                let faults = [(LEAD_IN, FaultAction::Kill), (from, FaultAction::Wipe)];
                let is_ready = async || Ok(control.is_ready(node).await);
                let (played, done) = tokio::join!(
                    stage.play_with_faults(name, &phase, (node, &faults), summary),
                    wait(from, is_ready)
                );
                (played?, from, done?, Some(node))
            }
            Chore::Tick => {
                let preparation = PREPARATION + PREPARATION_PER_SERVICE * setting.options.services;
                let (tick, cron) = daily_tick(preparation)?;
                stage.schedule(&large, &Schedule::new(cron, "/")).await?;
                ensure!(clock::now() + LEAD_IN < tick, "scheduling took over {preparation:?}");
                clock::sleep_until(tick - LEAD_IN - LEAD_TIME).await;
                let has_fired = async || has_no_firings(&control).await;
                let (played, done) =
                    tokio::join!(stage.play(name, &phase, summary), wait(2 * LEAD_IN, has_fired));
                (played?, LEAD_IN, done?, None)
            }
            Chore::Deletion => {
                let path = format!("/v1/tenants/{}", large.services[0].tenant);
                let delete = async {
                    tokio::time::sleep(LEAD_TIME + LEAD_IN).await;
                    control.require(&Ask::new(Method::DELETE, path.clone())).await?;
                    let state = Ask::new(Method::GET, format!("{path}/state"));
                    let is_gone = async || {
                        Ok(control.attempt(0, &state).await.status() == Some(StatusCode::NOT_FOUND))
                    };
                    wait(Duration::ZERO, is_gone).await
                };
                let (played, done) = tokio::join!(stage.play(name, &phase, summary), delete);
                (played?, LEAD_IN, done?, None)
            }
        };
        report(name, &played, (from, done), spared, summary);
    }
    Ok(())
}

/// Returns when the work was done. It first looks so far into the phase that is about to begin.
async fn wait(from: Duration, is_done: impl AsyncFn() -> Result<bool>) -> Result<Instant> {
    const WORK_TIME_MAX: Duration = Duration::from_secs(600);
    tokio::time::sleep(LEAD_TIME + from).await;
    let give_up = clock::now() + WORK_TIME_MAX;
    while !is_done().await? {
        ensure!(clock::now() < give_up, "the work took over {WORK_TIME_MAX:?}");
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(clock::now())
}

async fn has_no_firings(control: &Control) -> Result<bool> {
    for node in 0..control.nodes() {
        let metrics = control.attempt(node, &Ask::new(Method::GET, "/metrics".into())).await;
        let metrics = String::from_utf8(metrics.response?.into_body().into())?;
        if metrics.lines().any(|it| it.contains(r#"table="firings""#) && !it.ends_with(" 0")) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn report(
    name: &str,
    played: &Played,
    (from, done): (Duration, Instant),
    spared: Option<usize>,
    summary: &mut Summary,
) {
    let during = from..done - played.start;
    let counts = |it: &Seen| during.contains(&it.at) && Some(it.entry) != spared;
    let keyed = played.tally(|it| it.stream == KEYED && counts(it));
    let plain = played.tally(|it| it.stream != KEYED && counts(it));
    summary.target(
        keyed.succeeded() && keyed.p99() <= P99_MS_MAX,
        format_args!(
            "{name}, which took {:.1?}: {keyed} of {} with keys; without: {plain}",
            during.end.saturating_sub(from),
            keyed.0.len()
        ),
    );
}
