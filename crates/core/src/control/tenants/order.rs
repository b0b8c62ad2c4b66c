//! Carrying out one stage of the operator's order for a tenant, at the leader of that tenant's shard.
//!
//! ```text
//! read the order ─► give every shard its standing ─► record that the stage is over
//!                                  └─► pause ─► erase every shard ─┘
//! ```
//!
//! After any failure, and under any new leader, the stage begins anew. It also does after erasing the shards
//! in which a recovery had undone the last deletion.

use std::time::Duration;

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use torpor_model::Name;
use torpor_model::tenant::{Ownership, TenantState};
use torpor_state::map::{Hash, RecoveryEpoch};
use torpor_state::planted::{Bug, Planted};
use torpor_state::{
    Command, Erasure, LastingDeletion, Lifecycle, Progress, ShardResponse, Stage, Standing,
    TenantAction, TenantQuery,
};

use super::{Ending, Step};
use crate::config::{LEASE, max_elapsed};
use crate::io::Io;
use crate::names::NAME_LEASE;
use crate::wire::TelemetryMessage;

/// No write and no claim of a call that was stopped can take effect after this.
const LAST_EFFECTS: Duration = LEASE.saturating_mul(2);
/// A node applies all of its shards' entries on one thread, so others' writes would wait for a step in each. Only one
/// in so many shards goes on with a long erasure at a time.
const SHARDS_PER_ERASURE: usize = 5;

pub(super) struct Order {
    pub tenant: Name,
    lifecycle: Lifecycle,
    /// The shards that have not finished the present round.
    awaited: usize,
    /// Those of them whose erasure waits for its next step, and those that may be taking one.
    unfinished: VecDeque<Erasure>,
    erasing: BTreeSet<Hash>,
    began_in: RecoveryEpoch,
    /// Some shard has yet to carry out the last deletion.
    is_undone: bool,
    /// The latest deletion that a shard has held against the order.
    lasting: Option<LastingDeletion>,
}

fn erase(erasure: Erasure, planted: Planted) -> Command {
    match planted.has(Bug::ErasureWithoutTraces) {
        false => Command::Erase(erasure),
        true => Command::EraseWithoutTraces(erasure),
    }
}

impl Order {
    pub fn begin(tenant: Name) -> (Order, Step) {
        let step = Step::of_tenant(&tenant, TenantQuery::Lifecycle);
        let (lifecycle, awaited, unfinished, erasing, began_in, is_undone, lasting) =
            Default::default();
        (
            Order { tenant, lifecycle, awaited, unfinished, erasing, began_in, is_undone, lasting },
            step,
        )
    }

    pub fn hear(&mut self, found: ShardResponse, io: &mut Io) -> Step {
        let ordered = self.lifecycle.standing;
        if let ShardResponse::Standing(it) = found {
            self.is_undone |= it.number == ordered.number
                && ordered.state != TenantState::Deleting
                && it.deletion < ordered.deletion;
        }
        if let ShardResponse::Deleted(it) = found {
            self.lasting = self.lasting.max(Some(it));
        }
        match found {
            ShardResponse::Standing(_) | ShardResponse::Deleted(_)
                if let Some(lasting) = self.lasting =>
            {
                match self.ends_round() {
                    true => self.record(Progress::Overtaken(lasting)),
                    false => Step::Send(Vec::new()),
                }
            }
            ShardResponse::Lifecycle(lifecycle)
                if lifecycle.stage.is_some() || lifecycle.recovery_epoch != io.recovery_epoch =>
            {
                (self.lifecycle, self.began_in) = (lifecycle, io.recovery_epoch);
                self.round(io, |tenant, _| Command::Standing(tenant, lifecycle.standing))
            }
            ShardResponse::Standing(it) if self.is_outbid_by(it, io.config.planted) => {
                self.record(Progress::Outbid(it.number))
            }
            ShardResponse::Standing(_)
                if self.lifecycle.stage == Some(Stage::Spread)
                    && io.planted(Bug::OrderInOneShard) =>
            {
                self.record(Progress::Spread(self.began_in))
            }
            ShardResponse::Standing(_) if !self.ends_round() => Step::Send(Vec::new()),
            ShardResponse::Standing(_)
                if self.is_undone || self.lifecycle.stage == Some(Stage::Erase) =>
            {
                // A quiet pair could not be told to forget.
                io.config.map.members.iter().for_each(|it| _ = io.peers.greet(it.id, io.now));
                Step::Pause(match io.planted(Bug::HastyErasure) {
                    false => LAST_EFFECTS.max(max_elapsed(NAME_LEASE)),
                    true => Duration::ZERO,
                })
            }
            ShardResponse::Standing(_) => self.record(Progress::Spread(self.began_in)),
            ShardResponse::Erased { next: Some(next), .. } => {
                self.erasing.remove(&next.shard);
                self.unfinished.push_back(*next);
                self.go_on_erasing(io)
            }
            ShardResponse::Erased { floor, next: None } => {
                let up_to = floor.max(ordered.floor);
                self.lifecycle.standing.floor = up_to;
                if !self.ends_round() {
                    // The answer does not say whose it is.
                    self.erasing.clear();
                    return self.go_on_erasing(io);
                }
                if self.is_undone {
                    return Step::End(Ok(Ending::Own));
                }
                let next_owner = Ownership { number: ordered.number, floor: up_to };
                for member in &io.config.map.clone().members {
                    io.send_aside(
                        member.id,
                        TelemetryMessage::Forget { tenant: self.tenant.clone(), next_owner },
                    );
                }
                self.record(Progress::Erased(up_to))
            }
            _ => Step::End(Ok(Ending::Own)),
        }
    }

    /// A recovery can revive a deletion that other shards have finished. It must not meet the name's next owner there.
    fn is_outbid_by(&self, copy: Standing, planted: Planted) -> bool {
        let Lifecycle { standing: ordered, stage, recovery_epoch } = self.lifecycle;
        let may_be_revived = ordered.state == TenantState::Deleting
            && (stage == Some(Stage::Erase) || recovery_epoch != self.began_in);
        let is_finished = may_be_revived
            && copy.deletion >= ordered.number
            && !planted.has(Bug::RevivedDeletionRepeats);
        let differs =
            copy.number != ordered.number || copy.state != ordered.state && !self.is_undone;
        differs && !is_finished
    }

    /// Follows the pause.
    pub fn erase(&mut self, io: &Io) -> Step {
        let Standing { number, deletion, floor, .. } = self.lifecycle.standing;
        let deletion = if self.is_undone { deletion } else { number };
        self.round(io, |tenant, shard| {
            let first = Erasure { tenant, number, deletion, floor, shard, from: Bytes::new() };
            erase(first, io.config.planted)
        })
    }

    fn go_on_erasing(&mut self, io: &Io) -> Step {
        let mut steps = Vec::new();
        while self.erasing.len() < io.config.map.shards.len().div_ceil(SHARDS_PER_ERASURE)
            && let Some(next) = self.unfinished.pop_front()
        {
            self.erasing.insert(next.shard);
            steps.push((next.shard, erase(next, io.config.planted)));
        }
        Step::Send(steps)
    }

    fn round(&mut self, io: &Io, command: impl Fn(Name, Hash) -> Command) -> Step {
        let shards = io.config.map.shards.iter().map(|shard| shard.start);
        self.awaited = io.config.map.shards.len();
        Step::Send(shards.map(|shard| (shard, command(self.tenant.clone(), shard))).collect())
    }

    fn ends_round(&mut self) -> bool {
        self.awaited -= 1;
        self.awaited == 0
    }

    fn record(&self, progress: Progress) -> Step {
        let action = TenantAction::Advance(self.lifecycle.standing.number, progress);
        Step::Act(self.tenant.clone(), action, None)
    }
}
