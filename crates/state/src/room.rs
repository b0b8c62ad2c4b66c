//! How much of a disk tenants may fill.
//!
//! A node keeps a *reserve* for its journal, checkpoints and logs, for compacting packs and for repairs.
//! It also keeps room for a second copy of its rows, which a snapshot or a split makes. A tenant may
//! store more in a shard while it holds less there than a multiple of what is left on every replica. So
//! as a disk fills, the heaviest tenant is refused first, and the others go on. See `journal/disk-space.md`.

use serde::{Deserialize, Serialize};

/// The reserve is one part in this many of a small disk.
const RESERVE_PARTS: u64 = 8;
const RESERVE_BYTES_MAX: u64 = 1 << 30;
/// Room for what running downloads may yet fetch: the largest site, or as much again as a small disk's reserve.
const CACHED_BYTES_MAX: u64 = 4 << 30;
/// A log takes at most this part of what is free.
const LOG_PARTS: u64 = 32;
/// Alone, a tenant gets four fifths of the room for its code, or four ninths for its rows.
const GREED: u64 = 4;
/// A tenant that holds less than this part of what is free may also use the room for the copy, and half
/// of the reserve.
const LIGHT_PARTS: u64 = 16;
/// A change of less than this part of what is free wakes nobody.
const NEWS_PARTS: u64 = 256;

/// What a node's store finds of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// With the blocks that the store holds and does not use.
    pub free_bytes: u64,
    pub rows_bytes: u64,
}

/// What a node has for each of its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    unneeded_bytes: u64,
    light_bytes: u64,
    is_short: bool,
    refuses_copy: bool,
    hangs: bool,
}

impl Room {
    /// With whether the node wants code or a snapshot that does not fit. Its disk need not be short for that.
    pub fn refusing_copy(self, refuses_copy: bool) -> Room {
        Room { refuses_copy, ..self }
    }

    /// With whether one of the node's writes has been under way for seconds.
    pub fn hanging(self, hangs: bool) -> Room {
        Room { hangs, ..self }
    }

    /// Whether a copy of a group would not fit.
    pub fn is_crowded(self) -> bool {
        self.is_short || self.refuses_copy
    }

    pub fn hangs(self) -> bool {
        self.hangs
    }
}

impl DiskSpace {
    /// Until a driver has said.
    pub const AMPLE: DiskSpace =
        DiskSpace { total_bytes: 1 << 50, free_bytes: 1 << 50, rows_bytes: 0 };

    fn reserve_bytes(self) -> u64 {
        (self.total_bytes / RESERVE_PARTS).min(RESERVE_BYTES_MAX)
    }

    /// What is free beyond the reserve and a copy of the rows.
    fn unneeded_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes() + self.rows_bytes)
    }

    /// Whether the change is worth an event.
    pub fn differs_from(self, old: DiskSpace) -> bool {
        let [free, rows] =
            [self.free_bytes.abs_diff(old.free_bytes), self.rows_bytes.abs_diff(old.rows_bytes)];
        free + rows > self.free_bytes / NEWS_PARTS
    }

    /// Whether a tenant may soon be refused for rows that are dead.
    pub fn is_tight(self) -> bool {
        self.unneeded_bytes() <= self.rows_bytes / 2
    }

    /// Whether the reserve is in use.
    pub fn is_short(self) -> bool {
        self.free_bytes < self.reserve_bytes()
    }

    /// Whether the files of a site that the node is no replica of would leave its reserve alone.
    pub fn may_cache_files(self) -> bool {
        self.free_bytes
            >= self.reserve_bytes() + (self.total_bytes / RESERVE_PARTS).min(CACHED_BYTES_MAX)
    }

    /// Whether a second copy of `code_bytes` may keep the `copy_bytes` that it has taken. It must leave the
    /// reserve, and either as much as it took or enough for a tenant that holds everything to go on.
    pub fn affords_copy_of_code(self, code_bytes: u64, copy_bytes: u64) -> bool {
        let needed_bytes = self.rows_bytes + (self.rows_bytes + code_bytes) / GREED;
        self.free_bytes >= self.reserve_bytes() + needed_bytes.min(copy_bytes)
    }

    /// Whether a copy of rows that has taken `bytes` must stop, to leave room for commits.
    pub fn stops_copy(self, bytes: u64) -> bool {
        self.free_bytes < bytes.min(self.reserve_bytes() / 2)
    }

    /// What one replica's log may take. Each is on the disk twice while a checkpoint is written.
    pub fn log_bytes_max(self) -> usize {
        (self.free_bytes / LOG_PARTS) as usize
    }

    pub fn room(self, shards: usize) -> Room {
        let shards = shards.max(1) as u64;
        let usable_bytes = self.free_bytes.saturating_sub(self.reserve_bytes() / 2);
        Room {
            unneeded_bytes: self.unneeded_bytes() / shards,
            light_bytes: usable_bytes / LIGHT_PARTS / shards,
            is_short: self.is_short(),
            refuses_copy: false,
            hangs: false,
        }
    }
}

/// Whether a quorum of the disks have their reserves whole.
pub fn has_quorum(rooms: impl Iterator<Item = Room>, quorum: usize) -> bool {
    rooms.filter(|room| !room.is_short).count() >= quorum
}

/// What one tenant may hold in a shard whose replicas have these rooms, of which `promised_bytes` are
/// spoken for. Tenants stop before the reserve, so a disk that is short was filled by something else. It
/// holds nobody back while a quorum has room.
pub fn allowance(
    rooms: impl Iterator<Item = Room> + Clone,
    quorum: usize,
    promised_bytes: u64,
) -> u64 {
    let are_spared = has_quorum(rooms.clone(), quorum);
    let allowance = |room: Room| {
        (GREED * room.unneeded_bytes.saturating_sub(promised_bytes)).max(room.light_bytes)
    };
    rooms.filter(|room| !(room.is_short && are_spared)).map(allowance).min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn disk(rows_bytes: u64, other_bytes: u64) -> DiskSpace {
        let total_bytes = 1500 * MIB;
        DiskSpace { total_bytes, free_bytes: total_bytes - rows_bytes - other_bytes, rows_bytes }
    }

    fn allowed(disks: [DiskSpace; 3]) -> u64 {
        allowance(disks.iter().map(|disk| disk.room(1)), 2, 0)
    }

    #[test]
    fn floods_in_turn_leave_room_for_a_copy_and_for_a_lighter_tenant() {
        let mut all = 0;
        for _ in 0..2 {
            let held =
                (0..).step_by(MIB as usize).find(|it| *it >= allowed([disk(all + it, 0); 3]));
            all += held.unwrap();
        }
        assert!(disk(all, 0).unneeded_bytes() > 0 && all > 600 * MIB);
        assert!(allowed([disk(all, 0); 3]) > 50 * MIB);
    }

    #[test]
    fn a_large_copy_of_the_code_is_afforded_only_if_a_tenant_that_holds_everything_is_admitted() {
        let sizes = || (0..1500).step_by(20).map(|it| it * MIB);
        for (rows, code) in sizes().flat_map(|rows| sizes().map(move |code| (rows, code))) {
            if rows + 2 * code > 1500 * MIB {
                continue;
            }
            let after = disk(rows, 2 * code);
            let is_admitted = allowed([after; 3]) + GREED > rows + code;
            let is_small = after.free_bytes >= after.reserve_bytes() + code;
            let is_afforded = after.affords_copy_of_code(code, code);
            assert_eq!(
                is_afforded,
                !after.is_short() && (is_admitted || is_small),
                "{rows} {code}"
            );
        }
    }

    #[test]
    fn the_fullest_disk_decides_unless_it_is_short_and_a_quorum_is_not() {
        let (empty, half, short) = (disk(0, 0), disk(0, 750 * MIB), disk(0, 1450 * MIB));
        assert_eq!(allowed([empty, half, empty]), allowed([half; 3]));
        assert_eq!(allowed([empty, half, short]), allowed([half; 3]));
        assert_eq!(allowed([empty, short, short]), 0);
    }
}
