//! `torpor cluster init`. Each node's folder holds all that it needs and no other node's secrets.
//! The whole output appears at once, or not at all.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use torpor_model::Name;
use torpor_model::cluster_file::{AUTHORITY_FILE_NAME, ClusterFile, ClusterFileNode, FILE_NAME};
use torpor_server::backup::Restoring;
use torpor_server::{CONFIG_FILE, DEFAULT_DOMAIN, Founding, NodeConfig, Staging};

use super::{Listening, Member, SECRETS_DIR};
use crate::exit::{self, Exit, Stop};
use crate::local::Sizing;
use crate::output;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    /// NAME=HOST[:PORT][@ZONE] for each node, such as n1=10.0.0.1@east
    #[arg(required = true, value_name = "MEMBER")]
    pub members: Vec<Member>,
    /// The folder to create, or an empty one to fill
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    pub out: PathBuf,
    #[command(flatten)]
    pub listening: Listening,
    /// Services answer at <service>.<tenant>.DOMAIN
    #[arg(long, default_value = DEFAULT_DOMAIN, value_parser = parse_domain)]
    pub domain: String,
    #[command(flatten)]
    pub sizing: Sizing,
}

pub fn parse_domain(text: &str) -> anyhow::Result<String> {
    let labels: Result<Vec<Name>, _> =
        text.trim_end_matches('.').split('.').map(str::parse).collect();
    Ok(labels?.iter().map(Name::as_str).collect::<Vec<_>>().join("."))
}

pub fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let (value, text) = found(arguments, None)?;
    output::result(settings.json, &value, text)
}

/// Returns the result, as JSON and as text.
pub fn found(
    arguments: Arguments,
    backup: Option<Arc<Restoring>>,
) -> anyhow::Result<(serde_json::Value, String)> {
    let (founding, nodes) = arguments.plan()?;
    let is_on_nodes = backup.as_ref().is_some_and(|it| it.is_on_nodes);
    let founding = Founding { backup, ..founding };
    let out = &arguments.out;
    write(out, &founding, nodes).with_context(|| format!("cannot write {}", out.display()))?;
    exit::took_effect(format_args!("The cluster is founded, in {}.", out.display()));

    let folders: Vec<_> = founding.members.iter().map(|it| out.join(it.name.as_str())).collect();
    let (file, out) = (out.join(FILE_NAME), out.display());
    let config = format!("--config {}/{CONFIG_FILE}", founding.members[0].name);
    let start = match is_on_nodes {
        true => format!(
            "fill it there:\n  torpor node restore {config}\nOnce all are filled, start each"
        ),
        false => "start it there".into(),
    };
    let text = format!(
        "Founded a cluster in {out}, with one folder for each of its {} nodes.\n\
         Move each folder to its machine, and {start}:\n  \
           torpor node run {config}\n\
         Never start a second copy of a folder. Keep {out}/{SECRETS_DIR} private. To operate it:\n  \
           export TORPOR_CLUSTER={}",
        folders.len(),
        file.display(),
    );
    Ok((serde_json::json!({"cluster": file, "nodes": folders}), text))
}

impl Arguments {
    fn plan(&self) -> Result<(Founding, Vec<ClusterFileNode>), Stop> {
        let usage = |message: String| Err(Exit::Usage.because(message));
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        let (mut members, mut nodes) = (Vec::new(), Vec::new());
        for member @ Member { name, host, zone, .. } in &self.members {
            let ports = member.ports(&self.listening)?;
            if !names.insert(name) {
                return usage(format!("two members are named {name}"));
            }
            if let Some(port) = ports.into_iter().find(|port| !addresses.insert((host, *port))) {
                return usage(format!("two members would use {host}:{port}; each needs 3 ports"));
            }
            if zone.is_some() != self.members[0].zone.is_some() {
                return usage("give every member a zone, or none".into());
            }
            let (founder, listed) = member.place(&self.listening)?;
            members.push(founder);
            nodes.push(listed);
        }
        let Sizing { cores, cells } = self.sizing;
        Ok((Founding { members, domain: self.domain.clone(), cores, cells, backup: None }, nodes))
    }
}

fn write(out: &Path, founding: &Founding, nodes: Vec<ClusterFileNode>) -> anyhow::Result<()> {
    let staging = Staging::of(out)?;
    let cluster = torpor_server::found(&staging.path().join(SECRETS_DIR), founding)?;
    for config in &cluster.configs {
        gather(config, staging.path())?;
    }
    let authority = staging.path().join(SECRETS_DIR).join(AUTHORITY_FILE_NAME);
    fs::rename(authority, staging.path().join(AUTHORITY_FILE_NAME))?;
    let file = serde_json::to_vec_pretty(&ClusterFile { token: cluster.token, nodes })?;
    torpor_server::write_durably(&staging.path().join(FILE_NAME), &file)?;
    staging.commit(FILE_NAME)
}

/// Moves one node's files into a folder of its own under `out`.
fn gather(config_path: &Path, out: &Path) -> anyhow::Result<()> {
    let founded = NodeConfig::load(config_path)?;
    let folder = out.join(founded.name.as_str());
    fs::create_dir(&folder)?;
    let config = founded.clone().inside(&folder);
    fs::rename(founded.data, &config.data)?;
    fs::rename(founded.credentials, &config.credentials)?;
    fs::rename(founded.witness, &config.witness)?;
    config.save(&folder.join(CONFIG_FILE))?;
    Ok(fs::remove_file(config_path)?)
}
