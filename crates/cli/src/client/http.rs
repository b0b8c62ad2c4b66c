//! One HTTP exchange on a connection of its own, so that it is always known whether a request that
//! got no answer can have reached the server.
//!
//! Whatever leaves the machine goes over TLS, unless `http://` asks otherwise and no token is sent.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use http::uri::Authority;
use http::{Request, Response};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use torpor_model::Invalid;
use torpor_model::cluster_file::ClusterFile;
use torpor_tls::{Authority as Issuer, Dialer, Stream, is_loopback};

use super::meter::Meter;
use super::proxy::Proxy;
use crate::exit::{Exit, Stop};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The native code of the largest component, for a backup, is the longest answer.
const ANSWER_BYTES_MAX: usize = 2 << 30;
/// A guest's headers are limited in bytes, and the shortest takes four.
const ANSWER_HEADERS_MAX: usize = torpor_model::limits::HEADER_BYTES_MAX / 4;

/// `host:port`, and how to reach it.
#[derive(Clone, Debug)]
pub struct Address {
    authority: Authority,
    /// None if it was written with no scheme.
    https: Option<bool>,
    issuer: Issuer,
    proxy: Option<Box<Proxy>>,
}

impl PartialEq for Address {
    fn eq(&self, other: &Address) -> bool {
        self.authority == other.authority
    }
}

impl Address {
    pub fn controls(file: &ClusterFile) -> Result<Vec<Address>, Invalid> {
        file.nodes.iter().map(|node| node.control.parse()).collect()
    }

    /// With its scheme, if it was given one.
    pub fn as_written(&self) -> String {
        let scheme = self.https.map_or("", |https| if https { "https://" } else { "http://" });
        format!("{scheme}{self}")
    }

    pub fn with_port(&self, port: u16) -> Address {
        let authority = format!("{}:{port}", self.authority.host()).parse();
        Address { authority: authority.expect("the host was valid before"), ..self.clone() }
    }

    pub fn issuer(&self) -> &Issuer {
        &self.issuer
    }

    pub fn trusting(self, issuer: &Issuer) -> Address {
        Address { issuer: issuer.clone(), ..self }
    }

    pub fn through(self, proxy: Option<Proxy>) -> Address {
        Address { proxy: proxy.map(Box::new), ..self }
    }

    fn uses_tls(&self, peer: IpAddr, has_token: bool) -> anyhow::Result<bool> {
        let exposed = self.https == Some(false) && has_token && !is_loopback(peer);
        anyhow::ensure!(
            !exposed,
            "a token leaves this machine only over TLS: drop the \"http://\""
        );
        Ok(self.https.unwrap_or(!is_loopback(peer)))
    }
}

impl FromStr for Address {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Address, Invalid> {
        let lower = text.trim().trim_end_matches('/').to_ascii_lowercase();
        let (https, bare) = match lower.split_once("://") {
            Some((scheme @ ("http" | "https"), bare)) => (Some(scheme == "https"), bare),
            _ => (None, &*lower),
        };
        match bare.parse::<Authority>() {
            Ok(authority) if authority.port().is_some() && !bare.contains('@') => {
                Ok(Address { authority, https, issuer: Issuer::System, proxy: None })
            }
            _ => Err(Invalid(format!("{text:?} is not an address, such as \"127.0.0.1:3001\""))),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.authority.fmt(f)
    }
}

/// Fails with [`Exit::Refused`] if nothing was sent, and otherwise with [`Exit::Unknown`].
pub async fn exchange(
    address: &Address,
    request: Request<Bytes>,
    wait: Duration,
) -> Result<Response<Bytes>, Stop> {
    whole(open(address, request, wait).await?).await
}

/// As [`exchange`], up to the answer's head. `wait` covers the body too.
pub async fn open(
    address: &Address,
    mut request: Request<Bytes>,
    wait: Duration,
) -> Result<Response<Body>, Stop> {
    let host = address.authority.as_str().parse().expect("an authority is a header value");
    request.headers_mut().entry(http::header::HOST).or_insert(host);
    let has_token = request.headers().contains_key(http::header::AUTHORIZATION);
    let connecting = Deadline::after(CONNECT_TIMEOUT.min(wait));
    let stream = connecting.limit(connect(address, has_token)).await.map_err(|error| {
        let mut stop =
            Exit::Refused.because(format_args!("cannot connect to {address}: {error:#}"));
        stop.failed_tls = error.is::<torpor_tls::HandshakeFailed>();
        stop
    })?;
    let (deadline, mut connection) = (Deadline::after(wait), JoinSet::new());
    let answer = deadline.limit(send(stream, request, &mut connection)).await;
    let (answer, from) = (answer.map_err(|error| unanswered(address, error))?, address.clone());
    Ok(answer.map(|incoming| Body { incoming, from, deadline, _connection: connection }))
}

/// The body of an answer, as it comes.
pub struct Body {
    incoming: Incoming,
    from: Address,
    deadline: Deadline,
    /// Dropping it closes the connection.
    _connection: JoinSet<hyper::Result<()>>,
}

impl Body {
    /// None at the body's clean end.
    pub async fn piece(&mut self) -> anyhow::Result<Option<Bytes>> {
        let frame = async { Ok(self.incoming.frame().await.transpose()?) };
        Ok(self.deadline.limit(frame).await?.map(|frame| frame.into_data().unwrap_or_default()))
    }
}

pub async fn whole(answer: Response<Body>) -> Result<Response<Bytes>, Stop> {
    let (head, mut body) = answer.into_parts();
    let all = Limited::new(&mut body.incoming, ANSWER_BYTES_MAX).collect();
    let all = body.deadline.limit(async { all.await.map_err(anyhow::Error::from_boxed) }).await;
    Ok(Response::from_parts(head, all.map_err(|error| unanswered(&body.from, error))?.to_bytes()))
}

fn unanswered(address: &Address, error: anyhow::Error) -> Stop {
    Exit::Unknown.because(format_args!("no answer from {address}: {error:#}"))
}

#[derive(Clone, Copy)]
struct Deadline {
    start: Instant,
    wait: Duration,
}

impl Deadline {
    fn after(wait: Duration) -> Deadline {
        Deadline { start: Instant::now(), wait }
    }

    async fn limit<T>(self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let late = |_| anyhow::anyhow!("gave up after {}", humantime::format_duration(self.wait));
        timeout_at(self.start + self.wait, work).await.map_err(late)?
    }
}

async fn connect(address: &Address, has_token: bool) -> anyhow::Result<Box<dyn Stream>> {
    let stream = match &address.proxy {
        Some(proxy) => proxy.tunnel(&address.authority).await?,
        None => TcpStream::connect(address.authority.as_str()).await?,
    };
    stream.set_nodelay(true)?;
    if !address.uses_tls(stream.peer_addr()?.ip(), has_token)? {
        return Ok(Box::new(stream));
    }
    Dialer::new(&address.issuer, address.authority.host(), "http/1.1")?.secure(stream).await
}

async fn send(
    stream: Box<dyn Stream>,
    request: Request<Bytes>,
    driver: &mut JoinSet<hyper::Result<()>>,
) -> anyhow::Result<Response<Incoming>> {
    let (mut sender, connection) = hyper::client::conn::http1::Builder::new()
        .max_headers(ANSWER_HEADERS_MAX)
        .handshake(TokioIo::new(stream))
        .await?;
    driver.spawn(connection);
    let meter = request.extensions().get::<Meter>().cloned().unwrap_or_default();
    Ok(sender.send_request(request.map(|body| meter.body(body))).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_may_be_written_as_a_url() {
        assert_eq!("http://Node:1/".parse(), "node:1".parse::<Address>());
        assert_eq!("[::1]:1".parse::<Address>().unwrap().with_port(2).to_string(), "[::1]:2");
        for bad in ["", "node", "node:1/path", "ftp://node:1", "127.0.0.1:1@node:1", "n:65536"] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_token_leaves_the_machine_only_over_tls() {
        let uses_tls = |address: &str, peer: &str, has_token| {
            address.parse::<Address>().unwrap().uses_tls(peer.parse().unwrap(), has_token).ok()
        };
        assert_eq!(uses_tls("node:1", "192.0.2.1", true), Some(true));
        assert_eq!(uses_tls("node:1", "::ffff:127.0.0.1", true), Some(false));
        assert_eq!(uses_tls("HTTPS://node:1", "127.0.0.1", true), Some(true));
        assert_eq!(uses_tls("http://node:1", "192.0.2.1", false), Some(false));
        assert_eq!(uses_tls("http://node:1", "192.0.2.1", true), None);
    }
}
