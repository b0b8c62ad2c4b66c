//! Listening and dialling, the same way for every kind of connection.

use std::fs::File;
use std::future::poll_fn;
use std::io::{self, BufRead, BufReader};
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use anyhow::Context;
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};

use crate::metrics::Level;
use crate::pool::Pool;

const BACKLOG_CONNECTIONS: u32 = 4096;
/// Accepting fails when descriptors or memory run out, which trying again at once cannot cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Below the kernel's first retransmission, so that a healed network is found without its backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Connections are refused until [`listen`]. `setting` is the address's key in the node's file.
pub(crate) fn bind(setting: &str, address: &str) -> anyhow::Result<Socket> {
    let bind = || {
        let address = address.to_socket_addrs()?.next().ok_or_else(no_address)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into()).map(|()| socket)
    };
    torpor_store::patiently(bind).with_context(|| format!("cannot listen on {address} ({setting})"))
}

/// In the current runtime. Deadlines run from here on, so nothing may wait between this and accepting.
pub(crate) fn listen(socket: Socket) -> anyhow::Result<TcpListener> {
    let address = socket.local_addr()?.as_socket().ok_or_else(no_address)?;
    let listening = socket.listen(BACKLOG_CONNECTIONS as i32);
    listening.with_context(|| format!("cannot listen on {address}"))?;
    Ok(TcpListener::from_std(socket.into())?)
}

/// A listener's connections that the kernel has completed, and that nobody has accepted yet.
pub(crate) struct Backlog {
    table: &'static str,
    inode: String,
}

impl Backlog {
    pub fn of(listener: &TcpListener) -> io::Result<Backlog> {
        let table = match listener.local_addr()? {
            SocketAddr::V4(_) => "/proc/net/tcp",
            SocketAddr::V6(_) => "/proc/net/tcp6",
        };
        Ok(Backlog { table, inode: rustix::fs::fstat(listener)?.st_ino.to_string() })
    }

    /// None where the kernel does not tell.
    pub fn level(&self, queue: &'static str) -> Option<Level> {
        const LISTENING: &str = "0A";
        let cap = std::fs::read_to_string("/proc/sys/net/core/somaxconn").ok()?;
        let bound = BACKLOG_CONNECTIONS.min(cap.trim().parse().ok()?) as usize;
        for line in BufReader::new(File::open(self.table).ok()?).lines().skip(1) {
            let line = line.ok()?;
            let fields: Vec<&str> = line.split_ascii_whitespace().collect();
            // Listeners come first, so the table's many connections are never read.
            let [_, _, _, LISTENING, queues, _, _, _, _, inode, ..] = fields[..] else { break };
            if inode == self.inode {
                let depth = usize::from_str_radix(queues.split_once(':')?.1, 16).ok()?;
                return Some(Level::new(queue, depth, bound));
            }
        }
        None
    }
}

pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) if stream.set_nodelay(true).is_ok() => return stream,
            Ok(_) => {}
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(event = "AcceptFailed", cause = %error, "cannot accept a connection");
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
    // Most work is done at once, and is not worth a timer.
    let mut work = pin!(work);
    if let Poll::Ready(done) = poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await {
        return done;
    }
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {limit:?}"));
    tokio::time::timeout(limit, work).await.map_err(late)?
}

fn no_address() -> io::Error {
    io::Error::other("the host has no address")
}
