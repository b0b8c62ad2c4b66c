//! A tenant's tokens, kept as digests. Every request reads its token's row through the leader, so
//! no cache can outlive a revocation.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{AuditAction, Scope, TenantState, TokenId, TokenSummary};
use torpor_model::{Code, Digest, Name};

use super::{Lifecycle, Verdict};
use crate::audit;
use crate::expiry::GroupClock;
use crate::legacy::{self, Rules, migration};
use crate::map::Hash;
use crate::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space, take_or_default};

/// Its value has the other fields of its summary, as far as the version that wrote it had them.
pub fn token_key(tenant: &Name, token: Digest) -> Key {
    Key::of_tenant(Space::Token, tenant).bytes(&token.0)
}

/// What limits a token. The default is that of all which builds up to 14d1862 made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTerms {
    pub scopes: Option<BTreeSet<Scope>>,
    pub lasts: Option<Duration>,
}

/// The token, unless it is void. The leader checks its expiry, as rows have no wall clock.
pub fn find(
    rows: &impl Rows,
    tenant: &Name,
    token: Digest,
) -> Result<Option<TokenSummary>, DiskError> {
    let key = token_key(tenant, token).0;
    let Some(value) = rows.get(&key)? else { return Ok(None) };
    let has_tenant = Lifecycle::load(rows, tenant)?.state() != TenantState::Deleting;
    Ok(Some(summary(&Row { key: key.into(), value })?).filter(|it| has_tenant && !it.suspended))
}

pub fn summary(row: &Row) -> Result<TokenSummary, DiskError> {
    let rest = &mut &row.value[..];
    let ((label, created_unix_ms), suspended) = (take_or_default(rest)?, take_or_default(rest)?);
    let (scopes, expires_unix_ms) = take_or_default(rest)?;
    Ok(TokenSummary { id: id_of(row), label, created_unix_ms, suspended, scopes, expires_unix_ms })
}

fn set_suspended(rows: &mut impl RowsMut, row: &Row, suspended: bool) -> Result<(), DiskError> {
    let TokenSummary { label, created_unix_ms, scopes, expires_unix_ms, .. } = summary(row)?;
    rows.put(&row.key, &rows::encode(&(label, created_unix_ms, suspended, scopes, expires_unix_ms)))
}

pub fn suspend(rows: &mut impl RowsMut, row: &Row) -> Result<(), DiskError> {
    set_suspended(rows, row, true)
}

pub(crate) fn suspend_all(rows: &mut impl RowsMut, tenant: &Name) -> Result<(), DiskError> {
    scan(rows, tenant, 0, usize::MAX)?.iter().try_for_each(|row| suspend(rows, row))
}

pub(super) fn add(
    rows: &mut impl RowsMut,
    tenant: &Name,
    token: Digest,
    (label, terms): (&str, &TokenTerms),
    dated @ (unix_ms, _): (u64, Rules),
    has_terms: bool,
) -> Result<Verdict, DiskError> {
    if has_terms && is_void(rows, tenant, TokenId::of(token), unix_ms)? {
        let detail =
            "the token with this secret is revoked, suspended or expired: use a new secret";
        return Ok(Verdict::Rejected(Code::Conflict.because(detail)));
    }
    super::put(rows, tenant, &Default::default(), dated, None)?;
    let lasts_ms = terms.lasts.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
    let expires_unix_ms = lasts_ms.map(|it| unix_ms.saturating_add(it));
    let (key, made) = (token_key(tenant, token), (label, Some(unix_ms)));
    // An entry of an earlier build must leave the same row on a replica that applies it late.
    match *terms == TokenTerms::default() {
        true => key.put(rows, &made)?,
        false => key.put(rows, &(made, false, &terms.scopes, expires_unix_ms))?,
    }
    let id = TokenId::of(token).to_string();
    audit::record_tenant(rows, tenant, dated, AuditAction::AddToken, id)?;
    Ok(Verdict::Done { created: true })
}

pub(crate) fn id_key(tenant: &Name, id: TokenId) -> Key {
    Key::of_tenant(Space::Token, tenant).number(id.0)
}

/// Its row names nobody, and stays for good. Only the operator makes tokens, which bounds such rows.
pub(crate) fn void_key(tenant: Hash, id_key: Digest) -> Key {
    Key::new(Space::VoidToken).number(tenant.0).bytes(&id_key.0)
}

fn void_key_of(tenant: &Name, id: TokenId) -> Key {
    void_key(Hash::of_tenant(tenant), Digest::of(&id_key(tenant, id).0))
}

pub(crate) fn make_void(
    rows: &mut impl RowsMut,
    tenant: &Name,
    id: TokenId,
) -> Result<(), DiskError> {
    void_key_of(tenant, id).put(rows, &())
}

/// A request that names its token's secret may be repeated with no key, and must not bring such a token back.
fn is_void(rows: &impl Rows, tenant: &Name, id: TokenId, unix_ms: u64) -> Result<bool, DiskError> {
    let Some(row) = row(rows, tenant, id)? else {
        return Ok(rows.get(&void_key_of(tenant, id).0)?.is_some()
            || legacy::tokens::has_trace(rows, tenant, id)?);
    };
    let TokenSummary { suspended, expires_unix_ms, .. } = summary(&row)?;
    Ok(suspended || expires_unix_ms.is_some_and(|end_ms| end_ms <= unix_ms))
}

/// Also for a token that goes with its tenant.
pub(super) fn remember_revoked(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    tenant: &Name,
    id: TokenId,
) -> Result<(), DiskError> {
    match migration::has_begun(rows)? {
        true => make_void(rows, tenant, id),
        false => legacy::tokens::keep_trace(rows, clock, tenant, id),
    }
}

/// `action` revokes the token, or reinstates it.
pub(super) fn change(
    rows: &mut impl RowsMut,
    tenant: &Name,
    id: TokenId,
    action: AuditAction,
    dated: (u64, Rules),
) -> Result<Verdict, DiskError> {
    let Some(row) = row(rows, tenant, id)? else {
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

pub(super) fn row(rows: &impl Rows, tenant: &Name, id: TokenId) -> Result<Option<Row>, DiskError> {
    Ok(scan(rows, tenant, id.0, 1)?.pop().filter(|row| id_of(row) == id))
}

fn scan(rows: &impl Rows, tenant: &Name, from: u64, limit: usize) -> Result<Vec<Row>, DiskError> {
    let all = Key::of_tenant(Space::Token, tenant);
    rows.scan(&all.clone().number(from).0, &all.end().0, limit)
}

pub(super) fn id_of(row: &Row) -> TokenId {
    TokenId::of(Digest(*row.key.last_chunk().expect("a token's key ends in its digest")))
}
