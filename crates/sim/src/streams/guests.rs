//! A guest that streams. It holds a cell, and needs no time on its host's CPU.

use std::task::Poll;

use torpor_model::activation::{Activation, ActivationId, Ending, Finished, HostId, Responded};
use torpor_model::call::{Request, Response};
use torpor_model::host_call::socket::SocketCall;
use torpor_model::host_call::{HostCall, HostCallId, HostReply, HostResult, Outbound, ServiceCall};
use torpor_model::stream::{Duplex, FREE_BYTES, Frame, GuestEnd, PIECE_BYTES_MAX, Piece, Streams};
use torpor_model::{Code, Instant, Problem};
use torpor_state::map::NodeId;

use super::{Behaviour, STREAM_HEADER, Writing, clients, content, request};
use crate::guests::call_of;
use crate::hosts::{Cell, PIPE_DELAY};
use crate::process::Input;
use crate::world::World;

pub(super) struct Guest {
    cell: Cell,
    call: u64,
    own: Duplex,
    source: Source,
    /// With its number, until its server has answered.
    upload: Option<(u64, Box<Duplex>)>,
    /// Of its latest host call.
    number: u32,
    /// Its next one.
    connection: Option<HostCall>,
    written_bytes: u64,
    has_sent_head: bool,
    /// Set when it is to end before its time.
    ending: Option<Ending>,
}

enum Source {
    /// With when the next piece is due.
    Script(Writing, Instant),
    Request,
    Callee {
        call: u64,
        duplex: Box<Duplex>,
        has_head: bool,
    },
}

impl Guest {
    /// Of its request to a callee or a server.
    fn other_end(&mut self) -> Option<&mut Duplex> {
        match (&mut self.source, &mut self.upload) {
            (Source::Callee { duplex, .. }, _) | (_, Some((_, duplex))) => Some(duplex),
            _ => None,
        }
    }
}

pub(super) fn trapped(problem: Problem) -> Ending {
    Ending::Failed(Code::GuestTrapped.because(problem))
}

impl World {
    pub fn start_streaming_guest(&mut self, node: NodeId, host: HostId, activation: Activation) {
        let (call, id) = (call_of(&activation.request), activation.lease.id);
        let cell = (node, host, id);
        if !self.load(node, host, activation.code().name) {
            return self.end_streaming_guest(cell, Ending::CodeUnusable);
        }
        if self.clock(node) >= activation.lease.start_by.0 {
            return self.end_streaming_guest(cell, Ending::TooLate);
        }
        if !activation.streaming || matches!(self.streaming.scripts[&call], Behaviour::Downloads(_))
        {
            let ending = Ending::Failed(Code::GuestTrapped.because("it has no such stream"));
            return self.end_streaming_guest(cell, ending);
        }
        self.observe_stream_start(call, node, &activation.service);
        let mut upload = None;
        let source = match self.streaming.scripts[&call].clone() {
            Behaviour::Writes(writing) => Source::Script(writing, Instant(0)),
            Behaviour::Connects(writing) => {
                upload = Some((self.start_upload(cell, call), Box::default()));
                let lookup = HostCall::Socket(SocketCall::Lookup(self.granted_host().into()));
                self.tell_as_guest(node, HostCallId { activation: id, number: 0 }, lookup);
                Source::Script(writing, Instant(0))
            }
            Behaviour::Uploads(writing) => {
                let number = self.start_upload(cell, call);
                let (connect_timeout, first_byte_timeout, between_bytes_timeout) =
                    Default::default();
                let request = Request {
                    authority: self.granted_host().into(),
                    ..request(number, Streams::Both)
                };
                let outbound = Outbound {
                    request,
                    connect_timeout,
                    first_byte_timeout,
                    between_bytes_timeout,
                };
                self.tell_as_guest(
                    node,
                    HostCallId { activation: id, number: 0 },
                    HostCall::Outbound(outbound),
                );
                upload = Some((number, Box::default()));
                Source::Script(writing, Instant(0))
            }
            Behaviour::Downloads(target) => unreachable!("a guest is asked for {target}"),
            Behaviour::Echoes => Source::Request,
            Behaviour::Relays(service, writing) => {
                let call = self.next_id();
                self.streaming.scripts.insert(call, Behaviour::Writes(writing));
                let request = request(call, Streams::Response);
                let callee = HostCall::Service(ServiceCall { service, request, timeout: None });
                self.tell_as_guest(node, HostCallId { activation: id, number: 0 }, callee);
                Source::Callee { call, duplex: Box::default(), has_head: false }
            }
        };
        let (own, written_bytes, has_sent_head, ending) = Default::default();
        self.run_streaming_guest(Guest {
            cell,
            call,
            own,
            source,
            upload,
            number: 0,
            connection: None,
            written_bytes,
            has_sent_head,
            ending,
        });
    }

    fn start_upload(&mut self, (node, _, id): Cell, call: u64) -> u64 {
        let (number, boot) = (self.next_id(), self.process(node).node.incarnation());
        self.observe_upload_start(number, call);
        self.streaming.uploads.insert((boot, id), number);
        number
    }

    pub fn is_streaming_guest(&mut self, node: NodeId, id: ActivationId) -> bool {
        let boot = self.process(node).node.incarnation();
        self.streaming.guests.contains_key(&(boot, id))
    }

    pub fn pass_to_guest(&mut self, node: NodeId, host: HostId, end: GuestEnd, frame: Frame) {
        if end.host_call.is_none() && self.host(node, host).takes_orders() {
            let (cell, frame) = ((node, host, end.activation), frame.clone());
            self.on_host(node, host, PIPE_DELAY, move |world| world.pass_to_delivery(cell, frame));
        }
        self.order((node, host, end.activation), move |guest| {
            if let (Some(1), Frame::Reset(problem)) = (end.host_call, &frame) {
                guest.ending = Some(trapped(problem.clone()));
            }
            match end.host_call.and(guest.other_end()) {
                Some(duplex) => duplex.receive(frame),
                None if end.host_call.is_none() => guest.own.receive(frame),
                None => {}
            }
            guest.upload.take_if(|(_, it)| it.writer.is_taken());
        });
    }

    pub fn answer_streaming_guest(&mut self, cell: Cell, result: HostResult) {
        self.order(cell, |guest| {
            let Source::Callee { duplex, has_head, .. } = &mut guest.source else {
                if let Ok(HostReply::Addresses(found)) = &result {
                    return guest.connection = Some(World::connection_to(found[0]));
                } else if result == Ok(HostReply::Connected) {
                    return;
                }
                let failure = result.err().map(|it| Code::Forbidden.because(format!("{it:?}")));
                return (guest.upload, guest.ending) = (None, failure.map(trapped));
            };
            let begun = match result {
                Ok(HostReply::Service { reply, valid_until }) => {
                    clients::begin(&mut duplex.reader, reply, valid_until.0)
                }
                other => Err(Code::Forbidden.because(format!("{other:?}"))),
            };
            (*has_head, guest.ending) = (true, begun.err().map(trapped));
        });
    }

    pub fn cancel_streaming_guest(&mut self, cell: Cell) {
        self.resume(cell, |guest| guest.ending = Some(Ending::Cancelled));
    }

    fn order(&mut self, cell @ (node, host, _): Cell, change: impl FnOnce(&mut Guest) + 'static) {
        if self.host(node, host).takes_orders() {
            self.on_host(node, host, PIPE_DELAY, move |world| world.resume(cell, change));
        }
    }

    fn resume(&mut self, (node, _, id): Cell, change: impl FnOnce(&mut Guest)) {
        let boot = self.process(node).node.incarnation();
        if let Some(mut guest) = self.streaming.guests.remove(&(boot, id)) {
            change(&mut guest);
            self.run_streaming_guest(guest);
        }
    }

    /// Until it has to wait.
    fn run_streaming_guest(&mut self, mut guest: Guest) {
        let cell @ (node, host, id) = guest.cell;
        if let Some(ending) =
            guest.ending.take().or_else(|| self.write_response(&mut guest).err().map(trapped))
        {
            return self.end_streaming_guest(cell, ending);
        }
        let mut response = Response {
            status: 200,
            headers: [(STREAM_HEADER, "")].into(),
            body: Default::default(),
        };
        let script =
            if let Source::Script(writing, _) = guest.source { Some(writing) } else { None };
        if guest.own.writer.is_taken() && script.is_some_and(|it| it.disowns) {
            return self.end_streaming_guest(
                cell,
                Ending::Failed(Code::GuestTrapped.because("it disowns its body")),
            );
        }
        if guest.own.writer.is_taken() {
            self.observe_stream_success(guest.call, guest.written_bytes);
            return self.end_streaming_guest(cell, Ending::Answered(response));
        }
        if !std::mem::replace(&mut guest.has_sent_head, true) {
            if let Some(bytes) =
                script.filter(|it| it.declares_length).map(|it| it.pieces * it.piece_bytes)
            {
                response.headers.push("content-length", bytes.to_string());
                self.observe_declared_length(guest.call, bytes);
            }
            response.body = guest.own.writer.take(FREE_BYTES);
            let (waited, wake, run) = Default::default();
            self.respond(node, host, Responded { id, response, is_head: true, waited, wake, run });
        }
        self.send_frames(cell, None, &mut guest.own);
        if let Some(call) = guest.connection.take() {
            guest.number += 1;
            self.tell_as_guest(node, HostCallId { activation: id, number: guest.number }, call);
        }
        if let (number, Some(duplex)) = (guest.number, guest.other_end()) {
            self.send_frames(cell, Some(number), duplex);
        }
        let boot = self.process(node).node.incarnation();
        self.streaming.guests.insert((boot, id), guest);
    }

    fn write_response(&mut self, guest: &mut Guest) -> Result<(), Problem> {
        while !guest.own.writer.has_ended() && guest.own.writer.unsent_bytes() < PIECE_BYTES_MAX {
            match self.next_piece(guest)? {
                Poll::Ready(Piece::Data(bytes)) => {
                    guest.written_bytes += bytes.len() as u64;
                    guest.upload.iter_mut().for_each(|(_, it)| it.writer.push(bytes.clone()));
                    guest.own.writer.push(bytes);
                }
                Poll::Ready(Piece::End(trailers)) if let Some((number, it)) = &mut guest.upload => {
                    it.writer.end(Ok(trailers));
                    self.observe_stream_success(*number, guest.written_bytes);
                    break;
                }
                Poll::Ready(Piece::End(trailers)) => guest.own.writer.end(Ok(trailers)),
                Poll::Pending => break,
            }
        }
        Ok(())
    }

    fn next_piece(&mut self, guest: &mut Guest) -> Poll<Result<Piece, Problem>> {
        let cell @ (node, host, _) = guest.cell;
        let now = self.clock(node);
        match &mut guest.source {
            Source::Script(_, due) if now < *due => Poll::Pending,
            Source::Script(it, _) if guest.written_bytes == it.pieces * it.piece_bytes => {
                Poll::Ready(Ok(Piece::End(Default::default())))
            }
            Source::Script(it, due) => {
                *due = now + it.pause;
                self.on_host(node, host, it.pause + PIPE_DELAY, move |world| {
                    world.resume(cell, |_| {})
                });
                Poll::Ready(Ok(Piece::Data(content(guest.written_bytes, it.piece_bytes))))
            }
            Source::Request => guest.own.reader.read(now, |_| true),
            Source::Callee { has_head: false, .. } => Poll::Pending,
            Source::Callee { call, duplex, .. } => {
                let read = duplex.reader.read(now, |_| true);
                read.map(|it| it.inspect(|piece| self.observe_piece(*call, node, piece)))
            }
        }
    }

    pub(super) fn send_frames(
        &mut self,
        (node, host, activation): Cell,
        host_call: Option<u32>,
        duplex: &mut Duplex,
    ) {
        while let Some(frame) = duplex.transmit() {
            let frame = Input::GuestFrame(host, GuestEnd { activation, host_call }, frame);
            self.after_in(node, PIPE_DELAY, move |world| world.give(node, frame));
        }
    }

    fn end_streaming_guest(&mut self, (node, host, id): Cell, ending: Ending) {
        let (waited, wake, run, cpu, memory_bytes) = Default::default();
        self.finish(node, host, Finished { id, ending, waited, wake, run, cpu, memory_bytes });
    }
}
