//! What each control request asks of which group, and what the answer means to its client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::api::{
    Acknowledgment, ClusterStatus, DiskTrouble, GroupStatus, MemberStatus, Membership,
};
use torpor_model::call::LedgerStatus;
use torpor_model::limits::PAGE_BYTES_MAX;
use torpor_model::tenant::{KEY_VALUE_BYTES_DEFAULT, Quota};
use torpor_model::{CallKey, Code, Digest, Generation, Problem, ServiceId};
use torpor_state::map::{ClusterMap, GroupId, Hash, Member, NodeId};
use torpor_state::placement::PlacementCommand;
use torpor_state::planted::Bug;
use torpor_state::{
    self as state, ChangeCommand, Command, DomainResponse, Incarnation, KeyValueCommand, Premise,
    PruneCommand, Query, Receipt, RestoreOutcome, ShardResponse, Standing, State, TenantQuery,
    Token, Undone,
};

use super::listing::page;
use super::{ControlReply, ControlRequest};
use crate::call::in_progress;
use crate::config::CONTROL_TIMEOUT;
use crate::io::Io;
use crate::shard::rpc::SMALL_BYTES_MAX;
use crate::wire::{Guard, Op};

/// A change without a key is repeated only by this node, and only until it times out.
const OWN_RECEIPT_RETENTION: Duration = CONTROL_TIMEOUT.saturating_mul(6);
/// It holds the largest value, or a whole page of keys.
pub(super) const KEYS_ANSWER_BYTES_MAX: usize = 1 << 20;
/// For a request that can do without its answer, and is needed most while a group is down.
const OPTIONAL_WAIT: Duration = Duration::from_millis(500);

pub(super) fn timeout(request: &ControlRequest) -> Duration {
    match request {
        ControlRequest::Cluster | ControlRequest::Logs { .. } | ControlRequest::Calls { .. } => {
            OPTIONAL_WAIT
        }
        _ => CONTROL_TIMEOUT,
    }
}

pub(super) fn ops(request: &ControlRequest, io: &mut Io) -> Vec<(GroupId, Op)> {
    let generations = |service: &ServiceId, from, limit| {
        let query = Query::Generations { service: service.clone(), from, limit };
        (Hash::of_service(service), Op::Query(query))
    };
    let (hash, op) = match request.clone() {
        ControlRequest::Change { service, change, key, if_generation, unix_ms, author, .. } => {
            let (hash, receipt) = (Hash::of_service(&service), receipt(key, io));
            let history_generations = io.config.bounds.history_generations;
            let change = ChangeCommand {
                service,
                change,
                receipt,
                if_generation,
                unix_ms,
                history_generations,
                author,
            };
            (hash, Op::Command(Command::Change(change), Guard::None))
        }
        ControlRequest::Recipe { service, change } => {
            let (hash, receipt) = (Hash::of_service(&service), receipt(None, io));
            let (if_generation, unix_ms, history_generations, author) = Default::default();
            let change = ChangeCommand {
                service,
                change: *change,
                receipt,
                if_generation,
                unix_ms,
                history_generations,
                author,
            };
            (hash, Op::Query(Query::Recipe(change.into())))
        }
        ControlRequest::Prune { service, keep, key, author, unix_ms } => {
            let token =
                key.map_or_else(|| io.token(), |key| Token::of_client(&key, &(&service, keep)));
            let hash = Hash::of_service(&service);
            let prune = PruneCommand { service, keep, token, author, unix_ms };
            (hash, Op::Command(Command::Prune(prune), Guard::None))
        }
        ControlRequest::Generation { service, generation } => generations(&service, generation, 1),
        ControlRequest::History { service, after, limit } => {
            let from = after.map_or(u64::MAX, |after| after.0.saturating_sub(1));
            generations(&service, Generation(from), limit + 1)
        }
        ControlRequest::FormerSecrets { service } => {
            (Hash::of_service(&service), Op::Query(Query::FormerSecrets { service }))
        }
        ControlRequest::Service { service } | ControlRequest::Life { service } => {
            (Hash::of_service(&service), Op::Query(Query::Life { service }))
        }
        ControlRequest::UndoWrites { service, kept, begun } => {
            let undone = Undone { kept, begun, recovery_epoch: io.recovery_epoch };
            let op = Op::Command(Command::UndoWrites(service, undone), Guard::None);
            return io.config.map.shards.iter().map(|shard| (shard.group, op.clone())).collect();
        }
        ControlRequest::RestoreOutcome { service, saved, generation, begun } => {
            let (hash, recovery_epoch) = (Hash::of_call(&service, &saved.key), io.recovery_epoch);
            let it = RestoreOutcome { service, saved: *saved, generation, begun, recovery_epoch };
            (hash, Op::Command(Command::RestoreOutcome(it.into()), Guard::None))
        }
        ControlRequest::Outcome { service, key } => {
            (Hash::of_call(&service, &key), Op::Query(Query::Call { service, key }))
        }
        ControlRequest::Component { service, component } => {
            (Hash::of_service(&service), Op::Query(Query::Code { service, component }))
        }
        ControlRequest::Schedules { service } => {
            (Hash::of_service(&service), Op::Query(Query::Schedules { service }))
        }
        ControlRequest::Logs { service: ServiceId { tenant, .. }, .. } => {
            let query = TenantQuery::Lifecycle;
            (Hash::of_tenant(&tenant), Op::Query(Query::Tenant { tenant, query }))
        }
        ControlRequest::Calls { question, .. } => {
            let (tenant, query) =
                (question.tenant().expect("taken earlier").clone(), TenantQuery::Lifecycle);
            (Hash::of_tenant(&tenant), Op::Query(Query::Tenant { tenant, query }))
        }
        ControlRequest::ReadKeys(access) => {
            (access.hash(), Op::Query(access.asking(SMALL_BYTES_MAX)))
        }
        ControlRequest::KeyValueQuota { tenant } => (
            Hash::of_tenant(&tenant),
            Op::Query(Query::Tenant { tenant, query: TenantQuery::Status }),
        ),
        ControlRequest::WriteKeys { access, quota_bytes, key } => {
            // A repeat may meet a later generation.
            let asked = (&access.service, &access.call);
            let token = key.map_or_else(|| io.token(), |key| Token::of_owner(&key, &asked));
            let (hash, write) = (access.hash(), KeyValueCommand::new(access, token, quota_bytes));
            (hash, Op::Command(Command::KeyValue(write), Guard::None))
        }
        ControlRequest::Backup(cursor) => (cursor.start, Op::Query(Query::Page(cursor))),
        ControlRequest::CheckToken { tenant, token } => {
            (Hash::of_tenant(&tenant), Op::Query(Query::Token { tenant, token }))
        }
        ControlRequest::List { tenant, after, limit } => {
            let op = Op::Query(Query::Services { tenant, after, limit: limit + 1 });
            return io.config.map.shards.iter().map(|shard| (shard.group, op.clone())).collect();
        }
        ControlRequest::Certificates(request) => request.op(io.token()),
        ControlRequest::Domain(request) => return request.ops(io),
        ControlRequest::DraftOrder(_, Some(key), _) => {
            return vec![(io.config.map.root.group, Op::Query(Query::Step(key)))];
        }
        ControlRequest::Cluster | ControlRequest::DraftOrder(_, None, _) => {
            return vec![(io.config.map.root.group, Op::Query(Query::Map))];
        }
        ControlRequest::GiveOrder(order, key) => {
            let command = Command::Placement(match key {
                Some(key) => PlacementCommand::KeyedUpgrade(order, key.into()),
                None => PlacementCommand::Upgrade(order),
            });
            return vec![(io.config.map.root.group, Op::Command(command, Guard::None))];
        }
        ControlRequest::Member(change) => {
            let command = Command::Placement(PlacementCommand::Member(change));
            return vec![(io.config.map.root.group, Op::Command(command, Guard::None))];
        }
        ControlRequest::Upload { .. }
        | ControlRequest::Room { .. }
        | ControlRequest::Tenant(_)
        | ControlRequest::OperatorToken { .. }
        | ControlRequest::UnderTokenLease { .. }
        | ControlRequest::Replicas(_)
        | ControlRequest::LookUp(_)
        | ControlRequest::Publish { .. }
        | ControlRequest::Recover { .. }
        | ControlRequest::TrustDisks(_)
        | ControlRequest::Node => {
            unreachable!("taken earlier")
        }
    };
    vec![(io.config.map.shard_of(hash), op)]
}

/// Tells the shard when the operator sent a change with a key, which may be a late repeat.
pub(super) fn with_age(op: Op, request: &ControlRequest) -> Op {
    match (request, op) {
        (
            &ControlRequest::Change { age: Some(age), key: Some(_), author: None, .. },
            Op::Command(command, guard),
        ) => {
            let (premise, guard) = match guard {
                Guard::Given(given) => *given,
                guard => (Premise::None, guard),
            };
            Op::Command(command, Guard::Given((Premise::Sent(age, premise.into()), guard).into()))
        }
        (_, op) => op,
    }
}

fn receipt(key: Option<CallKey>, io: &mut Io) -> Receipt {
    match key.filter(|_| !io.planted(Bug::NoReceipts)) {
        Some(key) => Receipt {
            name: Digest::of_parts(&[key.as_str().as_bytes()]),
            retention: Token::CLIENT_RETENTION,
        },
        None => Receipt {
            name: Digest::of_parts(&[
                &io.config.incarnation.0.to_be_bytes(),
                &io.number().to_be_bytes(),
            ]),
            retention: OWN_RECEIPT_RETENTION,
        },
    }
}

pub(super) fn reply(
    request: &ControlRequest,
    found: ShardResponse,
    io: &Io,
) -> Result<ControlReply, Problem> {
    match (request, found) {
        (ControlRequest::Cluster, ShardResponse::Map(map)) => {
            Ok(ControlReply::Cluster(cluster_status(&map, io)))
        }
        (ControlRequest::Cluster, _) => Ok(own_view(io)),
        (_, ShardResponse::Rejected(problem)) => Err(problem),
        (ControlRequest::DraftOrder(..), ShardResponse::Order(order)) => {
            Ok(ControlReply::OrderGiven(order))
        }
        (ControlRequest::DraftOrder(step, _, age), _) => {
            age.map_or(Ok(()), |age| io.upgrade.refuse_overtaken(age, io.now))?;
            crate::upgrade::order_for(*step, io).map(ControlReply::Order)
        }
        (ControlRequest::GiveOrder(order, _), _) => Ok(ControlReply::Order(*order)),
        (ControlRequest::Component { service, .. }, ShardResponse::Code(facts)) => {
            let map = &io.config.map;
            let replicas = map.replicas(map.shard_of(Hash::of_service(service))).to_vec();
            Ok(ControlReply::Component { size_bytes: facts.size_bytes, replicas })
        }
        (ControlRequest::Service { service }, ShardResponse::Route(route)) => {
            let route = route.ok_or_else(|| state::not_found(service))?;
            match route.life.state {
                State::Deleted => Err(state::not_found(service)),
                State::Filling(_) => Err(Code::ServiceNotFound
                    .because(format_args!("{service} is being restored from a backup"))),
                _ => Ok(ControlReply::Generation(Arc::unwrap_or_clone(route).record.into())),
            }
        }
        (ControlRequest::Life { service }, ShardResponse::Route(route)) => route
            .filter(|it| it.life.exists())
            .map(ControlReply::Route)
            .ok_or_else(|| state::not_found(service)),
        (_, ShardResponse::FormerSecrets(all)) => Ok(ControlReply::FormerSecrets(all)),
        (_, ShardResponse::Recipe(recipe)) => Ok(ControlReply::Recipe(Some(recipe))),
        (ControlRequest::Recipe { .. }, _) => Ok(ControlReply::Recipe(None)),
        (_, ShardResponse::KeyValue(accessed)) => Ok(ControlReply::KeyValue(accessed.reply)),
        (ControlRequest::ReadKeys(_), ShardResponse::Larger { .. }) => {
            Err(Code::ResponseTooLarge.because("these values are too large for one read"))
        }
        (
            ControlRequest::KeyValueQuota { tenant },
            ShardResponse::Tenant { lifecycle, quotas, .. },
        ) => {
            let bytes =
                quotas.get(&Quota::KeyValueBytes).copied().unwrap_or(KEY_VALUE_BYTES_DEFAULT);
            let refusal =
                Standing { state: lifecycle.state(), ..lifecycle.standing }.refusal(tenant);
            refusal.map_or(Ok(ControlReply::KeyValueQuota { bytes }), Err)
        }
        (_, ShardResponse::Map(map)) => Ok(ControlReply::Map(map)),
        (_, ShardResponse::Domains(DomainResponse::Seed(seed))) => Ok(ControlReply::Seed(seed)),
        (_, ShardResponse::Certificates(found)) => Ok(ControlReply::Certificates(found)),
        (_, ShardResponse::Page(page)) => Ok(ControlReply::Page(page)),
        (_, ShardResponse::Token(token)) => {
            Ok(token.scopes.map_or(ControlReply::Authorized, ControlReply::Scopes))
        }
        (ControlRequest::CheckToken { .. }, _) => {
            Err(Code::Unauthorized.because("an unknown token"))
        }
        (_, ShardResponse::Stored { created }) => Ok(ControlReply::Stored { created }),
        (_, ShardResponse::Changed { generation, missing_secrets, .. }) => {
            Ok(ControlReply::Acknowledged(Acknowledgment { generation, missing_secrets }))
        }
        (_, ShardResponse::Call(record) | ShardResponse::CallThatWrote(record, _)) => record
            .into_reply(LedgerStatus::Replayed)
            .map(ControlReply::Outcome)
            .ok_or_else(in_progress),
        (ControlRequest::Outcome { .. }, _) => {
            Err(Code::NotFound.because("no outcome is recorded under this key"))
        }
        (ControlRequest::Schedules { service }, ShardResponse::Schedules(items)) => {
            items.map(ControlReply::Schedules).ok_or_else(|| state::not_found(service))
        }
        (request, ShardResponse::Generations(stored)) => {
            let records = stored.into_iter().map(|stored| Arc::unwrap_or_clone(stored.record));
            generations(request, records.collect())
        }
        (request, found) => unreachable!("{found:?} does not answer {request:?}"),
    }
}

fn generations(
    request: &ControlRequest,
    mut records: Vec<torpor_model::GenerationRecord>,
) -> Result<ControlReply, Problem> {
    match request {
        ControlRequest::Generation { service, generation } => {
            let exact = records.pop().filter(|record| record.generation == *generation);
            exact
                .map(Box::new)
                .map(ControlReply::Generation)
                .ok_or_else(|| state::no_generation(service, *generation))
        }
        ControlRequest::History { service, after: None, .. } if records.is_empty() => {
            Err(state::not_found(service))
        }
        ControlRequest::History { limit, .. } => {
            let fit =
                state::count_within(PAGE_BYTES_MAX, records.iter().map(torpor_state::size_of));
            Ok(ControlReply::History(page(records, fit.min(*limit), |last| {
                last.generation.to_string()
            })))
        }
        _ => unreachable!("{request:?} asks for no generations"),
    }
}

pub(super) fn own_view(io: &Io) -> ControlReply {
    ControlReply::Cluster(cluster_status(&io.config.map, io))
}

/// The members and groups of `map`, as this node sees them.
pub(crate) fn cluster_status(map: &ClusterMap, io: &Io) -> ClusterStatus {
    // A group's log can tell of a new member before the root's word has come.
    let name = |node| map.member(node).map(|member| member.name.clone());
    let mut groups = BTreeMap::<NodeId, u32>::new();
    let replicas = map.all().flat_map(|shard| shard.replicas.iter().copied());
    let learners = map.open_moves().flat_map(|it| map.learners(it.from));
    replicas.chain(learners).for_each(|node| *groups.entry(node).or_default() += 1);
    let planner =
        io.leader(map.root.group).and_then(|(node, _)| io.peers.peer_status(node, io.now));
    let resting = planner.map_or(&[][..], |peer_status| &peer_status.resting);
    let heard = map.root.replicas.iter().filter(|node| io.peers.is_present(**node, io.now));
    let is_cut_off = heard.count() < map.quorum(map.root.group);
    let member = |member: &Member| {
        let Member { id, name, zone, peer } = member.clone();
        let alive = io.peers.is_linked(id, io.now);
        let peer_status = io.peers.peer_status(id, io.now).filter(|_| alive);
        let ready = peer_status.is_some_and(|it| it.ready);
        let (membership, groups) = (map.seats[&id].membership, groups.get(&id).map_or(0, |it| *it));
        let incarnation = io.peers.incarnation(id).map(Incarnation::name);
        // A member that nobody hears is dead, unless it is this node that is cut off.
        let finishing = membership >= Membership::Draining
            && io.peers.is_finishing(id, membership, io.now).unwrap_or(is_cut_off);
        let disk = match (io.disk_hangs(id), io.is_crowded(id) || resting.contains(&id)) {
            (true, _) => Some(DiskTrouble::Hangs),
            (_, is_crowded) => is_crowded.then_some(DiskTrouble::Short),
        };
        MemberStatus {
            name,
            zone,
            peer,
            alive,
            ready,
            membership,
            groups,
            finishing,
            boot: incarnation,
            program: peer_status.map(|it| (*it.program).clone()),
            disk,
            sick: peer_status.and_then(|it| it.sick),
            unreached: io.names(peer_status.iter().flat_map(|it| it.unreached.clone())),
        }
    };
    let group = |group: GroupId| GroupStatus {
        group: group.number(),
        root: group.is_root(),
        leader: io.leader(group).and_then(|(leader, _)| name(leader)),
        replicas: map.replicas(group).iter().copied().filter_map(name).collect(),
        waits_for: io.awaited(&[group]),
        lost_code: io.lost_code(group).cloned(),
    };
    ClusterStatus {
        map_epoch: map.epoch,
        members: map.members.iter().map(member).collect(),
        groups: map.groups().map(group).collect(),
        moves: map.open_moves().count() as u32,
    }
}
