//! TLS on the call and control listeners, and which certificate a client is shown.
//!
//! It is the first of: a [file](files) that is valid for the name, one that the cluster has [stored], that file
//! even so, and the node's own as a member. So a node whose files cover a name needs no shard for its handshakes.

mod challenge;
mod files;
mod handshakes;
mod stored;

use std::io;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::crypto::ring::Ticketer;
use rustls::server::Acceptor;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::io::AsyncWriteExt;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};
use torpor_fair::Tenant;
use torpor_model::ServiceId;
use torpor_model::cluster_file::MEMBERS_DOMAIN;
use torpor_model::domain::Host;

use self::files::Folder;
pub(crate) use self::files::check_files;
use self::handshakes::Handshakes;
pub(crate) use self::stored::Stored;
use super::arrival::Arrivals;
use super::linger::Lingering;
use crate::setup::config::NodeConfig;
use crate::setup::credentials::provider;
use crate::setup::keyring::Keyring;

/// The first byte of every TLS connection, and of no HTTP request.
pub(super) const HANDSHAKE_RECORD: u8 = 0x16;

pub(crate) struct Certificates {
    domain: String,
    member: Arc<ServerConfig>,
    pub folder: Arc<Folder>,
    pub stored: Stored,
    pub handshakes: Handshakes,
}

fn showing(certificate: CertifiedKey, usual: &ServerConfig) -> ServerConfig {
    let mut config = usual.clone();
    config.cert_resolver = Arc::new(SingleCertAndKey::from(certificate));
    config
}

impl Certificates {
    pub fn open(
        node: &NodeConfig,
        own: Arc<Keyring>,
        stored: Stored,
        threads: usize,
    ) -> anyhow::Result<Arc<Certificates>> {
        let mut member = ServerConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(own);
        member.alpn_protocols = vec!["h2".into(), "http/1.1".into(), "http/1.0".into()];
        member.ticketer = Ticketer::new()?;
        let member = Arc::new(member);
        Ok(Arc::new(Certificates {
            domain: node.domain.clone(),
            folder: Folder::open(&node.credentials, member.clone())?,
            member,
            stored,
            handshakes: Handshakes::start(threads)?,
        }))
    }

    pub(super) async fn accept(
        &self,
        socket: Lingering,
        arrivals: &mut Arrivals,
    ) -> io::Result<TlsStream<Lingering>> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let name = start.client_hello().server_name().map(str::to_ascii_lowercase);
        if challenge::is_asked_by(&start.client_hello()) {
            Box::pin(self.answer_challenge(name, start, arrivals)).await;
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let (tenant, config) = self.choose(name.as_deref()).await;
        self.handshakes.finish(tenant, start, config, arrivals).await
    }

    /// Whom the handshake counts for, and what it shows.
    async fn choose(&self, name: Option<&str>) -> (Tenant, Arc<ServerConfig>) {
        if name == Some(MEMBERS_DOMAIN) {
            return (None, self.member.clone());
        }
        let service = name.and_then(|name| ServiceId::from_host(name, &self.domain).ok());
        let (tenant, file) = (service.map(|it| it.tenant), self.folder.find(name).await);
        let uncovered = name.filter(|name| file.as_ref().is_none_or(|it| !it.is_valid_for(name)));
        let (tenant, stored) = match uncovered.and_then(|name| name.parse::<Host>().ok()) {
            Some(host) if !host.is_under(MEMBERS_DOMAIN) => {
                Box::pin(self.find_stored(host, tenant)).await
            }
            _ => (tenant, None),
        };
        (tenant, stored.or(file.map(|it| it.config)).unwrap_or_else(|| self.member.clone()))
    }

    /// Such a connection carries no request.
    async fn answer_challenge(
        &self,
        name: Option<String>,
        start: StartHandshake<Lingering>,
        arrivals: &mut Arrivals,
    ) -> Option<()> {
        let (host, usual) = (name?.parse().ok()?, self.member.clone());
        let (tenant, answer) = self.stored.challenge(&host).await?;
        let make = move || challenge::config(&host, answer, &usual);
        let config = self.handshakes.in_turn(&tenant, make).await.ok()?.into();
        self.handshakes.finish(tenant, start, config, arrivals).await.ok()?.shutdown().await.ok()
    }
}
