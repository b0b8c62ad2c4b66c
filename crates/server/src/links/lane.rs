//! One lane of a session: envelopes in frames, in both directions.
//!
//! A frame is a little-endian length and an encoded envelope. Three lengths stand alone: `PING`, its answer
//! `PONG`, and `GAP`, which says that the sender dropped envelopes. A fourth, `PROOF`, comes before a proof
//! of the sender's credentials.
//!
//! An idle lane carries nothing. It pings only when it is *doubted*: the core has hailed the peer, or the
//! peer has knocked, and nothing has come since.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::{Notify, mpsc};
use torpor_cell::now;
use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::wire::{self, ENVELOPE_BYTES_MAX, Envelope, Lane};
use torpor_fair::may_take;
use torpor_model::Instant;
use torpor_state::map::NodeId;

use super::lines::{Lines, Waiting};
use super::proof;
use super::writer::Writer;
use crate::driver::LaneInput;
use crate::net::within;

const PING: u32 = 0;
const GAP: u32 = u32::MAX;
const PROOF: u32 = u32::MAX - 1;
const PONG: u32 = u32::MAX - 2;
/// After a lease the core has given up on the peer too, so a new connection loses nothing more.
const PING_AFTER: Duration = Duration::from_millis(500);
const PONG_WAIT: Duration = LEASE.saturating_sub(PING_AFTER);
/// One TLS record.
const BUFFER_BYTES: usize = 16 << 10;
/// Waiting or being written, for one lane to one peer. Beyond it, envelopes are dropped.
const QUEUE_BYTES_MAX: usize = 8 * ENVELOPE_BYTES_MAX;
/// A tenant's bodies leave this part of their size free, for other tenants' and for its own that are shed.
const SPARED_PARTS: usize = 8;

/// So little is sent by the thread that queued it, as a call or a commit is a chain of such steps.
const SENT_AT_ONCE_BYTES_MAX: usize = BUFFER_BYTES;

/// The queues that were given envelopes.
pub(crate) type Wakes = Vec<Arc<Queue>>;

/// The memory that the queues of all lanes and peers share, by the rule for tenants. So a peer that
/// takes nothing leaves room for the others, and bodies leave room for heartbeats.
pub(super) struct Unsent {
    bytes: AtomicUsize,
    bytes_max: usize,
}

/// Leads to the queue of the present session, if there is one.
#[derive(Default)]
pub(super) struct Outbox(Mutex<Option<Arc<Queue>>>);

/// An outbox that takes envelopes. Dropping it discards those that are left.
pub(super) struct OpenOutbox<'a>(&'a Outbox);

pub(crate) struct Queue {
    lane: Lane,
    unsent: Arc<Unsent>,
    contents: Mutex<Contents>,
    is_doubted: AtomicBool,
    doubted: Notify,
    writer: Writer,
}

#[derive(Default)]
struct Contents {
    /// They are encoded by the writer, to spare the core.
    envelopes: Lines,
    /// Includes the envelope that is being written.
    bytes: usize,
    overflowed: bool,
    pings: bool,
    pongs: bool,
    /// Only the latest counts.
    proof: Option<Vec<u8>>,
}

impl Unsent {
    pub fn new(bytes_max: usize) -> Arc<Unsent> {
        Arc::new(Unsent { bytes: AtomicUsize::new(0), bytes_max })
    }

    pub fn queue_bytes_max(&self) -> usize {
        self.bytes_max.min(QUEUE_BYTES_MAX)
    }

    /// For a queue that will then hold `held`, and must have room for `spare` more.
    fn take(&self, bytes: usize, held: usize, spare: usize) -> bool {
        let held = held + spare;
        let more = |total: usize| {
            may_take(held, self.bytes_max.saturating_sub(total + bytes + spare))
                .then_some(total + bytes)
        };
        held <= QUEUE_BYTES_MAX && self.bytes.fetch_update(Relaxed, Relaxed, more).is_ok()
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.unsent.bytes.fetch_sub(lock(&self.contents).bytes, Relaxed);
    }
}

impl Queue {
    pub fn push_proof(&self, proof: Vec<u8>) {
        lock(&self.contents).proof = Some(proof);
        self.writer.wake();
    }

    fn doubt(&self) {
        if !self.is_doubted.swap(true, Relaxed) {
            self.doubted.notify_one();
        }
    }

    /// Runs while the reader waits for a frame, and ends only if a doubt is not dispelled.
    async fn await_death(&self) -> io::Error {
        while !self.is_doubted.load(Relaxed) {
            self.doubted.notified().await;
        }
        tokio::time::sleep(PING_AFTER).await;
        lock(&self.contents).pings = true;
        self.writer.wake();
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

impl Outbox {
    pub fn open(&self, lane: Lane, unsent: Arc<Unsent>) -> (OpenOutbox<'_>, Arc<Queue>) {
        let (contents, is_doubted, doubted, writer) = Default::default();
        let queue = Queue { lane, unsent, contents, is_doubted, doubted, writer };
        (OpenOutbox(self), lock(&self.0).insert(Arc::new(queue)).clone())
    }

    pub fn doubt(&self) {
        lock(&self.0).iter().for_each(|queue| queue.doubt());
    }

    pub fn is_open(&self) -> bool {
        lock(&self.0).is_some()
    }

    /// The bytes that are unsent, and since when the first envelope has waited.
    pub fn backlog(&self) -> (usize, Option<Instant>) {
        let Some(queue) = lock(&self.0).clone() else { return (0, None) };
        let contents = lock(&queue.contents);
        (contents.bytes, contents.envelopes.oldest())
    }

    pub fn push(&self, mut envelope: Envelope, wakes: &mut Wakes) -> bool {
        let Some(queue) = lock(&self.0).clone() else { return false };
        if envelope.hails {
            queue.doubt();
        }
        let mut bytes = torpor_state::size_of(&envelope);
        let mut contents = lock(&queue.contents);
        let of_tenant = contents.envelopes.bytes_of_tenant(&envelope);
        let for_others = of_tenant.unwrap_or(0) / SPARED_PARTS;
        let mut fits =
            has_credit(&envelope) || queue.unsent.take(bytes, contents.bytes + bytes, for_others);
        if !fits && of_tenant.is_some() {
            envelope.messages[0].shed_body();
            bytes = torpor_state::size_of(&envelope);
            fits = queue.unsent.take(bytes, contents.bytes + bytes, 0);
        }
        if fits {
            contents.bytes += if has_credit(&envelope) { 0 } else { bytes };
            contents.envelopes.push(Waiting { envelope, bytes, since: now() });
        } else {
            contents.overflowed = true;
        }
        drop(contents);
        wakes.push(queue);
        fits
    }
}

fn has_credit(envelope: &Envelope) -> bool {
    envelope.lane == Lane::Bodies && envelope.messages.iter().all(|it| it.has_credit())
}

impl Drop for OpenOutbox<'_> {
    fn drop(&mut self) {
        let _unsent = lock(&self.0.0).take();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// The longest pause within a frame.
fn silence_max(lane: Lane) -> Duration {
    if lane == Lane::Control { LEASE } else { 3 * LEASE }
}

pub(super) async fn run(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    queue: &Arc<Queue>,
    peer: NodeId,
    input: &LaneInput,
    proofs: &mpsc::Sender<Vec<u8>>,
) -> io::Result<Infallible> {
    let (reader, writer) = tokio::io::split(stream);
    let read =
        pin!(read(BufReader::with_capacity(BUFFER_BYTES, reader), queue, peer, input, proofs));
    let writer = BufWriter::with_capacity(BUFFER_BYTES, writer);
    tokio::select! {
        ended = input.feed(read) => ended,
        ended = queue.writer.run(write(writer, queue.clone())) => ended,
    }
}

async fn write(mut writer: impl AsyncWrite + Unpin, queue: Arc<Queue>) -> io::Result<Infallible> {
    let contents = || lock(&queue.contents);
    loop {
        queue.writer.work().await;
        // Only what is there now, so that a gap is reported even if the queue never empties.
        let (waiting, signals, proof) = {
            let Contents { envelopes, overflowed, pings, pongs, proof, .. } = &mut *contents();
            let signals = [(GAP, overflowed), (PING, pings), (PONG, pongs)];
            let signals = signals.map(|(signal, is_due)| std::mem::take(is_due).then_some(signal));
            (envelopes.len(), signals, proof.take())
        };
        if let Some(proof) = proof {
            writer.write_u32_le(PROOF).await?;
            proof::write(&mut writer, &proof).await?;
        }
        for _ in 0..waiting {
            let Waiting { envelope, bytes, .. } =
                contents().envelopes.pop(now()).expect("it was counted");
            let (start, body) = wire::encode_apart(&envelope);
            let bytes = if has_credit(&envelope) { 0 } else { bytes };
            drop(envelope);
            let length = start.len() + body.len();
            assert!(length <= ENVELOPE_BYTES_MAX);
            writer.write_u32_le(length as u32).await?;
            writer.write_all(&start).await?;
            writer.write_all(&body).await?;
            contents().bytes -= bytes;
            queue.unsent.bytes.fetch_sub(bytes, Relaxed);
        }
        for signal in signals.into_iter().flatten() {
            writer.write_u32_le(signal).await?;
        }
        writer.flush().await?;
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    queue: &Queue,
    peer: NodeId,
    input: &LaneInput,
    proofs: &mpsc::Sender<Vec<u8>>,
) -> io::Result<Infallible> {
    let silence_max = silence_max(queue.lane);
    loop {
        let length = tokio::select! {
            biased;
            length = reader.read_u32_le() => length?,
            error = queue.await_death() => return Err(error),
        };
        queue.is_doubted.store(false, Relaxed);
        match length {
            PING => {
                lock(&queue.contents).pongs = true;
                queue.writer.wake();
            }
            PONG => {}
            GAP => input.queue(Event::LinkBroke { peer }, None).await,
            PROOF => {
                let proof = within(silence_max, proof::read(&mut reader)).await?;
                proofs.send(proof).await.map_err(io::Error::other)?;
            }
            length if length as usize > ENVELOPE_BYTES_MAX => {
                return Err(io::Error::other(format!("it sent a frame of {length} bytes")));
            }
            length => {
                // Room is claimed only for a whole frame, so a stalled peer holds up no other.
                let frame = read_frame(&mut reader, length as usize, silence_max).await?;
                let claim = input.budget.acquire(None, frame.len(), now()).await;
                let mut envelope = wire::decode(frame).map_err(io::Error::other)?;
                input.charge(&mut envelope);
                input.queue(Event::Envelope { from: peer, envelope }, Some(claim)).await;
            }
        }
    }
}

/// A long frame may take any time, as long as some of it keeps coming.
async fn read_frame(
    reader: impl AsyncRead + Unpin,
    length: usize,
    silence_max: Duration,
) -> io::Result<Vec<u8>> {
    let mut reader = reader.take(length as u64);
    let mut frame = Vec::with_capacity(length);
    while frame.len() < length {
        if within(silence_max, reader.read_buf(&mut frame)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame)
}
