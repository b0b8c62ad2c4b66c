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
use torpor_model::Instant;
use torpor_model::call::Scheme;
use torpor_model::grants::{Host, Origin};
use torpor_model::host_call::socket::ADDRESSES_MAX;
use torpor_model::host_call::{HostFailure, NetworkFailure};
use torpor_model::limits::HEADER_BYTES_MAX;
use torpor_model::tenant::Owner;

use super::fence::Fence;
use super::idle::IDLE_TIME_MAX;
use super::listeners::Listeners;
use super::stream::Upload;
use super::transport::{Socket, Transport};
use super::written::{Counting, Written};
use super::{OutboundConfig, addresses};
use crate::pool::Pool;

/// Each takes a thread, and cannot be called off.
const LOOKUPS_MAX: usize = 64;
/// Of one name's addresses, this many are dialled, each this long after the one before.
const ATTEMPTS_MAX: usize = 3;
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Dropping it closes the socket, whatever the server is doing. In mid-request it resets it.
pub(super) struct Connection {
    pub sender: http1::SendRequest<Upload>,
    /// How long connecting took.
    pub round_trip: Duration,
    /// When it is no longer to be taken from the idle ones.
    pub expiry: Instant,
    pub has_answered: bool,
    pub written: Written,
    /// Hyper closes it, also while it is idle.
    socket: Weak<Socket>,
    begun_requests: u64,
    task: AbortHandle,
}

impl Connection {
    /// Returns the socket unless that is closed, and the count of written requests at which this one is whole.
    pub fn begin_request(&mut self, fence: &Fence) -> (Option<Transport>, u64) {
        let transport = self.socket.upgrade().map(Transport);
        self.begun_requests = *self.written.requests.borrow() + 1;
        (transport.inspect(|it| *it.fence() = fence.clone()), self.begun_requests)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if *self.written.requests.borrow() < self.begun_requests
            && let Some(socket) = self.socket.upgrade()
        {
            let _is_closed = Transport(socket).reset_at_close(true);
        }
        self.task.abort();
    }
}

/// For whom a name is looked up, or a connection is made.
type Guest<'a> = (&'a Owner, &'a Fence);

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

    pub async fn dial(&self, guest: Guest<'_>, origin: &Origin) -> Result<Connection, HostFailure> {
        let (transport, round_trip) = self.connect(guest, &origin.host, origin.port).await?;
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
        guest @ (_, fence): Guest<'_>,
        host: &Host,
        port: u16,
    ) -> Result<(Transport, Duration), HostFailure> {
        let targets = self.targets(self.open_addresses(guest, host).await?, port).await?;
        let start = now();
        let socket = first_to_answer(targets, fence).await;
        let socket = socket.map_err(|error| NetworkFailure::ConnectionRefused.because(&error))?;
        Ok((Transport::new(socket, fence.clone()), now() - start))
    }

    async fn targets(
        &self,
        addresses: Vec<IpAddr>,
        port: u16,
    ) -> Result<Vec<SocketAddr>, HostFailure> {
        let mut targets = Vec::new();
        for target in addresses.into_iter().map(|it| SocketAddr::new(it, port)) {
            if !self.listeners.include(target).await {
                targets.push(target);
            }
        }
        match targets.is_empty() {
            true => Err(prohibited("it is one of the cluster's own listeners")),
            false => Ok(targets),
        }
    }

    pub async fn open_addresses(
        &self,
        guest @ (owner, _): Guest<'_>,
        host: &Host,
    ) -> Result<Vec<IpAddr>, HostFailure> {
        keep_open(self.resolve(guest, host).await, host, owner, &self.config)
    }

    async fn resolve(&self, (owner, fence): Guest<'_>, host: &Host) -> Vec<IpAddr> {
        let target = match host {
            Host::Address(address) => return vec![*address],
            Host::Name(name) => (name.clone(), 0),
        };
        let claim = self.lookups.acquire(Some(owner.tenant.clone()), 1, now()).await;
        let look_up = move || {
            let _until_the_thread_is_free = claim;
            target.to_socket_addrs().map(|found| found.map(|it| it.ip()).collect())
        };
        let lookup = fence.guard(async { self.resolvers.run(look_up).await });
        lookup.await.unwrap_or_default()
    }
}

/// The failure does not tell whether an internal name exists.
fn keep_open(
    mut found: Vec<IpAddr>,
    host: &Host,
    owner: &Owner,
    config: &OutboundConfig,
) -> Result<Vec<IpAddr>, HostFailure> {
    let opened = || [&config.allowed_networks].into_iter().chain(config.tenant_networks.get(owner));
    found.retain(|address| opened().any(|networks| addresses::is_open(*address, networks)));
    found.truncate(ADDRESSES_MAX);
    match host {
        _ if !found.is_empty() => Ok(found),
        Host::Name(name) if name != "localhost" => {
            let why =
                "it has no address, or only some in networks that the operator has not opened";
            Err(HostFailure::Network(NetworkFailure::NameUnknown, why.into()))
        }
        _ => Err(prohibited("only the operator can open its network")),
    }
}

fn prohibited(why: &str) -> HostFailure {
    HostFailure::Network(NetworkFailure::AddressProhibited, why.into())
}

/// The second attempt is in the other address family, in case the first has no working route.
async fn first_to_answer(mut addresses: Vec<SocketAddr>, fence: &Fence) -> io::Result<TcpStream> {
    if let Some(other) = addresses.iter().position(|it| it.is_ipv4() != addresses[0].is_ipv4()) {
        addresses.swap(1, other);
    }
    let mut rest = addresses.into_iter().take(ATTEMPTS_MAX);
    let mut attempts = FuturesUnordered::new();
    loop {
        if let Some(address) = rest.next() {
            // Not inside the attempts: each has a waker of its own, and a fence keeps only one.
            fence.guard(async { Ok(()) }).await?;
            attempts.push(TcpStream::connect(address));
        }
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
    let (stream, written) = Counting::new(stream, transport.clone());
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
        begun_requests: 0,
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

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;
    use torpor_core::config::Bounds;
    use torpor_core::event::Port;
    use torpor_model::activation::ActivationId;
    use torpor_model::host_call::HostCallId;
    use torpor_state::map::{Member, NodeId};

    use super::*;
    use crate::driver::{OpenEnd, inputs};
    use crate::responses::Room;

    #[test]
    fn a_name_with_only_closed_addresses_fails_as_one_with_none_does() {
        let (host, owner) =
            (Host::Name("db.internal".into()), "acme".to_owned().try_into().unwrap());
        let [closed, absent] = [vec![[10, 0, 0, 1].into()], Vec::new()]
            .map(|found| keep_open(found, &host, &owner, &OutboundConfig::default()).unwrap_err());
        assert_eq!(closed, absent);
    }

    /// No core gives it a later one.
    fn fence_at(until: Instant) -> (OpenEnd, Fence) {
        let (inputs, _) = inputs(&Bounds::new(1, 1), 1, &Room::new(1 << 20, usize::MAX), 1 << 20);
        let end =
            inputs.open_end(Port::Server(HostCallId { activation: ActivationId(1), number: 0 }));
        end.0.reader(|it| it.begin_outbound(Default::default(), None, until));
        let fence = Fence(end.0.clone());
        (end, fence)
    }

    #[tokio::test]
    async fn nothing_is_dialled_written_or_ended_after_its_fence() {
        let ((_open, open), (_passed, passed)) = (fence_at(Instant::NEVER), fence_at(now()));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let target = vec![listener.local_addr().unwrap()];
        assert!(first_to_answer(target.clone(), &passed).now_or_never().is_none());

        let mut transport = Transport::new(first_to_answer(target, &open).await.unwrap(), open);
        transport.write_all(b"in time").await.unwrap();
        *transport.fence() = passed;
        assert!(transport.write_all(b", and late").now_or_never().is_none());
        assert!(transport.shutdown().now_or_never().is_none());
        drop(transport);
        let mut first_connection = String::new();
        listener.accept().unwrap().0.read_to_string(&mut first_connection).unwrap();
        assert_eq!(first_connection, "in time");
    }

    #[tokio::test]
    async fn no_attempt_is_forgotten_while_a_fence_is_late() {
        let ((end, passed), listener) =
            (fence_at(now()), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut dialling =
            std::pin::pin!(first_to_answer(vec![listener.local_addr().unwrap(); 2], &passed));
        assert!(tokio::time::timeout(2 * ATTEMPT_DELAY, &mut dialling).await.is_err());
        drop(end);
        assert!(dialling.now_or_never().is_some_and(|it| it.is_err()));
    }

    /// It only chooses, and dials nothing.
    #[tokio::test]
    async fn a_members_listeners_are_closed_at_a_public_address_too() {
        let config = OutboundConfig { own_ports: [3001].into(), ..OutboundConfig::default() };
        let (dialer, public) = (Dialer::new(&config).unwrap(), IpAddr::from([11, 0, 0, 1]));
        assert!(addresses::is_open(public, &[]));
        let (name, peer) = ("n".parse().unwrap(), format!("{public}:3002"));
        dialer.listeners.follow(&[Member { id: NodeId(1), name, zone: String::new(), peer }]);
        let judge = async {
            for (port, is_open) in [(3001, false), (3002, false), (443, true)] {
                assert_eq!(dialer.targets(vec![public], port).await.is_ok(), is_open, "{port}");
            }
        };
        tokio::select! {
            () = dialer.watch_listeners() => unreachable!(),
            () = judge => {}
        }
    }
}
