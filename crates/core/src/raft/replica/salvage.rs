//! The one replica from which a sealed group goes on, with no quorum to ask.

use raft::eraftpb::Entry;
use raft::{GetEntriesContext, INVALID_ID};
use torpor_state::disk::Trust;
use torpor_state::placement::released_to;
use torpor_state::planted::Bug;
use torpor_state::{self as state, Command, RecoveryCommand};

use super::Replica;
use crate::io::Io;
use crate::raft::rejoin::Rejoin;

impl Replica {
    pub fn trust(&self) -> Trust {
        let cleared = if self.self_cleared { Trust::Unwitnessed } else { Trust::Whole };
        self.rejoin.as_ref().map_or(cleared, Rejoin::trust)
    }

    /// Ends its log with `command`, takes all of it for committed, and counts as whole from then on. Any
    /// entry of its tail may have been acknowledged, but for a release, which is never applied. If the group
    /// `may_lose`, others may also have committed other outcomes in the place of those in its tail.
    pub fn salvage(&mut self, command: RecoveryCommand, may_lose: bool, io: &Io) {
        assert!(io.config.map.is_sealed(self.group) && self.is_idle(), "nothing else writes to it");
        let term = (self.term() + 1).max(io.recovery_epoch.first_number());
        self.raft.raft.become_follower(term, INVALID_ID);
        let log = &mut self.raft.raft.raft_log;
        let tail = log.entries(log.committed + 1, None, GetEntriesContext::empty(false));
        let tail = tail.expect("it is kept").into_iter().map(|entry| entry.data);
        let doubts = may_lose && !io.planted(Bug::UncommittedOutcomes);
        let kept = tail.take_while(|data| released_to(data).is_none());
        let kept = kept.map(|data| if doubts { state::without_outcome(&data) } else { data });
        let last = state::encode(Default::default(), &Command::Recovery(command));
        let entry = |(data, index)| Entry { term, index, data, ..Entry::default() };
        let entries: Vec<_> = kept.chain([last]).zip(log.committed + 1..).map(entry).collect();
        let (before, end) = (log.committed, log.committed + entries.len() as u64);
        log.maybe_append(before, log.term(before).expect("it is kept"), end, &entries)
            .expect("they follow that entry");
        (self.rejoin, self.pull, self.writer.next.whole) = (None, None, true);
        self.self_cleared = false;
    }
}
