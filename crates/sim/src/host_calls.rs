//! The host calls of modelled guests, and the servers outside the cluster that they reach.

use torpor_core::event::Event;
use torpor_core::map::NodeId;
use torpor_model::activation::HostId;
use torpor_model::host_call::{HostCallId, HostFailure, HostResult, NetworkFailure, Outbound};

use crate::world::World;

impl World {
    pub fn answer_guest(&mut self, node: NodeId, _: HostId, id: HostCallId, _: HostResult) {
        self.fail("UnaskedAnswer", format_args!("n{} answered {id:?}", node.0));
    }

    pub fn send_outbound(&mut self, node: NodeId, id: HostCallId, _: Outbound) {
        let result = Err(HostFailure::Network(NetworkFailure::ConnectionRefused));
        self.tell(node, Event::Outbound { id, result });
    }
}
