//! The audit trail. Each entry is written with its change, in the same shard and the same step.
//!
//! Keys order a tenant's entries from the newest, so a page is one range in each shard. They end in
//! the hash that places them. The entry of a change stays for as long as its generation, and then for a
//! time in which it counts as its tenant's storage. So nothing that a tenant does pushes an entry out.

use std::collections::VecDeque;
use std::time::Duration;

use torpor_model::api::Change;
use torpor_model::domain::Host;
use torpor_model::tenant::{AuditAction, AuditEntry, Author, TenantState, TokenId};
use torpor_model::{GenerationRecord, Name, ServiceId};

use super::expiry::{self, GroupClock};
use super::legacy::Rules;
use super::rows::{DiskError, Key, Rows, RowsMut, Space};
use super::{PruneCommand, Standing, Token};
use crate::map::Hash;

/// Entries about a tenant itself. Beyond it, the oldest is forgotten.
const TENANT_ENTRIES_MAX: usize = 1000;
const SKEW_MAX_MS: u64 = 60_000;
/// For an entry that has no generation any more, or never had one.
const RETENTION: Duration = Duration::from_secs(90 * 24 * 3600);

/// An entry, and the log index of its change.
pub(super) type StoredEntry = (AuditEntry, u64);

pub(super) fn trail(tenant: &Name) -> Key {
    Key::new(Space::Audit).name(tenant.as_str())
}

impl crate::Survey {
    /// A cursor that only the trail's entries up to `unix_ms` follow.
    pub fn audit_place(unix_ms: u64) -> bytes::Bytes {
        Key(Vec::new()).number(!unix_ms).0.into()
    }
}

fn service_key(service: &ServiceId, record: &GenerationRecord) -> Key {
    let key = trail(&service.tenant).number(!record.created_unix_ms).number(!record.generation.0);
    key.name(service.service.as_str()).number(Hash::of_service(service).0)
}

pub(super) fn describe(change: &Change) -> (AuditAction, String) {
    match change {
        Change::Deploy { percent: 100, .. } => (AuditAction::Deploy, String::new()),
        Change::Deploy { percent, .. } => (AuditAction::Deploy, format!("canary at {percent}%")),
        Change::BeginRestore(it) => {
            let erased = if it.replaces { ", in place of its data and history" } else { "" };
            let held = if it.holds { ", on hold" } else { "" };
            (AuditAction::Deploy, format!("began from a backup{erased}{held}"))
        }
        Change::FinishRestore(_) => (AuditAction::Deploy, "from a backup".into()),
        Change::Restore0_6(it) => {
            let erased = if it.erases { ", in place of its data" } else { "" };
            let held = if it.holds { ", on hold" } else { "" };
            (AuditAction::Deploy, format!("from a backup{erased}{held}"))
        }
        Change::Rollout { percent } => (AuditAction::Rollout, format!("to {percent}%")),
        Change::Rollback { to } => (AuditAction::Rollback, format!("to {to}")),
        Change::RollbackWithSecrets { to } => {
            (AuditAction::Rollback, format!("to {to}, with its secrets"))
        }
        Change::RollbackToPrevious { with_secrets } => {
            let secrets = if *with_secrets { ", with its secrets" } else { "" };
            (AuditAction::Rollback, format!("to the last stable revision{secrets}"))
        }
        Change::Hold { is_on: true } => (AuditAction::Hold, String::new()),
        Change::Hold { is_on: false } => (AuditAction::LiftHold, String::new()),
        Change::Delete => (AuditAction::Delete, String::new()),
        Change::Purge => (AuditAction::Delete, "with its data".into()),
        Change::Secret { name, value: Some(_) } => (AuditAction::SetSecret, name.clone()),
        Change::Secret { name, value: None } => (AuditAction::DeleteSecret, name.clone()),
    }
}

pub(super) fn record_change(
    rows: &mut impl RowsMut,
    (service, record, index): (&ServiceId, &GenerationRecord, u64),
    token: Option<TokenId>,
    (action, detail): (AuditAction, String),
) -> Result<(), DiskError> {
    let entry = AuditEntry {
        unix_ms: record.created_unix_ms,
        token,
        action,
        service: Some(service.service.clone()),
        generation: Some(record.generation),
        detail,
    };
    service_key(service, record).put(rows, &(entry, index))
}

/// The generation has left the history.
pub(super) fn outlive_change(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    (service, record): (&ServiceId, &GenerationRecord),
    rules: Rules,
) -> Result<(), DiskError> {
    let key = service_key(service, record);
    match key.get(rows)? {
        Some(entry) if rules == Rules::Current => retain(rows, clock, service, key, &entry),
        _ => rows.delete(&key.0),
    }
}

pub(super) fn record_prune(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    PruneCommand { service, token, author, unix_ms, .. }: &PruneCommand,
    detail: String,
) -> Result<(), DiskError> {
    let key = trail(&service.tenant).number(!unix_ms).number(0).name(service.service.as_str());
    let key =
        key.number(token.incarnation.0).number(token.number).number(Hash::of_service(service).0);
    let entry = AuditEntry {
        unix_ms: *unix_ms,
        token: *author,
        action: AuditAction::Prune,
        service: Some(service.service.clone()),
        generation: None,
        detail,
    };
    retain(rows, clock, service, key, &(entry, 0))
}

/// Records a change of a service's domain, or of its certificate. The entry lies in the name's shard.
pub(super) fn record_domain(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    (service, host): (&ServiceId, &Host),
    (Author { token, unix_ms }, command): (Author, Token),
    action: AuditAction,
) -> Result<(), DiskError> {
    // The erasure may have passed the trail already.
    if Standing::load(rows, &service.tenant)?.state == TenantState::Deleting {
        return Ok(());
    }
    let key = trail(&service.tenant).number(!unix_ms).number(0).name(service.service.as_str());
    let key =
        key.number(command.incarnation.0).number(command.number).number(Hash::of_host(host).0);
    let (name, detail) = (Some(service.service.clone()), host.to_string());
    let entry = AuditEntry { unix_ms, token, action, service: name, generation: None, detail };
    retain(rows, clock, service, key, &(entry, 0))
}

fn account(service: &ServiceId) -> Key {
    Key::new(Space::Usage).service(service).name("audit")
}

fn retain(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    service: &ServiceId,
    key: Key,
    entry: &StoredEntry,
) -> Result<(), DiskError> {
    clock.keep(rows, key, entry, clock.now + RETENTION, Some(account(service)))
}

/// Of the service's entries that have no generation.
pub(super) fn retained_bytes(rows: &impl Rows, service: &ServiceId) -> Result<u64, DiskError> {
    expiry::usage(rows, &account(service))
}

fn tenant_entry_key(tenant: &Name, (unix_ms, number): (u64, u64)) -> Key {
    trail(tenant).number(!unix_ms).number(!number).name("").number(Hash::of_tenant(tenant).0)
}

/// All that [`record_tenant`] still has.
pub(super) fn about_tenant(rows: &impl Rows, tenant: &Name) -> Result<Vec<AuditEntry>, DiskError> {
    let places: Vec<(u64, u64)> =
        Key::of_tenant(Space::AuditIndex, tenant).get(rows)?.unwrap_or_default();
    let entry = |place| tenant_entry_key(tenant, place).get::<StoredEntry>(rows).transpose();
    places.into_iter().filter_map(entry).map(|stored| Ok(stored?.0)).collect()
}

/// Records what the operator did to a tenant.
pub(super) fn record_tenant(
    rows: &mut impl RowsMut,
    tenant: &Name,
    (unix_ms, rules): (u64, Rules),
    action: AuditAction,
    detail: String,
) -> Result<(), DiskError> {
    let key = |place| tenant_entry_key(tenant, place);
    let index = Key::of_tenant(Space::AuditIndex, tenant);
    let mut kept: VecDeque<(u64, u64)> = index.get(rows)?.unwrap_or_default();
    // Two leaders' clocks need not agree on the order of two requests. But an entry from a wrong future
    // must not put all later ones before the changes of services.
    let keeps_order =
        |last_ms| rules < Rules::Current || last_ms <= unix_ms.saturating_add(SKEW_MAX_MS);
    let place = kept.back().map_or((unix_ms, 0), |&(last_ms, number)| {
        (if keeps_order(last_ms) { unix_ms.max(last_ms) } else { unix_ms }, number + 1)
    });
    kept.push_back(place);
    if kept.len() > TENANT_ENTRIES_MAX {
        rows.delete(&key(kept.pop_front().expect("it is full")).0)?;
    }
    index.put(rows, &kept)?;
    let (token, service, generation) = Default::default();
    let entry = AuditEntry { unix_ms, token, action, service, generation, detail };
    key(place).put(rows, &(entry, 0_u64))
}
