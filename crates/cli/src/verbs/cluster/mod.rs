//! `torpor cluster`.

mod init;
mod status;

use crate::settings::Settings;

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
