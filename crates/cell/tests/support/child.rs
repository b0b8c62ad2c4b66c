//! The children's entry points, and a parent for tests to kill.

use anyhow::bail;
use torpor_cell::{ChildCommand, HostEvent, Hosts, HostsConfig};

fn main() -> anyhow::Result<()> {
    match std::env::args().nth(1).as_deref() {
        Some("cell-host") => torpor_cell::cell_host_main(),
        Some("compiler") => torpor_cell::compiler_main(),
        Some("parent") => parent(),
        other => bail!("unknown role {other:?}"),
    }
}

/// Starts one host, prints its pid, and stays.
fn parent() -> anyhow::Result<()> {
    let command = ChildCommand::new(std::env::current_exe()?, ["cell-host"]);
    let (sender, mut events) = tokio::sync::mpsc::channel(1);
    let hosts = Hosts::start(HostsConfig::new(command, 1, 1, "unused"), sender)?;
    while let Some(event) = events.blocking_recv() {
        if let HostEvent::Up(_, link) = event {
            println!("{}", link.pid());
            hosts.attach(link);
        }
    }
    Ok(())
}
