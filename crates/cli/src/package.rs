//! A service as it lies on the user's disk, read and checked before anything is sent.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use torpor_model::api::{Acknowledgment, Change, ChangeBody};
use torpor_model::limits::{CHANGE_BYTES_MAX, COMPONENT_BYTES_MAX};
use torpor_model::{Digest, Generation, Name, Route, ServiceId, Size};

use crate::client::Client;
use crate::exit::{Exit, Stop};
use crate::input::read_at_most;
use crate::manifest::{Manifest, Source};
use crate::oci::Reference;
use crate::site::{Site, Stored, rules};
use crate::worker::stores::{self, Namespace};
use crate::{bare, output, worker};

pub struct Package {
    pub name: Name,
    /// With `routes` and all settings for a manifest, and otherwise with only a `component`.
    pub change: ChangeBody,
    /// Each with the file or the reference that it came from.
    pub components: BTreeMap<Digest, (String, Bytes)>,
    /// By their places among the routes. Those get their digests as their files are uploaded.
    pub sites: BTreeMap<usize, Site>,
    /// Also those files that the service has already.
    pub uploads_all: bool,
    namespaces: Option<Vec<Namespace>>,
}

impl Package {
    /// Reads a folder, a `.toml` manifest, a Worker's configuration or a bare component. `name` replaces the one found there.
    pub fn read(path: &Path, name: Option<Name>) -> anyhow::Result<Package> {
        let is_toml = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("toml"));
        if path.is_dir() || is_toml || worker::config::is_config(path) {
            return Package::of_manifest(path, name);
        }
        let name = name_or(name, &path.file_stem().unwrap_or_default().to_string_lossy())?;
        let mut package = Package::named(name);
        package.change.component = Some(package.add_file(path)?);
        Ok(package)
    }

    pub async fn pull(reference: &Reference, name: Option<Name>) -> anyhow::Result<Package> {
        let mut package = Package::named(name_or(name, reference.last_segment())?);
        output::progress(format_args!("Pulling {reference}"));
        let (resolved, code) =
            reference.pull().await.with_context(|| format!("cannot pull {reference}"))?;
        package.change.component = Some(package.add(resolved.to_string(), code));
        Ok(package)
    }

    pub fn of_manifest(path: &Path, name: Option<Name>) -> anyhow::Result<Package> {
        let manifest = Manifest::read(path)?;
        let mut package = Package::named(name.unwrap_or(manifest.name));
        let mut routes = Vec::new();
        for (prefix, source) in manifest.routes {
            let unbuilt = !manifest.builds.is_empty() && !source.path().exists();
            ensure!(!unbuilt, "{} does not exist: run `torpor build`", source.path().display());
            let (component, files) = match source {
                Source::Component(path) => (package.add_file(&path)?, None),
                Source::Files(folder, mut files) => {
                    rules::add_to(&mut Arc::make_mut(&mut files).pages, &folder.path)?;
                    package.sites.insert(routes.len(), Site::read(&folder, &files)?);
                    (Digest([0; _]), Some(files))
                }
            };
            routes.push(Route { prefix, component, files });
        }
        for (_, code) in package.components.values() {
            manifest.builds.iter().try_for_each(|it| it.check(code))?;
        }
        package.namespaces = manifest.namespaces;
        package.change = ChangeBody {
            routes: Some(routes),
            limits: Some(manifest.limits),
            variables: Some(manifest.variables),
            capabilities: Some(manifest.capabilities),
            schedules: Some(manifest.schedules),
            sticky_header: manifest.sticky_header,
            credential_headers: manifest.credential_headers,
            streaming: manifest.streaming,
            websockets: manifest.websockets,
            jobs: manifest.jobs,
            ..ChangeBody::default()
        };
        package.validate().with_context(|| path.display().to_string())?;
        Ok(package)
    }

    fn named(name: Name) -> Package {
        let (change, components, sites, uploads_all, namespaces) = Default::default();
        Package { name, change, components, sites, uploads_all, namespaces }
    }

    fn add_file(&mut self, path: &Path) -> anyhow::Result<Digest> {
        let code = read_at_most(path, COMPONENT_BYTES_MAX, "a component")?;
        Ok(self.add(path.display().to_string(), code.into()))
    }

    fn add(&mut self, origin: String, code: Bytes) -> Digest {
        let digest = Digest::of(&code);
        self.components.insert(digest, (origin, code));
        digest
    }

    pub fn routes_with_files(&mut self) -> impl Iterator<Item = (&mut Route, &Site)> {
        let routes = self.change.routes.iter_mut().flatten().enumerate();
        routes.filter_map(|(place, route)| Some((route, self.sites.get(&place)?)))
    }

    /// The cluster checks the same, but only after the uploads.
    fn validate(&self) -> anyhow::Result<()> {
        let mut change = self.change.clone();
        stores::assign(self.namespaces.as_deref().unwrap_or_default(), &[], &mut change)?;
        Change::try_from(change)?;
        let (bytes, max) = (serde_json::to_vec(&self.change)?.len(), Size(CHANGE_BYTES_MAX as u64));
        ensure!(bytes <= CHANGE_BYTES_MAX, "the settings take {bytes} bytes, but may take {max}");
        Ok(())
    }

    pub async fn deploy(
        mut self,
        client: &Client,
        service: &ServiceId,
        if_generation: Option<Generation>,
    ) -> anyhow::Result<Acknowledgment> {
        if let Some(namespaces) = &self.namespaces {
            stores::assign(namespaces, &stores::history(client, service).await?, &mut self.change)?;
        }
        for (digest, (path, code)) in &self.components {
            output::progress(format_args!("Uploading {path} ({} KiB)", code.len().div_ceil(1024)));
            warn_of(path, code);
            let uploaded = client.upload(service, *digest, code.clone()).await;
            uploaded.with_context(|| format!("cannot upload {path}"))?;
        }
        let mut stored = match self.uploads_all || self.sites.is_empty() {
            true => Stored::distrusted(),
            false => Stored::of(client, service).await?,
        };
        for (route, site) in self.routes_with_files() {
            let uploaded = site.upload(client, service, &mut stored).await;
            route.component = uploaded.with_context(|| format!("cannot upload {}", site.origin))?;
        }
        match self.change.component {
            Some(it) => bare::deploy(client, service, (it, &self.change), if_generation).await,
            None => client.change(service, &self.change, if_generation).await,
        }
    }
}

/// Prints the warnings that a node gives for this upload, and returns them.
pub fn warn_of(origin: &str, code: &[u8]) -> Vec<&'static str> {
    let warnings = torpor_cell::upload_warnings(code);
    warnings.iter().for_each(|it| output::progress(format_args!("warning: {origin}: {it}")));
    warnings
}

/// The name that was given, or else the one that a file, a folder or a repository has.
pub fn name_or(given: Option<Name>, found: &str) -> Result<Name, Stop> {
    given.map_or_else(|| found.parse(), Ok).map_err(|invalid| {
        Exit::Usage.because(format_args!("{invalid}: choose the service's name with --name"))
    })
}
