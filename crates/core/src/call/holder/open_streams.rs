//! The cells that streams hold. A stream may last for minutes, so no call can wait for such a cell.
//!
//! Streams therefore share only a part of the cells, by the rule for tenants. Nobody knows in advance whether a
//! response will stream, so a tenant beyond its share is refused for those services whose other calls do.
//!
//! A call whose request streams counts from its start, as its client decides how long it lasts. Most of those end soon,
//! so calls wait in line for their cells.

use std::collections::BTreeSet;

use torpor_fair::Tally;
use torpor_model::ServiceId;
use torpor_model::activation::ActivationId;
use torpor_model::call::Call;
use torpor_model::stream::Streams;

use crate::config::Bounds;

/// One cell in this many is left for other calls.
const SPARED_PARTS: usize = 8;

pub(super) struct OpenStreams {
    all: Held,
    responses: Held,
    /// Of the responses.
    services: Tally<ServiceId>,
    cells: usize,
}

#[derive(Default)]
struct Held {
    activations: BTreeSet<ActivationId>,
    tenants: Tally,
}

impl Held {
    /// Says whether it is new.
    fn add(&mut self, activation: ActivationId, service: &ServiceId) -> bool {
        let is_new = self.activations.insert(activation);
        self.tenants.hold(&service.tenant, is_new.into());
        is_new
    }

    fn remove(&mut self, activation: ActivationId, service: &ServiceId) -> bool {
        let was_held = self.activations.remove(&activation);
        self.tenants.release(&service.tenant, was_held.into());
        was_held
    }
}

impl OpenStreams {
    pub fn new(bounds: &Bounds) -> OpenStreams {
        let (all, responses, services) = Default::default();
        let cells = usize::from(bounds.hosts) * bounds.cells_per_host as usize;
        OpenStreams { all, responses, services, cells: cells - cells / SPARED_PARTS }
    }

    pub fn leave_room_for(&self, service: &ServiceId) -> bool {
        !self.has_responses(service) || self.responses.tenants.has_room(&service.tenant, self.cells)
    }

    /// Whether the call is not refused, but must wait for requests that stream.
    pub fn hold_up(&self, Call { service, request, .. }: &Call) -> bool {
        (request.streams == Streams::Both || self.has_responses(service))
            && !self.all.tenants.has_room(&service.tenant, self.cells)
            && self.leave_room_for(service)
    }

    fn has_responses(&self, service: &ServiceId) -> bool {
        !self.responses.activations.is_empty() && self.services.held(service) > 0
    }

    pub fn start(&mut self, activation: ActivationId, call: &Call) {
        if call.request.streams == Streams::Both {
            self.all.add(activation, &call.service);
        }
    }

    /// Its response streams.
    pub fn add(&mut self, activation: ActivationId, service: &ServiceId) {
        if self.responses.add(activation, service) {
            self.all.add(activation, service);
            self.services.add(service);
        }
    }

    pub fn vacate(&mut self, activation: ActivationId, service: &ServiceId) {
        if self.all.remove(activation, service) && self.responses.remove(activation, service) {
            self.services.remove(service);
        }
    }
}
