//! One file per verb.

pub mod build;
pub mod call;
pub mod certificate;
pub mod check;
pub mod cluster;
pub mod completions;
pub mod context;
pub mod delete;
pub mod deploy;
pub mod dev;
pub mod domain;
pub mod history;
pub mod hold;
pub mod internal;
pub mod job;
pub mod kv;
pub mod list;
pub mod logs;
pub mod new;
pub mod node;
pub mod outcome;
pub mod prune;
pub mod requests;
pub mod rollback;
pub mod rollout;
pub mod schedules;
pub mod secret;
pub mod sim;
pub mod stats;
pub mod status;
pub mod tenant;
pub mod top;
pub mod up;
pub mod usage;

use std::path::PathBuf;

use torpor_model::api::Acknowledgment;
use torpor_model::{Generation, Name, ServiceId};

use crate::package::Package;
use crate::settings::Settings;
use crate::{manifest, output};

/// The ways to name what is built, checked or deployed.
#[derive(clap::Args)]
pub struct Project {
    /// A manifest or its folder; for `check` and `deploy`, also a component [default: torpor.toml]
    path: Option<PathBuf>,
    /// The manifest, whatever its file is called
    #[arg(short = 'f', long = "file", value_name = "MANIFEST", conflicts_with = "path")]
    manifest: Option<PathBuf>,
}

impl Project {
    fn manifest(&self) -> anyhow::Result<PathBuf> {
        let given = self.path.clone().or(self.manifest.clone());
        manifest::given_or_here(given, "start a project with `torpor new`").map(manifest::file_of)
    }

    fn package(self, name: Option<Name>) -> anyhow::Result<Package> {
        let otherwise = "name a .wasm, start a project with `torpor new`";
        match self.path {
            Some(path) => Package::read(&path, name),
            None => Package::of_manifest(&manifest::given_or_here(self.manifest, otherwise)?, name),
        }
    }
}

/// The flag of every verb that changes a service.
#[derive(clap::Args)]
struct Guard {
    /// Only if the service is still at generation N; 0 means that it does not exist
    #[arg(long, value_name = "N")]
    if_generation: Option<u64>,
}

impl Guard {
    fn generation(&self) -> Option<Generation> {
        self.if_generation.map(Generation)
    }
}

/// Prints an acknowledged change. `done` says what became of the service.
fn acknowledge(
    settings: &Settings,
    id: &ServiceId,
    made: Acknowledgment,
    done: &str,
) -> anyhow::Result<()> {
    let text = format_args!("{id} {done}: generation {}", made.generation);
    output::result(settings.json, &Changed { id, made: &made }, text)
}

/// What `--json` prints of a change.
#[derive(serde::Serialize)]
struct Changed<'a> {
    #[serde(flatten)]
    id: &'a ServiceId,
    #[serde(flatten)]
    made: &'a Acknowledgment,
}
