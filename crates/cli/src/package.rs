//! A service as it lies on the user's disk, read whole and checked before anything is sent.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use torpor_model::api::{Change, ChangeBody};
use torpor_model::limits::{CHANGE_BYTES_MAX, COMPONENT_BYTES_MAX};
use torpor_model::{Digest, Generation, Name, Route, ServiceId, Size};

use crate::client::Client;
use crate::exit::Exit;
use crate::manifest::Manifest;
use crate::output;

pub struct Package {
    pub name: Name,
    pub change: ChangeBody,
    components: BTreeMap<Digest, (PathBuf, Bytes)>,
}

impl Package {
    /// Reads a folder, a `.toml` manifest or a bare component. `name` replaces the one found there.
    pub fn read(path: &Path, name: Option<Name>) -> anyhow::Result<Package> {
        if path.is_dir() || path.extension().is_some_and(|it| it.eq_ignore_ascii_case("toml")) {
            return Package::of_manifest(path, name);
        }
        let stem = || path.file_stem().unwrap_or_default().to_string_lossy().parse();
        let name = name.map_or_else(stem, Ok).map_err(|invalid| {
            Exit::Usage.because(format_args!("{invalid}: choose the service's name with --name"))
        })?;
        let mut package = Package::named(name);
        package.change.component = Some(package.add_component(path.into())?);
        Ok(package)
    }

    pub fn of_manifest(path: &Path, name: Option<Name>) -> anyhow::Result<Package> {
        let manifest = Manifest::read(path)?;
        let mut package = Package::named(name.unwrap_or(manifest.name));
        let mut routes = Vec::new();
        for (prefix, source) in manifest.routes {
            routes.push(Route { prefix, component: package.add_component(source)? });
        }
        package.change = ChangeBody {
            routes: Some(routes),
            limits: Some(manifest.limits),
            variables: Some(manifest.variables),
            capabilities: Some(manifest.capabilities),
            schedules: Some(manifest.schedules),
            sticky_header: manifest.sticky_header,
            ..ChangeBody::default()
        };
        package.validate().with_context(|| path.display().to_string())?;
        Ok(package)
    }

    fn named(name: Name) -> Package {
        Package { name, change: ChangeBody::default(), components: BTreeMap::new() }
    }

    fn add_component(&mut self, path: PathBuf) -> anyhow::Result<Digest> {
        let code = read_at_most(&path, COMPONENT_BYTES_MAX, "a component")?;
        let digest = Digest::of(&code);
        self.components.insert(digest, (path, code.into()));
        Ok(digest)
    }

    /// The cluster checks the same, but only after the uploads.
    fn validate(&self) -> anyhow::Result<()> {
        Change::try_from(self.change.clone())?;
        let (bytes, max) = (serde_json::to_vec(&self.change)?.len(), Size(CHANGE_BYTES_MAX as u64));
        ensure!(bytes <= CHANGE_BYTES_MAX, "the settings take {bytes} bytes, but may take {max}");
        Ok(())
    }

    pub async fn deploy(
        &self,
        client: &Client,
        service: &ServiceId,
        if_generation: Option<Generation>,
    ) -> anyhow::Result<Generation> {
        for (digest, (path, code)) in &self.components {
            let path = path.display();
            output::progress(format_args!("Uploading {path} ({} KiB)", code.len().div_ceil(1024)));
            let uploaded = client.upload(service, *digest, code.clone()).await;
            uploaded.with_context(|| format!("cannot upload {path}"))?;
        }
        client.change(service, Some(&self.change), if_generation).await
    }
}

/// Reads a file that holds `what`.
pub fn read_at_most(path: &Path, bytes_max: usize, what: &str) -> anyhow::Result<Vec<u8>> {
    let read = || take_at_most(File::open(path)?, bytes_max, what);
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Counts while it reads, because pipes and devices state no length.
pub fn take_at_most(source: impl Read, bytes_max: usize, what: &str) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(bytes_max as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= bytes_max, "{what} may be at most {}", Size(bytes_max as u64));
    Ok(bytes)
}
