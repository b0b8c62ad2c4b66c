//! How a node divides its memory. The parts add up to the whole, so all can be full at once.
//!
//! Most parts are a fraction of the memory, but at least what their largest item needs. Guests and
//! their code get the rest.

use crate::code::JOB_BYTES_MIN;

pub(super) const MIB: usize = 1 << 20;
/// The least that the floors below leave room in. A machine that is sold as 512 MiB has about this.
pub(super) const BYTES_MIN: usize = 448 * MIB;
/// A node leaves cores unused that have less than this each, since their hosts could run little.
const BYTES_PER_CORE_MIN: usize = 384 * MIB;
/// With less, there is no room for what the allocator keeps of freed memory.
const BYTES_PER_CORE_AMPLE: usize = 1536 * MIB;
/// The program, and the front process's threads and small tables.
const BASE_BYTES: usize = 24 * MIB;
/// An idle cell host with its rings, an idle compiler, and a call thread.
const BASE_BYTES_PER_CORE: usize = 12 * MIB;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Memory {
    pub total: usize,
    /// Those that the node uses.
    pub cores: u16,
    /// Connections, seats and bodies at the listeners.
    pub clients: usize,
    /// Bodies at the control listener.
    pub uploads: usize,
    /// Bodies of guests' outbound requests.
    pub outbound: usize,
    /// Envelopes for all peers that are not yet sent.
    pub to_peers: usize,
    /// Envelopes that the core has not taken.
    pub from_peers: usize,
    /// A half for code on its way to the disks, and a half for transfers and the bases of uploads.
    pub code_in_passing: usize,
    /// A quarter each for routes, guests' logs, the store's cache, and its changes.
    pub caches: usize,
    /// Those that clients have asked for.
    pub certificates: usize,
    /// The history of its calls.
    pub records: usize,
    /// The tails of its groups' logs.
    pub logs: usize,
    /// Compiles may borrow more.
    pub compiles: usize,
    pub loaded_code: usize,
    /// With the pages that hosts keep between calls.
    pub guests: usize,
}

impl Memory {
    /// For a command that works on a node's files.
    pub fn least() -> Memory {
        Memory::divide(BYTES_MIN, 1)
    }

    pub fn is_tight(self) -> bool {
        self.total < usize::from(self.cores) * BYTES_PER_CORE_AMPLE
    }

    pub fn divide(total: usize, cores: u16) -> Memory {
        assert!(total >= BYTES_MIN);
        let cores = usize::from(cores).min(total / BYTES_PER_CORE_MIN);
        let mut rest = total - BASE_BYTES - cores * BASE_BYTES_PER_CORE;
        let mut take = |one_in: usize, mib_min: usize, mib_max: usize| {
            let part = (total / one_in).clamp(mib_min * MIB, mib_max * MIB);
            rest -= part;
            part
        };
        let clients = take(7, 96, 4096);
        let uploads = take(18, 32, 1024);
        let outbound = take(32, 28, 1024);
        let to_peers = take(16, 40, 1024);
        let from_peers = take(64, 8, 256);
        let code_in_passing = take(32, 16, 1024);
        let caches = take(32, 16, 128);
        let records = take(256, 2, 64);
        let certificates = take(256, 1, 256);
        let logs = take(32, 16, 256);
        let compiles = take(24, 2 * JOB_BYTES_MIN / MIB, 4096);
        let loaded_code = (rest / 5).min(cores * 1024 * MIB);
        Memory {
            total,
            cores: cores as u16,
            clients,
            uploads,
            outbound,
            to_peers,
            from_peers,
            code_in_passing,
            caches,
            certificates,
            records,
            logs,
            compiles,
            loaded_code,
            guests: rest - loaded_code,
        }
    }
}
