//! Repeats of requests that were answered in store format 5, for a name that has changed hands.
//!
//! Such an erasure dropped the receipts of changes, and kept all others with no owner's number. So for as long as a
//! receipt lasts, a repeat may be the last owner's or the present one's.

use std::time::Duration;

use torpor_model::{Code, Executed, Name, Problem};

use super::countersign::Countersign;
use crate::expiry::{GroupClock, GroupTime};
use crate::once::{Once, used_by_earlier_owner};
use crate::rows::{DiskError, Key, Rows, RowsMut, Space};
use crate::timing::SENT_ERROR_MAX;
use crate::{ChangeCommand, Standing, Token};

/// Has the time of the migration, for as long as a dropped receipt would have lasted.
fn migrated_key(tenant: &Name) -> Key {
    Key::new(Space::Standing).name(tenant.as_str()).name("migrated")
}

/// From now on, the operator's keyed changes for this name must show that they were sent later.
pub(super) fn require_dates(
    rows: &mut impl RowsMut,
    clock: &mut GroupClock,
    tenant: &Name,
) -> Result<(), DiskError> {
    let now = clock.now;
    clock.keep(rows, migrated_key(tenant), &now, now + Token::CLIENT_RETENTION, None)
}

impl ChangeCommand {
    /// The rejection of a change that is older than the migration, or has no date.
    pub fn may_be_last_owners() -> Problem {
        Code::KeyReused.because(
            "this key may have been used for a tenant that was deleted before the upgrade: \
         if the request is new, send it with the present time as Torpor-Sent",
        )
    }

    /// Whether an erasure that release 0.5.0 led has dropped its receipt.
    pub(crate) fn lost_its_receipt(&self, rows: &impl Rows) -> Result<bool, DiskError> {
        let key = self.receipt_key().0;
        Ok(self.author.is_none()
            && Countersign::dropped(&key).is_kept(rows)?
            && rows.get(&key)?.is_none())
    }

    /// Rejects it if it may repeat a change of the name's last owner. A group's clock never gains time, so a request
    /// that is younger than the migration by that clock was sent after it.
    pub(crate) fn rejection_as_repeat(
        &self,
        rows: &impl Rows,
        now: GroupTime,
        age: Option<Duration>,
    ) -> Result<Option<Problem>, DiskError> {
        if self.lost_its_receipt(rows)? {
            return Ok(Some(used_by_earlier_owner()));
        }
        // The tokens of a last owner are void.
        if self.author.is_some() || self.receipt.retention < Token::CLIENT_RETENTION {
            return Ok(None);
        }
        let Some(migrated) = migrated_key(&self.service.tenant).get::<GroupTime>(rows)? else {
            return Ok(None);
        };
        // No generation is given twice, so nobody could have expected this one of a last owner's service.
        let floor = Standing::load(rows, &self.service.tenant)?.floor;
        if self.if_generation > Some(floor) {
            return Ok(None);
        }
        let since = Duration::from_millis(now.0.saturating_sub(migrated.0));
        if age.is_some_and(|age| age <= since + SENT_ERROR_MAX)
            || rows.get(&self.receipt_key().0)?.is_some()
        {
            return Ok(None);
        }
        Ok(Some(ChangeCommand::may_be_last_owners()))
    }
}

impl Once<'_> {
    /// Release 0.4.0 left no way to tell whose its receipts are, if it also deleted the name's last owner. Such a receipt
    /// is replayed if the command `is_in_effect`, as that answer is then right for either owner.
    pub fn for_any_owner_if(
        self,
        rows: &impl Rows,
        is_in_effect: impl FnOnce() -> Result<bool, DiskError>,
    ) -> Result<Self, DiskError> {
        let (Some(tenant), Some((0, deletion @ 1..))) = (self.tenant, self.ownership(rows)?) else {
            return Ok(self);
        };
        let is_anyones = rows.get(&self.key().0)?.is_some()
            && !Countersign::ended(tenant, deletion).is_kept(rows)?
            && is_in_effect()?;
        Ok(Once { tenant: self.tenant.filter(|_| !is_anyones), ..self })
    }

    /// For a receipt with no owner's number, after a `deletion` that left no trace.
    pub fn rejection_without_owner(
        self,
        rows: &impl Rows,
        deletion: u64,
    ) -> Result<Option<Problem>, DiskError> {
        if let Some(tenant) = self.tenant
            && Countersign::owned(tenant, deletion, self.token).is_kept(rows)?
        {
            return Ok(None);
        }
        let detail = "this key has been used, perhaps for a tenant that has since been deleted: \
                      see whether the change is there, and if not, use a new key";
        Ok(Some(Problem { executed: Executed::Maybe, ..Code::KeyReused.because(detail) }))
    }
}
