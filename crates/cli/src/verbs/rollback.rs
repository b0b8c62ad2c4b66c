//! `torpor rollback`. It makes a new generation with old content, so numbers still only rise.

use std::collections::BTreeSet;
use std::fmt;

use torpor_model::api::{ChangeBody, Page};
use torpor_model::{Cause, Generation, GenerationRecord, Release};

use super::{Changed, Guard, acknowledge, status};
use crate::client::{Client, service_path};
use crate::output;
use crate::settings::{Service, Settings};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    service: Service,
    /// The generation to bring back [default: drop the canary, or else the previous stable revision]
    #[arg(long, value_name = "N")]
    to: Option<u64>,
    /// Also bring back the old secrets, even those that were replaced or deleted since
    #[arg(long)]
    with_secrets: bool,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { service, to, with_secrets, guard } = arguments;
    let (id, client) = (service.id(settings)?, settings.client()?);
    let guard = match (guard.generation(), to) {
        // Or of two people who roll back at once, the second would undo the first.
        (None, None) => Some(client.live(&id, None).await?.map_or(Generation(0), |live| live.0)),
        (guard, _) => guard,
    };
    let (rollback, rollback_to) = (to.is_none(), to.map(Generation));
    let body = ChangeBody { rollback, rollback_to, with_secrets, ..ChangeBody::default() };
    let made = client.change(&id, &body, guard).await?;
    for name in &made.missing_secrets {
        output::progress(format_args!(
            "warning: this code had the secret {name}, and now lacks it: see `torpor secret set`"
        ));
    }
    // The rollback is acknowledged, so this read must not fail the command.
    let generation = made.generation;
    let path = format!("{}/generations", service_path(&id));
    let read = client.get(format!("{path}/{generation}")).await;
    let Ok(GenerationRecord { cause, release: Some(release), .. }) = read else {
        return acknowledge(settings, &id, made, "rolled back");
    };
    if let Some((last, before)) = release_before(&client, &path, generation).await {
        for name in removed_secrets(&before, &release) {
            output::progress(format_args!(
                "warning: this removed the secret {name}, which generation {last} had: \
                 see `torpor secret set`, or `torpor rollback --to {last} --with-secrets`"
            ));
        }
    }
    let done = match cause {
        Cause::RollbackTo(to) => &format!("rolled back to the content of {to}"),
        _ => "dropped its canary",
    };
    let live = fmt::from_fn(|f| status::describe_release(f, &id, &release));
    let text = format_args!("{id} {done}: generation {generation}\n{live}");
    output::result(settings.json, &Changed { id: &id, made: &made }, text)
}

/// It passes over deletes, which keep a service's secrets.
async fn release_before(
    client: &Client,
    path: &str,
    mut after: Generation,
) -> Option<(Generation, Release)> {
    loop {
        let mut page: Page<GenerationRecord> =
            client.get(format!("{path}?after={after}&limit=1")).await.ok()?;
        match page.items.pop()? {
            GenerationRecord { generation, release: Some(it), .. } => {
                return Some((generation, it));
            }
            delete => after = delete.generation,
        }
    }
}

/// A secret that only a canary keeps is of no use to the other calls.
fn removed_secrets<'a>(before: &'a Release, after: &Release) -> BTreeSet<&'a String> {
    let of_stable = before.stable.secrets.0.keys();
    let of_canary = before.canary.iter().flat_map(|it| it.revision.secrets.0.keys());
    let is_gone = |name: &&String| after.revisions().all(|it| !it.secrets.0.contains_key(*name));
    of_stable
        .filter(|name| !after.stable.secrets.0.contains_key(*name))
        .chain(of_canary.filter(is_gone))
        .collect()
}
