//! After a recovery, a key's record counts only once its service's shard has vouched for it.
//!
//! The two shards may have gone on from different moments (`state/writes.rs`). So the ledger's answer
//! is held here, and its ask goes on to the other shard, if it has
//! - an outcome whose guest wrote in another era. If those writes are lost, it becomes `lease_lost`.
//! - a new claim. If the key has written in another era, its record was lost, and it must not run again.

use std::collections::BTreeSet;

use torpor_model::{Code, Instant};

use super::Asks;
use crate::map::{ClusterMap, Era, GroupId, Hash};
use crate::planted::Bug;
use crate::state::{CallRecord, Command, Found, Query, Writes, Wrote};
use crate::wire::{AskId, Op};

/// A ledger's answer that waits.
pub(super) struct Unvouched {
    record: CallRecord,
    /// None for a new claim.
    wrote: Option<Wrote>,
    /// When the ledger's leader was first asked.
    pub asked: Instant,
}

/// The shards that have no claim from another era than this one left, so that new keys need not ask.
#[derive(Default)]
pub(super) struct Settled(Era, BTreeSet<GroupId>);

impl Asks {
    /// Takes an answer from `term`, and returns what its asker may be told. With None, the ask goes on.
    pub fn vouch(
        &mut self,
        (id, term): (AskId, u64),
        found: Found,
        era: Era,
        map: &ClusterMap,
    ) -> Option<Found> {
        let pending = self.pending.get_mut(&id)?;
        let asked = pending.attempts.filter(|it| it.term == term)?.first;
        if self.settled.0 != era {
            self.settled = Settled(era, BTreeSet::new());
        }
        let (record, wrote) = match (&pending.unvouched, found) {
            (Some(unvouched), Found::Writes(writes)) => {
                let Op::Query(Query::Writes { era: asked_in, .. }) = pending.op else {
                    unreachable!("that was asked");
                };
                if asked_in == era && !writes.spans_eras {
                    self.settled.1.retain(|group| map.group(*group).is_some());
                    self.settled.1.insert(pending.group);
                }
                return Some(unvouched.judge(writes, era));
            }
            // The ledger has answered twice, or the shard's leader is busy and will be asked again.
            (Some(_), _) => return None,
            (None, Found::Call(record)) => (record, None),
            (None, Found::CallThatWrote(record, wrote)) => (record, Some(wrote)),
            (None, other) => return Some(other),
        };
        let (service, key) = pending.op.call().expect("only an ask about a key finds a record");
        let group = map.shard_of(Hash::of_service(service));
        let is_in_doubt = match (&pending.op, wrote) {
            // The wait would hide most of what a missing fence lets through.
            _ if era == Era::default() || self.planted.has(Bug::NoEraFence) => false,
            (_, Some(wrote)) => wrote.era != era,
            (Op::Command(Command::Begin(begin), _), None) => {
                let is_new = record.token == begin.token && record.recorded.is_none();
                is_new && !self.settled.1.contains(&group)
            }
            _ => false,
        };
        if !is_in_doubt {
            return Some(Found::Call(record));
        }
        pending.op = Op::Query(Query::Writes { service: service.clone(), key: key.clone(), era });
        (pending.group, pending.attempts) = (group, None);
        pending.unvouched = Some(Box::new(Unvouched { record, wrote, asked }));
        None
    }
}

impl Unvouched {
    fn judge(&self, Writes { last, .. }: Writes, era: Era) -> Found {
        let mut record = self.record.clone();
        match self.wrote {
            None if last.is_some_and(|(_, kept)| kept.era != era) => {
                let detail = "it has written, and a recovery has lost its outcome";
                return Found::Rejected(Code::LeaseLost.because(detail));
            }
            Some(told)
                if !last.is_some_and(|(run, it)| run == record.token && it.count >= told.count) =>
            {
                record.recorded =
                    Some(Code::LeaseLost.because("a recovery has lost its writes").into());
            }
            _ => {}
        }
        Found::Call(record)
    }
}
