//! Tokens that ended before the migration. Store format 6 kept a trace of each for 90 days, and format 5 none.

use std::time::Duration;

use torpor_model::tenant::{AuditAction, TokenId};
use torpor_model::{Digest, Name};

use crate::audit;
use crate::expiry::GroupClock;
use crate::map::Hash;
use crate::once::Trace;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::tenants::tokens::{id_key, make_void, void_key};

const TRACE_RETENTION: Duration = Duration::from_secs(90 * 24 * 3600);

pub(crate) fn keep_trace(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    tenant: &Name,
    id: TokenId,
) -> Result<(), DiskError> {
    Trace::of(&id_key(tenant, id).0).keep(rows, clock, clock.now + TRACE_RETENTION)
}

pub(crate) fn has_trace(rows: &impl Rows, tenant: &Name, id: TokenId) -> Result<bool, DiskError> {
    Trace::of(&id_key(tenant, id).0).is_kept(rows)
}

/// Makes the tenant's tokens void for good, as far as its traces and its audit trail show that they have ended.
/// Returns how many rows it has read.
pub(super) fn migrate(rows: &mut impl RowsMut, tenant: &Name) -> Result<usize, DiskError> {
    let hash = Hash::of_tenant(tenant);
    let all = Key::new(Space::Once).number(hash.0);
    let receipts = rows.scan(&all.0, &all.clone().bytes(&[u8::MAX; 33]).0, usize::MAX)?;
    // A trace is an empty row with a digest after its hash. Only a token's lies under a tenant's hash.
    let traces = receipts.iter().filter(|row| row.value.is_empty());
    for digest in traces.filter_map(|row| row.key[all.0.len()..].try_into().ok()) {
        void_key(hash, Digest(digest)).put(rows, &())?;
    }
    let entries = audit::about_tenant(rows, tenant)?;
    let revocations = entries.iter().filter(|entry| entry.action == AuditAction::RevokeToken);
    for id in revocations.filter_map(|entry| entry.detail.parse().ok()) {
        make_void(rows, tenant, id)?;
    }
    Ok(receipts.len() + entries.len())
}
