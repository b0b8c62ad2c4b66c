//! The connections between members. Their number depends on membership alone.
//!
//! Of each pair, the member with the higher ID dials, as it is sure to know of the other. A pair's connections form one session, which
//! is up only when all of them are, and ends when any of them does. So a peer that is heard on one
//! lane can be reached on every lane. Both ends report the end of a session as `LinkBroke`.
//!
//! Each lane is a task. Control lanes have a thread to themselves, so that a heartbeat never waits
//! for the encryption of calls, log entries or code. Lanes of calls are spread over the call threads.

mod acks;
mod handshake;
mod inquiry;
mod knock;
mod lane;
mod lines;
mod proof;
mod redial;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use futures_util::future::try_join_all;
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;
use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::wire::{Envelope, Lane};
use torpor_model::Name;
use torpor_model::limits::MEMBERS_MAX;
use torpor_state::map::{ClusterMap, Member, NodeId};

use self::acks::Acks;
pub(crate) use self::handshake::Stream;
use self::handshake::{CHANNELS, Channel};
pub(crate) use self::lane::Wakes;
use self::lane::{Outbox, Unsent};
use self::proof::Prover;
use self::redial::Redial;
use crate::code::CodeService;
use crate::driver::Inputs;
use crate::metrics::Level;
use crate::net;
use crate::pool::Pool;
use crate::setup::credentials::Credentials;
use crate::setup::notices::NoticeBoard;
use crate::workers::Workers;

/// How often the log says why a peer cannot be reached.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);
/// Handshakes beyond those that all peers together need.
const HANDSHAKES_SPARE: usize = 64;
/// A rotation makes a peer send three, and its heartbeats must not wait behind them.
const PROOFS_MAX: usize = 8;
/// A process that is ending may still accept a connection, and so may a proxy in front of it.
const CLOSING_WAIT: Duration = Duration::from_millis(200);

/// For a connection that dies alone. A reader that waits for memory can look the same for a while.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(30);
/// Firewalls forget a connection that has been idle for four minutes or more.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(180);

/// The most sockets that a node holds while its cluster grows from this size to twice that.
pub(crate) fn sockets_max(members: usize) -> usize {
    let members = (2 * members).min(MEMBERS_MAX);
    members * CHANNELS.len() + handshakes_max(members)
}

fn handshakes_max(members: usize) -> usize {
    members + HANDSHAKES_SPARE
}

struct Peer {
    id: NodeId,
    /// In the order of `Lane::ALL`.
    outboxes: [Outbox; Lane::ALL.len()],
}

pub(crate) struct Links {
    pub credentials: Credentials,
    pub notices: Arc<NoticeBoard>,
    addresses: BTreeMap<Name, String>,
    map: watch::Sender<Arc<ClusterMap>>,
    peers: RwLock<BTreeMap<NodeId, Linked>>,
    unsent: Arc<Unsent>,
    acks: Arc<Acks>,
    runtime: Handle,
    inputs: Inputs,
    code: Arc<CodeService>,
    resolver: Pool,
    /// Writes the credentials, when a peer has newer ones.
    files: Pool,
    heartbeats: Handle,
    workers: Workers,
}

/// A peer, and the task that keeps a session with it.
struct Linked {
    peer: Arc<Peer>,
    task: AbortHandle,
    /// Takes its connections, if it is the one to dial.
    accepted: Option<mpsc::Sender<Accepted>>,
}

const UNPOISONED: &str = "a panic ends the process";

type Accepted = (Channel, Stream);

impl Links {
    /// Runs in the current runtime, and control lanes in `heartbeats`. `addresses` replace those of the `map`,
    /// which is the one that the core will begin with.
    pub fn start(
        (credentials, notices, map): (Credentials, Arc<NoticeBoard>, Arc<ClusterMap>),
        addresses: &BTreeMap<Name, String>,
        listener: TcpListener,
        inputs: Inputs,
        code: Arc<CodeService>,
        (heartbeats, workers): (Handle, Workers),
        unsent_bytes_max: usize,
    ) -> io::Result<Arc<Links>> {
        let resolver = Pool::start("resolver", 1)?;
        let links = Arc::new(Links {
            credentials,
            notices,
            addresses: addresses.clone(),
            map: watch::Sender::new(map),
            peers: RwLock::default(),
            unsent: Unsent::new(unsent_bytes_max),
            acks: Arc::default(),
            runtime: Handle::current(),
            inputs,
            code,
            resolver,
            files: Pool::start("credentials", 1)?,
            heartbeats,
            workers,
        });
        links.follow(links.map());
        tokio::spawn(links.clone().listen(listener));
        tokio::spawn(links.acks.clone().keep_delaying());
        tokio::spawn(links.clone().keep_inquiring());
        tokio::spawn(links.clone().keep_knocking());
        tokio::spawn(links.clone().pass_notices_on(links.notices.watch()));
        Ok(links)
    }

    /// Dials the members that are new, and shuts out those that are removed. Never blocks for long.
    pub fn follow(self: &Arc<Self>, map: Arc<ClusterMap>) {
        let mut peers = self.peers.write().expect(UNPOISONED);
        let earlier = self.map.send_replace(map.clone());
        let me = self.credentials.node;
        if map.member(me).is_none() && earlier.member(me).is_some() {
            tracing::warn!(
                event = "Removed",
                "this node is removed: stop it, and delete its folder"
            );
        }
        let (epoch, members, moves) = (map.epoch, map.members.len(), map.open_moves().count());
        tracing::info!(event = "MapChanged", epoch, members, moves, "follows the cluster's map");
        for gone in map.removed.iter().filter_map(|member| peers.remove(&member.id)) {
            gone.task.abort();
        }
        for member in map.members.iter().take_while(|member| member.id < me) {
            if earlier.member(member.id).is_some_and(|known| known != member) {
                peers.remove(&member.id).inspect(|other| other.task.abort());
            }
            peers.entry(member.id).or_insert_with(|| {
                let peer = Arc::new(Peer { id: member.id, outboxes: Default::default() });
                let address = self.address_of(member).to_owned();
                let dial = self.clone().keep_dialling(peer.clone(), member.name.clone(), address);
                Linked { peer, task: self.runtime.spawn(dial).abort_handle(), accepted: None }
            });
        }
    }

    /// Where the connections of a peer that dials go. None if it was removed during its handshake.
    fn answer(self: &Arc<Self>, id: NodeId) -> Option<mpsc::Sender<Accepted>> {
        let mut peers = self.peers.write().expect(UNPOISONED);
        if self.map().is_removed(id) {
            return None;
        }
        let linked = peers.entry(id).or_insert_with(|| {
            let peer = Arc::new(Peer { id, outboxes: Default::default() });
            let (sender, accepted) = mpsc::channel(CHANNELS.len());
            let task = tokio::spawn(self.clone().keep_answering(peer.clone(), accepted));
            Linked { peer, task: task.abort_handle(), accepted: Some(sender) }
        });
        linked.accepted.clone()
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    fn address_of<'a>(&'a self, member: &'a Member) -> &'a str {
        self.addresses.get(&member.name).unwrap_or(&member.peer)
    }

    fn name_of(&self, id: NodeId) -> String {
        self.map().member(id).map_or_else(|| format!("member {}", id.0), |it| it.name.to_string())
    }

    /// Never blocks. False if the envelope was dropped, which the caller reports as `LinkBroke`.
    /// It leaves once the caller has called `send` on all of `wakes`.
    #[must_use]
    pub fn send(&self, to: NodeId, lane: Lane, envelope: Envelope, wakes: &mut Wakes) -> bool {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.get(&to).is_some_and(|it| it.peer.outboxes[lane as usize].push(envelope, wakes))
    }

    fn is_linked(&self, peer: NodeId) -> bool {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.get(&peer).is_some_and(|it| it.peer.outboxes[0].is_open())
    }

    pub fn peers_linked(&self) -> usize {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.values().filter(|it| it.peer.outboxes[0].is_open()).count()
    }

    /// For each lane, the queue of the peer that is furthest behind.
    pub fn levels(&self) -> [Level; Lane::ALL.len()] {
        let peers = self.peers.read().expect(UNPOISONED);
        Lane::ALL.map(|lane| {
            let queue = match lane {
                Lane::Control => "peer_control_bytes",
                Lane::Calls => "peer_calls_bytes",
                Lane::Log => "peer_log_bytes",
                Lane::Bodies => "peer_bodies_bytes",
            };
            let backlogs = peers.values().map(|it| it.peer.outboxes[lane as usize].backlog());
            let (bytes, since) = backlogs.max().unwrap_or_default();
            Level::new(queue, bytes, self.unsent.queue_bytes_max()).waiting_since(since)
        })
    }

    async fn keep_dialling(self: Arc<Self>, peer: Arc<Peer>, name: Name, address: String) {
        let (mut next_complaint, mut redial) = (Instant::now(), Redial::default());
        loop {
            let ended = match self.dial_all(&name, &address).await {
                Ok(streams) => match self.session(&peer, streams).await {
                    Err(error) if error.kind() == handshake::REFUSED => Err(error),
                    Err(error) => Ok(error),
                },
                Err(error) => Err(error),
            };
            let refused = ended.as_ref().is_err_and(|it| it.kind() == handshake::REFUSED);
            match ended {
                Ok(error) => {
                    self.report_end(peer.id, error).await;
                    redial = Redial::default();
                }
                Err(_) if Instant::now() < next_complaint => {}
                Err(error) => {
                    next_complaint = Instant::now() + COMPLAINT_INTERVAL;
                    tracing::info!(event = "PeerUnreachable", peer = %name, address, cause = %error, "cannot reach a peer");
                }
            }
            tokio::time::sleep(redial.pause(refused, self.map().members.len())).await;
        }
    }

    /// The first channel goes alone: it finds out whether the peer is there, and tells the peer
    /// that a new session begins.
    async fn dial_all(&self, name: &Name, address: &str) -> io::Result<Vec<Stream>> {
        let dial = async |channel: Channel| {
            let socket = net::dial(address, &self.resolver).await?;
            handshake::offer(&self.credentials, socket, name, channel).await
        };
        let mut streams = vec![dial(CHANNELS[0]).await?];
        let rest: Vec<_> = CHANNELS[1..].iter().copied().map(&dial).collect();
        streams.extend(try_join_all(rest).await?);
        Ok(streams)
    }

    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(handshakes_max(self.map().members.len())));
        loop {
            let permit = handshakes.clone().acquire_owned().await;
            let socket = net::accept(&listener).await;
            let links = self.clone();
            tokio::spawn(async move {
                let _permit = permit;
                let hand_over = async {
                    let mut first = [0];
                    net::within(handshake::HANDSHAKE_TIME_MAX, socket.peek(&mut first)).await?;
                    match first {
                        [inquiry::INQUIRY] => return links.answer_inquiry(socket).await,
                        [knock::KNOCK] => return links.answer_knock(socket).await,
                        _ => {}
                    }
                    let (peer, channel, mut stream) =
                        handshake::receive(&links.credentials, &links.map(), socket).await?;
                    let accepted =
                        links.answer(peer).ok_or_else(|| io::Error::other("it is removed"))?;
                    let place = accepted.reserve().await.map_err(io::Error::other)?;
                    handshake::welcome(&mut stream).await?;
                    place.send((channel, stream));
                    io::Result::Ok(())
                };
                // Anybody can reach this port, so a refusal must not be able to flood the log.
                if let Err(error) = hand_over.await {
                    tracing::debug!(event = "PeerRefused", cause = %error, "refused a peer");
                }
            });
        }
    }

    async fn keep_answering(
        self: Arc<Self>,
        peer: Arc<Peer>,
        mut accepted: mpsc::Receiver<Accepted>,
    ) {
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
                    Err(error) = self.session(&peer, streams) => (error, None),
                    new = accepted.recv() => (io::Error::other("it dialled again"), Some(new)),
                };
                if error.kind() != handshake::REFUSED {
                    self.report_end(peer.id, error).await;
                }
                if let Some(replacement) = replacement {
                    next = replacement;
                    continue;
                }
            }
            next = accepted.recv().await;
        }
    }

    /// `streams` are in the order of `CHANNELS`. Dropping the future closes them all.
    async fn session(&self, peer: &Peer, mut streams: Vec<Stream>) -> io::Result<Infallible> {
        let id = peer.id;
        for (channel, stream) in CHANNELS.iter().zip(&streams) {
            watch_over(stream.get_ref().0, *channel)?;
        }
        let prover = Prover::begin(self, id, &mut streams[0]).await?;
        tracing::info!(event = "Linked", peer = self.name_of(id), "linked to a peer");
        let mut last = || streams.pop().expect("a session has every channel");
        let (to_dialer, from_dialer) = (last(), last());
        let (asking, serving) = match self.credentials.node > id {
            true => (from_dialer, to_dialer),
            false => (to_dialer, from_dialer),
        };
        let (mut lanes, mut open) = (JoinSet::new(), Vec::new());
        let (mut queues, (told, proofs)) = (Vec::new(), mpsc::channel(PROOFS_MAX));
        for (lane, stream) in Lane::ALL.into_iter().zip(streams) {
            let (outbox, queue) = peer.outboxes[lane as usize].open(lane, self.unsent.clone());
            open.push(outbox);
            queues.push(queue.clone());
            let runtime = match lane {
                Lane::Control => self.heartbeats.clone(),
                Lane::Calls => self.workers.runtime(id.0 as usize).clone(),
                Lane::Log | Lane::Bodies => Handle::current(),
            };
            let (stream, input) = (move_to(&runtime, stream)?, self.inputs.lane(lane).clone());
            let (stream, told) = (self.acks.delay(stream), told.clone());
            lanes.spawn_on(
                async move { lane::run(stream, &queue, id, &input, &told).await },
                &runtime,
            );
        }
        let (asking, serving) =
            (move_to(&self.code.runtime, asking)?, move_to(&self.code.runtime, serving)?);
        tokio::select! {
            Some(ended) = lanes.join_next() => ended?,
            ended = prover.keep(&queues[Lane::Control as usize], proofs) => ended,
            ended = self.code.connect(id, asking, serving) => ended,
        }
    }

    async fn report_end(self: &Arc<Self>, peer: NodeId, error: io::Error) {
        let cause = match error.kind() {
            io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
            _ => error.to_string(),
        };
        tracing::warn!(event = "LinkLost", peer = self.name_of(peer), cause, "lost the link");
        self.inputs.lane(Lane::Control).deliver(Event::LinkBroke { peer }, None).await;
        tokio::spawn(self.clone().report_if_gone(peer));
    }

    /// A connection ends for many reasons, but only a dead process refuses a new one or closes it unread.
    async fn report_if_gone(self: Arc<Self>, peer: NodeId) {
        let map = self.map();
        let has_peer = |group| map.replicas(group).contains(&peer);
        let shares_group = map.groups_of(self.credentials.node).any(has_peer);
        let Some(member) = map.member(peer).filter(|_| shares_group) else { return };
        let is_gone = match net::dial(self.address_of(member), &self.resolver).await {
            Ok(socket) => tokio::time::timeout(CLOSING_WAIT, socket.peek(&mut [0])).await.is_ok(),
            Err(error) => matches!(
                error.kind(),
                io::ErrorKind::ConnectionRefused | io::ErrorKind::ConnectionReset
            ),
        };
        if is_gone {
            self.inputs.lane(Lane::Control).deliver(Event::PeerGone { peer }, None).await;
        }
    }
}

/// The peer may be silent for ever, but its machine must acknowledge what it is sent.
fn watch_over(socket: &TcpStream, channel: Channel) -> io::Result<()> {
    let patience = if channel == Channel::Lane(Lane::Control) { LEASE } else { UNACKNOWLEDGED_MAX };
    sockopt::set_tcp_user_timeout(socket, patience.as_millis() as u32)?;
    sockopt::set_tcp_keepidle(socket, KEEP_ALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(socket, LEASE)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

/// A socket is watched by the threads of the runtime that it was made in, however busy those are.
fn move_to(runtime: &Handle, mut stream: Stream) -> io::Result<Stream> {
    let (_context, (socket, _)) = (runtime.enter(), stream.get_mut());
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(stream)
}
