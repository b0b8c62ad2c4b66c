//! The certificates in a node's own folder.
//!
//! For the name `a.b.c` it is the first of `a.b.c.pem`, `b.c.pem` and `default.pem`. Files are read when a client asks
//! for their name, so one for each tenant costs nothing while it is dormant, and rotating one needs no restart.

mod survey;

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;

use crate::certificates::pem::{Identity, covers};
use crate::certificates::unix_ms;
use crate::pool::Pool;

const FOLDER: &str = "certificates";
const DEFAULT_NAME: &str = "default";
/// How long a file, or its absence, is remembered.
const REREAD_AFTER: Duration = Duration::from_secs(2);
/// Beyond it, the names that have no certificate are forgotten. Clients choose those.
const LACKING_MAX: usize = 16_384;

pub(crate) struct Folder {
    folder: PathBuf,
    member: Arc<ServerConfig>,
    files: Mutex<Files>,
    expiries: Mutex<survey::Expiries>,
    reader: Pool,
}

#[derive(Default)]
struct Files {
    /// Each may be the only good copy that is left. The folder bounds their number.
    usable: HashMap<String, File>,
    lacking: HashMap<String, File>,
}

impl Files {
    fn get(&self, name: &str) -> Option<&File> {
        self.usable.get(name).or_else(|| self.lacking.get(name))
    }

    fn insert(&mut self, name: String, file: File) {
        let Files { usable, lacking } = self;
        if lacking.len() >= LACKING_MAX {
            lacking.clear();
        }
        let (to, other) = if file.shown.is_some() { (usable, lacking) } else { (lacking, usable) };
        other.remove(&name);
        to.insert(name, file);
    }
}

#[derive(Clone)]
struct File {
    read: Instant,
    pem: Arc<[u8]>,
    /// From the last content that could be used. None if the file is absent.
    shown: Option<Shown>,
}

#[derive(Clone)]
pub(super) struct Shown {
    pub config: Arc<ServerConfig>,
    leaf: Arc<CertificateDer<'static>>,
    /// The first in its chain, in Unix seconds.
    expiry: u64,
}

impl Shown {
    pub fn is_valid_for(&self, host: &str) -> bool {
        unix_ms() / 1000 < self.expiry && covers(&self.leaf, host)
    }
}

impl Folder {
    pub(super) fn open(credentials: &Path, member: Arc<ServerConfig>) -> io::Result<Arc<Folder>> {
        let (folder, reader) = (credentials.join(FOLDER), Pool::start("certificates", 1)?);
        let (files, expiries) = Default::default();
        Ok(Arc::new(Folder { folder, member, files, expiries, reader }))
    }

    /// Rustls has checked that `host` is a DNS name, so it cannot lead out of the folder.
    pub(super) async fn find(self: &Arc<Self>, host: Option<&str>) -> Option<Shown> {
        let parent = host.and_then(|host| Some(host.split_once('.')?.1));
        for name in [host, parent, Some(DEFAULT_NAME)].into_iter().flatten() {
            let shown = match self.fresh(name) {
                Some(file) => file.shown,
                None => {
                    let (this, name) = (self.clone(), name.to_owned());
                    self.reader.run(move || this.read(name)).await
                }
            };
            if shown.is_some() {
                return shown;
            }
        }
        None
    }

    fn fresh(&self, name: &str) -> Option<File> {
        self.files().get(name).filter(|file| file.read.elapsed() < REREAD_AFTER).cloned()
    }

    fn read(&self, name: String) -> Option<Shown> {
        let (path, last) =
            (self.folder.join(format!("{name}.pem")), self.files().get(&name).cloned());
        let (pem, shown) = match (read_file(&path).transpose(), last) {
            (None, _) => Default::default(),
            (Some(Ok(pem)), Some(last)) if *last.pem == pem => (last.pem, last.shown),
            (Some(pem), last) => {
                let shown = pem
                    .as_ref()
                    .map_err(|it| anyhow::anyhow!("{it}"))
                    .and_then(|it| self.serving(it));
                let shown = shown.inspect_err(|error| log_unusable(&path, error));
                (pem.unwrap_or_default().into(), shown.ok().or(last.and_then(|it| it.shown)))
            }
        };
        self.files().insert(name, File { read: Instant::now(), pem, shown: shown.clone() });
        shown
    }

    fn serving(&self, pem: &[u8]) -> anyhow::Result<Shown> {
        let Identity { certified, validity, .. } = Identity::parse(pem)?;
        let (leaf, expiry) = (certified.cert[0].clone().into(), validity.end / 1000);
        Ok(Shown { config: super::showing(certified, &self.member).into(), leaf, expiry })
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("a panic ends the process")
    }
}

/// Fails if a node that starts could not use one of its files.
pub(crate) fn check_files(credentials: &Path) -> anyhow::Result<()> {
    for entry in std::fs::read_dir(credentials.join(FOLDER)).into_iter().flatten() {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "pem") {
            let parsed = || Identity::parse(&std::fs::read(&path)?);
            parsed().with_context(|| format!("cannot use {}", path.display()))?;
        }
    }
    Ok(())
}

fn log_unusable(path: &Path, error: &anyhow::Error) {
    let (file, cause) = (path.display(), format!("{error:#}"));
    tracing::warn!(event = "CertificateUnusable", %file, cause, "cannot use a file")
}

/// A link that leads nowhere is a file that cannot be read, and not one that was deleted.
fn read_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if is_absent(&error) && !path.is_symlink() => Ok(None),
        read => read.map(Some),
    }
}

/// A name that is too long for a file has none either.
fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::setup::credentials::provider;

    #[test]
    fn the_last_good_certificate_outlasts_any_number_of_other_names() {
        let folder = tempfile::tempdir().unwrap();
        let own = rcgen::generate_simple_self_signed(["acme".to_owned()]).unwrap();
        let pem = own.cert.pem() + &own.signing_key.serialize_pem();
        let member = ServerConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(rustls::server::ResolvesServerCertUsingSni::new()));
        let certificates = Folder::open(folder.path(), member.into()).unwrap();
        std::fs::create_dir(&certificates.folder).unwrap();
        let (path, is_shown) =
            (certificates.folder.join("acme.pem"), || certificates.read("acme".into()).is_some());
        std::fs::write(&path, pem).unwrap();
        assert!(is_shown());
        std::fs::write(&path, own.cert.pem()).unwrap();
        assert!((0..20_000).all(|number| certificates.read(number.to_string()).is_none()));
        assert!(is_shown());
        std::fs::remove_file(&path).unwrap();
        assert!(!is_shown());
    }
}
