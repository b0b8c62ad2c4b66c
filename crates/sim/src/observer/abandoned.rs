//! Whether a holder that starts a guest can have known that its call was given up.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_core::config::LEASE;
use torpor_model::Instant;
use torpor_state::map::NodeId;

use crate::clock::longest;
use crate::process::STEP_DELAY_MAX;
use crate::world::World;

/// From a node's reading of a message until its cell host has the order.
const REACTION: Duration = STEP_DELAY_MAX.saturating_mul(2);

#[derive(Default)]
pub struct Abandoned {
    /// For each call: the entry that gave it up, and when its holder read that.
    calls: BTreeMap<u64, (NodeId, Instant)>,
    /// When each node, or one of its cell hosts, last thawed.
    pub thaws: BTreeMap<NodeId, Instant>,
}

impl Abandoned {
    pub(super) fn sent(&mut self, call: u64, entry: NodeId) {
        self.calls.insert(call, (entry, Instant::NEVER));
    }

    pub(super) fn read(&mut self, call: u64, now: Instant) {
        self.calls.entry(call).and_modify(|(_, read)| *read = now.min(*read));
    }
}

impl World {
    /// The word is still on its way, and the entry has not been silent for so long that none is needed.
    pub(super) fn is_unwarned(&mut self, holder: NodeId, call: u64) -> bool {
        let Abandoned { calls, thaws } = &self.observer.abandoned;
        let Some(&(entry, read)) = calls.get(&call) else { return false };
        let able_since = read.max(thaws.get(&holder).copied().unwrap_or_default());
        (self.now <= able_since + REACTION || !self.machines[holder].is_awake())
            && self.process(holder).heard.of(entry) + longest(LEASE) > self.now
    }
}
