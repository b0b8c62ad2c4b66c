//! How many of everything a node has, from its file, its machine and its cgroup.
//!
//! All of it is chosen once, at the start.

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use torpor_cell::CELLS_MAX;
use torpor_core::config::Bounds;
use torpor_model::Size;

use crate::edge::{Crowd, SEAT_BYTES};

const MIB: usize = 1 << 20;

/// Cells far outnumber cores, because guests wait.
const CELLS_PER_CORE: usize = 256;
/// The memory for which a default node has one cell. Most guests touch far less.
const MEMORY_BYTES_PER_CELL: usize = 8 * MIB;
const CONNECTIONS_MAX: usize = 65_536;
/// For the store, code files, children and listeners.
const DESCRIPTORS_RESERVED: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Machine {
    cores: u16,
    memory_bytes: usize,
    descriptors: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizing {
    pub hosts: u16,
    pub cells: u32,
    pub code_cache_bytes_per_host: usize,
    pub guest_bytes_per_host: usize,
    pub compilers: usize,
    pub call_threads: usize,
    pub link_threads: usize,
    pub store_readers: usize,
    pub call_connections: Crowd,
    pub control_connections: Crowd,
    pub outbound_connections: usize,
    /// The budget of which the connections, the seats and the bodies are parts.
    pub client_bytes: usize,
    pub seats: usize,
    /// Large heads and bodies at the call listener. A quarter as much is for responses that wait.
    pub body_bytes: usize,
    /// Bodies at the control listener.
    pub upload_bytes: usize,
}

impl Sizing {
    /// Some hosts may use one fewer.
    pub fn cells_per_host(self) -> u32 {
        self.cells.div_ceil(self.hosts.into())
    }

    pub fn bounds(self) -> Bounds {
        let hosts_short = (u32::from(self.hosts) * self.cells_per_host() - self.cells) as u16;
        Bounds { hosts_short, ..Bounds::new(self.hosts, self.cells_per_host()) }
    }
}

/// The cores that this process may use, by its affinity and its cgroup.
pub fn machine_cores() -> u16 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    cores.try_into().unwrap_or(u16::MAX)
}

impl Machine {
    /// Also makes room for descriptors, which is quick only before there are other threads.
    pub fn measure() -> anyhow::Result<Machine> {
        let descriptors = reserve_descriptors().context("cannot raise the limit on open files")?;
        let pid = sysinfo::Pid::from_u32(std::process::id());
        let mut system = System::new()?;
        system.refresh_memory();
        let nothing = ProcessRefreshKind::nothing();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
        let cgroup = system.process(pid).and_then(|process| process.cgroup_limits());
        let memory_bytes = cgroup.map_or(system.total_memory(), |limits| limits.total_memory);
        Ok(Machine { cores: machine_cores(), memory_bytes: memory_bytes as usize, descriptors })
    }

    /// A node that is given some of the cores takes the same share of the memory, unless told how much.
    pub fn size(
        self,
        cores: Option<u16>,
        memory: Option<Size>,
        cells: Option<u32>,
        peer_sockets: usize,
    ) -> anyhow::Result<Sizing> {
        let node_cores = cores.unwrap_or(self.cores);
        let cores = usize::from(node_cores);
        let share =
            self.memory_bytes / usize::from(self.cores) * usize::from(node_cores.min(self.cores));
        let memory_bytes = memory.map_or(share, |it| self.memory_bytes.min(it.0 as usize));
        let cells_per_core =
            (memory_bytes / cores / MEMORY_BYTES_PER_CELL).clamp(1, CELLS_PER_CORE);
        let cells = cells.unwrap_or((cores * cells_per_core) as u32);
        let hosts = hosts_for(cells, node_cores)?;
        let needed = peer_sockets + 2 * DESCRIPTORS_RESERVED + usize::from(hosts);
        ensure!(
            self.descriptors >= needed,
            "this node needs {needed} open files, but the hard limit (ulimit -Hn) is {}",
            self.descriptors
        );
        let spare = self.descriptors - needed + DESCRIPTORS_RESERVED;
        let outbound_connections = (spare / 8).min(CONNECTIONS_MAX / 4);
        let connections = (spare - outbound_connections).min(CONNECTIONS_MAX);
        let control_connections = (connections / 4).min(4096);
        let code_cache_bytes_per_host =
            (memory_bytes / 4 / usize::from(hosts)).clamp(64 * MIB, 1024 * MIB);
        let client_bytes = (memory_bytes / 8 * 3).clamp(192 * MIB, 8192 * MIB);
        let sixteenths = |parts: usize| client_bytes / 16 * parts;
        let taken_bytes = code_cache_bytes_per_host * usize::from(hosts) + client_bytes;
        // The last third is for compiles, the store, and what guests hold outside their budget.
        let guest_bytes = (memory_bytes.saturating_sub(taken_bytes) / 3 * 2).max(memory_bytes / 3);
        Ok(Sizing {
            hosts,
            cells,
            code_cache_bytes_per_host,
            guest_bytes_per_host: guest_bytes / usize::from(hosts),
            // One more is kept for small components.
            compilers: cores.min(64) + 1,
            // Calls need half as many. Refusing a flood of short ones needs the rest.
            call_threads: (cores - cores / 4).min(24),
            link_threads: cores.div_ceil(4).min(4),
            store_readers: cores.clamp(2, 4),
            call_connections: Crowd {
                connections: connections - control_connections,
                bytes: sixteenths(3),
            },
            control_connections: Crowd { connections: control_connections, bytes: sixteenths(1) },
            outbound_connections,
            client_bytes,
            // An operator who asks for more cells than suit the memory can still fill them.
            seats: (sixteenths(2) / SEAT_BYTES).max(2 * cells as usize),
            body_bytes: sixteenths(8),
            upload_bytes: (memory_bytes / 8).clamp(256 * MIB, 2048 * MIB),
        })
    }
}

/// Raises the soft limit to the hard one, and returns it.
fn reserve_descriptors() -> std::io::Result<usize> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let limit = maximum.map_or(usize::MAX, |limit| limit as usize);
    // With threads, each doubling of the kernel's table stalls every accept for a grace period.
    let highest = limit.min(CONNECTIONS_MAX) - 1;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32)?;
    Ok(limit)
}

/// One for each core, unless that leaves a host with no cell or with too many.
pub(super) fn hosts_for(cells: u32, cores: u16) -> anyhow::Result<u16> {
    const HOSTS_PER_CORE_MAX: u16 = 32;
    let most = u32::from(cores.saturating_mul(HOSTS_PER_CORE_MAX)) * CELLS_MAX;
    ensure!(
        (1..=most).contains(&cells),
        "a node with {cores} cores has 1 to {most} cells, not {cells}"
    );
    Ok(u32::from(cores).clamp(cells.div_ceil(CELLS_MAX), cells) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_cells_is_spread_over_all_cores() {
        let machine = Machine { cores: 8, memory_bytes: 8192 * MIB, descriptors: 4096 };
        for (cells, cores, hosts) in [(1, 8, 1), (100, 8, 8), (4096, 2, 4), (7, 4, 4), (1031, 1, 2)]
        {
            let bounds = machine.size(Some(cores), None, Some(cells), 0).unwrap().bounds();
            let total =
                u32::from(bounds.hosts) * bounds.cells_per_host - u32::from(bounds.hosts_short);
            assert_eq!((bounds.hosts, total), (hosts, cells));
        }
    }

    #[test]
    fn a_small_machine_gets_fewer_cells_and_connections() {
        let machine = Machine { cores: 2, memory_bytes: 1024 * MIB, descriptors: 1024 };
        let sizing = machine.size(None, None, None, 20).unwrap();
        assert_eq!((sizing.hosts, sizing.cells), (2, 128));
        let listeners = [sizing.call_connections, sizing.control_connections];
        assert!(listeners.iter().map(|it| it.connections).sum::<usize>() < 1024 - 20);
        let error = machine.size(None, None, None, 1000).unwrap_err().to_string();
        assert!(error.contains("the hard limit (ulimit -Hn) is 1024"), "{error}");
    }
}
