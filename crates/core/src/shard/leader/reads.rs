//! When a leader may read its rows for a query.
//!
//! Followers commit without the leader's disk, and run a generation as soon as they have applied it. So
//! it is not enough that a quorum confirms the leader. It must also have applied all that was committed
//! when the query came, or the answer could be older than what its caller has seen.
//!
//! A query counts only a round that began after it came. Those that come while one is open share the next.
//!
//! The leader's clock says whether a write in the log may be of a call that has failed, and so must come before
//! the query. Followers that have restarted confirm a round although they cannot show a pause of that clock.
//! So the clock must be checked as well, which the answers to the round usually do.

use std::collections::VecDeque;

use torpor_model::Instant;
use torpor_state::Query;

use super::{Leader, Requester};

type Queries = Vec<(Requester, Query)>;

/// Each query is an open request, so the leader's bound on those bounds it.
#[derive(Default)]
pub(super) struct Reads {
    /// Those that need a round of heartbeats.
    next: Queries,
    /// Oldest first, so both the rounds and the indexes rise.
    waiting: VecDeque<Waiting>,
    confirmed: u64,
    applied: u64,
}

struct Waiting {
    round: u64,
    began: Instant,
    committed: u64,
    queries: Queries,
}

impl Leader {
    pub(crate) fn has_reads_for_round(&self) -> bool {
        self.reads.need_round()
    }
}

impl Reads {
    pub fn new(applied: u64) -> Reads {
        Reads { applied, ..Reads::default() }
    }

    pub fn push(&mut self, requester: Requester, query: Query) {
        self.next.push((requester, query));
    }

    pub fn take_all(&mut self) -> Queries {
        let waiting = self.waiting.drain(..).flat_map(|it| it.queries);
        waiting.chain(self.next.drain(..)).collect()
    }

    pub fn need_round(&self) -> bool {
        !self.next.is_empty() && self.waiting.back().is_none_or(|it| it.round <= self.confirmed)
    }

    pub fn begin_round(&mut self, round: u64, committed: u64, began: Instant) {
        if !self.next.is_empty() {
            let queries = std::mem::take(&mut self.next);
            self.waiting.push_back(Waiting { round, began, committed, queries });
        }
    }

    pub fn confirmed(&mut self, round: u64) {
        self.confirmed = self.confirmed.max(round);
    }

    pub fn applied(&mut self, index: u64) {
        self.applied = index;
    }

    /// The next queries that may be read, if the clock `is_checked` up to the start of their round.
    pub fn pop_ready(&mut self, is_checked: impl FnOnce(Instant) -> bool) -> Option<Queries> {
        let is_ready = |it: &mut Waiting| {
            it.round <= self.confirmed && it.committed <= self.applied && is_checked(it.began)
        };
        self.waiting.pop_front_if(is_ready).map(|it| it.queries)
    }
}
