//! Frames between a node and one of its children: a length, then a postcard message.
//!
//! Waiting for a message also writes what was queued, so neither side can block the other, and
//! messages queued together leave in one write. The senders bound how much is ever queued.

use std::io::{self, ErrorKind};

use bytes::{Buf, BufMut, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::artifact;

const LENGTH_BYTES: usize = size_of::<u32>();
const FRAME_BYTES_MAX: usize = artifact::BYTES_MAX + READ_BYTES;
const READ_BYTES: usize = 64 << 10;
/// A buffer that has grown past this is given back once it is empty.
const IDLE_BYTES_MAX: usize = 1 << 20;

pub(crate) struct Wire {
    socket: UnixStream,
    incoming: BytesMut,
    outgoing: BytesMut,
}

impl Wire {
    pub fn new(socket: std::os::unix::net::UnixStream) -> io::Result<Wire> {
        socket.set_nonblocking(true)?;
        let socket = UnixStream::from_std(socket)?;
        Ok(Wire { socket, incoming: BytesMut::new(), outgoing: BytesMut::new() })
    }

    pub fn queue(&mut self, message: &impl Serialize) {
        let start = self.outgoing.len();
        self.outgoing.put_u32_le(0);
        postcard::to_io(message, (&mut self.outgoing).writer()).expect("messages are plain data");
        let (length, body) = self.outgoing[start..].split_at_mut(LENGTH_BYTES);
        assert!(body.len() <= FRAME_BYTES_MAX);
        length.copy_from_slice(&(body.len() as u32).to_le_bytes());
    }

    pub fn unsent_bytes(&self) -> usize {
        self.outgoing.len()
    }

    /// Writes as much as the socket takes without waiting.
    pub fn send_now(&mut self) -> io::Result<()> {
        if !self.outgoing.is_empty() {
            match self.socket.try_write(&self.outgoing) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                written => self.outgoing.advance(written?),
            }
            release(&mut self.outgoing);
        }
        Ok(())
    }

    /// Safe to cancel. The other side's exit is an error of kind `UnexpectedEof`.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.take_message()? {
                return Ok(message);
            }
            let (mut reader, mut writer) = self.socket.split();
            tokio::select! {
                biased;
                written = writer.write_buf(&mut self.outgoing), if !self.outgoing.is_empty() => {
                    written?;
                    release(&mut self.outgoing);
                }
                read = reader.read_buf(&mut self.incoming) => {
                    if read? == 0 {
                        return Err(ErrorKind::UnexpectedEof.into());
                    }
                }
            }
        }
    }

    /// Takes a whole frame, or else makes room for the rest of it.
    fn take_message<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let length = self.incoming.first_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize);
        if length > FRAME_BYTES_MAX {
            return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
        }
        let end = LENGTH_BYTES + length;
        let Some(frame) = self.incoming.get(LENGTH_BYTES..end) else {
            self.incoming.reserve(READ_BYTES.max(end - self.incoming.len()));
            return Ok(None);
        };
        let message = postcard::from_bytes(frame).map_err(io::Error::other)?;
        self.incoming.advance(end);
        release(&mut self.incoming);
        Ok(Some(message))
    }
}

fn release(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(IDLE_BYTES_MAX) {
        *buffer = BytesMut::new();
    }
}
