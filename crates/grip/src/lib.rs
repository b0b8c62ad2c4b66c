//! What a node says to clients and to guests about held connections. Nothing here does I/O.
//!
//! Guests get Pushpin's open protocols: WebSocket-over-HTTP carries a connection's events in calls, and GRIP has
//! subscriptions, held streams and publishes. What a guest asks for beyond them is an error, and is never ignored.
//!
//! Each parser takes time and memory in proportion to its input, and an answer of any size is heard in steps.

mod at_most;
#[cfg(test)]
mod bounds;
pub mod connection;
mod conversation;
mod events;
pub mod frames;
pub mod hold;
pub mod publish;

use std::time::Duration;

use bytes::Bytes;
use torpor_model::call::Headers;

pub use self::conversation::{Conversation, Orders};
pub use self::events::Events;

/// What to send whenever a connection has been silent for so long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeepAlive {
    /// As they go on the wire.
    pub bytes: Bytes,
    pub after: Duration,
}

impl KeepAlive {
    /// Many proxies close a connection that is silent for a minute.
    const USUAL: Duration = Duration::from_secs(50);
    const BYTES_MAX: usize = 1 << 10;

    fn new(bytes: &[u8], seconds: Option<u32>) -> Result<KeepAlive, String> {
        if bytes.len() > KeepAlive::BYTES_MAX {
            return Err(format!("a keep-alive may have {} bytes", KeepAlive::BYTES_MAX));
        }
        let after = seconds.map_or(KeepAlive::USUAL, |it| Duration::from_secs(it.max(1).into()));
        Ok(KeepAlive { bytes: Bytes::copy_from_slice(bytes), after })
    }

    const fn usual(bytes: &'static [u8]) -> KeepAlive {
        KeepAlive { bytes: Bytes::from_static(bytes), after: KeepAlive::USUAL }
    }
}

/// The values in a header, or the parameters of one value. A quoted string may hold the separator.
fn split(text: &str, separator: char) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    let parts = text.split(move |it| {
        is_quoted ^= it == '"';
        it == separator && !is_quoted
    });
    parts.map(str::trim)
}

/// The first part of `value; name=text; …`, and its parameters.
fn with_parameters(value: &str) -> (&str, impl Iterator<Item = (&str, &str)>) {
    let mut parts = split(value, ';');
    let first = parts.next().unwrap_or_default();
    let pairs = parts.map(|part| part.split_once('=').unwrap_or((part, "")));
    (first, pairs.map(|(name, text)| (name.trim(), text.trim().trim_matches('"'))))
}

/// The value of `Content-Encoding`, unless the body is as it is.
fn encoding(headers: &Headers) -> Option<&[u8]> {
    let encodings = headers.get_all("content-encoding").map(<[u8]>::trim_ascii);
    encodings.filter(|it| !it.is_empty() && !it.eq_ignore_ascii_case(b"identity")).last()
}
