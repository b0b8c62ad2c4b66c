//! `torpor rollback`. It makes a new generation with old content, so numbers still only rise.

use anyhow::Context;
use torpor_model::api::ChangeBody;
use torpor_model::{Generation, GenerationRecord, ServiceId};

use super::{Guard, acknowledge};
use crate::client::{Client, service_path};
use crate::exit::Exit;
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// The generation to bring back [default: the last before the current that is not a delete]
    #[arg(long, value_name = "N")]
    to: Option<u64>,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let id = arguments.service.id(settings)?;
    let client = settings.client()?;
    let mut guard = arguments.guard.generation();
    let to = match arguments.to {
        Some(to) => Generation(to),
        None => {
            // The guard keeps a change made meanwhile from being undone unseen.
            let (current, previous) = last_two(&client, &id).await?;
            if let Some(expected) = guard.replace(current).filter(|it| *it != current) {
                let mismatch = format!("{id} is at generation {current}, not {expected}");
                anyhow::bail!(Exit::Conflict.because(mismatch));
            }
            previous
        }
    };
    let body = ChangeBody { rollback_to: Some(to), ..ChangeBody::default() };
    let generation = client.change(&id, Some(&body), guard).await?;
    acknowledge(settings, &id, generation, &format!("rolled back to the content of {to}"))
}

async fn last_two(client: &Client, id: &ServiceId) -> anyhow::Result<(Generation, Generation)> {
    let history: Vec<GenerationRecord> =
        client.list(format!("{}/generations", service_path(id))).await?;
    let (current, earlier) = history.split_first().with_context(|| format!("there is no {id}"))?;
    let previous = earlier.iter().find(|record| record.release.is_some());
    let previous = previous.with_context(|| format!("{id} has no earlier generation"))?;
    Ok((current.generation, previous.generation))
}
