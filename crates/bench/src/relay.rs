//! Loopback relays between nodes, one per ordered pair, through which a node can be cut off.
//!
//! A cut is silent, like a pulled cable: nothing is closed or refused, and whatever was sent
//! meanwhile arrives after the heal if its sender has not given up.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 * 1024;

/// Which nodes are cut off from all others.
#[derive(Clone)]
pub struct Network(watch::Sender<Vec<bool>>);

#[derive(Clone)]
struct Gate {
    cut: watch::Receiver<Vec<bool>>,
    ends: [usize; 2],
}

impl Network {
    pub fn new(nodes: usize) -> Network {
        Network(watch::Sender::new(vec![false; nodes]))
    }

    pub fn set_cut(&self, node: usize, cut: bool) {
        self.0.send_modify(|nodes| nodes[node] = cut);
    }

    /// Returns the address at which one of `ends` reaches the other, who listens at `target`.
    pub async fn relay(&self, ends: [usize; 2], target: String) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, gate) = (listener.local_addr()?, Gate { cut: self.0.subscribe(), ends });
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((near, _)) => _ = tokio::spawn(join(near, target.clone(), gate.clone())),
                    Err(_) => tokio::time::sleep(crate::control::POLL_INTERVAL).await,
                }
            }
        });
        Ok(address)
    }
}

impl Gate {
    async fn open(&mut self) -> io::Result<()> {
        let [one, other] = self.ends;
        self.cut.wait_for(|cut| !cut[one] && !cut[other]).await.map(drop).map_err(io::Error::other)
    }
}

async fn join(mut near: TcpStream, target: String, mut gate: Gate) -> io::Result<()> {
    gate.open().await?;
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    let there = forward(from_near, to_far, gate.clone());
    tokio::try_join!(there, forward(from_far, to_near, gate)).map(drop)
}

async fn forward(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut gate: Gate) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        // The end of a connection is news too, so it waits like any byte.
        let read = from.read(&mut buffer).await;
        gate.open().await?;
        match read? {
            0 => return to.shutdown().await,
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_cut_holds_bytes_back_until_the_heal() {
        let network = Network::new(3);
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let relay = network.relay([0, 1], server.local_addr().unwrap().to_string()).await.unwrap();
        network.set_cut(2, true);
        let mut near = TcpStream::connect(relay).await.unwrap();
        let (mut far, _) = server.accept().await.unwrap();
        for end in [0, 1] {
            network.set_cut(end, true);
            near.write_u8(7).await.unwrap();
            assert!(tokio::time::timeout(Duration::from_millis(50), far.read_u8()).await.is_err());
            network.set_cut(end, false);
            assert_eq!(far.read_u8().await.unwrap(), 7);
        }
    }
}
