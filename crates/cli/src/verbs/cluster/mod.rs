//! `torpor cluster`.

mod init;
mod member;
mod status;

pub use self::member::{Listening, Member};
use crate::settings::Settings;

/// The operator's token and the authority's key. The dot keeps it apart from every node's name.
pub const SECRETS_DIR: &str = "operator.secrets";

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Found a cluster for real machines: write one folder per node, to be copied there
    Init(init::Arguments),
    /// Show the members and groups, as one node sees them
    Status,
}

pub async fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Init(arguments) => init::run(arguments, settings),
        Verb::Status => status::run(settings).await,
    }
}
