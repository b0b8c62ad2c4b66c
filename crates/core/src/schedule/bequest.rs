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
pub(crate) struct Bequests {
    firings: Firings,
    recording: Timed<AskId, Place>,
}

impl Bequests {
    pub fn len(&self) -> usize {
        self.firings.len() + self.recording.len()
    }

    pub fn next_due(&self) -> Instant {
        self.firings.next_due().min(self.recording.next_due())
    }
}

/// Takes over all that `firings` hold.
pub(super) fn bequeath(firings: &mut Firings, io: &mut Io) {
    if firings.len() > 0 {
        io.note(Note::FiringsBequeathed, None);
        with_bequests(io, |bequests, io| firings.hand_to(bequests, io));
    }
}

pub(crate) fn with_bequests(io: &mut Io, act: impl FnOnce(&mut Firings, &mut Io)) {
    let mut firings = std::mem::take(&mut io.bequests.firings);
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
        let ask = io.ask(shard, op, Asker::Firing(place), expires);
        io.bequests.recording.insert(ask, expires, place);
    }
    io.bequests.firings = firings;
}

pub(crate) fn poll_bequests(io: &mut Io) {
    if io.now < io.bequests.next_due() {
        return;
    }
    with_bequests(io, Firings::poll);
    while let Some((ask, place)) = io.bequests.recording.pop_due(io.now) {
        io.asks.cancel(ask);
        io.claims.release(Claim::Tick(place));
    }
}

pub(crate) fn bequest_recorded(ask: AskId, place: Place, io: &mut Io) {
    io.bequests.recording.remove(ask);
    io.claims.release(Claim::Tick(place));
}
