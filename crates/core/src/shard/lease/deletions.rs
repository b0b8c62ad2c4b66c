//! The tenants whose deletion this node has lately learned of.
//!
//! Ending their running calls is not enough. A call that waits for its claim would start afterwards. And a node with
//! no replica of a shard applies no deletion, so it is told of these with each renewal of a lease that lingers.

use std::collections::BTreeMap;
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
pub(crate) struct Deletions(BTreeMap<Name, Deletion>);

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
        self.0.retain(|_, it| it.counts(io));
        let is_news = |it: &Deletion| {
            (it.next_owner.number, it.is_first_hand) <= (next_owner.number, is_first_hand)
        };
        if self.0.get(tenant).is_none_or(is_news) {
            let (recovery_epoch, until) = (io.recovery_epoch, io.now + KEPT_FOR);
            self.0.insert(
                tenant.clone(),
                Deletion { next_owner, recovery_epoch, until, is_first_hand },
            );
        }
    }

    pub fn include(&self, tenant: &Name, owner: Ownership, io: &Io) -> bool {
        self.0.get(tenant).is_some_and(|it| it.counts(io) && owner.number < it.next_owner.number)
    }

    pub fn first_hand(&self, io: &Io) -> Vec<(Name, Ownership)> {
        let own = self.0.iter().filter(|(_, it)| it.is_first_hand && it.counts(io));
        own.map(|(tenant, it)| (tenant.clone(), it.next_owner)).collect()
    }
}
