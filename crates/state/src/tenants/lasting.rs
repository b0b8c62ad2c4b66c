//! The deletions that no recovery can undo: those whose erasure some shard has begun.
//!
//! The name may have had another owner since, who can have left something in any shard. So such a shard takes no order for an
//! earlier owner, and the tenant's own shard [takes the deletion over](super::Lifecycle) if it has lost it.
//! A deletion of store format 5 lasts once it is [sealed](crate::legacy::deletions).

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{Ownership, TenantState};
use torpor_model::{Generation, Name};

use super::{Erasure, NewStanding, Standing};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

/// Of two shards' words, the greater one is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastingDeletion {
    pub deletion: u64,
    /// Of the last order that the shard has seen.
    pub number: u64,
    /// Only one shard's, unless it [has ended](Self::has_ended).
    pub floor: Generation,
}

fn key(tenant: &Name) -> Key {
    Key::new(Space::Standing).name(tenant.as_str()).name("lasting")
}

impl LastingDeletion {
    pub(crate) fn begin(rows: &mut impl RowsMut, erasure: &Erasure) -> Result<(), DiskError> {
        let copy = Standing::load(rows, &erasure.tenant)?;
        if copy.deletion < erasure.deletion && erasure.is_ordered_by(copy) {
            LastingDeletion::keep(rows, &erasure.tenant, erasure.deletion)?;
        }
        Ok(())
    }

    pub(crate) fn keep(
        rows: &mut impl RowsMut,
        tenant: &Name,
        deletion: u64,
    ) -> Result<(), DiskError> {
        key(tenant).put(rows, &deletion)
    }

    pub(crate) fn load(rows: &impl Rows, tenant: &Name) -> Result<Option<Self>, DiskError> {
        let Standing { number, floor, .. } = Standing::load(rows, tenant)?;
        Ok(key(tenant).get(rows)?.map(|deletion| LastingDeletion { deletion, number, floor }))
    }

    /// The one whose tenant `ordered` would bring back, if any.
    pub(crate) fn against(
        ordered: Standing,
        rows: &impl Rows,
        tenant: &Name,
    ) -> Result<Option<Self>, DiskError> {
        Ok(Self::load(rows, tenant)?.filter(|it| it.is_missed_by(ordered)))
    }

    pub(super) fn is_missed_by(self, standing: Standing) -> bool {
        standing.state != TenantState::Deleting && standing.deletion < self.deletion
    }

    /// Whether all shards were erased, so that the name may have been free.
    pub fn has_ended(self) -> bool {
        self.deletion < self.number
    }

    /// Stops the tenant in a recovered shard that has lost the deletion, until its own shard sends the next order.
    pub(crate) fn enforce(
        self,
        rows: &mut impl RowsMut,
        tenant: Name,
    ) -> Result<Option<NewStanding>, DiskError> {
        let (copy, state) = (Standing::load(rows, &tenant)?, TenantState::Deleting);
        if !self.is_missed_by(copy) {
            return Ok(None);
        }
        Standing { state, ..copy }.store(rows, &tenant)?;
        let next_owner = Some(Ownership { number: self.deletion, floor: self.floor });
        Ok(Some(NewStanding { tenant, state, next_owner, outbid: 0..0 }))
    }
}
