//! The tenants that were created, in the order of their names. Their own rows lie in that of their hashes.
//!
//! Version 0.2.0 kept no roster. A group's roster has all of its tenants or none, which also holds
//! for the successors of a split. So one row tells which, and no mark of the migration is needed.

use torpor_model::Name;

use super::tenant_key;
use crate::map::Hash;
use crate::rows::{DiskError, Key, Row, RowsMut, Space};

const SCAN_ROWS: usize = 4096;

/// It ends in the hash that places it.
fn place(tenant: &Name) -> Key {
    Key::new(Space::Roster).name(tenant.as_str()).number(Hash::of_tenant(tenant).0)
}

/// The one place where a tenant is made. Says whether it is new.
pub(crate) fn create(rows: &mut impl RowsMut, tenant: &Name) -> Result<bool, DiskError> {
    if rows.get(&tenant_key(tenant).0)?.is_some() {
        return Ok(false);
    }
    complete(rows)?;
    tenant_key(tenant).put(rows, &())?;
    place(tenant).put(rows, &()).map(|()| true)
}

/// Marks a tenant that [may have been deleted](crate::legacy::deletions), until the operator's next order.
pub(crate) fn put_in_doubt(rows: &mut impl RowsMut, tenant: &Name) -> Result<(), DiskError> {
    create(rows, tenant)?;
    place(tenant).put(rows, &true)
}

pub(super) fn end_doubt(rows: &mut impl RowsMut, tenant: &Name) -> Result<(), DiskError> {
    let is_marked = rows.get(&place(tenant).0)?.is_some_and(|it| is_in_doubt(&it));
    if is_marked { place(tenant).put(rows, &()) } else { Ok(()) }
}

/// For the value of a roster's row.
pub(crate) fn is_in_doubt(value: &[u8]) -> bool {
    !value.is_empty()
}

pub(super) fn remove(rows: &mut impl RowsMut, tenant: &Name) -> Result<(), DiskError> {
    rows.delete(&tenant_key(tenant).0)?;
    rows.delete(&place(tenant).0)
}

/// Part of each leader's first entry, so it comes before any read. It has work at most once.
pub(crate) fn complete(rows: &mut impl RowsMut) -> Result<(), DiskError> {
    let (mut start, end) = (Key::new(Space::Tenant), Key::new(Space::Tenant).end());
    let Some(first) = rows.scan(&start.0, &end.0, 1)?.pop() else { return Ok(()) };
    if rows.get(&place_of(&first)?.0)?.is_some() {
        return Ok(());
    }
    while let page = rows.scan(&start.0, &end.0, SCAN_ROWS)?
        && let Some(last) = page.last()
    {
        page.iter().try_for_each(|row| place_of(row)?.put(rows, &()))?;
        start = Key(last.key.to_vec()).end();
    }
    Ok(())
}

fn place_of(tenant: &Row) -> Result<Key, DiskError> {
    Ok(place(&tenant_of(tenant)?))
}

/// For a row whose key is a tenant's hash and its name.
pub(crate) fn tenant_of(row: &Row) -> Result<Name, DiskError> {
    let name = row.key.get(1 + size_of::<Hash>()..row.key.len() - 1);
    let name = name.and_then(|name| str::from_utf8(name).ok()?.parse().ok());
    name.ok_or_else(|| DiskError::Damaged("a tenant's row has no name".into()))
}
