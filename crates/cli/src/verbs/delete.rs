//! `torpor delete`. A delete is a generation like any other, so `rollback` undoes it.

use super::{Guard, acknowledge};
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.service.id(settings)?;
    let generation = settings.client()?.change(&id, None, arguments.guard.generation()).await?;
    acknowledge(settings, &id, generation, "deleted")
}
