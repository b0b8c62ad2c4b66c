//! Whether a server's certificate is good: for its host's name, or as that of a cluster's member.
//!
//! A member's certificate names no host, and is good at any address and any time. That exception is
//! only for what a cluster's own authority has signed, and only if the user has named that authority.
//! Any other can sign names under `torpor.internal` too, and they count for nothing.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use torpor_model::cluster_file::{AUTHORITY_NAME_PREFIX, MEMBERS_DOMAIN, MEMBERS_VALID_AT};

use crate::{Authority, Members};

#[derive(Debug)]
pub(crate) struct HostOrMember {
    host: ServerName<'static>,
    hosts: Arc<WebPkiServerVerifier>,
    /// None if no cluster's authority was named.
    members: Option<Arc<WebPkiServerVerifier>>,
    taken: Members,
}

fn is_of_cluster(root: &TrustAnchor) -> bool {
    let prefix = AUTHORITY_NAME_PREFIX.as_bytes();
    root.subject.windows(prefix.len()).any(|text| text == prefix)
}

/// A member's name, and the name `MEMBER.CLUSTER_ID.torpor.internal` that it is taken from.
fn member_named_by(certificate: &CertificateDer) -> Option<(String, ServerName<'static>)> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    parsed.valid_dns_names().find_map(|name| {
        let labels = name.strip_suffix(MEMBERS_DOMAIN)?.strip_suffix('.')?;
        let (member, _cluster) = labels.split_once('.').filter(|(_, it)| !it.contains('.'))?;
        Some((member.to_owned(), name.to_owned().try_into().ok()?))
    })
}

impl HostOrMember {
    pub fn new(
        authority: &Authority,
        host: ServerName<'static>,
        provider: &Arc<CryptoProvider>,
    ) -> anyhow::Result<HostOrMember> {
        let roots = authority.roots()?;
        let verifier = |roots: RootCertStore| {
            WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()
        };
        let clusters: RootCertStore =
            roots.roots.iter().filter(|root| is_of_cluster(root)).cloned().collect();
        let has_members = *authority != Authority::System && !clusters.is_empty();
        let members = has_members.then(|| verifier(clusters)).transpose()?;
        let taken = match authority {
            Authority::Cluster { members, .. } | Authority::File { members, .. } => members.clone(),
            Authority::System => Members::ALL,
        };
        Ok(HostOrMember { host, hosts: verifier(roots)?, members, taken })
    }
}

impl ServerCertVerifier for HostOrMember {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        _asked_for: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let as_member = self.members.as_ref().and_then(|members| {
            let (member, name) = member_named_by(certificate)?;
            let at = UnixTime::since_unix_epoch(MEMBERS_VALID_AT);
            Some((member, members.verify_server_cert(certificate, &[], &name, ocsp, at).ok()?))
        });
        match as_member {
            Some((member, verified)) => {
                self.taken.check(&member).map(|()| verified).map_err(Error::General)
            }
            None => {
                self.hosts.verify_server_cert(certificate, intermediates, &self.host, ocsp, now)
            }
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.hosts.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.hosts.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.hosts.supported_verify_schemes()
    }
}
