//! Certificates that the cluster stores.

mod acme;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use rustls::pki_types::CertificateDer;

use crate::harness::{Cluster, Haproxy, PATIENCE, files_under, run, wait_until};
use crate::members::{invite, join};
use crate::tls::trusting;

const DOMAIN: &str = "shop.example.test";
const ONE_LABEL: &str = "hello--default.apps.test";

pub struct Made {
    certificate: rcgen::Certificate,
    key: rcgen::KeyPair,
}

impl Made {
    pub fn new(name: &str) -> Made {
        Made::for_years(name, 2000..2200)
    }

    fn for_years(name: &str, years: std::ops::Range<i32>) -> Made {
        let mut params = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        params.not_before = rcgen::date_time_ymd(years.start, 1, 1);
        params.not_after = rcgen::date_time_ymd(years.end, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        Made { certificate: params.self_signed(&key).unwrap(), key }
    }

    pub fn pem(&self) -> String {
        self.certificate.pem() + &self.key.serialize_pem()
    }

    /// From two files, as an editor on Windows would save them.
    pub fn put(&self, cluster: &Cluster, name: &str, token: &str) -> crate::harness::Ran {
        for (file, pem) in [("c.pem", self.certificate.pem()), ("k.pem", self.key.serialize_pem())]
        {
            let text = format!("\u{feff}{}", pem.trim_end().replace('\n', "\r\n"));
            fs::write(cluster.path(file), text).unwrap();
        }
        let mut command = cluster.command(&["certificate", "put", name, "c.pem", "k.pem"]);
        run(command.env("TORPOR_TOKEN", token))
    }

    pub fn is_shown(&self, cluster: &Cluster, node: usize, host: &str) -> bool {
        connect(&cluster.file.nodes[node].calls, host, self.certificate.der()).is_ok()
    }
}

type Stream = rustls::StreamOwned<rustls::ClientConnection, TcpStream>;

fn connect(address: &str, host: &str, root: &CertificateDer<'static>) -> anyhow::Result<Stream> {
    let (config, name) = (trusting(root.clone()).into(), host.to_owned().try_into()?);
    let mut client = rustls::ClientConnection::new(config, name)?;
    let mut socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    client.complete_io(&mut socket)?;
    Ok(Stream::new(client, socket))
}

/// The certificate under which a call has succeeded.
pub fn call(address: &str, host: &str, root: &CertificateDer<'static>) -> Option<Vec<u8>> {
    let (mut stream, mut status) = (connect(address, host, root).ok()?, [0; 12]);
    write!(stream, "GET / HTTP/1.1\r\nHost: {host}\r\n\r\n").ok()?;
    stream.read_exact(&mut status).ok()?;
    (&status == b"HTTP/1.1 200").then(|| stream.conn.peer_certificates().unwrap()[0].to_vec())
}

/// The body of `PUT /v1/cluster/acme`, for a directory that makes accounts and orders. It asks to wait
/// for each order for longer than a clock can count.
pub fn mock_directory() -> serde_json::Value {
    let (own, listener) = (Made::new("127.0.0.1"), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("https://{}/", listener.local_addr().unwrap());
    let provider = trusting(own.certificate.der().clone()).crypto_provider().clone();
    let config = rustls::ServerConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let key = own.key.serialize_der().try_into().unwrap();
    let config =
        Arc::new(config.with_single_cert(vec![own.certificate.der().clone()], key).unwrap());
    let body = serde_json::json!({ "newNonce": url, "newAccount": url, "newOrder": url,
        "status": "pending", "authorizations": [], "finalize": url });
    let head = format!(
        "HTTP/1.1 200 OK\r\nReplay-Nonce: n\r\nLocation: {url}\r\nRetry-After: {}\r\nContent-Length",
        u64::MAX
    );
    let answer = format!("{head}: {}\r\n\r\n{body}", body.to_string().len());
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let server = rustls::ServerConnection::new(config.clone()).unwrap();
            let mut stream = BufReader::new(rustls::StreamOwned::new(server, socket.unwrap()));
            stream.read_line(&mut String::new()).unwrap();
            stream.get_mut().write_all(answer.as_bytes()).unwrap();
            let _until_it_is_closed = stream.read_to_end(&mut Vec::new());
        }
    });
    serde_json::json!({ "directory": url, "directory_ca": own.certificate.pem() })
}

#[test]
#[ignore = "needs haproxy"]
fn every_node_shows_a_stored_certificate_and_a_new_one_once_it_is_ready() {
    let mut cluster = Cluster::start(3);
    cluster.nodes().for_each(|node| cluster.configure(node, "domain", "apps.test"));
    cluster.power_cut();
    cluster.deploy_hello("hi");
    cluster.cli(&["domain", "add", "hello", DOMAIN]).ok();
    let token = cluster.cli(&["tenant", "token"]).ok();
    let [wildcard, first, second] = ["*.apps.test", DOMAIN, DOMAIN].map(Made::new);
    wildcard.put(&cluster, "*.apps.test", &cluster.file.token).ok();
    for made in [&first, &second] {
        made.put(&cluster, DOMAIN, &token).ok();
        wait_until("every node", || cluster.nodes().all(|it| made.is_shown(&cluster, it, DOMAIN)));
    }
    let balancer = Haproxy::start(&cluster, str::to_owned);
    for (host, made) in [(DOMAIN, &second), (ONE_LABEL, &wildcard)] {
        wait_until("a call", || call(&balancer.tls, host, made.certificate.der()).is_some());
    }
    wait_until("the operator's certificate to be watched", || {
        let metrics = |node| {
            String::from_utf8(cluster.control(node, "/metrics").send().body.to_vec()).unwrap()
        };
        cluster.nodes().map(metrics).any(|it| it.contains("expiry_timestamp_seconds 7258118400"))
    });

    let invitation = invite(&cluster, "new", "127.0.0.2");
    let new = join(&mut cluster, "new", &invitation);
    cluster.wait_ready(new);
    assert!(second.is_shown(&cluster, new, DOMAIN) && wildcard.is_shown(&cluster, new, ONE_LABEL));

    let (der, pem) = (second.key.serialize_der(), second.key.serialize_pem());
    let secrets = [&der[40..60], pem.lines().nth(2).unwrap().as_bytes()];
    for file in files_under(&cluster.path(".torpor")) {
        let bytes = fs::read(&file).unwrap_or_default();
        let holds = |secret: &&[u8]| bytes.windows(secret.len()).any(|it| it == *secret);
        assert!(!secrets.iter().any(holds), "{} holds the key", file.display());
    }

    (0..new).for_each(|node| cluster.kill(node));
    let start = std::time::Instant::now();
    while start.elapsed() < std::time::Duration::from_secs(5) {
        assert!(
            wildcard.is_shown(&cluster, new, ONE_LABEL),
            "it outlasts its shard, and its lease"
        );
    }
}

#[test]
fn a_certificate_that_is_unfit_or_somebody_elses_is_refused_with_its_cause() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    cluster.cli(&["domain", "add", "hello", DOMAIN]).ok();
    let (good, path) = (Made::new(DOMAIN), format!("/v1/certificates/{DOMAIN}"));
    let key = good.key.serialize_pem();
    let wide = good.pem().encode_utf16().flat_map(u16::to_le_bytes).map(char::from).collect();
    for (pem, cause) in [
        (String::new(), "holds no certificate"),
        (key.clone(), "holds no certificate"),
        (good.certificate.pem(), "must hold the private key"),
        (good.pem().replace("PRIVATE", "ENCRYPTED PRIVATE"), "with no password"),
        (Made::new(DOMAIN).certificate.pem() + &key, "does not belong"),
        (Made::new("other.test").pem(), "not for shop.example.test, but for other.test"),
        (Made::for_years(DOMAIN, 2000..2001).pem(), "expired at 2001-01-01"),
        (Made::for_years(DOMAIN, 2200..9999).pem(), "not valid until 2200-01-01"),
        (good.pem().replace('\n', " "), "has lost its line breaks"),
        (key.replace("PRIVATE KEY", "CERTIFICATE") + &key, "is damaged"),
        (wide, "UTF-16"),
    ] {
        let answer = cluster.control(0, &path).post(pem).method("PUT").send();
        let detail = answer.problem(400, "invalid_request");
        assert!(detail.contains(cause) && detail.len() < 120, "{detail}");
    }
    let huge = cluster.control(0, &path).post(good.pem().repeat(100)).method("PUT");
    assert_eq!(huge.send().status, 413);
    cluster.control(0, "/v1/certificates/a.*.test").send().problem(400, "invalid_request");
    cluster.control(0, &path).send().problem(404, "not_found");

    cluster.cli(&["tenant", "create", "other"]).ok();
    let stranger = cluster.cli(&["tenant", "token", "other"]).ok();
    let owner = cluster.cli(&["tenant", "token"]).ok();
    let reader = cluster.cli(&["tenant", "token", "--scope", "read"]).ok();
    good.put(&cluster, DOMAIN, &stranger).fails(1, "no domain of the tenant other");
    good.put(&cluster, DOMAIN, &reader).fails(1, "lacks the scope deploy");
    let below = format!("*.{DOMAIN}");
    Made::new(&below).put(&cluster, &below, &owner).fails(1, "needs the operator's token");
    good.put(&cluster, DOMAIN, &owner).ok();
    for method in ["GET", "DELETE"] {
        let ask = cluster.anonymous(0, &path).token(stranger.trim()).method(method);
        ask.send().problem(403, "forbidden");
    }
    let shown = cluster.anonymous(0, &path).token(owner.trim()).send().json(200);
    assert_eq!(shown["certificate"]["source"], "tenant");
    cluster.control(0, &format!("{path}/renew")).post("").send().problem(409, "conflict");
    assert!(cluster.cli(&["domain", "list", "hello"]).ok().contains("valid until 2200-01-01"));
    assert!(good.is_shown(&cluster, 0, DOMAIN));
    cluster.cli(&["certificate", "delete", DOMAIN]).ok();
    wait_until("it to be gone", || !good.is_shown(&cluster, 0, DOMAIN));
    assert_eq!(
        crate::domains::domain_deeds(&cluster, "default", DOMAIN),
        ["delete_certificate", "set_certificate by its token", "add_domain"]
    );

    assert_eq!(cluster.cli(&["certificate", "acme"]).ok(), "ACME is off\n");
    for directory in ["http://127.0.0.1/dir", "https://a b", ""] {
        cluster.cli(&["certificate", "acme", directory]).fails(1, "a URL with https://");
    }
    cluster.anonymous(0, "/v1/cluster/acme").token(owner.trim()).send().problem(403, "forbidden");
}

#[test]
fn a_certificate_is_restored_only_with_the_key_that_sealed_it() {
    let (mut cluster, made) = (Cluster::start(1), Made::new(DOMAIN));
    made.put(&cluster, DOMAIN, &cluster.file.token).ok();
    cluster.cli(&["cluster", "backup", "saved"]).ok();
    cluster.down();
    fs::rename(cluster.path(".torpor"), cluster.path("old")).unwrap();
    crate::backup::restore(&cluster, &[]).fails(2, "the keys of certificates are sealed");
    crate::backup::restore(&cluster, &["--key", "old", "--nodes", "1"]).ok();
    cluster.up(&[]);
    assert!(made.is_shown(&cluster, 0, DOMAIN));
}

#[test]
fn an_authority_that_asks_for_an_endless_wait_fails_only_its_order() {
    let cluster = Cluster::start(1);
    cluster.deploy_hello("hi");
    let acme = cluster.control(0, "/v1/cluster/acme").post(mock_directory().to_string());
    assert!(acme.method("PUT").send().status < 300);
    cluster.cli(&["domain", "add", "hello", DOMAIN]).ok();
    wait_until("the order to fail", || {
        let shown = cluster.control(0, &format!("/v1/certificates/{DOMAIN}")).send();
        shown.json(200).to_string().contains("timed out")
    });
    cluster.assert_hello(0..1, 1, "hi");
}

#[test]
fn a_certificate_whose_key_could_not_be_opened_is_shown_once_it_is_uploaded_again() {
    let (mut cluster, made) = (Cluster::start(1), Made::new(DOMAIN));
    made.put(&cluster, DOMAIN, &cluster.file.token).ok();
    for file in
        files_under(&cluster.path(".torpor")).iter().filter(|it| it.ends_with("secrets.key"))
    {
        fs::write(file, format!("torpor-secrets-1:{}", "7".repeat(64))).unwrap();
    }
    cluster.power_cut();
    wait_until("the node to try the old key", || {
        assert!(!made.is_shown(&cluster, 0, DOMAIN));
        fs::read_to_string(cluster.path("restarted-0.log")).unwrap().contains("CertificateUnusable")
    });
    made.put(&cluster, DOMAIN, &cluster.file.token).ok();
    wait_until("the certificate", || made.is_shown(&cluster, 0, DOMAIN));
}
