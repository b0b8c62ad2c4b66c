//! Readers' questions about logs and calls, and the answers to them.

use torpor_state::map::NodeId;
use torpor_state::planted::Bug;

use crate::control::Counter;
use crate::event::Effect;
use crate::node::Node;
use crate::tenancy::limited;
use crate::wire::TelemetryMessage;

impl Node {
    pub(super) fn receive_telemetry(&mut self, from: NodeId, message: TelemetryMessage) {
        let io = &mut self.io;
        match message {
            TelemetryMessage::Limited(message) => {
                let limited_in =
                    |shard| self.groups.get(&shard)?.leader.as_ref()?.limited_tenants();
                limited::receive(from, message, limited_in, &mut self.io);
            }
            TelemetryMessage::Forget { tenant, mut next_owner } => {
                if io.planted(Bug::DeletionByName) {
                    next_owner.number = u64::MAX;
                }
                let up_to = next_owner.floor;
                let is_first_hand = from == io.config.node;
                self.end_calls_of(&tenant, next_owner, is_first_hand);
                let io = &mut self.io;
                io.accounts.meter.forget(&tenant, next_owner, io.now);
                io.effects.push(Effect::ForgetCalls { tenant, up_to });
            }
            TelemetryMessage::Recount(tenant) => self.control.recount(tenant, Counter::Helper, io),
            TelemetryMessage::Logs(message) => self.logs.receive(from, message, io),
            TelemetryMessage::Calls(message) => {
                let status = self.status_at(self.io.now);
                self.gathering.receive(from, message, status, &mut self.io);
            }
        }
    }
}
