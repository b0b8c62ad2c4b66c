//! Each node's edge asks a door before its core hears of a client's call, as a call thread does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_core::event::{FencedReply, RequestId};
use torpor_core::gate::Door;
use torpor_model::call::Call;
use torpor_model::{Instant, Name, ServiceId};
use torpor_state::map::NodeId;

#[derive(Default)]
pub struct Doors(BTreeMap<NodeId, (Door, BTreeMap<Name, BTreeSet<RequestId>>)>);

impl Doors {
    pub fn admits(&mut self, entry: NodeId, id: RequestId, call: &mut Call, now: Instant) -> bool {
        let (door, open) = self.of(entry, &call.service);
        call.is_hurried = door.hurries(&call.service.tenant, now);
        door.admits(call, || open.len(), now) && open.insert(id)
    }

    pub fn observe(
        &mut self,
        entry: NodeId,
        service: &ServiceId,
        answer: (&FencedReply, Duration),
        now: Instant,
    ) {
        let (door, open) = self.of(entry, service);
        door.observe(service, answer, || open.len(), now);
    }

    pub fn end_call(&mut self, entry: NodeId, id: RequestId, service: &ServiceId) {
        self.of(entry, service).1.remove(&id);
    }

    pub fn end_process(&mut self, entry: NodeId) {
        self.0.remove(&entry);
    }

    fn of(&mut self, entry: NodeId, service: &ServiceId) -> (&mut Door, &mut BTreeSet<RequestId>) {
        let (door, open) = self.0.entry(entry).or_default();
        (door, open.entry(service.tenant.clone()).or_default())
    }
}
