//! Whether a tenant may run and change its services. Its own shard [decides](super::lifecycle), and each shard has a copy.
//!
//! So a call's holder reads it with the route, and a change of it is acknowledged as one of routes is. A tenant
//! that was never suspended or deleted has no row. Other rows stay for good, so that no late order brings back an earlier state.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::tenant::{Ownership, TenantState};
use torpor_model::{Code, Generation, Name, Problem};

use super::{LastingDeletion, MissingStandings};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::{Item, Items};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Rises with each order.
    pub number: u64,
    pub state: TenantState,
    /// Generations up to this were an earlier owner's, and are never given again.
    pub floor: Generation,
    /// The number of the last deletion. A shard's copy has the last one that it has carried out.
    pub deletion: u64,
}

/// What a replica must do about a new standing, beside reading the tenant's routes again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewStanding {
    pub tenant: Name,
    pub state: TenantState,
    /// Nothing may be left of the calls of any owner before this one, who may have the name by now.
    pub next_owner: Option<Ownership>,
    /// A deletion with one of these numbers was lost in a recovery, and no longer counts.
    pub outbid: Range<u64>,
}

fn key(tenant: &Name) -> Key {
    Key::new(Space::Standing).name(tenant.as_str())
}

/// Has the floor that a copy had before a recovery brought the deleted tenant back.
fn former_floor_key(tenant: &Name) -> Key {
    key(tenant).name("former floor")
}

impl Standing {
    pub fn ownership(self) -> Ownership {
        Ownership { number: self.deletion, floor: self.floor }
    }

    pub(crate) fn load(rows: &impl Rows, tenant: &Name) -> Result<Standing, DiskError> {
        Ok(key(tenant).get(rows)?.unwrap_or_default())
    }

    /// No generation up to this may be given again.
    pub(crate) fn last_given(
        self,
        rows: &impl Rows,
        tenant: &Name,
    ) -> Result<Generation, DiskError> {
        Ok(former_floor_key(tenant).get(rows)?.map_or(self.floor, |it| self.floor.max(it)))
    }

    /// The first tenant after this name that has a standing here.
    pub(crate) fn next_tenant(rows: &impl Rows, after: &[u8]) -> Result<Option<Name>, DiskError> {
        let all = Key::new(Space::Standing);
        let start = all.clone().bytes(after).bytes(&[1]);
        let Some(row) = rows.scan(&start.0, &all.end().0, 1)?.pop() else { return Ok(None) };
        let name = str::from_utf8(&row.key[1..row.key.len() - 1]).ok();
        let tenant = name.and_then(|it| it.parse().ok());
        tenant.map(Some).ok_or_else(|| DiskError::Damaged("a standing has no tenant".into()))
    }

    /// A page of a survey. A place is a tenant's name.
    pub(crate) fn copies(rows: &impl Rows, after: &[u8], limit: usize) -> Result<Items, DiskError> {
        let (mut after, mut items) = (Bytes::copy_from_slice(after), Items::new());
        while items.len() < limit
            && let Some(tenant) = Standing::next_tenant(rows, &after)?
        {
            after = tenant.to_string().into();
            let item = match LastingDeletion::load(rows, &tenant)? {
                Some(lasting) => Item::Deleted(tenant, lasting),
                None => Item::Standing(tenant.clone(), Standing::load(rows, &tenant)?),
            };
            items.insert(after.clone(), item);
        }
        Ok(items)
    }

    pub(super) fn store(self, rows: &mut impl RowsMut, tenant: &Name) -> Result<(), DiskError> {
        key(tenant).put(rows, &self)
    }

    pub fn refusal(self, tenant: &Name) -> Option<Problem> {
        let detail = format_args!("the tenant {tenant} is {}", self.state.describe());
        (self.state != TenantState::Active).then(|| Code::TenantSuspended.because(detail))
    }

    /// For an upload or a domain, which no generation marks as one owner's.
    pub(crate) fn refusal_of_addition(
        rows: &impl Rows,
        tenant: &Name,
    ) -> Result<Option<Problem>, DiskError> {
        let refusal = Standing::load(rows, tenant)?.refusal(tenant);
        Ok(refusal.or(MissingStandings::refusal_of_change(rows)?))
    }

    /// Makes it the shard's copy, unless that is as new. Returns the copy.
    /// If a recovery has undone the last deletion here, the copy says `Deleting`. If one has undone it in the tenant's
    /// own shard, what is left of the tenant counts again, by an entry that `may_revive` it.
    pub(crate) fn adopt(
        self,
        rows: &mut impl RowsMut,
        tenant: Name,
        may_revive: bool,
    ) -> Result<(Standing, Option<NewStanding>), DiskError> {
        let earlier = Standing::load(rows, &tenant)?;
        if earlier.number >= self.number {
            return Ok((earlier, None));
        }
        let is_undone = self.state != TenantState::Deleting && earlier.deletion < self.deletion;
        let is_revived =
            may_revive && self.state != TenantState::Deleting && self.floor < earlier.floor;
        if is_revived {
            let given = earlier.last_given(rows, &tenant)?;
            former_floor_key(&tenant).put(rows, &given)?;
        }
        let copy = Standing {
            number: self.number,
            state: if is_undone { TenantState::Deleting } else { self.state },
            floor: if is_revived { self.floor } else { self.floor.max(earlier.floor) },
            deletion: earlier.deletion,
        };
        copy.store(rows, &tenant)?;
        let next_owner = match self.state {
            TenantState::Deleting => Some(Ownership { number: self.number, floor: copy.floor }),
            _ => (is_undone || earlier.state == TenantState::Deleting)
                .then_some(Ownership { number: self.deletion, floor: copy.floor }),
        };
        let outbid = self.deletion + 1..self.number;
        Ok((copy, Some(NewStanding { tenant, state: copy.state, next_owner, outbid })))
    }
}
