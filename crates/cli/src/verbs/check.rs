//! `torpor check`: a deploy's checks with no cluster, by the compiler that a node runs.
//!
//! What depends on a cluster, such as quotas and whether a called service exists, is not checked.

use anyhow::{Context, ensure};
use torpor_cell::{ChildCommand, Compiler, CompilerConfig};
use torpor_model::{Name, Schedule, Size};

use super::Project;
use crate::output;
use crate::package::warn_of;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    project: Project,
    /// The service [default: the manifest's name, or the component's file name]
    #[arg(long, value_name = "SERVICE")]
    name: Option<Name>,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let mut package = arguments.project.package(arguments.name)?;
    let limit = package.change.limits.unwrap_or_default().memory;
    for invalid in package.change.schedules.iter().flatten().filter_map(Schedule::ambiguity) {
        let when = "A deploy is refused unless the service has this schedule already.";
        output::progress(format_args!("warning: {invalid}. {when}"));
    }
    let command = ChildCommand::of_this_program(["internal", "compiler"]);
    let compiler = Compiler::start(CompilerConfig::new(command, 1))?;
    let (mut components, mut text) = (Vec::new(), String::new());
    for (digest, (origin, code)) in &package.components {
        output::progress(format_args!("Compiling {origin}"));
        torpor_cell::check_warnings_show(code).with_context(|| origin.clone())?;
        let warnings = warn_of(origin, code);
        torpor_snapshot::prepare_when(code).with_context(|| origin.clone())?;
        let compiled = output::waiting(|| "compiling".into(), compiler.compile(code.clone())).await;
        let facts = compiled.with_context(|| origin.clone())?.facts;
        let needed = Size(facts.memory_bytes_min);
        ensure!(needed <= limit, "{origin} needs {needed} to start, but limits.memory is {limit}");
        text += &format!("{origin}: {digest}, starts with {needed} of memory\n");
        components.push(serde_json::json!({
            "source": origin,
            "component": digest,
            "size_bytes": facts.size_bytes,
            "memory_bytes_min": facts.memory_bytes_min,
            "warnings": warnings,
        }));
    }
    let mut folders = Vec::new();
    for (route, site) in package.routes_with_files() {
        route.component = site.first_digest()?;
        let (origin, files, bytes) = (&site.origin, site.files(), site.bytes());
        text += &format!("{origin}: files: {files}, {} KiB\n", bytes.div_ceil(1024));
        folders.push(serde_json::json!({"source": origin, "files": files, "size_bytes": bytes}));
    }
    let (name, change) = (&package.name, &package.change);
    let value = serde_json::json!({
        "service": name, "components": components, "folders": folders, "change": change,
    });
    output::result(settings.json, &value, format_args!("{text}{name} can be deployed"))
}
