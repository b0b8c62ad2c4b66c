//! A node's part in a recovery (see [`crate::recovery`]), how it leaves a recovery epoch behind, and how it is shut out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use torpor_model::Code;
use torpor_model::recovery::RecoverBody;
use torpor_state::RecoveryCommand;
use torpor_state::map::{ClusterMap, GroupId, NodeId, RecoveryEpoch};
use torpor_state::planted::Bug;

use super::Node;
use crate::control::ControlRequest;
use crate::event::{Effect, RequestId};
use crate::recovery::{Order, Recovery, Remains, Report, Round, Survey};
use crate::telemetry::note::Note;
use crate::wire::RecoveryMessage;

pub(super) const SHUT_OUT: &str = "a recovery has shut this node out: ask a member";
/// A late survey of one of so many earlier recoveries cannot bring that one back to life.
const SUPERSEDED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Recovering {
    /// The recovery that this node leads.
    leading: Option<Recovery>,
    /// The recoveries that it has been bound to. It serves only the first, which is the latest.
    attempts: VecDeque<u64>,
    salvage: Option<Salvage>,
    pub is_shut_out: bool,
}

impl Recovering {
    /// A node that is shut out still tells what it knows, and heeds a new token.
    pub fn refuses(&self, request: &ControlRequest) -> bool {
        self.is_shut_out
            && !matches!(request, ControlRequest::Cluster | ControlRequest::OperatorToken { .. })
    }
}

struct Salvage {
    /// The fetches that had failed, and the passes that had begun, when the former last changed.
    settled: Option<(u64, u64)>,
    components_lost: u64,
}

impl Node {
    /// Whether to open an envelope from a peer whose map is of `epoch`.
    pub(super) fn admits(&mut self, peer: NodeId, epoch: RecoveryEpoch) -> bool {
        let own = self.io.own_history();
        let is_admitted = self.io.history.admits(own, peer, epoch);
        if !is_admitted {
            self.follow_history();
        }
        is_admitted || self.io.planted(Bug::NoRecoveryEpochFence)
    }

    pub(super) fn follow_history(&mut self) {
        self.io.history.disbelieve_removed(self.io.gossip.known());
        let own = self.io.own_history();
        let is_shut_out = self.io.history.latest(own) > own && !self.io.planted(Bug::DeafToNotices);
        if is_shut_out && !self.recovery.is_shut_out {
            self.io.note(Note::ShutOut, None);
        }
        self.stirred |= is_shut_out != self.recovery.is_shut_out;
        self.recovery.is_shut_out = is_shut_out;
        self.judge_if_alone();
    }

    pub(super) fn judge_if_alone(&mut self) {
        let (map, nobody) = (&self.io.config.map, BTreeSet::new());
        let notice = self.io.history.notices.get(map.recovery_epoch());
        self.io.peers.judge_if_alone(map, notice.map_or(&nobody, |it| &it.absent));
    }

    pub(super) fn recover(&mut self, id: RequestId, body: RecoverBody, unix_ms: u64) {
        if self.recovery.leading.is_some() {
            let reply = Err(Code::Overloaded.because("this node is at a recovery already"));
            return self.io.effects.push(Effect::ControlReply { id, reply });
        }
        self.recovery.leading = Some(Recovery::start(id, body, unix_ms, &mut self.io));
    }

    pub(super) fn tick_recovery(&mut self) {
        self.recovery.leading.take_if(|recovery| recovery.tick(&mut self.io));
    }

    pub(super) fn hear_report(&mut self, from: NodeId, round: Round, report: Report) {
        self.recovery
            .leading
            .take_if(|recovery| recovery.receive(from, round, report, &mut self.io));
    }

    pub(super) fn obey(&mut self, from: NodeId, round: Round, order: Order) {
        let Recovering { attempts, salvage, .. } = &mut self.recovery;
        if order == (Order::Survey { binding: true }) && !attempts.contains(&round.attempt) {
            attempts.push_front(round.attempt);
            attempts.truncate(SUPERSEDED_MAX);
            (*salvage, self.repair.failures) = (None, None);
        }
        let is_bound = attempts.front() == Some(&round.attempt);
        let (history, is_shut_out) = (self.io.own_history(), self.recovery.is_shut_out);
        let is_in = |epoch| epoch == history && !is_shut_out;
        let report = match order {
            Order::Survey { binding } if is_bound || !binding => Report::Surveyed(self.survey()),
            // Its driver brings the notice. If that never comes, the recovery ends for this silence.
            Order::Follow(epoch) if is_bound && self.io.history.latest(history) < epoch => return,
            Order::Follow(epoch) if is_bound && is_in(epoch) => Report::Stored,
            Order::Store(map) if is_bound && is_in(map.recovery_epoch()) => {
                self.io.gossip.learn(&map);
                self.repair.failures = None;
                let has_it =
                    |stored: &ClusterMap| stored.merged(&map).version() == stored.version();
                if self.reshape.stored.as_deref().is_some_and(has_it) {
                    Report::Stored
                } else {
                    Report::Working
                }
            }
            Order::Salvage { groups, participants, unix_ms } if is_bound => self
                .hindrance(&groups, &participants)
                .unwrap_or_else(|| self.salvage(&groups, unix_ms)),
            _ => Report::Refused,
        };
        self.io.send(from, RecoveryMessage::Report(round, report));
    }

    fn survey(&self) -> Survey {
        let (io, map) = (&self.io, self.io.gossip.known().clone());
        let members = map.members.iter().map(|member| member.id);
        let hears = members.filter(|node| io.peers.is_present(*node, io.now)).collect();
        let replicas = self.replicas().map(|(id, group)| {
            let (trust, log) = (group.replica.trust(), group.replica.last());
            (*id, Remains { trust, leads: group.leader.is_some(), log })
        });
        let (history, replicas) = (io.own_history(), replicas.collect());
        Survey { history, latest: io.history.latest(history), hears, replicas, map }
    }

    /// Why a fetch may have failed although a survivor has the code. To go on would give that code up.
    fn hindrance(
        &self,
        groups: &BTreeMap<GroupId, bool>,
        participants: &BTreeSet<NodeId>,
    ) -> Option<Report> {
        let (io, repair) = (&self.io, &self.repair);
        if repair.wanted_count == 0 {
            return None;
        }
        if repair.failures.as_ref().is_some_and(|failures| failures.had_no_room) {
            return Some(Report::NoRoom);
        }
        let replicas = groups.keys().flat_map(|group| io.config.map.replicas(*group));
        let mut survivors = replicas.copied().filter(|node| participants.contains(node));
        survivors.find(|node| !io.peers.is_linked(*node, io.now)).map(Report::CutOff)
    }

    /// Takes one step for each time that it is ordered. Code that the groups lack must be fetched now,
    /// while the other survivors still count as their replicas.
    fn salvage(&mut self, groups: &BTreeMap<GroupId, bool>, operator_ms: u64) -> Report {
        let io = &self.io;
        if !groups.keys().all(|id| io.config.map.is_sealed(*id) && self.groups.contains_key(id)) {
            return Report::Refused;
        }
        let mut replicas: Vec<_> =
            self.groups.iter_mut().filter(|(id, _)| groups.contains_key(id)).collect();
        if !replicas.iter().all(|(_, group)| group.replica.is_idle()) {
            return Report::Working;
        }
        let failures = self.repair.failures.get_or_insert_default();
        let Some(salvage) = &mut self.recovery.salvage else {
            for (id, group) in replicas {
                let command = match id.is_root() {
                    true => RecoveryCommand::Map(io.config.map.clone()),
                    false => RecoveryCommand::ReopenAfter {
                        last: group.replica.last(),
                        operator_ms,
                        suspend_tokens: groups[id],
                    },
                };
                group.replica.salvage(command, groups[id], io);
            }
            self.recovery.salvage = Some(Salvage { settled: None, components_lost: 0 });
            return Report::Working;
        };
        salvage.settled.take_if(|(failed, _)| *failed != failures.count);
        let (_, passes) = *salvage.settled.get_or_insert((failures.count, self.repair.passes));
        let lost = std::mem::take(&mut failures.hopeless);
        replicas.retain(|(id, _)| !id.is_root() || lost.is_empty());
        if !lost.is_empty() {
            salvage.components_lost += lost.len() as u64;
            let forget = RecoveryCommand::ForgetCode(lost);
            for (id, group) in replicas {
                group.replica.salvage(forget.clone(), groups[id], io);
            }
            return Report::Working;
        }
        // Other groups may want code for ever. But once a whole pass has ended with no new failure, all
        // that these groups wanted is here or forgotten.
        salvage.settled.take_if(|_| self.repair.audit.has_uncounted_damage);
        if self.repair.has_uncounted_damage()
            || (self.repair.wanted_count > 0 && self.repair.passes < passes + 2)
        {
            return Report::Working;
        }
        let bases = replicas.iter().map(|(id, group)| (**id, group.replica.last())).collect();
        Report::Salvaged { bases, components_lost: salvage.components_lost }
    }

    /// The map in force has just replaced `earlier`. If a recovery took place, what this node began
    /// under the leases of the lost groups must have no further effect.
    pub(super) fn follow_recovery_epoch(&mut self, earlier: &ClusterMap) {
        self.follow_history();
        let (map, io) = (self.io.config.map.clone(), &mut self.io);
        if io.recovery_epoch != map.recovery_epoch() {
            (io.recovery_epoch, io.recovery_epoch_since) = (map.recovery_epoch(), io.now);
            io.rpcs.drop_early_outcomes();
        }
        let was_recovered = |hash| earlier.missed_recovery_of(map.shard_at(hash));
        if !map.shards.iter().any(|shard| earlier.missed_recovery_of(shard)) {
            return;
        }
        io.claims.revoke(was_recovered);
        let mut ended = self.leases.subleases.revoke(was_recovered, io);
        let shards = earlier.shards.iter().map(|it| (it.group, earlier.range(it.group)));
        let leased: Vec<_> = shards.chain(self.leases.lingering()).collect();
        for (group, range) in leased {
            // It may have been split since.
            let mut successors =
                map.shards.iter().map(|it| it.start).filter(|it| range.contains(it));
            if was_recovered(*range.start()) || successors.any(was_recovered) {
                ended |= self.leases.revoke(group, io);
            }
        }
        if ended {
            io.rpcs.expire_commands(io.now);
        }
    }
}
