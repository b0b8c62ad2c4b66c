//! Guests' requests and connections to servers outside the cluster, which the core has found to be granted.
//!
//! They have a runtime of their own, so that handshakes and lookups never delay a call.

mod addresses;
mod client;
mod closing;
mod dial;
mod fence;
mod half_close;
mod idle;
mod listeners;
mod socket;
mod stream;
mod transport;
mod written;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;
use torpor_core::event::Event;
use torpor_fair::Budget;
use torpor_model::MachineTime;
use torpor_model::host_call::{Egress, HostCallId};
use torpor_model::tenant::Owner;
use torpor_state::map::ClusterMap;

use self::client::Client;
use self::dial::Dialer;
use crate::driver::Inputs;
use crate::setup::sizing::Sizing;

/// The table `[outbound]` of a node's file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OutboundConfig {
    /// The networks that are open to every tenant's guests, beside the public internet.
    pub allowed_networks: Vec<IpNet>,
    /// Those that are open to one tenant's, and to no later owner of its name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tenant_networks: BTreeMap<Owner, Vec<IpNet>>,
    /// In those networks, these ports of the members' machines stay closed, beside their peer
    /// listeners. Without it, `own_ports` do.
    pub closed_ports: Option<BTreeSet<u16>>,
    /// Those of this node's listeners, from the rest of its file.
    #[serde(skip)]
    pub(crate) own_ports: BTreeSet<u16>,
    /// Certificates to trust beside the public roots.
    pub ca_file: Option<PathBuf>,
}

impl OutboundConfig {
    pub fn opens_networks(&self) -> bool {
        !self.allowed_networks.is_empty() || !self.tenant_networks.is_empty()
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == OutboundConfig::default()
    }
}

pub(crate) struct Outbound {
    /// None only while it is dropped.
    runtime: Option<Runtime>,
    shared: Arc<Shared>,
}

struct Shared {
    client: Client,
    inputs: Inputs,
    /// Bounded by the core's table of host calls.
    tasks: Mutex<HashMap<HostCallId, AbortHandle>>,
}

impl Outbound {
    pub fn start(config: &OutboundConfig, sizing: Sizing, inputs: Inputs) -> anyhow::Result<Self> {
        let dialer = Dialer::new(config)?;
        let client = Client::new(dialer, sizing.outbound_connections, sizing.memory.outbound);
        let shared = Arc::new(Shared { client, inputs, tasks: Mutex::default() });
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(usize::from(sizing.hosts).div_ceil(4))
            .thread_name("outbound")
            .enable_all()
            .build()?;
        let swept = shared.clone();
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(idle::SWEEP_INTERVAL).await;
                swept.client.idle().sweep(torpor_cell::now());
            }
        });
        let watched = shared.clone();
        runtime.spawn(async move { watched.client.dialer.watch_listeners().await });
        Ok(Outbound { runtime: Some(runtime), shared })
    }

    /// With the names of their queues.
    pub fn budgets(&self) -> [(&'static str, Budget); 2] {
        let Client { requests, bytes, .. } = &self.shared.client;
        [("outbound_connections", requests.clone()), ("outbound_bytes", bytes.clone())]
    }

    pub fn follow(&self, map: &ClusterMap) {
        self.shared.client.dialer.listeners.follow(&map.members);
    }

    /// `timeout` is that of the guest's service.
    pub fn send(
        &self,
        id: HostCallId,
        owner: Owner,
        outbound: Egress,
        fence: MachineTime,
        timeout: Duration,
    ) {
        let (shared, valid_until) = (self.shared.clone(), fence.0);
        // Held over the spawn, so that a quick task finds its own entry.
        let mut tasks = self.shared.tasks();
        let task = self.runtime.as_ref().expect("it is not dropped").spawn(async move {
            let (client, guest) = (&shared.client, (id, &shared.inputs));
            let result = match outbound {
                Egress::Request(it) => client.send(guest, owner, it, (valid_until, timeout)).await,
                Egress::Socket(it) => {
                    client.use_socket(guest, owner, it, (valid_until, timeout)).await
                }
            };
            shared.tasks().remove(&id);
            shared.inputs.post(Event::Outbound { id, result });
        });
        tasks.insert(id, task.abort_handle());
    }

    pub fn abort(&self, id: HostCallId) {
        let task = self.shared.tasks().remove(&id);
        task.inspect(AbortHandle::abort);
    }
}

impl Shared {
    fn tasks(&self) -> MutexGuard<'_, HashMap<HostCallId, AbortHandle>> {
        self.tasks.lock().expect("a panic ends the process")
    }
}

impl Drop for Outbound {
    /// A lookup that hangs must not hold up the node's exit.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
