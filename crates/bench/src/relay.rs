//! Loopback relays between nodes, one per ordered pair, through which a node can be cut off.
//!
//! A cut is silent, like a pulled cable: nothing is closed or refused, and whatever was sent
//! meanwhile arrives after the heal if its sender has not given up. A lost packet holds up its connection
//! for as long as TCP would take to repeat it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const BUFFER_BYTES: usize = 64 * 1024;
/// TCP's least timeout, which doubles with each repeat. A packet that follows a lost one has that sent again sooner.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Network(watch::Sender<State>);

struct State {
    /// Which nodes are cut off from all others.
    cut: Vec<bool>,
    trouble: Option<Trouble>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Trouble {
    /// Only the link between these two is.
    Cut([usize; 2]),
    Loss {
        node: usize,
        percent: u32,
    },
}

#[derive(Clone)]
struct Gate {
    state: watch::Receiver<State>,
    ends: [usize; 2],
}

impl Network {
    pub fn new(nodes: usize) -> Network {
        Network(watch::Sender::new(State { cut: vec![false; nodes], trouble: None }))
    }

    pub fn set_cut(&self, node: usize, cut: bool) {
        self.0.send_modify(|state| state.cut[node] = cut);
    }

    pub fn set_trouble(&self, trouble: Option<Trouble>) {
        self.0.send_modify(|state| state.trouble = trouble);
    }

    /// Returns the address at which one of `ends` reaches the other, who listens at `target`.
    pub async fn relay(&self, ends: [usize; 2], target: String) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, gate) = (listener.local_addr()?, Gate { state: self.0.subscribe(), ends });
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
        let cuts = [[one, other], [other, one]].map(|ends| Some(Trouble::Cut(ends)));
        let is_open = |it: &State| !it.cut[one] && !it.cut[other] && !cuts.contains(&it.trouble);
        self.state.wait_for(is_open).await.map(drop).map_err(io::Error::other)
    }

    /// Returns once a packet is across.
    async fn repeat_losses(&self, random: &mut SmallRng) {
        let mut timeouts = (0..).map(|doublings| RETRANSMIT_AFTER * (1 << doublings));
        let mut wait = random.random_range(RETRANSMIT_AFTER / 20..RETRANSMIT_AFTER);
        while random.random_ratio(self.loss_percent(), 100) {
            tokio::time::sleep(wait).await;
            wait = timeouts.next().expect("they have no end");
        }
    }

    fn loss_percent(&self) -> u32 {
        match self.state.borrow().trouble {
            Some(Trouble::Loss { node, percent }) if self.ends.contains(&node) => percent,
            _ => 0,
        }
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
    let mut random = SmallRng::seed_from_u64(crate::clock::now().0);
    loop {
        // The end of a connection is news too, so it waits like any byte.
        let read = from.read(&mut buffer).await;
        gate.repeat_losses(&mut random).await;
        gate.open().await?;
        match read? {
            0 => return to.shutdown().await,
            length => to.write_all(&buffer[..length]).await?,
        }
    }
}

#[cfg(test)]
mod tests {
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
