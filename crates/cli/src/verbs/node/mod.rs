//! `torpor node`.

mod invite;
mod join;
mod leave;
mod restore;
mod seed;

use std::path::PathBuf;

use crate::block_on;
use crate::settings::Settings;

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Run one node until SIGINT or SIGTERM. It logs to stderr
    Run {
        /// The node's configuration, from `torpor up`, `cluster init` or `node join`
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Admit a new member, and print its join token. Run it where the cluster was founded
    Invite(invite::Arguments),
    /// Make a new member's folder from its join token. Run it on the member's machine
    Join(join::Arguments),
    /// Move all of a member's replicas to others. It goes on taking calls
    Drain(leave::Arguments),
    /// Drain a member, dead or alive, and then shut it out for good
    Remove(leave::Arguments),
    /// Fill a node that `cluster restore` has founded with its own shards from the bucket
    Restore(restore::Arguments),
    /// Give a stopped node the shards that `cluster recover --from-backup` left waiting there
    Seed(seed::Arguments),
}

pub fn run(verb: Verb, settings: &Settings) -> anyhow::Result<()> {
    match verb {
        Verb::Run { config } => {
            crate::local::nodes::die_with_supervisor()?;
            torpor_server::logged(|| torpor_server::run(&config))
        }
        Verb::Invite(arguments) => block_on(invite::run(arguments, settings)),
        Verb::Restore(arguments) => restore::run(arguments, settings),
        Verb::Seed(arguments) => seed::run(arguments, settings),
        Verb::Join(arguments) => join::run(arguments, settings),
        Verb::Drain(arguments) => block_on(leave::drain(arguments, settings)),
        Verb::Remove(arguments) => block_on(leave::remove(arguments, settings)),
    }
}
