//! How a replica comes back when nothing proves that its disk has all its entries and votes.
//!
//! It stays silent until it is *cleared*, which tells it two things: a term at least as high as any
//! that it may have voted in, and a *floor*, a log position that covers all that it helped commit.
//! From then on it follows, and votes only for candidates that have reached the floor. Once it has
//! applied the floor, it is a full voter again. Time alone never clears it. These do:
//!
//! - The leader commits an entry without this replica. A candidate that holds a forgotten vote lacks
//!   that entry, so it can no longer gather a quorum.
//! - Every other replica answers a roll call, and fewer than a quorum have lost their disks. Each
//!   committed entry is then on a disk that answered, and so is each term that was voted in.
//! - So many answer that the silent replicas, the lost disks and one old disk are fewer than a quorum.
//!   Every quorum then includes a sound disk that answered. But a silent replica may still count a
//!   forgotten acknowledgment or vote, so the roll call is held again with a *fence*: the term after the
//!   highest that was reported. Only replicas that have durably entered it count. They help no earlier
//!   leader commit, and no forgotten vote lies beyond it, since a candidate stands only after a quorum
//!   has entered the term before its own (`replica/rejoining.rs`).
//! - The operator overrules the wait.
//!
//! The only replica of a group has nobody to call, and the group may have been handed over since the time of
//! its disk. So it waits for the members that it knows (`membership/canvass.rs`). There may be others, so its disk
//! stays unwitnessed, and its successors inherit that, unless it releases the group itself (`replica/succession.rs`).

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use torpor_state::disk::{LogPosition, Trust};
use torpor_state::map::NodeId;

use crate::telemetry::note::Note;
use crate::wire::Present;

/// A replica that has not answered for this long is away. Waits are counted in ticks, so that time
/// spent frozen is not taken for time spent asking.
const AWAY_TICKS: u32 = 10;
/// A fence deposes the leader, so that first gets this long to clear the replica.
const FENCE_TICKS: u32 = 10;

pub(super) struct Rejoin {
    trust: Trust,
    replicas: usize,
    answers: BTreeMap<NodeId, Answer>,
    ticks: u32,
    /// For how long the answers have been enough for a fence.
    enough_ticks: u32,
    /// Zero until it is set. Answers from earlier terms do not count.
    fence: u64,
    clearance: Option<Clearance>,
}

struct Answer {
    present: Present,
    age_ticks: u32,
}

#[derive(Clone, Copy)]
enum Clearance {
    /// `needed` if the intact replicas alone are no quorum, as in a pair that lost one disk.
    RollCall {
        needed: bool,
    },
    Vouched(LogPosition),
}

/// Whether a roll call can clear a replica. `lost` and `silent` include that replica, if it is either.
pub(crate) fn roll_call_suffices(replicas: usize, silent: usize, lost: usize) -> bool {
    let old = usize::from(silent > 0);
    silent.saturating_add(lost + old) <= replicas / 2
}

impl Rejoin {
    pub fn new(trust: Trust, replicas: usize) -> Rejoin {
        let (answers, clearance) = (BTreeMap::new(), None);
        Rejoin { trust, replicas, answers, ticks: 0, enough_ticks: 0, fence: 0, clearance }
    }

    /// Only the leader's word clears a learner: no number of answers is enough.
    pub fn of_learner(trust: Trust) -> Rejoin {
        Rejoin::new(trust, usize::MAX)
    }

    pub fn trust(&self) -> Trust {
        self.trust
    }

    pub fn is_lost(&self) -> bool {
        self.trust == Trust::Lost
    }

    pub fn is_silent(&self) -> bool {
        self.clearance.is_none()
    }

    pub fn fence(&self) -> u64 {
        self.fence
    }

    pub fn ticks(&self) -> u32 {
        self.ticks
    }

    fn quorum(&self) -> usize {
        self.replicas / 2 + 1
    }

    fn intact(&self) -> impl Iterator<Item = &Answer> {
        self.answers.values().filter(|answer| !answer.present.lost)
    }

    fn silent_count(&self) -> usize {
        self.replicas - 1 - self.answers.len()
    }

    fn lost_count(&self) -> usize {
        self.answers.len() - self.intact().count() + usize::from(self.is_lost())
    }

    fn has_enough(&self) -> bool {
        roll_call_suffices(self.replicas, self.silent_count(), self.lost_count())
    }

    fn highest_term(&self) -> u64 {
        self.answers.values().map(|answer| answer.present.term).max().unwrap_or(0)
    }

    /// Whether it has asked for a while, and no answer to come could clear it.
    pub fn is_hopeless(&self) -> bool {
        self.is_silent() && self.ticks > AWAY_TICKS && self.lost_count() >= self.quorum()
    }

    /// Whether `node` has left the roll call unanswered for a while.
    pub fn misses(&self, node: NodeId) -> bool {
        self.answers.get(&node).map_or(self.ticks, |answer| answer.age_ticks) > AWAY_TICKS
    }

    pub fn tick(&mut self) {
        self.ticks = self.ticks.saturating_add(1);
        for answer in self.answers.values_mut() {
            answer.age_ticks = answer.age_ticks.saturating_add(1);
        }
        if self.is_silent() && self.fence == 0 && self.has_enough() {
            self.enough_ticks += 1;
            if self.enough_ticks > FENCE_TICKS {
                (self.fence, self.ticks) = (self.highest_term() + 1, 0);
                self.answers.clear();
            }
        }
    }

    pub fn hear(&mut self, from: NodeId, mut present: Present) {
        if present.term < self.fence {
            return;
        }
        if self.clearance.is_some()
            && let Some(earlier) = self.answers.get(&from).filter(|earlier| !earlier.present.lost)
        {
            // Its log is gone. Unless a quorum's are, all of it that committed is on the other disks.
            if present.lost && self.lost_count() + 1 >= self.quorum() {
                return;
            }
            // The floor must not run away under load, nor stay at a tail that a crash took.
            present.log = present.log.min(earlier.present.log);
        }
        self.answers.insert(from, Answer { present, age_ticks: 0 });
    }

    /// Clears the replica if it can be. Returns how, and the term in which it must not vote again.
    pub fn clear(&mut self, vouched: Option<LogPosition>) -> Option<(Note, u64)> {
        if self.clearance.is_some() {
            return None;
        }
        let roll_call = Clearance::RollCall { needed: self.intact().count() < self.quorum() };
        let (note, clearance) = match vouched {
            Some(position) => (Note::ClearedByLeader, Clearance::Vouched(position)),
            None if !self.has_enough() => return None,
            None if self.silent_count() == 0 => (Note::ClearedByRollCall, roll_call),
            None if self.fence > 0 => (Note::ClearedByFence, roll_call),
            None => return None,
        };
        self.clearance = Some(clearance);
        Some((note, self.highest_term().max(vouched.map_or(0, |position| position.term))))
    }

    /// Goes by the replicas that answer, if those are a quorum with this one and none is known to have
    /// forgotten anything. Returns the term in which it must not vote again.
    pub fn overrule(&mut self) -> Option<u64> {
        let is_here = |answer: &Answer| answer.age_ticks <= AWAY_TICKS;
        if self.is_lost() || self.intact().filter(|it| is_here(it)).count() + 1 < self.quorum() {
            return None;
        }
        let term = self.highest_term();
        self.answers.retain(|_, answer| is_here(answer));
        self.clearance = Some(Clearance::RollCall { needed: false });
        Some(term)
    }

    fn floor(&self) -> Option<LogPosition> {
        Some(match self.clearance? {
            Clearance::Vouched(position) => position,
            Clearance::RollCall { .. } => {
                self.intact().map(|answer| answer.present.log).max().unwrap_or_default()
            }
        })
    }

    fn is_needed(&self) -> bool {
        matches!(self.clearance, Some(Clearance::RollCall { needed: true }))
    }

    pub fn may_vote_for(&self, candidate: LogPosition) -> bool {
        (!self.is_lost() || self.is_needed())
            && self.floor().is_some_and(|floor| candidate >= floor)
    }

    /// A replica may stand for election if it could vote for a log like its own.
    pub fn may_stand(&self, log: LogPosition) -> bool {
        self.may_vote_for(log)
    }

    /// Only applying shows that the group was not released, and its successors inherit the trust.
    pub fn is_done(&self, applied: LogPosition, has_code: bool) -> bool {
        self.floor().is_some_and(|floor| applied >= floor) && (has_code || !self.is_lost())
    }
}
