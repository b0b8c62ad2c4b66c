//! The cluster under test: one that we start and remove, or one that a cluster file describes.
//!
//! Dropping a `Cluster` cleans up. Our own is killed. A borrowed one is left running on its own
//! configuration, with the pids in its file brought up to date.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tempfile::{NamedTempFile, TempDir};
use torpor_model::Span;
use torpor_model::cluster_file::FILE_NAME;
use torpor_tls::{Authority, is_loopback};

use crate::control::{PATIENCE, POLL_INTERVAL};
use crate::entries::{Entries, Entry};
use crate::node::{self, Node};
use crate::plan::Plan;
use crate::process::Process;
use crate::relay::Network;
use crate::trace::FaultAction;
use crate::{clock, disk};

/// Before an address in a cluster file, it asks for TLS.
const HTTPS: &str = "https://";

/// A cluster file, in which a node on another machine needs only its addresses.
#[derive(Deserialize)]
pub struct Description {
    pub token: String,
    pub nodes: Vec<DescribedNode>,
    #[serde(skip)]
    authority: Authority,
}

#[derive(Deserialize)]
pub struct DescribedNode {
    name: String,
    calls: String,
    control: String,
    /// Where `torpor-bench floor` listens beside it.
    floor: Option<String>,
    pid: Option<u32>,
    data: Option<PathBuf>,
    command: Option<Vec<String>>,
}

impl Description {
    pub fn read(file: &Path) -> Result<Description> {
        let description: Description = read_json(file)?;
        ensure!(!description.nodes.is_empty(), "the cluster file {file:?} has no nodes");
        Ok(Description { authority: Authority::beside(file), ..description })
    }

    /// Whether it says how to stop and start every node.
    pub fn is_local(&self) -> bool {
        self.nodes.iter().all(|node| node.local().is_some())
    }

    pub fn position(&self, name: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node.name == name)
    }

    /// Each node's forwarder, unless the file names none.
    pub fn floors(&self) -> Result<Option<Vec<SocketAddr>>> {
        let floor = |DescribedNode { name, floor, .. }: &DescribedNode| {
            resolve(floor.as_ref().with_context(|| format!("the node {name:?} has no \"floor\""))?)
        };
        let names_any = self.nodes.iter().any(|node| node.floor.is_some());
        names_any.then(|| self.nodes.iter().map(floor).collect()).transpose()
    }

    pub fn entries(&self) -> Result<Arc<Entries>> {
        let entry = |node: &DescribedNode| {
            let (calls, control) = (resolve(&node.calls)?, resolve(&node.control)?);
            let tls = |wanted: bool| wanted.then(|| self.authority.clone());
            let calls_tls = tls(node.calls.starts_with(HTTPS));
            // The token never leaves the machine in the clear.
            let control_tls = tls(node.control.starts_with(HTTPS) || !is_loopback(control.ip()));
            Ok(Entry { calls, control, calls_tls, control_tls, down: false.into() })
        };
        let nodes = self.nodes.iter().map(entry).collect::<Result<_>>()?;
        let by_name = self.nodes.iter().map(|node| node.name.clone()).zip(0..).collect();
        Ok(Arc::new(Entries { nodes, by_name }))
    }
}

impl DescribedNode {
    fn local(&self) -> Option<(u32, &Path, &[String])> {
        let command = self.command.as_deref().filter(|command| !command.is_empty())?;
        Some((self.pid.filter(|pid| *pid > 0)?, self.data.as_deref()?, command))
    }
}

fn resolve(address: &str) -> Result<SocketAddr> {
    let address = address.trim_start_matches(HTTPS);
    let found = address.to_socket_addrs().ok().and_then(|mut all| all.next());
    found.with_context(|| format!("the address {address:?} is no host and port"))
}

fn read_json<T: serde::de::DeserializeOwned>(file: &Path) -> Result<T> {
    let parse = |text: String| Ok(serde_json::from_str(text.trim_start_matches('\u{FEFF}'))?);
    let parsed: Result<T> = std::fs::read_to_string(file).map_err(Into::into).and_then(parse);
    parsed.with_context(|| format!("the cluster file {file:?}"))
}

#[derive(Default)]
pub struct Cluster {
    /// Empty if they are not ours to stop and start.
    pub nodes: Vec<Node>,
    pub file: PathBuf,
    /// `torpor up`, if the cluster is our own.
    up: Option<Process>,
    is_borrowed: bool,
    scratch: Option<TempDir>,
}

impl Cluster {
    /// Runs `torpor up` in `folder`, or in a temporary one, and waits until it serves.
    pub async fn start(up: Vec<String>, folder: Option<&Path>) -> Result<(Cluster, Description)> {
        if let Some(folder) = folder {
            std::fs::create_dir(folder).with_context(|| format!("making the new {folder:?}"))?;
            return Cluster::reopen(up, &folder.canonicalize()?).await;
        }
        let scratch = TempDir::with_prefix("torpor-bench-")?;
        let (mut cluster, description) = Cluster::reopen(up, scratch.path()).await?;
        cluster.scratch = Some(scratch);
        Ok((cluster, description))
    }

    /// The same in a folder that exists, and that may hold a cluster of ours which is not running.
    pub async fn reopen(mut up: Vec<String>, folder: &Path) -> Result<(Cluster, Description)> {
        let mut cluster = Cluster::default();
        let (data, log) = (folder.join("cluster"), folder.join("up.log"));
        up.extend(["--data".into(), data.display().to_string()]);
        cluster.file = data.join(FILE_NAME);
        let written = |file: &Path| file.metadata().and_then(|it| it.modified()).ok();
        let earlier = written(&cluster.file);
        let up = cluster.up.insert(Process::spawn(&up, &log)?);
        let give_up = clock::now() + PATIENCE;
        while written(&cluster.file).is_none_or(|time| Some(time) == earlier) {
            if up.has_exited() || clock::now() > give_up {
                bail!("`torpor up` started no cluster:\n{}", node::tail(&log));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let description = Description::read(&cluster.file)?;
        cluster.adopt(&description)?;
        Ok((cluster, description))
    }

    /// Takes charge of the running nodes of `file`.
    pub fn borrow(file: &Path, description: &Description) -> Result<Cluster> {
        let mut cluster = Cluster::default();
        cluster.file = file.canonicalize()?;
        let advice = || format!("{file:?} is out of date; correct its pids, or pass --no-restart");
        cluster.is_borrowed = true;
        cluster.adopt(description).with_context(advice)?;
        Ok(cluster)
    }

    fn adopt(&mut self, description: &Description) -> Result<()> {
        let adopt = |(index, node): (usize, &DescribedNode)| {
            let (pid, data, command) = node.local().context("a node has no pid or command")?;
            Ok(Node {
                process: Some(Process::adopt(pid, command)?),
                latest_pid: Arc::new(pid.into()),
                ..Node::new(index, node.name.clone(), data.into(), command.into())
            })
        };
        self.nodes = description.nodes.iter().enumerate().map(adopt).collect::<Result<_>>()?;
        Ok(())
    }

    /// Restarts every node with a cold page cache, and prepares what the plan's faults need.
    pub async fn restart_cold(&mut self, plan: &Plan, network: &Network) -> Result<()> {
        if plan.has_cut() {
            self.relay_links(network).await?;
        }
        self.nodes.iter_mut().try_for_each(Node::kill)?;
        for node in &mut self.nodes {
            if plan.has_fault(node.index, FaultAction::Stale) {
                let beside = node.data.parent().context("a data folder has no parent")?;
                let snapshot = node.snapshot.insert(TempDir::with_prefix_in("stale-", beside)?);
                disk::mirror(&node.data, snapshot.path())?;
            }
            disk::evict(&node.data).with_context(|| format!("evicting {:?}", node.data))?;
        }
        self.nodes.iter_mut().try_for_each(Node::start)
    }

    /// From its next start, each node drops unused code and deleted services after `retention`.
    pub fn collect_after(&self, retention: Span) -> Result<()> {
        for node in &self.nodes {
            let path = &node.command[node.config_argument()?];
            let mut config: toml::Table = std::fs::read_to_string(path)?.parse()?;
            let spans = ["keep_unused", "keep_deleted", "pause"].map(|key| (key, retention));
            config.insert("collection".into(), toml::Value::try_from(BTreeMap::from(spans))?);
            std::fs::write(path, config.to_string())?;
        }
        Ok(())
    }

    /// Gives each node a copy of its configuration in which every peer's address is a relay.
    pub async fn relay_links(&mut self, network: &Network) -> Result<()> {
        let names: Vec<_> = self.nodes.iter().map(|node| node.name.clone()).collect();
        for node in &mut self.nodes {
            let path = PathBuf::from(&node.command[node.config_argument()?]);
            let mut config: toml::Table = std::fs::read_to_string(&path)?.parse()?;
            let peers = config.get_mut("peers").and_then(toml::Value::as_table_mut);
            let peers = peers.with_context(|| format!("{path:?} has no [peers] to cut"))?;
            for (other, name) in names.iter().enumerate().filter(|it| it.0 != node.index) {
                let direct = peers.get(name).and_then(toml::Value::as_str);
                let direct = direct.with_context(|| format!("{path:?} has no peer {name:?}"))?;
                let relay = network.relay([node.index, other], direct.into()).await?;
                peers[name] = relay.to_string().into();
            }
            // Beside the original, so that relative paths in it mean the same.
            let copy = NamedTempFile::with_suffix_in(".toml", path.with_file_name(""))?;
            std::fs::write(&copy, config.to_string())?;
            node.relayed_config = Some(copy);
        }
        Ok(())
    }

    pub fn cpu(&self) -> Result<Option<Duration>> {
        let total = self.nodes.iter().map(Node::cpu).sum::<Result<_>>()?;
        Ok((!self.nodes.is_empty()).then_some(total))
    }

    fn remove(&mut self) -> Result<()> {
        let killed: Vec<_> = self.nodes.iter_mut().map(Node::kill).collect();
        self.up.take().map(Process::kill).transpose()?;
        killed.into_iter().collect()
    }

    fn hand_back(&mut self) -> Result<()> {
        let mut file: serde_json::Value = read_json(&self.file)?;
        for node in &mut self.nodes {
            if node.relayed_config.take().is_some() || !node.is_running() {
                node.kill()?;
                node.start()?;
            }
            node.process.iter().try_for_each(Process::thaw)?;
            file["nodes"][node.index]["pid"] = node.process.as_ref().map(|it| it.pid).into();
        }
        let new = NamedTempFile::new_in(self.file.with_file_name(""))?;
        serde_json::to_writer_pretty(&new, &file)?;
        new.persist(&self.file)?;
        Ok(())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let is_lent = self.is_borrowed && !self.nodes.is_empty();
        let cleaned = if is_lent { self.hand_back() } else { self.remove() };
        if let Err(error) = cleaned {
            eprintln!("error: cleaning up the cluster: {error:#}");
        }
    }
}
