//! `torpor node run`.

use std::path::PathBuf;

use torpor_server::NodeConfig;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Run one node until SIGINT or SIGTERM. It logs to stderr
    Run {
        /// The node's configuration, from `torpor up` or `torpor cluster init`
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(Verb::Run { config }: Verb) -> anyhow::Result<()> {
    crate::local::nodes::die_with_supervisor()?;
    torpor_server::run(NodeConfig::load(&config)?)
}
