//! A node that is asked to stop, as the server's driver does it, and that may come back with another engine.

use std::time::Duration;

use torpor_core::event::{Event, Stop};
use torpor_core::map::NodeId;
use torpor_model::Instant;

use crate::dice::ms;
use crate::rare::Rare;
use crate::trace::trace;
use crate::world::World;

const LOOK_INTERVAL: Duration = ms(20);

#[derive(Clone, Copy, Debug)]
pub struct Restart {
    pub notice: Duration,
    pub timeout: Duration,
    pub downtime: Duration,
    /// There are two engines, so a second change goes back.
    pub changes_engine: bool,
}

impl World {
    /// Returns false if the node is down.
    pub fn restart_gently(&mut self, node: NodeId, restart: Restart) -> bool {
        if self.machines[node].process.is_none() {
            return false;
        }
        trace!(self, "n{} is asked to stop: {restart:?}", node.0);
        self.machines[node].next_engine ^= u64::from(restart.changes_engine);
        self.tell(node, Event::Stop(Stop::Announced));
        self.after_in(node, restart.notice, move |world| {
            world.machines[node].is_closed = true;
            world.tell(node, Event::Stop(Stop::Closed));
            world.await_leaving(node, world.now + restart.timeout, restart.downtime);
        });
        true
    }

    fn await_leaving(&mut self, node: NodeId, until: Instant, downtime: Duration) {
        let core = &self.process(node).node;
        let has_left = core.has_left() && core.gauges().contains(&("control_requests", 0));
        if !has_left && self.now < until {
            let again = move |world: &mut World| world.await_leaving(node, until, downtime);
            return self.after_in(node, LOOK_INTERVAL, again);
        }
        self.reach(if has_left { Rare::StoppedGently } else { Rare::StopTimedOut });
        self.stop(node, downtime);
    }

    /// Ends the stops that are under way, as a second signal does.
    pub fn hasten_stops(&mut self) {
        for node in self.all_machines() {
            if self.status(node).is_some_and(|status| status.stopping) {
                self.stop(node, Duration::ZERO);
            }
        }
    }
}
