//! `torpor deploy`. Exit 0 is the acknowledgment: every later call runs the new generation.

use std::path::PathBuf;

use torpor_model::Name;
use torpor_model::activation::Secrets;

use super::{Guard, acknowledge};
use crate::manifest;
use crate::package::Package;
use crate::settings::Settings;

#[derive(clap::Args)]
pub struct Arguments {
    /// A component, a manifest, or a manifest's folder [default: torpor.toml]
    path: Option<PathBuf>,
    /// The manifest, whatever its file is called
    #[arg(short = 'f', long = "file", value_name = "MANIFEST", conflicts_with = "path")]
    manifest: Option<PathBuf>,
    /// The service [default: the manifest's name, or the component's file name]
    #[arg(long, value_name = "SERVICE")]
    name: Option<Name>,
    /// Give the new revision only this percentage of the calls
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    canary: Option<u8>,
    /// Also set this secret, to the value of the environment variable of the same name
    #[arg(long = "secret", value_name = "NAME")]
    secrets: Vec<String>,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { path, manifest, name, canary, secrets, guard } = arguments;
    let mut package = match path {
        Some(path) => Package::read(&path, name)?,
        None => Package::of_manifest(&manifest::given_or_here(manifest, "name a .wasm")?, name)?,
    };
    package.change.canary = canary;
    if !secrets.is_empty() {
        let secrets = secrets.into_iter().map(super::secret::from_environment);
        package.change.secrets = Some(Secrets(secrets.collect::<Result<_, _>>()?));
    }
    let id = settings.service(package.name.clone());
    let generation = package.deploy(&settings.client()?, &id, guard.generation()).await?;
    let done = match canary {
        Some(percent @ ..100) => &format!("has a canary at {percent}%"),
        _ => "deployed",
    };
    acknowledge(settings, &id, generation, done)
}
