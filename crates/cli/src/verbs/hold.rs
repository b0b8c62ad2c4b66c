//! `torpor hold`. A hold is a generation like any other, so the history and the audit trail show it.

use super::acknowledge;
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// End the hold, and serve it again as it was
    #[arg(long)]
    lift: bool,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.service.id(settings)?;
    let made = settings.client()?.hold(&id, !arguments.lift).await?;
    acknowledge(
        settings,
        &id,
        made,
        if arguments.lift { "is no longer on hold" } else { "is on hold" },
    )
}
