//! The control requests that a node takes, once its driver has parsed and authorised them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use torpor_model::activation::ComponentFacts;
use torpor_model::api::{
    Acknowledgment, Change, ClusterStatus, MemberChange, NodeStatus, Page, ServiceSummary,
    TrustDisksBody,
};
use torpor_model::call::Reply;
use torpor_model::domain::{DomainSummary, Host};
use torpor_model::files::{Role, UploadKind};
use torpor_model::key_value::KeyValueReply;
use torpor_model::logs::{Cursor, LogPage};
use torpor_model::preparation::Recipe;
use torpor_model::recovery::{RecoverBody, RecoveryPlan};
use torpor_model::schedule::ScheduleStatus;
use torpor_model::tenant::{Scope, TokenId};
use torpor_model::upgrade;
use torpor_model::{CallKey, Digest, Generation, GenerationRecord, MachineTime, Name, ServiceId};
use torpor_state::certificates::CertificateReply;
use torpor_state::map::{ClusterMap, Hash};
use torpor_state::{Access, Point, Route, SavedOutcome, StepKey, TenantAction, backup};

use super::{CertificateRequest, DomainRequest, TenantReply, TenantRequest};
use crate::config::LEASE;
use crate::names::{NAME_LEASE, NameLease};
use crate::telemetry::calls::{Answer, Question};

/// Whose token a request came with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Bearer {
    /// `serial` rises with each rotation.
    Operator {
        serial: u64,
    },
    Tenant {
        tenant: Name,
        token: Digest,
    },
}

/// Each variant names the [`ControlReply`] that it gets when it succeeds.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a request moves only once, into the core")]
pub enum ControlRequest {
    /// `Stored`, if the tenant's quota and the disks have room for this upload. It comes before the compile.
    Room {
        service: ServiceId,
        component: Digest,
        size_bytes: u64,
    },
    /// `Stored`. Drops all but the newest `keep` generations, and the code that those do not name.
    Prune {
        service: ServiceId,
        keep: u32,
        key: Option<CallKey>,
        /// As for a change.
        author: Option<TokenId>,
        unix_ms: u64,
    },
    /// `Stored`. The driver has checked the digest and compiled the component, and holds its code
    /// for `Effect::PushCode` until the reply.
    Upload {
        service: ServiceId,
        component: Digest,
        facts: ComponentFacts,
        role: Role,
    },
    /// `Component`, if it was uploaded to the service, and as that kind.
    Component {
        service: ServiceId,
        component: (Digest, UploadKind),
    },
    /// `Acknowledged`. An `if_generation` of zero asks that the service does not exist.
    Change {
        service: ServiceId,
        change: Change,
        key: Option<CallKey>,
        if_generation: Option<Generation>,
        unix_ms: u64,
        /// None for the operator.
        author: Option<TokenId>,
        /// How long ago its client sent it, if that says so.
        age: Option<Duration>,
    },
    /// `Recipe`, for a change that was rejected as [unprepared](torpor_state::images::unprepared). The driver makes that
    /// image, uploads it with [`Role::Image`], and sends the change again.
    Recipe {
        service: ServiceId,
        change: Box<Change>,
    },
    /// `Generation`: the current one.
    Service {
        service: ServiceId,
    },
    /// `Route`, unless the service is deleted.
    Life {
        service: ServiceId,
    },
    /// `Stored`, once every shard knows which writes a restore has taken back.
    UndoWrites {
        service: ServiceId,
        kept: Option<Point>,
        begun: Point,
    },
    /// `Stored`. The restore that brings it began with that generation and entry.
    RestoreOutcome {
        service: ServiceId,
        saved: Box<SavedOutcome>,
        generation: Generation,
        begun: Point,
    },
    /// `Generation`.
    Generation {
        service: ServiceId,
        generation: Generation,
    },
    /// `History`: newest first, from the one before `after`. `limit` is at least 1.
    History {
        service: ServiceId,
        after: Option<Generation>,
        limit: usize,
    },
    /// `FormerSecrets`: those that have left its history.
    FormerSecrets {
        service: ServiceId,
    },
    /// `Services`. `limit` is at least 1.
    List {
        tenant: Name,
        after: Option<Name>,
        limit: usize,
    },
    /// `Outcome`.
    Outcome {
        service: ServiceId,
        key: CallKey,
    },
    /// `Schedules`.
    Schedules {
        service: ServiceId,
    },
    /// `KeyValue`. The operation is valid, and only reads.
    ReadKeys(Access),
    /// `KeyValueQuota`: that of each of its services, unless it is suspended.
    KeyValueQuota {
        tenant: Name,
    },
    /// `KeyValue`. The operation is valid, and writes.
    WriteKeys {
        access: Access,
        quota_bytes: u64,
        key: Option<CallKey>,
    },
    Tenant(TenantRequest),
    Domain(DomainRequest),
    /// `Certificates`.
    Certificates(CertificateRequest),
    /// `Name`, with a lease on the machine's clock. It needs no token.
    LookUp(Host),
    /// `Published`. The items are valid, and are not sent after `expires`.
    Publish {
        service: ServiceId,
        items: Vec<torpor_model::channel::Item>,
        expires: MachineTime,
    },
    /// `Authorized`, or `Scopes` if it has only those.
    CheckToken {
        tenant: Name,
        token: Digest,
    },
    /// `Logs`: the lines after a cursor, or from the start of `times`, or else the latest. `limit` is at least 1.
    Logs {
        service: ServiceId,
        after: Option<Cursor>,
        /// In microseconds since the Unix epoch.
        times: torpor_logs::Span,
        limit: usize,
        /// As for `Calls`.
        for_operator: bool,
    },
    /// `Calls`.
    Calls {
        question: Question,
        /// Only the operator gets an answer while nobody can say which generations were an earlier owner's.
        for_operator: bool,
    },
    /// `Node`.
    Node,
    /// `Cluster`.
    Cluster,
    /// `Map`, as the root has it after the change.
    Member(MemberChange),
    /// `Order`: the one that would take this step, if all members are fit for it. `OrderGiven` if one has taken it with this key.
    /// Its client may have said how long ago it sent it.
    DraftOrder(upgrade::Step, Option<StepKey>, Option<Duration>),
    /// `Order`, once the root has it.
    GiveOrder(upgrade::Order, Option<StepKey>),
    /// `Recovery`.
    Recover {
        body: RecoverBody,
        unix_ms: u64,
    },
    /// `DisksTrusted`.
    TrustDisks(TrustDisksBody),
    /// `Page`.
    Backup(backup::Cursor),
    /// `Replicas`: of the shard with this hash, as far as this node knows.
    Replicas(Hash),
    /// `Authorized`. From then on, no change is sent for an operator's token before this one.
    OperatorToken {
        serial: u64,
    },
    /// A request that [changes](ControlRequest::changes) something, for as long as its token is good.
    UnderTokenLease {
        bearer: Bearer,
        /// A pause of the machine after this counts toward its expiry.
        arrived: MachineTime,
        /// All steps of one client's request have the same.
        expires: MachineTime,
        request: Box<ControlRequest>,
    },
}

impl ControlRequest {
    /// Whether it sends a command to some group.
    pub fn changes(&self) -> bool {
        matches!(
            self,
            ControlRequest::Upload { .. }
                | ControlRequest::Change { .. }
                | ControlRequest::Prune { .. }
                | ControlRequest::WriteKeys { .. }
                | ControlRequest::UndoWrites { .. }
                | ControlRequest::RestoreOutcome { .. }
                | ControlRequest::Member(_)
                | ControlRequest::Certificates(CertificateRequest::Change(..))
                | ControlRequest::GiveOrder(..)
                | ControlRequest::Tenant(TenantRequest::Act { .. } | TenantRequest::Order { .. })
                | ControlRequest::Domain(
                    DomainRequest::Seed { .. }
                        | DomainRequest::Bind { .. }
                        | DomainRequest::Unbind { .. }
                )
        )
    }

    /// The length of the leases under which nodes may still rely on what it changes. Its reply waits them out.
    pub(super) fn outwaits(&self) -> Option<Duration> {
        match self {
            ControlRequest::Tenant(TenantRequest::Act {
                action: TenantAction::RevokeToken { .. },
                ..
            }) => Some(LEASE),
            ControlRequest::Domain(DomainRequest::Bind { .. } | DomainRequest::Unbind { .. }) => {
                Some(NAME_LEASE)
            }
            ControlRequest::Certificates(request) => request.outwaits_names().then_some(NAME_LEASE),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControlReply {
    Stored {
        created: bool,
    },
    Acknowledged(Acknowledgment),
    Generation(Box<GenerationRecord>),
    Route(Arc<Route>),
    History(Page<GenerationRecord>),
    FormerSecrets(torpor_model::secret::Fingerprints),
    Services(Page<ServiceSummary>),
    Domains(Page<DomainSummary>),
    Seed(Digest),
    Name(NameLease),
    Published(u64),
    Certificates(Box<CertificateReply>),
    Outcome(Reply),
    Schedules(Vec<ScheduleStatus>),
    KeyValue(KeyValueReply),
    KeyValueQuota {
        bytes: u64,
    },
    Authorized,
    Scopes(BTreeSet<Scope>),
    Component {
        size_bytes: u64,
        replicas: Vec<torpor_state::map::NodeId>,
    },
    /// None if the change lacks no image any more.
    Recipe(Option<Box<Recipe>>),
    Logs(LogPage),
    Calls(Box<Answer>),
    Node(NodeStatus),
    Cluster(ClusterStatus),
    Map(Arc<ClusterMap>),
    Order(upgrade::Order),
    OrderGiven(upgrade::Order),
    Tenant(TenantReply),
    Page(backup::Page),
    Recovery(RecoveryPlan),
    DisksTrusted(torpor_model::api::DisksTrusted),
    Replicas(Vec<torpor_state::map::NodeId>),
}
