//! Channels: publishes reach the sockets that have subscribed, on whichever nodes hold those.
//!
//! ```text
//! publisher ──publish──► relay, at the shard's leader ──one copy for each node──► subscribers, at each entry
//! ```
//!
//! **The promise.** If a publish succeeds, each socket that was subscribed gets it once, or is closed before it gets
//! a later one.
//!
//! An entry has one *session* with each shard for which it holds sockets. The relay numbers what it sends in a session,
//! and nothing is sent twice: after any gap, the entry joins anew with its [`Cursor`], and is told which channels have had
//! publishes since. It closes their sockets, and no others.
//!
//! A relay lasts one term and stores nothing but the shard's *epoch*. It raises that before a publish succeeds which
//! a node without a session may have missed, and tells only its sessions. So the next relay can trust a cursor exactly
//! if that has the epoch which it found.

mod message;
mod publisher;
mod relay;
mod session;
mod subscribers;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::channel::{Channel, Closure, Item};
use torpor_model::tenant::Ownership;
use torpor_model::{Digest, Generation, Name, ServiceId};
use torpor_state::Token;

pub use self::message::ChannelMessage;
pub(crate) use self::message::{Cursor, FromEntry, FromRelay};
pub(crate) use self::publisher::{Asker, Attempt, Pending, Publisher, leaderless};
pub(crate) use self::relay::Relay;
pub(crate) use self::subscribers::Subscribers;

/// An entry renews each of its sessions this often.
pub const RENEW_AFTER: Duration = Duration::from_secs(10);
/// A relay waits so long for a node to confirm a publish, and then goes on without it.
const CONFIRM_WITHIN: Duration = Duration::from_secs(1);
/// However often it is fenced, no relay sends a publish later than this. An election fits in it.
const PUBLISH_WITHIN: Duration = Duration::from_secs(4);
/// From its sending. A delivery that comes later counts as missed, so that an entry need not remember publishes for long.
const DELIVER_WITHIN: Duration = Duration::from_secs(3);

/// The driver's name for a WebSocket or a held stream, never used twice in an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DeliveryId(pub(crate) u64);

#[derive(Debug)]
pub enum ChannelEvent {
    /// `generation` has accepted it.
    Opened {
        socket: SocketId,
        service: ServiceId,
        generation: Generation,
    },
    /// Each change says whether the socket is to have that channel. Gets `Subscribed` or `Close`, which may take for ever.
    Subscribe {
        socket: SocketId,
        changes: Vec<(Channel, bool)>,
    },
    Closed(SocketId),
    /// Its sockets have been given it. Only the pace of publishers rests on this.
    Delivered(DeliveryId),
    /// All sockets are to close, spread over this time, and so are later ones.
    Drain {
        within: Duration,
    },
}

/// A driver carries these out in order for each socket, except that a `Close` may overtake deliveries.
#[derive(Debug)]
pub enum ChannelEffect {
    /// The promise now covers all of the socket's channels.
    Subscribed(SocketId),
    /// A socket that cannot be given its items must be closed.
    Deliver(Delivery),
    /// The core has forgotten the socket.
    Close(SocketId, Closure),
}

#[derive(Debug)]
pub struct Delivery {
    pub id: DeliveryId,
    pub tenant: Name,
    /// Each with its sockets, in ascending order.
    pub items: Vec<(Item, Arc<Vec<SocketId>>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publish {
    /// The same in each attempt.
    pub(crate) token: Token,
    pub(crate) service: ServiceId,
    /// With the ownership, it says who pays for the deliveries.
    pub(crate) generation: Generation,
    pub(crate) ownership: Ownership,
    /// It is for no socket that was opened up to this generation.
    pub(crate) floor: Generation,
    pub(crate) items: Vec<Item>,
}

impl Publish {
    fn bytes(&self) -> usize {
        size_of::<Publish>() + self.items.iter().map(Item::memory_bytes).sum::<usize>()
    }

    fn topics(&self) -> impl Iterator<Item = Topic> {
        self.items.iter().map(|item| Topic::of(&self.service, &item.channel))
    }
}

/// A hash of a service and one of its channels. A relay knows no more of subscriptions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Topic(u64);

impl Topic {
    fn of(ServiceId { tenant, service }: &ServiceId, channel: &Channel) -> Topic {
        let parts = [tenant.as_str(), "/", service.as_str(), "/", channel.as_str()];
        Topic(Digest::of_parts(&parts.map(str::as_bytes)).prefix())
    }
}
