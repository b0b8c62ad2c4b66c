//! Requests to the leader of a group, repeated until they are answered.
//!
//! Each attempt is bound to one term, terms only rise, and only an answer from the latest term
//! counts. So once a rejection is believed, no attempt that is still on its way can take effect.

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::Instant;

use crate::call::CallId;
use crate::control::Warrants;
use crate::event::RequestId;
use crate::map::{ClusterMap, GroupId, NodeId};
use crate::peers::Peers;
use crate::state::{CodeCommand, Command};
use crate::wire::{Ask, AskId, Guard, Op};

const RESEND_AFTER: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Control(RequestId),
    Keyed(CallId),
    Collector(GroupId),
    Account,
    Firing,
    Bearings,
}

/// Bounded by its askers, which are bounded themselves.
#[derive(Default)]
pub(crate) struct Asks {
    pending: BTreeMap<AskId, Pending>,
    pub warrants: Warrants,
}

struct Pending {
    group: GroupId,
    op: Op,
    asker: Asker,
    expires: Instant,
    attempts: Option<Attempts>,
}

/// Those in the latest term.
#[derive(Clone, Copy)]
struct Attempts {
    term: u64,
    first: Instant,
    next: Instant,
}

impl Asks {
    pub fn insert(&mut self, id: AskId, group: GroupId, op: Op, asker: Asker, expires: Instant) {
        self.pending.insert(id, Pending { group, op, asker, expires, attempts: None });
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

    pub fn is_unsent(&self, id: AskId) -> bool {
        self.pending.get(&id).is_some_and(|pending| pending.attempts.is_none())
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
        let due = |it: Attempts| term > it.term || (term == it.term && now >= it.next);
        let expires = pending.expires.min(match (pending.asker, &pending.op) {
            (Asker::Control(request), Op::Command(..)) => self.warrants.until(request, id, now),
            _ => Instant::NEVER,
        });
        if now >= expires || !pending.attempts.is_none_or(due) {
            return None;
        }
        let first = pending.attempts.filter(|it| it.term == term).map_or(now, |it| it.first);
        pending.attempts = Some(Attempts { term, first, next: now + RESEND_AFTER });
        let mut op = pending.op.clone();
        if let Op::Command(_, Guard::Fence(valid_until) | Guard::FenceWhileActing(valid_until)) =
            &mut op
        {
            *valid_until = peers.translate(leader, *valid_until, now);
        }
        // Its age is as of when it expires.
        if let Op::Command(Command::Code(CodeCommand::Record { age, .. }), _) = &mut op {
            *age = age.saturating_sub(pending.expires - expires);
        }
        let expires = peers.translate(leader, expires, now);
        Some(Ask { id, term, era: Default::default(), expires, op })
    }

    /// Gives a command a later fence, and makes its next attempt due.
    pub fn refence(&mut self, id: AskId, valid_until: Instant) {
        let pending = self.pending.get_mut(&id).expect("it is pending");
        let Op::Command(_, guard) = &mut pending.op else { unreachable!("a query has no fence") };
        *guard = Guard::Fence(valid_until);
        pending.attempts.iter_mut().for_each(|attempts| attempts.next = Instant(0));
    }

    /// No command that is pending is sent any more.
    pub fn expire_commands(&mut self, now: Instant) {
        let commands = self.pending.values_mut().filter(|it| matches!(it.op, Op::Command(..)));
        commands.for_each(|pending| pending.expires = now);
    }

    /// Ends an ask whose answer came from `term`, if that answer counts. Also returns when that
    /// term's leader was first asked.
    pub fn answer(&mut self, id: AskId, term: u64) -> Option<(Asker, Instant)> {
        let attempts = self.pending.get(&id)?.attempts.filter(|it| it.term == term)?;
        self.pending.remove(&id).map(|pending| (pending.asker, attempts.first))
    }

    /// Returns whether the ask was ever sent, and so may still take effect.
    pub fn cancel(&mut self, id: AskId) -> bool {
        self.pending.remove(&id).is_some_and(|pending| pending.attempts.is_some())
    }
}
