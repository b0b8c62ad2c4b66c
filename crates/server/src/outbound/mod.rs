//! Guests' requests to servers outside the cluster, which the core has found to be granted.

use torpor_core::event::Event;
use torpor_model::Name;
use torpor_model::host_call::{self, HostCallId, HostFailure, NetworkFailure};

use crate::driver::Inputs;

pub(crate) struct Outbound {
    runtime: tokio::runtime::Handle,
    inputs: Inputs,
}

impl Outbound {
    pub fn new(runtime: tokio::runtime::Handle, inputs: Inputs) -> Outbound {
        Outbound { runtime, inputs }
    }

    pub fn send(&self, id: HostCallId, _tenant: Name, _outbound: host_call::Outbound) {
        let inputs = self.inputs.clone();
        let result = Err(HostFailure::Network(NetworkFailure::AddressProhibited));
        self.runtime.spawn(async move { inputs.complete(Event::Outbound { id, result }).await });
    }

    pub fn abort(&self, _id: HostCallId) {}
}
