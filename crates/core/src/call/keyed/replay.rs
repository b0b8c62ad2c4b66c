//! A holder that is a replica of a key's ledger looks in its own rows before it asks the leader.
//!
//! Rows hold only what is committed, and an outcome never changes while it is kept. So one that is found
//! is the answer, if a lease shows that it is still kept. Anything else proves nothing.

use std::time::Duration;

use torpor_state::disk::Read;
use torpor_state::planted::Bug;
use torpor_state::{Query, ShardResponse};

use super::{Claimant, Keyed, KeyedCall, Stage};
use crate::call::{BEHIND_CALLS, CallId};
use crate::io::{Io, Reader, Waiter};
use crate::shard::lease::RouteLeases;
use crate::telemetry::note::Note;

/// A look that takes longer than this is no quicker than a commit.
const LOOK_FOR: Duration = Duration::from_millis(10);

impl Keyed {
    pub(super) fn look_here(
        &mut self,
        mut call: KeyedCall,
        claimant: Box<Claimant>,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        let group = io.config.map.shard_of(call.ledger);
        if self.reads >= BEHIND_CALLS || !io.config.map.replicas(group).contains(&io.config.node) {
            return self.start(call, claimant, leases, io);
        }
        let (service, key) = (call.request.service.clone(), call.request.key.clone());
        let read = Read::Query { group, query: Query::Call { service, key } };
        io.read(read, Reader::Keyed(call.id));
        self.reads += 1;
        call.stage = Stage::Looking(claimant, None);
        self.calls.insert(call.id, io.now + LOOK_FOR.min(call.deadline.timeout / 4), call);
    }

    pub fn read(&mut self, id: CallId, found: ShardResponse, leases: &RouteLeases, io: &mut Io) {
        self.reads -= 1;
        if let Some(KeyedCall { stage: Stage::Looking(_, read), .. }) = self.calls.get_mut(id) {
            *read = Some(Box::new(found));
            self.replay(id, leases, io);
        }
    }

    /// Answers with what was read, once a second clock bears the lease out. Otherwise the call goes on.
    pub fn replay(&mut self, id: CallId, leases: &RouteLeases, io: &mut Io) {
        let Some(call @ KeyedCall { stage: Stage::Looking(_, Some(found)), .. }) =
            self.calls.get(id)
        else {
            return;
        };
        let is_erased = matches!(&**found, ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)
            if call.is_earlier_owners(record, io));
        let may_replay =
            !is_erased && leases.may_replay(io.config.map.shard_of(call.ledger), found, io);
        let unchecked = match io.peers.shares_clock(id.entry) {
            true => Some(call.arrival.received),
            false => io.peers.stranger_since(id.entry),
        };
        let unchecked = unchecked.filter(|_| may_replay && !io.planted(Bug::UncheckedReplay));
        if unchecked.is_some_and(|since| !io.is_checked(since, Waiter::Replay(id))) {
            return;
        }
        let mut call = self.calls.remove(id).expect("just found");
        let Stage::Looking(claimant, Some(found)) =
            std::mem::replace(&mut call.stage, Stage::Watching)
        else {
            unreachable!("just found");
        };
        match *found {
            _ if may_replay => {
                io.note(Note::ReplayedHere, None);
                self.take_answer(call, *found, io.now, leases, io);
            }
            ShardResponse::Nothing => self.start(call, claimant, leases, io),
            // The key is most likely taken, so a run would be wasted.
            _ => self.begin(call, claimant, leases, io),
        }
    }
}
