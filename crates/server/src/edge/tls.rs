//! TLS on the call and control listeners, and which certificate a client is shown.
//!
//! For the name `a.b.c` it is the first of `a.b.c.pem`, `b.c.pem` and `default.pem` in the folder of
//! certificates, or else the node's own as a member. Files are read when a client asks for their
//! name, so one for each tenant costs nothing while it is dormant, and rotating one needs no restart.

mod handshakes;
mod survey;

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::Ticketer;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::Acceptor;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use torpor_model::cluster_file::MEMBERS_DOMAIN;
use torpor_model::text_file;

use self::handshakes::Handshakes;
use super::arrival::Arrivals;
use super::linger::Lingering;
use crate::pool::Pool;
use crate::setup::credentials::provider;
use crate::setup::keyring::Keyring;

/// The first byte of every TLS connection, and of no HTTP request.
pub(super) const HANDSHAKE_RECORD: u8 = 0x16;
const FOLDER: &str = "certificates";
const DEFAULT_NAME: &str = "default";
/// How long a file, or its absence, is remembered.
const REREAD_AFTER: Duration = Duration::from_secs(2);
/// Beyond it, the names that have no certificate are forgotten. Clients choose those.
const LACKING_MAX: usize = 16_384;

pub(crate) struct Certificates {
    folder: PathBuf,
    member: Arc<ServerConfig>,
    files: Mutex<Files>,
    expiries: Mutex<survey::Expiries>,
    reader: Pool,
    handshakes: Handshakes,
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
struct Shown {
    config: Arc<ServerConfig>,
    /// The first in its chain, in Unix seconds.
    expiry: u64,
}

impl Certificates {
    pub fn open(
        credentials: &Path,
        own: Arc<Keyring>,
        threads: usize,
    ) -> anyhow::Result<Arc<Certificates>> {
        let mut member = ServerConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(own);
        member.alpn_protocols = vec!["h2".into(), "http/1.1".into(), "http/1.0".into()];
        member.ticketer = Ticketer::new()?;
        let (folder, reader) = (credentials.join(FOLDER), Pool::start("certificates", 1)?);
        Ok(Arc::new(Certificates {
            folder,
            member: member.into(),
            files: Mutex::default(),
            expiries: Mutex::default(),
            reader,
            handshakes: Handshakes::start(threads)?,
        }))
    }

    pub(super) async fn accept(
        self: &Arc<Self>,
        socket: Lingering,
        arrivals: &mut Arrivals,
    ) -> io::Result<TlsStream<Lingering>> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let host = start.client_hello().server_name().map(str::to_ascii_lowercase);
        let config = self.config_for(host.as_deref()).await;
        let tenant = host.and_then(|host| host.split('.').nth(1)?.parse().ok());
        self.handshakes.finish(tenant, start, config, arrivals).await
    }

    /// Rustls has checked that `host` is a DNS name, so it cannot lead out of the folder.
    async fn config_for(self: &Arc<Self>, host: Option<&str>) -> Arc<ServerConfig> {
        let parent = host.and_then(|host| Some(host.split_once('.')?.1));
        let names = [host, parent, Some(DEFAULT_NAME)].into_iter().flatten();
        for name in names.filter(|_| host != Some(MEMBERS_DOMAIN)) {
            let shown = match self.fresh(name) {
                Some(file) => file.shown,
                None => {
                    let (this, name) = (self.clone(), name.to_owned());
                    self.reader.run(move || this.read(name)).await
                }
            };
            if let Some(shown) = shown {
                return shown.config;
            }
        }
        self.member.clone()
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
        let key = certified(pem, self.member.crypto_provider())?;
        let earlier = |first: u64, it| anyhow::Ok(first.min(survey::expiry(it)?));
        let expiry = key.cert.iter().try_fold(u64::MAX, earlier)?;
        let mut config = ServerConfig::clone(&self.member);
        config.cert_resolver = Arc::new(SingleCertAndKey::from(key));
        Ok(Shown { config: config.into(), expiry })
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("a panic ends the process")
    }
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

fn certified(pem: &[u8], provider: &CryptoProvider) -> anyhow::Result<CertifiedKey> {
    let pem = text_file::decode_ascii(pem)?;
    let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes());
    let key = key.context("it must hold the private key, after the chain of certificates")?;
    Ok(CertifiedKey::from_der(chain, key, provider)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_good_certificate_outlasts_any_number_of_other_names() {
        let folder = tempfile::tempdir().unwrap();
        let own = rcgen::generate_simple_self_signed(["acme".to_owned()]).unwrap();
        let pem = own.cert.pem() + &own.signing_key.serialize_pem();
        let member = ServerConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(
                certified(pem.as_bytes(), &provider()).unwrap(),
            )));
        let certificates = Certificates {
            folder: folder.path().into(),
            member: member.into(),
            files: Mutex::default(),
            expiries: Mutex::default(),
            reader: Pool::start("certificates", 1).unwrap(),
            handshakes: Handshakes::start(1).unwrap(),
        };
        let (path, is_shown) =
            (folder.path().join("acme.pem"), || certificates.read("acme".into()).is_some());
        std::fs::write(&path, pem).unwrap();
        assert!(is_shown());
        std::fs::write(&path, own.cert.pem()).unwrap();
        assert!((0..20_000).all(|number| certificates.read(number.to_string()).is_none()));
        assert!(is_shown());
        std::fs::remove_file(&path).unwrap();
        assert!(!is_shown());
    }
}
