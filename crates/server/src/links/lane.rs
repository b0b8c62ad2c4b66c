//! The connection of one lane: envelopes in frames, in both directions.
//!
//! A frame is a little-endian length and an encoded envelope. Some lengths are signals instead.
//!
//! An idle connection carries nothing. It pings only when it is *doubted*: the core has hailed the peer, or the
//! peer has knocked, and nothing has come since.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::mpsc;
use torpor_cell::now;
use torpor_core::config::LEASE;
use torpor_core::event::Event;
use torpor_core::wire::{self, ENVELOPE_BYTES_MAX, Lane};
use torpor_state::map::NodeId;

use super::handshake::Channel;
use super::outbox::{Queue, Queues, Signals};
use super::proof;
use crate::driver::LaneInput;
use crate::net::within;

const PING: u32 = 0;
const PONG: u32 = u32::MAX - 2;
/// The sender has dropped envelopes.
const GAP: u32 = u32::MAX;
/// A proof of the sender's credentials follows.
const PROOF: u32 = u32::MAX - 1;
/// A channel follows, which the receiver is to dial.
const DIAL: u32 = u32::MAX - 3;
/// Nothing follows, and nothing was lost. The receiver answers in kind, and the session goes on.
const CLOSE: u32 = u32::MAX - 4;
/// One TLS record.
const BUFFER_BYTES: usize = 16 << 10;

/// Where all that one session reads goes.
pub(super) struct Inlets {
    pub peer: NodeId,
    /// In the order of `Lane::ALL`.
    pub lanes: [LaneInput; Lane::ALL.len()],
    pub proofs: mpsc::Sender<Vec<u8>>,
}

/// The longest pause within a frame.
fn silence_max(lane: Lane) -> Duration {
    if lane == Lane::Control { LEASE } else { 3 * LEASE }
}

/// Ends well once both ends have closed it.
pub(super) async fn run(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    lane: Lane,
    queues: Arc<Queues>,
    inlets: Arc<Inlets>,
) -> io::Result<()> {
    let ((reader, writer), queue) = (tokio::io::split(stream), queues.of(lane));
    let read = pin!(read(BufReader::with_capacity(BUFFER_BYTES, reader), lane, &queues, &inlets));
    let write = write(BufWriter::with_capacity(BUFFER_BYTES, writer), queue.clone());
    tokio::try_join!(inlets.lanes[lane as usize].feed(read), queue.writer.run(write)).map(drop)
}

async fn write(mut writer: impl AsyncWrite + Unpin, queue: Arc<Queue>) -> io::Result<()> {
    loop {
        queue.writer.work().await;
        // Only what is there now, so that a gap is reported even if the queue never empties.
        let (waiting, Signals { overflowed, pings, pongs, closes, proof, to_dial }) =
            queue.begin_pass();
        if let Some(proof) = proof {
            writer.write_u32_le(PROOF).await?;
            proof::write(&mut writer, &proof).await?;
        }
        for (place, _) in (0..).zip(to_dial).filter(|(_, is_due)| *is_due) {
            writer.write_u32_le(DIAL).await?;
            writer.write_u8(place).await?;
        }
        for _ in 0..waiting {
            let (envelope, bytes) = queue.pop();
            let (start, body) = wire::encode_apart(&envelope);
            drop(envelope);
            let length = start.len() + body.len();
            if length <= ENVELOPE_BYTES_MAX {
                writer.write_u32_le(length as u32).await?;
                writer.write_all(&start).await?;
                writer.write_all(&body).await?;
            } else {
                tracing::error!(event = "EnvelopeTooLarge", length, "dropped an envelope");
                writer.write_u32_le(GAP).await?;
            }
            queue.release(bytes);
        }
        for (signal, is_due) in [(GAP, overflowed), (PING, pings), (PONG, pongs), (CLOSE, closes)] {
            if is_due {
                writer.write_u32_le(signal).await?;
            }
        }
        writer.flush().await?;
        if closes {
            return Ok(());
        }
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    lane: Lane,
    queues: &Queues,
    Inlets { peer, lanes, proofs }: &Inlets,
) -> io::Result<()> {
    let (queue, silence_max) = (queues.of(lane), silence_max(lane));
    loop {
        let length = tokio::select! {
            biased;
            length = reader.read_u32_le() => length?,
            error = queue.await_death() => return Err(error),
        };
        queue.dispel_doubt();
        match length {
            PING => queue.signal(|it| it.pongs = true),
            PONG => {}
            GAP => lanes[lane as usize].queue(Event::LinkBroke { peer: *peer }, None).await,
            PROOF => {
                let proof = within(silence_max, proof::read(&mut reader)).await?;
                proofs.send(proof).await.map_err(io::Error::other)?;
            }
            DIAL => {
                queues.demand(Channel::at(within(silence_max, reader.read_u8()).await?)?).raise()
            }
            CLOSE if lane != Lane::Calls => {
                queue.close();
                return Ok(());
            }
            length if length as usize > ENVELOPE_BYTES_MAX => {
                return Err(io::Error::other(format!("it sent a frame of {length} bytes")));
            }
            length => {
                // Room is claimed only for a whole frame, so a stalled peer holds up no other.
                let frame = read_frame(&mut reader, length as usize, silence_max).await?;
                let envelope = wire::decode(frame).map_err(io::Error::other)?;
                queues.count(envelope.lane, length as usize);
                let (input, has_ridden) = (&lanes[envelope.lane as usize], envelope.lane != lane);
                let claim = Some(input.budget.acquire(None, length as usize, now()).await);
                let event = Event::Envelope { from: *peer, envelope };
                match has_ridden {
                    true => input.deliver(event, claim).await,
                    false => input.queue(event, claim).await,
                }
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
