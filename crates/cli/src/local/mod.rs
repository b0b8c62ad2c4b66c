//! A local cluster's folder. One `torpor up` holds it at a time, and nothing in it is changed
//! before the arguments and the ports have been checked.

pub mod nodes;
mod ports;
pub mod readiness;

use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use torpor_model::ServiceId;
use torpor_model::cluster_file::{ClusterFile, FILE_NAME};
use torpor_model::tenant::Owner;
use torpor_server::backup::Restoring;
use torpor_server::{CONFIG_FILE, Cluster, DEFAULT_DOMAIN, Founder, Founding, IpNet, NodeConfig};

use self::ports::Claim;
use crate::exit::Exit;

/// A cluster file for the time until the cluster is ready, which may take an operator's command.
pub const STARTING_FILE_NAME: &str = "starting.json";

const DEFAULT_NODES: u16 = 3;
const DEFAULT_PORT: u16 = 3000;
/// Every pair of nodes keeps connections, and all of them end on this machine.
const NODES_MAX: i64 = 100;

#[derive(clap::Args)]
pub struct Shape {
    /// How many nodes to found [default: 3]
    #[arg(long, value_name = "N", value_parser = Shape::nodes_parser())]
    nodes: Option<u16>,
    /// The first node's port for calls; control and other nodes follow. 0 picks free ports
    /// [default: 3000]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    walls: Walls,
    #[command(flatten)]
    sizing: Sizing,
    /// With the domain of its services.
    #[arg(skip)]
    backup: Option<(Arc<Restoring>, String)>,
}

impl Shape {
    pub fn nodes_parser() -> clap::builder::RangedI64ValueParser<u16> {
        clap::value_parser!(u16).range(1..=NODES_MAX)
    }

    pub fn restored(
        nodes: Option<u16>,
        port: u16,
        sizing: Sizing,
        backup: (Arc<Restoring>, String),
    ) -> Shape {
        Shape { nodes, port: Some(port), walls: Walls::default(), sizing, backup: Some(backup) }
    }

    pub fn single(port: u16, walls: Walls) -> Shape {
        let sizing = Sizing { cores: None, cells: None };
        Shape { nodes: Some(1), port: Some(port), walls, sizing, backup: None }
    }
}

#[derive(Default, clap::Args)]
pub struct Walls {
    /// Let guests reach this network, such as 127.0.0.1/32, where their manifests grant it. With
    /// TENANT=, only that tenant's. May be repeated, and replaces what the cluster had
    #[arg(long, value_name = "[TENANT=]CIDR", value_parser = opening)]
    allow_network: Vec<(Option<Owner>, IpNet)>,
    /// Run guests even if the kernel has no Landlock. The cluster keeps this
    #[arg(long)]
    unconfined: bool,
}

fn opening(text: &str) -> anyhow::Result<(Option<Owner>, IpNet)> {
    Ok(match text.split_once('=') {
        Some((tenant, network)) => (Some(tenant.to_owned().try_into()?), network.parse()?),
        None => (None, text.parse()?),
    })
}

impl Walls {
    /// `ports` are those of all nodes' listeners, which differ as they share one machine.
    fn apply(&self, config: &mut NodeConfig, ports: &BTreeSet<u16>) {
        config.unconfined |= self.unconfined;
        let outbound = &mut config.outbound;
        if !self.allow_network.is_empty() {
            (outbound.allowed_networks, outbound.tenant_networks) = Default::default();
        }
        for (tenant, network) in self.allow_network.clone() {
            match tenant {
                Some(tenant) => outbound.tenant_networks.entry(tenant).or_default().push(network),
                None => outbound.allowed_networks.push(network),
            }
        }
        outbound.closed_ports = outbound.opens_networks().then(|| ports.clone());
    }
}

#[derive(Clone, Copy, clap::Args)]
pub struct Sizing {
    /// Cores per node [default: its share of its machine]
    #[arg(long, value_name = "C", value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: Option<u16>,
    /// Cells per node, which is how many calls it runs at once [default: from its cores]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    pub cells: Option<u32>,
}

pub struct Folder {
    /// Absolute, so that the nodes' commands work from anywhere.
    pub dir: PathBuf,
    pub token: String,
    pub nodes: Vec<FolderNode>,
    _lock: File,
    _ports: Claim,
}

pub struct FolderNode {
    pub path: PathBuf,
    pub config: NodeConfig,
}

impl Folder {
    /// Reopens the cluster in `dir`, or founds one there.
    pub fn open(dir: &Path, shape: &Shape) -> anyhow::Result<Folder> {
        let dir = std::path::absolute(dir)?;
        let existed = dir.exists();
        let lock = lock(&dir)?;
        let (cluster, ports) = match torpor_server::reopen(&dir)? {
            Some(_) if shape.backup.is_some() => {
                bail!("{} holds a cluster already: give a new folder with --data", dir.display())
            }
            Some(cluster) => reopen(&dir, cluster, shape)?,
            None => found(&dir, shape).inspect_err(|_| {
                // Best effort, and it removes only an empty folder.
                let _ = existed || fs::remove_dir(&dir).is_ok();
            })?,
        };
        // All nodes start together, as after a reboot. So a folder may be put back as a whole.
        torpor_server::shelve_usage(&dir);
        torpor_server::unshelve_usage(&dir);
        let mut nodes = load(&dir, &cluster)?;
        let listening = nodes.iter().flat_map(|it| it.config.ports()).collect();
        for FolderNode { path, config } in &mut nodes {
            let before = config.clone();
            shape.walls.apply(config, &listening);
            if *config != before {
                config.save(path)?;
            }
        }
        Ok(Folder { dir, token: cluster.token, nodes, _lock: lock, _ports: ports })
    }

    /// Writes the cluster file, which tells other commands that the cluster is ready.
    pub fn announce(&self, file: &ClusterFile) -> anyhow::Result<PathBuf> {
        let path = self.write(FILE_NAME, file)?;
        self.end_start();
        Ok(path)
    }

    pub fn announce_start(&self, file: &ClusterFile) -> anyhow::Result<()> {
        self.write(STARTING_FILE_NAME, file).map(drop)
    }

    pub fn end_start(&self) {
        let _outranked_if_it_stays = fs::remove_file(self.dir.join(STARTING_FILE_NAME));
    }

    fn write(&self, name: &str, file: &ClusterFile) -> anyhow::Result<PathBuf> {
        let path = self.dir.join(name);
        torpor_server::write_durably(&path, &serde_json::to_vec_pretty(file)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    pub fn host_of(&self, id: &ServiceId) -> String {
        format!("{}.{}.{}", id.service, id.tenant, self.nodes[0].config.domain)
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a cluster of {} in {}", self.nodes.len(), self.dir.display())
    }
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    let context = || format!("cannot use {} as the cluster's folder", dir.display());
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).with_context(context)?;
    let lock = File::open(dir).with_context(context)?;
    match torpor_server::patiently(|| Ok(lock.try_lock()?)) {
        Ok(()) => Ok(lock),
        Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => {
            bail!(
                "{} is in use by another `torpor up` or `dev`: stop it, or give --data",
                dir.display()
            )
        }
        Err(error) => Err(error).with_context(context),
    }
}

/// The founders whose files are left, and then the members that have joined in folders inside `dir`.
fn load(dir: &Path, cluster: &Cluster) -> anyhow::Result<Vec<FolderNode>> {
    let joined = fs::read_dir(dir)?.map(|entry| Ok(entry?.path().join(CONFIG_FILE)));
    let joined = joined.collect::<anyhow::Result<BTreeSet<_>>>()?;
    let paths = cluster.configs.iter().cloned().chain(joined).filter(|path| path.is_file());
    let load = |path: PathBuf| Ok(FolderNode { config: NodeConfig::load(&path)?, path });
    let nodes = paths.map(load).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!nodes.is_empty(), "{} has no node's file left", dir.display());
    Ok(nodes)
}

fn found(dir: &Path, shape: &Shape) -> anyhow::Result<(Cluster, Claim)> {
    // These come with a fresh file system, an interrupted founding, or this command's own output.
    // An interrupted restore must not turn into an empty cluster.
    let harmless = |name: &str| match name {
        "lost+found" | ".founding" => true,
        ".restoring" => shape.backup.is_some(),
        name => name.ends_with(".log"),
    };
    let mut names = fs::read_dir(dir)?.flatten().map(|entry| entry.file_name());
    if let Some(name) = names.find(|name| !harmless(&name.to_string_lossy())) {
        let dir = dir.display();
        bail!("{dir} holds {name:?} but no cluster: give an empty or new folder with --data");
    }
    let count = shape.nodes.unwrap_or(DEFAULT_NODES);
    let (first, claim) = match shape.port.unwrap_or(DEFAULT_PORT) {
        0 => Claim::any(3 * count)?,
        first => (first, Claim::range(first, 3 * count).context("choose others with --port")?),
    };
    let address = |offset: u16| ports::address(first + offset);
    let founder = |index: u16| Founder {
        name: format!("n{}", index + 1).parse().expect("it is a letter and digits"),
        zone: "local".into(),
        peer: address(2 * count + index),
        peer_listen: address(2 * count + index),
        calls_listen: address(2 * index),
        control_listen: address(2 * index + 1),
        trusted_proxies: Vec::new(),
    };
    let (backup, domain) = shape.backup.clone().unzip();
    let founding = Founding {
        members: (0..count).map(founder).collect(),
        domain: domain.unwrap_or(DEFAULT_DOMAIN.into()),
        backup,
        cores: shape.sizing.cores.or(Some((torpor_server::machine_cores() / count).max(1))),
        cells: shape.sizing.cells,
    };
    Ok((torpor_server::found(dir, &founding)?, claim))
}

fn reopen(dir: &Path, cluster: Cluster, shape: &Shape) -> anyhow::Result<(Cluster, Claim)> {
    let (nodes, founders) = (load(dir, &cluster)?, cluster.configs.len());
    let conflict = |what: String| {
        let advice = "reopen it with a plain `torpor up`, or give another folder with --data";
        Exit::Usage.because(format_args!("the cluster in {} {what}: {advice}", dir.display()))
    };
    if let Some(asked) = shape.nodes.filter(|asked| usize::from(*asked) != founders) {
        bail!(conflict(format!("was founded with --nodes {founders}, not {asked}")));
    }
    let first = &nodes[0].config.calls_listen;
    if let Some(asked) = shape.port.filter(|port| *port != 0 && *first != ports::address(*port)) {
        bail!(conflict(format!("takes calls on {first}, not on port {asked}")));
    }
    let listeners = nodes.iter().flat_map(|FolderNode { config, .. }| {
        [&config.calls_listen, &config.control_listen, &config.peer_listen]
    });
    let claim = Claim::again(listeners.cloned())
        .context("a cluster keeps its ports; is one of its nodes still running?")?;

    let Sizing { cores, cells } = shape.sizing;
    for FolderNode { path, mut config } in nodes {
        let sizing = (cores.or(config.cores), cells.or(config.cells));
        if sizing != (config.cores, config.cells) {
            (config.cores, config.cells) = sizing;
            config.save(&path)?;
        }
    }
    // The file says that the cluster is ready, and names processes that are gone.
    match fs::remove_file(dir.join(FILE_NAME)) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok((cluster, claim)),
    }
}
