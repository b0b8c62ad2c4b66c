//! Connections that outlast their calls: WebSockets, and responses that a guest has asked its node to hold.
//!
//! Each begins as an ordinary call. Over HTTP/1 the connection then leaves hyper and its buffers behind, for a small
//! task of its own. Over HTTP/2, which has no WebSockets here, a held response keeps its stream's task.
//! Either only drives a [connection](torpor_grip::connection).

mod calls;
mod debts;
mod domains;
mod outlet;
mod storms;
mod stream;
mod websocket;
mod wire;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONNECTION, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use http::request::Parts;
use http::{HeaderMap, Method, Version};
use torpor_core::channels::ChannelEvent;
use torpor_core::upgrade::DRAIN_MAX;
use torpor_fair::Permit;
use torpor_grip::connection::Kind;
use torpor_grip::{Conversation, frames, hold};
use torpor_model::call::{Call, Reply, Response};
use torpor_model::channel::socket_call::{SocketCall, may_hold};
use torpor_model::channel::{Channel, Closure};
use torpor_model::domain::Host;
use torpor_model::{Code, Generation, Instant, Outcome, Problem, ServiceId};

pub(crate) use self::calls::Caller;
pub(crate) use self::debts::Debts;
use self::domains::Domains;
pub(in crate::edge) use self::outlet::Transport;
use self::storms::Storms;
pub(in crate::edge) use self::stream::HeldStream;
use self::websocket::WebSocket;
use super::cookies::Author;
use super::underway::Opened;
use crate::budget::no_room_for;
use crate::edge::activity::request_weight;
use crate::edge::catching_up::Place;
use crate::edge::{Answer, ConnectionSlot, ConnectionTable, headers};
use crate::sockets::{HeldSockets, Socket};

/// A task, a socket's entries here and in the core, and a usual handshake.
pub(in crate::edge) const HELD_BYTES: usize = 4 << 10;
/// An election fits in it.
const SUBSCRIBE_WITHIN: Duration = Duration::from_secs(5);
/// A stop spreads its closes over this.
const STOP_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct Holding {
    sockets: HeldSockets,
    caller: Caller,
    domains: Domains,
    storms: Storms,
    debts: Arc<Debts>,
}

/// A reply that asks for more than its own sending.
pub(super) struct Wish {
    kind: Kind,
    response: Response,
    service: ServiceId,
    generation: Generation,
    /// Of its call.
    id: u64,
    author: Author,
}

/// Among an answer's extensions, it stands for the answer's body.
#[derive(Clone)]
pub(in crate::edge) struct Handover(Arc<Mutex<Option<Held>>>);

#[allow(clippy::large_enum_variant, reason = "it only passes through")]
pub(in crate::edge) enum Held {
    WebSocket(WebSocket),
    Stream(HeldStream),
}

/// The value of `Sec-WebSocket-Accept`, or an error for a malformed handshake. None for any other request.
fn handshake(head: &Parts) -> Option<Result<String, ()>> {
    let has = |name, token: &str| {
        let lines = head.headers.get_all(name).iter().filter_map(|it| it.to_str().ok());
        lines.flat_map(|it| it.split(',')).any(|it| it.trim().eq_ignore_ascii_case(token))
    };
    let is_upgrade = (head.version, &head.method) == (Version::HTTP_11, &Method::GET)
        && has(UPGRADE, "websocket")
        && has(CONNECTION, "upgrade")
        && !head.headers.contains_key(headers::IDEMPOTENCY_KEY);
    is_upgrade.then(|| {
        let key = head.headers.get(SEC_WEBSOCKET_KEY).filter(|_| has(SEC_WEBSOCKET_VERSION, "13"));
        key.and_then(|it| frames::accept_key(it.as_bytes())).ok_or(())
    })
}

/// Tells the holder of a call that is a handshake. From then on a hang-up does not end it, as its guest may accept.
pub(super) fn mark(call: &mut Call, head: &Parts, slot: &ConnectionSlot) -> Result<(), Problem> {
    let Some(key) = handshake(head) else { return Ok(()) };
    if !slot.may_hold(&call.service.tenant, HELD_BYTES + request_weight(head)) {
        return Err(no_room_for("connections"));
    }
    if slot.table.closing.has_begun() && !slot.table.passing.has_begun() {
        return Err(Code::RouteUnavailable.because("this node is leaving"));
    }
    slot.activity.lock().has_handshake = key.is_ok();
    let id = u64::from_be_bytes(call.ids.own.0);
    let handshake = key.map_or(SocketCall::Malformed, |_| SocketCall::Handshake(id));
    call.kind = torpor_model::call::Kind::Socket(handshake);
    Ok(())
}

impl Wish {
    pub fn of(head: &Parts, opened: &Opened, reply: &Reply) -> Option<Box<Wish>> {
        let Outcome::Success(response) = &reply.outcome else { return None };
        if !may_hold(response) {
            return None;
        }
        let kind = match handshake(head) {
            Some(Ok(_)) if Conversation::is_answered_by(response) => Kind::WebSocket,
            _ => response.headers.get(hold::HOLD).map(|_| Kind::Stream)?,
        };
        Some(Box::new(Wish {
            kind,
            response: response.clone(),
            service: opened.0.clone()?,
            generation: reply.generation?,
            id: u64::from_be_bytes(opened.1.ids.own.0),
            author: Author::of(opened, reply)?,
        }))
    }
}

impl Holding {
    pub fn new(sockets: HeldSockets, caller: Caller, debts: Arc<Debts>) -> Arc<Holding> {
        let storms = Storms::new(sockets.threads());
        Arc::new(Holding {
            domains: Domains::new(caller.names.clone()),
            storms,
            sockets,
            caller,
            debts,
        })
    }

    /// A handshake waits here for its turn. Keep the result until its call is answered.
    pub(super) async fn await_turn(
        &self,
        (call, head): (&Call, &Parts),
        arrived: Instant,
    ) -> Result<Option<Place>, Problem> {
        if handshake(head).is_none() {
            return Ok(None);
        }
        let time_left = torpor_core::refuse_by(call, arrived) - torpor_cell::now();
        Box::pin(self.storms.handshake(&call.service.tenant, time_left)).await.map(Some)
    }

    /// Has the core close all sockets once the listener closes.
    pub async fn drain_with(self: Arc<Self>, table: Arc<ConnectionTable>) {
        table.closing.begun().await;
        let within = if table.passing.has_begun() { DRAIN_MAX / 2 } else { STOP_WITHIN };
        self.sockets.tell(ChannelEvent::Drain { within });
    }

    /// Takes the answer that the reply would have been, and returns the one that its client gets.
    pub(super) async fn grant(
        self: &Arc<Self>,
        wish: Box<Wish>,
        mut answer: Answer,
        (head, slot): (&Parts, &ConnectionSlot),
    ) -> Answer {
        let held = match wish.kind {
            Kind::WebSocket => WebSocket::accept(self, &wish, &mut answer, (head, slot)).await,
            Kind::Stream => HeldStream::accept(self, &wish, &mut answer, (head, slot)).await,
        };
        held.map(|it| answer.extensions_mut().insert(Handover(Arc::new(Mutex::new(Some(it))))));
        answer
    }

    /// Its guest has run, so without a place it is closed, and not refused.
    fn open(
        &self,
        wish: &Wish,
        more_bytes: usize,
        (head, slot): (&Parts, &ConnectionSlot),
    ) -> (Socket, Option<Permit>) {
        let socket = self.sockets.open(wish.service.clone(), wish.generation, wish.kind);
        let place = slot.place_for_held(&wish.service.tenant, HELD_BYTES + more_bytes);
        if place.is_none() {
            socket.mailbox.close(Closure::OVERLOADED);
        }
        let authority = headers::authority(head).unwrap_or_default();
        if let Some(host) = Host::custom(authority, &self.caller.domain) {
            self.domains.watch(host, wish.service.clone(), &socket.mailbox);
        }
        (socket, place)
    }

    /// What a guest has answered counts toward its tenant's memory until it is written.
    fn put(&self, socket: &Socket, service: &ServiceId, bytes: Vec<u8>) {
        if bytes.len() <= HELD_BYTES {
            return socket.mailbox.with(|outbox| outbox.put(bytes.into()));
        }
        match self.caller.room.bodies.try_acquire(Some(service.tenant.clone()), bytes.capacity()) {
            Some(permit) => socket.mailbox.with(|it| it.put(crate::budget::tie(bytes, permit))),
            None => socket.mailbox.close(Closure::OVERLOADED),
        }
    }
}

/// Nothing is written meanwhile. So a client that has its guest's answer is covered by the promise, or is closed.
async fn subscribe(socket: &Socket, changes: Vec<(Channel, bool)>) {
    if !changes.is_empty()
        && tokio::time::timeout(SUBSCRIBE_WITHIN, socket.subscribe(changes)).await.is_err()
    {
        socket.mailbox.close(Closure::MISSED);
    }
}

fn remove_headers(headers: &mut HeaderMap, is_own: impl Fn(&str) -> bool) {
    let own = Vec::from_iter(headers.keys().filter(|it| is_own(it.as_str())).cloned());
    own.iter().for_each(|name| _ = headers.remove(name));
}

impl Handover {
    pub fn take(self) -> Held {
        self.0.lock().expect("a panic ends the process").take().expect("it is taken once")
    }
}

impl Held {
    pub fn bytes(&self) -> usize {
        match self {
            Held::WebSocket(it) => HELD_BYTES + it.held_bytes(),
            Held::Stream(_) => HELD_BYTES,
        }
    }

    /// Goes on over HTTP/1, with a `head` that is yet to be written. `keeps` has the connection's place.
    pub fn spawn(self, head: &Answer, transport: Box<dyn Transport>, keeps: impl Send + 'static) {
        let head = encode_head(head);
        match self {
            Held::WebSocket(it) => it.spawn(head, transport, keeps),
            Held::Stream(it) => it.spawn(head, transport, keeps),
        }
    }

    /// For one that has no connection any more.
    pub fn abandon(self, keeps: impl Send + 'static) {
        match self {
            Held::WebSocket(it) => it.abandon(keeps),
            Held::Stream(_) => {}
        }
    }
}

fn encode_head(answer: &Answer) -> Bytes {
    let date = httpdate::fmt_http_date(std::time::SystemTime::now());
    let mut bytes = format!("HTTP/1.1 {}\r\n", answer.status()).into_bytes();
    let date = (!answer.headers().contains_key("date")).then_some(("date", date.as_bytes()));
    let fields = answer.headers().iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
    for (name, value) in fields.chain(date) {
        bytes.extend([name.as_bytes(), b": ", value, b"\r\n"].concat());
    }
    [&bytes[..], b"\r\n"].concat().into()
}
