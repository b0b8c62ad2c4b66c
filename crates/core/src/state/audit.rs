//! The audit trail. Each entry is written with its change, in the same shard and the same step.
//!
//! Keys order a tenant's entries from the newest, so a page is one range in each shard. They end in
//! the hash that places them. A service's entries go with its generations, so no flood of changes
//! to one service can push out another's.

use std::collections::VecDeque;

use torpor_model::api::Change;
use torpor_model::tenant::{AuditAction, AuditEntry, TokenId};
use torpor_model::{GenerationRecord, Name, ServiceId};

use super::rows::{DiskError, Key, RowsMut, Space};
use crate::map::Hash;

/// Entries about a tenant itself. Beyond it, the oldest is forgotten.
const TENANT_ENTRIES_MAX: usize = 1000;

/// An entry, and the log index of its change.
pub(super) type StoredEntry = (AuditEntry, u64);

pub(super) fn trail(tenant: &Name) -> Key {
    Key::new(Space::Audit).name(tenant.as_str())
}

fn service_key(service: &ServiceId, record: &GenerationRecord) -> Key {
    let key = trail(&service.tenant).number(!record.created_unix_ms).number(!record.generation.0);
    key.name(service.service.as_str()).number(Hash::of_service(service).0)
}

pub(super) fn describe(change: &Change) -> (AuditAction, String) {
    match change {
        Change::Deploy { percent: 100, .. } => (AuditAction::Deploy, String::new()),
        Change::Deploy { percent, .. } => (AuditAction::Deploy, format!("canary at {percent}%")),
        Change::Rollout { percent } => (AuditAction::Rollout, format!("to {percent}%")),
        Change::Rollback { to } => (AuditAction::Rollback, format!("to {to}")),
        Change::RollbackWithSecrets { to } => {
            (AuditAction::Rollback, format!("to {to}, with its secrets"))
        }
        Change::RollbackToPrevious { with_secrets } => {
            let secrets = if *with_secrets { ", with its secrets" } else { "" };
            (AuditAction::Rollback, format!("to the last stable revision{secrets}"))
        }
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

pub(super) fn forget_change(
    rows: &mut impl RowsMut,
    service: &ServiceId,
    record: &GenerationRecord,
) -> Result<(), DiskError> {
    rows.delete(&service_key(service, record).0)
}

/// Records what the operator did to a tenant.
pub(super) fn record_tenant(
    rows: &mut impl RowsMut,
    tenant: &Name,
    unix_ms: u64,
    action: AuditAction,
    detail: String,
) -> Result<(), DiskError> {
    let key = |(unix_ms, number): (u64, u64)| {
        trail(tenant).number(!unix_ms).number(!number).name("").number(Hash::of_tenant(tenant).0)
    };
    let index = Key::of_tenant(Space::AuditIndex, tenant);
    let mut kept: VecDeque<(u64, u64)> = index.get(rows)?.unwrap_or_default();
    // The clocks of the nodes that took two requests need not agree on their order.
    let place = kept.back().map_or((unix_ms, 0), |last| (unix_ms.max(last.0), last.1 + 1));
    kept.push_back(place);
    if kept.len() > TENANT_ENTRIES_MAX {
        rows.delete(&key(kept.pop_front().expect("it is full")).0)?;
    }
    index.put(rows, &kept)?;
    let (token, service, generation) = Default::default();
    let entry = AuditEntry { unix_ms, token, action, service, generation, detail };
    key(place).put(rows, &(entry, 0_u64))
}
