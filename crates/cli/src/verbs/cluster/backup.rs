//! `torpor cluster backup`.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tokio::signal::unix::{SignalKind, signal};
use torpor_model::Span;
use torpor_server::backup::{BucketWriter, Keep, Location, Made, Report, Tally, back_up};

use crate::client::Client;
use crate::exit::{self, Exit};
use crate::output;
use crate::settings::Settings;

const INTERVAL_DEFAULT: Duration = Duration::from_secs(15);
/// After a backup that has failed, so that a short interval does not flood what is in trouble.
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(2);
/// Deleting reads the indexes of all backups that are kept, so `--follow` does it only after so many.
const BACKUPS_PER_PRUNE: u64 = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// s3://BUCKET/PREFIX or a folder: a new one, or one with earlier backups of this cluster
    #[arg(value_name = "BACKUPS")]
    to: PathBuf,
    /// Make one backup after another, until SIGINT or SIGTERM
    #[arg(long)]
    follow: bool,
    /// The least time from the start of one to the start of the next [default: 15s]
    #[arg(long, value_name = "SPAN", requires = "follow")]
    interval: Option<Span>,
    /// Once this backup is whole, delete all but the newest N [default: delete none]
    #[arg(long, value_name = "N", value_parser = parse_keep)]
    keep: Option<NonZeroUsize>,
    /// In a bucket, also keep the last backup of each of the latest N hours
    #[arg(long, value_name = "N", requires = "keep")]
    keep_hourly: Option<usize>,
    /// The same for days, by UTC
    #[arg(long, value_name = "N", requires = "keep")]
    keep_daily: Option<usize>,
}

fn parse_keep(text: &str) -> Result<NonZeroUsize, &'static str> {
    text.parse().map_err(|_| "give a number of backups, 1 or more: the new one counts")
}

enum Writer {
    Folder(PathBuf),
    Bucket(BucketWriter),
}

struct Backups<'a> {
    location: Location,
    writer: Writer,
    follows: bool,
    client: Client,
    settings: &'a Settings,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { to, follow, interval, keep, keep_hourly, keep_daily } = arguments;
    let location = location(&to)?;
    let writer = match &location {
        Location::Folder(_) if keep_hourly.or(keep_daily).is_some() => {
            bail!(Exit::Usage.because("--keep-hourly and --keep-daily are only for a bucket"))
        }
        Location::Folder(dir) => Writer::Folder(dir.clone()),
        Location::Bucket { .. } => Writer::Bucket(
            BucketWriter::open(&location)
                .map_err(|it| Exit::Usage.because(format_args!("{it:#}")))?,
        ),
    };
    let (hourly, daily) = (keep_hourly.unwrap_or(0), keep_daily.unwrap_or(0));
    let keep = keep.map(|newest| Keep { newest, hourly, daily });
    let mut backups =
        Backups { location, writer, follows: follow, client: settings.client()?, settings };
    if !follow {
        return backups.add(keep).await;
    }
    if keep.is_none() {
        output::progress("warning: without --keep N, no backup is ever deleted");
    }
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        failed = backups.follow(keep, interval.map_or(INTERVAL_DEFAULT, |it| it.0)) => failed,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

impl Backups<'_> {
    /// Only the first backup's failure ends it, as that shows a wrong setting.
    async fn follow(&mut self, keep: Option<Keep>, interval: Duration) -> anyhow::Result<()> {
        let mut made = 0_u64;
        loop {
            let mut next = Instant::now() + interval;
            let prunes = !self.location.is_bucket() || made.is_multiple_of(BACKUPS_PER_PRUNE);
            match self.add(keep.filter(|_| prunes)).await {
                Ok(()) => made += 1,
                Err(error) if made == 0 => return Err(error),
                Err(error) => {
                    output::progress(format_args!("error: {error:#}; trying again"));
                    next = next.max(Instant::now() + RETRY_PAUSE_MIN);
                }
            }
            tokio::time::sleep_until(next.into()).await;
            // Members and tokens change.
            match self.settings.client() {
                Ok(client) => self.client = client,
                Err(error) => output::progress(format_args!("warning: {error:#}")),
            }
        }
    }

    async fn add(&mut self, keep: Option<Keep>) -> anyhow::Result<()> {
        let Backups { location, writer, follows, client, settings } = self;
        let post = async |path, body| client.post_bytes(path, body).await;
        let (began, started_unix_ms, tally) = (Instant::now(), super::unix_ms(), Cell::default());
        let progress = |it| tally.set(it);
        let work = async {
            match writer {
                Writer::Folder(dir) => {
                    back_up(dir, keep.map(|it| it.newest), started_unix_ms, &post, progress).await
                }
                Writer::Bucket(it) => it.back_up(keep, started_unix_ms, &post, progress).await,
            }
        };
        let done = output::waiting(|| format!("read {}", copied(tally.get())), work).await;
        let Made { number, tally, kept, deleted, synced, pruned } =
            done.with_context(|| format!("no backup was made in {location}"))?;
        exit::took_effect("The new backup is in place. See `torpor cluster restore --check`.");
        synced.context("a power cut may undo the backup")?;
        if let Err(error) = pruned {
            output::progress(format_args!("warning: --keep has not freed all its room: {error:#}"));
        }
        let took = began.elapsed();
        let report = Report { age_ms: took.as_millis() as u64, follows: *follows };
        if let Err(error) = report.send(&post).await {
            output::progress(format_args!(
                "warning: the cluster's metrics lack this backup: {error:#}"
            ));
        }
        let (time, read) = (output::time(started_unix_ms), copied(tally));
        let place = if location.is_bucket() { "bucket" } else { "folder" };
        let deletions = match keep {
            Some(_) => format!("Deleted: {}.", deleted.len()),
            None => "Only --keep N deletes any.".into(),
        };
        let text = match follows {
            true => format!("Backup {number}, as of {time}, took {took:.1?}: read {read}."),
            false => format!(
                "Backup {number} in {location} holds all that was acknowledged before {time}.\nRead {read}.\n\
                 Backups in the {place}: {}. {deletions}\n\
                 It lacks the key of its secrets: keep secrets.key too, from any node's credentials.",
                kept.len()
            ),
        };
        let mut value = serde_json::json!({
            "backup": location.to_string(),
            "number": number,
            "started_unix_ms": started_unix_ms,
            "took_ms": report.age_ms,
            "read": tally,
            "deleted": deleted,
        });
        if !*follows {
            value["kept"] = kept.into();
        }
        output::result(settings.json, &value, text)
    }
}

pub fn location(given: &std::path::Path) -> Result<Location, exit::Stop> {
    Location::of(given).map_err(|error| Exit::Usage.because(error))
}

fn copied(tally: Tally) -> String {
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    let sent = tally.bytes_sent.map(|it| format!(" ({:.1} MB sent in all)", megabytes(it)));
    let code = megabytes(tally.code_bytes_copied);
    format!("{}, and copied {code:.1} MB of code{}", counts(tally), sent.unwrap_or_default())
}

pub fn counts(Tally { shards, rows, components, .. }: Tally) -> String {
    format!("{shards} shards with {rows} rows and {components} components")
}
