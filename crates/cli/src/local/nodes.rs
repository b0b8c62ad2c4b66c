//! The processes of a local cluster. None outlives `torpor up`, even if that is killed.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{self, Pid, Signal};
use tokio::task::JoinSet;
use torpor_model::cluster_file::ClusterFileNode;

use super::{Folder, FolderNode};

/// The process ID of the `torpor up` that a node must not outlive. A node that is started again by
/// its command has none.
const SUPERVISOR_VARIABLE: &str = "TORPOR_SUPERVISOR_PID";
/// How long a node may take to stop before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_BYTES: u64 = 16 << 10;
const LOG_TAIL_LINES: usize = 15;

pub struct Nodes {
    nodes: Vec<Node>,
    /// Only these may get signals: the ID of a process that was reaped can be somebody else's.
    running: BTreeSet<usize>,
    ends: JoinSet<(usize, io::Result<ExitStatus>)>,
}

#[derive(Clone)]
struct Node {
    entry: ClusterFileNode,
    log: PathBuf,
    /// Where this run's part of the log starts.
    log_start: u64,
}

/// Its alternate form adds the end of the node's log.
pub struct Death {
    node: Node,
    status: io::Result<ExitStatus>,
}

/// Called by a node as it starts.
pub fn die_with_supervisor() -> anyhow::Result<()> {
    let Ok(supervisor) = std::env::var(SUPERVISOR_VARIABLE) else { return Ok(()) };
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // It may have died before the line above.
    ensure!(std::os::unix::process::parent_id().to_string() == supervisor, "`torpor up` is gone");
    Ok(())
}

impl Nodes {
    pub fn start(folder: &Folder) -> anyhow::Result<Nodes> {
        let mut nodes = Nodes { nodes: Vec::new(), running: BTreeSet::new(), ends: JoinSet::new() };
        for node in &folder.nodes {
            nodes.spawn(node).with_context(|| format!("cannot start {}", node.config.name))?;
        }
        Ok(nodes)
    }

    fn spawn(&mut self, FolderNode { path, config }: &FolderNode) -> anyhow::Result<()> {
        let program = std::env::current_exe()?;
        let command =
            [program.to_str(), Some("node"), Some("run"), Some("--config"), path.to_str()];
        let command: Option<Vec<_>> = command.into_iter().map(|it| it.map(String::from)).collect();
        let command = command.context("its paths are not UTF-8")?;
        let log = path.with_extension("log");
        let output = File::options().create(true).append(true).open(&log)?;
        let log_start = output.metadata()?.len();
        let mut child = tokio::process::Command::new(&program)
            .args(&command[1..])
            .env(SUPERVISOR_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()?;
        let entry = ClusterFileNode {
            name: config.name.to_string(),
            calls: config.calls_listen.clone(),
            control: config.control_listen.clone(),
            pid: child.id().expect("it has not been waited for"),
            data: config.data.clone(),
            command,
        };
        let index = self.nodes.len();
        self.nodes.push(Node { entry, log, log_start });
        self.running.insert(index);
        self.ends.spawn(async move { (index, child.wait().await) });
        Ok(())
    }

    pub fn entries(&self) -> Vec<ClusterFileNode> {
        self.nodes.iter().map(|node| node.entry.clone()).collect()
    }

    /// Waits for ever once all are dead.
    pub async fn next_death(&mut self) -> Death {
        let Some(end) = self.ends.join_next().await else { return std::future::pending().await };
        let (index, status) = end.expect("waiting does not panic");
        self.running.remove(&index);
        Death { node: self.nodes[index].clone(), status }
    }

    pub async fn stop(mut self) {
        // Two signals stop a node at once, and a frozen one takes them only after a SIGCONT.
        for signals in [&[Signal::TERM, Signal::INT, Signal::CONT][..], &[Signal::KILL]] {
            for node in self.running.iter().map(|index| &self.nodes[*index]) {
                let pid = Pid::from_raw(node.entry.pid as i32).expect("a child's ID is positive");
                for signal in signals {
                    // It fails only if the node has just ended by itself.
                    let _ = process::kill_process(pid, *signal);
                }
            }
            let all_ended = async {
                while !self.running.is_empty() {
                    self.next_death().await;
                }
            };
            let _ = tokio::time::timeout(STOP_TIMEOUT, all_ended).await;
        }
    }
}

impl Node {
    fn log_tail(&self) -> io::Result<String> {
        let mut log = File::open(&self.log)?;
        let start = log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES).max(self.log_start);
        log.seek(SeekFrom::Start(start))?;
        let mut bytes = Vec::new();
        log.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let skipped = text.lines().count().saturating_sub(LOG_TAIL_LINES);
        Ok(text.lines().skip(skipped).map(|line| format!("\n    {line}")).collect())
    }
}

impl fmt::Display for Death {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (entry, log) = (&self.node.entry, self.node.log.display());
        let status = self.status.as_ref().map_or_else(ToString::to_string, ToString::to_string);
        write!(f, "{} ended ({status}). ", entry.name)?;
        if f.alternate() {
            let tail = self.node.log_tail().unwrap_or_else(|error| format!(" {error}"));
            return write!(f, "The end of {log}:{tail}");
        }
        let command = shlex::try_join(entry.command.iter().map(String::as_str));
        write!(f, "Its log is {log}. To start it again:\n  {}", command.unwrap_or_default())
    }
}
