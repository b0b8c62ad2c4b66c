//! Connections to one listener. A request is taken by its server at most once, and never waits for another: it
//! takes an idle connection, or an idle stream of one, or opens one.

mod gathering;

use std::error::Error;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::{TrySendError, http1, http2};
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
/// How many `GOAWAY`s one request may cross.
const RESENDS_MAX: usize = 3;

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

/// Whether HTTP/2 guarantees that the server has not taken the request: it was never written, or came after a `GOAWAY`.
fn was_not_taken<T>(failure: &TrySendError<T>) -> bool {
    let cause = failure.error().source().and_then(|it| it.downcast_ref::<h2::Error>());
    failure.message().is_some()
        || cause.is_some_and(|it| {
            it.is_go_away() && it.is_remote() && it.reason() == Some(h2::Reason::NO_ERROR)
        })
}

impl Connection {
    pub async fn send(mut self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let (head, body) = self.exchange_heads(request.map(Full::new)).await?.into_parts();
        let body = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        let body = body.map_err(|error| anyhow!(error))?.to_bytes();
        self.pool.give_back(self.seat);
        Ok(Response::from_parts(head, body))
    }

    async fn exchange_heads(
        &mut self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>> {
        let mut resends = 0;
        loop {
            let sender = match &mut self.seat.sender {
                Sender::Http1(sender) => return Ok(sender.send_request(request).await?),
                Sender::Http2(sender) => sender,
            };
            match sender.try_send_request(request.clone()).await {
                Err(failure) if resends < RESENDS_MAX && was_not_taken(&failure) => resends += 1,
                response => return Ok(response.map_err(TrySendError::into_error)?),
            }
            // Boxed, so that each call's future does not grow for this rare case.
            self.seat = Box::pin(self.pool.connect()).await?.seat;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const PREFACE_BYTES: usize = 24;
    const HEADERS: u8 = 1;
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];

    async fn read_request(socket: &mut TcpStream) {
        socket.read_exact(&mut [0; PREFACE_BYTES]).await.unwrap();
        let mut head = [0; 9];
        while head[3] != HEADERS {
            socket.read_exact(&mut head).await.unwrap();
            socket.read_exact(&mut vec![0; head[2].into()]).await.unwrap();
        }
    }

    /// The first connection reads the request, which is stream 1, and ends with a `GOAWAY`. A second would answer it.
    async fn is_answered(last_stream_taken: u8) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let pool = Pool::new(listener.local_addr().unwrap(), Protocol::Http2);
        tokio::spawn(async move {
            let mut first = listener.accept().await.unwrap().0;
            read_request(&mut first).await;
            let goaway = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, last_stream_taken, 0, 0, 0, 0];
            first.write_all(&[&SETTINGS[..], &goaway].concat()).await.unwrap();
            first.shutdown().await.unwrap();
            let second = listener.accept().await.unwrap().0;
            let mut second = h2::server::handshake(second).await.unwrap();
            while let Some(Ok((_, mut answer))) = second.accept().await {
                answer.send_response(Response::new(()), true).unwrap();
            }
        });
        let request = Request::get("http://localhost/").body(Bytes::new()).unwrap();
        pool.connect().await.unwrap().send(request).await.is_ok()
    }

    #[tokio::test]
    async fn a_request_is_sent_again_only_if_a_goaway_says_that_it_was_not_taken() {
        assert!(is_answered(0).await);
        assert!(!is_answered(1).await);
    }
}
