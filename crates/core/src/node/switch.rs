//! The two waits of a [switch](crate::upgrade): for the last calls to end, and for the first to have holders.
//!
//! Any node may need any other for a call, so none goes before all are quiet, and each greets all others.

use std::sync::Arc;

use torpor_model::Instant;
use torpor_model::logs::CallOutput;
use torpor_state::map::{NodeId, Shard};

use super::Node;
use crate::event::{Effect, Event};
use crate::upgrade::{UpgradeEffect, UpgradeEvent, Wait};

const CUT: &str = "its node switched to another program";

impl Node {
    /// The node's end. Returns its last lines, which tell of all work that is cut short by it.
    pub fn end(mut self, now: Instant) -> Vec<CallOutput> {
        self.handle(now, Event::Upgrade(UpgradeEvent::Cut));
        let printed = |it| if let Effect::Printed(output) = it { Some(*output) } else { None };
        self.io.effects.into_iter().filter_map(printed).collect()
    }

    pub(super) fn upgrade_event(&mut self, event: UpgradeEvent) {
        let upgrade = &mut self.io.upgrade;
        match event {
            UpgradeEvent::Ordered(order) => upgrade.learn(order, self.io.now, &mut self.io.effects),
            UpgradeEvent::Checked(number, check) if number == upgrade.status.order.number => {
                Arc::make_mut(&mut upgrade.status).check = Some(check);
            }
            UpgradeEvent::Checked(..) => {}
            // Its schedulers then claim no more ticks.
            UpgradeEvent::Closing => self.io.stopping.closed = true,
            UpgradeEvent::Closed => upgrade.wait = Some(Wait::ForQuiet),
            UpgradeEvent::Cut => self.cells.cut_all(CUT, &self.leases, &mut self.io),
            UpgradeEvent::Resuming => upgrade.wait = Some(Wait::ForHolders),
        }
    }

    /// Takes a later order from a peer that was just heard.
    pub(super) fn compare_orders(&mut self, peer: NodeId) {
        let io = &mut self.io;
        if let Some(status) = io.peers.peer_status(peer, io.now) {
            io.upgrade.learn(status.program.order, io.now, &mut io.effects);
        }
    }

    pub(super) fn tick_switch(&mut self) {
        let io = &mut self.io;
        if io.upgrade.wait.is_some() || io.upgrade.status.is_switching() {
            io.config.map.members.iter().for_each(|it| _ = io.peers.greet(it.id, io.now));
        }
    }

    pub(super) fn poll_switch(&mut self) {
        let is_over = match self.io.upgrade.wait {
            None => false,
            Some(Wait::ForQuiet) => {
                let quiet = !self.has_calls_from_before(Instant::NEVER);
                Arc::make_mut(&mut self.io.upgrade.status).quiet = quiet;
                quiet && !self.io.config.map.members.iter().any(|it| self.may_have_calls(it.id))
            }
            Some(Wait::ForHolders) => self.can_answer_all(),
        };
        if is_over {
            self.io.upgrade.wait = None;
            self.io.effects.push(Effect::Upgrade(UpgradeEffect::Proceed));
        }
    }

    fn may_have_calls(&self, peer: NodeId) -> bool {
        let io = &self.io;
        let theirs = io.peers.peer_status(peer, io.now).map(|status| &status.program);
        peer != io.config.node
            && io.peers.is_responsive(peer, io.now)
            && theirs.is_some_and(|it| !it.quiet && it.running == io.upgrade.status.running)
    }

    fn can_answer_all(&self) -> bool {
        let io = &self.io;
        let is_served =
            |it: &Shard| io.leader(it.group).is_some() && !io.holders(it.group).is_empty();
        (self.serves_its_groups(io.now) || self.repair.stands_aside(io))
            && io.config.map.shards.iter().all(is_served)
    }
}
