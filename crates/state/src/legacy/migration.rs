//! Bringing a shard's rows to store format 7, by entries of its log.
//!
//! ```text
//! walk its own rows ─► have each unsealed deletion checked, and seal it ─► done
//! ```
//!
//! The walk needs no other shard. Until it has ended, the leader holds back the requests that it protects. Each step may
//! be repeated, and a split passes the progress on. A new shard has nothing to walk, and is done with one entry.

use serde::{Deserialize, Serialize};
use torpor_model::Name;
use torpor_model::tenant::TenantState;

use super::{UnsealedDeletion, receipts, tokens};
use crate::expiry::GroupClock;
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::tenants::roster;
use crate::{ShardResponse, Standing};

/// One entry of the walk ends with the tenant at which it has read so many rows.
const WALK_ROWS: usize = 2048;
/// What a tenant costs if it has nothing.
const TENANT_ROWS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationCommand {
    Walk,
    /// To a tenant's shard: another has this deletion. Gets `Sealable` if it agrees.
    Check(Name, UnsealedDeletion),
    Seal(Name, u64),
    /// Every unsealed deletion has been checked.
    Finish,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationStage {
    #[default]
    Walking,
    Sealing,
    Done,
}

#[derive(Default, Serialize, Deserialize)]
struct Migration {
    stage: MigrationStage,
    /// The walk has passed the tenants' rows before this key, and the standings up to this name.
    from: Vec<u8>,
    after: Vec<u8>,
    has_unsealed: bool,
    /// When a recovery or a restore took the shard back to a state from before the migration.
    went_back_ms: Option<u64>,
}

fn key() -> Key {
    Key::new(Space::Clock).name("migration")
}

/// Whether the log has come to the entries of format 7.
pub(crate) fn has_begun(rows: &impl Rows) -> Result<bool, DiskError> {
    Ok(rows.get(&key().0)?.is_some())
}

/// The shard goes on from an earlier state, or from none.
pub(crate) fn reopen(rows: &mut impl RowsMut, operator_ms: u64) -> Result<(), DiskError> {
    if has_begun(rows)? {
        return Ok(());
    }
    key().put(rows, &Migration { went_back_ms: Some(operator_ms), ..Migration::default() })
}

impl MigrationStage {
    pub(crate) fn load(rows: &impl Rows) -> Result<MigrationStage, DiskError> {
        Ok(key().get::<Migration>(rows)?.unwrap_or_default().stage)
    }
}

impl MigrationCommand {
    pub(crate) fn apply(
        self,
        rows: &mut impl RowsMut,
        clock: &mut GroupClock,
    ) -> Result<ShardResponse, DiskError> {
        let mut migration: Migration = key().get(rows)?.unwrap_or_default();
        match (self, migration.stage) {
            (MigrationCommand::Check(tenant, unsealed), _) => {
                return unsealed.check(rows, tenant, migration.went_back_ms);
            }
            (MigrationCommand::Seal(tenant, deletion), _) => {
                UnsealedDeletion::seal(rows, &tenant, deletion)?
            }
            (MigrationCommand::Walk, MigrationStage::Walking) => {
                migration.walk(rows, clock)?;
                key().put(rows, &migration)?
            }
            (MigrationCommand::Finish, MigrationStage::Sealing) => {
                key().put(rows, &Migration { stage: MigrationStage::Done, ..migration })?
            }
            (MigrationCommand::Walk | MigrationCommand::Finish, _) => {}
        }
        Ok(ShardResponse::Nothing)
    }
}

impl Migration {
    fn walk(&mut self, rows: &mut impl RowsMut, clock: &mut GroupClock) -> Result<(), DiskError> {
        let mut read = 0;
        while read < WALK_ROWS {
            read += TENANT_ROWS;
            if let Some(tenant) = self.next_own_tenant(rows)? {
                read += tokens::migrate(rows, &tenant)?;
            } else if let Some(tenant) = Standing::next_tenant(rows, &self.after)? {
                let is_unsealed = UnsealedDeletion::load(rows, &tenant)?.is_some();
                // An erasure that is under way may have dropped receipts too.
                if is_unsealed || Standing::load(rows, &tenant)?.state == TenantState::Deleting {
                    receipts::require_dates(rows, clock, &tenant)?;
                }
                self.has_unsealed |= is_unsealed;
                self.after = tenant.to_string().into();
            } else {
                self.stage =
                    if self.has_unsealed { MigrationStage::Sealing } else { MigrationStage::Done };
                break;
            }
        }
        Ok(())
    }

    /// A deleted tenant has only its last order.
    fn next_own_tenant(&mut self, rows: &impl Rows) -> Result<Option<Name>, DiskError> {
        const { assert!((Space::Tenant as u8) < Space::Lifecycle as u8) };
        for all in [Space::Tenant, Space::Lifecycle].map(Key::new) {
            let (start, end) = (self.from.clone().max(all.0.clone()), all.end().0);
            if start < end
                && let Some(row) = rows.scan(&start, &end, 1)?.pop()
            {
                self.from = [&row.key[..], &[0]].concat();
                return roster::tenant_of(&row).map(Some);
            }
            self.from = start.max(end);
        }
        Ok(None)
    }
}
