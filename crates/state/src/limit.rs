//! Holding a command to what its tenant may store in the shard.
//!
//! The leader only says how much that is. Whether a command would add anything is decided when it is
//! applied, so a replay, a repeated RPC or a write that shrinks is never refused.

use serde::{Deserialize, Serialize};
use torpor_model::api::Change;
use torpor_model::domain::Host;
use torpor_model::files::Role;
use torpor_model::limits::CHANGE_BYTES_MAX;
use torpor_model::tenant::{Holdings, Quota};
use torpor_model::{Code, Digest, Name, Problem, ServiceId, Size};

use super::certificates::CertificateChange;
use super::domains::{self, DOMAIN_BYTES, DomainCommand};
use super::rows::{DiskError, Key, Rows, Space};
use super::{
    ChangeCommand, CodeCommand, Command, Premise, QuotaGrant, ShardResponse, Standing, audit,
    catalog, key_value, storage,
};

/// With a canary, secrets and its receipt. While more is left, no change need be looked at.
const GENERATION_BYTES_MAX: u64 = 8 * CHANGE_BYTES_MAX as u64;
/// A tenant with no room can still roll back, roll out and change secrets, until the service's history
/// and audit trail are this large, or so many of its changes are remembered by their keys.
const HISTORY_BYTES_MAX: usize = 1 << 20;
const RECEIPTS_MAX: usize = 1000;
/// The images for such changes may take it this far beyond its limit.
const IMAGES_BYTES_MAX: u64 = 64 << 20;

/// What a tenant may hold in one shard. In a log entry it follows the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// Zero if other shards have used the quota up.
    Quota(u64),
    Disks(u64),
    /// What the disks leave beside the room that its running calls have reserved, and without that.
    Reserved {
        beside_bytes: u64,
        without_bytes: u64,
    },
}

/// Asks whether a component may be uploaded, before it is compiled and sent to the replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadQuery {
    pub service: ServiceId,
    pub component: Digest,
    pub size_bytes: u64,
    /// The leader fills it in, and keeps that room for a while. Without it, only the growth is wanted.
    pub limit: Option<Limit>,
}

impl Limit {
    pub fn bytes(self) -> u64 {
        let (Limit::Quota(bytes)
        | Limit::Disks(bytes)
        | Limit::Reserved { beside_bytes: bytes, .. }) = self;
        bytes
    }

    /// The refusal for room that is only reserved, and so may soon come free.
    pub fn crowded() -> Problem {
        Code::QuotaExceeded.because(
            "the tenant's running calls with keys have reserved the room that its quota of storage \
             or the disks leave; try again, or lower the service's limits.outcome",
        )
    }

    /// The quota for an image of `size_bytes`. Only the tenant's leader knows how far all shards together have passed that.
    pub fn of_image(size_bytes: u64, grant: &QuotaGrant) -> Option<Limit> {
        let room = IMAGES_BYTES_MAX.saturating_add(grant.storage_left_bytes);
        let fits = grant.storage_excess_bytes.saturating_add(size_bytes) <= room;
        grant.storage_bytes.map(|quota| Limit::Quota(if fits { quota.max(1) } else { 0 }))
    }

    fn left(self, rows: &impl Rows, tenant: &Name) -> Result<u64, DiskError> {
        Ok(self.bytes().saturating_sub(storage::stored_by(rows, tenant)?))
    }

    fn refusal(self, tenant: &Name) -> Problem {
        let cause = match self {
            Limit::Quota(0) => format!("{tenant} has used up its quota of storage"),
            Limit::Quota(bytes) => format!("{tenant} would pass its quota of {}", Size(bytes)),
            Limit::Disks(_) | Limit::Reserved { .. } => {
                format!("the disks are too full for {tenant} to store more")
            }
        };
        Code::QuotaExceeded.because(format_args!("{cause}; {ROOM_ADVICE}"))
    }

    /// Sees to it that the command adds no more than is left.
    pub(super) fn hold(self, command: &mut Command, rows: &impl Rows) -> Result<Held, DiskError> {
        let Some(tenant) = command.describe().growing_tenant().cloned() else {
            return Ok(Held::Free);
        };
        let left = self.left(rows, &tenant)?;
        let refuse_beyond = |growth: ShardResponse| match growth {
            ShardResponse::Growth { growth, .. } if growth.storage_bytes > left => {
                Held::Refused(self.refusal(&tenant))
            }
            _ => Held::Free,
        };
        let legacy = command.legacy_change();
        Ok(match command {
            Command::Begin(begin) if left == 0 => {
                begin.quota_bytes = 0;
                Held::Lowered(match self {
                    Limit::Reserved { without_bytes, .. }
                        if storage::stored_by(rows, &tenant)? < without_bytes =>
                    {
                        Limit::crowded()
                    }
                    _ => self.refusal(&tenant),
                })
            }
            Command::KeyValue(write) if left < write.quota_bytes => {
                let most = key_value::stored_bytes(rows, &write.access.service)? + left;
                if most >= write.quota_bytes {
                    return Ok(Held::Free);
                }
                write.quota_bytes = most;
                Held::Lowered(self.refusal(&tenant))
            }
            Command::Code(CodeCommand::Record { facts, role: Role::Image(_), .. }) => {
                let needed = storage::stored_by(rows, &tenant)? + facts.size_bytes;
                let most = self.bytes().saturating_add(IMAGES_BYTES_MAX);
                match self != Limit::Quota(0) && needed <= most {
                    true => Held::Free,
                    false => Held::Refused(self.refusal(&tenant)),
                }
            }
            Command::Code(CodeCommand::Record { service, component, facts, .. }) => {
                refuse_beyond(upload_growth(rows, service, *component, facts.size_bytes)?)
            }
            Command::Change(change) | Command::Change0_6(change) | Command::Change0_4(change)
                if left < GENERATION_BYTES_MAX =>
            {
                match change.change {
                    Change::Deploy { .. }
                    | Change::BeginRestore(_)
                    | Change::FinishRestore(_)
                    | Change::Restore0_6(_) => refuse_beyond(change.growth(rows, legacy)?),
                    _ if left > 0 => Held::Free,
                    _ => match is_tolerated(change, rows)? {
                        true => Held::Free,
                        false => Held::Refused(self.refusal(&tenant)),
                    },
                }
            }
            Command::Domain(command) if left < DOMAIN_BYTES => match &**command {
                DomainCommand::Bind { host, .. } | DomainCommand::BindIfFree { host, .. }
                    if domains::owner(rows, host)?.is_none_or(|it| it.tenant != tenant) =>
                {
                    Held::Refused(self.refusal(&tenant))
                }
                DomainCommand::Bind { host, .. } if left == 0 && has_long_trail(host, rows)? => {
                    Held::Refused(self.refusal(&tenant))
                }
                _ => Held::Free,
            },
            Command::Certificates(change, _) if left == 0 => match &**change {
                CertificateChange::Edit { name, by, .. }
                    if domains::owner(rows, &name.host)?.map(|it| it.tenant) == *by
                        && has_long_trail(&name.host, rows)? =>
                {
                    Held::Refused(self.refusal(&tenant))
                }
                _ => Held::Free,
            },
            // There is room enough.
            Command::Begin(_)
            | Command::KeyValue(_)
            | Command::Change(_)
            | Command::Change0_6(_)
            | Command::Change0_4(_)
            | Command::RestoreOutcome(_)
            | Command::Domain(_)
            | Command::Certificates(..) => Held::Free,
            _ => unreachable!("a command that is described as growing has a rule here"),
        })
    }
}

impl Premise {
    /// For a command that other changes have overtaken. Its sender has it admitted anew.
    pub fn outdated() -> Problem {
        Code::Overloaded.because("the service changed while the request was held to its quotas")
    }

    pub(super) fn holds(&self, command: &Command, rows: &impl Rows) -> Result<bool, DiskError> {
        if let Premise::Sent(_, other) = self {
            return other.holds(command, rows);
        }
        let Premise::Admitted { quotas, may_add } = self else { return Ok(true) };
        let allows = |quota, added: u64| *may_add || added == 0 || !quotas.contains_key(&quota);
        Ok(match command {
            Command::Change(change) | Command::Change0_6(change) => {
                match change.growth_within(rows, quotas, command.legacy_change())? {
                    ShardResponse::Growth { growth, .. } => {
                        allows(Quota::Services, growth.services)
                    }
                    found => {
                        !matches!(found, ShardResponse::Rejected(it) if it.code == Code::QuotaExceeded)
                    }
                }
            }
            Command::Code(CodeCommand::Record { service, component, .. }) => {
                let is_new = rows.get(&catalog::code_key(service, *component).0)?.is_none();
                allows(Quota::StorageBytes, is_new.into())
            }
            _ => true,
        })
    }
}

/// Until then a tenant with no room can still move the name, and renew its certificate.
fn has_long_trail(host: &Host, rows: &impl Rows) -> Result<bool, DiskError> {
    let Some(service) = domains::owner(rows, host)? else { return Ok(false) };
    Ok(audit::retained_bytes(rows, &service)? >= HISTORY_BYTES_MAX as u64)
}

/// Whether a tenant with no room may make this change, which is no deploy.
fn is_tolerated(change: &ChangeCommand, rows: &impl Rows) -> Result<bool, DiskError> {
    if matches!(change.change, Change::Delete | Change::Purge | Change::Hold { .. })
        || rows.get(&change.receipt_key().0)?.is_some()
    {
        return Ok(true);
    }
    let mut history_bytes = audit::retained_bytes(rows, &change.service)? as usize;
    for stored in catalog::history(rows, &change.service, catalog::NEWEST) {
        history_bytes += stored?.len();
        if history_bytes >= HISTORY_BYTES_MAX {
            return Ok(false);
        }
    }
    let receipts = Key::of_service(Space::Receipt, &change.service);
    Ok(rows.scan(&receipts.0, &receipts.end().0, RECEIPTS_MAX)?.len() < RECEIPTS_MAX)
}

pub(super) const ROOM_ADVICE: &str =
    "outcomes expire, key-value data can be deleted, and `torpor prune` drops history and uploads";

pub(super) enum Held {
    Free,
    /// The command's own quota was lowered, so this is the true cause if it is rejected for that.
    Lowered(Problem),
    Refused(Problem),
}

impl Held {
    pub fn explain(self, found: ShardResponse) -> ShardResponse {
        match (self, found) {
            (Held::Lowered(cause), ShardResponse::Rejected(it)) if it.code == cause.code => {
                ShardResponse::Rejected(cause)
            }
            (Held::Refused(cause), _) => ShardResponse::Rejected(cause),
            (_, found) => found,
        }
    }
}

fn upload_growth(
    rows: &impl Rows,
    service: &ServiceId,
    component: Digest,
    size_bytes: u64,
) -> Result<ShardResponse, DiskError> {
    let is_new = rows.get(&catalog::code_key(service, component).0)?.is_none();
    let growth = Holdings { services: 0, storage_bytes: if is_new { size_bytes } else { 0 } };
    Ok(ShardResponse::Growth { growth, is_deploy: false })
}

impl UploadQuery {
    pub(super) fn query(&self, rows: &impl Rows) -> Result<ShardResponse, DiskError> {
        let found = upload_growth(rows, &self.service, self.component, self.size_bytes)?;
        let tenant = &self.service.tenant;
        if let Some(refusal) = Standing::refusal_of_addition(rows, tenant)? {
            return Ok(ShardResponse::Rejected(refusal));
        }
        Ok(match (self.limit, &found) {
            (Some(limit), ShardResponse::Growth { growth, .. })
                if growth.storage_bytes > limit.left(rows, tenant)? =>
            {
                ShardResponse::Rejected(limit.refusal(tenant))
            }
            _ => found,
        })
    }
}
