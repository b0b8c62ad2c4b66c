//! Listening and dialling, the same way for every kind of connection.

use std::collections::BTreeSet;
use std::fs::File;
use std::future::poll_fn;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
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
    torpor_store::patiently(|| bind_once(address)).with_context(|| cannot_listen(setting, address))
}

pub(crate) fn bind_once(address: &str) -> io::Result<Socket> {
    let address = address.to_socket_addrs()?.next().ok_or_else(no_address)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map(|()| socket)
}

pub(crate) fn cannot_listen(setting: &str, address: &str) -> String {
    format!("cannot listen on {address} ({setting})")
}

/// Whether a listener at `local` is what `address` asks for.
pub(crate) fn is_at(local: SocketAddr, address: &str) -> bool {
    let mut wanted = address.to_socket_addrs().into_iter().flatten();
    wanted.any(|it| (it.ip(), it.port()) == (local.ip(), local.port()))
}

/// In the current runtime. Deadlines run from here on, so nothing may wait between this and accepting.
pub(crate) fn listen(socket: Socket) -> anyhow::Result<TcpListener> {
    let address = socket.local_addr()?.as_socket().ok_or_else(no_address)?;
    let listening = socket.listen(BACKLOG_CONNECTIONS as i32);
    listening.with_context(|| format!("cannot listen on {address}"))?;
    Ok(TcpListener::from_std(socket.into())?)
}

/// A socket that listens, as the kernel lists it.
struct Listed {
    address: SocketAddr,
    backlog: usize,
    inode: u64,
}

const TABLES: [&str; 2] = ["/proc/net/tcp", "/proc/net/tcp6"];

/// Listeners come first, so the table's many connections are never read.
fn listeners_in(table: &str) -> impl Iterator<Item = Listed> + use<> {
    const LISTENING: &str = "0A";
    let lines = File::open(table).into_iter().flat_map(|it| BufReader::new(it).lines().skip(1));
    lines.map_while(|line| {
        let line = line.ok()?;
        let fields: Vec<&str> = line.split_ascii_whitespace().collect();
        let [_, local, _, LISTENING, queues, _, _, _, _, inode, ..] = fields[..] else {
            return None;
        };
        let backlog = usize::from_str_radix(queues.split_once(':')?.1, 16).ok()?;
        Some(Listed { address: listed_address(local)?, backlog, inode: inode.parse().ok()? })
    })
}

/// The kernel prints each four bytes of the IP address as a number of this machine.
fn listed_address(text: &str) -> Option<SocketAddr> {
    let (ip, port) = text.split_once(':')?;
    let word = |at| u32::from_str_radix(ip.get(at..at + 8)?, 16).ok().map(u32::to_ne_bytes);
    let ip = match ip.len() {
        8 => IpAddr::from(word(0)?),
        _ => IpAddr::from(
            *[word(0)?, word(8)?, word(16)?, word(24)?].as_flattened().first_chunk::<16>()?,
        ),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}

/// Where a process of this user listens. Empty also where the kernel does not tell.
pub(crate) fn listeners_of(process: u32) -> Vec<SocketAddr> {
    let descriptors = std::fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten();
    let inodes = BTreeSet::from_iter(descriptors.filter_map(|entry| {
        let target = std::fs::read_link(entry.ok()?.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse::<u64>().ok()
    }));
    let all = TABLES.into_iter().flat_map(listeners_in);
    all.filter(|it| inodes.contains(&it.inode)).map(|it| it.address).collect()
}

/// A listener's connections that the kernel has completed, and that nobody has accepted yet.
pub(crate) struct Backlog {
    table: &'static str,
    inode: u64,
}

impl Backlog {
    pub fn of(listener: &TcpListener) -> io::Result<Backlog> {
        let table = TABLES[usize::from(listener.local_addr()?.is_ipv6())];
        Ok(Backlog { table, inode: rustix::fs::fstat(listener)?.st_ino })
    }

    /// None where the kernel does not tell.
    pub fn level(&self, queue: &'static str) -> Option<Level> {
        let cap = std::fs::read_to_string("/proc/sys/net/core/somaxconn").ok()?;
        let bound = BACKLOG_CONNECTIONS.min(cap.trim().parse().ok()?) as usize;
        let listed = listeners_in(self.table).find(|it| it.inode == self.inode)?;
        Some(Level::new(queue, listed.backlog, bound))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_found_at_each_kind_of_address() {
        let hosts = ["127.0.0.2:0", "[::1]:0", "[::ffff:127.0.0.2]:0"];
        // A machine may have no IPv6.
        let listeners = Vec::from_iter(hosts.into_iter().flat_map(std::net::TcpListener::bind));
        let found = listeners_of(std::process::id());
        assert!(!listeners.is_empty());
        assert!(listeners.iter().all(|it| found.contains(&it.local_addr().unwrap())), "{found:?}");
    }
}
