//! The keys of a service that expire.
//!
//! Each has two rows beside its value: one under its name, and one in the order of time. The shard's leader removes
//! them as it [visits](crate::jobs) the service. Until then a key is hidden, once its time has come.
//!
//! No answer shows a key as expired before the log says so. So it stays gone, whatever leaders and clocks do later.

use serde::{Deserialize, Serialize};
use torpor_model::ServiceId;

use crate::data_account::Account;
use crate::rows::{self, DiskError, Key, Row, Rows, RowsMut};
use crate::storage::ROW_OVERHEAD_BYTES;

/// No manifest can grant a store of this name.
const STORE: &str = "#expiry";
const BY_NAME: &[u8] = b"n";
const BY_TIME: &[u8] = b"t";
/// So that one visit removes many.
const REMOVED_AFTER_MS: u64 = 2000;

/// What a leader knew of the wall time as it took an operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Present {
    /// A quorum of the replicas' clocks has reached it.
    pub reached_ms: u64,
    /// It may be so much later. Nothing is said of a key that expires in between.
    pub doubt_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Deadline {
    pub unix_ms: u64,
    sequence: u64,
}

/// Part of a service's account, for as long as it may have such keys.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Expiring {
    /// No key's is earlier, so no scan passes the rows that earlier ones deleted.
    first: Deadline,
    sequence: u64,
    /// Keys up to this time are gone, and have yet to be removed. Zero once they are, as clocks can be set back.
    pub gone_ms: u64,
}

/// The rows of one service.
pub(super) struct Deadlines(Key);

/// What a key counts toward its service's quota.
pub(super) fn cost(key: &str, value_bytes: usize, expires: bool) -> u64 {
    let rows = if expires { 3 } else { 1 };
    rows * (key.len() as u64 + ROW_OVERHEAD_BYTES) + value_bytes as u64
}

impl Expiring {
    /// When the service needs its leader for them.
    pub fn timer_ms(self) -> u64 {
        if self.gone_ms > 0 { 0 } else { self.first.unix_ms + REMOVED_AFTER_MS }
    }

    /// The deadline for one more key.
    pub(super) fn add(expiring: &mut Option<Expiring>, unix_ms: u64) -> Deadline {
        let sequence = expiring.map_or(0, |it| it.sequence + 1);
        let deadline = Deadline { unix_ms, sequence };
        let earlier = expiring.unwrap_or(Expiring { first: deadline, sequence, gone_ms: 0 });
        *expiring = Some(Expiring { first: earlier.first.min(deadline), sequence, ..earlier });
        deadline
    }
}

impl Deadlines {
    pub fn of(service: &ServiceId, account: Account) -> Deadlines {
        Deadlines(account.store_key(service, STORE))
    }

    fn by_name(&self, (store, key): (&str, &str)) -> Key {
        self.0.clone().bytes(BY_NAME).name(store).bytes(key.as_bytes())
    }

    fn by_time(&self, Deadline { unix_ms, sequence }: Deadline) -> Key {
        self.0.clone().bytes(BY_TIME).number(unix_ms).number(sequence)
    }

    pub fn get(&self, rows: &impl Rows, name: (&str, &str)) -> Result<Option<Deadline>, DiskError> {
        self.by_name(name).get(rows)
    }

    pub fn replace(
        &self,
        rows: &mut impl RowsMut,
        name: (&str, &str),
        old: Option<Deadline>,
        new: Option<Deadline>,
    ) -> Result<(), DiskError> {
        old.map_or(Ok(()), |old| rows.delete(&self.by_time(old).0))?;
        let Some(new) = new else { return rows.delete(&self.by_name(name).0) };
        self.by_time(new).put(rows, &(new, name))?;
        self.by_name(name).put(rows, &new)
    }
}

/// If `row` has the expiry of a key: the row key of that one's value, and the time. `data` begins the service's rows.
pub(crate) fn expiry_in(row: &Row, data: &[u8]) -> Result<Option<(Vec<u8>, u64)>, DiskError> {
    let names = Key(data.into()).name(STORE).bytes(BY_NAME);
    let Some(name) = row.key.strip_prefix(&names.0[..]) else { return Ok(None) };
    Ok(Some(([data, name].concat(), rows::decode::<Deadline>(&row.value)?.unix_ms)))
}

/// Hides the service's keys whose time has come, and removes up to `limit` of them while `bytes_left` lasts.
pub(crate) fn remove_expired(
    rows: &mut impl RowsMut,
    (service, account): (&ServiceId, &mut Account),
    unix_ms: u64,
    (limit, bytes_left): (usize, &mut u64),
) -> Result<(), DiskError> {
    let is_due = |it: &Expiring| it.gone_ms > 0 || it.first.unix_ms <= unix_ms;
    let Some(expiring) = account.expiring.filter(is_due) else { return Ok(()) };
    let (deadlines, gone_ms) = (Deadlines::of(service, *account), expiring.gone_ms.max(unix_ms));
    let found = rows.scan(&deadlines.by_time(expiring.first).0, &deadlines.0.end().0, limit + 1)?;
    account.expiring = None;
    for (place, row) in found.iter().enumerate() {
        let (first, (store, key)): (Deadline, (String, String)) = rows::decode(&row.value)?;
        if first.unix_ms > gone_ms || place == limit || *bytes_left == 0 {
            let gone_ms = if first.unix_ms > gone_ms { 0 } else { gone_ms };
            account.expiring = Some(Expiring { first, gone_ms, ..expiring });
            break;
        }
        let name = account.store_key(service, &store).bytes(key.as_bytes());
        let value = rows.get(&name.0)?;
        let value = value.ok_or_else(|| DiskError::Damaged("an expiry has no key".into()))?;
        rows.delete(&name.0)?;
        deadlines.replace(rows, (&store, &key), Some(first), None)?;
        let bytes = cost(&key, value.len(), true);
        account.bytes -= bytes;
        *bytes_left = bytes_left.saturating_sub(bytes);
    }
    account.store(rows, service)
}
