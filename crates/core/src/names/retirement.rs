//! Taking a deleted service's domains away, at the leader of that service's shard.
//!
//! ```text
//! outwait bindings on their way ─► remove them in every shard ─► outwait name leases ─► close
//! ```
//!
//! After any failure, and under any new leader, it begins anew.

use std::time::Duration;

use torpor_model::Instant;
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{Command, DomainCommand, DomainResponse, Retirement, ShardResponse};

use super::NAME_LEASE;
use crate::config::{CONTROL_TIMEOUT, max_elapsed};
use crate::control::BIND_WITHIN;
use crate::io::Io;
use crate::shard::rpc::RpcCaller;
use crate::wire::{Guard, Op, RpcId};

/// A few for each shard that this node leads.
#[derive(Default)]
pub(crate) struct Retirements(Vec<Job>);

struct Job {
    retirement: Retirement,
    stage: Stage,
    /// The end of its wait, or else of its RPCs.
    due: Instant,
    rpcs: Vec<RpcId>,
    /// When the shards were first asked. Under a later map, one may have split.
    map_epoch: u64,
}

#[derive(Clone, Copy)]
enum Stage {
    AwaitingBindings,
    Asking,
    AwaitingLeases,
}

impl Job {
    fn send(&mut self, shard: Hash, command: DomainCommand, io: &mut Io) {
        (self.stage, self.due) = (Stage::Asking, io.now + CONTROL_TIMEOUT);
        let op = Op::Command(Command::Domain(command.into()), Guard::None);
        self.rpcs.push(io.ask(io.config.map.shard_of(shard), op, RpcCaller::Retirement, self.due));
    }

    fn begin(&mut self, io: &mut Io) {
        let map = io.config.map.clone();
        self.map_epoch = map.epoch;
        map.shards.iter().for_each(|shard| self.retire(shard.start, io));
    }

    fn retire(&mut self, shard: Hash, io: &mut Io) {
        self.send(shard, DomainCommand::Retire { retirement: self.retirement.clone(), shard }, io);
    }

    fn cancel(&self, io: &mut Io) {
        self.rpcs.iter().for_each(|rpc| _ = io.rpcs.cancel(*rpc));
    }
}

impl Retirements {
    pub fn carry_out(&mut self, retirement: Retirement, now: Instant) {
        if self.0.iter().all(|job| job.retirement != retirement) {
            let due = now + max_elapsed(BIND_WITHIN);
            let (stage, rpcs) = (Stage::AwaitingBindings, Vec::new());
            self.0.push(Job { retirement, stage, due, rpcs, map_epoch: 0 });
        }
    }

    pub fn answered(&mut self, rpc: RpcId, found: ShardResponse, io: &mut Io) {
        let place = self.0.iter().position(|job| job.rpcs.contains(&rpc));
        let mut job = self.0.remove(place.expect("they are cancelled with their job"));
        job.rpcs.retain(|other| *other != rpc);
        let ShardResponse::Domains(DomainResponse::Retired { shard, has_more }) = found else {
            return job.cancel(io);
        };
        if has_more && io.config.map.epoch != job.map_epoch {
            return job.cancel(io);
        } else if has_more {
            job.retire(shard, io);
        } else if job.rpcs.is_empty() {
            let lease =
                if io.planted(Bug::RetireBeforeLeases) { Duration::ZERO } else { NAME_LEASE };
            (job.stage, job.due) = (Stage::AwaitingLeases, io.now + max_elapsed(lease));
        }
        self.0.push(job);
    }

    pub fn postpone(&mut self, by: Duration) {
        self.0.iter_mut().for_each(|job| job.due = job.due + by);
    }

    pub(super) fn tick(&mut self, io: &mut Io) {
        self.0.retain_mut(|job| {
            match job.stage {
                Stage::AwaitingBindings if io.planted(Bug::RetireBeforeBindings) => job.begin(io),
                _ if io.now < job.due => {}
                Stage::AwaitingBindings => job.begin(io),
                Stage::AwaitingLeases => {
                    let home = Hash::of_service(&job.retirement.service);
                    job.send(home, DomainCommand::Close(job.retirement.clone()), io);
                }
                Stage::Asking => {
                    job.cancel(io);
                    return false;
                }
            }
            true
        });
    }
}
