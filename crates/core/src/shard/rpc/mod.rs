//! Requests to the leader of a group, repeated until they are answered.
//!
//! Each attempt is bound to one term, terms only rise, and only an answer from the latest term
//! counts. So once a rejection is believed, no attempt that is still on its way can take effect.
//!
//! Within a term, an RPC is sent again only once its leader says that it does not have it. The question
//! follows the RPC on its lane, and the leader's word follows any answer. So a slow link carries neither twice.

mod express;
mod large;
mod own_outcomes;
mod recovery_check;
mod windows;

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::host_call::HostCallId;
use torpor_model::{CallKey, Instant, ServiceId};
use torpor_state::map::{ClusterMap, GroupId, NodeId, RecoveryEpoch};
use torpor_state::schedules::ScheduleCommand;
use torpor_state::{Begin, CodeCommand, Command, Finish, Query, Token};

use self::express::Express;
pub(crate) use self::large::SMALL_BYTES_MAX;
use self::recovery_check::{Settled, Unchecked};
pub(crate) use self::windows::WINDOW_BYTES;
use self::windows::Windows;
use super::leader::LogWindow;
use crate::call::CallId;
use crate::config::CHECK_LASTS;
use crate::control::TokenLeases;
use crate::event::RequestId;
use crate::membership::peers::Peers;
use crate::wire::{Attempt, Guard, LeaderMessage, Op, Rpc, RpcId};

const INQUIRE_AFTER: Duration = Duration::from_millis(400);

/// Whether an RPC that was `made` then, and that is answered `now` by a leader that was first `asked`
/// then, can have been sent twice. A rejection of its second attempt says nothing of the first.
pub(crate) fn may_be_repeat(made: Instant, asked: Instant, now: Instant) -> bool {
    asked > made || now - asked >= INQUIRE_AFTER
}

/// The claim of which `op` says that its guest never ran. That needs no fence, as it stays true.
pub(crate) fn withdrawn(op: &Op) -> Option<Token> {
    match op {
        Op::Command(Command::Finish(finish), Guard::None) => Some(finish.token),
        _ => None,
    }
}

impl Op {
    pub(crate) fn fence(&mut self) -> Option<&mut Instant> {
        match self {
            Op::Command(
                _,
                Guard::Fence(fence) | Guard::FenceWhileActing(fence) | Guard::FenceAnd(fence, _),
            ) => Some(fence),
            _ => None,
        }
    }

    /// The key whose record it asks a ledger for.
    fn call(&self) -> Option<(&ServiceId, &CallKey)> {
        match self {
            Op::Command(
                Command::Begin(Begin { service, key, .. })
                | Command::Finish(Finish { service, key, .. }),
                _,
            )
            | Op::Query(Query::Call { service, key } | Query::LargeCall { service, key, .. }) => {
                Some((service, key))
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum RpcCaller {
    Control(RequestId),
    Keyed(CallId),
    HostCall(HostCallId),
    Collector(GroupId),
    Account,
    Firing,
    Job,
    MapCheck,
    Name,
    Retirement,
    Channels,
}

/// Bounded by its callers, which are bounded themselves.
#[derive(Default)]
pub(crate) struct Rpcs {
    pending: BTreeMap<RpcId, Pending>,
    windows: Windows,
    pub log_window: LogWindow,
    pub express: Express,
    /// Each holds room in a window, which bounds them.
    abandoned: BTreeMap<RpcId, (GroupId, Attempt)>,
    settled: Settled,
    pub token_leases: TokenLeases,
}

struct Pending {
    group: GroupId,
    op: Op,
    caller: RpcCaller,
    expires: Instant,
    attempts: Option<Attempts>,
    /// How often it was sent as a command, in any term.
    sendings: u32,
    unchecked: Option<Box<Unchecked>>,
    /// When a leader was first known for a command that a lease limits.
    ready_at: Option<Instant>,
    /// Of a large record, its caller needs only the size.
    forgoes_outcome: bool,
}

/// Those in the latest term.
#[derive(Clone, Copy)]
struct Attempts {
    term: u64,
    first: Instant,
    count: u32,
    /// When to inquire about the last of them. None if another is due.
    inquire_at: Option<Instant>,
}

impl Rpcs {
    pub fn insert(
        &mut self,
        id: RpcId,
        group: GroupId,
        op: Op,
        caller: RpcCaller,
        expires: Instant,
    ) {
        let (attempts, unchecked, forgoes_outcome) = Default::default();
        self.pending.insert(
            id,
            Pending {
                group,
                op,
                caller,
                expires,
                attempts,
                unchecked,
                sendings: 0,
                ready_at: None,
                forgoes_outcome,
            },
        );
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn ids(&self) -> Vec<RpcId> {
        self.pending.keys().copied().collect()
    }

    pub fn group(&self, id: RpcId) -> GroupId {
        self.pending[&id].group
    }

    pub fn expires(&self, id: RpcId) -> Instant {
        self.pending[&id].expires
    }

    pub fn is_pending(&self, id: RpcId) -> bool {
        self.pending.contains_key(&id)
    }

    /// For a command that a lease limits: how far the clock must be checked before this node's own leader
    /// may take it. A result was made under its lease, and needs no newer check than one without a key.
    pub fn needs_check(&mut self, id: RpcId, now: Instant) -> Option<Instant> {
        let pending = self.pending.get_mut(&id)?;
        let is_change =
            matches!((pending.caller, &pending.op), (RpcCaller::Control(_), Op::Command(..)));
        (is_change || pending.op.fence().is_some()).then_some(())?;
        let is_result = matches!(pending.op, Op::Command(Command::Finish(_), _));
        let ready_at = *pending.ready_at.get_or_insert(now);
        Some(if is_result { ready_at - CHECK_LASTS } else { ready_at })
    }

    /// Until its fence, or else until it expires.
    pub fn time_left(&mut self, id: RpcId, now: Instant) -> Duration {
        let Some(pending) = self.pending.get_mut(&id) else { return Duration::ZERO };
        pending.op.fence().map_or(pending.expires, |fence| *fence) - now
    }

    /// Only a fence can be shortened by a pause that the leader might hide.
    pub fn relies_on_clock_until(&mut self, id: RpcId, now: Instant) -> Instant {
        self.fence(id, now).unwrap_or(now)
    }

    pub fn was_sent_twice(&self, id: RpcId) -> bool {
        self.pending.get(&id).is_some_and(|pending| pending.sendings > 1)
    }

    pub fn is_unsent(&self, id: RpcId) -> bool {
        self.pending.get(&id).is_some_and(|pending| pending.attempts.is_none())
    }

    /// Sends each RPC of a group that was handed over to its successor from now on. A successor's terms are all
    /// higher than any in which its parent answered.
    pub fn redirect(&mut self, earlier: &ClusterMap, map: &ClusterMap) {
        for pending in self.pending.values_mut() {
            let gone = earlier.group(pending.group).filter(|it| map.group(it.group).is_none());
            let Some(gone) = gone else { continue };
            let successor = map.successor(gone).group;
            match pending.op.home() {
                Some(hash) => pending.group = map.shard_of(hash),
                None if map.range(successor) == earlier.range(gone.group) => {
                    pending.group = successor
                }
                None => {}
            }
        }
    }

    /// Ends an RPC that was about the whole of a shard which has since been split.
    pub fn take_stranded(&mut self, map: &ClusterMap) -> Option<(RpcId, RpcCaller)> {
        let mut stranded = self.pending.extract_if(.., |_, it| map.group(it.group).is_none());
        let (id, pending) = stranded.next()?;
        self.windows.end(id);
        Some((id, pending.caller))
    }

    /// The next attempt or inquiry, if one is due.
    pub fn attempt(
        &mut self,
        id: RpcId,
        leader: NodeId,
        term: u64,
        (map, recovery_epoch): (&ClusterMap, RecoveryEpoch),
        peers: &Peers,
        now: Instant,
    ) -> Option<LeaderMessage> {
        let pending = self.pending.get_mut(&id)?;
        let due = |it: Attempts| term > it.term || (term == it.term && Some(now) >= it.inquire_at);
        let expires = pending.expires.min(match (pending.caller, &pending.op) {
            (RpcCaller::Control(request), Op::Command(..)) => {
                self.token_leases.until(request, id, now)
            }
            _ => Instant::NEVER,
        });
        if now >= expires || !pending.attempts.is_none_or(due) || !self.has_turn(id, leader, now) {
            return None;
        }
        let pending = self.pending.get_mut(&id)?;
        let fresh = Attempts { term, first: now, count: 0, inquire_at: None };
        let attempts =
            pending.attempts.insert(pending.attempts.filter(|it| it.term == term).unwrap_or(fresh));
        let patience = if pending.op.is_patient() { Guard::PATIENCE } else { Duration::ZERO };
        if attempts.inquire_at.replace(now + patience + INQUIRE_AFTER).is_some() {
            return Some(LeaderMessage::Inquire(Attempt { id, term, number: attempts.count }));
        }
        attempts.count += 1;
        pending.sendings += u32::from(matches!(pending.op, Op::Command(..)));
        let mut op = pending.op.clone();
        if let Some(valid_until) = op.fence() {
            *valid_until = peers.translate(leader, *valid_until, now);
        }
        // An outcome is final, so it must wait until the key is vouched for.
        if let Op::Command(Command::Begin(begin), _) = &mut op {
            begin.recorded.take_if(|_| !self.settled.has(&begin.service, map, recovery_epoch));
        }
        // Its age is as of when it expires.
        if let Op::Command(Command::Code(CodeCommand::Record { age, .. }), _) = &mut op {
            *age = age.saturating_sub(pending.expires - expires);
        }
        let expires = peers.estimate(leader, expires, now);
        Some(LeaderMessage::Rpc(Box::new(Rpc { id, term, recovery_epoch, expires, op })))
    }

    /// Takes a leader's word that it does not have an attempt. Returns whether the next is now due.
    pub fn missing(&mut self, Attempt { id, term, number }: Attempt) -> bool {
        let attempts = self.pending.get_mut(&id).and_then(|pending| pending.attempts.as_mut());
        let latest = attempts.filter(|it| (it.term, it.count) == (term, number));
        latest.map(|attempts| attempts.inquire_at = None).is_some()
    }

    /// The fence of a command that is still being sent. One that was recorded can have become a query.
    pub fn fence(&mut self, id: RpcId, now: Instant) -> Option<Instant> {
        self.pending.get_mut(&id).filter(|it| now < it.expires)?.op.fence().copied()
    }

    /// Gives a command a later fence, and makes an inquiry due: the earlier fence may have stopped it.
    pub fn refence(&mut self, id: RpcId, valid_until: Instant) {
        let pending = self.pending.get_mut(&id).expect("it is pending");
        *pending.op.fence().expect("it has a fence") = valid_until;
        pending
            .attempts
            .iter_mut()
            .flat_map(|it| &mut it.inquire_at)
            .for_each(|at| *at = Instant(0));
    }

    /// No pending claim has an outcome recorded in its place any more, as a recovery puts that in doubt.
    pub fn drop_early_outcomes(&mut self) {
        for pending in self.pending.values_mut() {
            if let Op::Command(Command::Begin(begin), _) = &mut pending.op {
                begin.recorded = None;
            }
        }
    }

    /// No command that is pending is sent any more, but for word that a guest never ran.
    pub fn expire_commands(&mut self, now: Instant) {
        let is_stopped = |op: &Op| match op {
            Op::Query(_) | Op::Command(Command::Schedules(ScheduleCommand::GiveBackAll(_)), _) => {
                false
            }
            Op::Command(..) => withdrawn(op).is_none(),
        };
        let commands = self.pending.values_mut().filter(|it| is_stopped(&it.op));
        commands.for_each(|pending| pending.expires = now);
    }

    /// Ends an RPC whose answer came from `term`, if that answer counts. Also returns when that
    /// term's leader was first asked.
    pub fn answer(&mut self, id: RpcId, term: u64) -> Option<(RpcCaller, Instant)> {
        let attempts = self.pending.get(&id)?.attempts.filter(|it| it.term == term)?;
        let pending = self.pending.remove(&id)?;
        Some((pending.caller, pending.unchecked.map_or(attempts.first, |it| it.asked)))
    }

    /// Returns whether the RPC was ever sent, and so may still take effect.
    pub fn cancel(&mut self, id: RpcId) -> bool {
        let Some(pending) = self.pending.remove(&id) else { return false };
        let has_room = self.windows.leader_of(id).is_some() && !self.windows.is_waiting(id);
        match pending.attempts.filter(|_| has_room) {
            Some(Attempts { term, count: number, .. }) => {
                self.abandoned.insert(id, (pending.group, Attempt { id, term, number }));
            }
            None => self.windows.end(id),
        }
        pending.attempts.is_some() || pending.unchecked.is_some()
    }
}
