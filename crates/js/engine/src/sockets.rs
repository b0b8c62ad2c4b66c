//! TCP through `wasi:sockets`, and TLS, which only turns bytes into other bytes. `exchange.rs` reads, writes and waits.

use std::io::{ErrorKind, Read, Write};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use rquickjs::convert::List;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, RootCertStore,
    SignatureScheme,
};
use wasip2::sockets::instance_network::instance_network;
use wasip2::sockets::ip_name_lookup::resolve_addresses;
use wasip2::sockets::network::{
    ErrorCode, IpAddress, IpAddressFamily, IpSocketAddress, Ipv4SocketAddress, Ipv6SocketAddress,
};
use wasip2::sockets::tcp::ShutdownType;
use wasip2::sockets::tcp_create_socket::create_tcp_socket;

use crate::exchange::{Handle, RESOURCES, Resource, keep, with};
use crate::values::{Bytes, Closure, Failure, OrThrow, Result, closure, export};

export!(
    addresses(lookup),
    connect(address, port),
    connected(socket),
    look_up(name),
    shut_down(socket),
    tls(name, trusted, has_public_roots, verifies),
);

/// Its message is WASI's name for it.
fn named(code: ErrorCode) -> Failure {
    code.name().into()
}

fn unless_pending<T>(result: std::result::Result<T, ErrorCode>) -> Result<Option<T>> {
    match result {
        Err(ErrorCode::WouldBlock) => Ok(None),
        other => other.map(Some).map_err(named),
    }
}

fn look_up(name: String) -> Result<Handle> {
    Ok(keep(Resource::Lookup(resolve_addresses(&instance_network(), &name).map_err(named)?)))
}

/// None until they have come.
fn addresses(lookup: Handle) -> Result<Option<Vec<String>>> {
    let text = |address| match address {
        IpAddress::Ipv4(bytes) => IpAddr::from(<[u8; 4]>::from(bytes)).to_string(),
        IpAddress::Ipv6(words) => IpAddr::from(<[u16; 8]>::from(words)).to_string(),
    };
    with!(lookup, Resource::Lookup(stream) => {
        let each = std::iter::from_fn(|| stream.resolve_next_address().transpose());
        unless_pending(each.map(|it| it.map(text)).collect())
    })
}

fn connect(address: String, port: u16) -> Result<Handle> {
    let (family, peer) = match address.parse()? {
        IpAddr::V4(it) => {
            let peer = Ipv4SocketAddress { port, address: it.octets().into() };
            (IpAddressFamily::Ipv4, IpSocketAddress::Ipv4(peer))
        }
        IpAddr::V6(it) => {
            let address = it.segments().into();
            let peer = Ipv6SocketAddress { port, address, flow_info: 0, scope_id: 0 };
            (IpAddressFamily::Ipv6, IpSocketAddress::Ipv6(peer))
        }
    };
    let socket = create_tcp_socket(family).map_err(named)?;
    socket.start_connect(&instance_network(), peer).map_err(named)?;
    Ok(keep(Resource::Socket(socket)))
}

/// Its input and its output, which must be closed before it. None until it is connected.
fn connected(socket: Handle) -> Result<Option<List<(Handle, Handle)>>> {
    let streams = with!(socket, Resource::Socket(it) => unless_pending(it.finish_connect()))?;
    Ok(streams.map(|(input, output)| {
        List((keep(Resource::Reading(input, None)), keep(Resource::Writing(output, None))))
    }))
}

fn shut_down(socket: Handle) -> Result<()> {
    with!(socket, Resource::Socket(it) => it.shutdown(ShutdownType::Send).map_err(named))
}

/// Gives a function that takes a client's [`step`]. `trusted` is PEM.
fn tls(name: String, trusted: String, has_public_roots: bool, verifies: bool) -> Result<Closure> {
    let public = if has_public_roots { webpki_roots::TLS_SERVER_ROOTS } else { &[] };
    let mut roots = RootCertStore { roots: public.into() };
    for certificate in CertificateDer::pem_slice_iter(trusted.as_bytes()) {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "only for lacking post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let strict = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
    let verifier = Arc::new(Verifier { strict: strict.build()?, verifies, fault: OnceLock::new() });
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_no_client_auth();
    let mut client = ClientConnection::new(Arc::new(config), ServerName::try_from(name)?)?;
    client.set_buffer_limit(None);
    Ok(closure!(move |received: Bytes, plain: Bytes, closes| {
        OrThrow(step(&mut client, &verifier, &received, &plain, closes))
    }))
}

/// What to send, what the server has said, whether the handshake is over, whether the server has said all, and
/// [`Verifier::fault`].
type Step = List<(Bytes, Bytes, bool, bool, Option<&'static str>)>;

fn step(
    client: &mut ClientConnection,
    verifier: &Verifier,
    mut received: &[u8],
    plain: &[u8],
    closes: bool,
) -> Result<Step> {
    let (mut sent, mut said, mut has_ended) = (Vec::new(), Vec::new(), false);
    while !received.is_empty() && !has_ended {
        client.read_tls(&mut received)?;
        client.process_new_packets()?;
        match client.reader().read_to_end(&mut said) {
            Ok(_) => has_ended = true,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => Err(error)?,
        }
    }
    client.writer().write_all(plain)?;
    if closes {
        client.send_close_notify();
    }
    while client.wants_write() {
        client.write_tls(&mut sent)?;
    }
    let fault = verifier.fault.get().copied();
    Ok(List((Bytes(sent), Bytes(said), !client.is_handshaking(), has_ended, fault)))
}

#[derive(Debug)]
struct Verifier {
    strict: Arc<WebPkiServerVerifier>,
    /// False for Node's `rejectUnauthorized: false`.
    verifies: bool,
    /// Node's code for what is wrong with a certificate that it has let pass.
    fault: OnceLock<&'static str>,
}

fn code_of(error: &rustls::Error, certificate: &CertificateDer) -> &'static str {
    use CertificateError::*;
    match error {
        rustls::Error::InvalidCertificate(Expired | ExpiredContext { .. }) => "CERT_HAS_EXPIRED",
        rustls::Error::InvalidCertificate(NotValidYet | NotValidYetContext { .. }) => {
            "CERT_NOT_YET_VALID"
        }
        rustls::Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }) => {
            "ERR_TLS_CERT_ALTNAME_INVALID"
        }
        _ if is_own_issuer(certificate) => "DEPTH_ZERO_SELF_SIGNED_CERT",
        _ => "UNABLE_TO_VERIFY_LEAF_SIGNATURE",
    }
}

/// Then it has its subject's name twice.
fn is_own_issuer(certificate: &CertificateDer) -> bool {
    let mut parsed = RootCertStore::empty();
    parsed.add(certificate.clone()).is_ok()
        && memchr::memmem::find_iter(certificate, &*parsed.roots[0].subject).count() > 1
}

type Verdict<T> = std::result::Result<T, rustls::Error>;

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        match self.strict.verify_server_cert(certificate, chain, name, ocsp, now) {
            Err(error) if !self.verifies => {
                _ = self.fault.set(code_of(&error, certificate));
                Ok(ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        self.strict.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        self.strict.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.strict.supported_verify_schemes()
    }
}
