//! Hands each frame of a [stream](torpor_model::stream) to the next stage of its call.

use torpor_model::Instant;
use torpor_model::activation::{ActivationId, HostId};
use torpor_model::call::requests::Origin;
use torpor_model::host_call::HostCallId;
use torpor_model::stream::{Frame, GuestEnd};

use crate::call::CallId;
use crate::call::StreamMessage;
use crate::event::{Effect, Port, RequestId};
use crate::node::Node;

impl Node {
    /// Like [`Node::handle`], for a frame from one of the driver's ends.
    pub fn handle_frame(&mut self, now: Instant, from: Port, frame: Frame) {
        self.set_time(self.clock(now));
        match from {
            Port::Client(id) => {
                if let Some(last) = self.entry.pass_to_holder(id, frame, &mut self.io) {
                    self.pass_to_client(id, last);
                }
            }
            Port::Server(id) if frame == Frame::AskFence => {
                self.host_calls.refence(id, &mut self.cells, &self.leases, &mut self.io);
            }
            Port::Server(id) => self.pass_to_caller(id, frame),
        }
        self.settle();
    }

    /// The same for one from a cell host.
    pub fn handle_guests_frame(
        &mut self,
        now: Instant,
        host: HostId,
        from: GuestEnd,
        frame: Frame,
    ) {
        self.set_time(self.clock(now));
        if self.cells.believes_of(host, (from.activation, None), &mut self.io) {
            self.take_guests_frame(from, frame);
        }
        self.settle();
    }

    fn take_guests_frame(&mut self, from: GuestEnd, frame: Frame) {
        let (GuestEnd { activation, host_call }, io) = (from, &mut self.io);
        let Some(number) = host_call else {
            let extended = self.cells.pass_to_entry(activation, frame, &self.leases, io);
            return self.extend_callees(extended);
        };
        let id = HostCallId { activation, number };
        if let Frame::Data(data) = &frame {
            self.cells.note_written(id, data.len());
        }
        self.host_calls.pass_from_guest((id, frame), &mut self.entry, &mut self.cells, io);
    }

    /// `call` names the call as if the sender were its entry.
    pub(super) fn receive_stream(&mut self, call: CallId, message: StreamMessage) {
        let (from, id, io) = (call.entry, call.request, &mut self.io);
        match message {
            StreamMessage::ToHolder(number, frame) => {
                let extended = self.cells.pass_to_guest(call, (number, frame), &self.leases, io);
                self.extend_callees(extended);
            }
            StreamMessage::ToEntry(number, frame) => {
                for frame in self.entry.order(from, id, number, frame) {
                    self.pass_to_client(id, frame);
                }
            }
            StreamMessage::Head { reply, fence } => {
                self.entry.pass_head(from, id, (*reply, fence), io)
            }
            StreamMessage::Fence(until) => {
                let frame = Frame::Fence(io.on_machine(until));
                self.receive_stream(call, StreamMessage::ToEntry(0, frame));
            }
            StreamMessage::WantWhole => self.entry.want_whole(id, io),
        }
    }

    fn pass_to_client(&mut self, id: RequestId, frame: Frame) {
        if id.origin() != Origin::Service {
            self.io.effects.push(Effect::Frame(Port::Client(id), frame));
        } else if let Some(caller) = self.host_calls.caller_of(id) {
            self.pass_to_caller(caller, frame);
        }
    }

    fn pass_to_caller(&mut self, id: HostCallId, frame: Frame) {
        if matches!(frame, Frame::Credit(_)) {
            let extended = self.cells.note_sent_on(id, &mut self.io);
            self.extend_callees(extended);
        }
        self.host_calls.pass_to_guest(id, frame, &mut self.io.effects);
    }

    fn extend_callees(&mut self, of: Option<ActivationId>) {
        if let Some(activation) = of {
            self.host_calls.extend(activation, &mut self.cells, &mut self.io);
        }
    }
}
