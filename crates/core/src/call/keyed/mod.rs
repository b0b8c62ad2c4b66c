//! The holder's side of a call with a key: run it, claim it in the ledger, record, and only then reply.
//!
//! ```text
//! Looking ─► Tentative ─► Claiming ─► Running ─► Recording
//!    └─► reply               ├─► reply, if the claim carried the outcome or the key had one
//!                            ├─► Tentative, if the ledger has no room to spare
//!                            └─► Watching
//! ```
//!
//! Every final reply is a copy of what the ledger holds. Whatever else happens is `undecided`.

mod claiming;
mod either;
mod habits;
mod margin;
mod parked;
mod replay;
mod watching;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::call::{Call, LedgerStatus, Reply};
use torpor_model::fingerprint::KeyedRequest;
use torpor_model::overload::Overload;
use torpor_model::{Code, Executed, Generation, Instant, Name, Outcome, OutcomeKind, Problem};
use torpor_state::map::{Hash, NodeId, RecoveryEpoch};
use torpor_state::planted::Bug;
use torpor_state::{
    CallRecord, Command, Finish, Point, Query, Recorded, Route, ShardResponse, Token, Wrote,
};

use self::claiming::Claimant;
use self::habits::{Habits, bulk_of};
use self::margin::Margin;
pub(super) use self::margin::{RECORD_GRACE, RECORD_MARGIN_MAX};
use self::parked::{PARKED_FOR, Parked};
use super::host_calls::InheritedClaim;
use super::{
    AcceptedCall, Arrival, CallId, Deadline, FencedResult, PinnedCall, never_started, rejection,
};
use crate::config::{LEASE, TICK, min_elapsed};
use crate::io::{Io, Signal};
use crate::shard::lease::{Claim, LeaseRun, RouteLeases};
use crate::shard::rpc::{RpcCaller, may_be_repeat};
use crate::shares::{OfTenant, Shared};
use crate::tenancy::quota_grant;
use crate::wire::{Guard, LeaderMessage, Op, RpcId};

/// How long a client waits for its outcome to be recorded.
const RECORD_FOR: Duration = LEASE.saturating_mul(2);
/// How long an outcome can take behind others or through a move, before its key's retention begins. It is offered
/// until that has ended too, while its lease lasts. Only a node that is leaving gives it up sooner.
const OFFER_FOR: Duration = Duration::from_secs(30);
/// A result's fence is moved on once that gains this much, or it has less than this left.
const REFENCE_BY: Duration = Duration::from_millis(300);
/// A call waits so many ticks, which outlast an election, for a ledger of which it hears no leader.
const LEADERLESS_TICKS_MAX: u8 = 20;
/// And so many for a leader that it hears. They outlast the handover from a leader with a slow disk.
const UNANSWERED_TICKS_MAX: u8 = 35;
/// How long a call with no route waits for its ledger. It has no service whose timeout could end that.
const RECALL_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Keyed {
    calls: Shared<CallId, KeyedCall>,
    parked: Parked,
    /// Looks in this node's own rows that have not returned.
    reads: usize,
    /// The calls that wait for word of a claim's end, by that claim and the number of their own.
    watchers: BTreeMap<(Token, u64), CallId>,
    habits: Habits,
    margin: Margin,
}

struct KeyedCall {
    id: CallId,
    request: KeyedRequest,
    token: Token,
    ledger: Hash,
    deadline: Deadline,
    arrival: Arrival,
    /// Whether the entry still waits for a reply.
    awaited: bool,
    stage: Stage,
    rpc: Option<RpcId>,
    watches: Option<Token>,
    /// Where the ledger had come to at its last answer.
    answered_at: Point,
    /// The result of a tentative run, once a claim has carried it. The run counts if that is recorded.
    carried: Option<Box<FencedResult>>,
    /// An attempt with that result may be unanswered, so nobody may be told that the guest did not run.
    may_yet_count: bool,
    /// It had next to no time in which to start.
    is_pressed: bool,
    /// Since when its guest has run under a claim, and the room that this has reserved.
    reserved: Option<(Instant, u64)>,
    wrote: Option<Wrote>,
    /// How long the ledger keeps its claim beyond its timeout and `OFFER_FOR`.
    retention: Duration,
    /// How long callees keep what they wrote for a key of its service. Zero if that has no callees.
    callees_keep_for: Duration,
    /// What its guest was admitted under. A sublease holder keeps a sublease while a call holds the record.
    lease: Option<(LeaseRun, Arc<Route>)>,
    leaderless_ticks: u8,
    unanswered_ticks: u8,
}

enum Stage {
    /// In this node's own rows. What it has found waits for a check of the clock.
    Looking(Box<Claimant>, Option<Box<ShardResponse>>),
    /// Its guest runs, and the ledger has not been asked yet.
    Tentative(Box<Claimant>),
    Claiming(Box<Claimant>),
    Running,
    Recording {
        since: Instant,
        /// The activation waits to hear that its success is recorded.
        still_running: bool,
        is_unrun: bool,
    },
    /// Another request holds the claim.
    Watching,
    /// The call has no route, which is the answer once the ledger says that the key has no record.
    Recalling(Box<Reply>),
    /// The same for a job's row, which comes first. With whether the ledger is to be asked next.
    RecallingJob(Box<Reply>, bool),
    /// It could be [`either`] a call or a job.
    AskingOtherPlace(Box<PinnedCall>),
}

impl Keyed {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn has_call_from_before(&self, time: Instant, now: Instant) -> bool {
        let is_long_overdue =
            |it: &Stage| matches!(it, Stage::Recording { since, .. } if now - *since >= OFFER_FOR);
        self.calls.any(|call| call.deadline.arrived <= time && !is_long_overdue(&call.stage))
    }

    pub fn next_due(&self) -> Instant {
        self.calls.next_due().min(self.parked.next_due())
    }

    pub fn timeout_of(&self, id: CallId) -> Option<Duration> {
        Some(self.calls.get(id)?.deadline.longest)
    }

    pub fn extend(&mut self, id: CallId, timeout: Duration) {
        let Some(call) = self.calls.get_mut(id) else { return };
        call.deadline.extend(timeout);
        call.unstarted().into_iter().for_each(|pinned| pinned.extend(timeout));
    }

    fn open(&self, accepted: &mut AcceptedCall, io: &mut Io) -> Option<KeyedCall> {
        let Call { service, key, request, .. } = &mut accepted.call;
        let key = key.clone().expect("it is keyed");
        let request = KeyedRequest::new(service.clone(), key, request, &io.config.domain);
        self.open_with(accepted, request, io)
    }

    fn open_with(
        &self,
        accepted: &AcceptedCall,
        request: KeyedRequest,
        io: &mut Io,
    ) -> Option<KeyedCall> {
        if !self.calls.has_room(accepted.tenant(), io.config.bounds.calls) {
            accepted.reject(Overload::KeysInFlight.into(), io);
            return None;
        }
        let ledger = Hash::of_call(&request.service, &request.key);
        Some(KeyedCall {
            id: accepted.id,
            request,
            token: Token { incarnation: io.config.incarnation, number: io.number() },
            ledger,
            deadline: accepted.deadline,
            arrival: accepted.arrival,
            awaited: true,
            stage: Stage::Watching,
            rpc: None,
            watches: None,
            answered_at: Point::default(),
            carried: None,
            may_yet_count: false,
            is_pressed: false,
            reserved: None,
            wrote: None,
            retention: Duration::ZERO,
            callees_keep_for: Duration::ZERO,
            lease: None,
            leaderless_ticks: 0,
            unanswered_ticks: 0,
        })
    }

    /// `of_jobs` is its service's present generation, if the call asks for a job.
    pub fn recall(
        &mut self,
        mut accepted: AcceptedCall,
        refusal: Box<Reply>,
        of_jobs: Option<Generation>,
        io: &mut Io,
    ) {
        let may_be_call = accepted.call.has_key_for_either();
        // They were no part of its first attempt's fingerprint, as that was pinned.
        InheritedClaim::take(&mut accepted.call.request);
        let Some(mut call) = self.open(&mut accepted, io) else { return };
        let Some(generation) = of_jobs else { return self.recall_outcome(call, refusal, io) };
        call.stage = Stage::RecallingJob(refusal, may_be_call);
        call.look_for_job(generation, io);
        self.await_recall(call, io);
    }

    fn recall_outcome(&mut self, mut call: KeyedCall, refusal: Box<Reply>, io: &mut Io) {
        call.stage = Stage::Recalling(refusal);
        call.look(io);
        self.await_recall(call, io);
    }

    fn await_recall(&mut self, call: KeyedCall, io: &Io) {
        self.calls.insert(call.id, call.deadline.refuse_by().min(io.now + RECALL_WAIT), call);
    }

    /// Offers the outcome of a run that has its claim.
    fn offer(&mut self, call: KeyedCall, fenced: FencedResult, io: &mut Io) {
        let guard = match fenced.reply.kind() {
            // "It did not run" stays true, however late it is recorded.
            OutcomeKind::Refusal => Guard::None,
            _ if fenced.still_running => Guard::FenceWhileActing(fenced.valid_until),
            _ => Guard::Fence(fenced.valid_until),
        };
        self.finish(call, recorded_of(fenced.reply), guard, io);
    }

    fn finish(&mut self, mut call: KeyedCall, mut recorded: Recorded, guard: Guard, io: &mut Io) {
        if let Outcome::Problem(problem) = &mut recorded.outcome {
            io.peers.clock.correct_timeout(problem, call.deadline.arrived);
        }
        call.may_yet_count &= !io.planted(Bug::RefuseWhatMayCount);
        if let Outcome::Problem(problem) = &recorded.outcome
            && (call.cannot_be_final(problem, io)
                || call.may_yet_count && problem.executed == Executed::No)
        {
            call.give_up(problem.clone(), io);
            recorded = unavailable().into();
        }
        let (service, key, token) =
            (call.request.service.clone(), call.request.key.clone(), call.token);
        let still_running = matches!(guard, Guard::FenceWhileActing(_));
        let is_unrun = matches!(guard, Guard::None);
        call.stage = Stage::Recording { since: io.now, still_running, is_unrun };
        let wrote = call.wrote.take();
        let expires = io.now + if is_unrun { PARKED_FOR } else { OFFER_FOR + call.retention };
        call.ask(
            Op::Command(Command::Finish(Finish { service, key, token, recorded, wrote }), guard),
            expires,
            io,
        );
        if is_unrun {
            call.forgo_outcome(io);
        }
        self.wait(call, io);
    }

    /// Keeps a call until its reply is due, or else for as long as its stage may last.
    fn wait(&mut self, call: KeyedCall, io: &Io) {
        let due = match (&call.stage, call.awaited) {
            (Stage::Running, _) => Instant::NEVER,
            (Stage::Recording { .. }, false) => io.now + TICK,
            _ => call.answer_by().min(io.now + TICK),
        };
        self.calls.insert(call.id, due, call);
    }

    /// The ledger had come to `at` when it gave the answer that follows.
    pub fn answered_at(&mut self, id: CallId, at: Point) {
        self.calls.get_mut(id).into_iter().for_each(|call| call.answered_at = at);
    }

    /// The answer that follows is to a claim that was sent twice. A rejection says nothing of the first
    /// attempt, and a record rules out only those of earlier terms, whose own would still be kept.
    pub fn doubt(&mut self, id: CallId, found: &ShardResponse, asked: Instant, now: Instant) {
        if let Some(call) = self.calls.get_mut(id).filter(|call| call.carried.is_some()) {
            let may_have_expired = matches!(&call.stage, Stage::Claiming(claimant)
                if now - claimant.since >= min_elapsed(call.retention));
            call.may_yet_count |= matches!(found, ShardResponse::Rejected(_))
                || may_be_repeat(asked, asked, now)
                || may_have_expired;
        }
    }

    /// `asked` is no later than when the leader that answers first had the request.
    pub fn answered(
        &mut self,
        id: CallId,
        found: ShardResponse,
        asked: Instant,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if self.parked.answered(id, &found, io) {
            return;
        }
        let call = self.calls.remove(id).expect("an RPC is cancelled with its call");
        let was_tentative = call.is_tentative();
        if let (Some(since), ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)) =
            (call.offered_at(), &found)
            && record.recorded.as_ref().is_some_and(|it| bulk_of(&it.outcome).is_none())
        {
            self.margin.observe(io.now - since);
        }
        self.take_answer(call, found, asked, leases, io);
        self.discard_if_over(id, was_tentative, io);
    }

    fn take_answer(
        &mut self,
        mut call: KeyedCall,
        found: ShardResponse,
        asked: Instant,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        call.rpc = None;
        let claim_ends =
            io.claims.ends(call.claim(), io.now).unwrap_or_default().max(asked + LEASE);
        io.claims.release(call.claim());
        match (found, std::mem::replace(&mut call.stage, Stage::Watching)) {
            (found, Stage::AskingOtherPlace(pinned)) if !call.is_recorded_in(&found) => {
                call.hear_other_place(pinned, found, io)
            }
            (found, Stage::RecallingJob(refusal, may_be_call)) => {
                self.hear_of_job(call, (refusal, may_be_call), found, io)
            }
            // Its own record expired, and another request has the key now. This one did run.
            (
                ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _),
                Stage::Recording { .. },
            ) if record.token != call.token => {
                call.give_up(expired(), io);
            }
            (ShardResponse::CallThatWrote(record, wrote), stage) => {
                call.wrote = Some(*wrote);
                self.follow(call, record, stage, claim_ends, leases, io);
            }
            (ShardResponse::Call(record), stage) => {
                self.follow(call, record, stage, claim_ends, leases, io)
            }
            // Its result was late, and its claim must now run out.
            (ShardResponse::Rejected(_), Stage::Recording { .. }) => {
                let own = call.token;
                self.watch(call, own, io);
            }
            // Its key has written before a recovery that lost its record.
            (ShardResponse::Rejected(problem), Stage::Claiming(_))
                if problem.code == Code::LeaseLost =>
            {
                io.claims.hold(call.claim(), call.ledger, claim_ends);
                self.finish(call, problem.into(), Guard::None, io);
            }
            // Its claim was slow, but its route lease has lasted.
            (ShardResponse::Rejected(problem), Stage::Claiming(mut claimant))
                if problem.code == Code::RouteUnavailable
                    && call.lease_ends(leases, io.now).is_some() =>
            {
                claimant.is_repeat = true;
                self.begin(call, claimant, leases, io);
            }
            // An earlier attempt may have claimed the key.
            (ShardResponse::Rejected(problem), Stage::Claiming(claimant))
                if claimant.is_repeat || may_be_repeat(claimant.since, asked, io.now) =>
            {
                call.give_up(problem, io);
                io.claims.hold(call.claim(), call.ledger, claim_ends);
                self.finish(call, unavailable().into(), Guard::None, io);
            }
            (ShardResponse::Nothing, Stage::Claiming(claimant)) => {
                self.unclaimed(call, claimant, leases, io)
            }
            (ShardResponse::Nothing, Stage::Recalling(refusal)) if !call.may_yet_count => {
                call.cancel_rpc(io);
                call.reply(*refusal, io);
            }
            (ShardResponse::Rejected(problem), Stage::Claiming(_)) => call.give_up(problem, io),
            (_, Stage::Recalling(_)) => call.give_up(unavailable(), io),
            (ShardResponse::Rejected(_), Stage::Watching) => call.give_up(in_progress(), io),
            _ => call.give_up(expired(), io),
        }
    }

    fn follow(
        &mut self,
        mut call: KeyedCall,
        record: CallRecord,
        stage: Stage,
        claim_ends: Instant,
        leases: &RouteLeases,
        io: &mut Io,
    ) {
        if call.is_earlier_owners(&record, io) {
            return call.give_up(torpor_state::not_erased_yet(), io);
        }
        let (token, own) = (record.token, record.token == call.token);
        let (outcome, secret) =
            (record.recorded.as_ref().map(|it| &it.outcome), &io.config.secret_key);
        if !own && let Err(problem) = call.request.check(&record.request, outcome, secret.as_ref())
        {
            return call.give_up(problem, io);
        }
        let is_recorded = |it: &mut Box<FencedResult>| own && outcome == Some(&it.reply.outcome);
        let carried = call.carried.take_if(is_recorded);
        if carried.is_some() {
            io.signal(Signal::Confirm(call.id, call.answered_at));
        }
        match (
            record.into_reply(if own { LedgerStatus::Recorded } else { LedgerStatus::Replayed }),
            stage,
        ) {
            (Some(reply), stage) => {
                let still_running = matches!(stage, Stage::Recording { still_running: true, .. })
                    || carried.is_some_and(|it| it.still_running);
                if still_running && reply.kind() == OutcomeKind::Success {
                    io.signal(Signal::Succeeded(call.id));
                }
                call.reply(reply, io);
            }
            (None, Stage::Claiming(claimant)) if own => {
                self.claimed(call, claimant, claim_ends, leases, io)
            }
            (None, _) => self.watch(call, token, io),
        }
    }

    pub fn calls_from(&self, entry: NodeId) -> Vec<CallId> {
        self.calls.keys_where(|id, _| id.entry == entry)
    }

    /// This comes at every tick while the call's entry is down, which must not put its timer off.
    pub fn abandon(&mut self, id: CallId, io: &mut Io) {
        if !self.calls.get(id).is_some_and(|call| call.awaited) {
            return;
        }
        let mut call = self.calls.remove(id).expect("just found");
        call.awaited = false;
        self.unwatch(&mut call);
        call.unstarted().into_iter().for_each(|pinned| pinned.orphan(io.now));
        match &mut call.stage {
            Stage::Claiming(_) => {
                let rpc = call.rpc.expect("it is being claimed");
                if io.rpcs.awaits_large_outcome(rpc) {
                    self.withdraw(call, unavailable(), io);
                    return self.discard_if_over(id, true, io);
                }
                call.forgo_outcome(io);
            }
            Stage::Looking(..) | Stage::Tentative(_) | Stage::Running | Stage::Recording { .. } => {
            }
            Stage::Watching
            | Stage::Recalling(_)
            | Stage::RecallingJob(..)
            | Stage::AskingOtherPlace(_) => {
                return call.cancel_rpc(io);
            }
        }
        self.wait(call, io);
    }

    /// Tells tenants' leaders of the room that is reserved here.
    pub fn tick(&mut self, io: &mut Io) {
        let calls = self.calls.values_mut();
        let claims = calls.filter_map(|call| Some((&call.request.service.tenant, call.reserved?)));
        quota_grant::sample_claims(claims, io);
    }

    pub fn poll(&mut self, leases: &RouteLeases, io: &mut Io) {
        self.parked.poll(io);
        while let Some((id, mut call)) = self.calls.pop_due(io.now) {
            self.unwatch(&mut call);
            let was_tentative = call.is_tentative();
            let (has_time, is_stranded) = (io.now < call.answer_by(), call.is_stranded(io));
            match &call.stage {
                Stage::Looking(..) | Stage::Tentative(_) if !has_time => {
                    call.give_up(unavailable(), io)
                }
                Stage::Looking(_, None) => {
                    let claimant = call.take_claimant();
                    self.start(call, claimant, leases, io);
                }
                Stage::Looking(..) | Stage::Tentative(_) => {
                    let claimant = call.take_claimant();
                    self.begin(call, claimant, leases, io);
                }
                Stage::Claiming(_) if has_time && is_stranded => {
                    self.withdraw(call, unavailable(), io)
                }
                Stage::Claiming(_) if has_time => {
                    call.refence(call.rpc.expect("it is being claimed"), leases, io);
                    self.wait(call, io);
                }
                Stage::Watching if has_time && is_stranded => call.give_up(unavailable(), io),
                Stage::Watching if has_time => {
                    if call.rpc.is_none() {
                        call.look(io);
                    }
                    self.wait(call, io);
                }
                &Stage::Recording { since, is_unrun, .. } => {
                    let is_overdue = io.now - since >= RECORD_FOR + call.slowness(io);
                    // The client can wait no longer, but its next request can still get this outcome.
                    if is_overdue || !has_time {
                        call.reply(Reply::unrecorded(unavailable(), true), io);
                    }
                    let rpc = call.rpc.expect("it is being recorded");
                    if call.refence(rpc, leases, io) || !is_overdue {
                        self.wait(call, io);
                    } else if is_unrun {
                        self.parked.insert(call, rpc, io);
                        continue;
                    } else {
                        io.claims.release(call.claim());
                        call.cancel_rpc(io);
                    }
                }
                Stage::Watching => call.give_up(in_progress(), io),
                Stage::Claiming(_) => self.withdraw(call, never_started(), io),
                Stage::Recalling(_) | Stage::RecallingJob(..) | Stage::AskingOtherPlace(_) => {
                    call.give_up(unavailable(), io)
                }
                Stage::Running => unreachable!("the cells time a running call"),
            }
            self.discard_if_over(id, was_tentative, io);
        }
    }
}

impl OfTenant for KeyedCall {
    fn tenant(&self) -> &Name {
        &self.request.service.tenant
    }
}

impl KeyedCall {
    fn claim(&self) -> Claim {
        Claim::Key(self.token)
    }

    /// This node's rows may be from before an erasure, and so may those of a leader that was recovered.
    fn is_earlier_owners(&self, record: &CallRecord, io: &Io) -> bool {
        self.lease.as_ref().is_some_and(|(_, route)| route.ownership.came_after(record.generation))
            && !io.planted(Bug::ReplayByName)
    }

    /// Whether a refusal must leave the key new. Nothing is replayed for a tenant that is not active. And callees
    /// may have written for an earlier run, whose record a recovery lost, which only a run finds out.
    fn cannot_be_final(&self, problem: &Problem, io: &Io) -> bool {
        let doubts_callees = io.recovery_epoch != RecoveryEpoch::default()
            && io.now < io.recovery_epoch_since + self.callees_keep_for;
        problem.executed == Executed::No
            && (doubts_callees || problem.code == Code::TenantSuspended)
    }

    /// When it offered its run's outcome to the ledger, if it waits for that.
    fn offered_at(&self) -> Option<Instant> {
        match &self.stage {
            Stage::Recording { since, .. } => Some(*since),
            Stage::Claiming(claimant) if self.carried.is_some() => Some(claimant.since),
            _ => None,
        }
    }

    /// When it stops waiting for its ledger. Only an outcome that came just before the deadline is worth a late answer.
    fn answer_by(&self) -> Instant {
        let (deadline, latest) = (self.deadline.at(), self.deadline.at() + RECORD_GRACE);
        match (&self.stage, self.offered_at()) {
            (_, Some(since)) => (since + RECORD_MARGIN_MAX + RECORD_GRACE).clamp(deadline, latest),
            (Stage::Watching | Stage::Tentative(_), _) => latest,
            _ => deadline,
        }
    }

    /// A node that hears nobody is cut off, and no wait helps it.
    fn slowness(&self, io: &Io) -> Duration {
        let ledger = io.config.map.shard_of(self.ledger);
        if io.peers.has_witness(io.now) { io.slowness(ledger) } else { Duration::ZERO }
    }

    /// Counts the ticks, and not the time, for which its RPC has waited: a frozen node hears nobody.
    fn is_stranded(&mut self, io: &Io) -> bool {
        let leader = io.leader(io.config.map.shard_of(self.ledger));
        let is_heard = leader.is_some_and(|(leader, _)| io.peers.is_responsive(leader, io.now));
        let count = |ticks: u8, waits| if waits { ticks.saturating_add(1) } else { 0 };
        self.leaderless_ticks = count(self.leaderless_ticks, self.rpc.is_some() && !is_heard);
        let is_unanswered = self.rpc.is_some_and(|rpc| !io.rpcs.awaits_large_outcome(rpc));
        self.unanswered_ticks = count(self.unanswered_ticks, is_unanswered);
        let excess = [
            self.leaderless_ticks.checked_sub(LEADERLESS_TICKS_MAX),
            self.unanswered_ticks.checked_sub(UNANSWERED_TICKS_MAX),
        ];
        excess.into_iter().flatten().any(|ticks| TICK * ticks.into() >= self.slowness(io))
    }

    /// Moves the fence of its claim or its result on, as far as its route lease has lasted without a break. Returns
    /// whether that is still worth offering.
    fn refence(&self, rpc: RpcId, leases: &RouteLeases, io: &mut Io) -> bool {
        let ends = self.lease_ends(leases, io.now);
        let ends = ends.or(io.planted(Bug::RefenceWithoutLease).then_some(io.now + LEASE));
        let Some((fence, ends)) = io.rpcs.fence(rpc, io.now).zip(ends) else { return false };
        if ends - fence >= REFENCE_BY || fence - io.now < REFENCE_BY {
            io.rpcs.refence(rpc, ends);
            let ledger = io.rpcs.group(rpc);
            if let Some((leader, _)) = io.leader(ledger) {
                let (token, valid_until) = (self.token, io.peers.translate(leader, ends, io.now));
                io.send_to_leader(leader, ledger, LeaderMessage::Refence { token, valid_until });
            }
        }
        true
    }

    fn ask(&mut self, op: Op, expires: Instant, io: &mut Io) {
        assert!(self.rpc.is_none(), "one ask at a time");
        self.rpc = Some(io.ask(
            io.config.map.shard_of(self.ledger),
            op,
            RpcCaller::Keyed(self.id),
            expires,
        ));
    }

    /// No client reads the record. But only that can show that a carried result counts.
    fn forgo_outcome(&self, io: &mut Io) {
        if self.carried.is_none() {
            io.rpcs.forgo_outcome(self.rpc.expect("it has asked"));
        }
    }

    fn look(&mut self, io: &mut Io) {
        let query =
            Query::Call { service: self.request.service.clone(), key: self.request.key.clone() };
        self.ask(Op::Query(query), self.deadline.latest() + RECORD_GRACE, io);
    }

    fn cancel_rpc(&mut self, io: &mut Io) {
        if let Some(rpc) = self.rpc.take() {
            io.rpcs.cancel(rpc);
        }
    }

    fn reply(&mut self, mut reply: Reply, io: &mut Io) {
        if std::mem::take(&mut self.awaited) {
            // Its entry may not know the service's timeout.
            self.deadline.withhold_late_refusal(&mut reply, io.now);
            let written = self.wrote.take().map(|it| it.written).unwrap_or_default();
            self.id.reply(reply, written, self.arrival, self.deadline, io);
        }
    }

    fn give_up(&mut self, problem: Problem, io: &mut Io) {
        self.cancel_rpc(io);
        let is_doubtful = self.may_yet_count && problem.executed == Executed::No;
        let problem = if is_doubtful { unavailable() } else { problem };
        self.reply(rejection(problem, true, self.deadline, io), io);
    }
}

fn recorded_of(reply: Reply) -> Recorded {
    Recorded {
        outcome: reply.outcome,
        timing: reply.timing,
        ran: reply.call.zip(reply.side).map(Box::new),
    }
}

fn unavailable() -> Problem {
    Code::OutcomeUnavailable.because("the key's ledger did not answer")
}

fn expired() -> Problem {
    Code::OutcomeUnavailable.because("the key's record expired, or its claim was withdrawn")
}

pub(crate) fn in_progress() -> Problem {
    Code::CallInProgress.because("a request with this key is still running")
}
