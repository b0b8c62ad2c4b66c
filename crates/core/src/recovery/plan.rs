//! Which groups are lost, what each goes on from, and who is shut out.

use std::collections::BTreeMap;

use torpor_model::api::Membership;
use torpor_model::recovery::{
    Disk, LostGroup, LostReplica, RecoveryPlan, Refill, SignedNotice, Source,
};
use torpor_model::{Code, Digest, Name, Problem};
use torpor_state::disk::Trust;
use torpor_state::map::{ClusterMap, GroupId, NodeId, RecoveryEpoch, Shard};

use super::{Notice, Remains, Survey};
use crate::raft::roll_call_suffices;

/// Of the digest of a plan, in hex. It guards against a slip, not against an attacker.
const CODE_DIGITS: usize = 8;

pub(super) struct Plan {
    pub shown: RecoveryPlan,
    pub steps: Vec<Step>,
    /// What it asks the operator to sign, and the latest history that any participant has heard of.
    notice: Notice,
    latest: RecoveryEpoch,
}

pub(super) struct Step {
    pub group: GroupId,
    pub source: Source,
    pub node: NodeId,
    pub may_lose: bool,
}

/// The replicas of one group that answered.
type Answers = BTreeMap<NodeId, Remains>;

/// Whether the group has a leader, or will get one by the rules of `raft/rejoin.rs`.
fn is_alive(shard: &Shard, answers: &Answers, are_all_members_heard: bool) -> bool {
    let (all, quorum) = (shard.replicas.len(), shard.replicas.len() / 2 + 1);
    let count = |trust| answers.values().filter(|it| it.trust == trust).count();
    let clears = count(Trust::Whole) >= quorum
        || roll_call_suffices(all, all - answers.len(), count(Trust::Lost))
            && (all > 1 || are_all_members_heard);
    let can_stand = answers.values().any(|it| it.trust != Trust::Lost && it.log.index > 0);
    answers.values().any(|it| it.leads) || (clears && can_stand)
}

fn disk(remains: Option<&Remains>) -> Disk {
    match remains {
        None => Disk::Silent,
        Some(remains) if remains.log.index == 0 => Disk::Empty,
        Some(Remains { trust: Trust::Lost, .. }) => Disk::Old,
        Some(Remains { trust: Trust::Unwitnessed, .. }) => Disk::Unwitnessed,
        Some(Remains { trust: Trust::Whole, .. }) => Disk::Whole,
    }
}

pub(super) fn name(map: &ClusterMap, node: NodeId) -> Name {
    let mut members = map.ever_members();
    // A group's log can tell of a new member before the root's word has come.
    let unknown = || format!("member-{}", node.0).parse().expect("it is a name");
    members.find(|it| it.id == node).map_or_else(unknown, |member| member.name.clone())
}

impl Plan {
    /// `surveys` are of members. The last argument is the time, and a random number.
    pub fn make(
        map: &ClusterMap,
        surveys: &BTreeMap<NodeId, Survey>,
        refill: Option<Refill>,
        (unix_ms, draw): (u64, u32),
    ) -> Result<Plan, Problem> {
        let members = || map.members.iter().map(|member| member.id);
        let silent: Vec<_> = members().filter(|node| !surveys.contains_key(node)).collect();
        for (node, survey) in surveys {
            if let Some(heard) = silent.iter().find(|it| survey.hears.contains(it)) {
                let (heard, node) = (name(map, *heard), name(map, *node));
                let detail =
                    format_args!("{heard} does not answer here, but {node} has just heard it");
                return Err(Code::ShardUnavailable.because(detail));
            }
        }
        let is_active = |node: &NodeId| map.seats[node].membership == Membership::Active;
        let mut hosts: Vec<_> = members().filter(|node| surveys.contains_key(node)).collect();
        if hosts.iter().any(is_active) {
            hosts.retain(is_active);
        }
        let removed = || Code::Conflict.because("no member answers, and this node was removed");
        let follows = surveys[hosts.first().ok_or_else(removed)?].history;
        if surveys.values().any(|survey| survey.history != follows) {
            return Err(Code::ShardUnavailable.because("a notice has yet to reach some members"));
        }
        let latest = surveys.values().map(|survey| survey.latest).fold(follows, Ord::max);
        let (mut steps, mut groups) = (Vec::new(), Vec::new());
        for (shard, host) in map.all().zip(hosts.iter().cycle()) {
            let present = || shard.replicas.iter().filter(|node| surveys.contains_key(node));
            let answer = |node: &NodeId| Some((*node, *surveys[node].replicas.get(&shard.group)?));
            let answers: Answers = present().filter_map(answer).collect();
            if is_alive(shard, &answers, silent.is_empty()) && !map.is_sealed(shard.group) {
                continue;
            }
            if answers.len() < present().count() {
                let detail = format_args!("{} is just being handed over", shard.group);
                return Err(Code::ShardUnavailable.because(detail));
            }
            let step = Step::choose(map, shard, &answers, *host, refill);
            groups.push(step.show(map, shard, &answers));
            steps.extend((step.source != Source::Nothing).then_some(step));
        }
        let spent = || Code::Conflict.because("the cluster was recovered too often: restore it");
        let notice = Notice {
            epoch: latest.next(unix_ms, draw).ok_or_else(spent)?,
            follows,
            members: surveys.keys().copied().collect(),
            absent: silent.iter().copied().collect(),
        };
        let shut_out = latest > follows;
        // A recovery that was broken off may have left its notice, and no map.
        let is_due = !steps.is_empty() || shut_out || follows > map.recovery_epoch();
        let silent: Vec<_> = silent.into_iter().map(|node| name(map, node)).collect();
        let essence = groups.iter().map(|it| (it.group, it.source, &it.node, it.may_lose));
        let essence = (&silent, shut_out, Vec::from_iter(essence));
        let essence = postcard::to_stdvec(&essence).expect("our types encode");
        let shown = RecoveryPlan {
            code: Digest::of(&essence).hex()[..CODE_DIGITS].into(),
            done: false,
            notice: is_due.then(|| notice.encode()),
            shut_out,
            answered: surveys.keys().map(|node| name(map, *node)).collect(),
            silent,
            removed: map.removed.iter().map(|member| member.name.clone()).collect(),
            groups,
            components_lost: 0,
        };
        Ok(Plan { shown, steps, notice, latest })
    }

    /// Returns the epoch of the `signed` notice, if that says what this plan's would.
    pub fn confirm(
        &self,
        code: &str,
        signed: Option<&SignedNotice>,
    ) -> Result<RecoveryEpoch, Problem> {
        const CHANGED: &str =
            "that is not the code of the plan as it is now: look at the plan again";
        let is_due = self.shown.notice.is_some();
        let refusal = match code.eq_ignore_ascii_case(&self.shown.code) {
            _ if !is_due && self.shown.groups.is_empty() => {
                Some("every group has a quorum, so nothing is recovered")
            }
            false => Some(CHANGED),
            true => (!is_due).then_some("no replica of the lost shards has anything"),
        };
        refusal.map_or(Ok(()), |refusal| Err(Code::Conflict.because(refusal)))?;
        let unsigned = "a recovery needs the authority's signature: run `torpor cluster recover`";
        let signed = signed.ok_or_else(|| Code::Forbidden.because(unsigned))?;
        let fits = |it: &Notice| {
            it.epoch > self.latest && *it == Notice { epoch: it.epoch, ..self.notice.clone() }
        };
        let notice = Notice::decode(&signed.notice).filter(fits);
        notice.map(|it| it.epoch).ok_or_else(|| Code::Conflict.because(CHANGED))
    }
}

impl Step {
    /// The best log by Raft's order has every committed entry that any of the others has.
    fn choose(
        map: &ClusterMap,
        shard: &Shard,
        answers: &Answers,
        host: NodeId,
        refill: Option<Refill>,
    ) -> Step {
        let group = shard.group;
        let best = answers.iter().max_by_key(|(_, remains)| (remains.log, remains.trust));
        let source = match (best, refill) {
            _ if group.is_root() => Source::Map,
            (Some((_, remains)), _) if remains.log.index > 0 => Source::Survivor,
            (_, Some(Refill::Empty)) => Source::Empty,
            (_, Some(Refill::Backup)) => Source::Backup,
            (_, None) => Source::Nothing,
        };
        let unknown = shard.replicas.iter().filter(|it| disk(answers.get(it)) != Disk::Whole);
        // A sealed group may have been salvaged from an old disk, which then counts as whole.
        let may_lose = unknown.count() >= map.quorum(group) || map.is_sealed(group);
        Step { group, source, node: best.map_or(host, |(node, _)| *node), may_lose }
    }

    fn show(&self, map: &ClusterMap, shard: &Shard, answers: &Answers) -> LostGroup {
        let replica = |node: &NodeId| {
            let log = answers.get(node).map(|it| it.log).unwrap_or_default();
            let (name, disk) = (name(map, *node), disk(answers.get(node)));
            LostReplica { name, disk, term: log.term, index: log.index }
        };
        let replicas: Vec<_> = shard.replicas.iter().map(replica).collect();
        let range = map.range(shard.group);
        LostGroup {
            group: shard.group.number(),
            root: shard.group.is_root(),
            permille: ((range.end().0 - range.start().0) / (u64::MAX / 1000)) as u16,
            source: self.source,
            node: name(map, self.node),
            may_lose: self.may_lose,
            replicas,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use torpor_state::disk::LogPosition;
    use torpor_state::map::map_of;

    fn survey(map: &ClusterMap, remains: Remains) -> Survey {
        let replicas = map.groups().map(|group| (group, remains)).collect();
        let (history, hears) = (map.recovery_epoch(), Default::default());
        Survey { history, latest: history, map: Arc::new(map.clone()), hears, replicas }
    }

    fn signed(plan: &Plan) -> SignedNotice {
        SignedNotice { notice: plan.notice.encode(), signatures: Vec::new() }
    }

    /// The source, node and risk of the first shard, given the trust and log of each node that answers.
    fn judge(nodes: u16, answers: &[(Trust, u64, u64)]) -> Option<(Source, String, bool)> {
        let map = map_of(nodes);
        let survey = |(&(trust, term, index), node)| {
            let remains = Remains { trust, leads: false, log: LogPosition { term, index } };
            (NodeId(node), survey(&map, remains))
        };
        let plan =
            Plan::make(&map, &answers.iter().zip(1..).map(survey).collect(), None, (0, 0)).unwrap();
        plan.shown.groups.get(1).map(|it| (it.source, it.node.to_string(), it.may_lose))
    }

    #[test]
    fn the_code_of_a_plan_that_loses_nothing_confirms_none_that_may() {
        let plan = |map: &ClusterMap, trust| {
            let remains = Remains { trust, leads: false, log: LogPosition { term: 2, index: 9 } };
            Plan::make(map, &[(NodeId(1), survey(map, remains))].into(), None, (0, 0)).unwrap()
        };
        let mut map = map_of(2);
        let code = plan(&map, Trust::Whole).shown.code;
        let confirms = |plan: Plan| plan.confirm(&code, Some(&signed(&plan))).is_ok();
        assert!(confirms(plan(&map, Trust::Whole)));
        assert!(!confirms(plan(&map, Trust::Unwitnessed)));
        map.seal(GroupId(1), map.recovery_epoch().next(0, 0).unwrap());
        assert!(!confirms(plan(&map, Trust::Whole)));
    }

    #[test]
    fn a_notice_confirms_only_a_plan_with_its_members_and_no_later_recovery() {
        let remains =
            Remains { trust: Trust::Whole, leads: false, log: LogPosition { term: 2, index: 9 } };
        let (map, founding) = (map_of(5), RecoveryEpoch::default());
        let plan = |node, latest, unix_ms| {
            let surveys = [(NodeId(node), Survey { latest, ..survey(&map, remains) })].into();
            Plan::make(&map, &surveys, None, (unix_ms, 0)).unwrap()
        };
        let first = plan(1, founding, 1 << 40);
        let confirms = |plan: Plan| plan.confirm(&plan.shown.code, Some(&signed(&first))).is_ok();
        assert!(confirms(plan(1, founding, 1 << 41)));
        assert!(!confirms(plan(2, founding, 1 << 40)));
        assert!(!confirms(plan(1, first.notice.epoch, 1 << 40)));
    }

    #[test]
    fn only_a_group_that_cannot_elect_is_lost_and_goes_on_from_its_best_log() {
        use Trust::{Lost, Unwitnessed, Whole};
        let from = |node: &str, may_lose| Some((Source::Survivor, node.into(), may_lose));
        assert_eq!(judge(3, &[(Whole, 2, 9), (Whole, 2, 7)]), None);
        assert_eq!(judge(5, &[(Unwitnessed, 2, 9); 4]), None);
        assert_eq!(judge(2, &[(Whole, 2, 9), (Lost, 0, 0)]), None);
        assert_eq!(judge(3, &[(Whole, 2, 7), (Unwitnessed, 2, 9)]), from("n2", true));
        assert_eq!(judge(5, &[(Whole, 2, 9), (Lost, 3, 8), (Whole, 2, 7)]), from("n2", true));
        assert_eq!(judge(2, &[(Whole, 2, 9)]), from("n1", false));
        assert_eq!(judge(1, &[(Lost, 0, 0)]).unwrap().0, Source::Nothing);
    }
}
