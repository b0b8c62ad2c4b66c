//! Firings that outlive the term in which they were claimed, as after a move or a change of leader.
//!
//! The node that claimed them goes on. It renews each claim with the shard's present leader, and gives
//! that leader the outcome. Where it cannot, the claim runs out, and the leader records `lease_lost`,
//! unless the node gives the tick back as unrun before that.
//!
//! A node learns which ticks it has claimed by applying its entry, which a slow disk can delay until long
//! after the others have. Meanwhile it asks the present leader to give up on none. Nothing runs on that word.

use std::time::Duration;

use torpor_model::Instant;

use super::firings::Firings;
use crate::asks::Asker;
use crate::config::CONTROL_TIMEOUT;
use crate::io::Io;
use crate::lease::Claim;
use crate::map::GroupId;
use crate::note::Note;
use crate::state::Command;
use crate::state::schedules::{Due, Place, ScheduleCommand};
use crate::timed::Timed;
use crate::wire::{AskId, Guard, Op};

/// A disk that hangs for longer costs the ticks that were being claimed. Their successors wait meanwhile,
/// so it is well within the default grace.
const UNAPPLIED_MAX: Duration = Duration::from_secs(30);

/// Each term leaves a bounded number, and each ends by its grace and its deadline.
#[derive(Default)]
pub(crate) struct FormerFirings {
    firings: Firings,
    recording: Timed<AskId, Place>,
    /// The shards in which this node may have claimed ticks that it does not know yet.
    unapplied: Timed<GroupId, ()>,
}

impl FormerFirings {
    pub fn len(&self) -> usize {
        self.firings.len() + self.recording.len()
    }

    pub fn next_due(&self) -> Instant {
        self.firings.next_due().min(self.recording.next_due()).min(self.unapplied.next_due())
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
pub(super) fn await_claim(group: GroupId, io: &mut Io) {
    if io.config.map.group(group).is_some() {
        claim_settled(group, io);
        io.claims.hold(Claim::Unapplied(group), *io.config.map.range(group).start(), io.now);
        io.former_firings.unapplied.insert(group, io.now + UNAPPLIED_MAX, ());
    }
}

/// That claim is applied here, or never will be.
pub(crate) fn claim_settled(group: GroupId, io: &mut Io) {
    if io.former_firings.unapplied.remove(group).is_some() {
        io.claims.release(Claim::Unapplied(group));
    }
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

/// One ask for each tick, so that it follows its own service through a split.
fn tell(shard: GroupId, place: Place, command: ScheduleCommand, io: &mut Io) {
    let (op, expires) =
        (Op::Command(Command::Schedules(command), Guard::None), io.now + CONTROL_TIMEOUT);
    let ask = io.ask(shard, op, Asker::Firing, expires);
    io.former_firings.recording.insert(ask, expires, place);
}

pub(crate) fn poll_former(io: &mut Io) {
    if io.now < io.former_firings.next_due() {
        return;
    }
    with_former(io, Firings::poll);
    while let Some((group, ())) = io.former_firings.unapplied.pop_due(io.now) {
        io.claims.release(Claim::Unapplied(group));
    }
    while let Some((ask, place)) = io.former_firings.recording.pop_due(io.now) {
        io.asks.cancel(ask);
        io.claims.release(Claim::Tick(place));
    }
}

pub(crate) fn former_recorded(ask: AskId, io: &mut Io) {
    let place =
        io.former_firings.recording.remove(ask).expect("an ask is cancelled with its place");
    io.claims.release(Claim::Tick(place));
}
