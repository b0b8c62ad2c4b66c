//! Whether a tenant may run and change its services. Its own shard [decides](super::lifecycle), and each shard has a copy.
//!
//! So a call's holder reads it with the route, and a change of it is acknowledged as one of routes is. A tenant
//! that was never suspended or deleted has no row. Other rows stay for good, so that no late order brings back an earlier state.

use serde::{Deserialize, Serialize};
use torpor_model::tenant::TenantState;
use torpor_model::{Code, Generation, Name, Problem};

use crate::rows::{DiskError, Key, Rows, RowsMut, Space};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Rises with each order.
    pub number: u64,
    pub state: TenantState,
    /// Generations up to this were an earlier owner's, and are never given again.
    pub floor: Generation,
}

/// What a replica must do about a new standing, beside reading the tenant's routes again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewStanding {
    pub tenant: Name,
    pub state: TenantState,
    /// Nothing may be left of the calls of generations up to this.
    pub erases: Option<Generation>,
}

fn key(tenant: &Name) -> Key {
    Key::new(Space::Standing).name(tenant.as_str())
}

impl Standing {
    pub(crate) fn load(rows: &impl Rows, tenant: &Name) -> Result<Standing, DiskError> {
        Ok(key(tenant).get(rows)?.unwrap_or_default())
    }

    pub(super) fn store(self, rows: &mut impl RowsMut, tenant: &Name) -> Result<(), DiskError> {
        key(tenant).put(rows, &self)
    }

    pub fn refusal(self, tenant: &Name) -> Option<Problem> {
        let detail = format_args!("the tenant {tenant} is {}", self.state.describe());
        (self.state != TenantState::Active).then(|| Code::TenantSuspended.because(detail))
    }

    /// The refusal for the name's present owner, if this shard has services of the one whose generations end at `floor`.
    pub(crate) fn check_erased(
        rows: &impl Rows,
        tenant: &Name,
        floor: Generation,
    ) -> Result<Option<Problem>, DiskError> {
        // Only the operator can add services to such a shard, so an earlier owner's are among the first.
        const SERVICES_MAX: usize = 256;
        let own = Standing::load(rows, tenant)?;
        let is_undone = own.state == TenantState::Deleting
            || own.floor < floor
                && crate::catalog::services(rows, tenant, None, SERVICES_MAX)?
                    .iter()
                    .any(|it| it.generation <= floor);
        let detail = format_args!(
            "a recovery has undone the deletion of an earlier tenant {tenant}, which the operator must repeat"
        );
        Ok(is_undone.then(|| Code::Forbidden.because(detail)))
    }

    /// Makes it the shard's copy, unless that is as new. Returns the copy.
    pub(crate) fn adopt(
        self,
        rows: &mut impl RowsMut,
        tenant: Name,
    ) -> Result<(Standing, Option<NewStanding>), DiskError> {
        let earlier = Standing::load(rows, &tenant)?;
        if earlier.number >= self.number {
            return Ok((earlier, None));
        }
        // A lower floor is how a shard shows that it has missed a deletion.
        let is_deletion = [earlier.state, self.state].contains(&TenantState::Deleting);
        let floor = if is_deletion { self.floor.max(earlier.floor) } else { earlier.floor };
        let copy = Standing { floor, ..self };
        copy.store(rows, &tenant)?;
        let erases = match (earlier.state, self.state) {
            (_, TenantState::Deleting) => Some(Generation(u64::MAX)),
            (TenantState::Deleting, _) => Some(copy.floor),
            _ => None,
        };
        Ok((copy, Some(NewStanding { tenant, state: self.state, erases })))
    }
}
