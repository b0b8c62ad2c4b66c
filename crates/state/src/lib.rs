//! All that a node stores: a group's replicated state, as pure functions over its rows, the cluster's
//! [`map`], and what a node asks of its [`disk`].
//!
//! Every replica applies the same entries to the same rows and gets the same result. So a command
//! carries everything that it depends on, bounds and the time included. Commands and rows are
//! stored by position: add variants at the end, and migrate for any other change.

mod audit;
pub mod backup;
mod catalog;
pub mod certificates;
mod change;
mod channel_epoch;
mod code;
pub mod commands;
mod data_account;
pub mod disk;
mod domains;
mod entry;
mod expiry;
mod files;
mod former_callers;
mod home;
pub mod images;
pub mod jobs;
mod key_value;
mod ledger;
mod legacy;
mod life;
mod limit;
pub mod map;
mod once;
pub mod placement;
pub mod planted;
mod prune;
mod recovery;
mod restored_keys;
mod rollback;
pub mod room;
mod rows;
pub mod schedules;
mod secrets;
mod segments;
mod spaces;
mod storage;
mod survey;
mod tenants;
#[cfg(test)]
mod tests;
pub mod timing;
mod unsettled;
mod work;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::activation::ComponentFacts;
use torpor_model::api::ServiceSummary;
use torpor_model::domain::Host;
use torpor_model::files::UploadKind;
use torpor_model::preparation::Recipe;
use torpor_model::schedule::ScheduleStatus;
use torpor_model::secret::Fingerprints;
use torpor_model::tenant::{Holdings, Quotas, ServiceUsage, TokenSummary, Usage};
use torpor_model::upgrade::Order;
use torpor_model::{CallKey, Code, Digest, Generation, Name, Problem, ServiceId};

pub use self::catalog::count_within;
pub use self::catalog::{Route, StoredGeneration};
use self::certificates::{
    CertificateChange, CertificateOutlook, CertificateQuery, CertificateReply,
};
pub use self::change::{ChangeCommand, Receipt};
pub use self::code::{CodeCommand, Retention};
pub use self::domains::retirement::Retirement;
pub use self::domains::{BindQuery, Binding, DomainCommand, DomainResponse, NameRow};
pub use self::entry::{Premise, Terms, encode, encode_with};
pub use self::expiry::{GroupClock, GroupTime};
use self::former_callers::FormerCallers;
pub use self::home::{inherit_change, inherit_row};
pub use self::key_value::{Access, Accessed, KeyValueCommand, Present};
pub use self::ledger::RETENTION_EXTRA;
pub use self::ledger::{Begin, CallRecord, Finish, Recorded, Token, not_erased_yet};
use self::legacy::Rules;
pub use self::legacy::{
    AnonymousChange, AnonymousPrune, MigrationCommand, MigrationStage, UnsealedDeletion,
};
pub use self::life::{Filling, Life, State};
use self::limit::Held;
pub use self::limit::{Limit, UploadQuery};
pub use self::placement::StepKey;
use self::placement::{Learned, PlacementCommand};
pub use self::prune::PruneCommand;
pub use self::recovery::{RecoveryCommand, restore_row};
pub use self::restored_keys::{RestoreOutcome, SavedOutcome, Undone};
pub use self::rows::{DiskError, Row, Rows, RowsMut, code_named_by, encode_onto};
use self::rows::{Key, Space};
use self::schedules::{Due, Outlook, Place, ScheduleCommand};
use self::segments::LogSegments;
pub use self::segments::Point;
use self::storage::{Charged, Steps};
pub use self::survey::{Item, Items, Survey, Topic};
use self::tenants::roster;
pub use self::tenants::{
    Census, CensusBasis, Charge, Demand, Erasure, Growth, LISTED_ACCOUNTS_MAX, LastingDeletion,
    Lifecycle, MissingStandings, NewStanding, PendingOrder, Progress, QuotaAccount, QuotaGrant,
    Reservation, Share, Stage, Standing, TenantAction, TenantCommand, TenantQuery, TokenTerms,
};
pub use self::unsettled::Unsettled;
pub use self::unsettled::without_outcome;
use self::work::Measured;
pub use self::writes::{WriteClaim, Writes, Written, Wrote};
use crate::backup::{Cursor, Page};
use crate::disk::LogEntry;
use crate::map::{ClusterMap, FoundingMap};
use crate::map::{Hash, RecoveryEpoch};

/// Covers the store's files, and the rows and log entries of this crate. A program writes no other, and raises an
/// earlier store as it opens that. So a release that raises it must raise the peer protocol too.
pub const FORMAT: u32 = 8;

/// One run of a node's process. The driver draws it at random, so that no disk can repeat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    /// As the control API spells it.
    pub fn name(self) -> String {
        format!("{:016x}", self.0)
    }
}

/// [`Command::describe`] says what each needs of its sender and its leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Changes nothing. That it commits is what matters.
    Mark,
    /// Like all that end so, written up to release 0.3.0.
    Sweep0_4,
    PublishMap(FoundingMap),
    /// Only in logs of version 0.1.
    RecordCode {
        service: ServiceId,
        component: Digest,
        facts: ComponentFacts,
    },
    /// This, `PutTenant` and `AddToken` are only in logs that version 0.1.0 wrote.
    AnonymousChange(AnonymousChange),
    Begin(Begin),
    Finish0_4(ServiceId, CallKey, Token, Recorded),
    PutTenant {
        tenant: Name,
    },
    AddToken {
        tenant: Name,
        token: Digest,
    },
    Schedules(ScheduleCommand),
    Placement(PlacementCommand),
    /// Only in logs of versions 0.2 and 0.3.
    Change0_3(ChangeCommand),
    KeyValue0_4(Access, Token, u64),
    Tenant0_4(TenantCommand),
    Code(CodeCommand),
    Recovery(RecoveryCommand),
    Change0_4(ChangeCommand),
    Prune0_4(AnonymousPrune),
    /// Written up to release 0.6.0.
    Change0_6(ChangeCommand),
    /// Forgets records whose time is up, and frees erased data.
    Sweep,
    Prune(PruneCommand),
    Tenant(TenantCommand),
    Finish(Finish),
    /// Written up to release 0.5.0.
    KeyValue0_5(Access, Token, u64, Vec<WriteClaim>),
    /// This and `Erase` go to every shard.
    Standing(Name, Standing),
    /// As `Erase`, in store format 5. It leaves nothing by which to tell a late request of the tenant's.
    EraseWithoutTraces(Erasure),
    Domain(Box<DomainCommand>),
    Certificates(Box<CertificateChange>, Token),
    Erase(Erasure),
    Migration(MigrationCommand),
    /// Written by release 0.6.0, whose pauses began at the time that a quorum of clocks had reached.
    Jobs0_6(u64, Vec<jobs::Visit>),
    RaiseChannelEpoch,
    /// Written by release 0.6.0, whose batches could read any number of bytes.
    KeyValue0_6(KeyValueCommand),
    Change(ChangeCommand),
    /// It goes to every shard.
    UndoWrites(ServiceId, Undone),
    RestoreOutcome(Box<RestoreOutcome>),
    KeyValue(KeyValueCommand),
    Jobs(jobs::JobsCommand),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Map,
    /// Newest first, from `from` down.
    Generations {
        service: ServiceId,
        from: Generation,
        limit: usize,
    },
    Services {
        tenant: Name,
        after: Option<Name>,
        limit: usize,
    },
    Call {
        service: ServiceId,
        key: CallKey,
    },
    Token {
        tenant: Name,
        token: Digest,
    },
    Schedules {
        service: ServiceId,
    },
    /// A page of the index of due times.
    Due {
        from: Place,
        until_ms: u64,
        limit: usize,
    },
    /// The caller has room for an answer of `bytes_max`.
    KeyValue {
        access: Access,
        bytes_max: usize,
        /// The leader fills it in.
        present: Present,
    },
    Tenant {
        tenant: Name,
        query: TenantQuery,
    },
    /// What this change would add to its tenant's holdings, if it were made now.
    Growth(Box<ChangeCommand>),
    /// The same, for a tenant that has ceilings among these quotas.
    GrowthWithin(Box<ChangeCommand>, Quotas),
    Survey(Survey),
    Code {
        service: ServiceId,
        component: (Digest, UploadKind),
    },
    /// The leader turns this one into a read of a snapshot, or into one of the next two.
    Page(Cursor),
    Time,
    Unsettled {
        after: Option<Bytes>,
        mark: GroupTime,
        bytes_max: usize,
        /// The leader has applied this much. The answer repeats it.
        at: Point,
    },
    Upload(UploadQuery),
    /// As `Call`, from a caller that has taken room for a record of `bytes_max`.
    LargeCall {
        service: ServiceId,
        key: CallKey,
        bytes_max: usize,
    },
    Writes {
        service: ServiceId,
        key: CallKey,
        recovery_epoch: RecoveryEpoch,
    },
    /// Whether the shard of `home` has kept one of its entries, which claimed a key or else wrote.
    Holds {
        tenant: Name,
        home: Hash,
        point: Point,
        is_claim: bool,
    },
    /// The newest generation, unless its tenant may not run it.
    Route {
        service: ServiceId,
    },
    Name(Host),
    Domains {
        service: ServiceId,
        after: Option<Host>,
        limit: usize,
    },
    Certificates(CertificateQuery),
    Bind(Box<BindQuery>),
    /// The seed of the tenant's proof for this name, given that of all its proofs.
    Challenge {
        tenant: Name,
        host: Host,
        seed: Box<Digest>,
    },
    /// To the root. Gets `Order` if that step was taken.
    Step(StepKey),
    /// Gets `Recipe` if this change lacks an image, and otherwise `Nothing`.
    Recipe(Box<ChangeCommand>),
    JobIndex {
        from: jobs::IndexPlace,
        until_ms: u64,
        limit: usize,
    },
    FormerSecrets {
        service: ServiceId,
    },
    /// Gets `Route`, also while its tenant is suspended.
    Life {
        service: ServiceId,
    },
    /// Gets `Unsettled`, as that query does.
    OpenJobs {
        after: Option<Bytes>,
        due_by_ms: u64,
        bytes_max: usize,
        at: Point,
    },
}

/// What a query found, or what a command left behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardResponse {
    Nothing,
    Rejected(Problem),
    Stored {
        created: bool,
    },
    Map(Arc<ClusterMap>),
    /// An earlier entry made the generation if it is `replayed`.
    Changed {
        generation: Generation,
        replayed: bool,
        missing_secrets: Vec<String>,
    },
    Generations(Vec<StoredGeneration>),
    Services(Vec<ServiceSummary>),
    Call(CallRecord),
    /// None if there is no such service.
    Schedules(Option<Vec<ScheduleStatus>>),
    Due(Vec<Due>),
    KeyValue(Accessed),
    /// The answer would take this much, which is more than its caller has room for.
    Larger {
        bytes: usize,
    },
    QuotaAccount(QuotaAccount),
    QuotaGrant(QuotaGrant),
    Tenant {
        created: bool,
        lifecycle: Lifecycle,
        quotas: Quotas,
        usage: Usage,
    },
    Token(TokenSummary),
    Tokens(Vec<TokenSummary>),
    Usage(Vec<ServiceUsage>),
    Growth {
        growth: Holdings,
        is_deploy: bool,
    },
    Survey(Items),
    /// `index` is the entry itself, and `next` is where the review of unused code goes on.
    Collected {
        index: u64,
        next: Option<Bytes>,
    },
    Code(ComponentFacts),
    Page(Page),
    Time(GroupTime),
    Unsettled(Unsettled, Point),
    CallThatWrote(CallRecord, Box<Wrote>),
    Writes(Writes),
    /// It repeats its question, as one RPC may put several.
    Holds(Hash, Point, bool),
    Lifecycle(Lifecycle),
    Standing(Standing),
    /// `floor` is the newest generation that has gone here.
    Erased {
        floor: Generation,
        next: Option<Box<Erasure>>,
    },
    Name(NameRow),
    Domains(DomainResponse),
    Certificates(Box<CertificateReply>),
    /// None for a service that never existed.
    Route(Option<Arc<Route>>),
    Order(Order),
    /// The shard has not taken the standing, which would bring a deleted tenant back.
    Deleted(LastingDeletion),
    /// The tenant's own shard knows of the deletion with this number.
    Sealable(Name, u64),
    Recipe(Box<Recipe>),
    JobIndex(jobs::IndexPage),
    FormerSecrets(Fingerprints),
    /// The leader must log that the keys up to this time have expired, and then read again.
    MetExpiredKey {
        access: Box<Access>,
        bytes_max: usize,
        unix_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    pub found: ShardResponse,
    /// The service whose route this entry changed, and its new generation.
    pub route: Option<(ServiceId, Arc<Route>)>,
    /// It has changed what recorded keys answer, which replicas replay under their route leases.
    pub undoes_writes: bool,
    /// The longest `timeout` of the generation before that one.
    pub earlier_timeout: Option<Duration>,
    pub standing: Option<Box<NewStanding>>,
    /// If that may have changed, and for a leader's first entry: the standings that the shard may have lost.
    pub missing_standings: Option<Box<MissingStandings>>,
    /// If they may have changed, and for a leader's first entry: the tenants whose orders need work.
    pub pending_orders: Option<Vec<PendingOrder>>,
    /// The same for deleted services that have yet to lose their domains.
    pub retirements: Option<Vec<Retirement>>,
    /// The same for the next times that matter to certificates.
    pub certificates: Option<Box<CertificateOutlook>>,
    pub clock: GroupClock,
    pub schedules: Option<Box<Outlook>>,
    /// If the entry concerned any, and for a leader's first.
    pub jobs: Option<Box<jobs::Outlook>>,
    pub placement: Option<Box<Learned>>,
    /// For a leader's first entry: the tenants that have quotas, unless they are too many.
    pub limited: Option<BTreeSet<Hash>>,
    /// For a leader's first entry: the segment of the log in which it leads.
    pub segment: u64,
    /// Of what tenants store here. Their accounts have yet to hear of it, unless it `is_accounted`.
    pub growth: Steps,
    pub is_accounted: bool,
    /// If it may have changed, and for a leader's first entry.
    pub migration: Option<MigrationStage>,
    /// If it has risen, and for a leader's first entry.
    pub channel_epoch: Option<u64>,
    /// Of the entry, and of the rows that it read and wrote. Its time and this result grow with them.
    pub work_bytes: usize,
}

impl Applied {
    pub fn changes_routes(&self) -> bool {
        self.route.is_some() || self.standing.is_some() || self.undoes_writes
    }
}

/// Applies one committed entry. `planted` is the default outside tests of the simulator.
pub fn apply(
    rows: &mut impl RowsMut,
    entry: &LogEntry,
    planted: crate::planted::Planted,
) -> Result<Applied, DiskError> {
    let (time, command, terms, limit) = entry::decode(&entry.data)?;
    let terms = terms.as_ref();
    let read_bytes_max = command.read_bytes_max();
    let mut command = command.updated();
    let mut measured = Measured::new(rows);
    let rows = &mut measured;
    let record_bytes_max = entry.data.len() + ledger::RECORD_BYTES_USUAL;
    let held = match terms {
        Some(terms) if !terms.premise.holds(&command, rows)? => Held::Refused(Premise::outdated()),
        _ => limit.map_or(Ok(Held::Free), |limit| limit.hold(&mut command, rows))?,
    };
    let is_accounted = command.describe().cost.reporter == commands::Reporter::Sender;
    if entry.data.is_empty() {
        storage::complete(rows)?;
    }
    let mut charged = Charged::new(rows);
    let rows = &mut charged;
    let mut clock = GroupClock::load(rows)?;
    clock.now = clock.now.max(time);
    let (mut route, mut outlook, mut jobs) = (None, None, None);
    let (mut learned, mut earlier_timeout, mut standing) = (None, None, None);
    let concerns_orders = entry.data.is_empty()
        || matches!(
            command,
            Command::Recovery(
                RecoveryCommand::CheckStanding(..) | RecoveryCommand::CheckDeletion(..)
            ) | Command::Migration(MigrationCommand::Check(..))
        )
        || matches!(&command, Command::Tenant(it)
            if matches!(it.action, TenantAction::Order { .. } | TenantAction::Advance(..) | TenantAction::ConfirmDeletion));
    let concerns_certificates = entry.data.is_empty()
        || matches!(
            command,
            Command::Certificates(..)
                | Command::Domain(_)
                | Command::Standing(..)
                | Command::Erase(_)
                | Command::EraseWithoutTraces(_)
        );
    let concerns_standings = entry.data.is_empty() || matches!(command, Command::Recovery(_));
    let closes = matches!(&command, Command::Domain(it) if matches!(**it, DomainCommand::Close(_)));
    let concerns_migration = entry.data.is_empty()
        || matches!(command, Command::Migration(MigrationCommand::Walk | MigrationCommand::Finish));
    let concerns_channels = entry.data.is_empty() || command == Command::RaiseChannelEpoch;
    let late_repeat = match (&command, terms) {
        (Command::Change(change) | Command::Change0_6(change), Some(terms)) => {
            change.rejection_as_repeat(rows, clock.now, terms.premise.age())?
        }
        _ => None,
    };
    let (legacy, undoes_writes) =
        (command.legacy_change(), matches!(command, Command::UndoWrites(..)));
    let mut change = |command: ChangeCommand| -> Result<ShardResponse, DiskError> {
        let earlier = catalog::current(rows, &command.service)?;
        earlier_timeout = earlier.as_ref().and_then(|it| it.longest_timeout());
        let found;
        (found, route) = command.apply(rows, &mut clock, entry.position, legacy, planted)?;
        if let (Some(earlier), Some((service, route)), Some(_)) = (earlier, &mut route, terms) {
            FormerCallers::replace(rows, &mut clock, service, [&earlier, route])?;
            Arc::make_mut(route).former_callers = FormerCallers::limits(rows, service)?;
        }
        Ok(found)
    };
    let found = match command {
        _ if matches!(held, Held::Refused(_)) => ShardResponse::Nothing,
        Command::Sweep0_4
        | Command::RecordCode { .. }
        | Command::PutTenant { .. }
        | Command::AddToken { .. }
        | Command::Tenant0_4(_)
        | Command::Prune0_4(_)
        | Command::EraseWithoutTraces(_) => legacy::apply(command, rows, &mut clock)?,
        Command::Prune(command) => command.apply(rows, &mut clock, Rules::Current, terms)?,
        Command::Mark => {
            learned = Learned::load(rows)?;
            ShardResponse::Nothing
        }
        Command::Placement(command) => {
            let found = command.apply(rows)?;
            learned = Learned::load(rows)?;
            found
        }
        Command::Sweep => sweep(rows, &mut clock, Rules::Current)?,
        Command::PublishMap(map) => put_new(rows, Key::new(Space::Map), &map)?,
        Command::Code(command) => command.apply(rows, &mut clock, entry.position.index, planted)?,
        _ if let Some(problem) = late_repeat => ShardResponse::Rejected(problem),
        Command::AnonymousChange(command) => change(command.into())?,
        Command::Change0_3(command)
        | Command::Change0_4(command)
        | Command::Change0_6(command)
        | Command::Change(command) => change(command)?,
        Command::UndoWrites(..) if planted.has(planted::Bug::UndoneWritesReplay) => {
            ShardResponse::Stored { created: false }
        }
        Command::UndoWrites(service, undone) => undone.apply(rows, &mut clock, &service)?,
        Command::RestoreOutcome(command) => command.apply(rows, &mut clock)?,
        Command::Finish0_4(..)
        | Command::KeyValue0_4(..)
        | Command::KeyValue0_5(..)
        | Command::KeyValue0_6(_) => {
            unreachable!("it was updated")
        }
        Command::KeyValue(command) => {
            let found;
            (found, jobs) = command.apply(rows, &mut clock, terms, read_bytes_max, planted)?;
            found
        }
        Command::Jobs0_6(unix_ms, visits) => {
            let command =
                jobs::JobsCommand { present: torpor_model::WallInterval::at(unix_ms), visits };
            jobs = Some(command.visit_all(rows, (clock.now, false), planted)?);
            ShardResponse::Nothing
        }
        Command::Jobs(command) => {
            jobs = Some(command.apply(rows, clock.now, planted)?);
            ShardResponse::Nothing
        }
        Command::Tenant(command) => command.apply(rows, &mut clock, Rules::Current, terms)?,
        Command::Standing(tenant, ordered)
            if let Some(lasting) = LastingDeletion::against(ordered, rows, &tenant)? =>
        {
            ShardResponse::Deleted(lasting)
        }
        Command::Standing(tenant, ordered)
            if terms.is_some() && Erasure::holds_up(ordered, rows, &mut clock, &tenant)? =>
        {
            ShardResponse::Nothing
        }
        Command::Standing(tenant, ordered) => {
            let copy;
            (copy, standing) = ordered.adopt(rows, tenant, terms.is_some())?;
            ShardResponse::Standing(copy)
        }
        Command::Erase(erasure) => {
            LastingDeletion::begin(rows, &erasure)?;
            erasure.apply(rows, &mut clock, true)?
        }
        Command::RaiseChannelEpoch => {
            channel_epoch::raise(rows).map(|()| ShardResponse::Nothing)?
        }
        Command::Migration(command) => command.apply(rows, &mut clock)?,
        Command::Domain(command) => command.apply(rows, &mut clock, terms)?,
        Command::Certificates(change, token) => {
            change.apply(rows, &mut clock, (token, terms), planted)?
        }
        Command::Recovery(command) => command.apply(rows, &mut standing, planted)?,
        Command::Begin(begin) => begin.apply(rows, &mut clock, record_bytes_max)?,
        Command::Finish(finish) => finish.apply(rows, &mut clock, record_bytes_max, planted)?,
        Command::Schedules(command) => {
            let found = outlook.insert(command.apply(rows, planted)?);
            let failed = std::mem::take(&mut found.failed);
            let failed =
                if planted.has(planted::Bug::TickWithoutJob) { Vec::new() } else { failed };
            jobs = jobs::ticks::retry(rows, failed, (found.reached_ms, clock.now))?;
            ShardResponse::Nothing
        }
    };
    if let Some((service, record)) = &route {
        outlook = schedules::replace(rows, service, record)?;
        jobs = jobs::follow(rows, service, record, clock.now)?;
    }
    clock.store(rows)?;
    let (mut limited, mut segment) = (None, 0);
    if entry.data.is_empty() {
        roster::complete(rows)?;
        limited = QuotaAccount::owners(rows)?;
        segment = LogSegments::load(rows)?.current;
        let first_indexed_ms = jobs::first_indexed(rows)?;
        let waits = Some(jobs::Waits::load(rows)?);
        jobs = Some(jobs::Outlook { first_indexed_ms, waits, ..Default::default() });
    }
    let deletes = route.as_ref().is_some_and(|(_, route)| !route.life.exists());
    let concerns_retirements = entry.data.is_empty() || closes || deletes;
    let found = held.explain(found);
    Ok(Applied {
        found,
        standing: standing.map(Box::new),
        missing_standings: concerns_standings
            .then(|| MissingStandings::load(rows).map(Box::new))
            .transpose()?,
        pending_orders: concerns_orders.then(|| tenants::lifecycle::pending(rows)).transpose()?,
        retirements: concerns_retirements
            .then(|| domains::retirement::pending(rows))
            .transpose()?,
        certificates: concerns_certificates.then(|| CertificateOutlook::read(rows)).transpose()?,
        migration: concerns_migration.then(|| MigrationStage::load(rows)).transpose()?,
        channel_epoch: concerns_channels.then(|| channel_epoch::load(rows)).transpose()?,
        growth: charged.settle_entry()?,
        work_bytes: entry.data.len() + measured.bytes(),
        is_accounted,
        limited,
        segment,
        route,
        undoes_writes,
        earlier_timeout,
        clock,
        schedules: outlook.map(Box::new),
        jobs: jobs.map(Box::new),
        placement: learned,
    })
}

pub fn query(rows: &impl Rows, query: &Query) -> Result<ShardResponse, DiskError> {
    Ok(match query {
        Query::Map => placement::map(rows)?.map_or(ShardResponse::Nothing, ShardResponse::Map),
        Query::Generations { service, from, limit } => {
            let ownership = Standing::load(rows, &service.tenant)?.ownership();
            let mut found = catalog::generations(rows, service, *from, *limit)?;
            found.retain(|it| !ownership.came_after(it.record.generation));
            ShardResponse::Generations(found)
        }
        Query::FormerSecrets { service } => {
            ShardResponse::FormerSecrets(secrets::former(rows, service)?)
        }
        Query::Route { service } => Route::query(rows, service)?,
        Query::Life { service } => ShardResponse::Route(Route::load(rows, service)?),
        Query::Services { tenant, after, limit } => {
            ShardResponse::Services(catalog::services(rows, tenant, after.as_ref(), *limit)?)
        }
        Query::Call { service, key } => {
            ledger::find(rows, service, key, ledger::RECORD_BYTES_USUAL)?
        }
        Query::LargeCall { service, key, bytes_max } => {
            ledger::find(rows, service, key, *bytes_max)?
        }
        Query::Writes { service, key, recovery_epoch } => {
            ShardResponse::Writes(Writes::find(rows, service, key, *recovery_epoch)?)
        }
        &Query::Holds { home, point, is_claim: true, .. } => {
            ShardResponse::Holds(home, point, point.is_claim_held(rows)?)
        }
        &Query::Holds { home, point, .. } => {
            ShardResponse::Holds(home, point, LogSegments::load(rows)?.hold(point))
        }
        Query::Token { tenant, token } => tenants::find_token(rows, tenant, *token)?
            .map_or(ShardResponse::Nothing, ShardResponse::Token),
        Query::KeyValue { access, bytes_max, present } => {
            access.query(rows, (*bytes_max, *present))?
        }
        Query::Tenant { tenant, query } => query.query(rows, tenant)?,
        Query::Page(_) => unreachable!("the leader has turned it into another read"),
        Query::Time => ShardResponse::Time(GroupClock::load(rows)?.now),
        Query::Unsettled { after, mark, bytes_max, at } => {
            ShardResponse::Unsettled(Unsettled::read(rows, after.clone(), *mark, *bytes_max)?, *at)
        }
        Query::OpenJobs { after, due_by_ms, bytes_max, at } => {
            let page = jobs::doubted::read_open(rows, after.clone(), *due_by_ms, *bytes_max)?;
            ShardResponse::Unsettled(page, *at)
        }
        Query::Growth(change) => change.growth(rows, None)?,
        Query::GrowthWithin(change, quotas) => change.growth_within(rows, quotas, None)?,
        Query::Recipe(change) => change.recipe(rows)?,
        Query::Upload(upload) => upload.query(rows)?,
        Query::Name(host) => NameRow::query(rows, host)?,
        Query::Domains { service, after, limit } => {
            domains::list(rows, service, after.as_ref(), *limit)?
        }
        Query::Certificates(query) => query.query(rows)?,
        Query::Bind(query) => query.query(rows)?,
        Query::Challenge { tenant, host, seed } => domains::challenge(rows, tenant, host, **seed)?,
        Query::Survey(survey) => survey.query(rows)?,
        Query::Step(key) => key.query(rows)?,
        Query::Code { service, component } => files::find_upload(rows, service, *component)?,
        Query::Schedules { service } => schedules::statuses(rows, service)?,
        Query::JobIndex { from, until_ms, limit } => {
            ShardResponse::JobIndex(jobs::index_page(rows, from, *until_ms, *limit)?)
        }
        Query::Due { from, until_ms, limit } => schedules::due(rows, *from, *until_ms, *limit)?,
    })
}

fn sweep(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    rules: Rules,
) -> Result<ShardResponse, DiskError> {
    clock.sweep(rows)?;
    key_value::sweep(rows, clock, rules).map(|()| ShardResponse::Nothing)
}

/// Stores a row unless it is there already.
fn put_new(
    rows: &mut impl RowsMut,
    key: Key,
    value: &impl Serialize,
) -> Result<ShardResponse, DiskError> {
    let created = rows.get(&key.0)?.is_none();
    if created {
        key.put(rows, value)?;
    }
    Ok(ShardResponse::Stored { created })
}

pub fn not_found(service: &ServiceId) -> Problem {
    Code::ServiceNotFound.because(format_args!("there is no service {service}"))
}

/// For what a call does after its service's delete or erasure.
pub fn outlived(service: &ServiceId) -> Problem {
    Code::ServiceNotFound
        .because(format_args!("{service} was deleted or restored while this call ran"))
}

pub fn no_generation(service: &ServiceId, generation: Generation) -> Problem {
    let detail = format_args!("the history of {service} has no generation {generation}");
    Code::GenerationNotFound.because(detail)
}

/// The length of a value's encoding, found without copying it.
pub fn size_of(value: &impl Serialize) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("our types encode")
}
