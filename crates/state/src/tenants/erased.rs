//! The row that an erasure leaves for a tenant's name, by which the shard refuses all that comes late.
//!
//! A [`Standing`] has the same number. But no entry of store format 5 writes this row, and none of those acts on
//! the ownership without it. So each of those applies as it always did.

use torpor_model::tenant::TenantState;
use torpor_model::{Code, Generation, Name};

use super::Standing;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space, Stop};

fn key(tenant: &Name) -> Key {
    Key::new(Space::Standing).name(tenant.as_str()).name("erased")
}

/// Has the next step of an erasure whose order a recovery has lost.
pub(super) fn abandoned_key(tenant: &Name) -> Key {
    key(tenant).name("abandoned")
}

pub(super) fn begin(
    rows: &mut impl RowsMut,
    tenant: &Name,
    deletion: u64,
) -> Result<(), DiskError> {
    key(tenant).put(rows, &deletion)
}

/// Of the last deletion whose erasure has begun here, which is that of the next ownership. Zero if there was none.
pub(crate) fn number(rows: &impl Rows, tenant: &Name) -> Result<u64, DiskError> {
    Ok(key(tenant).get(rows)?.unwrap_or(0))
}

/// Rejects a command for `generation` if it would leave a row behind an erasure.
pub(crate) fn check(rows: &impl Rows, tenant: &Name, generation: Generation) -> Result<(), Stop> {
    if number(rows, tenant)? == 0 {
        return Ok(());
    }
    let standing = Standing::load(rows, tenant)?;
    if standing.state == TenantState::Deleting || standing.ownership().came_after(generation) {
        let detail = format_args!("the tenant {tenant} was deleted while this request ran");
        return Err(Code::TenantSuspended.because(detail).into());
    }
    Ok(())
}
