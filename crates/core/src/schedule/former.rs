//! Firings that outlive the term in which they were claimed, as after a move or a change of leader.
//!
//! The node that claimed them goes on. It renews each claim with the shard's present leader, and gives
//! that leader the outcome. Where it cannot, the claim runs out, and the leader records `lease_lost`,
//! unless the node gives the tick back as unrun before that. It also gives back a tick that is refused.
//!
//! A node learns which ticks it has claimed by applying its entry, which a slow disk can delay until long
//! after the others have. So it gives a claim back whole if its term ends first. That takes no disk.

use torpor_model::Instant;
use torpor_model::limits::SCHEDULE_DELAY_MAX;
use torpor_state::Command;
use torpor_state::map::GroupId;
use torpor_state::schedules::{ClaimId, Due, Place, ScheduleCommand};

use super::firings::Firings;
use crate::config::CONTROL_TIMEOUT;
use crate::event::RequestId;
use crate::io::Io;
use crate::shard::lease::Claim;
use crate::shard::rpc::RpcCaller;
use crate::telemetry::note::Note;
use crate::timed::Timed;
use crate::wire::{Guard, Op, RpcId};

/// Each term leaves a bounded number, and each ends by its deadline.
#[derive(Default)]
pub(crate) struct FormerFirings {
    firings: Firings,
    /// Each is about one tick, or about a whole claim.
    recording: Timed<RpcId, Option<Place>>,
    /// Whole claims whose shards have long had no leader. No stop waits for these.
    lingering: Timed<RpcId, ()>,
}

impl FormerFirings {
    pub fn len(&self) -> usize {
        self.firings.len() + self.recording.len()
    }

    /// The calls whose guests must be stopped, as their ticks will be recorded as lost.
    pub fn unclaimed(&self, io: &Io) -> Vec<RequestId> {
        self.firings.unclaimed(io)
    }

    pub fn next_due(&self) -> Instant {
        self.firings.next_due().min(self.recording.next_due()).min(self.lingering.next_due())
    }
}

/// Takes over all that `firings` hold.
pub(super) fn keep(firings: &mut Firings, io: &mut Io) {
    if firings.len() > 0 {
        io.note(Note::FiringsOutlivedTerm, None);
        with_former(io, |former, io| firings.hand_to(former, io));
    }
}

/// This node has stopped leading `group` with a claim on its way through the log.
pub(super) fn give_back(group: GroupId, id: ClaimId, io: &mut Io) {
    let op = Op::Command(Command::Schedules(ScheduleCommand::GiveBackAll(id)), Guard::None);
    let rpc = io.ask(group, op, RpcCaller::Firing, io.now + SCHEDULE_DELAY_MAX.0);
    io.former_firings.recording.insert(rpc, io.now + CONTROL_TIMEOUT, None);
}

pub(crate) fn with_former(io: &mut Io, act: impl FnOnce(&mut Firings, &mut Io)) {
    let mut firings = std::mem::take(&mut io.former_firings.firings);
    act(&mut firings, io);
    for ended in firings.take_ended() {
        let (place, shard) = (ended.place, io.shard_of(&ended.service));
        match io.claims.ends(Claim::Tick(place), io.now) {
            Some(_) => tell(shard, place, ScheduleCommand::Record(vec![ended]), io),
            None => io.claims.release(Claim::Tick(place)),
        }
    }
    for Due { service, place, tick_ms, .. } in std::mem::take(&mut firings.unrun) {
        let shard = io.shard_of(&service);
        tell(shard, place, ScheduleCommand::GiveBack { service, place, tick_ms }, io);
    }
    io.former_firings.firings = firings;
}

/// One RPC for each tick, so that it follows its own service through a split.
fn tell(shard: GroupId, place: Place, command: ScheduleCommand, io: &mut Io) {
    let (op, expires) =
        (Op::Command(Command::Schedules(command), Guard::None), io.now + CONTROL_TIMEOUT);
    let rpc = io.ask(shard, op, RpcCaller::Firing, expires);
    io.former_firings.recording.insert(rpc, expires, Some(place));
}

pub(crate) fn poll_former(io: &mut Io) {
    if io.now < io.former_firings.next_due() {
        return;
    }
    with_former(io, Firings::poll);
    while let Some((rpc, place)) = io.former_firings.recording.pop_due(io.now) {
        let Some(place) = place else {
            io.former_firings.lingering.insert(rpc, io.rpcs.expires(rpc), ());
            continue;
        };
        io.rpcs.cancel(rpc);
        io.claims.release(Claim::Tick(place));
    }
    while let Some((rpc, ())) = io.former_firings.lingering.pop_due(io.now) {
        io.rpcs.cancel(rpc);
    }
}

pub(crate) fn former_recorded(rpc: RpcId, io: &mut Io) {
    io.former_firings.lingering.remove(rpc);
    if let Some(place) = io.former_firings.recording.remove(rpc).flatten() {
        io.claims.release(Claim::Tick(place));
    }
}
