//! The wake storm again, fired by the cluster's own schedules.
//!
//! No client sees these calls, so their outcomes and times are the ones that the cluster recorded.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use http::Method;
use torpor_model::api::Page;
use torpor_model::schedule::{Firing, ScheduleEvent, ScheduleStatus};
use torpor_model::{Cron, Instant, OutcomeKind, Schedule, ServiceId, Span};

use super::stage::Stage;
use super::traffic::Phase;
use super::{Setting, Summary, storm, tally};
use crate::changes::PARALLEL_MAX;
use crate::clock;
use crate::control::{Ask, PATIENCE, POLL_INTERVAL};
use crate::figures::{Ms, Percentiles};

/// Spreads the firings over one second, as the calls from outside are.
const JITTER: Duration = Duration::from_secs(1);
/// For giving every service its schedule, and for the restart.
const PREPARATION: Duration = Duration::from_secs(20);
const PREPARATION_PER_SERVICE: Duration = Duration::from_micros(800);
/// The warm traffic runs this long before and after the tick.
const AROUND: Duration = Duration::from_secs(5);

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let (mut stage, dormant, warm) = storm::stage(setting, setting.options.services).await?;
    let preparation = PREPARATION + PREPARATION_PER_SERVICE * setting.options.services;
    let (tick, cron) = daily_tick(preparation)?;
    let schedule = Schedule { jitter: Span(JITTER), ..Schedule::new(cron, "/") };
    eprintln!("scheduling every service for {:.0?} from now", tick - clock::now());
    stage.schedule(&dormant, &schedule).await?;
    stage.restart_cold().await?;
    ensure!(clock::now() + AROUND < tick, "scheduling and restarting took over {preparation:?}");

    clock::sleep_until(tick - AROUND).await;
    let streams = vec![storm::warm_traffic(setting, &warm, 0.0..2.0 * AROUND.as_secs_f64())];
    let played = stage.play("schedules", &Phase { streams, ..Phase::default() }, summary).await?;
    let warm = played.tally(|it| (tick..tick + JITTER).contains(&(played.start + it.at)));

    let firings = stream::iter(&dormant.services).map(|id| only_firing(&stage, id));
    let firings: Vec<_> = firings.buffer_unordered(PARALLEL_MAX).try_collect().await?;
    let overheads: Vec<_> = firings.iter().map(|it| overhead(it.as_ref())).collect();
    let (count, good) = (firings.len(), overheads.iter().filter(|it| it.0.is_finite()).count());
    let Percentiles { p50: Ms(p50), p99: Ms(p99), max: Ms(max), .. } =
        Percentiles::of(overheads.into_iter()).context("there are no services")?;
    let retried = firings.iter().flatten().filter(|it| it.refusals > 0).count();
    summary.note(format_args!("schedules: {count} firings due in 1 s, each recorded once"));
    summary.target(
        tally::is_enough(good, count) && p99 <= storm::WAKE_P99_MS_MAX,
        format_args!(
            "firings: {good} good, {retried} after refusals, p50 {p50:.1} p99 {p99:.1} max {max:.0} ms"
        ),
    );
    summary.target(warm.p99() <= storm::WARM_P99_MS_MAX, format_args!("warm: {warm}"));
    Ok(())
}

/// The first whole second after `preparation`, and the expression that has a tick then.
pub fn daily_tick(preparation: Duration) -> Result<(Instant, Cron)> {
    let second = (SystemTime::UNIX_EPOCH.elapsed()? + preparation).as_secs() + 1;
    let cron = format!("{} {} {} * * *", second % 60, second / 60 % 60, second / 3600 % 24);
    Ok((clock::from_unix_ns(second * 1_000_000_000), cron.parse()?))
}

/// Waits for the one thing that became of the service's tick. None if that was no firing.
async fn only_firing(stage: &Stage<'_>, id: &ServiceId) -> Result<Option<Firing>> {
    let (ask, give_up) = (Ask::about(Method::GET, id, "/schedules"), clock::now() + PATIENCE);
    loop {
        let page: Page<ScheduleStatus> = stage.control.insist(&ask, |_| ()).await?.json()?;
        let mut events = page.items.into_iter().flat_map(|status| status.recent);
        if let Some(event) = events.next() {
            ensure!(events.next().is_none(), "the one tick of {id} has two outcomes");
            return Ok(if let ScheduleEvent::Fired(firing) = event { Some(firing) } else { None });
        }
        ensure!(clock::now() < give_up, "the tick of {id} has no outcome after {PATIENCE:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn overhead(firing: Option<&Firing>) -> Ms {
    let timing = firing.filter(|it| it.outcome == OutcomeKind::Success).and_then(|it| it.timing);
    timing.map_or(Ms(f64::INFINITY), |it| Duration::from_micros(it.overhead_us).into())
}
