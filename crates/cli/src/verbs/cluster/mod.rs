//! `torpor cluster`.

pub mod backup;
mod balancer;
mod init;
mod member;
mod outdated;
mod reader_token;
mod recover;
pub mod restore;
mod rotate;
pub mod status;
mod trust_disks;
mod upgrade;

use std::path::PathBuf;

pub use self::member::{Listening, Member};
use crate::exit::Exit;
use crate::settings::Settings;

/// The operator's token and the authority's key. The dot keeps it apart from every node's name.
pub const SECRETS_DIR: &str = "operator.secrets";

#[derive(clap::Args)]
pub struct Secrets {
    /// The folder with the authority's key [default: the one beside the cluster file]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

impl Secrets {
    /// `cluster init` gives them a folder of their own, and `up` keeps all in one.
    pub fn dir(self, settings: &Settings) -> anyhow::Result<PathBuf> {
        if let Some(given) = self.secrets {
            return Ok(given);
        }
        let file = settings.cluster_path()?;
        let file = file.ok_or_else(|| Exit::Usage.because("give --cluster or --secrets"))?;
        let own = file.with_file_name(SECRETS_DIR);
        Ok(if own.is_dir() { own } else { file.with_file_name(".") })
    }
}

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Found a cluster for real machines: write one folder per node, to be copied there
    Init(init::Arguments),
    /// Show the members and groups, as one node sees them
    Status,
    /// Print a load balancer's configuration, which sends each call to its service's home
    Balancer(balancer::Arguments),
    /// Print a token that can only read /metrics. It lasts until the operator's token is rotated
    MetricsToken,
    /// Print a token that can only read the map, for a balancer. It lasts as long
    MapToken,
    /// Replace the certificates or the operator's token, while the cluster serves
    Rotate(rotate::Arguments),
    /// Switch all nodes at once to the program that is installed beside theirs, while the cluster serves
    Upgrade(upgrade::Arguments),
    /// Add a backup of all that the cluster holds to a bucket or a folder, while it serves
    Backup(backup::Arguments),
    /// Found a new cluster, of any size, from a backup
    Restore(restore::Arguments),
    /// Let groups go on that wait for silent members after a reboot. Only if no disk was put back in time
    TrustDisks,
    /// Bring back the groups that have lost their quorum for good. It first only shows its plan
    Recover(recover::Arguments),
}

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Init(arguments) => init::run(arguments, settings),
        Verb::Rotate(arguments) => rotate::run(arguments, settings).await,
        Verb::Upgrade(arguments) => upgrade::run(arguments, settings).await,
        Verb::MetricsToken => reader_token::run("metrics", settings).await,
        Verb::MapToken => reader_token::run("map", settings).await,
        Verb::Status => status::run(settings).await,
        Verb::Balancer(arguments) => balancer::run(arguments, settings).await,
        Verb::TrustDisks => trust_disks::run(settings).await,
        Verb::Backup(arguments) => backup::run(arguments, settings).await,
        Verb::Recover(arguments) => recover::run(arguments, settings).await,
        Verb::Restore(arguments) => restore::run(arguments, settings).await,
    }
}
