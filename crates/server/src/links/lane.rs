//! One lane of a session: envelopes in frames, in both directions.
//!
//! A frame is a little-endian length and an encoded envelope. Two lengths stand alone: `PING`, which
//! shows that an idle connection lives, and `GAP`, which says that the sender dropped envelopes.

use std::convert::Infallible;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::Notify;
use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::map::NodeId;
use torpor_core::wire::{self, ENVELOPE_BYTES_MAX, Envelope};

use crate::driver::LaneInput;
use crate::net::within;

const PING: u32 = 0;
const GAP: u32 = u32::MAX;
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// By then the core has given up on the peer too, so a new connection loses nothing more.
const SILENCE_MAX: Duration = LEASE;
/// One TLS record.
const BUFFER_BYTES: usize = 16 << 10;
/// Waiting or being written, for one lane to one peer. Beyond it, envelopes are dropped.
pub(super) const QUEUE_BYTES_MAX: usize = 8 * ENVELOPE_BYTES_MAX;

#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    open: bool,
    frames: Vec<Vec<u8>>,
    bytes: usize,
    overflowed: bool,
}

/// An outbox that takes envelopes. Dropping it discards those that are left.
pub(super) struct OpenOutbox<'a>(&'a Outbox);

impl Outbox {
    pub fn open(&self) -> OpenOutbox<'_> {
        self.lock().open = true;
        OpenOutbox(self)
    }

    pub fn is_open(&self) -> bool {
        self.lock().open
    }

    pub fn bytes_queued(&self) -> usize {
        self.lock().bytes
    }

    pub fn push(&self, envelope: &Envelope) -> bool {
        let frame = wire::encode(envelope);
        assert!(frame.len() <= ENVELOPE_BYTES_MAX);
        let mut queue = self.lock();
        if !queue.open {
            return false;
        }
        let fits = queue.bytes + frame.len() <= QUEUE_BYTES_MAX;
        if fits {
            queue.bytes += frame.len();
            queue.frames.push(frame);
        } else {
            queue.overflowed = true;
        }
        drop(queue);
        self.filled.notify_one();
        fits
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("a panic ends the process")
    }
}

impl Drop for OpenOutbox<'_> {
    fn drop(&mut self) {
        *self.0.lock() = Queue::default();
    }
}

pub(super) async fn run(
    stream: impl AsyncRead + AsyncWrite,
    outbox: OpenOutbox<'_>,
    peer: NodeId,
    input: &LaneInput,
) -> io::Result<Infallible> {
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        ended = read(BufReader::with_capacity(BUFFER_BYTES, reader), peer, input) => ended,
        ended = write(BufWriter::with_capacity(BUFFER_BYTES, writer), outbox.0) => ended,
    }
}

async fn write(mut writer: impl AsyncWrite + Unpin, outbox: &Outbox) -> io::Result<Infallible> {
    loop {
        if tokio::time::timeout(PING_INTERVAL, outbox.filled.notified()).await.is_err() {
            writer.write_u32_le(PING).await?;
        }
        let (frames, overflowed) = {
            let mut queue = outbox.lock();
            (std::mem::take(&mut queue.frames), std::mem::take(&mut queue.overflowed))
        };
        for frame in frames {
            writer.write_u32_le(frame.len() as u32).await?;
            writer.write_all(&frame).await?;
            outbox.lock().bytes -= frame.len();
        }
        if overflowed {
            writer.write_u32_le(GAP).await?;
        }
        writer.flush().await?;
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    peer: NodeId,
    input: &LaneInput,
) -> io::Result<Infallible> {
    loop {
        match within(SILENCE_MAX, reader.read_u32_le()).await? {
            PING => {}
            GAP => input.deliver(Event::LinkBroke { peer }, None).await,
            length if length as usize > ENVELOPE_BYTES_MAX => {
                return Err(io::Error::other(format!("it sent a frame of {length} bytes")));
            }
            length => {
                // Room is claimed only for a whole frame, so a stalled peer holds up no other.
                let frame = read_frame(&mut reader, length as usize).await?;
                let claim = input.budget.claim(frame.len()).await;
                let envelope = wire::decode(&frame).map_err(io::Error::other)?;
                drop(frame);
                input.deliver(Event::Envelope { from: peer, envelope }, Some(claim)).await;
            }
        }
    }
}

/// A long frame may take any time, as long as some of it keeps coming.
async fn read_frame(reader: impl AsyncRead + Unpin, length: usize) -> io::Result<Vec<u8>> {
    let mut reader = reader.take(length as u64);
    let mut frame = Vec::with_capacity(length);
    while frame.len() < length {
        if within(SILENCE_MAX, reader.read_buf(&mut frame)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(frame)
}
