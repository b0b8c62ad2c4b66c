//! What a node and a tenant's leader tell each other about its quotas.

use serde::{Deserialize, Serialize};
use torpor_model::tenant::KEY_VALUE_BYTES_DEFAULT;

/// What a node tells the tenant's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub running: u64,
    /// At least as many. Zero gives the share back.
    pub wanted: u64,
    /// The calls that came in a second, with those that were refused.
    pub per_second: u64,
    /// The CPU time that it wants for a second.
    pub cpu_us: u64,
    /// The slow calls with keys that it runs, and the room that their claims have reserved.
    pub claims: u64,
    pub reserved_bytes: u64,
    /// The same of its other calls with keys, if that is much.
    pub quick_claims: u64,
    pub quick_bytes: u64,
    /// What its writes under claims are about to add.
    pub writing_bytes: u64,
    /// The sockets that it holds.
    pub connections: u64,
    /// The deliveries that it wants for a second.
    pub deliveries: u64,
}

/// The leader's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub quota: u64,
    /// At least one.
    pub calls: u64,
    /// The node wanted more, and the quota had no more for it.
    pub is_capped: bool,
    /// The calls that other nodes have.
    pub elsewhere: u64,
}

/// A tenant's leader's word to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaGrant {
    /// None if there is no quota on concurrent calls.
    pub share: Option<Share>,
    /// The node's share of any quota on calls a second. At least one.
    pub per_second: Option<u64>,
    /// The same of any quota on CPU, for a second.
    pub cpu_us: Option<u64>,
    /// The same of any quota on deliveries.
    pub deliveries: Option<u64>,
    /// What the other nodes leave of any quota on connections.
    pub connections: Option<u64>,
    /// For each service. Zero while the tenant's storage is full.
    pub key_value_bytes: u64,
    /// The quota on storage, how much of it seems to be left, and whether the tenant seems to have reached it.
    pub storage_bytes: Option<u64>,
    pub storage_left_bytes: u64,
    pub is_full: bool,
    /// How far beyond that quota it seems to be.
    pub storage_excess_bytes: u64,
    /// How much of what is left the slow calls with keys have reserved or are about to write, and the mean
    /// reservation. None from a leader that is too new to have heard their holders.
    pub reserved_bytes: Option<(u64, u64)>,
    /// The same with the calls that may yet prove quick. None unless there are such.
    pub all_reserved_bytes: Option<(u64, u64)>,
    /// The number of the last census of what it stores, or 0.
    pub census: u64,
    /// A census is about to show whether it is full, and its growth waits for that.
    pub is_counting: bool,
    /// The node is to count what the tenant stores.
    pub recount: bool,
}

impl QuotaGrant {
    /// Of a tenant with no quotas.
    pub const USUAL: QuotaGrant = QuotaGrant {
        share: None,
        per_second: None,
        cpu_us: None,
        deliveries: None,
        connections: None,
        key_value_bytes: KEY_VALUE_BYTES_DEFAULT,
        storage_bytes: None,
        storage_left_bytes: 0,
        is_full: false,
        storage_excess_bytes: 0,
        reserved_bytes: None,
        all_reserved_bytes: None,
        census: 0,
        is_counting: false,
        recount: false,
    };
}
