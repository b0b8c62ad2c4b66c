//! `cluster.json`: how clients and tools find the nodes of a local cluster.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where `torpor up` keeps a cluster unless told otherwise, relative to the working directory.
pub const DEFAULT_DIR: &str = ".torpor";
pub const FILE_NAME: &str = "cluster.json";
/// Beside it: the certificate of the cluster's authority.
pub const AUTHORITY_FILE_NAME: &str = "ca.pem";
/// Members' certificates have names under it. A client that asks for it is shown one of those.
pub const MEMBERS_DOMAIN: &str = "torpor.internal";
/// With the cluster's ID, the name of its authority.
pub const AUTHORITY_NAME_PREFIX: &str = "Torpor cluster ";
/// Members' certificates are rotated and do not expire, but their format needs two dates: 1975 and 4096.
/// They are checked as of this Unix time, so that no wrong clock can void them.
pub const MEMBERS_VALID_AT: Duration = Duration::from_secs(1 << 30);

#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The operator's token.
    pub token: String,
    pub nodes: Vec<ClusterFileNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFileNode {
    pub name: String,
    /// `host:port` of the call listener.
    pub calls: String,
    /// `host:port` of the control listener.
    pub control: String,
    pub pid: u32,
    pub data: PathBuf,
    /// Starts this node again, on the same ports.
    pub command: Vec<String>,
}
