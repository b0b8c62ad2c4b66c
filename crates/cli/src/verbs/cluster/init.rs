//! `torpor cluster init`. Each node's folder holds all that it needs and no other node's secrets.
//! The whole output appears at once, or not at all.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use http::uri::Authority;
use torpor_model::Name;
use torpor_model::cluster_file::{ClusterFile, ClusterFileNode, FILE_NAME};
use torpor_server::{DEFAULT_DOMAIN, Founder, Founding, NodeConfig};

use crate::exit::{Exit, Stop};
use crate::local::Sizing;
use crate::output;
use crate::settings::Settings;

const CONFIG_FILE: &str = "node.toml";
/// The operator's token and the authority's key. The dot keeps it apart from every node's name.
const SECRETS_DIR: &str = "operator.secrets";

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME=HOST[:PORT][@ZONE] for each node, such as n1=10.0.0.1@east
    #[arg(required = true, value_name = "MEMBER")]
    members: Vec<Member>,
    /// The folder to create
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    out: PathBuf,
    /// A node takes calls on PORT, control requests on PORT+1 and its peers on PORT+2
    #[arg(long, default_value_t = 3000)]
    port: u16,
    /// The address that every node listens on
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::UNSPECIFIED.into())]
    listen: IpAddr,
    /// Services answer at <service>.<tenant>.DOMAIN
    #[arg(long, default_value = DEFAULT_DOMAIN, value_parser = parse_domain)]
    domain: String,
    #[command(flatten)]
    sizing: Sizing,
}

#[derive(Clone)]
struct Member {
    name: Name,
    host: String,
    port: Option<u16>,
    zone: Option<Name>,
}

impl FromStr for Member {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Member> {
        let (name, rest) = text.split_once('=').context("write it as NAME=HOST[:PORT][@ZONE]")?;
        let (address, zone) = rest.split_once('@').map_or((rest, None), |(it, z)| (it, Some(z)));
        let authority: Authority = address.parse().context("the host is not a name or an IP")?;
        let (host, port) = (authority.host().to_ascii_lowercase(), authority.port_u16());
        ensure!(!host.is_empty(), "the host is missing");
        ensure!(port.is_some() || host.len() == address.len(), "the port is not a number");
        Ok(Member { name: name.parse()?, host, port, zone: zone.map(str::parse).transpose()? })
    }
}

fn parse_domain(text: &str) -> anyhow::Result<String> {
    let labels: Result<Vec<Name>, _> =
        text.trim_end_matches('.').split('.').map(str::parse).collect();
    Ok(labels?.iter().map(Name::as_str).collect::<Vec<_>>().join("."))
}

pub fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (founding, nodes) = arguments.plan()?;
    let out = &arguments.out;
    if fs::read_dir(out).is_ok_and(|mut entries| entries.next().is_some()) {
        bail!("{} is not empty: give another folder with --out", out.display());
    }
    write(out, &founding, nodes).with_context(|| format!("cannot write {}", out.display()))?;

    let folders: Vec<_> = founding.members.iter().map(|it| out.join(it.name.as_str())).collect();
    let (file, out) = (out.join(FILE_NAME), out.display());
    let text = format!(
        "Founded a cluster in {out}, with one folder for each of its {} nodes.\n\
         Move each folder to its machine, and start it there:\n  \
           torpor node run --config {}/{CONFIG_FILE}\n\
         Never start a second copy of a folder. Keep {out}/{SECRETS_DIR} private. To operate it:\n  \
           export TORPOR_CLUSTER={}",
        folders.len(),
        founding.members[0].name,
        file.display(),
    );
    output::result(settings, &serde_json::json!({"cluster": file, "nodes": folders}), text)
}

impl Arguments {
    fn plan(&self) -> Result<(Founding, Vec<ClusterFileNode>), Stop> {
        let usage = |message: String| Err(Exit::Usage.because(message));
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        let (mut members, mut nodes) = (Vec::new(), Vec::new());
        for Member { name, host, port, zone } in &self.members {
            let calls @ 1..=65_533 = port.unwrap_or(self.port) else {
                return usage(format!("the port of {name} must be from 1 to 65533"));
            };
            let ports @ [calls, control, peer] = [calls, calls + 1, calls + 2];
            if !names.insert(name) {
                return usage(format!("two members are named {name}"));
            }
            if let Some(port) = ports.into_iter().find(|port| !addresses.insert((host, *port))) {
                return usage(format!("two members would use {host}:{port}; each needs 3 ports"));
            }
            if zone.is_some() != self.members[0].zone.is_some() {
                return usage("give every member a zone, or none".into());
            }
            let listen = |port| SocketAddr::new(self.listen, port).to_string();
            members.push(Founder {
                name: name.clone(),
                // Nodes of one machine fail together, as those of one zone do.
                zone: zone.as_ref().map_or_else(|| host.clone(), Name::to_string),
                peer: format!("{host}:{peer}"),
                peer_listen: listen(peer),
                calls_listen: listen(calls),
                control_listen: listen(control),
            });
            nodes.push(ClusterFileNode {
                name: name.to_string(),
                calls: format!("{host}:{calls}"),
                control: format!("{host}:{control}"),
                pid: 0,
                data: PathBuf::new(),
                command: Vec::new(),
            });
        }
        let Sizing { cores, cells } = self.sizing;
        Ok((Founding { members, domain: self.domain.clone(), cores, cells }, nodes))
    }
}

fn write(out: &Path, founding: &Founding, nodes: Vec<ClusterFileNode>) -> anyhow::Result<()> {
    let out = std::path::absolute(out)?;
    let parent = out.parent().context("it has no parent folder")?;
    fs::create_dir_all(parent)?;
    let staging = tempfile::tempdir_in(parent)?;
    let cluster = torpor_server::found(&staging.path().join(SECRETS_DIR), founding)?;
    for config in &cluster.configs {
        gather(config, staging.path())?;
    }
    let file = serde_json::to_vec_pretty(&ClusterFile { token: cluster.token, nodes })?;
    torpor_server::write_durably(&staging.path().join(FILE_NAME), &file)?;
    Ok(fs::rename(staging.path(), out)?)
}

/// Moves one node's files into a folder of its own under `out`.
fn gather(config_path: &Path, out: &Path) -> anyhow::Result<()> {
    let mut config = NodeConfig::load(config_path)?;
    let folder = out.join(config.name.as_str());
    fs::create_dir(&folder)?;
    let NodeConfig { data, credentials, witness, .. } = &mut config;
    for (path, name) in [(data, "data"), (credentials, "credentials"), (witness, "witness")] {
        let founded = std::mem::replace(path, folder.join(name));
        fs::rename(founded, path)?;
    }
    config.save(&folder.join(CONFIG_FILE))?;
    Ok(fs::remove_file(config_path)?)
}
