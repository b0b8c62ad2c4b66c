//! Comparing this node's [health](crate::membership::health) with its mates', and giving up the lead while it is sick.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::{GroupId, NodeId};
use torpor_state::planted::Bug;

use super::Node;
use crate::io::Io;
use crate::membership::health::{Mates, is_much_worse};
use crate::shard::group::Group;
use crate::telemetry::note::Note;
use crate::wire::PeerStatus;

/// An attempt holds back proposals for up to five ticks, so they get their turn between two that fail.
const ATTEMPT_TICKS: u32 = 7;
/// A handover takes several envelopes in a row. Followers wait this long for one, and then elect a leader themselves.
const HANDOVER_TICKS: u32 = 3;
/// A disk that is quicker costs no lease.
const OUTPACED_MIN: Duration = Duration::from_millis(125);
/// The usual waits outlast a move on disks that are quicker.
const SLOW_MIN: Duration = Duration::from_millis(40);
/// Disks that take so long have stalled, and may stay so for any time.
const STALLED_MIN: Duration = Duration::from_secs(2);
/// One after another, from its pause to the first command of its successor.
const SYNCS_IN_A_MOVE: u32 = 10;
const SLOWNESS_MAX: Duration = Duration::from_secs(8);

/// The attempts to hand over the lead.
#[derive(Default)]
pub(super) struct Yielding {
    attempts: usize,
    rest_ticks: u32,
    /// For how long this node has followed a sick leader.
    waited_ticks: u32,
}

impl Io {
    /// How much longer than usual `group` may take to elect a leader or to move, by what a quorum of its
    /// replicas says of their delay. A key waits so much longer for its ledger.
    pub fn slowness(&self, group: GroupId) -> Duration {
        (self.slow_sync(group) * SYNCS_IN_A_MOVE).min(SLOWNESS_MAX)
    }

    /// That delay, if it is long enough to matter.
    pub fn slow_sync(&self, group: GroupId) -> Duration {
        let replicas = self.config.map.replicas(group).iter();
        let mut delays: Vec<_> =
            replicas.filter_map(|it| Some(self.peers.peer_status(*it, self.now)?.delay)).collect();
        delays.sort_unstable();
        // Outside its pool a node hears few statuses, and goes by its own.
        let own = self.peers.peer_status(self.config.node, self.now).map(|it| &it.delay);
        let delay = delays.get(self.config.map.quorum(group) - 1).or(own);
        delay.copied().filter(|it| (SLOW_MIN..STALLED_MIN).contains(it)).unwrap_or_default()
    }
}

impl Node {
    fn other_replicas(&self, group: GroupId) -> impl Iterator<Item = &PeerStatus> {
        let io = &self.io;
        let others = io.config.map.replicas(group).iter().filter(|it| **it != io.config.node);
        others.filter_map(|it| io.peers.peer_status(*it, io.now))
    }

    fn own_groups(&self) -> impl Iterator<Item = GroupId> {
        self.replicas().map(|(id, _)| *id).filter(|id| self.io.config.map.group(*id).is_some())
    }

    /// The delay that a quorum of the other replicas keeps to, as [`Mates::delay`] describes it.
    pub(super) fn quorums_delay(&self, delay: fn(&PeerStatus) -> Duration) -> Option<Duration> {
        let of_group = |group| {
            let mut ready: Vec<_> =
                self.other_replicas(group).filter(|it| it.ready).map(delay).collect();
            ready.sort_unstable();
            ready.get(self.io.config.map.quorum(group) - 1).copied()
        };
        self.own_groups().map(of_group).collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    fn mates(&self) -> Mates {
        let map = &self.io.config.map;
        let are_sick = self.own_groups().any(|group| {
            let sick = self.other_replicas(group).filter(|it| it.sick.is_some()).count();
            map.replicas(group).len() <= map.quorum(group) + sick
        });
        Mates { delay: self.quorums_delay(|it| it.delay), are_sick }
    }

    /// Its health shows a node that is slow for long, and its calls' checks one that stalls now and then.
    pub(super) fn call_delay(&self, now: Instant) -> Duration {
        self.health.delay + self.io.peers.clock.check_delay(now)
    }

    /// Whether its disk is about to cost it a lease, and the calls that it holds then, while faster replicas serve.
    pub(super) fn is_outpaced(&self) -> bool {
        let (io, own) = (&self.io, self.health.syncs.at_least(self.io.now));
        let has_faster = |group| {
            let is_faster = |it: &PeerStatus| is_much_worse(own, it.delay);
            self.other_replicas(group).any(|it| it.serves.contains(&group) && is_faster(it))
        };
        own >= OUTPACED_MIN
            && self.leases.is_failing(io.now)
            && io.config.map.groups_of(io.config.node).filter(|it| !it.is_root()).all(has_faster)
    }

    pub(super) fn tick_health(&mut self) {
        let (mates, was_sick) = (self.mates(), self.health.sickness().is_some());
        let io = &mut self.io;
        // A queue of its own making delays only what it sends, and would move with the lead.
        let is_queuing = io.peers.sends_bulk(io.now) && !io.planted(Bug::SickByOwnQueue);
        self.health.links.tick(|mate| Some(io.peers.lateness_at(mate)? * u32::from(!is_queuing)));
        self.health.tick(mates, io.config.planted, io.now);
        let is_sick = self.health.sickness().is_some();
        if is_sick != was_sick {
            io.note(if is_sick { Note::FellSick } else { Note::WellAgain }, None);
        }
        if io.planted(Bug::SickLeaderStays) {
            return;
        }
        self.yielding.rest_ticks = self.yielding.rest_ticks.saturating_sub(1);
        if is_sick && self.yielding.rest_ticks == 0 {
            self.yield_all(mates.delay.unwrap_or_default());
        }
        self.replace_sick_leaders();
    }

    fn replace_sick_leaders(&mut self) {
        let (io, waited_ticks) = (&self.io, &mut self.yielding.waited_ticks);
        let is_sick = |leader: &NodeId| *leader != io.config.node && io.peers.is_sick(*leader);
        let sick_leader = |group: &Group| group.replica.leader().filter(is_sick);
        let follows_any = self.groups.values().any(|group| sick_leader(group).is_some());
        *waited_ticks = if follows_any { waited_ticks.saturating_add(1) } else { 0 };
        if *waited_ticks > HANDOVER_TICKS {
            for group in self.groups.values_mut() {
                sick_leader(group).into_iter().for_each(|it| group.replica.peer_gone(it, io));
            }
        }
    }

    /// To the replicas that are not much worse than `usual`.
    fn yield_all(&mut self, usual: Duration) {
        let (io, Yielding { attempts, rest_ticks, .. }) = (&mut self.io, &mut self.yielding);
        for (id, group) in self.groups.iter_mut().filter(|(_, group)| group.replica.leads()) {
            let is_well = |node: &NodeId| {
                let peer_status = io.peers.peer_status(*node, io.now);
                peer_status.is_some_and(|it| it.sick.is_none() && !is_much_worse(it.delay, usual))
            };
            let well: Vec<_> = group.fit_to_lead(io).into_iter().filter(is_well).collect();
            // Groups and attempts take turns among them.
            if let Some(turn) = (id.0 as usize + *attempts).checked_rem(well.len()) {
                io.note(Note::SickYielded, *id);
                group.replica.yield_to(well[turn]);
                *rest_ticks = ATTEMPT_TICKS;
            }
        }
        *attempts += usize::from(*rest_ticks > 0);
    }
}
