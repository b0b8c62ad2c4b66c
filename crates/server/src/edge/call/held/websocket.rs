//! A WebSocket: its client's messages become calls, one call at a time, and it is not read meanwhile.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{CONNECTION, SEC_WEBSOCKET_ACCEPT, UPGRADE};
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use tokio::time::{Instant, Sleep, sleep_until};
use torpor_fair::Permit;
use torpor_grip::frames::{Decoder, Received};
use torpor_grip::{Conversation, DISCONNECT, Events, Orders};
use torpor_model::call::{Call, Kind, Request, Response};
use torpor_model::channel::Closure;
use torpor_model::channel::socket_call::SocketCall;
use torpor_model::{Outcome, ServiceId};

use super::wire::{Transport, Wire};
use super::{HELD_BYTES, Held, Holding, Wish, handshake, remove_headers, subscribe};
use crate::edge::call::addressing::request;
use crate::edge::call::cookies::Author;
use crate::edge::connection::CLIENT_TIMEOUT;
use crate::edge::{Answer, ConnectionSlot, turns};
use crate::sockets::Socket;

pub(in crate::edge) struct WebSocket {
    socket: Socket,
    guest: Guest,
    place: Option<Permit>,
}

struct Guest {
    holding: Arc<Holding>,
    service: ServiceId,
    conversation: Conversation,
}

/// What is read of a client.
struct Reading {
    decoder: Decoder,
    /// For a large message, until its call has ended.
    permit: Permit,
    /// When an unfinished message is overdue, or else when the guest wants a call.
    timer: Option<Pin<Box<Sleep>>>,
}

impl WebSocket {
    /// Without a socket, `answer` is whole.
    pub(super) async fn accept(
        holding: &Arc<Holding>,
        wish: &Wish,
        answer: &mut Answer,
        (head, slot): (&Parts, &ConnectionSlot),
    ) -> Option<Held> {
        let (key, handshake) = (handshake(head)?.ok()?, request(head, 0, &slot.client).ok()?);
        remove_headers(answer.headers_mut(), Conversation::is_own);
        *answer.body_mut() = Bytes::new();
        if !Conversation::is_accepted_by(&wish.response) {
            *answer.status_mut() = StatusCode::FORBIDDEN;
            return None;
        }
        *answer.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
        let own = [(UPGRADE, "websocket"), (CONNECTION, "Upgrade"), (SEC_WEBSOCKET_ACCEPT, &key)];
        for (name, value) in own {
            answer.headers_mut().insert(name, HeaderValue::from_str(value).expect("it is ASCII"));
        }
        let call = SocketCall::Events(wish.id, wish.generation);
        let conversation = Conversation::new(handshake, call, &wish.response.headers);
        let (socket, place) = holding.open(wish, conversation.held_bytes(), (head, slot));
        let (holding, service) = (holding.clone(), wish.service.clone());
        let mut guest = Guest { holding, service, conversation };
        guest.obey(&wish.response, &wish.author, &socket).await;
        Some(Held::WebSocket(WebSocket { socket, guest, place }))
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.guest.conversation.held_bytes()
    }

    pub(super) fn spawn(
        self,
        head: Bytes,
        transport: Box<dyn Transport>,
        keeps: impl Send + 'static,
    ) {
        let WebSocket { socket, mut guest, place } = self;
        let runtime = socket.runtime().clone();
        let _context = runtime.enter();
        let keep_alive = Some(guest.conversation.keep_alive.clone());
        let mut wire = Wire::new(head, transport, socket, keep_alive);
        let permit = guest.holding.caller.room.bodies.open(Some(guest.service.tenant.clone()));
        let mut reading = Reading { decoder: Decoder::default(), permit, timer: None };
        // What is boxed takes no room while the connection is idle.
        runtime.spawn(async move {
            let _kept = (keeps, place);
            let last = loop {
                reading.rest(&guest.conversation);
                match poll_fn(|context| reading.poll(&mut wire, context)).await {
                    Some(received) if received.end.is_none() => {
                        Box::pin(guest.take_in_turn(received, &mut wire)).await
                    }
                    last => break last.map(Box::new),
                }
            };
            let (holding, tenant) = (guest.holding.clone(), guest.service.tenant.clone());
            let part = async move { Box::pin(guest.part(last, wire)).await };
            Box::pin(holding.storms.end(&tenant, part)).await;
        });
    }
}

impl Reading {
    /// For when no call is under way.
    fn rest(&mut self, conversation: &Conversation) {
        self.reserve(0);
        let wait = match self.decoder.held_bytes() {
            0 => conversation.poll_after,
            _ => Some(CLIENT_TIMEOUT),
        };
        self.timer = wait.map(|it| Box::pin(sleep_until(Instant::now() + it)));
    }

    fn reserve(&mut self, more_bytes: usize) -> bool {
        let wanted = (self.decoder.held_bytes() + more_bytes).saturating_sub(HELD_BYTES / 4);
        match self.permit.units() {
            units if units < wanted => return self.permit.try_grow(wanted - units),
            units if units > wanted => self.permit.shrink(units - wanted),
            _ => {}
        }
        true
    }

    /// What the guest is to hear next, which is nothing if it only wants a call. None once the connection has ended.
    fn poll(&mut self, wire: &mut Wire, context: &mut Context) -> Poll<Option<Received>> {
        while wire.pump(context) {
            let was_idle = self.decoder.held_bytes() == 0;
            if self.timer.as_mut().is_some_and(|it| it.as_mut().poll(context).is_ready()) {
                let end = (!was_idle).then_some(Err(Closure::SLOW));
                return Poll::Ready(Some(Received { end, ..Received::default() }));
            }
            // A client that does not read gets no further answers to pile up.
            if wire.socket.mailbox.has_own() {
                return Poll::Pending;
            }
            let mut received = Received::default();
            ready!(wire.poll_read(context, |bytes| self.decoder.decode(bytes, &mut received)));
            wire.socket.mailbox.put(std::mem::take(&mut received.pongs).into());
            if !self.reserve(received.messages.len()) {
                wire.socket.mailbox.close(Closure::OVERLOADED);
            } else if !received.messages.is_empty() || received.end.is_some() {
                return Poll::Ready(Some(received));
            } else if was_idle && self.decoder.held_bytes() > 0 {
                self.timer = Some(Box::pin(sleep_until(Instant::now() + CLIENT_TIMEOUT)));
            } else if !was_idle && self.decoder.held_bytes() == 0 {
                self.timer = None;
            }
        }
        Poll::Ready(None)
    }
}

impl Guest {
    fn call(&self, request: Request) -> Call {
        Call::new(Kind::Socket(self.conversation.call), self.service.clone(), request)
    }

    /// Thousands of clients may answer one publish.
    async fn take_in_turn(&mut self, received: Received, wire: &mut Wire) {
        turns::note(Some(&self.service.tenant));
        wire.beside(turns::wait(self.service.tenant.clone())).await;
        self.take(received, wire).await;
    }

    /// Returns whether that had the connection's last event.
    async fn take(
        &mut self,
        Received { mut messages, end, .. }: Received,
        wire: &mut Wire,
    ) -> bool {
        let has_close = matches!(end, Some(Ok(_)));
        end.iter().flatten().for_each(|closure| messages.push_close(closure));
        if !(self.conversation.is_detached || (messages.is_empty() && end.is_some())) {
            let request = self.conversation.request(messages.into_body());
            match wire.beside(self.holding.caller.call(self.call(request))).await {
                (Outcome::Success(response), author) => {
                    self.obey(&response, &author, &wire.socket).await
                }
                (Outcome::Problem(problem), _) => {
                    wire.socket.mailbox.close(Closure::after(&problem))
                }
            }
            wire.set_keep_alive(&self.conversation.keep_alive);
        }
        if let Some(Ok(closure) | Err(closure)) = end {
            wire.socket.mailbox.close(closure);
        }
        has_close
    }

    async fn obey(&mut self, response: &Response, author: &Author, socket: &Socket) {
        match self.conversation.hear(response) {
            Ok(Orders { subscriptions, frames, close }) => {
                self.holding.put(socket, &self.service, frames);
                close.into_iter().for_each(|closure| socket.mailbox.close(closure));
                subscribe(socket, subscriptions).await;
            }
            Err(why) => {
                author.remark(format!("closed a WebSocket: {why}"), &self.holding.caller.inputs);
                socket.mailbox.close(Closure::FAILED);
            }
        }
    }

    /// Tells the guest what came `last`, and how the connection has ended, unless it knows, or no call could reach it.
    async fn part(mut self, last: Option<Box<Received>>, mut wire: Wire) {
        let has_heard_close = match last {
            Some(received) => self.take(*received, &mut wire).await,
            None => false,
        };
        let last = match wire.socket.mailbox.closure() {
            _ if has_heard_close || self.conversation.is_detached => None,
            None => Some(DISCONNECT),
            Some(it) if [Closure::DELETED, Closure::SUSPENDED, Closure::MOVED].contains(&it) => {
                None
            }
            Some(closure) => {
                let mut events = Events::default();
                events.push_close(&closure);
                Some(events.into_body())
            }
        };
        let tell = async {
            let request = self.conversation.request(last?);
            Some(self.holding.caller.call(self.call(request)).await)
        };
        tokio::join!(wire.finish(), tell);
    }
}
