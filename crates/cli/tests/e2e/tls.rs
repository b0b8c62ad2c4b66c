//! TLS on both listeners, with the members' certificates and with an operator's.

use std::fs;
use std::io::{Read, Write};
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::Empty;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, HandshakeKind, RootCertStore, crypto, version};

use crate::harness::{Cluster, run, wait_until};
use crate::members::{invite, join};

const HOST: &str = "hello.default.localhost";

/// Makes a certificate for `name`, installs it as `file`, and returns it.
fn install(cluster: &Cluster, file: &str, name: &str) -> rcgen::Certificate {
    let made = rcgen::generate_simple_self_signed([name.into()]).unwrap();
    install_pair(cluster, file, &made.cert, &made.signing_key);
    made.cert
}

fn install_pair(cluster: &Cluster, file: &str, cert: &rcgen::Certificate, key: &rcgen::KeyPair) {
    let folder = cluster.path(".torpor/n1.credentials/certificates");
    fs::create_dir_all(&folder).unwrap();
    let pem = format!("\u{feff}{}{}", cert.pem(), key.serialize_pem());
    fs::write(folder.join(file), pem.replace('\n', "\r\n")).unwrap();
}

pub fn trusting(authority: CertificateDer<'static>) -> ClientConfig {
    speaking(&version::TLS13, authority)
}

fn speaking(
    version: &'static rustls::SupportedProtocolVersion,
    authority: CertificateDer<'static>,
) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add(authority).unwrap();
    #[allow(deprecated, reason = "only for lacking post-quantum key exchange")]
    let config = ClientConfig::builder_with_provider(crypto::ring::default_provider().into());
    let config = config.with_protocol_versions(&[version]).unwrap();
    config.with_root_certificates(roots).with_no_client_auth()
}

/// Calls `hello` over HTTP/2, as chosen by ALPN, and trusts only `certificate`.
#[tokio::main(flavor = "current_thread")]
async fn call(cluster: &Cluster, certificate: &rcgen::Certificate) -> anyhow::Result<u16> {
    let mut config = trusting(certificate.der().clone());
    config.alpn_protocols = vec!["http/1.1".into(), "h2".into()];
    let socket = tokio::net::TcpStream::connect(&cluster.file.nodes[0].calls).await?;
    let stream = TlsConnector::from(Arc::new(config)).connect(HOST.try_into()?, socket).await?;
    assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
    let handshake =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream));
    let (mut sender, connection) = handshake.await?;
    tokio::spawn(connection);
    let request = http::Request::get(format!("https://{HOST}/")).body(Empty::<Bytes>::new())?;
    Ok(sender.send_request(request).await?.status().into())
}

#[test]
fn both_listeners_agree_to_each_version_of_http_that_they_speak() {
    let cluster = Cluster::start(1);
    let certificate = install(&cluster, "default.pem", HOST);
    for address in [&cluster.file.nodes[0].calls, &cluster.file.nodes[0].control] {
        for protocol in ["http/1.0", "http/1.1", "h2"] {
            let mut config = trusting(certificate.der().clone());
            config.alpn_protocols = vec!["spdy/3".into(), protocol.into()];
            let config = Arc::new(config);
            wait_until(protocol, || {
                let name = HOST.try_into().unwrap();
                let mut client = rustls::ClientConnection::new(config.clone(), name).unwrap();
                client.complete_io(&mut std::net::TcpStream::connect(address).unwrap()).is_ok()
                    && client.alpn_protocol() == Some(protocol.as_bytes())
            });
        }
    }
}

#[test]
fn a_ticket_resumes_its_session_after_many_others() {
    /// More than a server's cache of sessions would hold.
    const CLIENTS: usize = 300;
    let cluster = Cluster::start(1);
    let certificate = install(&cluster, "default.pem", HOST);
    let new_client = || Arc::new(trusting(certificate.der().clone()));
    let visit = |config: &Arc<ClientConfig>| {
        let mut client = rustls::ClientConnection::new(config.clone(), HOST.try_into()?)?;
        let mut socket = std::net::TcpStream::connect(&cluster.file.nodes[0].calls)?;
        socket.set_nodelay(true)?;
        let mut stream = rustls::Stream::new(&mut client, &mut socket);
        // The tickets come before the answer.
        stream.write_all(format!("GET / HTTP/1.1\r\nhost: {HOST}\r\n\r\n").as_bytes())?;
        stream.read_exact(&mut [0])?;
        anyhow::Ok(client.handshake_kind())
    };
    wait_until("the certificate", || visit(&new_client()).is_ok());
    let clients: Vec<_> = std::iter::repeat_with(new_client).take(CLIENTS).collect();
    for kind in [HandshakeKind::Full, HandshakeKind::Resumed] {
        clients.iter().for_each(|client| assert_eq!(visit(client).unwrap(), Some(kind)));
    }
}

#[test]
fn both_listeners_take_tls_1_2() {
    let cluster = Cluster::start(1);
    let certificate = install(&cluster, "default.pem", HOST);
    let config = Arc::new(speaking(&version::TLS12, certificate.der().clone()));
    for address in [&cluster.file.nodes[0].calls, &cluster.file.nodes[0].control] {
        wait_until("a handshake", || {
            let client = rustls::ClientConnection::new(config.clone(), HOST.try_into().unwrap());
            client.unwrap().complete_io(&mut std::net::TcpStream::connect(address).unwrap()).is_ok()
        });
    }
}

#[test]
fn the_command_verifies_a_node_by_its_clusters_authority_or_by_the_one_that_it_is_given() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let server = format!("https://{}", cluster.file.nodes[0].control);
    assert_eq!(cluster.cli(&["call", "hello", "--server", &server]).ok(), "hi\n");
    let token = cluster.cli(&["tenant", "token"]).ok();
    let list = |authority: &str| {
        let mut command = cluster.command(&["list", "--server", &server]);
        run(command.env("TORPOR_TOKEN", &token).env("TORPOR_CA", authority))
    };
    assert!(list(".torpor/ca.pem").ok().contains("hello"));
    list("missing.pem").fails(3, "missing.pem");

    for (name, fits) in [("127.0.0.1", true), ("other.localhost", false)] {
        fs::write(cluster.path("own.pem"), install(&cluster, "default.pem", name).pem()).unwrap();
        wait_until("the certificate to be in use", || {
            let ran = list("own.pem");
            if fits { ran.code == Some(0) } else { ran.stderr.contains("not valid for name") }
        });
        list(".torpor/ca.pem").fails(3, "TLS failed");
        cluster.cli(&["list", "--server", &server]).ok();
    }

    // The silent server's probe is the last to end.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let servers = format!("{server},https://{}", silent.local_addr().unwrap());
    let mut command = cluster.command(&["list", "--server", &servers]);
    let said = run(command.env("TORPOR_TOKEN", &token).env("TORPOR_CA", ".torpor/ca.pem")).stderr;
    assert!(said.contains("invalid peer certificate") && !said.contains("torpor up"), "{said}");
}

#[test]
fn a_removed_member_at_another_members_address_is_not_given_the_token() {
    let mut cluster = Cluster::start(1);
    let token = invite(&cluster, "gone", "127.0.0.2");
    let gone = join(&mut cluster, "gone", &token);
    cluster.cli(&["node", "remove", "gone"]).ok();

    let mut file = cluster.file.clone();
    file.nodes[0].control = format!("https://{}", file.nodes.remove(gone).control);
    fs::write(cluster.path(".torpor/moved.json"), serde_json::to_vec(&file).unwrap()).unwrap();
    let status = cluster.cli(&["cluster", "status", "--cluster", ".torpor/moved.json"]);
    status.fails(3, "gone is no member");
}

#[test]
fn a_members_name_counts_for_nothing_when_another_authority_has_signed_it() {
    let cluster = Cluster::start(1);
    let mut params = rcgen::CertificateParams::default();
    params.distinguished_name.push(rcgen::DnType::CommonName, "A company");
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate().unwrap();
    let company = rcgen::CertifiedIssuer::self_signed(params, key).unwrap();
    let both = company.pem() + &fs::read_to_string(cluster.path(".torpor/ca.pem")).unwrap();
    fs::write(cluster.path("company.pem"), company.pem()).unwrap();
    fs::write(cluster.path("both.pem"), both).unwrap();

    let server = format!("https://{}", cluster.file.nodes[0].control);
    let list = |variable: &str, authority: &str| {
        let mut command = cluster.command(&["list", "--server", &server]);
        command.env("TORPOR_TOKEN", &cluster.file.token).current_dir("/");
        run(command.env(variable, cluster.path(authority)))
    };
    let show = |names: [&str; 2]| {
        let key = rcgen::KeyPair::generate().unwrap();
        let params = rcgen::CertificateParams::new(names.map(String::from)).unwrap();
        install_pair(&cluster, "default.pem", &params.signed_by(&key, &company).unwrap(), &key);
    };
    list("TORPOR_CA", "both.pem").ok();
    show(["x.torpor.internal", "torpor.internal"]);
    wait_until("the certificate to be in use", || {
        list("TORPOR_CA", ".torpor/ca.pem").code != Some(0)
    });
    let ways =
        [("SSL_CERT_FILE", "company.pem"), ("TORPOR_CA", "company.pem"), ("TORPOR_CA", "both.pem")];
    for (variable, authority) in ways {
        list(variable, authority).fails(3, "not valid for name");
    }
    show(["x.torpor.internal", "127.0.0.1"]);
    for (variable, authority) in ways {
        wait_until("the host's own name to count", || list(variable, authority).code == Some(0));
    }
}

#[test]
fn a_tenants_certificate_is_rotated_with_no_restart_and_a_broken_one_changes_nothing() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let works = |certificate| call(&cluster, certificate).is_ok_and(|status| status == 200);
    let first = install(&cluster, "default.localhost.pem", "*.default.localhost");
    wait_until("the first certificate", || works(&first));
    let second = install(&cluster, "default.localhost.pem", "*.default.localhost");
    wait_until("the second certificate", || works(&second));
    assert!(!works(&first));

    let file = cluster.path(".torpor/n1.credentials/certificates/default.localhost.pem");
    fs::write(file, first.pem()).unwrap();
    wait_until("a warning", || {
        call(&cluster, &second).unwrap();
        fs::read_to_string(cluster.path(".torpor/n1.log")).unwrap().contains("the private key")
    });
    cluster.assert_hello(0..1, 1, "hi");
}
