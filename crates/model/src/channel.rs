//! Channels, what is published to them, and why a held connection ends.
//!
//! A *socket* is a WebSocket or an event stream that its entry holds while the service is dormant.

pub mod socket_call;

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::text::{Invalid, quote, serde_as_text};
use crate::{Code, Problem};

/// Where a guest publishes. No service has a name with a dot.
pub const CHANNELS_HOST: &str = "channels.self.torpor.internal";
pub const CHANNEL_BYTES_MAX: usize = 255;
pub const SUBSCRIPTIONS_MAX: usize = 64;
/// Of a message from a client.
pub const MESSAGE_BYTES_MAX: usize = 1 << 20;
/// Of all messages in one publish, for WebSockets and for streams each.
pub const PUBLISH_BYTES_MAX: usize = 128 << 10;
pub const PUBLISH_ITEMS_MAX: usize = 100;

/// Its service chooses the name, and no other service shares it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Channel(SmolStr);
serde_as_text!(Channel);

impl Channel {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Channel {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Channel, Invalid> {
        if (1..=CHANNEL_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control) {
            return Ok(Channel(text.into()));
        }
        let name = quote(text);
        Err(Invalid(format!(
            "the channel {name} is not one line of 1 to {CHANNEL_BYTES_MAX} bytes"
        )))
    }
}

impl fmt::Display for Channel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// One message for a channel. A subscriber gets the part for its kind, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub channel: Channel,
    pub websocket: Option<Action>,
    pub stream: Option<Action>,
}

/// A stream takes text and binary alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Text(Bytes),
    Binary(Bytes),
    Ping(Bytes),
    Pong(Bytes),
    Close(Closure),
    /// Text that a stream gets with `data: ` before each line. That can take seven times the room, so its entry adds it.
    Event(Bytes),
}

impl Action {
    pub fn bytes(&self) -> usize {
        match self {
            Action::Text(it)
            | Action::Binary(it)
            | Action::Ping(it)
            | Action::Pong(it)
            | Action::Event(it) => it.len(),
            Action::Close(closure) => closure.reason.len(),
        }
    }
}

impl Item {
    /// Of each part.
    pub fn bytes(&self) -> [usize; 2] {
        [&self.websocket, &self.stream].map(|it| it.as_ref().map_or(0, Action::bytes))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Item>() + self.channel.0.len() + self.bytes().iter().sum::<usize>()
    }
}

/// Holds a publish to the limits.
pub fn validate(items: &[Item]) -> Result<(), Problem> {
    if items.len() > PUBLISH_ITEMS_MAX {
        let detail = format!("a publish has up to {PUBLISH_ITEMS_MAX} items, not {}", items.len());
        return Err(Code::InvalidRequest.because(detail));
    }
    let [websockets, streams] = [0, 1].map(|part| items.iter().map(|it| it.bytes()[part]).sum());
    // A publisher that writes its own events needs room for their fields.
    if usize::max(websockets, streams / 2) > PUBLISH_BYTES_MAX {
        return Err(too_large());
    }
    Ok(())
}

pub fn too_large() -> Problem {
    let limit = crate::Size(PUBLISH_BYTES_MAX as u64);
    Code::BodyTooLarge.because(format_args!("the messages of one publish may have {limit} in all"))
}

/// What a WebSocket's close frame says. A stream just ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    pub code: u16,
    pub reason: SmolStr,
}

impl Closure {
    pub const NORMAL: Closure = Closure::of(1000, "");
    pub const DRAINING: Closure = Closure::of(1001, "this node is leaving: connect again");
    pub const DELETED: Closure = Closure::of(1001, "the service was deleted");
    pub const MOVED: Closure = Closure::of(1001, "the domain was moved or removed");
    pub const MALFORMED: Closure = Closure::of(1002, "a frame is malformed");
    pub const NOT_UTF8: Closure = Closure::of(1007, "text must be UTF-8");
    pub const SUSPENDED: Closure = Closure::of(1008, "the tenant is suspended");
    pub const SLOW: Closure = Closure::of(1008, "the client is too slow");
    pub const TOO_LARGE: Closure = Closure::of(1009, "a message may have 1 MiB");
    pub const FAILED: Closure = Closure::of(1011, "the service failed");
    pub const OVERSUBSCRIBED: Closure = Closure::of(1011, "a connection may have 64 channels");
    pub const MISSED: Closure = Closure::of(1013, "a message may have been missed: connect again");
    pub const OVER_QUOTA: Closure = Closure::of(1013, "the tenant is at its quota of connections");
    pub const OVERLOADED: Closure = Closure::of(1013, "there is no room just now");

    const REASON_BYTES_MAX: usize = 123;

    const fn of(code: u16, reason: &'static str) -> Closure {
        Closure { code, reason: SmolStr::new_static(reason) }
    }

    /// A service's. A code that no frame may carry, such as the 0 of some libraries, becomes 1000.
    pub fn new(code: u16, reason: &str) -> Closure {
        let code = if Closure::may_be_sent(code) { code } else { Closure::NORMAL.code };
        let reason = &reason[..reason.floor_char_boundary(Closure::REASON_BYTES_MAX)];
        Closure { code, reason: reason.into() }
    }

    pub fn may_be_sent(code: u16) -> bool {
        matches!(code, 1000..=1003 | 1007..=1014 | 3000..=4999)
    }

    /// For a socket whose call has ended so.
    pub fn after(problem: &Problem) -> Closure {
        match problem.code {
            Code::ServiceNotFound => Closure::DELETED,
            Code::TenantSuspended => Closure::SUSPENDED,
            Code::Overloaded | Code::QuotaExceeded | Code::RouteUnavailable => {
                Closure::new(Closure::OVERLOADED.code, &problem.code.to_string())
            }
            code => Closure::new(Closure::FAILED.code, &code.to_string()),
        }
    }
}
