//! `torpor-bench floor`: one node's forwarder, and the meter of its machine.
//!
//! It runs on one thread, keeps one connection to each other forwarder, and sends nothing unasked.
//! It dials only the addresses of its cluster file.

use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};

use super::frame::{self, Frame, Inbox, Kind, Outbox};
use crate::cluster::Description;
use crate::control::POLL_INTERVAL;
use crate::meter::{self, Meter, Reading};
use crate::{clock, runtime};

const REDIAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Options {
    /// A cluster file in which each node has a `floor` address
    cluster: PathBuf,
    /// This machine's node
    name: String,
    /// For forwarders that a replay starts, and meters itself
    #[arg(long, hide = true)]
    no_meter: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Status {
    /// How many other forwarders it is connected to.
    pub peers: usize,
    /// On the clock of the readings.
    pub now_s: f64,
    pub readings: Vec<Reading>,
}

struct Forwarder {
    node: u32,
    nodes: u32,
    meter: Option<Arc<Meter>>,
    connections: Mutex<Connections>,
}

/// The limit on descriptors bounds them.
#[derive(Default)]
struct Connections {
    opened: u32,
    by_number: HashMap<u32, Arc<Outbox>>,
    /// The number of the connection to each other node.
    peers: HashMap<u32, u32>,
}

/// Serves until a signal ends it.
pub fn run(options: &Options) -> Result<()> {
    let Options { cluster, name, no_meter } = options;
    let described = Description::read(cluster)?;
    let node =
        described.position(name).with_context(|| format!("{cluster:?} has no node {name:?}"))?;
    let all =
        described.floors()?.with_context(|| format!("{cluster:?} has no \"floor\" addresses"))?;
    let (calls, own) = (described.entries()?.nodes[node].calls, all[node]);
    runtime::reserve_descriptors()?;
    let serve = async {
        let listener = TcpListener::bind(listening_address(own)).await;
        let listener = listener.with_context(|| format!("listening for {own}"))?;
        let meter = (!no_meter).then(|| Meter::start(&[calls], &[own])).transpose()?;
        // As a node's front does.
        torpor_cell::ask_for_slices(torpor_cell::Role::Front);
        let (nodes, connections) = (all.len() as u32, Mutex::default());
        let forwarder = Arc::new(Forwarder { node: node as u32, nodes, meter, connections });
        for (peer, address) in (0..).zip(&all[..node]) {
            tokio::spawn(forwarder.clone().stay_connected(peer, *address));
        }
        eprintln!("forwarding at {own}");
        loop {
            match listener.accept().await {
                Ok((stream, _)) => _ = tokio::spawn(forwarder.clone().serve(stream, None)),
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(runtime::until_interrupted(serve))
}

/// The address at which others reach a machine need not be one of its own.
fn listening_address(known_as: SocketAddr) -> SocketAddr {
    match known_as {
        _ if known_as.ip().is_loopback() => known_as,
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, known_as.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, known_as.port()).into(),
    }
}

impl Forwarder {
    async fn stay_connected(self: Arc<Self>, peer: u32, address: SocketAddr) {
        loop {
            if let Ok(stream) = TcpStream::connect(address).await {
                let _closed = self.clone().serve(stream, Some(peer)).await;
            }
            tokio::time::sleep(REDIAL_INTERVAL).await;
        }
    }

    /// Ends when the connection does, or brings something that is no frame.
    async fn serve(self: Arc<Self>, stream: TcpStream, dialled: Option<u32>) -> Result<()> {
        let (inbox, outbox) = frame::open(stream)?;
        let number = self.connections().add(outbox.clone());
        if let Some(peer) = dialled {
            outbox.send(&Frame::new(Kind::Hello, self.node, 0));
            self.connections().peers.insert(peer, number);
        }
        let closed = self.handle_frames(number, inbox, &outbox).await;
        self.connections().remove(number);
        closed
    }

    async fn handle_frames(&self, number: u32, mut inbox: Inbox, outbox: &Outbox) -> Result<()> {
        loop {
            let frame = inbox.receive().await?;
            ensure!(frame.node < self.nodes, "there is no node {}", frame.node);
            match frame.kind {
                Kind::Hello => _ = self.connections().peers.insert(frame.node, number),
                Kind::Call if frame.node != self.node => {
                    let connections = self.connections();
                    if let Some(&peer) = connections.peers.get(&frame.node) {
                        connections
                            .send(peer, &Frame { kind: Kind::Dispatch, client: number, ..frame });
                    }
                }
                Kind::Call | Kind::Dispatch => {
                    let body = if frame.echoes { frame.body } else { Bytes::new() };
                    outbox.send(&Frame { kind: Kind::Result, node: self.node, body, ..frame });
                }
                Kind::Result => self.connections().send(frame.client, &frame),
                Kind::Status => {
                    let status = self.status(Duration::from_millis(frame.id)).await?;
                    let body = serde_json::to_vec(&status)?.into();
                    outbox.send(&Frame { node: self.node, body, ..frame });
                }
            }
        }
    }

    async fn status(&self, span: Duration) -> Result<Status> {
        let readings = match self.meter.clone().filter(|_| !span.is_zero()) {
            Some(meter) => {
                let since = clock::now() - span;
                tokio::task::spawn_blocking(move || meter.since(since)).await??
            }
            None => Vec::new(),
        };
        let peers = self.connections().peers.len();
        Ok(Status { peers, now_s: meter::seconds(clock::now()), readings })
    }

    fn connections(&self) -> MutexGuard<'_, Connections> {
        self.connections.lock().expect("no holder panics")
    }
}

impl Connections {
    fn add(&mut self, outbox: Arc<Outbox>) -> u32 {
        self.opened = self.opened.wrapping_add(1);
        self.by_number.insert(self.opened, outbox);
        self.opened
    }

    fn remove(&mut self, number: u32) {
        self.by_number.remove(&number);
        self.peers.retain(|_, connection| *connection != number);
    }

    fn send(&self, number: u32, frame: &Frame) {
        if let Some(outbox) = self.by_number.get(&number) {
            outbox.send(frame);
        }
    }
}
