//! How much of a disk tenants may fill.
//!
//! A node keeps a *reserve* for its journal, checkpoints and logs, for compacting packs and for repairs.
//! It also keeps room for a second copy of its rows, which a snapshot or a split makes. Of what is
//! left, a tenant may take more while it holds less than a multiple of that. So as a disk fills, the
//! heaviest tenant is refused first, and the others go on.

/// The reserve is one part in this many of a small disk.
const RESERVE_PARTS: u64 = 8;
const RESERVE_BYTES_MAX: u64 = 1 << 30;

/// What a node's store finds of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// With the blocks that the store holds and does not use.
    pub free_bytes: u64,
    pub rows_bytes: u64,
}

impl DiskSpace {
    fn reserve_bytes(self) -> u64 {
        (self.total_bytes / RESERVE_PARTS).min(RESERVE_BYTES_MAX)
    }

    /// What is free beyond the reserve and a copy of the rows.
    fn unneeded_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes() + self.rows_bytes)
    }

    /// Whether a tenant may soon be refused for rows that are dead.
    pub fn is_tight(self) -> bool {
        self.unneeded_bytes() <= self.rows_bytes / 2
    }
}
