//! Founding a cluster: the one moment at which groups are started.
//!
//! Everything is written into a draft folder, and renaming that folder is the commit. Its entries
//! then move into place, which [`reopen`] finishes after a crash. Nothing is ever overwritten.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, ensure};
use torpor_model::Name;
use torpor_model::cluster_file::AUTHORITY_FILE_NAME;
use torpor_model::limits::MEMBERS_MAX;
use torpor_state::map::{ClusterMap, Member, NodeId};

use super::config::{NodeConfig, check_address};
use super::credentials::{Authority, Charter, read_file};
use super::{secret_key, token};
use crate::backup::Restoring;
use crate::driver::disk::found_store;
use crate::durable::{create_folder, remove_folder, sync_folder, write_durably};

const DRAFT_FOLDER: &str = ".founding";
/// In its place if there is a backup, so that what is left of either shows what was meant.
const RESTORING_FOLDER: &str = ".restoring";
const COMMITTED_FOLDER: &str = ".founded";
pub(super) const CHARTER_FILE: &str = "founded.json";
pub(super) const TOKEN_FILE: &str = "operator.token";
pub(super) const AUTHORITY_KEY_FILE: &str = "ca.key";
/// Each takes a core and about 80 MiB while it is restored.
const NODES_WRITTEN_AT_ONCE: usize = 8;
/// The longest host name, with a port.
const PLACE_BYTES_MAX: usize = 260;

#[derive(Clone, Debug)]
pub struct Founding {
    pub members: Vec<Founder>,
    pub domain: String,
    /// For each node. Without it, a node sizes itself whenever it starts.
    pub cores: Option<u16>,
    pub cells: Option<u32>,
    /// What the shards start with.
    pub backup: Option<Arc<Restoring>>,
}

#[derive(Clone, Debug)]
pub struct Founder {
    pub name: Name,
    pub zone: String,
    /// The `host:port` at which the others reach `peer_listen`.
    pub peer: String,
    pub peer_listen: String,
    pub calls_listen: String,
    pub control_listen: String,
    pub trusted_proxies: Vec<ipnet::IpNet>,
}

#[derive(Clone)]
pub struct Cluster {
    /// The operator's token.
    pub token: String,
    /// Each member's file, in the order of the members.
    pub configs: Vec<PathBuf>,
}

/// Makes all the files of a new cluster in `dir`. The caller keeps other processes out of it.
pub fn found(dir: &Path, founding: &Founding) -> anyhow::Result<Cluster> {
    founding.validate()?;
    ensure!(reopen(dir)?.is_none(), "{} already holds a cluster", dir.display());
    let draft = dir.join(if founding.backup.is_some() { RESTORING_FOLDER } else { DRAFT_FOLDER });
    let commit = || {
        remove_folder(&draft)?;
        create_folder(&draft)?;
        founding.write(&draft)?;
        for entry in fs::read_dir(&draft)? {
            ensure_vacant(&dir.join(entry?.file_name()))?;
        }
        sync_folder(&draft)?;
        fs::rename(&draft, dir.join(COMMITTED_FOLDER))?;
        anyhow::Ok(sync_folder(dir)?)
    };
    let committed = commit().inspect_err(|_| _ = remove_folder(&draft));
    committed.with_context(|| format!("cannot found a cluster in {}", dir.display()))?;
    reopen(dir)?.context("the new cluster's files have vanished")
}

/// The cluster that was founded in `dir`, if any.
pub fn reopen(dir: &Path) -> anyhow::Result<Option<Cluster>> {
    move_into_place(dir).with_context(|| format!("cannot open a cluster in {}", dir.display()))?;
    let charter = dir.join(CHARTER_FILE);
    if !charter.try_exists()? {
        return Ok(None);
    }
    let members = &Charter::read(&charter)?.map.members;
    let configs = members.iter().map(|member| config_path(dir, &member.name)).collect();
    add_secret_keys(dir, members)?;
    let token = read_file(&dir.join(TOKEN_FILE), |text| Ok(str::from_utf8(text)?.trim().into()))?;
    Ok(Some(Cluster { token, configs }))
}

/// A cluster from before there were secrets gets its key, where its nodes lie beside the authority's.
fn add_secret_keys(dir: &Path, members: &[Member]) -> anyhow::Result<()> {
    let authority = dir.join(AUTHORITY_KEY_FILE);
    let folders = members.iter().map(|member| credentials_path(dir, &member.name));
    for folder in folders.filter(|folder| folder.is_dir() && authority.is_file()) {
        secret_key::pass_on(dir, &folder)?;
        read_file(&authority, |key| secret_key::issue(key, &folder))?;
    }
    Ok(())
}

fn credentials_path(dir: &Path, name: &Name) -> PathBuf {
    dir.join(format!("{name}.credentials"))
}

fn move_into_place(dir: &Path) -> anyhow::Result<()> {
    let committed = dir.join(COMMITTED_FOLDER);
    if !committed.try_exists()? {
        return Ok(());
    }
    for entry in fs::read_dir(&committed)?.collect::<Result<Vec<_>, _>>()? {
        let place = dir.join(entry.file_name());
        ensure_vacant(&place)?;
        fs::rename(entry.path(), place)?;
    }
    sync_folder(dir)?;
    fs::remove_dir(committed)?;
    Ok(sync_folder(dir)?)
}

fn ensure_vacant(path: &Path) -> anyhow::Result<()> {
    ensure!(
        !path.try_exists()?,
        "{} is in the way: move it, or use another folder",
        path.display()
    );
    Ok(())
}

fn config_path(dir: &Path, name: &Name) -> PathBuf {
    dir.join(format!("{name}.toml"))
}

pub(crate) fn check_member(name: &Name, zone: &str, peer: &str) -> anyhow::Result<()> {
    let longest = zone.len().max(peer.len());
    ensure!(longest <= PLACE_BYTES_MAX, "a zone or an address has at most {PLACE_BYTES_MAX} bytes");
    ensure!(!zone.contains(char::is_control), "the zone {zone:?} has a control character");
    check_address(&format!("the peer address of {name}"), peer)
}

impl Founder {
    /// With its files named as in a folder of its own.
    pub fn config(&self, domain: &str, cores: Option<u16>, cells: Option<u32>) -> NodeConfig {
        let config = NodeConfig {
            name: self.name.clone(),
            data: PathBuf::new(),
            credentials: PathBuf::new(),
            witness: PathBuf::new(),
            peer_listen: self.peer_listen.clone(),
            calls_listen: self.calls_listen.clone(),
            control_listen: self.control_listen.clone(),
            control_without_tls: false,
            unconfined: false,
            trust_clock: false,
            drill: false,
            trusted_proxies: self.trusted_proxies.clone(),
            domain: domain.into(),
            cores,
            memory: None,
            cells,
            collection: Default::default(),
            replace_after: None,
            dns_server: None,
            stop_notice: None,
            stop_timeout: None,
            stream_time: None,
            cpu_baseline: None,
            next_program: None,
            outbound: Default::default(),
            otlp: None,
            logs: Default::default(),
            peers: BTreeMap::new(),
        };
        config.inside(Path::new(""))
    }
}

impl Founding {
    fn validate(&self) -> anyhow::Result<()> {
        let count = self.members.len();
        let count_fits = (1..=MEMBERS_MAX).contains(&count);
        ensure!(count_fits, "a cluster has 1 to {MEMBERS_MAX} nodes, not {count}");
        let (mut names, mut peers) = (BTreeSet::new(), BTreeSet::new());
        for Founder { name, zone, peer, .. } in &self.members {
            ensure!(names.insert(name), "two nodes are named {name}");
            ensure!(peers.insert(peer), "two nodes have the peer address {peer:?}");
            check_member(name, zone, peer)?;
        }
        for founder in &self.members {
            self.config(founder, Path::new("")).validate()?;
        }
        Ok(())
    }

    fn config(&self, founder: &Founder, dir: &Path) -> NodeConfig {
        let name = &founder.name;
        let others = self.members.iter().filter(|other| other.name != *name);
        NodeConfig {
            data: dir.join(name.as_str()),
            credentials: credentials_path(dir, name),
            witness: dir.join(format!("{name}.witness")),
            peers: others.map(|other| (other.name.clone(), other.peer.clone())).collect(),
            drill: self.backup.as_ref().is_some_and(|backup| backup.is_drill),
            ..founder.config(&self.domain, self.cores, self.cells)
        }
    }

    fn map(&self) -> ClusterMap {
        let member = |(founder, id): (&Founder, u16)| Member {
            id: NodeId(id),
            name: founder.name.clone(),
            zone: founder.zone.clone(),
            peer: founder.peer.clone(),
        };
        let members = self.members.iter().zip(1..).map(member).collect();
        match &self.backup {
            Some(backup) => {
                let lot = NonZeroU32::MIN.saturating_add(u32::from_le_bytes(token::random()));
                ClusterMap::found_over(members, backup.starts(), lot)
            }
            None => ClusterMap::found(members),
        }
    }

    fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let token = token::for_operator();
        let charter = Charter::new(self.map(), token::digest(&token));
        let authority = Authority::new(&charter)?;
        write_durably(&dir.join(TOKEN_FILE), format!("{token}\n").as_bytes())?;
        write_durably(&dir.join(AUTHORITY_FILE_NAME), authority.pem().as_bytes())?;
        let mut authority_key = authority.key_pem();
        if let Some(file) = self.backup.as_ref().and_then(|backup| backup.key_file.as_ref()) {
            write_durably(&dir.join(secret_key::FILE_NAME), file)?;
            authority_key = secret_key::carried_by(&authority_key, file)?;
        }
        write_durably(&dir.join(AUTHORITY_KEY_FILE), authority_key.as_bytes())?;
        let write_node = |founder: &Founder| {
            let (config, node) =
                (self.config(founder, dir), charter.member_named(&founder.name)?.id);
            config.save(&config_path(dir, &founder.name))?;
            secret_key::pass_on(dir, &config.credentials)?;
            authority.issue(&charter, &founder.name, &config.credentials)?;
            if let Some(backup) = self.backup.as_ref().filter(|it| it.is_on_nodes) {
                return backup.leave_plan(&config);
            }
            let store = found_store(&config, &charter, node)?;
            match &self.backup {
                Some(backup) => {
                    backup.restore((&store, &config.data), &charter.map, node, drop).map(drop)
                }
                None => Ok(crate::stored_logs::note_first_start(&config.data)?),
            }
        };
        for founders in self.members.chunks(NODES_WRITTEN_AT_ONCE) {
            thread::scope(|scope| {
                let writers: Vec<_> =
                    founders.iter().map(|it| scope.spawn(|| write_node(it))).collect();
                writers.into_iter().try_for_each(|writer| writer.join().expect("it does not panic"))
            })?;
        }
        charter.write(&dir.join(CHARTER_FILE))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use torpor_state::disk::Trust;

    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::code::CodeFiles;
    use crate::driver::disk::open_store;
    use crate::setup::credentials::Credentials;
    use crate::setup::memory::Memory;

    pub(crate) fn founding_of(count: u16) -> Founding {
        let founder = |index: u16| Founder {
            name: format!("n{index}").parse().unwrap(),
            zone: "z".into(),
            peer: format!("127.0.0.1:{index}"),
            peer_listen: format!("127.0.0.1:{index}"),
            calls_listen: "127.0.0.1:1".into(),
            control_listen: "127.0.0.1:1".into(),
            trusted_proxies: Vec::new(),
        };
        let members = (1..=count).map(founder).collect();
        Founding { members, domain: "localhost".into(), cores: None, cells: None, backup: None }
    }

    #[test]
    fn each_founder_gets_private_credentials_and_a_store_with_its_groups() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = found(dir.path(), &founding_of(2)).unwrap();
        assert_eq!(cluster.configs.len(), 2);
        for path in &cluster.configs {
            let config = NodeConfig::load(path).unwrap();
            let Credentials { charter, node, .. } =
                Credentials::load(&config.credentials, &config.name).unwrap();
            assert!(token::matches(&cluster.token, charter.operator_token));
            let files = CodeFiles::new(&config.data).into();
            let recovered =
                open_store(&config, &charter, node, files, Memory::least()).unwrap().recovered;
            assert_eq!(
                recovered.groups.values().filter(|group| group.trust == Trust::Unwitnessed).count(),
                3
            );
        }
        torpor_store::forget_witnesses(dir.path());
        for secret in [TOKEN_FILE, AUTHORITY_KEY_FILE, "n1.credentials/node.key"] {
            let mode = dir.path().join(secret).metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o777, 0o600, "{secret}");
        }
    }

    #[test]
    fn founding_never_overwrites() {
        let dir = tempfile::tempdir().unwrap();
        let refusal = || format!("{:#}", found(dir.path(), &founding_of(1)).err().unwrap());
        fs::create_dir(dir.path().join("n1")).unwrap();
        assert!(refusal().contains("n1 is in the way"));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
        fs::remove_dir(dir.path().join("n1")).unwrap();
        found(dir.path(), &founding_of(1)).unwrap();
        assert!(refusal().contains("already holds a cluster"));
    }

    #[test]
    fn a_crash_leaves_no_cluster_or_a_whole_one() {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path();
        fs::create_dir_all(dir.join(DRAFT_FOLDER).join("n1")).unwrap();
        assert!(reopen(dir).unwrap().is_none());
        let token = found(dir, &founding_of(2)).unwrap().token;

        fs::create_dir(dir.join(COMMITTED_FOLDER)).unwrap();
        for unmoved in ["n2", TOKEN_FILE] {
            fs::rename(dir.join(unmoved), dir.join(COMMITTED_FOLDER).join(unmoved)).unwrap();
        }
        assert_eq!(reopen(dir).unwrap().unwrap().token, token);
        assert!(dir.join("n2").is_dir());
    }
}
