//! Finding where a shard's wall time has stepped ahead, by comparing it with the time that has passed.
//!
//! Clocks are often set while a shard has no leader. So every replica watches, and the store passes the node's own
//! reading on to its next process. Only a reboot starts the machine's count of time anew, and ends the watch.

use std::collections::BTreeMap;

use torpor_model::Instant;
use torpor_state::disk::{GroupWrite, RecoveredGroup, Trust, Vote, Write};
use torpor_state::map::GroupId;
use torpor_state::schedules::{Outlook, ScheduleCommand};

use super::WallTime;
use crate::config::{LEASE, max_elapsed};
use crate::io::Io;

const LEASE_MS: u64 = LEASE.as_millis() as u64;

#[derive(Default)]
pub(crate) struct Leaps {
    shards: BTreeMap<GroupId, Watch>,
    /// When the machine booted, by its wall clock. It is kept only once a shard has gone back since then.
    boot_unix_ms: Option<u64>,
    is_unstored: bool,
}

#[derive(Default)]
struct Watch {
    last: Option<(u64, Instant)>,
    /// From when to when.
    unlogged: Option<(u64, u64)>,
    /// It began with the store's reading, and has yet to be compared with the shard's.
    is_from_store: bool,
    /// The latest time that the shard's log has seen, or the end of time if no leap could matter there. Zero until it is known.
    logged_ms: u64,
}

fn since_boot_ms(io: &Io) -> u64 {
    (io.on_machine(io.now).0 - Instant(0)).as_millis() as u64
}

impl Leaps {
    /// `mark` is the store's [`GroupId::WALL_CLOCK`].
    pub fn new(mark: RecoveredGroup, io: &Io) -> Leaps {
        let boot_unix_ms = (mark.trust == Trust::Whole).then_some(mark.vote.term);
        let last = boot_unix_ms.map(|it| (it + since_boot_ms(io), io.now));
        let watch = || Watch { last, is_from_store: last.is_some(), ..Watch::default() };
        let shards = io
            .config
            .map
            .groups_of(io.config.node)
            .filter(|it| !it.is_root())
            .map(|it| (it, watch()))
            .collect();
        Leaps { shards, boot_unix_ms, is_unstored: false }
    }

    /// Takes what any replica has applied.
    pub fn applied(&mut self, group: GroupId, outlook: &Outlook) {
        let is_behind = outlook.reached_ms < outlook.rewound_from_ms;
        if is_behind {
            self.boot_unix_ms.get_or_insert(u64::MAX);
        }
        self.shards.entry(group).or_default().logged_ms =
            if is_behind { outlook.reached_ms.max(outlook.leapt_to_ms) } else { u64::MAX };
    }

    /// Until they are, the next process needs the reading from before a step ahead.
    fn are_past(&self, unix_ms: u64) -> bool {
        self.shards.values().all(|watch| watch.logged_ms > unix_ms + LEASE_MS)
    }

    pub fn is_unstored(&self) -> bool {
        self.is_unstored
    }

    pub fn store_with(&mut self, write: &mut Write) {
        if std::mem::take(&mut self.is_unstored) {
            let vote = self.boot_unix_ms.map(|term| Vote { term, candidate: None });
            let mark = GroupWrite { vote, whole: true, ..GroupWrite::default() };
            write.groups.insert(GroupId::WALL_CLOCK, mark);
        }
    }

    /// A reading may be late by a lease.
    pub(super) fn watch(&mut self, group: GroupId, unix_ms: u64, now: Instant) {
        let Watch { last, unlogged, .. } = self.shards.entry(group).or_default();
        let Some((last_ms, at)) = last.replace((unix_ms, now)) else { return };
        let from_ms = last_ms + (now - at).as_millis() as u64;
        if unix_ms > last_ms + max_elapsed(now - at).as_millis() as u64 + LEASE_MS {
            *unlogged = Some((unlogged.map_or(from_ms, |it| it.0.min(from_ms)), unix_ms));
        } else if unix_ms + LEASE_MS < from_ms {
            *unlogged = None;
        }
    }

    /// It comes before any claim, until the shard's last leap is this one.
    pub(super) fn command(&mut self, group: GroupId, outlook: &Outlook) -> Option<ScheduleCommand> {
        let Watch { unlogged, is_from_store, .. } = self.shards.get_mut(&group)?;
        if outlook.reached_ms > 0 && std::mem::take(is_from_store) {
            // This node's clock was behind the shard's, or its process counts from another boot time, as in a time namespace.
            unlogged.take_if(|(from_ms, _)| *from_ms + LEASE_MS < outlook.reached_ms);
        }
        unlogged.take_if(|(_, to_ms)| *to_ms == outlook.leapt_to_ms);
        let (from_ms, to_ms) =
            unlogged.filter(|(from_ms, _)| *from_ms < outlook.rewound_from_ms)?;
        Some(ScheduleCommand::Leap { from_ms, to_ms })
    }
}

impl Io {
    /// On every tick.
    pub(crate) fn watch_for_leaps(&mut self) {
        let (map, node) = (self.config.map.clone(), self.config.node);
        self.leaps.shards.retain(|group, _| map.replicas(*group).contains(&node));
        for group in map.groups_of(node).filter(|it| !it.is_root()) {
            if let Some(time) = WallTime::of(group, self) {
                self.leaps.watch(group, time.unix_ms(), self.now);
            }
        }
        let own = self.wall_clocks.read(node, self.now);
        let boot_unix_ms =
            own.map(|it| (it.as_millis() as u64).saturating_sub(since_boot_ms(self)));
        if let Some((kept, present)) = self.leaps.boot_unix_ms.zip(boot_unix_ms)
            && kept.abs_diff(present) > LEASE_MS / 2
            && (present < kept || self.leaps.are_past(kept + since_boot_ms(self)))
        {
            (self.leaps.boot_unix_ms, self.leaps.is_unstored) = (Some(present), true);
        }
    }
}
