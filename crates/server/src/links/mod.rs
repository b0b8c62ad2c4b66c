//! The sessions between members: one for each pair, whether or not it has anything to say.
//!
//! Of each pair, the member with the higher ID dials, as it is sure to know of the other. A peer that is heard
//! on one lane can be reached on every lane. Both ends report the end of a session as `LinkBroke`.

mod acks;
mod demand;
mod handshake;
mod inquiry;
mod knock;
mod lane;
mod outbox;
mod proof;
mod redial;
mod session;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::Instant;
use torpor_core::event::Event;
use torpor_core::wire::{Envelope, Lane};
use torpor_model::Name;
use torpor_model::limits::MEMBERS_MAX;
use torpor_state::map::{ClusterMap, Member, NodeId};

use self::acks::Acks;
pub(crate) use self::demand::Demand;
pub(crate) use self::handshake::Stream;
use self::handshake::{CHANNELS, Purpose};
use self::outbox::{Outbox, Unsent};
pub(crate) use self::outbox::{Sent, Wakes};
use self::redial::Redial;
use self::session::Source;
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
/// A process that is ending may still accept a connection, and so may a proxy in front of it.
const CLOSING_WAIT: Duration = Duration::from_millis(200);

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
    outbox: Outbox,
}

pub(crate) struct Links {
    pub credentials: Credentials,
    pub notices: Arc<NoticeBoard>,
    pub orders: crate::upgrade::Orders,
    addresses: BTreeMap<Name, String>,
    map: watch::Sender<Arc<ClusterMap>>,
    /// The members that share a group with this one.
    mates: watch::Sender<BTreeSet<NodeId>>,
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

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(UNPOISONED)
}

type Accepted = (Purpose, Stream);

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
            orders: Default::default(),
            addresses: addresses.clone(),
            map: watch::Sender::new(map),
            mates: Default::default(),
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
        let mates = map.mates_of(me);
        if *self.mates.borrow() != mates {
            self.mates.send_replace(mates);
        }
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
                let peer = Arc::new(Peer { id: member.id, outbox: Default::default() });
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
            let peer = Arc::new(Peer { id, outbox: Default::default() });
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

    /// Never blocks. The caller reports an envelope that was dropped as `LinkBroke`.
    /// It leaves once the caller has called `send` on all of `wakes`.
    #[must_use]
    pub fn send(&self, to: NodeId, lane: Lane, envelope: Envelope, wakes: &mut Wakes) -> Sent {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.get(&to).map_or(Sent::Dropped, |it| it.peer.outbox.push(lane, envelope, wakes))
    }

    pub fn is_filled(&self, peer: NodeId) -> bool {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.get(&peer).is_some_and(|it| it.peer.outbox.is_filled())
    }

    fn is_linked(&self, peer: NodeId) -> bool {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.get(&peer).is_some_and(|it| it.peer.outbox.is_open())
    }

    pub fn peers_linked(&self) -> usize {
        let peers = self.peers.read().expect(UNPOISONED);
        peers.values().filter(|it| it.peer.outbox.is_open()).count()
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
            let backlogs = peers.values().map(|it| it.peer.outbox.backlog(lane));
            let (bytes, since) = backlogs.max().unwrap_or_default();
            Level::new(queue, bytes, self.unsent.queue_bytes_max()).waiting_since(since)
        })
    }

    async fn keep_dialling(self: Arc<Self>, peer: Arc<Peer>, name: Name, address: String) {
        let (mut next_complaint, mut redial) = (Instant::now(), Redial::default());
        loop {
            let (name, address, session) = (&name, &address, torpor_cell::now().0);
            let source = Source::Dialled { name, address, session };
            let ended =
                match self.dial(name, address, Purpose { channel: CHANNELS[0], session }).await {
                    Ok(first) => match self.session(&peer, first, source).await {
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

    async fn dial(&self, name: &Name, address: &str, purpose: Purpose) -> io::Result<Stream> {
        handshake::offer(&self.credentials, self.connect(address).await?, name, purpose).await
    }

    async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        self.admit_peers()?;
        net::dial(address, &self.resolver).await
    }

    fn admit_peers(&self) -> io::Result<()> {
        match self.notices.is_reading_copy() {
            true => Err(io::Error::other("this node is a copy that was recovered to read it")),
            false => Ok(()),
        }
    }

    /// Returns once that is on disk.
    pub async fn become_reading_copy(&self) -> anyhow::Result<()> {
        let notices = self.notices.clone();
        self.files.run(move || notices.become_reading_copy()).await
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
                    links.admit_peers()?;
                    let mut first = [0];
                    net::within(handshake::HANDSHAKE_TIME_MAX, socket.peek(&mut first)).await?;
                    match first {
                        [inquiry::INQUIRY] => return links.answer_inquiry(socket).await,
                        [inquiry::ORDER] => return links.hear_order(socket).await,
                        [knock::KNOCK] => return links.answer_knock(socket).await,
                        _ => {}
                    }
                    let (peer, purpose, mut stream) =
                        handshake::receive(&links.credentials, &links.map(), socket).await?;
                    let accepted =
                        links.answer(peer).ok_or_else(|| io::Error::other("it is removed"))?;
                    let place = accepted.reserve().await.map_err(io::Error::other)?;
                    handshake::welcome(&mut stream).await?;
                    place.send((purpose, stream));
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
        let mut next = accepted.recv().await;
        while let Some((first, stream)) = next.take() {
            if first.channel == CHANNELS[0] {
                let (senders, receivers): (Vec<_>, Vec<_>) =
                    CHANNELS.iter().map(|_| mpsc::channel(1)).unzip();
                let until_replaced = async {
                    loop {
                        match accepted.recv().await? {
                            new if new.0.channel == CHANNELS[0] => return Some(new),
                            (Purpose { channel, session }, stream) if session == first.session => {
                                _ = senders[channel.place()].try_send(Box::new(stream));
                            }
                            _ => {}
                        }
                    }
                };
                let source = Source::Accepted(receivers.into_iter().map(Into::into).collect());
                let error = tokio::select! {
                    Err(error) = self.session(&peer, stream, source) => error,
                    new = until_replaced => {
                        next = new;
                        io::Error::other("it dialled again")
                    }
                };
                if error.kind() != handshake::REFUSED {
                    self.report_end(peer.id, error).await;
                }
            }
            if next.is_none() {
                next = accepted.recv().await;
            }
        }
    }

    async fn report_end(self: &Arc<Self>, peer: NodeId, error: io::Error) {
        let cause = match error.kind() {
            io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
            _ => error.to_string(),
        };
        tracing::warn!(event = "LinkLost", peer = self.name_of(peer), cause, "lost the link");
        self.inputs.lane(Lane::Control).deliver(Event::LinkBroke { peer }, None).await;
        if self.shares_group(peer) {
            tokio::spawn(self.clone().report_if_gone(peer));
        }
    }

    fn shares_group(&self, peer: NodeId) -> bool {
        let map = self.map();
        map.groups_of(self.credentials.node).any(|group| map.replicas(group).contains(&peer))
    }

    /// Other peers are too many to be dialled whenever a link ends.
    pub async fn ask_if_gone(self: Arc<Self>, peer: NodeId) {
        if !self.shares_group(peer) {
            self.report_if_gone(peer).await;
        }
    }

    /// A connection ends for many reasons, but only a dead process refuses a new one or closes it unread.
    async fn report_if_gone(self: Arc<Self>, peer: NodeId) {
        let map = self.map();
        let Some(member) = map.member(peer) else { return };
        let is_gone = match self.connect(self.address_of(member)).await {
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
