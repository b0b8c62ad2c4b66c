//! One node on this machine, and the faults that are done to it.
//!
//! A kill or a freeze excuses calls, so its recorded interval covers all of it. A cut only ever
//! accuses, so its interval lies inside it. A freeze does both, and so has both.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tempfile::{NamedTempFile, TempDir};
use torpor_check::history::{Fault, FaultKind};
use torpor_model::{Instant, Size};

use crate::control::{Control, PATIENCE, POLL_INTERVAL};
use crate::entries::Entries;
use crate::process::Process;
use crate::relay::Network;
use crate::trace::FaultAction;
use crate::{clock, disk};

const LOG_LINES_SHOWN: usize = 12;
/// How long a load balancer takes to see that a node is no longer ready.
const HEALTH_CHECK_DELAY: Duration = Duration::from_secs(2);
/// A node may have much to compile before it is ready.
const ROLL_TIME_MAX: Duration = Duration::from_secs(3600);

/// Held by the node whose turn it is in a rolling restart.
static ROLLING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

pub struct Node {
    pub index: usize,
    pub name: String,
    pub data: PathBuf,
    pub command: Vec<String>,
    pub log: PathBuf,
    /// None while it is killed.
    pub process: Option<Process>,
    pub latest_pid: Arc<AtomicU32>,
    /// Replaces the command's configuration while links go through relays.
    pub relayed_config: Option<NamedTempFile>,
    /// The data at time 0.
    pub snapshot: Option<TempDir>,
    /// Those that go on have no end yet.
    pub faults: Vec<Fault>,
    /// What the processes that we killed had used.
    pub cpu_of_killed: Duration,
    /// Each time that it exited by itself.
    pub crashes: Vec<anyhow::Error>,
}

/// What a fault has to tell or ask.
pub struct Surroundings<'a> {
    pub entries: &'a Entries,
    pub control: &'a Control,
    pub network: &'a Network,
}

impl Node {
    /// It has yet to be started.
    pub fn new(index: usize, name: String, data: PathBuf, command: Vec<String>) -> Node {
        Node {
            index,
            name,
            log: data.with_added_extension("log"),
            data,
            command,
            process: None,
            latest_pid: Arc::default(),
            relayed_config: None,
            snapshot: None,
            faults: Vec::new(),
            cpu_of_killed: Duration::ZERO,
            crashes: Vec::new(),
        }
    }

    /// Where the command names the configuration file.
    pub fn config_argument(&self) -> Result<usize> {
        let flag = self.command.iter().position(|argument| argument == "--config");
        let path = flag.map(|at| at + 1).filter(|at| *at < self.command.len());
        path.with_context(|| format!("the command of {} has no --config", self.name))
    }

    fn config(&self) -> Result<(&Path, toml::Table)> {
        let file = Path::new(&self.command[self.config_argument()?]);
        Ok((file, std::fs::read_to_string(file)?.parse()?))
    }

    pub fn credentials(&self) -> Result<PathBuf> {
        let (file, config) = self.config()?;
        let folder = config.get("credentials").and_then(toml::Value::as_str);
        Ok(file.with_file_name(folder.with_context(|| format!("{file:?} names no credentials"))?))
    }

    /// From its next start on. None is the default.
    pub fn set_memory(&self, memory: Option<Size>) -> Result<()> {
        let (file, mut config) = self.config()?;
        config.remove("memory");
        config.extend(memory.map(|size| ("memory".into(), size.to_string().into())));
        Ok(std::fs::write(file, config.to_string())?)
    }

    /// From its next start on.
    pub fn set_cores(&self, cores: u32) -> Result<()> {
        let (file, mut config) = self.config()?;
        config.insert("cores".into(), cores.into());
        Ok(std::fs::write(file, config.to_string())?)
    }

    pub fn start(&mut self) -> Result<()> {
        let mut command = self.command.clone();
        if let Some(config) = &self.relayed_config {
            command[self.config_argument()?] = config.path().display().to_string();
        }
        let process = self.process.insert(Process::spawn(&command, &self.log)?);
        self.latest_pid.store(process.pid, Ordering::Relaxed);
        Ok(())
    }

    pub fn kill(&mut self) -> Result<()> {
        let Some(process) = self.process.take() else { return Ok(()) };
        if process.has_exited() {
            self.crashes.push(anyhow!("{} exited by itself:\n{}", self.name, tail(&self.log)));
        }
        let cpu = process.cpu();
        process.kill()?;
        self.cpu_of_killed += cpu?;
        Ok(())
    }

    pub fn cpu(&self) -> Result<Duration> {
        Ok(self.cpu_of_killed + self.process.as_ref().map_or(Ok(Duration::ZERO), Process::cpu)?)
    }

    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.has_exited())
    }

    /// Does each action at its time, and at `end` undoes whatever is left. Blocks its thread.
    pub async fn play(
        &mut self,
        actions: &[(Duration, FaultAction)],
        (start, end): (Instant, Instant),
        around: &Surroundings<'_>,
    ) -> Result<()> {
        for &(at, action) in actions {
            self.watch_start(start + at, around).await;
            clock::sleep_until(start + at).await;
            match action {
                FaultAction::Roll => self.roll(around).await?,
                action => self.apply(action, around)?,
            }
        }
        self.watch_start(end, around).await;
        clock::sleep_until(end).await;
        let revival = if self.is_running() { FaultAction::Thaw } else { FaultAction::Restart };
        self.apply(FaultAction::Heal, around)?;
        self.apply(revival, around)?;
        self.watch_start(clock::now() + PATIENCE, around).await;
        Ok(())
    }

    /// It is recorded as no fault, so it excuses no call.
    async fn roll(&mut self, around: &Surroundings<'_>) -> Result<()> {
        let (_turn, began) = (ROLLING.lock().await, clock::now());
        let pause = async || {
            ensure!(clock::now() - began < ROLL_TIME_MAX, "a node did not come back");
            tokio::time::sleep(POLL_INTERVAL).await;
            Ok(())
        };
        let Some(process) = self.process.take() else { return Ok(()) };
        process.terminate();
        tokio::time::sleep(HEALTH_CHECK_DELAY).await;
        around.entries.set_down(self.index, true);
        self.cpu_of_killed += process.cpu()?;
        while !process.has_exited() {
            pause().await?;
        }
        process.kill()?;
        let stopped = clock::now();
        self.start()?;
        while !around.control.is_ready(self.index).await {
            ensure!(self.is_running(), "{} did not start:\n{}", self.name, tail(&self.log));
            pause().await?;
        }
        around.entries.set_down(self.index, false);
        let (stop, start) = (stopped - began, clock::now() - stopped);
        eprintln!("{} stopped in {stop:.1?}, and was ready {start:.1?} later", self.name);
        Ok(())
    }

    /// Gives a restarted node calls again as soon as it listens.
    async fn watch_start(&mut self, until: Instant, around: &Surroundings<'_>) {
        let watch = async {
            while self.is_running() && self.open(FaultKind::Down).is_some() {
                if around.control.is_listening(self.index).await {
                    self.finish(FaultKind::Down);
                    return around.entries.set_down(self.index, false);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        // The next action does not wait for a slow start.
        let _ = tokio::time::timeout(until - clock::now(), watch).await;
    }

    fn apply(&mut self, action: FaultAction, around: &Surroundings) -> Result<()> {
        match action {
            FaultAction::Kill => {
                around.entries.set_down(self.index, true);
                self.begin(FaultKind::Down);
                self.begin_thaw();
                self.kill()?;
                self.finish(FaultKind::Frozen);
            }
            FaultAction::Restart | FaultAction::Wipe | FaultAction::Stale => {
                self.apply(FaultAction::Kill, around)?;
                match (action, &self.snapshot) {
                    (FaultAction::Wipe, _) => disk::empty(&self.data)?,
                    (FaultAction::Stale, Some(old)) => disk::mirror(old.path(), &self.data)?,
                    _ => {}
                }
                self.start()?;
            }
            FaultAction::Freeze if self.is_running() => {
                self.begin(FaultKind::Frozen);
                self.process.iter().try_for_each(Process::freeze)?;
                let freeze = self.open(FaultKind::Frozen).expect("it has begun");
                freeze.in_force.get_or_insert([clock::now(), Instant::NEVER]);
            }
            FaultAction::Thaw if self.open(FaultKind::Frozen).is_some() => {
                self.begin_thaw();
                self.process.iter().try_for_each(Process::thaw)?;
                self.finish(FaultKind::Frozen);
            }
            FaultAction::Cut if around.entries.nodes.len() > 1 => {
                around.network.set_cut(self.index, true);
                self.begin(FaultKind::Cut);
            }
            FaultAction::Heal => {
                self.finish(FaultKind::Cut);
                around.network.set_cut(self.index, false);
            }
            FaultAction::Freeze | FaultAction::Thaw | FaultAction::Cut | FaultAction::Roll => {}
        }
        Ok(())
    }

    fn open(&mut self, kind: FaultKind) -> Option<&mut Fault> {
        self.faults.iter_mut().find(|fault| fault.kind == kind && fault.end == Instant::NEVER)
    }

    fn begin(&mut self, kind: FaultKind) {
        if self.open(kind).is_none() {
            let node = self.index as u32;
            self.faults.push(Fault {
                node,
                kind,
                start: clock::now(),
                end: Instant::NEVER,
                in_force: None,
            });
        }
    }

    fn begin_thaw(&mut self) {
        if let Some(Fault { in_force: Some([_, until]), .. }) = self.open(FaultKind::Frozen) {
            *until = clock::now();
        }
    }

    fn finish(&mut self, kind: FaultKind) {
        if let Some(fault) = self.open(kind) {
            fault.end = clock::now();
        }
    }
}

/// The last lines of a log, indented.
pub fn tail(log: &Path) -> String {
    let bytes = std::fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
    let indent = |line: &&str| format!("    {}", line.replace(char::is_control, " "));
    last.iter().map(indent).collect::<Vec<_>>().join("\n")
}
