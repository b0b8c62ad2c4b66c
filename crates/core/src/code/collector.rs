//! When a node may drop the code that none of its rows names.
//!
//! Its rows may be behind, and an upload may have counted on its copy without having reached the log
//! yet. So a round begins with the driver keeping whatever is pushed, fetched or named from then on.
//! After a wait, the node commits `Collect` in each of its groups, which refuses all older uploads
//! from then on. Once it has applied those entries, its rows name all older code that matters.
//!
//! What runs is kept too, though a prune or a move has taken its rows. That is listed after the rows were read,
//! so a call that begins meanwhile is in one or the other.
//!
//! No timing is assumed: a shorter wait only refuses more uploads.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use torpor_model::Instant;
use torpor_state::map::GroupId;
use torpor_state::planted::Bug;
use torpor_state::{CodeCommand, Command, Retention, ShardResponse, room};

use crate::code::in_use::InUse;
use crate::code::repair::CodeEffect;
use crate::config::{CONTROL_TIMEOUT, min_elapsed};
use crate::event::Effect;
use crate::io::Io;
use crate::shard::allowance::rooms;
use crate::shard::rpc::RpcCaller;
use crate::wire::{Guard, Op, RpcId};

/// A pause is this many times as long as the last sweep took, so that idle work does not grow with
/// the catalog. It is no more than `PAUSE_FACTOR_MAX` times the usual pause.
const PAUSE_PER_SWEEP: u32 = 1000;
const PAUSE_FACTOR_MAX: u32 = 36;
/// How long a disk that is short keeps code that nothing names. A deploy soon follows its uploads.
const SHORT_RETENTION: Duration = Duration::from_secs(600);
/// That, and the wait, where a shard has no quorum with room and so takes no uploads anyway.
const URGENT_SPAN: Duration = Duration::from_secs(15);

pub(crate) enum Collector {
    Pausing { until: Instant },
    Beginning,
    Fencing { began: Instant, groups: BTreeMap<GroupId, Fence> },
    Marking { since: Instant },
    Sweeping { since: Instant },
}

pub(crate) enum Fence {
    /// The review of unused code goes on from this key.
    Due(Bytes),
    Asked {
        rpc: RpcId,
        expires: Instant,
    },
    Committed {
        index: u64,
    },
}

impl Collector {
    /// Nodes that start together do not collect together.
    pub fn new(io: &Io) -> Collector {
        let pause = io.config.bounds.collection.pause;
        Collector::Pausing {
            until: io.now + pause + pause * (io.config.incarnation.0 % 64) as u32 / 64,
        }
    }

    /// A round also finds the code that is missing.
    pub fn hasten(&mut self, now: Instant) {
        if let Collector::Pausing { until } = self {
            *until = now;
        }
    }

    /// `applied` has each shard that this node keeps rows of, with the last entry that it applied.
    pub fn tick(&mut self, applied: impl Iterator<Item = (GroupId, u64)>, io: &mut Io) {
        match self {
            Collector::Pausing { until } if io.now >= *until || io.disk.is_short() => {
                io.effects.push(Effect::Code(CodeEffect::BeginCollection));
                *self = Collector::Beginning;
            }
            Collector::Fencing { began, groups } if io.now - *began >= wait(io) => {
                let (mut earlier, mut fenced) = (std::mem::take(groups), true);
                for (group, applied) in applied {
                    let fence = earlier.remove(&group).unwrap_or(Fence::Due(Bytes::new()));
                    let fence = fence.advance(group, *began, io);
                    let behind = |index| applied < index && !io.planted(Bug::CollectWhileBehind);
                    fenced &= matches!(fence, Fence::Committed { index } if !behind(index));
                    groups.insert(group, fence);
                }
                earlier.into_values().for_each(|gone| gone.cancel(io));
                if fenced {
                    io.effects.push(Effect::Code(CodeEffect::Mark));
                    *self = Collector::Marking { since: io.now };
                }
            }
            _ => {}
        }
    }

    pub fn begun(&mut self, now: Instant) {
        assert!(matches!(self, Collector::Beginning), "one round follows another");
        *self = Collector::Fencing { began: now, groups: BTreeMap::new() };
    }

    pub fn answered(&mut self, group: GroupId, found: ShardResponse) {
        let Collector::Fencing { groups, .. } = self else {
            unreachable!("asks end with their round")
        };
        let fence = match found {
            ShardResponse::Collected { index, next: None } => Fence::Committed { index },
            ShardResponse::Collected { next: Some(from), .. } => Fence::Due(from),
            _ => Fence::Due(Bytes::new()),
        };
        groups.insert(group, fence).expect("the RPC of a group that is gone is cancelled");
    }

    pub fn marked(&mut self, in_use: InUse, io: &mut Io) {
        let Collector::Marking { since } = *self else { unreachable!("one step follows another") };
        io.effects.push(Effect::Code(CodeEffect::Sweep(Box::new(in_use))));
        *self = Collector::Sweeping { since };
    }

    pub fn swept(&mut self, freed: bool, io: &Io) {
        let Collector::Sweeping { since } = *self else {
            unreachable!("one round follows another")
        };
        let usual = io.config.bounds.collection.pause;
        *self = Collector::Pausing { until: io.now + pause_after(io.now - since, freed, usual) };
    }
}

/// A learner shortens nothing: it frees its disk by giving up its move.
fn retention(shard: GroupId, io: &Io) -> Retention {
    let mut retention = io.config.bounds.collection.retention;
    if io.disk.is_short() && io.config.map.replicas(shard).contains(&io.config.node) {
        let most = if takes_uploads(shard, io) { SHORT_RETENTION } else { URGENT_SPAN };
        retention.unused = retention.unused.min(most);
    }
    retention
}

/// It holds for every shard that the node follows, and each refuses uploads that take longer.
fn wait(io: &Io) -> Duration {
    let usual = io.config.bounds.collection.wait;
    let mut shards = io.config.map.followed_by(io.config.node).filter(|it| !it.is_root());
    let is_urgent = io.disk.is_short() && !shards.any(|shard| takes_uploads(shard, io));
    if is_urgent { usual.min(URGENT_SPAN) } else { usual }
}

/// A replica that this node does not hear may have room.
fn takes_uploads(shard: GroupId, io: &Io) -> bool {
    let map = &io.config.map;
    let unheard = map.replicas(shard).len() - rooms(shard, io).count();
    room::has_quorum(rooms(shard, io), map.quorum(shard).saturating_sub(unheard))
}

/// A sweep that freed room was no idle work. Its time grows with the garbage, so a longer pause
/// after it would make the next one longer still.
fn pause_after(took: Duration, freed: bool, usual: Duration) -> Duration {
    if freed { usual } else { (took * PAUSE_PER_SWEEP).clamp(usual, usual * PAUSE_FACTOR_MAX) }
}

impl Fence {
    fn advance(self, group: GroupId, began: Instant, io: &mut Io) -> Fence {
        match self {
            Fence::Due(from) => {
                let retention = retention(group, io);
                let collect =
                    CodeCommand::Collect { from, waited: min_elapsed(io.now - began), retention };
                let (op, expires) =
                    (Op::Command(Command::Code(collect), Guard::None), io.now + CONTROL_TIMEOUT);
                Fence::Asked {
                    rpc: io.ask(group, op, RpcCaller::Collector(group), expires),
                    expires,
                }
            }
            Fence::Asked { expires, .. } if io.now >= expires => {
                self.cancel(io);
                Fence::Due(Bytes::new())
            }
            fence => fence,
        }
    }

    fn cancel(self, io: &mut Io) {
        if let Fence::Asked { rpc, .. } = self {
            io.rpcs.cancel(rpc);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sweep_that_frees_nothing_lengthens_the_pause() {
        let seconds = Duration::from_secs;
        let pauses =
            |freed| [0, 2, 100].map(|took| pause_after(seconds(took), freed, seconds(600)));
        assert_eq!(pauses(false), [600, 2000, 21_600].map(seconds));
        assert_eq!(pauses(true), [seconds(600); 3]);
    }
}
