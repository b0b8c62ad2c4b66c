//! The client's side of TLS to a node's call and control listeners.
//!
//! A node shows a certificate that its operator installed for the host name, or else its own as a
//! member. A member's certificate names no host, and is good at any address: only the cluster's own
//! authority signs names under `torpor.internal`, and every member may be given a token.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use torpor_model::cluster_file::{AUTHORITY_FILE_NAME, MEMBERS_DOMAIN};

/// A connection with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Whether what is sent to this address in the clear stays on the machine.
pub fn is_loopback(address: IpAddr) -> bool {
    address.to_canonical().is_loopback()
}

/// Who vouches for the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Authority {
    #[default]
    System,
    File(PathBuf),
    /// The cluster's own. A node is asked for its member's certificate, whatever else it has.
    Cluster(PathBuf),
}

impl Authority {
    pub fn beside(cluster_file: &Path) -> Authority {
        Authority::Cluster(cluster_file.with_file_name(AUTHORITY_FILE_NAME))
    }

    fn roots(&self) -> anyhow::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        let (Authority::File(path) | Authority::Cluster(path)) = self else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            ensure!(!roots.is_empty(), "this system trusts no authority: set TORPOR_CA");
            return Ok(roots);
        };
        let mut read = || {
            let text = std::fs::read_to_string(path)?;
            for root in
                CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes())
            {
                roots.add(root?)?;
            }
            ensure!(!roots.is_empty(), "it holds no certificate in PEM");
            Ok(())
        };
        read().with_context(|| {
            let hint = "every node's credentials folder has the cluster's, as ca.pem";
            format!("cannot read an authority from {} ({hint})", path.display())
        })?;
        Ok(roots)
    }
}

#[derive(Clone)]
pub struct Dialer {
    connector: TlsConnector,
    name: ServerName<'static>,
}

impl Dialer {
    /// `host` is a name or an IP address, and `protocol` what ALPN is to ask for.
    pub fn new(authority: &Authority, host: &str, protocol: &str) -> anyhow::Result<Dialer> {
        #[allow(deprecated, reason = "only for lacking post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let roots = Arc::new(authority.roots()?);
        let standard = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(HostOrMember(standard.build()?)))
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let name = match authority {
            Authority::Cluster(_) => MEMBERS_DOMAIN,
            _ => host.trim_matches(['[', ']']),
        };
        Ok(Dialer { connector: Arc::new(config).into(), name: name.to_owned().try_into()? })
    }

    pub async fn secure(&self, stream: TcpStream) -> anyhow::Result<Box<dyn Stream>> {
        let stream = self.connector.connect(self.name.clone(), stream).await;
        Ok(Box::new(stream.context("TLS failed (TORPOR_CA names the authority to trust)")?))
    }
}

/// The standard checks, for the host's name or else for the member that the certificate names.
#[derive(Debug)]
struct HostOrMember(Arc<WebPkiServerVerifier>);

fn member_named_by(certificate: &CertificateDer) -> Option<ServerName<'static>> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    let is_member =
        |name: &&str| name.strip_suffix(MEMBERS_DOMAIN).is_some_and(|it| it.ends_with('.'));
    parsed.valid_dns_names().find(is_member)?.to_owned().try_into().ok()
}

impl ServerCertVerifier for HostOrMember {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let name = member_named_by(certificate).unwrap_or_else(|| host.to_owned());
        self.0.verify_server_cert(certificate, intermediates, &name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
