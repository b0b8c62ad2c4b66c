//! `torpor build`. Exit 0 means that every command succeeded, and that every source exists.

use anyhow::ensure;

use super::Project;
use crate::manifest::Manifest;
use crate::settings::Settings;
use crate::{builds, output};

pub async fn run(project: Project, settings: &Settings) -> anyhow::Result<()> {
    let path = project.manifest()?;
    let Manifest { builds, .. } = Manifest::read(&path)?;
    if builds.is_empty() {
        output::progress(format_args!("{} has no [build] table", path.display()));
    }
    builds::run(&builds).await?;
    // A framework's build may have written a Worker's configuration.
    let Manifest { name, routes, .. } = Manifest::read(&path)?;
    let sources: Vec<_> =
        routes.iter().map(|(_, source)| source.path().to_string_lossy()).collect();
    for (_, source) in &routes {
        let advice = "`source` must name the file that the command in [build] writes";
        ensure!(source.exists(), "no build made {}: {advice}", source.path().display());
    }
    let value = serde_json::json!({"service": name, "sources": sources});
    output::result(settings.json, &value, format_args!("{name} is built: {}", sources.join(", ")))
}
