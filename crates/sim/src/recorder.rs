//! A driver's side of a node's history of calls. Each record is a batch of its own.

use torpor_core::event::Event;
use torpor_core::telemetry::calls::{Batch, Clock, Record, Survey};
use torpor_model::ServiceId;
use torpor_state::map::NodeId;

use crate::dice::ms;
use crate::world::World;

/// Small enough for scenarios with much traffic to fill it.
pub const BYTES_MAX: usize = 512 << 10;

impl World {
    pub fn record_call(&mut self, node: NodeId, service: ServiceId, record: Record) {
        let (mut batch, clocks) = (Batch::default(), self.both_clocks(node));
        batch.add(Some(service), record);
        self.process(node).calls.add(batch, clocks);
    }

    pub fn survey_calls(&mut self, node: NodeId, survey: &Survey) {
        let clocks = self.both_clocks(node);
        let surveyed = self.process(node).calls.survey(survey, clocks);
        self.tell(node, Event::Surveyed(surveyed));
    }

    fn both_clocks(&self, node: NodeId) -> Clock {
        Clock { now: self.clock(node), unix: ms(self.machines[node].clock.unix_ms(self.now)) }
    }
}
