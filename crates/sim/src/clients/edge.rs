//! A node's edge, between a client's call and the core. It stops when its node does.
//!
//! A large request leaves ahead of its body, and is sent again whole if its service declines that. A response
//! that is announced waits for room and is then collected, and one that streams is passed on piece by piece.

use std::collections::BTreeMap;
use std::task::{Poll, ready};
use std::time::Duration;

use torpor_core::event::{Event, FencedReply, Port, RequestId};
use torpor_model::call::{Call, Reply, Request};
use torpor_model::stream::{Duplex, Frame, Piece, Streams};
use torpor_model::{Instant, MachineTime, Problem};
use torpor_state::map::NodeId;

use crate::dice::{ms, secs, us};
use crate::process::Input;
use crate::rare::Rare;
use crate::streams::{self, content};
use crate::world::World;

#[derive(Default)]
pub struct Edge {
    /// By the number of their call.
    exchanges: BTreeMap<RequestId, Exchange>,
    /// The number of each call that has left ahead of its body, by the ID that it had for that.
    ahead: BTreeMap<RequestId, RequestId>,
}

struct Exchange {
    entry: NodeId,
    arrived: MachineTime,
    /// What the core knows it by, if the core has it.
    id: Option<RequestId>,
    /// While it is ahead of its body.
    whole: Option<Box<Call>>,
    duplex: Duplex,
    stage: Stage,
}

enum Stage {
    AwaitingHead,
    AwaitingRoom(Reply),
    Collecting(Reply, Vec<u8>),
    Streaming(Reply),
}

impl Edge {
    pub fn call_of(&self, id: RequestId) -> RequestId {
        self.ahead.get(&id).copied().unwrap_or(id)
    }

    pub fn oldest_body(&self, entry: NodeId) -> Option<MachineTime> {
        let reading = self.exchanges.values().filter(|it| it.entry == entry && it.id.is_none());
        reading.map(|it| it.arrived.0).min().map(MachineTime)
    }

    /// Returns the ID under which the core still has the call.
    pub(super) fn close(&mut self, call: RequestId) -> Option<RequestId> {
        self.exchanges.remove(&call)?.id
    }
}

impl World {
    pub(super) fn pass_to_core(&mut self, entry: NodeId, number: RequestId, mut call: Call) {
        let (mut id, mut whole, mut duplex) = (number, None, Duplex::default());
        if call.request.streams == Streams::Both {
            id = RequestId(self.next_id());
            self.clients.edge.ahead.insert(id, number);
            let request = Request { streams: Streams::Declined, ..call.request.clone() };
            whole = Some(Box::new(Call { request, ..call.clone() }));
            let body = std::mem::take(&mut call.request.body);
            self.streaming.requests.insert(number.0, body.clone());
            duplex.writer.push(body);
            duplex.writer.end(Ok(Default::default()));
        }
        let (arrived, stage) = (MachineTime(self.clock(entry)), Stage::AwaitingHead);
        let exchange = Exchange { entry, arrived, id: Some(id), whole, duplex, stage };
        self.clients.edge.exchanges.insert(number, exchange);
        self.tell(entry, Event::Call { id, call, arrived });
    }

    pub(super) fn take_first_reply(&mut self, entry: NodeId, call: RequestId, fenced: FencedReply) {
        let (now, confirmed) = (MachineTime(self.clock(entry)), fenced.is_confirmed);
        let whole = self.clients.edge.exchanges.get_mut(&call).and_then(|it| it.whole.take());
        match (fenced.stream_fence(), whole) {
            (Some(fence), _) => {
                self.take_head(call, fenced.release(MachineTime(Instant(0))), fence)
            }
            (None, Some(whole)) if fenced.wants_whole() => self.send_again(entry, call, *whole),
            (None, _) => self.take_reply(call, fenced.release(now), confirmed.then_some(entry)),
        }
    }

    fn exchange(&mut self, call: RequestId) -> &mut Exchange {
        self.clients.edge.exchanges.get_mut(&call).expect("its call is open")
    }

    /// Once the body has come. Its client leaves the node time to answer.
    fn send_again(&mut self, entry: NodeId, id: RequestId, call: Call) {
        self.reach(Rare::RequestDeclined);
        self.exchange(id).id = None;
        let upload = self.draw_wait(ms(500)).min(self.time_left(id) / 2);
        self.when_awake_after(entry, upload, move |world| {
            let Some(exchange) = world.clients.edge.exchanges.get_mut(&id) else { return };
            exchange.id = Some(id);
            let arrived = exchange.arrived;
            world.tell(entry, Event::Call { id, call, arrived });
        });
    }

    fn draw_wait(&mut self, longest: Duration) -> Duration {
        match self.dice.percent(self.setup.workload.slow_percent) {
            true => self.dice.scale(us(100), longest),
            false => Duration::ZERO,
        }
    }

    fn take_head(&mut self, call: RequestId, head: Reply, fence: Instant) {
        let Exchange { entry, id, duplex, stage, .. } = self.exchange(call);
        let (entry, port) = (*entry, Port::Client(id.expect("the core has it")));
        let Some(length) = head.announced_bytes() else {
            streams::begin(&mut duplex.reader, head.clone(), fence).expect("it is a head");
            *stage = Stage::Streaming(head);
            self.reach(Rare::ResponseStreamed);
            self.observe_forwarding(call);
            return self.advance_exchange(call, |_| {});
        };
        *stage = Stage::AwaitingRoom(head.clone());
        self.reach(Rare::ResponseAnnounced);
        self.give(entry, Input::Frame(port, Frame::Credit(0)));
        let wait = self.draw_wait(secs(4));
        self.when_awake_after(entry, wait, move |world| {
            world.advance_exchange(call, |it| {
                it.stage = Stage::Collecting(head, it.duplex.reader.begin_collecting(length));
            });
        });
    }

    pub fn pass_to_edge(&mut self, id: RequestId, frame: Frame) {
        let call = self.clients.edge.call_of(id);
        if self.clients.edge.exchanges.get(&call).is_some_and(|it| it.id == Some(id)) {
            // Each frame of a stream gives it the service's timeout anew.
            if let Frame::Credit(_) = frame {
                self.observe_forwarding(call);
            }
            self.advance_exchange(call, |it| it.duplex.receive(frame));
        }
    }

    fn advance_exchange(&mut self, call: RequestId, change: impl FnOnce(&mut Exchange)) {
        let Some(mut exchange) = self.clients.edge.exchanges.remove(&call) else { return };
        change(&mut exchange);
        let (entry, id) = (exchange.entry, exchange.id.expect("the core has it"));
        let read = self.read_response(call, &mut exchange);
        while let Some(frame) = exchange.duplex.transmit() {
            self.give(entry, Input::Frame(Port::Client(id), frame));
        }
        use Stage::{AwaitingRoom, Collecting, Streaming};
        match (read, exchange.stage) {
            (Poll::Ready(end), AwaitingRoom(head) | Collecting(head, _) | Streaming(head)) => {
                // The failure may be the reader's own, of which the core knows nothing.
                if end.is_err() {
                    self.tell(entry, Event::HungUp { id });
                }
                self.take_reply(call, head.completed(end.map(|()| Default::default())), None);
            }
            (_, stage) => {
                _ = self.clients.edge.exchanges.insert(call, Exchange { stage, ..exchange })
            }
        }
    }

    fn read_response(&mut self, call: RequestId, it: &mut Exchange) -> Poll<Result<(), Problem>> {
        let (now, reader) = (self.clock(it.entry), &mut it.duplex.reader);
        match &mut it.stage {
            Stage::AwaitingRoom(_) if let Some(outcome) = reader.outcome() => {
                Poll::Ready(Err(outcome.expect_err("nothing succeeds unread").clone()))
            }
            Stage::AwaitingHead | Stage::AwaitingRoom(_) => Poll::Pending,
            Stage::Collecting(head, body) => {
                ready!(reader.collect(body, now))?;
                if *body != content(0, head.announced_bytes().unwrap_or(0) as u64) {
                    self.fail("BodyChanged", format_args!("call {} got other bytes", call.0));
                }
                Poll::Ready(Ok(()))
            }
            Stage::Streaming(_) => loop {
                let piece = ready!(reader.read(now, |_| true))?;
                self.observe_piece(call.0, it.entry, &piece);
                if let Piece::End(_) = piece {
                    return Poll::Ready(Ok(()));
                }
            },
        }
    }
}
