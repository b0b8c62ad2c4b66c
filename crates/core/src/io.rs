//! What every protocol of a node has at hand: the time, the configuration, and the ways out.
//!
//! Protocols never call each other. One raises a [`Signal`], and the node hands it to the next
//! before the step ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use torpor_model::activation::ActivationId;
use torpor_model::call::Call;
use torpor_model::channel::Item;
use torpor_model::host_call::{HostCallId, HostResult};
use torpor_model::logs::CallOutput;
use torpor_model::{Digest, Instant, MachineTime, ServiceId};
use torpor_state::disk::{Read, ReadId};
use torpor_state::map::{GroupId, Hash, NodeId, RecoveryEpoch};
use torpor_state::planted::Bug;
use torpor_state::room::DiskSpace;
use torpor_state::{Point, Route, Token, Wrote};

use crate::call::{
    AcceptedCall, Bodies, CallId, Client, FencedResult, PinnedCall, UncheckedResults,
};
use crate::config::Config;
use crate::control::{CertificateOutlooks, ControlRequest};
use crate::event::{Effect, FencedReply, RequestId};
use crate::jobs::{Remains, Start, Term};
use crate::membership::gossip::Gossip;
use crate::membership::peers::Peers;
use crate::node::Stopping;
use crate::recovery::History;
use crate::recovery::exports::Exports;
use crate::schedule::{FormerFirings, FreshClock, Leaps, WallClocks};
use crate::shard::leader::Requester;
use crate::shard::lease::HeldClaims;
use crate::shard::rpc::{RpcCaller, Rpcs};
use crate::telemetry::note::Note;
use crate::tenancy::Accounts;
use crate::upgrade::Upgrade;
use crate::wire::{LeaderMessage, Message, Op, PieceRequest, RpcId};

pub(crate) enum Signal {
    /// A message from this node to itself.
    Loopback(Message),
    /// A keyed call has its generation, and needs a claim.
    Claim(Box<PinnedCall>),
    AskOtherPlace(Box<PinnedCall>, Box<torpor_model::fingerprint::KeyedRequest>),
    /// A tentative run is about to have an effect.
    WantClaim(CallId, u64),
    /// A write waits for a quota grant that counts this node's claims.
    TellClaims,
    /// It is its key's only run, as of this point in the ledger.
    Confirm(CallId, Point),
    /// Unless it is confirmed by now, it never will be.
    Discard(CallId),
    /// A keyed call has no route, but its key may still have an outcome, or a job that this generation reaches.
    Recall(Box<AcceptedCall>, Box<torpor_model::call::Reply>, Option<torpor_model::Generation>),
    /// A forwarded call is held to a timeout that ends before its entry would miss this node.
    ShortTimeout(CallId),
    /// A call may run.
    Admit(Box<PinnedCall>),
    /// A keyed call has ended, and its outcome is to be recorded.
    Record(CallId, FencedResult, Option<Wrote>),
    /// Its success is recorded, and its guest goes on.
    Succeeded(CallId),
    /// A guest's host has been told to stop it.
    Cancelled(ActivationId),
    /// A line for a service's log.
    Remark(CallId, Box<CallOutput>),
    /// A schedule's tick is due.
    Fire {
        client: Client,
        call: Call,
        holder: NodeId,
    },
    /// The entry's reply to that.
    Fired(RequestId, FencedReply),
    /// A leader has claimed jobs.
    StartJobs(Term, Vec<Start>),
    /// The entry's reply to an attempt.
    Attempted(RequestId, FencedReply),
    /// That leader's term has ended, with attempts that are not recorded.
    JobsOutlived(Term, Remains),
    /// A call is to be kept as a job, by this write.
    KeepJob(ActivationId, Box<torpor_state::Access>),
    /// A client's call has the lease of its custom domain.
    Enter(Client, Call),
    /// A guest calls another service.
    Nest(Client, Call),
    /// The callee may act until then.
    Inherit(RequestId, Instant),
    /// The callee's deadline moves to then.
    Extend(RequestId, Instant),
    /// The entry's reply to the call.
    Nested(RequestId, FencedReply),
    /// The guest no longer waits for it.
    HangUp(RequestId),
    /// A guest publishes, with this fence.
    Publish(HostCallId, Box<(ServiceId, Arc<Route>, Vec<Item>)>, Instant),
    /// A guest's publish has a later fence.
    RefencePublish(HostCallId, Instant),
    /// A host call has its result.
    Answer(HostCallId, HostResult),
    LeaseLapsed(GroupId),
    /// This entry has many calls of a service that it has no replica of.
    Warm {
        service: ServiceId,
        hot: bool,
    },
    CodeUnusable(Digest, GroupId),
    CodeRepaired {
        component: Digest,
        whole: bool,
    },
    /// A tenant's leader wants this node to count what the tenant holds.
    Recount(torpor_model::Name),
    /// This node leads the shard of a tenant whose suspension or deletion needs work.
    CarryOut(torpor_model::Name),
    /// The same for a deleted service that had domains.
    Retire(torpor_state::Retirement),
    /// This node leads the shard with this hash, which lacks those standings.
    RefreshStandings(torpor_state::map::Hash, torpor_state::MissingStandings),
    /// This node leads the shard with this hash, which has deletions of an earlier format.
    SealDeletions(torpor_state::map::Hash),
    /// A control request that asks every node may start, as those that are up have been heard.
    /// It must show nothing of the generations up to this one.
    Gather(RequestId, Box<ControlRequest>, torpor_model::Generation),
}

/// Who waits for a read.
pub(crate) enum Reader {
    Route(ServiceId),
    Leader {
        group: GroupId,
        term: u64,
        requester: Requester,
    },
    Snapshot {
        group: GroupId,
        reader: NodeId,
        request: PieceRequest,
    },
    /// A key's record, for a holder or for a leader that may not have to claim it.
    Keyed(CallId),
    Replay {
        group: GroupId,
        term: u64,
        requester: Requester,
    },
    Repair,
    JobIndex {
        group: GroupId,
        term: u64,
    },
    Due {
        group: GroupId,
        term: u64,
    },
}

/// What waits for a check of the clock. Each is tried again at the next check or tick.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Waiter {
    Result(u64),
    HostCall(HostCallId),
    Rpc(RpcId),
    Replay(CallId),
    Stream(CallId),
    Name(RequestId),
    /// The queries of this group's leader.
    Reads(GroupId),
}

pub(crate) struct Io {
    pub now: Instant,
    pub config: Config,
    /// Of the map in force.
    pub recovery_epoch: RecoveryEpoch,
    /// When this node learned of it, which is after all that a recovery has lost.
    pub recovery_epoch_since: Instant,
    pub history: History,
    pub peers: Peers,
    pub gossip: Gossip,
    pub wall_clocks: WallClocks,
    pub fresh_clock: FreshClock,
    pub leaps: Leaps,
    pub disk: DiskSpace,
    pub rpcs: Rpcs,
    pub claims: HeldClaims,
    pub former_firings: FormerFirings,
    pub accounts: Accounts,
    pub certificates: CertificateOutlooks,
    pub exports: Exports,
    pub stopping: Stopping,
    pub upgrade: Upgrade,
    pub bodies: Bodies,
    pub unchecked_results: UncheckedResults,
    pub successes: crate::call::Successes,
    pub waiters: BTreeSet<Waiter>,
    pub effects: Vec<Effect>,
    pub signals: VecDeque<Signal>,
    pub reads: BTreeMap<ReadId, Reader>,
    numbers: u64,
}

impl Io {
    pub fn new(config: Config, now: Instant) -> Io {
        Io {
            now,
            recovery_epoch: config.map.recovery_epoch(),
            recovery_epoch_since: now,
            history: History::default(),
            peers: Peers::new(&config),
            gossip: Gossip::new(config.map.clone()),
            rpcs: Rpcs::default(),
            bodies: Bodies::new(config.bounds.unsent_body_bytes),
            upgrade: Upgrade::new(config.program),
            config,
            wall_clocks: WallClocks::default(),
            fresh_clock: FreshClock::default(),
            leaps: Leaps::default(),
            disk: DiskSpace::AMPLE,
            claims: HeldClaims::default(),
            former_firings: FormerFirings::default(),
            accounts: Accounts::default(),
            certificates: CertificateOutlooks::default(),
            exports: Exports::default(),
            stopping: Stopping::default(),
            unchecked_results: UncheckedResults::default(),
            successes: Default::default(),
            waiters: BTreeSet::new(),
            effects: Vec::new(),
            signals: VecDeque::new(),
            reads: BTreeMap::new(),
            numbers: 0,
        }
    }

    /// A number that this incarnation has not had before.
    pub fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    /// A name for one command, which no other in the cluster ever has.
    pub fn token(&mut self) -> Token {
        Token { incarnation: self.config.incarnation, number: self.number() }
    }

    /// The first of so many tokens with consecutive numbers.
    pub fn tokens(&mut self, count: u64) -> Token {
        let first = self.token();
        self.numbers += count;
        first
    }

    pub fn shard_of(&self, service: &ServiceId) -> GroupId {
        self.config.map.shard_of(Hash::of_service(service))
    }

    /// A number that is as good as random, and the same in each replay.
    pub fn draw(&mut self) -> u64 {
        Hash(self.config.incarnation.0).mix(self.number())
    }

    /// The same, but one for each request.
    pub fn draw_for(&self, request: RequestId) -> u64 {
        Hash(self.config.incarnation.0).mix(request.0)
    }

    pub fn planted(&self, bug: Bug) -> bool {
        self.config.planted.has(bug)
    }

    pub fn note(&mut self, note: Note, group: impl Into<Option<GroupId>>) {
        self.effects.push(Effect::Note { note, group: group.into() });
    }

    pub fn signal(&mut self, signal: Signal) {
        self.signals.push_back(signal);
    }

    pub fn on_machine(&self, time: Instant) -> MachineTime {
        self.peers.clock.on_machine(time)
    }

    /// Whether the clock has missed no pause before `time`. Until that is known, `waiter` is tried again.
    pub fn is_checked(&mut self, time: Instant, waiter: Waiter) -> bool {
        use Waiter::{HostCall, Name, Reads, Replay, Result, Rpc, Stream};
        let is_checked = match waiter {
            HostCall(_) | Rpc(_) | Reads(_) => self.peers.clock.check(time),
            Result(_) | Replay(_) | Stream(_) | Name(_) => self.peers.clock.check_route(time),
        };
        self.waiters.extend((!is_checked).then_some(waiter));
        is_checked
    }

    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        let message = message.into();
        if to == self.config.node {
            self.signal(Signal::Loopback(message));
        } else if self.rpcs.express.admit(&message, self.now) {
            self.peers.send_on_control_lane(to, message);
        } else {
            self.peers.send_work(to, message, self.now);
        }
    }

    /// Unlike work, a reader is no reason for two nodes to beat faster.
    pub fn send_aside(&mut self, to: NodeId, message: impl Into<Message>) {
        let message = message.into();
        match to == self.config.node {
            true => self.signal(Signal::Loopback(message)),
            false => self.peers.send(to, message),
        }
    }

    /// Says that there is work for the replicas of `group`.
    pub fn want(&mut self, group: GroupId) {
        for &replica in self.config.map.replicas(group) {
            self.peers.want(replica, self.now);
        }
    }

    /// The replicas that take a shard's calls just now.
    pub fn holders(&self, group: GroupId) -> Vec<NodeId> {
        let serves = |node: &NodeId| self.peers.offer(*node, group, self.now).is_some();
        self.config.map.replicas(group).iter().copied().filter(serves).collect()
    }

    pub fn send_to_leader(&mut self, leader: NodeId, group: GroupId, message: LeaderMessage) {
        self.send(leader, Message::Leader(message, group));
    }

    pub fn read(&mut self, read: Read, reader: Reader) -> ReadId {
        let id = ReadId(self.number());
        self.reads.insert(id, reader);
        self.effects.push(Effect::Read { id, read });
        id
    }

    pub fn leader(&self, group: GroupId) -> Option<(NodeId, u64)> {
        self.peers.leader(group, self.config.map.replicas(group), self.now)
    }

    /// The leader of `group`, for a node that needs one. A dead leader is remembered for as long as a
    /// lease lasts, so the other replicas are greeted as soon as it is late: one may lead by now.
    pub fn seek_leader(&mut self, group: GroupId) -> Option<(NodeId, u64)> {
        let leader = self.leader(group);
        match leader {
            Some((node, _)) if self.peers.is_responsive(node, self.now) => {}
            Some(_) => self.want(group),
            None => self.chase(group),
        }
        leader
    }

    /// Asks the leader of `group`, until it answers or the caller cancels, as it must by `expires`.
    pub fn ask(&mut self, group: GroupId, op: Op, caller: RpcCaller, expires: Instant) -> RpcId {
        let id = RpcId(self.number());
        // Its caller may have chosen the group under an earlier map.
        let group = op.home().map_or(group, |hash| self.config.map.shard_of(hash));
        self.rpcs.insert(id, group, op, caller, expires);
        self.send_rpc(id);
        id
    }

    /// Sends the RPCs whose leader changed, and inquires about those whose answer is late.
    pub fn resend_rpcs(&mut self) {
        for (group, attempt) in self.rpcs.abandoned() {
            match self.leader(group).filter(|(_, term)| *term == attempt.term) {
                Some((leader, _)) => {
                    self.send_to_leader(leader, group, LeaderMessage::Inquire(attempt))
                }
                None => self.rpcs.left_link(attempt.id, attempt.term, self.now),
            }
        }
        self.rpcs.ids().into_iter().for_each(|id| self.attempt_rpc(id));
        self.send_large_rpcs();
    }

    /// Sends the large RPCs whose turn has come.
    pub fn send_large_rpcs(&mut self) {
        while let Some(id) = self.rpcs.admit(self.now) {
            self.attempt_rpc(id);
        }
    }

    pub fn send_rpc(&mut self, id: RpcId) {
        self.attempt_rpc(id);
        self.send_large_rpcs();
    }

    fn attempt_rpc(&mut self, id: RpcId) {
        let group = self.rpcs.group(id);
        // The first attempt rouses a leader that is merely quiet.
        let known = self.leader(group).filter(|_| self.rpcs.is_unsent(id));
        let Some((leader, term)) = known.or_else(|| self.seek_leader(group)) else {
            return self.rpcs.leave_window(id);
        };
        let relied_on_until = self.rpcs.relies_on_clock_until(id, self.now);
        if !self.peers.freshen(leader, self.rpcs.time_left(id, self.now), self.now) {
            return;
        }
        // Another leader's clock judges a command's lease. This machine's would be the only one.
        let unchecked = self.rpcs.needs_check(id, self.now).and_then(|since| {
            let is_own = self.peers.shares_clock(leader);
            is_own.then_some(since).or(self.peers.unproven_since(leader, relied_on_until, self.now))
        });
        if unchecked.is_some_and(|since| !self.is_checked(since, Waiter::Rpc(id)))
            && !self.planted(Bug::UncheckedCommand)
        {
            return;
        }
        let in_force = (&*self.config.map, self.recovery_epoch);
        if let Some(message) = self.rpcs.attempt(id, leader, term, in_force, &self.peers, self.now)
        {
            self.send_to_leader(leader, group, message);
        }
    }
}
