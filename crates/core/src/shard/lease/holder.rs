//! The holder's side of route leases, for every shard that this node replicates.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::Instant;
use torpor_model::limits::TIMEOUT_MAX;
use torpor_state::map::{GroupId, Hash, NodeId};
use torpor_state::planted::Bug;
use torpor_state::{GroupTime, ShardResponse};

use super::RENEW_AFTER;
use super::deletions::Deletions;
use super::interim::{EXTENSION_MAX, Interim, UNRENEWED_AFTER, runs_short};
use super::subleases::HeldSubleases;
use super::sublessor::Sublessor;
use crate::config::{LEASE, max_elapsed};
use crate::io::{Io, Signal};
use crate::telemetry::note::Note;
use crate::wire::LeaderMessage;

/// Beyond it, the oldest grant that waits for its index is dropped.
const WAITING_GRANTS_MAX: usize = 32;
/// A grant that waits for longer shows that its node is behind.
const APPLY_WAIT: Duration = Duration::from_millis(300);

/// One stretch of a route lease without a gap. A call's activation lease ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseRun {
    pub group: GroupId,
    number: u64,
    sublet: bool,
}

impl LeaseRun {
    pub(super) fn sublet(group: GroupId, number: u64) -> LeaseRun {
        LeaseRun { group, number, sublet: true }
    }
}

pub(crate) struct RouteLeases {
    leases: BTreeMap<GroupId, RouteLease>,
    /// Shards that were handed over, each with its range and when its last call must have ended. No
    /// call can start under their leases, because the map leads to none of them.
    lingering: BTreeMap<GroupId, (RangeInclusive<Hash>, Instant)>,
    given_back: bool,
    pub deletions: Deletions,
    pub interim: Interim,
    pub sublessor: Sublessor,
    pub subleases: HeldSubleases,
}

#[derive(Default)]
struct RouteLease {
    runs: u64,
    /// None between two runs.
    ends: Option<Instant>,
    /// The end of the newest grant, whether it is in use or still waits.
    granted_until: Instant,
    /// When that arrived.
    granted_at: Instant,
    /// When it was asked for, and a time that the group's clock had not passed by then.
    dated: (Instant, GroupTime),
    /// The end of the newest grant that came into use.
    renewed_until: Option<Instant>,
    applied: u64,
    revoked: bool,
    /// The index and the end of each grant whose index is not applied yet.
    waiting: VecDeque<(u64, Instant)>,
}

impl RouteLeases {
    pub fn new(now: Instant) -> RouteLeases {
        RouteLeases {
            leases: BTreeMap::new(),
            lingering: BTreeMap::new(),
            given_back: false,
            deletions: Deletions::default(),
            interim: Interim::default(),
            sublessor: Sublessor::new(now),
            subleases: HeldSubleases::default(),
        }
    }

    pub fn add(&mut self, group: GroupId, applied: u64) {
        self.leases.insert(group, RouteLease { applied, ..RouteLease::default() });
    }

    /// A successor that has its parent's rows may serve until the parent's lease ends: its leader waits.
    pub fn inherit(&mut self, parent: GroupId, successor: GroupId) {
        let ends = self.leases.get(&parent).and_then(|lease| lease.ends);
        self.leases.entry(successor).and_modify(|lease| lease.ends = ends);
    }

    /// This node's replica of `group` is gone.
    pub fn end(&mut self, group: GroupId, range: RangeInclusive<Hash>, now: Instant) {
        if let Some(lease) = self.leases.get_mut(&group) {
            lease.waiting.clear();
            self.lingering.insert(group, (range, now + TIMEOUT_MAX.0));
        }
    }

    /// Ends a lease at once and for good. Returns whether there was one.
    pub fn revoke(&mut self, group: GroupId, io: &mut Io) -> bool {
        let Some(lease) = self.leases.get_mut(&group) else { return false };
        (lease.ends, lease.revoked) = (lease.ends.map(|_| io.now), true);
        lease.waiting.clear();
        lease.advance(group, io);
        true
    }

    /// The ended shards whose leases calls may still run under.
    pub fn lingering(&self) -> impl Iterator<Item = (GroupId, RangeInclusive<Hash>)> {
        self.lingering.iter().map(|(group, (range, _))| (*group, range.clone()))
    }

    /// Keeps the leases of ended shards alive through their successors, for as long as calls need them.
    pub fn linger(&mut self, has_calls: bool, io: &mut Io) {
        for (ancestor, (range, until)) in self.lingering.clone() {
            let lease = self.leases.get_mut(&ancestor).expect("it lingers");
            lease.advance(ancestor, io);
            let successor = io.config.map.shard_of(*range.start());
            if !has_calls || lease.ends.is_none() || io.now >= until {
                self.leases.remove(&ancestor);
                self.lingering.remove(&ancestor);
            } else if let Some((leader, _)) = io.seek_leader(successor) {
                let renew = LeaderMessage::RenewLingering { ancestor, asked: io.now };
                io.send_to_leader(leader, successor, renew);
            }
        }
    }

    /// Prolongs the leases and the claims that no leader renews.
    pub fn tick_interim(&mut self, io: &mut Io) {
        let (known, config) = (io.gossip.known(), &io.config);
        for (group, lease) in &mut self.leases {
            let Some(ends) = lease.ends.as_mut().filter(|it| runs_short(**it, io.now)) else {
                continue;
            };
            let later = match self.lingering.get(group) {
                Some((range, _)) => {
                    let successor = known.shard_at(*range.start());
                    self.interim
                        .ends(successor, config)
                        .max(self.interim.going_on.ends(successor, config))
                }
                // Calls start under it, so it must have each route that the parent has changed.
                None => {
                    let range = config.map.range(*group);
                    let successors = known.shards.iter().filter(|it| range.contains(&it.start));
                    let ends = successors.map(|successor| {
                        let origin =
                            successor.origin.filter(|it| lease.applied >= it.base.index)?;
                        [successor.group, origin.parent].contains(group).then_some(())?;
                        self.interim.ends(successor, config)
                    });
                    let ends = ends.min().flatten();
                    let shard = known.group(*group).filter(|_| lease.renewed_until.is_some());
                    ends.max(shard.and_then(|it| self.interim.extending.ends(it, config)))
                }
            };
            *ends = later.unwrap_or_default().max(*ends);
        }
        io.claims.prolong(io.now, |home| {
            let shard = known.shard_at(home);
            self.interim.ends(shard, config).max(self.interim.extending.ends(shard, config))
        });
        self.interim.ask(io);
    }

    /// Whether this replica's own renewals have lately stopped, so that other holders' may have too. A grant
    /// shows a leader however old it is when it arrives, as that depends on the distance.
    pub fn lacks_renewals(&self, group: GroupId, io: &Io) -> bool {
        let Some(lease) = self.leases.get(&group).filter(|it| !it.revoked) else { return false };
        let since = if io.planted(Bug::ExtendOldGrants) { lease.dated.0 } else { lease.granted_at };
        io.now - since >= UNRENEWED_AFTER
            && lease.renewed_until.is_some_and(|until| io.now < until + EXTENSION_MAX)
    }

    pub fn current(&self, group: GroupId, now: Instant) -> Option<LeaseRun> {
        let lease = self.leases.get(&group).filter(|_| !self.given_back)?;
        (now < lease.ends?).then_some(LeaseRun { group, number: lease.runs, sublet: false })
    }

    /// Whether what this node's rows have for a key is an outcome that the group still keeps. The rows may
    /// be far behind, and lack that it has expired and the key has run again. A response with writes from
    /// before a recovery counts only once their shards have been asked.
    pub fn may_replay(&self, group: GroupId, found: &ShardResponse, io: &Io) -> bool {
        let record = match found {
            ShardResponse::Call(record) => record,
            ShardResponse::CallThatWrote(record, wrote)
                if wrote.recovery_epoch == io.recovery_epoch =>
            {
                record
            }
            _ => return false,
        };
        let is_kept = |lease: &RouteLease| {
            let (asked, time) = lease.dated;
            let is_granted = !lease.revoked && io.now < lease.granted_until;
            is_granted && time + max_elapsed(io.now - asked) < record.kept_until
        };
        record.recorded.is_some()
            && (self.leases.get(&group).is_some_and(is_kept) || io.planted(Bug::ReplayExpired))
    }

    /// Whether a lease is on its way to lapse, as entries that its renewal waits for are slow to be applied.
    pub fn is_failing(&self, now: Instant) -> bool {
        self.leases.values().any(|lease| {
            let is_late = |&(_, ends): &(u64, Instant)| ends - now < LEASE - APPLY_WAIT;
            lease.ends.is_some() && lease.waiting.front().is_some_and(is_late)
        })
    }

    /// When `run` ends unless it is renewed, or none if it is over.
    pub fn ends(&self, run: LeaseRun, now: Instant) -> Option<Instant> {
        if run.sublet {
            return self.subleases.ends(run, now);
        }
        self.current(run.group, now).filter(|current| *current == run)?;
        self.leases[&run.group].ends
    }

    /// `leader` is none while the replica knows of none, or may not answer yet.
    pub fn tick(&mut self, group: GroupId, leader: Option<NodeId>, io: &mut Io) {
        let Some(lease) = self.leases.get_mut(&group) else { return };
        lease.advance(group, io);
        let is_alone = io.config.map.replicas(group) == [io.config.node];
        if let Some(ends) = lease.ends.filter(|_| is_alone && !self.given_back) {
            self.subleases.go_on_under(group, ends, io);
        }
        if let Some(leader) = leader
            && lease.granted_until - io.now <= LEASE - RENEW_AFTER
        {
            let applied = self.confirmable(group, io);
            io.send_to_leader(leader, group, LeaderMessage::RenewLease { asked: io.now, applied });
        }
    }

    /// Tells the leader which changes neither this node nor a sublease holder under it can miss.
    pub fn confirm(&self, group: GroupId, leader: NodeId, io: &mut Io) {
        let applied = self.confirmable(group, io);
        io.send_to_leader(leader, group, LeaderMessage::Confirm { applied });
    }

    /// Starts no call from now on, and tells the leaders so, unless a sublease holder under it still may.
    pub fn give_back(&mut self, io: &mut Io) {
        self.given_back = true;
        for &group in self.leases.keys() {
            if self.sublessor.len() == 0
                && self.sublessor.ceiling(group, io.now) == u64::MAX
                && let Some((leader, term)) = io.leader(group)
            {
                io.send_to_leader(leader, group, LeaderMessage::GiveBack { term });
            }
        }
    }

    fn confirmable(&self, group: GroupId, io: &Io) -> u64 {
        let applied = self.leases.get(&group).map_or(0, |lease| lease.applied);
        let ceiling = self.sublessor.ceiling(group, io.now);
        if io.planted(Bug::NoSubleaseHolderWait) { applied } else { applied.min(ceiling) }
    }

    pub fn granted(
        &mut self,
        group: GroupId,
        asked: Instant,
        index: u64,
        time: GroupTime,
        io: &mut Io,
    ) {
        let Some(lease) = self.leases.get_mut(&group).filter(|it| !it.revoked) else { return };
        let ends = if io.planted(Bug::LeaseFromReceipt) { io.now } else { asked } + LEASE;
        if ends > lease.granted_until {
            (lease.granted_until, lease.granted_at) = (ends, io.now);
        }
        lease.dated = lease.dated.max((asked, time));
        if lease.waiting.len() == WAITING_GRANTS_MAX {
            lease.waiting.pop_front();
        }
        lease.waiting.push_back((if io.planted(Bug::GrantBeforeIndex) { 0 } else { index }, ends));
        lease.advance(group, io);
    }

    /// Call this only once no cache holds a route that an entry up to `index` replaced.
    pub fn applied(&mut self, group: GroupId, index: u64, io: &mut Io) {
        if let Some(lease) = self.leases.get_mut(&group) {
            lease.applied = index;
            lease.advance(group, io);
        }
    }
}

impl RouteLease {
    fn advance(&mut self, group: GroupId, io: &mut Io) {
        if self.ends.take_if(|ends| io.now >= *ends).is_some() {
            self.runs += 1;
            io.note(Note::LeaseLapsed, group);
            io.signal(Signal::LeaseLapsed(group));
        }
        self.waiting.retain(|&(index, ends)| {
            if index <= self.applied && io.now < ends {
                self.ends = self.ends.max(Some(ends));
                self.renewed_until = self.renewed_until.max(Some(ends));
            }
            index > self.applied && io.now < ends
        });
    }
}
