//! `torpor dev`: builds a service, runs it on a node of its own, and shows what it prints.
//!
//! It never deploys to any other cluster, whatever the settings name. Under `--watch`, a failed
//! build or deploy leaves the last good generation serving.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use torpor_model::cluster_file::{ClusterFile, DEFAULT_DIR};
use torpor_model::{Code, Generation, ServiceId};

use super::{Project, logs, up};
use crate::builds::{self, Build};
use crate::client::{Address, Client, service_path};
use crate::input::MANIFEST_NAME;
use crate::local::{Folder, Shape, Walls};
use crate::manifest::{Manifest, Source};
use crate::output;
use crate::package::Package;
use crate::settings::Settings;
use crate::site::rules;
use crate::worker::config;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    project: Project,
    /// Build and deploy again when the manifest, a source, a static file or a file of `build.watch` changes
    #[arg(long)]
    watch: bool,
    /// The node's folder, which keeps its port, secrets and key-value data
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIR)]
    data: PathBuf,
    /// The port for calls; the next two are taken as well [default: a free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    #[command(flatten)]
    walls: Walls,
}

pub async fn run(arguments: Arguments, settings: &Settings) -> anyhow::Result<()> {
    let Arguments { project, watch, data, port, walls } = arguments;
    let path = project.manifest()?;
    let manifest = Manifest::read(&path)?;
    let id = settings.service(manifest.name.clone());
    let serve = async |folder: &Folder, file: &ClusterFile| {
        folder.announce(file)?;
        let client = Client::new(Address::controls(file)?, Some(file.token.clone()))?;
        let port = file.nodes[0].calls.rsplit(':').next().expect("an address has a port");
        let url = format!("http://{}:{port}/", folder.host_of(&id));
        let session = Session { path: &path, id: &id, client: &client, url, settings };
        let logs = logs::follow(&client, service_path(&id), settings);
        tokio::try_join!(session.deploy_all(manifest, watch), logs).map(drop)
    };
    let folder = Folder::open(&data, &Shape::single(port, walls))?;
    up::host(&folder, up::WAIT_DEFAULT.parse()?, serve).await
}

struct Session<'a> {
    path: &'a Path,
    id: &'a ServiceId,
    client: &'a Client,
    url: String,
    settings: &'a Settings,
}

/// When each file was written, and its length. A missing file has no entry.
type Stamps = BTreeMap<PathBuf, (SystemTime, u64)>;

impl Session<'_> {
    /// `manifest` stays the last one that could be read, and says which files to watch.
    async fn deploy_all(&self, mut manifest: Manifest, watch: bool) -> anyhow::Result<()> {
        loop {
            // Inputs are stamped before the build, so that an edit during it is not missed.
            let mut seen = self.manifests();
            let read = Manifest::read(self.path).map(|read| manifest = read);
            seen.extend(inputs(&manifest));
            let built = match read {
                Ok(()) => builds::run(&manifest.builds).await,
                unread => unread,
            };
            seen.extend(sources(&manifest));
            let deployed = match built {
                Ok(()) => self.deploy().await,
                Err(error) => Err(error),
            };
            match deployed {
                Ok(generation) => self.report(generation)?,
                // A conflict is a deleted service with data, and both ways on need the cluster.
                Err(error) if watch || crate::exit::is(&error, Code::Conflict) => {
                    output::progress(format_args!("error: {error:#}"))
                }
                Err(error) => return Err(error),
            }
            if !watch {
                output::progress("Ctrl-C stops it.");
                return Ok(());
            }
            output::progress("Watching for changes. Ctrl-C stops it.");
            self.wait_for_change(&manifest, seen).await;
        }
    }

    /// A Worker's folder may get a manifest at any time.
    fn manifests(&self) -> Stamps {
        let beside = config::project_of(self.path).join(MANIFEST_NAME);
        stamp(config::is_config(self.path).then_some(beside).into_iter().chain([self.path.into()]))
    }

    async fn deploy(&self) -> anyhow::Result<Generation> {
        let package = Package::of_manifest(self.path, None)?;
        ensure!(package.name == self.id.service, "the name changed: start `torpor dev` again");
        Ok(package.deploy(self.client, self.id, None).await?.generation)
    }

    fn report(&self, generation: Generation) -> anyhow::Result<()> {
        let Session { id, url, .. } = self;
        let value = serde_json::json!({
            "tenant": id.tenant, "service": id.service, "generation": generation, "url": url,
        });
        output::result(
            self.settings.json,
            &value,
            format_args!("Generation {generation} serves {url}"),
        )
    }

    /// Returns once the files differ and have come to rest, because editors save in several steps.
    async fn wait_for_change(&self, manifest: &Manifest, seen: Stamps) {
        let mut last = seen.clone();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let mut now = self.manifests();
            now.extend(inputs(manifest).into_iter().chain(sources(manifest)));
            if now != seen && now == last {
                return;
            }
            last = now;
        }
    }
}

fn inputs(manifest: &Manifest) -> Stamps {
    stamp(manifest.builds.iter().flat_map(Build::watched))
}

fn sources(manifest: &Manifest) -> Stamps {
    stamp(manifest.routes.iter().flat_map(|(_, source)| match source {
        Source::Component(path) => vec![path.clone()],
        Source::Files(folder, _) => {
            let published = folder.walk().unwrap_or_default().files.into_values();
            published.chain(rules::NAMES.map(|it| folder.path.join(it))).collect()
        }
    }))
}

fn stamp(paths: impl IntoIterator<Item = PathBuf>) -> Stamps {
    let stamp = |path: PathBuf| {
        let file = path.metadata().ok().filter(|it| it.is_file())?;
        Some((path.canonicalize().ok()?, (file.modified().ok()?, file.len())))
    };
    paths.into_iter().filter_map(stamp).collect()
}
