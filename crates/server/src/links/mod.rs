//! The connections between members. Their number depends on membership alone.
//!
//! Of each pair, the member with the lower ID dials. A pair's connections form one session, which
//! is up only when all of them are, and ends when any of them does. So a peer that is heard on one
//! lane can be reached on every lane. Both ends report the end of a session as `LinkBroke`.

mod handshake;
mod lane;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{select_all, try_join_all};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use torpor_core::event::Event;
use torpor_core::map::{Member, NodeId};
use torpor_core::wire::{Envelope, Lane};
use torpor_model::Name;

pub(crate) use self::handshake::Stream;
use self::handshake::{CHANNELS, Channel};
use self::lane::Outbox;
use crate::code::CodeService;
use crate::driver::Inputs;
use crate::net;
use crate::pool::Pool;
use crate::setup::credentials::Credentials;

const REDIAL_PAUSE: Duration = Duration::from_millis(40);
/// How often the log says why a peer cannot be reached.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);
/// Handshakes beyond those that all peers together need.
const HANDSHAKES_SPARE: usize = 64;

/// The most sockets that a node holds for a cluster of this size.
pub(crate) fn sockets_max(members: usize) -> usize {
    members * CHANNELS.len() + handshakes_max(members)
}

fn handshakes_max(members: usize) -> usize {
    members + HANDSHAKES_SPARE
}

struct Peer {
    member: Member,
    /// In the order of `Lane::ALL`.
    outboxes: [Outbox; Lane::ALL.len()],
}

pub(crate) struct Links {
    credentials: Credentials,
    peers: BTreeMap<NodeId, Peer>,
    inputs: Inputs,
    code: Arc<CodeService>,
    resolver: Pool,
}

type Accepted = (Channel, Stream);

impl Links {
    /// Runs in the current runtime. `addresses` replace those of the map.
    pub fn start(
        credentials: Credentials,
        addresses: &BTreeMap<Name, String>,
        listener: TcpListener,
        inputs: Inputs,
        code: Arc<CodeService>,
    ) -> io::Result<Arc<Links>> {
        let me = credentials.node;
        let peer = |member: &Member| {
            let address = addresses.get(&member.name).unwrap_or(&member.peer).clone();
            let member = Member { peer: address, ..member.clone() };
            (member.id, Peer { member, outboxes: Default::default() })
        };
        let others = credentials.charter.map.members.iter().filter(|member| member.id != me);
        let peers = others.map(peer).collect();
        let resolver = Pool::start("resolver", 1)?;
        let links = Arc::new(Links { credentials, peers, inputs, code, resolver });
        let mut dialers = BTreeMap::new();
        for &peer in links.peers.keys() {
            if me < peer {
                tokio::spawn(links.clone().keep_dialling(peer));
            } else {
                let (sender, accepted) = mpsc::channel(CHANNELS.len());
                dialers.insert(peer, sender);
                tokio::spawn(links.clone().keep_answering(peer, accepted));
            }
        }
        tokio::spawn(links.clone().listen(listener, Arc::new(dialers)));
        Ok(links)
    }

    /// Never blocks. False if the envelope was dropped, which the caller reports as `LinkBroke`.
    #[must_use]
    pub fn send(&self, to: NodeId, lane: Lane, envelope: &Envelope) -> bool {
        self.peers[&to].outboxes[lane as usize].push(envelope)
    }

    pub fn peers_linked(&self) -> usize {
        self.peers.values().filter(|peer| peer.outboxes[0].is_open()).count()
    }

    pub fn bytes_queued(&self) -> usize {
        self.peers.values().flat_map(|peer| &peer.outboxes).map(Outbox::bytes_queued).sum()
    }

    async fn keep_dialling(self: Arc<Self>, peer: NodeId) {
        let Member { name, peer: address, .. } = &self.peers[&peer].member;
        let mut next_complaint = Instant::now();
        loop {
            match self.dial_all(peer).await {
                Ok(streams) => {
                    let Err(error) = self.session(peer, streams).await;
                    self.report_end(peer, error).await;
                }
                Err(_) if Instant::now() < next_complaint => {}
                Err(error) => {
                    next_complaint = Instant::now() + COMPLAINT_INTERVAL;
                    tracing::info!("cannot reach {name} at {address}: {error}");
                }
            }
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
    }

    /// The first channel goes alone: it finds out whether the peer is there, and tells the peer
    /// that a new session begins.
    async fn dial_all(&self, peer: NodeId) -> io::Result<Vec<Stream>> {
        let member = &self.peers[&peer].member;
        let dial = async |channel: Channel| {
            let socket = net::dial(&member.peer, &self.resolver).await?;
            handshake::offer(&self.credentials, socket, &member.name, channel).await
        };
        let mut streams = vec![dial(CHANNELS[0]).await?];
        let rest: Vec<_> = CHANNELS[1..].iter().copied().map(&dial).collect();
        streams.extend(try_join_all(rest).await?);
        Ok(streams)
    }

    async fn listen(
        self: Arc<Self>,
        listener: TcpListener,
        dialers: Arc<BTreeMap<NodeId, mpsc::Sender<Accepted>>>,
    ) {
        let handshakes = Arc::new(Semaphore::new(handshakes_max(self.peers.len())));
        loop {
            let permit = handshakes.clone().acquire_owned().await;
            let socket = net::accept(&listener).await;
            let (links, dialers) = (self.clone(), dialers.clone());
            tokio::spawn(async move {
                let _permit = permit;
                let hand_over = async {
                    let (peer, channel, mut stream) =
                        handshake::receive(&links.credentials, socket).await?;
                    let place = dialers[&peer].reserve().await.map_err(io::Error::other)?;
                    handshake::welcome(&mut stream).await?;
                    place.send((channel, stream));
                    io::Result::Ok(())
                };
                // Anybody can reach this port, so a refusal must not be able to flood the log.
                if let Err(error) = hand_over.await {
                    tracing::debug!("refused a peer connection: {error}");
                }
            });
        }
    }

    async fn keep_answering(self: Arc<Self>, peer: NodeId, mut accepted: mpsc::Receiver<Accepted>) {
        let mut gathered = BTreeMap::new();
        let mut next = accepted.recv().await;
        while let Some((channel, stream)) = next {
            if channel == CHANNELS[0] {
                gathered.clear();
            }
            gathered.insert(channel, stream);
            if gathered.len() == CHANNELS.len() {
                let streams = std::mem::take(&mut gathered).into_values().collect();
                let (error, replacement) = tokio::select! {
                    Err(error) = self.session(peer, streams) => (error, None),
                    new = accepted.recv() => (io::Error::other("it dialled again"), Some(new)),
                };
                self.report_end(peer, error).await;
                if let Some(replacement) = replacement {
                    next = replacement;
                    continue;
                }
            }
            next = accepted.recv().await;
        }
    }

    /// `streams` are in the order of `CHANNELS`. Dropping the future closes them all.
    async fn session(&self, id: NodeId, mut streams: Vec<Stream>) -> io::Result<Infallible> {
        let peer = &self.peers[&id];
        tracing::info!("linked to {}", peer.member.name);
        let mut last = || streams.pop().expect("a session has every channel");
        let (to_dialer, from_dialer) = (last(), last());
        let (asking, serving) = match self.credentials.node < id {
            true => (from_dialer, to_dialer),
            false => (to_dialer, from_dialer),
        };
        let lanes = Lane::ALL.into_iter().zip(streams).map(|(lane, stream)| {
            let outbox = peer.outboxes[lane as usize].open();
            Box::pin(lane::run(stream, outbox, id, self.inputs.lane(lane)))
        });
        tokio::select! {
            (ended, ..) = select_all(lanes) => ended,
            ended = self.code.connect(id, asking, serving) => ended,
        }
    }

    async fn report_end(&self, peer: NodeId, error: io::Error) {
        let cause = match error.kind() {
            io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
            _ => error.to_string(),
        };
        tracing::warn!("lost the link to {}: {cause}", self.peers[&peer].member.name);
        self.inputs.lane(Lane::Control).deliver(Event::LinkBroke { peer }, None).await;
    }
}
