//! What waits to be sent to one peer, and which connection it takes.
//!
//! A session's first connection is that of the lane for calls. Small envelopes of the control lane and the
//! log *ride* on it while their lanes have none, so they can be overtaken when one opens or closes.
//! A large envelope never rides: it waits for its lane's own connection.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Notify;
use torpor_cell::now;
use torpor_core::config::LEASE;
use torpor_core::wire::{ENVELOPE_BYTES_MAX, Envelope, Lane, SMALL_BODY_BYTES_MAX};
use torpor_fair::may_take;
use torpor_model::Instant;

use super::handshake::{CHANNELS, Channel};
use super::writer::Writer;
use super::{Demand, lock};

/// After a lease the core has given up on the peer too, so a new connection loses nothing more.
const PING_AFTER: Duration = Duration::from_millis(500);
const PONG_WAIT: Duration = LEASE.saturating_sub(PING_AFTER);
/// A pair whose small envelopes come to this within a second is *busy*. Its calls could keep a
/// renewal waiting, so no lane rides any longer.
const BUSY_BYTES: usize = 64 << 10;
/// Waiting or being written, for one lane to one peer. Beyond it, envelopes are dropped.
const QUEUE_BYTES_MAX: usize = 8 * ENVELOPE_BYTES_MAX;
/// A queue is *filled* by one part in this many of the room that is left.
const FILLED_PARTS: usize = 3;

/// So little is sent by the thread that queued it, as a call or a commit is a chain of such steps.
const SENT_AT_ONCE_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sent {
    Queued,
    /// It is queued too, but the lane for calls should get no new ones until it is no longer filled.
    Filled,
    Dropped,
}

/// The queues that were given envelopes.
pub(crate) type Wakes = Vec<Arc<Queue>>;

/// The memory that the queues of all lanes and peers share, by the rule for tenants. So a peer that
/// takes nothing leaves room for the others, and logs leave room for heartbeats.
pub(super) struct Unsent {
    bytes: AtomicUsize,
    bytes_max: usize,
}

/// Leads to the queues of the present session, if there is one.
#[derive(Default)]
pub(super) struct Outbox(Mutex<Option<Arc<Queues>>>);

/// An outbox that takes envelopes. Dropping it discards those that are left.
pub(super) struct OpenOutbox<'a>(&'a Outbox);

pub(super) struct Queues {
    /// In the order of `Lane::ALL`.
    lanes: [Arc<Queue>; Lane::ALL.len()],
    /// In the order of `CHANNELS`.
    demands: [Arc<Demand>; CHANNELS.len()],
    /// Of the small envelopes that have passed either way since `counted_from`.
    small_bytes: AtomicUsize,
    counted_from: AtomicU64,
}

/// For the connection of one lane.
pub(crate) struct Queue {
    pub(super) lane: Lane,
    unsent: Arc<Unsent>,
    contents: Mutex<Contents>,
    is_doubted: AtomicBool,
    doubted: Notify,
    pub(super) writer: Writer,
}

#[derive(Default)]
struct Contents {
    /// They are encoded by the writer, to spare the core.
    envelopes: VecDeque<Waiting>,
    /// Includes the envelope that is being written.
    bytes: usize,
    signals: Signals,
    is_connected: bool,
}

struct Waiting {
    envelope: Envelope,
    bytes: usize,
    since: Instant,
}

/// What a connection has to say beside envelopes.
#[derive(Default)]
pub(super) struct Signals {
    pub overflowed: bool,
    pub pings: bool,
    pub pongs: bool,
    pub closes: bool,
    /// Only the latest counts.
    pub proof: Option<Vec<u8>>,
    /// Whether the peer is to dial each of `CHANNELS`.
    pub to_dial: [bool; CHANNELS.len()],
}

impl Unsent {
    pub fn new(bytes_max: usize) -> Arc<Unsent> {
        Arc::new(Unsent { bytes: AtomicUsize::new(0), bytes_max })
    }

    pub fn queue_bytes_max(&self) -> usize {
        self.bytes_max.min(QUEUE_BYTES_MAX)
    }

    /// For a queue that will then hold `held`. The core bounds the lane for bodies by its credit.
    fn take(&self, lane: Lane, bytes: usize, held: usize) -> bool {
        let more = |total: usize| {
            may_take(held, self.bytes_max.saturating_sub(total + bytes)).then_some(total + bytes)
        };
        lane == Lane::Bodies
            || (held <= QUEUE_BYTES_MAX && self.bytes.fetch_update(Relaxed, Relaxed, more).is_ok())
    }

    /// Whether a queue that holds so much should get no new work. The rest is for the calls that have begun.
    fn is_filled_by(&self, held: usize) -> bool {
        let free = self.bytes_max.saturating_sub(self.bytes.load(Relaxed));
        held > SENT_AT_ONCE_BYTES_MAX && FILLED_PARTS * held > free.min(QUEUE_BYTES_MAX)
    }

    fn release(&self, lane: Lane, bytes: usize) {
        if lane != Lane::Bodies {
            self.bytes.fetch_sub(bytes, Relaxed);
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.unsent.release(self.lane, lock(&self.contents).bytes);
    }
}

impl Queue {
    pub(super) fn signal(&self, set: impl FnOnce(&mut Signals)) {
        set(&mut lock(&self.contents).signals);
        self.writer.wake();
    }

    pub(super) fn connect(&self) {
        lock(&self.contents).is_connected = true;
        self.writer.wake();
    }

    /// The writer's next pass is its last.
    pub(super) fn close(&self) {
        if std::mem::take(&mut lock(&self.contents).is_connected) {
            self.signal(|it| it.closes = true);
        }
    }

    pub(super) fn has_backlog(&self) -> bool {
        let contents = lock(&self.contents);
        !contents.envelopes.is_empty() || contents.signals.overflowed
    }

    /// For one pass of the writer: how many envelopes wait, and the signals that are due.
    pub(super) fn begin_pass(&self) -> (usize, Signals) {
        let mut contents = lock(&self.contents);
        (contents.envelopes.len(), std::mem::take(&mut contents.signals))
    }

    /// The next envelope of a pass, and the bytes to `release` once it is written.
    pub(super) fn pop(&self) -> (Envelope, usize) {
        let Waiting { envelope, bytes, .. } =
            lock(&self.contents).envelopes.pop_front().expect("it was counted");
        (envelope, bytes)
    }

    pub(super) fn release(&self, bytes: usize) {
        lock(&self.contents).bytes -= bytes;
        self.unsent.release(self.lane, bytes);
    }

    fn push(&self, envelope: Envelope, bytes: usize) -> Sent {
        if envelope.hails {
            self.doubt();
        }
        let mut contents = lock(&self.contents);
        if !self.unsent.take(self.lane, bytes, contents.bytes + bytes) {
            contents.signals.overflowed = true;
            return Sent::Dropped;
        }
        contents.bytes += bytes;
        contents.envelopes.push_back(Waiting { envelope, bytes, since: now() });
        match self.lane == Lane::Calls && self.unsent.is_filled_by(contents.bytes) {
            true => Sent::Filled,
            false => Sent::Queued,
        }
    }

    pub(super) fn dispel_doubt(&self) {
        self.is_doubted.store(false, Relaxed);
    }

    pub(super) fn doubt(&self) {
        if !self.is_doubted.swap(true, Relaxed) {
            self.doubted.notify_one();
        }
    }

    /// Runs while the reader waits for a frame, and ends only if a doubt is not dispelled.
    pub(super) async fn await_death(&self) -> io::Error {
        while !self.is_doubted.load(Relaxed) {
            self.doubted.notified().await;
        }
        tokio::time::sleep(PING_AFTER).await;
        self.signal(|it| it.pings = true);
        tokio::time::sleep(PONG_WAIT).await;
        io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {LEASE:?}"))
    }

    /// Has what it holds sent. Call it outside the core's turn.
    pub fn send(&self) {
        let is_small = || lock(&self.contents).bytes <= SENT_AT_ONCE_BYTES_MAX;
        match matches!(self.lane, Lane::Calls | Lane::Log) && is_small() {
            true => self.writer.run_here(),
            false => self.writer.wake(),
        }
    }
}

impl Queues {
    pub fn of(&self, lane: Lane) -> &Arc<Queue> {
        &self.lanes[lane as usize]
    }

    pub fn demand(&self, channel: Channel) -> &Arc<Demand> {
        &self.demands[channel.place()]
    }

    /// Takes note of an envelope that passes either way. Returns whether it is one that may ride.
    pub fn count(&self, lane: Lane, bytes: usize) -> bool {
        if lane == Lane::Bodies || (lane != Lane::Calls && bytes > SMALL_BODY_BYTES_MAX) {
            self.demand(Channel::Lane(lane)).raise();
            return false;
        }
        if self.small_bytes.fetch_add(bytes, Relaxed) + bytes >= BUSY_BYTES {
            self.small_bytes.store(0, Relaxed);
            let now = now();
            if now - Instant(self.counted_from.swap(now.0, Relaxed)) < Duration::from_secs(1) {
                self.demand(Channel::Lane(Lane::Control)).raise();
                self.demand(Channel::Lane(Lane::Log)).raise();
            }
        }
        lane != Lane::Calls
    }

    fn push(&self, lane: Lane, envelope: Envelope, wakes: &mut Wakes) -> Sent {
        let (own, bytes) = (self.of(lane), torpor_state::size_of(&envelope));
        let is_connected = || lock(&own.contents).is_connected;
        let rides = self.count(lane, bytes) && !is_connected() && !own.has_backlog();
        let queue = if rides { self.of(Lane::Calls) } else { own };
        let sent = queue.push(envelope, bytes);
        // Its connection may have closed just now.
        if !rides && lane != Lane::Calls && !is_connected() {
            self.demand(Channel::Lane(lane)).raise();
        }
        wakes.push(queue.clone());
        sent
    }
}

impl Outbox {
    pub fn open(&self, unsent: &Arc<Unsent>) -> (OpenOutbox<'_>, Arc<Queues>) {
        let lanes = Lane::ALL.map(|lane| {
            let (contents, is_doubted, doubted, writer) = Default::default();
            Arc::new(Queue { lane, unsent: unsent.clone(), contents, is_doubted, doubted, writer })
        });
        let (demands, small_bytes) = Default::default();
        let queues = Queues { lanes, demands, small_bytes, counted_from: now().0.into() };
        (OpenOutbox(self), lock(&self.0).insert(Arc::new(queues)).clone())
    }

    pub fn doubt(&self) {
        lock(&self.0).iter().for_each(|queues| queues.of(Lane::Calls).doubt());
    }

    pub fn is_open(&self) -> bool {
        lock(&self.0).is_some()
    }

    /// The bytes that are unsent, and since when the first envelope has waited.
    pub fn backlog(&self, lane: Lane) -> (usize, Option<Instant>) {
        let Some(queues) = lock(&self.0).clone() else { return (0, None) };
        let contents = lock(&queues.of(lane).contents);
        (contents.bytes, contents.envelopes.front().map(|it| it.since))
    }

    pub fn is_filled(&self) -> bool {
        let Some(queues) = lock(&self.0).clone() else { return false };
        let queue = queues.of(Lane::Calls);
        queue.unsent.is_filled_by(lock(&queue.contents).bytes)
    }

    pub fn push(&self, lane: Lane, envelope: Envelope, wakes: &mut Wakes) -> Sent {
        let queues = lock(&self.0).clone();
        queues.map_or(Sent::Dropped, |queues| queues.push(lane, envelope, wakes))
    }
}

impl Drop for OpenOutbox<'_> {
    fn drop(&mut self) {
        let _unsent = lock(&self.0.0).take();
    }
}
