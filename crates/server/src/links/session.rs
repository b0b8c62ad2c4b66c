//! The connections of one session. It begins with one, and ends when any of them fails.
//!
//! Pool mates keep a connection for every channel. Any other pair opens one when it is needed, and
//! closes it when it no longer is. The member that does not dial asks the other to.
//!
//! Each lane's connection is a task. Those of control lanes have a thread to themselves, so that a heartbeat never
//! waits for the encryption of calls, log entries or code. Those for calls are spread over the call threads.

use std::convert::Infallible;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_all;
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use torpor_core::config::{LEASE, TICK};
use torpor_core::wire::Lane;
use torpor_model::Name;

use super::acks::DelayingStream;
use super::handshake::{self, CHANNELS, Channel, HANDSHAKE_TIME_MAX, Purpose};
use super::lane::{self, Inlets};
use super::outbox::Queues;
use super::proof::Prover;
use super::{Links, Peer, Stream};
use crate::code::Asker;
use crate::net;

/// A rotation makes a peer send three, and its envelopes must not wait behind them.
const PROOFS_MAX: usize = 8;
/// For a connection that dies alone. A reader that waits for memory can look the same for a while.
/// Whichever connection carries the control lane has only a lease.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(30);
/// Firewalls forget a connection that has been idle for four minutes or more.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(180);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const OPENING_TIME_MAX: Duration = HANDSHAKE_TIME_MAX.saturating_add(LEASE);

/// Where a session's further connections come from.
pub(super) enum Source<'a> {
    Dialled {
        name: &'a Name,
        address: &'a str,
        session: u64,
    },
    /// In the order of `CHANNELS`.
    Accepted(Vec<Mutex<mpsc::Receiver<Box<Stream>>>>),
}

struct Session<'a> {
    links: &'a Links,
    source: Source<'a>,
    first: DelayingStream,
    queues: Arc<Queues>,
    inlets: Arc<Inlets>,
    /// The channel of this node's requests for code.
    asking: Channel,
    asker: Asker<'a>,
}

impl Links {
    /// Dropping the future closes all its connections.
    pub(super) async fn session(
        &self,
        peer: &Peer,
        mut first: Stream,
        source: Source<'_>,
    ) -> io::Result<Infallible> {
        let prover = Prover::begin(self, peer.id, &mut first).await?;
        tracing::info!(event = "Linked", peer = self.name_of(peer.id), "linked to a peer");
        let runtime = self.workers.runtime(peer.id.0.into());
        let first = self.acks.delay(adopt(runtime, first)?);
        first.set_patience(LEASE)?;
        let ((_open, queues), (told, proofs)) =
            (peer.outbox.open(&self.unsent), mpsc::channel(PROOFS_MAX));
        let lanes = Lane::ALL.map(|lane| self.inputs.lane(lane).clone());
        let inlets = Arc::new(Inlets { peer: peer.id, lanes, proofs: told });
        let asking = match source {
            Source::Dialled { .. } => Channel::CodeFromDialer,
            Source::Accepted(_) => Channel::CodeToDialer,
        };
        let asker = Asker::new(&self.code, peer.id, queues.demand(asking).clone());
        let session = Session { links: self, source, first, queues, inlets, asking, asker };
        let mut further = Vec::new();
        for channel in &CHANNELS[1..] {
            further.push(Box::pin(session.keep(*channel)));
        }
        tokio::select! {
            Err(error) = session.run_lane(Lane::Calls, session.first.clone(), runtime) => Err(error),
            (ended, ..) = select_all(further) => ended,
            ended = prover.keep(session.queues.of(Lane::Calls), proofs) => ended,
            ended = session.follow_pool() => ended,
        }
    }
}

impl Session<'_> {
    async fn follow_pool(&self) -> io::Result<Infallible> {
        let mut mates = self.links.mates.subscribe();
        loop {
            let is_mate = mates.borrow_and_update().contains(&self.inlets.peer);
            CHANNELS.iter().for_each(|it| self.queues.demand(*it).set_standing(is_mate));
            mates.changed().await.map_err(io::Error::other)?;
        }
    }

    /// The futures are boxed, as most channels of a large cluster never open.
    async fn keep(&self, channel: Channel) -> io::Result<Infallible> {
        loop {
            // No failure here is a refusal of the session, which has begun.
            let stream = self.open(channel).await.map_err(io::Error::other)?;
            Box::pin(self.run(channel, *stream)).await?;
        }
    }

    /// Waits until either end needs the channel, and it has a connection.
    async fn open(&self, channel: Channel) -> io::Result<Box<Stream>> {
        let demand = self.queues.demand(channel);
        match self.source {
            Source::Dialled { name, address, session } => {
                demand.raised().await;
                let dial = Box::pin(self.dial(name, address, Purpose { channel, session }));
                net::within(OPENING_TIME_MAX, dial).await.map(Box::new)
            }
            Source::Accepted(ref all) => {
                let mut accepted = all[channel.place()].lock().await;
                // The dialer keeps the time. It can miss a request that crosses the end of the last connection.
                let ask = async {
                    demand.raised().await;
                    loop {
                        self.queues.of(Lane::Calls).signal(|it| it.to_dial[channel.place()] = true);
                        tokio::time::sleep(ASK_AGAIN_AFTER).await;
                    }
                };
                tokio::select! {
                    Some(stream) = accepted.recv() => Ok(stream),
                    never = ask => never,
                }
            }
        }
    }

    /// One lost packet must not end the session, and with it the pair's calls.
    async fn dial(&self, name: &Name, address: &str, purpose: Purpose) -> io::Result<Stream> {
        let credentials = &self.links.credentials;
        loop {
            match self.links.connect(address).await {
                Ok(socket) => return handshake::offer(credentials, socket, name, purpose).await,
                Err(_) => tokio::time::sleep(TICK).await,
            }
        }
    }

    /// Ends well once the connection was closed for want of use.
    async fn run(&self, channel: Channel, stream: Stream) -> io::Result<()> {
        let code = &self.links.code;
        match channel {
            Channel::Lane(Lane::Control) => {
                self.first.set_patience(UNACKNOWLEDGED_MAX)?;
                self.run_further_lane(Lane::Control, stream, &self.links.heartbeats).await?;
                self.first.set_patience(LEASE)
            }
            Channel::Lane(lane) => self.run_further_lane(lane, stream, &Handle::current()).await,
            _ if channel == self.asking => self.asker.ask(adopt(&code.runtime, stream)?).await,
            _ => {
                self.queues.demand(channel).lower();
                code.serve(self.inlets.peer, adopt(&code.runtime, stream)?).await;
                Ok(())
            }
        }
    }

    async fn run_further_lane(&self, lane: Lane, stream: Stream, on: &Handle) -> io::Result<()> {
        let (queue, demand) = (self.queues.of(lane), self.queues.demand(Channel::Lane(lane)));
        let stream = self.links.acks.delay(adopt(on, stream)?);
        let close_when_idle = async {
            demand.raise();
            demand.ceased().await;
            queue.close();
            std::future::pending().await
        };
        queue.connect();
        tokio::select! {
            ended = self.run_lane(lane, stream, on) => ended?,
            () = close_when_idle => {}
        }
        if queue.has_backlog() {
            demand.raise();
        }
        Ok(())
    }

    async fn run_lane(&self, lane: Lane, stream: DelayingStream, on: &Handle) -> io::Result<()> {
        let mut task = JoinSet::new();
        task.spawn_on(lane::run(stream, lane, self.queues.clone(), self.inlets.clone()), on);
        match task.join_next().await.expect("it has one") {
            Ok(ended) => ended,
            // Its runtime has ended, and so will this one: no link is lost.
            Err(_cancelled) => std::future::pending().await,
        }
    }
}

/// A socket is watched by the threads of the runtime that it was made in, however busy those are.
/// Its peer may be silent for ever, but that machine must acknowledge what it is sent.
fn adopt(runtime: &Handle, mut stream: Stream) -> io::Result<Stream> {
    let (_context, (socket, _)) = (runtime.enter(), stream.get_mut());
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    sockopt::set_tcp_user_timeout(&*socket, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
    sockopt::set_tcp_keepidle(&*socket, KEEP_ALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(&*socket, LEASE)?;
    sockopt::set_socket_keepalive(&*socket, true)?;
    Ok(stream)
}
