//! Bodies that flow as they come, within the credit that their reader gives.
//!
//! A call or a guest's request has two ends, and each is a [`Duplex`]: it writes one body and reads the
//! other. Clients' connections, cell hosts, outbound connections and the simulator all use that one type.
//! Nodes between the two ends only pass frames on.
//!
//! A head travels as a whole message does, with at most [`FREE_BYTES`] of its body. No more follows until
//! the reader has given credit. So a writer knows that its reader exists, and has memory for each byte.

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::reader::{Piece, Reader};
pub use self::writer::Writer;
use crate::activation::ActivationId;
use crate::call::Headers;
use crate::host_call::HostCallId;
use crate::{Instant, MachineTime, Problem};

/// So much of a body needs no room in a budget, because every open call is allowed for it.
pub const FREE_BYTES: usize = 2 << 10;
/// A body of up to this size travels whole, if it is complete when its head is due.
pub const WHOLE_BYTES_MAX: usize = 16 << 10;
/// The most credit that one body can have. It carries 1 GB a second over a round trip of 1 ms.
pub const WINDOW_BYTES_MAX: usize = 1 << 20;
/// The most data in one frame, which is how long another tenant's frame can wait behind it.
pub const PIECE_BYTES_MAX: usize = 128 << 10;
/// A reader that works through a backlog tells so this often, with an empty credit, as only a frame renews a timeout.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// What a frame takes of its credit beside its data, so that tiny frames cannot pile up.
pub const FRAME_BYTES: usize = 256;

/// Which bodies of a call may stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Streams {
    /// Each is one message, as for a key or a firing.
    #[default]
    Neither,
    /// Both are whole. But a response of more than one piece is only announced, and stays with its guest
    /// until its reader has room to collect it.
    Announced,
    /// The same, for a call that left ahead of its body before, and was told to come whole.
    Declined,
    Response,
    /// The request's body is empty, and follows in frames.
    Both,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    // From a body's writer.
    Data(Bytes),
    /// With the trailers. A guest's response is complete only once [`Frame::Success`] has followed.
    End(Headers),
    Reset(Problem),

    // From its reader.
    /// For so many more bytes.
    Credit(u32),
    /// The last fence has passed, and the reader has something to pass on.
    AskFence,
    /// The reader has come to the end of what a guest wrote. If that was for a server, the server has it all.
    Taken,

    // From the nodes, to the reader of a guest's response.
    /// The holder's route lease has had no gap since the call began, and lasts until then.
    /// To the reader of an outbound request: its guest may act until then.
    Fence(MachineTime),
    /// The call has succeeded, if this is read before then.
    Success(MachineTime),

    // From a node, to a guest's host.
    /// A server has accepted an upload, has said all and has shut its side. The answer's end waits for the upload's.
    HalfClosed,
}

impl Frame {
    /// The credit that it takes.
    pub fn cost(&self) -> usize {
        if let Frame::Data(bytes) = self { bytes.len() + FRAME_BYTES } else { 0 }
    }

    /// Whether it is part of a body, and so must keep its place.
    pub fn is_ordered(&self) -> bool {
        matches!(self, Frame::Data(_) | Frame::End(_) | Frame::Reset(_))
    }

    pub fn data_mut(&mut self) -> Option<&mut Bytes> {
        if let Frame::Data(bytes) = self { Some(bytes) } else { None }
    }
}

/// A guest's end: of its own call, or of the host call with this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GuestEnd {
    pub activation: ActivationId,
    pub host_call: Option<u32>,
}

impl From<ActivationId> for GuestEnd {
    fn from(activation: ActivationId) -> GuestEnd {
        GuestEnd { activation, host_call: None }
    }
}

impl From<HostCallId> for GuestEnd {
    fn from(HostCallId { activation, number }: HostCallId) -> GuestEnd {
        GuestEnd { activation, host_call: Some(number) }
    }
}

/// One end of a call or a request.
#[derive(Default)]
pub struct Duplex {
    pub writer: Writer,
    pub reader: Reader,
}

impl Duplex {
    pub fn receive(&mut self, frame: Frame) {
        match frame {
            Frame::Credit(bytes) => self.writer.add_credit(bytes),
            Frame::Taken => self.writer.is_taken = true,
            other => self.reader.receive(other),
        }
    }

    /// The same at a guest's end. A guest reads when it likes, so the fences are checked as the frames come.
    pub fn receive_for_guest(&mut self, frame: Frame, now: Instant) {
        self.receive(frame);
        self.reader.admit(now);
    }

    /// The next frame for the other end.
    pub fn transmit(&mut self) -> Option<Frame> {
        self.reader.transmit().or_else(|| self.writer.transmit())
    }
}

/// The same bytes, which keep `permit` until their last reference is gone.
pub fn tie(bytes: impl AsRef<[u8]> + Send + 'static, permit: impl Send + 'static) -> Bytes {
    struct Tied<B, C> {
        bytes: B,
        _permit: C,
    }
    impl<B: AsRef<[u8]>, C> AsRef<[u8]> for Tied<B, C> {
        fn as_ref(&self) -> &[u8] {
            self.bytes.as_ref()
        }
    }
    Bytes::from_owner(Tied { bytes, _permit: permit })
}
