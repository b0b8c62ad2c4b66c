//! `torpor rollout`.

use torpor_model::Name;
use torpor_model::api::ChangeBody;

use super::{Guard, acknowledge};
use crate::settings::{Naming, Settings};

#[derive(clap::Args)]
#[command(allow_missing_positional = true)]
pub struct Arguments {
    /// The service [default: the manifest's name]
    service: Option<Name>,
    /// The canary's share of the calls: 100 promotes it and 0 drops it
    #[arg(value_parser = clap::value_parser!(u8).range(0..=100))]
    percent: u8,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { service, percent, naming, guard } = arguments;
    let id = naming.service(service, settings)?;
    let body = ChangeBody { rollout: Some(percent), ..ChangeBody::default() };
    let made = settings.client()?.change(&id, &body, guard.generation()).await?;
    let done = match percent {
        0 => "dropped its canary",
        100 => "promoted its canary",
        _ => &format!("has a canary at {percent}%"),
    };
    acknowledge(settings, &id, made, done)
}
