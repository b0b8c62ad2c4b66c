//! The calls that a node makes itself, for guests and for schedules. No edge sees them, so their records are made here.

use torpor_model::call::requests::Origin;
use torpor_model::call::{Call, Reply};
use torpor_model::stream::Streams;
use torpor_model::{Instant, Outcome, ServiceId};

use super::Begun;
use crate::event::{Effect, FencedReply, RequestId};
use crate::io::Io;
use crate::timed::Table;

/// Each is open at the node's entry, which bounds them.
#[derive(Default)]
pub(crate) struct OwnCalls(Table<RequestId, Box<Open>>);

struct Open {
    service: ServiceId,
    begun: Begun,
    /// It is made again if its callee does not stream.
    is_ahead_of_body: bool,
    head: Option<Box<Reply>>,
}

impl OwnCalls {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn open(&mut self, id: RequestId, call: &Call, origin: Origin, io: &Io) {
        let (service, begun) = (call.service.clone(), Begun::of(call, origin, now(io)));
        let is_ahead_of_body = call.request.streams == Streams::Both;
        self.0.insert(id, Box::new(Open { service, begun, is_ahead_of_body, head: None }));
    }

    pub fn replied(&mut self, id: RequestId, fenced: &FencedReply, io: &mut Io) {
        let Some(mut open) = self.0.swap_remove(&id) else { return };
        let mut reply = fenced.reply.clone().fenced(fenced.valid_until, io.on_machine(io.now));
        if reply.ledger_status.is_head() {
            open.head = Some(Box::new(reply.completed(Ok(Default::default()))));
            self.0.insert(id, open);
        } else if !(open.is_ahead_of_body && fenced.wants_whole()) {
            if let (Some(head), Outcome::Success(_)) = (open.head, &reply.outcome) {
                reply.outcome = head.outcome;
            }
            let record = open.begun.answered(&reply, now(io));
            io.effects.push(Effect::Called(open.service, record.into()));
        }
    }

    pub fn hung_up(&mut self, id: RequestId, io: &mut Io) {
        let Some(open) = self.0.swap_remove(&id) else { return };
        let record = open.begun.hung_up(open.head.as_deref(), now(io));
        io.effects.push(Effect::Called(open.service, record.into()));
    }
}

/// Records are on the machine's clock, as a driver's are.
fn now(io: &Io) -> Instant {
    io.on_machine(io.now).0
}
