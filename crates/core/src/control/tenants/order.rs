//! Carrying out one stage of the operator's order for a tenant, at the leader of that tenant's shard.
//!
//! ```text
//! read the order ─► give every shard its standing ─► record that the stage is over
//!                                  └─► pause ─► erase every shard ─┘
//! ```
//!
//! After any failure, and under any new leader, the stage begins anew.

use std::time::Duration;

use bytes::Bytes;
use torpor_model::Name;
use torpor_state::map::Hash;
use torpor_state::{
    Command, Erasure, Lifecycle, Progress, ShardResponse, Stage, TenantAction, TenantQuery,
};

use super::{Ending, Step};
use crate::config::{LEASE, max_elapsed};
use crate::io::Io;
use crate::names::NAME_LEASE;
use crate::wire::TelemetryMessage;

/// No write and no claim of a call that was stopped can take effect after this.
const LAST_EFFECTS: Duration = LEASE.saturating_mul(2);

pub(super) struct Order {
    pub tenant: Name,
    lifecycle: Lifecycle,
    /// The shards that have not finished the present round.
    awaited: usize,
}

impl Order {
    pub fn begin(tenant: Name) -> (Order, Step) {
        let step = Step::of_tenant(&tenant, TenantQuery::Lifecycle);
        (Order { tenant, lifecycle: Lifecycle::default(), awaited: 0 }, step)
    }

    pub fn hear(&mut self, found: ShardResponse, io: &mut Io) -> Step {
        let ordered = self.lifecycle.standing;
        match found {
            ShardResponse::Lifecycle(lifecycle) if lifecycle.stage.is_some() => {
                self.lifecycle = lifecycle;
                self.round(io, |tenant, _| Command::Standing(tenant, lifecycle.standing))
            }
            ShardResponse::Standing(it)
                if (it.number, it.state) != (ordered.number, ordered.state) =>
            {
                self.record(Progress::Outbid(it.number))
            }
            ShardResponse::Standing(_) if !self.ends_round() => Step::Send(Vec::new()),
            ShardResponse::Standing(_) if self.lifecycle.stage == Some(Stage::Erase) => {
                // A quiet pair could not be told to forget.
                io.config.map.members.iter().for_each(|it| _ = io.peers.greet(it.id, io.now));
                Step::Pause(LAST_EFFECTS.max(max_elapsed(NAME_LEASE)))
            }
            ShardResponse::Standing(_) => self.record(Progress::Spread),
            ShardResponse::Erased { next: Some(next), .. } => {
                Step::Send(vec![(next.shard, Command::Erase(*next))])
            }
            ShardResponse::Erased { floor, next: None } => {
                let up_to = floor.max(ordered.floor);
                self.lifecycle.standing.floor = up_to;
                if !self.ends_round() {
                    return Step::Send(Vec::new());
                }
                for member in &io.config.map.clone().members {
                    io.send_aside(
                        member.id,
                        TelemetryMessage::Forget { tenant: self.tenant.clone(), up_to },
                    );
                }
                self.record(Progress::Erased(up_to))
            }
            _ => Step::End(Ok(Ending::Own)),
        }
    }

    /// Follows the pause.
    pub fn erase(&mut self, io: &Io) -> Step {
        let number = self.lifecycle.standing.number;
        self.round(io, |tenant, shard| {
            Command::Erase(Erasure { tenant, number, shard, from: Bytes::new() })
        })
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
