//! Whether a node that has started knows all the groups that count on it.
//!
//! Until it does, it is not ready, as it may have lost its disk in a group that it has not heard of.
//! Nor does it collect code, as it could not fence that group's uploads. Afterwards no group can come
//! to count on it unawares, because each future replica first reports to the parent's leader.
//!
//! A whole disk has stored each map under which it reported. Any other, as after a reboot, asks the
//! root, which has planned every group. Its peers' word would not do: they may be as stale as it is.
//! Where it is the root's only replica, it goes by its own word, and asks again once the root has moved.

use std::sync::Arc;

use torpor_model::Instant;
use torpor_model::api::Membership;
use torpor_state::disk::{GroupWrite, Trust, Write};
use torpor_state::map::GroupId;
use torpor_state::planted::Bug;
use torpor_state::{Query, ShardResponse};

use super::Node;
use crate::shard::rpc::RpcCaller;
use crate::wire::Op;

/// A node with no group to rejoin has heard from each live neighbour by then.
const HEARD_TICKS: u64 = 10;

pub(super) struct MapCheck {
    source: Source,
    ticks: u64,
    pub found: bool,
}

/// Who vouches for the map.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Nobody,
    RootAsked,
    Root,
    /// The root, which is this node alone.
    Itself,
    Disk,
}

impl MapCheck {
    /// `trust` is the store's in [`GroupId::MAP`].
    pub fn new(trust: Trust) -> MapCheck {
        let source = if trust == Trust::Whole { Source::Disk } else { Source::Nobody };
        MapCheck { source, ticks: 0, found: false }
    }

    /// Whether the disk has yet to be told that its map can be trusted.
    pub fn is_unstored(&self) -> bool {
        self.found && self.source == Source::Root
    }

    /// A root that ends `unawares` was put back in time, and its word was stale.
    pub fn root_ended(&mut self, unawares: bool) {
        if self.source == Source::Itself {
            (self.source, self.found) = (Source::Nobody, self.found && !unawares);
        }
    }

    /// `write` stores the map in force, or a later one.
    pub fn store_with(&mut self, write: &mut Write) {
        if self.is_unstored() {
            write.groups.insert(GroupId::MAP, GroupWrite { whole: true, ..GroupWrite::default() });
            self.source = Source::Disk;
        }
    }
}

impl Node {
    pub(super) fn check_map(&mut self) {
        let (map_check, io) = (&mut self.map_check, &mut self.io);
        map_check.ticks += 1;
        if map_check.source == Source::Nobody {
            io.ask(
                io.config.map.root.group,
                Op::Query(Query::Map),
                RpcCaller::MapCheck,
                Instant::NEVER,
            );
            map_check.source = Source::RootAsked;
        }
    }

    pub(super) fn root_answered(&mut self, found: ShardResponse) {
        self.stirred = true;
        let root = self.groups.get(&self.io.config.map.root.group);
        let is_own_word = root.is_some_and(|it| it.replica.is_self_cleared());
        self.map_check.source = match found {
            ShardResponse::Map(map) => {
                self.io.gossip.learn(&map);
                if is_own_word { Source::Itself } else { Source::Root }
            }
            _ => Source::Nobody,
        };
    }

    /// Peers shut a removed node out, and so cannot tell it. Any shard that it has then lacks a lease.
    /// With none, it is in the cluster only while it hears a node that has one.
    pub(super) fn is_in_cluster(&self, now: Instant) -> bool {
        let seat = self.io.config.map.seats.get(&self.io.config.node);
        self.replicas().any(|(id, _)| !id.is_root())
            || self.io.planted(Bug::ReadyWhenRemoved)
            || seat.is_some_and(|seat| seat.membership != Membership::Leaving)
                && self.io.peers.any_serves(now)
    }

    pub(super) fn knows_its_groups(&self) -> bool {
        let (io, map) = (&self.io, &self.io.config.map);
        let (newest, holds_some) = (io.peers.newest_map(io.now), self.replicas().count() > 0);
        // A move in the root's map may be over, so that what seems a learner is a successor's replica.
        let none_released = || self.groups.values().all(|group| !group.replica.is_silent());
        let vouched = match self.map_check.source {
            Source::Nobody | Source::RootAsked => false,
            Source::Root | Source::Itself => none_released(),
            Source::Disk => true,
        };
        (vouched || io.planted(Bug::TrustStalePeers))
            && Arc::ptr_eq(map, io.gossip.known())
            && map.seats.get(&io.config.node).is_some_and(|it| it.membership != Membership::Joining)
            && self.replicas().all(|(_, group)| group.replica.is_ready())
            && newest.map_or(holds_some, |newest| newest <= io.gossip.version())
            && (holds_some || self.map_check.ticks >= HEARD_TICKS)
    }
}
