//! What a replica does only while it leads. All of it lasts one term, and is dropped with it.
//!
//! A leader takes no request until it is *established*: until it has applied an entry of its own
//! term, and so everything that any earlier leader told a client.

mod admission;
mod answers;
mod barrier;
mod channels;
mod claims;
mod clock;
mod demands;
mod expiry;
mod guards;
mod handover;
mod jobs;
mod lines;
mod log_window;
mod migration;
mod outcomes;
mod patient;
mod reads;
mod rejections;
mod replays;
mod requests;
mod reservations;
mod standings;
mod storage;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use torpor_model::Instant;
use torpor_state::disk::{LogPosition, Read};
use torpor_state::map::{GroupId, NodeId};
use torpor_state::placement::PlacementCommand;
use torpor_state::planted::Bug;
use torpor_state::{
    self as state, Applied, Command, Incarnation, Limit, MigrationStage, Point, Query,
    TenantAction, TenantCommand,
};

use self::barrier::Barrier;
use self::claims::Claims;
use self::clock::LeaderClock;
use self::demands::Demands;
use self::expiry::Rounds;
use self::handover::Handover;
use self::lines::Lines;
pub(crate) use self::log_window::LogWindow;
use self::log_window::Resting;
use self::outcomes::Outcomes;
use self::patient::PatientRpcs;
use self::reads::Reads;
pub(crate) use self::requests::Requester;
use self::requests::Requests;
use self::standings::Standings;
use self::storage::Storage;
use self::turns::Turns;
use crate::channels::Relay;
use crate::config::{LEASE, max_elapsed};
use crate::io::{Io, Reader, Waiter};
use crate::placement::Planner;
use crate::raft::Replica;
use crate::schedule::{Scheduler, Step};
use crate::shard::lease::{Claim, Grantor, ParentLeases};
use crate::telemetry::note::Note;
use crate::wire::{GroupMessage, LeaderMessage, LeaseMessage, Message, RpcMessage};

pub(crate) struct Leader {
    group: GroupId,
    pub term: u64,
    clock: LeaderClock,
    /// The last entry that it has applied.
    at: Point,
    /// The last entry that may have changed a route. Grants carry it.
    route_index: u64,
    grantor: Grantor,
    barrier: Barrier,
    claims: Claims,
    demands: Demands,
    requests: Requests,
    reads: Reads,
    turns: Turns,
    /// Asks that wait for their tenant's turn, for word of its quota, for its other outcomes, and for room in the logs.
    awaiting_turn: Lines,
    awaiting_quota_grant: Lines,
    awaiting_outcomes: Lines,
    awaiting_log: Lines,
    outcomes: Outcomes,
    resting: Resting,
    /// What is left of [`Replica::allowance`]. Without any, large commands wait in `awaiting_turn`.
    allowance: usize,
    patient: PatientRpcs,
    storage: Storage,
    pub standings: Standings,
    migration: MigrationStage,
    pub scheduler: Scheduler,
    pub relay: Relay,
    /// Only the root's leader has one.
    planner: Option<Planner>,
    handover: Option<Handover>,
    parent_leases: ParentLeases,

    /// Proposed together at the end of the step.
    unproposed: Vec<(Bytes, Purpose)>,
    /// Whether any of them is more than a report or a step of a key, a write or a sweep, for which nobody waits at a follower.
    concerns_followers: bool,
    /// By index, each with the time of its proposal.
    proposed: BTreeMap<u64, (Instant, Purpose)>,
    /// Chores in `unproposed` or `proposed`, so that each is done once at a time.
    chores: BTreeSet<Chore>,

    /// What waits for a quorum to confirm this leader, by round. The next round has key `NEXT`.
    unconfirmed: BTreeMap<u64, Vec<Confirmable>>,
    rounds: Rounds,
    /// Routine renewals, which share the round of the next tick's heartbeats.
    renewals: BTreeMap<NodeId, Confirmable>,
    claim_renewals: Vec<Confirmable>,
}

const NEXT: u64 = u64::MAX;
/// With this many entries under way, a leader makes about this many proposals in the time of a commit.
const BUSY_ENTRIES: usize = 8;
const PROPOSALS_PER_COMMIT: u32 = 4;

enum Purpose {
    Request(Requester),
    /// The query must see every entry before this one.
    Query {
        requester: Requester,
        query: Box<Query>,
        /// The clock has leapt since, so it must go behind the later entries too.
        is_overtaken: bool,
    },
    Chore(Chore),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Sweep,
    Migrate,
    Publish,
    GiveUp,
    Vouch(NodeId, Incarnation),
    Schedules(Step),
    Jobs,
    RaiseChannelEpoch,
}

enum Confirmable {
    Grant { holder: NodeId, incarnation: Incarnation, asked: Instant },
    Lingering { holder: NodeId, incarnation: Incarnation, ancestor: GroupId, asked: Instant },
    Claims { holder: NodeId, incarnation: Incarnation, claims: Vec<Claim>, asked: Instant },
    Publishes(u64),
    Expiries,
}

impl Leader {
    /// `position` is the first entry of its term, and `elected` is no earlier than its election.
    /// `known` is no earlier than the first commit after the parent's release, until which holders prolong
    /// its leases.
    pub fn establish(
        group: GroupId,
        position: LogPosition,
        first: Applied,
        elected: Instant,
        known: Instant,
        io: &Io,
    ) -> Leader {
        let holders = io.config.map.replicas(group);
        let presumed = if io.planted(Bug::NoNewLeaderWait) { &[] } else { holders };
        let has_parent = io.config.map.group(group).is_some_and(|it| it.origin.is_some());
        let waits = has_parent && !io.planted(Bug::NoParentWait);
        let parent_end = if waits { known + max_elapsed(LEASE) } else { Instant(0) };
        Leader {
            group,
            term: position.term,
            clock: LeaderClock::new(first.clock, io.now),
            at: Point { segment: first.segment, position },
            route_index: position.index,
            grantor: Grantor::new(presumed, if waits { elected.max(known) } else { elected }),
            barrier: Barrier::new(position.index),
            claims: Claims::new(io.now),
            demands: Demands::new(first.limited),
            requests: Requests::new(io.config.bounds.leader_requests),
            reads: Reads::new(position.index),
            turns: Turns::default(),
            awaiting_turn: Lines::default(),
            awaiting_quota_grant: Lines::default(),
            awaiting_outcomes: Lines::default(),
            awaiting_log: Lines::default(),
            outcomes: Outcomes::default(),
            resting: Resting::default(),
            allowance: usize::MAX,
            patient: PatientRpcs::default(),
            storage: Storage::new(group),
            standings: Standings::new(first.missing_standings.filter(|_| !group.is_root()), io),
            migration: migration::stage_of(first.migration.filter(|_| !group.is_root()), io),
            scheduler: Scheduler::new(group, position.term, first.jobs, io),
            relay: Relay::new(
                (io.recovery_epoch, group, position.term),
                first.channel_epoch.unwrap_or_default(),
                io.config.planted,
                io.now,
            ),
            planner: group.is_root().then(Planner::default),
            handover: None,
            parent_leases: ParentLeases::new(parent_end),
            unproposed: Vec::new(),
            concerns_followers: false,
            proposed: BTreeMap::new(),
            chores: BTreeSet::new(),
            unconfirmed: BTreeMap::new(),
            rounds: Rounds::default(),
            renewals: BTreeMap::new(),
            claim_renewals: Vec::new(),
        }
    }

    pub fn receive(&mut self, from: NodeId, message: LeaderMessage, io: &mut Io) {
        let incarnation = io.peers.incarnation(from).expect("it was just heard");
        match message {
            LeaderMessage::Refence { token, valid_until } => {
                self.claims.refence(token, valid_until);
                self.awaiting_turn.ops_mut().for_each(|op| self.claims.update_fence(op));
            }
            LeaderMessage::Rpc(rpc) if rpc.op.is_patient() => {
                self.patient.push(Requester::new(from, incarnation, rpc.id), *rpc, io.now)
            }
            LeaderMessage::Rpc(mut rpc) => {
                self.claims.update_fence(&mut rpc.op);
                if let Some(token) = crate::shard::rpc::withdrawn(&rpc.op) {
                    self.awaiting_quota_grant.withdraw(token);
                    self.awaiting_outcomes.withdraw(token);
                    self.awaiting_log.withdraw(token);
                    self.withdraw_lookup(token);
                }
                self.take(Requester::new(from, incarnation, rpc.id), *rpc, io);
            }
            LeaderMessage::Inquire(attempt) => {
                let requester = Requester::new(from, incarnation, attempt.id);
                let waits = self.lines().iter().any(|lines| lines.has(requester));
                if attempt.term == self.term && !waits && !self.requests.is_open(requester) {
                    io.send(from, RpcMessage::Missing(attempt));
                }
            }
            LeaderMessage::RenewLease { applied, .. } if self.standings.are_awaited() => {
                self.grantor.confirm(from, applied)
            }
            LeaderMessage::RenewLease { asked, applied } => {
                self.grantor.confirm(from, applied);
                let grant = Confirmable::Grant { holder: from, incarnation, asked };
                match self.grantor.is_fresh(from, io.now) {
                    true => _ = self.renewals.insert(from, grant),
                    false => self.confirm_first(grant),
                }
            }
            LeaderMessage::Confirm { applied } => self.grantor.confirm(from, applied),
            LeaderMessage::RenewLingering { ancestor, asked } => {
                self.confirm_first(Confirmable::Lingering {
                    holder: from,
                    incarnation,
                    ancestor,
                    asked,
                });
            }
            LeaderMessage::GiveBack { term } if term == self.term => self.grantor.take_back(from),
            LeaderMessage::GiveBack { .. } => {}
            LeaderMessage::LetGo => self.parent_leases.let_go(from),
            LeaderMessage::Successor(report) => self.hear_successor(from, report, io.now),
            LeaderMessage::RenewClaims { mut claims, asked } => {
                claims.retain(|claim| self.claims.renew(*claim, io.now));
                self.claim_renewals.push(Confirmable::Claims {
                    holder: from,
                    incarnation,
                    claims,
                    asked,
                });
            }
        }
    }

    pub fn postpone(&mut self, by: Duration) {
        self.parent_leases.postpone(by);
        self.grantor.postpone(by);
        self.claims.postpone(by);
        self.clock.postpone(by);
        self.requests.rejected.postpone(by);
    }

    /// If the clock may have been behind, a write in the log may be of a call that had failed before a waiting read came.
    pub fn put_reads_behind_writes(&mut self, io: &mut Io) {
        if !self.requests.fences.is_empty() && !io.planted(Bug::ReadPastLeap) {
            // A pause is made up for in several leaps, and such a write can be taken between two of them.
            let waiting = self.proposed.values_mut().map(|(_, purpose)| purpose);
            for purpose in waiting.chain(self.unproposed.iter_mut().map(|(_, purpose)| purpose)) {
                if let Purpose::Query { is_overtaken, .. } = purpose {
                    *is_overtaken = true;
                }
            }
            for (requester, query) in self.reads.take_all() {
                self.read_behind_log(requester, query, io);
            }
        }
    }

    fn read_behind_log(&mut self, requester: Requester, query: Query, io: &Io) {
        let purpose = Purpose::Query { requester, query: Box::new(query), is_overtaken: false };
        self.propose(&Command::Mark, purpose, io);
    }

    pub fn forget(&mut self, restarted: NodeId) {
        self.grantor.forget(restarted);
        self.relay.end_session(restarted);
        self.handover.iter_mut().for_each(|handover| handover.forget(restarted));
    }

    /// Commits an entry while `replica` is silent, which lets it rejoin.
    pub fn vouch_for(&mut self, replica: NodeId, io: &Io) {
        let incarnation = io.peers.incarnation(replica).expect("it was just heard");
        self.start_chore(Chore::Vouch(replica, incarnation), &Command::Mark, io);
    }

    pub fn tick(&mut self, applied: u64, io: &mut Io) {
        let renewals = std::mem::take(&mut self.renewals).into_values();
        renewals
            .chain(std::mem::take(&mut self.claim_renewals))
            .for_each(|it| self.confirm_first(it));
        // A former leader whose disk hangs learns of no successor, so it must give its claim back first.
        if !self.scheduler.has_inherited() || self.claims.live_ticks().is_some() {
            self.tick_handover(applied, io);
        }
        self.plan(io);
        self.ask_about_expiries(io.now);
        self.claims.tick(io.now);
        self.demands.tick(io.now);
        self.requests.tick(io.now);
        self.turns.tick(io.now);
        self.storage.tick(io.now);
        self.outcomes.tick(&self.claims, io.now);
        self.standings.tick(self.group, io);
        self.seal_old_deletions(io);
        self.scheduler.tick(io);
        if self.scheduler.jobs.has_services() {
            self.set_clock_of_jobs(io);
        }
        self.tick_relay(io);
        if self.clock.needs_sweep(io.now) {
            self.start_chore(Chore::Sweep, &Command::Sweep, io);
        }
    }

    fn plan(&mut self, io: &mut Io) {
        let Some(planner) = &mut self.planner else { return };
        planner.tick(io);
        if !self.chores.contains(&Chore::Publish)
            && let Some(map) = planner.next(io)
        {
            let command = Command::Placement(PlacementCommand::Publish(map));
            self.start_chore(Chore::Publish, &command, io);
        }
    }

    pub fn next_due(&self) -> Instant {
        let is_busy = |step| self.chores.contains(&Chore::Schedules(step));
        let jobs = self.scheduler.jobs.next_due(self.chores.contains(&Chore::Jobs));
        self.scheduler.next_due(is_busy).min(jobs).min(self.resting.next_due())
    }

    pub fn has_firings(&self) -> bool {
        self.scheduler.firings.has_claims()
            || self.scheduler.jobs.has_claims()
            || self.chores.contains(&Chore::Schedules(Step::Advance))
    }

    fn run_schedules(&mut self, io: &mut Io) {
        self.scheduler.poll(self.term, io);
        for step in [Step::Claim, Step::Advance, Step::Record] {
            if !self.chores.contains(&Chore::Schedules(step))
                && let Some(command) = self.scheduler.command(step, || self.claims.live_ticks(), io)
            {
                let command = Command::Schedules(command);
                self.start_chore(Chore::Schedules(step), &command, io);
            }
        }
    }

    fn start_chore(&mut self, chore: Chore, command: &Command, io: &Io) {
        if self.chores.insert(chore) {
            self.propose(command, Purpose::Chore(chore), io);
        }
    }

    fn propose(&mut self, command: &Command, purpose: Purpose, io: &Io) {
        self.propose_within(command, (None, None), purpose, io);
    }

    fn propose_within(
        &mut self,
        command: &Command,
        (terms, limit): (Option<state::Terms>, Option<Limit>),
        purpose: Purpose,
        io: &Io,
    ) {
        self.concerns_followers |= !matches!(
            command,
            Command::Begin(_)
                | Command::KeyValue(_)
                | Command::Sweep
                | Command::Jobs(_)
                | Command::Finish(_)
                | Command::Tenant(TenantCommand {
                    action: TenantAction::OnDay(..) | TenantAction::Undated(_),
                    ..
                })
        );
        let time = self.clock.stamp(io.now);
        let data = state::encode_with(time, command, terms, limit);
        self.unproposed.push((data, purpose));
    }

    fn confirm_first(&mut self, confirmable: Confirmable) {
        self.unconfirmed.entry(NEXT).or_default().push(confirmable);
    }

    /// Gives Raft all that this step gathered, as one proposal and one round of heartbeats.
    pub fn flush(&mut self, replica: &mut Replica, io: &mut Io) {
        self.allowance = replica.allowance(io);
        while self.resting.pop_due(io.now).is_some() {}
        self.take_waiting(io);
        for (requester, rpc) in self.patient.take_due(io.now) {
            self.take(requester, rpc, io);
        }
        self.run_schedules(io);
        self.run_jobs(io);
        self.walk_old_rows(io);
        self.serve_relay(io);
        self.parent_leases.ask(self.group, replica.parent_voters.as_deref(), io);
        if !self.hand_over(replica, io) && !self.unproposed.is_empty() && !self.gathers(io.now) {
            let (entries, purposes): (_, Vec<_>) = self.unproposed.drain(..).unzip();
            let first = match std::mem::take(&mut self.concerns_followers) {
                true => replica.propose(entries),
                false => replica.propose_quietly(entries),
            };
            match first {
                Some(first) => {
                    for (index, purpose) in (first..).zip(purposes) {
                        if let Purpose::Request(requester) = purpose
                            && let Some(scope) = self.requests.scope(requester)
                        {
                            self.barrier.proposed(index, scope);
                        }
                        self.proposed.insert(index, (io.now, purpose));
                    }
                }
                None => {
                    purposes.into_iter().for_each(|purpose| self.drop_proposal(purpose, io.now))
                }
            }
        }
        let waiting = self.unconfirmed.remove(&NEXT);
        if waiting.is_some() || self.reads.need_round() {
            let round = io.number();
            let mut all = waiting.iter().flatten();
            let is_for_leases = all.any(|it| !matches!(it, Confirmable::Publishes(_)));
            self.rounds.0.extend(is_for_leases.then_some((round, io.now)));
            self.unconfirmed.extend(waiting.map(|waiting| (round, waiting)));
            let committed = if io.planted(Bug::ReadBeforeApply) { 0 } else { replica.committed() };
            self.reads.begin_round(round, committed, io.now);
            match io.planted(Bug::NoLeadershipCheck) {
                false if is_for_leases => replica.confirm_leadership(round),
                false => replica.confirm_leadership_quietly(round, io.now),
                true => self.confirmed(round, replica.extensions_end(round), io),
            }
        }
        self.acknowledge(io);
        self.send_for_relay(io);
    }

    /// Whether writes and steps of calls with keys should wait for more. Each proposal costs every follower a
    /// message each way and a turn, while its disk takes many proposals at once anyway.
    ///
    /// No timer is needed: each entry that is under way leads to another step.
    fn gathers(&self, now: Instant) -> bool {
        let age = |entry: Option<(_, &(Instant, _))>| entry.map(|(_, (since, _))| now - *since);
        let (oldest, newest) =
            (age(self.proposed.first_key_value()), age(self.proposed.last_key_value()));
        !self.concerns_followers
            && self.proposed.len() >= BUSY_ENTRIES
            && newest.map(|age| age * PROPOSALS_PER_COMMIT) < oldest
    }

    /// Whoever wanted it will ask again.
    fn drop_proposal(&mut self, purpose: Purpose, now: Instant) {
        self.clock.withdraw(now);
        match purpose {
            Purpose::Request(requester) | Purpose::Query { requester, .. } => {
                self.turns.end(requester, 0, now);
                self.requests.forget(requester);
            }
            Purpose::Chore(chore) => _ = self.chores.remove(&chore),
        }
    }

    /// A quorum took this replica for its leader after all requests up to `round` had arrived.
    pub fn confirmed(&mut self, round: u64, extensions_end: Instant, io: &mut Io) {
        self.expire(round, extensions_end, io);
        if self.has_released() {
            self.reads = Reads::default();
            return self.unconfirmed.clear();
        }
        let later = self.unconfirmed.split_off(&(round + 1));
        let (group, time) = (self.group, self.clock.time(io.now));
        for confirmable in std::mem::replace(&mut self.unconfirmed, later).into_values().flatten() {
            match confirmable {
                // `asked` means something only to the incarnation that asked.
                Confirmable::Grant { holder, incarnation, asked }
                    if io.peers.incarnation(holder) == Some(incarnation) =>
                {
                    if holder == io.config.node {
                        self.scheduler.confirmed(asked);
                    }
                    self.grantor.grant(holder, self.route_index, io.now);
                    io.send(
                        holder,
                        LeaseMessage::Grant { group, asked, index: self.route_index, time },
                    );
                }
                // No call starts under it, so no change need wait for it.
                Confirmable::Lingering { holder, incarnation, ancestor, asked }
                    if io.peers.incarnation(holder) == Some(incarnation) =>
                {
                    io.send(holder, LeaseMessage::Grant { group: ancestor, asked, index: 0, time });
                }
                Confirmable::Claims { holder, incarnation, claims, asked }
                    if io.peers.incarnation(holder) == Some(incarnation) =>
                {
                    io.send(holder, LeaseMessage::ClaimsRenewed { claims, asked });
                }
                Confirmable::Publishes(serial) => self.relay.confirmed(serial),
                Confirmable::Grant { .. }
                | Confirmable::Lingering { .. }
                | Confirmable::Claims { .. }
                | Confirmable::Expiries => {}
            }
        }
        self.send_for_relay(io);
        self.reads.confirmed(round);
        self.start_reads(io);
    }

    pub(crate) fn segment(&self) -> u64 {
        self.at.segment
    }

    pub fn start_reads(&mut self, io: &mut Io) {
        let (group, term) = (self.group, self.term);
        while !self.has_released()
            && let Some(queries) = self.reads.pop_ready(|began| {
                io.planted(Bug::UncheckedRead) || io.is_checked(began, Waiter::Reads(group))
            })
        {
            for (requester, query) in queries {
                let read = match query {
                    Query::Page(cursor) => io.begin_page(group, cursor, self.at),
                    query => Ok(Read::Query { group, query }),
                };
                match read {
                    Ok(read) => _ = io.read(read, Reader::Leader { group, term, requester }),
                    Err(problem) => {
                        self.found(requester, state::ShardResponse::Rejected(problem), io)
                    }
                }
            }
        }
    }

    pub fn applied(&mut self, position: LogPosition, applied: Applied, io: &mut Io) {
        assert_eq!(position.term, self.term, "an established leader applies only its own entries");
        self.at.position = position;
        applied.missing_standings.iter().for_each(|missing| self.standings.refreshed(missing));
        self.migration = applied.migration.unwrap_or(self.migration);
        self.tell_relay(&applied);
        self.clock.applied(applied.clock, io.now);
        Storage::applied(&applied, self.proposed[&position.index].0, io);
        if applied.changes_routes() {
            self.route_index = position.index;
        }
        for answer in self.barrier.applied(position.index, applied.changes_routes()) {
            self.answer(answer.requester, answer.found, io);
        }
        let (proposed_at, purpose) =
            self.proposed.remove(&position.index).expect("this leader proposed it");
        self.scheduler.confirmed(proposed_at);
        if let Some(outlook) = applied.jobs {
            self.applied_jobs(*outlook, matches!(purpose, Purpose::Chore(Chore::Jobs)), io);
        }
        if applied.standing.is_some() && !io.planted(Bug::ResumptionForgetsJobs) {
            self.scheduler.jobs.read_index_again();
        }
        if let Some(outlook) = applied.schedules {
            let step = if let Purpose::Chore(Chore::Schedules(step)) = purpose {
                Some(step)
            } else {
                None
            };
            self.scheduler.applied(step, *outlook, io);
        }
        match purpose {
            Purpose::Request(requester) => {
                if let Some(turn) = self.requests.turns.remove(&requester)
                    && let Some(rest) = io.rpcs.log_window.rest(io.now - proposed_at, io.now)
                {
                    self.resting.insert(position.index, io.now + rest, turn);
                }
                self.turns.end(requester, applied.work_bytes, io.now);
                self.found_at(position.index, requester, applied.found, io);
            }
            Purpose::Query { requester, query, is_overtaken: true } => {
                self.read_behind_log(requester, *query, io)
            }
            Purpose::Query { requester, query, .. } => self.reads.push(requester, *query),
            Purpose::Chore(chore) => {
                self.chores.remove(&chore);
                if chore == Chore::GiveUp {
                    io.note(Note::MoveGivenUp, self.group);
                }
                if let Chore::Vouch(replica, incarnation) = chore
                    && io.peers.incarnation(replica) == Some(incarnation)
                {
                    io.send(replica, Message::Group(GroupMessage::Vouch(position), self.group));
                }
            }
        }
        self.reads.applied(position.index);
        self.start_reads(io);
    }

    fn lines(&self) -> [&Lines; 4] {
        [
            &self.awaiting_turn,
            &self.awaiting_quota_grant,
            &self.awaiting_outcomes,
            &self.awaiting_log,
        ]
    }

    pub fn requests(&self) -> usize {
        self.requests.len() + self.relay.len() + self.lines().map(Lines::len).iter().sum::<usize>()
    }
}
