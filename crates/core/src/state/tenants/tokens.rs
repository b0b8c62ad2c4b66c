//! A tenant's tokens, kept as digests. Every request reads its token's row through the leader, so
//! no cache can outlive a revocation.

use torpor_model::tenant::{AuditAction, TokenId, TokenSummary};
use torpor_model::{Code, Digest, Name};

use super::Verdict;
use crate::state::audit;
use crate::state::rows::{self, DiskError, Key, Row, Rows, RowsMut, Space};

/// Its value is a label and a time, or empty from before those were recorded.
pub fn token_key(tenant: &Name, token: Digest) -> Key {
    Key::of_tenant(Space::Token, tenant).bytes(&token.0)
}

pub fn is_valid(rows: &impl Rows, tenant: &Name, token: Digest) -> Result<bool, DiskError> {
    Ok(rows.get(&token_key(tenant, token).0)?.is_some())
}

pub(super) fn add(
    rows: &mut impl RowsMut,
    tenant: &Name,
    token: Digest,
    label: &str,
    unix_ms: u64,
) -> Result<Verdict, DiskError> {
    token_key(tenant, token).put(rows, &(label, Some(unix_ms)))?;
    let id = TokenId::of(token).to_string();
    audit::record_tenant(rows, tenant, unix_ms, AuditAction::AddToken, id)?;
    Ok(Verdict::Done { created: true })
}

pub(super) fn revoke(
    rows: &mut impl RowsMut,
    tenant: &Name,
    id: TokenId,
    unix_ms: u64,
) -> Result<Verdict, DiskError> {
    let Some(row) = scan(rows, tenant, id.0, 1)?.pop().filter(|row| id_of(row) == id) else {
        let detail = format_args!("{tenant} has no token with the ID {id}");
        return Ok(Verdict::Rejected(Code::NotFound.because(detail)));
    };
    rows.delete(&row.key)?;
    audit::record_tenant(rows, tenant, unix_ms, AuditAction::RevokeToken, id.to_string())?;
    Ok(Verdict::Done { created: false })
}

pub(super) fn list(
    rows: &impl Rows,
    tenant: &Name,
    after: Option<TokenId>,
    limit: usize,
) -> Result<Vec<TokenSummary>, DiskError> {
    let summary = |row: &Row| {
        let (label, created_unix_ms) =
            if row.value.is_empty() { Default::default() } else { rows::decode(&row.value)? };
        Ok(TokenSummary { id: id_of(row), label, created_unix_ms })
    };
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
