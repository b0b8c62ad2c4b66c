//! The tenants whose deletion this node has lately learned of.
//!
//! Ending their running calls is not enough. A call that waits for its claim would start afterwards. And a node with
//! no replica of a shard applies no deletion, so it is told of these with each renewal of a lease that lingers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use torpor_model::tenant::Ownership;
use torpor_model::{Instant, Name};
use torpor_state::map::RecoveryEpoch;

use crate::config::LEASE;
use crate::io::Io;

/// Outlasts the wait for a claim, and the time between two renewals.
const KEPT_FOR: Duration = LEASE.saturating_mul(5);

/// Each takes a commit, which bounds them.
#[derive(Default)]
pub(crate) struct Deletions {
    learned: BTreeMap<Name, Deletion>,
    /// The numbers of those that a recovery has undone. A node that restarts learns them again from its logs, in any order.
    outbid: BTreeMap<Name, (Range<u64>, Instant)>,
}

struct Deletion {
    next_owner: Ownership,
    /// A recovery may undo it.
    recovery_epoch: RecoveryEpoch,
    until: Instant,
    /// Only such a one is passed on, or two nodes could keep it for ever.
    is_first_hand: bool,
}

impl Deletion {
    fn counts(&self, io: &Io) -> bool {
        io.now < self.until && self.recovery_epoch == io.recovery_epoch
    }
}

impl Deletions {
    pub fn learn(&mut self, tenant: &Name, next_owner: Ownership, is_first_hand: bool, io: &Io) {
        self.learned.retain(|_, it| it.counts(io));
        let is_news = |it: &Deletion| {
            (it.next_owner.number, it.is_first_hand) <= (next_owner.number, is_first_hand)
        };
        if self.learned.get(tenant).is_none_or(is_news) {
            let (recovery_epoch, until) = (io.recovery_epoch, io.now + KEPT_FOR);
            let deletion = Deletion { next_owner, recovery_epoch, until, is_first_hand };
            self.learned.insert(tenant.clone(), deletion);
        }
    }

    pub fn outbid(&mut self, tenant: &Name, numbers: Range<u64>, io: &Io) {
        // Word of the deletion may come a little later.
        let until = io.now + KEPT_FOR * 2;
        self.outbid.retain(|_, (_, until)| io.now < *until);
        if self.outbid.get(tenant).is_none_or(|(known, _)| known.end <= numbers.end) {
            self.outbid.insert(tenant.clone(), (numbers, until));
        }
    }

    fn get(&self, tenant: &Name, io: &Io) -> Option<&Deletion> {
        let is_outbid = |number| self.outbid.get(tenant).is_some_and(|it| it.0.contains(&number));
        self.learned.get(tenant).filter(|it| it.counts(io) && !is_outbid(it.next_owner.number))
    }

    pub fn include(&self, tenant: &Name, owner: Ownership, io: &Io) -> bool {
        self.get(tenant, io).is_some_and(|it| owner.number < it.next_owner.number)
    }

    pub fn first_hand(&self, io: &Io) -> Vec<(Name, Ownership)> {
        let own = |tenant: &Name| {
            let deletion = self.get(tenant, io).filter(|it| it.is_first_hand)?;
            Some((tenant.clone(), deletion.next_owner))
        };
        self.learned.keys().filter_map(own).collect()
    }
}
