//! A call whose large body [goes ahead](crate::call::bodies) of its dispatch. Until then its holder knows nothing of it.

use torpor_model::Instant;
use torpor_model::call::Call;
use torpor_model::overload::Overload;
use torpor_state::map::NodeId;

use super::{Client, Dispatched, Entry, TRANSIT_MAX};
use crate::call::bodies::{Parcel, Sequel};
use crate::event::RequestId;
use crate::io::Io;

impl Entry {
    pub(super) fn send_body(
        &mut self,
        client: Client,
        mut call: Call,
        holder: NodeId,
        io: &mut Io,
    ) {
        let ask_after = self.questions.first_after(true, io.now);
        let mut dispatched = Dispatched::new(client, &call, holder, ask_after, io);
        (dispatched.awaits_body, dispatched.call_lease) = (true, Instant(0));
        let parcel = Parcel {
            body: std::mem::take(&mut call.request.body),
            sequel: Sequel::Dispatch(client.id, call),
            start_by: io.now + TRANSIT_MAX.min((client.deadline.at() - io.now) / 2),
            expires: client.deadline.latest() + TRANSIT_MAX,
        };
        io.bodies.send_ahead(holder, parcel, &mut io.peers, io.now);
        self.at_holders.entry(holder).or_default().calls += 1;
        self.wait(dispatched, io);
    }

    pub fn body_arrived(&mut self, id: RequestId, call: Call, io: &mut Io) {
        if let Some(Dispatched { client, holder, .. }) = self.take_unless_lost(id) {
            self.send_dispatch(client, (call, true), holder, io);
        }
    }

    pub fn body_failed(&mut self, id: RequestId, io: &mut Io) {
        if let Some(dispatched) = self.take_unless_lost(id) {
            dispatched.capped().reject(Overload::PeerBodies.into(), io);
        }
    }

    fn take_unless_lost(&mut self, id: RequestId) -> Option<Dispatched> {
        self.dispatched.get(id).filter(|it| !it.is_lost)?;
        self.take(id)
    }
}
