//! The wall clocks of this node and its peers, and the time that a group's replicas agree on.
//!
//! A wall clock may be wrong by any amount. No minority of them can move a group's time forward, or
//! have it set back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::cron::UNIX_SECONDS_MAX;

use crate::config::LEASE;
use crate::io::Io;
use crate::map::{Era, GroupId, NodeId};
use crate::wire::Message;

/// A peer's reading is late by its transit. So this node's own is preferred, if it is this close.
const AGREEMENT: Duration = Duration::from_millis(250);
const REPLICAS_TO_OUTVOTE: usize = 3;

/// The latest reading of each member: its time since the Unix epoch, and when that arrived.
#[derive(Default)]
pub(crate) struct WallClocks(BTreeMap<NodeId, (Duration, Instant)>);

#[derive(Clone, Copy)]
pub(crate) struct WallTime {
    /// A quorum of clocks has reached it.
    pub unix: Duration,
    /// A quorum of clocks has not passed it.
    pub latest_ms: u64,
    at: Instant,
}

impl WallClocks {
    pub fn set(&mut self, node: NodeId, unix: Duration, now: Instant) {
        self.0.insert(node, (unix.min(Duration::from_secs(UNIX_SECONDS_MAX)), now));
    }

    pub fn read(&self, node: NodeId, now: Instant) -> Option<Duration> {
        let (unix, at) = self.0.get(&node).filter(|(_, at)| now - *at < LEASE)?;
        Some(*unix + (now - *at))
    }
}

impl Io {
    pub fn share_wall_clock(&mut self) {
        let Some(unix) = self.wall_clocks.read(self.config.node, self.now) else { return };
        self.peers.send_within_groups(&Message::WallClock(unix));
        if self.era == Era::default() {
            return;
        }
        let few =
            self.config.map.shards.iter().filter(|it| it.replicas.len() < REPLICAS_TO_OUTVOTE);
        let nodes: BTreeSet<_> = few.flat_map(|shard| shard.replicas.iter().copied()).collect();
        for node in nodes {
            if node != self.config.node && self.peers.is_present(node, self.now) {
                self.peers.send(node, Message::WallClock(unix));
            }
        }
    }
}

impl WallTime {
    /// None until a quorum of the group's replicas has been heard.
    pub fn of(group: GroupId, io: &Io) -> Option<WallTime> {
        let (map, read) = (&io.config.map, |node| io.wall_clocks.read(node, io.now));
        let mut readings: Vec<_> = map.replicas(group).iter().copied().filter_map(read).collect();
        let mut quorum = map.quorum(group);
        // After a recovery there is one replica, whose clock others must be able to outvote.
        if readings.len() >= quorum && map.replicas(group).len() < REPLICAS_TO_OUTVOTE {
            readings = map.members.iter().filter_map(|member| read(member.id)).collect();
            quorum = readings.len() / 2 + 1;
        }
        readings.sort_unstable();
        let latest = *readings.get(quorum - 1)?;
        let reached = readings[readings.len() - quorum];
        let own = read(io.config.node).filter(|own| own.abs_diff(reached) < AGREEMENT);
        let latest_ms = latest.as_millis() as u64;
        Some(WallTime { unix: own.unwrap_or(reached), latest_ms, at: io.now })
    }

    pub fn unix_ms(self) -> u64 {
        self.unix.as_millis() as u64
    }

    /// How long after `unix_ms` it is `at`. That may be longer than this machine has been up.
    pub fn since(self, unix_ms: u64, at: Instant) -> Duration {
        (self.unix + (at - self.at)).saturating_sub(Duration::from_millis(unix_ms))
    }

    /// When it was or will be `unix_ms`, if no clock is set in between.
    pub fn instant(self, unix_ms: u64) -> Instant {
        let then = Duration::from_millis(unix_ms);
        self.at + then.saturating_sub(self.unix) - self.unix.saturating_sub(then)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_reaches_back_before_the_machine_started() {
        let (uptime, hour) = (Duration::from_secs(3), Duration::from_secs(3600));
        let time = WallTime { unix: hour, latest_ms: 0, at: Instant(0) + uptime };
        assert_eq!(time.since(0, time.at + uptime), hour + uptime);
    }
}
