//! The one replica from which a sealed group goes on, with no quorum to ask.

use raft::eraftpb::Entry;
use raft::{GetEntriesContext, INVALID_ID};

use super::Replica;
use crate::consensus::rejoin::Rejoin;
use crate::disk::Trust;
use crate::io::Io;
use crate::state::placement::released_to;
use crate::state::{self, Command, RescueCommand};

impl Replica {
    pub fn trust(&self) -> Trust {
        self.rejoin.as_ref().map_or(Trust::Whole, Rejoin::trust)
    }

    /// Ends its log with `command`, takes all of it for committed, and counts as whole from then on. Any
    /// entry of its tail may have been acknowledged, but for a release, which is never applied.
    pub fn salvage(&mut self, command: RescueCommand, io: &Io) {
        assert!(io.config.map.is_sealed(self.group) && self.is_idle(), "nothing else writes to it");
        let term = (self.term() + 1).max(io.era.first_term());
        self.raft.raft.become_follower(term, INVALID_ID);
        let log = &mut self.raft.raft.raft_log;
        let tail = log.entries(log.committed + 1, None, GetEntriesContext::empty(false));
        let release =
            tail.expect("it is kept").into_iter().find(|it| released_to(&it.data).is_some());
        let index = release.map_or(log.last_index() + 1, |release| release.index);
        let data = state::encode(Default::default(), &Command::Rescue(command));
        let before = log.term(index - 1).expect("it is kept");
        log.maybe_append(
            index - 1,
            before,
            index,
            &[Entry { term, index, data, ..Entry::default() }],
        )
        .expect("it follows that entry");
        (self.rejoin, self.code_wait, self.pull, self.writer.next.whole) = (None, None, None, true);
    }
}
