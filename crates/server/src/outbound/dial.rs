//! Opens a connection for a guest: resolves the name, keeps the open addresses, and dials those.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use rustls::client::Resumption;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;
use tokio_rustls::TlsConnector;
use torpor_cell::now;
use torpor_fair::Budget;
use torpor_http::headers::HEADERS_PARSED_MAX;
use torpor_model::call::Scheme;
use torpor_model::grants::{Host, Origin};
use torpor_model::host_call::socket::ADDRESSES_MAX;
use torpor_model::host_call::{HostFailure, NetworkFailure};
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::{Instant, Name};

use super::idle::IDLE_TIME_MAX;
use super::listeners::Listeners;
use super::stream::Upload;
use super::transport::Transport;
use super::written::{Counting, Written};
use super::{OutboundConfig, addresses};
use crate::pool::Pool;

/// Each takes a thread, and cannot be called off.
const LOOKUPS_MAX: usize = 64;
/// Of one name's addresses, this many are dialled, each this long after the one before.
const ATTEMPTS_MAX: usize = 3;
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Dropping it closes the socket, whatever the server is doing.
pub(super) struct Connection {
    pub sender: http1::SendRequest<Upload>,
    /// How long connecting took.
    pub round_trip: Duration,
    /// When it is no longer to be taken from the idle ones.
    pub expiry: Instant,
    pub has_answered: bool,
    pub written: Written,
    /// Hyper closes it, also while it is idle.
    pub socket: Weak<TcpStream>,
    task: AbortHandle,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(super) struct Dialer {
    config: OutboundConfig,
    pub listeners: Listeners,
    tls: TlsConnector,
    lookups: Budget,
    resolvers: Pool,
}

impl Dialer {
    pub fn new(config: &OutboundConfig) -> anyhow::Result<Dialer> {
        let mut tls = crate::trust::client_tls("outbound.ca_file", config.ca_file.as_deref())?;
        // Sessions are kept by the server's name alone, so one tenant would resume another's.
        tls.resumption = Resumption::disabled();
        let listeners =
            Listeners::new(config.closed_ports.as_ref().unwrap_or(&config.own_ports).clone());
        let (config, lookups) = (config.clone(), Budget::new(LOOKUPS_MAX));
        let resolvers = Pool::start("outbound-names", LOOKUPS_MAX)?;
        Ok(Dialer { config, listeners, tls: Arc::new(tls).into(), lookups, resolvers })
    }

    pub async fn watch_listeners(&self) {
        self.listeners.keep_resolving(&self.resolvers).await
    }

    pub async fn dial(&self, tenant: &Name, origin: &Origin) -> Result<Connection, HostFailure> {
        let (transport, round_trip) = self.connect(tenant, &origin.host, origin.port).await?;
        if origin.scheme == Scheme::Http {
            return speak_http(transport.clone(), transport, round_trip).await;
        }
        let name = match origin.host.clone() {
            Host::Name(name) => {
                ServerName::try_from(name).map_err(|it| NetworkFailure::Certificate.because(&it))?
            }
            Host::Address(address) => address.into(),
        };
        let stream = self.tls.connect(name, transport.clone()).await.map_err(tls_failure)?;
        speak_http(stream, transport, round_trip).await
    }

    /// With how long connecting took.
    pub async fn connect(
        &self,
        tenant: &Name,
        host: &Host,
        port: u16,
    ) -> Result<(Transport, Duration), HostFailure> {
        let mut targets = Vec::new();
        for address in self.open_addresses(tenant, host).await? {
            let target = SocketAddr::new(address, port);
            if addresses::is_open(address, &[]) || !self.listeners.include(target).await {
                targets.push(target);
            }
        }
        if targets.is_empty() {
            return Err(prohibited("it is one of the cluster's own listeners"));
        }
        let start = now();
        let socket = first_to_answer(targets).await;
        let socket = socket.map_err(|error| NetworkFailure::ConnectionRefused.because(&error))?;
        Ok((Transport(socket.into()), now() - start))
    }

    pub async fn open_addresses(
        &self,
        tenant: &Name,
        host: &Host,
    ) -> Result<Vec<IpAddr>, HostFailure> {
        let OutboundConfig { allowed_networks, tenant_networks, .. } = &self.config;
        let opened = || [allowed_networks].into_iter().chain(tenant_networks.get(tenant));
        let mut found = self.resolve(tenant, host).await?;
        found.retain(|address| opened().any(|networks| addresses::is_open(*address, networks)));
        found.truncate(ADDRESSES_MAX);
        match found.is_empty() {
            true => Err(prohibited("only the operator can open its network")),
            false => Ok(found),
        }
    }

    async fn resolve(&self, tenant: &Name, host: &Host) -> Result<Vec<IpAddr>, HostFailure> {
        let target = match host {
            Host::Address(address) => return Ok(vec![*address]),
            Host::Name(name) => (name.clone(), 0),
        };
        let claim = self.lookups.acquire(Some(tenant.clone()), 1, now()).await;
        let lookup = self.resolvers.run(move || {
            let _until_the_thread_is_free = claim;
            target.to_socket_addrs().map(|found| found.map(|it| it.ip()).collect())
        });
        lookup.await.map_err(|error| NetworkFailure::NameUnknown.because(&error))
    }
}

fn prohibited(why: &str) -> HostFailure {
    HostFailure::Network(NetworkFailure::AddressProhibited, why.into())
}

/// The second attempt is in the other address family, in case the first has no working route.
async fn first_to_answer(mut addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    if let Some(other) = addresses.iter().position(|it| it.is_ipv4() != addresses[0].is_ipv4()) {
        addresses.swap(1, other);
    }
    let mut rest = addresses.into_iter().take(ATTEMPTS_MAX);
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend(rest.next().map(TcpStream::connect));
        match tokio::time::timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return socket.set_nodelay(true).map(|()| socket),
            Ok(Some(Err(error))) if attempts.is_empty() && rest.len() == 0 => return Err(error),
            _ => {}
        }
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    transport: Transport,
    round_trip: Duration,
) -> Result<Connection, HostFailure> {
    let mut builder = http1::Builder::new();
    // The size of the buffer alone is no exact limit: one read may pass it.
    builder.max_buf_size(HEADER_BYTES_MAX).max_header_size(HEADER_BYTES_MAX);
    builder.max_headers(HEADERS_PARSED_MAX);
    let (stream, written) = Counting::new(stream);
    let handshake = builder.handshake(TokioIo::new(stream));
    let (sender, connection) = handshake.await.or(Err(NetworkFailure::ConnectionRefused))?;
    let task = tokio::spawn(connection).abort_handle();
    Ok(Connection {
        sender,
        round_trip,
        expiry: now() + IDLE_TIME_MAX,
        has_answered: false,
        written,
        socket: Arc::downgrade(&transport.0),
        task,
    })
}

fn tls_failure(error: io::Error) -> HostFailure {
    let failure = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => NetworkFailure::Certificate,
        _ => NetworkFailure::Tls,
    };
    failure.because(&error)
}
