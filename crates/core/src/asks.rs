//! Requests to the leader of a group, repeated until they are answered.
//!
//! Each attempt is bound to one term, terms only rise, and only an answer from the latest term
//! counts. So once a rejection is believed, no attempt that is still on its way can take effect.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;

use crate::call::CallId;
use crate::event::RequestId;
use crate::map::{ClusterMap, GroupId, NodeId};
use crate::peers::Peers;
use crate::wire::{Ask, AskId, Guard, Op};

const RESEND_AFTER: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Control(RequestId),
    Keyed(CallId),
    Collector(GroupId),
    Account,
    Bearings,
}

/// Bounded by its askers, which are bounded themselves.
#[derive(Default)]
pub(crate) struct Asks {
    pending: BTreeMap<AskId, Pending>,
}

struct Pending {
    group: GroupId,
    op: Op,
    asker: Asker,
    expires: Instant,
    /// The term and the time of the latest attempt.
    attempt: Option<(u64, Instant)>,
}

impl Asks {
    pub fn insert(&mut self, id: AskId, group: GroupId, op: Op, asker: Asker, expires: Instant) {
        self.pending.insert(id, Pending { group, op, asker, expires, attempt: None });
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn ids(&self) -> Vec<AskId> {
        self.pending.keys().copied().collect()
    }

    pub fn group(&self, id: AskId) -> GroupId {
        self.pending[&id].group
    }

    /// Sends each ask of a group that was handed over to its heir from now on. A heir's terms are all
    /// higher than any in which its parent answered.
    pub fn redirect(&mut self, earlier: &ClusterMap, map: &ClusterMap) {
        for pending in self.pending.values_mut() {
            let gone = earlier.group(pending.group).filter(|it| map.group(it.group).is_none());
            let Some(gone) = gone else { continue };
            let heir = map.successor(gone).group;
            match pending.op.home() {
                Some(hash) => pending.group = map.shard_of(hash),
                None if map.range(heir) == earlier.range(gone.group) => pending.group = heir,
                None => {}
            }
        }
    }

    /// Ends an ask that was about the whole of a shard which has since been split.
    pub fn take_stranded(&mut self, map: &ClusterMap) -> Option<(AskId, Asker)> {
        let mut stranded = self.pending.extract_if(.., |_, it| map.group(it.group).is_none());
        stranded.next().map(|(id, pending)| (id, pending.asker))
    }

    /// The next attempt, if one is due.
    pub fn attempt(
        &mut self,
        id: AskId,
        leader: NodeId,
        term: u64,
        peers: &Peers,
        now: Instant,
    ) -> Option<Ask> {
        let pending = self.pending.get_mut(&id)?;
        let due = |(last, at)| term > last || (term == last && now - at >= RESEND_AFTER);
        if now >= pending.expires || !pending.attempt.is_none_or(due) {
            return None;
        }
        pending.attempt = Some((term, now));
        let mut op = pending.op.clone();
        if let Op::Command(_, Guard::Fence(valid_until)) = &mut op {
            *valid_until = peers.translate(leader, *valid_until, now);
        }
        let expires = peers.translate(leader, pending.expires, now);
        Some(Ask { id, term, era: Default::default(), expires, op })
    }

    /// No command that is pending is sent any more.
    pub fn expire_commands(&mut self, now: Instant) {
        let commands = self.pending.values_mut().filter(|it| matches!(it.op, Op::Command(..)));
        commands.for_each(|pending| pending.expires = now);
    }

    /// Ends an ask whose answer came from `term`, if that answer counts.
    pub fn answer(&mut self, id: AskId, term: u64) -> Option<Asker> {
        self.pending.get(&id)?.attempt.filter(|(latest, _)| *latest == term)?;
        self.pending.remove(&id).map(|pending| pending.asker)
    }

    /// Returns whether the ask was ever sent, and so may still take effect.
    pub fn cancel(&mut self, id: AskId) -> bool {
        self.pending.remove(&id).is_some_and(|pending| pending.attempt.is_some())
    }
}
