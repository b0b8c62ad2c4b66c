//! Listening and dialling, the same way for every kind of connection.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::pool::Pool;

const BACKLOG_CONNECTIONS: u32 = 4096;
/// Accepting fails when descriptors or memory run out, which trying again at once cannot cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Below the kernel's first retransmission, so that a healed network is found without its backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Binds in the current runtime. `setting` is the address's key in the node's file.
pub(crate) fn listen(setting: &str, address: &str) -> anyhow::Result<TcpListener> {
    let bind = || {
        let address = address.to_socket_addrs()?.next().ok_or_else(no_address)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG_CONNECTIONS)
    };
    bind().with_context(|| format!("cannot listen on {address} ({setting})"))
}

pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) if stream.set_nodelay(true).is_ok() => return stream,
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Connects to the first address of `host:port` that answers.
pub(crate) async fn dial(address: &str, resolver: &Pool) -> io::Result<TcpStream> {
    let candidates: Vec<SocketAddr> = match address.parse() {
        Ok(literal) => vec![literal],
        Err(_) => {
            let address = address.to_owned();
            resolver.run(move || address.to_socket_addrs()).await?.collect()
        }
    };
    let mut last_error = no_address();
    for candidate in candidates {
        match within(CONNECT_TIMEOUT, TcpStream::connect(candidate)).await {
            Ok(stream) => return stream.set_nodelay(true).map(|()| stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

pub(crate) async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {limit:?}"));
    tokio::time::timeout(limit, work).await.map_err(late)?
}

fn no_address() -> io::Error {
    io::Error::other("the host has no address")
}
