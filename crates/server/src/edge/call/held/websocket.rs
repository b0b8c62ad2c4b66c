//! Drives a WebSocket: gives its [`Inbox`] the client's bytes, and makes the calls that it asks for.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use http::header::{CONNECTION, SEC_WEBSOCKET_ACCEPT, UPGRADE};
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use tokio::time::{Sleep, sleep_until};
use torpor_fair::Permit;
use torpor_grip::connection::{Inbox, Next};
use torpor_grip::{Conversation, Orders};
use torpor_model::call::{Call, Kind, Reply, Response};
use torpor_model::channel::Closure;
use torpor_model::channel::socket_call::SocketCall;
use torpor_model::{Outcome, ServiceId};

use super::calls::is_refusal;
use super::debts::Debt;
use super::outlet::{Http1, Transport};
use super::wire::Wire;
use super::{HELD_BYTES, Held, Holding, Wish, handshake, remove_headers, subscribe};
use crate::edge::call::addressing::request;
use crate::edge::call::cookies::Author;
use crate::edge::{Answer, ConnectionSlot, ConnectionTable, turns};
use crate::sockets::Socket;

pub(in crate::edge) struct WebSocket {
    socket: Socket,
    guest: Guest,
    place: Option<Permit>,
    table: Arc<ConnectionTable>,
}

struct Guest {
    holding: Arc<Holding>,
    service: ServiceId,
    conversation: Conversation,
    debt: Debt,
}

struct Client {
    wire: Wire<Http1>,
    inbox: Inbox,
    /// For what the inbox holds.
    permit: Permit,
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
        let mut guest = Guest { debt: holding.debts.incur(), holding, service, conversation };
        guest.obey(&wish.response, &wish.author, &socket).await;
        Some(Held::WebSocket(WebSocket { socket, guest, place, table: slot.table.clone() }))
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
        let WebSocket { socket, mut guest, place, table } = self;
        let runtime = socket.runtime().clone();
        let _context = runtime.enter();
        socket.mailbox.with(|outbox| outbox.put_first(head));
        let wire = Wire::new(Http1(transport), socket, None);
        let permit = guest.holding.caller.room.bodies.open(Some(guest.service.tenant.clone()));
        let mut client = Client { wire, inbox: Inbox::default(), permit, timer: None };
        client.call_ended(false, &guest.conversation);
        // What is boxed takes no room while the connection is idle.
        runtime.spawn(async move {
            let _kept = (keeps, place);
            loop {
                match poll_fn(|context| client.poll(context)).await {
                    Next::Messages(events) => Box::pin(guest.tell(events, &mut client)).await,
                    Next::Close(event) => Box::pin(guest.tell_close(event, &mut client)).await,
                    Next::End => break,
                }
            }
            let last = client.wire.socket.mailbox.with(|outbox| client.inbox.last_event(outbox));
            Box::pin(guest.part(last, client.finish(&table))).await;
        });
    }

    /// Its client has left before it got the handshake's answer.
    pub(super) fn abandon(self, keeps: impl Send + 'static) {
        let WebSocket { socket, guest, place, .. } = self;
        let last = socket.mailbox.with(|outbox| Inbox::default().last_event(outbox));
        socket.runtime().spawn(async move {
            let _kept = (keeps, place);
            guest.part(last, async {}).await
        });
    }
}

impl Client {
    /// Writes and reads what it can. It is never ready during a call.
    fn poll(&mut self, context: &mut Context) -> Poll<Next> {
        let Client { wire, inbox, permit, timer } = self;
        loop {
            let (next, wants_bytes) = wire.pump(context, |outbox| {
                (inbox.poll(outbox, Instant::now()), inbox.wants_bytes(outbox))
            });
            if let Some(next) = next {
                return Poll::Ready(next);
            }
            if wants_bytes
                && let Poll::Ready(pongs) =
                    wire.writer.outlet.poll_read(context, |bytes| inbox.receive(bytes))
            {
                wire.socket.mailbox.with(|outbox| match reserve(permit, inbox) {
                    true => outbox.put(pongs),
                    false => outbox.close(Closure::OVERLOADED),
                });
                continue;
            }
            let due = inbox.due().map(Into::into);
            if timer.as_ref().map(|it| it.deadline()) != due {
                *timer = due.map(|it| Box::pin(sleep_until(it)));
            }
            if timer.as_mut().is_none_or(|it| it.as_mut().poll(context).is_pending()) {
                return Poll::Pending;
            }
        }
    }

    /// Goes on while a call lasts.
    async fn beside<T>(&mut self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        poll_fn(|context| {
            assert!(self.poll(context).is_pending(), "a socket has one call at a time");
            call.as_mut().poll(context)
        })
        .await
    }

    async fn finish(self, table: &ConnectionTable) {
        let mut reading = Some((self.inbox, self.permit));
        let owes_close = |bytes: &mut [u8]| {
            reading.take_if(|(inbox, permit)| !(inbox.discard(bytes) && reserve(permit, inbox)));
            reading.is_some()
        };
        self.wire.finish(table, owes_close).await
    }

    fn call_ended(&mut self, was_refused: bool, conversation: &Conversation) {
        self.wire.socket.mailbox.with(|outbox| {
            self.inbox.call_ended(was_refused, conversation.poll_after, outbox, Instant::now())
        });
        self.wire.set_keep_alive(&conversation.keep_alive);
        reserve(&mut self.permit, &self.inbox);
    }
}

/// Returns whether there is room for what the inbox holds.
fn reserve(permit: &mut Permit, inbox: &Inbox) -> bool {
    let wanted = inbox.held_bytes().saturating_sub(HELD_BYTES / 4);
    match permit.units() {
        units if units < wanted => return permit.try_grow(wanted - units),
        units if units > wanted => permit.shrink(units - wanted),
        _ => {}
    }
    true
}

impl Guest {
    /// None if it wants no further calls.
    fn call(&self, events: Bytes) -> Option<Call> {
        let Guest { conversation, service, .. } = self;
        let (kind, request) = (Kind::Socket(conversation.call), conversation.request(events));
        (!conversation.is_detached).then(|| Call::new(kind, service.clone(), request))
    }

    async fn tell(&mut self, events: Bytes, client: &mut Client) {
        if let Some(call) = self.call(events) {
            let answered = client.beside(async {
                self.wait_for_turn().await;
                self.holding.caller.call(call).await
            });
            match answered.await {
                (Reply { outcome: Outcome::Success(response), .. }, author) => {
                    self.obey(&response, &author, &client.wire.socket).await
                }
                (Reply { outcome: Outcome::Problem(problem), .. }, _) => {
                    client.wire.socket.mailbox.close(Closure::after(&problem))
                }
            }
        }
        client.call_ended(false, &self.conversation);
    }

    /// Tries once, as its client waits. A refused close stays owed.
    async fn tell_close(&mut self, event: Bytes, client: &mut Client) {
        let mut was_refused = false;
        if let Some(call) = self.call(event) {
            let Holding { storms, caller, .. } = &*self.holding;
            let (reply, author) =
                client.beside(storms.end(&self.service.tenant, caller.call_once(call))).await;
            was_refused = is_refusal(&reply);
            match reply.outcome {
                Outcome::Success(it) => self.obey(&it, &author, &client.wire.socket).await,
                Outcome::Problem(_) if was_refused => {}
                Outcome::Problem(it) => client.wire.socket.mailbox.close(Closure::after(&it)),
            }
        }
        client.call_ended(was_refused, &self.conversation);
    }

    /// Thousands of clients may answer one publish.
    async fn wait_for_turn(&self) {
        turns::note(Some(&self.service.tenant));
        turns::wait(self.service.tenant.clone()).await;
    }

    async fn obey(&mut self, response: &Response, author: &Author, socket: &Socket) {
        match self.hear(response).await {
            Ok(Orders { subscriptions, frames, close, .. }) => {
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

    /// The thread's other tasks run between two steps.
    async fn hear(&mut self, response: &Response) -> Result<Orders, String> {
        let mut orders = self.conversation.hear(response)?;
        while !orders.is_complete() {
            tokio::task::yield_now().await;
            self.wait_for_turn().await;
            self.conversation.hear_more(&mut orders)?;
        }
        Ok(orders)
    }

    /// Tells it the `last` event, while the connection is finished.
    async fn part(self, last: Option<Bytes>, finish: impl Future<Output = ()>) {
        let call = last.and_then(|event| self.call(event));
        let Guest { holding, service, debt, .. } = self;
        let pay = async {
            let Some(call) = call else { return drop(debt) };
            let once = || async { is_refusal(&holding.caller.call_once(call.clone()).await.0) };
            debt.pay(&service, &holding.storms, once).await
        };
        holding.storms.end(&service.tenant, async { tokio::join!(finish, pay) }).await;
    }
}
