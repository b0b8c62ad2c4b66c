//! Relays on the links between a cluster's nodes, through which a test cuts or delays them.
//!
//! A cut is silent, like a pulled cable: nothing is closed or refused, and what was sent meanwhile
//! arrives after the heal, unless its sender has given up. Clients reach every node all the time.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use torpor_server::NodeConfig;

use super::Cluster;

/// What one direction of a connection holds, before its sender must wait.
const CHUNKS_MAX: usize = 1024;
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Link {
    /// Each way.
    Delayed(Duration),
    Cut,
}

impl Link {
    pub const WHOLE: Link = Link::Delayed(Duration::ZERO);
}

pub struct Network {
    /// By the places of both ends in the cluster file, the lower first.
    links: BTreeMap<[usize; 2], watch::Sender<Link>>,
    _relays: Runtime,
}

impl Network {
    /// Restarts a cluster under `torpor up`, with a relay between each two of its founders.
    pub fn between(cluster: &mut Cluster) -> Network {
        cluster.down();
        let relays =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let (relays, mut links) = (relays.unwrap(), BTreeMap::new());
        let path = |node: usize| Path::new(cluster.file.nodes[node].command.last().unwrap());
        let load = |node| NodeConfig::load(path(node)).unwrap();
        for from in cluster.nodes() {
            let mut config = load(from);
            for to in cluster.nodes().filter(|to| *to != from) {
                let ends = [from.min(to), from.max(to)];
                let link = links.entry(ends).or_insert_with(|| watch::Sender::new(Link::WHOLE));
                let listener = relays.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
                let NodeConfig { name, peer_listen, .. } = load(to);
                config.peers.insert(name, listener.local_addr().unwrap().to_string());
                relays.spawn(relay(listener, peer_listen, link.subscribe()));
            }
            config.save(path(from)).unwrap();
        }
        cluster.up(&[]);
        Network { links, _relays: relays }
    }

    /// Sets each link that has all of `nodes` as ends: those of one node, that of a pair, or all.
    pub fn set(&self, nodes: &[usize], link: Link) {
        super::expect_refusals();
        let chosen = self.links.iter().filter(|(ends, _)| nodes.iter().all(|it| ends.contains(it)));
        chosen.for_each(|(_, state)| _ = state.send_replace(link));
    }
}

async fn relay(listener: TcpListener, target: String, link: watch::Receiver<Link>) {
    while let Ok((near, _)) = listener.accept().await {
        tokio::spawn(join(near, target.clone(), link.clone()));
    }
}

async fn join(mut near: TcpStream, target: String, link: watch::Receiver<Link>) -> io::Result<()> {
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    let there = forward(from_near, to_far, link.clone());
    tokio::try_join!(there, forward(from_far, to_near, link)).map(drop)
}

/// The end of a connection is news too, so it is cut and delayed like any byte, as an empty chunk.
async fn forward(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut link: watch::Receiver<Link>,
) -> io::Result<()> {
    let (sender, mut on_the_way) = mpsc::channel(CHUNKS_MAX);
    let read = async move {
        loop {
            let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
            let ended = from.read_buf(&mut chunk).await.unwrap_or(0) == 0;
            if sender.send((Instant::now(), chunk)).await.is_err() || ended {
                return Ok(());
            }
        }
    };
    let write = async move {
        while let Some((sent, chunk)) = on_the_way.recv().await {
            let state = *link.wait_for(|it| *it != Link::Cut).await.map_err(io::Error::other)?;
            if let Link::Delayed(delay) = state
                && !delay.is_zero()
            {
                sleep_until(sent + delay).await;
            }
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
