//! The guests' share of a node's CPU. A node counts a guest's time together with its host's work
//! for it, so this samples where the processes are.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Blocks for `lasting`.
pub fn guests_share(pids: &[i32], lasting: Duration, scratch: &Path) -> Result<f64> {
    let file = scratch.join("perf.data").display().to_string();
    let pids = Vec::from_iter(pids.iter().map(i32::to_string)).join(",");
    let seconds = lasting.as_secs_f64().to_string();
    let event = ["--event=cpu-clock", "--freq=499", "--no-buildid", "--no-buildid-cache"];
    perf(&[&["record"], &event[..], &["-o", &file, "-p", &pids, "sleep", &seconds]].concat())?;
    let samples = perf(&["script", "-i", &file, "--fields=ip,dso"])?;
    let count = samples.lines().count();
    ensure!(count > 0, "it took no samples");
    Ok(samples.lines().filter(|it| is_in_guest(it)).count() as f64 / count as f64)
}

/// Guests' code is all that runs from memory with no file on disk. Where that memory is anonymous,
/// perf names the file in which a JIT compiler could describe it.
fn is_in_guest(sample: &str) -> bool {
    ["(/tmp/perf-", "(//anon", "(/memfd:"].iter().any(|it| sample.contains(it))
}

fn perf(arguments: &[&str]) -> Result<String> {
    let output = Command::new("perf").args(arguments).output().context("running perf")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
