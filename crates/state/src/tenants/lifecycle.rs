//! The operator's last order for a tenant, in that tenant's shard, and what is left to do for it.
//!
//! ```text
//! suspend, resume:  Spread ─► done
//! delete:           Spread ─► Erase ─► Reopen ─► done, and the name is free
//! ```
//!
//! Whoever leads the shard does that work, so it outlasts any node. Each step may be repeated.
//! A recovery or a restore can take any shard back, so after one every order that was done is spread again.
//! If this shard has lost a [deletion that lasts](super::lasting), it goes on from that one.

use serde::{Deserialize, Serialize};
use torpor_model::tenant::{AuditAction, TenantState};
use torpor_model::{Code, Generation, Name, Problem};

use super::{LastingDeletion, MissingStandings, Standing, roster, tenant_key};
use crate::audit;
use crate::legacy::Rules;
use crate::map::{Hash, RecoveryEpoch};
use crate::rows::{self, DiskError, Key, Rows, RowsMut, Space};

/// Of one shard's tenants, so many are at each stage at once.
const AT_ONCE_MAX: [(Stage, usize); 3] =
    [(Stage::Spread, 4), (Stage::Erase, 2), (Stage::Reopen, 2)];
const REPEATED_AT_ONCE_MAX: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    pub standing: Standing,
    pub stage: Option<Stage>,
    /// The one in which it was given, or last spread.
    pub recovery_epoch: RecoveryEpoch,
}

/// A tenant whose order needs work, unless it was done in the present recovery epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingOrder {
    pub tenant: Name,
    pub done_in: Option<RecoveryEpoch>,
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
    /// With the recovery epoch in which the stage began.
    Spread(RecoveryEpoch),
    /// A shard has another order with this number, which a recovery has lost here.
    Outbid(u64),
    /// With the newest generation that went.
    Erased(Generation),
    /// All shards have answered, and this is the latest deletion that one holds against the order.
    Overtaken(LastingDeletion),
}

fn pending_at(stage: Option<Stage>) -> Key {
    Key::new(Space::PendingOrder).bytes(&rows::encode(&stage))
}

fn first_orders(
    rows: &impl Rows,
    from: &Key,
    stage: Option<Stage>,
    limit: usize,
) -> Result<Vec<PendingOrder>, DiskError> {
    from.scan(rows, &pending_at(stage).end(), limit)
}

/// The orders that the leader is to work on now. Those that are done are from two recovery epochs, as one may be the present.
pub(crate) fn pending(rows: &impl Rows) -> Result<Vec<PendingOrder>, DiskError> {
    let mut orders = first_orders(rows, &pending_at(None), None, REPEATED_AT_ONCE_MAX)?;
    if let Some(first) = orders.first().and_then(|it| it.done_in) {
        let others = pending_at(None).bytes(&rows::encode(&first)).end();
        orders.extend(first_orders(rows, &others, None, REPEATED_AT_ONCE_MAX)?);
    }
    for (stage, limit) in AT_ONCE_MAX {
        orders.extend(first_orders(rows, &pending_at(Some(stage)), Some(stage), limit)?);
    }
    Ok(orders)
}

impl Lifecycle {
    pub(crate) fn load(rows: &impl Rows, tenant: &Name) -> Result<Lifecycle, DiskError> {
        Ok(Key::of_tenant(Space::Lifecycle, tenant).get(rows)?.unwrap_or_default())
    }

    pub fn state(self) -> TenantState {
        if self.stage == Some(Stage::Reopen) { TenantState::Deleting } else { self.standing.state }
    }

    /// In a cluster that was recovered or restored: refuses while some shard may have what an earlier owner of the name had.
    pub fn check_erased(self, present: RecoveryEpoch) -> Result<(), Problem> {
        if self.standing.deletion == 0 || (self.stage, self.recovery_epoch) == (None, present) {
            return Ok(());
        }
        Err(Code::ShardUnavailable.because(
            "since the last recovery, not every shard has confirmed that an earlier tenant of this name is erased",
        ))
    }

    fn pending_key(self, tenant: &Name) -> Key {
        let key = pending_at(self.stage).bytes(&rows::encode(&self.recovery_epoch));
        key.name(tenant.as_str()).number(Hash::of_tenant(tenant).0)
    }

    fn replace(self, rows: &mut impl RowsMut, tenant: &Name, by: Self) -> Result<(), DiskError> {
        rows.delete(&self.pending_key(tenant).0)?;
        let done_in = by.stage.is_none().then_some(by.recovery_epoch);
        by.pending_key(tenant).put(rows, &PendingOrder { tenant: tenant.clone(), done_in })?;
        Key::of_tenant(Space::Lifecycle, tenant).put(rows, &by)
    }

    pub(super) fn order(
        self,
        rows: &mut impl RowsMut,
        tenant: &Name,
        state: TenantState,
        dated: (u64, Rules),
    ) -> Result<(), DiskError> {
        roster::end_doubt(rows, tenant)?;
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
        self.replace(rows, tenant, Lifecycle { standing, stage: Some(Stage::Spread), ..self })
    }

    /// Makes up an order that suspends the tenant, and outbids the one with `number`.
    pub(crate) fn suspend_after(
        self,
        rows: &mut impl RowsMut,
        tenant: &Name,
        number: u64,
    ) -> Result<(), DiskError> {
        let (number, state) = (number.max(self.standing.number) + 1, TenantState::Suspended);
        let standing = Standing { number, state, ..self.standing };
        self.replace(rows, tenant, Lifecycle { standing, stage: Some(Stage::Spread), ..self })
    }

    /// Another shard has this `copy`. If a recovery has lost every order here, one is made up that outbids it.
    pub(crate) fn check_copy(
        rows: &mut impl RowsMut,
        tenant: &Name,
        copy: Standing,
    ) -> Result<(), DiskError> {
        let own = Lifecycle::load(rows, tenant)?;
        if own.standing.number > 0 {
            return Ok(());
        }
        let standing = Standing { number: copy.number + 1, ..own.standing };
        own.replace(rows, tenant, Lifecycle { standing, stage: Some(Stage::Spread), ..own })
    }

    /// Another shard knows of this deletion. One that it has not seen end keeps its number, which spares a next owner in the
    /// shards that have. If that number is taken, only the order that is under way can tell that there is no such shard.
    pub(crate) fn check_deletion(
        rows: &mut impl RowsMut,
        tenant: &Name,
        lasting: LastingDeletion,
    ) -> Result<(), DiskError> {
        let own = Lifecycle::load(rows, tenant)?;
        match lasting.has_ended() || own.standing.number < lasting.deletion {
            true => own.take_over(rows, tenant, lasting),
            false => Ok(()),
        }
    }

    /// Leaves what this shard would have if it had not lost the deletion. Spreading that erases what has come back.
    fn take_over(
        self,
        rows: &mut impl RowsMut,
        tenant: &Name,
        lasting: LastingDeletion,
    ) -> Result<(), DiskError> {
        if !lasting.is_missed_by(self.standing) {
            return Ok(());
        }
        let LastingDeletion { deletion, number, floor } = lasting;
        let (standing, stage) = if lasting.has_ended() {
            roster::remove(rows, tenant)?;
            // The operator may be waiting for an order, which is then meant for the present owner.
            let state = self.stage.map_or(TenantState::Active, |_| self.standing.state);
            let number = number.max(self.standing.number) + 1;
            (Standing { number, state, floor, deletion }, self.stage)
        } else {
            let (number, state) = (number.max(self.standing.number + 1), TenantState::Deleting);
            roster::create(rows, tenant)?;
            (Standing { number, state, ..self.standing }, Some(Stage::Erase))
        };
        let recovery_epoch = RecoveryEpoch::default();
        self.replace(rows, tenant, Lifecycle { standing, stage, recovery_epoch })
    }

    /// Whether tokens and quotas that are given now may go with an earlier tenant's: this shard has taken a deletion over
    /// and has yet to erase those, or the name seems free and a shard that may know of a deletion has not answered.
    pub(super) fn may_erase(self, rows: &impl Rows, tenant: &Name) -> Result<bool, DiskError> {
        let deletion = self.standing.deletion;
        Ok(deletion > 0 && Standing::load(rows, tenant)?.deletion < deletion
            || rows.get(&tenant_key(tenant).0)?.is_none() && MissingStandings::are_any_left(rows)?)
    }

    /// Progress with any order but the present one is ignored.
    pub(super) fn advance(
        self,
        rows: &mut impl RowsMut,
        tenant: &Name,
        number: u64,
        progress: Progress,
    ) -> Result<(), DiskError> {
        let Lifecycle { mut standing, stage, mut recovery_epoch } = self;
        if let Progress::Spread(began_in) = progress {
            recovery_epoch = began_in;
        }
        let stage = match (stage, progress) {
            _ if number != standing.number => return Ok(()),
            (_, Progress::Overtaken(lasting)) => return self.take_over(rows, tenant, lasting),
            (_, Progress::Outbid(other)) => {
                standing.number = other + 1;
                stage
            }
            (None, Progress::Spread(_)) => None,
            (Some(Stage::Spread), Progress::Spread(_)) => {
                (standing.state == TenantState::Deleting).then_some(Stage::Erase)
            }
            (Some(Stage::Erase), Progress::Erased(floor)) => {
                let state = TenantState::Active;
                standing = Standing { number: number + 1, state, floor, deletion: number };
                Some(Stage::Reopen)
            }
            (Some(Stage::Reopen), Progress::Spread(_)) => {
                roster::remove(rows, tenant).map(|()| None)?
            }
            _ => return Ok(()),
        };
        self.replace(rows, tenant, Lifecycle { standing, stage, recovery_epoch })
    }
}
