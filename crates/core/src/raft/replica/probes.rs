//! What a leader sends to a follower that answers heartbeats, but has yet to answer its appends.
//!
//! Raft takes each such answer as leave to send more entries, or the same ones again. But every round of
//! reads is a heartbeat, and links seldom lose anything. So the follower gets only an empty append, at
//! most once a tick. That follows the others on their lane, and its answer shows whether they were lost.

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};

use super::Replica;

impl Replica {
    pub(super) fn step_heartbeat_response(&mut self, response: Message) {
        let (follower, raft) = (response.from, &self.raft.raft);
        let waiting = raft.prs().get(follower).filter(|it| {
            let is_current = self.leads() && response.term == raft.term;
            is_current && it.is_paused() && it.state != ProgressState::Snapshot
        });
        // If the log no longer has that entry, Raft is to offer a snapshot.
        let previous = waiting.and_then(|it| {
            let index = it.next_idx - 1;
            let term = raft.raft_log.term(index).ok()?;
            (it.next_idx >= raft.raft_log.first_index())
                .then_some((index, term, it.state, it.paused))
        });
        let Some((index, log_term, state, paused)) = previous else {
            return self.step_raft(response);
        };

        // Raft has no setting for this, but it sends nothing to a follower that waits for a snapshot.
        self.progress_of(follower).state = ProgressState::Snapshot;
        self.step_raft(response);
        let progress = self.progress_of(follower);
        (progress.state, progress.paused) = (state, paused);

        if self.probed.insert(follower) {
            let (msg_type, commit) = (MessageType::MsgAppend, self.committed());
            let (from, to, term) = (self.raft.raft.id, follower, self.term());
            let empty = Message { msg_type, from, to, term, ..Message::default() };
            self.raft.raft.msgs.push(Message { index, log_term, commit, ..empty });
        }
    }

    /// Raft ignores an answer that tells it nothing new, but that is how an empty probe is accepted.
    pub(super) fn step_append_response(&mut self, response: Message) {
        let (follower, index) = (response.from, response.index);
        let is_accepted = !response.reject && response.term == self.term();
        self.step_raft(response);
        self.count_intake(follower);
        let was_probed = |it: &raft::Progress| {
            it.state == ProgressState::Probe && (it.matched, it.next_idx) == (index, index + 1)
        };
        if is_accepted && self.leads() && self.raft.raft.prs().get(follower).is_some_and(was_probed)
        {
            self.progress_of(follower).become_replicate();
            self.raft.raft.send_append(follower);
        }
    }

    fn progress_of(&mut self, follower: u64) -> &mut raft::Progress {
        self.raft.raft.mut_prs().get_mut(follower).expect("it was just seen")
    }
}
