//! An attempt or a firing is *offered* to another node before it is dispatched there.
//!
//! A call that is dispatched to a node which has just died or stalled cannot be told from one that ran there. A tick
//! would be lost, and a job would lose an attempt. No client waits for these, so they can afford the round trip.

use torpor_model::call::Call;
use torpor_model::{Code, Instant};
use torpor_state::map::NodeId;

use super::{Client, Dispatched, Entry, TRANSIT_MAX};
use crate::event::RequestId;
use crate::io::Io;
use crate::wire::CallMessage;

impl Entry {
    pub(super) fn offer(&mut self, client: Client, call: Call, holder: NodeId, io: &mut Io) {
        let mut dispatched = Dispatched::new(client, &call, holder, TRANSIT_MAX, io);
        (dispatched.offered, dispatched.call_lease) = (Some(Box::new(call)), Instant(0));
        io.send(holder, CallMessage::Offer { id: client.id });
        self.at_holders.entry(holder).or_default().calls += 1;
        self.wait(dispatched, io);
    }

    pub fn offer_taken(&mut self, holder: NodeId, id: RequestId, io: &mut Io) {
        let Some(call) = self.awaited_from(holder, id).and_then(|it| it.offered.take()) else {
            return;
        };
        let Dispatched { client, .. } = self.take(id).expect("just found");
        match io.now < client.inherited {
            true => self.send_call(client, *call, holder, io),
            false => client.reject(Code::RouteUnavailable.because("the claim has ended"), io),
        }
    }
}
