//! Clients: what they ask for, and the history of what they were told.
//!
//! The way between a client and its entry takes no time, so the history has true times.

mod calls;
mod channels;
mod control;
mod data;
mod domains;
mod doors;
mod edge;
mod errands;
mod expiry;
mod images;
mod jobs;
mod noise;
mod quotas;
mod reads;
mod register;
mod stores;
mod streams;
mod switch;
mod tenants;
mod turnover;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_core::control::ControlRequest;
use torpor_core::event::RequestId;
use torpor_model::{CallKey, Digest, Generation, ServiceId};
use torpor_state::map::{Hash, NodeId};

pub use self::calls::{CallDraft, answer_of};
pub use self::control::ControlResult;
pub use self::data::{KEYS, STORE, signer};
pub use self::jobs::JobDraft;
pub use self::noise::Stream;
pub use self::tenants::{SECRET_KEY, act};
use crate::world::World;

/// From an answer to whatever its client does next, which so comes strictly after it.
const REACTION: Duration = Duration::from_nanos(1);

#[derive(Default)]
pub struct Clients {
    pub services: Vec<ServiceId>,
    /// The highest generation that each service was acknowledged to have.
    pub acknowledged: BTreeMap<ServiceId, Generation>,
    /// The first generation of each service after a recovery, before which numbers may have a gap.
    pub resumed_at: BTreeMap<ServiceId, Generation>,
    /// Whether each key's outcome was reported.
    pub keys: BTreeMap<(ServiceId, CallKey), bool>,
    pub host_calls: crate::host_calls::HostCalls,
    pub errands: errands::Errands,
    pub jobs: jobs::Jobs,
    /// Somebody has asked to delete these, first at this time.
    pub deleted: BTreeMap<ServiceId, torpor_model::Instant>,
    /// The calls with keys, to be sent again.
    pub keyed: Vec<CallDraft>,
    pub edge: edge::Edge,
    images: images::Images,
    doors: doors::Doors,
    pub channels: channels::Channels,
    /// The keys that a name's next owner has sent too. The history tells its use of them apart.
    reused_keys: BTreeSet<CallKey>,
    domain: domains::Domain,
    turnover: turnover::Turnover,
    tokens: Vec<tenants::Token>,
    data: data::Data,
    expiring: expiry::ExpiringKeys,
    limited: quotas::Limited,
    calls: BTreeMap<RequestId, calls::OpenCall>,
    /// Their node may have answered before it heard of that.
    hung_up: BTreeSet<RequestId>,
    requests: BTreeMap<RequestId, control::OpenRequest>,
}

impl Clients {
    /// Where a recovery may have lost something, a key may run again, and a token that was not revoked may or may not work.
    pub fn forget(&mut self, may_lose: impl Fn(Hash) -> bool) {
        self.tokens.iter_mut().for_each(|token| token.doubt_if(&may_lose));
        self.keys.retain(|(service, key), _| !may_lose(Hash::of_call(service, key)));
        self.keyed.retain(|CallDraft { service, key, .. }| {
            key.as_ref().is_some_and(|key| !may_lose(Hash::of_call(service, key)))
        });
    }

    pub fn are_idle(&self) -> bool {
        self.calls.is_empty() && self.requests.is_empty() && self.jobs.are_idle()
    }

    /// The code that a node's edge holds for an upload in flight.
    pub fn uploaded_by(&self, upload: RequestId) -> Option<Digest> {
        match self.requests.get(&upload)?.request {
            ControlRequest::Upload { component, .. } => Some(component),
            _ => None,
        }
    }
}

impl World {
    /// Names services of three tenants, none of them deployed yet.
    pub fn name_services(&mut self, count: usize) -> Vec<ServiceId> {
        let service = |_| {
            let tenant = self.dice.pick(&["t0", "t0", "t1", "t2"]);
            self.name_services_of(tenant, 1)
        };
        (0..count).flat_map(service).collect()
    }

    pub fn name_services_of(&mut self, tenant: &str, count: usize) -> Vec<ServiceId> {
        let name = |text: &str| text.parse().expect("it is a name");
        let service = |_| {
            let number = self.dice.number(0..=999) * 100_000 + self.next_id();
            ServiceId { tenant: name(tenant), service: name(&format!("s{number}")) }
        };
        let named: Vec<ServiceId> = (0..count).map(service).collect();
        self.clients.services.extend(named.iter().cloned());
        named
    }

    pub fn new_key(&mut self) -> CallKey {
        format!("k{}", self.next_id()).parse().expect("it is a key")
    }

    /// A node that takes connections, if there is one.
    pub fn any_entry(&mut self) -> Option<NodeId> {
        self.dice.choose(&self.up_nodes())
    }

    /// The same for the workload, which begins nothing new once the run winds down.
    fn workload_entry(&mut self) -> Option<NodeId> {
        if self.winding_down { None } else { self.any_entry() }
    }

    /// Ends every request that is open on a node, with no answer.
    pub fn disconnect_clients(&mut self, node: NodeId) {
        self.disconnect_calls(node);
        self.disconnect_requests(node);
        self.disconnect_jobs(node);
        self.disconnect_sockets(node);
        self.disconnect_guests(node);
    }

    pub fn count_ending(&mut self, ending: String) {
        *self.report.endings.entry(ending).or_default() += 1;
    }
}
