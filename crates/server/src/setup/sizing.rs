//! How many of everything a node has, from its file, its machine and its cgroup.
//!
//! All of it is chosen once, at the start.

use anyhow::{Context, anyhow, ensure};
use procfs::{Current, Meminfo};
use rustix::process::{Resource, Rlimit};
use torpor_cell::{CELLS_MAX, NARROW_CELLS_PER_WIDE, cells_within, guest_bytes_within};
use torpor_core::config::Bounds;
use torpor_model::Size;

use super::cgroup;
use super::memory::{self, MIB, Memory};
use crate::code::JOB_BYTES_MIN;
use crate::code::queue::Capacity;
use crate::edge::{Crowd, SEAT_BYTES};

/// Each takes addresses, and a part of the pages that its host keeps between calls.
const WIDE_CELLS_PER_CORE: usize = 256;
const MEMORY_BYTES_PER_WIDE_CELL: usize = 8 * MIB;
/// Cells far outnumber cores, because guests wait. It is the hosts' memory that bounds large guests.
const CELLS_PER_CORE: usize = 2048;
const MEMORY_BYTES_PER_CELL: usize = 3 * MIB / 2;
/// A call can keep a file open in its host, whose cache of code needs the others.
const DESCRIPTORS_PER_CELL: usize = 4;
/// The memory for which the core's tables take one call.
const MEMORY_BYTES_PER_CALL: usize = 32 << 10;
/// A node has more groups, but only large writes fill a log.
const FULL_LOGS: usize = 4;
const CONNECTIONS_MAX: usize = 65_536;
/// Enough to prepare a Python app.
const RESERVE_BYTES_MAX: usize = 8 * JOB_BYTES_MIN;
/// For the store, code files, children and listeners.
const DESCRIPTORS_RESERVED: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Machine {
    cores: u16,
    memory_bytes: usize,
    /// The address space of one process.
    addresses: u64,
    descriptors: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizing {
    pub memory: Memory,
    pub hosts: u16,
    pub cells: u32,
    /// Those of the `cells` that take only the usual guests.
    pub narrow_cells_per_host: u32,
    pub code_cache_bytes_per_host: usize,
    pub guest_bytes_per_host: usize,
    pub compiles: Capacity,
    pub call_threads: usize,
    /// The others are spare, for refusing a flood.
    pub main_call_threads: usize,
    pub link_threads: usize,
    pub store_readers: usize,
    pub call_connections: Crowd,
    pub control_connections: Crowd,
    pub outbound_connections: usize,
    pub seats: usize,
    /// Large heads and bodies at the call listener. A quarter as much is a reserve for responses.
    pub body_bytes: usize,
}

impl Sizing {
    /// Some hosts may use one fewer.
    pub fn cells_per_host(self) -> u32 {
        self.cells.div_ceil(self.hosts.into())
    }

    pub fn bounds(self) -> Bounds {
        let hosts_short = (u32::from(self.hosts) * self.cells_per_host() - self.cells) as u16;
        let most = Bounds::new(self.hosts, self.cells_per_host());
        let calls = most.calls.min(self.memory.total / MEMORY_BYTES_PER_CALL);
        Bounds {
            hosts_short,
            calls: calls.max(2 * self.cells as usize),
            queue_calls: calls / 4,
            unsent_body_bytes: self.memory.to_peers / 2,
            route_cache_bytes: self.memory.caches / 4,
            log_bytes: most.log_bytes.min(self.memory.logs / FULL_LOGS),
            ..most
        }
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
        let installed = Meminfo::current().context("cannot read the machine's memory")?.mem_total;
        let limit = cgroup::memory_limit("/proc/self".as_ref());
        let memory_bytes = limit.map_or(installed, |limit| limit.min(installed));
        Ok(Machine {
            cores: machine_cores(),
            memory_bytes: memory_bytes as usize,
            addresses: addresses(),
            descriptors,
        })
    }

    /// A node that is given some of the cores takes the same share of the memory, unless told how much.
    pub fn memory(self, cores: Option<u16>, memory: Option<Size>) -> anyhow::Result<Memory> {
        ensure!(
            self.memory_bytes >= memory::BYTES_MIN,
            "a node needs {} of memory, but its machine or cgroup has {}",
            Size(memory::BYTES_MIN as u64),
            Size((self.memory_bytes / MIB * MIB) as u64)
        );
        let cores = cores.unwrap_or(self.cores);
        let share = self.memory_bytes / usize::from(self.cores) * usize::from(cores);
        let wanted = memory.map_or(share, |it| it.0 as usize);
        Ok(Memory::divide(wanted.clamp(memory::BYTES_MIN, self.memory_bytes), cores))
    }

    pub fn size(
        self,
        memory: Memory,
        cells: Option<u32>,
        peer_sockets: usize,
    ) -> anyhow::Result<Sizing> {
        let cores = usize::from(memory.cores);
        let cells_per_host_max = cells_within(self.addresses).map_err(|needed| {
            let (needed, limit) = (needed.div_ceil(1 << 30), self.addresses >> 30);
            anyhow!("a cell host needs {needed}GiB of address space, but the limit (ulimit -v) is {limit}GiB")
        })?;
        let wide_cells = (memory.total / cores / MEMORY_BYTES_PER_WIDE_CELL)
            .min(WIDE_CELLS_PER_CORE.min(cells_per_host_max as usize));
        let cells_per_core = (memory.total / cores / MEMORY_BYTES_PER_CELL)
            .min(CELLS_PER_CORE.min(self.descriptors / DESCRIPTORS_PER_CELL));
        let narrow_cells_per_host = match cells {
            Some(_) => 0,
            None => (cells_per_core.saturating_sub(wide_cells) as u32)
                .min((cells_per_host_max - wide_cells as u32) * NARROW_CELLS_PER_WIDE),
        };
        let wide_cells = cells.unwrap_or((cores * wide_cells) as u32);
        let cells = wide_cells + cores as u32 * narrow_cells_per_host;
        let hosts =
            hosts_within(wide_cells, memory.cores, cells_per_host_max).with_context(|| {
                format!(
                    "with {} of memory and {}GiB of address space",
                    Size((memory.total / MIB * MIB) as u64),
                    self.addresses >> 30
                )
            })?;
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
        let sixteenths = |parts: usize| memory.clients / 16 * parts;
        let per_host = |bytes: usize| bytes / usize::from(hosts);
        let own_reserve_bytes = (memory.compiles / 2).min(RESERVE_BYTES_MAX);
        let call_threads = (cores - cores / 4).min(24);
        // That is the front's part of a short call. Such calls stay on half of the hosts.
        let main_call_threads = (cores * 5 / 8).clamp(1, call_threads);
        Ok(Sizing {
            memory,
            hosts,
            cells,
            narrow_cells_per_host,
            code_cache_bytes_per_host: per_host(memory.loaded_code),
            guest_bytes_per_host: guest_bytes_within(per_host(memory.guests) as u64) as usize,
            compiles: Capacity {
                processes: cores.min(64) + 1,
                cores,
                reserve_bytes: (memory.total / 8).clamp(own_reserve_bytes, RESERVE_BYTES_MAX),
                own_reserve_bytes,
                common_bytes: memory.total / 2 - own_reserve_bytes,
                own_bytes: memory.compiles - own_reserve_bytes,
                node_bytes: memory.total,
            },
            call_threads,
            main_call_threads,
            link_threads: cores.div_ceil(4).min(4),
            store_readers: cores.clamp(2, 4),
            call_connections: Crowd {
                connections: connections - control_connections,
                bytes: sixteenths(3),
            },
            control_connections: Crowd { connections: control_connections, bytes: sixteenths(1) },
            outbound_connections,
            // The main call threads alone can fill the cells.
            seats: (sixteenths(2) / SEAT_BYTES)
                .max((cells + wide_cells) as usize * call_threads / main_call_threads),
            body_bytes: sixteenths(8),
        })
    }
}

/// Stacks lie near the top of what the processor can address, and the upper half is in one piece.
fn addresses() -> u64 {
    let limit = rustix::process::getrlimit(Resource::As).current.unwrap_or(u64::MAX);
    limit.min(std::ptr::from_ref(&limit).addr() as u64 / 2)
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

/// On a machine that limits nothing.
pub(super) fn hosts_for(cells: u32, cores: u16) -> anyhow::Result<u16> {
    hosts_within(cells, cores, CELLS_MAX)
}

/// One for each core, unless that leaves a host with no cell or with too many.
fn hosts_within(cells: u32, cores: u16, cells_per_host_max: u32) -> anyhow::Result<u16> {
    const HOSTS_PER_CORE_MAX: u16 = 32;
    let most = u32::from(cores.saturating_mul(HOSTS_PER_CORE_MAX)) * cells_per_host_max;
    ensure!(
        (1..=most).contains(&cells),
        "a node with {cores} cores has 1 to {most} cells, not {cells}"
    );
    Ok(u32::from(cores).clamp(cells.div_ceil(cells_per_host_max), cells) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine(cores: u16, mib: usize, descriptors: usize) -> Machine {
        Machine { cores, memory_bytes: mib * MIB, addresses: u64::MAX, descriptors }
    }

    fn size(
        machine: Machine,
        cores: Option<u16>,
        cells: Option<u32>,
        sockets: usize,
    ) -> anyhow::Result<Sizing> {
        machine.size(machine.memory(cores, None)?, cells, sockets)
    }

    #[test]
    fn what_a_node_may_hold_fits_its_machine() {
        for (mib, cores) in
            (448..300_000).step_by(61).flat_map(|mib| [1, 2, 8, 96].map(|it| (mib, it)))
        {
            let sizing = size(machine(cores, mib, 4096), None, None, 0).unwrap();
            let Sizing { memory, compiles, guest_bytes_per_host, .. } = sizing;
            let parts = [
                usize::from(sizing.hosts)
                    * (guest_bytes_per_host + sizing.code_cache_bytes_per_host),
                compiles.own_reserve_bytes + compiles.own_bytes,
                sizing.call_connections.bytes + sizing.control_connections.bytes,
                sizing.seats * SEAT_BYTES + sizing.body_bytes / 4 * 5,
                memory.uploads + memory.outbound + memory.to_peers + memory.from_peers,
                memory.code_in_passing
                    + memory.caches
                    + memory.certificates
                    + memory.logs
                    + memory.records,
            ];
            assert!(parts.iter().sum::<usize>() < mib * MIB, "{sizing:?}");
            assert!(guest_bytes_per_host >= 48 * MIB, "{sizing:?}");
            assert!(compiles.own_bytes <= compiles.common_bytes, "{sizing:?}");
        }
        let error = size(machine(1, 256, 4096), None, None, 0).unwrap_err().to_string();
        assert!(error.contains("its machine or cgroup has 256MiB"), "{error}");
    }

    #[test]
    fn any_number_of_cells_is_spread_over_all_cores() {
        let machine = machine(8, 8192, 4096);
        for (cells, cores, hosts) in [(1, 8, 1), (100, 8, 8), (4096, 2, 4), (7, 4, 4), (1031, 1, 2)]
        {
            let bounds = size(machine, Some(cores), Some(cells), 0).unwrap().bounds();
            let total =
                u32::from(bounds.hosts) * bounds.cells_per_host - u32::from(bounds.hosts_short);
            assert_eq!((bounds.hosts, total), (hosts, cells));
        }
    }

    #[test]
    fn a_small_machine_gets_fewer_cells_and_connections() {
        let machine = machine(2, 1024, 1024);
        let sizing = size(machine, None, None, 20).unwrap();
        assert_eq!((sizing.hosts, sizing.cells, sizing.narrow_cells_per_host), (2, 512, 192));
        let listeners = [sizing.call_connections, sizing.control_connections];
        assert!(listeners.iter().map(|it| it.connections).sum::<usize>() < 1024 - 20);
        let error = size(machine, None, None, 1000).unwrap_err().to_string();
        assert!(error.contains("the hard limit (ulimit -Hn) is 1024"), "{error}");
    }
}
