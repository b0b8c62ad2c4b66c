//! `torpor deploy`. Exit 0 is the acknowledgment: every later call runs the new generation.

use torpor_model::Name;
use torpor_model::activation::Secrets;

use super::{Guard, Project, acknowledge};
use crate::exit::Exit;
use crate::manifest::Manifest;
use crate::package::Package;
use crate::settings::Settings;
use crate::{builds, oci};

#[derive(clap::Args)]
#[command(after_help = "PATH may also be oci://HOST/REPOSITORY[:TAG][@sha256:HEX].")]
pub struct Arguments {
    #[command(flatten)]
    project: Project,
    /// Run the manifest's build commands first
    #[arg(long)]
    build: bool,
    /// The service [default: the manifest's name, or the component's file name]
    #[arg(long, value_name = "SERVICE")]
    name: Option<Name>,
    /// Give the new revision only this percentage of the calls
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=100))]
    canary: Option<u8>,
    /// Also set this secret, to the value of the environment variable of the same name
    #[arg(long = "secret", value_name = "NAME")]
    secrets: Vec<String>,
    /// Upload all static files, also those that the service has already
    #[arg(long)]
    upload_all: bool,
    #[command(flatten)]
    guard: Guard,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { project, build, name, canary, secrets, upload_all, guard } = arguments;
    if build {
        builds::run_without(&Manifest::read(&project.manifest()?)?.builds, &secrets).await?;
    }
    let path = project.path.as_deref().and_then(|path| path.to_str());
    let mut package = match path.filter(|path| path.starts_with(oci::SCHEME)) {
        Some(text) => {
            let reference = text.parse().map_err(|invalid| Exit::Usage.because(invalid))?;
            Package::pull(&reference, name).await?
        }
        None => project.package(name)?,
    };
    (package.change.canary, package.uploads_all) = (canary, upload_all);
    if !secrets.is_empty() {
        let secrets = secrets.into_iter().map(super::secret::from_environment);
        package.change.secrets = Some(Secrets(secrets.collect::<Result<_, _>>()?));
    }
    let id = settings.service(package.name.clone());
    let made = package.deploy(&settings.client()?, &id, guard.generation()).await?;
    let done = match canary {
        Some(percent @ ..100) => &format!("has a canary at {percent}%"),
        _ => "deployed",
    };
    acknowledge(settings, &id, made, done)
}
