//! The client's side of TLS to a node's call and control listeners.
//!
//! A node shows a certificate that its operator installed for the host name, or else its own as a
//! member. Every member may be given a token, so a client does not care which one it has reached.
//! A removed member's certificate is as good as before, so a client that knows the members names them.

mod verifier;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use torpor_model::cluster_file::{AUTHORITY_FILE_NAME, ClusterFile, MEMBERS_DOMAIN};
use torpor_model::text_file;

use self::verifier::HostOrMember;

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
    File {
        file: PathBuf,
        members: Members,
    },
    /// The cluster's own. A node is asked for its member's certificate, whatever else it has.
    Cluster {
        file: PathBuf,
        members: Members,
    },
}

/// Whose certificates are taken, of all that a cluster's authority has ever signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Members {
    Listed(Vec<String>),
    AllButRemoved(Vec<String>),
}

impl Members {
    pub const ALL: Members = Members::AllButRemoved(Vec::new());

    pub fn of(listed: &ClusterFile) -> Members {
        Members::Listed(listed.nodes.iter().map(|node| node.name.clone()).collect())
    }

    fn check(&self, member: &String) -> Result<(), String> {
        match self {
            Members::Listed(listed) if !listed.contains(member) => {
                Err(format!("{member} is no member that the cluster file lists"))
            }
            Members::AllButRemoved(removed) if removed.contains(member) => {
                Err(format!("{member} was removed from the cluster"))
            }
            _ => Ok(()),
        }
    }
}

impl Authority {
    pub fn beside(cluster_file: &Path) -> Authority {
        Authority::Cluster {
            file: cluster_file.with_file_name(AUTHORITY_FILE_NAME),
            members: Members::ALL,
        }
    }

    /// Vouches only for the members that the cluster file at `path` lists.
    pub fn of_members(path: &Path, listed: &ClusterFile) -> Authority {
        let members = Members::of(listed);
        Authority::Cluster { file: path.with_file_name(AUTHORITY_FILE_NAME), members }
    }

    fn roots(&self) -> anyhow::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        let (Authority::File { file: path, .. } | Authority::Cluster { file: path, .. }) = self
        else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            ensure!(!roots.is_empty(), "this system trusts no authority: set TORPOR_CA");
            return Ok(roots);
        };
        let mut read = || {
            let text = text_file::decode_pem(&std::fs::read(path)?)?;
            for root in CertificateDer::pem_slice_iter(text.as_bytes()) {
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
        let host = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        let verifier = HostOrMember::new(authority, host.clone(), &provider)?;
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let name = match authority {
            Authority::Cluster { .. } => MEMBERS_DOMAIN.try_into()?,
            _ => host,
        };
        Ok(Dialer { connector: Arc::new(config).into(), name })
    }

    pub async fn secure(&self, stream: TcpStream) -> anyhow::Result<Box<dyn Stream>> {
        let stream = self.connector.connect(self.name.clone(), stream).await;
        Ok(Box::new(stream.context(HandshakeFailed)?))
    }
}

/// The context of an error that shows a server to be running.
#[derive(Debug)]
pub struct HandshakeFailed;

impl std::fmt::Display for HandshakeFailed {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(
            "TLS failed (a context's --ca or TORPOR_CA names a cluster's authority, \
             which a rotation replaces, and SSL_CERT_FILE the system's)",
        )
    }
}
