//! `torpor stats`, which can also judge what it shows.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use torpor_model::call::requests::{HUNG_UP, Stats, Summary, is_failed};
use torpor_model::{Code, GenerationRecord};

use super::requests::{Selection, revision, span, warn_of};
use crate::client::service_path;
use crate::exit::{Exit, Stop};
use crate::output;
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// Only the present canary's calls, since the service's last change
    #[arg(long, conflicts_with = "generation")]
    canary: bool,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    demands: Demands,
}

/// With any of these, counts that may be incomplete exit with 5.
#[derive(clap::Args)]
struct Demands {
    /// Exit with 1 if more than this percentage of the calls failed
    #[arg(long, value_name = "PERCENT", value_parser = percentage)]
    max_failed: Option<f64>,
    /// Exit with 1 if the 99th percentile is longer, such as 250ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    max_p99: Option<Duration>,
    /// Exit with 5 if there were fewer calls [default: 1, with either of those]
    #[arg(long, value_name = "N")]
    min_calls: Option<u64>,
    /// Give a verdict however many calls were given up or lost, as all endless streams are
    #[arg(long)]
    allow_hang_ups: bool,
}

fn percentage(text: &str) -> Result<f64, &'static str> {
    let percent = text.strip_suffix('%').unwrap_or(text).parse().ok();
    percent.filter(|it| (0.0..=100.0).contains(it)).ok_or("give a number from 0 to 100")
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (client, id) = (settings.client()?, arguments.service.id(settings)?);
    let (path, mut query) = (service_path(&id), arguments.selection.query());
    if arguments.canary {
        let present: GenerationRecord = client.get(path.clone()).await?;
        present.release.and_then(|it| it.canary).with_context(|| format!("{id} has no canary"))?;
        query.push(format!("canary=true&generation={}", present.generation));
        let made = format!("made_unix_ms={}", present.created_unix_ms);
        query.extend(arguments.selection.since.is_none().then_some(made));
    }
    let stats: Stats = client.get(format!("{path}/stats?{}", query.join("&"))).await?;
    if stats.all.calls == 0 {
        // A mistyped name should not look like a quiet service.
        client.get::<serde::de::IgnoredAny>(path).await?;
    }
    warn_of(&stats.silent);
    if stats.partial && stats.silent.is_empty() {
        output::progress(
            "warning: calls may be missing, as they are kept for an hour, or a node started, left or ran out of room",
        );
    }
    output::result(settings.json, &stats, table(&stats))?;
    arguments.demands.judge(&stats)
}

impl Demands {
    fn judge(&self, stats: &Stats) -> anyhow::Result<()> {
        if let Demands { max_failed: None, max_p99: None, min_calls: None, .. } = self {
            return Ok(());
        }
        // A request that Torpor has turned down shows nothing of the service.
        let statuses = stats.revisions.iter().flat_map(|it| &it.statuses);
        let telling = statuses.filter(|it| it.code.is_none() || is_failed(it.status));
        let (calls, min_calls) =
            (telling.map(|it| it.all.calls).sum::<u64>(), self.min_calls.unwrap_or(1));
        ensure!(
            calls >= min_calls,
            undecided(format!("there were {calls} calls, and it takes {min_calls}"))
        );
        self.check(stats.all)?;
        if let Some(Err(breach)) =
            stats.at_worst.filter(|_| !self.allow_hang_ups).map(|it| self.check(it))
        {
            bail!(undecided(format!("calls were given up or lost, and at worst {breach}")));
        }
        ensure!(!stats.partial, undecided("some calls may be missing".into()));
        Ok(())
    }

    fn check(&self, Summary { calls, failed, times }: Summary) -> anyhow::Result<()> {
        if let Some(max) = self.max_failed {
            ensure!(
                100.0 * failed as f64 <= max * calls as f64,
                "{failed} of {calls} calls failed, which is over {max}%"
            );
        }
        if let (Some(max), Some(times)) = (self.max_p99, times) {
            ensure!(
                Duration::from_micros(times.p99_us) <= max,
                "the 99th percentile is {}, which is over {max:?}",
                span(times.p99_us)
            );
        }
        Ok(())
    }
}

fn undecided(reason: String) -> Stop {
    Exit::Unknown
        .because(format_args!("no verdict: {reason}; ask again later, or with another --since"))
}

fn table(stats: &Stats) -> String {
    let row = |[generation, revision, status]: [String; 3], all: Summary| {
        let failed = format!("{:.1}%", 100.0 * all.failed as f64 / all.calls.max(1) as f64);
        let times = all.times.map(|it| {
            [
                it.p50_us,
                it.p99_us,
                it.max_us,
                it.mean.queue_us,
                it.mean.wake_us,
                it.mean.guest_us,
                it.mean.host_us,
            ]
        });
        let [p50, p99, max, queue, wake, guest, host] = times.unwrap_or_default().map(span);
        [
            generation,
            revision,
            status,
            all.calls.to_string(),
            failed,
            p50,
            p99,
            max,
            queue,
            wake,
            guest,
            host,
        ]
    };
    let mut rows = vec![row(["all", "all", "all"].map(String::from), stats.all)];
    for it in &stats.revisions {
        let generation = it.generation.map_or("-".into(), |it| it.to_string());
        rows.push(row([generation, revision(it.revision, it.canary), "all".into()], it.all));
        for it in &it.statuses {
            let cause =
                it.code.map_or(if it.status == HUNG_UP { "hung up" } else { "" }, Code::as_str);
            rows.push(row(
                [String::new(), String::new(), format!("{} {cause}", it.status)],
                it.all,
            ));
        }
    }
    let heading = [
        "GEN", "REVISION", "STATUS", "CALLS", "FAILED", "P50", "P99", "MAX", "QUEUE", "WAKE",
        "GUEST", "HOST",
    ];
    output::table(heading, rows.into_iter())
}
