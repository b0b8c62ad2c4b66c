//! Control requests at the node that took them: each becomes RPCs to the leaders concerned.

mod api;
mod certificates;
mod domains;
mod greeting;
mod listing;
mod outwaiting;
mod tenants;
#[cfg(test)]
mod tests;
mod token_leases;
mod translate;
mod upload;

use std::collections::BTreeMap;
use std::time::Duration;

use torpor_model::api::ServiceSummary;
use torpor_model::domain::DomainSummary;
use torpor_model::files::Role;
use torpor_model::{Code, Executed, Generation, Instant, Name, Problem};
use torpor_state::map::{GroupId, Hash, NodeId, RecoveryEpoch};
use torpor_state::{
    Command, DomainResponse, Premise, Query, ShardResponse, TenantQuery, UploadQuery,
};

pub use self::api::{Bearer, ControlReply, ControlRequest};
pub(crate) use self::certificates::CertificateOutlooks;
pub use self::certificates::CertificateRequest;
pub(crate) use self::domains::BIND_WITHIN;
pub use self::domains::DomainRequest;
pub use self::greeting::GREETING_WAIT;
use self::greeting::Greeting;
use self::listing::Listing;
use self::outwaiting::Outwaiting;
pub(crate) use self::tenants::Counter;
use self::tenants::{Admitted, Ended, Ending, Subject, Tasks, needs_admission};
pub use self::tenants::{TenantReply, TenantRequest};
pub(crate) use self::token_leases::TokenLeases;
pub use self::token_leases::{token_leases_end_after, too_late};
pub(crate) use self::translate::cluster_status;
use self::translate::{KEYS_ANSWER_BYTES_MAX, own_view};
use self::upload::{Push, Upload};
use crate::config::{CONTROL_TIMEOUT, UPLOAD_TIMEOUT};
use crate::event::{Effect, RequestId};
use crate::io::{Io, Signal};
use crate::names::NameLease;
use crate::shard::rpc::{RpcCaller, SMALL_BYTES_MAX};
use crate::tenancy::meter;
use crate::timed::Timed;
use crate::wire::{Guard, Op, RpcId};

#[derive(Default)]
pub(crate) struct Control {
    /// Uploads whose code is on its way to the replicas.
    uploads: Timed<RequestId, Upload>,
    asking: Timed<RequestId, Asking>,
    tasks: Tasks,
    /// Those of `uploads`, `asking` and `greeting` that their tenants' quotas have admitted. Each
    /// comes with the last moment at which it may be proposed.
    admitted: BTreeMap<RequestId, (Admitted, Instant)>,
    /// Requests that wait to hear from peers with which this node was not in touch.
    greeting: Timed<RequestId, Greeting>,
    outwaiting: Outwaiting,
}

struct Asking {
    request: ControlRequest,
    began: Instant,
    rpcs: Vec<RpcId>,
    /// The groups for which the RPCs were made.
    groups: Vec<GroupId>,
    /// Whether an RPC that was sent may change something.
    changes: bool,
    /// Whether it goes on with a prune that an earlier entry has begun.
    is_resumed: bool,
    services: Listing<ServiceSummary>,
    domains: Listing<DomainSummary>,
    /// A token that is good, unless a recovery has brought back its name's last owner.
    token: Option<Box<ShardResponse>>,
}

impl Asking {
    fn ask_further(&mut self, id: RequestId, groups: Vec<GroupId>, query: Query, io: &mut Io) {
        let expires = self.began + translate::timeout(&self.request);
        let rpc =
            |group: &_| io.ask(*group, Op::Query(query.clone()), RpcCaller::Control(id), expires);
        self.rpcs = groups.iter().map(rpc).collect();
        self.groups = groups;
    }
}

fn reply(id: RequestId, reply: Result<ControlReply, Problem>, io: &mut Io) {
    token_leases::close(id, io);
    io.effects.push(Effect::ControlReply { id, reply });
}

impl Control {
    pub fn len(&self) -> usize {
        self.uploads.len()
            + self.asking.len()
            + self.tasks.len()
            + self.greeting.len()
            + self.outwaiting.len()
    }

    pub fn next_due(&self) -> Instant {
        let waits = [self.uploads.next_due(), self.asking.next_due(), self.tasks.next_due()];
        waits
            .into_iter()
            .fold(self.greeting.next_due().min(self.outwaiting.next_due()), Instant::min)
    }

    /// Puts off the answers that wait for leases and quota grants to end.
    pub fn postpone(&mut self, by: Duration) {
        self.outwaiting.postpone(by);
        self.tasks.postpone(by);
    }

    pub fn request(&mut self, id: RequestId, request: ControlRequest, io: &mut Io) {
        if self.len() >= io.config.bounds.control_requests {
            let problem = Code::Overloaded.because("this node has too many control requests");
            return reply(id, Err(problem), io);
        }
        // Anybody can invent tokens, and each check that waits for a shard's leader keeps its room.
        if let ControlRequest::CheckToken { tenant, .. } = &request
            && self.len() >= io.config.bounds.control_requests.div_ceil(2)
            && let shard = io.config.map.shard_at(Hash::of_tenant(tenant))
            && io.leader(shard.group).is_none()
        {
            // Its replicas may only be quiet, and then the next attempt finds a leader.
            shard.replicas.iter().for_each(|node| _ = io.peers.greet(*node, io.now));
            return reply(id, Err(unanswered(false)), io);
        }
        self.greet(id, request, io);
    }

    fn start(&mut self, id: RequestId, request: ControlRequest, io: &mut Io) {
        self.outwaiting.open(id, &request, io.config.planted);
        match request {
            ControlRequest::Upload { service, component, facts, role }
                if self.admitted.contains_key(&id) || matches!(role, Role::Image(_)) =>
            {
                let upload = Upload::start(id, service, component, (facts, role), io);
                self.uploads.insert(id, io.now + UPLOAD_TIMEOUT, upload);
                self.advance_upload(id, io);
            }
            ControlRequest::Upload { ref service, component, facts, .. } => {
                let (service, size_bytes) = (service.clone(), facts.size_bytes);
                let tenant = service.tenant.clone();
                let upload = UploadQuery { service, component, size_bytes, limit: None };
                self.tasks.admit(id, tenant, Subject::Upload(request.into(), upload), io);
            }
            ControlRequest::Room { service, component, size_bytes } => {
                let tenant = service.tenant.clone();
                let upload = UploadQuery { service, component, size_bytes, limit: None };
                self.tasks.admit(id, tenant, Subject::Room(upload), io);
            }
            // Those who run a cluster need its status most when the root is down.
            ControlRequest::Cluster if io.leader(io.config.map.root.group).is_none() => {
                reply(id, Ok(own_view(io)), io);
            }
            ControlRequest::Replicas(hash) => {
                let replicas = io.config.map.shard_at(hash).replicas.clone();
                reply(id, Ok(ControlReply::Replicas(replicas)), io);
            }
            ControlRequest::Certificates(CertificateRequest::Outlook) => {
                reply(id, Ok(certificates::outlook(io)), io);
            }
            ControlRequest::Certificates(CertificateRequest::Claim) => self.claim_order(id, io),
            ControlRequest::OperatorToken { serial } => {
                io.rpcs.token_leases.void_operators_before(serial);
                reply(id, Ok(ControlReply::Authorized), io);
            }
            ControlRequest::UnderTokenLease { bearer, arrived, expires, request } => {
                let expires =
                    io.peers.clock.reading_at(expires) - io.peers.clock.leapt_since(arrived);
                assert!(request.changes(), "other requests do not end with `reply`");
                match token_leases::open(id, bearer, expires, io) {
                    Ok(()) => self.greet(id, *request, io),
                    Err(problem) => reply(id, Err(problem), io),
                }
            }
            ControlRequest::Tenant(request) => self.tasks.serve(id, request, io),
            ControlRequest::Calls { ref question, .. } if question.tenant().is_none() => {
                io.signal(Signal::Gather(id, request.into(), Generation(0)));
            }
            request => match translate::ops(&request, io).as_slice() {
                [(_, Op::Command(Command::Change(command), _))] if needs_admission(command) => {
                    let change = Subject::Change((request, command.clone()).into());
                    self.tasks.admit(id, command.service.tenant.clone(), change, io);
                }
                ops => self.ask(id, request, ops.to_vec(), Instant::NEVER, io),
            },
        }
    }

    /// Ends a request that may have a reservation. That stays if the request may still take effect.
    fn finish(&mut self, id: RequestId, result: Result<ControlReply, Problem>, io: &mut Io) {
        match (self.admitted.remove(&id).map(|(it, _)| it), &result) {
            (None, _) => {}
            (_, Err(problem)) if problem.executed != Executed::No => {}
            (Some(admitted), Err(problem)) if admitted.has_paid && !problem.code.is_transient() => {
                return self.tasks.refund(id, admitted, problem.clone(), io);
            }
            (Some(admitted), result) => self.tasks.release(admitted, result.is_ok(), io),
        }
        self.outwaiting.reply(id, result, io);
    }

    /// The tenant's leader asks again later if this node has no room.
    pub fn recount(&mut self, tenant: Name, counter: Counter, io: &mut Io) {
        if self.len() < io.config.bounds.control_requests.div_ceil(2) {
            self.tasks.recount(tenant, counter, io);
        }
    }

    pub fn carry_out(&mut self, tenant: Name, io: &mut Io) {
        self.tasks.carry_out(tenant, io);
    }

    pub fn refresh_standings(
        &mut self,
        shard: Hash,
        missing: torpor_state::MissingStandings,
        io: &mut Io,
    ) {
        self.tasks.refresh_standings(shard, missing, io);
    }

    pub fn seal_deletions(&mut self, shard: Hash, io: &mut Io) {
        self.tasks.seal_deletions(shard, io);
    }

    fn task_ended(&mut self, (id, ending, expires): Ended, io: &mut Io) {
        match ending {
            Ok(Ending::Upload(request, admitted)) => {
                self.admitted.insert(id, (admitted, expires + UPLOAD_TIMEOUT));
                self.greet(id, *request, io);
            }
            Ok(Ending::Change(change, admitted)) => {
                let (request, command) = *change;
                let shard = io.config.map.shard_of(Hash::of_service(&command.service));
                let op = admitted.with_premise(Op::Command(Command::Change(command), Guard::None));
                self.admitted.insert(id, (admitted, expires));
                self.ask(id, request, vec![(shard, op)], expires, io);
            }
            Ok(Ending::Reply(answer)) => self.outwaiting.reply(id, Ok(*answer), io),
            Ok(Ending::Own) => unreachable!("no client asks for that"),
            Err(problem) => self.outwaiting.reply(id, Err(problem), io),
        }
    }

    fn ask(
        &mut self,
        id: RequestId,
        request: ControlRequest,
        ops: Vec<(GroupId, Op)>,
        latest: Instant,
        io: &mut Io,
    ) {
        let expires = latest.min(io.now + translate::timeout(&request));
        assert!(expires <= io.now + CONTROL_TIMEOUT, "leaders remember rejections no longer");
        let changes = ops.iter().any(|(_, op)| matches!(op, Op::Command(..)));
        let groups = ops.iter().map(|(group, _)| *group).collect();
        let rpc = |(group, op)| {
            io.ask(group, translate::with_age(op, &request), RpcCaller::Control(id), expires)
        };
        let rpcs = ops.into_iter().map(rpc).collect();
        self.asking.insert(
            id,
            expires,
            Asking {
                request,
                began: io.now,
                rpcs,
                groups,
                changes,
                is_resumed: false,
                services: Listing::by(|it| it.name.as_str()),
                domains: Listing::by(|it| it.host.as_str()),
                token: None,
            },
        );
    }

    pub fn pushed(&mut self, id: RequestId, to: NodeId, synced: bool, io: &mut Io) {
        if let Some(upload) = self.uploads.get_mut(id) {
            upload.pushed(to, synced);
            self.advance_upload(id, io);
        }
    }

    fn advance_upload(&mut self, id: RequestId, io: &mut Io) {
        let push = self.uploads.get_mut(id).expect("it is under way").advance(io);
        if push == Push::Waiting {
            return;
        }
        let upload = self.uploads.remove(id).expect("it is under way");
        self.end_upload(id, upload, push == Push::Durable, io);
    }

    fn end_upload(&mut self, id: RequestId, upload: Upload, durable: bool, io: &mut Io) {
        if durable {
            let (request, (group, op)) = upload.record(io.now);
            let (op, latest) = match self.admitted.get(&id) {
                Some((admitted, latest)) => (admitted.with_premise(op), *latest),
                None => (op, Instant::NEVER),
            };
            return self.ask(id, request, vec![(group, op)], latest, io);
        }
        self.finish(id, Err(upload.failure(io)), io);
    }

    pub fn answered(&mut self, id: RequestId, rpc: RpcId, found: ShardResponse, io: &mut Io) {
        if token_leases::take_check(id, rpc, &found, io) {
            return;
        }
        if self.tasks.has(id) {
            let ended = self.tasks.answered(id, rpc, found, io);
            return ended.into_iter().for_each(|ended| self.task_ended(ended, io));
        }
        let asking = self.asking.get_mut(id).expect("asks are cancelled with their request");
        asking.rpcs.retain(|other| *other != rpc);
        if let (ControlRequest::WriteKeys { access, .. }, ShardResponse::KeyValue(done)) =
            (&asking.request, &found)
        {
            meter::record_growth(&access.service.tenant, done.grown_bytes, asking.began, io);
        }
        let result = match (&asking.request, found) {
            (ControlRequest::CheckToken { tenant, .. }, token @ ShardResponse::Token(_))
                if io.recovery_epoch != RecoveryEpoch::default() =>
            {
                let shard = io.config.map.shard_of(Hash::of_tenant(tenant));
                let query = Query::Tenant { tenant: tenant.clone(), query: TenantQuery::Lifecycle };
                asking.token = Some(token.into());
                return asking.ask_further(id, vec![shard], query, io);
            }
            (request, ShardResponse::Lifecycle(it)) if asking.token.is_some() => {
                let token = asking.token.take().expect("just seen");
                it.check_erased(io.recovery_epoch)
                    .and_then(|()| translate::reply(request, *token, io))
            }
            (
                ControlRequest::Logs { .. } | ControlRequest::Calls { .. },
                ShardResponse::Lifecycle(lifecycle),
            ) => {
                let request = self.asking.remove(id).expect("just found").request;
                return io.signal(Signal::Gather(id, request.into(), lifecycle.standing.floor));
            }
            // Only now does it take a turn in the window, and only for about its size.
            (ControlRequest::ReadKeys(access), ShardResponse::Larger { bytes })
                if bytes <= KEYS_ANSWER_BYTES_MAX =>
            {
                let shard = io.config.map.shard_of(access.hash());
                let query = access.clone().asking(bytes + SMALL_BYTES_MAX);
                return asking.ask_further(id, vec![shard], query, io);
            }
            (ControlRequest::List { limit, .. }, ShardResponse::Services(services)) => {
                let page = asking.services.merge(services, *limit, asking.rpcs.is_empty());
                let Some(page) = page else { return };
                Ok(ControlReply::Services(page))
            }
            (
                ControlRequest::Domain(DomainRequest::List { limit, .. }),
                ShardResponse::Domains(DomainResponse::Listed(domains)),
            ) => {
                let page = asking.domains.merge(domains, *limit, asking.rpcs.is_empty());
                let Some(page) = page else { return };
                Ok(ControlReply::Domains(page))
            }
            (
                ControlRequest::Domain(DomainRequest::Bind { service, .. }),
                ShardResponse::Lifecycle(it),
            ) => match it.check_erased(io.recovery_epoch) {
                Ok(()) => {
                    let ops = domains::open(service.clone(), io);
                    let request = self.asking.remove(id).expect("just found").request;
                    return self.ask(id, request, ops, Instant::NEVER, io);
                }
                Err(problem) => Err(problem),
            },
            (
                ControlRequest::Domain(bind),
                ShardResponse::Domains(
                    last @ (DomainResponse::Opened(_) | DomainResponse::Bindable(_)),
                ),
            ) => {
                let ops = bind.clone().bind(last, io);
                let Asking { request, began, .. } = self.asking.remove(id).expect("just found");
                self.ask(id, request, ops, began + BIND_WITHIN, io);
                self.asking.get_mut(id).expect("just asked").began = began;
                return;
            }
            (ControlRequest::Domain(_), ShardResponse::Name(row)) => {
                Ok(ControlReply::Name(NameLease { row, until: io.on_machine(io.now) }))
            }
            (ControlRequest::Prune { .. }, ShardResponse::Collected { next: Some(row), .. }) => {
                return self.resume_prune(id, row, io);
            }
            (_, ShardResponse::Rejected(problem)) if problem == Premise::outdated() => {
                let (admitted, _) = self.admitted.remove(&id).expect("it had a premise");
                self.tasks.release(admitted, false, io);
                let request = self.asking.remove(id).expect("just found").request;
                return self.greet(id, request, io);
            }
            (ControlRequest::UndoWrites { .. }, ShardResponse::Stored { .. })
                if !asking.rpcs.is_empty() =>
            {
                return;
            }
            // Each can be repeated, and was made for shards that are gone.
            (
                ControlRequest::List { .. }
                | ControlRequest::UndoWrites { .. }
                | ControlRequest::Upload { .. }
                | ControlRequest::Domain(DomainRequest::List { .. }),
                ShardResponse::Rejected(_),
            ) if asking.groups.iter().any(|group| io.config.map.group(*group).is_none()) => {
                let Asking { request, rpcs, .. } = self.asking.remove(id).expect("just found");
                cancel(&rpcs, io);
                return self.greet(id, request, io);
            }
            (request, found) => translate::reply(request, found, io),
        };
        cancel(&self.asking.remove(id).expect("just found").rpcs, io);
        self.finish(id, result, io);
    }

    fn resume_prune(&mut self, id: RequestId, row: bytes::Bytes, io: &mut Io) {
        let Asking { request, began, .. } = self.asking.remove(id).expect("it was answered");
        let mut ops = translate::ops(&request, io);
        if let [(_, Op::Command(_, guard))] = &mut ops[..] {
            *guard = Guard::Given((Premise::PrunedTo(row), Guard::None).into());
        }
        self.ask(id, request, ops, began + CONTROL_TIMEOUT, io);
        let asking = self.asking.get_mut(id).expect("just asked");
        (asking.began, asking.is_resumed) = (began, true);
    }

    pub fn tick(&mut self, io: &mut Io) {
        io.tick_exports();
        self.tick_token_leases(io);
        for id in self.uploads.keys_where(|_, _| true) {
            self.advance_upload(id, io);
        }
    }

    pub fn poll(&mut self, io: &mut Io) {
        self.end_greetings(io);
        self.outwaiting.poll(io);
        while let Some((id, upload)) = self.uploads.pop_due(io.now) {
            let durable = upload.has_quorum(io);
            self.end_upload(id, upload, durable, io);
        }
        while let Some(ended) = self.tasks.pop_due(io) {
            self.task_ended(ended, io);
        }
        while let Some((id, asking)) = self.asking.pop_due(io.now) {
            let awaits_turn = asking.rpcs.iter().any(|rpc| io.rpcs.awaits_turn(*rpc));
            let result = match (cancel(&asking.rpcs, io) && asking.changes, asking.request) {
                (_, ControlRequest::Cluster) => Ok(own_view(io)),
                (
                    _,
                    request @ (ControlRequest::Logs { for_operator: true, .. }
                    | ControlRequest::Calls { for_operator: true, .. }),
                ) => {
                    io.signal(Signal::Gather(id, request.into(), Generation(0)));
                    continue;
                }
                _ if asking.is_resumed => Err(Code::OutcomeUnavailable
                    .because("the prune has not come to its end; send it again to go on")),
                (false, _) if awaits_turn => Err(Code::Overloaded
                    .because("too many large requests are on their way to the shard")),
                (may_change, _) => Err(io.name_awaited(unanswered(may_change), &asking.groups)),
            };
            self.finish(id, result, io);
        }
    }
}

/// Returns whether any of the RPCs was sent.
fn cancel(rpcs: &[RpcId], io: &mut Io) -> bool {
    rpcs.iter().fold(false, |sent, rpc| io.rpcs.cancel(*rpc) | sent)
}

fn unanswered(may_change: bool) -> Problem {
    match may_change {
        true => Code::OutcomeUnavailable
            .because("the shard did not answer in time; the change may still take effect"),
        false => Code::ShardUnavailable
            .because("a shard has no leader that answers; most of its replicas must be up"),
    }
}
