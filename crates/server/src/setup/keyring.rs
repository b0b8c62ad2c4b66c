//! The part of a node's credentials that can be replaced while it serves: whom it trusts, what it
//! shows, and the digest of the operator's token.
//!
//! An update must be signed by an authority that the node trusts, so the operator's token alone can
//! neither admit a stranger nor lock the operator out. Each replaces one file, and only if the node
//! can start from the result. Connections that are open stay as they are.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock};

use anyhow::{Context, ensure};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use torpor_core::map::NodeId;
use torpor_model::cluster_file::AUTHORITY_FILE_NAME;
use torpor_model::{Code, Digest, Problem};

use super::credentials::{
    CERTIFICATE_FILE, CHARTER_FILE, Charter, KEY_FILE, mutual_tls, provider, read_file,
};
use super::rotation::{Holder, Replacement, SignedUpdate, Update};
use crate::durable::write_durably;

const UNPOISONED: &str = "a panic ends the process";

pub(crate) struct Keyring {
    pub holder: Holder,
    dir: PathBuf,
    current: RwLock<Arc<Keys>>,
    /// Held for a whole update. Readers of `current` never wait for the disk.
    stored: Mutex<Stored>,
}

pub(crate) struct Keys {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    pub operator_token: Digest,
    shown: Arc<CertifiedKey>,
}

#[derive(Clone)]
struct Stored {
    charter: Charter,
    authorities: Vec<u8>,
    /// The first key in it counts. An update puts that beside its certificate, to write both at once.
    identity: Vec<u8>,
}

impl Keyring {
    pub fn load(dir: &Path, charter: &Charter, holder: Holder) -> anyhow::Result<Arc<Keyring>> {
        let read = |file| read_file(&dir.join(file), |bytes| Ok(bytes.to_vec()));
        let mut identity = read(CERTIFICATE_FILE)?;
        if PrivateKeyDer::from_pem_slice(&identity).is_err() {
            identity = [identity, read(KEY_FILE)?].join(&b'\n');
        }
        let (charter, authorities) = (charter.clone(), read(AUTHORITY_FILE_NAME)?);
        let stored = Stored { charter, authorities, identity };
        let (name, place) = (&holder.name, dir.display());
        let unusable = || format!("cannot use the credentials in {place}");
        let is_own = stored.is_of(&holder).with_context(unusable)?;
        ensure!(is_own, "the certificate in {place} is not that of {name} in this cluster");
        let keys = stored.keys().with_context(unusable)?;
        let (current, stored) = (Arc::new(keys).into(), stored.into());
        Ok(Arc::new(Keyring { holder, dir: dir.into(), current, stored }))
    }

    pub fn keys(&self) -> Arc<Keys> {
        self.current.read().expect(UNPOISONED).clone()
    }

    /// Waits for the disk.
    pub fn update(&self, signed: &SignedUpdate) -> Result<(), Problem> {
        let mut stored = self.stored.lock().expect(UNPOISONED);
        if !stored.vouches_for(signed) {
            return Err(Code::Forbidden.because("no authority that this node trusts signed this"));
        }
        let (mut next, dir) = (stored.clone(), &self.dir);
        let mut check = || {
            let Update { holder, replacement } = serde_json::from_str(&signed.update)?;
            ensure!(holder == self.holder, "it is for {}", holder.name);
            let (file, bytes) = next.replace(replacement);
            ensure!(next.is_of(&holder)?, "the certificate is another member's");
            next.check_signed()?;
            Ok((file, bytes, next.keys()?))
        };
        let (file, bytes, keys) = check().map_err(|error: anyhow::Error| {
            Code::Conflict.because(format!("this node cannot use the update: {error:#}"))
        })?;
        write_durably(&dir.join(file), &bytes).map_err(|error| {
            Code::ShardUnavailable
                .because(format!("cannot write {file} of the credentials: {error}"))
        })?;
        if file == CERTIFICATE_FILE {
            let _unused_if_it_stays = std::fs::remove_file(dir.join(KEY_FILE));
        }
        (*stored, *self.current.write().expect(UNPOISONED)) = (next, Arc::new(keys));
        tracing::info!(event = "CredentialsReplaced", file, "took new credentials");
        Ok(())
    }
}

impl Stored {
    /// Returns the file that holds the change, and its content.
    fn replace(&mut self, replacement: Replacement) -> (&'static str, Vec<u8>) {
        match replacement {
            Replacement::Authorities(pem) => {
                self.authorities = pem.into();
                (AUTHORITY_FILE_NAME, self.authorities.clone())
            }
            Replacement::Identity(pem) => {
                self.identity = pem.into();
                (CERTIFICATE_FILE, self.identity.clone())
            }
            Replacement::OperatorToken(digest) => {
                self.charter.operator_token = digest;
                (CHARTER_FILE, self.charter.encode())
            }
        }
    }

    fn vouches_for(&self, SignedUpdate { update, signatures }: &SignedUpdate) -> bool {
        let algorithms = provider().signature_verification_algorithms.all;
        let signed = |authority: &CertificateDer, signature: &[u8]| {
            webpki::EndEntityCert::try_from(authority).is_ok_and(|key| {
                let verify = |it| key.verify_signature(it, update.as_bytes(), signature).is_ok();
                algorithms.iter().copied().any(verify)
            })
        };
        // One by the authority that goes, and one by the authority that comes.
        signatures.iter().take(2).flat_map(hex::decode).any(|signature| {
            let mut authorities = CertificateDer::pem_slice_iter(&self.authorities).flatten();
            authorities.any(|authority| signed(&authority, &signature))
        })
    }

    fn certificate(&self) -> anyhow::Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(&self.identity).context(CERTIFICATE_FILE)
    }

    fn roots(&self) -> anyhow::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(&self.authorities) {
            roots.add(authority.context(AUTHORITY_FILE_NAME)?)?;
        }
        Ok(roots)
    }

    fn is_of(&self, holder: &Holder) -> anyhow::Result<bool> {
        Ok(self.charter.proves(&self.certificate()?, NodeId(holder.number), &self.charter.map))
    }

    /// Peers trust what this node does, so steps out of order would cut it off.
    fn check_signed(&self) -> anyhow::Result<()> {
        rustls::client::verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(&self.certificate()?)?,
            &self.roots()?,
            &[],
            UnixTime::now(),
            provider().signature_verification_algorithms.all,
        )
        .context("it would not trust its own certificate")
    }

    fn keys(&self) -> anyhow::Result<Keys> {
        let key = PrivateKeyDer::from_pem_slice(&self.identity).context(KEY_FILE)?;
        let shown =
            CertifiedKey::from_der(vec![self.certificate()?], key.clone_key(), &provider())?;
        let (acceptor, connector) = mutual_tls(self.roots()?.into(), self.certificate()?, key)?;
        let operator_token = self.charter.operator_token;
        Ok(Keys { acceptor, connector, operator_token, shown: shown.into() })
    }
}

impl ResolvesServerCert for Keyring {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.keys().shown.clone())
    }
}

impl std::fmt::Debug for Keyring {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.holder.fmt(f)
    }
}
