//! Clients, guests and servers that stream. They use the real reader and writer, and the observer judges each piece.

mod clients;
mod delivery;
mod guests;
mod servers;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use torpor_model::activation::ActivationId;
use torpor_model::call::Request;
use torpor_model::host_call::HostCallId;
use torpor_model::stream::Streams;
use torpor_model::{Code, Name};
use torpor_state::Incarnation;

pub use self::clients::{StreamDraft, begin};
use crate::guests::CALL_HEADER;

/// Marks the responses of these guests.
pub const STREAM_HEADER: &str = "x-stream";

#[derive(Default)]
pub struct Streaming {
    /// By the number of their call, as the next two are.
    scripts: BTreeMap<u64, Behaviour>,
    clients: BTreeMap<u64, clients::Client>,
    pub endings: BTreeMap<u64, StreamEnding>,
    guests: BTreeMap<(Incarnation, ActivationId), guests::Guest>,
    deliveries: BTreeMap<(Incarnation, ActivationId), delivery::Delivery>,
    /// The body of each ordinary call that has left ahead of it.
    pub requests: BTreeMap<u64, Bytes>,
    /// The number of each guest's upload. Its node may still send it when the guest has ended.
    uploads: BTreeMap<(Incarnation, ActivationId), u64>,
    servers: BTreeMap<(Incarnation, HostCallId), servers::Server>,
}

impl Streaming {
    pub fn is_idle(&self) -> bool {
        self.clients.is_empty()
    }
}

#[derive(Clone, Debug)]
pub enum Behaviour {
    Writes(Writing),
    Echoes,
    /// Calls that service, and passes its response on.
    Relays(Name, Writing),
    /// Writes the same to a server, and ends its response once that has answered.
    Uploads(Writing),
    /// The same over TCP, after a lookup. It ends its response once the node has written all.
    Connects(Writing),
    /// No guest runs, as the call is for this file.
    Downloads(&'static str),
}

#[derive(Clone, Copy, Debug)]
pub struct Writing {
    pub pieces: u64,
    pub piece_bytes: u64,
    pub pause: Duration,
    pub declares_length: bool,
    /// The guest fails once its reader has come to the end, as the JavaScript engine can.
    pub disowns: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEnding {
    Complete,
    Broken(Code),
    /// Its client has hung up, or its entry has stopped.
    Left,
}

/// The bytes of any body from this offset on.
pub fn content(offset: u64, bytes: u64) -> Bytes {
    const PERIOD: u8 = 251;
    let (start, bytes) = ((offset % u64::from(PERIOD)) as usize, bytes as usize);
    let periods = Vec::from_iter(0..PERIOD).repeat((start + bytes).div_ceil(PERIOD.into()));
    Bytes::from(periods).slice(start..start + bytes)
}

fn request(call: u64, streams: Streams) -> Request {
    let headers = [(CALL_HEADER, call.to_string())].into_iter().collect();
    Request { method: "POST".into(), target: "/".into(), headers, streams, ..Request::default() }
}
