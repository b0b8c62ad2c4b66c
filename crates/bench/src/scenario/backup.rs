//! Continuous backups to a bucket: how old the newest gets, what they cost callers, and how fast nodes restore themselves.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use serde::Deserialize;
use tokio::process::Command;

use super::stage::{Shape, Stage};
use super::traffic::{Fleet, Phase, Stream};
use super::{Setting, Summary};
use crate::control::POLL_INTERVAL;
use crate::trace::Kind;
use crate::{clock, disk, replay};

/// These three are for the scenarios' full size, which is a quarter of this one's target.
const TENANTS: u32 = 1000;
const CALLS_PER_S: u32 = 1250;
const PHASE_S: u32 = 12;
const PHASE_S_MIN: u32 = 5;
const ROUNDS: usize = 3;
const AGE_MAX: Duration = Duration::from_secs(60);
const P99_GROWTH_MAX: f64 = 1.2;
const RESTORED_NODES: usize = 12;
const DISK_SHARE_MIN: f64 = 0.7;

/// What `cluster backup --json` prints.
#[derive(Deserialize)]
struct Made {
    started_unix_ms: u64,
    took_ms: u64,
    read: Read,
}

#[derive(Deserialize)]
struct Read {
    rows: u64,
    bytes_sent: u64,
}

struct Commands<'a> {
    torpor: String,
    bucket: String,
    cluster: &'a Path,
}

impl Commands<'_> {
    fn of(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.torpor);
        command.args(arguments).arg("--json").env("TORPOR_CLUSTER", self.cluster);
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    async fn run(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let output = self.of(arguments).output().await?;
        ensure!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(output.stdout)
    }
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

pub async fn play(setting: &Setting<'_>, summary: &mut Summary) -> Result<()> {
    let options = setting.options;
    let mut stage = Stage::open(setting, "backup", Shape::default()).await?;
    let cluster = stage.cluster.file.clone();
    let bucket = options.bucket.as_ref().context("`backup` needs --bucket")?;
    let bucket = format!("{}/{:x}", bucket.trim_end_matches('/'), clock::run_id());
    let torpor = replay::up_command(options.torpor.as_deref(), 1)?.swap_remove(0);
    let commands = Commands { torpor, bucket, cluster: &cluster };
    // Before the long set-up, so that a wrong variable shows at once.
    commands.run(&["cluster", "restore", &commands.bucket, "--list"]).await?;
    let fleet = Fleet::new("saved", Kind::Echo, options.services, setting.scaled(TENANTS));
    stage.deploy(&[&fleet]).await?;

    let Made { took_ms, read, .. } =
        serde_json::from_slice(&commands.run(&["cluster", "backup", &commands.bucket]).await?)?;
    let (rows, sent) = (read.rows, megabytes(read.bytes_sent));
    summary.note(format_args!("       the first backup: {rows} rows, {sent:.0} MB, {took_ms} ms"));
    follow(setting, (&mut stage, &fleet), &commands, summary).await?;
    drop(stage);
    restore(setting, &commands, summary).await
}

async fn follow(
    setting: &Setting<'_>,
    (stage, fleet): (&mut Stage<'_>, &Fleet),
    commands: &Commands<'_>,
    summary: &mut Summary,
) -> Result<()> {
    let (rate, during) =
        (setting.scaled(CALLS_PER_S), 0.0..f64::from(setting.scaled(PHASE_S).max(PHASE_S_MIN)));
    let stream =
        |rate, keyed| Stream { keyed, skewed: true, ..Stream::new(fleet, rate, during.clone()) };
    let phase = Phase {
        streams: vec![stream(rate - rate / 10, false), stream(rate / 10, true)],
        ..Phase::default()
    };
    stage.play("warming up", &phase, summary).await?;
    let (mut ratios, mut oldest) = (Vec::new(), Duration::ZERO);
    for _ in 0..ROUNDS {
        let alone = stage.play("alone", &phase, summary).await?;
        let printed = tempfile::NamedTempFile::new()?;
        let mut command =
            commands.of(&["cluster", "backup", &commands.bucket, "--follow", "--keep", "2"]);
        // In production it has a machine of its own. A child inherits the cores of the thread that starts it.
        let all = sched_getaffinity(None)?;
        sched_setaffinity(None, &stage.sender_cores)?;
        let mut follower = command.stdout(printed.reopen()?).spawn()?;
        sched_setaffinity(None, &all)?;
        let beside = stage.play("beside backups", &phase, summary).await?;
        let made = loop {
            let printed = fs::read(printed.path())?;
            let made = serde_json::Deserializer::from_slice(&printed).into_iter::<Made>();
            let made: Vec<_> = made.map_while(Result::ok).collect();
            if made.len() >= 2 {
                break made;
            }
            ensure!(follower.try_wait()?.is_none(), "`cluster backup --follow` has ended");
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        follower.kill().await?;
        let ages =
            made.windows(2).map(|it| it[1].started_unix_ms + it[1].took_ms - it[0].started_unix_ms);
        oldest = oldest.max(Duration::from_millis(ages.max().expect("there are two")));
        let each = made
            .iter()
            .map(|it| format!("{} ms and {:.1} MB", it.took_ms, megabytes(it.read.bytes_sent)));
        let (alone, beside) = (alone.tally(|_| true), beside.tally(|_| true));
        summary.note(format_args!(
            "       {rate}/s alone: {alone}; beside backups: {beside}; those took {}",
            Vec::from_iter(each).join(", ")
        ));
        ratios.push(beside.p99() / alone.p99());
    }
    summary
        .target(oldest < AGE_MAX, format_args!("the newest backup was at most {oldest:.1?} old"));
    ratios.sort_by(f64::total_cmp);
    summary.target(
        ratios[ROUNDS / 2] < P99_GROWTH_MAX,
        format_args!("beside backups, p99 is {ratios:.2?} times as high"),
    );
    Ok(())
}

async fn restore(
    setting: &Setting<'_>,
    commands: &Commands<'_>,
    summary: &mut Summary,
) -> Result<()> {
    let scratch = tempfile::tempdir_in(setting.folder)?;
    let out = scratch.path().join("cluster").display().to_string();
    let key = commands.cluster.with_file_name("ca.key").display().to_string();
    // They are never started.
    let members = Vec::from_iter(
        (0..RESTORED_NODES).map(|it| format!("m{it}=127.0.0.1:{}", 20_000 + 3 * it)),
    );
    let mut found = vec!["cluster", "restore", &commands.bucket, "--key", &key, "--out", &out];
    found.extend(members.iter().map(String::as_str));
    let began = Instant::now();
    commands.run(&found).await?;
    let founding = began.elapsed();
    let (began, configs) =
        (Instant::now(), (0..RESTORED_NODES).map(|it| format!("{out}/m{it}/node.toml")));
    try_join_all(configs.map(async |it| commands.run(&["node", "restore", "--config", &it]).await))
        .await?;
    let (filling, bytes) = (began.elapsed(), disk::used_bytes(scratch.path()));
    fs::remove_dir_all(&out)?;
    let plain = tokio::task::spawn_blocking(move || write_plainly(scratch.path(), bytes)).await??;
    let (share, written) = (plain.as_secs_f64() / filling.as_secs_f64(), megabytes(bytes));
    let text = format_args!(
        "{RESTORED_NODES} nodes restored {written:.0} MB in {filling:.1?}, after a founding of {founding:.1?}: \
         {:.0}% of the disk's speed, which wrote as much in {plain:.1?}",
        100.0 * share
    );
    summary.target(share >= DISK_SHARE_MIN, text);
    Ok(())
}

/// How long it takes as many threads as there are nodes to write and sync so many bytes.
fn write_plainly(folder: &Path, bytes: u64) -> Result<Duration> {
    let mut block = vec![0; 1 << 20];
    SmallRng::seed_from_u64(bytes).fill_bytes(&mut block);
    let write = |node: usize| {
        let mut file = File::create(folder.join(node.to_string()))?;
        (0..(bytes / RESTORED_NODES as u64).div_ceil(1 << 20))
            .try_for_each(|_| file.write_all(&block))?;
        file.sync_all()
    };
    let began = Instant::now();
    std::thread::scope(|scope| {
        let writers =
            Vec::from_iter((0..RESTORED_NODES).map(|node| scope.spawn(move || write(node))));
        writers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })?;
    Ok(began.elapsed())
}
