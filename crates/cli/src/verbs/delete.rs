//! `torpor delete`. A delete is a generation like any other, so `rollback` undoes it.

use super::{Guard, acknowledge};
use crate::output;
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// Also erase its key-value data, for good; this works on a deleted service too
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.service.id(settings)?;
    let Arguments { purge, guard, .. } = arguments;
    let made = settings.client()?.delete(&id, purge, guard.generation()).await?;
    if !purge {
        output::progress(
            "`torpor rollback` brings it back with its data. --purge erases the data, which a new deploy needs first.",
        );
    }
    acknowledge(settings, &id, made, if purge { "deleted with its data" } else { "deleted" })
}
