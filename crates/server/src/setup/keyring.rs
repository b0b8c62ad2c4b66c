//! The part of a node's credentials that can be replaced while it serves: whom it trusts, what it
//! shows, and the digest of the operator's token.
//!
//! An update must be signed by an authority that the node trusts, so the operator's token alone can
//! neither admit a stranger nor lock the operator out. Each replaces one file, and only if the node
//! can start from the result.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use torpor_core::config::TICK;
use torpor_core::control::ControlRequest;
use torpor_model::cluster_file::AUTHORITY_FILE_NAME;
use torpor_model::{Code, Digest, Name, Problem};
use torpor_state::map::NodeId;

use super::credentials::{
    CERTIFICATE_FILE, CHARTER_FILE, Charter, KEY_FILE, Timeless, mutual_tls, provider, read_file,
};
use super::operator::{OperatorToken, Origin};
use super::rotation::{Holder, Replacement, SignedUpdate, Update};
use crate::driver::Inputs;
use crate::durable::write_durably;

/// In the data folder, and after the witness's name. One that is lost or damaged is written again.
const RECORD_FILE: &str = "operator-token-1.json";
const UNPOISONED: &str = "a panic ends the process";
/// How long after its start a node waits to hear a peer's record of the operator's token. Peers dial
/// it again within 2 s, even in the largest cluster.
const PEER_WAIT: Duration = Duration::from_secs(3);

pub(crate) struct Keyring {
    pub cluster: Name,
    name: Name,
    node: NodeId,
    dir: PathBuf,
    record_paths: OnceLock<[PathBuf; 2]>,
    current: watch::Sender<Arc<Keys>>,
    /// Whether a peer has told its record of the operator's token.
    compared: watch::Sender<bool>,
    loaded: Instant,
    /// The core has no request with a token whose serial is below this.
    told: AtomicU64,
    /// Held for a whole update. Readers of `current` never wait for the disk.
    stored: Mutex<Stored>,
}

pub(crate) struct Keys {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    pub operator: OperatorToken,
    roots: Arc<RootCertStore>,
    shown: Arc<CertifiedKey>,
    /// Of the authorities and of what is shown.
    certificates: Digest,
    authorities: String,
}

#[derive(Clone)]
struct Stored {
    charter: Charter,
    authorities: Vec<u8>,
    /// The first key in it counts. An update puts that beside its certificate, to write both at once.
    identity: Vec<u8>,
}

/// Credentials that were put back may not know who signed the record, so this shows that it is whole.
#[derive(serde::Serialize, serde::Deserialize)]
struct RecordCopy {
    #[serde(flatten)]
    record: OperatorToken,
    checksum: Digest,
}

fn checksum(record: &OperatorToken) -> Digest {
    Digest::of(&serde_json::to_vec(record).expect("it encodes"))
}

impl Keyring {
    pub fn load(
        dir: &Path,
        charter: &Charter,
        name: &Name,
        node: NodeId,
    ) -> anyhow::Result<Arc<Keyring>> {
        let read = |file| read_file(&dir.join(file), |bytes| Ok(bytes.to_vec()));
        let mut identity = read(CERTIFICATE_FILE)?;
        if PrivateKeyDer::from_pem_slice(&identity).is_err() {
            identity = [identity, read(KEY_FILE)?].join(&b'\n');
        }
        let (charter, authorities) = (charter.clone(), read(AUTHORITY_FILE_NAME)?);
        let stored = Stored { charter, authorities, identity };
        let place = dir.display();
        let unusable = || format!("cannot use the credentials in {place}");
        let is_own = stored.is_of(node).with_context(unusable)?;
        ensure!(is_own, "the certificate in {place} is not that of {name} in this cluster");
        let keys = stored.keys().with_context(unusable)?;
        Ok(Arc::new(Keyring {
            cluster: stored.charter.cluster_id.clone(),
            name: name.clone(),
            node,
            dir: dir.into(),
            record_paths: OnceLock::new(),
            current: watch::Sender::new(Arc::new(keys)),
            compared: watch::Sender::new(false),
            loaded: Instant::now(),
            told: stored.charter.operator().serial().unwrap_or_default().into(),
            stored: stored.into(),
        }))
    }

    pub fn keys(&self) -> Arc<Keys> {
        self.current.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Keys>> {
        self.current.subscribe()
    }

    pub fn holder(&self) -> Holder {
        let keys = self.keys();
        Holder {
            cluster: self.cluster.clone(),
            name: self.name.clone(),
            number: self.node.0,
            token_serial: keys.operator.serial().unwrap_or_default(),
            token: Some(keys.operator.digest),
            certificates: Some(keys.certificates),
            authorities: keys.authorities.clone(),
            drill: false,
        }
    }

    /// Keeps copies of the token's record in `data` and beside `witness` from now on, and takes one
    /// that is newer. So an old token comes back only with all three, even on a node that reaches no peer.
    pub fn keep_records(&self, data: &Path, witness: &Path) {
        let paths = [data.join(RECORD_FILE), witness.with_added_extension(RECORD_FILE)];
        let copies = self.record_paths.get_or_init(|| paths).each_ref().map(|path| {
            let copy = read_file(path, |bytes| Ok(serde_json::from_slice::<RecordCopy>(bytes)?));
            copy.ok().filter(|it| it.checksum == checksum(&it.record)).map(|it| it.record)
        });
        let mut stored = self.stored.lock().expect(UNPOISONED);
        // A node that was made from a join token takes any record, and so only a peer's.
        if stored.charter.operator().serial().is_none() {
            return;
        }
        let [in_data, at_witness] = copies.clone();
        if let Some(copy) = in_data {
            // It was verified before it was written, perhaps by an authority that put-back
            // credentials do not know.
            self.take_if_newer(copy, &mut stored, |_, signed| {
                let update = serde_json::from_str::<Update>(&signed.update);
                update.is_ok_and(|it| it.holder.cluster == self.cluster)
            });
        }
        if let Some(copy) = at_witness {
            // Others may be able to write in that folder.
            self.take_if_newer(copy, &mut stored, Stored::vouches_for);
        }
        let own = stored.charter.operator().digest;
        if !copies.iter().all(|copy| copy.as_ref().is_some_and(|it| it.digest == own)) {
            self.copy_record(&stored);
        }
    }

    fn copy_record(&self, stored: &Stored) {
        let record = stored.charter.operator();
        let paths = self.record_paths.get().filter(|_| record.serial() > Some(0));
        let copy = RecordCopy { checksum: checksum(&record), record };
        for path in paths.into_iter().flatten() {
            if let Err(cause) = write_durably(path, &serde_json::to_vec(&copy).expect("it encodes"))
            {
                let path = path.display();
                tracing::warn!(event = "TokenUncopied", %path, %cause, "the credentials have it");
            }
        }
    }

    /// Comes before judging the operator's token, as a node that has just started may have an old one.
    pub async fn await_peer(&self) {
        let mut compared = self.compared.subscribe();
        let told = compared.wait_for(|compared| *compared);
        // The operator must be able to look at a node that is cut off, and to recover from it.
        let _cut_off = tokio::time::timeout_at(self.loaded + PEER_WAIT, told).await.is_err();
    }

    /// Stops the changes that wait in the core, if they came with a token that has been replaced.
    pub async fn tell(&self, inputs: &Inputs) {
        let serial = self.keys().operator.serial().unwrap_or_default();
        while self.told.load(Relaxed) < serial {
            let request = ControlRequest::OperatorToken { serial };
            match async { inputs.control_seat(None)?.ask(request, None).await }.await {
                Ok(_) => _ = self.told.fetch_max(serial, Relaxed),
                Err(_overloaded) => tokio::time::sleep(TICK).await,
            }
        }
    }

    /// Takes a peer's record of the operator's token, if that is newer. Waits for the disk.
    pub fn learn(&self, told: OperatorToken) {
        let is_record = told.serial().is_some();
        self.take_if_newer(told, &mut self.stored.lock().expect(UNPOISONED), Stored::vouches_for);
        self.compared.send_modify(|compared| *compared |= is_record);
    }

    fn take_if_newer(
        &self,
        told: OperatorToken,
        stored: &mut Stored,
        is_genuine: impl Fn(&Stored, &SignedUpdate) -> bool,
    ) {
        let own = stored.charter.operator().serial();
        let vouched = match &told.origin {
            _ if told.serial() <= own => None,
            // The authority that signed it may have been replaced since.
            _ if own.is_none() => Some(told),
            Origin::Rotation { update, .. } if is_genuine(stored, update) => {
                OperatorToken::rotated_by(update).filter(|it| it.serial() > own)
            }
            _ => None,
        };
        if let Some(token) = vouched {
            stored.charter.set_operator(token);
            self.current.send_replace(stored.keys().expect("only the token is new").into());
            tracing::info!(event = "TokenLearned", "took a newer record of the operator's token");
            if let Err(error) = stored.charter.write(&self.dir.join(CHARTER_FILE)) {
                tracing::warn!(event = "TokenUnsaved", cause = %error, "must learn it at each start");
            }
            self.copy_record(stored);
        }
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
            let own = self.holder();
            let is_own = (&holder.cluster, &holder.name, holder.number)
                == (&own.cluster, &own.name, own.number);
            ensure!(is_own, "it is for {}", holder.name);
            let (file, bytes) = next.replace(replacement, signed)?;
            ensure!(next.is_of(self.node)?, "the certificate is another member's");
            let keys = next.keys()?;
            let is_timely =
                [holder.certificates, Some(keys.certificates)].contains(&own.certificates);
            ensure!(is_timely, "it is for credentials that have been replaced since");
            // Peers trust what this node does, so steps out of order would cut it off.
            keys.trust(&next.certificate()?).context("it would not trust its own certificate")?;
            Ok((file, bytes, keys))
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
        if file == CHARTER_FILE {
            self.copy_record(&next);
        }
        *stored = next;
        self.current.send_replace(keys.into());
        tracing::info!(event = "CredentialsReplaced", file, "took new credentials");
        Ok(())
    }
}

impl Keys {
    pub fn trust(&self, certificate: &CertificateDer) -> Result<(), rustls::Error> {
        rustls::client::verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(certificate)?,
            &self.roots,
            &[],
            Timeless::NOW,
            provider().signature_verification_algorithms.all,
        )
    }

    /// Whether an authority that this node trusts has signed `message`.
    pub fn vouch_for(&self, message: &[u8], signature: &[u8]) -> bool {
        is_signed_by_any(self.authorities.as_bytes(), message, signature)
    }

    /// This node's certificate, and its signature of `message`.
    pub fn sign(&self, message: &[u8]) -> Result<(Vec<u8>, Vec<u8>), rustls::Error> {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let signer = self.shown.key.choose_scheme(&schemes).expect("the provider loaded this key");
        Ok((self.shown.end_entity_cert()?.to_vec(), signer.sign(message)?))
    }
}

pub(crate) fn is_signed_by(certificate: &CertificateDer, message: &[u8], signature: &[u8]) -> bool {
    let mut algorithms = provider().signature_verification_algorithms.all.iter();
    webpki::EndEntityCert::try_from(certificate)
        .is_ok_and(|key| algorithms.any(|it| key.verify_signature(*it, message, signature).is_ok()))
}

/// `authorities` are certificates in PEM.
pub(super) fn is_signed_by_any(authorities: &[u8], message: &[u8], signature: &[u8]) -> bool {
    let mut authorities = CertificateDer::pem_slice_iter(authorities).flatten();
    authorities.any(|authority| is_signed_by(&authority, message, signature))
}

impl Stored {
    /// Returns the file that holds the change, and its content.
    fn replace(
        &mut self,
        replacement: Replacement,
        signed: &SignedUpdate,
    ) -> anyhow::Result<(&'static str, Vec<u8>)> {
        Ok(match replacement {
            Replacement::Authorities(pem) => {
                self.authorities = pem.into();
                (AUTHORITY_FILE_NAME, self.authorities.clone())
            }
            Replacement::Identity(pem) => {
                self.identity = pem.into();
                (CERTIFICATE_FILE, self.identity.clone())
            }
            Replacement::OperatorToken(_) => {
                let new = OperatorToken::rotated_by(signed).context("its serial is too high")?;
                let own = self.charter.operator();
                match new.serial() > own.serial() {
                    true => self.charter.set_operator(new),
                    false => ensure!(new.digest == own.digest, "it has a newer token"),
                }
                (CHARTER_FILE, self.charter.encode())
            }
        })
    }

    fn vouches_for(&self, SignedUpdate { update, signatures }: &SignedUpdate) -> bool {
        // One by the authority that goes, and one by the authority that comes.
        let mut signatures = signatures.iter().take(2).flat_map(hex::decode);
        signatures.any(|it| is_signed_by_any(&self.authorities, update.as_bytes(), &it))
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

    fn is_of(&self, node: NodeId) -> anyhow::Result<bool> {
        Ok(self.charter.proves(&self.certificate()?, node, &self.charter.map))
    }

    fn keys(&self) -> anyhow::Result<Keys> {
        let key = PrivateKeyDer::from_pem_slice(&self.identity).context(KEY_FILE)?;
        let shown =
            CertifiedKey::from_der(vec![self.certificate()?], key.clone_key(), &provider())?;
        let (roots, operator) = (Arc::new(self.roots()?), self.charter.operator());
        let (acceptor, connector) = mutual_tls(roots.clone(), self.certificate()?, key)?;
        let authorities = String::from_utf8_lossy(&self.authorities).into();
        let certificates = Digest::of_parts(&[&self.authorities, &self.certificate()?]);
        Ok(Keys {
            acceptor,
            connector,
            operator,
            roots,
            shown: shown.into(),
            certificates,
            authorities,
        })
    }
}

impl ResolvesServerCert for Keyring {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.keys().shown.clone())
    }
}

impl std::fmt::Debug for Keyring {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.holder().fmt(f)
    }
}
