//! Deletions of store format 5, which left no row to make them [last](crate::LastingDeletion).
//!
//! The migration *seals* each that the tenant's own shard knows of, by writing that row. If that shard lacks it, there
//! are two histories that look alike: the name has a next owner, or a recovery has brought the tenant back. At an upgrade
//! such a tenant is in use, and keeps running. But if its shard has just gone back to a state from before the
//! migration, the tenant is *in doubt*: it is suspended, its tokens are too, and the operator decides.
//! For a next owner, the tenant's shard then takes the deletion over, which erases the shards that lack it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use torpor_model::tenant::{AuditAction, TenantState};
use torpor_model::{Code, Generation, Name, Problem};

use super::Rules;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::tenants::{roster, tokens};
use crate::{Item, Items, LastingDeletion, Lifecycle, ShardResponse, Standing, audit};

/// Of two shards' words, the greater one is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnsealedDeletion {
    pub deletion: u64,
    /// Of the last order that the shard has seen.
    pub number: u64,
    /// As for a [`LastingDeletion`].
    pub floor: Generation,
}

/// Has the last deletion for which the tenant was in doubt. It stays once the operator has decided, so that no later word
/// of that deletion suspends the tenant again.
fn doubted_key(tenant: &Name) -> Key {
    Key::of_tenant(Space::Doubt, tenant)
}

impl UnsealedDeletion {
    pub(super) fn load(rows: &impl Rows, tenant: &Name) -> Result<Option<Self>, DiskError> {
        let standing @ Standing { number, deletion, .. } = Standing::load(rows, tenant)?;
        // The suspension of a tenant in doubt lowers the floor.
        let floor = standing.last_given(rows, tenant)?;
        let sealed = LastingDeletion::load(rows, tenant)?.map_or(0, |it| it.deletion);
        Ok((deletion > sealed).then_some(UnsealedDeletion { deletion, number, floor }))
    }

    /// A page of a survey. A place is a tenant's name.
    pub(crate) fn page(rows: &impl Rows, after: &[u8], limit: usize) -> Result<Items, DiskError> {
        let (mut after, mut items) = (Bytes::copy_from_slice(after), Items::new());
        while items.len() < limit
            && let Some(tenant) = Standing::next_tenant(rows, &after)?
        {
            after = tenant.to_string().into();
            let unsealed = UnsealedDeletion::load(rows, &tenant)?;
            items.extend(unsealed.map(|it| (after.clone(), Item::Unsealed(tenant, it))));
        }
        Ok(items)
    }

    /// At the tenant's own shard, which went back to a state from before the migration at `went_back_ms`, if ever.
    pub(super) fn check(
        self,
        rows: &mut impl RowsMut,
        tenant: Name,
        went_back_ms: Option<u64>,
    ) -> Result<ShardResponse, DiskError> {
        let own = Lifecycle::load(rows, &tenant)?;
        let Standing { number, state, deletion, .. } = own.standing;
        if self.deletion <= deletion || (state, number) == (TenantState::Deleting, self.deletion) {
            return Ok(ShardResponse::Sealable(tenant, self.deletion));
        }
        let doubted: Option<UnsealedDeletion> = doubted_key(&tenant).get(rows)?;
        if let Some(it) = doubted.filter(|it| it.deletion == self.deletion) {
            let (number, floor) = (it.number.max(self.number), it.floor.max(self.floor));
            doubted_key(&tenant).put(rows, &UnsealedDeletion { number, floor, ..it })?;
        } else if let Some(unix_ms) = went_back_ms
            && state != TenantState::Deleting
            && doubted < Some(self)
        {
            doubted_key(&tenant).put(rows, &self)?;
            roster::put_in_doubt(rows, &tenant)?;
            tokens::suspend_all(rows, &tenant)?;
            let detail = "another shard shows that it was deleted".into();
            let dated = (unix_ms, Rules::Current);
            audit::record_tenant(rows, &tenant, dated, AuditAction::SuspendTenant, detail)?;
            own.suspend_after(rows, &tenant, self.number)?;
        }
        Ok(ShardResponse::Nothing)
    }

    /// The operator says that the name has had a next owner since the deletion for which the tenant was in doubt.
    pub(crate) fn confirm(
        rows: &mut impl RowsMut,
        tenant: &Name,
    ) -> Result<Result<(), Problem>, DiskError> {
        let lasting =
            doubted_key(tenant).get(rows)?.map(|UnsealedDeletion { deletion, number, floor }| {
                LastingDeletion { deletion, number, floor }
            });
        let Some(lasting) = lasting.filter(|it| it.has_ended()) else {
            let detail = format_args!("no shard shows that {tenant} may hold two owners' data");
            return Ok(Err(Code::Conflict.because(detail)));
        };
        Lifecycle::check_deletion(rows, tenant, lasting).map(Ok)
    }

    /// The tenant's own shard has agreed to this `deletion`.
    pub(super) fn seal(
        rows: &mut impl RowsMut,
        tenant: &Name,
        deletion: u64,
    ) -> Result<(), DiskError> {
        match UnsealedDeletion::load(rows, tenant)? {
            Some(it) if it.deletion == deletion => LastingDeletion::keep(rows, tenant, deletion),
            _ => Ok(()),
        }
    }
}
