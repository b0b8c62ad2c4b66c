//! `torpor history`.

use serde::Deserialize;
use torpor_model::{Cause, GenerationRecord, Release, Revision};

use crate::client::service_path;
use crate::output;
use crate::settings::Settings;

/// Enough of a digest to tell a service's components apart.
const DIGEST_HEX_CHARS: usize = 12;

pub type Arguments = crate::settings::Service;

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let path = format!("{}/generations", service_path(&arguments.id(settings)?));
    let values: Vec<serde_json::Value> = settings.client()?.list(path).await?;
    let records: Result<Vec<_>, _> = values.iter().map(GenerationRecord::deserialize).collect();
    let rows = records?.into_iter().map(|record| {
        [
            record.generation.to_string(),
            output::time(record.created_unix_ms),
            cause(record.cause),
            record.release.as_ref().map(release).unwrap_or_default(),
        ]
    });
    let table = output::table(["GENERATION", "CREATED", "CAUSE", "COMPONENTS"], rows);
    output::result(settings.json, &values, table)
}

pub fn cause(cause: Cause) -> String {
    match cause {
        Cause::Deploy => "deploy".into(),
        Cause::Rollout => "rollout".into(),
        Cause::RollbackTo(generation) => format!("rollback to {generation}"),
        Cause::Delete => "delete".into(),
        Cause::Hold => "hold".into(),
        Cause::LiftHold => "hold lifted".into(),
        Cause::Restore => "restore begun".into(),
        Cause::Secret => "secret".into(),
    }
}

fn release(Release { stable, canary }: &Release) -> String {
    let stable = components(stable);
    match canary {
        Some(it) => format!("{stable}, canary {} at {}%", components(&it.revision), it.percent),
        None => stable,
    }
}

fn components(revision: &Revision) -> String {
    let short = |route: &torpor_model::Route| route.component.hex()[..DIGEST_HEX_CHARS].to_owned();
    revision.routes.iter().map(short).collect::<Vec<_>>().join("+")
}
