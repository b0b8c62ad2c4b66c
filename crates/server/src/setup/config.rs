//! A node's TOML file: where its files lie, where it listens, and whom it dials.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize};
use torpor_cell::CpuBaseline;
use torpor_model::{Name, Size, Span, text_file};

use super::collection::CollectionConfig;
use super::sizing::{hosts_for, machine_cores};
use crate::durable::{folder_of, write_durably};
use crate::otlp::OtlpConfig;
use crate::outbound::OutboundConfig;
use crate::stored_logs::LogsConfig;

pub const DEFAULT_DOMAIN: &str = "localhost";

const CORES_MAX: u16 = 1024;
const MEMORY_MIN: Size = Size(512 << 20);
/// A restart, an election and a roll call fit in it.
const REPLACE_AFTER_MIN: Span = Span(std::time::Duration::from_secs(15));

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: Name,
    /// The store and the code. Emptying it is the same as losing the disk.
    pub data: PathBuf,
    pub credentials: PathBuf,
    /// Shows when `data` has been put back in time, so it lies outside.
    pub witness: PathBuf,
    pub peer_listen: String,
    pub calls_listen: String,
    pub control_listen: String,
    /// Takes tokens without TLS from other machines too, as from a proxy on a private network.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub control_without_tls: bool,
    /// Runs guests even if the kernel has no Landlock.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfined: bool,
    /// Asks no peer to check this machine's clock. That saves a local call or an outbound request up to
    /// one round trip and two messages. It is off because a hypervisor can pause a machine and its clock,
    /// which then serves old generations. Turn it on only where `CLOCK_BOOTTIME` counts every pause, as on
    /// bare metal. `journal/second-clock.md` has the figures.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_clock: bool,
    /// While it leads a shard, no schedule fires, no job starts and no certificate is ordered. It is for a restored
    /// copy of a cluster that still runs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drill: bool,
    /// Those that are believed about who their clients are.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "networks")]
    pub trusted_proxies: Vec<IpNet>,
    #[serde(default = "default_domain")]
    pub domain: String,
    /// Where tenants' proofs for custom domains are looked up. Without it, `/etc/resolv.conf` says.
    pub dns_server: Option<std::net::SocketAddr>,
    /// Without it, every core that the process may use.
    pub cores: Option<u16>,
    /// Without it, the cores' share of what the process may use.
    pub memory: Option<Size>,
    /// Without it, as many as suit the cores and the memory.
    pub cells: Option<u32>,
    /// How long a member may be silent before it is replaced. That of the root's leader counts.
    pub replace_after: Option<Span>,
    /// How long a node that stops or is removed still takes calls, so that load balancers can notice.
    pub stop_notice: Option<Span>,
    /// How long it then waits for work in flight.
    pub stop_timeout: Option<Span>,
    /// How long a call may last whose streams keep moving, if that is longer than its service's `timeout`.
    pub stream_time: Option<Span>,
    pub cpu_baseline: Option<CpuBaseline>,
    /// What `torpor cluster upgrade` switches to. Without it, the installed program's path and `.next`.
    pub next_program: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "OutboundConfig::is_default")]
    pub outbound: OutboundConfig,
    /// Where records of calls and guests' lines are sent, so that they outlast a machine. It is off because
    /// it needs a receiver, and costs CPU for each call. `journal/export.md` has the figures.
    pub otlp: Option<OtlpConfig>,
    #[serde(default, skip_serializing_if = "LogsConfig::is_default")]
    pub logs: LogsConfig,
    #[serde(default, skip_serializing_if = "CollectionConfig::is_default")]
    pub collection: CollectionConfig,
    /// The address that this node dials for a member, in place of the one in the cluster map.
    #[serde(default)]
    pub peers: BTreeMap<Name, String>,
}

fn default_domain() -> String {
    DEFAULT_DOMAIN.into()
}

/// An address stands for the network of just itself.
pub fn parse_network(text: &str) -> anyhow::Result<IpNet> {
    let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)).ok();
    network.with_context(|| format!("{text:?} is no address, nor a network such as 10.0.0.0/24"))
}

fn networks<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<IpNet>, D::Error> {
    let parse = |text: &String| parse_network(text).map_err(serde::de::Error::custom);
    Vec::deserialize(list)?.iter().map(parse).collect()
}

impl NodeConfig {
    /// Reads and checks a file. Its relative paths are taken from its own folder.
    pub fn load(path: &Path) -> anyhow::Result<NodeConfig> {
        let read = || {
            let mut config: NodeConfig = toml::from_str(text_file::decode(&std::fs::read(path)?)?)?;
            // Zone files write a domain with its final dot.
            config.domain.truncate(config.domain.trim_end_matches('.').len());
            let folder = std::path::absolute(folder_of(path))?;
            for path in config.paths() {
                *path = folder.join(&path);
            }
            if config.outbound.opens_networks() {
                config.outbound.own_ports = config.ports().collect();
            }
            config.validate().map(|()| config)
        };
        read().with_context(|| format!("cannot use the node's file {}", path.display()))
    }

    /// Refuses what [`NodeConfig::load`] would.
    ///
    /// Writes paths under the file's folder as relative ones, so that the folder can be moved.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let write = || {
            self.validate()?;
            let folder = std::path::absolute(folder_of(path))?;
            let mut config = self.clone();
            for path in config.paths() {
                let absolute = std::path::absolute(&path)?;
                *path = absolute.strip_prefix(&folder).unwrap_or(&absolute).to_owned();
            }
            anyhow::Ok(write_durably(path, toml::to_string(&config)?.as_bytes())?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// The same node, with all its files in a folder of its own.
    pub fn inside(self, dir: &Path) -> NodeConfig {
        let [data, credentials, witness] =
            ["data", "credentials", "witness"].map(|it| dir.join(it));
        NodeConfig { data, credentials, witness, ..self }
    }

    /// Those of its listeners.
    pub fn ports(&self) -> impl Iterator<Item = u16> {
        let port = |address: &String| address.rsplit_once(':')?.1.parse().ok();
        [&self.calls_listen, &self.control_listen, &self.peer_listen].into_iter().filter_map(port)
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let always = [&mut self.data, &mut self.credentials, &mut self.witness];
        let of_otlp = self.otlp.as_mut().and_then(|it| it.ca_file.as_mut());
        always
            .into_iter()
            .chain(&mut self.next_program)
            .chain(&mut self.outbound.ca_file)
            .chain(of_otlp)
    }

    pub fn validate(&self) -> anyhow::Result<()> {
        self.collection.resolve()?;
        self.logs.validate()?;
        self.otlp.iter().try_for_each(OtlpConfig::validate)?;
        let longest = torpor_model::limits::TIMEOUT_MAX;
        ensure!(self.stream_time <= Some(longest), "stream_time may be at most {longest}");
        check_address("peer_listen", &self.peer_listen)?;
        check_address("calls_listen", &self.calls_listen)?;
        check_address("control_listen", &self.control_listen)?;
        for (name, address) in &self.peers {
            check_address(&format!("peers.{name}"), address)?;
        }
        for label in self.domain.split('.') {
            label.parse::<Name>().with_context(|| format!("the domain {:?}", self.domain))?;
        }
        for (setting, path) in [("credentials", &self.credentials), ("witness", &self.witness)] {
            ensure!(!path.starts_with(&self.data), "{setting} must lie outside the data folder");
        }
        let cores_fit = self.cores.is_none_or(|cores| (1..=CORES_MAX).contains(&cores));
        ensure!(cores_fit, "cores must be from 1 to {CORES_MAX}");
        ensure!(
            self.memory.is_none_or(|it| it >= MEMORY_MIN),
            "memory must be at least {MEMORY_MIN}"
        );
        ensure!(self.cells != Some(0), "cells must be at least 1");
        let patient = self.replace_after.is_none_or(|span| span >= REPLACE_AFTER_MIN);
        ensure!(patient, "replace_after must be at least {REPLACE_AFTER_MIN}");
        if let Some(cells) = self.cells {
            hosts_for(cells, self.cores.unwrap_or_else(machine_cores))?;
        }
        Ok(())
    }
}

pub(super) fn check_address(setting: &str, address: &str) -> anyhow::Result<()> {
    let fits = address.rsplit_once(':').is_some_and(|(host, port)| {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]%".contains(&byte);
        !host.is_empty() && host.bytes().all(plain) && matches!(port.parse::<u16>(), Ok(1..))
    });
    ensure!(fits, "{setting} is {address:?}, but must be host:port, with a port from 1 to 65535");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = "name = 'n1'\ndata = 'n1'\ncredentials = 'keys'\nwitness = '/var/witness'\n\
        peer_listen = '[::1]:1'\ncalls_listen = 'localhost:2'\ncontrol_listen = '127.0.0.1:3'\n";

    fn load(dir: &Path, text: &str) -> anyhow::Result<NodeConfig> {
        std::fs::write(dir.join("n1.toml"), text).unwrap();
        NodeConfig::load(&dir.join("n1.toml"))
    }

    #[test]
    fn paths_are_relative_to_the_file_and_stay_so() {
        let dir = tempfile::tempdir().unwrap();
        let config = load(dir.path(), &format!("\u{feff}{}", FILE.replace('\n', "\r\n"))).unwrap();
        assert_eq!(config.data, dir.path().join("n1"));
        assert_eq!(config.witness, Path::new("/var/witness"));
        let dotted = load(dir.path(), &format!("{FILE}domain = 'localhost.'")).unwrap();
        assert_eq!(dotted, config);
        let copy = dir.path().join("copy.toml");
        config.save(&copy).unwrap();
        assert!(std::fs::read_to_string(&copy).unwrap().contains("data = \"n1\""));
        assert_eq!(NodeConfig::load(&copy).unwrap(), config);
    }

    #[test]
    fn a_bad_setting_is_named() {
        let dir = tempfile::tempdir().unwrap();
        for (text, cause) in [
            (format!("{FILE}core = 2"), "unknown field `core`"),
            (format!("{FILE}memory = '512KiB'"), "memory must be at least 512MiB"),
            (format!("{FILE}cores = 0"), "cores must be from 1"),
            (format!("{FILE}cores = 2\ncells = 70000"), "1 to 65536 cells, not 70000"),
            (format!("{FILE}replace_after = '1s'"), "replace_after must be at least 15s"),
            (format!("{FILE}trusted_proxies = ['::1', 'lb']"), "\"lb\" is no address"),
            (format!("{FILE}domain = 'a..b'"), "the domain \"a..b\""),
            (format!("{FILE}[peers]\nn2 = 'host'"), "peers.n2 is \"host\""),
            (format!("{FILE}otlp.endpoint = 'collector:4318'"), "otlp.endpoint must be a URL"),
            (format!("{FILE}otlp.endpoint = 'http://a:b@c'"), "with no query or login"),
            (format!("{FILE}otlp.endpoint = 'http://c/v1/logs/'"), "must end before"),
            (format!("{FILE}otlp.headers.a = 'b'"), "missing field `endpoint`"),
            (format!("{FILE}[otlp]\nendpoint = 'http://c'\nheaders.'a b' = ''"), "no valid HTTP"),
            (FILE.replace("/var/witness", "n1/witness"), "witness must lie outside"),
        ] {
            let error = format!("{:#}", load(dir.path(), &text).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }
}
