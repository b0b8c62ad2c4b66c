//! One group on this node: its replica, and its leader's work while that replica leads.

use std::collections::BTreeSet;
use std::time::Duration;

use torpor_model::Instant;
use torpor_model::tenant::TenantState;
use torpor_state::disk::{LogPosition, Written};
use torpor_state::map::{ClusterMap, GroupId, NodeId, Verdict};
use torpor_state::planted::Bug;
use torpor_state::{NewStanding, PendingOrder};

use crate::call::Resolver;
use crate::code::repair::Repair;
use crate::io::{Io, Signal};
use crate::raft::{Progress, Replica};
use crate::shard::leader::Leader;
use crate::shard::lease::RouteLeases;
use crate::telemetry::note::Note;
use crate::wire::{GroupMessage, LeaderMessage, SuccessorReport, TelemetryMessage};

/// A leader that is merely quiet has answered by then.
const STEP_IN_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Group {
    id: GroupId,
    pub replica: Replica,
    /// The term that the replica leads, and when it won.
    elected: Option<(u64, Instant)>,
    pub leader: Option<Leader>,
    /// When this node's replica started, or else when it first applied an entry after its parent's.
    started: Instant,
    /// What the leader was last told of this replica's progress toward a successor, within this tick.
    reported: Option<SuccessorReport>,
    /// The tenants whose orders its leader is to carry out.
    pending_orders: Vec<PendingOrder>,
    retirements: Vec<torpor_state::Retirement>,
    /// Since when it has led with any of those, and known no leader of some shard.
    hindered_since: Option<Instant>,
}

impl Group {
    pub fn new(id: GroupId, replica: Replica, started: Instant) -> Group {
        Group {
            id,
            replica,
            elected: None,
            leader: None,
            started,
            reported: None,
            pending_orders: Vec::new(),
            retirements: Vec::new(),
            hindered_since: None,
        }
    }

    /// What its leader waits out, or will, lasts this much longer.
    pub fn postpone(&mut self, by: Duration) {
        self.started = self.started + by;
        self.replica.postpone_extensions(by);
        self.elected.iter_mut().for_each(|(_, at)| *at = *at + by);
        self.leader.iter_mut().for_each(|leader| leader.postpone(by));
    }

    pub fn is_closed(&self) -> bool {
        self.replica.is_closed()
    }

    /// Returns whether it must be polled again.
    pub fn close(&mut self, base: Option<LogPosition>, io: &mut Io) -> bool {
        self.elected = None;
        self.end_term(io);
        self.replica.close(base)
    }

    fn end_term(&mut self, io: &mut Io) {
        if let Some(leader) = self.leader.take() {
            leader.scheduler.end_term(io);
        }
    }

    pub fn next_due(&self) -> Instant {
        self.leader.as_ref().map_or(Instant::NEVER, Leader::next_due).min(self.replica.next_due())
    }

    /// Runs after anything that can change the replica's role.
    fn follow_role(&mut self, io: &mut Io) {
        let term = (self.replica.leads() && !self.is_closed()).then(|| self.replica.term());
        if self.elected.take_if(|(elected, _)| Some(*elected) != term).is_some() {
            self.end_term(io);
            io.note(Note::Deposed, self.id);
        }
        if let (Some(term), None) = (term, self.elected) {
            self.elected = Some((term, io.now));
            io.note(Note::Elected, self.id);
        }
    }

    fn is_deaf(&self, map: &ClusterMap) -> bool {
        self.is_closed() || map.is_sealed(self.id)
    }

    /// Only replicas and learners are heard.
    pub fn receive(&mut self, from: NodeId, message: GroupMessage, io: &mut Io) {
        let map = &io.config.map;
        let is_member =
            map.replicas(self.id).contains(&from) || map.learners(self.id).any(|it| it == from);
        if !is_member || self.is_deaf(map) {
            return;
        }
        if matches!(message, GroupMessage::StepIn) {
            self.carry_out_orders(io);
            return;
        }
        if let (GroupMessage::RollCall { silent: true, .. }, Some(leader)) =
            (&message, &mut self.leader)
        {
            leader.vouch_for(from, io);
        }
        self.replica.receive(from, message, io);
        self.follow_role(io);
    }

    pub fn receive_as_leader(&mut self, from: NodeId, message: LeaderMessage, io: &mut Io) {
        if self.is_deaf(&io.config.map) {
            return;
        }
        match &mut self.leader {
            Some(leader) => leader.receive(from, message, io),
            None => self.follow_role(io),
        }
    }

    /// Drops what the peer's last incarnation had promised.
    pub fn forget(&mut self, restarted: NodeId) {
        self.replica.forget(restarted);
        self.leader.iter_mut().for_each(|leader| leader.forget(restarted));
    }

    pub fn tick(&mut self, disk_stalled: bool, leases: &mut RouteLeases, io: &mut Io) {
        if self.is_closed() {
            return leases.tick(self.id, None, io);
        }
        self.reported = None;
        self.replica.tick(disk_stalled || io.config.map.is_sealed(self.id), io);
        self.follow_role(io);
        self.leader.iter_mut().for_each(|leader| leader.tick(self.replica.applied(), io));
        leases.tick(self.id, self.replica.leader().filter(|_| self.replica.votes()), io);
        let next_leader = self.next_leader(io);
        self.tick_orders(io);
        if let Some(leader) = &mut self.leader {
            leader.scheduler.paused = io.config.is_drill
                || next_leader.is_some()
                || io.stopping.closed
                || leader.standings.are_awaited();
            next_leader.into_iter().for_each(|next_leader| self.replica.yield_to(next_leader));
        }
    }

    /// An order needs every shard's leader, and each of its steps can be repeated. So any replica may carry it out.
    fn tick_orders(&mut self, io: &mut Io) {
        let is_hindered = self.leader.is_some()
            && self.carry_out_orders(io)
            && io.config.map.shards.iter().any(|it| io.leader(it.group).is_none());
        self.hindered_since = is_hindered.then(|| self.hindered_since.unwrap_or(io.now));
        if self.hindered_since.is_some_and(|since| io.now - since > STEP_IN_AFTER) {
            for &replica in io.config.map.clone().replicas(self.id) {
                io.send(replica, crate::wire::Message::Group(GroupMessage::StepIn, self.id));
            }
        }
    }

    /// Returns whether there are any.
    fn carry_out_orders(&self, io: &mut Io) -> bool {
        let (present, forgets) = (Some(io.recovery_epoch), io.planted(Bug::RecoveryUndoesOrders));
        let open = self.pending_orders.iter().filter(|it| it.done_in != present);
        let open = open.filter(|it| !forgets || it.done_in.is_none());
        let orders = open.map(|it| Signal::CarryOut(it.tenant.clone()));
        let mut all = orders.chain(self.retirements.iter().cloned().map(Signal::Retire)).peekable();
        let are_any = all.peek().is_some();
        all.for_each(|signal| io.signal(signal));
        are_any
    }

    /// Who should lead in place of this node, if it is stopping. One that does not take over within a
    /// second gives way to the next.
    pub fn next_leader(&self, io: &Io) -> Option<NodeId> {
        let turn = (io.now - io.stopping.since?).as_secs() as usize;
        let fit = self.fit_to_lead(io);
        Some(fit[turn.checked_rem(fit.len())?])
    }

    /// The other replicas that could take over just now. Those that are sick count only if all are.
    pub fn fit_to_lead(&self, io: &Io) -> Vec<NodeId> {
        let is_fit = |node: &&NodeId| {
            io.peers.is_responsive(**node, io.now)
                && io.peers.peer_status(**node, io.now).is_some_and(|peer_status| peer_status.ready)
        };
        let others = io.config.map.replicas(self.id).iter().filter(|it| **it != io.config.node);
        let (sick, well): (Vec<_>, _) =
            others.filter(is_fit).partition(|it| io.peers.is_sick(**it));
        if well.is_empty() { sick } else { well }
    }

    /// `copied` has the successors of splits whose rows this node's store has.
    pub fn poll(&mut self, repair: &Repair, copied: &BTreeSet<GroupId>, io: &mut Io) {
        if let Some(leader) = &mut self.leader {
            leader.flush(&mut self.replica, io);
        }
        let confirmed = self.replica.poll(repair.awaited(), io);
        if let (Some(round), Some(leader)) = (confirmed, &mut self.leader) {
            leader.confirmed(round, self.replica.extensions_end(round), io);
            if leader.has_reads_for_round() {
                return self.poll(repair, copied, io);
            }
        }
        self.report_as_successor(repair, copied, io);
    }

    fn report_as_successor(&mut self, repair: &Repair, copied: &BTreeSet<GroupId>, io: &mut Io) {
        let Some(planned) = io.config.map.move_of(self.id) else { return };
        let mut own = planned
            .successors
            .iter()
            .filter(|successor| successor.replicas.contains(&io.config.node));
        let copying =
            planned.successors.len() > 1 && own.any(|successor| !copied.contains(&successor.group));
        let report = SuccessorReport {
            attempt: planned.attempt(),
            applied: self.replica.applied(),
            wanted: repair.awaited(),
            has_lost_code: repair.has_lost(self.id),
            copying: copying || repair.read_back.holds_up(planned, io),
            hears_move: Leader::hears_move(planned, &io.config.map, |node| {
                io.peers.is_present(node, io.now)
            }),
        };
        if planned.nodes().any(|node| node == io.config.node)
            && self.replica.is_ready()
            && !self.is_closed()
            && !self.replica.is_stalled()
            && let Some(leader) = self.replica.leader()
            && self.reported.replace(report) != Some(report)
        {
            io.send_to_leader(leader, self.id, LeaderMessage::Successor(report));
        }
    }

    /// Takes what a write applied: first into the route cache, and only then into leases.
    pub fn written(
        &mut self,
        written: &mut Written,
        resolver: &mut Resolver,
        leases: &mut RouteLeases,
        io: &mut Io,
    ) {
        let before = self.replica.applied();
        let Progress { installed, applied } = self.replica.written(written, io);
        self.follow_role(io);
        let base = io.config.map.group(self.id).and_then(|it| it.origin).map(|it| it.base.index);
        if base.is_some_and(|base| before <= base && base < self.replica.applied()) {
            self.started = io.now;
        }
        if installed {
            resolver.state_replaced(self.id, io);
            leases.sublessor.state_replaced(self.id, before);
        }
        let mut routes_changed = installed;
        for (position, mut applied) in applied {
            if let Some(NewStanding { tenant, state, next_owner, outbid }) =
                applied.standing.as_deref()
            {
                leases.deletions.outbid(tenant, outbid.clone(), io);
                if !io.planted(Bug::SuspensionKeepsRoutes) {
                    resolver.standing_changed(self.id, tenant, io);
                }
                if *state != TenantState::Active && !io.planted(Bug::SuspensionSparesSubleases) {
                    leases.sublessor.tenant_suspended(self.id, position.index, tenant);
                }
                if let Some(next_owner) = *next_owner {
                    leases.sublessor.tenant_deleted(self.id, position.index);
                    io.send(
                        io.config.node,
                        TelemetryMessage::Forget { tenant: tenant.clone(), next_owner },
                    );
                }
                routes_changed = true;
            }
            if applied
                .missing_standings
                .as_ref()
                .is_some_and(|it| !it.ranges.is_empty() && !it.are_all())
            {
                // Routes that were read ahead may be those of such tenants.
                resolver.state_replaced(self.id, io);
            }
            if let Some(retirements) = applied.retirements.take() {
                self.retirements = retirements;
            }
            if let Some(outlook) = applied.certificates.take() {
                io.certificates.set(self.id, *outlook, &io.config.map);
            }
            applied.schedules.iter().for_each(|outlook| io.leaps.applied(self.id, outlook));
            if let Some(tenants) = applied.pending_orders.take() {
                self.pending_orders = tenants;
            }
            if let Some((service, record)) = &applied.route {
                resolver.route_changed(service, record, applied.earlier_timeout, leases, io);
                leases.sublessor.route_changed(self.id, position.index, service, record, io);
                routes_changed = true;
            }
            if let Some(learned) = &applied.placement {
                learned.map.iter().for_each(|map| io.gossip.learn_decided(map));
                learned
                    .upgrade
                    .into_iter()
                    .for_each(|it| io.upgrade.learn(it, io.now, &mut io.effects));
                let given_up = learned.given_up.map(Verdict::GivenUp);
                given_up.into_iter().for_each(|it| io.gossip.learn_verdict(self.id, it));
            }
            match (&mut self.leader, self.elected) {
                (Some(leader), _) => leader.applied(position, applied, io),
                (None, Some((term, at))) if term == position.term => {
                    self.leader =
                        Some(Leader::establish(self.id, position, applied, at, self.started, io));
                }
                (None, _) => {}
            }
        }
        leases.applied(self.id, self.replica.applied(), io);
        // A successor's replicas that had no lease from its parent serve as soon as they can.
        if base == Some(before) && self.replica.applied() > before {
            leases.tick(self.id, self.replica.leader().filter(|_| self.replica.votes()), io);
        }
        let confirms = routes_changed && !self.replica.is_learner();
        if let Some(leader) = self.replica.leader().filter(|_| confirms) {
            leases.confirm(self.id, leader, io);
        }
    }
}
