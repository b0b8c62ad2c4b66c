//! A server on loopback for guests' outbound requests. It keeps each request that reaches it.
//!
//! | Path | Answer |
//! |---|---|
//! | `/bytes/N`, `/headers/N` | N bytes; N more headers |
//! | `/silent`, `/hang-up` | None; it closes the connection |
//! | `/raw` | The request's body is the whole answer, head and all |
//! | `/idle/N`, `/idle/N/told` | As any other. A next request that is N s later meets the connection's close. `told` says so in `Keep-Alive`. |
//! | `/late/MS` | The head at once, and its body that much later |
//! | `/early/STATUS/read`, `/early/STATUS/close`, `/early/STATUS/stall` | That status before the request's body, which it then reads late, or never |
//! | Any other | The request's body |

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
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
    pub pem: String,
    seen: Arc<Seen>,
}

#[derive(Default)]
struct Seen {
    requests: Mutex<Vec<String>>,
    opened: AtomicUsize,
    closed: AtomicUsize,
    resumed: AtomicUsize,
}

impl Origin {
    pub fn start(scheme: &str) -> Origin {
        Origin::speaking(scheme, &rustls::version::TLS13)
    }

    pub fn speaking(scheme: &str, version: &'static rustls::SupportedProtocolVersion) -> Origin {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
        #[allow(deprecated, reason = "the provider is chosen by a feature")]
        let tls =
            rustls::ServerConfig::builder_with_protocol_versions(&[version]).with_no_client_auth();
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
                        Some(tls) => serve_tls(tls, socket, &seen),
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

    pub fn sessions_resumed(&self) -> usize {
        self.seen.resumed.load(Ordering::SeqCst)
    }

    pub fn has_open_connections(&self) -> bool {
        self.seen.closed.load(Ordering::SeqCst) < self.connections_made()
    }
}

fn serve_tls(
    mut tls: rustls::ServerConnection,
    mut socket: TcpStream,
    seen: &Seen,
) -> io::Result<()> {
    tls.complete_io(&mut socket)?;
    let is_resumed = tls.handshake_kind() == Some(rustls::HandshakeKind::Resumed);
    seen.resumed.fetch_add(is_resumed.into(), Ordering::SeqCst);
    serve(rustls::StreamOwned::new(tls, socket), seen)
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
        let path: Vec<_> = head.split(' ').nth(1).unwrap().split('/').skip(1).collect();
        if let ["early", status, then] = path[..] {
            write!(stream.get_mut(), "HTTP/1.1 {status} Early\r\ncontent-length: 0\r\n\r\n")?;
            match then {
                // Longer than a node keeps an idle connection.
                "read" => std::thread::sleep(Duration::from_secs(2)),
                "close" => return Ok(()),
                _ => std::thread::sleep(super::PATIENCE),
            }
        }
        let fields = head.to_ascii_lowercase();
        let length = fields.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        stream.read_exact(&mut body)?;
        seen.requests.lock().unwrap().push(format!("{head}{}", String::from_utf8_lossy(&body)));
        let mut more = String::new();
        match path[..] {
            ["bytes", count] => body = vec![b'x'; count.parse().unwrap()],
            ["headers", count] => more = "\r\nx-more: 1".repeat(count.parse().unwrap()),
            ["silent"] | ["early", ..] => continue,
            ["late", ms] => {
                write!(stream.get_mut(), "HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n")?;
                std::thread::sleep(Duration::from_millis(ms.parse().unwrap()));
                write!(stream.get_mut(), "!")?;
                continue;
            }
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
