//! The operator's last order for a tenant, in that tenant's shard, and what is left to do for it.
//!
//! ```text
//! suspend, resume:  Spread ─► done
//! delete:           Spread ─► Erase ─► Reopen ─► done, and the name is free
//! ```
//!
//! Whoever leads the shard does that work, so it outlasts any node. Each step may be repeated.

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{AuditAction, TenantState};
use torpor_model::{Generation, Name};

use super::{Standing, roster};
use crate::audit;
use crate::map::Hash;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::rules::Rules;

/// Of one shard's tenants, so many are at each stage at once.
const AT_ONCE_MAX: [(Stage, usize); 3] =
    [(Stage::Spread, 4), (Stage::Erase, 2), (Stage::Reopen, 2)];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    pub standing: Standing,
    pub stage: Option<Stage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The standing is not yet in force in every shard.
    Spread,
    Erase,
    /// As `Spread`, for the standing of a name that nobody has.
    Reopen,
}

/// How a stage has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    Spread,
    /// A shard has another order with this number, which a recovery has lost here.
    Outbid(u64),
    /// With the newest generation that went.
    Erased(Generation),
}

fn pending_key(stage: Stage, tenant: &Name) -> Key {
    pending_at(stage).name(tenant.as_str()).number(Hash::of_tenant(tenant).0)
}

fn pending_at(stage: Stage) -> Key {
    Key::new(Space::PendingOrder).bytes(&[stage as u8])
}

/// The tenants whose orders the leader is to work on now.
pub(crate) fn pending(rows: &impl Rows) -> Result<Vec<Name>, DiskError> {
    let mut tenants = Vec::new();
    for (stage, limit) in AT_ONCE_MAX {
        tenants.extend(pending_at(stage).scan::<Name>(rows, &pending_at(stage).end(), limit)?);
    }
    Ok(tenants)
}

impl Lifecycle {
    pub(super) fn load(rows: &impl Rows, tenant: &Name) -> Result<Lifecycle, DiskError> {
        Ok(Key::of_tenant(Space::Lifecycle, tenant).get(rows)?.unwrap_or_default())
    }

    pub fn state(self) -> TenantState {
        if self.stage == Some(Stage::Reopen) { TenantState::Deleting } else { self.standing.state }
    }

    fn replace(self, rows: &mut impl RowsMut, tenant: &Name, by: Self) -> Result<(), DiskError> {
        self.stage.iter().try_for_each(|it| rows.delete(&pending_key(*it, tenant).0))?;
        by.stage.iter().try_for_each(|it| pending_key(*it, tenant).put(rows, tenant))?;
        Key::of_tenant(Space::Lifecycle, tenant).put(rows, &by)
    }

    /// An order that changes nothing is spread all the same, for shards that a recovery has set back.
    pub(super) fn order(
        self,
        rows: &mut impl RowsMut,
        tenant: &Name,
        state: TenantState,
        dated: (u64, Rules),
    ) -> Result<(), DiskError> {
        let action = match state {
            _ if state == self.state() && self.stage.is_some() => return Ok(()),
            TenantState::Active => Some(AuditAction::ResumeTenant),
            TenantState::Suspended => Some(AuditAction::SuspendTenant),
            TenantState::Deleting => None,
        };
        if let Some(action) = action.filter(|_| state != self.state()) {
            audit::record_tenant(rows, tenant, dated, action, String::new())?;
        }
        roster::create(rows, tenant)?;
        let standing = Standing { number: self.standing.number + 1, state, ..self.standing };
        self.replace(rows, tenant, Lifecycle { standing, stage: Some(Stage::Spread) })
    }

    /// Progress with any order but the present one is ignored.
    pub(super) fn advance(
        self,
        rows: &mut impl RowsMut,
        tenant: &Name,
        number: u64,
        progress: Progress,
    ) -> Result<(), DiskError> {
        let Lifecycle { mut standing, stage } = self;
        let stage = match (stage.filter(|_| number == standing.number), progress) {
            (Some(stage), Progress::Outbid(other)) => {
                standing.number = other + 1;
                Some(stage)
            }
            (Some(Stage::Spread), Progress::Spread) => {
                (standing.state == TenantState::Deleting).then_some(Stage::Erase)
            }
            (Some(Stage::Erase), Progress::Erased(floor)) => {
                standing = Standing { number: number + 1, state: TenantState::Active, floor };
                Some(Stage::Reopen)
            }
            (Some(Stage::Reopen), Progress::Spread) => {
                roster::remove(rows, tenant).map(|()| None)?
            }
            _ => return Ok(()),
        };
        self.replace(rows, tenant, Lifecycle { standing, stage })
    }
}
