//! Keeping leases and claims alive by the word of a quorum, while no leader renews them.
//!
//! None does from a shard's release until its successor has a leader, which on slow disks outlasts them. But a successor's
//! leaders honour all of them for a lease from its first commit. So a holder asks the successor's replicas
//! whether their logs have *begun*. If a quorum's have not, the first commit comes after the question,
//! and the holder may count a lease from when it asked.
//!
//! The successor's leader may then be out of one holder's reach. No call starts under a lease that lingers, so
//! those in flight need no leader. They *go on* for as long as a quorum of the successor answers.
//!
//! An election on slow disks outlasts them too. So replicas that get no renewals themselves *extend* all leases and
//! claims of their shard. Any leader learns of that from a quorum, before it takes one for ended (`leader/expiry.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::{GroupId, NodeId, Shard};
use torpor_state::planted::Bug;

use crate::config::{Config, LEASE};
use crate::io::Io;
use crate::wire::LeaseMessage;

/// So long are a few renewals. Most handovers are over sooner.
pub(super) const UNRENEWED_AFTER: Duration = Duration::from_millis(600);
/// A shard that has renewed nothing for this long after a lease's end is down, and not slow.
pub(super) const EXTENSION_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Interim {
    pub not_begun: Canvass,
    pub going_on: Canvass,
    pub extending: Canvass,
}

/// One question to the replicas of shards.
#[derive(Default)]
pub(crate) struct Canvass {
    /// For each shard that is being asked, the latest question that each replica has agreed to.
    answers: BTreeMap<GroupId, BTreeMap<NodeId, Instant>>,
    /// Since the last questions.
    wanted: BTreeSet<GroupId>,
}

/// Whether a lease or a claim that `ends` then is alive, and in need of this.
pub(super) fn runs_short(ends: Instant, now: Instant) -> bool {
    now < ends && ends - now <= LEASE - UNRENEWED_AFTER
}

impl Interim {
    /// Until when no leader of `successor` can take an earlier lease or claim for ended, if that is known.
    pub(super) fn ends(&mut self, successor: &Shard, config: &Config) -> Option<Instant> {
        successor.origin.and_then(|_| self.not_begun.ends(successor, config))
    }

    pub(super) fn ask(&mut self, io: &mut Io) {
        let asked = io.now;
        self.not_begun.ask(|successor| LeaseMessage::AskBegun { successor, asked }, io);
        self.going_on.ask(|shard| LeaseMessage::AskGoOn { shard, asked }, io);
        self.extending.ask(|shard| LeaseMessage::AskExtension { shard, asked }, io);
    }
}

impl Canvass {
    /// A lease after the latest question that a quorum has agreed to. A recovery's successor honours no lease.
    pub(super) fn ends(&mut self, shard: &Shard, config: &Config) -> Option<Instant> {
        (!config.map.missed_recovery_of(shard)).then_some(())?;
        self.wanted.insert(shard.group);
        let mut asked: Vec<_> = self.answers.get(&shard.group)?.values().copied().collect();
        asked.sort();
        let is_hasty = config.planted.has(Bug::InterimWithoutQuorum);
        let others = if is_hasty { 0 } else { shard.replicas.len() / 2 };
        Some(*asked.iter().rev().nth(others)? + LEASE)
    }

    /// Asks about each shard whose `ends` were wanted, and forgets the others.
    fn ask(&mut self, question: impl Fn(GroupId) -> LeaseMessage, io: &mut Io) {
        let (known, wanted) = (io.gossip.known().clone(), std::mem::take(&mut self.wanted));
        self.answers.retain(|shard, _| wanted.contains(shard));
        for shard in wanted {
            self.answers.entry(shard).or_default();
            known.replicas(shard).iter().for_each(|replica| io.send(*replica, question(shard)));
        }
    }

    pub fn agreed(&mut self, replica: NodeId, shard: GroupId, asked: Instant) {
        if let Some(answers) = self.answers.get_mut(&shard) {
            let latest = answers.entry(replica).or_default();
            *latest = asked.max(*latest);
        }
    }
}
