//! Sockets, disks, clocks and HTTP around the core. Every decision about a call is the core's.
//!
//! [`found`] makes the files of a cluster, and [`run`] runs one node from its [`NodeConfig`].

pub mod backup;
mod budget;
mod certificates;
mod code;
mod driver;
mod durable;
mod edge;
mod histogram;
mod links;
mod log;
mod metrics;
mod names;
mod net;
mod otlp;
mod outbound;
mod path_masks;
mod pool;
mod process;
mod proofs;
mod recorder;
mod resident;
mod responses;
mod setup;
mod sockets;
mod stop;
mod stored_logs;
mod trust;
mod upgrade;
mod workers;

pub use durable::write_durably;
pub use ipnet::IpNet;
pub use log::{log_to_node, logged};
pub use otlp::OtlpConfig;
pub use outbound::OutboundConfig;
pub use process::run;
pub use setup::config::{DEFAULT_DOMAIN, NodeConfig, parse_network};
pub use setup::founding::{Cluster, Founder, Founding, found, reopen};
pub use setup::joining::{CONFIG_FILE, Inviter, join};
pub use setup::notices::sign_notice;
pub use setup::rotation::{Holder, Rotated, Rotation, SignedUpdate, Step, operator_tokens};
pub use setup::secret_key::{file_from as secret_key_from, issue as issue_secret_key};
pub use setup::sizing::machine_cores;
pub use setup::staging::Staging;
pub use stored_logs::LogsConfig;
pub use torpor_store::{forget_witnesses, patiently, shelve_usage, unshelve_usage};
pub use upgrade::{prepare, this_program};
