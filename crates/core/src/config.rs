//! What a node is told when it starts, and the timing that all nodes must share.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::limits::{KEY_MARGIN, TIMEOUT_MAX};
use torpor_model::secret::SecretKey;
use torpor_state::map::{ClusterMap, NodeId};
use torpor_state::planted::Planted;
use torpor_state::{Incarnation, Retention};

pub use torpor_state::timing::{CONTROL_TIMEOUT, DRIFT_PPM_MAX, LEASE};
pub(crate) use torpor_state::timing::{max_elapsed, min_elapsed};

/// Heartbeats, elections, renewals and resends all run on this one beat.
pub const TICK: Duration = Duration::from_millis(100);

/// How long a check of a node's clock stays good for a result, or for a request that waits for its connection.
pub const CHECK_LASTS: Duration = Duration::from_millis(100);

/// How long sending code to a quorum may take.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Nodes can run each other's native code exactly if this is equal.
    pub engine: u64,
    pub program: torpor_model::upgrade::Program,
    /// A driver gives the one that the node began with. The node keeps here the one in force.
    pub map: Arc<ClusterMap>,
    pub bounds: Bounds,
    pub planted: Planted,
    /// The machine's clock counts every pause, so no peer is asked to check it.
    pub trust_clock: bool,
    /// Its shards' schedules and jobs wait, for as long as it leads them.
    pub is_drill: bool,
    /// Without it, calls to revisions with secrets are refused.
    pub secret_key: Option<SecretKey>,
    /// Services answer at `<service>.<tenant>.<domain>`.
    pub domain: String,
}

#[cfg(test)]
impl Config {
    /// A member of `map` with one cell.
    pub(crate) fn of(node: NodeId, map: Arc<ClusterMap>) -> Config {
        Config {
            node,
            incarnation: Incarnation(node.0.into()),
            engine: 0,
            program: Default::default(),
            map,
            bounds: Bounds::new(1, 1),
            planted: Default::default(),
            trust_clock: false,
            is_drill: false,
            secret_key: None,
            domain: "localhost".into(),
        }
    }
}

/// The size of everything that could otherwise grow. Nodes of one cluster may differ in these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub hosts: u16,
    pub cells_per_host: u32,
    /// So many of the hosts have one cell fewer, where the node's cells do not divide among them.
    pub hosts_short: u16,
    /// Calls in each stage of a node: at its entry, awaiting a route, and with a key.
    /// Beyond it: `overloaded`.
    pub calls: usize,
    /// Calls waiting for a cell. Beyond it: `overloaded`.
    pub queue_calls: usize,
    /// How long a call waits for a cell, however much time it has. Beyond it: `overloaded`.
    pub queue_wait: Duration,
    /// How long a call may last whose streams keep moving. Beyond it: `deadline_exceeded`.
    pub stream_time: Duration,
    /// Large bodies that wait for their links. Beyond it, peers' calls of their tenants get `overloaded`.
    pub unsent_body_bytes: usize,
    /// Beyond it, routes that were not used lately are read from disk again.
    pub route_cache_bytes: usize,
    /// Control requests in flight. Beyond it: `overloaded`.
    pub control_requests: usize,
    /// Requests that the leader of one group works on. Beyond it, claims and queries get
    /// `overloaded`, and changes wait at their sender.
    /// Rejected changes count too, but for those of a tenant that had none, which only expire.
    pub leader_requests: usize,
    /// The log that one replica keeps. A follower further behind gets a snapshot.
    pub log_entries: usize,
    pub log_bytes: usize,
    /// The rows in one message of a snapshot.
    pub chunk_bytes: usize,
    /// Generations kept per service. Older ones are forgotten.
    pub history_generations: u32,
    /// How long a key's record outlasts its call's deadline at least. Only the simulator goes without,
    /// so that keys expire within its short runs.
    pub key_margin: Option<Duration>,
    pub collection: Collection,
    /// A member that the root has not heard for this long is replaced.
    pub replace_after: Duration,
    /// For how long a node that is being removed still takes calls once it is not ready. Its driver
    /// knows how long load balancers and open connections need to leave.
    pub removal_notice: Duration,
    /// Hot services of other nodes' shards that run here. Beyond it, calls are forwarded as ever.
    pub hot_services: usize,
    /// The calls through this entry in half a second that make such a service hot.
    pub hot_calls: u32,
}

/// When code that nothing names is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    /// The least time between two rounds.
    pub pause: Duration,
    /// How long a round waits for uploads that are under way. One that takes longer is refused.
    pub wait: Duration,
    pub retention: Retention,
}

impl Default for Collection {
    fn default() -> Collection {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        Collection {
            pause: Duration::from_secs(600),
            wait: UPLOAD_TIMEOUT + 3 * CONTROL_TIMEOUT,
            retention: Retention { unused: DAY, deleted: 30 * DAY },
        }
    }
}

impl Bounds {
    pub fn new(hosts: u16, cells_per_host: u32) -> Bounds {
        Bounds {
            hosts,
            cells_per_host,
            hosts_short: 0,
            calls: 65_536,
            queue_calls: 16_384,
            queue_wait: torpor_fair::WAIT_MAX,
            stream_time: TIMEOUT_MAX.0,
            unsent_body_bytes: 256 << 20,
            route_cache_bytes: 32 << 20,
            control_requests: 1024,
            leader_requests: 16_384,
            log_entries: 16_384,
            log_bytes: 32 << 20,
            chunk_bytes: 1 << 20,
            history_generations: 100,
            key_margin: Some(KEY_MARGIN),
            collection: Collection::default(),
            replace_after: Duration::from_secs(300),
            removal_notice: Duration::ZERO,
            hot_services: 256,
            hot_calls: 16,
        }
    }
}
