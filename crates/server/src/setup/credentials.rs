//! A node's proof that it belongs to its cluster, and what it knows of that cluster.
//!
//! A certificate holds a DNS name made of the member's name and the cluster's ID, and one made of its
//! number, for peers whose map is older than the member. These are the only source of a peer's
//! identity. Certificates do not expire, so no clock can void them: they are rotated instead.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, SigningKey,
};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use torpor_model::cluster_file::{
    AUTHORITY_FILE_NAME, AUTHORITY_NAME_PREFIX, MEMBERS_DOMAIN, MEMBERS_VALID_AT,
};
use torpor_model::{Digest, Name, text_file};
use torpor_state::map::{ClusterMap, FoundingMap, Member, NodeId};

use super::keyring::Keyring;
use super::operator::{OperatorToken, Origin};
use super::token;
use crate::durable::{create_folder, write_durably};

/// Version 1 lacks the origin of the operator's token. Up to version 2, a group's ID has 32 bits.
const VERSION: u32 = 4;
pub(super) const CHARTER_FILE: &str = "charter.json";
pub(super) const CERTIFICATE_FILE: &str = "node.pem";
pub(super) const KEY_FILE: &str = "node.key";

/// What was settled when the cluster was founded. Every member has the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Charter {
    version: u32,
    pub cluster_id: Name,
    pub operator_token: Digest,
    #[serde(default)]
    pub operator_token_origin: Origin,
    /// The map as of this member's start in the cluster, which one with an empty disk goes by.
    #[serde(serialize_with = "write_map", deserialize_with = "read_map")]
    pub map: Arc<ClusterMap>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredMap {
    Founding(FoundingMap),
    /// In hex, as the root stores it.
    Joined(String),
}

fn write_map<S: Serializer>(map: &ClusterMap, to: S) -> Result<S::Ok, S::Error> {
    match map.epoch {
        1 => StoredMap::Founding(map.into()),
        _ => StoredMap::Joined(hex::encode(map.encode())),
    }
    .serialize(to)
}

fn read_map<'de, D: Deserializer<'de>>(from: D) -> Result<Arc<ClusterMap>, D::Error> {
    let map = match StoredMap::deserialize(from)? {
        StoredMap::Founding(founding) => Some((&founding).into()),
        StoredMap::Joined(text) => hex::decode(text).ok().and_then(|it| ClusterMap::decode(&it)),
    };
    map.map(Arc::new).ok_or_else(|| serde::de::Error::custom("its map is damaged"))
}

impl Charter {
    pub fn new(map: ClusterMap, operator_token: Digest) -> Charter {
        let cluster_id = hex::encode(token::random::<16>()).parse().expect("hex is a name");
        let (operator_token_origin, map) = (Origin::Founding, Arc::new(map));
        Charter { version: VERSION, cluster_id, operator_token, operator_token_origin, map }
    }

    pub fn operator(&self) -> OperatorToken {
        OperatorToken { digest: self.operator_token, origin: self.operator_token_origin.clone() }
    }

    pub fn set_operator(&mut self, OperatorToken { digest, origin }: OperatorToken) {
        (self.operator_token, self.operator_token_origin) = (digest, origin);
    }

    pub fn with_map(&self, map: Arc<ClusterMap>) -> Charter {
        Charter { map, ..self.clone() }
    }

    pub fn read(path: &Path) -> anyhow::Result<Charter> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        read_file(path, |bytes| {
            let Versioned { version } = serde_json::from_slice(bytes)?;
            let is_known = (1..=VERSION).contains(&version);
            ensure!(is_known, "it has version {version}, and this build reads 1 to {VERSION}");
            Ok(Charter { version: VERSION, ..serde_json::from_slice(bytes)? })
        })
    }

    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        Ok(write_durably(path, &self.encode())?)
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("our types encode")
    }

    pub fn member_named(&self, name: &Name) -> anyhow::Result<&Member> {
        let member = self.map.members.iter().find(|member| member.name == *name);
        member.with_context(|| format!("the cluster has no member named {name}"))
    }

    /// What a member's certificate must be valid for.
    pub fn tls_name(&self, member: &Name) -> ServerName<'static> {
        self.under_cluster(member)
    }

    fn under_cluster(&self, labels: impl Display) -> ServerName<'static> {
        let name = format!("{labels}.{}.{MEMBERS_DOMAIN}", self.cluster_id);
        name.try_into().expect("names are DNS labels")
    }

    fn tls_number(&self, NodeId(number): NodeId) -> ServerName<'static> {
        self.under_cluster(format_args!("{number}.member"))
    }

    /// Whether a certificate, whose signature was checked, is that of `node`, and `node` is not removed.
    pub fn proves(&self, certificate: &CertificateDer, node: NodeId, map: &ClusterMap) -> bool {
        let name = match map.member(node) {
            Some(member) => self.tls_name(&member.name),
            None if map.is_removed(node) => return false,
            None => self.tls_number(node),
        };
        let parsed = ParsedCertificate::try_from(certificate);
        parsed.is_ok_and(|parsed| rustls::client::verify_server_name(&parsed, &name).is_ok())
    }
}

/// Each pair of members has six handshakes, and the library's default of P-384 makes each cost
/// milliseconds. Browsers, which see these certificates too, do not know Ed25519.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// The cluster's certificate authority. Its key stays with the operator.
pub(crate) struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn new(charter: &Charter) -> anyhow::Result<Authority> {
        Authority::with_key(charter, new_key()?)
    }

    /// A certificate with the same name and key anchors the same trust as the one that members have.
    pub fn reopen(charter: &Charter, key_pem: &str) -> anyhow::Result<Authority> {
        Authority::with_key(charter, KeyPair::from_pem(key_pem)?)
    }

    fn with_key(charter: &Charter, key: KeyPair) -> anyhow::Result<Authority> {
        let mut params = CertificateParams::default();
        let name = format!("{AUTHORITY_NAME_PREFIX}{}", charter.cluster_id);
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Authority(CertifiedIssuer::self_signed(params, key)?))
    }

    pub fn pem(&self) -> String {
        self.0.pem()
    }

    pub fn key_pem(&self) -> String {
        self.0.key().serialize_pem()
    }

    pub fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        self.0.key().sign(message)
    }

    /// A member's new certificate and key, in PEM.
    pub fn certify(
        &self,
        charter: &Charter,
        member: &Name,
        node: NodeId,
    ) -> anyhow::Result<[String; 2]> {
        let names = [charter.tls_name(member), charter.tls_number(node)];
        let [name, number] = names.map(|name| name.to_str().into_owned());
        // The last is the same for all, so that other programs can ask for any member.
        let mut params = CertificateParams::new([name, number, MEMBERS_DOMAIN.into()])?;
        params.distinguished_name.push(DnType::CommonName, member.as_str());
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // During a rotation two authorities have one name, and OpenSSL tells them apart by this.
        params.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok([params.signed_by(&key, &self.0)?.pem(), key.serialize_pem()])
    }

    /// Writes the folder that [`Credentials::load`] reads. A key of secrets that is there stays.
    pub fn issue(&self, charter: &Charter, member: &Name, dir: &Path) -> anyhow::Result<()> {
        let [certificate, key] = self.certify(charter, member, charter.member_named(member)?.id)?;
        create_folder(dir)?;
        write_durably(&dir.join(AUTHORITY_FILE_NAME), self.0.pem().as_bytes())?;
        write_durably(&dir.join(CERTIFICATE_FILE), certificate.as_bytes())?;
        write_durably(&dir.join(KEY_FILE), key.as_bytes())?;
        super::secret_key::issue(self.key_pem().as_bytes(), dir)?;
        charter.write(&dir.join(CHARTER_FILE))
    }
}

pub(crate) struct Credentials {
    /// As it was at the start. The keyring has the operator's token as it is now.
    pub charter: Charter,
    pub node: NodeId,
    pub keyring: Arc<Keyring>,
}

impl Credentials {
    pub fn load(dir: &Path, name: &Name) -> anyhow::Result<Credentials> {
        let charter = Charter::read(&dir.join(CHARTER_FILE))?;
        let node = charter.member_named(name)?.id;
        Ok(Credentials { keyring: Keyring::load(dir, &charter, name, node)?, charter, node })
    }
}

pub(crate) fn provider() -> CryptoProvider {
    #[allow(deprecated, reason = "only for lacking post-quantum key exchange")]
    rustls::crypto::ring::default_provider()
}

/// Stands in for the wall clock wherever a member's certificate is checked.
#[derive(Debug)]
pub(super) struct Timeless;

impl Timeless {
    pub const NOW: UnixTime = UnixTime::since_unix_epoch(MEMBERS_VALID_AT);
}

impl TimeProvider for Timeless {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Timeless::NOW)
    }
}

pub(super) fn mutual_tls(
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> anyhow::Result<(TlsAcceptor, TlsConnector)> {
    let mut provider = provider();
    provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    let provider = Arc::new(provider);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
    let mut server = ServerConfig::builder_with_details(provider.clone(), Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(vec![certificate.clone()], key.clone_key())?;
    // Without resumption, every connection shows its certificate.
    server.send_tls13_tickets = 0;
    let client = ClientConfig::builder_with_details(provider, Arc::new(Timeless))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate], key)?;
    Ok((Arc::new(server).into(), Arc::new(client).into()))
}

/// Any file of credentials or secrets. `parse` gets it as it was before an editor saved it.
pub(super) fn read_file<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let read = || parse(text_file::decode_ascii(&std::fs::read(path)?)?.as_bytes());
    read().with_context(|| format!("cannot read {}", path.display()))
}
