//! A client of a stream, together with its entry's edge, which stops when that node does.

use std::task::Poll;
use std::time::Duration;

use torpor_core::event::{Event, FencedReply, Port, RequestId};
use torpor_model::call::{Call, CallIds, Kind, Reply};
use torpor_model::stream::{Duplex, Frame, Piece, Reader, Streams};
use torpor_model::{Instant, MachineTime, Outcome, Problem, ServiceId};
use torpor_state::map::NodeId;

use super::{Behaviour, StreamEnding, content, request};
use crate::process::Input;
use crate::trace::trace;
use crate::world::World;

#[derive(Clone, Debug)]
pub struct StreamDraft {
    pub service: ServiceId,
    pub behaviour: Behaviour,
    pub upload_bytes: u64,
    /// After each piece that the client takes.
    pub read_pause: Duration,
    /// The largest window for which the entry has memory.
    pub room_bytes: usize,
}

pub(super) struct Client {
    entry: NodeId,
    draft: StreamDraft,
    duplex: Duplex,
    has_head: bool,
    is_resting: bool,
}

/// Gives `reader` a call's first reply, which fails unless that is a head.
pub fn begin(reader: &mut Reader, reply: Reply, fence: Instant) -> Result<(), Problem> {
    let head = match reply.outcome {
        Outcome::Success(head) => head,
        Outcome::Problem(problem) => return Err(problem),
    };
    let length = head.headers.get("content-length").and_then(|it| serde_json::from_slice(it).ok());
    reader.begin(head.body, length, Some(fence));
    Ok(())
}

impl World {
    /// Returns the call's number.
    pub fn open_stream(&mut self, entry: NodeId, draft: StreamDraft) -> u64 {
        let (number, mut duplex) = (self.next_id(), Duplex::default());
        trace!(self, "client opens stream {number} at n{}: {draft:?}", entry.0);
        duplex.writer.push(content(0, draft.upload_bytes));
        duplex.writer.end(Ok(Default::default()));
        let mut request =
            request(number, if draft.upload_bytes > 0 { Streams::Both } else { Streams::Response });
        if let Behaviour::Downloads(target) = draft.behaviour {
            (request.method, request.target) = ("GET".into(), target.into());
        }
        let call = Call::new(Kind::Client, draft.service.clone(), request);
        let call = Call { ids: CallIds::new(number), ..call };
        self.streaming.scripts.insert(number, draft.behaviour.clone());
        self.streaming
            .clients
            .insert(number, Client { entry, draft, duplex, has_head: false, is_resting: false });
        self.tell(
            entry,
            Event::Call { id: RequestId(number), call, arrived: MachineTime(self.clock(entry)) },
        );
        number
    }

    pub fn is_stream(&self, RequestId(call): RequestId) -> bool {
        self.streaming.scripts.contains_key(&call)
    }

    pub fn answer_stream(&mut self, RequestId(call): RequestId, reply: FencedReply) {
        let Some(client) = self.streaming.clients.get_mut(&call) else { return };
        let fence = reply.stream_fence().unwrap_or_default();
        if std::mem::replace(&mut client.has_head, true) {
            return self.fail("AnsweredTwice", format_args!("stream {call} got a second reply"));
        }
        match begin(&mut client.duplex.reader, reply.release(MachineTime(Instant(0))), fence) {
            Ok(()) => self.read_stream(call),
            Err(problem) => self.end_stream(call, StreamEnding::Broken(problem.code)),
        }
    }

    pub fn pass_to_client(&mut self, RequestId(call): RequestId, frame: Frame) {
        if let Some(client) = self.streaming.clients.get_mut(&call) {
            client.duplex.receive(frame);
            self.read_stream(call);
        }
    }

    pub fn leave_stream(&mut self, call: u64) {
        if let Some(entry) = self.streaming.clients.get(&call).map(|it| it.entry) {
            self.tell(entry, Event::HungUp { id: RequestId(call) });
            self.end_stream(call, StreamEnding::Left);
        }
    }

    pub fn disconnect_streams(&mut self, entry: NodeId) {
        let open = self.streaming.clients.iter().filter(|(_, it)| it.entry == entry);
        for call in open.map(|(call, _)| *call).collect::<Vec<_>>() {
            self.end_stream(call, StreamEnding::Left);
        }
    }

    fn read_stream(&mut self, call: u64) {
        let Some(mut client) = self.streaming.clients.remove(&call) else { return };
        let (entry, room_bytes) = (client.entry, client.draft.room_bytes);
        let read = match client.has_head && !client.is_resting {
            true => client.duplex.reader.read(self.clock(entry), |bytes| bytes <= room_bytes),
            false => Poll::Pending,
        };
        while let Some(frame) = client.duplex.transmit() {
            self.give(entry, Input::Frame(Port::Client(RequestId(call)), frame));
        }
        client.is_resting |= read.is_ready();
        let pause = client.draft.read_pause;
        self.streaming.clients.insert(call, client);
        let Poll::Ready(read) = read else { return };
        read.iter().for_each(|piece| self.observe_piece(call, entry, piece));
        match read {
            Ok(Piece::Data(_)) => self.when_awake_after(entry, pause, move |world| {
                world.streaming.clients.entry(call).and_modify(|it| it.is_resting = false);
                world.read_stream(call);
            }),
            Ok(Piece::End(_)) => self.end_stream(call, StreamEnding::Complete),
            Err(problem) => self.end_stream(call, StreamEnding::Broken(problem.code)),
        }
    }

    pub fn when_awake_after(
        &mut self,
        node: NodeId,
        pause: Duration,
        then: impl FnOnce(&mut World) + 'static,
    ) {
        self.after_in(node, pause, move |world| match world.machines[node].is_awake() {
            true => then(world),
            false => world.process(node).after_thaw.push(Box::new(then)),
        });
    }

    fn end_stream(&mut self, call: u64, ending: StreamEnding) {
        trace!(self, "client ends stream {call}: {ending:?}");
        self.count_ending(format!("stream: {ending:?}"));
        self.streaming.clients.remove(&call);
        if let StreamEnding::Broken(_) = ending {
            self.observe_broken_stream(call);
        }
        self.streaming.endings.insert(call, ending);
    }
}
