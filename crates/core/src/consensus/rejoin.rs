//! How a restarted replica comes back, given that its disk may have forgotten entries and votes.
//!
//! It stays silent until it is *cleared*, which tells it two things: a term at least as high as any
//! that it may have voted in, and a *floor*, a log position that covers all that it helped commit.
//! From then on it follows, and votes only for candidates that have reached the floor. Once its own
//! log has, it is a full voter again.
//!
//! There are three ways to be cleared:
//! - Every other replica answers a roll call, and fewer than a quorum have lost their disks. Each
//!   committed entry is then on a disk that answered, and so is each term that was voted in.
//! - The leader commits an entry without this replica. A candidate that holds a forgotten vote lacks
//!   that entry, so it can no longer gather a quorum.
//! - Its witness vouches for the disk, and a quorum has waited `ROLL_CALL_WAIT` for the rest. This alone
//!   takes something on trust, and without it one node down and one restart would stop a group of 3.

use std::collections::BTreeMap;

use crate::config::{ROLL_CALL_WAIT, TICK};
use crate::disk::{LogPosition, Trust};
use crate::map::NodeId;
use crate::note::Note;
use crate::wire::Present;

/// Waits are counted in ticks, so that time spent frozen is not taken for time spent asking.
pub(super) const WAIT_TICKS: u32 = (ROLL_CALL_WAIT.as_millis() / TICK.as_millis()) as u32;
const RECENT_TICKS: u32 = 10;

pub(super) struct Rejoin {
    trust: Trust,
    replicas: usize,
    answers: BTreeMap<NodeId, Answer>,
    quorum_ticks: u32,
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

impl Rejoin {
    pub fn new(trust: Trust, replicas: usize) -> Rejoin {
        Rejoin { trust, replicas, answers: BTreeMap::new(), quorum_ticks: 0, clearance: None }
    }

    /// Only the leader's word clears a learner: no number of answers is all of them, or a quorum.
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

    fn quorum(&self) -> usize {
        self.replicas / 2 + 1
    }

    fn intact(&self) -> impl Iterator<Item = &Answer> {
        self.answers.values().filter(|answer| !answer.present.lost)
    }

    fn all_answered(&self) -> bool {
        self.answers.len() + 1 == self.replicas
    }

    fn lost_count(&self) -> usize {
        self.answers.len() - self.intact().count() + usize::from(self.is_lost())
    }

    fn too_many_lost(&self) -> bool {
        self.lost_count() >= self.quorum()
    }

    /// Returns a note once the wait for a hopeless group is over.
    pub fn tick(&mut self) -> Option<Note> {
        for answer in self.answers.values_mut() {
            answer.age_ticks = answer.age_ticks.saturating_add(1);
        }
        let recent = self.answers.values().filter(|answer| answer.age_ticks <= RECENT_TICKS);
        if recent.count() + 1 < self.quorum() {
            return None;
        }
        self.quorum_ticks = self.quorum_ticks.saturating_add(1);
        let hopeless = self.is_silent() && self.too_many_lost();
        (hopeless && self.quorum_ticks == RECENT_TICKS).then_some(Note::TooManyDisksLost)
    }

    pub fn hear(&mut self, from: NodeId, mut present: Present) {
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
        let needed = self.intact().count() < self.quorum();
        let (note, clearance) = match vouched {
            Some(position) => (Note::ClearedByLeader, Clearance::Vouched(position)),
            None if self.all_answered() && !self.too_many_lost() => {
                (Note::ClearedByRollCall, Clearance::RollCall { needed })
            }
            None if self.trust == Trust::Whole && self.quorum_ticks >= WAIT_TICKS => {
                (Note::ClearedByTimeout, Clearance::RollCall { needed })
            }
            None => return None,
        };
        self.clearance = Some(clearance);
        let terms = self.answers.values().map(|answer| answer.present.term);
        Some((note, terms.chain(vouched.map(|position| position.term)).max().unwrap_or(0)))
    }

    pub fn floor(&self) -> Option<LogPosition> {
        if let Clearance::Vouched(position) = self.clearance? {
            return Some(position);
        }
        // The best log may end in entries that never committed. If its replica then stays away, a
        // disk that seems whole stops waiting for it, as it would have in the roll call.
        let patient = self.trust < Trust::Whole;
        let counted = self.intact().filter(|answer| patient || answer.age_ticks < WAIT_TICKS);
        Some(counted.map(|answer| answer.present.log).max().unwrap_or_default())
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

    pub fn is_done(&self, log: LogPosition, applied: LogPosition, has_code: bool) -> bool {
        let reached = |position| self.floor().is_some_and(|floor| position >= floor);
        match self.trust {
            Trust::Lost => reached(applied) && has_code,
            // Only applying shows that the group was not released, and its heirs inherit the trust.
            Trust::Unwitnessed => reached(applied),
            Trust::Whole => reached(log),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> LogPosition {
        LogPosition { term, index }
    }

    fn hear(rejoin: &mut Rejoin, node: u16, log: LogPosition, lost: bool) {
        rejoin.hear(NodeId(node), Present { term: log.term + 1, log, lost });
    }

    #[test]
    fn a_disk_that_seems_whole_votes_only_for_the_best_log_it_heard_of() {
        let mut rejoin = Rejoin::new(Trust::Whole, 3);
        hear(&mut rejoin, 2, at(3, 10), false);
        assert_eq!(rejoin.clear(None), None);
        hear(&mut rejoin, 3, at(3, 12), false);
        assert_eq!(rejoin.clear(None), Some((Note::ClearedByRollCall, 4)));
        assert!(!rejoin.may_vote_for(at(3, 10)));
        assert!(rejoin.may_vote_for(at(3, 12)));
    }

    #[test]
    fn only_a_disk_that_seems_whole_stops_waiting() {
        let by_timeout = Some((Note::ClearedByTimeout, 4));
        for (trust, cleared) in
            [(Trust::Whole, by_timeout), (Trust::Unwitnessed, None), (Trust::Lost, None)]
        {
            let mut rejoin = Rejoin::new(trust, 3);
            for _ in 0..WAIT_TICKS {
                assert_eq!(rejoin.clear(None), None);
                hear(&mut rejoin, 2, at(3, 10), false);
                rejoin.tick();
            }
            assert_eq!(rejoin.clear(None), cleared);
        }
    }

    #[test]
    fn a_lost_disk_needs_its_state_and_code_before_it_votes() {
        let mut rejoin = Rejoin::new(Trust::Lost, 3);
        assert_eq!(rejoin.clear(Some(at(2, 7))), Some((Note::ClearedByLeader, 2)));
        assert!(!rejoin.may_vote_for(at(9, 99)));
        assert!(!rejoin.is_done(at(2, 7), at(2, 6), true));
        assert!(!rejoin.is_done(at(2, 7), at(2, 7), false));
        assert!(rejoin.is_done(at(2, 7), at(2, 7), true));
    }

    #[test]
    fn the_floor_does_not_wait_for_a_log_that_was_lost_since() {
        let mut rejoin = Rejoin::new(Trust::Whole, 3);
        hear(&mut rejoin, 2, at(3, 10), false);
        hear(&mut rejoin, 3, at(3, 12), false);
        assert!(rejoin.clear(None).is_some());
        hear(&mut rejoin, 3, at(0, 0), true);
        assert!(rejoin.may_vote_for(at(3, 10)));
        hear(&mut rejoin, 2, at(0, 0), true);
        assert!(!rejoin.may_vote_for(at(3, 9)));
    }

    #[test]
    fn a_quorum_of_lost_disks_never_clears() {
        let mut rejoin = Rejoin::new(Trust::Lost, 3);
        hear(&mut rejoin, 2, at(0, 0), true);
        hear(&mut rejoin, 3, at(3, 12), false);
        assert_eq!(rejoin.clear(None), None);
        assert_eq!(Rejoin::new(Trust::Lost, 1).clear(None), None);
    }

    #[test]
    fn a_pair_survives_one_lost_disk() {
        let mut rejoin = Rejoin::new(Trust::Lost, 2);
        hear(&mut rejoin, 2, at(3, 12), false);
        assert!(rejoin.clear(None).is_some());
        assert!(rejoin.may_vote_for(at(3, 12)));
        assert!(!rejoin.may_stand(at(0, 0)));
    }
}
