//! A server on loopback for guests' outbound requests. It keeps each request that reaches it.
//!
//! | Path | Answer |
//! |---|---|
//! | `/bytes/N`, `/headers/N` | N bytes; N more headers |
//! | `/silent`, `/hang-up` | None; it closes the connection |
//! | `/raw` | The request's body is the whole answer, head and all |
//! | `/idle/N`, `/idle/N/told` | As any other. A next request that is N s later meets the connection's close. `told` says so in `Keep-Alive`. |
//! | Any other | The request's body |

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustls::pki_types::PrivateKeyDer;

use super::Cluster;

/// The flags that let a cluster's guests reach an origin.
pub const OPEN_LOOPBACK: [&str; 4] = ["--cores", "1", "--allow-network", "127.0.0.1/32"];

pub struct Origin {
    pub url: String,
    /// Its self-signed certificate, if it speaks TLS.
    pem: String,
    seen: Arc<Seen>,
}

#[derive(Default)]
struct Seen {
    requests: Mutex<Vec<String>>,
    opened: AtomicUsize,
    closed: AtomicUsize,
}

impl Origin {
    pub fn start(scheme: &str) -> Origin {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
        #[allow(deprecated, reason = "the provider is chosen by a feature")]
        let tls = rustls::ServerConfig::builder().with_no_client_auth();
        let tls = tls.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
        let tls = (scheme == "https").then(|| Arc::new(tls));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("{scheme}://{}", listener.local_addr().unwrap());
        let origin = Origin { url, pem: identity.cert.pem(), seen: Arc::default() };
        let seen = origin.seen.clone();
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let (seen, tls) = (seen.clone(), tls.clone());
                seen.opened.fetch_add(1, Ordering::SeqCst);
                socket.set_nodelay(true).unwrap();
                std::thread::spawn(move || {
                    let _ended = match tls.map(|it| rustls::ServerConnection::new(it).unwrap()) {
                        Some(tls) => serve(rustls::StreamOwned::new(tls, socket), &seen),
                        None => serve(socket, &seen),
                    };
                    seen.closed.fetch_add(1, Ordering::SeqCst);
                });
            }
        });
        origin
    }

    /// Restarts the nodes of a cluster that was started with [`OPEN_LOOPBACK`].
    pub fn be_trusted_by(&self, cluster: &mut Cluster) {
        fs::write(cluster.path("ca.pem"), &self.pem).unwrap();
        for node in &cluster.file.nodes {
            let path = cluster.path(&format!(".torpor/{}.toml", node.name));
            let config = fs::read_to_string(&path).unwrap();
            fs::write(path, config.replace("[outbound]", "[outbound]\nca_file = '../ca.pem'"))
                .unwrap();
        }
        cluster.power_cut();
    }

    /// Each with its head and its body.
    pub fn requests(&self) -> Vec<String> {
        self.seen.requests.lock().unwrap().clone()
    }

    pub fn connections_made(&self) -> usize {
        self.seen.opened.load(Ordering::SeqCst)
    }

    pub fn has_open_connections(&self) -> bool {
        self.seen.closed.load(Ordering::SeqCst) < self.connections_made()
    }
}

fn serve(stream: impl Read + Write, seen: &Seen) -> io::Result<()> {
    let (mut stream, mut closes_at) = (BufReader::new(stream), None);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if stream.read_line(&mut head)? == 0 {
                return Ok(());
            }
        }
        if closes_at.take().is_some_and(|at| Instant::now() >= at) {
            return Ok(());
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        stream.read_exact(&mut body)?;
        seen.requests.lock().unwrap().push(format!("{head}{}", String::from_utf8_lossy(&body)));
        let mut more = String::new();
        match head.split(' ').nth(1).unwrap().split('/').collect::<Vec<_>>()[1..] {
            ["bytes", count] => body = vec![b'x'; count.parse().unwrap()],
            ["headers", count] => more = "\r\nx-more: 1".repeat(count.parse().unwrap()),
            ["silent"] => continue,
            ["hang-up"] => return Ok(()),
            ["raw"] => {
                stream.get_mut().write_all(&body)?;
                continue;
            }
            ["idle", seconds, ref told @ ..] => {
                closes_at = Some(Instant::now() + Duration::from_secs(seconds.parse().unwrap()));
                more = format!("\r\nKeep-Alive: max=99, timeout={seconds}").repeat(told.len());
            }
            _ => {}
        }
        let head = format!("HTTP/1.1 200 OK\r\nx-origin: yes\r\ncontent-length: {}", body.len());
        stream.get_mut().write_all(&[(head + &more).as_bytes(), b"\r\n\r\n", &body].concat())?;
    }
}
