//! HTTP/1.1 connections to one listener. A request is written at most once, and never waits for
//! another: it takes an idle connection or opens one.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use torpor_model::Instant;

use crate::clock;

/// Well under any server's idle timeout, so that no request meets a connection as it is closed.
const IDLE_MAX: Duration = Duration::from_secs(4);
const RESPONSE_BYTES_MAX: usize = 64 << 20;

type Sender = SendRequest<Full<Bytes>>;

pub struct Pool {
    address: SocketAddr,
    /// From the longest idle to the shortest. Bounded by the requests in flight at once.
    idle: Mutex<Vec<(Instant, Sender)>>,
}

pub struct Connection {
    pool: Arc<Pool>,
    sender: Sender,
}

impl Pool {
    pub fn new(address: SocketAddr) -> Arc<Pool> {
        Arc::new(Pool { address, idle: Mutex::default() })
    }

    pub async fn connect(self: &Arc<Self>) -> Result<Connection> {
        while let Some(mut sender) = self.take_idle() {
            if sender.ready().await.is_ok() {
                return Ok(Connection { pool: self.clone(), sender });
            }
        }
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        // Closing with a reset leaves no TIME_WAIT, of which a burst would fill every port.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(Connection { pool: self.clone(), sender })
    }

    fn take_idle(&self) -> Option<Sender> {
        let mut idle = self.idle.lock().expect("no holder panics");
        let oldest = clock::now() - IDLE_MAX;
        let expired = idle.partition_point(|(since, _)| *since < oldest);
        idle.drain(..expired);
        idle.pop().map(|(_, sender)| sender)
    }
}

impl Connection {
    pub async fn send(mut self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let (head, body) = self.sender.send_request(request.map(Full::new)).await?.into_parts();
        let body = Limited::new(body, RESPONSE_BYTES_MAX).collect().await;
        let body = body.map_err(|error| anyhow!(error))?.to_bytes();
        self.pool.idle.lock().expect("no holder panics").push((clock::now(), self.sender));
        Ok(Response::from_parts(head, body))
    }
}
