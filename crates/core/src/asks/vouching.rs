//! After a recovery or a restore, a key's record counts only once the shards of its writes have vouched for it.
//!
//! The shards may have gone on from different moments (`state/writes.rs`). So the ledger's answer
//! is held here, and its ask goes on to others, if it has
//! - a response from another era, before which its guest or a callee wrote. If any of those writes is
//!   lost, it becomes `lease_lost`.
//! - a new claim. If the key has written under an earlier claim, the ledger is asked whether it ever had
//!   that. If so the key has expired. Otherwise its record was lost, and it must not run again.

use std::collections::BTreeSet;

use torpor_model::{Code, Instant, ServiceId};

use super::Asks;
use crate::map::{ClusterMap, Era, GroupId, Hash};
use crate::state::{CallRecord, Command, Found, Point, Query, Wrote};
use crate::wire::{AskId, Op};

/// A ledger's answer that waits.
pub(super) struct Unvouched {
    record: CallRecord,
    /// None for a new claim.
    wrote: Option<Box<Wrote>>,
    ledger: Hash,
    at: Point,
    /// The points that have yet to be asked about.
    left: Vec<(Hash, Point)>,
    /// When the ledger's leader was first asked.
    pub asked: Instant,
}

/// The shards that have no claim from another era than this one left, so that new keys need not ask.
#[derive(Default)]
pub(super) struct Settled(Era, BTreeSet<GroupId>);

impl Settled {
    pub fn has(&self, service: &ServiceId, map: &ClusterMap, era: Era) -> bool {
        era == Era::default()
            || (self.0 == era && self.1.contains(&map.shard_of(Hash::of_service(service))))
    }

    fn add(&mut self, group: GroupId, map: &ClusterMap, era: Era) {
        self.1.retain(|group| self.0 == era && map.group(*group).is_some());
        self.1.insert(group);
        self.0 = era;
    }
}

impl Asks {
    /// Whether a key of `service` that its ledger does not know has surely not written. Until it is
    /// vouched for, no other may be recorded as not having run.
    pub fn is_settled(&self, service: &ServiceId, map: &ClusterMap, era: Era) -> bool {
        self.settled.has(service, map, era)
    }

    /// Takes an answer from `term`, and returns what its asker may be told. With None, the ask goes on.
    pub fn vouch(
        &mut self,
        (id, term): (AskId, u64),
        (found, at): (Found, Point),
        era: Era,
        map: &ClusterMap,
    ) -> Option<(Found, Point)> {
        let pending = self.pending.get_mut(&id)?;
        let asked = pending.attempts.filter(|it| it.term == term)?.first;
        let query = match (&mut pending.unvouched, &pending.op, found) {
            (None, Op::Query(Query::Writes { era: asked_in, .. }), Found::Writes(writes)) => {
                if *asked_in == era && !writes.spans_eras {
                    self.settled.add(pending.group, map, era);
                }
                return Some((Found::Writes(writes), at));
            }
            (None, op, found) => {
                let is_in_doubt = match (op, &found) {
                    (_, Found::CallThatWrote(_, wrote)) => wrote.era != era,
                    (Op::Command(Command::Begin(begin), _), Found::Call(record)) => {
                        let is_new = record.token == begin.token && record.recorded.is_none();
                        is_new && !self.settled.has(&begin.service, map, era)
                    }
                    _ => false,
                };
                let (record, wrote) = match found {
                    Found::Call(record) if is_in_doubt => (record, None),
                    Found::CallThatWrote(record, wrote) if is_in_doubt => (record, Some(wrote)),
                    other => return Some((other, at)),
                };
                let (service, key) = op.call().expect("only an ask about a key finds a record");
                let mut left = wrote.clone().map(|it| it.written.0).unwrap_or_default();
                let query = match left.pop() {
                    Some((home, point)) => Query::Holds {
                        tenant: service.tenant.clone(),
                        home,
                        point,
                        is_claim: false,
                    },
                    None => Query::Writes { service: service.clone(), key: key.clone(), era },
                };
                let ledger = Hash::of_call(service, key);
                pending.unvouched =
                    Some(Box::new(Unvouched { record, wrote, ledger, at, left, asked }));
                query
            }
            (
                Some(it),
                Op::Query(Query::Writes { service, era: asked_in, .. }),
                Found::Writes(writes),
            ) => {
                if *asked_in == era && !writes.spans_eras {
                    self.settled.add(pending.group, map, era);
                }
                let Some(begun) = writes.begun else { return Some(it.judge(true)) };
                Query::Holds {
                    tenant: service.tenant.clone(),
                    home: it.ledger,
                    point: begun,
                    is_claim: true,
                }
            }
            (
                Some(it),
                Op::Query(Query::Holds { tenant, home, point, .. }),
                Found::Holds(of, about, is_held),
            ) if (of, about) == (*home, *point) => match it.left.pop().filter(|_| is_held) {
                Some((home, point)) => {
                    Query::Holds { tenant: tenant.clone(), home, point, is_claim: false }
                }
                None => return Some(it.judge(is_held)),
            },
            // An earlier question was answered twice, or a leader is busy and will be asked again.
            _ => return None,
        };
        pending.group = map.shard_of(query.home().expect("each is about one hash"));
        (pending.op, pending.attempts) = (Op::Query(query), None);
        None
    }
}

impl Unvouched {
    fn judge(&self, is_held: bool) -> (Found, Point) {
        let (record, lost) = (self.record.clone(), |detail| Code::LeaseLost.because(detail));
        let found = match (self.wrote.clone(), is_held) {
            (None, true) => Found::Call(record),
            (Some(wrote), true) => Found::CallThatWrote(record, wrote),
            (None, false) => {
                Found::Rejected(lost("it has written, and a recovery has lost its outcome"))
            }
            (Some(_), false) => {
                let recorded = Some(lost("a recovery has lost its writes").into());
                Found::Call(CallRecord { recorded, ..record })
            }
        };
        (found, self.at)
    }
}
