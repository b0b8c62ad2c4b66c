//! Connections to one listener. A request is written at most once, and never waits for another: it
//! takes an idle connection, or an idle stream of one, or opens one.

mod gathering;

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use torpor_tls::{Authority, Dialer, Stream};

use self::gathering::Gathering;
use crate::clock;

/// Well under any server's idle timeout, so that no request meets a connection as it is closed.
const IDLE_MAX: Duration = Duration::from_secs(4);
const RESPONSE_BYTES_MAX: usize = 64 << 20;
/// Well under what the server allows, so that no request waits for a stream.
const HTTP2_STREAMS: usize = 1024;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Protocol {
    Http1,
    Http2,
}

impl Protocol {
    /// How many requests one connection carries at once.
    pub fn streams(self) -> usize {
        match self {
            Protocol::Http1 => 1,
            Protocol::Http2 => HTTP2_STREAMS,
        }
    }
}

/// The right to have one request in flight.
struct Seat {
    sender: Sender,
    /// Shared by all streams of a connection. If each aged alone, any small burst would open another.
    used_at: Arc<AtomicU64>,
}

enum Sender {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

pub struct Pool {
    pub address: SocketAddr,
    protocol: Protocol,
    /// None for plain HTTP.
    tls: Option<Result<Dialer>>,
    /// Held while an HTTP/2 connection is opened, so that a burst shares it.
    opening: tokio::sync::Mutex<()>,
    /// From the longest idle to the shortest. Bounded by the requests in flight at once.
    idle: Mutex<Vec<Seat>>,
}

pub struct Connection {
    pool: Arc<Pool>,
    seat: Seat,
    /// Whether no idle one was left.
    pub is_new: bool,
}

pub async fn dial(address: SocketAddr) -> Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    // Closing with a reset leaves no TIME_WAIT, of which a burst would fill every port.
    rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
    Ok(stream)
}

impl Pool {
    pub fn new(address: SocketAddr, protocol: Protocol) -> Arc<Pool> {
        Pool::verifying(address, protocol, None)
    }

    /// With an authority, its connections use TLS.
    pub fn verifying(
        address: SocketAddr,
        protocol: Protocol,
        authority: Option<&Authority>,
    ) -> Arc<Pool> {
        let alpn = if matches!(protocol, Protocol::Http2) { "h2" } else { "http/1.1" };
        let tls = authority.map(|it| Dialer::new(it, &address.ip().to_string(), alpn));
        Arc::new(Pool {
            address,
            protocol,
            tls,
            opening: Default::default(),
            idle: Mutex::default(),
        })
    }

    pub async fn connect(self: &Arc<Self>) -> Result<Connection> {
        let idle = self.reuse().await;
        let is_new = idle.is_none();
        let seat = match (idle, self.protocol) {
            (Some(seat), _) => seat,
            (None, Protocol::Http1) => {
                let (sender, driver) = http1::handshake(TokioIo::new(self.open().await?)).await?;
                tokio::spawn(driver);
                Seat { sender: Sender::Http1(sender), used_at: Arc::default() }
            }
            (None, Protocol::Http2) => self.open_streams().await?,
        };
        Ok(Connection { pool: self.clone(), seat, is_new })
    }

    async fn reuse(&self) -> Option<Seat> {
        loop {
            let mut seat = self.take_idle()?;
            let ready = match &mut seat.sender {
                Sender::Http1(sender) => sender.ready().await,
                Sender::Http2(sender) => sender.ready().await,
            };
            if ready.is_ok() {
                return Some(seat);
            }
        }
    }

    async fn open_streams(&self) -> Result<Seat> {
        let _opening = self.opening.lock().await;
        if let Some(seat) = self.reuse().await {
            return Ok(seat);
        }
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder.initial_max_send_streams(HTTP2_STREAMS);
        let stream = TokioIo::new(Gathering::new(self.open().await?));
        let (sender, driver) = builder.handshake(stream).await?;
        tokio::spawn(driver);
        let used_at = Arc::<AtomicU64>::default();
        let seat = || Seat { sender: Sender::Http2(sender.clone()), used_at: used_at.clone() };
        (1..HTTP2_STREAMS).for_each(|_| self.give_back(seat()));
        Ok(seat())
    }

    async fn open(&self) -> Result<Box<dyn Stream>> {
        let stream = dial(self.address).await?;
        Ok(match &self.tls {
            None => Box::new(stream),
            Some(Ok(tls)) => tls.secure(stream).await?,
            Some(Err(error)) => return Err(anyhow!("{error:#}")),
        })
    }

    fn give_back(&self, seat: Seat) {
        seat.used_at.store(clock::now().0, Relaxed);
        self.idle.lock().expect("no holder panics").push(seat);
    }

    fn take_idle(&self) -> Option<Seat> {
        let mut idle = self.idle.lock().expect("no holder panics");
        let oldest = clock::now() - IDLE_MAX;
        let has_expired = |seat: &Seat| seat.used_at.load(Relaxed) < oldest.0;
        let expired = idle.iter().take_while(|it| has_expired(it)).count();
        idle.drain(..expired);
        std::iter::from_fn(|| idle.pop()).find(|it| !has_expired(it))
    }
}

impl Connection {
    pub async fn send(mut self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let request = request.map(Full::new);
        let response = match &mut self.seat.sender {
            Sender::Http1(sender) => sender.send_request(request).await,
            Sender::Http2(sender) => sender.send_request(request).await,
        };
        let (head, body) = response?.into_parts();
        let body = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        let body = body.map_err(|error| anyhow!(error))?.to_bytes();
        self.pool.give_back(self.seat);
        Ok(Response::from_parts(head, body))
    }
}
