//! The cells that streams hold. A stream may last for minutes, so no call can wait for such a cell.
//!
//! Streams therefore share only a part of the cells, by the rule for tenants. Nobody knows in advance whether a
//! response will stream, so a tenant beyond its share is refused for those services whose other calls do.
//! A call whose request streams counts from its start, as its client decides how long it lasts.

use std::collections::BTreeSet;

use torpor_fair::Tally;
use torpor_model::ServiceId;
use torpor_model::activation::ActivationId;

use crate::config::Bounds;

/// One cell in this many is left for other calls.
const SPARED_PARTS: usize = 8;

pub(super) struct OpenStreams {
    activations: BTreeSet<ActivationId>,
    tenants: Tally,
    services: Tally<ServiceId>,
    cells: usize,
}

impl OpenStreams {
    pub fn new(bounds: &Bounds) -> OpenStreams {
        let (activations, tenants, services) = Default::default();
        let cells = usize::from(bounds.hosts) * bounds.cells_per_host as usize;
        OpenStreams { activations, tenants, services, cells: cells - cells / SPARED_PARTS }
    }

    /// A call whose request `streams` is known to be a stream.
    pub fn leave_room_for(&self, service: &ServiceId, streams: bool) -> bool {
        self.activations.is_empty()
            || (!streams && self.services.held(service) == 0)
            || self.tenants.has_room(&service.tenant, self.cells)
    }

    pub fn add(&mut self, activation: ActivationId, service: &ServiceId) {
        if self.activations.insert(activation) {
            self.tenants.add(&service.tenant);
            self.services.add(service);
        }
    }

    pub fn vacate(&mut self, activation: ActivationId, service: &ServiceId) {
        if self.activations.remove(&activation) {
            self.tenants.remove(&service.tenant);
            self.services.remove(service);
        }
    }
}
