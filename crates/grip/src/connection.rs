//! The life of a held connection, with no I/O and no clock. HTTP/1 and HTTP/2 only drive it.
//!
//! Each connection has an [`Outbox`], which has its [`State`]. A WebSocket also has an [`Inbox`], which says what its
//! guest hears next.
//!
//! - A client is slow by one rule in all states: 1 MiB of deliveries waits, or no byte has moved for a minute.
//! - A close cuts nothing that came before it, unless the client is slow.
//! - A client is read during a call too, so that its pings are answered.
//! - The guest hears of the end in a call of its own, which is owed until it may have run.

mod inbox;
mod outbox;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::inbox::{Inbox, Next};
pub use self::outbox::{Kind, Outbox, State};

/// For a client that takes no byte, or leaves a message unfinished.
pub const PATIENCE: Duration = Duration::from_secs(60);
