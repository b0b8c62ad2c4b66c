//! A server that takes a guest's upload over HTTP or plain TCP, together with its node's outbound connection.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use torpor_core::event::{Event, Port};
use torpor_model::Instant;
use torpor_model::activation::ActivationId;
use torpor_model::call::Response;
use torpor_model::host_call::socket::SocketCall;
use torpor_model::host_call::{Egress, HostCallId, HostReply, NetworkFailure};
use torpor_model::stream::{Duplex, Frame, Piece};
use torpor_state::map::NodeId;

use crate::dice::ms;
use crate::process::Input;
use crate::world::World;

/// After each piece. It is slower than any guest, so pieces lie at the connection when a fault comes.
const READ_PAUSE: Duration = ms(220);

pub(super) struct Server {
    upload: u64,
    duplex: Duplex,
    /// When each frame came that has yet to be written.
    arrivals: VecDeque<Instant>,
    /// When it last asked for a fence. And from when it asked for the last one that came, until that came.
    asked_at: Instant,
    check: Range<Instant>,
    is_resting: bool,
    is_socket: bool,
}

impl World {
    pub fn upload_of(&mut self, node: NodeId, guest: ActivationId) -> Option<u64> {
        let boot = self.process(node).node.incarnation();
        self.streaming.uploads.get(&(boot, guest)).copied()
    }

    pub fn connect_to_server(
        &mut self,
        (node, id): (NodeId, HostCallId),
        upload: u64,
        it: Egress,
        fence: Instant,
    ) {
        if self.clock(node) >= fence {
            return self.ask_for_fence(node, id, it);
        }
        let (is_socket, mut duplex) = (matches!(it, Egress::Socket(_)), Duplex::default());
        let mut answer = |reply| self.tell(node, Event::Outbound { id, result: Ok(reply) });
        let first = match it {
            Egress::Request(it) => it.request.body,
            Egress::Socket(SocketCall::Lookup(_)) => {
                return answer(HostReply::Addresses(vec![World::looked_up_address()]));
            }
            Egress::Socket(SocketCall::Connect(_)) => {
                answer(HostReply::Connected);
                Default::default()
            }
        };
        let arrivals = VecDeque::from_iter((!first.is_empty()).then_some(Instant(0)));
        duplex.reader.begin_outbound(first, None, fence);
        let boot = self.process(node).node.incarnation();
        let (asked_at, check, is_resting) = Default::default();
        let server = Server { upload, duplex, arrivals, asked_at, check, is_resting, is_socket };
        self.streaming.servers.insert((boot, id), server);
        self.serve(node, id, |_| {});
    }

    pub fn pass_to_server(&mut self, node: NodeId, id: HostCallId, frame: Frame) {
        let boot = self.process(node).node.incarnation();
        if let Frame::Fence(until) = frame
            && let Some(it) = self.clients.host_calls.fenced.remove(&(boot, id))
        {
            return self.resume_outbound(node, id, it, until.0);
        }
        let now = self.now;
        self.serve(node, id, |server| {
            server.arrivals.extend(frame.is_ordered().then_some(now));
            if matches!(frame, Frame::Fence(_)) {
                server.check = server.asked_at..now;
            }
            server.duplex.receive(frame)
        });
    }

    pub fn disconnect_server(&mut self, node: NodeId, id: HostCallId) {
        let boot = self.process(node).node.incarnation();
        self.streaming.servers.remove(&(boot, id));
        self.clients.host_calls.fenced.remove(&(boot, id));
    }

    fn rest_server(&mut self, node: NodeId, id: HostCallId) {
        self.when_awake_after(node, READ_PAUSE, move |world| {
            world.serve(node, id, |server| server.is_resting = false)
        });
    }

    fn serve(&mut self, node: NodeId, id: HostCallId, change: impl FnOnce(&mut Server)) {
        let key = (self.process(node).node.incarnation(), id);
        let Some(mut server) = self.streaming.servers.remove(&key) else { return };
        change(&mut server);
        let read = match server.is_resting {
            false => server.duplex.reader.read(self.clock(node), |_| true),
            true => Poll::Pending,
        };
        if server.is_socket && matches!(read, Poll::Ready(Ok(Piece::End(_)))) {
            server.duplex.reader.confirm_end();
        }
        while let Some(frame) = server.duplex.transmit() {
            if frame == Frame::AskFence {
                server.asked_at = self.now;
            }
            self.give(node, Input::Frame(Port::Server(id), frame));
        }
        if let Poll::Ready(Ok(piece)) = &read {
            let came = server.arrivals.pop_front().expect("it has come");
            self.observe_uploaded_piece(server.upload, node, piece, came, &server.check);
        }
        let result = match read {
            Poll::Pending => {
                self.streaming.servers.insert(key, server);
                return;
            }
            Poll::Ready(Ok(Piece::Data(_))) => {
                self.streaming.servers.insert(key, Server { is_resting: true, ..server });
                return self.rest_server(node, id);
            }
            Poll::Ready(Ok(Piece::End(_))) if server.is_socket => Ok(HostReply::Closed),
            Poll::Ready(Ok(Piece::End(headers))) => {
                Ok(HostReply::Outbound(Response { status: 200, headers, body: Default::default() }))
            }
            Poll::Ready(Err(_)) => Err(NetworkFailure::RequestCut.into()),
        };
        self.tell(node, Event::Outbound { id, result });
    }
}
