//! Grows and shrinks a local cluster while a trace plays, with the commands that an operator uses.
//!
//! Each new node gets a loopback address of its own, and so counts as a machine. The founders stay,
//! and remain the only entries.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use torpor_model::api::{ClusterStatus, Membership};

use crate::clock;
use crate::control::PATIENCE;
use crate::process::Process;

const LOOK_AFTER: Duration = Duration::from_millis(250);
/// The root plans a few moves at a time, so a cluster is at rest only if it stays without any.
const REST: Duration = Duration::from_secs(3);
const ZONES: usize = 3;

pub struct Resizer {
    torpor: PathBuf,
    cluster_file: PathBuf,
    /// The first of the three that the first founder has claimed.
    port: u16,
    flags: Vec<String>,
    founders: usize,
    invited: usize,
    joined: Vec<(String, Process)>,
}

impl Resizer {
    /// `flags` size each new node.
    pub fn new(
        torpor: &str,
        cluster_file: &Path,
        port: u16,
        flags: &[String],
        founders: usize,
    ) -> Resizer {
        let (torpor, cluster_file, flags) = (torpor.into(), cluster_file.into(), flags.into());
        Resizer { torpor, cluster_file, port, flags, founders, invited: 0, joined: Vec::new() }
    }

    /// Goes through `sizes`. It fails if the trace is `over` first, as the rest would see no load.
    pub fn play(&mut self, sizes: &[usize], over: &AtomicBool) -> Result<()> {
        for &size in sizes {
            let (began, before) = (clock::now(), self.size());
            (before..size).try_for_each(|_| self.join())?;
            let leaving = self.joined.len().min(size - self.founders);
            for (name, _) in &self.joined[leaving..] {
                self.run(&["node", "remove", name, "--no-wait"])?;
            }
            let status = self.wait_for_rest(size, over);
            let status = status.with_context(|| format!("going from {before} nodes to {size}"))?;
            self.joined.drain(leaving..).try_for_each(|(_, process)| process.kill())?;
            let groups = || status.members.iter().map(|member| member.groups);
            eprintln!(
                "from {before} nodes to {size} in {:.1?}: {} shards, and {} to {} groups on a node",
                clock::now() - began - REST,
                status.groups.len() - 1,
                groups().min().unwrap_or(0),
                groups().max().unwrap_or(0),
            );
        }
        Ok(())
    }

    fn size(&self) -> usize {
        self.founders + self.joined.len()
    }

    fn join(&mut self) -> Result<()> {
        self.invited += 1;
        let (number, name) = (self.invited, format!("j{}", self.invited));
        let host = format!("127.1.{}.{}", number / 250, number % 250 + 1);
        let member = format!("{name}={host}:{}@z{}", self.port, number % ZONES);
        let flags = self.flags.iter().map(String::as_str);
        let invite: Vec<_> =
            ["node", "invite", &member, "--listen", &host].into_iter().chain(flags).collect();
        let folder = self.cluster_file.parent().context("it is a file")?.with_file_name(&name);
        let [token, log] = ["token", "log"].map(|it| folder.with_extension(it));
        std::fs::write(&token, self.run(&invite)?)?;
        self.run(&["node", "join", &token.to_string_lossy(), "--out", &folder.to_string_lossy()])?;
        let [torpor, config] =
            [&self.torpor, &folder.join("node.toml")].map(|it| it.display().to_string());
        let command = [&torpor, "node", "run", "--config", &config].map(String::from);
        self.joined.push((name, Process::spawn(&command, &log)?));
        Ok(())
    }

    fn wait_for_rest(&self, size: usize, over: &AtomicBool) -> Result<ClusterStatus> {
        let (mut changed_at, mut epoch) = (clock::now(), 0);
        loop {
            let status: ClusterStatus =
                serde_json::from_slice(&self.run(&["cluster", "status", "--json"])?)?;
            if std::mem::replace(&mut epoch, status.map_epoch) != epoch {
                changed_at = clock::now();
            }
            let (members, moves, still) =
                (&status.members, status.moves, clock::now() - changed_at);
            let active = members.iter().filter(|it| it.membership == Membership::Active).count();
            if (members.len(), active, moves) == (size, size, 0) && still >= REST {
                return Ok(status);
            }
            let state = format!(
                "{active} of {} members are active, and {moves} groups move",
                members.len()
            );
            ensure!(still < PATIENCE, "nothing changes any more: {state}");
            ensure!(!over.load(Ordering::Relaxed), "the trace ended first: {state}");
            let ended = self.joined.iter().find(|(_, process)| process.has_exited());
            ensure!(ended.is_none(), "{} has ended", ended.map_or("", |(name, _)| name));
            std::thread::sleep(LOOK_AFTER);
        }
    }

    fn run(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let mut command = Command::new(&self.torpor);
        command.args(arguments).arg("--cluster").arg(&self.cluster_file).env_remove("TORPOR_TOKEN");
        let output =
            command.env("TORPOR_SERVER", format!("127.0.0.1:{}", self.port + 1)).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`torpor {}` failed: {complaint}", arguments.join(" "));
        Ok(output.stdout)
    }
}

impl Drop for Resizer {
    fn drop(&mut self) {
        self.joined.drain(..).for_each(|(_, process)| _ = process.kill());
    }
}
