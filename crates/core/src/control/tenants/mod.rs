//! Tasks: control work about tenants, which takes several rounds of RPCs, or asks every shard.

mod admission;
mod gathering;
mod order;
mod refresh;
mod requests;
mod sealing;

use std::time::Duration;

use torpor_model::tenant::Quota;
use torpor_model::{CallKey, Instant, Name, Problem};
use torpor_state::map::Hash;
use torpor_state::planted::Bug;
use torpor_state::{
    ChangeCommand, Command, MissingStandings, Premise, Query, ShardResponse, Survey, TenantAction,
    TenantCommand, TenantQuery, Token,
};

use self::admission::Admission;
pub(super) use self::admission::{Subject, needs_admission};
use self::gathering::Gathering;
use self::order::Order;
use self::refresh::Refresh;
use self::requests::Serving;
pub use self::requests::{TenantReply, TenantRequest};
use self::sealing::Sealing;
use super::{ControlReply, ControlRequest, unanswered};
use crate::config::{CONTROL_TIMEOUT, LEASE, max_elapsed};
use crate::event::RequestId;
use crate::io::Io;
use crate::shard::rpc::RpcCaller;
use crate::tenancy::quota_grant::FRESH_FOR;
use crate::timed::Timed;
use crate::wire::{Guard, Op, RpcId, TelemetryMessage};

/// Marks tasks that no client waits for, apart from the driver's requests.
const OWN_BIT: u64 = 1 << 63;
const COUNT_IS_SLOW_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Tasks {
    open: Timed<RequestId, Task>,
    /// When each count of this node's own is slow, if it is still open then.
    counts: Timed<RequestId, Name>,
}

/// A count needs every shard's leader, and several can run at once. So a node whose count is slow has
/// the replicas of the tenant's shard count too: it may have a broken link.
#[derive(PartialEq)]
pub(crate) enum Counter {
    First,
    Helper,
}

struct Task {
    work: Work,
    expires: Instant,
    /// Empty during a pause.
    rpcs: Vec<RpcId>,
    gathering: Option<Gathering>,
    /// The quotas that it changes.
    quotas: Vec<Quota>,
}

enum Work {
    Serving(Serving),
    Admission(Admission),
    Order(Order),
    Refresh(Refresh),
    Sealing(Sealing),
    /// With the rejection that a client gets afterwards.
    Releasing(Option<Problem>),
    /// Quotas have changed, and nodes may still refuse by the old ones.
    Outlasting {
        created: bool,
    },
}

/// What a task does next.
enum Step {
    Query(Hash, Query),
    Act(Name, TenantAction, Option<CallKey>),
    Survey(Survey),
    /// Beside those that are under way. Each answer is heard by itself.
    Send(Vec<(Hash, Command)>),
    Pause(Duration),
    End(Result<Ending, Problem>),
}

/// What a round of RPCs brought.
#[expect(clippy::large_enum_variant, reason = "it is passed on at once, and never kept")]
enum Heard {
    ShardResponse(ShardResponse),
    Gathered(Gathering),
}

pub(super) enum Ending {
    Reply(Box<ControlReply>),
    /// The tenant's quotas allow this change, or this upload.
    Change(Box<(ControlRequest, ChangeCommand)>, Admitted),
    Upload(Box<ControlRequest>, Admitted),
    /// No client waits for it.
    Own,
}

/// What a request has taken from its tenant's account.
pub(super) struct Admitted {
    tenant: Name,
    /// Names its reservation.
    id: Token,
    has_reserved: bool,
    /// For a deploy.
    pub has_paid: bool,
    premise: Premise,
}

impl Admitted {
    pub fn with_premise(&self, op: Op) -> Op {
        let Op::Command(command, guard) = op else { unreachable!("no query is admitted") };
        Op::Command(command, Guard::Given((self.premise.clone(), guard).into()))
    }
}

/// How a task for a client ended, and until when that client's request may go on.
pub(super) type Ended = (RequestId, Result<Ending, Problem>, Instant);

impl Step {
    fn of_tenant(tenant: &Name, query: TenantQuery) -> Step {
        Step::Query(Hash::of_tenant(tenant), Query::Tenant { tenant: tenant.clone(), query })
    }
}

impl Tasks {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn next_due(&self) -> Instant {
        self.open.next_due().min(self.counts.next_due())
    }

    pub fn has(&self, id: RequestId) -> bool {
        self.open.get(id).is_some()
    }

    pub fn serve(&mut self, id: RequestId, request: TenantRequest, io: &mut Io) {
        let (serving, step) = Serving::begin(request);
        self.begin(id, Work::Serving(serving), step, io);
    }

    pub fn admit(&mut self, id: RequestId, tenant: Name, subject: Subject, io: &mut Io) {
        let (admission, step) = Admission::begin(tenant, Some(subject), io);
        self.begin(id, Work::Admission(admission), step, io);
    }

    pub fn recount(&mut self, tenant: Name, counter: Counter, io: &mut Io) {
        let id = RequestId(OWN_BIT | io.number());
        if counter == Counter::First {
            self.counts.insert(id, io.now + COUNT_IS_SLOW_AFTER, tenant.clone());
        }
        let (admission, step) = Admission::begin(tenant, None, io);
        self.begin(id, Work::Admission(admission), step, io);
    }

    fn seek_helpers(&mut self, io: &mut Io) {
        while let Some((id, tenant)) = self.counts.pop_due(io.now) {
            let (map, node) = (io.config.map.clone(), io.config.node);
            let replicas = map.replicas(map.shard_of(Hash::of_tenant(&tenant)));
            for &helper in replicas.iter().filter(|it| **it != node && self.has(id)) {
                io.send(helper, TelemetryMessage::Recount(tenant.clone()));
            }
        }
    }

    /// The shards that this node leads bound these.
    pub fn carry_out(&mut self, tenant: Name, io: &mut Io) {
        if !self.open.any(|task| matches!(&task.work, Work::Order(it) if it.tenant == tenant)) {
            let (order, step) = Order::begin(tenant);
            self.begin(RequestId(OWN_BIT | io.number()), Work::Order(order), step, io);
        }
    }

    /// The same.
    pub fn refresh_standings(&mut self, shard: Hash, missing: MissingStandings, io: &mut Io) {
        if !self.open.any(|task| matches!(&task.work, Work::Refresh(it) if it.shard() == shard)) {
            let (refresh, step) = Refresh::begin(shard, missing, &io.config.map);
            self.begin(RequestId(OWN_BIT | io.number()), Work::Refresh(refresh), step, io);
        }
    }

    /// The same.
    pub fn seal_deletions(&mut self, shard: Hash, io: &mut Io) {
        if !self.open.any(|task| matches!(&task.work, Work::Sealing(it) if it.shard == shard)) {
            let (sealing, step) = Sealing::begin(shard);
            self.begin(RequestId(OWN_BIT | io.number()), Work::Sealing(sealing), step, io);
        }
    }

    pub fn release(&mut self, admitted: Admitted, was_made: bool, io: &mut Io) {
        let action = match admitted {
            Admitted { has_paid: true, id, .. } if !was_made => TenantAction::Refund(id),
            Admitted { has_reserved: true, id, .. } => TenantAction::Release(id),
            _ => return,
        };
        let step = Step::Act(admitted.tenant, action, None);
        self.begin(RequestId(OWN_BIT | io.number()), Work::Releasing(None), step, io);
    }

    /// The same for a deploy that its shard has rejected. Its client hears of that once it can deploy again.
    pub fn refund(&mut self, id: RequestId, admitted: Admitted, rejection: Problem, io: &mut Io) {
        let step = Step::Act(admitted.tenant, TenantAction::Refund(admitted.id), None);
        self.begin(id, Work::Releasing(Some(rejection)), step, io);
    }

    fn begin(&mut self, id: RequestId, work: Work, step: Step, io: &mut Io) {
        let delays_answer = matches!(work, Work::Releasing(Some(_)));
        let expires = io.now + if delays_answer { LEASE } else { CONTROL_TIMEOUT };
        let task = Task { work, expires, rpcs: Vec::new(), gathering: None, quotas: Vec::new() };
        assert!(self.take(id, task, step, io).is_none(), "an errand begins with an ask");
    }

    fn take(&mut self, id: RequestId, mut task: Task, step: Step, io: &mut Io) -> Option<Ended> {
        if let Work::Order(_) | Work::Refresh(_) | Work::Sealing(_) = task.work {
            task.expires = io.now + CONTROL_TIMEOUT;
        }
        let map = &io.config.map;
        let ops = match step {
            Step::End(ending) => return task.end(id, ending),
            Step::Pause(pause) => {
                self.open.insert(id, task.expires.min(io.now + pause), task);
                return None;
            }
            Step::Query(hash, query) => vec![(map.shard_of(hash), Op::Query(query))],
            Step::Act(tenant, action, key) => {
                if let TenantAction::Put { quotas, .. } = &action {
                    task.quotas = quotas.keys().copied().collect();
                }
                let shard = map.shard_of(Hash::of_tenant(&tenant));
                let token = match key {
                    Some(key) => Token::of_client(&key, &(&tenant, action.as_asked())),
                    None => io.token(),
                };
                let command = Command::Tenant(TenantCommand { tenant, token, action });
                vec![(shard, Op::Command(command, Guard::None))]
            }
            Step::Send(commands) => {
                let op = |(hash, command)| (map.shard_of(hash), Op::Command(command, Guard::None));
                commands.into_iter().map(op).collect()
            }
            Step::Survey(survey) => {
                task.gathering = Some(Gathering::new(survey.limit));
                let op = Op::Query(Query::Survey(survey));
                let mut groups: Vec<_> = map.shards.iter().map(|shard| shard.group).collect();
                if let Work::Refresh(refresh) = &task.work {
                    groups.retain(|group| refresh.asks(*map.range(*group).start()));
                    task.expires = io.now + refresh::SILENT_AFTER;
                }
                groups.into_iter().map(|group| (group, op.clone())).collect()
            }
        };
        let rpc = |(group, op)| io.ask(group, op, RpcCaller::Control(id), task.expires);
        task.rpcs.extend(ops.into_iter().map(rpc));
        self.open.insert(id, task.expires, task);
        None
    }

    pub fn answered(
        &mut self,
        id: RequestId,
        rpc: RpcId,
        found: ShardResponse,
        io: &mut Io,
    ) -> Option<Ended> {
        let task = self.open.get_mut(id).expect("asks are cancelled with their task");
        task.rpcs.retain(|other| *other != rpc);
        let heard = match (found, &mut task.gathering) {
            (ShardResponse::Survey(items), Some(gathering)) => {
                gathering.merge(items);
                Heard::Gathered(task.gathering.take_if(|_| task.rpcs.is_empty())?)
            }
            (found, _) => Heard::ShardResponse(found),
        };
        let mut task = self.open.remove(id).expect("just found");
        let step = match (heard, &mut task.work) {
            (_, Work::Releasing(rejection)) => {
                Step::End(rejection.take().map_or(Ok(Ending::Own), Err))
            }
            (Heard::ShardResponse(ShardResponse::Rejected(problem)), _) => Step::End(Err(problem)),
            (Heard::ShardResponse(ShardResponse::Stored { created }), work)
                if task.quotas.iter().any(|quota| may_be_cached(*quota, created))
                    && !io.planted(Bug::HastyRaise) =>
            {
                *work = Work::Outlasting { created };
                self.open.insert(id, io.now + max_elapsed(FRESH_FOR), task);
                return None;
            }
            (_, Work::Outlasting { .. }) => unreachable!("it has no ask open"),
            (Heard::Gathered(_), Work::Order(_) | Work::Sealing(_)) => {
                unreachable!("it surveys no other shard")
            }
            (Heard::ShardResponse(found), Work::Sealing(sealing)) => sealing.hear(found),
            (Heard::ShardResponse(found), Work::Order(order)) => order.hear(found, io),
            (heard, Work::Refresh(refresh)) => refresh.hear(heard, &io.config.map),
            (heard, Work::Serving(serving)) => serving.hear(heard, io.recovery_epoch),
            (heard, Work::Admission(admission)) => admission.hear(heard, io.recovery_epoch),
        };
        if !matches!(step, Step::Send(_)) {
            super::cancel(&std::mem::take(&mut task.rpcs), io);
        }
        self.take(id, task, step, io)
    }

    pub fn postpone(&mut self, by: Duration) {
        self.open
            .postpone(by, |task| matches!(task.work, Work::Outlasting { .. } | Work::Order(_)));
    }

    /// The next task for a client whose time is up.
    pub fn pop_due(&mut self, io: &mut Io) -> Option<Ended> {
        self.seek_helpers(io);
        loop {
            let (id, mut task) = self.open.pop_due(io.now)?;
            let was_paused = task.rpcs.is_empty() && io.now < task.expires;
            let silent: Vec<_> = task.rpcs.iter().map(|rpc| io.rpcs.group(*rpc)).collect();
            let was_sent = super::cancel(&std::mem::take(&mut task.rpcs), io);
            let step = match &mut task.work {
                &mut Work::Outlasting { created } => {
                    Step::End(Ok(Ending::Reply(ControlReply::Stored { created }.into())))
                }
                Work::Admission(admission) if was_paused => admission.start(),
                Work::Serving(serving) if was_paused => serving.look_at_order(),
                Work::Order(order) if was_paused => order.erase(io),
                Work::Admission(it) => Step::End(Err(it.delay().unwrap_or(unanswered(false)))),
                Work::Serving(it) => Step::End(Err(unanswered(it.may_change(was_sent)))),
                Work::Refresh(refresh) => {
                    refresh.go_on_without(&silent, task.gathering.take(), &io.config.map)
                }
                Work::Releasing(rejection) => {
                    Step::End(rejection.take().map_or(Ok(Ending::Own), Err))
                }
                Work::Order(_) | Work::Sealing(_) => Step::End(Ok(Ending::Own)),
            };
            if let Some(ended) = self.take(id, task, step, io) {
                return Some(ended);
            }
        }
    }
}

/// Whether a node may hold an earlier limit for `quota`. A tenant that is `created` had only defaults.
fn may_be_cached(quota: Quota, created: bool) -> bool {
    match quota {
        Quota::KeyValueBytes => true,
        Quota::ConcurrentCalls
        | Quota::CallsPerSecond
        | Quota::CpuMsPerSecond
        | Quota::Connections
        | Quota::DeliveriesPerSecond
        | Quota::StorageBytes => !created,
        Quota::Services | Quota::DeploysPerMinute => false,
        Quota::MaxMemoryBytes | Quota::MaxTimeoutMs => false,
        Quota::MaxCpuMs | Quota::MaxKeyRetentionMs => false,
    }
}

impl Task {
    fn end(self, id: RequestId, ending: Result<Ending, Problem>) -> Option<Ended> {
        (id.0 & OWN_BIT == 0).then_some((id, ending, self.expires))
    }
}
