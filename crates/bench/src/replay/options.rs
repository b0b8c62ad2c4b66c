//! The flags of `replay`, and the cluster, rules and senders that follow from them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use tokio::task::JoinHandle;
use torpor_check::Rules;
use torpor_model::limits::KEY_MARGIN;
use torpor_model::{Name, Span};

use crate::cluster::{Cluster, Description};
use crate::entries::Entries;
use crate::languages::Language;
use crate::plan::Plan;
use crate::pool::Protocol;
use crate::precision::Precision;
use crate::resize::Resizer;

/// A fifth of a core, where each call must wake a thread. A sender that falls behind opens
/// connections, and so falls further behind.
const CALLS_PER_SENDER_PER_S: f64 = 2500.0;
const SENDERS_MAX: usize = 32;
/// A span on a node's clock is at most one part in this many shorter on ours.
const DRIFT_PARTS: u32 = 36;

/// Ends with how it went, and with the nodes that it added.
type Resizing = JoinHandle<(Result<()>, Resizer)>;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("target").required(true))]
pub struct Options {
    /// One JSON line per service, call, change and fault
    pub(super) trace: PathBuf,
    /// Start a local cluster of this many nodes, and remove it afterwards
    #[arg(long, group = "target", value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) nodes: Option<u16>,
    /// Use the running cluster that this file describes
    #[arg(long, group = "target", value_name = "FILE")]
    pub(super) cluster: Option<PathBuf>,
    /// Write one JSON line per call, change, read and fault
    #[arg(long, value_name = "FILE")]
    pub(super) history: Option<PathBuf>,
    /// Write the figures of each second, for `sum`
    #[arg(long, value_name = "FILE")]
    pub(super) timeline: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    pub(super) json: bool,
    /// The binary to run [default: `torpor` beside this one]
    #[arg(long, value_name = "PATH", conflicts_with = "cluster")]
    torpor: Option<PathBuf>,
    /// Cores per node
    #[arg(long, conflicts_with = "cluster")]
    cores: Option<u32>,
    /// Cells per node
    #[arg(long, conflicts_with = "cluster")]
    cells: Option<u32>,
    /// While the trace plays, grow or shrink the cluster to each of these sizes in turn
    #[arg(long, value_name = "NODES", value_delimiter = ',', conflicts_with = "cluster")]
    pub(super) resize: Vec<usize>,
    /// Put the cluster's data and logs in this new folder, and keep them
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    keep: Option<PathBuf>,
    /// Leave the nodes' processes alone: no cold restart, no faults
    #[arg(long, conflicts_with = "nodes")]
    no_restart: bool,
    /// Somebody else injects faults, so probe the nodes to learn when each is unwell. Implies --no-restart
    #[arg(long, conflicts_with = "nodes")]
    pub(super) outside_faults: bool,
    /// First play the trace on bare forwarders, with no hop and with one, and report those too
    #[arg(long)]
    pub(super) floor: bool,
    /// Send each call to its service's home, as `torpor cluster balancer` does, and not to a random node
    #[arg(long)]
    pub(super) by_map: bool,
    /// Leave this tenant's deploys and changes to another replay, which has the same lines for them
    #[arg(long, value_name = "TENANT", requires = "cluster")]
    pub(super) follow: Option<Name>,
    /// After the set-up, wait for SIGUSR1, so that several replays can begin together
    #[arg(long)]
    pub(super) hold: bool,
    /// Print memory, descriptors and disk this often, for the nodes that get no fault
    #[arg(long, value_name = "SPAN", conflicts_with = "cluster")]
    pub(super) watch: Option<Span>,
    /// Keep keys, unused code and deleted services only this long, so that a soak levels off sooner
    #[arg(long, value_name = "SPAN", conflicts_with = "cluster")]
    pub(super) retention: Option<Span>,
    /// The CPU that each call may use, in place of the default limit
    #[arg(long, value_name = "SPAN")]
    pub(super) cpu_limit: Option<Span>,
    /// The cluster's domain
    #[arg(long, default_value = "localhost", value_parser = domain, conflicts_with = "nodes")]
    pub(super) domain: String,
    #[command(flatten)]
    pub(super) precision: Precision,
    /// Give only about one service in this many code of its own, which makes a large set-up quick
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) own_code_every: u32,
    /// Make about one `echo` service in N from this build of the JavaScript or Python echo guest
    #[arg(long = "language", value_name = "WASM:N", value_parser = Language::parse)]
    pub(super) languages: Vec<Language>,
    /// How calls are sent. HTTP/1.1 takes a descriptor for each call in flight
    #[arg(long, default_value = "http1")]
    pub(super) protocol: Protocol,
    /// Threads that send calls [default: one per 2,500 calls a second]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    senders: Option<u8>,
}

fn domain(text: &str) -> Result<String> {
    text.split('.').try_for_each(|label| label.parse::<torpor_model::Name>().map(drop))?;
    Ok(text.into())
}

/// This binary, or else the one beside ours.
pub fn torpor_path(torpor: Option<&Path>) -> Result<PathBuf> {
    let beside = std::env::current_exe()?.with_file_name("torpor");
    let torpor = torpor.unwrap_or(&beside);
    ensure!(torpor.is_file(), "there is no binary {torpor:?}: build it, or pass --torpor");
    Ok(torpor.canonicalize()?)
}

/// `torpor up` on free ports.
pub fn up_command(torpor: Option<&Path>, nodes: usize) -> Result<Vec<String>> {
    let mut command = vec![torpor_path(torpor)?.display().to_string()];
    command.extend(["up", "--port", "0", "--nodes", &nodes.to_string()].map(String::from));
    Ok(command)
}

impl Options {
    pub(super) fn rules(&self) -> Rules {
        let usual = self.precision.rules();
        Rules {
            key_retention: self
                .retention
                .map(|it| it.0.max(KEY_MARGIN))
                .map_or(usual.key_retention, |it| it - it / DRIFT_PARTS),
            ..usual
        }
    }

    fn up_command(&self, nodes: usize) -> Result<Vec<String>> {
        let mut command = up_command(self.torpor.as_deref(), nodes)?;
        command.extend(self.sizing());
        Ok(command)
    }

    fn sizing(&self) -> Vec<String> {
        let cores = self.cores.map(|cores| format!("--cores={cores}"));
        cores.into_iter().chain(self.cells.map(|cells| format!("--cells={cells}"))).collect()
    }

    /// Starts on `--resize`. The task ends early once `over` is set, and holds the new nodes.
    pub(super) fn start_resizing(
        &self,
        cluster: &Cluster,
        entries: &Entries,
        over: Arc<AtomicBool>,
    ) -> Result<Option<Resizing>> {
        if self.resize.is_empty() {
            return Ok(None);
        }
        let (founders, port) = (entries.nodes.len(), entries.nodes[0].calls.port());
        let torpor = &self.up_command(founders)?[0];
        let mut resizer = Resizer::new(torpor, &cluster.file, port, &self.sizing(), founders);
        let sizes = self.resize.clone();
        Ok(Some(tokio::task::spawn_blocking(move || (resizer.play(&sizes, &over), resizer))))
    }

    pub(super) async fn open(
        &self,
        described: Option<Description>,
        plan: &Plan,
    ) -> Result<(Cluster, Description)> {
        let (Some(file), Some(described)) = (&self.cluster, described) else {
            eprintln!("starting {} nodes", plan.faults.len());
            return Cluster::start(self.up_command(plan.faults.len())?, self.keep.as_deref()).await;
        };
        if described.is_local() && !self.no_restart && !self.outside_faults {
            return Ok((Cluster::borrow(file, &described)?, described));
        }
        let faultless = plan.faults.iter().all(Vec::is_empty);
        ensure!(faultless, "the trace has faults, but these nodes are not ours to stop and start");
        Ok((Cluster::default(), described))
    }

    pub(super) fn senders(&self, plan: &Plan) -> usize {
        let rate = plan.calls as f64 / plan.duration.as_secs_f64().max(1.0);
        let needed = ((rate / CALLS_PER_SENDER_PER_S).ceil() as usize).clamp(1, SENDERS_MAX);
        self.senders.map_or(needed, usize::from)
    }
}
