//! A cell host's end of an ordinary call whose request or response travels in frames.
//!
//! Its guest has done its work. It keeps its cell until it has read the request, and its reader has taken the response.

use std::task::Poll;

use bytes::Bytes;
use torpor_model::ServiceId;
use torpor_model::activation::{Activation, Ending, Finished, Responded};
use torpor_model::stream::{
    Duplex, FREE_BYTES, Frame, PIECE_BYTES_MAX, Piece, Streams, WHOLE_BYTES_MAX,
};

use super::content;
use super::guests::trapped;
use crate::guests::call_of;
use crate::hosts::Cell;
use crate::world::World;

pub(super) struct Delivery {
    call: u64,
    service: ServiceId,
    streams: Streams,
    /// Of its run in the history.
    place: usize,
    finished: Finished,
    duplex: Duplex,
    /// What is still to come of the request.
    unread: Option<Bytes>,
}

fn travels_whole(streams: Streams, bytes: usize) -> bool {
    match streams {
        Streams::Neither => true,
        Streams::Announced | Streams::Declined => bytes <= PIECE_BYTES_MAX,
        Streams::Response | Streams::Both => bytes <= WHOLE_BYTES_MAX,
    }
}

impl World {
    /// Reports the end of the run at this `place` in the history, now or once its response is taken.
    pub fn begin_delivery(
        &mut self,
        cell: Cell,
        run: Activation,
        place: usize,
        finished: Finished,
    ) {
        let (call, streams) = (call_of(&run.request), run.request.streams);
        let unread = (streams == Streams::Both).then(|| self.streaming.requests[&call].clone());
        let (service, duplex) = (run.service, Duplex::default());
        self.go_on(cell, Delivery { call, service, streams, place, finished, duplex, unread });
    }

    pub(super) fn pass_to_delivery(&mut self, cell: Cell, frame: Frame) {
        self.resume_delivery(cell, |it| it.duplex.receive(frame));
    }

    pub fn cancel_delivery(&mut self, cell: Cell) {
        self.resume_delivery(cell, |it| it.finished.ending = Ending::Cancelled);
    }

    fn resume_delivery(&mut self, cell @ (node, _, id): Cell, change: impl FnOnce(&mut Delivery)) {
        let boot = self.process(node).node.incarnation();
        if let Some(mut delivery) = self.streaming.deliveries.remove(&(boot, id)) {
            change(&mut delivery);
            self.go_on(cell, delivery);
        }
    }

    fn go_on(&mut self, cell @ (node, host, id): Cell, mut it: Delivery) {
        self.read_request(cell, &mut it);
        let is_done = match &it.finished.ending {
            Ending::Answered(_) if it.unread.is_some() => false,
            Ending::Answered(_) if it.duplex.writer.has_ended() => it.duplex.writer.is_taken(),
            Ending::Answered(whole) if !travels_whole(it.streams, whole.body.len()) => {
                self.send_head(cell, &mut it);
                false
            }
            _ => true,
        };
        self.send_frames(cell, None, &mut it.duplex);
        if is_done {
            self.observe_run_end(it.place);
            return self.finish(node, host, it.finished);
        }
        let boot = self.process(node).node.incarnation();
        self.streaming.deliveries.insert((boot, id), it);
    }

    fn read_request(&mut self, (node, ..): Cell, it: &mut Delivery) {
        while let Some(unread) = &mut it.unread
            && let Poll::Ready(read) = it.duplex.reader.read(self.clock(node), |_| true)
        {
            it.unread = match read {
                Ok(Piece::Data(data)) if unread.starts_with(&data) => {
                    Some(unread.slice(data.len()..))
                }
                Ok(Piece::End(_)) if unread.is_empty() => None,
                Ok(_) => {
                    self.fail("StreamGarbled", format_args!("the request of call {}", it.call));
                    None
                }
                Err(problem) => {
                    it.finished.ending = trapped(problem);
                    None
                }
            };
        }
    }

    fn send_head(&mut self, (node, host, id): Cell, it: &mut Delivery) {
        let Finished { ending: Ending::Answered(whole), waited, wake, run, .. } = &mut it.finished
        else {
            unreachable!("only a response has a head")
        };
        let (bytes, writer) = (std::mem::take(&mut whole.body).len() as u64, &mut it.duplex.writer);
        let mut response = whole.clone();
        response.headers.push("content-length", bytes.to_string());
        writer.push(content(0, bytes));
        writer.end(Ok(Default::default()));
        if it.streams >= Streams::Response {
            response.body = writer.take(FREE_BYTES);
            self.observe_stream_start(it.call, node, &it.service);
            self.observe_declared_length(it.call, bytes);
            self.observe_stream_success(it.call, bytes);
        }
        let (waited, wake, run) = (*waited, *wake, *run);
        self.respond(node, host, Responded { id, response, is_head: true, waited, wake, run });
    }
}
