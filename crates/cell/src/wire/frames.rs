//! Messages as a stream of bytes: each is a length, then its postcard encoding.

use std::io;

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::artifact;

const LENGTH_BYTES: usize = size_of::<u32>();
pub(super) const FRAME_BYTES_MAX: usize = artifact::BYTES_MAX + READ_BYTES;
const READ_BYTES: usize = 64 << 10;
/// A buffer that has grown past this is given back once it is empty.
const IDLE_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Outgoing {
    bytes: Vec<u8>,
    sent: usize,
}

/// Appends to a vector that postcard does not own, up to a length.
struct Append<'a>(&'a mut Vec<u8>, usize);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.0.len() + bytes.len() > self.1 {
            return Err(postcard::Error::SerializeBufferFull);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        if self.0.len() > self.1 { Err(postcard::Error::SerializeBufferFull) } else { Ok(()) }
    }
}

impl Outgoing {
    pub fn of(message: &impl Serialize) -> Outgoing {
        let bytes =
            postcard::experimental::serialized_size(message).expect("messages are plain data");
        let mut outgoing = Outgoing { bytes: Vec::with_capacity(LENGTH_BYTES + bytes), sent: 0 };
        outgoing.push(message);
        outgoing
    }

    pub fn push(&mut self, message: &impl Serialize) {
        assert!(self.push_within(message, FRAME_BYTES_MAX));
    }

    /// Leaves out a message that is longer, and says so.
    pub fn push_within(&mut self, message: &impl Serialize, bytes_max: usize) -> bool {
        if self.sent > IDLE_BYTES_MAX.max(self.unsent().len()) {
            self.bytes.drain(..std::mem::take(&mut self.sent));
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; LENGTH_BYTES]);
        let append = Append(&mut self.bytes, start + LENGTH_BYTES + bytes_max);
        match postcard::serialize_with_flavor(message, append) {
            Err(postcard::Error::SerializeBufferFull) => {
                self.bytes.truncate(start);
                return false;
            }
            other => other.expect("messages are plain data"),
        }
        let (length, body) = self.bytes[start..].split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&(body.len() as u32).to_le_bytes());
        true
    }

    /// A frame that is not encoded.
    pub fn push_bytes(&mut self, first: u8, rest: &[u8]) {
        self.bytes.extend((1 + rest.len() as u32).to_le_bytes());
        self.bytes.push(first);
        self.bytes.extend_from_slice(rest);
    }

    pub fn unsent(&self) -> &[u8] {
        &self.bytes[self.sent..]
    }

    pub fn advance(&mut self, sent: usize) {
        self.sent += sent;
        if self.sent == self.bytes.len() {
            self.sent = 0;
            self.bytes.clear();
            self.bytes.shrink_to(IDLE_BYTES_MAX);
        }
    }
}

#[derive(Default)]
pub(crate) struct Incoming(pub BytesMut);

impl Incoming {
    /// Takes a whole frame, or else makes room for the rest of it.
    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.take_with(|frame| postcard::from_bytes(frame).map_err(io::Error::other))
    }

    pub fn take_with<T>(
        &mut self,
        read: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let Incoming(bytes) = self;
        let length = bytes.first_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize);
        if length > FRAME_BYTES_MAX {
            return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
        }
        let end = LENGTH_BYTES + length;
        let Some(frame) = bytes.get(LENGTH_BYTES..end) else {
            bytes.reserve(end - bytes.len() + READ_BYTES);
            return Ok(None);
        };
        let message = read(frame)?;
        bytes.advance(end);
        if bytes.is_empty() && bytes.try_reclaim(IDLE_BYTES_MAX) {
            *bytes = BytesMut::new();
        }
        Ok(Some(message))
    }
}
