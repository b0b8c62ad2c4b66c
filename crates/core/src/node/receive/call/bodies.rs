//! Gives each [large body](crate::call::Bodies) back to its message, and sends that once the body has arrived.

use bytes::Bytes;
use torpor_fair::Budget;
use torpor_model::call::Call;
use torpor_state::map::NodeId;
use torpor_state::planted::Bug;

use crate::call::{BodyId, BodyMessage, Sequel};
use crate::event::RequestId;
use crate::io::Io;
use crate::node::Node;

impl Node {
    /// The bodies of peers' calls then take the same memory as those of the driver's clients.
    pub fn share_body_budget(&mut self, budget: Budget) {
        self.io.bodies.budget = budget;
    }

    pub(super) fn receive_body(&mut self, from: NodeId, message: BodyMessage) {
        let io = &mut self.io;
        match io.bodies.receive(from, message, &mut io.peers, io.now) {
            None => {}
            Some(Ok(Sequel::Dispatch(id, call))) => self.entry.body_arrived(id, call, io),
            Some(Ok(Sequel::Return(id, call))) => id.tell_returned(call, true, io),
            Some(Ok(Sequel::Result(last_word))) => last_word.follow_body(&self.leases, io),
            Some(Err(sequel)) => self.fail_body(sequel),
        }
    }

    pub(in crate::node) fn poll_bodies(&mut self) {
        while let Some(sequel) = self.io.bodies.pop_overdue(&mut self.io.peers, self.io.now) {
            self.fail_body(sequel);
        }
    }

    pub(super) fn fail_body(&mut self, sequel: Sequel) {
        match sequel {
            Sequel::Dispatch(id, _) => self.entry.body_failed(id, &mut self.io),
            Sequel::Return(id, _) => id.disown(&mut self.io),
            Sequel::Result(last_word) => last_word.id.disown(&mut self.io),
        }
    }
}

/// Whether a peer's call has its body now, and room for that and for a response.
pub(super) fn admit(
    call: &mut Call,
    (from, id): (NodeId, RequestId),
    is_ahead: bool,
    io: &mut Io,
) -> bool {
    let (tenant, body) = (&call.service.tenant, &mut call.request.body);
    let has_body = match is_ahead {
        true => restore(body, (from, BodyId::Request(id)), io),
        false => io.bodies.count(tenant, std::mem::take(body)).map(|it| *body = it).is_some(),
    };
    has_body && !io.bodies.piles_up(from, tenant)
}

/// False if the body has been forgotten.
pub(super) fn restore(body: &mut Bytes, (from, id): (NodeId, BodyId), io: &mut Io) -> bool {
    io.bodies.take(from, id).map(|it| *body = it).is_some() || io.planted(Bug::ForgottenBody)
}
