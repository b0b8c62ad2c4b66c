//! Firings that outlive the term in which they were claimed, as after a move or a change of leader.
//!
//! The node that claimed them goes on. It renews each claim with the shard's present leader, and gives
//! that leader the outcome. Where it cannot, the claim runs out, and the leader records `lease_lost`.

use torpor_model::Instant;

use super::firings::Firings;
use crate::asks::Asker;
use crate::config::CONTROL_TIMEOUT;
use crate::io::Io;
use crate::lease::Claim;
use crate::note::Note;
use crate::state::Command;
use crate::state::schedules::{Place, ScheduleCommand};
use crate::timed::Timed;
use crate::wire::{AskId, Guard, Op};

/// Each term leaves a bounded number, and each ends by its grace and its deadline.
#[derive(Default)]
pub(crate) struct FormerFirings {
    firings: Firings,
    recording: Timed<AskId, Place>,
}

impl FormerFirings {
    pub fn len(&self) -> usize {
        self.firings.len() + self.recording.len()
    }

    pub fn next_due(&self) -> Instant {
        self.firings.next_due().min(self.recording.next_due())
    }
}

/// Takes over all that `firings` hold.
pub(super) fn keep(firings: &mut Firings, io: &mut Io) {
    if firings.len() > 0 {
        io.note(Note::FiringsOutlivedTerm, None);
        with_former(io, |former, io| firings.hand_to(former, io));
    }
}

pub(crate) fn with_former(io: &mut Io, act: impl FnOnce(&mut Firings, &mut Io)) {
    let mut firings = std::mem::take(&mut io.former_firings.firings);
    act(&mut firings, io);
    // One ask for each, so that it follows its own service through a split.
    for ended in firings.take_ended() {
        let (place, expires) = (ended.place, io.now + CONTROL_TIMEOUT);
        if io.claims.ends(Claim::Tick(place), io.now).is_none() {
            io.claims.release(Claim::Tick(place));
            continue;
        }
        let shard = io.shard_of(&ended.service);
        let op = Op::Command(Command::Schedules(ScheduleCommand::Record(vec![ended])), Guard::None);
        let ask = io.ask(shard, op, Asker::Firing, expires);
        io.former_firings.recording.insert(ask, expires, place);
    }
    io.former_firings.firings = firings;
}

pub(crate) fn poll_former(io: &mut Io) {
    if io.now < io.former_firings.next_due() {
        return;
    }
    with_former(io, Firings::poll);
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
