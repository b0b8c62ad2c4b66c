//! `torpor internal prepare`: this program finds out whether it could take over from a running node.
//!
//! It changes nothing of that node's.

use std::path::Path;

use anyhow::Context;
use rustix::process::{Signal, set_parent_process_death_signal};
use torpor_model::upgrade::Program;

use super::ahead;
use super::this_program;
use crate::driver::disk::check_store;
use crate::net;
use crate::process::{check_machine, start_compilers};
use crate::setup::config::NodeConfig;
use crate::setup::credentials::Credentials;
use crate::setup::secret_key;
use crate::setup::sizing::Machine;
use crate::trust::client_tls;

/// `file` and `engine` are the running node's.
pub fn prepare(file: &Path, engine: u64) -> anyhow::Result<Program> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let config = NodeConfig::load(file)?;
    check_machine(&config)?;
    let Credentials { charter, node, .. } = Credentials::load(&config.credentials, &config.name)?;
    check_files(&config)?;
    check_addresses(&config)?;
    check_store(&config, &charter, node).context("cannot use the store")?;
    let machine = Machine::measure()?;
    let memory = machine.memory(config.cores, config.memory)?;
    let peer_sockets = crate::links::sockets_max(charter.map.members.len());
    let sizing = machine.size(memory, config.cells, peer_sockets)?;
    if engine != torpor_cell::artifact::fingerprint() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(ahead::compile(
            &config.data,
            &start_compilers(sizing)?,
            sizing.compiles.processes,
        ))?;
    }
    Ok(this_program())
}

/// The other files that a node reads as it starts. The running one may have read them long ago, or less strictly.
fn check_files(config: &NodeConfig) -> anyhow::Result<()> {
    secret_key::load(&config.credentials)?;
    client_tls("outbound.ca_file", config.outbound.ca_file.as_deref())?;
    client_tls("otlp.ca_file", config.otlp.as_ref().and_then(|it| it.ca_file.as_deref()))?;
    crate::edge::check_certificate_files(&config.credentials)
}

/// It inherits the listeners whose addresses are still wanted, and binds any other beside them.
fn check_addresses(config: &NodeConfig) -> anyhow::Result<()> {
    let mut inherited = net::listeners_of(std::os::unix::process::parent_id());
    // Otherwise the node's own listeners would pass for those of another program.
    let is_known = !inherited.is_empty();
    let mut tried = Vec::new();
    for (setting, address) in [
        ("calls_listen", &config.calls_listen),
        ("peer_listen", &config.peer_listen),
        ("control_listen", &config.control_listen),
    ] {
        if let Some(index) = inherited.iter().position(|it| net::is_at(*it, address)) {
            inherited.swap_remove(index);
        } else if is_known {
            // Only sockets that listen are in each other's way.
            let socket = net::bind_once(address).and_then(|it| it.listen(0).map(|()| it));
            tried.push(socket.with_context(|| net::cannot_listen(setting, address))?);
        }
    }
    Ok(())
}
