//! A tenant's tokens, kept as digests. Every request reads its token's row through the leader, so
//! no cache can outlive a revocation.

use torpor_model::tenant::{AuditAction, TenantState, TokenId, TokenSummary};
use torpor_model::{Code, Digest, Name};

use super::{Lifecycle, Verdict};
use crate::audit;
use crate::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};
use crate::rules::Rules;

/// Its value is a label and a time, or empty from before those were recorded. Once a recovery has
/// suspended it, a third field says whether it still is.
pub fn token_key(tenant: &Name, token: Digest) -> Key {
    Key::of_tenant(Space::Token, tenant).bytes(&token.0)
}

pub fn is_valid(rows: &impl Rows, tenant: &Name, token: Digest) -> Result<bool, DiskError> {
    let key = token_key(tenant, token).0;
    let Some(value) = rows.get(&key)? else { return Ok(false) };
    let is_suspended = summary(&Row { key: key.into(), value })?.suspended;
    Ok(!is_suspended && Lifecycle::load(rows, tenant)?.state() != TenantState::Deleting)
}

pub fn summary(row: &Row) -> Result<TokenSummary, DiskError> {
    let (label, created_unix_ms, suspended) = match rows::decode(&row.value) {
        Ok(all) => all,
        Err(_) if row.value.is_empty() => Default::default(),
        Err(_) => rows::decode(&row.value).map(|(label, created)| (label, created, false))?,
    };
    Ok(TokenSummary { id: id_of(row), label, created_unix_ms, suspended })
}

fn set_suspended(rows: &mut impl RowsMut, row: &Row, suspended: bool) -> Result<(), DiskError> {
    let TokenSummary { label, created_unix_ms, .. } = summary(row)?;
    rows.put(&row.key, &rows::encode(&(label, created_unix_ms, suspended)))
}

pub fn suspend(rows: &mut impl RowsMut, row: &Row) -> Result<(), DiskError> {
    set_suspended(rows, row, true)
}

pub(super) fn add(
    rows: &mut impl RowsMut,
    tenant: &Name,
    token: Digest,
    label: &str,
    dated @ (unix_ms, _): (u64, Rules),
) -> Result<Verdict, DiskError> {
    token_key(tenant, token).put(rows, &(label, Some(unix_ms)))?;
    let id = TokenId::of(token).to_string();
    audit::record_tenant(rows, tenant, dated, AuditAction::AddToken, id)?;
    Ok(Verdict::Done { created: true })
}

/// `action` revokes the token, or reinstates it.
pub(super) fn change(
    rows: &mut impl RowsMut,
    tenant: &Name,
    id: TokenId,
    action: AuditAction,
    dated: (u64, Rules),
) -> Result<Verdict, DiskError> {
    let Some(row) = scan(rows, tenant, id.0, 1)?.pop().filter(|row| id_of(row) == id) else {
        let detail = format_args!("{tenant} has no token with the ID {id}");
        return Ok(Verdict::Rejected(Code::NotFound.because(detail)));
    };
    match action {
        AuditAction::RevokeToken => rows.delete(&row.key)?,
        _ => set_suspended(rows, &row, false)?,
    }
    audit::record_tenant(rows, tenant, dated, action, id.to_string())?;
    Ok(Verdict::Done { created: false })
}

pub(super) fn list(
    rows: &impl Rows,
    tenant: &Name,
    after: Option<TokenId>,
    limit: usize,
) -> Result<Vec<TokenSummary>, DiskError> {
    let from = after.map_or(0, |after| after.0.saturating_add(1));
    scan(rows, tenant, from, limit)?.iter().map(summary).collect()
}

fn scan(rows: &impl Rows, tenant: &Name, from: u64, limit: usize) -> Result<Vec<Row>, DiskError> {
    let all = Key::of_tenant(Space::Token, tenant);
    rows.scan(&all.clone().number(from).0, &all.end().0, limit)
}

fn id_of(row: &Row) -> TokenId {
    TokenId::of(Digest(*row.key.last_chunk().expect("a token's key ends in its digest")))
}
